//! Sends requests that a forwarding node repeats only after the leader has reported them missing.
//!
//! Invariant checked: each request is answered without a retry by its client, and is executed once.

use std::time::Duration;

use zinc_flux_cluster::RegionResponse;
use zinc_flux_ledger::{CommandOutcome, CommandReply, Operation, OperationOutput, RegionId};

use super::overload::submit_commands;
use crate::simulation::Simulation;

const VALUE_BYTES: usize = 4 << 10;

/// Overwrites one entry of `region` for `duration`. Each write expects the version of the previous one.
pub(super) async fn send_large_requests(
    simulation: &Simulation,
    region: RegionId,
    duration: Duration,
) {
    let (end_time, mut version) = (simulation.get_run_time() + duration, 0);
    while simulation.get_run_time() < end_time {
        let command = simulation.build_command(vec![Operation::Put {
            account: None,
            key: "large".to_owned(),
            value: vec![version as u8; VALUE_BYTES].into(),
            expected_version: Some(version),
        }]);
        let result =
            submit_commands(simulation, simulation.choose_node(), region, vec![command]).await;
        if let Ok(RegionResponse::Commands(results)) = &result
            && let [Ok(CommandReply { outcome, .. })] = &results[..]
            && let CommandOutcome::Applied { outputs } = outcome
            && let [
                OperationOutput::Written {
                    version: next_version,
                    ..
                },
            ] = outputs[..]
        {
            version = next_version;
        } else {
            return simulation.record_error(format!(
                "a large write after version {version} in region {region} got {result:?}"
            ));
        }
    }
}
