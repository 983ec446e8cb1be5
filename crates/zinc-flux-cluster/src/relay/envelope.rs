//! The header of a message that names its own path.
//!
//! Invariant: a message only advances to a later position of its path, so it cannot circulate.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zinc_flux_replication::{NodeId, Outbox};

use super::overlay::Path;
use super::shortcuts::ShortcutKind;
use super::{PathKind, RELAY_CHANNEL};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ProbeSideEffect {
    /// The last relay also answers.
    Receipt,
    /// The destination checks its own path to the source, if that is not the reverse path.
    ReturnPathCheck,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Content {
    /// A message of `channel` follows. If `is_detour`, the destination answers on the reverse path.
    Message {
        channel: u8,
        is_detour: bool,
    },
    /// The destination returns `send_time` on the reverse path.
    Probe {
        send_time: Duration,
        side_effect: Option<ProbeSideEffect>,
    },
    ProbeReply {
        send_time: Duration,
    },
    /// A probe has reached the last relay before `destination`.
    Receipt {
        destination: NodeId,
    },
    /// Asks the destination to use a direct connection instead of the overlay.
    ShortcutRequest(ShortcutKind),
    ShortcutGrant(ShortcutKind),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Envelope {
    pub path: Path,
    /// The default path for which `path` stands.
    pub kind: PathKind,
    pub content: Content,
}

impl Envelope {
    /// Queues this envelope, and the payload that `encode` appends, for the path's second node.
    pub fn send(&self, outbox: &mut Outbox, encode: impl FnOnce(&mut Vec<u8>)) {
        outbox.push(self.path[1], RELAY_CHANNEL, |packet| {
            postcard::to_io(self, &mut *packet).expect("a path has a size");
            encode(packet);
        });
    }

    /// Returns the nodes after `receiver`, unless `sender` does not precede it.
    pub fn find_remaining_nodes(&self, sender: NodeId, receiver: NodeId) -> Option<&[NodeId]> {
        let position = self.path.iter().position(|&node| node == receiver)?;
        (self.path[..position].last() == Some(&sender)).then(|| &self.path[position + 1..])
    }
}
