//! Audits, exports, backups and restores of a running world.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_cluster::control::{ControlRequest, ControlResponse, WorldPlan};
use zinc_flux_cluster::{NodeId, RegionRequest, RegionResponse, Request, RequestError, Response};
use zinc_flux_ledger::audit::{AuditVerdict, Violation};
use zinc_flux_ledger::{AccountId, Operation, RegionContents, RegionId, RegionState};

use crate::harness::TestCluster;
use crate::operator::{
    CELL_COUNT, INITIAL_CELL_VALUE, build_plan, build_sized_plan, build_snapshots, start_world,
};
use crate::player::{REGION_0, mine_ore};

fn download_region(cluster: &mut TestCluster, region: u32, epoch: u64) -> Option<RegionState> {
    let request = Request::Region(RegionId(region), RegionRequest::ReadCutSnapshot { epoch });
    let Ok(Response::Region(RegionResponse::Snapshot(snapshot))) =
        cluster.execute_request(0, request)
    else {
        return None;
    };
    Some(RegionState::decode_snapshot(&snapshot).unwrap())
}

/// Returns each region's state at a new cut, prepared for a restore.
pub fn take_backup(cluster: &mut TestCluster) -> Vec<Bytes> {
    let result = cluster.run_audit(0, true).result;
    let snapshots = (0..result.region_count).map(|region| {
        let mut state = download_region(cluster, region, result.epoch).unwrap();
        state.reset_for_restore();
        state.encode_snapshot().into()
    });
    snapshots.collect()
}

#[test]
fn concurrent_callers_share_a_cut_that_includes_escrow() {
    let mut cluster = start_world(3, 70);
    let request = Request::Control(ControlRequest::Audit {
        retains_state: false,
    });
    let ids = [(); 3].map(|()| cluster.submit_request(1, request.clone()));
    for id in ids {
        let Ok(Response::Control(ControlResponse::Audit(record))) = cluster.wait_for_response(id)
        else {
            panic!("request {id:?} returned no audit");
        };
        let ore = &record.result.quantities[0];
        assert_eq!(
            (record.result.epoch, record.result.verdict),
            (1, AuditVerdict::Balanced)
        );
        assert!(ore.escrow_total > 0);
        assert_eq!(
            ore.cell_total + ore.escrow_total,
            u128::from(70 * CELL_COUNT) * u128::from(INITIAL_CELL_VALUE)
        );
    }
}

#[test]
fn an_unreachable_region_makes_the_audit_incomplete() {
    let mut cluster = start_world(6, 6);
    for node in 3..6 {
        cluster.nodes[node].partition_index = 1;
    }
    let result = cluster.run_audit(0, false).result;
    assert_eq!(result.verdict, AuditVerdict::Incomplete);
    assert_eq!(result.missing_regions, [3, 4, 5].map(RegionId));
    for node in 3..6 {
        cluster.nodes[node].partition_index = 0;
    }
    cluster.assert_balanced(0);
}

#[test]
fn scheduled_audits_are_bounded_and_survive_a_failover() {
    let mut cluster = TestCluster::new(3, |config| {
        config.audit_interval = Some(Duration::from_millis(100))
    });
    let plan = build_plan(3, 3, 10.0);
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.run_for(Duration::from_secs(9));
    cluster.kill_node(0);
    cluster.run_for(Duration::from_secs(2));
    let Ok(ControlResponse::Audits(records)) =
        cluster.execute_control(1, ControlRequest::ListAudits { max_count: 1000 })
    else {
        panic!("the directory returned no audits");
    };
    assert_eq!((records.len(), records[0].result.epoch), (65, 0));
    assert!(records.is_sorted_by(|first, second| first.result.epoch < second.result.epoch));
    assert!(
        records
            .iter()
            .all(|record| record.result.verdict == AuditVerdict::Balanced)
    );
    assert!(records[64].result.epoch > 95);
}

#[test]
fn snapshots_of_large_regions_are_encoded_in_separate_steps() {
    const REGION_COUNT: u32 = 12;
    let mut cluster = TestCluster::new(1, |_| {});
    let plan = build_sized_plan(1, REGION_COUNT, 1000.0, 1 << 20);
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.wait_for_ticks(5);
    let count_snapshots = |cluster: &mut TestCluster| {
        let core = cluster.get_core(0);
        (0..REGION_COUNT)
            .filter_map(|region| core.get_region_state(RegionId(region)))
            .filter(|state| state.get_cut_snapshot_bytes() > 0)
            .count()
    };
    let request = ControlRequest::Audit {
        retains_state: true,
    };
    let id = cluster.submit_request(0, Request::Control(request));
    let mut previous_count = 0;
    cluster.wait_for(|cluster| {
        let snapshot_count = count_snapshots(cluster);
        assert!(
            snapshot_count <= previous_count + 2,
            "{previous_count} snapshots became {snapshot_count} in one step"
        );
        previous_count = snapshot_count;
        (snapshot_count == REGION_COUNT as usize).then_some(())
    });
    let Ok(Response::Control(ControlResponse::Audit(record))) = cluster.wait_for_response(id)
    else {
        panic!("request {id:?} returned no audit");
    };
    assert_eq!(record.result.verdict, AuditVerdict::Balanced);
}

#[test]
fn overlapping_cuts_outlast_audits_and_expire_separately() {
    let mut cluster = start_world(1, 2);
    let epochs = [(); 2].map(|()| {
        let epoch = cluster.run_audit(0, true).result.epoch;
        (0..5).for_each(|_| drop(cluster.run_audit(0, false)));
        cluster.run_for(Duration::from_mins(4));
        epoch
    });
    let download_cuts = |cluster: &mut TestCluster| {
        epochs.map(|epoch| download_region(cluster, 1, epoch).map(|state| state.get_epoch()))
    };
    assert_eq!(download_cuts(&mut cluster), epochs.map(Some));
    cluster.run_for(Duration::from_mins(3));
    assert_eq!(download_cuts(&mut cluster), [None, Some(epochs[1])]);
}

#[test]
fn downloaded_cuts_do_not_evict_one_that_awaits_its_download() {
    let mut cluster = start_world(1, 2);
    let first_epoch = cluster.run_audit(0, true).result.epoch;
    for _ in 0..8 {
        let epoch = cluster.run_audit(0, true).result.epoch;
        assert!(download_region(&mut cluster, 1, epoch).is_some());
    }
    assert!(download_region(&mut cluster, 1, first_epoch).is_some());
    assert!(download_region(&mut cluster, 1, first_epoch + 1).is_none());
}

#[test]
fn balancing_continues_during_the_download_of_a_cut() {
    let mut cluster = start_world(3, 12);
    let epoch = cluster.run_audit(0, true).result.epoch;
    let node = cluster.add_node();
    cluster.wait_until(20, |cluster| {
        (0..12).any(|region| cluster.find_leader(RegionId(region)) == Some(node))
    });
    assert!((0..12).all(|region| download_region(&mut cluster, region, epoch).is_some()));
}

/// Moves region 0 to three nodes that are not among `used_nodes`, and adds those to it.
fn move_to_unused_nodes(cluster: &mut TestCluster, used_nodes: &mut Vec<NodeId>) {
    let nodes = (1..).map(NodeId).filter(|node| !used_nodes.contains(node));
    let nodes = Vec::from_iter(nodes.take(3));
    let request = ControlRequest::MoveRegion {
        region: REGION_0,
        nodes: nodes.clone(),
    };
    cluster.execute_control(nodes[0].0, request).unwrap();
    cluster.wait_until(30, |cluster| {
        (used_nodes.iter()).all(|node| {
            cluster
                .get_core(node.0)
                .get_region_state(REGION_0)
                .is_none()
        })
    });
    used_nodes.extend(nodes);
}

#[test]
fn a_cut_outlives_its_replicas_and_the_leader_of_the_directory() {
    let mut cluster = TestCluster::new(13, |_| {});
    let mut plan = build_plan(13, 1, 1.0);
    Arc::make_mut(&mut plan).initial_leaders = vec![NodeId(12)];
    // The snapshot has blobs, and only the leader retains it.
    cluster.create_world(&plan, &[build_large_snapshot(&plan)]);
    let view = cluster.get_core(0).get_cluster_view().clone();
    let mut used_nodes = view.regions[&REGION_0].nodes.to_vec();
    let holder = cluster.find_leader(REGION_0).unwrap();
    let epoch = cluster.run_audit(0, true).result.epoch;
    let expected_state = download_region(&mut cluster, 0, epoch).unwrap();
    for _ in 0..2 {
        move_to_unused_nodes(&mut cluster, &mut used_nodes);
    }
    // The origin and the directory's replicas forget the moves.
    for node in
        (view.directory_nodes.iter().map(|node| node.0).chain([0])).filter(|&node| node != holder)
    {
        cluster.kill_process(node);
        cluster.start_node(node);
        cluster.run_for(Duration::from_secs(30));
    }
    assert!(download_region(&mut cluster, 0, epoch) == Some(expected_state));
    cluster.run_for(Duration::from_mins(10));
    assert!(download_region(&mut cluster, 0, epoch).is_none());
}

#[test]
fn restores_a_backup_on_another_number_of_nodes() {
    let mut original = start_world(1, 5);
    original.run_for(Duration::from_secs(30));
    let snapshots = take_backup(&mut original);
    let mut restored = TestCluster::new(4, |_| {});
    restored.create_world(&build_plan(4, 5, 10.0), &snapshots);
    restored.assert_balanced(3);
    assert!(
        restored
            .get_core(0)
            .get_region_state(RegionId(0))
            .unwrap()
            .get_tick()
            > 290
    );
}

#[test]
fn fails_for_a_sender_that_is_restored_from_an_older_backup() {
    let mut original = start_world(1, 2);
    let old_snapshots = take_backup(&mut original);
    original.run_for(Duration::from_secs(30));
    let mut snapshots = take_backup(&mut original);
    snapshots[0] = old_snapshots[0].clone();
    let mut restored = TestCluster::new(1, |_| {});
    restored.create_world(&build_plan(1, 2, 10.0), &snapshots);
    let result = restored.run_audit(0, false).result;
    assert_eq!(result.verdict, AuditVerdict::Violation);
    assert!(result.violations.iter().any(|violation| matches!(
        violation,
        Violation::NegativeEscrow {
            from: RegionId(0),
            ..
        }
    )));
    assert!(result.quantities[0].drift > Some(0));
}

fn build_large_snapshot(plan: &WorldPlan) -> Bytes {
    let accounts = (0..140_000).map(|id| (AccountId(id), Default::default()));
    let contents = RegionContents {
        columns: vec![vec![INITIAL_CELL_VALUE; CELL_COUNT as usize]],
        accounts: accounts.collect(),
        ..Default::default()
    };
    let definition = plan.definition.get_region_definition(RegionId(0)).unwrap();
    RegionState::new(&definition, contents)
        .unwrap()
        .encode_snapshot()
        .into()
}

#[test]
fn only_the_leader_of_a_large_region_encodes_its_cut() {
    let (mut cluster, plan) = (TestCluster::new(3, |_| {}), build_plan(3, 2, 1.0));
    let mut snapshots = build_snapshots(&plan);
    snapshots[0] = build_large_snapshot(&plan);
    cluster.create_world(&plan, &snapshots);
    let epoch = cluster.run_audit(0, true).result.epoch;
    cluster.run_for(Duration::from_secs(2));
    for (region, expected_count) in [(0, 1), (1, 3)] {
        assert!(download_region(&mut cluster, region, epoch).is_some());
        let holders = (0..3).filter(|&node| {
            let state = cluster.get_core(node).get_region_state(RegionId(region));
            state.unwrap().get_cut_snapshot_bytes() > 0
        });
        assert_eq!(holders.count(), expected_count);
    }
}

#[test]
fn commands_pass_a_marker_that_waits_for_its_turn() {
    const REGION_COUNT: u32 = 12;
    let mut cluster = TestCluster::new(1, |_| {});
    let plan = build_sized_plan(1, REGION_COUNT, 0.1, 1 << 20);
    cluster.create_world(&plan, &build_snapshots(&plan));
    let audit = ControlRequest::Audit {
        retains_state: true,
    };
    let id = cluster.submit_request(0, Request::Control(audit));
    let list_waiting_regions = |cluster: &mut TestCluster| -> Vec<_> {
        let core = cluster.get_core(0);
        (0..REGION_COUNT)
            .map(RegionId)
            .filter(|&region| {
                core.get_region_state(region)
                    .unwrap()
                    .get_cut_snapshot_bytes()
                    == 0
            })
            .collect()
    };
    cluster.wait_for(|cluster| (list_waiting_regions(cluster).len() <= 6).then_some(()));
    let command_ids = Vec::from_iter(list_waiting_regions(&mut cluster).into_iter().map(
        |region| {
            let put = Operation::Put {
                account: None,
                key: "door".to_owned(),
                value: "open".into(),
                expected_version: None,
            };
            let commands = RegionRequest::ExecuteCommands(vec![cluster.build_command(0, put)]);
            cluster.submit_request(0, Request::Region(region, commands))
        },
    ));
    for command_id in command_ids {
        cluster.wait_for_response(command_id).unwrap();
    }
    assert!(list_waiting_regions(&mut cluster).len() >= 3);
    cluster.wait_for_response(id).unwrap();
    cluster.assert_balanced(0);
}

#[test]
fn only_the_download_waits_for_a_snapshot_job() {
    // The cut of a small region is encoded by its read.
    check_snapshot_jobs(CELL_COUNT, 1);
}

#[test]
fn only_the_download_waits_for_the_snapshot_jobs_of_large_regions() {
    // Two cuts and one read.
    check_snapshot_jobs((1 << 17) + 1, 3);
}

fn check_snapshot_jobs(cell_count: u32, expected_job_count: usize) {
    let mut cluster = TestCluster::new(1, |config| config.min_snapshot_job_bytes = 0);
    let plan = build_sized_plan(1, 2, 10.0, cell_count);
    cluster.create_world(&plan, &build_snapshots(&plan));
    let epoch = cluster.run_audit(0, true).result.epoch;
    let request = Request::Region(REGION_0, RegionRequest::ReadCutSnapshot { epoch });
    let id = cluster.submit_request(0, request);
    cluster.execute_operation(REGION_0, mine_ore(5));
    cluster.run_for(Duration::from_millis(1500));
    let now = cluster.get_now();
    let jobs = Vec::from_iter(std::iter::from_fn(|| {
        cluster.get_core(0).poll_background_job()
    }));
    assert_eq!(jobs.len(), expected_job_count);
    for job in jobs.into_iter().rev() {
        cluster.get_core(0).finish_background_job(now, job);
    }
    let Ok(Response::Region(RegionResponse::Snapshot(snapshot))) = cluster.wait_for_response(id)
    else {
        panic!("request {id:?} returned no snapshot");
    };
    let state = RegionState::decode_snapshot(&snapshot).unwrap();
    let current_state = cluster.get_core(0).get_region_state(REGION_0).unwrap();
    assert!(state.get_accounts().is_empty());
    assert_eq!(
        state.build_cut_report(),
        *current_state.get_cut(epoch).unwrap().report
    );
}

/// Audits through `node`, whose clock is correct.
fn assert_correct_audit_date(cluster: &mut TestCluster, node: u32) {
    let start_time = cluster.get_now().unix;
    let record = cluster.run_audit(node, false);
    let date_error = start_time.abs_diff(Duration::from_millis(record.unix_time_ms));
    let offsets_s = Vec::from_iter(cluster.nodes.iter().map(|node| node.clock_offset_s));
    assert!(
        date_error < Duration::from_secs(1),
        "the audit is misdated by {date_error:?}; offsets_s are {offsets_s:?}"
    );
}

#[test]
fn one_wrong_clock_misdates_no_audit() {
    let mut cluster = start_world(3, 1);
    for (wrong_node, offset_s) in (0..3).flat_map(|node| [(node, -3600), (node, 3600)]) {
        cluster.nodes[wrong_node].clock_offset_s = offset_s;
        cluster.run_for(Duration::from_secs(3));
        assert_correct_audit_date(&mut cluster, (wrong_node as u32 + 1) % 3);
        cluster.nodes[wrong_node].clock_offset_s = 0;
        cluster.run_for(Duration::from_secs(3));
    }
}

/// Nodes 0 and 1 restart without node 2, so that neither knows a time at which their clocks agreed.
fn check_audit_date_with_two_clocks(offset_s: i64) {
    for wrong_node in [0, 1] {
        let mut cluster = start_world(3, 1);
        cluster.kill_process(2);
        cluster.run_for(Duration::from_secs(3));
        cluster.nodes[wrong_node].clock_offset_s = offset_s;
        for node in [1, 0] {
            cluster.kill_process(node);
            cluster.run_for(Duration::from_millis(10));
            cluster.start_node(node);
            cluster.run_for(Duration::from_secs(3));
        }
        assert_correct_audit_date(&mut cluster, 1 - wrong_node as u32);
    }
}

#[test]
fn two_correct_clocks_misdate_no_audit() {
    check_audit_date_with_two_clocks(0);
}

/// An open bug (N412): the directory's leader cannot tell which clock is wrong.
#[test]
#[should_panic(expected = "the audit is misdated by 3")]
fn one_of_two_clocks_misdates_no_audit() {
    check_audit_date_with_two_clocks(-3600);
}

#[test]
fn a_cut_is_readable_until_no_running_node_retains_it() {
    let mut cluster = start_world(6, 1);
    let nodes = cluster.get_core(0).get_cluster_view().regions[&REGION_0]
        .nodes
        .clone();
    let others = Vec::from_iter((0..6).map(NodeId).filter(|node| !nodes.contains(node)));
    let epoch = cluster.run_audit(0, true).result.epoch;
    let request = Request::Region(REGION_0, RegionRequest::ReadCutSnapshot { epoch });
    let holders = nodes;
    let nodes = vec![others[0], others[1], holders[0]];
    let origin = others[2].0;
    let move_request = ControlRequest::MoveRegion {
        region: REGION_0,
        nodes,
    };
    cluster
        .execute_request(origin, Request::Control(move_request))
        .unwrap();
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.find_leader(REGION_0), Some(others[0].0));
    let response = cluster.execute_request(origin, request.clone());
    assert!(
        matches!(response, Ok(Response::Region(RegionResponse::Snapshot(_)))),
        "{response:?}"
    );

    holders.iter().for_each(|node| cluster.kill_node(node.0));
    let error = cluster.execute_request(origin, request).unwrap_err();
    assert!(matches!(error, RequestError::CutEvicted { .. }), "{error}");
}
