//! Removals whose region has a lossy recovery while its contents await the heir.

use super::*;

#[test]
fn heir_inherits_no_contents_from_before_the_recovery_of_their_region() {
    for deposes_leader in [false, true] {
        let mut cluster = start_world_with_separate_directory();
        let heir_nodes = [(); 3].map(|()| cluster.add_node());
        let region_nodes @ [survivor, ..] = [(); 3].map(|()| cluster.add_node());
        cluster.run_for(Duration::from_secs(2));
        cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
        cluster.complete_move(0, REGION_0, heir_nodes);
        cluster.complete_move(0, DUNGEON, region_nodes);
        cluster.run_for(Duration::from_secs(2));
        for node in heir_nodes.into_iter().chain([survivor]) {
            cluster.kill_process(node);
        }
        let id = cluster.begin_change(build_removal(DUNGEON, REGION_0));
        cluster.wait_for_progress(id);
        cluster.wait_until(2, |cluster| {
            let state = cluster.get_core(region_nodes[1]).get_region_state(DUNGEON);
            state.is_some_and(|state| state.get_phase() == RegionPhase::Sealed)
        });
        for &node in &region_nodes[1..] {
            cluster.wipe_node(node);
        }
        if deposes_leader {
            let leader = cluster.get_status(3).directory.leader.unwrap().0 as usize;
            cluster.nodes[leader].partition_index = 1;
            cluster.run_for(Duration::from_secs(35));
            cluster.nodes[leader].partition_index = 0;
        }
        for node in region_nodes {
            cluster.start_node(node);
        }
        cluster.run_for(Duration::from_secs(3));
        let request = ControlRequest::RecoverGroup {
            group: GroupId(DUNGEON.0),
            is_dry_run: false,
            requires_quorum: false,
            stopped_nodes: heir_nodes.map(NodeId).into(),
            known_nodes: Vec::new(),
        };
        cluster.execute_control(3, request).unwrap();
        cluster.run_for(Duration::from_secs(3));
        cluster.execute_operation(DUNGEON, build_source(ORE, 77));
        for node in heir_nodes {
            cluster.start_node(node);
        }
        cluster.run_for(Duration::from_secs(40));
        // The runbook advises this repetition.
        let id = cluster.begin_change(build_removal(DUNGEON, REGION_0));
        let response = cluster.wait_for_response(id);
        let result = cluster.run_audit(3, false).result;
        assert_eq!(
            (result.region_count, result.quantities[0].source_total),
            (2, REGION_TOTAL + 77),
            "deposes_leader {deposes_leader}: {response:?}"
        );
    }
}
