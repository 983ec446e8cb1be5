//! What a salvage asks of a node. The encoding belongs to one release, like the peer protocol.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zinc_flux_blob::BlobReference;
use zinc_flux_ledger::salvage::{
    AdjustmentCause, PendingAddition, RegionLog, RegisteredAccount, SalvageRecord,
};
use zinc_flux_ledger::world::{RegionSet, WorldDefinition, WorldTopology};
use zinc_flux_ledger::{AccountId, RegionId, WorldId};
use zinc_flux_replication::{GroupId, LogId, NodeId, Quorums, ReplicaId, encode_value};

use super::Freeze;
use crate::control::directory::RequestResults;
use crate::message::{ClusterView, Member, NodeDescriptor, TokenRecord, WorldSummary};

pub(super) const REGISTRY_PAGE_LENGTH: usize = 1 << 18;

/// A request to one node. Each is idempotent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SalvageRequest(pub(super) RequestKind);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum RequestKind {
    /// Merges the freeze, if there is one. Returns `Survey`.
    Survey(Option<Freeze>),
    /// Returns `Directory`, from the node's cached view.
    ReadView,
    /// Returns `Directory` or `Region`, from the whole log of the node's replica. Refuses a log that ends
    /// before the `LogId`, as after a restart on an old disk.
    ReadLog(GroupId, LogId),
    /// Returns `Blobs`: those from the first index to the second, exclusive, of the group's last `ReadLog`.
    ReadBlobs(GroupId, u32, u32),
    /// Returns `Blobs`, with this one from the node's store.
    FindBlob(BlobReference),
    /// Like `ReadLog`, for a region, without what the node cannot read from its blobs.
    ReadDamagedLog(GroupId, LogId),
    /// Returns `Accounts`: up to [`REGISTRY_PAGE_LENGTH`] entries of the node's replica of a shard, from this ID on.
    ReadRegistry(GroupId, AccountId),
}

/// What `ReadDamagedLog` has left out of a region.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct OmittedData {
    /// The accounts whose stored entries are unreadable.
    pub accounts: Vec<AccountId>,
    /// Whether that includes the history which the archive has not acknowledged.
    pub includes_history: bool,
}

impl OmittedData {
    pub fn list_causes(&self) -> impl Iterator<Item = AdjustmentCause> {
        (self.accounts.iter())
            .map(|&account| AdjustmentCause::LostAccountState { account })
            .chain((self.includes_history).then_some(AdjustmentCause::LostHistory))
    }
}

/// The answer to a [`SalvageRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SalvageResponse(pub(super) ResponseKind);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ResponseKind {
    Survey(Box<NodeSurvey>),
    Directory(Box<DirectorySummary>),
    Region(RegionLog, Vec<BlobReference>, OmittedData),
    Refusal(String),
    /// `None` stands for one that is damaged or absent.
    Blobs(Vec<Option<Bytes>>),
    /// The replica's state cannot be encoded, because one of its blobs is damaged.
    DamagedRegion,
    /// `None` if the node has no such replica, or is still loading it.
    Accounts(Option<Vec<RegisteredAccount>>),
}

impl SalvageRequest {
    /// Returns the bytes for [`decode`](Self::decode).
    pub fn encode(&self) -> Bytes {
        encode_value(self)
    }

    /// Parses the result of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(bytes)
    }

    /// Returns whether the response may be as large as a region.
    pub fn is_bulk_read(&self) -> bool {
        !matches!(self.0, RequestKind::Survey(_))
    }
}

impl SalvageResponse {
    /// Returns the bytes for [`decode`](Self::decode).
    pub fn encode(&self) -> Bytes {
        encode_value(self)
    }

    /// Parses the result of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(bytes)
    }

    /// Adds the IDs of the worlds that the node's world succeeds, oldest first. Only its driver knows them.
    pub fn set_ancestor_ids(&mut self, ancestor_ids: &[WorldId]) {
        if let ResponseKind::Survey(survey) = &mut self.0 {
            survey.ancestor_ids = ancestor_ids.to_vec();
        }
    }
}

/// What one node holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct NodeSurvey {
    pub world_id: WorldId,
    pub ancestor_ids: Vec<WorldId>,
    pub node_id: NodeId,
    pub descriptor: NodeDescriptor,
    pub seeds: BTreeMap<NodeId, String>,
    pub freeze: Option<Freeze>,
    /// Whether `freeze` would survive a restart.
    pub is_synced: bool,
    /// The version of the cached view, if that has a world.
    pub view_version: Option<LogId>,
    /// Those of the directory and of the regions. A restore rebuilds the account registry.
    pub replicas: BTreeMap<GroupId, ReplicaSurvey>,
    /// The end of the log of each replica of a shard.
    pub shards: BTreeMap<GroupId, LogId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ReplicaSurvey {
    pub replica_id: ReplicaId,
    pub last_log_id: LogId,
    pub applied_index: u64,
    /// Whether the replica has confirmed since its start that its disk is not an old copy.
    pub has_rejoined: bool,
    pub quorums: Quorums,
    pub voters: Vec<(NodeId, ReplicaId)>,
    pub halted_peers: Vec<RegionId>,
    /// Whether the region is being added, and this replica has not applied its activation.
    pub is_staged: bool,
    /// Whether an earlier release has left a lossy recovery of the group unfinished.
    pub has_unfinished_recovery: bool,
}

/// What a salvage needs of the directory. A cached view lacks the fields from `definition` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::control) struct DirectorySummary {
    pub version: LogId,
    pub world: Option<WorldSummary>,
    pub members: BTreeMap<NodeId, Member>,
    pub tokens: Vec<TokenRecord>,
    pub regions: Vec<RegionId>,
    pub removed_regions: RegionSet,
    pub heirs: BTreeMap<RegionId, RegionId>,
    pub definition: Option<WorldDefinition>,
    pub topology: WorldTopology,
    pub initial_totals: Option<Vec<u128>>,
    /// The version and the description of each incomplete topology change.
    pub pending_changes: Vec<(u64, String)>,
    /// The version and the region of each incomplete removal.
    pub pending_removals: Vec<(u64, RegionId)>,
    pub request_results: RequestResults,
    pub additions: Vec<PendingAddition>,
    pub input_checksum: Option<u64>,
    pub salvages: Vec<SalvageRecord>,
}

impl DirectorySummary {
    pub fn from_view(view: &ClusterView) -> Self {
        Self {
            version: view.version,
            world: view.world.clone(),
            members: (view.members.iter())
                .map(|(&node, member)| (node, member.clone()))
                .collect(),
            tokens: view.tokens.clone(),
            regions: view.iter_regions().map(|(region, _)| region).collect(),
            removed_regions: view.removals.regions.clone(),
            heirs: view.removals.iter_heirs().collect(),
            definition: None,
            topology: WorldTopology::default(),
            initial_totals: None,
            pending_changes: Vec::new(),
            pending_removals: Vec::new(),
            request_results: RequestResults::default(),
            additions: Vec::new(),
            input_checksum: None,
            salvages: Vec::new(),
        }
    }

    /// Takes the fields of `view`, which is more recent than the directory's surviving log.
    pub fn update_from_view(self, view: Self) -> Self {
        Self {
            definition: self.definition,
            topology: self.topology,
            initial_totals: self.initial_totals,
            pending_changes: self.pending_changes,
            pending_removals: self.pending_removals,
            request_results: self.request_results,
            additions: self.additions,
            input_checksum: self.input_checksum,
            salvages: self.salvages,
            ..view
        }
    }
}
