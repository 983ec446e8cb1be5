//! The size of regions and borders limits the number of quantities only while they exist.

use zinc_flux_cluster::control::ControlError;
use zinc_flux_ledger::limits::MAX_LANE_COUNT;

use super::*;
use crate::operator::build_snapshots;

/// Starts a world whose only border has no room for another quantity.
fn start_world_with_full_border() -> TestCluster {
    const PAIR_COUNT: usize = 4096;
    let mut plan = Arc::unwrap_or_clone(build_plan(6, 2, 1.0));
    let definition = &mut plan.definition;
    definition
        .regions
        .iter_mut()
        .for_each(|region| region.cell_count = PAIR_COUNT as u32);
    definition.border_layouts[0] = (0..PAIR_COUNT as u32).map(|cell| [cell, cell]).collect();
    let indexes = definition.quantities.len()..MAX_LANE_COUNT / PAIR_COUNT;
    definition
        .quantities
        .extend(indexes.map(|index| QuantityDefinition::new(format!("gem{index}"))));
    definition
        .escrow_bounds
        .resize(definition.quantities.len(), 1000);
    let (plan, mut cluster) = (Arc::new(plan), TestCluster::new(6, |_| {}));
    cluster.create_world(&plan, &build_snapshots(&plan));
    let error = cluster.expect_refusal(0, build_quantity_request("sand"));
    assert!(matches!(error, ControlError::Invalid(_)), "{error}");
    cluster
}

#[test]
fn removed_initial_border_does_not_limit_quantities() {
    let mut cluster = start_world_with_full_border();
    cluster.apply_change(TopologyChange::RemoveBorder(BORDER));
    cluster
        .execute_control(0, build_quantity_request("sand"))
        .unwrap();
}

#[test]
fn quantity_waits_for_the_removal_of_a_full_border() {
    let mut cluster = start_world_with_full_border();
    (3..6).for_each(|node| cluster.nodes[node].partition_index = 1);
    let id = cluster.begin_change(TopologyChange::RemoveBorder(BORDER));
    assert!(cluster.wait_for_progress(id).pending_work.is_some());
    let error = cluster.expect_refusal(0, build_quantity_request("sand"));
    assert!(
        error.to_string().contains("change 1 is still removing"),
        "{error}"
    );
    (3..6).for_each(|node| cluster.nodes[node].partition_index = 0);
    cluster.wait_for_version(1);
    cluster
        .execute_control(0, build_quantity_request("sand"))
        .unwrap();
}
