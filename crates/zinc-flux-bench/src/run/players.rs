//! Divides the players of a host among clients and tasks.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::task::JoinSet;
use zinc_flux_client::{Client, ClientConfig, api};
use zinc_flux_workload::{PlayerOptions, Players};

use super::player_task::PlayerTask;
use super::progress::RunState;
use crate::clock::{RunClock, get_unix_time};

/// The rate that one task, and so one thread, can generate and send with time to spare.
const MAX_TASK_COMMANDS_PER_S: f64 = 250_000.0;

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
        let multipliers = settings.bursts.iter().map(|burst| burst.rate_multiplier);
        let burst_rate = settings.commands_per_player_per_s * multipliers.fold(1.0, f64::max);
        let launch_rate = (settings.launch_duration_s).map_or(0.0, f64::recip);
        let max_rate = player_count * burst_rate.max(launch_rate);
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let task_count = (max_rate / MAX_TASK_COMMANDS_PER_S).ceil();
        let client_count =
            (settings.client_count).map_or(task_count, |count| f64::from(count) * share);
        Self {
            players,
            client_count: (client_count.round() as usize).max(1),
            thread_count: (task_count as usize).clamp(1, core_count),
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
            let leader = match state.plan.workload.deployment.storage_node_count {
                None => state.plan.get_initial_leader(region),
                Some(_) => {
                    let regions = Client::new(config.clone())?.list_regions().await?;
                    regions[region.0 as usize].group.target_replicas[0]
                }
            };
            (config.urls).remove(leader as usize);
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
                let retry_delay = config.command_attempt_timeout;
                let task = PlayerTask::new(state.clone(), clock, players, &client, retry_delay);
                tasks.spawn(task.run_players());
            }
        }
        tasks.join_all().await.into_iter().collect()
    }
}
