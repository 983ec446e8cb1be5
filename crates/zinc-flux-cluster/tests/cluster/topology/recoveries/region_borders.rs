//! Lossy recoveries of a region that discard a change of one of its borders.

use zinc_flux_ledger::AccountTrace;

use super::*;
use crate::operator::start_configured_world;

/// Makes region 1 lose `change`, and carries the player from `from_region` over the border's only end.
fn check_carry_after_discarded_change(change: TopologyChange, from_region: RegionId) {
    let mut cluster = start_world(6, 2);
    cluster.complete_move(0, REGION_0, DIRECTORY_NODES);
    cluster.complete_move(0, REGION_1, REGION_1_NODES);
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.complete_move(0, DUNGEON, DIRECTORY_NODES);
    if matches!(change, TopologyChange::Add { .. }) {
        cluster.apply_change(TopologyChange::RemoveBorder(BORDER));
    }
    cluster.execute_operation(from_region, mine_ore(5));
    cluster.recover_without_changes(REGION_1_NODES, |cluster| {
        cluster.apply_change(change);
    });
    let to_region = RegionId(1 - from_region.0);
    let reply = cluster.execute_operation(from_region, carry_player(to_region));
    assert!(
        matches!(reply.outcome, CommandOutcome::Applied { .. }),
        "{reply:?}"
    );
    cluster.wait_for_full_replication(0, 40);

    cluster.run_audit(0, false);
    cluster.run_for(Duration::from_secs(5));
    for _ in 0..2 {
        (cluster.execute_control(0, ControlRequest::ReconcileDeliveries)).unwrap();
    }
    let states = cluster.take_backup();
    assert!((states.iter()).all(|state| state.list_neighbors().next().is_none()));
    assert_eq!(cluster.locate_player(), (from_region, 5));
}

#[test]
fn carry_returns_after_a_region_has_lost_the_removal_of_a_border() {
    check_carry_after_discarded_change(TopologyChange::RemoveBorder(BORDER), REGION_1);
}

#[test]
fn carry_returns_after_a_region_has_lost_the_removal_of_a_neighbor() {
    check_carry_after_discarded_change(build_removal(REGION_0, DUNGEON), REGION_1);
}

#[test]
fn carry_returns_after_a_region_has_lost_the_addition_of_a_border() {
    check_carry_after_discarded_change(build_addition(Vec::new(), &[BORDER]), REGION_0);
}

#[test]
fn audit_keeps_the_border_of_a_region_that_the_directory_has_forgotten() {
    let mut cluster = start_world(9, 2);
    for region in BORDER {
        cluster.complete_move(0, region, [1, 2, 4]);
    }
    let dungeon_nodes = [5, 7, 8];
    cluster.recover_without_changes([0, 3, 6], |cluster| {
        cluster.apply_change(add_dungeon(DUNGEON));
        cluster.complete_move(3, DUNGEON, dungeon_nodes);
        cluster.run_for(Duration::from_secs(2));
        for node in dungeon_nodes {
            cluster.kill_process(node);
        }
    });
    cluster.run_for(Duration::from_secs(10));
    let violations = cluster.run_audit(0, false).result.violations;
    let (from, to) = (REGION_0, DUNGEON);
    assert!(violations.contains(&Violation::UnpairedLink { from, to }));
    cluster.run_for(Duration::from_secs(1));
    for node in dungeon_nodes {
        cluster.start_node(node);
    }
    cluster.wait_for_full_replication(0, 60);
    cluster.run_for(Duration::from_secs(5));
    let neighbors = Vec::from_iter(cluster.get_leader_state(DUNGEON).list_neighbors());
    assert_eq!(neighbors, [REGION_0]);
    cluster.assert_balanced(0);
}

/// Makes region 1 lose the removal and the repeated addition of its border, and carries the player from `from_region`.
/// No audit is scheduled, because it would remove the border.
fn carry_after_discarded_replacement(from_region: RegionId) -> TestCluster {
    let mut cluster = start_configured_world(6, 2, |config| config.audit_interval = None);
    cluster.complete_move(0, REGION_0, DIRECTORY_NODES);
    cluster.complete_move(0, REGION_1, REGION_1_NODES);
    cluster.execute_operation(from_region, mine_ore(5));
    cluster.recover_without_changes(REGION_1_NODES, |cluster| {
        cluster.apply_change(TopologyChange::RemoveBorder(BORDER));
        cluster.apply_change(build_addition(Vec::new(), &[BORDER]));
    });
    cluster.execute_operation(from_region, carry_player(RegionId(1 - from_region.0)));
    cluster.wait_for_full_replication(0, 40);
    cluster
}

#[test]
fn removal_returns_the_carries_between_the_ends_of_different_borders() {
    for from_region in BORDER {
        let mut cluster = carry_after_discarded_replacement(from_region);
        cluster.apply_change(TopologyChange::RemoveBorder(BORDER));
        for _ in 0..2 {
            (cluster.execute_control(0, ControlRequest::ReconcileDeliveries)).unwrap();
        }
        cluster.assert_balanced(0);
        assert_eq!(cluster.locate_player(), (from_region, 5));
    }
}

/// Returns the sender and the receiver of the player's parcel, by a lookup that starts at `region`.
fn locate_parcel(cluster: &mut TestCluster, region: RegionId) -> (RegionId, Option<RegionId>) {
    let request = Request::LocateAccount {
        account: PLAYER,
        region_hint: Some(region),
    };
    let response = cluster.execute_request(0, request).unwrap();
    let location = expect_variant!(response, Response::AccountLocation).unwrap();
    (location.region, location.in_transit_to)
}

#[test]
fn lookup_finds_a_parcel_between_the_ends_of_different_borders() {
    for from_region in BORDER {
        let mut cluster = carry_after_discarded_replacement(from_region);
        let expected = (from_region, Some(RegionId(1 - from_region.0)));
        assert_eq!(locate_parcel(&mut cluster, from_region), expected);
        cluster.apply_change(TopologyChange::CloseBorder(BORDER));
        assert_eq!(locate_parcel(&mut cluster, from_region), expected);
    }
}

#[test]
fn parcel_of_an_outdated_trace_is_not_pending_after_the_removal_of_its_border() {
    let mut cluster = start_world(6, 2);
    cluster.complete_move(0, REGION_0, DIRECTORY_NODES);
    cluster.complete_move(0, REGION_1, REGION_1_NODES);
    cluster.execute_operation(REGION_0, mine_ore(5));
    for node in REGION_1_NODES {
        cluster.kill_process(node);
    }
    cluster.execute_operation(REGION_0, carry_player(REGION_1));
    let trace = (cluster.get_leader_state(REGION_0)).trace_account(PLAYER, 0, None);
    let AccountTrace::Departed {
        parcel: Some((parcel, _)),
        ..
    } = trace
    else {
        panic!("{trace:?}");
    };
    for node in REGION_1_NODES {
        cluster.start_node(node);
    }
    cluster.wait_for_full_replication(0, 40);
    cluster.apply_change(TopologyChange::RemoveBorder(BORDER));
    let trace = (cluster.get_leader_state(REGION_1)).trace_account(PLAYER, 0, Some(parcel));
    let parcel = expect_variant!(trace, AccountTrace::BorderAbsent);
    // The heir of a removed sender answers in its place, like region 1 here.
    for region in BORDER {
        let state = cluster.get_leader_state(region);
        assert_eq!(
            state.trace_account(PLAYER, 0, Some(parcel)),
            state.trace_account(PLAYER, 0, None)
        );
    }
}

#[test]
fn carry_ends_without_an_operator_after_a_region_has_lost_the_replacement_of_a_border() {
    let mut cluster = carry_after_discarded_replacement(REGION_1);
    cluster.run_audit(0, false);
    cluster.run_for(Duration::from_secs(10));
    let holds_player =
        |region| (cluster.get_leader_state(region).get_accounts()).contains_key(&PLAYER);
    assert!(
        BORDER.into_iter().any(holds_player),
        "the account stays in transit"
    );
    for _ in 0..2 {
        (cluster.execute_control(0, ControlRequest::ReconcileDeliveries)).unwrap();
    }
    cluster.assert_balanced(0);
    assert_eq!(cluster.locate_player(), (REGION_1, 5));
}

/// Makes region 1 lose the removal of its border, which was closed earlier if `is_closed`. With
/// `shares_nodes`, region 0 loses that removal too.
fn start_world_with_stale_link(is_closed: bool, shares_nodes: bool) -> TestCluster {
    let mut cluster = start_world(6, 2);
    let nodes = [DIRECTORY_NODES, REGION_1_NODES][usize::from(shares_nodes)];
    cluster.complete_move(0, REGION_0, nodes);
    cluster.complete_move(0, REGION_1, REGION_1_NODES);
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.complete_move(0, DUNGEON, DIRECTORY_NODES);
    cluster.execute_operation(REGION_1, mine_ore(5));
    if is_closed {
        cluster.apply_change(TopologyChange::CloseBorder(BORDER));
    }
    cluster.recover_without_changes(REGION_1_NODES, |cluster| {
        cluster.apply_change(TopologyChange::RemoveBorder(BORDER));
    });
    if shares_nodes {
        cluster.run_for(Duration::from_secs(3));
        super::known_limits::recover_region(&mut cluster, REGION_0);
    }
    cluster
}

fn reconcile_and_audit(cluster: &mut TestCluster) {
    for _ in 0..2 {
        (cluster.execute_control(0, ControlRequest::ReconcileDeliveries)).unwrap();
    }
    let result = cluster.run_audit(0, false).result;
    assert_eq!(result.verdict, AuditVerdict::Balanced, "{result:?}");
}

#[test]
fn border_can_be_added_after_a_region_has_lost_its_removal() {
    for (is_closed, shares_nodes) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut cluster = start_world_with_stale_link(is_closed, shares_nodes);
        let id = cluster.begin_change(build_addition(Vec::new(), &[BORDER]));
        let version = cluster.wait_for_progress(id).version;
        cluster.wait_for_version(version);
        cluster.execute_operation(REGION_1, carry_player(REGION_0));
        cluster.wait_for_full_replication(0, 40);
        assert_eq!(cluster.locate_player(), (REGION_0, 5));
        reconcile_and_audit(&mut cluster);
    }
}

#[test]
fn region_can_be_removed_after_it_has_lost_the_removal_of_a_border() {
    for is_closed in [true, false] {
        let mut cluster = start_world_with_stale_link(is_closed, false);
        // An open end accepts this carry, and never delivers it.
        cluster.execute_operation(REGION_1, carry_player(REGION_0));
        let id = cluster.begin_change(build_removal(REGION_1, DUNGEON));
        let version = cluster.wait_for_progress(id).version;
        cluster.wait_for_version(version);
        cluster.wait_for_full_replication(0, 40);
        assert_eq!(cluster.locate_player(), (DUNGEON, 5));
        reconcile_and_audit(&mut cluster);
    }
}
