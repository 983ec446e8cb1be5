//! Changes and further losses in a world that a lossy salvage has produced.

use std::time::Duration;

use zinc_flux_cluster::control::TopologyChange;
use zinc_flux_cluster::control::salvage::SalvageReport;
use zinc_flux_ledger::audit::AuditVerdict;
use zinc_flux_ledger::salvage::AdjustmentCause;

use crate::harness::{ORE, TestCluster};
use crate::operator::start_world;
use crate::player::{PLAYER, REGION_0, REGION_1, mine_ore};
use crate::release::operator::roll_back_node;
use crate::topology::{build_removal, carry_player};

/// Runs `make_commits`, which `nodes` then lose but for an old disk of the first. Replaces `cluster`
/// with its salvage.
fn lose_commits(
    cluster: &mut TestCluster,
    nodes: [u32; 3],
    make_commits: impl FnOnce(&mut TestCluster),
) -> SalvageReport {
    let [survivor, lost_nodes @ ..] = nodes;
    cluster.run_for(Duration::from_secs(1));
    let image = cluster.nodes[survivor as usize].disk.capture_image();
    make_commits(cluster);
    cluster.run_for(Duration::from_secs(1));
    lost_nodes.iter().for_each(|&node| cluster.wipe_node(node));
    roll_back_node(cluster, survivor, image);
    nodes.iter().for_each(|&node| cluster.start_node(node));
    let world = cluster.salvage_world(true).unwrap();
    assert!(world.report.may_lose_data());
    *cluster = TestCluster::restore_salvage(&world);
    world.report
}

/// The regions have executed the steps of later topology versions than the directory has kept.
#[test]
fn removal_after_a_salvage_with_an_outdated_directory_keeps_every_unit() {
    let mut cluster = start_world(6, 2);
    for region in [REGION_0, REGION_1] {
        cluster.complete_move(0, region, [3, 4, 5]);
    }
    cluster.execute_operation(REGION_1, mine_ore(5));
    lose_commits(&mut cluster, [0, 1, 2], |cluster| {
        cluster.apply_change(TopologyChange::CloseBorder([REGION_0, REGION_1]));
        cluster.apply_change(TopologyChange::OpenBorder([REGION_0, REGION_1]));
    });
    let sum_units = |cluster: &mut TestCluster| {
        let result = cluster.run_audit(0, false).result;
        assert_eq!(result.verdict, AuditVerdict::Balanced);
        let ore = &result.quantities[0];
        ore.cell_total + ore.account_total + ore.escrow_total
    };
    let expected_total = sum_units(&mut cluster);
    cluster.apply_change(build_removal(REGION_1, REGION_0));
    assert_eq!(sum_units(&mut cluster), expected_total);
    let (region, account) = cluster.find_account(PLAYER).unwrap();
    assert_eq!((region, account.get_balance(ORE)), (REGION_0, 5));
}

#[test]
fn second_salvage_logs_its_own_duplicate() {
    let mut cluster = start_world(6, 2);
    cluster.execute_operation(REGION_0, mine_ore(5));
    for (origin, holder) in [(REGION_0, REGION_1), (REGION_1, REGION_0)] {
        cluster.complete_move(0, origin, [3, 4, 5]);
        cluster.complete_move(0, holder, [0, 1, 2]);
        let report = lose_commits(&mut cluster, [3, 4, 5], |cluster| {
            cluster.execute_operation(origin, carry_player(holder));
        });
        let account = PLAYER;
        let cause = AdjustmentCause::OutdatedAccount { account, holder };
        let adjustment = report.adjustments.iter().find(|entry| entry.cause == cause);
        assert_eq!(adjustment.unwrap().sinks, [(ORE, 5)].into());
        let (region, account) = cluster.find_account(PLAYER).unwrap();
        assert_eq!((region, account.get_balance(ORE)), (holder, 5));
    }
}
