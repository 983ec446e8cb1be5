//! Tells a burst of the whole world's commands from a lasting change.
//!
//! A move costs the CPU that a burst needs, and takes effect when the burst is over.
//! Invariant: a rate that lasts becomes the baseline after half of [`ROUND_COUNT`] rounds.

use std::collections::VecDeque;
use std::time::Duration;

/// The baseline is the median of this many rounds.
const ROUND_COUNT: usize = 21;
/// A surge exceeds the baseline by this factor, and by this many commands per second.
const MIN_SURGE_FACTOR: f64 = 1.3;
const MIN_SURGE_RATE: f64 = 2000.0;
/// Beyond this factor, the baseline says nothing about where the load is.
const MIN_LAUNCH_FACTOR: f64 = 8.0;
/// The time for which the nodes' reports can still show the delays of a surge.
const SETTLING_TIME: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct SurgeDetector {
    rates: VecDeque<f64>,
    is_burst: bool,
    settling_end_time: Duration,
}

impl SurgeDetector {
    /// Records that the world has not started, so that its first commands are a launch.
    pub fn await_launch(&mut self) {
        self.rates = [0.0; ROUND_COUNT].into();
    }

    /// Takes the world's rate of commands, once per round.
    pub fn record_rate(&mut self, now: Duration, commands_per_s: f64) {
        self.rates.truncate(ROUND_COUNT - 1);
        self.rates.push_front(commands_per_s);
        let mut rates = Vec::from_iter(self.rates.iter().copied());
        rates.sort_by(f64::total_cmp);
        let baseline = rates[(rates.len() - 1) / 2];
        let is_surge =
            commands_per_s > (baseline * MIN_SURGE_FACTOR).max(baseline + MIN_SURGE_RATE);
        self.is_burst = is_surge && commands_per_s < baseline * MIN_LAUNCH_FACTOR;
        if is_surge {
            self.settling_end_time = now + SETTLING_TIME;
        }
    }

    /// Returns whether the latest rate may be temporary, so that placement keeps to the earlier loads.
    pub fn is_burst(&self) -> bool {
        self.is_burst
    }

    /// Returns whether a burst or a launch may be the cause of the nodes' delays.
    pub fn explains_delays(&self, now: Duration) -> bool {
        now < self.settling_end_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds of a burst and of excused delays, if `rates` follow 30 s at `baseline`.
    fn count_seconds(baseline: f64, rates: &[(f64, usize)]) -> (usize, usize) {
        let (mut detector, mut counts) = (SurgeDetector::default(), (0, 0));
        let phases = [&[(baseline, 30)], rates].concat();
        let rates = (phases.into_iter()).flat_map(|(rate, count)| std::iter::repeat_n(rate, count));
        for (now, rate) in (0..).map(Duration::from_secs).zip(rates) {
            detector.record_rate(now, rate);
            counts.0 += usize::from(detector.is_burst());
            counts.1 += usize::from(detector.explains_delays(now));
        }
        counts
    }

    #[test]
    fn a_surge_ends_with_its_commands_or_after_10_s() {
        assert_eq!(count_seconds(1e5, &[(4e5, 5), (1e5, 30)]), (5, 8));
        assert_eq!(count_seconds(1e5, &[(4e5, 60)]), (10, 13));
    }

    #[test]
    fn a_launch_is_no_burst() {
        assert_eq!(count_seconds(0.0, &[(3e5, 60)]), (0, 13));
    }

    #[test]
    fn neither_a_few_commands_nor_the_end_of_an_outage_is_a_surge() {
        assert_eq!(count_seconds(100.0, &[(2000.0, 5)]), (0, 0));
        assert_eq!(count_seconds(1e5, &[(0.0, 5), (1.2e5, 30)]), (0, 0));
    }
}
