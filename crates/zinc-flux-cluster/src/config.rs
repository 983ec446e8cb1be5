//! The inputs that a driver gives a node: its identity, its settings and the time.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{RetentionLimits, WorldId};
use zinc_flux_replication::NodeId;

use crate::admission::AdmissionConfig;

/// One reading of a node's two clocks. Neither is scaled by [`CoreConfig::clock_rate`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin. All timers use it.
    pub monotonic: Duration,
    /// Time since the Unix epoch. It dates commands and may step in either direction.
    pub unix: Duration,
}

impl Now {
    pub(crate) fn get_unix_time_ms(self) -> u64 {
        self.unix.as_millis() as u64
    }
}

/// Where the physics of a node's regions runs. All nodes of a world have the same role.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    /// The node's own process ticks the regions that it leads.
    #[default]
    Embedded,
    /// The node runs no physics, and leases the regions that it leads to remote hosts.
    Storage,
}

/// The identity and settings of one node process.
#[derive(Clone, Debug)]
pub struct CoreConfig {
    /// The world that this node belongs to.
    pub world_id: WorldId,
    /// Whether that world succeeds a salvaged one. Only the output of a salvage can then create it.
    pub is_successor: bool,
    /// False if the world may have run before this node's disk was emptied. Its creation needs one seed with true.
    pub may_create_world: bool,
    /// This node's ID.
    pub node_id: NodeId,
    /// Where the physics runs.
    pub role: NodeRole,
    /// The hash of a token that remote hosts may use besides those of the directory.
    pub bootstrap_token_hash: Option<[u8; 32]>,
    /// The source of all randomness. It must differ on every start, because incarnation,
    /// replica and request IDs derive from it.
    pub seed: u64,
    /// Peer addresses (`host:port`) that are known before the directory is reachable.
    pub seed_peers: BTreeMap<NodeId, String>,
    /// The `host:port` at which peers reach this node.
    pub peer_address: String,
    /// The URL at which clients reach this node's HTTP API.
    pub http_url: String,
    /// The machine that this node runs on, its smallest failure domain.
    pub machine: String,
    /// The rack that holds `machine`, if the deployment has racks.
    pub rack: Option<String>,
    /// The factor by which ticks run faster than their nominal rate.
    pub clock_rate: f64,
    /// Performance trade-offs.
    pub tuning: Tuning,
    /// Whether to emit [`HostEventKind::InboundSequenceHeld`](crate::HostEventKind).
    /// Off by default, because it costs one event per frame; enable it to measure border latency.
    pub link_events: bool,
    /// Whether a replica counts as ready only after the host calls `set_region_ready`.
    pub requires_region_ready: bool,
    /// How long a tick may stay open before its leader hands over leadership.
    pub open_tick_timeout: Duration,
    /// The time between scheduled audits, or `None` for no scheduled audits.
    pub audit_interval: Option<Duration>,
    /// The size from which snapshots are left to [`poll_background_job`](crate::NodeCore::poll_background_job).
    /// By default none is, nor is the blob store's work, which suits a driver with one thread.
    pub min_snapshot_job_bytes: usize,
    /// The stored cell values from which a region's large records and its takeover are left to such jobs too.
    pub min_state_job_value_count: usize,
    /// The size from which a replica's committed records are applied by such a job, and not in an idle period.
    pub min_apply_job_bytes: usize,
    /// The cost of a record's writes from which its leader applies it in such a job too.
    pub min_commit_job_cost: usize,
    /// After this time the thread of such a job counts as stalled, and the leader applies the records itself.
    pub commit_job_timeout: Duration,
    /// The most groups in one report, and in one slice of the work that concerns many groups at once.
    pub max_slice_group_count: usize,
    /// Larger data of a snapshot is stored and sent as a blob.
    pub max_whole_snapshot_bytes: usize,
    /// The memory of a region's accounts from which its snapshots pack them into blobs.
    pub min_packed_account_bytes: usize,
    /// The state bytes up to which a region lets others carry accounts to it.
    pub max_carry_state_bytes: usize,
    /// What a region that this node makes record its history retains for the archive.
    pub history_limits: RetentionLimits,
    /// The size of the new segments of history and of feeds from which a job writes them.
    pub max_resident_segment_bytes: usize,
    /// The limits on waiting commands, and on the work per call.
    pub admission: AdmissionConfig,
}

impl CoreConfig {
    /// Returns the default settings for a node that is alone on its machine and has no seed peers.
    pub fn new(world_id: WorldId, node_id: NodeId, seed: u64) -> Self {
        Self {
            world_id,
            is_successor: false,
            may_create_world: true,
            node_id,
            role: NodeRole::Embedded,
            bootstrap_token_hash: None,
            seed,
            seed_peers: BTreeMap::new(),
            peer_address: String::new(),
            http_url: String::new(),
            machine: format!("machine-{}", node_id.0),
            rack: None,
            clock_rate: 1.0,
            tuning: Tuning::default(),
            link_events: false,
            requires_region_ready: false,
            open_tick_timeout: Duration::from_secs(5),
            min_snapshot_job_bytes: usize::MAX,
            min_state_job_value_count: usize::MAX,
            min_apply_job_bytes: usize::MAX,
            min_commit_job_cost: usize::MAX,
            commit_job_timeout: Duration::from_millis(100),
            max_slice_group_count: 512,
            max_whole_snapshot_bytes: 1 << 20,
            min_packed_account_bytes: 1 << 20,
            max_carry_state_bytes: zinc_flux_ledger::limits::MAX_REGION_STATE_BYTES,
            history_limits: RetentionLimits::HISTORY,
            max_resident_segment_bytes: 32 << 20,
            admission: AdmissionConfig::default(),
            audit_interval: Some(Duration::from_secs(60)),
        }
    }
}

/// Performance trade-offs. No setting affects safety, and the nodes of a world may differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The longest time for which interior fluxes stay unlogged; 0 logs them in every tick.
    pub field_checkpoint_interval_ms: u64,
    /// Whether a frame carries only the changes since the previous frame.
    pub delta_frames: bool,
    /// How long records for the second follower are batched; 0 sends them at once.
    pub lazy_follower_delay_ms: u64,
    /// Whether a command waits for an imminent tick, to share its write and its sync.
    pub fold_commands: bool,
    /// Whether the commands of a frame's first half commit at its midpoint. That halves their longest
    /// wait, for one more sync per frame. `journal/command-path.md` has the trade-off.
    pub midpoint_commits: bool,
    /// Whether a faster sender transmits only shortly before the receiver's next tick.
    pub rate_matching: bool,
    /// The longest time for which the driver leaves inbound frames unread, so that they share a
    /// wake-up; 0 wakes for each packet. Slow commits shorten it. `journal/wake-ups.md` has the trade-off.
    pub frame_poll_interval_ms: u64,
    /// The ticks per frame from which a node postpones background work to the middle of the frame.
    /// That costs one wake-up per frame.
    pub busy_tick_count: u32,
    /// The longest time for which a log write waits so that this node's ticks and those of its
    /// peers share a sync; 0 syncs at once. `journal/frame-phase.md` has the trade-off.
    pub sync_merge_delay_us: u64,
    /// Whether the node reports its tick latency, so that the directory moves its fast regions
    /// away when that is an outlier.
    pub avoid_slow_nodes: bool,
    /// The most 60 Hz regions that the directory packs onto one node; 0 turns packing off. The
    /// value of the directory's leader applies. `journal/packing.md` has the trade-off.
    pub max_fast_region_count: u32,
    /// The longest time between a node's reports of moved accounts to the registry. A longer one
    /// saves commits, and makes lookups follow more forwarding records.
    pub location_report_interval_ms: u64,
    /// The largest cluster in which any two nodes connect directly. In a larger one, nodes that share
    /// no group or border reach each other through relays. `journal/relay.md` has the trade-off.
    pub max_full_mesh_node_count: u32,
    /// In a larger cluster, the most peers that a node reaches directly because it searches for accounts
    /// there or delivers to them, or they do so here. `journal/world-wide-commands.md` has the trade-off.
    pub max_trade_connection_count: u32,
    /// The memory for decoded accounts that are not in use. Beyond half of it, idle ones are evicted, and
    /// their state goes to the disk. `journal/account-pages.md` has the trade-off.
    pub account_cache_bytes: u64,
    /// The memory for the idempotency keys, results and feeds of all replicas. Beyond it, the regions with
    /// the most retain fewer. `journal/retention-budget.md` has the trade-off.
    pub retained_command_bytes: u64,
}

impl Tuning {
    /// Gives polling only the time that a commit and the frame's transit, which is assumed to take
    /// as long, leave within the latency budget.
    pub(crate) fn get_frame_poll_interval(&self, commit_latency: Duration) -> Duration {
        /// What a commit and a transit may take before the interval shrinks.
        const FREE_LATENCY: Duration = Duration::from_millis(6);
        let max_interval = Duration::from_millis(self.frame_poll_interval_ms);
        let excess = (2 * commit_latency).saturating_sub(FREE_LATENCY);
        // A much shorter interval saves no wake-ups.
        if excess <= max_interval / 4 {
            max_interval - excess
        } else {
            Duration::ZERO
        }
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            field_checkpoint_interval_ms: 1000,
            delta_frames: true,
            lazy_follower_delay_ms: 100,
            fold_commands: true,
            midpoint_commits: true,
            rate_matching: true,
            frame_poll_interval_ms: 8,
            busy_tick_count: 8,
            sync_merge_delay_us: 2000,
            avoid_slow_nodes: true,
            max_fast_region_count: 12,
            location_report_interval_ms: 20_000,
            max_full_mesh_node_count: 64,
            max_trade_connection_count: 1024,
            account_cache_bytes: 256 << 20,
            retained_command_bytes: 768 << 20,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_commits_shorten_and_then_disable_frame_polling() {
        let get_interval_ms = |latency_ms| {
            Tuning::default()
                .get_frame_poll_interval(Duration::from_millis(latency_ms))
                .as_millis()
        };
        assert_eq!([0, 3, 4, 5].map(get_interval_ms), [8, 8, 6, 0]);
    }
}
