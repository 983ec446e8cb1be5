//! The events that the host has not polled yet.
//!
//! Invariant: a host that polls late still learns which regions it holds and must tick. Lifecycle
//! events are removed only where later ones cancel them. Other events are dropped and counted while
//! the queue is full.

use rustc_hash::FxHashMap;
use zinc_flux_cluster::{HostEvent, HostEventKind};

const MAX_EVENT_COUNT: usize = 1 << 18;
/// A full queue is compacted after this many further lifecycle events.
const COMPACTION_INTERVAL: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct EventQueue {
    events: Vec<HostEvent>,
    /// The lifecycle events that entered a full queue since its last compaction.
    overflow_count: usize,
    pub has_lifecycle_event: bool,
    pub dropped_event_count: u64,
}

/// The indexes of one region's events that a later event can cancel.
#[derive(Default)]
struct CancelableEvents {
    assignment: Option<usize>,
    acquisition: Option<usize>,
    rate_change: Option<usize>,
}

impl EventQueue {
    pub fn push(&mut self, event: HostEvent) {
        let is_informational = matches!(
            event.kind,
            HostEventKind::CommitResolved { .. }
                | HostEventKind::AccountArrived { .. }
                | HostEventKind::AccountNotified { .. }
                | HostEventKind::BorderChanged { .. }
                | HostEventKind::RegionInherited { .. }
                | HostEventKind::InboundSequenceHeld { .. }
        );
        let is_full = self.events.len() >= MAX_EVENT_COUNT;
        if is_informational && is_full {
            self.dropped_event_count += 1;
            return;
        }
        self.has_lifecycle_event |= !is_informational;
        self.events.push(event);
        self.overflow_count += usize::from(is_full);
        if self.overflow_count == COMPACTION_INTERVAL {
            self.overflow_count = 0;
            self.remove_canceled_events();
        }
    }

    /// Leaves at most five lifecycle events per region.
    fn remove_canceled_events(&mut self) {
        let mut regions = FxHashMap::<_, CancelableEvents>::default();
        let mut is_retained = vec![true; self.events.len()];
        for (index, event) in self.events.iter().enumerate() {
            let region = regions.entry(event.region).or_default();
            let (start, rate_change) = match event.kind {
                HostEventKind::ReplicaAssigned => {
                    region.assignment = Some(index);
                    continue;
                }
                HostEventKind::RegionAcquired { .. } => {
                    region.acquisition = Some(index);
                    continue;
                }
                HostEventKind::TickRateChanged { .. } => (None, region.rate_change.replace(index)),
                HostEventKind::RegionReleased => {
                    (region.acquisition.take(), region.rate_change.take())
                }
                HostEventKind::ReplicaRemoved => (region.assignment.take(), None),
                _ => continue,
            };
            for canceled_index in [start, start.and(Some(index)), rate_change]
                .into_iter()
                .flatten()
            {
                is_retained[canceled_index] = false;
            }
        }
        let mut is_retained = is_retained.into_iter();
        self.events.retain(|_| is_retained.next() == Some(true));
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
    fn unpolled_lifecycle_events_are_bounded_and_keep_their_effect() {
        use HostEventKind::*;
        let tick_rate = zinc_flux_ledger::TickRate::from_hz(1.0).unwrap();
        let build_cycle = |term| {
            [
                RegionReleased,
                ReplicaRemoved,
                ReplicaAssigned,
                RegionAcquired {
                    term,
                    tick: 0,
                    tick_rate,
                },
                TickRateChanged { tick_rate },
            ]
        };
        let mut queue = EventQueue::default();
        for kind in (1..=100_000).flat_map(build_cycle) {
            for region in [RegionId(0), RegionId(1)] {
                queue.push(HostEvent {
                    time: Default::default(),
                    region,
                    kind,
                });
            }
            assert!(queue.events.len() <= MAX_EVENT_COUNT + COMPACTION_INTERVAL);
        }
        queue.remove_canceled_events();
        let events = queue.events.iter().filter(|event| event.region.0 == 1);
        assert_eq!(
            Vec::from_iter(events.map(|event| event.kind)),
            build_cycle(100_000)
        );
    }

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
