//! Feed positions and state versions after a restore, a lossy recovery and an old disk.

use std::time::Duration;

use zinc_flux_cluster::{RegionRequest, RegionResponse, Request};
use zinc_flux_ledger::{Command, CommandOutcome, FeedPage, Operation, OperationOutput};
use zinc_flux_storage::SimulatedFileSystem;

use crate::audit::take_backup;
use crate::harness::TestCluster;
use crate::operator::{build_plan, start_world};
use crate::player::{REGION_0, expect_variant, mine_ore};

/// One acknowledged write.
struct Write {
    command: Command,
    sequence: u64,
    version: u64,
}

fn create_put(expected_version: Option<u64>) -> Operation {
    Operation::Put {
        account: None,
        key: "weather".to_owned(),
        value: Default::default(),
        expected_version,
    }
}

fn read_feed(cluster: &mut TestCluster, after_sequence: u64) -> FeedPage {
    let request = RegionRequest::ReadFeed {
        after_sequence,
        max_count: 100,
    };
    let response = cluster.execute_region_request(REGION_0, request);
    expect_variant!(response.unwrap(), RegionResponse::Feed)
}

fn write_entries(cluster: &mut TestCluster, write_count: usize) -> Vec<Write> {
    let write_entry = |_| {
        let command = cluster.build_command(0, create_put(None));
        let outcome = cluster.execute_command(REGION_0, &command).outcome;
        if let CommandOutcome::Applied { outputs } = &outcome
            && let [OperationOutput::Written { version, .. }] = outputs[..]
        {
            let sequence = read_feed(cluster, u64::MAX).last_sequence;
            return Write {
                command,
                sequence,
                version,
            };
        }
        panic!("unexpected outcome {outcome:?}");
    };
    (0..write_count).map(write_entry).collect()
}

/// Writes more entries than were `discarded`, and checks that none has a discarded version.
#[track_caller]
fn check_versions(cluster: &mut TestCluster, discarded: &[Write]) -> Vec<Write> {
    let writes = write_entries(cluster, discarded.len() + 3);
    let last_discarded = discarded.last().unwrap();
    assert!(
        writes[0].version > last_discarded.version,
        "a version was reused"
    );
    writes
}

/// Also checks that a reader of the `discarded` writes learns of their loss and misses nothing.
#[track_caller]
fn check_numbers(cluster: &mut TestCluster, retained: &Write, discarded: &[Write]) -> Vec<Write> {
    let writes = check_versions(cluster, discarded);
    let position = discarded.last().unwrap().sequence;
    let page = read_feed(cluster, position);
    assert_eq!(page.entries.len(), writes.len(), "a position was reused");
    assert_eq!(page.skipped_ranges[0].first_sequence, retained.sequence + 1);
    assert!(
        cluster
            .execute_command(REGION_0, &retained.command)
            .is_duplicate
    );
    for is_duplicate in [false, true] {
        let reply = cluster.execute_command(REGION_0, &discarded[0].command);
        assert_eq!(reply.is_duplicate, is_duplicate);
    }
    writes
}

#[test]
fn repeated_restores_of_one_backup_reuse_no_number() {
    let mut cluster = start_world(3, 2);
    let retained = write_entries(&mut cluster, 1).remove(0);
    let snapshots = take_backup(&mut cluster);
    let mut discarded = write_entries(&mut cluster, 9);
    for node_count in [3, 1] {
        let time = cluster.time + Duration::from_secs(2);
        cluster = TestCluster::new(node_count, |_| {});
        cluster.run_for(time);
        cluster.create_world(&build_plan(node_count, 2, 10.0), &snapshots);
        discarded = check_numbers(&mut cluster, &retained, &discarded);
    }
}

#[test]
fn a_lossy_salvage_renumbers_the_uncommitted_write_of_its_survivor() {
    let mut cluster = start_world(3, 1);
    write_entries(&mut cluster, 1);
    let survivor = cluster.wait_for_leader(REGION_0);
    cluster.nodes[survivor as usize].partition_index = 1;
    let commands = vec![cluster.build_command(0, create_put(None))];
    let request = Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands));
    cluster.submit_request(survivor, request);
    cluster.run_for(Duration::from_secs(2));
    let discarded = write_entries(&mut cluster, 1).remove(0);
    for node in (0..3).filter(|&node| node != survivor) {
        cluster.wipe_node(node);
    }
    cluster.nodes[survivor as usize].partition_index = 0;

    let mut cluster = TestCluster::restore_salvage(&cluster.salvage_world(true).unwrap());
    assert_eq!(read_feed(&mut cluster, 0).entries.len(), 2);
    let stale_put = cluster.build_command(0, create_put(Some(discarded.version)));
    let outcome = cluster.execute_command(REGION_0, &stale_put).outcome;
    assert!(
        !matches!(outcome, CommandOutcome::Applied { .. }),
        "a version was reused"
    );
}

#[test]
fn a_lossy_salvage_reuses_no_number_and_a_failover_skips_none() {
    let mut cluster = start_world(5, 1);
    cluster.run_for(Duration::from_secs(2));
    let retained = write_entries(&mut cluster, 1).remove(0);
    cluster.run_for(Duration::from_secs(1));
    cluster.nodes[2].partition_index = 1;
    let discarded = write_entries(&mut cluster, 9);
    cluster.wipe_node(0);
    cluster.wipe_node(1);
    cluster.nodes[2].partition_index = 0;
    let world = cluster.salvage_world(true).unwrap();
    let mut cluster = TestCluster::restore_salvage(&world);
    check_numbers(&mut cluster, &retained, &discarded);

    let previous = write_entries(&mut cluster, 1).remove(0);
    let leader = cluster.wait_for_leader(REGION_0);
    cluster.kill_process(leader);
    let next = write_entries(&mut cluster, 1).remove(0);
    assert_eq!(
        [next.sequence, next.version],
        [previous.sequence + 1, previous.version + 1]
    );
}

#[test]
fn a_one_node_world_with_an_old_disk_reuses_no_version() {
    let mut cluster = start_world(1, 1);
    write_entries(&mut cluster, 1);
    let image = cluster.nodes[0].disk.capture_image();
    let discarded = write_entries(&mut cluster, 9);
    cluster.kill_process(0);
    cluster.nodes[0].disk = SimulatedFileSystem::from_image(image);
    cluster.start_node(0);
    check_versions(&mut cluster, &discarded);
}

/// An open bug: no state outside the disk shows that the disk is old.
#[test]
#[should_panic(expected = "the node serves without an acknowledged command")]
fn a_one_node_world_with_an_old_disk_omits_no_acknowledged_command() {
    let mut cluster = start_world(1, 1);
    cluster.execute_operation(REGION_0, mine_ore(5));
    let image = cluster.nodes[0].disk.capture_image();
    cluster.execute_operation(REGION_0, mine_ore(7));
    assert_eq!(cluster.read_player_balance(REGION_0), 12);
    cluster.kill_process(0);
    cluster.nodes[0].disk = SimulatedFileSystem::from_image(image);
    cluster.start_node(0);
    assert_eq!(
        cluster.read_player_balance(REGION_0),
        12,
        "the node serves without an acknowledged command"
    );
}
