//! Worlds whose regions have more initial units than the directory's baseline, as 0.2.0 could leave them.

use zinc_flux_ledger::audit::Violation;

use super::recoveries::{DIRECTORY_NODES, REGION_1_NODES};
use super::*;
use crate::operator::build_snapshots;

/// Starts a world with the regions on `REGION_1_NODES`, where region 1 has `cell_value` in each cell.
fn start_world_with_cell_value(cell_value: u64) -> TestCluster {
    let mut cluster = TestCluster::new(6, |_| ());
    let plan = build_plan(6, 2, 10.0);
    let mut snapshots = build_snapshots(&plan);
    let definition = plan.definition.iter_region_definitions().nth(1).unwrap();
    let contents = RegionContents {
        columns: vec![vec![cell_value; CELL_COUNT as usize]],
        ..RegionContents::default()
    };
    snapshots[1] = (RegionState::new(&definition, contents)
        .unwrap()
        .encode_snapshot())
    .into();
    cluster.create_world(&plan, &snapshots);
    for region in BORDER {
        cluster.complete_move(0, region, REGION_1_NODES);
    }
    cluster.run_for(Duration::from_secs(2));
    cluster
}

#[test]
fn audits_fail_after_a_duplication_of_initial_units_until_it_is_reconciled() {
    // No request duplicates a region, so the directory gets the disks of a world with fewer units.
    let mut cluster = start_world_with_cell_value(2 * INITIAL_CELL_VALUE);
    let mut smaller_cluster = start_world_with_cell_value(INITIAL_CELL_VALUE);
    (0..6).for_each(|node| cluster.kill_node(node));
    (0..6).for_each(|node| smaller_cluster.kill_node(node));
    for node in DIRECTORY_NODES.map(|node| node as usize) {
        cluster.nodes[node].disk = smaller_cluster.nodes[node].disk.clone();
    }
    (0..6).for_each(|node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(10));
    let expected_violation = Violation::InitialTotalMismatch {
        quantity: ORE,
        expected_total: 2 * REGION_TOTAL,
        actual_total: 3 * REGION_TOTAL,
    };
    for retains_state in [false, true, false] {
        let violations = cluster.run_audit(0, retains_state).result.violations;
        assert_eq!(violations, std::slice::from_ref(&expected_violation));
    }
    for expected_totals in [vec![(ORE, 2 * REGION_TOTAL, REGION_TOTAL)], Vec::new()] {
        let response = cluster.execute_control(0, ControlRequest::ReconcileDeliveries);
        let record = expect_variant!(response.unwrap(), ControlResponse::Audit);
        assert_eq!(record.result.list_duplicated_totals(), expected_totals);
        for node in DIRECTORY_NODES {
            cluster.kill_node(node);
            cluster.start_node(node);
        }
        cluster.run_for(Duration::from_secs(10));
        let result = cluster.run_audit(0, false).result;
        assert_eq!(
            (result.verdict, result.quantities[0].initial_total),
            (AuditVerdict::Balanced, 3 * REGION_TOTAL)
        );
    }
    assert_eq!(cluster.take_backup().len(), 2);
}
