//! Measures whether a node is short of CPU, from its late timers, its missed ticks and its backlog.
//!
//! Invariant: a pause of the process is one sample, however long it lasts, and delays are medians.
//! Pauses, slow disks and slow networks therefore do not count as a shortage.

use std::time::Duration;

use crate::DurationHistogram;

/// Timers that follow each other more closely share a turn on the CPU, and give one sample.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// A reading covers at least this time and this many samples.
const MIN_READING_DURATION: Duration = Duration::from_millis(200);
const MIN_SAMPLE_COUNT: usize = 5;
/// The node is measured for this long after it was offered commands.
const ACTIVE_DURATION: Duration = Duration::from_secs(3);
/// The part of the tick counts that remains after a reading, so that they cover about a second.
const TICK_COUNT_RETENTION: f64 = 0.8;
/// A longer gap between two ticks is a pause, and counts as this many missed ones.
const MAX_MISSED_TICK_COUNT: f64 = 4.0;

/// The state of a node since its previous reading.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CpuReading {
    /// The median time from a timer until the node runs: the wait for a CPU and for the node's lock.
    pub timer_delay: Duration,
    /// The median age of the oldest work that waits for a slice.
    pub backlog_age: Duration,
    /// The mean time for which the executed commands have waited in their regions' queues.
    pub queueing_delay: Duration,
    /// Of the fast regions' recent ticks, for any reason.
    pub missed_tick_fraction: f64,
}

#[derive(Default)]
pub(crate) struct CpuMeter {
    due_time: Option<Duration>,
    sample_time: Duration,
    reading_time: Duration,
    active_end_time: Duration,
    /// The delay of a timer, and the age of the backlog then.
    samples: Vec<[Duration; 2]>,
    /// The sum and the count of the queueing delays at the previous reading.
    queueing_totals: (Duration, u64),
    begun_tick_count: f64,
    missed_tick_count: f64,
}

impl CpuMeter {
    pub fn record_commands(&mut self, now: Duration) {
        self.active_end_time = now + ACTIVE_DURATION;
    }

    pub fn is_active(&self, now: Duration) -> bool {
        now < self.active_end_time
    }

    /// Records that a tick of a fast region begins `period` plus `lateness` after the previous one.
    pub fn record_tick(&mut self, period: Duration, lateness: Duration) {
        if self.due_time.is_some() {
            // The previous tick may have been slightly late itself.
            let missed_count = (lateness.div_duration_f64(period) + 0.25).floor();
            self.missed_tick_count += missed_count.min(MAX_MISSED_TICK_COUNT);
            self.begun_tick_count += 1.0;
        }
    }

    /// Sets the time at which the node must run next.
    pub fn set_due_time(&mut self, now: Duration, due_time: Option<Duration>) {
        self.due_time = due_time.map(|time| time.max(now));
    }

    /// Records that the node runs with a backlog of `backlog_age`. Returns a reading if one is complete.
    pub fn record_run(
        &mut self,
        now: Duration,
        backlog_age: Duration,
        queueing_delays: &DurationHistogram,
    ) -> Option<CpuReading> {
        let timer_delay = now.checked_sub(self.due_time.take()?)?;
        if now < self.sample_time + SAMPLE_INTERVAL {
            return None;
        }
        self.sample_time = now;
        self.samples.push([timer_delay, backlog_age]);
        if now < self.reading_time + MIN_READING_DURATION || self.samples.len() < MIN_SAMPLE_COUNT {
            return None;
        }
        self.reading_time = now;
        let median_index = (self.samples.len() - 1) / 2;
        let [timer_delay, backlog_age] = [0, 1].map(|index| {
            (self.samples).sort_unstable_by_key(|sample| sample[index]);
            self.samples[median_index][index]
        });
        self.samples.clear();
        let tick_count = (self.begun_tick_count + self.missed_tick_count).max(1.0);
        let missed_tick_fraction = self.missed_tick_count / tick_count;
        self.begun_tick_count *= TICK_COUNT_RETENTION;
        self.missed_tick_count *= TICK_COUNT_RETENTION;
        let totals = (queueing_delays.get_sum(), queueing_delays.count_samples());
        let (previous_sum, previous_count) = std::mem::replace(&mut self.queueing_totals, totals);
        let command_count = (totals.1 - previous_count).max(1);
        Some(CpuReading {
            queueing_delay: (totals.0 - previous_sum).div_f64(command_count as f64),
            timer_delay,
            backlog_age,
            missed_tick_fraction,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs timers that are `gap_ms` apart and late by the cycle `delays_ms`. Returns the highest reading.
    fn measure_timer_delay_ms(gap_ms: u64, delays_ms: &[u64]) -> u128 {
        let (mut meter, mut now) = (CpuMeter::default(), Duration::ZERO);
        let readings = delays_ms.iter().cycle().take(1000).filter_map(|&delay_ms| {
            let due_time = now + Duration::from_millis(gap_ms);
            meter.set_due_time(now, Some(due_time));
            now = due_time + Duration::from_millis(delay_ms);
            meter.record_run(now, Duration::ZERO, &DurationHistogram::default())
        });
        readings
            .map(|reading| reading.timer_delay.as_millis())
            .max()
            .unwrap()
    }

    #[test]
    fn pauses_are_no_shortage() {
        assert_eq!(measure_timer_delay_ms(16, &[0, 0, 0, 200]), 0);
    }

    #[test]
    fn timers_within_one_turn_do_not_hide_a_shortage() {
        assert_eq!(measure_timer_delay_ms(1, &[0, 0, 0, 30]), 30);
    }
}
