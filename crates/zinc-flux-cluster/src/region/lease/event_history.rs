//! The events of a lease's recent records.
//!
//! Invariant: every replica retains them, so a host that keeps its region through a storage failover
//! misses no event. If they do not reach back far enough, the host must acquire the region anew.

use std::collections::VecDeque;

use zinc_flux_ledger::{AppliedRecord, RegionState};

use crate::message::host::RecordEvent;

/// The events of this many records are retained, which is all that a host can have uncommitted.
const MIN_RECORD_COUNT: u64 = 64;
/// Older events are dropped beyond this count.
const MAX_EVENT_COUNT: usize = 64;

#[derive(Default)]
pub(in crate::region) struct EventHistory {
    /// The lease's sequence at the last applied record.
    sequence: u64,
    /// The last record with an event that is not retained.
    dropped_sequence: u64,
    events: VecDeque<(u64, RecordEvent)>,
}

impl EventHistory {
    pub fn new(state: &RegionState) -> Self {
        let sequence = state.get_lease().map_or(0, |lease| lease.sequence);
        Self {
            sequence,
            dropped_sequence: sequence,
            events: VecDeque::new(),
        }
    }

    /// Returns whether the record has events.
    pub fn add_record(&mut self, applied: &AppliedRecord) -> bool {
        if applied.has_lease_change {
            *self = Self::default();
            return false;
        }
        self.sequence += 1;
        while self.events.len() > MAX_EVENT_COUNT
            && let Some((sequence, _)) =
                (self.events).pop_front_if(|event| event.0 + MIN_RECORD_COUNT < self.sequence)
        {
            self.dropped_sequence = sequence;
        }
        let arrivals = (applied.arrivals.iter())
            .map(|arrival| RecordEvent::AccountArrived(arrival.account, arrival.from_region));
        let notices = (applied.notices.iter()).map(|&(account, kind, sequence)| {
            RecordEvent::AccountNotified(account, kind, sequence)
        });
        (self.events).extend(arrivals.chain(notices).map(|event| (self.sequence, event)));
        !applied.arrivals.is_empty() || !applied.notices.is_empty()
    }

    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    /// Returns whether every event of the records after `sequence` is retained.
    pub fn is_complete_after(&self, sequence: u64) -> bool {
        sequence >= self.dropped_sequence
    }

    pub fn list_events_after(&self, sequence: u64) -> Vec<RecordEvent> {
        let start = self.events.partition_point(|event| event.0 <= sequence);
        self.events.range(start..).map(|event| event.1).collect()
    }
}
