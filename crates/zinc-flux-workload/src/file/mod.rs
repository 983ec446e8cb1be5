//! The workload file format.
//!
//! Invariant: a [`Workload`] that passed [`Workload::validate`] can be planned and run without a
//! panic, so the other modules do not repeat its range checks.

mod deployment;
mod fault;
mod overrides;
mod validation;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::CheckpointMode;

pub use deployment::{Deployment, InitialPlacement, Pin};
pub use fault::{Fault, FaultKind, FaultTarget, NetworkDegradation};
pub use overrides::apply_override;

/// Axial coordinates of a region: `[column, row]`.
pub type Coordinates = [u32; 2];

/// Why a workload was rejected.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    /// The text is not TOML, or a key is unknown, missing or of the wrong type.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// An override is not a `key=value` assignment to a reachable key.
    #[error("override {assignment:?}: {reason}")]
    Override {
        /// The override as given.
        assignment: String,
        /// Why it cannot be applied.
        reason: String,
    },
    /// A value is outside its range or contradicts another value.
    #[error("{key} = {value}: must be {requirement}")]
    Value {
        /// Dotted path of the key.
        key: String,
        /// The rejected value.
        value: String,
        /// The condition that the value violates.
        requirement: String,
    },
    /// The world exceeds a limit of the runtime.
    #[error(transparent)]
    World(#[from] zinc_flux_ledger::world::WorldError),
}

/// A complete workload: deployment, world, load, faults and expected results.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Label copied to the report.
    pub name: String,
    /// Seed and phase durations.
    pub run: RunSettings,
    /// Nodes and failure domains.
    pub deployment: Deployment,
    /// Region graph and region size.
    pub world: WorldSettings,
    /// Tick rates and clock errors.
    pub ticks: TickSettings,
    /// Distribution of transfers over links.
    pub border_activity: BorderActivity,
    /// Escrow bounds.
    pub escrow: EscrowSettings,
    /// Quantities; each table is an independent checkpoint group.
    pub quantities: Vec<QuantityGroup>,
    /// Areas with their own tick rate; the first cluster that covers a region applies.
    #[serde(default)]
    pub hot_clusters: Vec<HotCluster>,
    /// Command load.
    pub players: Option<PlayerSettings>,
    /// Faults, in any order; they may overlap.
    #[serde(default)]
    pub faults: Vec<Fault>,
    /// Conditions for exit code 0.
    #[serde(default)]
    pub expected: Expected,
}

impl Workload {
    /// Parses `text`, applies `overrides` (`table.key=value`) and validates the result.
    pub fn parse(text: &str, overrides: &[String]) -> Result<Self, WorkloadError> {
        let workload: Self = if overrides.is_empty() {
            // Deserializing from text keeps line numbers in error messages.
            toml::from_str(text)?
        } else {
            let mut document = toml::Value::Table(toml::from_str(text)?);
            for assignment in overrides {
                apply_override(&mut document, assignment)?;
            }
            document.try_into()?
        };
        workload.validate()?;
        Ok(workload)
    }
}

/// The `[run]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RunSettings {
    /// Seed of every random choice.
    pub seed: u64,
    /// Load before the measurement starts.
    pub warmup_s: f64,
    /// Measured load.
    pub duration_s: f64,
    /// Longest wait for escrow to reach zero after the load stops.
    pub drain_timeout_s: f64,
    /// Time between audits.
    pub audit_interval_s: f64,
    /// Label copied to the report.
    pub scale: Option<String>,
}

/// The `[world]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorldSettings {
    /// Shape of the region graph.
    pub topology: Topology,
    /// Regions per row.
    pub column_count: u32,
    /// Number of rows.
    pub row_count: u32,
    /// Cells in each region.
    pub cells_per_region: u32,
    /// Cell pairs in each border.
    pub cells_per_border: u32,
    /// Fraction of the (cell, quantity) pairs that interior fluxes change in each tick.
    pub interior_change_fraction: f64,
    /// Cross-check of `column_count * row_count`.
    pub region_count: Option<u32>,
    /// Cross-check of three borders per region.
    pub border_count: Option<u32>,
}

/// Shape of the region graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Topology {
    /// Six neighbors per region; both axes wrap.
    HexagonalTorus,
}

/// The `[ticks]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TickSettings {
    /// Tick rate outside hot clusters and slow rows.
    pub default_hz: f64,
    /// Tick rate in `slow_rows`.
    pub slow_hz: f64,
    /// Rows that tick at `slow_hz`.
    pub slow_rows: Vec<u32>,
    /// Phase of the nodes' frame loops.
    pub phase: FramePhase,
    /// Maximum magnitude of a node's clock drift.
    pub clock_drift_ppm: f64,
    /// Maximum magnitude of a node's wall clock offset.
    pub clock_offset_ms: f64,
}

/// Phase of the nodes' frame loops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FramePhase {
    /// All nodes start their frames together.
    Aligned,
    /// Each node has its own phase.
    Random,
}

/// The `[border_activity]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BorderActivity {
    /// Activity tiers; their `link_fraction` values sum to 1.
    pub tiers: Vec<ActivityTier>,
    /// Informational; the report states the calculated value.
    pub nominal_transfers_per_s: Option<f64>,
}

/// A share of the links and the activity of their lanes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ActivityTier {
    /// Fraction of the links of each sender tick rate.
    pub link_fraction: f64,
    /// Probability that a lane emits a transfer in a tick.
    pub active_fraction: f64,
}

/// The `[escrow]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EscrowSettings {
    /// A link's bound, in seconds of its expected outflow.
    pub bound_s: f64,
}

/// One `[[quantities]]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuantityGroup {
    /// Quantity name; a group of several quantities appends `_0`, `_1` and so on.
    pub name: String,
    /// Number of quantities in the group.
    pub quantity_count: u16,
    /// Inclusive range of the uniform initial cell values.
    pub initial_cell_range: [u64; 2],
    /// Inclusive range of the log-uniform amounts.
    pub transfer_amount_range: [u64; 2],
    /// Fraction of the cells that get a deferred source or sink in each tick.
    #[serde(default)]
    pub source_fraction: f64,
    /// Whether the sources and sinks of `source_fraction` are rewindable instead.
    #[serde(default)]
    pub has_rewindable_sources: bool,
    /// The checkpoint mode of each quantity.
    #[serde(default)]
    pub checkpoint_mode: CheckpointMode,
    /// The physics that replaces the random fluxes in regions that tick faster than `default_hz`.
    pub flow: Option<Flow>,
}

/// How a quantity moves in a fast region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Flow {
    /// Between all neighboring cells. Its transfers stay random.
    Diffusion,
    /// East from every cell, and out through the east edge.
    Wind,
    /// Along meandering rows, and out through the east edge.
    River,
}

impl QuantityGroup {
    /// Returns whether the load moves these quantities: `initial_cell_range` is not `[0, 0]`.
    pub fn is_active(&self) -> bool {
        self.initial_cell_range != [0, 0]
    }
}

/// One `[[hot_clusters]]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HotCluster {
    /// Tick rate of the covered regions.
    pub tick_hz: f64,
    /// Fraction of the players that follow this cluster.
    pub player_fraction: f64,
    /// Positions in ascending `at_s` order; the first also applies before its `at_s`.
    pub waypoints: Vec<Waypoint>,
}

/// The position of a hot cluster from `at_s` until the next waypoint.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Waypoint {
    /// Seconds after the end of warm-up.
    pub at_s: f64,
    /// Central region.
    pub center: Coordinates,
    /// Hexagonal distance of the outermost covered regions.
    pub radius: u32,
}

/// The `[players]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlayerSettings {
    /// Number of players; each owns one account.
    pub player_count: u32,
    /// Further accounts, which exist from the start and receive payments.
    #[serde(default)]
    pub offline_account_count: u32,
    /// The incompressible state of every account.
    #[serde(default)]
    pub state_bytes: u32,
    /// Mean rate of each player's Poisson arrivals.
    pub commands_per_player_per_s: f64,
    /// Exponent of the distribution of players over a cluster's regions by distance rank.
    pub region_zipf_exponent: f64,
    /// Relative frequency of the command types.
    pub command_mix: CommandMix,
    /// Time without a definite reply after which a command is sent again.
    pub retry_timeout_ms: f64,
    /// Fraction of the commands that are sent twice.
    pub duplicate_command_fraction: f64,
    /// Number of cells per region that contended commands target.
    pub contended_cell_count_per_region: Option<u32>,
    /// Fraction of the commands that target a contended cell.
    pub contended_command_fraction: Option<f64>,
    /// Intervals with a different arrival rate.
    #[serde(default)]
    pub bursts: Vec<Burst>,
    /// Number of independent clients, each with its own connections; by default one per host.
    pub client_count: Option<u32>,
    /// Whether clients use TLS on the loopback interface too; by default if `client_count` is set.
    pub tls: Option<bool>,
    /// Whether clients send to nodes other than the crowded region's first leader, which forward.
    #[serde(default)]
    pub sends_through_followers: bool,
    /// The time from the start of the run in which every player sends a first command.
    pub launch_duration_s: Option<f64>,
    /// Further players, whom the bursts do not affect.
    #[serde(default)]
    pub quiet_groups: Vec<QuietGroup>,
}

/// One `[[players.quiet_groups]]` table: players with their own client, who mine and deposit in
/// one region at a constant rate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuietGroup {
    /// Label copied to the report, and the name of the group's token.
    pub name: String,
    /// The region of the players.
    pub region: Coordinates,
    /// Number of players; each owns one account.
    pub player_count: u32,
    /// Mean rate of each player's Poisson arrivals.
    pub commands_per_player_per_s: f64,
    /// Whether the group has a token of its own instead of that of the other players.
    #[serde(default)]
    pub has_own_token: bool,
}

impl PlayerSettings {
    /// Returns whether clients use TLS on every address.
    pub fn uses_tls(&self) -> bool {
        self.tls.unwrap_or(self.client_count.is_some())
    }
}

/// Relative frequency of the command types.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CommandMix {
    /// Cell to account.
    pub mine: f64,
    /// Account to cell.
    pub deposit: f64,
    /// Account to a neighboring region.
    pub carry: f64,
    /// Account to the account of any player.
    pub transfer: f64,
    /// An offer to any player, or its acceptance.
    pub trade: f64,
    /// Account to any region.
    pub teleport: f64,
}

impl CommandMix {
    pub(crate) fn sum_weights(self) -> f64 {
        self.mine + self.deposit + self.carry + self.transfer + self.trade + self.teleport
    }
}

/// An interval with a different command arrival rate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    /// Seconds after the end of warm-up.
    pub at_s: f64,
    /// Length of the interval.
    pub duration_s: f64,
    /// Factor on the arrival rate; overlapping bursts multiply.
    pub rate_multiplier: f64,
}

/// The `[expected]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Expected {
    /// Interval, in seconds after warm-up, that the performance fields cover.
    pub fault_free_window_s: Option<[f64; 2]>,
    /// Lower limit of the report's `throttled_link_count`.
    pub minimum_throttled_link_count: Option<u64>,
    /// Upper limit of `max_region_pause_ms` for every `machine_loss` fault.
    pub maximum_pause_after_machine_loss_ms: Option<f64>,
    /// Exact values of correctness fields, by field name.
    #[serde(flatten)]
    pub correctness: std::collections::BTreeMap<String, u64>,
}
