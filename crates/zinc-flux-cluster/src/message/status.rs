//! The state of every node and region, as operators see it.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zinc_flux_ledger::RegionId;
use zinc_flux_ledger::audit::AuditResult;
use zinc_flux_replication::NodeId;

use super::region_status::RegionStatus;
use super::view::{Member, ReplicaNodes, WorldSummary};

/// The state of the cluster. It lags by up to two seconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The world, once its creation has begun.
    pub world: Option<WorldSummary>,
    /// The directory's group.
    pub directory: GroupOverview,
    /// The members that have not been removed, in order of ID.
    pub nodes: Vec<NodeOverview>,
    /// The regions, indexed by region ID.
    pub regions: Vec<RegionOverview>,
    /// The latest audit, if the directory is reachable.
    pub last_audit: Option<AuditRecord>,
}

/// The state of one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeOverview {
    /// The node's ID.
    pub id: NodeId,
    /// The node's addresses, failure domains and intended state.
    pub member: Member,
    /// Whether the node has reported recently.
    pub is_live: bool,
    /// Whether the node is live and all its replicas have caught up.
    pub is_ready: bool,
    /// The number of regions that the node leads.
    pub leader_count: u32,
    /// The number of regions that have a replica on the node.
    pub replica_count: u32,
    /// The time that the node spends in ticks, as a fraction of one core.
    pub tick_load: f64,
}

/// The state of one replica group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupOverview {
    /// The leader, if a live node claims to be it.
    pub leader: Option<NodeId>,
    /// The nodes with a voting replica, as last reported.
    pub replica_nodes: ReplicaNodes,
    /// The intended replicas, preferred leader first.
    pub target_nodes: ReplicaNodes,
    /// The number of voting replicas that are live and have caught up.
    pub healthy_replica_count: u8,
    /// Why the group cannot commit or tick, and the command that releases it.
    pub blocked_cause: Option<String>,
}

/// The state of one region.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RegionOverview {
    /// The region's ID.
    pub id: RegionId,
    /// The region's replicas.
    pub group: GroupOverview,
    /// The regions that share a border with this one.
    pub neighbors: SmallVec<[RegionId; 6]>,
    /// What the most recent leader reported: tick, rate, and throttled or halted links.
    pub status: Option<RegionStatus>,
}

/// One audit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    /// When the cut began, by the directory leader's clock.
    pub unix_time_ms: u64,
    /// How long the collection of the reports took.
    pub duration_ms: u64,
    /// The quantity names, indexed like [`AuditResult::quantities`].
    pub quantity_names: Vec<String>,
    /// The totals and the verdict.
    pub result: AuditResult,
}
