//! The player model: open-loop Poisson commands with retries and duplicates.
//!
//! Invariant: only a player's first region can create the account; every later command requires
//! it. An account therefore exists at most once, which the checker relies on.

mod distribution;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use rustc_hash::FxHashMap;
use zinc_flux_ledger::{
    AccountId, Command, CommandKey, KeySequence, OfferId, Operation, QuantityId, RegionId,
};

use crate::file::{CommandMix, PlayerSettings, QuietGroup};
use crate::history::{
    CommandObservation, Observation, PlayerAction, ReplyObservation, ReplyOutcome, to_microseconds,
};
use crate::key_map::KeyMap;
use crate::offline_accounts::{STATE_KEY, generate_state_value};
use crate::plan::Plan;
use crate::random::{Stream, create_rng, get_log_uniform_amount};
pub(crate) use distribution::find_quiet_group;
use distribution::{Distribution, Position, get_quiet_account};

/// How one driver runs its share of the players.
#[derive(Clone, Copy, Debug)]
pub struct PlayerOptions {
    /// The host whose players this driver runs.
    pub shard_index: u32,
    /// The number of hosts.
    pub shard_count: u32,
    /// The Unix time at run time zero, which dates the keys.
    pub unix_origin: Duration,
    /// Whether unanswered commands are returned again every `retry_timeout_ms`. A driver whose
    /// client retries by itself turns this off.
    pub retries_on_timeout: bool,
}

/// A request for the driver to send.
#[derive(Clone, Debug)]
pub struct PlayerRequest {
    /// The region that executes the command.
    pub region: RegionId,
    /// The command.
    pub command: Command,
    /// What to record before sending; `None` for a retry or a duplicate.
    pub observation: Option<Observation>,
}

/// A command of a player, in a form that needs no allocation.
#[derive(Clone, Copy, Debug)]
pub struct PlayerCommand {
    /// What to record before the first attempt.
    pub observation: CommandObservation,
    requires_account: bool,
    /// The state that the command writes if it may create the account.
    state_bytes: u32,
}

#[derive(Clone)]
struct Player {
    account: AccountId,
    position: Position,
    /// The account's region according to acknowledged commands.
    region: RegionId,
    /// Balances according to acknowledged commands, without what others sent; empty until the account exists.
    balances: Vec<(QuantityId, u64)>,
    /// Whether the latest change of region was a teleport.
    has_teleported: bool,
}

struct PendingCommand {
    command: PlayerCommand,
    /// `None` for an acceptance on behalf of another shard's player.
    player_index: Option<usize>,
    /// The attempts that have been sent and have not got `NotAdmitted`.
    open_attempt_count: u32,
}

/// One shard of a workload's players.
pub struct Players {
    plan: Arc<Plan>,
    settings: Arc<PlayerSettings>,
    quiet_group: Option<QuietGroup>,
    options: PlayerOptions,
    rng: Rng,
    /// Like those of the clients, the keys of each region are consecutive.
    keys: FxHashMap<RegionId, KeySequence>,
    players: Vec<Player>,
    distribution: Distribution,
    /// The indexes of the players whose first command of the launch is still due.
    launch_indexes: Range<usize>,
    next_arrival: Option<Duration>,
    /// The current arrivals per second, and the time at which they change.
    rate: (f64, Duration),
    retry_timeout: Duration,
    pending_commands: KeyMap<PendingCommand>,
    retries: VecDeque<(Duration, CommandKey)>,
    duplicate: Option<(Duration, PlayerCommand)>,
    /// The region, account and action of the acceptances that take the next arrivals.
    acceptances: VecDeque<(RegionId, AccountId, PlayerAction)>,
}

impl Players {
    /// Creates the players of one shard: those of the `[players]` table, if there is one, and then
    /// each quiet group. Some of the returned values may have no players.
    pub fn create_groups(plan: &Arc<Plan>, options: PlayerOptions) -> Vec<Self> {
        let Some(settings) = &plan.workload.players else {
            return Vec::new();
        };
        let is_local = |player: &Player| {
            plan.get_player_host_index(player.region, options.shard_count) == options.shard_index
        };
        let distribution = Distribution::new(plan, settings);
        let players = (0..settings.player_count).map(|index| {
            Player::draw(plan, &distribution, AccountId(index.into()), Duration::ZERO)
        });
        let create_stream = |index| create_rng(plan.workload.run.seed, Stream::Players, index);
        let rng = create_stream(options.shard_index.into());
        let players = players.filter(is_local).collect();
        let mut groups = vec![Self::new(plan, settings.clone(), options, rng, players)];
        for (group_index, group) in settings.quiet_groups.iter().enumerate() {
            let region = plan.grid.get_region_id(group.region);
            let players = (0..group.player_count).map(|index| {
                Player::new(
                    get_quiet_account(group_index, index),
                    Position::default(),
                    region,
                )
            });
            let rng = create_stream(get_quiet_account(group_index, 0).0);
            let settings = derive_quiet_settings(settings, group);
            groups.push(Self {
                quiet_group: Some(group.clone()),
                ..Self::new(
                    plan,
                    settings,
                    options,
                    rng,
                    players.filter(is_local).collect(),
                )
            });
        }
        groups
    }

    fn new(
        plan: &Arc<Plan>,
        settings: PlayerSettings,
        options: PlayerOptions,
        rng: Rng,
        players: Vec<Player>,
    ) -> Self {
        let mut group = Self {
            plan: plan.clone(),
            distribution: Distribution::new(plan, &settings),
            launch_indexes: 0..settings.launch_duration_s.map_or(0, |_| players.len()),
            rate: (0.0, Duration::ZERO),
            retry_timeout: Duration::from_secs_f64(settings.retry_timeout_ms / 1e3),
            settings: Arc::new(settings),
            quiet_group: None,
            options,
            rng,
            players,
            next_arrival: None,
            pending_commands: KeyMap::default(),
            keys: FxHashMap::default(),
            retries: VecDeque::new(),
            acceptances: VecDeque::new(),
            duplicate: None,
        };
        group.next_arrival = group.draw_arrival(Duration::ZERO);
        group
    }

    /// Divides new players into `count` parts that can run independently.
    pub fn split(mut self, count: usize) -> Vec<Self> {
        if count <= 1 {
            return vec![self];
        }
        let parts = (0..count).map(|index| {
            let players = self.players.iter().skip(index).step_by(count).cloned();
            let settings = PlayerSettings::clone(&self.settings);
            Self {
                quiet_group: self.quiet_group.clone(),
                ..Self::new(
                    &self.plan,
                    settings,
                    self.options,
                    self.rng.fork(),
                    players.collect(),
                )
            }
        });
        parts.collect()
    }

    /// Returns the settings of these players. Those of a quiet group are derived from its table.
    pub fn get_settings(&self) -> &PlayerSettings {
        &self.settings
    }

    /// Returns the quiet group of these players, if they are one.
    pub fn get_quiet_group(&self) -> Option<&QuietGroup> {
        self.quiet_group.as_ref()
    }

    /// Returns the number of players.
    pub fn count_players(&self) -> usize {
        self.players.len()
    }

    /// Returns the run time at which [`Self::poll_request`] must be called next.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let next_retry = self.retries.front().map(|&(time, _)| time);
        let duplicate_time = self.duplicate.as_ref().map(|&(time, _)| time);
        (self
            .next_arrival
            .into_iter()
            .chain(next_retry)
            .chain(duplicate_time))
        .min()
    }

    /// Returns the next request that is due at run time `now`.
    pub fn poll_request(&mut self, now: Duration) -> Option<PlayerRequest> {
        let (command, is_new) = self.poll_command(now)?;
        let own_token = self
            .quiet_group
            .as_ref()
            .filter(|group| group.has_own_token);
        Some(PlayerRequest {
            region: command.observation.region,
            command: Command {
                key: command.observation.key,
                caller: own_token.map_or("player", |group| &group.name).to_owned(),
                operations: command.list_operations().collect(),
            },
            observation: is_new.then_some(Observation::Command(command.observation)),
        })
    }

    /// Like [`Self::poll_request`]. Also returns whether the command is new, and neither a retry
    /// nor a duplicate.
    pub fn poll_command(&mut self, now: Duration) -> Option<(PlayerCommand, bool)> {
        if let Some((_, duplicate)) = self.duplicate.take() {
            return Some((duplicate, false));
        }
        let settings = self.settings.clone();
        let retry_time = now + self.retry_timeout;
        while let Some((_, key)) = self.retries.pop_front_if(|(time, _)| *time <= now) {
            if let Some(pending) = self.pending_commands.get_mut(&key) {
                self.retries.push_back((retry_time, key));
                pending.open_attempt_count += 1;
                return Some((pending.command, false));
            }
        }
        let arrival = self.next_arrival.filter(|time| *time <= now)?;
        let launch_index = self.launch_indexes.next();
        self.next_arrival = self.draw_arrival(arrival);
        let mut pending = self.draw_command(&settings, launch_index, arrival, now);
        if self.rng.f64() < settings.duplicate_command_fraction {
            pending.command.observation.is_duplicated = true;
            pending.open_attempt_count += 1;
            self.duplicate = Some((arrival, pending.command));
        }
        let command = pending.command;
        if self.options.retries_on_timeout {
            self.retries
                .push_back((retry_time, command.observation.key));
        }
        self.pending_commands
            .insert(command.observation.key, pending);
        Some((command, true))
    }

    /// Handles a final reply and returns the observation to record. Pass every final reply, also to
    /// retries and duplicates; do not pass timeouts and other errors that a retry can resolve.
    ///
    /// Pass `NotAdmitted` for a request that overload kept from being executed. If all requests of
    /// its command have got that, the command is shed and is not sent again.
    #[must_use]
    pub fn handle_reply(
        &mut self,
        now: Duration,
        key: CommandKey,
        mut outcome: ReplyOutcome,
    ) -> Observation {
        if outcome == ReplyOutcome::NotAdmitted {
            if let Entry::Occupied(mut entry) = self.pending_commands.entry(key) {
                entry.get_mut().open_attempt_count -= 1;
                if entry.get().open_attempt_count == 0 {
                    entry.remove();
                    outcome = ReplyOutcome::Shed;
                }
            }
        } else if let Some(PendingCommand {
            command: PlayerCommand { observation, .. },
            player_index,
            ..
        }) = self.pending_commands.remove(&key)
            && outcome == ReplyOutcome::Applied
        {
            if let Some(index) = player_index {
                self.players[index].apply_action(observation.action);
            }
            if let PlayerAction::Offer {
                partner,
                offer,
                quantity,
                amount,
                price_quantity,
            } = observation.action
            {
                let action = PlayerAction::Accept {
                    partner: observation.account,
                    offer,
                    quantity,
                    amount,
                    price_quantity,
                };
                (self.acceptances).push_back((
                    self.get_player(partner, now).region,
                    partner,
                    action,
                ));
            }
        }
        Observation::Reply(ReplyObservation {
            key,
            time_us: to_microseconds(now),
            outcome,
        })
    }

    fn find_player_index(&self, account: AccountId) -> Option<usize> {
        (self
            .players
            .binary_search_by_key(&account, |player| player.account))
        .ok()
    }

    /// Returns a player of any shard. One of another shard is assumed to be in its assigned region.
    fn get_player(&self, account: AccountId, time: Duration) -> Player {
        match self.find_player_index(account) {
            Some(index) => self.players[index].clone(),
            None => Player::draw(&self.plan, &self.distribution, account, time),
        }
    }

    /// Draws the arrival after `previous`. Those of a launch are evenly spaced, and the later ones
    /// form a Poisson process with a piecewise constant rate.
    fn draw_arrival(&mut self, previous: Duration) -> Option<Duration> {
        if !self.launch_indexes.is_empty() {
            let fraction = self.launch_indexes.start as f64 / self.launch_indexes.end as f64;
            return Some(Duration::from_secs_f64(
                self.settings.launch_duration_s? * fraction,
            ));
        }
        let mut time = previous;
        loop {
            if time >= self.rate.1 {
                self.rate = self.find_rate(time)?;
            }
            let (rate, rate_end) = self.rate;
            match Duration::try_from_secs_f64(-(1.0 - self.rng.f64()).ln() / rate) {
                Ok(gap) if gap < rate_end - time => return Some(time + gap),
                _ => time = rate_end,
            }
        }
    }

    /// Returns the arrivals per second at `time` and their next change, or `None` after the load.
    fn find_rate(&self, time: Duration) -> Option<(f64, Duration)> {
        let mut rate = self.players.len() as f64 * self.settings.commands_per_player_per_s;
        let mut rate_end = Some(self.plan.get_load_end()).filter(|&end| time < end)?;
        for burst in &self.settings.bursts {
            let start = self.plan.to_run_time(burst.at_s);
            let end = self.plan.to_run_time(burst.at_s + burst.duration_s);
            if time < start {
                rate_end = rate_end.min(start);
            } else if time < end {
                rate *= burst.rate_multiplier;
                rate_end = rate_end.min(end);
            }
        }
        Some((rate, rate_end))
    }

    fn draw_command(
        &mut self,
        settings: &PlayerSettings,
        launch_index: Option<usize>,
        arrival: Duration,
        now: Duration,
    ) -> PendingCommand {
        let mut rng = self.rng.fork();
        let (region, account, action, player_index) = match self.acceptances.pop_front() {
            Some((region, account, action)) => {
                (region, account, action, self.find_player_index(account))
            }
            None => {
                let index = launch_index.unwrap_or_else(|| rng.usize(..self.players.len()));
                let player = &self.players[index];
                let action = (self.draw_remote_action(settings, player, arrival, &mut rng))
                    .unwrap_or_else(|| self.draw_move(settings, player, &mut rng));
                (player.region, player.account, action, Some(index))
            }
        };
        let unix_time_ms = (self.options.unix_origin + now).as_millis() as u64;
        let keys = self.keys.entry(region).or_default();
        let command = PlayerCommand {
            observation: CommandObservation {
                key: keys.generate_key(unix_time_ms, || rng.u128(..)),
                region,
                account,
                scheduled_us: to_microseconds(arrival),
                action,
                is_duplicated: false,
            },
            requires_account: player_index
                .is_none_or(|index| !self.players[index].balances.is_empty()),
            state_bytes: settings.state_bytes,
        };
        PendingCommand {
            command,
            player_index,
            open_attempt_count: 1,
        }
    }

    /// A player outside the assigned region returns with the next command, which preserves the
    /// distribution over regions. Departures are rarer by as much, which preserves the mix.
    /// The same holds for offers and their acceptances.
    fn draw_remote_action(
        &self,
        settings: &PlayerSettings,
        player: &Player,
        time: Duration,
        rng: &mut Rng,
    ) -> Option<PlayerAction> {
        let mix = settings.command_mix;
        let paired_weight = mix.carry + mix.teleport + mix.trade;
        if player.balances.is_empty() || paired_weight + mix.transfer == 0.0 {
            return None;
        }
        let assigned_region = (self.distribution).find_region(&self.plan, player.position, time);
        let neighbors = (self.plan.neighbors[player.region.0 as usize].iter()).copied();
        if player.region != assigned_region && player.has_teleported {
            let destination = assigned_region;
            return Some(PlayerAction::Teleport { destination });
        }
        if player.region != assigned_region && mix.carry > 0.0 {
            let destination = neighbors
                .min_by_key(|&neighbor| self.plan.grid.get_distance(neighbor, assigned_region))?;
            return Some(PlayerAction::Carry { destination });
        }
        let position = rng.f64() * (2.0 * mix.sum_weights() - paired_weight);
        if position < mix.carry {
            let destination = rng.choice(neighbors)?;
            Some(PlayerAction::Carry { destination })
        } else if position < mix.carry + mix.teleport {
            let destination = RegionId(rng.u32(..self.plan.world.regions.len() as u32));
            (destination != player.region).then_some(PlayerAction::Teleport { destination })
        } else if position < paired_weight + 2.0 * mix.transfer {
            let is_offer = position < paired_weight;
            let offline_count = settings.offline_account_count * u32::from(!is_offer);
            let partner = AccountId(rng.u32(..settings.player_count + offline_count).into());
            player.draw_exchange(&self.get_player(partner, time), is_offer, rng)
        } else {
            None
        }
    }

    /// Draws a deposit of a held quantity, or a mine. A player who holds nothing mines.
    fn draw_move(&self, settings: &PlayerSettings, player: &Player, rng: &mut Rng) -> PlayerAction {
        let cell = if rng.f64() < settings.contended_command_fraction.unwrap_or(0.0) {
            rng.u32(..settings.contended_cell_count_per_region.unwrap_or(1).max(1))
        } else {
            rng.u32(..self.plan.workload.world.cells_per_region)
        };
        let quantile = rng.f64();
        let get_amount = |quantity: QuantityId| {
            get_log_uniform_amount(
                self.plan
                    .get_quantity_group(quantity.0.into())
                    .transfer_amount_range,
                quantile,
            )
        };
        let mix = settings.command_mix;

        if rng.f64() * (mix.mine + mix.deposit) < mix.deposit
            && let Some((quantity, balance)) = player.choose_balance(rng)
        {
            return PlayerAction::Deposit {
                cell,
                quantity,
                amount: get_amount(quantity).min(balance),
            };
        }
        let quantity = match self.plan.active_quantities.as_slice() {
            [] => QuantityId(0),
            quantities => quantities[usize::from(rng.u16(..quantities.len() as u16))],
        };
        PlayerAction::Mine {
            cell,
            quantity,
            amount: get_amount(quantity),
        }
    }
}

fn derive_quiet_settings(settings: &PlayerSettings, group: &QuietGroup) -> PlayerSettings {
    PlayerSettings {
        player_count: group.player_count,
        commands_per_player_per_s: group.commands_per_player_per_s,
        command_mix: CommandMix {
            mine: 0.6,
            deposit: 0.4,
            ..CommandMix::default()
        },
        bursts: Vec::new(),
        client_count: None,
        sends_through_followers: false,
        launch_duration_s: None,
        ..settings.clone()
    }
}

impl Player {
    fn new(account: AccountId, position: Position, region: RegionId) -> Self {
        Self {
            account,
            position,
            region,
            balances: Vec::new(),
            has_teleported: false,
        }
    }

    /// Returns the player of `account` in the region that is assigned at run time `time`.
    fn draw(plan: &Plan, distribution: &Distribution, account: AccountId, time: Duration) -> Self {
        let position = Position::draw(plan, account);
        Self::new(
            account,
            position,
            distribution.find_region(plan, position, time),
        )
    }

    fn choose_balance(&self, rng: &mut Rng) -> Option<(QuantityId, u64)> {
        let held_balances = self.balances.iter().filter(|(_, balance)| *balance > 0);
        held_balances.max_by_key(|_| rng.u32(..)).copied()
    }

    /// Draws an offer or a transfer of up to half of a balance.
    fn draw_exchange(&self, other: &Self, is_offer: bool, rng: &mut Rng) -> Option<PlayerAction> {
        let partner = Some(other.account).filter(|&partner| partner != self.account)?;
        let (quantity, balance) = self.choose_balance(rng)?;
        let amount = rng.u64(1..=balance.div_ceil(2));
        if !is_offer {
            return Some(PlayerAction::Transfer {
                partner,
                quantity,
                amount,
            });
        }
        let price_quantity = other.choose_balance(rng).map_or(quantity, |held| held.0);
        Some(PlayerAction::Offer {
            partner,
            offer: OfferId(rng.u64(..)),
            quantity,
            amount,
            price_quantity,
        })
    }

    fn apply_action(&mut self, action: PlayerAction) {
        let (quantity, change) = match action {
            PlayerAction::Mine {
                quantity, amount, ..
            } => (quantity, amount as i64),
            PlayerAction::Deposit {
                quantity, amount, ..
            }
            | PlayerAction::Transfer {
                quantity, amount, ..
            }
            | PlayerAction::Offer {
                quantity, amount, ..
            } => (quantity, -(amount as i64)),
            PlayerAction::Accept { price_quantity, .. } => (price_quantity, -1),
            PlayerAction::Carry { destination } | PlayerAction::Teleport { destination } => {
                self.has_teleported = matches!(action, PlayerAction::Teleport { .. });
                self.region = destination;
                return;
            }
        };
        match self
            .balances
            .iter_mut()
            .find(|(held_quantity, _)| *held_quantity == quantity)
        {
            Some((_, balance)) => *balance = balance.saturating_add_signed(change),
            None => self.balances.push((quantity, change.max(0) as u64)),
        }
    }
}

impl PlayerCommand {
    /// Returns the steps of the command.
    pub fn list_operations(&self) -> impl Iterator<Item = Operation> + use<> {
        let CommandObservation {
            account, action, ..
        } = self.observation;
        let requirement = (self.requires_account).then_some(Operation::RequireAccount { account });
        let put = (!self.requires_account && self.state_bytes > 0).then(|| Operation::Put {
            account: Some(account),
            key: STATE_KEY.to_owned(),
            value: generate_state_value(account, self.state_bytes).into(),
            expected_version: None,
        });
        (requirement.into_iter())
            .chain([action.build_operation(account)])
            .chain(put)
    }
}
