//! The messages between a remote host and a storage node.
//!
//! A host keeps one session with every storage node. The messages of a session are ordered, and none is
//! retransmitted within it. Invariant: storage leaders initiate every grant and every resumption, so a
//! host never needs to know which node leads a region. `journal/remote-hosts.md` has the protocol.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use zinc_flux_ledger::HostId;
use zinc_flux_ledger::{
    AccountId, BorderState, DeliveryReceipt, FrequentCheckpoint, InputTags, LinkInput, NoticeKind,
    RegionId, StreamId, TickReport, WorldId,
};
use zinc_flux_replication::{LogId, NodeId, Outbox, split_packet};

use super::view_pages::ViewUpdate;
use super::{
    AnyRegionRequest, AnyRequest, CommandOverload, Destination, RegionResponse, Request,
    RequestError, RequestId, RequestResult,
};
use crate::error::PacketError;

/// The only channel in the packets of a session.
const SESSION_CHANNEL: u8 = 0x40;

/// What a remote host declares about itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostDescriptor {
    /// The process.
    pub id: HostId,
    /// A label for operators.
    pub name: String,
    /// The label of the host's build.
    pub build: String,
    /// The host's failure domain.
    pub zone: Option<String>,
    /// The cores that the host has for ticks.
    pub core_count: f64,
}

/// A message from a host to a storage node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum HostMessage {
    /// The first message of a session. The answer is `Welcome` or `Refused`.
    Hello(Box<Hello>),
    /// Sets or withdraws the host's offer for a region. A host sends every change on all its sessions, and
    /// every offer on a new one.
    Offer(RegionId, Option<RegionOffer>),
    /// The host has this many bytes of the snapshot of `follow_id`.
    SnapshotReceived {
        region: RegionId,
        follow_id: u64,
        byte_count: u64,
    },
    /// The host has decoded the snapshot of `follow_id`, and will accept a grant.
    Prepared { region: RegionId, follow_id: u64 },
    /// From the holder of the lease of `epoch`, on the session of its latest `Grant` or `Resume`.
    Lease {
        region: RegionId,
        epoch: u64,
        message: HolderMessage,
    },
    /// A request of the host's application. The answer is `Response`.
    Request(RequestId, Request),
    /// A request of a region's writer. The answer is `Response`.
    WriterRequest {
        id: RequestId,
        destination: Destination,
        request: AnyRequest,
        timeout: Duration,
    },
    /// The answer to `Ping`. It must not wait for a tick.
    Pong,
    /// Whether the host takes no regions, because it is shutting down or has a hung tick. It sends each change
    /// on every session, and `true` also on a new one.
    Draining(bool),
}

/// The identity and the credentials of a host.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The latest format that the host's release supports.
    pub max_format_version: u8,
    /// The world that the host expects, if it knows one.
    pub world_id: Option<WorldId>,
    pub token: String,
    pub descriptor: HostDescriptor,
    /// The version of the host's view, from which `View` continues.
    pub view_version: LogId,
    /// Whether the session only reads accounts' states. It does not count as a host, and is sent no view.
    pub is_reader: bool,
}

impl fmt::Debug for Hello {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("Hello"))
            .field("descriptor", &self.descriptor)
            .finish_non_exhaustive()
    }
}

/// A host's relation to one region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RegionOffer {
    pub rank: OfferRank,
    /// The epoch of the lease that the host holds. A leader answers an ended one with `Revoked`.
    pub held_epoch: Option<u64>,
}

/// How suitable a host is for a region, best first. A leader moves the lease to a strictly better host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum OfferRank {
    Primary,
    Standby,
    /// The host is ready, but has lost its assignment or drains. It runs the region until another can.
    Fallback,
    /// The host cannot tick the region. A holder is recalled even without a successor.
    NotReady,
}

/// What the holder of a lease sends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum HolderMessage {
    /// Answers `Resume` of this term. The retained records from its `next_sequence` follow, without
    /// responses, and then `Release` if the host has sent one. A host without that lease sends `Release` instead.
    Resumed {
        term: u64,
        /// That of the latest `CommitReport`, or 0.
        event_sequence: u64,
        /// The latest `ValueSummary`, or nothing.
        value_summary: Bytes,
    },
    Append(Box<Append>),
    /// Responses that no new record backs. They leave once every earlier record has committed.
    Respond(Vec<(WriteId, WriteOutcome)>),
    /// Fails a write that no record depends on.
    Refuse(WriteId, RequestError),
    /// Sent when it changes, and after `Resumed`.
    Status(Box<WriterStatus>),
    /// An `Input` did not continue what the host holds, so the next one must be complete.
    RefreshInput,
    /// The physics has panicked or hung. The leader counts the failure, and ends the lease after a hang.
    TickFailed {
        tick: u64,
        is_hang: bool,
    },
    /// The host has sent its last record. It retains its records until `Revoked`.
    Release,
}

/// One record of the holder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Append {
    /// The first record of a lease has sequence 1.
    pub sequence: u64,
    pub record: Bytes,
    /// The CRC-32 of `record`, computed at its seal.
    pub checksum: u32,
    pub tags: InputTags,
    pub responses: Vec<(WriteId, WriteOutcome)>,
    /// Present if the record holds a tick.
    pub tick: Option<AppendedTick>,
}

/// What a storage leader needs to know about a host's tick.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AppendedTick {
    pub report: TickReport,
    /// The time from this message until the next tick is due.
    pub next_tick_delay: Duration,
    /// The smoothed duration of a tick.
    pub cost: Duration,
}

/// Matches a response to its `Write`. A host discards its unexecuted writes on `Resume`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct WriteId(pub u64);

/// What the origin of a write is sent once its record has committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly every outcome is `Ready`")]
pub(crate) enum WriteOutcome {
    Ready(RegionResponse),
    Failed(RequestError),
    /// The result of the request as a read of the committed state.
    Read,
}

/// A message from a storage node to a host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StorageMessage {
    Welcome {
        world_id: WorldId,
        node: NodeId,
        /// The name of the host's token, which the feed shows as the caller of its commands.
        caller: String,
        /// The storage nodes that this one knows before the world exists. The view has the others.
        seed_peers: Vec<(NodeId, String)>,
        clock_rate: f64,
    },
    /// The last message of a session. A later session may succeed unless the cause `is_permanent`.
    Refused {
        cause: String,
        is_permanent: bool,
    },
    /// The changes since this session's previous view, without tokens. It precedes any response that
    /// depends on it.
    View(ViewUpdate),
    /// Makes the host follow a region's log, so that it can take the lease without a pause. The host
    /// ignores a `follow_id` other than that of the latest `Begin`, or of another session.
    Follow {
        region: RegionId,
        follow_id: u64,
        message: FollowMessage,
    },
    /// For the holder of the lease of `epoch`. Apart from `Grant`, `Resume` and `Revoked`, the host takes
    /// these only from the session of the `Grant` or `Resume` with the highest term.
    Lease {
        region: RegionId,
        epoch: u64,
        message: LeaderMessage,
    },
    Response(RequestId, RequestResult),
    Ping,
    Assign(HostAssignment),
}

/// All regions of one host, from the directory's leader. It replaces any earlier one, unless that is from
/// a higher term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HostAssignment {
    /// The directory's Raft term.
    pub term: u64,
    /// In ascending order. Each rank is `Primary` or `Standby`.
    pub regions: Vec<(RegionId, OfferRank)>,
}

/// The state of a region for a host that may take its lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FollowMessage {
    /// A packed snapshot of `byte_count` bytes follows. It replaces any earlier state that the host
    /// follows, unless that is from a higher term. If the region `is_suspect` of crashing its hosts, the
    /// host postpones `Prepared` while it has prepared another such region or runs one in its probation.
    Begin {
        term: u64,
        byte_count: u64,
        is_suspect: bool,
    },
    /// The next bytes of the snapshot. The host answers each with `SnapshotReceived`.
    SnapshotPart(Bytes),
    /// The next committed records after the snapshot, with their log indexes. They follow `Prepared`.
    Records(Vec<(u64, Bytes)>),
    /// The host may drop the state.
    End,
}

/// What a storage leader sends to the holder of a lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LeaderMessage {
    /// The state that the host follows on this session ends with the lease event, whose log index is the
    /// epoch. A host that cannot create its writer from it answers `Release`.
    Grant(LeaderSettings),
    /// A new leader, or a new session, continues the lease. Every record before `next_sequence` is in
    /// the log, and `Committed` reports them.
    Resume {
        settings: LeaderSettings,
        next_sequence: u64,
    },
    /// The markers that the following messages may hold. The next leader needs them for its validation.
    ValueSummary(Bytes),
    Input(LinkInput),
    Notice(WriterNotice),
    Write {
        id: WriteId,
        request: AnyRegionRequest,
        /// Whether an earlier copy may have been executed.
        is_resent: bool,
    },
    Committed(CommitReport),
    /// The group's time range has departed from what the host extrapolates.
    TimeRange(RangeInclusive<u64>),
    /// The host must stop its ticks, append a field checkpoint, and send `Release`.
    Recall,
    /// The lease has ended. The records up to `last_sequence` have committed, and no later one will.
    Revoked {
        last_sequence: Option<u64>,
    },
}

/// What a writer needs to know about its storage leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LeaderSettings {
    /// The leader's Raft term.
    pub term: u64,
    /// The latest format of which the host may append records.
    pub format_version: u8,
    /// The middle values of the clocks of the region's replicas, in milliseconds since the Unix epoch.
    pub time_range_ms: RangeInclusive<u64>,
    /// The time by which slow commits lengthen a timeout.
    pub commit_allowance: Duration,
}

/// The holder's records that have committed since the previous report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CommitReport {
    /// The last committed record.
    pub sequence: u64,
    /// The latest format of which the host may append records.
    pub format_version: u8,
    /// That of the committed state.
    pub pointer_version: u64,
    /// The record up to which `events` and the earlier reports have every event.
    pub event_sequence: u64,
    pub events: Vec<RecordEvent>,
}

/// A change by a committed record that the host's application is told about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RecordEvent {
    AccountArrived(AccountId, RegionId),
    /// With the feed's sequence number.
    AccountNotified(AccountId, NoticeKind, u64),
    BorderChanged(RegionId, BorderState),
    RegionInherited(RegionId),
}

/// What a region's server tells its writer, apart from writes and link input.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum WriterNotice {
    /// All deliveries below this epoch are complete.
    SettledEpoch(u64),
    /// The receiver of `stream` has committed a further `byte_count` bytes of deliveries.
    Receipt {
        stream: StreamId,
        receipt: DeliveryReceipt,
        byte_count: usize,
    },
}

/// The part of a region's status that only its writer knows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct WriterStatus {
    pub tick_cost: Duration,
    pub frequent_checkpoints: Vec<FrequentCheckpoint>,
    pub is_paused: bool,
    pub undeliverable_accounts: Vec<AccountId>,
    pub command_overload: Option<Box<CommandOverload>>,
}

/// Queues `message` in the packet for `destination`, which identifies a session in `outbox`.
pub(crate) fn push_session_message(
    outbox: &mut Outbox,
    destination: NodeId,
    message: &impl Serialize,
) {
    outbox.push(destination, SESSION_CHANNEL, |packet| {
        postcard::to_io(message, packet).expect("messages have only sized sequences");
    });
}

/// Verifies the checksum of `packet`, and decodes its messages.
pub(crate) fn decode_session_packet<Message: DeserializeOwned>(
    packet: &[u8],
) -> Result<Vec<Message>, PacketError> {
    Outbox::verify_packet(packet)?;
    split_packet(packet)
        .map(|message| match message? {
            (SESSION_CHANNEL, payload) => Ok(postcard::from_bytes(payload)?),
            (channel, _) => Err(PacketError::UnknownChannel { channel }),
        })
        .collect()
}
