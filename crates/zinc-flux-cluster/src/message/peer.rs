//! Control messages between nodes.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zinc_flux_ledger::world::RegionSet;
use zinc_flux_replication::{GroupId, GroupSet, LogId, NodeId, Quorums, ReplicaId};

use super::region_status::RegionStatus;
use super::registry::{ShardId, ShardStatus};
use super::status::CertificateExpiry;
use super::topology::StagedRegion;
use super::upgrade::NodeVersion;
use super::view::{NodeDescriptor, ReplicaNodes, WorldInput};
use super::view_pages::ViewUpdate;
use crate::delay_meter::NodeDelays;

/// A request from one node to another. Each variant names its response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// To the directory: joins the cluster and reports. Returns `Directives`.
    SubmitReport(Box<NodeDescriptor>, Box<NodeReport>),
    /// To the directory: places a new world. Returns `ControlResponse::Creation`.
    PlaceWorld(WorldInput),
    /// To the directory. Returns `Regions`; the read is linearizable.
    ListRegions,
    /// To the directory. Returns `View`, with the changes after this version; the read is linearizable.
    ReadView(LogId),
    /// Creates the first replica of a region that is added to a running world.
    StageRegion(StagedRegion),
    /// To the directory. Returns `ControlResponse::Status` or `EncodedStatus`.
    GetStatus,
    /// Updates the node's view and requests a report.
    PushView(ViewUpdate),
    /// Asks for a `PushView` of the changes after the given version.
    FetchView(LogId),
    /// Returns `Report`, with all groups.
    GetReport,
    /// Returns `Confirmations` about the sender.
    GetConfirmations,
    /// Returns `Probe`.
    ProbeReplica(GroupId),
    /// To the directory. Returns `Holders`; the read is linearizable.
    ListHolders(GroupId),
    /// Creates the directory's first replica. `boot_id` names the probed process, so that a delayed
    /// message cannot create a second directory on a disk that was emptied since.
    CreateDirectory { boot_id: u64, term: u64 },
    /// Lets the local replica rejoin without `lost_nodes`. Returns `Probe`.
    ExcludeFromRejoin {
        group: GroupId,
        boot_ids: Vec<u64>,
        lost_nodes: Vec<NodeId>,
        /// The node with the longest log, which the rejoin must read.
        newest_node: NodeId,
    },
    /// Returns `DiskSynced` once a sync that began after the request has finished.
    SyncDisk,
    /// Tells a node with a replica of one of the sender's groups that the sender is shutting down.
    AnnounceShutdown,
    /// Returns `Version`, unless the node is shutting down.
    GetVersion,
    /// Stores the reservation, if there is one. Returns `Reservations`.
    ExchangeReservations(Option<Reservation>),
    /// Drops the reservation with this ID.
    CancelReservation(u64),
}

/// The result of a request between nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerResponse {
    Directives(ViewUpdate, Vec<Directive>),
    Report(Box<NodeReport>),
    Confirmations(Confirmations),
    /// The `ClusterStatus` of a large world.
    EncodedStatus(Bytes),
    Probe(Box<ReplicaProbe>),
    Regions {
        regions: RegionSet,
        is_world_running: bool,
    },
    /// The version of the directory's view, and the update to it.
    View(LogId, ViewUpdate),
    DiskSynced,
    /// The members that may hold a voter of a group, and the racks of which no member reports.
    Holders {
        nodes: BTreeSet<NodeId>,
        silent_racks: BTreeSet<String>,
    },
    Version(NodeVersion),
    /// The age of the process, and its unexpired reservations with theirs.
    Reservations {
        uptime: Duration,
        reservations: Vec<(Reservation, Duration)>,
    },
}

/// The approval of a restart, which the node and its partners store.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reservation {
    /// Random.
    pub(crate) id: u64,
    pub(crate) node: NodeId,
    /// The process that will end, if it has answered the check.
    pub(crate) boot_id: Option<u64>,
}

/// A node's periodic summary, with those of its groups that have changed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeReport {
    pub(crate) view_version: LogId,
    /// Distinguishes the process from earlier ones with the same node ID.
    pub(crate) boot_id: u64,
    /// Whether the process is shutting down, so that its end is no crash.
    pub(crate) is_stopping: bool,
    /// Whether a check has approved the restart of the process.
    pub(crate) is_reserved: bool,
    /// The present and the requested members of the led groups that are silent without an announcement.
    pub(crate) silent_partners: BTreeSet<NodeId>,
    /// The highest audit epoch of the regions that the node leads.
    pub(crate) max_epoch: u64,
    /// False while the node shuts down or its disk is slow.
    pub(crate) accepts_leadership: bool,
    pub(crate) role: crate::config::NodeRole,
    pub(crate) is_ready: bool,
    pub(crate) clock_offset_ms: i64,
    pub(crate) version: NodeVersion,
    pub(crate) start_error: Option<String>,
    /// The first of the regions whose replica has a damaged blob.
    pub(crate) damaged_regions: Vec<zinc_flux_ledger::RegionId>,
    pub(crate) certificate_expiry: Option<CertificateExpiry>,
    pub(crate) replica_count: u32,
    /// Whether a sync hangs, so that no replica on this node can vote or acknowledge an entry.
    pub(crate) has_hung_disk: bool,
    /// Whether the process awaits [`Directive::ConfirmDepartures`].
    pub(crate) needs_departures: bool,
    /// The nodes with a voter of one of this node's groups to which it has no direct path.
    pub(crate) unreachable_nodes: BTreeSet<NodeId>,
    /// The nodes that a replica on this node knows as demoted.
    pub(crate) demotions: Vec<Demotion>,
    pub(crate) position: ReportPosition,
    pub(crate) groups: Vec<(GroupId, GroupEntry)>,
    pub(crate) delays: NodeDelays,
    /// The total time for which the process has held the node's lock.
    pub(crate) busy_time: Duration,
}

impl NodeReport {
    /// Returns whether both agree in all that placement reads, apart from groups and measurements.
    pub(crate) fn has_same_condition(&self, other: &Self) -> bool {
        let [condition, other_condition] = [self, other].map(|report| {
            (
                (report.boot_id, report.position.is_complete),
                (report.is_stopping, report.accepts_leadership),
                (report.has_hung_disk, &report.silent_partners),
                (report.is_reserved, report.role),
            )
        });
        condition == other_condition
    }
}

/// How a report relates to the earlier ones of its process.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReportPosition {
    /// It increases with each report, from 1.
    pub number: u64,
    /// The report to which the groups are a change, or 0 if they replace all earlier ones.
    pub base_number: u64,
    /// Whether the report has the last of the changes that were queued when an earlier one began.
    pub ends_pass: bool,
    /// Whether every group has been reported since `base_number` was last 0.
    pub is_complete: bool,
}

/// What a receiver does with the groups of a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReportContinuity {
    /// It ignores them, because it has this report or a later one.
    Repeats,
    Starts,
    Continues,
    /// It discards all groups of the node, and asks for them again.
    HasGap,
}

impl ReportPosition {
    /// The position of a report that stands alone.
    pub const WHOLE: Self = Self {
        number: 1,
        base_number: 0,
        ends_pass: true,
        is_complete: true,
    };

    /// `known_number` is that of the receiver's latest report from the same process.
    pub fn find_continuity(self, known_number: Option<u64>) -> ReportContinuity {
        match known_number {
            Some(number) if self.number <= number => ReportContinuity::Repeats,
            _ if self.base_number == 0 => ReportContinuity::Starts,
            Some(number) if self.base_number <= number => ReportContinuity::Continues,
            _ => ReportContinuity::HasGap,
        }
    }
}

/// A node's part in one group. The default is that of a healthy follower, and of a node that neither
/// holds a replica nor is meant to.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct GroupEntry {
    /// Whether the replica is missing or cannot vote.
    pub is_lagging: bool,
    /// Whether the replica votes, but is no healthy voter.
    pub is_unhealthy: bool,
    pub demoted_node: Option<NodeId>,
    /// The replica without its `demotion`, if it cannot vote or knows no leader.
    pub leaderless_replica: Option<Box<ReplicaSummary>>,
    pub leadership: Option<Box<GroupReport>>,
}

/// What the leaders on one node know about another node's replicas.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Confirmations {
    pub(crate) led_groups: GroupSet,
    /// Those of them in which the node is demoted, or is a voter that is not replicating.
    pub(crate) unhealthy_groups: GroupSet,
    /// Those of them that may depend on the node until it is healthy or replaced.
    pub(crate) unreplaced_groups: GroupSet,
}

/// A failed voter that is a learner until it catches up or is replaced.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Demotion {
    pub node: NodeId,
    /// For how long the reporting process has not heard from `node`.
    pub silence: Duration,
}

/// A leader's summary of its group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct GroupReport {
    pub group: GroupId,
    pub term: u64,
    pub voter_nodes: ReplicaNodes,
    pub is_reconfiguring: bool,
    /// Whether the group is changing from two voters. It names no demoted node, but needs both.
    pub is_promoting: bool,
    /// The nodes that the change in progress may add to `voter_nodes`, possibly repeated.
    pub incoming_nodes: Vec<NodeId>,
    /// Whether the replica leads, and every voter is reachable and replicating.
    pub reaches_all_voters: bool,
    pub unhealthy_nodes: ReplicaNodes,
    /// `None` unless the group is a region.
    pub status: Option<RegionStatus>,
    pub shard_status: Option<Box<ShardStatus>>,
    pub achieved_tick_hz: Option<f64>,
}

impl GroupReport {
    /// Returns the report without its statuses.
    pub fn from_leader(group: GroupId, replica: ReplicaSummary) -> Self {
        Self {
            group,
            term: replica.term,
            voter_nodes: replica.voter_nodes,
            is_reconfiguring: replica.is_reconfiguring,
            is_promoting: replica.quorums.has_two_outgoing_voters(),
            incoming_nodes: replica.incoming_nodes,
            reaches_all_voters: replica.reaches_all_voters,
            unhealthy_nodes: replica.unhealthy_nodes,
            status: None,
            shard_status: None,
            achieved_tick_hz: None,
        }
    }

    /// Returns whether both agree in all but their statuses.
    pub fn has_same_members(&self, other: &Self) -> bool {
        let [members, other_members] = [self, other].map(|report| {
            (
                (report.term, &report.voter_nodes, &report.incoming_nodes),
                (report.is_reconfiguring, report.is_promoting),
                (report.reaches_all_voters, &report.unhealthy_nodes),
            )
        });
        members == other_members
    }
}

/// The next step towards a group's intended placement, for its leader to execute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Directive {
    /// If the nodes lack the leader, it transfers the leadership to the first that can take it.
    SetNodes(GroupId, ReplicaNodes),
    TransferLeadership(GroupId, NodeId),
    /// For the first of a new shard's nodes.
    CreateShard(ShardPlan),
    /// For a node that the groups' placements no longer name, and that they may not have replaced yet.
    AwaitReplacements(GroupSet),
    /// The report continued one that this leader lacks, so the next must start anew.
    RestartReports,
    /// For a node that reports `needs_departures`: `AwaitReplacements` is complete.
    ConfirmDepartures,
    /// For a node without a region's replica, the middle values of the clocks that the directory reads.
    RecordClockRange(RangeInclusive<u64>),
}

/// What the first replica of a registry shard is created from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlan {
    pub(crate) shard: ShardId,
    pub(crate) shard_count: u32,
    pub(crate) nodes: ReplicaNodes,
}

/// What a node holds of one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaProbe {
    pub(crate) boot_id: u64,
    pub(crate) view_version: LogId,
    /// Whether the node has a view of a world, or a replica that does not depend on its creator.
    pub(crate) has_world: bool,
    pub(crate) may_create_world: bool,
    /// Whether the node's replica was removed by a configuration of several voters.
    pub(crate) has_left_group: bool,
    /// The highest term of a configuration that the node holds, even without a `replica`.
    pub(crate) membership_term: Option<u64>,
    pub(crate) replica: Option<ReplicaSummary>,
}

/// The Raft state of one replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReplicaSummary {
    pub is_leader: bool,
    /// Whether the replica is a voter that has finished its rejoin.
    pub can_vote: bool,
    pub is_healthy_voter: bool,
    pub unreachable_voters: Vec<NodeId>,
    /// On the leader, the demoted node and the incoming voters that are not rejoined and replicating.
    pub unhealthy_nodes: ReplicaNodes,
    pub id: ReplicaId,
    pub demotion: Option<Demotion>,
    pub quorums: Quorums,
    /// Whether a recovery of format 3 has left the replica as the only voter.
    pub is_stranded: bool,
    /// Whether the replica restarted as the only voter of a new group.
    pub awaits_creation: bool,
    pub voter_replicas: Vec<(NodeId, ReplicaId)>,
    pub is_reconfiguring: bool,
    /// The nodes that the change in progress may add to `voter_nodes`, possibly repeated.
    pub incoming_nodes: Vec<NodeId>,
    /// Whether the replica leads, and every voter is reachable and replicating.
    pub reaches_all_voters: bool,
    pub term: u64,
    pub last_log_id: LogId,
    pub applied_index: u64,
    pub has_truncated_log: bool,
    pub voter_nodes: ReplicaNodes,
}
