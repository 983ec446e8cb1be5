//! The wire format of the replication channel.
//!
//! Raft messages are converted to and from plain structures, because the `protobuf` version that
//! `raft` depends on must not parse input (RUSTSEC-2024-0437).

use bytes::Bytes;
use raft::eraftpb::{self, Entry, EntryType, MessageType};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zinc_flux_blob::BlobReference;
use zinc_flux_prefetch::RecordArena;

use crate::membership::Membership;
use crate::sync_meter::SyncReport;
use crate::{GroupId, LogId, NodeId, ReplicaId};

/// A packet or message that was rejected without any effect.
#[derive(Debug, thiserror::Error)]
pub enum MessageError {
    /// A packet ends inside a message.
    #[error("packet ends inside a message: remaining_bytes is {remaining_bytes}")]
    TruncatedPacket {
        /// The length of the incomplete message.
        remaining_bytes: usize,
    },
    /// A packet was damaged before its encryption or after its decryption.
    #[error("the packet of {packet_bytes} bytes fails its checksum")]
    ChecksumMismatch {
        /// The length of the packet.
        packet_bytes: usize,
    },
    /// The payload is not a message.
    #[error("replication message is malformed: {0}")]
    Malformed(#[from] postcard::Error),
    /// A field has a value that no peer sends.
    #[error("replication message has an invalid {0}")]
    InvalidField(&'static str),
    /// A Raft message refers to an entry that the receiver's log cannot hold.
    #[error(
        "{message_type:?} with index {index} and commit {commit_index} contradicts last_index {last_index}"
    )]
    #[expect(missing_docs, reason = "the message describes the fields")]
    InvalidLogPosition {
        message_type: MessageType,
        index: u64,
        commit_index: u64,
        last_index: u64,
    },
}

/// Returns the `postcard` encoding of `value`, whose collections must know their length.
pub fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value)
        .expect("encoding to memory cannot fail")
        .into()
}

pub(crate) fn decode_membership(data: &[u8]) -> Result<Membership, MessageError> {
    let membership: Membership = postcard::from_bytes(data)?;
    membership
        .is_valid()
        .then_some(membership)
        .ok_or(MessageError::InvalidField("membership"))
}

/// A message between two nodes. `Data` holds an entry, which a received message borrows.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum NodeMessage<Data = Bytes> {
    Hello(Hello),
    /// The sender has accepted a newer incarnation of the receiver than `incarnation`.
    Superseded {
        incarnation: u64,
    },
    Heartbeat {
        session: u64,
        heartbeat: Heartbeat,
    },
    /// Valid only between the two incarnations that `session` is derived from.
    Group {
        #[serde(with = "postcard::fixint::le")]
        session: u64,
        group: GroupId,
        message: GroupMessage<Data>,
    },
    /// `node` has not answered the sender's probe, which times out in `timeout_ms`.
    Suspicion {
        node: NodeId,
        timeout_ms: u32,
    },
    /// The packet holds the entries of a frame of the sender's host.
    FrameEnd,
    /// No commit waits for the packet's entries, because the receiver is their lazy follower.
    LazyEntries,
    /// Of the sender's followers whose leader is on the receiver.
    RoleDigest(Box<RoleDigest>),
    /// The buckets of a `RoleDigest` that differ from the leader's, with one bit for each.
    RoleMismatch(u32),
    /// The sender's sweeps have used up a budget of the slice with this number.
    SliceEnd(u64),
    /// The sender has handled the `SliceEnd` with this number.
    SliceAcknowledgement(u64),
}

pub(crate) const ROLE_BUCKET_COUNT: usize = 32;

/// For each bucket of groups, the XOR of the hashes of their followers' roles.
pub(crate) type RoleDigest = [u64; ROLE_BUCKET_COUNT];

/// A probe of the failure detector or its answer, with the state of its sender.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub is_reply: bool,
    /// When the probe left, by its sender's clock.
    pub probe_time_us: u64,
    pub condition: NodeCondition,
}

/// What makes a running node slow to respond.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct NodeCondition {
    /// How long the node may be busy with one of its regions.
    pub stall_allowance_ms: u32,
    pub disk: SyncReport,
}

/// Returns the group of an encoded [`NodeMessage::Group`], without decoding the rest.
pub(crate) fn peek_group(payload: &[u8]) -> Option<GroupId> {
    const GROUP_VARIANT_INDEX: u32 = 3;
    let (variant_index, _session, group): (u32, [u8; 8], GroupId) =
        postcard::from_bytes(payload).ok()?;
    (variant_index == GROUP_VARIANT_INDEX).then_some(group)
}

/// One step of the challenge-response handshake that starts a session.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub incarnation: u64,
    /// The receiver's incarnation that the sender accepts.
    pub accepted_incarnation: Option<u64>,
    pub challenge: u64,
    /// The challenge of the message that this one answers.
    pub response: Option<u64>,
    pub needs_reply: bool,
}

/// A message about one group.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum GroupMessage<Data = Bytes> {
    Replica {
        from: ReplicaId,
        to: ReplicaId,
        message: ReplicaMessage<Data>,
    },
    /// Asks for the durable state of the receiver's replica and tombstone.
    Probe {
        round: u64,
    },
    ProbeReply {
        round: u64,
        reports: Vec<ReplicaReport>,
    },
    /// Asks the receiver to mint a replica, to be added as a learner to the committed `membership`.
    CreateReplica {
        membership: Membership,
    },
    ReplicaCreated {
        membership_id: LogId,
        replica: ReplicaId,
    },
    /// Asks for a committed configuration that is newer than `known_id`.
    MembershipQuery {
        known_id: LogId,
    },
    CommittedMembership(Membership),
    UnknownReplica {
        replica: ReplicaId,
    },
    /// Asks the receiver to rejoin as `replica`, a voter of the committed `membership` that it has
    /// lost and without which there is no quorum.
    RestoreReplica {
        membership: Membership,
        replica: ReplicaId,
    },
}

/// A message between two replicas.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ReplicaMessage<Data = Bytes> {
    Raft {
        readiness: Readiness,
        message: RaftMessage<Data>,
    },
    /// Reports a follower's state to the presumed leader.
    FollowerStatus {
        readiness: Readiness,
        has_leader: bool,
    },
    NotLeader,
    /// Asks a follower whether it, like the leader, reaches no rejoined replica on `node`.
    UnreachableQuery {
        node: NodeId,
    },
    UnreachableConfirmation {
        node: NodeId,
    },
    /// Asks a voter whether its rejoin still waits for a peer.
    ProbingQuery,
    ProbingConfirmation,
    /// Asks for parts of the blobs of the leader's snapshot, and shows that its download continues.
    BlobRequest {
        snapshot_index: u64,
        chunks: Vec<ChunkId>,
    },
    BlobChunk {
        chunk: ChunkId,
        data: Data,
    },
    /// Asks the leader for a snapshot, because the sender's state has a damaged blob.
    RepairRequest,
    /// Keeps a replica without state from being dropped while its leader's messages wait for a sync.
    KeepAlive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ChunkId {
    pub blob: BlobReference,
    pub offset: u32,
    pub size_bytes: u32,
}

impl ChunkId {
    pub fn get_range(self) -> std::ops::Range<usize> {
        self.offset as usize..self.offset as usize + self.size_bytes as usize
    }
}

/// How much of a replica's role it can fulfil, in increasing order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Readiness {
    /// Its node does not hold it.
    Missing,
    /// It processes no Raft messages.
    Probing,
    /// It accepts entries, but is below its log floor or its disk is stalled.
    Lagging,
    /// It is a full member whose host is not ready to lead.
    Following,
    ReadyToLead,
}

/// The durable state of a live or removed replica, as a rejoining peer reads it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaReport {
    pub replica: ReplicaId,
    pub term: u64,
    pub last_log_id: LogId,
    pub committed_membership: Membership,
    /// The last configuration in the log, committed or not.
    pub latest_membership: Membership,
}

impl ReplicaReport {
    /// Describes a log that ends with the committed `membership`.
    pub fn from_membership(replica: ReplicaId, membership: &Membership) -> Self {
        Self {
            replica,
            term: membership.id.term,
            last_log_id: membership.id,
            committed_membership: membership.clone(),
            latest_membership: membership.clone(),
        }
    }
}

/// The Raft message types that cross the network. A type's index is its wire value.
const MESSAGE_TYPES: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgTimeoutNow,
];

/// Terms and indexes stay below this value, so that arithmetic on them cannot overflow.
const MAX_COUNTER: u64 = 1 << 62;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage<Data = Bytes> {
    type_index: u8,
    term: u64,
    log_id: LogId,
    commit: LogId,
    reject_hint: Option<u64>,
    /// For a snapshot, the encoded membership.
    context: Bytes,
    entries: SmallVec<[WireEntry<Data>; 1]>,
    /// With the encoded manifest.
    snapshot: Option<Box<(LogId, Bytes)>>,
}

#[derive(Debug, Serialize, Deserialize)]
struct WireEntry<Data> {
    term: u64,
    is_membership: bool,
    data: Data,
}

pub(crate) fn is_membership_entry(entry: &Entry) -> bool {
    entry.entry_type == EntryType::EntryConfChangeV2
}

pub(crate) fn build_entry(id: LogId, is_membership: bool, data: Bytes) -> Entry {
    let entry_type = if is_membership {
        EntryType::EntryConfChangeV2
    } else {
        EntryType::EntryNormal
    };
    Entry {
        entry_type,
        term: id.term,
        index: id.index,
        data,
        ..Entry::default()
    }
}

impl From<eraftpb::Message> for RaftMessage {
    fn from(mut message: eraftpb::Message) -> Self {
        let type_index = MESSAGE_TYPES
            .iter()
            .position(|&known| known == message.msg_type);
        let entries = message.take_entries().into_iter().map(|entry| WireEntry {
            term: entry.term,
            is_membership: is_membership_entry(&entry),
            data: entry.data,
        });
        let snapshot = message.snapshot.take().map(|snapshot| {
            let metadata = snapshot.get_metadata();
            Box::new((
                LogId {
                    term: metadata.term,
                    index: metadata.index,
                },
                snapshot.data,
            ))
        });
        Self {
            type_index: type_index.expect("requests are never forwarded through raft") as u8,
            term: message.term,
            log_id: LogId {
                term: message.log_term,
                index: message.index,
            },
            commit: LogId {
                term: message.commit_term,
                index: message.commit,
            },
            reject_hint: message.reject.then_some(message.reject_hint),
            context: message.context,
            entries: entries.collect(),
            snapshot,
        }
    }
}

impl RaftMessage<&[u8]> {
    pub fn into_raft(
        self,
        from: ReplicaId,
        to: ReplicaId,
        arena: &mut RecordArena,
    ) -> Result<eraftpb::Message, MessageError> {
        let msg_type = MESSAGE_TYPES.get(usize::from(self.type_index));
        let snapshot_index = self
            .snapshot
            .as_ref()
            .map_or(0, |snapshot| snapshot.0.index);
        if self.term == 0 || self.term.max(self.log_id.index).max(snapshot_index) >= MAX_COUNTER {
            return Err(MessageError::InvalidField("term or index"));
        }
        let mut message = eraftpb::Message {
            msg_type: *msg_type.ok_or(MessageError::InvalidField("type"))?,
            from: from.0,
            to: to.0,
            term: self.term,
            log_term: self.log_id.term,
            index: self.log_id.index,
            commit: self.commit.index,
            commit_term: self.commit.term,
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or(0),
            context: self.context,
            ..eraftpb::Message::default()
        };
        let mut entries = Vec::with_capacity(self.entries.len());
        for (entry, index) in self.entries.into_iter().zip(self.log_id.index + 1..) {
            if !(1..=self.term).contains(&entry.term) {
                return Err(MessageError::InvalidField("entry term"));
            }
            if entry.is_membership {
                decode_membership(entry.data)?;
            }
            entries.push(build_entry(
                LogId {
                    term: entry.term,
                    index,
                },
                entry.is_membership,
                arena.copy_record(entry.data),
            ));
        }
        message.entries = entries.into();
        if let Some((id, data)) = self.snapshot.map(|snapshot| *snapshot) {
            let membership = decode_membership(&message.context)?;
            message.set_snapshot(build_snapshot(id, &membership, data));
        }
        Ok(message)
    }
}

pub(crate) fn build_snapshot(id: LogId, membership: &Membership, data: Bytes) -> eraftpb::Snapshot {
    let mut snapshot = eraftpb::Snapshot {
        data,
        ..eraftpb::Snapshot::default()
    };
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (id.term, id.index);
    metadata.set_conf_state(membership.to_conf_state());
    snapshot
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn never_passes_raft_the_only_message_whose_entries_it_parses() {
        assert!(!MESSAGE_TYPES.contains(&MessageType::MsgPropose));
    }

    #[test]
    fn peeks_only_at_group_messages() {
        let (session, group) = (u64::MAX, GroupId(300));
        let message: GroupMessage = GroupMessage::Probe { round: 1 };
        assert_eq!(
            peek_group(&encode_value(&NodeMessage::Group {
                session,
                group,
                message
            })),
            Some(group)
        );
        assert_eq!(
            peek_group(&encode_value(&NodeMessage::<Bytes>::Superseded {
                incarnation: 1
            })),
            None
        );
    }
}
