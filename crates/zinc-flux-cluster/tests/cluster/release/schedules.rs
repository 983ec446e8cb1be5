//! Schedules of stops, releases and faulty disks. Each ends in a whole world or a named loss.
//!
//! A restart from a minority would start a second history in each of them.

use std::time::Duration;

use zinc_flux_storage::DiskImage;

use self::Step::*;
use super::operator::{
    Deposits, Ending, REGION_GROUP, finish_schedule, release_all, roll_back_node,
    start_funded_world, stop_in_turn, swap_nodes,
};
use crate::harness::TestCluster;
use crate::player::REGION_0;

#[derive(Clone, Copy, Debug)]
enum Step<'a> {
    StopInTurn(&'a [u32]),
    /// Kills the first nodes, and starts the second.
    Swap(&'a [u32], &'a [u32]),
    Start(u32),
    AddNode,
    EmptyDisk(u32),
    CopyDisk(u32),
    /// Returns the node to the last copy.
    RollBack(u32),
    StallDisk(u32, bool),
    Isolate(u32, bool),
    RunMs(u64),
    /// Waits until the node knows the region's leader.
    FindLeader(u32),
    /// Waits until the node's applied configuration has this many sets of voters.
    ApplyVoterSets(u32, usize),
    /// Releases every group through the node, and expects the region's release or its refusal.
    Release(u32, Option<bool>),
    /// Sends a deposit through the node, and expects its acknowledgement or its failure.
    Deposit(u32, Option<bool>),
}

const SUCCESS: Option<bool> = Some(true);
const REFUSAL: Option<bool> = Some(false);

#[track_caller]
fn run_schedule(node_count: u32, steps: &[Step]) -> Ending {
    println!("{steps:?}");
    let (mut cluster, mut deposits) = (start_funded_world(node_count), Deposits::new());
    let cluster = &mut cluster;
    assert_eq!(cluster.find_leader(REGION_0), Some(0));
    let mut image = DiskImage::default();
    let get_status = |cluster: &mut TestCluster, node| {
        (cluster.get_core(node).get_replication()).get_group_status(REGION_GROUP)
    };
    for &step in steps {
        match step {
            StopInTurn(nodes) => stop_in_turn(cluster, nodes),
            Swap(stopped_nodes, started_nodes) => swap_nodes(cluster, stopped_nodes, started_nodes),
            Start(node) => cluster.start_node(node),
            AddNode => _ = cluster.add_node(),
            EmptyDisk(node) => cluster.wipe_node(node),
            CopyDisk(node) => image = cluster.nodes[node as usize].disk.capture_image(),
            RollBack(node) => roll_back_node(cluster, node, image.clone()),
            StallDisk(node, is_stalled) => {
                cluster.nodes[node as usize].is_disk_stalled = is_stalled
            }
            Isolate(node, is_isolated) => {
                cluster.nodes[node as usize].partition_index = is_isolated.into()
            }
            RunMs(duration_ms) => cluster.run_for(Duration::from_millis(duration_ms)),
            FindLeader(node) => {
                _ = cluster.wait_for(|cluster| get_status(cluster, node)?.route.leader)
            }
            ApplyVoterSets(node, count) => cluster.wait_for(|cluster| {
                (get_status(cluster, node)?.voter_sets.len() == count).then_some(())
            }),
            Release(node, expected) => {
                let result = release_all(cluster, node);
                assert_ne!(Some(result.is_err()), expected, "{step:?}: {result:?}");
            }
            Deposit(node, expected) => {
                let is_acknowledged = deposits.send_deposit(cluster, node);
                assert_ne!(Some(!is_acknowledged), expected, "{step:?}");
            }
        }
    }
    finish_schedule(cluster, &mut deposits)
}

#[track_caller]
fn assert_whole(node_count: u32, steps: &[Step]) {
    assert_eq!(run_schedule(node_count, steps), Ending::Whole);
}

/// Leaves node 0 as one of two voters, and tries to continue on it.
const ONE_OF_TWO: &[Step] = &[
    StopInTurn(&[2, 1]),
    Release(0, REFUSAL),
    Deposit(0, REFUSAL),
];
/// Leaves node 0 as one of three voters, and tries to continue on it.
const ONE_OF_THREE: &[Step] = &[Swap(&[1, 2], &[]), Release(0, REFUSAL), Deposit(0, REFUSAL)];

#[test]
fn one_voter_continues_neither_with_a_spare_nor_with_a_new_node() {
    for (node_count, prefix) in [
        (3, ONE_OF_TWO),
        (4, ONE_OF_TWO),
        (3, ONE_OF_THREE),
        (4, ONE_OF_THREE),
    ] {
        let steps = [
            AddNode,
            RunMs(15_000),
            Release(0, REFUSAL),
            Swap(&[0], &[0]),
            Deposit(0, REFUSAL),
        ];
        assert_whole(node_count, &[prefix, &steps].concat());
    }
}

#[test]
fn nodes_that_run_in_turn_form_one_history() {
    for prefix in [ONE_OF_TWO, ONE_OF_THREE] {
        let steps = [
            Swap(&[0], &[1, 2]),
            Release(1, None),
            Deposit(1, None),
            Swap(&[1, 2], &[0, 1]),
            Release(0, None),
            Deposit(0, None),
            Swap(&[0], &[2]),
            Release(1, None),
            Deposit(1, None),
        ];
        assert_whole(3, &[prefix, &steps].concat());
    }
}

#[test]
fn released_majority_is_followed_by_each_other_majority() {
    let steps = [
        Swap(&[0, 1, 2], &[1, 2]),
        Release(1, SUCCESS),
        Deposit(1, SUCCESS),
        Swap(&[1, 2], &[0, 1]),
        Release(0, None),
        Deposit(0, None),
        Swap(&[1], &[2]),
        Release(0, None),
        Deposit(0, None),
    ];
    assert_whole(3, &steps);
}

#[test]
fn faulty_disk_of_a_spare_or_a_demoted_replica_hides_no_commit() {
    for (node_count, node) in [(4, 3), (3, 2)] {
        for fault in [RollBack(node), EmptyDisk(node)] {
            let started_nodes = Vec::from_iter(1..node_count);
            let steps = [
                fault,
                Swap(&[0], &started_nodes),
                Release(1, REFUSAL),
                Deposit(1, REFUSAL),
            ];
            assert_whole(
                node_count,
                &[&[CopyDisk(node)], ONE_OF_TWO, &steps].concat(),
            );
        }
    }
}

#[test]
fn faulty_disk_of_the_last_running_voter_loses_nothing() {
    for prefix in [ONE_OF_TWO, ONE_OF_THREE] {
        for fault in [RollBack(0), EmptyDisk(0)] {
            let steps = [CopyDisk(0), Deposit(0, SUCCESS)];
            assert_whole(3, &[&steps, prefix, &[fault, AddNode]].concat());
        }
    }
}

#[test]
fn release_in_every_step_of_a_return_erases_no_commit() {
    for (crashed_node, delay_ms) in (0..2).flat_map(|node| (0..16).map(move |ms| (node, ms))) {
        let nodes = [crashed_node];
        let prefix = [
            StopInTurn(&[2]),
            Deposit(0, SUCCESS),
            Start(2),
            FindLeader(2),
            RunMs(delay_ms),
            StopInTurn(&nodes),
            Release(2, None),
        ];
        let steps = [
            Isolate(2, true),
            Swap(&[], &nodes),
            Release(0, None),
            Deposit(0, None),
            Isolate(2, false),
        ];
        assert_whole(3, &[&prefix[..], &steps].concat());
        assert_whole(3, &[&prefix[..], &[EmptyDisk(crashed_node)]].concat());
    }
}

/// Only the leader, node 0, has learned that the promotion of node 2 is committed.
#[test]
fn releases_after_an_unannounced_commit_erase_no_command() {
    let prefix = [
        StopInTurn(&[2]),
        Start(2),
        ApplyVoterSets(0, 2),
        ApplyVoterSets(0, 1),
        Isolate(0, true),
        RunMs(5),
        Swap(&[0], &[]),
        Isolate(0, false),
        Release(2, None),
    ];
    let steps = [
        Swap(&[2, 1], &[0, 1]),
        Release(1, None),
        Deposit(1, None),
        Swap(&[0, 1], &[2, 1]),
        Release(1, None),
        Deposit(1, None),
    ];
    assert_whole(3, &[&prefix[..], &steps].concat());
    let steps = [
        Isolate(2, true),
        Swap(&[1], &[0, 1]),
        Release(1, None),
        Deposit(1, None),
        Isolate(2, false),
    ];
    assert_whole(3, &[&prefix[..], &steps].concat());
}

#[test]
fn voter_with_a_shorter_log_than_the_demoted_replica_restores_its_leader() {
    let steps = [
        StopInTurn(&[2]),
        Deposit(0, SUCCESS),
        Start(2),
        FindLeader(2),
        StallDisk(1, true),
        RunMs(200),
        StallDisk(1, false),
        EmptyDisk(0),
        Swap(&[1], &[1]),
        Release(2, REFUSAL),
    ];
    assert_whole(3, &steps);
}

#[test]
fn two_lost_disks_end_in_a_named_loss() {
    let prefixes = [&[][..], &[StopInTurn(&[2]), Deposit(0, SUCCESS)]];
    for (node_count, prefix) in [(3, prefixes[0]), (5, prefixes[0]), (3, prefixes[1])] {
        let steps = [
            EmptyDisk(0),
            EmptyDisk(1),
            Swap(&[2], &[2]),
            Release(2, REFUSAL),
        ];
        assert_eq!(
            run_schedule(node_count, &[prefix, &steps].concat()),
            Ending::NamedLoss
        );
    }
}

#[test]
fn two_lost_disks_in_every_step_of_a_promotion_lose_nothing_silently() {
    for (survivor, delay_ms) in (0..3).flat_map(|node| (0..5).map(move |ms| (node, ms))) {
        let [first_node, second_node] = [(survivor + 1) % 3, (survivor + 2) % 3];
        let steps = [
            StopInTurn(&[2]),
            Deposit(0, SUCCESS),
            Start(2),
            ApplyVoterSets(0, 2),
            RunMs(delay_ms),
            EmptyDisk(first_node),
            EmptyDisk(second_node),
            Swap(&[survivor], &[survivor]),
            Release(survivor, REFUSAL),
        ];
        assert_ne!(run_schedule(3, &steps), Ending::Whole);
    }
}
