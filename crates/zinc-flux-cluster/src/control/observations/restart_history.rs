//! Recognizes a crash loop from the reports of a node.
//!
//! Invariant: each process counts at most once, so reordered reports cannot feign a loop.

use std::time::Duration;

use crate::message::peer::NodeReport;

/// A node is in a crash loop from its second crash within this time, until it has had none for as long.
const CRASH_LOOP_WINDOW: Duration = Duration::from_secs(60);

/// A crash loop that has not ended.
pub(in crate::control) struct CrashLoop {
    /// The time from the crash that began the loop to the latest one.
    pub crashing_duration: Duration,
    /// The time since the latest crash.
    pub stable_duration: Duration,
}

#[derive(Default)]
pub(super) struct RestartHistory {
    /// Those of the latest two processes, the newer one first.
    boot_ids: [Option<u64>; 2],
    /// Whether the latest process has announced its end.
    is_stopping: bool,
    /// The first report after the latest crash.
    crash_time: Option<Duration>,
    loop_start_time: Duration,
    loop_end_time: Duration,
}

impl RestartHistory {
    pub fn record_report(&mut self, now: Duration, report: &NodeReport) {
        let boot_id = Some(report.boot_id);
        if !self.boot_ids.contains(&boot_id) {
            let has_crashed = self.boot_ids[0].is_some() && !self.is_stopping;
            if has_crashed
                && let Some(previous_time) = self.crash_time.replace(now)
                && now < previous_time + CRASH_LOOP_WINDOW
            {
                if now >= self.loop_end_time {
                    self.loop_start_time = now;
                }
                self.loop_end_time = now + CRASH_LOOP_WINDOW;
            }
            (self.boot_ids, self.is_stopping) = ([boot_id, self.boot_ids[0]], false);
        }
        self.is_stopping |= report.is_stopping && boot_id == self.boot_ids[0];
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping
    }

    pub fn get_crash_loop(&self, now: Duration) -> Option<CrashLoop> {
        let crash_time = self.crash_time.filter(|_| now < self.loop_end_time)?;
        Some(CrashLoop {
            crashing_duration: crash_time.saturating_sub(self.loop_start_time),
            stable_duration: now.saturating_sub(crash_time),
        })
    }
}
