//! The regions and borders of a running world, and changes to them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_with::rust::maps_duplicate_key_is_error;
use utoipa::ToSchema;
use zinc_flux_ledger::salvage::SalvageRecord;
use zinc_flux_ledger::world::{RegionSet, WorldTopology};

use crate::{AccountKey, Amount, StateValue, WorldPlan};

/// The regions and borders, including the changes that are not complete yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Topology {
    /// Increases with every change, from 0.
    pub version: u64,
    /// The regions, in order of ID.
    pub regions: Vec<TopologyRegion>,
    /// The first and the last ID of each range that no new region may use.
    #[schema(value_type = Vec<Vec<u32>>)]
    pub removed_regions: RegionSet,
    /// An ID above that of every present and removed region.
    pub next_region_id: u32,
}

/// One region of the topology.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TopologyRegion {
    /// The region's ID.
    pub id: u32,
    /// The number of cells.
    pub cell_count: u32,
    /// The regions that share a border with this one.
    pub neighbors: Vec<u32>,
    /// Those of `neighbors` whose border is closed.
    pub closed_neighbors: Vec<u32>,
}

/// One change to the topology. Once accepted, it completes without its caller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum TopologyChange {
    /// Adds regions, borders or both.
    Add {
        /// The reason under which the regions' contents are a source.
        reason: String,
        /// The new regions.
        #[serde(default)]
        regions: Vec<NewRegion>,
        /// The new borders, between new or present regions.
        #[serde(default)]
        borders: Vec<NewBorder>,
    },
    /// Removes a region and its borders.
    RemoveRegion {
        /// The region to remove.
        region: u32,
        /// The region that receives its contents.
        heir: u32,
        /// The heir's cells that receive the region's. Without it, those must be empty.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        destination: Option<CellDestination>,
    },
    /// Stops sends and carries between two regions. Escrow still drains.
    CloseBorder([u32; 2]),
    /// Resumes them.
    OpenBorder([u32; 2]),
    /// Closes, drains and retires the border between two regions.
    RemoveBorder([u32; 2]),
}

/// Where the units in the cells of a removed region go.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CellDestination {
    /// To this cell of the heir.
    Cell(u32),
    /// Those of cell `i` go to the heir's cell at index `i` of this list, which covers every cell.
    CellMap(Vec<u32>),
    /// Those of cell `i` go to cell `i` modulo the heir's cell count. What would overflow there fills
    /// the first cells that have room.
    Modulo,
}

/// A region that is added to a running world.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRegion {
    /// An ID that no present or removed region has.
    pub id: u32,
    /// The number of cells.
    pub cell_count: u32,
    /// Ticks per second.
    pub tick_hz: f64,
    /// The rates to which occupancy raises `tick_hz`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wake: Option<crate::WakeRates>,
    /// By quantity name, the value of every cell. A missing quantity is zero.
    #[serde(default, deserialize_with = "maps_duplicate_key_is_error::deserialize")]
    pub cells: BTreeMap<String, Vec<Amount>>,
    /// The accounts, whose IDs must be unused.
    #[serde(default)]
    pub accounts: Vec<NewAccount>,
    /// The region's application state.
    #[serde(default, deserialize_with = "maps_duplicate_key_is_error::deserialize")]
    pub state: BTreeMap<String, StateValue>,
}

/// An account in a new region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewAccount {
    /// The account's ID.
    pub id: AccountKey,
    /// The balances, by quantity name.
    #[serde(default, deserialize_with = "maps_duplicate_key_is_error::deserialize")]
    pub balances: BTreeMap<String, Amount>,
    /// The account's application state.
    #[serde(default, deserialize_with = "maps_duplicate_key_is_error::deserialize")]
    pub state: BTreeMap<String, StateValue>,
}

/// A border that is added to a running world.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewBorder {
    /// The two regions.
    pub regions: [u32; 2],
    /// In each pair, the first cell is in the first region.
    pub cell_pairs: Vec<[u32; 2]>,
}

/// The progress of an accepted change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangeProgress {
    /// The topology version that the change produces, which also identifies it.
    pub version: u64,
    /// Whether the change is complete.
    pub is_complete: bool,
    /// What an incomplete change does and waits for.
    pub pending_work: Option<String>,
    /// The new accounts that were not created, because their ID came into use meanwhile.
    pub skipped_accounts: Vec<AccountKey>,
}

/// What a world whose topology has changed is restored from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestorePlan {
    /// The world's settings and nodes.
    pub plan: WorldPlan,
    /// Replaces the regions and borders of the plan's definition.
    #[schema(value_type = Object)]
    pub topology: WorldTopology,
    /// The tokens and members of a salvaged world.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub access: Option<InheritedAccess>,
    /// The world ID that the salvage has chosen. The nodes of any other successor refuse the plan.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor_id: Option<String>,
}

/// In a response, the ID of the node's world, once that runs. In a request, the client's world: a node
/// executes the request only if it belongs to that world or to a successor of it.
pub const WORLD_HEADER: &str = "zinc-flux-world";

/// The tokens and members with which a restored world starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InheritedAccess {
    /// The tokens.
    pub tokens: Vec<InheritedToken>,
    /// The draining and the removed nodes. An active one joins when it starts.
    pub nodes: Vec<InheritedNode>,
    /// The results of administrative requests, as the salvage has encoded them.
    #[serde(default)]
    pub request_results: crate::StateValue,
    /// The salvages that no archive has recorded, oldest first.
    #[serde(default)]
    #[schema(value_type = Vec<Object>)]
    pub salvages: Vec<SalvageRecord>,
}

/// What an archiver needs to know of a running world besides its regions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArchivedWorld {
    /// The world's UUID.
    pub id: String,
    /// The worlds from which salvages have led to it, oldest first.
    pub ancestor_ids: Vec<String>,
    /// The checksum of the input from which it was created.
    pub input_checksum: u64,
    /// Whether an archiver has reported since the archive was last stopped.
    pub is_archived: bool,
    /// Whether the recording was stopped, and no archiver has reported since.
    pub is_recording_stopped: bool,
    /// The salvages that have led to it and that no archive has recorded, oldest first.
    #[schema(value_type = Vec<Object>)]
    pub salvages: Vec<SalvageRecord>,
    /// The tokens.
    pub tokens: Vec<InheritedToken>,
    /// The names of the quantities, in order of ID.
    pub quantities: Vec<String>,
    /// The HTTP URL of each node, by node ID.
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    pub node_urls: std::collections::BTreeMap<u32, String>,
}

/// A token without its secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InheritedToken {
    /// The token's name.
    pub name: String,
    /// The SHA-256 of its secret.
    #[schema(value_type = Vec<u8>)]
    pub secret_hash: [u8; 32],
    /// The names of its scopes.
    pub scopes: Vec<String>,
}

/// A member of a salvaged world.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InheritedNode {
    /// The node's ID.
    pub id: u32,
    /// Whether it may hold replicas.
    pub state: crate::NodeState,
    /// The `host:port` at which peers reach it.
    pub peer_address: String,
    /// The URL of its HTTP API.
    pub http_url: String,
    /// Its machine.
    pub machine: String,
    /// The machine's rack.
    pub rack: Option<String>,
}
