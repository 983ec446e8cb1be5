//! Smooths what a region's leaders report into the load that placement uses.

use std::time::Duration;

use crate::control::placement::Demand;
use crate::message::RegionStatus;

/// The weight of the latest report in a smoothed value.
const SMOOTHING_FACTOR: f64 = 0.2;
/// The time that one command takes on its leader, from its arrival to its reply.
const COMMAND_COST: Duration = Duration::from_micros(5);
/// The time that a storage leader takes for one tick of a remote host, whatever its physics costs.
const STORAGE_TICK_COST: Duration = Duration::from_micros(150);
const BYTES_PER_ACCOUNT: u64 = 512;

/// The measurements of one region. They outlast its leaders.
#[derive(Clone, Copy, Default)]
pub(super) struct RegionMeter {
    /// The time in commands, as a fraction of one core. It rises at once, and falls smoothly.
    pub command_load: f64,
    /// The smoothed duration of one tick; zero until a leader has reported one.
    tick_cost: Duration,
    commands_per_s: f64,
    /// The latest command count, and when it was read.
    command_sample: Option<(Duration, u64)>,
    pub demand: Demand,
}

impl RegionMeter {
    pub fn is_measured(&self) -> bool {
        !self.tick_cost.is_zero()
    }

    /// Takes the latest `status`, once per round, to measure the load on the region's Raft leader.
    pub fn record_status(&mut self, now: Duration, status: &RegionStatus) {
        let tick_cost = status.host.map_or(status.tick_cost, |_| STORAGE_TICK_COST);
        self.record_load(now, status, tick_cost);
    }

    /// Like `record_status`, for the load on the region's remote host.
    pub fn record_host_status(&mut self, now: Duration, status: &RegionStatus) {
        self.record_load(now, status, status.tick_cost);
    }

    fn record_load(&mut self, now: Duration, status: &RegionStatus, tick_cost: Duration) {
        let smooth = |value: f64, sample: f64| value + (sample - value) * SMOOTHING_FACTOR;
        let (period, cost_s) = (status.tick_rate.get_period(), tick_cost.as_secs_f64());
        // A new leader reports no cost before its first tick.
        if cost_s > 0.0 {
            let previous_cost_s = if self.is_measured() {
                self.tick_cost.as_secs_f64()
            } else {
                cost_s
            };
            self.tick_cost = Duration::from_secs_f64(smooth(previous_cost_s, cost_s));
        }
        if let Some((time, count)) = self.command_sample.replace((now, status.command_count))
            && now > time
        {
            let rate =
                status.command_count.saturating_sub(count) as f64 / (now - time).as_secs_f64();
            self.commands_per_s = smooth(self.commands_per_s, rate);
            let load = rate * COMMAND_COST.as_secs_f64();
            self.command_load = smooth(self.command_load, load).max(load);
        }
        let value_count = u64::from(status.cell_count) * u64::from(status.quantity_count);
        let state_bytes = value_count * size_of::<u64>() as u64
            + u64::from(status.account_count) * BYTES_PER_ACCOUNT;
        let load = self.tick_cost.div_duration_f64(period)
            + self.commands_per_s * COMMAND_COST.as_secs_f64();
        self.demand = Demand::for_region(period, self.tick_cost, load, state_bytes);
    }
}
