//! Checks the retention of idempotency keys beside a client with a wrong clock.
//!
//! Invariant checked: a new key with a correct date is executed, its retry within 10 s gets the
//! original result, and no later retry is executed again.

use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use zinc_flux_cluster::{RegionRequest, RegionResponse};
use zinc_flux_ledger::limits::{MAX_STATE_VALUE_BYTES, MIN_KEY_COUNT, MIN_KEY_RETENTION_MS};
use zinc_flux_ledger::{Command, CommandError, CommandKey, CommandReply, Operation, RegionId};

use crate::node::UNIX_ORIGIN;
use crate::simulation::Simulation;

const STATE_KEY: &str = "keys";
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const READ_INTERVAL: Duration = Duration::from_millis(5);
const CONCURRENT_COMMAND_COUNT: usize = 256;
const RETRY_TIMEOUT: Duration = Duration::from_millis(500);
/// A region that is above its limits has evicted a key of this age.
const LATE_RETRY_DELAY: Duration = Duration::from_secs(16);

type CommandResult = Result<CommandReply, CommandError>;

pub(super) fn create_command(
    simulation: &Simulation,
    ahead: Duration,
    operation: Operation,
) -> Command {
    let unix_time = UNIX_ORIGIN + simulation.get_cluster().time + ahead;
    Command {
        key: CommandKey::new(unix_time.as_millis() as u64, simulation.fork_rng().u128(..)),
        caller: STATE_KEY.into(),
        operations: vec![operation],
    }
}

fn create_put(key: &str, length: usize) -> Operation {
    Operation::Put {
        account: None,
        key: key.to_owned(),
        value: vec![0; length].into(),
        expected_version: None,
    }
}

/// Sends `command` to random nodes until its region answers. As in the clients, an attempt that has
/// exceeded `retry_timeout` can still deliver the result.
pub(super) async fn send_until_answered(
    simulation: &Simulation,
    region: RegionId,
    command: &Command,
    retry_timeout: Duration,
) -> CommandResult {
    const RETRY_DELAY: Duration = Duration::from_millis(80);
    let mut late_attempts = FuturesUnordered::new();
    loop {
        let request = RegionRequest::ExecuteCommands(vec![command.clone()]);
        let response = simulation.submit_region_request(simulation.choose_node(), region, request);
        let mut attempt = Box::pin(response.map(|response| match response {
            Ok(RegionResponse::Commands(mut results)) => Some(results.remove(0)),
            _ => None,
        }));
        match simulation
            .run_with_timeout(retry_timeout, &mut attempt)
            .await
        {
            Some(Some(result)) => return result,
            Some(None) => {}
            None => late_attempts.push(attempt),
        }
        simulation.sleep(RETRY_DELAY).await;
        while let Some(Some(late_result)) = late_attempts.next().now_or_never() {
            if let Some(result) = late_result {
                return result;
            }
        }
    }
}

/// Sends `read_count` reads of the largest value, with keys that are dated `ahead`. Then it sends
/// `MIN_KEY_COUNT` small commands, because a region never evicts that many last keys.
pub(super) async fn send_large_reads(
    simulation: &Simulation,
    region: RegionId,
    ahead: Duration,
    read_count: u32,
) {
    let put = create_command(
        simulation,
        ahead,
        create_put(STATE_KEY, MAX_STATE_VALUE_BYTES),
    );
    drop(send_until_answered(simulation, region, &put, RETRY_TIMEOUT).await);
    let get = Operation::Get {
        account: None,
        key: STATE_KEY.to_owned(),
        expected_version: None,
    };
    for _ in 0..read_count {
        let command = create_command(simulation, ahead, get.clone());
        drop(send_until_answered(simulation, region, &command, RETRY_TIMEOUT).await);
        simulation.sleep(READ_INTERVAL).await;
    }
    for _ in 0..MIN_KEY_COUNT.div_ceil(CONCURRENT_COMMAND_COUNT) {
        let commands = (0..CONCURRENT_COMMAND_COUNT).map(async |_| {
            let command = create_command(simulation, ahead, create_put("filler", 1));
            drop(send_until_answered(simulation, region, &command, RETRY_TIMEOUT).await);
        });
        join_all(commands).await;
    }
}

/// Sends commands with correct dates for `duration`, and retries each twice.
pub(super) async fn check_keys(simulation: &Simulation, region: RegionId, duration: Duration) {
    let probe_count = duration.div_duration_f64(PROBE_INTERVAL) as u32;
    let probes = (0..probe_count).map(async |index| {
        simulation.sleep(PROBE_INTERVAL * index).await;
        if let Err(message) = check_key(simulation, region).await {
            simulation.record_error(format!("region {region}: {message}"));
        }
    });
    join_all(probes).await;
}

async fn check_key(simulation: &Simulation, region: RegionId) -> Result<(), String> {
    let start_time = simulation.get_run_time();
    let command = create_command(simulation, Duration::ZERO, create_put("probe", 1));
    let send_command = || send_until_answered(simulation, region, &command, RETRY_TIMEOUT);
    let reply = (send_command().await).map_err(|error| format!("a new key got: {error}"))?;
    let expected_result = Ok(CommandReply {
        is_duplicate: true,
        ..reply
    });
    let retention = Duration::from_millis(MIN_KEY_RETENTION_MS);
    simulation.sleep_until(start_time + retention).await;
    let result = send_command().await;
    if result != expected_result {
        return Err(format!("a retry after {retention:?} got {result:?}"));
    }
    simulation.sleep_until(start_time + LATE_RETRY_DELAY).await;
    match send_command().await {
        Err(CommandError::KeyExpired { .. }) => Ok(()),
        result if result == expected_result => Ok(()),
        result => Err(format!("a late retry got {result:?}")),
    }
}
