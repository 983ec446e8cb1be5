//! Measures the node's syncs, so that timeouts and handovers follow the disk's real speed.
//!
//! Invariant: a peer's disk counts as faster only if it was fast throughout this node's slow sync,
//! or for `MIN_RECOVERY_DURATION` while that sync is still in flight. Disks that slow down or recover
//! together therefore cause no handover.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A longer sync disqualifies a disk as the faster one.
const MAX_FAST_SYNC_DURATION: Duration = Duration::from_millis(250);
/// A finished sync stands for the disk's latency until the next ends, or for at most this long.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(2);
/// A disk that has been fast for this long has left a stall that it shared with another.
const MIN_RECOVERY_DURATION: Duration = Duration::from_secs(2);
/// A disk whose sync takes this long hangs. A faster one can still stand in for a failed voter.
pub(crate) const HUNG_SYNC_DURATION: Duration = Duration::from_secs(10);

/// A sync that has exceeded the sync timeout.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SlowSync {
    pub start_time: Duration,
    pub is_in_flight: bool,
}

/// The state of a disk when a heartbeat left. Ages saturate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SyncReport {
    pub latency_ms: u32,
    /// The time since the start of the last finished sync.
    last_start_age_ms: u32,
    /// The time since the disk was last in a sync that exceeded `MAX_FAST_SYNC_DURATION`.
    slow_age_ms: u32,
}

impl SyncReport {
    /// Whether the disk has finished a sync that began in the last `duration`, and no slow one.
    pub fn is_fast_throughout(&self, duration: Duration) -> bool {
        (self.last_start_age_ms..self.slow_age_ms).contains(&to_milliseconds(duration))
    }

    /// Whether the disk's last sync was fast and began in the last `duration`, and none has been
    /// slow for `MIN_RECOVERY_DURATION`.
    pub fn has_recovered_within(&self, duration: Duration) -> bool {
        self.last_start_age_ms <= to_milliseconds(duration).min(self.slow_age_ms)
            && self.slow_age_ms >= to_milliseconds(MIN_RECOVERY_DURATION)
    }
}

pub(crate) fn to_milliseconds(duration: Duration) -> u32 {
    u32::try_from(duration.as_millis()).unwrap_or(u32::MAX)
}

#[derive(Default)]
pub(crate) struct SyncMeter {
    /// The start of the sync in flight.
    start_time: Option<Duration>,
    /// The start and the end of the last finished sync.
    last_sync: Option<(Duration, Duration)>,
    last_slow_end_time: Option<Duration>,
    recent_durations: [Duration; 3],
}

impl SyncMeter {
    pub fn is_syncing(&self) -> bool {
        self.start_time.is_some()
    }

    pub fn begin_sync(&mut self, now: Duration) {
        self.start_time = Some(now);
    }

    pub fn finish_sync(&mut self, now: Duration) {
        let start_time = self.start_time.take().unwrap_or(now).min(now);
        self.last_sync = Some((start_time, now));
        self.recent_durations.rotate_right(1);
        self.recent_durations[0] = now - start_time;
        if now - start_time > MAX_FAST_SYNC_DURATION {
            self.last_slow_end_time = Some(now);
        }
    }

    /// Returns the duration and the start of the sync in flight, and of a recently finished one.
    fn list_syncs(&self, now: Duration) -> impl Iterator<Item = (Duration, Duration)> {
        let last_sync = self
            .last_sync
            .filter(|&(_, end_time)| self.is_syncing() || now < end_time + MAX_SAMPLE_AGE);
        let syncs = last_sync
            .into_iter()
            .chain(self.start_time.map(|start_time| (start_time, now)));
        syncs.map(|(start_time, end_time)| (end_time.saturating_sub(start_time), start_time))
    }

    /// Returns the time that a sync takes at present.
    pub fn get_latency(&self, now: Duration) -> Duration {
        self.list_syncs(now).max().unwrap_or_default().0
    }

    /// Returns the time that each of the last few syncs took at least. An outlier does not raise it.
    pub fn get_sustained_latency(&self) -> Duration {
        self.recent_durations.into_iter().min().unwrap_or_default()
    }

    /// Returns the duration of the last finished sync.
    pub fn get_last_duration(&self) -> Duration {
        self.recent_durations[0]
    }

    /// Returns the latest sync that takes `timeout` or longer, if the disk is that slow.
    pub fn find_slow_sync(&self, now: Duration, timeout: Duration) -> Option<SlowSync> {
        let slow_syncs = self
            .list_syncs(now)
            .filter(|&(duration, _)| duration >= timeout);
        slow_syncs.last().map(|(_, start_time)| SlowSync {
            start_time,
            is_in_flight: self.start_time == Some(start_time),
        })
    }

    pub fn build_report(&self, now: Duration) -> SyncReport {
        let get_age_ms = |time: Option<Duration>| {
            time.map_or(u32::MAX, |time| to_milliseconds(now.saturating_sub(time)))
        };
        let is_slow = self
            .start_time
            .is_some_and(|start_time| now > start_time + MAX_FAST_SYNC_DURATION);
        SyncReport {
            latency_ms: to_milliseconds(self.get_latency(now)),
            last_start_age_ms: get_age_ms(self.last_sync.map(|(start_time, _)| start_time)),
            slow_age_ms: if is_slow {
                0
            } else {
                get_age_ms(self.last_slow_end_time)
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_disk_with_fresh_fast_syncs_is_faster() {
        // The slow sync of the other node lasts from 1,000 ms until now, at 2,000 ms.
        for (syncs_ms, is_faster) in [
            (&[(1500, Some(1501))][..], true),
            (&[(500, Some(501))], false),
            (&[(1500, Some(1501)), (1600, None)], false),
            (&[(100, Some(1300)), (1500, Some(1501))], false),
            (&[(100, Some(900)), (1500, Some(1501))], true),
        ] {
            let mut meter = SyncMeter::default();
            for &(start_ms, end_ms) in syncs_ms {
                meter.begin_sync(Duration::from_millis(start_ms));
                end_ms.inspect(|&end_ms| meter.finish_sync(Duration::from_millis(end_ms)));
            }
            let report = meter.build_report(Duration::from_secs(2));
            assert_eq!(
                report.is_fast_throughout(Duration::from_secs(1)),
                is_faster,
                "{syncs_ms:?}"
            );
        }
    }
}
