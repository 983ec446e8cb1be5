//! Lossy recoveries of the directory in a world that format 2 has created.

use super::*;

/// The node that keeps a replica of `DUNGEON` from before its removal.
const OUTDATED_NODE: u32 = 6;
const HEIR: RegionId = RegionId(DUNGEON.0 + 1);
const SIBLING: RegionId = RegionId(DUNGEON.0 + 2);
const HEIR_NODES: [u32; 3] = [7, 8, 9];

/// Starts a world, and sets `format_version` in the directory's entry that has created it.
fn start_world_with_format(format_version: u8) -> TestCluster {
    let mut cluster = start_world_with_separate_directory();
    for node in [OUTDATED_NODE].into_iter().chain(HEIR_NODES) {
        assert_eq!(cluster.add_node(), node);
    }
    cluster.run_for(Duration::from_secs(2));
    set_world_format(&mut cluster, &[0, 4], format_version);
    cluster
}

/// Replaces the last byte of the directory's entry that has created the world, which ends with `expected_suffix`.
fn set_world_format(cluster: &mut TestCluster, expected_suffix: &[u8], format_version: u8) {
    for node in DIRECTORY_NODES {
        cluster.kill_process(node);
    }
    for node in DIRECTORY_NODES {
        cluster.edit_disk(node, |wal, mut recovered| {
            let group = GroupId::DIRECTORY.0;
            let log = recovered.groups.remove(&group).unwrap();
            // That entry holds the world's plan, and ends with its topology, if any, and its format.
            let entries = log.entries.iter();
            let creation = entries.max_by_key(|entry| entry.data.len()).unwrap();
            assert!(creation.data.ends_with(expected_suffix), "{creation:?}");
            for entry in &log.entries {
                let mut data = entry.data.to_vec();
                if entry == creation {
                    *data.last_mut().unwrap() = format_version;
                }
                wal.append_entry(group, entry.term, entry.index, entry.kind, &data);
            }
            wal.set_commit_index(group, log.commit_index);
        });
        cluster.start_node(node);
    }
    cluster.wait_for_full_replication(0, 40);
}

/// Discards the additions of `HEIR` and `DUNGEON`, and the removal of the latter. `OUTDATED_NODE`
/// and `silent_nodes` return after a change of a border. `HEIR` inherits `later_regions` afterwards.
fn check_discarded_removal(
    mut cluster: TestCluster,
    silent_nodes: &[u32],
    later_regions: &[RegionId],
) {
    cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
        cluster.nodes[0].is_disk_stalled = false;
        cluster.apply_change(build_addition(vec![build_region(HEIR)], &[]));
        cluster.complete_move(3, HEIR, HEIR_NODES);
        for &region in [DUNGEON].iter().chain(later_regions) {
            cluster.apply_change(build_addition(vec![build_region(region)], &[]));
        }
        for &region in later_regions {
            cluster.complete_move(3, region, REGION_1_NODES);
        }
        cluster.complete_move(3, DUNGEON, [4, 5, OUTDATED_NODE]);
        cluster.run_for(Duration::from_secs(2));
        cluster.kill_process(OUTDATED_NODE);
        cluster.apply_change(build_removal(DUNGEON, HEIR));
        for &region in later_regions {
            cluster.apply_change(build_removal(region, HEIR));
        }
        cluster.run_for(Duration::from_secs(2));
        for &node in silent_nodes {
            cluster.kill_process(node);
        }
    });
    cluster.run_for(Duration::from_secs(5));
    let id = cluster.begin_change(TopologyChange::CloseBorder(BORDER));
    cluster.wait_for_progress(id);
    for &node in silent_nodes.iter().chain(&[OUTDATED_NODE]) {
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(10));
    // `status` advises this if the directory lists the region. Otherwise it is refused.
    let request = ControlRequest::RecoverGroup {
        group: GroupId(DUNGEON.0),
        is_dry_run: false,
        requires_quorum: false,
        stopped_nodes: Vec::new(),
        known_nodes: Vec::new(),
    };
    let response = cluster.execute_control(3, request);
    cluster.run_for(Duration::from_secs(10));
    let result = cluster.run_audit(3, false).result;
    let expected_total = (0..2 + later_regions.len()).map(|_| REGION_TOTAL).sum();
    assert_eq!(
        (result.region_count, result.quantities[0].source_total),
        (3, expected_total),
        "the removed region serves beside its heir: {response:?}"
    );
}

/// Starts a world that has had a lossy recovery, whose check of the nodes has finished without node 0.
fn start_world_with_missed_node_check(format_version: u8) -> TestCluster {
    let mut cluster = start_world_with_format(format_version);
    // The check cannot finish while this node is silent.
    cluster.kill_process(OUTDATED_NODE);
    cluster.recover_without_changes(DIRECTORY_NODES, |_| {});
    cluster.run_for(Duration::from_secs(10));
    // The survivor still reports, but does not store the end of the check.
    cluster.nodes[0].is_disk_stalled = true;
    cluster.start_node(OUTDATED_NODE);
    cluster.run_for(Duration::from_secs(10));
    cluster
}

#[test]
fn discarded_removal_is_recorded_after_a_finished_node_check() {
    let mut cluster = start_world_with_format(2);
    cluster.discard_changes(DIRECTORY_NODES, |_| {});
    check_discarded_removal(cluster, &[], &[SIBLING]);
}

#[test]
fn last_removal_is_recorded_after_a_missed_node_check() {
    check_discarded_removal(start_world_with_missed_node_check(2), &[], &[]);
}

#[test]
fn last_removal_is_recorded_if_its_heir_was_silent() {
    check_discarded_removal(start_world_with_format(2), &HEIR_NODES, &[]);
}

#[test]
fn earlier_removal_is_recorded_in_format_3() {
    check_discarded_removal(start_world_with_missed_node_check(3), &[], &[SIBLING]);
    check_discarded_removal(start_world_with_format(3), &HEIR_NODES, &[SIBLING]);
}

#[test]
fn earlier_removal_is_recorded_after_a_missed_node_check() {
    check_discarded_removal(start_world_with_missed_node_check(2), &[], &[SIBLING]);
}

#[test]
fn earlier_removal_is_recorded_if_its_heir_was_silent() {
    check_discarded_removal(start_world_with_format(2), &HEIR_NODES, &[SIBLING]);
}

/// Deletes the seal records of the stopped `node`, because format 2 has written none.
fn delete_seal_records(cluster: &TestCluster, node: u32) {
    const SEAL_VALUE_KEY: u32 = (4 << 28) + 16;
    cluster.edit_disk(node, |wal, recovered| {
        assert!(recovered.node_values.contains_key(&SEAL_VALUE_KEY));
        wal.set_node_value(SEAL_VALUE_KEY, Default::default());
    });
}

#[test]
fn removal_without_a_seal_record_is_recorded_after_the_recovery_of_its_region() {
    check_removal_without_a_seal_record(|_| 0);
}

/// An open bug: the region serves until the directory records its removal.
#[test]
#[should_panic(expected = "left: (3, 32000000)")]
fn removal_without_a_seal_record_keeps_the_commands_of_its_recovered_region() {
    check_removal_without_a_seal_record(|cluster| {
        cluster.execute_operation(DUNGEON, build_source(ORE, 77));
        77
    });
}

/// `submit_sources` runs before the heir returns, and returns the number of acknowledged units.
fn check_removal_without_a_seal_record(submit_sources: fn(&mut TestCluster) -> u128) {
    let mut cluster = start_world_with_format(2);
    let lost_nodes = [(); 2].map(|()| cluster.add_node());
    cluster.run_for(Duration::from_secs(2));
    cluster.apply_change(build_addition(
        [DUNGEON, HEIR].map(build_region).into(),
        &[],
    ));
    cluster.complete_move(3, HEIR, HEIR_NODES);
    cluster.complete_move(3, DUNGEON, [OUTDATED_NODE, lost_nodes[0], lost_nodes[1]]);
    cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
        cluster.kill_process(OUTDATED_NODE);
        cluster.apply_change(build_removal(DUNGEON, HEIR));
        cluster.run_for(Duration::from_secs(1));
        for node in REGION_1_NODES.into_iter().chain(HEIR_NODES) {
            cluster.kill_process(node);
            delete_seal_records(cluster, node);
        }
        for node in lost_nodes {
            cluster.wipe_node(node);
        }
        for node in REGION_1_NODES {
            cluster.start_node(node);
        }
    });
    for node in lost_nodes.into_iter().chain([OUTDATED_NODE]) {
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(5));
    let request = ControlRequest::RecoverGroup {
        group: GroupId(DUNGEON.0),
        is_dry_run: false,
        requires_quorum: false,
        stopped_nodes: HEIR_NODES.map(NodeId).into(),
        known_nodes: Vec::new(),
    };
    cluster.execute_control(3, request).unwrap();
    cluster.run_for(Duration::from_secs(5));
    let acknowledged_units = submit_sources(&mut cluster);
    for node in HEIR_NODES {
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(10));
    let result = cluster.run_audit(3, false).result;
    assert_eq!(
        (result.region_count, result.quantities[0].source_total),
        (3, 2 * REGION_TOTAL + acknowledged_units),
        "the removed region serves beside its heir"
    );
}

/// The first node survives a recovery of `DUNGEON`.
const DUNGEON_NODES: [u32; 3] = [6, 7, 8];

/// Restores a backup like format 2, after a lossy recovery has discarded the removal of `DUNGEON` into
/// `REGION_0`. Then adds `DUNGEON` again, with a source.
fn start_restored_world_with_reused_id() -> TestCluster {
    let mut cluster = start_world_with_separate_directory();
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.apply_change(build_removal(DUNGEON, REGION_0));
    let (states, topology) = (cluster.take_backup(), cluster.get_topology());
    let topology = WorldTopology {
        regions: build_cut_topology(&states, &topology).regions,
        ..WorldTopology::default()
    };
    let mut cluster = restore_world(states, topology, 6, 2);
    for node in DUNGEON_NODES {
        assert_eq!(cluster.add_node(), node);
    }
    cluster.run_for(Duration::from_secs(2));
    for region in BORDER {
        cluster.complete_move(0, region, REGION_1_NODES);
    }
    set_world_format(&mut cluster, &[4], 2);
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.complete_move(3, DUNGEON, DUNGEON_NODES);
    cluster.execute_operation(DUNGEON, build_source(ORE, 77));
    cluster.run_for(Duration::from_secs(1));
    cluster
}

/// Wipes two nodes of `DUNGEON`, and recovers it from the third.
fn recover_dungeon(cluster: &mut TestCluster) {
    for &node in &DUNGEON_NODES[1..] {
        cluster.wipe_node(node);
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(5));
    let request = ControlRequest::RecoverGroup {
        group: GroupId(DUNGEON.0),
        is_dry_run: false,
        requires_quorum: false,
        stopped_nodes: Vec::new(),
        known_nodes: Vec::new(),
    };
    cluster.execute_control(3, request).unwrap();
}

/// Asserts that the first `DUNGEON`, `added_region_count` later regions and the source exist once.
fn assert_reused_id_is_kept(cluster: &mut TestCluster, added_region_count: u128) {
    cluster.run_for(Duration::from_secs(10));
    let result = cluster.run_audit(3, false).result;
    assert_eq!(
        (result.region_count, result.quantities[0].source_total),
        (3, (1 + added_region_count) * REGION_TOTAL + 77),
        "the recovery has deleted the region"
    );
    assert_eq!(result.verdict, AuditVerdict::Balanced, "{result:?}");
}

#[test]
fn recovered_region_with_an_id_from_before_a_restore_survives_a_recovery() {
    let mut cluster = start_restored_world_with_reused_id();
    recover_dungeon(&mut cluster);
    cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
        cluster.apply_change(TopologyChange::CloseBorder(BORDER));
    });
    assert_reused_id_is_kept(&mut cluster, 1);
}

#[test]
fn silent_region_with_an_id_from_before_a_restore_survives_a_recovery() {
    // The second case passes the ID on to a later region.
    for has_second_heir in [false, true] {
        let mut cluster = start_restored_world_with_reused_id();
        if has_second_heir {
            cluster.apply_change(build_addition(vec![build_region(HEIR)], &[]));
            cluster.complete_move(3, HEIR, REGION_1_NODES);
        }
        cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
            cluster.apply_change(match has_second_heir {
                true => build_removal(REGION_0, HEIR),
                false => TopologyChange::CloseBorder(BORDER),
            });
            for node in DUNGEON_NODES {
                cluster.kill_process(node);
            }
        });
        cluster.run_for(Duration::from_secs(10));
        for node in DUNGEON_NODES {
            cluster.start_node(node);
        }
        assert_reused_id_is_kept(&mut cluster, 1 + u128::from(has_second_heir));
    }
}

#[test]
fn discarded_removal_of_a_region_with_an_id_from_before_a_restore_is_recorded() {
    let mut cluster = start_restored_world_with_reused_id();
    cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
        cluster.kill_process(DUNGEON_NODES[0]);
        cluster.apply_change(build_removal(DUNGEON, REGION_0));
        cluster.run_for(Duration::from_secs(2));
    });
    cluster.start_node(DUNGEON_NODES[0]);
    cluster.run_for(Duration::from_secs(10));
    let result = cluster.run_audit(3, false).result;
    assert_eq!(
        (result.region_count, result.quantities[0].source_total),
        (2, 2 * REGION_TOTAL + 77)
    );
    assert_eq!(result.verdict, AuditVerdict::Balanced, "{result:?}");
}
