//! Smooths what a region's leaders report into the load that placement uses.

use std::time::Duration;

use crate::control::placement::Demand;
use crate::message::RegionStatus;

/// The weight of the latest report in a smoothed value.
const SMOOTHING_FACTOR: f64 = 0.2;
/// The time that a local command takes on its leader, from its arrival to its reply.
pub(super) const MIN_COMMAND_COST: Duration = Duration::from_micros(5);
/// The time that a storage leader takes for one tick of a remote host, whatever its physics costs.
const STORAGE_TICK_COST: Duration = Duration::from_micros(150);
/// A shorter interval between two reports may hold no batch of commands, or a single one.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const BYTES_PER_ACCOUNT: u64 = 512;

/// Returns `value` after `sample`. The first sample is taken whole.
pub(super) fn smooth_value(value: Option<f64>, sample: f64) -> f64 {
    value.map_or(sample, |value| value + (sample - value) * SMOOTHING_FACTOR)
}

/// The measurements of one region. They outlast its leaders.
#[derive(Clone, Copy, Default)]
pub(super) struct RegionMeter {
    /// The least time in commands, as a fraction of one core. It rises at once, and falls smoothly.
    pub min_command_load: f64,
    /// The smoothed duration of one tick; zero until a leader has reported one.
    tick_cost: Duration,
    /// The tick periods of the previous two rounds.
    previous_periods: [Duration; 2],
    /// The commands per second between the latest two samples.
    pub latest_command_rate: Option<f64>,
    commands_per_s: Option<f64>,
    command_cost: Option<Duration>,
    /// The latest command count, and when it was read.
    command_sample: Option<(Duration, u64)>,
    /// The measured time in commands, as a fraction of one core.
    pub command_load: f64,
    pub demand: Demand,
}

impl RegionMeter {
    pub fn is_measured(&self) -> bool {
        !self.tick_cost.is_zero()
    }

    /// Takes the command count of the latest `status`, which is as of `report_time`, once per round.
    pub fn count_commands(&mut self, report_time: Duration, status: &RegionStatus) {
        if (self.command_sample).is_some_and(|(time, _)| report_time < time + MIN_SAMPLE_INTERVAL) {
            return;
        }
        if let Some((time, count)) = self
            .command_sample
            .replace((report_time, status.command_count))
        {
            let duration = report_time - time;
            let rate = status.command_count.saturating_sub(count) as f64 / duration.as_secs_f64();
            self.latest_command_rate = Some(rate);
            let load = rate * MIN_COMMAND_COST.as_secs_f64();
            self.min_command_load = smooth_value(Some(self.min_command_load), load).max(load);
        }
    }

    /// Adds the latest rate to the smoothed one.
    pub fn update_command_rate(&mut self) {
        if let Some(rate) = self.latest_command_rate {
            self.commands_per_s = Some(smooth_value(self.commands_per_s, rate));
        }
    }

    /// Charges `command_cost` for each command, or else the previous cost.
    pub fn price_commands(&mut self, command_cost: Option<Duration>) {
        self.command_cost = command_cost.or(self.command_cost);
        let cost = self.command_cost.unwrap_or(MIN_COMMAND_COST);
        self.command_load = self.commands_per_s.unwrap_or(0.0) * cost.as_secs_f64();
    }

    /// Takes the rest of the latest `status`, once per round, to measure the load on the region's Raft leader.
    pub fn record_status(&mut self, status: &RegionStatus) {
        let tick_cost = status.host.map_or(status.tick_cost, |_| STORAGE_TICK_COST);
        self.update_demand(status, tick_cost);
    }

    /// Takes the whole of the latest `status`, once per round, for the load on the region's remote host.
    pub fn record_host_status(&mut self, now: Duration, status: &RegionStatus) {
        self.count_commands(now, status);
        self.update_command_rate();
        self.price_commands(None);
        self.update_demand(status, status.tick_cost);
    }

    fn update_demand(&mut self, status: &RegionStatus, tick_cost: Duration) {
        let period = status.tick_rate.get_period();
        // A long tick may take many steps, so its cost would overstate the load of a region that has
        // woken. The first report at the new rate may still include such ticks.
        let has_woken = status.wake_state.is_some()
            && self
                .previous_periods
                .iter()
                .any(|&previous| previous > period);
        self.previous_periods = [self.previous_periods[1], period];
        // A new leader reports no cost before its first tick.
        if !tick_cost.is_zero() {
            let previous_cost_s =
                (self.is_measured() && !has_woken).then_some(self.tick_cost.as_secs_f64());
            self.tick_cost =
                Duration::from_secs_f64(smooth_value(previous_cost_s, tick_cost.as_secs_f64()));
        }
        let value_count = u64::from(status.cell_count) * u64::from(status.quantity_count);
        let state_bytes = value_count * size_of::<u64>() as u64
            + u64::from(status.account_count) * BYTES_PER_ACCOUNT;
        let load = self.tick_cost.div_duration_f64(period) + self.command_load;
        self.demand = Demand::for_region(period, self.tick_cost, load, state_bytes);
    }
}

#[cfg(test)]
mod tests {
    use zinc_flux_ledger::{RegionDefinition, RegionId, RegionState, TickRate, WakeRates};

    use super::*;

    #[test]
    fn woken_region_is_not_charged_for_its_long_ticks() {
        let [empty_rate, occupied] = [0.1, 50.0].map(|hz| TickRate::from_hz(hz).unwrap());
        let definition = RegionDefinition {
            id: RegionId(0),
            cell_count: 1,
            tick_rate: empty_rate,
            quantities: Vec::new(),
            links: Vec::new(),
            host_parameters: Default::default(),
        };
        let mut state = RegionState::new(&definition, Default::default()).unwrap();
        state.import_wake_rates(WakeRates {
            occupied,
            neighboring: None,
            idle_timeout_s: None,
        });
        let (mut status, mut meter) = (RegionStatus::from_follower(&state), RegionMeter::default());
        let reports = [
            (empty_rate, 10),
            (occupied, 5),
            (occupied, 1),
            (occupied, 6),
        ];
        let loads_percent = reports.map(|(tick_rate, cost_ms)| {
            (status.tick_rate, status.tick_cost) = (tick_rate, Duration::from_millis(cost_ms));
            meter.record_status(&status);
            (meter.demand.load * 100.0).round()
        });
        // The last report is smoothed again.
        assert_eq!(loads_percent, [0.0, 25.0, 5.0, 10.0]);
    }
}
