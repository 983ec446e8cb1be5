//! Idempotency keys while the clocks of clients and nodes are wrong.

use std::time::Duration;

use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;
use zinc_flux_sim::{Action, Scenario};
use zinc_flux_workload::StopMode;
use zinc_flux_workload::file::{Fault, FaultKind, FaultTarget};

/// Node 0 is its first leader.
const REGION: RegionId = RegionId(0);
const NODE_COUNT: u32 = 3;
const DAY_S: u64 = 86_400;
/// The results of this many reads exceed what a region retains for more than 10 s.
const READ_COUNT: u32 = 300;

/// Runs `actions`, and steps the clocks of the first `wrong_node_count` nodes by `steps_s`.
#[track_caller]
fn check_scenario(wrong_node_count: u32, steps_s: &[(f64, f64)], actions: &[(u64, Action)]) {
    let mut scenario = Scenario::new(0);
    scenario.workload.deployment.node_count = NODE_COUNT;
    scenario.workload.run.duration_s = 25.0;
    scenario.workload.run.audit_interval_s = 30.0;
    scenario.workload.players = None;
    for node in 0..wrong_node_count {
        let faults = steps_s.iter().map(|&(at_s, step_s)| Fault {
            at_s,
            target: Some(FaultTarget::NodeIndex(node)),
            kind: FaultKind::WallClockStep {
                step_ms: 1000.0 * step_s,
            },
        });
        scenario.workload.faults.extend(faults);
    }
    scenario.actions = (actions.iter())
        .map(|(at_s, action)| (Duration::from_secs(*at_s), action.clone()))
        .collect();
    let failures = scenario.run().unwrap().failures;
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn send_reads(ahead_s: u64, read_count: u32) -> Action {
    Action::SendLargeReads(REGION, Duration::from_secs(ahead_s), read_count)
}

fn check_keys(duration_s: u64) -> Action {
    Action::CheckKeys(REGION, Duration::from_secs(duration_s))
}

#[test]
fn a_client_that_is_ahead_expires_no_other_key() {
    check_scenario(
        0,
        &[],
        &[(0, check_keys(40)), (1, send_reads(30, READ_COUNT))],
    );
}

#[test]
fn a_leader_that_is_behind_refuses_no_key() {
    check_scenario(1, &[(1.0, -(DAY_S as f64))], &[(0, check_keys(5))]);
}

#[test]
fn a_leader_and_its_client_that_are_ahead_expire_no_other_key() {
    let actions = [(0, check_keys(25)), (2, send_reads(DAY_S, READ_COUNT))];
    check_scenario(1, &[(1.0, DAY_S as f64), (20.0, -(DAY_S as f64))], &actions);
}

#[test]
fn an_error_of_every_clock_ends_with_its_correction() {
    let steps_s = [(1.0, DAY_S as f64), (22.0, -(DAY_S as f64))];
    let actions = [(0, check_keys(30)), (2, send_reads(DAY_S, 2 * READ_COUNT))];
    check_scenario(NODE_COUNT, &steps_s, &actions);
}

#[test]
fn keys_keep_their_age_across_a_failover() {
    let restart = Action::RestartNode(NodeId(0), StopMode::Kill, Duration::from_secs(1));
    let actions = [
        (0, check_keys(10)),
        (1, send_reads(0, READ_COUNT)),
        (8, restart),
    ];
    check_scenario(0, &[], &actions);
}
