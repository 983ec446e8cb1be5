//! Settings of a region's leader. They affect cost and timing, never safety, so replicas and
//! neighbors need not agree on them.

use std::time::Duration;

use crate::TickRate;

/// Settings for [`RegionLeader`](crate::RegionLeader) and [`LinkExchange`](crate::LinkExchange).
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LedgerConfig {
    /// The most interior flow, in simulated time, that a failover may rewind. Zero logs every cell
    /// change in every tick.
    pub field_checkpoint_interval: Duration,
    /// Whether a frame carries only the changes since the previous frame.
    pub delta_frames: bool,
    /// Whether a faster sender transmits only shortly before the receiver's next tick.
    pub rate_matching: bool,
    /// Simulated seconds per real second. It divides tick periods, and must be positive.
    pub clock_rate: f64,
    /// How far ahead of the leader's wall clock a new idempotency key may be dated.
    pub max_clock_skew: Duration,
}

impl Default for LedgerConfig {
    fn default() -> Self {
        Self {
            field_checkpoint_interval: Duration::from_secs(1),
            delta_frames: true,
            rate_matching: true,
            clock_rate: 1.0,
            max_clock_skew: Duration::from_secs(60),
        }
    }
}

impl LedgerConfig {
    /// Returns the real time between two ticks at `tick_rate`, limited to one day.
    pub(crate) fn get_tick_period(&self, tick_rate: TickRate) -> Duration {
        const MAX_PERIOD: Duration = Duration::from_hours(24);
        let period_s = (tick_rate.get_hz() * self.clock_rate).recip();
        Duration::try_from_secs_f64(period_s).map_or(MAX_PERIOD, |period| period.min(MAX_PERIOD))
    }
}
