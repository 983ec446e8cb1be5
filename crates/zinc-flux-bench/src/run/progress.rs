//! The state that the threads of one `run` process share.
//!
//! Invariant: no field of [`Progress`], and no flag or counter of a phase of the run, ever goes back.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGINT, SIGTERM};
use zinc_flux_workload::{FaultSchedule, Observation, Plan};

use super::leaders::Leaders;
use crate::arguments::RunArguments;
use crate::clock::RunClock;

/// What the coordinator has observed about the whole run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    /// Set once every region has a leader.
    pub clock: Option<RunClock>,
    /// The leader of each fault's target region when the fault starts, by fault index.
    pub target_leaders: BTreeMap<usize, u32>,
    /// The number of barriers in the history.
    pub barrier_count: u64,
    /// Whether the final cut has been exported, or cannot be.
    pub is_finished: bool,
}

pub struct RunState {
    pub plan: Arc<Plan>,
    pub host_index: u32,
    pub host_count: u32,
    pub drain_deadline: Duration,
    pub are_local_players_done: AtomicBool,
    /// Set on the coordinator only.
    pub are_all_players_done: AtomicBool,
    pub are_local_nodes_stopped: AtomicBool,
    /// Everything that this host observed before this many barriers has been queued.
    pub flushed_barrier_count: AtomicU64,
    /// The longest time from a command's arrival until its submission, since the last sample.
    pub max_generator_delay_us: AtomicU64,
    /// Whether the players must wait, because too many observations wait for the checker.
    pub is_checker_behind: AtomicBool,
    is_interrupted: Arc<AtomicBool>,
    progress: Mutex<Progress>,
    /// Maintained on the coordinator only.
    leaders: Mutex<Leaders>,
    /// Observations that are not yet in the history or uploaded. They stay in their batches,
    /// because copying them under the lock would stall the players' threads.
    batches: Mutex<Vec<Vec<Observation>>>,
}

impl RunState {
    pub fn new(plan: Arc<Plan>, arguments: &RunArguments) -> anyhow::Result<Self> {
        let (host_index, host_count) = (arguments.get_host_index(), arguments.get_host_count());
        anyhow::ensure!(
            host_index < host_count,
            "--host-index {host_index} is not below the {host_count} entries of --hosts"
        );
        let is_interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, is_interrupted.clone())?;
        }
        Ok(Self {
            drain_deadline: FaultSchedule::calculate_drain_deadline(&plan),
            plan,
            host_index,
            host_count,
            are_local_players_done: AtomicBool::new(false),
            are_all_players_done: AtomicBool::new(false),
            are_local_nodes_stopped: AtomicBool::new(false),
            flushed_barrier_count: AtomicU64::new(0),
            max_generator_delay_us: AtomicU64::new(0),
            is_checker_behind: AtomicBool::new(false),
            is_interrupted,
            progress: Mutex::default(),
            leaders: Mutex::default(),
            batches: Mutex::default(),
        })
    }

    pub fn is_local_node(&self, node: u32) -> bool {
        self.plan.get_host_index(node, self.host_count) == self.host_index
    }

    pub fn lock_progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn lock_leaders(&self) -> MutexGuard<'_, Leaders> {
        self.leaders.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn record_observations(&self, observations: impl IntoIterator<Item = Observation>) {
        let batch = Vec::from_iter(observations);
        if !batch.is_empty() {
            self.lock_batches().push(batch);
        }
    }

    pub fn take_batches(&self) -> Vec<Vec<Observation>> {
        std::mem::take(&mut self.lock_batches())
    }

    fn lock_batches(&self) -> MutexGuard<'_, Vec<Vec<Observation>>> {
        self.batches.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Fails once the process has received SIGINT or SIGTERM.
    pub fn check_interruption(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            !self.is_interrupted.load(Ordering::SeqCst),
            "the run was interrupted by a signal"
        );
        Ok(())
    }
}
