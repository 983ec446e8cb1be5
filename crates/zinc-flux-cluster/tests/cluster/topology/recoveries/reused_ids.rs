//! Additions that take the ID of a discarded region, whose heir was on nodes that the directory did not know.

use super::*;

const HEIR: RegionId = RegionId(DUNGEON.0 + 1);

/// Discards the addition of `DUNGEON` and its removal into `HEIR`. Also returns the stopped nodes of
/// that heir, which no other node has seen.
fn start_world_with_unknown_heir() -> (TestCluster, [u32; 3]) {
    let mut cluster = start_world_with_separate_directory();
    let mut heir_nodes = [0; 3];
    cluster.discard_changes(DIRECTORY_NODES, |cluster| {
        cluster.hide_changes_from(REGION_1_NODES, |cluster| {
            heir_nodes = [(); 3].map(|()| cluster.add_node());
            cluster.run_for(Duration::from_secs(2));
            let regions = [DUNGEON, HEIR].map(build_region).into();
            cluster.apply_change(build_addition(regions, &[]));
            cluster.complete_move(heir_nodes[0], HEIR, heir_nodes);
            cluster.apply_change(build_removal(DUNGEON, HEIR));
            cluster.run_for(Duration::from_secs(2));
            for node in heir_nodes {
                cluster.kill_process(node);
            }
        });
    });
    (cluster, heir_nodes)
}

/// Adds `DUNGEON` again on `region_nodes`, with a source.
fn add_region_again(cluster: &mut TestCluster, region_nodes: [u32; 3]) {
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.complete_move(3, DUNGEON, region_nodes);
    cluster.execute_operation(DUNGEON, build_source(ORE, 77));
}

fn start_heir(cluster: &mut TestCluster, heir_nodes: [u32; 3]) {
    for node in heir_nodes {
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(10));
}

fn assert_region_is_kept(cluster: &mut TestCluster) {
    cluster.run_for(Duration::from_secs(10));
    let result = cluster.run_audit(3, false).result;
    assert_eq!(
        result.quantities[0].source_total,
        3 * REGION_TOTAL + 77,
        "the second recovery has deleted the region"
    );
}

/// Adds `DUNGEON` again, and asserts that a second recovery, which discards `make_changes`, keeps it.
fn check_second_recovery(make_changes: impl FnOnce(&mut TestCluster)) {
    let (mut cluster, heir_nodes) = start_world_with_unknown_heir();
    add_region_again(&mut cluster, REGION_1_NODES);
    start_heir(&mut cluster, heir_nodes);
    cluster.discard_changes(DIRECTORY_NODES, make_changes);
    assert_region_is_kept(&mut cluster);
}

#[test]
fn region_with_a_reused_id_survives_a_second_recovery() {
    check_second_recovery(|_| {});
}

#[test]
fn region_with_a_reused_id_survives_a_discarded_step_of_the_first_heir() {
    check_second_recovery(|cluster| {
        cluster.apply_change(build_removal(REGION_0, HEIR));
    });
}

#[test]
fn region_with_a_reused_id_survives_the_discarding_of_its_addition() {
    // No node of the region runs during the recovery, one does, or all do.
    for stopped_count in [3, 2, 0] {
        let (mut cluster, heir_nodes) = start_world_with_unknown_heir();
        let region_nodes = [(); 3].map(|()| cluster.add_node());
        cluster.run_for(Duration::from_secs(2));
        cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
            add_region_again(cluster, region_nodes);
            (region_nodes[..stopped_count].iter()).for_each(|&node| cluster.kill_process(node));
        });
        start_heir(&mut cluster, heir_nodes);
        (region_nodes[..stopped_count].iter()).for_each(|&node| cluster.start_node(node));
        assert_region_is_kept(&mut cluster);
    }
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
