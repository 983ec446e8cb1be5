//! Sends the players' commands through the client library.
//!
//! Invariant: a command's latency counts from its arrival, which never depends on a reply, and no
//! reply is recorded after this returns.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::task::{JoinSet, yield_now};
use tokio::time::sleep;
use zinc_flux::{AssetSelection, Location, Operation, QuantityId};
use zinc_flux_client::{Client, ClientConfig, api};
use zinc_flux_workload::history::{ReplyOutcome, to_microseconds};
use zinc_flux_workload::{Observation, Plan, PlayerOptions, PlayerRequest, Players};

use super::progress::RunState;
use super::submission::{classify_reply, submit_command};
use crate::clock::{RunClock, get_unix_time};

/// The rate that one task, and so one thread, can generate and send with time to spare.
const MAX_TASK_COMMANDS_PER_S: f64 = 150_000.0;
/// A task that lags sends this many commands before it reads replies again.
const MAX_BURST_COMMAND_COUNT: usize = 256;
const CHECKER_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The players of one host, or one of its quiet groups.
pub struct HostPlayers {
    players: Players,
    client_count: usize,
    /// The number of threads that the players' highest rate needs.
    pub thread_count: usize,
}

impl HostPlayers {
    /// Returns the groups that have players on this host.
    pub fn create_groups(state: &RunState, clock: RunClock) -> Vec<Self> {
        let options = PlayerOptions {
            shard_index: state.host_index,
            shard_count: state.host_count,
            unix_origin: get_unix_time() + clock.get_delay(Duration::ZERO) - clock.get_time(),
            retries_on_timeout: false,
        };
        let groups = Players::create_groups(&state.plan, options).into_iter();
        (groups
            .filter(|players| players.count_players() > 0)
            .map(Self::new))
        .collect()
    }

    fn new(players: Players) -> Self {
        let (settings, player_count) = (players.get_settings(), players.count_players() as f64);
        let share = player_count / f64::from(settings.player_count);
        let client_count = (settings.client_count).map_or(1.0, |count| f64::from(count) * share);
        let multipliers = settings.bursts.iter().map(|burst| burst.rate_multiplier);
        let burst_rate = settings.commands_per_player_per_s * multipliers.fold(1.0, f64::max);
        let launch_rate = (settings.launch_duration_s).map_or(0.0, f64::recip);
        let max_rate = player_count * burst_rate.max(launch_rate);
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            players,
            client_count: (client_count.round() as usize).max(1),
            thread_count: ((max_rate / MAX_TASK_COMMANDS_PER_S).ceil() as usize)
                .clamp(1, core_count),
        }
    }

    pub fn is_quiet(&self) -> bool {
        self.players.get_quiet_group().is_some()
    }

    /// Adapts `config`, whose `urls` are indexed by node, and creates the group's token.
    async fn prepare_config(
        &self,
        state: &RunState,
        mut config: ClientConfig,
    ) -> anyhow::Result<ClientConfig> {
        if let Some(group) = (self.players.get_quiet_group()).filter(|group| group.has_own_token) {
            let (client, scopes) = (
                Client::new(config.clone())?,
                [api::Scope::Read, api::Scope::Command],
            );
            config.token =
                (client.create_token(&group.name, &scopes).await).with_context(|| {
                    format!("cannot create the token of quiet group {:?}", group.name)
                })?;
        }
        let settings = self.players.get_settings();
        if settings.sends_through_followers
            && let Some(region) = state.plan.find_crowded_region()
        {
            (config.urls).remove(state.plan.get_initial_leader(region) as usize);
            config.routes_to_leaders = false;
        }
        config.command_attempt_timeout = Duration::from_secs_f64(settings.retry_timeout_ms / 1e3);
        config.retry_timeout = state.drain_deadline;
        Ok(config)
    }

    /// Runs until every command has a final reply or the drain times out.
    pub async fn run_clients(
        self,
        state: &Arc<RunState>,
        config: ClientConfig,
        clock: RunClock,
    ) -> anyhow::Result<()> {
        let config = self.prepare_config(state, config).await?;
        let tasks_per_client = self.thread_count.div_ceil(self.client_count);
        let mut parts = self
            .players
            .split(self.client_count * tasks_per_client)
            .into_iter();
        let mut tasks = JoinSet::new();
        for _ in 0..self.client_count {
            let client = Client::new(config.clone())?;
            for players in parts.by_ref().take(tasks_per_client) {
                let task = PlayerTask {
                    state: state.clone(),
                    client: client.clone(),
                    clock,
                    retry_delay: config.command_attempt_timeout,
                };
                tasks.spawn(task.run_players(players));
            }
        }
        tasks.join_all().await.into_iter().collect()
    }
}

struct PlayerTask {
    state: Arc<RunState>,
    client: Client,
    clock: RunClock,
    retry_delay: Duration,
}

impl PlayerTask {
    async fn run_players(self, mut players: Players) -> anyhow::Result<()> {
        let (state, clock) = (&self.state, self.clock);
        let submit = async |command: api::Command| {
            let reply = submit_command(&self.client, &command, self.retry_delay, true).await?;
            anyhow::Ok((command.key, classify_reply(&reply)))
        };
        let mut requests = FuturesUnordered::new();
        let mut observations = Vec::new();
        // The allocation of the last request that ended at once, as a shed one does.
        let mut spare_request = None;
        while !clock.has_reached(state.drain_deadline) {
            let now = clock.get_time();
            let delay = now.saturating_sub(players.get_next_timeout().unwrap_or(now));
            (state.max_generator_delay_us).fetch_max(to_microseconds(delay), Ordering::Relaxed);
            let must_wait = players.get_quiet_group().is_none()
                && state.is_checker_behind.load(Ordering::Relaxed);
            let max_count = if must_wait {
                0
            } else {
                MAX_BURST_COMMAND_COUNT
            };
            for _ in 0..max_count {
                let Some(player_request) = players.poll_request(now) else {
                    break;
                };
                let command = convert_request(&state.plan, &player_request)?;
                let mut request = match spare_request.take() {
                    Some(mut request) => {
                        Pin::set(&mut request, submit(command));
                        request
                    }
                    None => Box::pin(submit(command)),
                };
                // A pending request registers its waker when `requests` first polls it.
                let Some((key, outcome)) = request.as_mut().now_or_never().transpose()? else {
                    requests.push(request);
                    observations.extend(player_request.observation);
                    continue;
                };
                spare_request = Some(request);
                match (
                    player_request.observation,
                    players.handle_reply(clock.get_time(), key, outcome),
                ) {
                    (Some(Observation::Command(command)), Observation::Reply(reply))
                        if reply.outcome == ReplyOutcome::Shed =>
                    {
                        observations.push(Observation::Shed(command));
                    }
                    (command, reply) => observations.extend(command.into_iter().chain([reply])),
                }
            }
            state.record_observations(observations.drain(..));
            let wake_time = match players.get_next_timeout() {
                None if requests.is_empty() => break,
                _ if must_wait => now + CHECKER_POLL_INTERVAL,
                next_arrival => next_arrival.unwrap_or(state.drain_deadline),
            };
            let mut next_result = if wake_time <= now {
                // The client's tasks may be waiting for this thread.
                yield_now().await;
                requests.next().now_or_never().flatten()
            } else {
                tokio::select! {
                    biased;
                    Some(result) = requests.next() => Some(result),
                    () = sleep(clock.get_delay(wake_time)) => None,
                }
            };
            while let Some(result) = next_result {
                let (key, outcome) = result?;
                observations.push(players.handle_reply(clock.get_time(), key, outcome));
                next_result = requests.next().now_or_never().flatten();
            }
        }
        state.record_observations(observations);
        let unsent_time = players.get_next_timeout();
        ensure!(
            unsent_time.is_none(),
            "the drain timed out before the commands after run time {:.1?} were sent",
            unsent_time.unwrap_or_default()
        );
        Ok(())
    }
}

fn convert_request(plan: &Plan, request: &PlayerRequest) -> anyhow::Result<api::Command> {
    let convert_location = |location| match location {
        Location::Cell(cell) => api::Location::Cell(cell),
        Location::Account(account) => api::Location::Account(account.0.into()),
    };
    let convert_amounts = |assets: &AssetSelection| {
        let get_name =
            |quantity: QuantityId| plan.world.quantities[usize::from(quantity.0)].name.clone();
        api::Amounts(
            assets
                .amounts
                .iter()
                .map(|(&quantity, &amount)| (get_name(quantity), amount.into()))
                .collect(),
        )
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
            Operation::Transfer {
                account,
                to_account,
                ref assets,
            } => Ok(api::Operation::Transfer {
                account: account.0.into(),
                to_account: to_account.0.into(),
                amounts: convert_amounts(assets),
                entries: Vec::new(),
            }),
            Operation::Offer {
                account,
                offer,
                to_account,
                ref terms,
            } => Ok(api::Operation::Offer {
                account: account.0.into(),
                offer: offer.0.into(),
                to_account: to_account.0.into(),
                give: convert_amounts(&terms.give),
                take: convert_amounts(&terms.take),
                give_entries: Vec::new(),
                take_entries: Vec::new(),
                timeout_s: terms.timeout_s,
            }),
            Operation::AcceptOffer {
                account,
                from_account,
                offer,
                ref terms,
            } => Ok(api::Operation::AcceptOffer {
                give: Some(convert_amounts(&AssetSelection {
                    amounts: terms.give.amounts.clone(),
                    ..Default::default()
                })),
                take: Some(convert_amounts(&terms.take)),
                give_entries: Default::default(),
                take_entries: Vec::new(),
                account: account.0.into(),
                from_account: from_account.0.into(),
                offer: offer.0.into(),
            }),
            _ => bail!("players do not issue {operation:?}"),
        });
    Ok(api::Command {
        region: request.region.0,
        key: request.command.key,
        operations: operations.collect::<anyhow::Result<_>>()?,
    })
}
