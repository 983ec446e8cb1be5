//! Decides whether commands to fast regions wait for the next tick.
//!
//! Waiting saves a sync per command, and costs up to a frame of latency. A client that awaits each
//! reply could never share a sync, so only commands that overlap in time count as traffic. The commands
//! of a frame's first half share a sync at its midpoint, which halves the longest wait.

use std::ops::RangeInclusive;
use std::time::Duration;

use zinc_flux_replication::NodeId;

use crate::message::{AnyRegionRequest, RegionPeerRequest, RequestId};
use crate::rate_limiter::{RateLimit, RateLimiter};

/// Identifies a request by its origin.
type Key = (NodeId, RequestId);

const WINDOW: Duration = Duration::from_millis(500);
/// This many overlaps within one window make the node busy.
const MIN_OVERLAP_COUNT: usize = 3;
/// It stays busy for this long.
const BUSY_DURATION: Duration = Duration::from_secs(1);

/// Shorter frames need no midpoint, and commands do not wait for longer ones.
const FRAME_PERIODS: RangeInclusive<Duration> =
    Duration::from_millis(10)..=Duration::from_millis(20);
/// A command that arrives within this time after the midpoint commits at once. The driver reads its streams then.
const MIDPOINT_TOLERANCE: Duration = Duration::from_micros(1500);
/// Earlier commands wait this long past the midpoint, so that they can share the sync of that read.
const MIDPOINT_DELAY: Duration = Duration::from_micros(300);

/// A node whose slow regions keep exchanging parcels commits those once per this interval.
const PARCEL_INTERVAL: Duration = Duration::from_millis(5);
/// The same for deliveries of payments, for which no command waits. It is shorter if more than
/// `COMMIT_DELIVERY_COUNT` arrive within it.
pub(crate) const PAYMENT_INTERVAL: Duration = Duration::from_millis(100);
const COMMIT_DELIVERY_COUNT: u32 = 16;
/// The node may be ahead of either rate by this many commits, so that occasional records never wait.
const MAX_LEAD_COMMIT_COUNT: u32 = 20;

/// A delivery of more payments is worth a sync of its own.
const MAX_PACED_PAYMENT_COUNT: usize = 16;

/// Returns whether a slow region may delay `request` by up to [`PAYMENT_INTERVAL`].
pub(crate) fn has_only_few_payments(request: &AnyRegionRequest) -> bool {
    matches!(request, AnyRegionRequest::Peer(RegionPeerRequest::Deliver(batch))
        if batch.count_payments().is_some_and(|count| count <= MAX_PACED_PAYMENT_COUNT))
}

/// The contents of the records that a node commits together while they keep coming.
#[derive(Clone, Copy)]
pub(crate) enum PacedContents {
    Parcels,
    /// This many deliveries of payments.
    Payments(u32),
}

/// The latest frame of a node's fast regions.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CommandFrame {
    /// The monotonic time at which the commands of its first half commit.
    pub midpoint: Duration,
    /// The time until the next frame's midpoint.
    pub period: Duration,
}

/// The recent commands of all fast regions that a node leads.
#[derive(Default)]
pub(crate) struct CommandTraffic {
    last_request: Option<Key>,
    window_end: Duration,
    overlap_count: usize,
    busy_end: Duration,
    frame: Option<CommandFrame>,
    /// For parcels and for payments, when such records last committed, and their rate.
    paced_commits: [(Duration, RateLimiter); 2],
    /// The paced deliveries that have committed in the previous window, and in the one until `delivery_window_end`.
    delivery_counts: [u32; 2],
    delivery_window_end: Duration,
    wake_time: Duration,
}

impl CommandTraffic {
    /// Counts a request of `command_count` commands. `is_unanswered` examines the previous one.
    pub fn record_request(
        &mut self,
        now: Duration,
        request: Key,
        command_count: usize,
        is_unanswered: impl FnOnce(Key) -> bool,
    ) {
        let is_overlapping = self
            .last_request
            .replace(request)
            .is_some_and(is_unanswered);
        let overlap_count = command_count.saturating_sub(usize::from(!is_overlapping));
        if now >= self.window_end {
            (self.window_end, self.overlap_count) = (now + WINDOW, 0);
        }
        self.overlap_count += overlap_count;
        if self.overlap_count >= MIN_OVERLAP_COUNT {
            self.busy_end = now + BUSY_DURATION;
        }
    }

    fn count_deliveries(&mut self, now: Duration, count: u32) {
        if now >= self.delivery_window_end {
            self.delivery_counts = [self.delivery_counts[1], 0];
            self.delivery_window_end = now + WINDOW;
        }
        self.delivery_counts[1] = self.delivery_counts[1].saturating_add(count);
    }

    /// Records that a region begins a tick, and will begin the next after `period`.
    pub fn record_tick(&mut self, now: Duration, period: Duration) {
        let is_new_frame =
            (self.frame).is_none_or(|frame| now >= frame.midpoint + frame.period / 3);
        if is_new_frame && FRAME_PERIODS.contains(&period) {
            let midpoint = now + period / 2;
            self.frame = Some(CommandFrame { midpoint, period });
        }
    }

    /// Returns the latest frame, if the node is busy and has not stopped ticking.
    pub fn get_frame(&self, now: Duration) -> Option<CommandFrame> {
        (self.frame).filter(|frame| self.is_busy(now) && now < frame.midpoint + frame.period)
    }

    /// Returns when a command that was executed at `execution_time` commits, if it belongs to the first
    /// half of the frame. That time may have passed.
    pub fn find_midpoint_deadline(
        &self,
        now: Duration,
        execution_time: Duration,
    ) -> Option<Duration> {
        let midpoint = self.get_frame(now)?.midpoint;
        (execution_time <= midpoint + MIDPOINT_TOLERANCE).then(|| match now >= midpoint {
            true => now,
            false => midpoint + MIDPOINT_DELAY,
        })
    }

    /// Returns whether the ticks of a frame have just begun, so that a record can still share their sync.
    pub fn is_frame_starting(&self, now: Duration) -> bool {
        (self.get_frame(now)).is_some_and(|frame| now + frame.period / 3 < frame.midpoint)
    }

    /// Returns until when a slow region's record with only `contents` waits. With `None`, it counts as
    /// committed now.
    pub fn pace_record(&mut self, now: Duration, contents: PacedContents) -> Option<Duration> {
        let (index, interval) = match contents {
            PacedContents::Parcels => (0, PARCEL_INTERVAL),
            PacedContents::Payments(_) => {
                let count = self.delivery_counts.into_iter().fold(1, u32::max);
                (
                    1,
                    (WINDOW * COMMIT_DELIVERY_COUNT / count).min(PAYMENT_INTERVAL),
                )
            }
        };
        let max_lead = interval * MAX_LEAD_COMMIT_COUNT;
        let (commit_time, limiter) = &mut self.paced_commits[index];
        if now != *commit_time {
            if let Err(time) = limiter.admit_event(now, RateLimit { interval, max_lead }) {
                self.request_wake(now, time);
                return Some(time);
            }
            *commit_time = now;
        }
        if let PacedContents::Payments(count) = contents {
            self.count_deliveries(now, count);
        }
        None
    }

    /// Makes the node run at `time`. The timers of replicas are too coarse for midpoints and parcels.
    pub fn request_wake(&mut self, now: Duration, time: Duration) {
        if time > now && (self.wake_time <= now || time < self.wake_time) {
            self.wake_time = time;
        }
    }

    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        Some(self.wake_time).filter(|&time| time > now)
    }

    pub fn is_busy(&self, now: Duration) -> bool {
        now < self.busy_end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers two records every `interval_ms` for 10 s, and returns how many times they commit at once.
    fn count_parcel_commits(interval_ms: usize) -> usize {
        let mut traffic = CommandTraffic::default();
        let times = (1000..11_000)
            .step_by(interval_ms)
            .map(Duration::from_millis);
        let commits = times.filter(|&now| {
            let deadline = traffic.pace_record(now, PacedContents::Parcels);
            assert_eq!(traffic.pace_record(now, PacedContents::Parcels), deadline);
            assert!(deadline.is_none_or(|time| time <= now + PARCEL_INTERVAL));
            deadline.is_none()
        });
        commits.count()
    }

    #[test]
    fn payments_wait_for_a_shorter_time_at_a_higher_rate() {
        let measure_max_delay_ms = |interval_us| {
            let (mut traffic, mut waiting_count) = (CommandTraffic::default(), 0);
            let times = (1_000_000..9_000_000)
                .step_by(interval_us)
                .map(Duration::from_micros);
            let delays = times.filter_map(|now| {
                waiting_count += 1;
                let Some(deadline) =
                    traffic.pace_record(now, PacedContents::Payments(waiting_count))
                else {
                    waiting_count = 0;
                    return None;
                };
                (now.as_secs() >= 8).then(|| (deadline - now).as_millis())
            });
            delays.max()
        };
        let delays_ms = [200_000, 10_000, 250].map(measure_max_delay_ms);
        assert_eq!(delays_ms, [None, Some(90), Some(3)]);
    }

    #[test]
    fn only_sustained_parcels_wait() {
        assert_eq!([5, 50].map(count_parcel_commits), [2000, 200]);
        assert_eq!(count_parcel_commits(1), 2020);
    }
}
