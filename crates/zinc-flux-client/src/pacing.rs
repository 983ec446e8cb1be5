//! How long a stream pauses after a write, so that its next commands share a packet.
//!
//! A network that is limited by its packet rate answers late, and fewer packets relieve it.
//! Invariant: the pause is under a third of the fastest recent reply time, and zero on a fast path.

use std::time::Duration;

use tokio::time::Instant;

/// A reply takes up to this long because it waits for the region's next commit.
const COMMIT_INTERVAL: Duration = Duration::from_millis(8);
const REPLY_TIME_DIVISOR: u32 = 3;
/// A timer cannot measure less.
const MIN_PAUSE: Duration = Duration::from_millis(1);
const MAX_PAUSE: Duration = Duration::from_millis(10);
/// A larger write fills its packets already.
const MAX_PACED_BYTES: usize = 4 << 10;
const SAMPLE_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct WritePacer {
    /// The number of the command that is being timed, and when it was sent.
    timed_command: Option<(u64, Instant)>,
    /// The latest is first.
    reply_times: [Duration; SAMPLE_COUNT],
}

impl WritePacer {
    #[inline]
    pub fn record_command(&mut self, now: Instant, index: u64) {
        self.timed_command.get_or_insert((index, now));
    }

    /// The result of a later command also ends the sample, so that an unavailable region does not prolong it.
    #[inline]
    pub fn record_result(&mut self, now: Instant, index: u64) {
        if let Some((_, send_time)) = self.timed_command.take_if(|timed| timed.0 <= index) {
            self.reply_times.rotate_right(1);
            self.reply_times[0] = now - send_time;
        }
    }

    /// Returns the pause after a write of `byte_count` bytes.
    pub fn compute_pause(&self, byte_count: usize) -> Duration {
        let reply_time = self.reply_times.into_iter().min().unwrap_or_default();
        let pause = reply_time.saturating_sub(COMMIT_INTERVAL) / REPLY_TIME_DIVISOR;
        match pause >= MIN_PAUSE && byte_count <= MAX_PACED_BYTES {
            true => pause.min(MAX_PAUSE),
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_pacer(reply_times_ms: &[u64]) -> WritePacer {
        let (mut pacer, mut now) = (WritePacer::default(), Instant::now());
        for (index, &reply_time_ms) in (0..).step_by(2).zip(reply_times_ms) {
            pacer.record_command(now, index);
            now += Duration::from_millis(reply_time_ms);
            pacer.record_command(now, index + 1);
            pacer.record_result(now, index + 1);
        }
        pacer
    }

    #[test]
    fn pause_follows_the_fastest_recent_reply() {
        for (reply_times_ms, expected_ms) in [
            (&[500, 500, 500][..], 0),
            (&[10, 10, 10, 10], 0),
            (&[5, 80, 20, 500, 30], 4),
            (&[900, 900, 900, 900], 10),
            (&[900, 900, 900, 900, 5], 0),
        ] {
            let pause = create_pacer(reply_times_ms).compute_pause(100);
            assert_eq!(
                pause,
                Duration::from_millis(expected_ms),
                "{reply_times_ms:?}"
            );
        }
    }

    #[test]
    fn large_write_has_no_pause() {
        let pacer = create_pacer(&[900; SAMPLE_COUNT]);
        assert_eq!(pacer.compute_pause(MAX_PACED_BYTES + 1), Duration::ZERO);
    }
}
