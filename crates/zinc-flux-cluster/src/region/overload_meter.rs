//! Finds out whether commands overload a region, and whose they are.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::admission::Ticket;
use crate::message::CommandOverload;

const WINDOW: Duration = Duration::from_secs(1);
/// A command that has waited this long is delayed.
const MIN_DELAY: Duration = Duration::from_millis(20);
/// Delayed commands of less cost per window may have waited for long ticks or for one slow sync.
const MIN_DELAYED_COST: usize = 4 << 20;
const MAX_COUNTED_CALLER_COUNT: usize = 256;
const MAX_REPORTED_CALLER_COUNT: usize = 3;

#[derive(Default)]
pub(crate) struct OverloadMeter {
    window_start: Duration,
    cost: usize,
    delayed_cost: usize,
    /// The sum of the delayed requests' delays in seconds, each multiplied by its cost.
    weighted_delay_s: f64,
    /// The cost and the number of each caller's delayed commands.
    callers: BTreeMap<Arc<str>, (usize, usize)>,
    /// The result of the previous window.
    overload: Option<Box<CommandOverload>>,
}

impl OverloadMeter {
    /// Records a request of `command_count` commands that has left the queue after `delay`.
    pub fn record_request(
        &mut self,
        now: Duration,
        ticket: &Ticket,
        command_count: usize,
        delay: Duration,
    ) {
        if now >= self.window_start + WINDOW {
            *self = Self {
                window_start: now,
                overload: self.summarize_window(now),
                ..Self::default()
            };
        }
        self.cost += ticket.cost;
        if delay < MIN_DELAY {
            return;
        }
        self.delayed_cost += ticket.cost;
        self.weighted_delay_s += delay.as_secs_f64() * ticket.cost as f64;
        if self.callers.len() < MAX_COUNTED_CALLER_COUNT
            || self.callers.contains_key(&ticket.caller)
        {
            let totals = self.callers.entry(ticket.caller.clone()).or_default();
            *totals = (totals.0 + ticket.cost, totals.1 + command_count);
        }
    }

    fn summarize_window(&self, now: Duration) -> Option<Box<CommandOverload>> {
        let duration = now - self.window_start;
        if duration >= 2 * WINDOW || self.delayed_cost < MIN_DELAYED_COST.max(self.cost / 2) {
            return None;
        }
        let mut callers = Vec::from_iter(&self.callers);
        callers.sort_by_key(|&(_, &(cost, _))| std::cmp::Reverse(cost));
        let rates = callers.into_iter().map(|(name, &(_, command_count))| {
            (
                name.to_string(),
                (command_count as f64 / duration.as_secs_f64()) as u32,
            )
        });
        Some(Box::new(CommandOverload {
            queueing_delay: Duration::from_secs_f64(
                self.weighted_delay_s / self.delayed_cost as f64,
            ),
            heaviest_callers: rates.take(MAX_REPORTED_CALLER_COUNT).collect(),
        }))
    }

    /// Returns when the overload ends, unless further commands arrive.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        (self.overload.is_some()).then(|| self.window_start + WINDOW + WINDOW / 2)
    }

    pub fn expire_overload(&mut self, now: Duration) {
        if self.get_next_timeout().is_some_and(|time| time <= now) {
            self.overload = None;
        }
    }

    pub fn get_overload(&self) -> Option<Box<CommandOverload>> {
        self.overload.clone()
    }
}

#[cfg(test)]
mod tests {
    use zinc_flux_ledger::RegionId;

    use super::*;
    use crate::admission::{AdmissionConfig, CreditTable};

    /// Records a request of 10 commands per caller and millisecond, for just over one window.
    fn measure_window(callers: &[(&str, usize)], delay: Duration) -> OverloadMeter {
        let mut table = CreditTable::for_leaders(&AdmissionConfig::default());
        let mut meter = OverloadMeter::default();
        for now in (1000..=2000).map(Duration::from_millis) {
            for &(caller, cost) in callers {
                let ticket = table.admit_request(now, RegionId(0), caller, cost).unwrap();
                meter.record_request(now, &ticket, 10, delay);
                table.release_ticket(now, ticket, true);
            }
        }
        meter
    }

    #[test]
    fn overload_names_the_heaviest_callers_until_commands_stop() {
        let callers = [("a", 1000), ("b", 9000), ("c", 2000), ("d", 5000)];
        let mut meter = measure_window(&callers, MIN_DELAY);
        let expected = ["b", "d", "c"].map(|name| (name.to_owned(), 10_000));
        assert_eq!(meter.get_overload().unwrap().heaviest_callers, expected);
        meter.expire_overload(meter.get_next_timeout().unwrap());
        assert_eq!(meter.get_overload(), None);
    }

    #[test]
    fn prompt_commands_and_few_delayed_ones_are_no_overload() {
        for (cost, delay) in [(100_000, MIN_DELAY / 2), (1000, WINDOW)] {
            assert_eq!(measure_window(&[("a", cost)], delay).get_overload(), None);
        }
    }
}
