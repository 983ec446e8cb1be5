//! The state of the world, its nodes and its regions. All of it may lag.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zinc_flux_ledger::world::GridLayout;
pub use zinc_flux_ledger::{CheckpointCause, CheckpointMode};

use crate::{Audit, ClusterProblem, ShardStatus};

/// A world's settings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct World {
    /// The world's UUID.
    pub id: String,
    /// A label for operators.
    pub name: String,
    /// Whether the creation is complete.
    pub is_running: bool,
    /// The number of regions.
    pub region_count: u32,
    /// The quantity registry, in order of ID.
    pub quantities: Vec<Quantity>,
    /// The grid from which the region graph was generated, if any.
    #[schema(value_type = Option<Object>)]
    pub grid: Option<GridLayout>,
}

/// A conserved material or energy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Quantity {
    /// The unique name, such as `ore`.
    pub name: String,
    /// The physical unit, such as `kg`; for display only.
    #[serde(default)]
    pub unit: String,
    /// Integer units per physical unit.
    pub scale: crate::Amount,
    /// Quantities with the same group share their field checkpoints.
    #[serde(default)]
    pub checkpoint_group: u16,
    /// `exact` or `covered`. Responses omit `exact`, which is the default.
    #[serde(default, skip_serializing_if = "CheckpointMode::is_exact")]
    #[schema(value_type = String, required = false, pattern = "^(exact|covered)$")]
    pub checkpoint_mode: CheckpointMode,
    /// The initial escrow bound of every link.
    pub escrow_bound: crate::Amount,
}

/// The state of the cluster, as one node observes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The world ID of the nodes' configuration, which precedes the world's creation.
    #[serde(default)]
    pub world_id: String,
    /// The world, once its creation has begun.
    pub world: Option<World>,
    /// The directory's replica group.
    pub directory: GroupStatus,
    /// The nodes that have not been removed, in order of ID.
    pub nodes: Vec<NodeStatus>,
    /// The regions, in order of ID.
    pub regions: Vec<RegionStatus>,
    /// The shards of the account registry, in order of ID.
    pub registry: Vec<ShardStatus>,
    /// The latest audit, if the directory is reachable.
    pub last_audit: Option<Audit>,
    /// The node that collected the reports.
    pub observer: u32,
    /// Whether the observer reaches no majority of the nodes. Another node may know more.
    pub is_partial: bool,
    /// Whether every group would keep its quorum after the loss of any one rack. Null if no node has a `rack`.
    #[serde(default)]
    pub tolerates_zone_loss: Option<bool>,
    /// What is wrong, most severe first. Each cause is listed once.
    pub problems: Vec<ClusterProblem>,
    /// An unfinalized upgrade, and settings that would save work, the greatest saving first. They do not affect the world's health.
    #[serde(default)]
    pub hints: Vec<ClusterProblem>,
    /// The changes to the topology that are not complete.
    #[serde(default)]
    pub topology_changes: Vec<crate::ChangeProgress>,
    /// The archive, if an archiver has reported and the directory is reachable.
    #[serde(default)]
    pub archive: Option<crate::ArchiveStatus>,
    /// The remote hosts that are connected to the observer, in order of name. Null if the nodes run the physics.
    #[serde(default)]
    pub hosts: Option<Vec<HostStatus>>,
}

/// The state of one remote host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HostStatus {
    /// Identifies the process, so it changes with each start.
    pub id: String,
    /// A label for operators.
    pub name: String,
    /// The label of the host's build.
    pub build: String,
    /// The host's failure domain.
    pub zone: Option<String>,
    /// The cores that the host has for ticks.
    pub core_count: f64,
    /// Whether the host takes no regions, because it is shutting down or has a hung tick.
    pub is_draining: bool,
    /// The number of regions that the host runs.
    pub region_count: u32,
    /// The cores that the host's ticks need at their nominal rates.
    pub tick_load: f64,
    /// Whether a region that the host runs is overloaded.
    pub is_overloaded: bool,
}

/// The operator's intent for a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// The node may hold replicas.
    Active,
    /// The node's replicas move elsewhere.
    Draining,
    /// The node holds no replica and is not expected to run.
    Removed,
}

/// The state of one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// The node's ID.
    pub id: u32,
    /// The URL of the node's HTTP API.
    pub http_url: String,
    /// The node's machine.
    pub machine: String,
    /// The machine's rack.
    pub rack: Option<String>,
    /// Whether the node may hold replicas.
    pub state: NodeState,
    /// Whether the node has reported recently. If not, its figures are unknown and zero.
    pub is_live: bool,
    /// Whether the node has crashed twice within a minute, the second time in the last minute. It then counts as dead.
    #[serde(default)]
    pub is_crash_looping: bool,
    /// Whether the node is live and all its replicas have caught up.
    pub is_ready: bool,
    /// Whether most nodes have another `role`. The node then gets no leadership except by a failover.
    #[serde(default)]
    pub has_minority_role: bool,
    /// How far the node's wall clock is ahead of the median of its peers' and its own; 0 below 5 s.
    pub clock_offset_ms: i64,
    /// Why the node could not start again with its configuration and certificate files, or null.
    pub start_error: Option<String>,
    /// Up to 256 regions whose replica on the node has a damaged blob that is not yet repaired.
    #[serde(default)]
    pub damaged_regions: Vec<u32>,
    /// The time until the node's certificate chain expires; negative after that.
    pub certificate_remaining_s: Option<i64>,
    /// Whether that time is below 14 days and below a fifth of the validity period.
    pub is_certificate_expiring: bool,
    /// The node's release and formats, if it is live.
    #[serde(default)]
    pub version: Option<crate::NodeVersion>,
    /// The number of regions that the node leads.
    pub leader_count: u32,
    /// The number of regions that have a replica on the node.
    pub replica_count: u32,
    /// The cores that the node's ticks need at their nominal rates.
    pub tick_load: f64,
    /// Whether a region that the node leads is overloaded.
    pub is_overloaded: bool,
}

/// Whether a replica group works, as far as the observer can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GroupState {
    /// The group has a leader and a quorum.
    Serving,
    /// The group serves commands, but repeated physics failures have paused its ticks.
    Paused,
    /// The world's creation is incomplete.
    Creating,
    /// The group has a quorum, but no leader has reported.
    Electing,
    /// The group has no quorum.
    Blocked,
    /// A majority of the replicas is silent. They are down, or serve behind a network partition.
    Unreachable,
    /// The observer reaches too few nodes to tell.
    Unknown,
}

impl GroupState {
    /// Returns the name that JSON uses.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Serving => "serving",
            Self::Paused => "paused",
            Self::Creating => "creating",
            Self::Electing => "electing",
            Self::Blocked => "blocked",
            Self::Unreachable => "unreachable",
            Self::Unknown => "unknown",
        }
    }
}

/// What ends the outage of a group whose silent nodes do not return with their data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Remedy {
    /// Waiting, or starting the nodes that `blocked_cause` names. An empty disk can replace a lost one.
    Wait,
    /// `zinc-flux region recover`.
    Recover,
    /// `zinc-flux salvage`.
    Salvage,
}

/// The state of one replica group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupStatus {
    /// Whether the group works.
    pub state: GroupState,
    /// The leader's node ID, or null.
    pub leader: Option<u32>,
    /// The nodes with a voting or demoted replica.
    pub replicas: Vec<u32>,
    /// The node whose replica does not vote until it has caught up, or null. The group needs both others.
    pub demoted_replica: Option<u32>,
    /// The intended replicas, preferred leader first.
    pub target_replicas: Vec<u32>,
    /// The number of voting replicas that are live and have caught up.
    pub healthy_replica_count: u8,
    /// Why `state` is not `serving`, and the details of `remedy`. For a serving group, an
    /// overdue move, or why the directory refuses backups after a lossy recovery.
    pub blocked_cause: Option<String>,
    /// What the group needs if it is `blocked` or `unreachable`, or null.
    #[serde(default)]
    pub remedy: Option<Remedy>,
}

impl GroupStatus {
    /// Returns whether the group has fewer healthy replicas than intended.
    pub fn is_under_replicated(&self) -> bool {
        usize::from(self.healthy_replica_count) < self.target_replicas.len()
    }
}

/// The state of one region. Without a `leader`, its figures are outdated or zero.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RegionStatus {
    /// The region's ID.
    pub id: u32,
    /// The region's replica group.
    #[serde(flatten)]
    pub group: GroupStatus,
    /// The nominal tick rate.
    pub tick_hz: f64,
    /// What determines `tick_hz`, if the region has wake rates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wake: Option<crate::WakeStatus>,
    /// The measured tick rate, divided by the node's `clock_rate`. It is null until the leader has
    /// run the region for 2 s and five periods.
    pub achieved_tick_hz: Option<f64>,
    /// Whether `achieved_tick_hz` is below 90% of `tick_hz`, although the region is serving.
    pub is_overloaded: bool,
    /// The number of the latest committed tick.
    pub tick: u64,
    /// The regions that share a border with this one.
    pub neighbors: Vec<u32>,
    /// Those of `neighbors` whose border is closed.
    #[serde(default)]
    pub closed_neighbors: Vec<u32>,
    /// The smoothed duration of one tick, in microseconds.
    pub tick_cost_us: u64,
    /// The cores that the region's ticks need at the nominal rate.
    pub tick_load: f64,
    /// The number of cells.
    pub cell_count: u32,
    /// The number of resident accounts.
    pub account_count: u32,
    /// The highest ratio of escrow to its bound, over all outbound links and quantities.
    pub escrow_fraction: f32,
    /// Whether repeated physics failures have paused the region's ticks.
    pub is_paused: bool,
    /// The borders that are throttled, halted or blocked.
    pub degraded_links: Vec<DegradedLink>,
    /// Up to 8 accounts for which the region has held a transfer, a price or a refund for seconds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub undeliverable_accounts: Vec<crate::AccountKey>,
    /// Up to 8 regions that refuse this one's deliveries or do not answer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blocked_receivers: Vec<u32>,
    /// Up to 4 quantities that force a checkpoint in most of the region's ticks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub frequent_checkpoints: Vec<FrequentCheckpoint>,
    /// Present while commands arrive faster than the region executes them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub command_overload: Option<CommandOverload>,
    /// The `id` of the remote host that runs the region.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host: Option<String>,
    /// The `id` of the remote host that is meant to take the region over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standby_host: Option<String>,
    /// Whether the region serves commands, but does not tick because no remote host runs it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_host: bool,
}

/// The commands that have waited at a region's leader during the last second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CommandOverload {
    /// Their mean time from arrival to execution.
    pub queueing_delay_ms: u64,
    /// Up to 3 callers, in descending order of the work that they caused.
    pub heaviest_callers: Vec<CallerLoad>,
}

/// One caller's part in a [`CommandOverload`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CallerLoad {
    /// The name of the token, or the caller that a host has given its commands.
    pub caller: String,
    /// Its executed commands per second. Refused ones do not count.
    pub commands_per_s: u32,
}

/// A checkpoint group, or one covered quantity, that a region checkpoints in most ticks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FrequentCheckpoint {
    /// The quantity that forces the most of these checkpoints.
    pub quantity: String,
    /// Its checkpoint group.
    pub checkpoint_group: u16,
    /// `overdraft`, `uncovered_overdraft`, `deferred_sources` or `large_values`.
    #[schema(value_type = String)]
    pub cause: CheckpointCause,
    /// The share of the recent ticks with such a checkpoint.
    pub tick_percent: u8,
    /// Their mean size per tick.
    pub bytes_per_tick: u32,
}

/// A border whose transfers are limited or stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DegradedLink {
    /// The region on the other side.
    pub peer: u32,
    /// The quantities whose outflow is at the escrow bound.
    pub throttled_quantities: Vec<String>,
    /// Whether the border is halted, which only a salvage ends.
    pub is_halted: bool,
    /// The cause, for operators. It names a cell or account that would overflow.
    pub cause: String,
}

/// Every region.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RegionList {
    /// The regions, in order of ID.
    pub regions: Vec<RegionStatus>,
}

/// Where to send requests so that they need no forwarding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RouteTable {
    /// The HTTP URL of each node, by node ID.
    #[schema(value_type = BTreeMap<String, String>)]
    pub node_urls: BTreeMap<u32, String>,
    /// The intended leader of each region, indexed by region ID.
    pub leaders: Vec<Option<u32>>,
    /// The intended replicas of each region, leader first, indexed by region ID.
    pub replicas: Vec<Vec<u32>>,
    /// The replicas of the regions after the first unused ID, at which the two arrays end.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, Vec<u32>>)]
    pub later_replicas: BTreeMap<u32, Vec<u32>>,
}

/// The result of a readiness or restart check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckResult {
    /// The reasons why the check fails; none if it passes.
    pub blockers: Vec<String>,
    /// The groups that stop during the restart and then resume by themselves, with the cause.
    #[serde(default)]
    pub pauses: Vec<String>,
}
