//! Removals whose contents do not fit their heir.

use zinc_flux_cluster::control::ControlError;

use super::*;

const SMALL_HEIR: RegionId = RegionId(2000);

/// Starts a world in which the cells of `DUNGEON` and `SMALL_HEIR` together exceed the capacity of
/// one region by `excess_units`.
fn start_world_with_small_heir(excess_units: u64) -> TestCluster {
    let mut cluster = TestCluster::with_world(3, 2, 60.0);
    let mut regions =
        [(DUNGEON, u64::MAX / 2 + 1), (SMALL_HEIR, u64::MAX / 2)].map(|(id, units)| {
            let mut region = build_region(id);
            region.contents.columns[0].fill(units);
            region
        });
    regions[0].contents.columns[0][0] += excess_units;
    cluster.apply_change(build_addition(regions.into(), &[]));
    cluster
}

/// Begins a removal that fits its heir when it is accepted, and no longer when the region is sealed.
fn begin_blocked_removal(cluster: &mut TestCluster) -> u64 {
    let id = cluster.begin_change(build_removal(DUNGEON, SMALL_HEIR));
    while !cluster.get_topology().removed_regions.contains(DUNGEON) {}
    cluster.execute_operation(SMALL_HEIR, build_source(ORE, 1));
    let progress = cluster.wait_for_progress(id);
    assert!(progress.pending_work.unwrap().contains("cannot hold"));
    progress.version
}

#[test]
fn removal_that_does_not_fit_its_heir_is_refused() {
    let mut cluster = start_world_with_small_heir(1);
    let request = cluster.build_change_request(build_removal(DUNGEON, SMALL_HEIR));
    let error = cluster.expect_refusal(0, request);
    assert!(
        matches!(&error, ControlError::Conflict(message) if message.contains("does not fit")),
        "{error}"
    );
    assert_eq!(
        cluster.get_leader_state(DUNGEON).get_phase(),
        RegionPhase::Active
    );
}

#[test]
fn blocked_removal_takes_another_heir_and_excludes_the_first() {
    let mut cluster = start_world_with_small_heir(0);
    let version = begin_blocked_removal(&mut cluster);
    let progress = cluster.apply_change(build_removal(DUNGEON, REGION_0));
    assert_eq!(progress.pending_work, None);
    let error = cluster.expect_refusal(0, ControlRequest::AwaitTopologyChange(version));
    assert!(error.to_string().contains("has replaced"), "{error}");
    assert_eq!(
        cluster.get_leader_state(SMALL_HEIR).get_step_version(),
        version
    );
    let result = cluster.run_audit(0, false).result;
    assert_eq!(result.verdict, AuditVerdict::Balanced);
    let ore = &result.quantities[0];
    assert_eq!(
        ore.cell_total + ore.escrow_total,
        2 * REGION_TOTAL + u128::from(CELL_COUNT) * u128::from(u64::MAX) + 1
    );
}
