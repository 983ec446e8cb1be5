//! Sends the players' commands through the HTTP client.
//!
//! Invariant: arrivals never wait for replies, and no reply is recorded after this returns.

use std::time::Duration;

use anyhow::bail;
use tokio::task::JoinSet;
use tokio::time::sleep;
use zinc_flux::{CommandKey, Location, Operation};
use zinc_flux_client::{Client, ClientConfig, ClientError, api};
use zinc_flux_workload::history::ReplyOutcome;
use zinc_flux_workload::{Plan, PlayerOptions, PlayerRequest, Players};

use super::progress::RunState;
use crate::clock::{RunClock, get_unix_time};

/// Runs this host's players until every command has a final reply or the drain times out.
pub async fn run_players(
    state: &RunState,
    config: ClientConfig,
    clock: RunClock,
) -> anyhow::Result<()> {
    let Some(settings) = &state.plan.workload.players else {
        return Ok(());
    };
    let attempt_timeout = Duration::from_secs_f64(settings.retry_timeout_ms / 1e3);
    let client = Client::new(ClientConfig {
        command_attempt_timeout: attempt_timeout,
        retry_timeout: state.drain_deadline,
        ..config
    })?;
    let options = PlayerOptions {
        shard_index: state.host_index,
        shard_count: state.host_count,
        unix_origin: get_unix_time() + clock.get_delay(Duration::ZERO) - clock.get_time(),
        retries_on_timeout: false,
    };
    let mut players = Players::new(state.plan.clone(), options);
    let mut requests = JoinSet::new();
    loop {
        while let Some(request) = players.poll_request(clock.get_time()) {
            let command = convert_request(&state.plan, &request)?;
            state.record_observations(request.observation);
            requests.spawn(execute_command(client.clone(), command, attempt_timeout));
        }
        let wake_time = match players.get_next_timeout() {
            None if requests.is_empty() || clock.has_reached(state.drain_deadline) => return Ok(()),
            next_arrival => next_arrival.unwrap_or(state.drain_deadline),
        };
        tokio::select! {
            () = sleep(clock.get_delay(wake_time)) => {}
            Some(result) = requests.join_next() => {
                let (key, outcome) = result??;
                state.record_observations([players.handle_reply(clock.get_time(), key, outcome)]);
            }
        }
    }
}

async fn execute_command(
    client: Client,
    command: api::Command,
    retry_delay: Duration,
) -> anyhow::Result<(CommandKey, ReplyOutcome)> {
    loop {
        let error = match client.execute_command(&command).await {
            Ok(_) => return Ok((command.key, ReplyOutcome::Applied)),
            Err(ClientError::OutcomeUnknown { cause, .. }) => *cause,
            Err(error) => error,
        };
        match error.get_status() {
            Some(409) => return Ok((command.key, ReplyOutcome::Refused)),
            Some(410) => return Ok((command.key, ReplyOutcome::Unknown)),
            // The key is ahead of a leader whose wall clock has stepped back.
            Some(400) => {}
            _ if error == ClientError::QueueFull || error.is_retryable() => {}
            _ => bail!(
                "command {} in region {}: {error}",
                command.key,
                command.region
            ),
        }
        sleep(retry_delay).await;
    }
}

fn convert_request(plan: &Plan, request: &PlayerRequest) -> anyhow::Result<api::Command> {
    let convert_location = |location| match location {
        Location::Cell(cell) => api::Location::Cell(cell),
        Location::Account(account) => api::Location::Account(account.0.into()),
    };
    let operations = request
        .command
        .operations
        .iter()
        .map(|operation| match *operation {
            Operation::Move {
                from,
                to,
                quantity,
                amount,
            } => Ok(api::Operation::Move {
                from: convert_location(from),
                to: convert_location(to),
                quantity: plan.world.quantities[usize::from(quantity.0)].name.clone(),
                amount: amount.into(),
            }),
            Operation::Carry { account, to_region } => Ok(api::Operation::Carry {
                account: account.0.into(),
                to_region: to_region.0,
            }),
            Operation::RequireAccount { account } => Ok(api::Operation::RequireAccount {
                account: account.0.into(),
            }),
            _ => bail!("players do not issue {operation:?}"),
        });
    Ok(api::Command {
        region: request.region.0,
        key: request.command.key,
        operations: operations.collect::<anyhow::Result<_>>()?,
    })
}
