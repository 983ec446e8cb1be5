//! The events that the host has not polled yet.
//!
//! Invariant: an event that changes which regions the host must tick is never dropped. Other
//! events are dropped and counted while the queue is full.

use zinc_flux_cluster::{HostEvent, HostEventKind};

const MAX_EVENT_COUNT: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct EventQueue {
    events: Vec<HostEvent>,
    pub has_lifecycle_event: bool,
    pub dropped_event_count: u64,
}

impl EventQueue {
    pub fn push(&mut self, event: HostEvent) {
        let is_informational = matches!(
            event.kind,
            HostEventKind::CommitResolved { .. }
                | HostEventKind::AccountArrived { .. }
                | HostEventKind::InboundSequenceHeld { .. }
        );
        if is_informational && self.events.len() >= MAX_EVENT_COUNT {
            self.dropped_event_count += 1;
        } else {
            self.has_lifecycle_event |= !is_informational;
            self.events.push(event);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    pub fn drain_into(&mut self, events: &mut Vec<HostEvent>) {
        events.append(&mut self.events);
        self.has_lifecycle_event = false;
    }
}

#[cfg(test)]
mod tests {
    use zinc_flux_ledger::RegionId;

    use super::*;

    #[test]
    fn full_queue_drops_only_informational_events() {
        let build_event = |kind| HostEvent {
            time: Default::default(),
            region: RegionId(0),
            kind,
        };
        let mut queue = EventQueue::default();
        for sequence in 0..MAX_EVENT_COUNT as u64 + 3 {
            queue.push(build_event(HostEventKind::InboundSequenceHeld {
                from_region: RegionId(1),
                sequence,
            }));
        }
        queue.push(build_event(HostEventKind::RegionReleased));
        assert_eq!(queue.dropped_event_count, 3);
        assert_eq!(
            queue.events[MAX_EVENT_COUNT].kind,
            HostEventKind::RegionReleased
        );
    }
}
