//! The record types of a history.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zinc_flux_cluster::{CommitOutcome, HostEventKind};
use zinc_flux_ledger::audit::AuditVerdict;
use zinc_flux_ledger::{
    AccountId, CommandError, CommandKey, CommandOutcome, CommandReply, NoticeKind, OfferId,
    QuantityId, RegionId,
};

use super::{CutObservation, ProbeObservation};
use crate::tick_schedule::LINK_COUNT;

/// A hold of a node's lock counts as long above this duration.
pub const LONG_LOCK_HOLD: Duration = Duration::from_millis(2);

/// One record of a history. The large variants are boxed, because a run may record millions of
/// commands per second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Observation {
    /// A tick. It must be recorded before it is committed, so that no crash can hide it.
    Tick(Box<TickObservation>),
    /// An event that a host received.
    Region(RegionObservation),
    /// A new command. It must be recorded as it is submitted, and before any reply.
    Command(CommandObservation),
    /// A reply to a command, a retry or a duplicate.
    Reply(ReplyObservation),
    /// One region of an exported cut.
    Cut(Box<CutObservation>),
    /// An audit.
    Audit(AuditObservation),
    /// An injected fault.
    Fault(FaultObservation),
    /// The resource use of one node process.
    Sample(Box<ResourceSample>),
    /// Every region has its first leader.
    Started {
        /// The time since the first node process was started.
        duration_us: u64,
    },
    /// Every region has all its replicas again after a fault that destroyed some.
    ReplicasRestored {
        /// The index of the fault in the workload.
        fault_index: usize,
        /// When this was first observed.
        time_us: u64,
    },
    /// A host failed before it delivered its last ticks and commands.
    Truncated {
        /// The index of the host.
        host_index: u32,
        /// The number of hosts in the run.
        host_count: u32,
    },
    /// A failure of the run, such as a node that exited without an injected fault.
    Error(String),
    /// An external or late fault, with the start and end that one host observed.
    Outage(FaultObservation),
    /// Every observation that any process made before the previous barrier precedes this one,
    /// unless its host is `Truncated`. The checker then releases the records that it has verified.
    Barrier {
        /// When the barrier was recorded.
        time_us: u64,
    },
    /// An answer to a probe.
    Probe(ProbeObservation),
    /// The CPU use of one host's players.
    ClientSample {
        /// The index of the host.
        host_index: u32,
        /// When the sample was taken.
        time_us: u64,
        /// Cumulative user plus system CPU time.
        cpu_us: u64,
        /// The longest time from a command's arrival until its submission, since the last sample.
        #[serde(default)]
        max_delay_us: u64,
    },
    /// The latencies of host 0's idle disk and network.
    Hardware(HardwareLatencies),
    /// A new command that its client refused to queue. It stands for a `Command` and a `Shed`
    /// reply, at half of their cost.
    Shed(CommandObservation),
}

/// The median and the p99 of the operations that a commit cannot avoid.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HardwareLatencies {
    /// A synced write of 4 KiB.
    pub sync_us: [u64; 2],
    /// A round trip of 4 KiB.
    pub round_trip_us: [u64; 2],
}

impl Observation {
    /// Replaces each time with `convert(time)`, to correct the clock offset of another host.
    pub fn convert_times(&mut self, convert: impl Fn(u64) -> u64) {
        match self {
            Self::Tick(tick) => {
                (tick.scheduled_us, tick.begin_us) =
                    (convert(tick.scheduled_us), convert(tick.begin_us));
            }
            Self::Audit(AuditObservation {
                start_us: first,
                end_us: second,
                ..
            })
            | Self::Fault(FaultObservation {
                start_us: first,
                end_us: second,
                ..
            })
            | Self::Outage(FaultObservation {
                start_us: first,
                end_us: second,
                ..
            }) => {
                (*first, *second) = (convert(*first), convert(*second));
            }
            Self::Region(RegionObservation { time_us, .. })
            | Self::Command(CommandObservation {
                scheduled_us: time_us,
                ..
            })
            | Self::Shed(CommandObservation {
                scheduled_us: time_us,
                ..
            })
            | Self::Reply(ReplyObservation { time_us, .. })
            | Self::Barrier { time_us }
            | Self::ClientSample { time_us, .. }
            | Self::ReplicasRestored { time_us, .. } => *time_us = convert(*time_us),
            Self::Sample(sample) => sample.time_us = convert(sample.time_us),
            Self::Cut(_)
            | Self::Hardware(_)
            | Self::Probe(_)
            | Self::Started { .. }
            | Self::Truncated { .. }
            | Self::Error(_) => {}
        }
    }
}

/// A linear summary of per-lane amounts: the digest of a sum is the sum of the digests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneDigest {
    /// The wrapping sum of the amounts.
    pub units: u64,
    /// The wrapping sum of each amount times a pseudo-random weight of its lane.
    pub checksum: u32,
}

impl std::ops::Add for LaneDigest {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            units: self.units.wrapping_add(other.units),
            checksum: self.checksum.wrapping_add(other.checksum),
        }
    }
}

impl std::ops::Sub for LaneDigest {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            units: self.units.wrapping_sub(other.units),
            checksum: self.checksum.wrapping_sub(other.checksum),
        }
    }
}

/// What a host sent and saw in one tick.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TickObservation {
    /// The region.
    pub region: RegionId,
    /// The term of the leader that ran the tick.
    pub term: u64,
    /// The tick's number; a region's first tick has number 1.
    pub tick_number: u64,
    /// The frame for which the tick was scheduled.
    pub frame: u64,
    /// The start of that frame on the leader.
    pub scheduled_us: u64,
    /// When the tick began.
    pub begin_us: u64,
    /// The borders, by ascending neighbor ID.
    pub links: [LinkObservation; LINK_COUNT],
    /// Sources minus sinks of all quantities, wrapping.
    #[serde(default)]
    pub net_source_units: u64,
}

impl TickObservation {
    /// Returns the number of accepted transfers on all links.
    pub fn count_transfers(&self) -> u64 {
        let counts = self.links.iter().map(|link| u64::from(link.transfer_count));
        counts.sum()
    }
}

/// Both directions of one border in one tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkObservation {
    /// The outbound sequence number of this tick's transfers.
    pub sent_sequence: u64,
    /// The number of accepted transfers.
    pub transfer_count: u32,
    /// The accepted amounts of this tick.
    pub sent: LaneDigest,
    /// The units that the escrow bound refused.
    pub refused_units: u64,
    /// The inbound sequence number up to which transfers are applied.
    pub applied_sequence: u64,
    /// All inbound amounts applied so far.
    pub applied: LaneDigest,
}

/// An event that a host received.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RegionObservation {
    /// The region.
    pub region: RegionId,
    /// The index of the node.
    pub node: u32,
    /// When the event happened.
    pub time_us: u64,
    /// What happened.
    pub event: RegionEvent,
}

/// What happened to a region on one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum RegionEvent {
    /// The node leads in `term` and continues after `tick_number`.
    Acquired { term: u64, tick_number: u64 },
    /// The node no longer leads.
    Released,
    /// The oldest unresolved tick of `term` is committed, discarded, or unknown (`None`).
    Resolved {
        term: u64,
        is_committed: Option<bool>,
    },
    /// The leader holds the transfers of `sender` up to `sequence`.
    Held { sender: RegionId, sequence: u64 },
    /// A committed record credited `account` from a parcel.
    AccountArrived { account: AccountId },
    /// A committed record credited a transfer to `account`.
    TransferArrived { account: AccountId },
}

impl RegionEvent {
    /// Converts the host events that a history contains, and returns `None` for the others.
    pub fn from_host_event(kind: HostEventKind) -> Option<Self> {
        Some(match kind {
            HostEventKind::RegionAcquired { term, tick, .. } => Self::Acquired {
                term,
                tick_number: tick,
            },
            HostEventKind::RegionReleased => Self::Released,
            HostEventKind::CommitResolved { commit_id, outcome } => Self::Resolved {
                term: commit_id.term,
                is_committed: (outcome != CommitOutcome::Unknown)
                    .then_some(outcome == CommitOutcome::Committed),
            },
            HostEventKind::InboundSequenceHeld {
                from_region,
                sequence,
            } => Self::Held {
                sender: from_region,
                sequence,
            },
            HostEventKind::AccountArrived { account, .. } => Self::AccountArrived { account },
            HostEventKind::AccountNotified {
                account,
                kind: NoticeKind::TransferArrived,
                ..
            } => Self::TransferArrived { account },
            _ => return None,
        })
    }
}

/// A command that a player issued.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommandObservation {
    /// The idempotency key.
    pub key: CommandKey,
    /// The region that the command is sent to.
    pub region: RegionId,
    /// The player's account.
    pub account: AccountId,
    /// The scheduled arrival.
    pub scheduled_us: u64,
    /// The requested effect.
    pub action: PlayerAction,
    /// Whether the command is sent twice, so that a second reply is due.
    #[serde(default)]
    pub is_duplicated: bool,
}

/// The requested effect of a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum PlayerAction {
    /// Moves `amount` of `quantity` from `cell` to the account.
    Mine {
        cell: u32,
        quantity: QuantityId,
        amount: u64,
    },
    /// Moves `amount` of `quantity` from the account to `cell`.
    Deposit {
        cell: u32,
        quantity: QuantityId,
        amount: u64,
    },
    /// Moves the account to `destination`.
    Carry { destination: RegionId },
    /// Moves the account to `destination`, which need not be a neighbor.
    Teleport { destination: RegionId },
    /// Sends `amount` of `quantity` to `partner`.
    Transfer {
        partner: AccountId,
        quantity: QuantityId,
        amount: u64,
    },
    /// Offers `amount` of `quantity` to `partner`, for one unit of `price_quantity`.
    Offer {
        partner: AccountId,
        offer: OfferId,
        quantity: QuantityId,
        amount: u64,
        price_quantity: QuantityId,
    },
    /// Accepts such an offer of `partner`.
    Accept {
        partner: AccountId,
        offer: OfferId,
        quantity: QuantityId,
        amount: u64,
        price_quantity: QuantityId,
    },
}

/// A final reply to one request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplyObservation {
    /// The command's idempotency key.
    pub key: CommandKey,
    /// When the reply arrived.
    pub time_us: u64,
    /// What the reply stated.
    pub outcome: ReplyOutcome,
}

/// What a final reply stated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplyOutcome {
    /// The command took effect.
    Applied,
    /// The command had no effect and never will.
    Refused,
    /// No retry can determine the outcome, for example because the key has expired.
    Unknown,
    /// Overload kept this attempt from being executed. Another attempt may take effect.
    NotAdmitted,
    /// No attempt was admitted and none follows, so the command has no effect.
    Shed,
}

impl ReplyOutcome {
    /// Returns whether the command was executed: applied or refused.
    pub fn is_completed(self) -> bool {
        matches!(self, Self::Applied | Self::Refused)
    }

    /// Returns whether the outcome states that the command has no effect.
    pub(crate) fn excludes_effect(self) -> bool {
        matches!(self, Self::Refused | Self::Shed)
    }

    /// Classifies the result of a command; `None` means that the command must be retried.
    pub fn from_result(result: &Result<CommandReply, CommandError>) -> Option<Self> {
        match result.as_ref().map(|reply| &reply.outcome) {
            Ok(CommandOutcome::Applied { .. }) => Some(Self::Applied),
            Ok(CommandOutcome::Refused { .. }) => Some(Self::Refused),
            Err(
                CommandError::KeyInFuture { .. }
                | CommandError::KeyTableFull { .. }
                | CommandError::Unavailable { .. }
                | CommandError::AccountUnresolved { .. },
            ) => None,
            Err(_) => Some(Self::Unknown),
        }
    }
}

/// One audit request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AuditObservation {
    /// When the audit was scheduled.
    pub start_us: u64,
    /// When the result arrived.
    pub end_us: u64,
    /// The runtime's verdict; a failed request is `Incomplete`.
    pub verdict: AuditVerdict,
}

/// One injected fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultObservation {
    /// The index of the fault in the workload.
    pub fault_index: usize,
    /// The resolved target.
    pub nodes: Vec<u32>,
    /// The start.
    pub start_us: u64,
    /// The end; equal to the start if nothing ends the fault.
    pub end_us: u64,
}

/// The resource use of one node process. Counters are cumulative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ResourceSample {
    /// The index of the node.
    pub node: u32,
    /// A value that differs between the processes of one node.
    pub process_id: u64,
    /// When the sample was taken.
    pub time_us: u64,
    /// User plus system CPU time.
    pub cpu_us: u64,
    /// The share of `cpu_us` that generated and recorded load.
    pub generator_cpu_us: u64,
    /// Bytes written to disk.
    pub disk_bytes: u64,
    /// Syncs and synchronous writes.
    pub sync_count: u64,
    /// Bytes sent to peers.
    pub network_bytes: u64,
    /// Packets sent to peers.
    pub message_count: u64,
    /// Received frames without new transfers.
    pub stale_frame_count: u64,
    /// Elections that the node won without a handover.
    #[serde(default)]
    pub failover_count: u64,
    /// The peak resident set size so far.
    pub peak_rss_bytes: u64,
    /// The current size of the data directory.
    pub data_directory_bytes: u64,
    /// The current number of peer connections.
    pub connection_count: u64,
    /// The current resident set size.
    #[serde(default)]
    pub rss_bytes: u64,
    /// The share of `data_directory_bytes` in a corrupt log that is kept for inspection.
    #[serde(default)]
    pub quarantined_bytes: u64,
    /// The longest hold of the node's lock since the previous sample.
    #[serde(default)]
    pub max_lock_hold_us: u64,
    /// Holds of the node's lock. The simulator has no lock.
    #[serde(default)]
    pub lock_hold_count: u64,
    /// The share of `lock_hold_count` that exceeded [`LONG_LOCK_HOLD`].
    #[serde(default)]
    pub long_lock_hold_count: u64,
    /// The time for which the node's lock was held.
    #[serde(default)]
    pub lock_hold_us: u64,
    /// The time spent in synced writes.
    #[serde(default)]
    pub sync_us: u64,
    /// The system share of `cpu_us`; measured only for a breakdown.
    #[serde(default)]
    pub system_cpu_us: u64,
    /// The time for which the live threads waited for a CPU; measured only for a breakdown.
    #[serde(default)]
    pub cpu_wait_us: u64,
}
