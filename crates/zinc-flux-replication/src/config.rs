//! Settings of a node's Raft groups. The delays affect availability and cost, never safety.

use std::time::Duration;

use crate::{NodeId, StateDecoder};

/// The period of retransmissions, and of the other checks that run while something is outstanding.
pub(crate) const RETRANSMIT_INTERVAL: Duration = Duration::from_millis(100);

/// The silences after which a voter's node counts as failed, so that the other two continue as the
/// only voters. `journal/demotion.md` compares other values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DemotionDelays {
    /// The silence of a node whose connection was closed or refused, as after the end of its process.
    pub after_disconnection: Duration,
    /// The silence of any other node, which may only be paused or partitioned.
    pub after_silence: Duration,
}

impl DemotionDelays {
    /// For a cluster in which no other machine can take a failed voter's place.
    pub const WITHOUT_SPARE: Self = Self {
        after_disconnection: Duration::from_millis(250),
        after_silence: Duration::from_millis(1500),
    };

    /// A silent voter can resume at any time and then stand in for another, so it stays a voter
    /// unless its replacement is overdue. An ended process cannot, because it must rejoin first.
    pub const WITH_SPARE: Self = Self {
        after_silence: Duration::from_secs(5),
        ..Self::WITHOUT_SPARE
    };
}

/// Settings of [`Replication`](crate::Replication).
#[derive(Clone, Debug)]
pub struct ReplicationConfig {
    /// This node.
    pub node_id: NodeId,
    /// The source of incarnation and replica IDs. It must differ on every start of every node.
    pub seed: u64,
    /// The minimum interval between appends to a follower outside the commit quorum. Zero sends
    /// every entry to every follower at once.
    pub lazy_follower_delay: Duration,
    /// The longest time, besides a transit, for which a write waits so that staged and received
    /// entries share a sync.
    pub sync_merge_delay: Duration,
    /// When a failed voter is demoted. With `None`, no replica can restart while another is down.
    pub demotion_delays: Option<DemotionDelays>,
    /// The readiness of a replica's host before the first call of `set_host_ready`.
    pub is_host_initially_ready: bool,
    /// Whether no other node can hold a replica, so that an only voter may trust its disk.
    pub is_one_node_world: bool,
    /// The most idle groups that one slice of a sweep visits. Fewer start an election or send a message.
    pub max_slice_group_count: usize,
    /// Larger data of a snapshot is stored and sent as a blob. It is also the smallest window of a
    /// follower's download, and must be positive.
    pub max_whole_snapshot_bytes: usize,
    /// Decodes the snapshots that have blobs or are large.
    pub decode_state: StateDecoder,
}

impl ReplicationConfig {
    /// Returns the defaults, with eager followers and immediate syncs.
    pub fn new(node_id: NodeId, seed: u64) -> Self {
        Self {
            node_id,
            seed,
            lazy_follower_delay: Duration::ZERO,
            sync_merge_delay: Duration::ZERO,
            demotion_delays: Some(DemotionDelays::WITHOUT_SPARE),
            is_host_initially_ready: true,
            is_one_node_world: false,
            max_slice_group_count: 512,
            max_whole_snapshot_bytes: 1 << 20,
            decode_state: |_, _| None,
        }
    }
}
