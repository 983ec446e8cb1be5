//! What a node tells its host.
//!
//! Invariant: events that do not fit the host's buffer stay queued, in order.

use std::mem::MaybeUninit;
use std::sync::PoisonError;

use zinc_flux::{BorderState, CommitId, CommitOutcome, HostEvent, HostEventKind};

use crate::arguments::{borrow_array_mut, require_pointer};
use crate::node::ZfNode;
use crate::status::{ZfStatus, run_call};

/// One proposed tick of a region.
#[repr(C)]
#[derive(Default)]
pub struct ZfCommitId {
    /// The term of the leader that proposed it.
    pub term: u64,
    /// Its index in the region's log.
    pub index: u64,
}

impl From<CommitId> for ZfCommitId {
    fn from(CommitId { term, index, .. }: CommitId) -> Self {
        Self { term, index }
    }
}

/// The kinds of `ZfEvent`. Each names the fields that it sets; the others are 0.
#[repr(u32)]
#[derive(Default)]
pub enum ZfEventKind {
    /// This node holds a replica and may become its leader. The host can load its terrain.
    #[default]
    ReplicaAssigned = 0,
    /// This node no longer holds a replica.
    ReplicaRemoved = 1,
    /// The host must now tick the region at `tick_hz`, continuing after `tick`.
    RegionAcquired = 2,
    /// The host must stop ticking the region and discard what it derived from uncommitted ticks.
    RegionReleased = 3,
    /// The rate of an acquired region is now `tick_hz`.
    TickRateChanged = 4,
    /// `account` has arrived from `from_region`.
    AccountArrived = 5,
    /// The tick `commit_id` is durable on a quorum.
    TickCommitted = 6,
    /// The tick `commit_id` will never take effect.
    TickDiscarded = 7,
    /// This node will not learn the outcome of the tick `commit_id`.
    TickOutcomeUnknown = 8,
    /// The leader holds the transfers of `from_region` up to `sequence`. It needs `link_events`.
    InboundSequenceHeld = 9,
    /// A transfer, an offer or an outcome of one has changed `account`. It is in the feed at `sequence`.
    AccountNotified = 10,
    /// The border with `from_region` is open. It may be new.
    BorderOpened = 20,
    /// The border with `from_region` refuses sends and carries. A new border starts like this.
    BorderClosed = 21,
    /// The border with `from_region` no longer exists, and the later links have moved down by one.
    BorderRemoved = 22,
    /// The region has received the contents of the removed `from_region`.
    RegionInherited = 23,
}

/// Something that happened to a region on this node.
#[repr(C)]
#[derive(Default)]
#[allow(missing_docs, reason = "`ZfEventKind` documents the fields")]
pub struct ZfEvent {
    pub kind: ZfEventKind,
    pub region: u32,
    /// The node's monotonic time.
    pub time_ns: u64,
    pub tick: u64,
    pub tick_hz: f64,
    pub commit_id: ZfCommitId,
    pub account: u64,
    pub sequence: u64,
    pub from_region: u32,
}

impl From<HostEvent> for ZfEvent {
    fn from(source: HostEvent) -> Self {
        let mut event = Self {
            region: source.region.0,
            time_ns: source.time.as_nanos() as u64,
            ..Self::default()
        };
        event.kind = match source.kind {
            HostEventKind::ReplicaAssigned => ZfEventKind::ReplicaAssigned,
            HostEventKind::ReplicaRemoved => ZfEventKind::ReplicaRemoved,
            HostEventKind::RegionAcquired {
                tick, tick_rate, ..
            } => {
                (event.tick, event.tick_hz) = (tick, tick_rate.get_hz());
                ZfEventKind::RegionAcquired
            }
            HostEventKind::BorderChanged { peer, state } => {
                event.from_region = peer.0;
                match state {
                    BorderState::Open => ZfEventKind::BorderOpened,
                    BorderState::Closed => ZfEventKind::BorderClosed,
                    BorderState::Removed => ZfEventKind::BorderRemoved,
                }
            }
            HostEventKind::RegionInherited { from_region } => {
                event.from_region = from_region.0;
                ZfEventKind::RegionInherited
            }
            HostEventKind::RegionReleased => ZfEventKind::RegionReleased,
            HostEventKind::TickRateChanged { tick_rate } => {
                event.tick_hz = tick_rate.get_hz();
                ZfEventKind::TickRateChanged
            }
            HostEventKind::AccountArrived {
                account,
                from_region,
            } => {
                (event.account, event.from_region) = (account.0, from_region.0);
                ZfEventKind::AccountArrived
            }
            HostEventKind::AccountNotified {
                account, sequence, ..
            } => {
                (event.account, event.sequence) = (account.0, sequence);
                ZfEventKind::AccountNotified
            }
            HostEventKind::CommitResolved { commit_id, outcome } => {
                event.commit_id = commit_id.into();
                match outcome {
                    CommitOutcome::Committed => ZfEventKind::TickCommitted,
                    CommitOutcome::Discarded => ZfEventKind::TickDiscarded,
                    CommitOutcome::Unknown => ZfEventKind::TickOutcomeUnknown,
                }
            }
            HostEventKind::InboundSequenceHeld {
                from_region,
                sequence,
            } => {
                (event.from_region, event.sequence) = (from_region.0, sequence);
                ZfEventKind::InboundSequenceHeld
            }
        };
        event
    }
}

/// Writes up to `capacity` pending events to `events`, and their number to `event_count`.
/// It does not block. Call it in every frame until `event_count` is 0.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_node_poll_events(
    node: Option<&ZfNode>,
    events: *mut MaybeUninit<ZfEvent>,
    capacity: usize,
    event_count: Option<&mut MaybeUninit<usize>>,
) -> ZfStatus {
    run_call(|| {
        let ZfNode {
            node,
            pending_events,
            ..
        } = require_pointer("node", node)?;
        let event_count = require_pointer("event_count", event_count)?;
        // SAFETY: the crate's pointer contract.
        let events = unsafe { borrow_array_mut("events", events, capacity) }?;
        let mut queue = pending_events
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        if queue.is_empty() {
            let mut buffer = Vec::from(std::mem::take(&mut *queue));
            node.poll_events(&mut buffer);
            *queue = buffer.into();
        }
        let length = *event_count.write(queue.len().min(capacity));
        for (output, event) in events.iter_mut().zip(queue.drain(..length)) {
            output.write(event.into());
        }
        Ok(())
    })
}
