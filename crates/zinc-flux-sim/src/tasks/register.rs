//! Checks linearizability with a counter in a region's application state.
//!
//! Invariant checked: one writer stores increasing values, so a read returns at least every value
//! that was acknowledged or read before it began. Each write names the previous version, so a lost
//! or repeated write is refused.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Buf;
use zinc_flux_cluster::{Read, ReadResult, RegionRequest, RegionResponse};
use zinc_flux_ledger::{
    Command, CommandError, CommandKey, CommandOutcome, Operation, OperationOutput, RegionId,
    StateEntry,
};

use super::keys::send_until_answered;
use crate::FaultPath;
use crate::node::UNIX_ORIGIN;
use crate::simulation::Simulation;

const STATE_KEY: &str = "register";
const MAX_REQUEST_INTERVAL_MS: u64 = 80;
/// `None` is a read without a batch.
const BATCH_LENGTHS: [Option<usize>; 4] = [None, Some(1), None, Some(20)];

/// Writes and reads the counter through random nodes until the load ends.
pub(crate) async fn check_register(simulation: Simulation, region: RegionId) {
    let observed_value = Rc::new(Cell::new(0));
    simulation.spawn_task(write_values(
        simulation.clone(),
        region,
        observed_value.clone(),
    ));
    let mut rng = simulation.fork_rng();
    let mut batch_lengths = BATCH_LENGTHS.into_iter().cycle();
    while simulation.get_run_time() < simulation.plan.get_load_end() {
        simulation.spawn_task(read_value(
            simulation.clone(),
            region,
            observed_value.clone(),
            batch_lengths.next().flatten(),
        ));
        simulation
            .sleep(Duration::from_millis(rng.u64(..MAX_REQUEST_INTERVAL_MS)))
            .await;
    }
}

async fn read_value(
    simulation: Simulation,
    region: RegionId,
    observed_value: Rc<Cell<u64>>,
    batch_length: Option<usize>,
) {
    let minimum = observed_value.get();
    let request = match batch_length {
        None => RegionRequest::ReadState(STATE_KEY.to_owned()),
        Some(length) => RegionRequest::ReadBatch(vec![Read::State(None, STATE_KEY.into()); length]),
    };
    let response = simulation.submit_region_request(simulation.choose_node(), region, request);
    if let Ok(response) = response.await {
        let Some(entry) = find_common_entry(&response) else {
            return simulation
                .record_error(format!("region {region}: a read returned {response:?}"));
        };
        let value = entry.map_or(0, |mut entry| entry.value.get_u64());
        if value < minimum {
            simulation.record_error(format!(
                "region {region}: a read returned {value} after {minimum} was observed"
            ));
        }
        observed_value.set(observed_value.get().max(value));
        simulation.mark_path(FaultPath::ReadVerified);
    }
}

/// Returns `None` unless `response` has at least one result, and all are the same entry.
fn find_common_entry(response: &RegionResponse) -> Option<Option<StateEntry>> {
    match response {
        RegionResponse::State(entry) => Some(entry.clone()),
        RegionResponse::Reads(results) => match results.first()? {
            first @ ReadResult::State(entry) if results.iter().all(|other| other == first) => {
                Some(entry.clone())
            }
            _ => None,
        },
        _ => None,
    }
}

async fn write_values(simulation: Simulation, region: RegionId, observed_value: Rc<Cell<u64>>) {
    let mut rng = simulation.fork_rng();
    let mut expected_version = None;
    for value in
        (1_u64..).take_while(|_| simulation.get_run_time() < simulation.plan.get_load_end())
    {
        let unix_time_ms = (UNIX_ORIGIN + simulation.get_cluster().time).as_millis() as u64;
        let operation = Operation::Put {
            account: None,
            key: STATE_KEY.to_owned(),
            value: value.to_be_bytes().to_vec().into(),
            expected_version,
        };
        let command = Command {
            key: CommandKey::new(unix_time_ms, rng.u128(..)),
            caller: STATE_KEY.into(),
            operations: vec![operation],
        };
        let result = execute_with_retries(&simulation, region, command).await;
        if let Ok(CommandOutcome::Applied { outputs }) = &result
            && let [OperationOutput::Written { version, .. }] = outputs[..]
        {
            expected_version = Some(version);
            observed_value.set(value);
        } else {
            return simulation.record_error(format!(
                "region {region}: the write of {value} returned {result:?}"
            ));
        }
        simulation
            .sleep(Duration::from_millis(rng.u64(..MAX_REQUEST_INTERVAL_MS)))
            .await;
    }
}

async fn execute_with_retries(
    simulation: &Simulation,
    region: RegionId,
    command: Command,
) -> Result<CommandOutcome, CommandError> {
    const RETRY_TIMEOUT: Duration = Duration::from_millis(200);
    loop {
        match send_until_answered(simulation, region, &command, RETRY_TIMEOUT).await {
            Err(
                CommandError::KeyInFuture { .. }
                | CommandError::Unavailable { .. }
                | CommandError::AccountUnresolved { .. },
            ) => {}
            result => return result.map(|reply| reply.outcome),
        }
        simulation
            .sleep(Duration::from_millis(MAX_REQUEST_INTERVAL_MS))
            .await;
    }
}
