//! The wall clocks of the nodes that share a replica group with this one.
//!
//! Invariant: a reading only rides on a replication packet, so it costs no packet of its own.
//! Readings decide which keys are accepted and retained, and never whether one is executed twice.

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use zinc_flux_replication::{GroupId, NodeId, Replication};

use crate::config::Now;

/// The shortest time between two readings for one peer.
const SEND_INTERVAL: Duration = Duration::from_millis(250);
/// A leader rereads the voters of its group at this interval.
const VOTER_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// An older reading does not count against this node's clock in its status.
const MAX_REPORTED_AGE: Duration = Duration::from_secs(5);
/// A smaller difference may be the time that a reading spent in transit.
const MIN_REPORTED_OFFSET_MS: u64 = 5000;

#[derive(Clone, Copy)]
struct Reading {
    unix_time_ms: u64,
    /// This node's monotonic time at the arrival.
    arrival_time: Duration,
}

impl Reading {
    fn extrapolate_time_ms(self, now: Now) -> u64 {
        let age = now.monotonic.saturating_sub(self.arrival_time);
        self.unix_time_ms.saturating_add(age.as_millis() as u64)
    }
}

#[derive(Default)]
pub(crate) struct PeerClocks {
    readings: FxHashMap<NodeId, Reading>,
    next_send_times: FxHashMap<NodeId, Duration>,
}

impl PeerClocks {
    /// Returns the reading to send to `peer`, if one is due.
    pub fn take_due_reading(&mut self, now: Now, peer: NodeId) -> Option<u64> {
        let send_time = self.next_send_times.entry(peer).or_default();
        (now.monotonic >= *send_time).then(|| {
            *send_time = now.monotonic + SEND_INTERVAL;
            now.get_unix_time_ms()
        })
    }

    pub fn record_reading(&mut self, now: Now, peer: NodeId, unix_time_ms: u64) {
        let reading = Reading {
            unix_time_ms,
            arrival_time: now.monotonic,
        };
        self.readings.insert(peer, reading);
    }

    /// Returns how far this node's clock is ahead of the median of the recent readings, or 0 if
    /// the difference is insignificant.
    pub fn compute_offset_ms(&self, now: Now) -> i64 {
        let readings = (self.readings.values())
            .filter(|reading| now.monotonic <= reading.arrival_time + MAX_REPORTED_AGE);
        let offset_ms = (now.get_unix_time_ms()).wrapping_sub(find_median_ms(now, readings)) as i64;
        if offset_ms.unsigned_abs() < MIN_REPORTED_OFFSET_MS {
            0
        } else {
            offset_ms
        }
    }
}

/// The wall clock of one replica group.
pub(crate) struct GroupClock {
    group: GroupId,
    voters: SmallVec<[NodeId; 4]>,
    refresh_time: Duration,
}

impl GroupClock {
    pub fn new(group: GroupId) -> Self {
        Self {
            group,
            voters: SmallVec::new(),
            refresh_time: Duration::ZERO,
        }
    }

    /// Returns the median of the voters' clocks.
    pub fn compute_median_ms(
        &mut self,
        now: Now,
        clocks: &PeerClocks,
        replication: &Replication,
    ) -> u64 {
        if now.monotonic >= self.refresh_time {
            self.refresh_time = now.monotonic + VOTER_REFRESH_INTERVAL;
            self.voters = replication
                .get_route(self.group)
                .unwrap_or_default()
                .voters
                .into();
        }
        let readings = (self.voters.iter()).filter_map(|voter| clocks.readings.get(voter));
        if readings.clone().count() == 1 {
            // Two clocks have no majority, as after a demotion, so other peers break the tie.
            return find_median_ms(now, clocks.readings.values());
        }
        find_median_ms(now, readings)
    }
}

/// Of two middle values it takes the later, because a late time refuses no correct key.
fn find_median_ms<'a>(now: Now, readings: impl Iterator<Item = &'a Reading>) -> u64 {
    let times_ms = readings.map(|reading| reading.extrapolate_time_ms(now));
    let mut times_ms: SmallVec<[u64; 8]> = times_ms.chain([now.get_unix_time_ms()]).collect();
    times_ms.sort_unstable();
    times_ms[times_ms.len() / 2]
}
