//! Carries to a region whose removal is complete.

use super::placements::{DIRECTORY_NODES, REGION_1_NODES, start_world_with_separate_directory};
use super::*;

/// Removes an unrelated region after `inject_fault`, and then asserts that region 0 refuses a carry to it.
fn check_carry_after_removal(inject_fault: impl FnOnce(&mut TestCluster)) {
    let mut cluster = start_world_with_separate_directory();
    cluster.execute_operation(REGION_0, mine_ore(1));
    let heir = RegionId(DUNGEON.0 + 1);
    for region in [DUNGEON, heir] {
        cluster.apply_change(build_addition(vec![build_region(region)], &[]));
        cluster.complete_move(0, region, DIRECTORY_NODES);
    }
    let leader = cluster.wait_for_leader(REGION_0);
    inject_fault(&mut cluster);
    let request = cluster.build_change_request(build_removal(DUNGEON, heir));
    let id = cluster.submit_request(0, Request::Control(request));
    assert_eq!(cluster.wait_for_progress(id).pending_work, None);

    let command = cluster.build_command(1, carry_player(DUNGEON));
    let request = Request::Region(REGION_0, RegionRequest::ExecuteCommands(vec![command]));
    let response = cluster.execute_request(leader, request).unwrap();
    let response = expect_variant!(response, Response::Region);
    let result = expect_variant!(response, RegionResponse::Commands).remove(0);
    let expected_outcome = CommandOutcome::Refused {
        operation_index: 0,
        refusal: Refusal::UnknownRegion { to_region: DUNGEON },
    };
    assert_eq!(
        result.unwrap().outcome,
        expected_outcome,
        "the carry to a removed region was accepted"
    );
}

#[test]
fn removal_is_acknowledged_after_distant_nodes_have_its_view() {
    check_carry_after_removal(|cluster| {
        for node in DIRECTORY_NODES {
            let delays = REGION_1_NODES.map(|peer| (peer, Duration::from_millis(100)));
            cluster.nodes[node as usize].peer_delays.extend(delays);
        }
    });
}

#[test]
fn new_directory_leader_awaits_a_node_that_has_not_reported() {
    check_carry_after_removal(|cluster| {
        let directory_leader = cluster.get_status(0).directory.leader.unwrap().0;
        cluster.kill_process(directory_leader);
        cluster.start_node(directory_leader);
        let region_leader = cluster.wait_for_leader(REGION_0);
        for node in DIRECTORY_NODES {
            let delays = &mut cluster.nodes[node as usize].peer_delays;
            delays.extend([(region_leader, Duration::from_millis(100))]);
        }
    });
}

/// An open bug: commands need no directory, so a leader that cannot reach it relies on its view.
#[test]
#[should_panic(expected = "the carry to a removed region was accepted")]
fn partitioned_region_refuses_a_carry_to_a_removed_region() {
    check_carry_after_removal(|cluster| cluster.set_partition(3..6, 1));
}
