//! What a region takes of a node, and how much packing may give one node.

use std::iter::Sum;
use std::ops::{Add, Sub};
use std::time::Duration;

use crate::message::MAX_FAST_TICK_PERIOD;

/// The rate of the regions that `Tuning::max_fast_region_count` counts.
const REFERENCE_TICK_HZ: f64 = 60.0;
/// The most slow regions that packing gives one node.
const MAX_SLOW_REGION_COUNT: usize = 28;
/// Neither the fast nor the slow regions of a node exceed one of this many parts of the world, which
/// bounds what one failure pauses. Packing is off in a cluster of at most this many nodes.
pub(super) const MIN_LEADER_COUNT: usize = 16;
/// The most cores in ticks and commands. It is well below the load that balancing spreads.
const MAX_LOAD: f64 = 0.16;
/// The longest frame that the slow regions of one node can cause, if all of them tick in it.
const MAX_SLOW_TICK_TIME: Duration = Duration::from_millis(16);
/// The most bytes of state. A node also follows about twice as many.
const MAX_STATE_BYTES: f64 = (16 << 20) as f64;
/// The least time that a tick takes per cell and quantity, as measured with trivial physics.
const MIN_TICK_COST_PER_VALUE: Duration = Duration::from_nanos(4);
/// The time that a leader takes to replicate one tick and to exchange its frames.
const TICK_REPLICATION_COST: Duration = Duration::from_micros(150);
/// Covers the rounding of tick rates and of sums.
const TOLERANCE: f64 = 1.001;

/// The resources that a region takes of its leader, their sum on a node, or a node's capacity.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(in crate::control) struct Demand {
    /// Fast ticks per second, in regions at [`REFERENCE_TICK_HZ`].
    pub fast_region_count: f64,
    pub slow_region_count: f64,
    pub state_bytes: f64,
    /// The measured time in ticks and commands, as a fraction of one core.
    pub load: f64,
    /// The measured duration of one tick of each slow region.
    pub slow_tick_s: f64,
}

impl Demand {
    pub fn for_region(period: Duration, tick_cost: Duration, load: f64, state_bytes: u64) -> Self {
        let mut demand = Self {
            state_bytes: state_bytes as f64,
            load,
            ..Self::default()
        };
        if period <= MAX_FAST_TICK_PERIOD {
            demand.fast_region_count = (period.as_secs_f64() * REFERENCE_TICK_HZ).recip();
        } else {
            demand.slow_region_count = 1.0;
            demand.slow_tick_s = tick_cost.as_secs_f64();
        }
        demand
    }

    /// Returns the least demand of a region with `value_count` values, before it has run.
    pub(super) fn estimate_for_region(period: Duration, value_count: u64) -> Self {
        let tick_cost = MIN_TICK_COST_PER_VALUE.mul_f64(value_count as f64);
        let state_bytes = value_count * size_of::<u64>() as u64;
        Self::for_region(
            period,
            tick_cost,
            tick_cost.div_duration_f64(period),
            state_bytes,
        )
    }

    /// Raises each limit of this capacity until `node_count` nodes can take `total`.
    pub(super) fn raise_to_share(self, total: Self, node_count: usize) -> Self {
        let mut capacity = self.combine(total, |limit, sum| limit.max(sum / node_count as f64));
        capacity.fast_region_count = (capacity.fast_region_count / TOLERANCE).ceil();
        capacity.slow_region_count = capacity.slow_region_count.ceil();
        capacity
    }

    /// Returns what packing may give one node of a world with `region_count` regions.
    pub(super) fn for_node(max_fast_region_count: u32, region_count: usize) -> Self {
        let share = region_count.div_ceil(MIN_LEADER_COUNT);
        Self {
            fast_region_count: share.min(max_fast_region_count as usize) as f64,
            slow_region_count: share.min(MAX_SLOW_REGION_COUNT) as f64,
            state_bytes: MAX_STATE_BYTES,
            load: MAX_LOAD,
            slow_tick_s: MAX_SLOW_TICK_TIME.as_secs_f64(),
        }
    }

    /// Returns the cores that a leader takes for the records and frames of the fast ticks.
    pub(super) fn estimate_replication_load(self) -> f64 {
        self.fast_region_count * REFERENCE_TICK_HZ * TICK_REPLICATION_COST.as_secs_f64()
    }

    pub(super) fn is_fast(self) -> bool {
        self.fast_region_count > 1.0 - 1.0 / TOLERANCE
    }

    /// Returns the number of nodes with `capacity` that the scarcest resource needs.
    pub(super) fn count_nodes(self, capacity: Self) -> f64 {
        let ratios = self.combine(capacity, |demand, limit| demand / limit / TOLERANCE);
        (ratios.fast_region_count.max(ratios.slow_region_count))
            .max(ratios.state_bytes.max(ratios.load))
            .max(ratios.slow_tick_s)
    }

    pub(super) fn fits(self, capacity: Self) -> bool {
        self.count_nodes(capacity) <= 1.0
    }

    /// Returns whether a node with this demand has enough of each resource that `region` takes.
    pub(super) fn can_add(self, region: Self, capacity: Self) -> bool {
        let add_if_taken = |used, taken| if taken > 0.0 { used + taken } else { 0.0 };
        self.combine(region, add_if_taken).fits(capacity)
    }

    /// Returns whether a node with this demand should give regions away. Each limit but that
    /// of fast regions has a margin, so that noise, or a region that slows down, moves nothing.
    /// Balancing handles the load.
    pub(super) fn overflows(self, capacity: Self) -> bool {
        let limit = Self {
            slow_region_count: capacity.slow_region_count * 1.5,
            state_bytes: capacity.state_bytes * 2.0,
            load: f64::INFINITY,
            slow_tick_s: capacity.slow_tick_s * 2.0,
            ..capacity
        };
        !self.fits(limit)
    }

    pub(super) fn combine(self, other: Self, operation: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            fast_region_count: operation(self.fast_region_count, other.fast_region_count),
            slow_region_count: operation(self.slow_region_count, other.slow_region_count),
            state_bytes: operation(self.state_bytes, other.state_bytes),
            load: operation(self.load, other.load),
            slow_tick_s: operation(self.slow_tick_s, other.slow_tick_s),
        }
    }
}

impl Add for Demand {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, f64::add)
    }
}

impl Sub for Demand {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, f64::sub)
    }
}

impl Sum for Demand {
    fn sum<Demands: Iterator<Item = Self>>(demands: Demands) -> Self {
        demands.fold(Self::default(), Self::add)
    }
}
