//! What operators and the directory see of one region.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::world::RegionSet;
use zinc_flux_ledger::{
    AccountId, FrequentCheckpoint, HistoryBacklog, QuantityId, Refusal, RegionId, RegionPhase,
    TickRate, WakeState,
};

use super::HostId;

/// A region is fast if its tick period is at most this.
pub(crate) const MAX_FAST_TICK_PERIOD: Duration = Duration::from_millis(100);

/// One replica's view of its region. It may lag, and it is small while the region is healthy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RegionStatus {
    /// Whether the reporting replica acts as the leader.
    pub is_leader: bool,
    /// The number of the latest committed tick.
    pub tick: u64,
    /// The committed tick rate.
    pub tick_rate: TickRate,
    /// The committed wake rates and level, if the region has wake rates.
    pub wake_state: Option<Box<WakeState>>,
    /// The smoothed duration of one tick on the leader.
    pub tick_cost: Duration,
    /// The number of quantities in the region's registry.
    pub quantity_count: u16,
    /// The directory's revision of the region's checkpoint modes, or `None` after a restore.
    pub checkpoint_mode_revision: Option<u64>,
    /// What the leader has checkpointed in most of its recent ticks.
    pub frequent_checkpoints: Vec<FrequentCheckpoint>,
    /// The number of cells.
    pub cell_count: u32,
    /// The sequence number of the latest committed command.
    pub command_count: u64,
    /// The number of resident accounts.
    pub account_count: u32,
    /// What the region retains for the archive.
    pub history: HistoryBacklog,
    /// Whether the region retains commands on disk for the readers of its feed.
    pub has_feed_overflow: bool,
    /// The highest ratio of escrow to its bound, over all outbound links and quantities.
    pub escrow_fraction: f32,
    /// Whether repeated physics failures have paused the region's ticks.
    pub is_paused: bool,
    /// Only an active region is expected to tick.
    pub phase: RegionPhase,
    /// Whether a restore has discarded a part of the region's history.
    pub has_discarded_history: bool,
    /// The topology version of the latest step that the region has executed.
    pub step_version: u64,
    /// The index of that step within its change.
    pub step_index: u32,
    /// The removed regions that this one has inherited. A report omits those that its view has as removed.
    pub inherited_regions: RegionSet,
    /// The borders that are throttled, halted or blocked.
    pub degraded_links: Vec<DegradedLink>,
    /// Some accounts for which the region has held a transfer, a price or a refund for seconds.
    pub undeliverable_accounts: Vec<AccountId>,
    /// Some regions that refuse this one's deliveries or do not answer.
    pub blocked_receivers: Vec<RegionId>,
    /// Present while commands arrive faster than the leader executes them.
    pub command_overload: Option<Box<CommandOverload>>,
    /// The remote host that holds the region's lease.
    pub host: Option<HostId>,
    /// The remote hosts that have recently crashed in a row while they ran the region.
    pub host_crash_count: u32,
    /// Whether the leader has a session with a remote host that offers the region, ready or not.
    pub has_host_offer: bool,
}

/// The commands that have waited at a region's leader during the last second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandOverload {
    /// Their mean time from arrival to execution.
    pub queueing_delay: Duration,
    /// The callers that caused the most work, in descending order, each with its commands per second.
    pub heaviest_callers: Vec<(String, u32)>,
}

/// A border whose transfers are limited or stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DegradedLink {
    /// The region on the other side.
    pub peer: RegionId,
    /// The quantities whose escrow bound refused outflow in the latest tick.
    pub throttled_quantities: Vec<QuantityId>,
    /// Whether the border is halted, which only a salvage ends.
    pub is_halted: bool,
    /// The cell and quantity that the inbound frame would overflow.
    pub overflowing_cell: Option<(u32, QuantityId)>,
    /// Why the inbound backlog stays in escrow, whether a cell or an account would overflow.
    pub credit_refusal: Option<Refusal>,
}
