//! Removals whose region has a lossy recovery while its contents await the heir.

use super::*;

const HEIR_NODES: [u32; 3] = [6, 7, 8];
/// The first node misses the seal, and survives.
const REGION_NODES: [u32; 3] = [9, 10, 11];

/// Seals `DUNGEON` for `REGION_0` after `inject_fault`, and wipes the replicas that have the seal.
fn start_removal_and_lose_seal(inject_fault: impl FnOnce(&mut TestCluster)) -> TestCluster {
    let mut cluster = start_world_with_separate_directory();
    for node in HEIR_NODES.into_iter().chain(REGION_NODES) {
        assert_eq!(cluster.add_node(), node);
    }
    cluster.run_for(Duration::from_secs(2));
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.complete_move(0, REGION_0, HEIR_NODES);
    cluster.complete_move(0, DUNGEON, REGION_NODES);
    cluster.run_for(Duration::from_secs(2));
    inject_fault(&mut cluster);
    cluster.kill_process(REGION_NODES[0]);
    let id = cluster.begin_change(build_removal(DUNGEON, REGION_0));
    cluster.wait_for_progress(id);
    cluster.wait_until(2, |cluster| {
        let state = cluster.get_core(REGION_NODES[1]).get_region_state(DUNGEON);
        state.is_some_and(|state| state.get_phase() == RegionPhase::Sealed)
    });
    for &node in &REGION_NODES[1..] {
        cluster.wipe_node(node);
    }
    cluster
}

fn kill_heir(cluster: &mut TestCluster) {
    for node in HEIR_NODES {
        cluster.kill_process(node);
    }
}

fn start_heir(cluster: &mut TestCluster) {
    for node in HEIR_NODES {
        cluster.start_node(node);
    }
}

fn isolate_directory_leader(cluster: &mut TestCluster, duration: Duration) {
    let leader = cluster.get_status(3).directory.leader.unwrap().0 as usize;
    cluster.nodes[leader].partition_index = 1;
    cluster.run_for(duration);
    cluster.nodes[leader].partition_index = 0;
}

/// Recovers `DUNGEON`, sends it a command after `command_delay`, and calls `resume_heir`. Checks that
/// the command and the region's other contents then exist once.
fn check_command_after_recovery(
    mut cluster: TestCluster,
    command_delay: Duration,
    resume_heir: impl FnOnce(&mut TestCluster),
) {
    for node in REGION_NODES {
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(3));
    let request = ControlRequest::RecoverGroup {
        group: GroupId(DUNGEON.0),
        is_dry_run: false,
        requires_quorum: false,
        stopped_nodes: HEIR_NODES.map(NodeId).into(),
        known_nodes: Vec::new(),
    };
    cluster.execute_control(3, request).unwrap();
    cluster.run_for(command_delay);
    cluster.execute_operation(DUNGEON, build_source(ORE, 77));
    resume_heir(&mut cluster);
    cluster.run_for(Duration::from_secs(40));
    // The runbook advises this repetition.
    let id = cluster.begin_change(build_removal(DUNGEON, REGION_0));
    let response = cluster.wait_for_response(id);
    let result = cluster.run_audit(3, false).result;
    assert_eq!(
        (result.region_count, result.quantities[0].source_total),
        (2, REGION_TOTAL + 77),
        "the heir has inherited an outdated payload: {response:?}"
    );
}

#[test]
fn heir_inherits_no_contents_from_before_the_recovery_of_their_region() {
    for deposes_leader in [false, true] {
        let mut cluster = start_removal_and_lose_seal(kill_heir);
        if deposes_leader {
            isolate_directory_leader(&mut cluster, Duration::from_secs(35));
        }
        check_command_after_recovery(cluster, Duration::from_secs(3), start_heir);
    }
}

/// An open bug. A deposed leader retransmits the payload until its lease expires.
#[test]
#[should_panic(expected = "the heir has inherited an outdated payload")]
fn heir_inherits_no_outdated_payload_from_a_recently_deposed_leader() {
    let mut cluster = start_removal_and_lose_seal(kill_heir);
    isolate_directory_leader(&mut cluster, Duration::from_secs(5));
    check_command_after_recovery(cluster, Duration::ZERO, start_heir);
}

/// An open bug. The heir has executed `Inherit` before the recovery, and commits it afterwards.
#[test]
#[should_panic(expected = "the heir has inherited an outdated payload")]
fn heir_commits_no_outdated_payload_after_a_disk_stall() {
    let set_disk_stall = |cluster: &mut TestCluster, is_stalled| {
        for node in HEIR_NODES {
            cluster.nodes[node as usize].is_disk_stalled = is_stalled;
        }
    };
    let cluster = start_removal_and_lose_seal(|cluster| set_disk_stall(cluster, true));
    check_command_after_recovery(cluster, Duration::ZERO, |cluster| {
        set_disk_stall(cluster, false)
    });
}

/// An open bug. The heir's nodes receive a copy before the recovery, and execute it afterwards.
#[test]
#[should_panic(expected = "the heir has inherited an outdated payload")]
fn heir_inherits_no_outdated_payload_after_a_pause() {
    let set_stall = |cluster: &mut TestCluster, stall_ms| {
        for node in HEIR_NODES {
            cluster.nodes[node as usize].stall_ms = stall_ms;
        }
    };
    let cluster = start_removal_and_lose_seal(|cluster| set_stall(cluster, 100));
    check_command_after_recovery(cluster, Duration::ZERO, |cluster| set_stall(cluster, 0));
}
