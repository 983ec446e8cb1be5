//! Lets a node's own entries and those of its leaders share one sync per frame.
//!
//! Hosts whose frames are aligned finish their ticks at about the same time, so the earlier of the
//! two writes waits for the later one. Invariant: no write waits longer than `max_delay`, and a
//! host's entries do not wait if a follower write of the same frame has preceded them.

use std::time::Duration;

/// A follower write that is fewer multiples of `max_delay` old belongs to the current frame.
const FRAME_DELAY_MULTIPLE: u32 = 3;

#[derive(Debug, Default)]
pub(crate) struct SyncMerger {
    max_delay: Duration,
    /// When the open batch was first seen to hold a write.
    open_since: Option<Duration>,
    /// Whether staged entries were flushed since the last poll, and since the last batch.
    has_new_flush: bool,
    has_flushed_entries: bool,
    last_flush_at: Option<Duration>,
    last_follower_write_at: Option<Duration>,
    /// Whether a follower write was within `max_delay` of the last flush.
    is_aligned: bool,
    awaits_follower_write: bool,
    deadline: Option<Duration>,
}

impl SyncMerger {
    pub fn new(max_delay: Duration) -> Self {
        Self {
            max_delay,
            ..Self::default()
        }
    }

    pub fn record_flush(&mut self) {
        (self.has_new_flush, self.has_flushed_entries) = (true, true);
    }

    pub fn record_follower_write(&mut self, now: Duration) {
        self.last_follower_write_at = Some(now);
        self.is_aligned |= is_recent(self.last_flush_at, now, self.max_delay);
        self.awaits_follower_write = false;
    }

    /// Returns whether the open batch, which holds a write, is to be synced now. It never is while
    /// `is_disk_busy`.
    pub fn poll_sync(
        &mut self,
        now: Duration,
        has_staged_entries: bool,
        is_disk_busy: bool,
    ) -> bool {
        if std::mem::take(&mut self.has_new_flush) {
            let frame_duration = self.max_delay * FRAME_DELAY_MULTIPLE;
            self.awaits_follower_write =
                self.is_aligned && !is_recent(self.last_follower_write_at, now, frame_duration);
            self.is_aligned = is_recent(self.last_follower_write_at, now, self.max_delay);
            self.last_flush_at = Some(now);
        }
        let deadline = *self.open_since.get_or_insert(now) + self.max_delay;
        let awaits_flush = has_staged_entries && !self.has_flushed_entries;
        let is_held = (awaits_flush || self.awaits_follower_write) && now < deadline;
        self.deadline = (is_held && !is_disk_busy).then_some(deadline);
        if is_held || is_disk_busy {
            return false;
        }
        self.open_since = None;
        (self.has_flushed_entries, self.awaits_follower_write) = (false, false);
        true
    }

    /// Records that no write is due, so that no past deadline wakes the node.
    pub fn cancel_wait(&mut self) {
        (self.open_since, self.deadline) = (None, None);
    }

    /// Returns when the batch that the last poll held back must be polled again.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }
}

fn is_recent(time: Option<Duration>, now: Duration, max_age: Duration) -> bool {
    time.is_some_and(|time| now < time + max_age)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME_MS: u64 = 16;
    const MAX_DELAY_MS: u64 = 2;

    /// Runs one frame per item of `follower_times_ms`, with ticks from 5 to 8 ms and one follower
    /// write. Returns the times of the last frame's syncs.
    fn list_sync_times_ms(max_delay_ms: u64, follower_times_ms: &[u64]) -> Vec<u64> {
        let mut merger = SyncMerger::new(Duration::from_millis(max_delay_ms));
        let (mut has_write, mut sync_times_ms) = (false, Vec::new());
        for (frame, &follower_time_ms) in (0..).zip(follower_times_ms) {
            sync_times_ms.clear();
            for time_ms in 0..FRAME_MS {
                let now = Duration::from_millis(frame * FRAME_MS + time_ms);
                let (is_flush, is_follower_write) = (time_ms == 8, time_ms == follower_time_ms);
                if is_flush {
                    merger.record_flush();
                }
                if is_follower_write {
                    merger.record_follower_write(now);
                }
                has_write |= is_flush || is_follower_write;
                let is_woken = is_flush || is_follower_write || merger.get_deadline() == Some(now);
                if has_write && is_woken && merger.poll_sync(now, (5..8).contains(&time_ms), false)
                {
                    has_write = false;
                    sync_times_ms.push(time_ms);
                }
            }
        }
        sync_times_ms
    }

    #[test]
    fn aligned_writes_share_one_sync_in_either_order() {
        assert_eq!(list_sync_times_ms(MAX_DELAY_MS, &[7, 7]), [8]);
        assert_eq!(list_sync_times_ms(MAX_DELAY_MS, &[9, 9]), [9]);
        assert_eq!(list_sync_times_ms(MAX_DELAY_MS, &[7, 9]), [9]);
    }

    #[test]
    fn unaligned_writes_do_not_wait() {
        assert_eq!(list_sync_times_ms(MAX_DELAY_MS, &[1, 1]), [1, 8]);
        assert_eq!(list_sync_times_ms(MAX_DELAY_MS, &[13, 13]), [8, 13]);
    }

    #[test]
    fn no_write_waits_longer_than_max_delay() {
        assert_eq!(list_sync_times_ms(MAX_DELAY_MS, &[9, 13]), [10, 13]);
        assert_eq!(list_sync_times_ms(MAX_DELAY_MS, &[9, 5]), [7, 8]);
        assert_eq!(list_sync_times_ms(0, &[7, 7]), [7, 8]);
        assert_eq!(list_sync_times_ms(0, &[9, 9]), [8, 9]);
    }
}
