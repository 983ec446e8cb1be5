//! Measures how late a node's ticks, timers and syncs are, so that placement can avoid slow machines.
//!
//! Invariant: one slow second, however slow, does not raise a sustained delay.

use std::cell::Cell;
use std::time::Duration;

use serde::{Deserialize, Serialize};

const WINDOW_DURATION: Duration = Duration::from_secs(1);
const BUCKET_DURATION: Duration = Duration::from_micros(500);
/// The last bucket also counts every longer sample.
const BUCKET_COUNT: usize = 1024;
/// A node with fewer timers in a window would miss most pauses.
const MIN_TIMER_COUNT: u32 = 8;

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
    /// The lateness of the third latest timer of a second, which shows CPU steal.
    pub timer: Option<Delay>,
    /// The median duration of a sync.
    pub sync: Option<Delay>,
}

/// Returns how many of a window's `sample_count` samples may exceed its delay, or `None` if they
/// are too few.
type CountOutliers = fn(sample_count: u32) -> Option<u32>;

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
        let outlier_count = (self.count_outliers)(self.sample_counts.iter().sum())?;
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
        let sustained = delays[1];
        (!sustained.is_zero() && !self.is_stale(now)).then_some(Delay { sustained, peak })
    }
}

pub(crate) struct DelayMeters {
    ticks: DelayMeter,
    timers: DelayMeter,
    syncs: DelayMeter,
    /// The timeout that the driver was last given.
    timer_due_time: Cell<Option<Duration>>,
    sync_start_time: Duration,
}

impl Default for DelayMeters {
    fn default() -> Self {
        Self {
            ticks: DelayMeter::new(|count| Some(count / 20)),
            // A pause delays one timer, however many the node has.
            timers: DelayMeter::new(|count| (count >= MIN_TIMER_COUNT).then_some(2)),
            // Hedging hides single slow syncs.
            syncs: DelayMeter::new(|count| Some(count / 2)),
            timer_due_time: Cell::new(None),
            sync_start_time: Duration::ZERO,
        }
    }
}

impl DelayMeters {
    /// Records that a fast tick has committed `delay` after it was due.
    pub fn record_tick(&mut self, now: Duration, delay: Duration) {
        self.ticks.record_sample(now, delay);
    }

    /// Records that the driver is asked to run the node at `due_time`.
    pub fn expect_timer(&self, now: Duration, due_time: Duration) {
        if due_time > now {
            self.timer_due_time.set(Some(due_time));
        }
    }

    /// Records that the node runs, for its timer or for an earlier input.
    pub fn record_run(&mut self, now: Duration) {
        if let Some(delay) = (self.timer_due_time.take()).and_then(|time| now.checked_sub(time)) {
            self.timers.record_sample(now, delay);
        }
    }

    pub fn begin_sync(&mut self, now: Duration) {
        self.sync_start_time = now;
    }

    pub fn finish_sync(&mut self, now: Duration) {
        (self.syncs).record_sample(now, now.saturating_sub(self.sync_start_time));
    }

    pub fn get_delays(&self, now: Duration) -> NodeDelays {
        NodeDelays {
            tick: self.ticks.get_delay(now),
            timer: self.timers.get_delay(now),
            sync: self.syncs.get_delay(now),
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
            meters.expect_timer(Duration::ZERO, now - delay);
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
        let (fast, slow) = (Some(2500), Some(20_500));
        assert_eq!(measure_delays_us(&[2, 2, 2], 0), [fast; 3]);
        assert_eq!(measure_delays_us(&[5, 5, 5], 0), [fast, slow, fast]);
        assert_eq!(measure_delays_us(&[6, 0, 6], 0), [slow, slow, fast]);
        assert_eq!(measure_delays_us(&[51, 0, 51], 0), [slow; 3]);
        assert_eq!(measure_delays_us(&[0, 0, 100], 0), [fast; 3]);
        assert_eq!(measure_delays_us(&[100, 100, 0, 0], 0), [fast; 3]);
    }

    #[test]
    fn delay_is_unknown_without_recent_samples() {
        assert_eq!(measure_delays_us(&[100], 0), [None; 3]);
        assert_eq!(measure_delays_us(&[100, 100], 0), [Some(20_500); 3]);
        assert_eq!(measure_delays_us(&[100, 100], 2), [None; 3]);
    }
}
