//! A tick loop for hosts that have none.
//!
//! Invariant: a region has at most one tick in progress, and its kernel state never outlives the
//! leadership, or a failed tick, that it was derived from. A tick that hangs blocks only its own
//! region, because its thread is replaced.

mod timetable;
mod worker;

use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::{CommitId, HostEvent, TickError};
use zinc_flux_ledger::RegionId;

use self::worker::WorkerPool;
use crate::{NodeHandle, Tick};

/// How often the calling thread looks for hung ticks.
const SUPERVISION_INTERVAL: Duration = Duration::from_secs(1);

/// Why a kernel abandons a tick.
pub type KernelError = Box<dyn std::error::Error + Send + Sync>;

/// The physics of a world.
pub trait Kernel: Send + Sync + 'static {
    /// What the kernel keeps between the ticks of one region, such as terrain and buffers.
    type State: Send + 'static;

    /// Builds a region's state before the first tick of a leadership, after a failed tick, and after
    /// the region has gained or lost a border.
    fn create_state(&self, tick: &Tick) -> Self::State;

    /// Computes one tick. The scheduler commits it, or rolls it back on an error or a panic.
    fn run_tick(
        &self,
        state: &mut Self::State,
        tick: &mut Tick,
        context: &TickContext,
    ) -> Result<(), KernelError>;

    /// Receives the result of proposing the tick that `run_tick` just computed.
    fn handle_commit(&self, _state: &mut Self::State, _result: Result<CommitId, TickError>) {}

    /// Receives every event of the node, in order. No tick begins until it returns.
    fn handle_event(&self, _event: &HostEvent) {}
}

/// When and why a tick runs. Times are monotonic readings of the node's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TickContext {
    /// The region that ticks.
    pub region: RegionId,
    /// When the tick was due.
    pub scheduled_time: Duration,
    /// When the tick began.
    pub start_time: Duration,
    /// The simulated time of one tick: the reciprocal of its rate, regardless of `clock_rate`.
    pub period: Duration,
    /// The ticks since the previous one that were skipped, for lateness or backpressure.
    pub skipped_tick_count: u64,
}

/// The settings of [`run_scheduler`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SchedulerOptions {
    /// The number of regions that can tick at the same time. 0 counts as 1. From 2 on, ticks of over
    /// 16 ms leave one thread to the shorter ones.
    pub thread_count: usize,
    /// A monotonic time at which a frame begins. By default frames start on whole seconds of Unix
    /// time and then follow the node's replica set, so that their records share syncs.
    pub frame_origin: Option<Duration>,
    /// How long a thread collects finished ticks in one batch while more are due.
    pub max_batch_duration: Duration,
    /// How long a commit outcome or an account arrival may wait for [`Kernel::handle_event`].
    pub max_event_delay: Duration,
}

impl Default for SchedulerOptions {
    fn default() -> Self {
        Self {
            thread_count: 1,
            frame_origin: None,
            max_batch_duration: Duration::from_millis(5),
            max_event_delay: Duration::from_secs(1),
        }
    }
}

/// Ticks each region that `node` leads at that region's rate, until the node stops.
///
/// It consumes the node's events, so the host must not also call [`NodeHandle::poll_events`].
pub fn run_scheduler<K: Kernel>(node: &NodeHandle, kernel: Arc<K>, options: SchedulerOptions) {
    let pool = Arc::new(WorkerPool::new(node.clone(), kernel, options));
    loop {
        pool.spawn_missing_workers();
        if node.wait_until_stopped(SUPERVISION_INTERVAL) {
            return pool.wait_for_workers();
        }
    }
}
