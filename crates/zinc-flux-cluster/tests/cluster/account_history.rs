//! What regions retain while the archiver is absent. Durations are in virtual time.

use std::time::Duration;

use zinc_flux_cluster::control::salvage::SalvageError;
use zinc_flux_cluster::control::{ArchiveRecord, ControlRequest};
use zinc_flux_cluster::{CoreConfig, HistoryScan, RegionRequest, Request};
use zinc_flux_ledger::salvage::AdjustmentCause;
use zinc_flux_ledger::{
    HistoryBatch, HistoryRequest, HistoryVerifier, HistoryViolation, Location, Operation, RegionId,
};

use crate::damaged_blobs::damage_packs;
use crate::harness::{ORE, TestCluster};
use crate::operator::start_configured_world;
use crate::player::{PLAYER, REGION_0, REGION_1, mine_ore};
use crate::topology::{build_addition, build_region, build_removal};

fn use_small_segments(config: &mut CoreConfig) {
    config.history_limits.segment_bytes = 4 << 10;
    config.max_resident_segment_bytes = 16 << 10;
}

impl TestCluster {
    /// Sends `request` to every reachable node.
    fn read_history(&mut self, request: &HistoryRequest) -> Vec<HistoryBatch> {
        let nodes = self.list_reachable_nodes();
        let read_batch = |node| {
            let (now, mut scan) = (self.get_now(), HistoryScan::new(request.clone()));
            let core = self.get_core(node);
            while !scan.is_complete() {
                core.advance_history_scan(now, &mut scan);
            }
            let (batch, failures) = scan.read_batch();
            assert_eq!(failures, []);
            batch
        };
        nodes.into_iter().map(read_batch).collect()
    }

    /// Reads and acknowledges, in small batches, until the regions have nothing more.
    fn archive_history(&mut self, verifier: &mut HistoryVerifier) -> Result<(), HistoryViolation> {
        loop {
            let batches = self.read_history(&HistoryRequest {
                cursors: verifier.list_cursors(),
                acknowledgements: verifier.list_cursors(),
                start_region: REGION_1,
                max_bytes: 256 << 10,
            });
            let chunks = batches.iter().flat_map(|batch| &batch.chunks);
            chunks
                .clone()
                .try_for_each(|chunk| verifier.add_chunk(chunk))?;
            self.run_for(Duration::from_millis(20));
            if chunks.count() == 0 && batches.iter().all(|batch| batch.next_region.is_none()) {
                return Ok(());
            }
        }
    }

    /// Executes `batch_count` batches of 100 commands with `operations`.
    fn execute_batches(&mut self, region: RegionId, batch_count: u32, operations: &[Operation]) {
        for _ in 0..batch_count {
            let commands = (0..100).map(|key_bits| {
                let mut command = self.build_command(key_bits, operations[0].clone());
                command.operations = operations.to_vec();
                command
            });
            let request = RegionRequest::ExecuteCommands(commands.collect());
            self.execute_region_request(region, request).unwrap();
        }
    }

    fn count_stored_bytes(&mut self, node: u32) -> u64 {
        let store = self.get_core(node).get_replication().get_blob_store();
        store.get_statistics().live_bytes
    }
}

fn start_archived_world(
    node_count: u32,
    configure_node: fn(&mut CoreConfig),
) -> (TestCluster, HistoryVerifier) {
    let (mut cluster, mut verifier) = (
        start_configured_world(node_count, 2, configure_node),
        HistoryVerifier::default(),
    );
    let request = ControlRequest::SetArchive(Some(ArchiveRecord {
        start_unix_ms: 0,
        recovery_point_unix_ms: None,
        interval_s: 30,
        gap_count: 0,
    }));
    cluster
        .execute_request(0, Request::Control(request))
        .unwrap();
    cluster.wait_for_ticks(5);
    cluster.archive_history(&mut verifier).unwrap();
    (cluster, verifier)
}

fn sum_player_ore(verifier: &HistoryVerifier) -> u64 {
    verifier.sum_balances(|_| u64::MAX).unwrap()[&PLAYER][&ORE]
}

#[test]
fn backlog_is_on_disk_and_survives_restarts_and_the_replacement_of_every_replica() {
    let (mut cluster, mut verifier) = start_archived_world(3, use_small_segments);
    cluster.execute_batches(REGION_0, 200, &[mine_ore(1)]);
    let put = Operation::Put {
        account: Some(PLAYER),
        key: "save".to_owned(),
        value: vec![0; 30 << 10].into(),
        expected_version: None,
    };
    // Followers apply records up to 6 s late.
    cluster.run_for(Duration::from_secs(7));
    let backlog_bytes = cluster.read_status(REGION_0).history.byte_count;
    assert!(backlog_bytes > 200_000, "{backlog_bytes}");
    for node in 0..3 {
        assert!(cluster.count_stored_bytes(node) + (24 << 10) > backlog_bytes);
    }
    // These displace the whole feed.
    cluster.execute_batches(REGION_0, 1, &[put]);
    assert_eq!(
        cluster.read_status(REGION_0).history.byte_count,
        backlog_bytes
    );

    (0..3).for_each(|node| cluster.kill_node(node));
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(5));
    for node in 0..3 {
        cluster.wait_for_full_replication((node + 1) % 3, 60);
        cluster.wipe_node(node);
        cluster.start_node(node);
        cluster.run_for(Duration::from_secs(10));
        cluster.execute_batches(REGION_0, 1, &[mine_ore(1)]);
    }
    cluster.archive_history(&mut verifier).unwrap();
    assert_eq!(sum_player_ore(&verifier), 20_300);
    assert_eq!(cluster.read_status(REGION_0).history, Default::default());
}

#[test]
fn region_beyond_its_limit_runs_on_and_shows_the_gap() {
    let (mut cluster, mut verifier) = start_archived_world(3, |config| {
        use_small_segments(config);
        config.history_limits.max_bytes = 64 << 10;
    });
    cluster.execute_batches(REGION_0, 100, &[mine_ore(1)]);
    assert_eq!(cluster.read_player_balance(REGION_0), 10_000);
    cluster.run_for(Duration::from_secs(3));
    let backlog = cluster.get_status(0).regions[0]
        .status
        .as_ref()
        .unwrap()
        .history;
    assert!(backlog.byte_count < 72 << 10, "{backlog:?}");
    let expected = HistoryViolation::Gap {
        region: REGION_0,
        sequence: backlog.dropped_entry_count + 1,
        last_sequence: 0,
    };
    assert_eq!(cluster.archive_history(&mut verifier), Err(expected));
}

#[test]
fn added_region_records_from_its_start_and_is_removed_only_with_its_history() {
    const DUNGEON: RegionId = RegionId(2);
    let (mut cluster, mut verifier) = start_archived_world(3, use_small_segments);
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    let source = Operation::Source {
        to: Location::Account(PLAYER),
        quantity: ORE,
        amount: 1,
        reason: "r".repeat(64),
    };
    let operations = vec![source; 64];
    cluster.execute_batches(DUNGEON, 80, &operations);
    let id = cluster.begin_change(build_removal(DUNGEON, REGION_1));
    let error = cluster.wait_for_response(id).unwrap_err();
    assert!(
        error
            .to_string()
            .contains("the archive has yet to acknowledge"),
        "{error}"
    );

    cluster.archive_history(&mut verifier).unwrap();
    cluster.execute_batches(DUNGEON, 1, &operations);
    cluster.apply_change(build_removal(DUNGEON, REGION_1));
    cluster.run_for(Duration::from_secs(90));
    let leader = cluster.wait_for_leader(REGION_1);
    cluster.kill_node(leader);
    cluster.wait_for_leader(REGION_1);
    cluster.archive_history(&mut verifier).unwrap();
    assert_eq!(sum_player_ore(&verifier), 81 * 6400);
    assert_eq!(cluster.read_status(REGION_1).history, Default::default());
    let batches = cluster.read_history(&HistoryRequest {
        acknowledgements: verifier.list_cursors(),
        ..HistoryRequest::default()
    });
    let mut acknowledged = Vec::from_iter(batches.into_iter().flat_map(|batch| batch.acknowledged));
    acknowledged.sort_unstable();
    assert_eq!(acknowledged, verifier.list_cursors());
}

#[test]
fn salvage_names_a_damaged_history_segment_and_needs_the_consent_to_lose_it() {
    let (mut cluster, _) = start_archived_world(1, use_small_segments);
    let text = "the memo of a damaged segment";
    let memo = Operation::Memo(text.into());
    cluster.execute_batches(REGION_0, 20, &[mine_ore(1), memo]);
    cluster.run_for(Duration::from_secs(7));
    damage_packs(&cluster, 0, text);
    let result = cluster.salvage_world(false);
    assert!(matches!(result, Err(SalvageError::DataLoss(_))));

    let world = cluster.salvage_world(true).unwrap();
    let adjustments = world.report.adjustments.iter();
    assert_eq!(
        Vec::from_iter(adjustments.map(|adjustment| (adjustment.region, adjustment.cause))),
        [(REGION_0, AdjustmentCause::LostHistory)]
    );
    let mut successor = TestCluster::restore_salvage(&world);
    assert_eq!(successor.read_player_balance(REGION_0), 2000);
}

#[test]
fn salvage_keeps_the_history_if_only_a_feed_segment_is_damaged() {
    let (mut cluster, _) = start_archived_world(1, use_small_segments);
    cluster.execute_batches(REGION_0, 20, &[mine_ore(1)]);
    let request = RegionRequest::ReadFeed {
        after_sequence: 0,
        max_count: 1,
    };
    cluster.execute_region_request(REGION_0, request).unwrap();
    let text = "the value of a put, which has no history entry";
    let put = Operation::Put {
        account: None,
        key: "save".to_owned(),
        value: text.repeat(200).into(),
        expected_version: None,
    };
    cluster.execute_batches(REGION_0, 5, &[put]);
    cluster.run_for(Duration::from_secs(7));
    damage_packs(&cluster, 0, text);

    let world = cluster.salvage_world(false).unwrap();
    let state = &world.states[&REGION_0];
    assert!(state.select_history(REGION_0, 0, usize::MAX).is_some());
}
