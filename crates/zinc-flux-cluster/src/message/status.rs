//! The state of every node and region, as operators see it.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zinc_flux_ledger::RegionId;
use zinc_flux_ledger::audit::AuditResult;
use zinc_flux_replication::NodeId;

use super::host::{HostDescriptor, HostId};
use super::region_status::RegionStatus;
use super::registry::ShardStatus;
use super::topology::ChangeProgress;
use super::upgrade::NodeVersion;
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
    /// The shards of the account registry, indexed by shard ID.
    pub shards: Vec<ShardOverview>,
    /// The latest audit, if the directory is reachable.
    pub last_audit: Option<AuditRecord>,
    /// The node that collected the reports.
    pub observer: NodeId,
    /// Whether the observer reaches no majority of the members.
    pub is_partial: bool,
    /// The changes to the topology that are not complete. Only the directory knows them.
    pub topology_changes: Vec<ChangeProgress>,
    /// What the archiver has reported, if there is one. Only the directory knows it.
    pub archive: Option<ArchiveRecord>,
    /// The remote hosts that are connected to the observer, by name. `None` unless the nodes are storage nodes.
    pub hosts: Option<Vec<HostOverview>>,
}

/// The state of one remote host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostOverview {
    /// What the host declares about itself.
    pub descriptor: HostDescriptor,
    /// Whether the host takes no regions, because it is shutting down or has a hung tick.
    pub is_draining: bool,
    /// The number of regions that the host runs.
    pub region_count: u32,
    /// The cores that the host's ticks need at their nominal rates.
    pub tick_load: f64,
    /// Whether a region that the host runs is overloaded.
    pub is_overloaded: bool,
}

/// The progress of the world's archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveRecord {
    /// The time of the archiver's first report.
    pub start_unix_ms: u64,
    /// The time of the latest cut that the archive can restore.
    pub recovery_point_unix_ms: Option<u64>,
    /// The time between two cuts.
    pub interval_s: u64,
    /// The gaps in the archived history.
    pub gap_count: u64,
}

impl ArchiveRecord {
    /// Returns this report with what only the `previous` one knows.
    pub(crate) fn merge(self, previous: Option<Self>) -> Self {
        previous.map_or(self, |previous| Self {
            start_unix_ms: previous.start_unix_ms,
            recovery_point_unix_ms: (self.recovery_point_unix_ms)
                .or(previous.recovery_point_unix_ms),
            ..self
        })
    }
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
    /// Whether the node has crashed twice within a minute, the second time in the last minute. Only the directory knows.
    pub is_crash_looping: bool,
    /// Whether the node is live and all its replicas have caught up.
    pub is_ready: bool,
    /// Whether most nodes have another `role`. The node then gets no leadership except by a failover.
    pub has_minority_role: bool,
    /// How far the node's wall clock is ahead of the median of its peers' and its own; 0 below 5 s.
    pub clock_offset_ms: i64,
    /// Why the node could not start again with its configuration and certificate files.
    pub start_error: Option<String>,
    /// Up to 256 regions whose replica on the node has a damaged blob.
    pub damaged_regions: Vec<RegionId>,
    /// When the node's certificate chain expires, if the node is live and has one.
    pub certificate_expiry: Option<CertificateExpiry>,
    /// The node's release and formats, if it is live.
    pub version: Option<NodeVersion>,
    /// The number of regions that the node leads.
    pub leader_count: u32,
    /// The number of regions that have a replica on the node.
    pub replica_count: u32,
    /// The cores that the node's ticks need at their nominal rates.
    pub tick_load: f64,
    /// Whether a region that the node leads is overloaded.
    pub is_overloaded: bool,
}

/// The state of a node's configuration and certificate files, which its driver reads.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ConfigStatus {
    /// Why the node could not start again with the files.
    pub start_error: Option<String>,
    /// The validity period of each certificate of the chain in use, and of its authority.
    pub certificate_validity_unix_s: Vec<Range<i64>>,
}

/// When a certificate chain expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateExpiry {
    /// The time until the first expiry; negative after it.
    pub remaining_s: i64,
    /// Whether less than 14 days and less than a fifth of any certificate's validity period remain.
    /// Automatic renewals usually run when a third remains.
    pub is_imminent: bool,
}

impl ConfigStatus {
    /// Returns `None` if the node has no certificate.
    pub fn compute_certificate_expiry(&self, unix_time: Duration) -> Option<CertificateExpiry> {
        const MAX_WARNING_PERIOD_S: i64 = 14 * 86_400;
        let periods = self.certificate_validity_unix_s.iter();
        let expiries = periods.map(|&Range { start, end }| {
            let remaining_s = end.saturating_sub_unsigned(unix_time.as_secs());
            CertificateExpiry {
                remaining_s,
                is_imminent: remaining_s < MAX_WARNING_PERIOD_S.min(end.saturating_sub(start) / 5),
            }
        });
        expiries.reduce(|left, right| CertificateExpiry {
            remaining_s: left.remaining_s.min(right.remaining_s),
            is_imminent: left.is_imminent || right.is_imminent,
        })
    }
}

/// Whether a replica group works, as far as the observer can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// What ends the outage of a group, in increasing order of cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Remedy {
    /// Waiting, or starting nodes. An empty disk can replace a lost one.
    Wait,
    /// [`ReleaseGroup`](super::ControlRequest::ReleaseGroup).
    Recover,
    /// A salvage of the world.
    Salvage,
}

/// The state of one replica group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupOverview {
    /// Whether the group works.
    pub state: GroupState,
    /// The leader, if a live node claims to be it and has a quorum.
    pub leader: Option<NodeId>,
    /// The nodes with a voting or demoted replica, as last reported.
    pub replica_nodes: ReplicaNodes,
    /// The node whose replica does not vote until it has caught up. The group needs both others.
    pub demoted_node: Option<NodeId>,
    /// The intended replicas, preferred leader first.
    pub target_nodes: ReplicaNodes,
    /// The number of voting replicas that are live and have caught up.
    pub healthy_replica_count: u8,
    /// Why `state` is not `Serving`, and the command that releases the group. For a serving group,
    /// what else it waits for.
    pub blocked_cause: Option<String>,
    /// What the group needs if it has no quorum, and its silent nodes do not return.
    pub remedy: Option<Remedy>,
}

/// The state of one shard of the account registry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardOverview {
    /// The shard's replicas.
    pub group: GroupOverview,
    /// What the most recent leader reported.
    pub status: Option<ShardStatus>,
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
    /// The measured tick rate, divided by the leader's `clock_rate`, once it is known.
    pub achieved_tick_hz: Option<f64>,
    /// Whether the region is serving, but ticks below 90% of its nominal rate.
    pub is_overloaded: bool,
    /// The cores that the region's ticks need at the nominal rate.
    pub tick_load: f64,
    /// What the most recent leader reported: tick, rate, and throttled or halted links.
    pub status: Option<RegionStatus>,
    /// The neighbors behind closed borders. Only the directory knows them.
    pub closed_neighbors: Vec<RegionId>,
    /// The remote host that is meant to take the region over. Only the directory knows it.
    pub standby_host: Option<HostId>,
}

/// One audit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    /// When the cut began, by the directory leader's clock, or by its peers' if most of them contradict it.
    pub unix_time_ms: u64,
    /// How long the collection of the reports took.
    pub duration_ms: u64,
    /// The quantity names, indexed like [`AuditResult::quantities`].
    pub quantity_names: Vec<String>,
    /// The totals and the verdict.
    pub result: AuditResult,
}
