//! Requests that concern the whole cluster. Callers may retry each, a change with the same key.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zinc_flux_ledger::salvage::SalvageRecord;
use zinc_flux_ledger::world::{RegionSet, WorldDefinition, WorldTopology};
use zinc_flux_ledger::{CheckpointMode, CommandKey, QuantityDefinition, QuantityId, RegionId};
use zinc_flux_replication::{GroupId, LogId, NodeId};

use super::error::ControlError;
use super::peer::{PeerRequest, PeerResponse};
use super::status::{AuditRecord, ClusterStatus};
use super::topology::{ChangeProgress, TopologyChange};
use super::upgrade::UpgradeStatus;
use super::view::{ClusterView, InheritedAccess, MemberState, TokenRecord, WorldPlan};

/// A request about the cluster. Each variant names its [`ControlResponse`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlRequest {
    /// Begins or resumes the creation of the world. Returns `Creation`.
    BeginWorld(Arc<WorldPlan>),
    /// Creates one region of a world that is being created, unless it exists. Returns `Done`, or
    /// `MissingBlobs` for a manifest.
    CreateRegion {
        /// The region to create.
        region: RegionId,
        /// Its initial state: a packed snapshot, or the manifest of one whose blobs were uploaded.
        snapshot: Bytes,
    },
    /// Stores blobs for a later `CreateRegion`. Returns `Done`.
    UploadRegionBlobs {
        /// The region whose manifest names them.
        region: RegionId,
        /// A packed snapshot, whose data is ignored.
        blobs: Bytes,
    },
    /// Returns `Creation`. The world starts by itself when no region is missing.
    GetCreationProgress,
    /// Returns `WorldDefinition`, with every quantity added so far.
    GetWorldDefinition,
    /// Returns `View`: the receiving node's cached copy of the directory.
    GetView,
    /// Returns `View`, once the receiving node's copy has every change that preceded the request.
    RefreshView,
    /// Returns `Status`. Without the directory, the receiving node asks every member.
    GetStatus,
    /// Takes and checks a cut that begins after the request arrives. Returns `Audit`.
    Audit {
        /// Whether regions retain their state at the cut for `RegionRequest::ReadCutSnapshot`.
        retains_state: bool,
    },
    /// Returns `Audits`, oldest first: the 64 latest and one per hour for the 72 hours before.
    ListAudits {
        /// The number of latest records to return at most.
        max_count: u32,
    },
    /// Returns `Blockers`: why the receiving node is not ready.
    CheckReadiness,
    /// Returns `RestartCheck`, and reserves nothing. Precede a restart with `ReserveRestart`.
    CheckRestart(NodeId),
    /// Drains, removes or reactivates a node. Returns `Member`.
    ///
    /// A removal drains the node first; repeat the request until the returned state is `Removed`.
    SetMemberState {
        /// The node to change.
        node: NodeId,
        /// The requested state.
        state: MemberState,
    },
    /// Sets and pins a region's placement. Returns `Move`; repeat it until the move is complete.
    MoveRegion {
        /// The region to move.
        region: RegionId,
        /// The leader, optionally followed by followers. An empty list only removes the pin.
        nodes: Vec<NodeId>,
    },
    /// Lets the surviving voters of a group rejoin without a lost one. Returns `Recovery`.
    ReleaseGroup {
        /// The group of a region, a shard or the directory.
        group: GroupId,
        /// Whether to return the report without changing anything.
        is_dry_run: bool,
    },
    /// Appends a quantity to the registry. Returns `Quantity`.
    AddQuantity {
        /// The new quantity.
        definition: QuantityDefinition,
        /// Its initial escrow bound on every link.
        escrow_bound: u64,
    },
    /// Stores a token's hash. Returns `Done`; reachable nodes accept it within a second.
    CreateToken(TokenRecord),
    /// Deletes the token with this name, if there is one. Returns `Done`.
    RevokeToken(String),
    /// Returns `Nodes`: the live members whose view is older than this version.
    ListOutdatedNodes(LogId),
    /// Like `BeginWorld`, with the regions and borders of a backup instead of those of the definition.
    BeginRestore(Arc<WorldPlan>, Arc<WorldTopology>),
    /// Passes the state of the latest salvage to the receiving node. Returns `Done`.
    #[doc(hidden)]
    MergeFreeze(Freeze),
    /// Like `BeginRestore`, for the output of a salvage.
    BeginSuccessor(Arc<WorldPlan>, Arc<WorldTopology>, Arc<InheritedAccess>),
    /// Begins a change, and then acts like `AwaitTopologyChange`.
    ChangeTopology {
        /// A UUIDv7 that a retry repeats, as for `Keyed`.
        key: u128,
        /// The change.
        change: Arc<TopologyChange>,
    },
    /// Returns `TopologyChange` once the pending or recent change with this version is complete, or after 3 s.
    AwaitTopologyChange(u64),
    /// Returns `Topology`, which includes the changes that are not complete yet.
    GetTopology,
    /// Returns `CutRegions` for one of the latest audits, by its epoch.
    GetCutRegions(u64),
    /// Executes `SetMemberState`, `MoveRegion`, `AddQuantity`, `SetCheckpointMode`, `CreateToken` or
    /// `RevokeToken` at most once per key, and stores a refusal too. A retry repeats the key, and a poll
    /// takes a new one. A request without this wrapper gets a key of its own.
    Keyed(CommandKey, Box<ControlRequest>),
    /// Stores `error` as the result of `key`. If the key has a result, it acts like `ChangeTopology`.
    RefuseTopologyChange {
        /// The key of the change.
        key: u128,
        /// The change, unless it could not be decoded.
        change: Option<Arc<TopologyChange>>,
        /// Why the receiving node refuses the change.
        error: ControlError,
    },
    /// Executes `ReleaseGroup` only at this revision, which is the last entry of the replica that it
    /// keeps. Otherwise it returns `Revision`.
    Conditional(LogId, Box<ControlRequest>),
    /// Executes `ChangeTopology` or `RefuseTopologyChange`, and detects the use of its key for
    /// another change by this checksum of its source, which also exists if that cannot be decoded.
    WithChecksum(u32, Box<ControlRequest>),
    /// Changes the checkpoint mode of a quantity in every region. Returns `Quantity`.
    SetCheckpointMode {
        /// The quantity's name.
        quantity: String,
        /// The new mode.
        mode: CheckpointMode,
    },
    /// Like `CheckRestart`. If it passes, the checks of the node's partners fail until the node has
    /// restarted, for at most a minute.
    ReserveRestart {
        /// The node to restart.
        node: NodeId,
        /// Whether a check with `pauses` counts as passed.
        permits_pause: bool,
    },
    /// Returns `Upgrade`. The receiving node asks every member.
    GetUpgradeStatus,
    /// Activates the latest format that any member supports, if all do. Returns `Done`.
    FinalizeUpgrade,
    /// Stores an archiver's report, or with `None` forgets the archive. Returns `Done`.
    SetArchive(Option<super::ArchiveRecord>),
    /// Returns `Origin`.
    GetOrigin,
}

/// Anything that the control plane serves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AnyControlRequest {
    Public(ControlRequest),
    Peer(PeerRequest),
}

impl From<ControlRequest> for AnyControlRequest {
    fn from(request: ControlRequest) -> Self {
        Self::Public(request)
    }
}

impl From<PeerRequest> for AnyControlRequest {
    fn from(request: PeerRequest) -> Self {
        Self::Peer(request)
    }
}

impl From<PeerResponse> for ControlResponse {
    fn from(response: PeerResponse) -> Self {
        Self::Peer(response)
    }
}

impl ControlRequest {
    /// Returns whether the directory's leader serves the request, and not the receiving node.
    pub(crate) fn needs_directory(&self) -> bool {
        matches!(
            self,
            Self::GetCreationProgress
                | Self::GetWorldDefinition
                | Self::GetOrigin
                | Self::ChangeTopology { .. }
                | Self::AwaitTopologyChange(_)
                | Self::GetTopology
                | Self::Keyed(..)
                | Self::WithChecksum(..)
                | Self::RefuseTopologyChange { .. }
                | Self::GetCutRegions(_)
                | Self::Audit { .. }
                | Self::ListAudits { .. }
                | Self::SetMemberState { .. }
                | Self::MoveRegion { .. }
                | Self::AddQuantity { .. }
                | Self::SetCheckpointMode { .. }
                | Self::CreateToken(_)
                | Self::RevokeToken(_)
                | Self::ListOutdatedNodes(_)
                | Self::FinalizeUpgrade
                | Self::SetArchive(_)
        )
    }

    /// Returns how long a caller should wait for the response.
    pub fn get_timeout(&self) -> Duration {
        match self {
            Self::Conditional(_, request) | Self::WithChecksum(_, request) => request.get_timeout(),
            Self::Audit { .. }
            | Self::BeginWorld(_)
            | Self::BeginRestore(..)
            | Self::BeginSuccessor(..)
            | Self::ChangeTopology { .. }
            | Self::RefuseTopologyChange { .. }
            | Self::CreateRegion { .. }
            | Self::UploadRegionBlobs { .. }
            | Self::ReleaseGroup { .. } => Duration::from_secs(15),
            Self::CheckRestart(_) | Self::ReserveRestart { .. } => Duration::from_secs(6),
            _ => Duration::from_secs(5),
        }
    }
}

/// The result of a [`ControlRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlResponse {
    /// The request took effect.
    Done,
    /// The indexes of the blobs that must be uploaded before the request is repeated.
    MissingBlobs(Vec<u32>),
    /// Node IDs, in ascending order.
    Nodes(Vec<NodeId>),
    /// The state of the world's creation.
    Creation(CreationProgress),
    /// The world definition.
    WorldDefinition(Arc<WorldDefinition>),
    /// A node's cached copy of the directory.
    View(Arc<ClusterView>),
    /// The state of every node and region.
    Status(Arc<ClusterStatus>),
    /// The result of one audit.
    Audit(AuditRecord),
    /// Earlier audits. Each lists at most 16 violations and 16 missing regions.
    Audits(Vec<AuditRecord>),
    /// The reasons why a check fails; none if it passes.
    Blockers(Vec<String>),
    /// What a restart of one node would do.
    RestartCheck(RestartCheck),
    /// The state of a drain or removal.
    Member {
        /// The node's current state.
        state: MemberState,
        /// The number of groups that still have, or are meant to have, a replica on the node.
        replica_count: u32,
    },
    /// The state of a move.
    Move {
        /// The intended replicas, leader first.
        nodes: Vec<NodeId>,
        /// Whether the region runs on exactly these nodes.
        is_complete: bool,
    },
    /// What a release has found.
    Recovery(RecoveryReport),
    /// A registered quantity.
    Quantity {
        /// The quantity's ID.
        id: QuantityId,
        /// The regions that have not reported it yet. They add it when they are reachable.
        pending_region_count: u32,
    },
    /// A message between nodes.
    #[doc(hidden)]
    Peer(PeerResponse),
    /// The progress of a change to the topology.
    TopologyChange(ChangeProgress),
    /// The regions and borders.
    Topology(Arc<WorldTopology>),
    /// What a cut consists of.
    CutRegions {
        /// The version of the latest change that was accepted before the cut began.
        topology_version: u64,
        /// The regions whose states form the cut.
        regions: RegionSet,
    },
    /// The current revision, which differs from that of a `Conditional` request.
    Revision(LogId),
    /// The versions of the members.
    Upgrade(UpgradeStatus),
    /// What an archiver needs to place the world in an archive.
    Origin {
        /// The checksum of the plan from which the world was created.
        input_checksum: u64,
        /// Whether an archiver has reported since the archive was last stopped.
        is_archived: bool,
        /// Whether the recording was stopped, and no archiver has reported since.
        is_recording_stopped: bool,
        /// The salvages that have led to the world and that no archive has recorded, oldest first.
        salvages: Arc<Vec<SalvageRecord>>,
    },
}

/// The state of a world's creation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreationProgress {
    /// Whether the creation is complete.
    pub is_running: bool,
    /// The regions that are not yet known to have all their replicas.
    pub missing_regions: Vec<RegionId>,
}

/// What a restart of one node would do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartCheck {
    /// The reasons to postpone the restart.
    pub blockers: Vec<String>,
    /// The groups that stop during the restart and then resume by themselves, with the cause.
    pub pauses: Vec<String>,
}

/// What the release of a group has found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryReport {
    /// The surviving voter with the longest log.
    pub survivor: NodeId,
    /// The last entry of that log.
    pub revision: LogId,
    /// The last log entry of each reachable replica.
    pub replicas: Vec<(NodeId, LogId)>,
    /// The nodes whose voters are lost.
    pub unreachable_nodes: Vec<NodeId>,
    /// The condition on which no commit is lost, for the operator.
    pub risks: Vec<String>,
    /// Whether the group was released; false for a dry run.
    pub is_applied: bool,
}

/// The state of a world's latest salvage. A node keeps the greatest value that it has heard of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Freeze {
    /// Whether a salvage has produced its output. No abort ends such a freeze.
    pub is_final: bool,
    /// Exceeds that of each earlier salvage that this one's nodes knew of.
    pub generation: u64,
    /// Random. It orders concurrent salvages.
    pub salvage_id: u64,
    /// Whether the nodes have resumed.
    pub is_aborted: bool,
}

impl Freeze {
    /// The state of a world whose successor runs.
    pub const SUPERSEDED: Self = Self {
        is_final: true,
        generation: 0,
        salvage_id: 0,
        is_aborted: false,
    };

    /// Returns whether a node with this record is frozen.
    pub fn is_active(self) -> bool {
        self.is_final || !self.is_aborted
    }

    /// Returns the cause and the remedy, for operators and clients.
    pub fn describe_state(self) -> &'static str {
        match self.is_final {
            true => {
                "the world was salvaged, and stays frozen; restart the nodes with the `successor` setting of the salvage, and run `zinc-flux restore`; if it has left no output, repeat `zinc-flux salvage`"
            }
            false => {
                "the world is frozen for a salvage; if that was interrupted, repeat `zinc-flux salvage`, or resume with `zinc-flux salvage --abort`"
            }
        }
    }
}
