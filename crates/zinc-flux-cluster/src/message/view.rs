//! The part of the directory that every node caches.
//!
//! Invariant: a view equals the directory's state at the log entry `version`.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zinc_flux_ledger::salvage::SalvageRecord;
use zinc_flux_ledger::world::{GridLayout, WorldDefinition, WorldTopology};
use zinc_flux_ledger::{AccountId, QuantityDefinition, RegionId};
use zinc_flux_replication::{GroupId, LogId, NodeId};

use super::error::ControlError;
use super::registry::ShardId;
use super::topology::Removals;
use crate::paged_map::PagedMap;

/// The nodes of one group, preferred leader first.
pub type ReplicaNodes = SmallVec<[NodeId; 3]>;

/// A copy of the directory's world settings, membership, placement and tokens. It may lag.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterView {
    /// The directory log entry that the view reflects.
    pub version: LogId,
    /// The world, once its creation has begun.
    pub world: Option<WorldSummary>,
    /// The intended replicas of the directory.
    pub directory_nodes: ReplicaNodes,
    /// Every node that has joined.
    pub members: PagedMap<NodeId, Member>,
    /// The regions by index, in a snapshot of format 1. It is empty after decoding.
    pub(crate) format_1_regions: Vec<RegionPlacement>,
    /// The regions, and for a short time those that were removed.
    #[serde(skip)]
    pub regions: PagedMap<RegionId, RegionPlacement>,
    #[serde(skip)]
    pub(crate) removals: Removals,
    /// The shards of the account registry, indexed by shard ID. Format 1 had none, so the directory's
    /// snapshot stores them last.
    #[serde(skip)]
    pub shards: Vec<ShardPlacement>,
    /// The earlier placements of each moving group, where its replicas may still be.
    #[serde(skip)]
    pub(crate) move_sources: BTreeMap<GroupId, ReplicaNodes>,
    /// The HTTP tokens.
    pub tokens: Vec<TokenRecord>,
    /// The last versions of recent directory terms.
    pub(crate) term_ends: Vec<LogId>,
    pub(crate) page_versions: BTreeMap<PageKey, LogId>,
}

/// The world definition without its region graph.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorldSummary {
    /// A label for operators.
    pub name: String,
    /// Whether the creation is complete.
    pub is_running: bool,
    /// The format in which the world was created.
    pub format_version: u32,
    /// The quantity registry, indexed by quantity ID.
    pub quantities: Vec<QuantityDefinition>,
    /// The initial escrow bound of every link, indexed by quantity ID.
    pub escrow_bounds: Vec<u64>,
    /// The grid from which the region graph was generated.
    pub grid: Option<GridLayout>,
    /// Bytes for hosts, such as a terrain seed.
    pub host_parameters: Bytes,
}

/// What a world is created from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorldPlan {
    /// The world.
    pub definition: WorldDefinition,
    /// The number of nodes that must have joined before regions are placed.
    pub node_count: u32,
    /// Each region's first leader, indexed by region ID. If empty, the directory chooses.
    pub initial_leaders: Vec<NodeId>,
    /// A checksum of the input. An interrupted creation resumes only with the same value.
    pub input_checksum: u64,
}

/// A [`WorldPlan`], with the topology of a backup if that replaces the one of its definition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WorldInput {
    pub plan: Arc<WorldPlan>,
    pub topology: Option<Arc<WorldTopology>>,
    pub access: Option<Arc<InheritedAccess>>,
}

/// What a salvaged world passes on to its successor besides its regions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InheritedAccess {
    /// The HTTP tokens.
    pub tokens: Vec<TokenRecord>,
    /// The draining and the removed members. An active one joins when it starts.
    pub members: BTreeMap<NodeId, Member>,
    /// The results of administrative requests by key, in the directory's encoding; empty for none.
    pub request_results: Vec<u8>,
    /// The salvages that no archive has recorded, oldest first. The last is this one.
    pub salvages: Vec<SalvageRecord>,
}

/// What a node declares about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    /// The `host:port` at which peers reach the node.
    pub peer_address: String,
    /// The URL of the node's HTTP API.
    pub http_url: String,
    /// The node's machine.
    pub machine: String,
    /// The machine's rack.
    pub rack: Option<String>,
}

/// A node that has joined the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The node's addresses and failure domains.
    pub descriptor: NodeDescriptor,
    /// Whether the node may hold replicas.
    pub state: MemberState,
}

/// The operator's intent for a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    /// The node may hold replicas.
    Active,
    /// The node's replicas move elsewhere.
    Draining,
    /// The node holds no replica, and its peers refuse it.
    Removed,
}

/// Where a region is meant to run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionPlacement {
    /// The intended replicas, preferred leader first.
    pub nodes: ReplicaNodes,
    /// Whether an operator chose `nodes`, which excludes the region from load balancing.
    pub is_pinned: bool,
    /// The regions that share a border with this one.
    pub neighbors: SmallVec<[RegionId; 6]>,
}

/// Where a shard of the account registry is meant to run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlacement {
    /// The intended replicas, preferred leader first.
    pub nodes: ReplicaNodes,
    /// Whether the shard's group exists.
    pub is_created: bool,
}

/// An HTTP token. The secret is never stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRecord {
    /// The unique name, which the command feed shows as the caller.
    pub name: String,
    /// The SHA-256 hash of the secret.
    pub secret_hash: [u8; 32],
    /// The names of the granted scopes.
    pub scopes: Vec<String>,
}

/// The identity of a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum PageKey {
    Header,
    World,
    Tokens,
    Members(u32),
    Regions(u32),
    Shards,
    Removals,
    Moves,
    /// It has no contents. Its version is the revision of the checkpoint modes, which are in `World`.
    CheckpointModes,
}

impl ClusterView {
    /// Returns whether the world has been created completely.
    pub fn is_running(&self) -> bool {
        self.world.as_ref().is_some_and(|world| world.is_running)
    }

    /// Returns the quantity registry, which is empty before the world's creation.
    pub fn get_quantities(&self) -> &[QuantityDefinition] {
        self.world.as_ref().map_or(&[], |world| &world.quantities)
    }

    /// Returns each quantity with its default escrow bound.
    pub(crate) fn list_registry(&self) -> Vec<(QuantityDefinition, u64)> {
        let bounds = self.world.iter().flat_map(|world| &world.escrow_bounds);
        self.get_quantities()
            .iter()
            .cloned()
            .zip(bounds.copied())
            .collect()
    }

    /// Returns the directory's log index of the latest change of a checkpoint mode, or 0.
    pub(crate) fn get_checkpoint_mode_revision(&self) -> u64 {
        let version = self.page_versions.get(&PageKey::CheckpointModes);
        version.map_or(0, |version| version.index)
    }

    /// Returns whether `region` exists or has been removed.
    pub fn is_listed(&self, region: RegionId) -> bool {
        self.regions.contains_key(&region) || self.removals.regions.contains(region)
    }

    /// Iterates over the regions that have not been removed.
    pub fn iter_regions(&self) -> impl Iterator<Item = (RegionId, &RegionPlacement)> {
        let regions = self.regions.iter().map(|(&id, region)| (id, region));
        regions.filter(|&(id, _)| !self.removals.regions.contains(id))
    }

    /// Returns the members that have not been removed.
    pub fn iter_members(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        let members = self.members.iter().map(|(&node, member)| (node, member));
        members.filter(|(_, member)| member.state != MemberState::Removed)
    }

    pub(crate) fn iter_shards(&self) -> impl Iterator<Item = (ShardId, &ShardPlacement)> {
        (0..).map(ShardId).zip(&self.shards)
    }

    /// Returns the number of the registry's shards, once all of them exist.
    pub(crate) fn count_created_shards(&self) -> Option<u32> {
        let is_created = self.shards.iter().all(|shard| shard.is_created);
        Some(self.shards.len() as u32).filter(|&shard_count| is_created && shard_count > 0)
    }

    /// Returns the shard of `account`, once all shards exist.
    pub fn find_shard(&self, account: AccountId) -> Option<ShardId> {
        Some(ShardId::for_account(account, self.count_created_shards()?))
    }

    /// Returns the intended replicas of the directory, of every region and of every shard, in that
    /// order.
    pub(crate) fn iter_groups(&self) -> impl Iterator<Item = (GroupId, &ReplicaNodes)> {
        let regions = self
            .regions
            .iter()
            .map(|(id, region)| (GroupId(id.0), &region.nodes));
        let shards = (self.iter_shards()).map(|(id, shard)| (id.get_group(), &shard.nodes));
        std::iter::once((GroupId::DIRECTORY, &self.directory_nodes))
            .chain(regions)
            .chain(shards)
    }

    pub(crate) fn find_group_nodes(&self, group: GroupId) -> Option<&ReplicaNodes> {
        if group == GroupId::DIRECTORY {
            return Some(&self.directory_nodes);
        }
        if let Some(shard) = ShardId::from_group(group) {
            return Some(&self.shards.get(shard.0 as usize)?.nodes);
        }
        self.regions
            .get(&RegionId(group.0))
            .map(|region| &region.nodes)
    }

    pub(crate) fn get_group_nodes(&self, group: GroupId) -> Result<&ReplicaNodes, ControlError> {
        self.find_group_nodes(group).ok_or_else(|| {
            ControlError::NotFound(match ShardId::from_group(group) {
                Some(shard) => format!(
                    "registry shard {shard} does not exist: shard_count is {}",
                    self.shards.len()
                ),
                None => format!("region {group} does not exist"),
            })
        })
    }

    pub(crate) fn get_member(&self, node: NodeId) -> Result<&Member, ControlError> {
        let member = self.members.get(&node);
        member.ok_or_else(|| {
            ControlError::NotFound(format!("node {node} is not a member of the cluster"))
        })
    }

    /// Fails unless the world has been created completely.
    pub fn require_running(&self) -> Result<(), ControlError> {
        if self.is_running() {
            return Ok(());
        }
        Err(ControlError::Unavailable(
            "the world is not running; `zinc-flux init` creates it, or `zinc-flux restore` from a backup or a salvage".into(),
        ))
    }
}
