//! Measures how late a node's ticks, timers and syncs are, so that placement can avoid slow machines.
//!
//! Invariant: one slow second, however slow, does not raise a sustained delay.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const WINDOW_DURATION: Duration = Duration::from_secs(1);
const BUCKET_DURATION: Duration = Duration::from_micros(500);
/// The last bucket also counts every longer sample.
const BUCKET_COUNT: usize = 1024;
/// The period of the timer whose lateness is measured. It is no multiple of a common frame.
const PROBE_INTERVAL: Duration = Duration::from_millis(47);
/// The timer stops this long after a sync, so that it seldom wakes an idle node.
const PROBE_DURATION: Duration = Duration::from_millis(500);
/// The timer starts once two syncs are this close.
const MAX_BUSY_SYNC_INTERVAL: Duration = Duration::from_millis(100);

/// One kind of delay of a node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Delay {
    /// The value that two of the last three seconds reached.
    pub sustained: Duration,
    /// The longest sample since the first of those seconds.
    pub peak: Duration,
}

/// How late a node is. A delay is `None` while the node has too few samples of it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeDelays {
    /// The 95th percentile of the time from a fast tick's due time to its commit.
    pub tick: Option<Delay>,
    /// The third highest lateness of a periodic timer in a second, which shows CPU steal.
    pub timer: Option<Delay>,
    /// The median duration of a sync.
    pub sync: Option<Delay>,
    /// Whether its commands lack CPU, if it has any.
    pub is_short_of_cpu: Option<bool>,
}

/// Returns how many of a window's `sample_count` samples may exceed its delay.
type CountOutliers = fn(sample_count: u32) -> u32;

struct DelayMeter {
    count_outliers: CountOutliers,
    window_end: Duration,
    sample_counts: Box<[u32; BUCKET_COUNT]>,
    /// The delays of the latest consecutive windows, newest first; zero where there are fewer.
    window_delays: [Duration; 3],
    /// The longest samples of the open window and of those before it.
    window_peaks: [Duration; 4],
}

impl DelayMeter {
    fn new(count_outliers: CountOutliers) -> Self {
        Self {
            count_outliers,
            window_end: Duration::ZERO,
            sample_counts: Box::new([0; BUCKET_COUNT]),
            window_delays: Default::default(),
            window_peaks: Default::default(),
        }
    }

    fn record_sample(&mut self, now: Duration, delay: Duration) {
        if now >= self.window_end {
            self.close_window(now);
        }
        let index = delay.as_micros() / BUCKET_DURATION.as_micros();
        self.sample_counts[index.min(BUCKET_COUNT as u128 - 1) as usize] += 1;
        self.window_peaks[0] = self.window_peaks[0].max(delay);
    }

    fn close_window(&mut self, now: Duration) {
        if self.is_stale(now) {
            (self.window_delays, self.window_peaks) = Default::default();
        } else {
            self.window_delays.rotate_right(1);
            self.window_delays[0] = self.compute_window_delay().unwrap_or_default();
            self.window_peaks.rotate_right(1);
            self.window_peaks[0] = Duration::ZERO;
        }
        self.sample_counts.fill(0);
        self.window_end = now + WINDOW_DURATION;
    }

    fn compute_window_delay(&self) -> Option<Duration> {
        let outlier_count = (self.count_outliers)(self.sample_counts.iter().sum());
        let mut slower_count = 0;
        let index = self.sample_counts.iter().rposition(|count| {
            slower_count += count;
            slower_count > outlier_count
        })?;
        Some(BUCKET_DURATION * (index as u32 + 1))
    }

    fn is_stale(&self, now: Duration) -> bool {
        now >= self.window_end + WINDOW_DURATION
    }

    /// Returns `None` unless two of the last three seconds had enough samples.
    fn get_delay(&self, now: Duration) -> Option<Delay> {
        let mut delays = self.window_delays;
        delays.sort_unstable();
        let peak = self.window_peaks.into_iter().max()?;
        // The histogram rounds up, and equal samples must not make a delay exceed their peak.
        let sustained = delays[1].min(peak);
        (!delays[1].is_zero() && !self.is_stale(now)).then_some(Delay { sustained, peak })
    }
}

pub(crate) struct DelayMeters {
    ticks: DelayMeter,
    timers: DelayMeter,
    syncs: DelayMeter,
    probe_time: Option<Duration>,
    probe_end_time: Duration,
    sync_start_time: Duration,
}

impl Default for DelayMeters {
    fn default() -> Self {
        Self {
            ticks: DelayMeter::new(|count| count / 20),
            timers: DelayMeter::new(|_| 2),
            // Hedging hides single slow syncs.
            syncs: DelayMeter::new(|count| count / 2),
            probe_time: None,
            probe_end_time: Duration::ZERO,
            sync_start_time: Duration::ZERO,
        }
    }
}

impl DelayMeters {
    /// Records that a fast tick has committed `delay` after it was due.
    pub fn record_tick(&mut self, now: Duration, delay: Duration) {
        self.ticks.record_sample(now, delay);
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.probe_time
    }

    /// Records that the node runs, for a timer or for an input.
    pub fn record_run(&mut self, now: Duration) {
        if let Some(due_time) = self.probe_time.take_if(|time| *time <= now) {
            self.timers.record_sample(now, now - due_time);
            // A timer that restarted at the end of a pause could miss all periodic pauses.
            let period_count = (now - due_time).div_duration_f64(PROBE_INTERVAL) as u32 + 1;
            let next_time = due_time + PROBE_INTERVAL * period_count;
            self.probe_time = (due_time < self.probe_end_time).then_some(next_time);
        }
    }

    pub fn begin_sync(&mut self, now: Duration) {
        if now < std::mem::replace(&mut self.sync_start_time, now) + MAX_BUSY_SYNC_INTERVAL {
            self.probe_time.get_or_insert(now + PROBE_INTERVAL);
            self.probe_end_time = now + PROBE_DURATION;
        }
    }

    pub fn finish_sync(&mut self, now: Duration) {
        (self.syncs).record_sample(now, now.saturating_sub(self.sync_start_time));
    }

    pub fn get_delays(&self, now: Duration) -> NodeDelays {
        NodeDelays {
            tick: self.ticks.get_delay(now),
            timer: self.timers.get_delay(now),
            sync: self.syncs.get_delay(now),
            is_short_of_cpu: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each second has 100 samples of each kind: its element of `slow_counts` take 20 ms, and the
    /// others 2 ms. Returns the sustained delays of ticks, timers and syncs.
    fn measure_delays_us(slow_counts: &[u32], idle_s: u64) -> [Option<u128>; 3] {
        let (mut meters, mut now) = (DelayMeters::default(), Duration::from_secs(9));
        let is_slow =
            (slow_counts.iter()).flat_map(|&count| (0..100).map(move |index| index < count));
        for is_slow in is_slow.chain([true]) {
            let delay = Duration::from_millis(if is_slow { 20 } else { 2 });
            meters.record_tick(now, delay);
            meters.probe_time = Some(now - delay);
            meters.record_run(now);
            meters.begin_sync(now - delay);
            meters.finish_sync(now);
            now += Duration::from_millis(10);
        }
        let delays = meters.get_delays(now + Duration::from_secs(idle_s));
        [delays.tick, delays.timer, delays.sync].map(|delay| {
            assert_eq!(delay?.peak, Duration::from_millis(20));
            Some(delay?.sustained.as_micros())
        })
    }

    #[test]
    fn delay_rises_after_two_slow_seconds_of_three() {
        let (fast, slow) = (Some(2500), Some(20_000));
        assert_eq!(measure_delays_us(&[2, 2, 2], 0), [fast; 3]);
        assert_eq!(measure_delays_us(&[5, 5, 5], 0), [fast, slow, fast]);
        assert_eq!(measure_delays_us(&[6, 0, 6], 0), [slow, slow, fast]);
        assert_eq!(measure_delays_us(&[51, 0, 51], 0), [slow; 3]);
        assert_eq!(measure_delays_us(&[0, 0, 100], 0), [fast; 3]);
        assert_eq!(measure_delays_us(&[100, 100, 0, 0], 0), [fast; 3]);
    }

    #[test]
    fn timer_runs_only_while_syncs_are_frequent() {
        let mut meters = DelayMeters::default();
        for time_ms in [1000, 2000] {
            meters.begin_sync(Duration::from_millis(time_ms));
        }
        assert_eq!(meters.get_next_timeout(), None);
        meters.begin_sync(Duration::from_millis(2050));
        let due_times = std::iter::from_fn(|| {
            meters
                .get_next_timeout()
                .inspect(|&time| meters.record_run(time))
        });
        assert_eq!(due_times.take(100).count(), 11);
    }

    #[test]
    fn delay_is_unknown_without_recent_samples() {
        assert_eq!(measure_delays_us(&[100], 0), [None; 3]);
        assert_eq!(measure_delays_us(&[100, 100], 0), [Some(20_000); 3]);
        assert_eq!(measure_delays_us(&[100, 100], 2), [None; 3]);
    }
}
