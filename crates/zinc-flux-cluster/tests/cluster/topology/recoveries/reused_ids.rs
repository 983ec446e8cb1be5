//! Additions that take the ID of a discarded region, whose heir was on nodes that the directory did not know.

use super::*;

const HEIR: RegionId = RegionId(DUNGEON.0 + 1);

/// Adds `DUNGEON` again, and asserts that a second recovery, which discards `make_changes`, keeps it.
fn check_second_recovery(make_changes: impl FnOnce(&mut TestCluster)) {
    let mut cluster = start_world_with_separate_directory();
    let mut heir_nodes = [0; 3];
    cluster.discard_changes(DIRECTORY_NODES, |cluster| {
        heir_nodes = [(); 3].map(|()| cluster.add_node());
        cluster.run_for(Duration::from_secs(2));
        let regions = [DUNGEON, HEIR].map(build_region).into();
        cluster.apply_change(build_addition(regions, &[]));
        cluster.complete_move(3, HEIR, heir_nodes);
        cluster.apply_change(build_removal(DUNGEON, HEIR));
        cluster.run_for(Duration::from_secs(2));
        for node in heir_nodes {
            cluster.kill_process(node);
        }
    });
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.complete_move(3, DUNGEON, REGION_1_NODES);
    cluster.execute_operation(DUNGEON, build_source(ORE, 77));
    for node in heir_nodes {
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(10));
    cluster.discard_changes(DIRECTORY_NODES, make_changes);
    cluster.run_for(Duration::from_secs(10));
    let result = cluster.run_audit(3, false).result;
    assert_eq!(
        result.quantities[0].source_total,
        3 * REGION_TOTAL + 77,
        "the second recovery has deleted the region"
    );
}

#[test]
fn region_with_a_reused_id_survives_a_second_recovery() {
    check_second_recovery(|_| {});
}

/// An open bug. The heir does not store the version at which it has inherited an ID.
#[test]
#[should_panic(expected = "the second recovery has deleted the region")]
fn region_with_a_reused_id_survives_a_discarded_step_of_the_first_heir() {
    check_second_recovery(|cluster| {
        cluster.apply_change(build_removal(REGION_0, HEIR));
    });
}

#[test]
fn second_recovery_records_the_discarded_removal_of_a_listed_region() {
    let mut cluster = start_world_with_separate_directory();
    let outdated_node = cluster.add_node();
    cluster.run_for(Duration::from_secs(2));
    cluster.discard_changes(DIRECTORY_NODES, |_| {});
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.complete_move(3, DUNGEON, [4, 5, outdated_node]);
    cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
        cluster.kill_process(outdated_node);
        cluster.apply_change(build_removal(DUNGEON, REGION_0));
        cluster.run_for(Duration::from_secs(2));
    });
    cluster.run_for(Duration::from_secs(10));
    let result = cluster.run_audit(3, false).result;
    assert_eq!(
        (result.verdict, result.region_count),
        (AuditVerdict::Balanced, 2)
    );
}
