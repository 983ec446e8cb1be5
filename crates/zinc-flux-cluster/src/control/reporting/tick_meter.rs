//! Measures the tick rates that a node's regions achieve.
//!
//! It compares committed tick numbers between reports, so ticks pay nothing for it, and a host that
//! has stopped ticking measures as 0 Hz.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::TickRate;
use zinc_flux_replication::GroupId;

use crate::context::Context;
use crate::message::RegionStatus;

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
    /// From when the window is long enough.
    end_time: Duration,
    /// The result of the previous window.
    achieved_hz: Option<f64>,
}

#[derive(Default)]
pub(super) struct TickMeter {
    windows: FxHashMap<GroupId, Window>,
    end_times: BTreeSet<(Duration, GroupId)>,
}

impl TickMeter {
    /// Removes a group whose window has ended, and which must be measured even if it has not ticked.
    pub fn poll_due_group(&mut self, now: Duration) -> Option<GroupId> {
        self.end_times.first().filter(|&&(time, _)| time <= now)?;
        self.end_times.pop_first().map(|(_, group)| group)
    }

    pub fn remove_group(&mut self, group: GroupId) {
        if let Some(window) = self.windows.remove(&group) {
            self.end_times.remove(&(window.end_time, group));
        }
    }

    /// Takes the `status` of a region that this node leads in `term`. Returns its latest rate.
    pub fn measure_rate(
        &mut self,
        context: &Context,
        group: GroupId,
        term: u64,
        status: &RegionStatus,
    ) -> Option<f64> {
        let (now, tick_rate) = (context.now.monotonic, status.tick_rate);
        let expected_hz = context.config.clock_rate * tick_rate.get_hz();
        let previous = (self.windows.get(&group))
            .filter(|window| (window.term, window.tick_rate) == (term, tick_rate));
        if let Some(window) = previous.filter(|window| now < window.end_time) {
            return window.achieved_hz;
        }
        let achieved_hz = previous.map(|window| window.compute_rate(now, status.tick, expected_hz));
        let duration = Duration::try_from_secs_f64(MIN_WINDOW_TICK_COUNT / expected_hz);
        let window = Window {
            term,
            tick_rate,
            start_time: now,
            start_tick: status.tick,
            end_time: now.saturating_add(duration.unwrap_or(Duration::MAX).max(MIN_WINDOW)),
            achieved_hz,
        };
        self.remove_group(group);
        self.end_times.insert((window.end_time, group));
        self.windows.insert(group, window);
        achieved_hz
    }
}

impl Window {
    /// Returns the rate until `now`, at which the region has reached `tick`.
    fn compute_rate(&self, now: Duration, tick: u64, expected_hz: f64) -> f64 {
        let expected_count = (now - self.start_time).as_secs_f64() * expected_hz;
        let tick_count = tick.saturating_sub(self.start_tick) as f64;
        match (tick_count - expected_count).abs() < TOLERANCE_TICK_COUNT {
            true => self.tick_rate.get_hz(),
            false => self.tick_rate.get_hz() * tick_count / expected_count,
        }
    }
}
