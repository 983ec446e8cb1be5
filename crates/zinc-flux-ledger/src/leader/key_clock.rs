//! Logs the passing of time, by which idempotency keys age.
//!
//! Invariant: a reading is never logged inside a tick, so a rollback never has to restore evicted keys.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::RegionLeader;
use crate::record::Event;
use crate::state::KeyClock;

/// The shortest time between two logged readings.
const READING_INTERVAL: Duration = Duration::from_secs(1);

/// The clocks of a leader, as of its latest [`RegionLeader::set_time`].
#[derive(Clone, Copy)]
pub(super) struct LeaderClock {
    pub monotonic_time: Duration,
    pub unix_time_ms: u64,
    /// The earliest time that may be correct. Offers expire by it.
    pub earliest_time_ms: u64,
    /// The monotonic time up to which intervals are logged.
    logged_time: Duration,
    /// Whether a tick has executed a command since the latest logged reading.
    pub has_tick_command: bool,
    /// Until when expired offers wait for the states of their makers.
    pub refund_deadline: Option<Duration>,
}

impl RegionLeader {
    /// Sets the time that ages keys and limits their dates. Call it before commands and ticks.
    /// `unix_time_ms` is the median of the replicas' wall clocks.
    #[inline]
    pub fn set_time(&mut self, monotonic_time: Duration, unix_time_ms: u64) {
        self.set_time_range(monotonic_time, unix_time_ms..=unix_time_ms);
    }

    /// Like [`set_time`](Self::set_time), for clocks without a majority. Offers expire by the start of
    /// `time_range_ms`; new keys and offers may be dated by its end. A wrong clock thus ends neither early.
    #[inline]
    pub fn set_time_range(&mut self, monotonic_time: Duration, time_range_ms: RangeInclusive<u64>) {
        let (earliest_time_ms, unix_time_ms) = time_range_ms.into_inner();
        let clock = self.clock.get_or_insert(LeaderClock {
            monotonic_time,
            unix_time_ms,
            earliest_time_ms,
            logged_time: monotonic_time,
            has_tick_command: false,
            refund_deadline: None,
        });
        (clock.monotonic_time, clock.unix_time_ms) = (monotonic_time, unix_time_ms);
        clock.earliest_time_ms = earliest_time_ms;
        if clock.has_tick_command || self.logged.keys.is_above_target() {
            self.log_key_clock();
        }
    }

    /// Makes the replicas retain at most about `max_bytes` of each [part](crate::RegionState::measure_retained_commands)
    /// of their commands. The limit then rises with time. Call it only between ticks.
    pub fn limit_retention(&mut self, max_bytes: u32) {
        self.append_event(&Event::LimitRetention(max_bytes));
        self.log_key_clock();
    }

    /// Appends a reading if one is due.
    pub(super) fn log_key_clock(&mut self) {
        if self.clock.is_some() && !self.logged.keys.tracks_recent_keys() {
            self.append_event(&Event::RetainUnorderedKeys);
        }
        let Some(clock) = &mut self.clock else {
            return;
        };
        let interval = clock.monotonic_time.saturating_sub(clock.logged_time);
        if interval >= READING_INTERVAL {
            (clock.logged_time, clock.has_tick_command) = (clock.monotonic_time, false);
            let interval_ms = interval.as_millis() as u64;
            // Of two clocks, the later would evict keys whose dates correct clients have yet to use, and
            // the earlier would set the trusted time back. The trusted time is never ahead, so it decides.
            let trusted_time_ms =
                (self.logged.keys.get_trusted_time_ms()).saturating_add(interval_ms);
            let reading = KeyClock {
                interval_ms,
                unix_time_ms: (trusted_time_ms.max(clock.earliest_time_ms)).min(clock.unix_time_ms),
            };
            self.append_event(&Event::KeyClock(reading));
        }
    }
}
