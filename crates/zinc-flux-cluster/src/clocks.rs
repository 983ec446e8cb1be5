//! The wall clocks of the nodes that share a replica group with this one.
//!
//! Invariant: every replication packet has a reading, so a leader knows the clocks of its quorum.
//! Readings decide which keys are accepted and retained, and never whether one is executed twice.

use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use zinc_flux_replication::{GroupId, NodeId, Replication};

use crate::config::Now;

/// A leader rereads the voters of its group at this interval.
const VOTER_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// An older reading does not count against this node's clock in its status, and decides no median.
const MAX_REPORTED_AGE: Duration = Duration::from_secs(5);
/// A smaller difference may be the time that a reading spent in transit.
const MIN_OFFSET_MS: u64 = 5000;
/// A reading that is further behind its predecessor was delayed, or its clock has stepped back.
const MAX_JITTER_MS: u64 = 250;
/// The delay of queued readings shrinks, so a lag that stays constant for this long is a step.
const STEP_CONFIRMATION_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Reading {
    unix_time_ms: u64,
    /// This node's monotonic time at the arrival.
    arrival_time: Duration,
}

impl Reading {
    fn is_recent(self, now: Now) -> bool {
        now.monotonic <= self.arrival_time + MAX_REPORTED_AGE
    }

    fn extrapolate_time_ms(self, now: Now) -> u64 {
        let age = now.monotonic.saturating_sub(self.arrival_time);
        self.unix_time_ms.saturating_add(age.as_millis() as u64)
    }
}

#[derive(Default)]
pub(crate) struct PeerClocks {
    readings: FxHashMap<NodeId, Reading>,
    /// For each peer whose latest readings lag behind `readings`, the first one with that lag.
    lagging_readings: FxHashMap<NodeId, Reading>,
    /// This node's clock and a peer's when they last agreed within `MIN_OFFSET_MS`. Until they have, the
    /// first two clocks of peers that agreed.
    confirmed_readings: Option<[Reading; 2]>,
    /// The middle values of the directory's clocks, for a node that has no readings of its own.
    directory_readings: Option<[Reading; 2]>,
}

impl PeerClocks {
    pub fn record_reading(&mut self, now: Now, peer: NodeId, unix_time_ms: u64) {
        let reading = Reading {
            unix_time_ms,
            arrival_time: now.monotonic,
        };
        let expected_ms =
            (self.readings.get(&peer)).map_or(0, |previous| previous.extrapolate_time_ms(now));
        if expected_ms.saturating_sub(unix_time_ms) > MAX_JITTER_MS {
            let first = self.lagging_readings.entry(peer).or_insert(reading);
            if first.extrapolate_time_ms(now).abs_diff(unix_time_ms) > MAX_JITTER_MS {
                *first = reading;
            }
            if now.monotonic < first.arrival_time + STEP_CONFIRMATION_DURATION {
                return;
            }
        }
        self.lagging_readings.remove(&peer);
        self.readings.insert(peer, reading);
        if unix_time_ms.abs_diff(now.get_unix_time_ms()) < MIN_OFFSET_MS {
            let own_reading = Reading {
                unix_time_ms: now.get_unix_time_ms(),
                ..reading
            };
            self.confirmed_readings = Some([own_reading, reading]);
        } else if self.confirmed_readings.is_none() {
            let agreeing_readings = self.readings.iter().filter(|&(&node, other)| {
                node != peer
                    && other.is_recent(now)
                    && other.extrapolate_time_ms(now).abs_diff(unix_time_ms) < MIN_OFFSET_MS
            });
            self.confirmed_readings = (agreeing_readings.min_by_key(|&(&node, _)| node))
                .map(|(_, &other)| [other, reading]);
        }
    }

    /// Replaces the directory's [`find_recent_range_ms`](Self::find_recent_range_ms).
    pub fn record_directory_range(&mut self, now: Now, range_ms: Option<&RangeInclusive<u64>>) {
        let build_reading = |&unix_time_ms| Reading {
            unix_time_ms,
            arrival_time: now.monotonic,
        };
        self.directory_readings = (range_ms.filter(|range| !range.is_empty()))
            .map(|range| [range.start(), range.end()].map(build_reading));
    }

    /// Returns the middle values of this node's clock and the recent readings, or those of the
    /// directory if there is no such reading.
    pub fn find_recent_range_ms(&self, now: Now) -> RangeInclusive<u64> {
        match self.directory_readings {
            Some([start, end]) if self.iter_recent_readings(now).next().is_none() => {
                start.extrapolate_time_ms(now)..=end.extrapolate_time_ms(now)
            }
            _ => self.find_median_range_ms(now, self.iter_recent_readings(now)),
        }
    }

    /// Returns how far this node's clock is ahead of the median of the recent readings, or 0 if
    /// the difference is insignificant.
    pub fn compute_offset_ms(&self, now: Now) -> i64 {
        let median_ms = self.find_median_ms(now, self.iter_recent_readings(now));
        let offset_ms = now.get_unix_time_ms().wrapping_sub(median_ms) as i64;
        if offset_ms.unsigned_abs() < MIN_OFFSET_MS {
            0
        } else {
            offset_ms
        }
    }

    /// Returns this node's time, unless most of the recent readings contradict it, and then their median.
    pub fn compute_corrected_time_ms(&self, now: Now) -> u64 {
        let own_time_ms = now.get_unix_time_ms();
        let range = self.find_recent_range_ms(now);
        let median_ms = own_time_ms.clamp(*range.start(), *range.end());
        if median_ms.abs_diff(own_time_ms) < MIN_OFFSET_MS {
            own_time_ms
        } else {
            median_ms
        }
    }

    fn iter_recent_readings(&self, now: Now) -> impl Iterator<Item = &Reading> {
        (self.readings.values()).filter(move |reading| reading.is_recent(now))
    }

    /// Returns the later middle value, because a late time refuses no correct key.
    fn find_median_ms<'a>(&self, now: Now, readings: impl Iterator<Item = &'a Reading>) -> u64 {
        *self.find_median_range_ms(now, readings).end()
    }

    /// Returns a range that includes the middle values both with and without the old `readings`. The
    /// clock of such a reading may have been corrected, so it must not form a majority with a wrong one.
    fn find_plausible_range_ms<'a>(
        &self,
        now: Now,
        readings: impl Iterator<Item = &'a Reading> + Clone,
    ) -> RangeInclusive<u64> {
        let range = self.find_median_range_ms(now, readings.clone());
        let recent_readings = readings.clone().filter(|reading| reading.is_recent(now));
        let recent_range = match recent_readings.clone().count() {
            count if count == readings.count() => return range,
            0 => self.find_median_range_ms(now, self.confirmed_readings.iter().flatten()),
            _ => self.find_median_range_ms(now, recent_readings),
        };
        *range.start().min(recent_range.start())..=*range.end().max(recent_range.end())
    }

    /// Returns the middle values of `readings` and this node's clock. They differ only if the count is
    /// even. The confirmed readings then exclude a clock that has stepped since, and favor neither otherwise.
    fn find_median_range_ms<'a>(
        &self,
        now: Now,
        readings: impl Iterator<Item = &'a Reading>,
    ) -> RangeInclusive<u64> {
        let extrapolate = |reading: &Reading| reading.extrapolate_time_ms(now);
        let mut times_ms: SmallVec<[u64; 8]> = readings.map(extrapolate).collect();
        times_ms.push(now.get_unix_time_ms());
        if times_ms.len().is_multiple_of(2) {
            times_ms.extend(self.confirmed_readings.iter().flatten().map(extrapolate));
        }
        times_ms.sort_unstable();
        times_ms[(times_ms.len() - 1) / 2]..=times_ms[times_ms.len() / 2]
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

    /// Returns the median of the voters' clocks, or the later of two middle values.
    pub fn compute_median_ms(
        &mut self,
        now: Now,
        clocks: &PeerClocks,
        replication: &Replication,
    ) -> u64 {
        *self.compute_median_range_ms(now, clocks, replication).end()
    }

    /// Returns the earlier and the later middle value of the voters' clocks.
    pub fn compute_median_range_ms(
        &mut self,
        now: Now,
        clocks: &PeerClocks,
        replication: &Replication,
    ) -> RangeInclusive<u64> {
        if now.monotonic >= self.refresh_time {
            self.refresh_time = now.monotonic + VOTER_REFRESH_INTERVAL;
            self.voters = replication
                .get_route(self.group)
                .unwrap_or_default()
                .voters
                .into();
        }
        let readings = (self.voters.iter()).filter_map(|voter| clocks.readings.get(voter));
        if readings.clone().count() < 2 {
            // A new or demoted group has too few clocks to outvote a wrong one.
            return clocks.find_plausible_range_ms(now, clocks.readings.values());
        }
        clocks.find_plausible_range_ms(now, readings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_of_one_of_two_clocks_does_not_move_the_median() {
        const START_MS: u64 = 1_800_000_000_000;
        let build_time = |elapsed_ms, unix_time_ms| Now {
            monotonic: Duration::from_millis(elapsed_ms),
            unix: Duration::from_millis(unix_time_ms),
        };
        let expected_ms = START_MS + 10;
        for wrong_ms in [expected_ms + 86_400_000, expected_ms - 86_400_000] {
            for (own_ms, peer_ms) in [(wrong_ms, expected_ms), (expected_ms, wrong_ms)] {
                let mut clocks = PeerClocks::default();
                clocks.record_reading(build_time(0, START_MS), NodeId(2), START_MS);
                let now = build_time(10, own_ms);
                clocks.record_reading(now, NodeId(2), peer_ms);
                let median_ms = clocks.find_median_ms(now, clocks.readings.values());
                assert_eq!(median_ms, expected_ms);
            }
        }
    }

    #[test]
    fn a_reading_that_is_behind_counts_only_if_it_persists() {
        const START_MS: u64 = 1_800_000_000_000;
        let mut clocks = PeerClocks::default();
        let mut measure_lag_ms = |elapsed_ms, reading_lag_ms: u64| {
            let now = Now {
                monotonic: Duration::from_millis(elapsed_ms),
                unix: Duration::from_millis(START_MS + elapsed_ms),
            };
            for peer in [NodeId(1), NodeId(2)] {
                clocks.record_reading(now, peer, now.get_unix_time_ms() - reading_lag_ms);
            }
            now.get_unix_time_ms() - clocks.find_median_ms(now, clocks.readings.values())
        };
        assert_eq!(measure_lag_ms(0, 0), 0);
        // Each of two partitions of 3 s ends with the packets that TCP has retained.
        for end_ms in [3000, 6002] {
            assert_eq!(measure_lag_ms(end_ms, 3000), 0);
            assert_eq!(measure_lag_ms(end_ms + 1, 1500), 0);
            assert_eq!(measure_lag_ms(end_ms + 2, 0), 0);
        }
        // Both peers set their clocks back.
        assert_eq!(measure_lag_ms(7000, 60_000), 0);
        assert_eq!(measure_lag_ms(7500, 60_000), 0);
        assert_eq!(measure_lag_ms(8000, 60_000), 60_000);
    }
}
