//! Changes to a cluster. Every request is idempotent.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zinc_flux_ledger::world::WorldDefinition;

use crate::NodeState;

/// What a world is created from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WorldPlan {
    /// The quantities, regions and borders.
    #[schema(value_type = Object)]
    pub definition: WorldDefinition,
    /// The number of nodes that must have joined before regions are placed.
    pub node_count: u32,
    /// Each region's first leader, indexed by region ID. If empty, nodes get consecutive blocks.
    #[serde(default)]
    pub initial_leaders: Vec<u32>,
    /// A checksum of the input. An interrupted creation resumes only with the same value.
    pub input_checksum: u64,
}

/// The state of a world's creation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CreationProgress {
    /// Whether the creation is complete.
    pub is_running: bool,
    /// The regions that are not yet known to have all their replicas.
    pub missing_regions: Vec<u32>,
}

/// Drains, removes or reactivates a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NodeStateRequest {
    /// The requested state.
    pub state: NodeState,
}

/// The progress of a drain or a removal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeProgress {
    /// The node's current state.
    pub state: NodeState,
    /// The number of groups that still have, or are meant to have, a replica on the node.
    pub replica_count: u32,
}

/// Sets and pins a region's placement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveRequest {
    /// The leader, optionally followed by followers. An empty list only removes the pin.
    pub nodes: Vec<u32>,
}

/// The progress of a move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MoveProgress {
    /// The intended replicas, leader first.
    pub nodes: Vec<u32>,
    /// Whether the region runs on exactly these nodes.
    pub is_complete: bool,
}

/// Changes a region's tick rate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TickRateRequest {
    /// Ticks per second.
    pub tick_hz: f64,
    /// The rates to which occupancy raises `tick_hz`. Without them, the region keeps those that it has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wake: Option<crate::WakeRates>,
    /// Whether to remove the wake rates, so that the rate is fixed. It excludes `wake`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub removes_wake: bool,
}

/// The options of a recovery.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoveryRequest {
    /// Whether to return the report without changing anything.
    pub dry_run: bool,
}

/// What the release of a group has found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecoveryReport {
    /// The surviving voter with the longest log.
    pub survivor: u32,
    /// The last log entry of each reachable replica.
    pub replicas: Vec<ReplicaLog>,
    /// The nodes whose voters are lost.
    pub unreachable_nodes: Vec<u32>,
    /// The condition on which no commit is lost.
    pub risks: Vec<String>,
    /// Whether the group was released; false for a dry run.
    pub is_applied: bool,
    /// As `?revision=`, it limits a recovery to the state that this report describes.
    #[serde(default)]
    pub revision: String,
}

/// The end of one replica's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaLog {
    /// The replica's node.
    pub node: u32,
    /// The term of the last entry.
    pub term: u64,
    /// The index of the last entry.
    pub index: u64,
}

/// A change of a quantity's checkpoint mode.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CheckpointModeRequest {
    /// The quantity's name.
    pub quantity: String,
    /// `exact` or `covered`.
    #[schema(value_type = String, pattern = "^(exact|covered)$")]
    pub checkpoint_mode: crate::CheckpointMode,
}

/// A registered quantity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QuantityProgress {
    /// The quantity's ID.
    pub id: u16,
    /// The regions that have not reported it and the latest checkpoint modes yet. They follow when they are reachable.
    pub pending_region_count: u32,
}

/// A permission of a token. No scope implies another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Reads, status, audits and metrics.
    Read,
    /// Commands.
    Command,
    /// Sources and sinks within commands.
    SourceSink,
    /// Changes to the cluster, backups and tokens.
    Admin,
    /// Sessions of remote hosts, which run regions and can make every request of the host API.
    Host,
}

impl Scope {
    /// Every scope.
    pub const ALL: [Self; 5] = [
        Self::Read,
        Self::Command,
        Self::SourceSink,
        Self::Admin,
        Self::Host,
    ];

    /// Returns the name that JSON uses.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Command => "command",
            Self::SourceSink => "source_sink",
            Self::Admin => "admin",
            Self::Host => "host",
        }
    }
}

impl std::str::FromStr for Scope {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let scope = Self::ALL.into_iter().find(|scope| scope.as_str() == name);
        scope.ok_or_else(|| {
            format!(
                "scope {name:?} is not one of {:?}",
                Self::ALL.map(Self::as_str)
            )
        })
    }
}

/// Creates a token. The caller chooses the secret, so that a retry creates the same token.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    /// The unique name, which the command feed shows as the caller.
    pub name: String,
    /// 32 to 256 random printable ASCII characters. The cluster stores only their hash.
    pub secret: String,
    /// The granted scopes.
    pub scopes: Vec<Scope>,
}

/// A token without its secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// The unique name.
    pub name: String,
    /// The granted scopes.
    pub scopes: Vec<Scope>,
}

/// Every token except the bootstrap token of the node configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    /// The tokens.
    pub tokens: Vec<Token>,
    /// Whether the request was sent with the node's bootstrap token.
    #[serde(default)]
    pub is_bootstrap_caller: bool,
}
