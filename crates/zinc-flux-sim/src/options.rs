//! Settings of the simulated hardware and hosts that a workload file does not cover.

use std::time::Duration;

use zinc_flux_cluster::{AdmissionConfig, Tuning};
use zinc_flux_storage::StorageConfig;

use crate::CellChecker;

/// Settings of one simulation.
#[derive(Clone, Debug)]
pub struct SimulationOptions {
    /// Node `n` uses element `n % len`.
    pub tunings: Vec<Tuning>,
    /// Every node's limits on commands.
    pub admission: AdmissionConfig,
    /// The time for which each executed command keeps its leader from running.
    pub command_duration: Duration,
    /// Size limits of every node's log. The identity fields are ignored.
    pub storage: StorageConfig,
    /// Larger data of a snapshot is a blob in a node's store.
    pub max_whole_snapshot_bytes: usize,
    /// The shortest sync. A sync takes up to twice as long, plus a nanosecond per byte.
    pub sync_latency: Duration,
    /// The longest time for which a tick stays open, while its node handles other inputs.
    pub max_tick_duration: Duration,
    /// Whether ticks publish the halo of the first quantity.
    pub publishes_halo: bool,
    /// Whether two of three nodes treat every region as large, and apply its records in background jobs.
    pub uses_state_jobs: bool,
    /// Whether some processes give even the smallest snapshots, records and worlds to background jobs, whose duration
    /// ignores their size. Otherwise all use the runtime's thresholds.
    pub has_small_jobs: bool,
    /// The longest time that a remote host needs to become ready for an assigned region.
    pub max_terrain_load_duration: Duration,
    /// The memory of a region's accounts from which they are packed.
    pub min_packed_account_bytes: usize,
    /// The probability that a host drops a tick after writing to it.
    pub tick_rollback_probability: f64,
    /// The probability that a player sends a request to a random node instead of the leader.
    pub forwarding_probability: f64,
    /// The probability that a request for a region or an account goes through a remote host instead of a node.
    pub host_request_probability: f64,
    /// The indexes of the workload's faults for which a region's owner is its storage leader, and not its host.
    pub storage_leader_faults: Vec<usize>,
    /// Every audit whose number is a multiple of this is exported, as is the final cut.
    pub export_period: u32,
    /// If set, it checks the cells of every tick, and of reads that it sends.
    pub cell_checker: Option<CellChecker>,
}

impl Default for SimulationOptions {
    fn default() -> Self {
        Self {
            tunings: vec![Tuning::default()],
            admission: AdmissionConfig::default(),
            command_duration: Duration::ZERO,
            storage: StorageConfig::new(0, 0),
            max_whole_snapshot_bytes: 1 << 20,
            sync_latency: Duration::from_micros(500),
            max_tick_duration: Duration::ZERO,
            publishes_halo: false,
            uses_state_jobs: false,
            has_small_jobs: true,
            max_terrain_load_duration: Duration::ZERO,
            min_packed_account_bytes: 1 << 20,
            tick_rollback_probability: 0.0,
            forwarding_probability: 0.0,
            host_request_probability: 0.0,
            storage_leader_faults: Vec::new(),
            export_period: 4,
            cell_checker: None,
        }
    }
}
