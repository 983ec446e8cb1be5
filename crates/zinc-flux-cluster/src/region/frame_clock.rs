//! Predicts the host's frames, so that a busy node does its background work between them.
//!
//! Commits occupy the start of a frame, on this node and on peers that tick with it. Invariant: the
//! prediction affects only latency, and expires one period after the host's last frame.

use std::time::Duration;

/// Slower ticks do not define a frame.
const MAX_FRAME_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct FrameClock {
    start_time: Duration,
    period: Duration,
    tick_count: u32,
    is_busy: bool,
    was_busy: bool,
    has_idle_period_begun: bool,
    wake_time: Option<Duration>,
}

impl FrameClock {
    /// Records the start of a tick of a region that ticks once per `period`.
    pub fn record_tick(&mut self, now: Duration, period: Duration, busy_tick_count: u32) {
        if period > MAX_FRAME_PERIOD {
            return;
        }
        if now >= self.get_idle_end() {
            (self.start_time, self.period) = (now, period);
            (self.tick_count, self.was_busy) = (0, self.is_busy);
            self.has_idle_period_begun = false;
        }
        self.period = self.period.min(period);
        self.tick_count += 1;
        self.is_busy = self.tick_count >= busy_tick_count;
        if self.is_busy {
            self.wake_time = Some(self.get_idle_start());
        }
    }

    fn get_idle_start(&self) -> Duration {
        self.start_time + self.period / 2
    }

    fn get_idle_end(&self) -> Duration {
        self.start_time + self.period - self.period / 6
    }

    pub fn is_busy(&self, now: Duration) -> bool {
        (self.is_busy || self.was_busy) && now < self.start_time + self.period
    }

    /// Returns whether background work that starts at `now` is unlikely to delay a frame.
    pub fn is_between_frames(&self, now: Duration) -> bool {
        !self.is_busy(now) || (self.get_idle_start()..self.get_idle_end()).contains(&now)
    }

    /// Returns true once per frame of a busy node, and always for another node.
    pub fn poll_idle_start(&mut self, now: Duration) -> bool {
        !self.is_busy(now) || !std::mem::replace(&mut self.has_idle_period_begun, true)
    }

    /// Asks the driver to run the node again as soon as it has polled for input.
    pub fn request_wake(&mut self, now: Duration) {
        self.wake_time = Some(now);
    }

    pub fn expire_timer(&mut self, now: Duration) {
        self.wake_time.take_if(|time| *time <= now);
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.wake_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(12);

    fn list_idle_milliseconds(tick_count: u32) -> (Vec<u64>, Option<Duration>) {
        let mut clock = FrameClock::default();
        (0..tick_count).for_each(|_| clock.record_tick(Duration::ZERO, PERIOD, 8));
        let times =
            (0..14).filter(|&time_ms| clock.is_between_frames(Duration::from_millis(time_ms)));
        (times.collect(), clock.get_next_timeout())
    }

    #[test]
    fn busy_node_is_idle_in_the_second_half_and_after_the_last_frame() {
        assert_eq!(
            list_idle_milliseconds(8),
            (vec![6, 7, 8, 9, 12, 13], Some(PERIOD / 2))
        );
    }

    #[test]
    fn node_with_few_ticks_is_always_idle_and_sets_no_timer() {
        assert_eq!(list_idle_milliseconds(7), ((0..14).collect(), None));
    }
}
