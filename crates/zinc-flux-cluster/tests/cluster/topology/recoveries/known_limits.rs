//! Lossy recoveries of the directory while regions are silent. Each expected failure asserts the promise.

use zinc_flux_cluster::control::MemberState;

use super::*;

#[test]
fn discarded_addition_without_a_running_replica_blocks_backups() {
    let mut cluster = start_world_with_separate_directory();
    cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
        cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
        // Nodes 1 and 2 lose their disks, so node 3 keeps the only replica.
        cluster.complete_move(3, DUNGEON, [1, 2, 3]);
        cluster.kill_process(3);
    });
    cluster.run_for(Duration::from_secs(10));
    let request = ControlRequest::Audit {
        retains_state: true,
    };
    if let Ok(ControlResponse::Audit(record)) = cluster.execute_control(0, request) {
        assert!(
            record.result.verdict != AuditVerdict::Balanced || record.result.region_count == 3,
            "the backup omits the added region: {record:?}"
        );
    }
}

#[test]
fn silent_node_blocks_backups_and_additions_until_it_returns_or_is_removed() {
    for is_removed in [false, true] {
        let mut cluster = start_world_with_separate_directory();
        let silent_node = cluster.add_node();
        cluster.run_for(Duration::from_secs(2));
        cluster
            .recover_without_changes(DIRECTORY_NODES, |cluster| cluster.kill_process(silent_node));
        cluster.run_for(Duration::from_secs(10));
        // The wait survives a change of the directory's leader.
        cluster.kill_process(0);
        cluster.start_node(0);
        cluster.run_for(Duration::from_secs(10));
        let cause = cluster
            .get_status(3)
            .directory
            .blocked_cause
            .clone()
            .unwrap();
        assert!(cause.starts_with("nodes [6] may hold a region"), "{cause}");
        let backup = ControlRequest::Audit {
            retains_state: true,
        };
        for request in [backup, cluster.build_change_request(add_dungeon(DUNGEON))] {
            let error = cluster.expect_refusal(3, request).to_string();
            assert!(error.contains(&cause), "{error}");
        }
        if is_removed {
            let request = ControlRequest::SetMemberState {
                node: NodeId(silent_node),
                state: MemberState::Removed,
            };
            cluster.execute_control(3, request).unwrap();
        } else {
            cluster.start_node(silent_node);
        }
        assert_eq!(cluster.take_backup().len(), 2);
        assert_eq!(cluster.get_status(3).directory.blocked_cause, None);
    }
}

#[test]
fn lost_nodes_of_the_directory_block_no_backup() {
    let mut cluster = start_world_with_separate_directory();
    cluster.recover_without_changes(DIRECTORY_NODES, |_| {});
    cluster.kill_process(1);
    cluster.kill_process(2);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.take_backup().len(), 2);
}

/// Adds `DUNGEON` on three new nodes, which then stop, and returns those.
fn add_region_on_new_nodes(cluster: &mut TestCluster) -> [u32; 3] {
    let region_nodes = [(); 3].map(|()| cluster.add_node());
    cluster.run_for(Duration::from_secs(2));
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.complete_move(region_nodes[0], DUNGEON, region_nodes);
    cluster.run_for(Duration::from_secs(2));
    for node in region_nodes {
        cluster.kill_process(node);
    }
    region_nodes
}

#[test]
fn discarded_addition_on_silent_nodes_with_discarded_registrations_blocks_backups() {
    let mut cluster = start_world_with_separate_directory();
    let mut region_nodes = [0; 3];
    cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
        region_nodes = add_region_on_new_nodes(cluster);
    });
    cluster.run_for(Duration::from_secs(10));
    let backup = ControlRequest::Audit {
        retains_state: true,
    };
    for request in [backup, cluster.build_change_request(add_dungeon(DUNGEON))] {
        let error = cluster.expect_refusal(3, request).to_string();
        assert!(
            error.contains("nodes [6, 7, 8] may hold a region"),
            "{error}"
        );
    }
    for node in region_nodes {
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.take_backup().len(), 3);
}

/// An open bug. No remaining node has seen the region or its nodes.
#[test]
#[should_panic(expected = "the backup omits the added region")]
fn discarded_addition_that_no_other_node_has_seen_blocks_backups() {
    let mut cluster = start_world_with_separate_directory();
    cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
        cluster.hide_changes_from(REGION_1_NODES, add_region_on_new_nodes);
    });
    cluster.run_for(Duration::from_secs(10));
    let region_count = cluster.take_backup().len();
    assert_eq!(region_count, 3, "the backup omits the added region");
}

pub(super) fn recover_region(cluster: &mut TestCluster, region: RegionId) {
    let request = ControlRequest::RecoverGroup {
        group: GroupId(region.0),
        is_dry_run: false,
        requires_quorum: false,
        stopped_nodes: Vec::new(),
        known_nodes: Vec::new(),
    };
    // The group may have been released without an operator.
    if let Err(error) = cluster.execute_control(3, request) {
        assert!(error.to_string().contains("needs no recovery"), "{error}");
    }
    cluster.run_for(Duration::from_secs(10));
}

/// The only remaining replica stops before it learns that its activation is committed.
#[test]
fn region_is_kept_if_only_its_log_holds_its_activation() {
    for (is_rewound, kept_index) in [(true, 1), (true, 2), (false, 1), (false, 2)] {
        let mut cluster = start_world_with_separate_directory();
        let addition = build_addition(vec![build_region(DUNGEON)], &[]);
        if is_rewound {
            cluster.begin_change(addition.clone());
            while cluster.get_topology().version == 0 {}
        }
        cluster.kill_process(2);
        if !is_rewound {
            cluster.run_for(Duration::from_secs(4));
            cluster.begin_change(addition);
        }
        let nodes = cluster.wait_for(|cluster| {
            let view = cluster.get_core(3).get_cluster_view();
            Some(view.regions.get(&DUNGEON)?.nodes.clone())
        });
        let kept_node = nodes[kept_index].0;
        // The kept replica is needed for the commit.
        cluster.kill_process(nodes[3 - kept_index].0);
        cluster.wait_for(|cluster| {
            let state = cluster.get_core(nodes[0].0).get_region_state(DUNGEON)?;
            (state.get_phase() == RegionPhase::Active).then_some(())
        });
        for node in (0..2).chain(REGION_1_NODES) {
            cluster.kill_node(node);
        }
        for node in REGION_1_NODES {
            if node != kept_node {
                cluster.wipe_node(node);
            }
            cluster.start_node(node);
        }
        cluster.start_node(2);
        cluster.recover_without_changes([2, 1, 0], |_| {});
        cluster.run_for(Duration::from_secs(30));
        recover_region(&mut cluster, REGION_0);
        cluster.run_for(Duration::from_secs(10));
        let status = cluster.get_status(2);
        assert!(status.regions.iter().any(|region| region.id == DUNGEON));
        recover_region(&mut cluster, DUNGEON);
        let result = cluster.run_audit(3, true).result;
        assert_eq!(
            (result.region_count, result.quantities[0].source_total),
            (3, REGION_TOTAL),
            "is_rewound {is_rewound}, kept_index {kept_index}"
        );
    }
}

#[test]
fn rewound_addition_waits_for_the_silent_nodes_of_a_discarded_heir() {
    let mut cluster = start_world_with_separate_directory();
    let heir_nodes = [(); 3].map(|()| cluster.add_node());
    let (sibling, heir) = (RegionId(DUNGEON.0 + 1), RegionId(DUNGEON.0 + 2));
    cluster.run_for(Duration::from_secs(2));
    cluster.begin_change(build_addition(vec![build_region(DUNGEON)], &[]));
    while cluster.get_topology().version == 0 {}
    cluster.kill_process(2);
    cluster.recover_without_changes([2, 1, 0], |cluster| {
        cluster.wait_for_version(1);
        let regions = [sibling, heir].map(build_region).into();
        cluster.apply_change(build_addition(regions, &[]));
        cluster.complete_move(3, heir, heir_nodes);
        cluster.apply_change(build_removal(DUNGEON, heir));
        cluster.apply_change(build_removal(sibling, heir));
        cluster.run_for(Duration::from_secs(2));
        for node in heir_nodes {
            cluster.kill_process(node);
        }
    });
    cluster.run_for(Duration::from_secs(20));
    // This addition would take an ID that the heir reports.
    let request = cluster.build_change_request(add_dungeon(sibling));
    cluster.expect_refusal(3, request);
    for node in heir_nodes {
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(10));
    let result = cluster.run_audit(3, true).result;
    assert_eq!(
        (result.region_count, result.quantities[0].source_total),
        (3, 3 * REGION_TOTAL)
    );
}

/// Asserts that a rewound addition completes, and keeps a source that its region has acknowledged.
/// The region's nodes restart `downtime` after the directory's recovery.
fn check_addition_after_downtime(downtime: Duration) {
    let mut cluster = start_world_with_separate_directory();
    let region_nodes = [(); 3].map(|()| cluster.add_node());
    cluster.run_for(Duration::from_secs(2));
    cluster.begin_change(build_addition(vec![build_region(DUNGEON)], &[]));
    while cluster.get_topology().version == 0 {}
    cluster.kill_process(2);
    cluster.recover_without_changes([2, 1, 0], |cluster| {
        cluster.wait_for_version(1);
        cluster.complete_move(3, DUNGEON, region_nodes);
        cluster.execute_operation(DUNGEON, build_source(ORE, 5));
        for node in region_nodes {
            cluster.kill_process(node);
        }
    });
    cluster.run_for(downtime);
    for node in region_nodes {
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(60));
    let result = cluster.run_audit(3, false).result;
    assert_eq!(
        (result.verdict, result.quantities[0].source_total),
        (AuditVerdict::Balanced, REGION_TOTAL + 5),
        "the world lacks the region that has served"
    );
    cluster.wait_for_version(1);
}

#[test]
fn rewound_addition_keeps_a_region_that_reports_during_the_recovery() {
    check_addition_after_downtime(Duration::ZERO);
}

#[test]
fn rewound_addition_keeps_a_region_that_is_silent_during_the_recovery() {
    check_addition_after_downtime(Duration::from_secs(20));
}

#[test]
fn rewound_addition_stages_regions_again_that_have_lost_their_quorum_before_serving() {
    for step_count in (0..=12).step_by(3) {
        let mut cluster = start_world_with_separate_directory();
        // The regions are then staged on the directory's nodes, in two batches.
        for node in REGION_1_NODES {
            cluster.kill_process(node);
        }
        cluster.run_for(Duration::from_secs(5));
        let regions = (0..10).map(|index| build_region(RegionId(DUNGEON.0 + index)));
        cluster.begin_change(build_addition(regions.collect(), &[]));
        while cluster.get_topology().version == 0 {}
        (0..step_count).for_each(|_| cluster.run_step());
        for node in DIRECTORY_NODES {
            cluster.kill_process(node);
        }
        for node in REGION_1_NODES {
            cluster.start_node(node);
        }
        cluster.recover_without_changes(DIRECTORY_NODES, |_| {});
        cluster.run_for(Duration::from_secs(30));
        cluster.wait_for_version(1);
        let result = cluster.run_audit(3, false).result;
        assert_eq!(
            (result.verdict, result.quantities[0].source_total),
            (AuditVerdict::Balanced, 10 * REGION_TOTAL),
            "step_count {step_count}"
        );
    }
}

/// Rewinds the addition of two regions to its staging. `DUNGEON` has acknowledged a source, and with
/// `inherits_sibling` has inherited the other region. Also returns its nodes, which are stopped.
fn rewind_addition_of_siblings(inherits_sibling: bool) -> (TestCluster, [u32; 3]) {
    let mut cluster = start_world_with_separate_directory();
    let region_nodes = [(); 3].map(|()| cluster.add_node());
    let sibling = RegionId(DUNGEON.0 + 1);
    cluster.run_for(Duration::from_secs(2));
    let regions = [DUNGEON, sibling].map(build_region).into();
    cluster.begin_change(build_addition(regions, &[]));
    while cluster.get_topology().version == 0 {}
    cluster.kill_process(2);
    cluster.recover_without_changes([2, 1, 0], |cluster| {
        cluster.wait_for_version(1);
        cluster.complete_move(3, sibling, REGION_1_NODES);
        cluster.complete_move(3, DUNGEON, region_nodes);
        cluster.execute_operation(DUNGEON, build_source(ORE, 5));
        if inherits_sibling {
            cluster.apply_change(build_removal(sibling, DUNGEON));
            cluster.run_for(Duration::from_secs(2));
        }
        for node in region_nodes {
            cluster.kill_process(node);
        }
    });
    cluster.run_for(Duration::from_secs(20));
    (cluster, region_nodes)
}

#[test]
fn rewound_addition_blocks_backups_until_it_is_complete() {
    let (mut cluster, region_nodes) = rewind_addition_of_siblings(false);
    let request = ControlRequest::Audit {
        retains_state: true,
    };
    let error = cluster.expect_refusal(3, request.clone());
    assert!(error.to_string().contains("topology change 1"), "{error}");

    // The addition continues while a cut waits for it.
    for node in region_nodes {
        cluster.start_node(node);
    }
    let response = cluster.execute_control(3, request);
    let record = expect_variant!(response.unwrap(), ControlResponse::Audit);
    assert_eq!(record.result.region_count, 4);
}

#[test]
fn audit_is_incomplete_without_the_regions_of_a_rewound_addition() {
    let (mut cluster, _) = rewind_addition_of_siblings(false);
    let result = cluster.run_audit(3, false).result;
    assert_eq!(result.verdict, AuditVerdict::Incomplete);
    assert!(result.missing_regions.contains(&DUNGEON), "{result:?}");
}

#[test]
fn rewound_addition_omits_an_inherited_region_after_a_later_change() {
    let (mut cluster, region_nodes) = rewind_addition_of_siblings(true);
    cluster.apply_change(TopologyChange::CloseBorder(BORDER));
    for node in region_nodes {
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(30));
    let result = cluster.run_audit(3, false).result;
    assert_eq!(
        (result.region_count, result.quantities[0].source_total),
        (3, 2 * REGION_TOTAL + 5)
    );
    assert_eq!(cluster.take_backup().len(), 3);
}

#[test]
fn rewound_addition_waits_for_a_discarded_heir_without_a_leader() {
    let mut cluster = start_world_with_separate_directory();
    let heir_nodes = [cluster.add_node(), 0, 1];
    let heir = RegionId(DUNGEON.0 + 1);
    cluster.run_for(Duration::from_secs(2));
    cluster.begin_change(build_addition(vec![build_region(DUNGEON)], &[]));
    while cluster.get_topology().version == 0 {}
    cluster.kill_process(2);
    cluster.recover_without_changes([2, 1, 0], |cluster| {
        cluster.wait_for_version(1);
        cluster.apply_change(build_addition(vec![build_region(heir)], &[]));
        cluster.complete_move(3, heir, heir_nodes);
        cluster.apply_change(build_removal(DUNGEON, heir));
        cluster.run_for(Duration::from_secs(2));
        cluster.kill_process(heir_nodes[0]);
    });
    cluster.run_for(Duration::from_secs(20));
    cluster.apply_change(TopologyChange::CloseBorder(BORDER));
    cluster.start_node(heir_nodes[0]);
    cluster.run_for(Duration::from_secs(10));
    recover_region(&mut cluster, heir);
    let result = cluster.run_audit(3, true).result;
    assert_eq!(
        (result.region_count, result.quantities[0].source_total),
        (3, 2 * REGION_TOTAL)
    );
}

/// Adds `DUNGEON` with other contents than those of its discarded addition.
fn check_second_addition(cluster: &mut TestCluster) {
    cluster.run_for(Duration::from_secs(10));
    cluster.run_audit(3, true);
    let mut region = build_region(DUNGEON);
    region.contents.columns[0][0] += 7;
    let id = cluster.begin_change(build_addition(vec![region], &[]));
    let version = cluster.wait_for_progress(id).version;
    cluster.wait_for_version(version);
    let result = cluster.run_audit(3, true).result;
    assert_eq!(
        (result.region_count, result.quantities[0].source_total),
        (3, REGION_TOTAL + 7)
    );
}

#[test]
fn id_of_a_discarded_region_without_a_replica_can_be_added_again() {
    let (mut cluster, mut lost_node) = (start_world_with_separate_directory(), 0);
    cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
        lost_node = cluster.add_node();
        cluster.run_for(Duration::from_secs(2));
        cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
        cluster.complete_move(3, DUNGEON, [1, 2, lost_node]);
        cluster.run_for(Duration::from_secs(2));
        cluster.wipe_node(lost_node);
    });
    // The directory lists that node again, and waits for it.
    cluster.run_for(Duration::from_secs(10));
    let request = ControlRequest::SetMemberState {
        node: NodeId(lost_node),
        state: MemberState::Removed,
    };
    cluster.execute_control(3, request).unwrap();
    check_second_addition(&mut cluster);
}

#[test]
fn addition_takes_no_staged_replica_of_a_discarded_addition() {
    let mut cluster = start_world_with_separate_directory();
    cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
        cluster.begin_change(build_addition(vec![build_region(DUNGEON)], &[]));
        cluster.wait_for(|cluster| cluster.get_core(3).get_region_state(DUNGEON).map(drop));
    });
    check_second_addition(&mut cluster);
}
