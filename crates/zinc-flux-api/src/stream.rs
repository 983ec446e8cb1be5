//! The command stream: JSON Lines or [binary](crate::binary) messages, on an upgraded HTTP/1.1 connection.
//!
//! A client sends one [`Command`](crate::Command) per line. Commands are numbered from 0, and each
//! gets exactly one result, in any order. An empty line has no number and gets an empty reply.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{CommandResult, Problem};

/// The path at which a connection is upgraded.
pub const COMMAND_STREAM_PATH: &str = "/v1/commands/stream";
/// The value of the `Upgrade` header for JSON Lines.
pub const COMMAND_STREAM_PROTOCOL: &str = "zinc-flux-commands";

/// One line from the node. It has a result, a leader, or no field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StreamReply {
    /// The numbers of the commands that have this result.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub indexes: Vec<u64>,
    /// The result of commands that are committed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub applied: Option<CommandResult>,
    /// The result of commands that were refused, or whose outcome is unknown.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub problem: Option<Box<Problem>>,
    /// The leader that has just answered commands which this node forwarded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leader: Option<LeaderHint>,
}

/// Where the commands of a region need no forwarding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LeaderHint {
    /// The region.
    pub region: u32,
    /// The HTTP URL of its leader, as far as it is known.
    pub url: String,
}
