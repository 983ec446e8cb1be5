//! Learns which missed ticks refusals cannot prevent, such as those due to CPU steal.
//!
//! A node cannot see whether commands or another tenant use up its machine, so the work limit is the test.
//! Invariant: the tolerance rises only after a large reduction of the commands has failed to help.

use std::time::Duration;

/// The fraction of its ticks that any node may miss.
const MAX_MISSED_FRACTION: f64 = 0.04;
/// A trial begins when a limit has fallen to this fraction of its initial rate, and ends at twice that.
const TRIAL_RATE_FACTOR: f64 = 0.25;
/// Exceeds the time that the mean fraction of missed ticks covers.
const TRIAL_DURATION: Duration = Duration::from_secs(3);
/// A limit is ineffective if the node then misses over this multiple of the ticks that it missed initially.
const MIN_MISS_FACTOR: f64 = 0.6;
/// The weight of a reading in the mean.
const READING_WEIGHT: f64 = 0.2;
/// Covers the variation of the missed ticks.
const MARGIN_FACTOR: f64 = 1.5;
/// The tolerance ends after this time without a reading above `MAX_MISSED_FRACTION`.
const LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct TickTolerance {
    unavoidable_fraction: f64,
    expiry_time: Duration,
    mean_fraction: f64,
    /// The rate, in cores, that tests the current limit, and the missed fraction when that began.
    trial_rate: f64,
    initial_fraction: f64,
    trial_start_time: Option<Duration>,
}

impl TickTolerance {
    pub fn get_max_missed_fraction(&self) -> f64 {
        MAX_MISSED_FRACTION + MARGIN_FACTOR * self.unavoidable_fraction
    }

    pub fn record_reading(&mut self, now: Duration, missed_fraction: f64) {
        self.mean_fraction += READING_WEIGHT * (missed_fraction - self.mean_fraction);
        if now >= self.expiry_time {
            self.unavoidable_fraction = 0.0;
        }
        if missed_fraction > MAX_MISSED_FRACTION {
            self.expiry_time = now + LIFETIME;
        }
    }

    /// Records that a limit begins at `rate`, and can fall to `min_rate`.
    pub fn record_limit_start(&mut self, rate: f64, min_rate: f64) {
        self.trial_rate = min_rate.max(rate * TRIAL_RATE_FACTOR);
        (self.initial_fraction, self.trial_start_time) = (self.mean_fraction, None);
    }

    /// Returns whether the limit of `rate` has proved ineffective, and then tolerates the missed ticks.
    /// It `is_for_ticks` if it refuses commands and no other delay justifies that.
    pub fn evaluate_limit(&mut self, now: Duration, rate: f64, is_for_ticks: bool) -> bool {
        if rate <= self.trial_rate {
            self.trial_start_time.get_or_insert(now);
        } else if rate > 2.0 * self.trial_rate {
            self.trial_start_time = None;
        }
        let min_fraction =
            (self.get_max_missed_fraction()).max(MIN_MISS_FACTOR * self.initial_fraction);
        let is_ineffective = is_for_ticks
            && self.mean_fraction > min_fraction
            && (self.trial_start_time).is_some_and(|time| now >= time + TRIAL_DURATION);
        if is_ineffective {
            self.unavoidable_fraction = self.mean_fraction;
        }
        is_ineffective
    }
}
