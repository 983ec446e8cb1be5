//! Lossy recoveries that discard changes of the topology or of the quantities.

mod known_limits;
mod outdated_payloads;
mod region_borders;
mod restored_workload;
mod reused_ids;
mod reused_numbers;
mod upgraded_worlds;

use zinc_flux_cluster::{NodeId, ShardId};
use zinc_flux_ledger::QuantityId;
use zinc_flux_ledger::audit::Violation;

use super::*;
use crate::operator::start_world;

pub(super) const DIRECTORY_NODES: [u32; 3] = [0, 1, 2];
pub(super) const REGION_1_NODES: [u32; 3] = [3, 4, 5];

impl TestCluster {
    /// Makes every group on `nodes` lose what `make_changes` commits in it.
    pub(super) fn discard_changes(
        &mut self,
        nodes: [u32; 3],
        make_changes: impl FnOnce(&mut Self),
    ) {
        self.recover_without_changes(nodes, make_changes);
        self.wait_for_full_replication(nodes[0], 40);
        // This cut waits until the directory has heard from every region.
        self.run_audit(nodes[0], true);
    }

    pub fn complete_move(&mut self, node: u32, region: RegionId, target_nodes: [u32; 3]) {
        let nodes = target_nodes.map(NodeId).to_vec();
        let request = ControlRequest::MoveRegion { region, nodes };
        self.wait_until(20, |cluster| {
            let response = cluster.execute_control(node, request.clone());
            matches!(
                response,
                Ok(ControlResponse::Move {
                    is_complete: true,
                    ..
                })
            )
        });
    }

    /// Stops `nodes` during `make_changes`, and starts them after the directory's last two nodes have stopped.
    fn hide_changes_from<T>(
        &mut self,
        nodes: [u32; 3],
        make_changes: impl FnOnce(&mut Self) -> T,
    ) -> T {
        nodes.into_iter().for_each(|node| self.kill_process(node));
        self.run_for(Duration::from_secs(3));
        let result = make_changes(self);
        (DIRECTORY_NODES[1..].iter()).for_each(|&node| self.kill_process(node));
        nodes.into_iter().for_each(|node| self.start_node(node));
        result
    }

    fn expire_inherited_keys(&mut self, heir: RegionId) {
        // Only commands advance the clock of the keys.
        for _ in 0..13 {
            self.run_for(Duration::from_secs(60));
            self.execute_operation(heir, build_source(ORE, 1));
        }
    }

    /// Like `discard_changes`, but returns before the groups have all their replicas.
    pub(super) fn recover_without_changes(
        &mut self,
        nodes: [u32; 3],
        make_changes: impl FnOnce(&mut Self),
    ) {
        let [survivor, lost_nodes @ ..] = nodes;
        self.run_for(Duration::from_secs(1));
        self.kill_process(survivor);
        self.run_for(Duration::from_secs(4));
        make_changes(self);
        lost_nodes.into_iter().for_each(|node| self.wipe_node(node));
        self.start_node(survivor);
        self.run_for(Duration::from_secs(3));
        let shards = [0, 1].map(|shard| ShardId(shard).find_group().unwrap());
        let ids = [GroupId::DIRECTORY, GroupId(1), shards[0], shards[1]].map(|group| {
            let request = ControlRequest::RecoverGroup {
                group,
                is_dry_run: false,
                requires_quorum: false,
                stopped_nodes: (0..self.nodes.len() as u32)
                    .filter(|node| !self.list_reachable_nodes().contains(node))
                    .map(NodeId)
                    .collect(),
                known_nodes: (0..self.nodes.len() as u32).map(NodeId).collect(),
            };
            self.submit_request(survivor, Request::Control(request))
        });
        // The groups on the other nodes refuse a recovery.
        let results = ids.map(|id| self.wait_for_response(id));
        assert!(results.iter().any(Result::is_ok), "{results:?}");
        lost_nodes
            .into_iter()
            .for_each(|node| self.start_node(node));
    }
}

/// Starts a world in which no region has a replica on the directory's nodes.
pub(super) fn start_world_with_separate_directory() -> TestCluster {
    let mut cluster = start_world(6, 2);
    for region in BORDER {
        cluster.complete_move(0, region, REGION_1_NODES);
    }
    cluster
}

#[test]
fn audits_fail_after_the_loss_of_an_inheritance_until_it_is_logged() {
    let mut cluster = start_world(6, 2);
    cluster.apply_change(TopologyChange::RemoveBorder(BORDER));
    let lost_units = cluster
        .get_leader_state(REGION_0)
        .build_cut_report()
        .cell_totals[0];
    assert_ne!(lost_units, REGION_TOTAL, "the border had no net flow");
    cluster.discard_changes(REGION_1_NODES, |cluster| {
        cluster.apply_change(build_removal(REGION_0, REGION_1));
    });
    let expected_violation = Violation::InitialTotalMismatch {
        quantity: ORE,
        expected_total: 2 * REGION_TOTAL,
        actual_total: REGION_TOTAL,
    };
    for _ in 0..2 {
        let violations = cluster.run_audit(0, false).result.violations;
        assert!(violations.contains(&expected_violation), "{violations:?}");
        DIRECTORY_NODES
            .into_iter()
            .for_each(|node| cluster.kill_node(node));
        DIRECTORY_NODES
            .into_iter()
            .for_each(|node| cluster.start_node(node));
    }
    for _ in 0..2 {
        cluster
            .execute_control(0, ControlRequest::ReconcileDeliveries)
            .unwrap();
    }
    let result = cluster.run_audit(0, false).result;
    let ore = &result.quantities[0];
    assert_eq!(
        (
            result.verdict,
            ore.initial_total,
            ore.sink_total - ore.source_total
        ),
        (AuditVerdict::Balanced, 2 * REGION_TOTAL, lost_units)
    );
}

#[test]
fn audit_fails_after_the_loss_of_an_inherited_addition() {
    let mut cluster = start_world(6, 2);
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.assert_balanced(0);
    cluster.discard_changes(REGION_1_NODES, |cluster| {
        cluster.apply_change(build_removal(DUNGEON, REGION_1));
    });
    cluster.run_audit(0, false);
    let response = cluster.execute_control(0, ControlRequest::ListAudits { max_count: 64 });
    let audits = expect_variant!(response.unwrap(), ControlResponse::Audits);
    let mut violations = audits.iter().flat_map(|audit| &audit.result.violations);
    assert!(violations.any(|violation| matches!(violation, Violation::WorldRegression { .. })));
}

#[test]
fn directory_reads_a_discarded_quantity_back_from_the_regions() {
    let mut cluster = start_world_with_separate_directory();
    cluster.discard_changes(DIRECTORY_NODES, |cluster| {
        cluster
            .execute_control(3, build_quantity_request("diamond"))
            .unwrap();
        cluster.run_for(Duration::from_secs(1));
    });
    cluster.wait_until(5, |cluster| {
        cluster
            .execute_control(3, build_quantity_request("sand"))
            .is_ok()
    });
    let response = cluster.execute_control(3, ControlRequest::GetWorldDefinition);
    let definition = expect_variant!(response.unwrap(), ControlResponse::WorldDefinition);
    let ids = ["diamond", "sand"].map(|name| definition.find_quantity(name));
    assert_eq!(ids, [1, 2].map(|id| Some(QuantityId(id))));
    assert_eq!(definition.escrow_bounds[1], 77);
}

#[test]
fn change_after_two_recoveries_follows_every_discarded_one() {
    let mut cluster = start_world_with_separate_directory();
    let mut discarded_version = 0;
    for _ in 0..2 {
        cluster.discard_changes(DIRECTORY_NODES, |cluster| {
            discarded_version = cluster
                .apply_change(TopologyChange::CloseBorder(BORDER))
                .version;
        });
    }
    assert!(
        cluster
            .apply_change(TopologyChange::OpenBorder(BORDER))
            .version
            > discarded_version
    );
}

#[test]
fn removal_conserves_units_after_the_restore_of_a_recovered_world() {
    let mut cluster = start_world_with_separate_directory();
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.discard_changes(DIRECTORY_NODES, |cluster| {
        cluster.apply_change(TopologyChange::CloseBorder(BORDER));
        cluster.apply_change(TopologyChange::OpenBorder(BORDER));
    });
    let mut cluster = cluster.restore_backup();
    cluster.apply_change(build_removal(DUNGEON, REGION_0));
    let ore = &cluster.run_audit(0, false).result.quantities[0];
    assert_eq!(ore.cell_total + ore.escrow_total, 3 * REGION_TOTAL);
}

#[test]
fn directory_records_a_discarded_addition_again() {
    let mut cluster = start_world_with_separate_directory();
    cluster.discard_changes(DIRECTORY_NODES, |cluster| {
        cluster.apply_change(add_dungeon(DUNGEON));
    });
    assert_eq!(cluster.take_backup().len(), 3);
    cluster.apply_change(build_removal(DUNGEON, REGION_1));
    assert_eq!(cluster.take_backup()[0].list_neighbors().len(), 1);
}

#[test]
fn discarded_removal_cannot_be_repeated() {
    let mut cluster = start_world_with_separate_directory();
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.discard_changes(DIRECTORY_NODES, |cluster| {
        // The backup retains the replicas of the removed region.
        cluster.take_backup();
        cluster.apply_change(build_removal(DUNGEON, REGION_0));
    });
    let request = cluster.build_change_request(build_removal(DUNGEON, REGION_1));
    let error = cluster.expect_refusal(3, request).to_string();
    assert!(error.contains("region 1000 was removed"), "{error}");
    assert_eq!(
        cluster.run_audit(3, false).result.quantities[0].source_total,
        REGION_TOTAL
    );
}

#[test]
fn discarded_removals_are_recorded_after_their_keys_have_expired() {
    let mut cluster = start_world_with_separate_directory();
    let regions = [0, 1, 2].map(|index| RegionId(DUNGEON.0 + index));
    cluster.apply_change(build_addition(
        regions[..2].iter().copied().map(build_region).collect(),
        &[],
    ));
    cluster.discard_changes(DIRECTORY_NODES, |cluster| {
        cluster.apply_change(build_removal(regions[0], regions[1]));
        cluster.apply_change(build_removal(regions[1], REGION_0));
        cluster.apply_change(build_addition(vec![build_region(regions[2])], &[]));
        cluster.apply_change(build_removal(regions[2], REGION_0));
        // Otherwise the directory would gain a replica that has the changes.
        DIRECTORY_NODES
            .into_iter()
            .for_each(|node| cluster.kill_process(node));
        cluster.expire_inherited_keys(REGION_0);
    });
    for region in regions {
        let request = cluster.build_change_request(build_removal(region, REGION_1));
        let error = cluster.expect_refusal(3, request).to_string();
        assert!(error.contains("was removed"), "{error}");
    }
    assert_eq!(cluster.take_backup().len(), 2);
}

#[test]
fn directory_records_discarded_changes_of_borders_again() {
    let mut cluster = start_world_with_separate_directory();
    cluster.apply_change(add_dungeon(DUNGEON));
    let mut expected_regions = Default::default();
    cluster.discard_changes(DIRECTORY_NODES, |cluster| {
        cluster.apply_change(TopologyChange::CloseBorder(BORDER));
        cluster.apply_change(TopologyChange::RemoveBorder([REGION_0, DUNGEON]));
        cluster.apply_change(build_addition(Vec::new(), &[[REGION_1, DUNGEON]]));
        expected_regions = cluster.get_topology().regions.clone();
    });
    assert_eq!(cluster.get_topology().regions, expected_regions);
    cluster.apply_change(build_removal(DUNGEON, REGION_0));
    assert_eq!(cluster.take_backup().len(), 2);
}

/// Discards the end of an addition from each of its phases on, and the removal of `removed_region`.
fn check_rewound_addition(removed_region: RegionId) {
    let sibling = RegionId(DUNGEON.0 + 1);
    for step_count in (0..).step_by(4) {
        let mut cluster = start_world_with_separate_directory();
        let regions = [DUNGEON, sibling].map(build_region).into();
        let id = cluster.begin_change(build_addition(regions, &[[REGION_1, DUNGEON]]));
        while cluster.get_topology().version == 0 {}
        (0..step_count).for_each(|_| cluster.run_step());
        if cluster.responses.contains_key(&id) {
            return assert!(step_count > 12, "{step_count}");
        }
        cluster.kill_process(2);
        cluster.recover_without_changes([2, 1, 0], |cluster| {
            cluster.wait_for_version(1);
            cluster.apply_change(build_removal(removed_region, REGION_0));
            cluster.run_for(Duration::from_secs(2));
        });
        cluster.wait_for_full_replication(2, 40);
        cluster.wait_for_version(1);
        let result = cluster.run_audit(3, true).result;
        assert_eq!(result.verdict, AuditVerdict::Balanced);
        let ore = &result.quantities[0];
        assert_eq!(ore.cell_total + ore.escrow_total, 4 * REGION_TOTAL);
    }
}

#[test]
fn rewound_addition_completes_without_its_removed_region() {
    check_rewound_addition(DUNGEON);
}

#[test]
fn rewound_addition_completes_without_its_removed_neighbor() {
    check_rewound_addition(REGION_1);
}

#[test]
fn rewound_addition_keeps_the_region_that_has_served() {
    let mut cluster = start_world_with_separate_directory();
    cluster.begin_change(build_addition(vec![build_region(DUNGEON)], &[]));
    while cluster.get_topology().version == 0 {}
    // The survivor is a follower, so the first attempt succeeds.
    cluster.kill_process(2);
    cluster.discard_changes([2, 1, 0], |cluster| {
        cluster.wait_for_version(1);
        cluster.execute_operation(DUNGEON, build_source(ORE, 5));
        // A restarted creator gets a new attempt.
        REGION_1_NODES
            .into_iter()
            .for_each(|node| cluster.kill_process(node));
        REGION_1_NODES
            .into_iter()
            .for_each(|node| cluster.start_node(node));
    });
    cluster.wait_for_version(1);
    assert_eq!(
        cluster.run_audit(3, false).result.quantities[0].source_total,
        REGION_TOTAL + 5
    );
}

#[test]
fn audit_before_the_regions_have_reported_reuses_no_discarded_epoch() {
    let (mut cluster, mut discarded_epoch) = (start_world_with_separate_directory(), 0);
    cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
        for _ in 0..3 {
            discarded_epoch = cluster.run_audit(3, true).result.epoch;
        }
        (3..6).for_each(|node| cluster.kill_process(node));
    });
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.run_audit(2, false).result.epoch > discarded_epoch);
}

#[test]
fn directory_repairs_a_border_of_which_a_discarded_change_reached_one_end() {
    for is_addition in [false, true] {
        let mut cluster = start_world_with_separate_directory();
        let request = ControlRequest::MoveRegion {
            region: REGION_1,
            nodes: [4, 3, 5].map(NodeId).to_vec(),
        };
        cluster.execute_control(0, request).unwrap();
        cluster.wait_until(10, |cluster| cluster.find_leader(REGION_1) == Some(4));
        let mut change = TopologyChange::CloseBorder(BORDER);
        if is_addition {
            cluster.apply_change(TopologyChange::RemoveBorder(BORDER));
            change = build_addition(Vec::new(), &[BORDER]);
        }
        let get_borders = |cluster: &mut TestCluster| {
            BORDER.map(|region| {
                cluster
                    .get_leader_state(region)
                    .list_changed_borders()
                    .into_values()
                    .next()
            })
        };
        cluster.discard_changes(DIRECTORY_NODES, |cluster| {
            // The directory fails before region 1 has a reachable leader.
            cluster.nodes[4].partition_index = 1;
            cluster.begin_change(change);
            cluster.wait_for(|cluster| {
                let state = cluster.get_core(3).get_region_state(REGION_0)?;
                state
                    .list_changed_borders()
                    .values()
                    .any(|border| border.is_closed)
                    .then_some(())
            });
            DIRECTORY_NODES
                .into_iter()
                .for_each(|node| cluster.kill_process(node));
            cluster.nodes[4].partition_index = 0;
            cluster.run_for(Duration::from_secs(1));
            let [first_end, second_end] = get_borders(cluster);
            assert_ne!(first_end, second_end);
        });
        cluster.run_for(Duration::from_secs(1));
        let listed_border = cluster.get_topology().regions[&REGION_0]
            .borders
            .get(&REGION_1)
            .copied();
        assert_eq!(
            listed_border.map(|border| border.is_closed),
            (!is_addition).then_some(true)
        );
        assert_eq!(get_borders(&mut cluster), [listed_border; 2]);
        cluster.assert_balanced(3);
    }
}

#[test]
fn discarded_addition_without_a_quorum_blocks_backups_until_its_recovery() {
    let mut cluster = start_world_with_separate_directory();
    cluster.recover_without_changes(DIRECTORY_NODES, |cluster| {
        cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
        cluster.complete_move(3, DUNGEON, [1, 2, 3]);
    });
    cluster.run_for(Duration::from_secs(10));
    let request = ControlRequest::Audit {
        retains_state: true,
    };
    let response = cluster.execute_control(0, request);
    assert!(response.is_err(), "{response:?}");
    let request = ControlRequest::RecoverGroup {
        group: GroupId(DUNGEON.0),
        is_dry_run: false,
        requires_quorum: false,
        stopped_nodes: Vec::new(),
        known_nodes: Vec::new(),
    };
    cluster.execute_control(0, request).unwrap();
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.take_backup().len(), 3);
}

#[test]
fn outdated_replica_of_a_discarded_addition_hides_no_border() {
    let mut cluster = start_world(9, 2);
    for region in BORDER {
        cluster.complete_move(0, region, [1, 2, 4]);
    }
    cluster.recover_without_changes([0, 3, 6], |cluster| {
        cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
        cluster.complete_move(3, DUNGEON, [5, 7, 8]);
        cluster.kill_process(8);
        let id = cluster.begin_change(build_addition(Vec::new(), &[[REGION_0, DUNGEON]]));
        cluster.wait_for_progress(id);
        cluster.run_for(Duration::from_millis(500));
        cluster.kill_process(5);
        cluster.kill_process(7);
    });
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.get_status(0).regions.len(), 2);
    cluster.start_node(8);
    cluster.run_for(Duration::from_secs(5));
    // This removal would leave the unknown border at the other end.
    let id = cluster.begin_change(build_removal(REGION_0, REGION_1));
    let response = cluster.wait_for_response(id);
    cluster.start_node(5);
    cluster.start_node(7);
    cluster.wait_for_full_replication(0, 60);
    // The directory reads the leader's report in its next round.
    cluster.run_for(Duration::from_secs(2));
    cluster.apply_change(build_removal(DUNGEON, REGION_1));
    let result = cluster.run_audit(0, false).result;
    assert_eq!(result.verdict, AuditVerdict::Balanced, "{result:?}");
    assert!(response.is_err(), "{response:?}");
}
