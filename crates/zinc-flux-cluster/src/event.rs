//! What a node tells its host.
//!
//! Invariant: the events of one region are in order, and each commit gets exactly one outcome.

use std::time::Duration;

use zinc_flux_ledger::{AccountId, BorderState, NoticeKind, RegionId, TickRate};

/// One proposed record of one region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CommitId {
    /// The region that proposed the record.
    pub region: RegionId,
    /// The term of the leader that proposed it.
    pub term: u64,
    /// Its position in the region's log.
    pub index: u64,
}

/// What became of a tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CommitOutcome {
    /// The record is durable on a quorum.
    Committed,
    /// The record will never take effect.
    Discarded,
    /// The replica was replaced or removed before it learned the outcome.
    Unknown,
}

/// Something that happened to a region on this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostEvent {
    /// The monotonic time of the event.
    pub time: Duration,
    /// The region concerned.
    pub region: RegionId,
    /// What happened.
    pub kind: HostEventKind,
}

/// The kinds of [`HostEvent`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum HostEventKind {
    /// This node holds a replica and may become its leader. The host can load its terrain.
    ReplicaAssigned,
    /// This node no longer holds a replica.
    ReplicaRemoved,
    /// The host must now tick the region at `tick_rate`, continuing after `tick`, in Raft `term`.
    RegionAcquired {
        term: u64,
        tick: u64,
        tick_rate: TickRate,
    },
    /// The host must stop ticking the region and discard what it derived from uncommitted ticks.
    RegionReleased,
    /// The rate of an acquired region changed, by a tick or by a request.
    TickRateChanged { tick_rate: TickRate },
    /// A committed record credited `account` from a parcel sent by `from_region`.
    AccountArrived {
        account: AccountId,
        from_region: RegionId,
    },
    /// A transfer, an offer or an outcome of one has changed `account`. The feed's entry at
    /// `sequence` has the [`Notice`](zinc_flux_ledger::Notice).
    AccountNotified {
        account: AccountId,
        kind: NoticeKind,
        sequence: u64,
    },
    /// The tick `commit_id` has its final `outcome`.
    CommitResolved {
        commit_id: CommitId,
        outcome: CommitOutcome,
    },
    /// The leader holds the transfers of `from_region` up to `sequence`.
    /// It is emitted only with [`CoreConfig::link_events`](crate::CoreConfig).
    InboundSequenceHeld {
        from_region: RegionId,
        sequence: u64,
    },
    /// A committed record gave the acquired region's border with `peer` this `state`.
    BorderChanged { peer: RegionId, state: BorderState },
    /// A committed record gave the acquired region the contents of the removed `from_region`.
    RegionInherited { from_region: RegionId },
}
