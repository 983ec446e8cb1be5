//! Creating a world, and never creating a second one.

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::control::{ControlError, ControlRequest, MemberState, WorldPlan};
use zinc_flux_cluster::{GroupId, NodeId, Request, ShardId};
use zinc_flux_ledger::RegionId;
use zinc_flux_storage::SimulatedFileSystem;

use crate::harness::TestCluster;
use crate::operator::{build_plan, build_snapshots, start_world};
use crate::player::{REGION_0, mine_ore};
use crate::release::operator::{read_balance, swap_nodes};

/// The directive that follows a report then arrives when the next report is due, and repeats a finished change.
#[test]
fn creation_finishes_if_a_round_trip_exceeds_the_delay_of_reports() {
    for delay_ms in (50..200).step_by(10) {
        let mut cluster = TestCluster::new(5, |_| {});
        for node in &mut cluster.nodes {
            node.peer_delays = (0..5)
                .map(|peer| (peer, Duration::from_millis(delay_ms)))
                .collect();
        }
        let plan = build_plan(5, 10, 20.0);
        cluster.create_world(&plan, &build_snapshots(&plan));
    }
}

#[test]
fn creates_a_balanced_world() {
    for node_count in [1, 3, 5] {
        start_world(node_count, 10).assert_balanced(node_count - 1);
    }
}

#[test]
fn uses_the_given_leaders_and_distinct_machines() {
    let mut cluster = TestCluster::new(6, |config| {
        config.machine = (config.node_id.0 / 2).to_string()
    });
    let mut plan = build_plan(6, 4, 10.0);
    Arc::make_mut(&mut plan).initial_leaders = [5, 0, 3, 1].map(NodeId).to_vec();
    cluster.create_world(&plan, &build_snapshots(&plan));
    for (region, &leader) in cluster
        .get_status(0)
        .regions
        .iter()
        .zip(&plan.initial_leaders)
    {
        assert_eq!(region.group.leader, Some(leader));
        assert!(
            region
                .group
                .replica_nodes
                .iter()
                .map(|node| node.0 / 2)
                .eq(0..3)
        );
    }
}

#[test]
fn refuses_too_few_nodes_or_machines() {
    let mut cluster = TestCluster::new(3, |config| {
        config.machine = (config.node_id.0 / 2).to_string()
    });
    let error = cluster.expect_refusal(0, ControlRequest::BeginWorld(build_plan(2, 4, 10.0)));
    assert!(error.to_string().contains("node_count is 2"), "{error}");
    cluster.wait_until(10, |cluster| {
        let error = cluster.expect_refusal(0, ControlRequest::BeginWorld(build_plan(3, 4, 10.0)));
        matches!(error, ControlError::Invalid(message) if message.contains("span 2 machines"))
    });
}

#[test]
fn refuses_a_snapshot_of_another_region_or_a_malformed_one() {
    let mut cluster = TestCluster::new(3, |_| {});
    let plan = build_plan(3, 3, 10.0);
    let snapshots = build_snapshots(&plan);
    cluster.begin_world(&plan);
    for snapshot in [snapshots[1].clone(), snapshots[0].slice(..20)] {
        let error = cluster.expect_refusal(
            0,
            ControlRequest::CreateRegion {
                region: RegionId(0),
                snapshot,
            },
        );
        assert!(matches!(error, ControlError::Invalid(_)), "{error}");
    }
    cluster.create_world(&plan, &snapshots);
    cluster.assert_balanced(0);
}

#[test]
fn a_disk_from_the_start_of_the_creation_does_not_start_a_second_directory() {
    let mut cluster = TestCluster::new(3, |_| {});
    let plan = build_plan(3, 3, 10.0);
    cluster.expect_refusal(0, ControlRequest::BeginWorld(plan.clone()));
    let old_image = cluster.nodes[0].disk.capture_image();
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.kill_node(0);
    cluster.nodes[0].disk = SimulatedFileSystem::from_image(old_image);
    cluster.start_node(0);
    cluster.run_for(Duration::from_secs(3));
    cluster.wait_for_full_replication(0, 10);
    cluster.assert_balanced(0);
}

#[test]
fn resumes_an_interrupted_creation() {
    let mut cluster = TestCluster::new(3, |_| {});
    let plan = build_plan(3, 6, 10.0);
    let snapshots = build_snapshots(&plan);
    cluster.begin_world(&plan);
    for region in 0..5 {
        cluster.create_region(region, &snapshots[region as usize]);
    }
    cluster.run_for(Duration::from_secs(3));
    assert!(
        cluster.commit_times.is_empty(),
        "a region ticked in an incomplete world"
    );
    cluster.wipe_node(0);
    cluster.start_node(0);
    let error = cluster.expect_refusal(1, ControlRequest::BeginWorld(build_plan(3, 7, 10.0)));
    assert!(matches!(error, ControlError::Conflict(_)), "{error}");
    cluster.create_world(&plan, &snapshots);
    cluster.assert_balanced(0);
}

/// Returns one group of each kind that node 0 creates.
fn list_created_groups() -> [GroupId; 3] {
    let shard_group = ShardId(0).find_group().unwrap();
    [GroupId(0), shard_group, GroupId::DIRECTORY]
}

/// Repeats the requests that create a world of one region, until node 0 holds a replica of `group`
/// that awaits no creation.
fn create_first_voter(cluster: &mut TestCluster, plan: &Arc<WorldPlan>, group: GroupId) {
    let upload = ControlRequest::CreateRegion {
        region: REGION_0,
        snapshot: build_snapshots(plan)[0].clone(),
    };
    cluster.wait_for(|cluster| {
        if cluster.time.as_millis().is_multiple_of(200) {
            for request in [ControlRequest::BeginWorld(plan.clone()), upload.clone()] {
                cluster.submit_request(0, Request::Control(request));
            }
        }
        let status = (cluster.get_core(0).get_replication()).get_group_status(group);
        status.filter(|status| !status.awaits_creation)
    });
}

#[test]
fn resumes_after_the_creator_of_a_group_loses_its_disk_in_any_step() {
    for (group, step_count) in list_created_groups()
        .into_iter()
        .flat_map(|group| (0..16).map(move |count| (group, count)))
    {
        println!("group {group}, step_count {step_count}");
        let mut cluster = TestCluster::new(3, |_| {});
        let plan = build_plan(3, 1, 10.0);
        create_first_voter(&mut cluster, &plan, group);
        cluster.run_for(Duration::from_millis(step_count));
        cluster.wipe_node(0);
        cluster.start_node(0);
        cluster.create_world(&plan, &build_snapshots(&plan));
        cluster.wait_for_full_replication(0, 10);
        cluster.assert_balanced(0);
    }
}

#[test]
fn resumes_after_a_power_loss_that_destroys_a_disk() {
    let mut cluster = TestCluster::new(3, |_| {});
    let plan = build_plan(3, 1, 10.0);
    cluster.begin_world(&plan);
    cluster.run_for(Duration::from_secs(2));
    cluster.wipe_node(0);
    swap_nodes(&mut cluster, &[1, 2], &[0, 1, 2]);
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.wait_for_full_replication(0, 10);
    cluster.assert_balanced(0);
}

#[test]
fn resumes_after_the_creator_of_a_group_restarts_in_any_step() {
    let steps = (0..16).flat_map(|image_age_ms| [0, 3, 8].map(|ms| (image_age_ms, ms)));
    for (group, (image_age_ms, rollback_ms)) in list_created_groups()
        .into_iter()
        .flat_map(|group| steps.clone().map(move |step| (group, step)))
    {
        println!("group {group}, image_age_ms {image_age_ms}, rollback_ms {rollback_ms}");
        let mut cluster = TestCluster::new(3, |_| {});
        let plan = build_plan(3, 1, 10.0);
        create_first_voter(&mut cluster, &plan, group);
        cluster.run_for(Duration::from_millis(image_age_ms));
        let image = cluster.nodes[0].disk.capture_image();
        cluster.run_for(Duration::from_millis(rollback_ms));
        cluster.kill_process(0);
        cluster.nodes[0].disk = SimulatedFileSystem::from_image(image);
        cluster.start_node(0);
        cluster.create_world(&plan, &build_snapshots(&plan));
        cluster.wait_for_full_replication(0, 10);
        cluster.assert_balanced(0);
    }
}

/// Restarts node 0 in each step of a creation, and calls `stop_creator` once it has repeated that.
fn interrupt_repeated_creation(is_disk_stalled: bool, stop_creator: impl Fn(&mut TestCluster)) {
    for (group, step_count) in list_created_groups()
        .into_iter()
        .flat_map(|group| (0..12).map(move |count| (group, count)))
    {
        println!("group {group}, step_count {step_count}");
        let mut cluster = TestCluster::new(3, |_| {});
        let plan = build_plan(3, 1, 10.0);
        create_first_voter(&mut cluster, &plan, group);
        cluster.run_for(Duration::from_millis(step_count));
        cluster.kill_process(0);
        cluster.start_node(0);
        cluster.run_for(Duration::from_secs(1));
        cluster.nodes[0].is_disk_stalled = is_disk_stalled;
        create_first_voter(&mut cluster, &plan, group);
        stop_creator(&mut cluster);
        cluster.nodes[0].is_disk_stalled = false;
        cluster.start_node(0);
        cluster.run_for(Duration::from_secs(1));
        cluster.create_world(&plan, &build_snapshots(&plan));
        cluster.wait_for_full_replication(0, 10);
        cluster.assert_balanced(0);
    }
}

#[test]
fn resumes_after_a_repeated_creation_is_lost_before_its_first_sync() {
    interrupt_repeated_creation(true, |cluster| {
        cluster.run_for(Duration::from_secs(3));
        cluster.kill_process(0);
    });
}

/// The lost creation leaves tombstones or empty replicas, whose term the next one must exceed.
#[test]
fn resumes_after_a_repeated_creation_loses_its_disk_in_any_step() {
    for delay_ms in 0..8 {
        println!("delay_ms {delay_ms}");
        interrupt_repeated_creation(false, |cluster| {
            cluster.run_for(Duration::from_millis(delay_ms));
            cluster.wipe_node(0);
        });
    }
}

/// The three nodes cannot tell this state from a restart during the creation.
#[test]
fn a_disk_from_the_creation_does_not_regrow_a_group_beside_nodes_without_a_view() {
    for group in list_created_groups() {
        println!("group {group}");
        let mut cluster = TestCluster::new(6, |_| {});
        let plan = build_plan(6, 1, 10.0);
        create_first_voter(&mut cluster, &plan, group);
        cluster.wait_for(|cluster| (cluster.get_core(0).get_replication()).get_leader(group));
        let old_disk = cluster.nodes[0].disk.capture_image();
        cluster.create_world(&plan, &build_snapshots(&plan));
        for node in (0..3).map(NodeId) {
            let state = MemberState::Draining;
            (cluster.execute_control(3, ControlRequest::SetMemberState { node, state })).unwrap();
        }
        cluster.wait_until(60, |cluster| {
            (0..3).all(|node| {
                cluster
                    .get_core(node)
                    .get_replication()
                    .iter_groups()
                    .count()
                    == 0
            })
        });
        cluster.execute_operation(REGION_0, mine_ore(10));

        (0..3).for_each(|node| cluster.wipe_node(node));
        cluster.nodes[0].disk = SimulatedFileSystem::from_image(old_disk);
        for node in 0..3 {
            cluster.nodes[node as usize].partition_index = 1;
            cluster.start_node(node);
        }
        for _ in 0..5000 {
            cluster.run_step();
            let replication = cluster.get_core(0).get_replication();
            assert!(replication.get_group_status(group).is_some());
            assert!(
                !replication.is_leader(group),
                "the initial state has a leader"
            );
        }
        (0..3).for_each(|node| cluster.nodes[node].partition_index = 0);
        cluster.run_for(Duration::from_secs(5));
        cluster.wait_for_full_replication(3, 10);
        assert_eq!(read_balance(&mut cluster, 3), Some(10));
    }
}

#[test]
fn a_disk_from_the_creation_does_not_regrow_a_region_on_emptied_nodes() {
    let mut cluster = TestCluster::new(6, |_| {});
    let plan = build_plan(6, 1, 10.0);
    let snapshots = build_snapshots(&plan);
    let upload = ControlRequest::CreateRegion {
        region: REGION_0,
        snapshot: snapshots[0].clone(),
    };
    cluster.begin_world(&plan);
    cluster.wait_for(|cluster| {
        if cluster.time.as_millis().is_multiple_of(200) {
            cluster.submit_request(0, Request::Control(upload.clone()));
        }
        (cluster.get_core(0).get_replication()).get_leader(GroupId(0))
    });
    let old_disk = cluster.nodes[0].disk.capture_image();
    cluster.create_world(&plan, &snapshots);
    let (region, nodes) = (REGION_0, Vec::from_iter((3..6).map(NodeId)));
    (cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes })).unwrap();
    cluster.run_for(Duration::from_secs(5));
    cluster.execute_operation(REGION_0, mine_ore(10));
    for node in [1, 2] {
        cluster.wipe_node(node);
        cluster.start_node(node);
        cluster.run_for(Duration::from_secs(5));
    }

    cluster.kill_process(0);
    cluster.nodes[0].disk = SimulatedFileSystem::from_image(old_disk);
    cluster.start_node(0);
    assert!(
        (cluster.get_core(0).get_replication())
            .get_group_status(GroupId(0))
            .is_some()
    );
    for _ in 0..5000 {
        cluster.run_for(Duration::from_millis(1));
        let has_regrown = [1, 2].into_iter().any(|node| {
            (cluster.get_core(node).get_replication())
                .get_group_status(GroupId(0))
                .is_some()
        });
        assert!(!has_regrown, "the initial state has a second replica");
    }
    assert_eq!(cluster.find_leader(REGION_0), Some(3));
    cluster.wait_for_full_replication(0, 10);
}

#[test]
fn repeating_the_creation_on_an_emptied_node_changes_nothing() {
    let mut cluster = start_world(3, 3);
    cluster.run_for(Duration::from_secs(10));
    cluster.wipe_node(0);
    cluster.start_node(0);
    let plan = build_plan(3, 3, 10.0);

    cluster.nodes[0].partition_index = 1;
    let error = cluster.expect_refusal(0, ControlRequest::BeginWorld(plan.clone()));
    assert_eq!(
        error,
        ControlError::Unavailable("nodes [1, 2] are unreachable".into())
    );

    cluster.nodes[0].partition_index = 0;
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.wait_until(10, |cluster| {
        cluster.get_core(0).get_region_ids().len() == 3
    });
    cluster.assert_balanced(0);
    assert!(
        cluster
            .get_core(0)
            .get_region_state(RegionId(0))
            .unwrap()
            .get_tick()
            > 90
    );
}

#[test]
fn status_advises_init_only_if_no_seed_can_hold_a_world() {
    let get_cause =
        |cluster: &mut TestCluster| cluster.get_status(0).directory.blocked_cause.clone();
    let cause = get_cause(&mut TestCluster::new(3, |_| {})).unwrap();
    assert!(cause.contains("`zinc-flux init`"), "{cause}");

    let mut cluster = start_world(3, 3);
    (0..3).for_each(|node| cluster.kill_node(node));
    cluster.wipe_node(0);
    cluster.start_node(0);
    assert_eq!(
        get_cause(&mut cluster).unwrap(),
        "node 0 has no copy of the world, and nodes [1, 2], which may have one, are unreachable; start them"
    );

    cluster.start_node(1);
    let cause = get_cause(&mut cluster).unwrap();
    assert!(!cause.contains("`zinc-flux init`"), "{cause}");

    cluster.start_node(2);
    cluster.wait_until(30, |cluster| {
        let cause = get_cause(cluster).unwrap_or_default();
        assert!(!cause.contains("`zinc-flux init`"), "{cause}");
        cause.is_empty()
    });
}

#[test]
fn shard_whose_node_is_lost_before_its_creation_is_created_elsewhere() {
    for delay_ms in (0..40).step_by(2) {
        let mut cluster = TestCluster::new(9, |_| {});
        let plan = build_plan(9, 9, 1.0);
        cluster.begin_world(&plan);
        let shards = cluster.wait_for(|cluster| {
            Some(cluster.get_core(0).get_cluster_view().shards.clone())
                .filter(|shards| !shards.is_empty())
        });
        cluster.run_for(Duration::from_millis(delay_ms));
        let lost_node = shards.last().unwrap().nodes[usize::from(delay_ms % 4 == 0)].0;
        cluster.kill_process(lost_node);
        cluster.wait_until(10, |cluster| {
            let shards = &cluster.get_core(0).get_cluster_view().shards;
            shards.iter().all(|shard| shard.is_created)
        });
        cluster.start_node(lost_node);
        cluster.create_world(&plan, &build_snapshots(&plan));
        cluster.wait_for_full_replication(0, 40);
        cluster.execute_operation(REGION_0, mine_ore(1));
    }
}

#[test]
fn backup_that_was_taken_during_a_change_of_a_checkpoint_mode_is_restored() {
    use zinc_flux_ledger::{CheckpointMode, RegionState};
    let mut plan = build_plan(3, 2, 10.0);
    let reset_snapshot = |snapshot: bytes::Bytes| {
        let mut state = RegionState::decode_snapshot(&snapshot).unwrap();
        state.reset_for_restore();
        state.encode_snapshot().into()
    };
    let snapshots = Vec::from_iter(build_snapshots(&plan).into_iter().map(reset_snapshot));
    std::sync::Arc::make_mut(&mut plan).definition.quantities[0].checkpoint_mode =
        CheckpointMode::Covered;
    let mut cluster = TestCluster::new(3, |_| {});
    cluster.create_world(&plan, &snapshots);
    cluster.wait_until(5, |cluster| {
        let state = cluster.get_core(0).get_region_state(RegionId(0)).unwrap();
        state.get_quantities()[0].checkpoint_mode == CheckpointMode::Covered
    });
    cluster.assert_balanced(0);
}
