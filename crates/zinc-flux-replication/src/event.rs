//! What the groups tell their state machines.
//!
//! Invariant: events are consumed in order. A state machine that has handled every event before a
//! [`GroupEvent::SnapshotRequested`] is exactly at that request's log index.

use bytes::Bytes;

use crate::membership::Membership;
use crate::{DecodedState, GroupId, LogId, NodeId, ReplicaId};

/// An output of [`Replication::poll_event`](crate::Replication::poll_event).
#[derive(Debug)]
#[expect(missing_docs, reason = "each variant's text describes its fields")]
pub enum GroupEvent {
    /// The state of `group` is now the snapshot taken at `index`: `decoded` if there is one, and
    /// otherwise `data`. It is the first event of every replica, and recurs when a lagging or damaged
    /// follower receives a snapshot. For the latter, delivered entries may be delivered again.
    StateLoaded {
        group: GroupId,
        index: u64,
        data: Bytes,
        decoded: Option<DecodedState>,
    },
    /// The entry `id` is committed. Indexes increase, with gaps for internal entries.
    Committed {
        group: GroupId,
        id: LogId,
        data: Bytes,
    },
    /// This replica leads `group` in `term` and has delivered its whole log. Proposals succeed
    /// until leadership is lost.
    LeadershipAcquired { group: GroupId, term: u64 },
    /// Leadership ended. A pending proposal is committed if its ID is delivered later, discarded
    /// if an entry of a higher term is delivered first, and unknown after a `StateLoaded`.
    LeadershipLost { group: GroupId },
    /// The leader or the members of `group` changed.
    RouteChanged { group: GroupId },
    /// The delivered state includes every entry committed before the read `token` was requested.
    ReadReady { group: GroupId, token: u64 },
    /// The caller must encode the state of `request.group` and pass it to `provide_snapshot`, or call
    /// `abandon_snapshot`.
    SnapshotRequested { request: SnapshotRequest },
    /// This node no longer holds a replica of `group`.
    ReplicaRemoved { group: GroupId },
    /// `reporter` has accepted a newer process with this node's ID. This process must stop.
    IdentitySuperseded { reporter: NodeId },
}

/// The log position at which a snapshot is requested.
#[derive(Debug)]
pub struct SnapshotRequest {
    /// The group whose state is requested.
    pub group: GroupId,
    pub(crate) replica: ReplicaId,
    pub(crate) id: LogId,
    pub(crate) membership: Box<Membership>,
}
