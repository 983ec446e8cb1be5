//! An export finishes although its regions move and the directory changes its leader.

use std::time::Duration;

use rayon::prelude::*;
use zinc_flux_cluster::NodeId;
use zinc_flux_ledger::RegionId;
use zinc_flux_sim::{Action, Scenario};
use zinc_flux_workload::StopMode;

/// Moves every region to three new nodes between a cut and its download, and restarts the first
/// `restart_count` of the nine original nodes at once. Returns the failures.
fn run_export(seed: u64, restart_count: u32) -> Vec<String> {
    let mut scenario = Scenario::new(seed);
    scenario.workload.deployment.node_count = 9;
    scenario.workload.run.duration_s = 24.0;
    scenario.options.export_period = u32::MAX;
    scenario.spare_node_count = 3;
    let mut add_action =
        |time_ms, action| (scenario.actions).push((Duration::from_millis(time_ms), action));
    add_action(1000, Action::ExportCut(Duration::from_secs(18)));
    let targets = Vec::from_iter((9..12).map(NodeId));
    (targets.iter()).for_each(|&node| add_action(2000, Action::JoinNode(node)));
    for region in (0..9).map(RegionId) {
        add_action(
            5000 + 37 * seed,
            Action::MoveRegion(region, targets.clone()),
        );
    }
    for node in (0..restart_count).map(NodeId) {
        add_action(
            15_000,
            Action::RestartNode(node, StopMode::PowerLoss, Duration::from_secs(8)),
        );
    }
    scenario.run().unwrap().failures
}

/// Node 0 is the first leader of the directory.
#[test]
fn an_export_outlasts_moves_and_a_failover_of_the_directory() {
    (0..6)
        .into_par_iter()
        .for_each(|seed| assert_eq!(run_export(seed, 1), [""; 0], "seed {seed}"));
}

#[test]
fn an_export_fails_once_every_node_that_retained_a_region_has_stopped() {
    let failures = run_export(0, 9);
    assert!(
        failures
            .iter()
            .any(|failure| failure.contains("export of epoch")),
        "{failures:?}"
    );
}
