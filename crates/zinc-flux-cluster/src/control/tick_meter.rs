//! Measures the tick rates that a node's regions achieve.
//!
//! It compares committed tick numbers between reports, so ticks pay nothing for it, and a host that
//! has stopped ticking measures as 0 Hz.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::TickRate;
use zinc_flux_replication::GroupId;

use crate::context::Context;
use crate::message::peer::GroupReport;

const MIN_WINDOW: Duration = Duration::from_secs(2);
const MIN_WINDOW_TICK_COUNT: f64 = 5.0;
/// The ticks by which a punctual region's count can differ, because of the window's phase and
/// commits in flight.
const TOLERANCE_TICK_COUNT: f64 = 2.0;

/// The measurement of one region during one term at one nominal rate.
struct Window {
    term: u64,
    tick_rate: TickRate,
    start_time: Duration,
    start_tick: u64,
    /// The result of the previous window.
    achieved_hz: Option<f64>,
}

#[derive(Default)]
pub(super) struct TickMeter {
    windows: FxHashMap<GroupId, Window>,
}

impl TickMeter {
    /// Sets `achieved_tick_hz` in `reports`, which list every group that this node leads.
    pub fn measure_rates(&mut self, context: &Context, reports: &mut [GroupReport]) {
        let now = context.now.monotonic;
        let mut previous_windows = std::mem::take(&mut self.windows);
        for report in reports {
            let Some(status) = &report.status else {
                continue;
            };
            let mut window = Window {
                term: report.term,
                tick_rate: status.tick_rate,
                start_time: now,
                start_tick: status.tick,
                achieved_hz: None,
            };
            if let Some(previous) = previous_windows.remove(&report.group)
                && (previous.term, previous.tick_rate) == (window.term, window.tick_rate)
            {
                window.achieved_hz = previous.compute_rate(&window, context.config.clock_rate);
                if window.achieved_hz.is_none() {
                    window = previous;
                }
            }
            report.achieved_tick_hz = window.achieved_hz;
            self.windows.insert(report.group, window);
        }
    }
}

impl Window {
    /// Returns the rate until the start of `next`, unless that is too short a time.
    fn compute_rate(&self, next: &Self, clock_rate: f64) -> Option<f64> {
        let (duration, nominal_hz) = (next.start_time - self.start_time, self.tick_rate.get_hz());
        let expected_count = duration.as_secs_f64() * clock_rate * nominal_hz;
        if duration < MIN_WINDOW || expected_count < MIN_WINDOW_TICK_COUNT {
            return None;
        }
        let tick_count = next.start_tick.saturating_sub(self.start_tick) as f64;
        if (tick_count - expected_count).abs() < TOLERANCE_TICK_COUNT {
            return Some(nominal_hz);
        }
        Some(nominal_hz * tick_count / expected_count)
    }
}
