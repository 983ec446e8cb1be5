//! Limits the work that a node admits while it is short of CPU, however widely the commands are spread.
//!
//! The limit is a rate, which follows the node's [readings](CpuReading). Admitted work is a debt that drains
//! at that rate. The larger the recent share of a caller and of its flow, the less debt refuses them.
//!
//! Invariant: a node without a shortage has no limit, and no limit is below `min_work_per_s`.
//! See `journal/cpu-shortage.md`.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap};
use zinc_flux_ledger::RegionId;

use super::AdmissionConfig;
use super::cpu_meter::CpuReading;
use super::tick_tolerance::TickTolerance;

/// A late node works in larger batches, so its queues end a burst sooner than refusals would. It may
/// have these delays for `max_burst_duration`. Beyond them, timeouts cause further work.
const MAX_BURST_TIMER_DELAY: Duration = Duration::from_millis(50);
const MAX_BURST_BACKLOG_AGE: Duration = Duration::from_millis(400);
/// The delays that a node may have for longer.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(20);
const MAX_BACKLOG_AGE: Duration = Duration::from_millis(100);
/// Credits keep a flood below this, unless its commands take far longer than their cost suggests.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(400);
/// A node that exceeds both its `TickTolerance` and this misses ticks for lack of CPU. The first alone may be
/// due to its host, and the second to a busy thread that serves every tick.
const MAX_TICKING_TIMER_DELAY: Duration = Duration::from_micros(1500);
/// A higher rate, in cores, is no limit.
const MAX_RATE: f64 = 16.0;
/// A reading multiplies the rate by this power of the pressure, within the following bounds.
const PRESSURE_EXPONENT: f64 = -0.2;
const MIN_RATE_FACTOR: f64 = 0.3;
const MAX_RATE_FACTOR: f64 = 1.6;
/// The upper bound while the node misses ticks.
const MAX_CAUTIOUS_RATE_FACTOR: f64 = 1.1;
/// The most debt, as the time in which it drains.
const MAX_DEBT_DURATION: Duration = Duration::from_millis(200);
/// A limit ends after this time without a refusal, or without a reading.
const LIMIT_LIFETIME: Duration = Duration::from_secs(2);
/// A reading that covers more time follows an idle period.
const MAX_READING_DURATION: Duration = Duration::from_secs(3);
/// The retry delay grows while more commands than this are refused per admitted one.
const MAX_REFUSAL_RATIO: u64 = 2;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(400);
/// A caller or flow with less recent work, in seconds, is forgotten.
const MIN_USAGE_S: f64 = 20e-6;

struct Limit {
    /// In cores.
    rate: f64,
    /// When the debt will have drained.
    drain_time: Duration,
    expiry_time: Duration,
    retry_delay: Duration,
    /// The seconds of admitted work by the hash of a caller or flow, and in total. Each reading halves them.
    usages_s: FxHashMap<u64, f64>,
    total_usage_s: f64,
}

/// The commands since the previous reading.
#[derive(Default)]
struct Traffic {
    finished_work: Duration,
    admitted_count: u64,
    refused_count: u64,
}

#[derive(Default)]
pub(crate) struct WorkLimit {
    /// In cores.
    min_rate: f64,
    max_burst_duration: Duration,
    limit: Option<Limit>,
    reading_time: Duration,
    traffic: Traffic,
    was_late: bool,
    tick_tolerance: TickTolerance,
    /// The time of the latest reading that showed a shortage.
    shortage_time: Option<Duration>,
    /// How long the shortage has lasted, up to twice `max_burst_duration`. It falls half as fast as it rises.
    burst_duration: Duration,
}

fn hash_flow(region: RegionId, caller: &str) -> [u64; 2] {
    [None, Some(region)].map(|region| FxBuildHasher.hash_one((caller, region)))
}

/// Returns how many times later the node is than it may be for long, apart from its ticks.
fn compute_delay_pressure(reading: CpuReading) -> f64 {
    compute_pressure(reading, MAX_TIMER_DELAY, MAX_BACKLOG_AGE)
        .max(reading.queueing_delay.div_duration_f64(MAX_QUEUEING_DELAY))
}

fn compute_pressure(
    reading: CpuReading,
    max_timer_delay: Duration,
    max_backlog_age: Duration,
) -> f64 {
    (reading.timer_delay.div_duration_f64(max_timer_delay))
        .max(reading.backlog_age.div_duration_f64(max_backlog_age))
}

fn compute_rate_factor(reading: CpuReading, pressure: f64, max_missed_fraction: f64) -> f64 {
    let mut factor = pressure.powf(PRESSURE_EXPONENT);
    if pressure > 1.0 {
        // The commands that already wait take their part of the capacity.
        factor /= 1.0 + reading.queueing_delay.div_duration_f64(MAX_QUEUEING_DELAY);
    }
    let max_factor = match reading.missed_tick_fraction > max_missed_fraction {
        true => MAX_CAUTIOUS_RATE_FACTOR,
        false => MAX_RATE_FACTOR,
    };
    factor.clamp(MIN_RATE_FACTOR, max_factor)
}

impl WorkLimit {
    pub fn new(config: &AdmissionConfig) -> Self {
        Self {
            min_rate: config.min_work_per_s.as_secs_f64(),
            max_burst_duration: config.max_burst_duration,
            ..Self::default()
        }
    }

    /// Returns the delay after which `caller` should retry, if its commands for `region` are refused.
    pub fn find_retry_delay(
        &self,
        now: Duration,
        region: RegionId,
        caller: &str,
    ) -> Option<Duration> {
        let limit = (self.limit.as_ref()).filter(|limit| now < limit.expiry_time)?;
        let usages_s = hash_flow(region, caller).map(|hash| limit.usages_s.get(&hash).copied());
        let share_sum = usages_s.into_iter().flatten().sum::<f64>() / limit.total_usage_s;
        let max_debt = MAX_DEBT_DURATION.mul_f64((1.0 - 0.45 * share_sum).max(0.0));
        (limit.drain_time >= now + max_debt).then_some(limit.retry_delay)
    }

    /// Records `command_count` admitted commands, which take the CPU time `work`.
    pub fn record_admission(
        &mut self,
        now: Duration,
        region: RegionId,
        caller: &str,
        command_count: usize,
        work: Duration,
    ) {
        self.traffic.admitted_count += command_count as u64;
        if let Some(limit) = &mut self.limit {
            // One large request must not shut out the other callers.
            limit.drain_time =
                (limit.drain_time.max(now) + work.div_f64(limit.rate)).min(now + MAX_DEBT_DURATION);
            for hash in hash_flow(region, caller) {
                *limit.usages_s.entry(hash).or_default() += work.as_secs_f64();
            }
            limit.total_usage_s += work.as_secs_f64();
        }
    }

    /// Records that admitted commands, which took the CPU time `work`, have their response.
    pub fn record_completion(&mut self, work: Duration) {
        self.traffic.finished_work += work;
    }

    /// Returns whether the node has recently been short of CPU, unless it has had no commands.
    pub fn find_shortage(&self, now: Duration) -> Option<bool> {
        let is_recent = |time| now < time + MAX_READING_DURATION;
        is_recent(self.reading_time).then(|| self.shortage_time.is_some_and(is_recent))
    }

    pub fn record_refusals(&mut self, command_count: usize) {
        self.traffic.refused_count += command_count as u64;
    }

    /// Returns how many times later the node is than it may be. `reading` covers the time `elapsed`.
    fn update_pressure(
        &mut self,
        reading: CpuReading,
        elapsed: Duration,
        is_refusing: bool,
    ) -> f64 {
        let tick_pressure = (reading
            .timer_delay
            .div_duration_f64(MAX_TICKING_TIMER_DELAY))
        .min(reading.missed_tick_fraction / self.tick_tolerance.get_max_missed_fraction());
        let pressure = tick_pressure.max(compute_delay_pressure(reading));
        let is_short = (is_refusing || pressure > 1.0) && elapsed < MAX_READING_DURATION;
        self.shortage_time = is_short.then_some(self.reading_time).or(self.shortage_time);
        self.burst_duration = match is_short {
            true => (self.burst_duration + elapsed).min(2 * self.max_burst_duration),
            false => self.burst_duration.saturating_sub(elapsed / 2),
        };
        match self.burst_duration < self.max_burst_duration {
            true => compute_pressure(reading, MAX_BURST_TIMER_DELAY, MAX_BURST_BACKLOG_AGE),
            false => pressure,
        }
    }

    /// Removes a limit that has not brought the ticks back. The node then had no shortage.
    fn remove_ineffective_limit(&mut self, now: Duration, reading: CpuReading, has_refused: bool) {
        (self.tick_tolerance).record_reading(now, reading.missed_tick_fraction);
        let is_for_ticks = has_refused && compute_delay_pressure(reading) <= 1.0;
        if let Some(limit) = &self.limit
            && (self.tick_tolerance).evaluate_limit(now, limit.rate, is_for_ticks)
        {
            (self.limit, self.burst_duration) = (None, Duration::ZERO);
        }
    }

    /// Adapts the limit to the node's latest `reading`.
    pub fn update_limit(&mut self, now: Duration, reading: CpuReading) {
        let traffic = std::mem::take(&mut self.traffic);
        let elapsed = now - std::mem::replace(&mut self.reading_time, now);
        (self.limit).take_if(|limit| now >= limit.expiry_time || limit.rate > MAX_RATE);
        self.remove_ineffective_limit(now, reading, traffic.refused_count > 0);
        let is_refusing = self.limit.is_some() && traffic.refused_count > 0;
        let pressure = self.update_pressure(reading, elapsed, is_refusing);
        let finished_rate = traffic.finished_work.div_duration_f64(elapsed);
        let is_late = pressure > 1.0;
        let was_late = std::mem::replace(&mut self.was_late, is_late);
        let limit = match &mut self.limit {
            Some(limit) => limit,
            None if is_late && was_late => {
                (self.tick_tolerance).record_limit_start(finished_rate, self.min_rate);
                self.limit.insert(Limit {
                    rate: finished_rate,
                    drain_time: now,
                    expiry_time: now,
                    retry_delay: MIN_RETRY_DELAY,
                    usages_s: FxHashMap::default(),
                    total_usage_s: MIN_USAGE_S,
                })
            }
            None => return,
        };
        if is_late {
            // While a backlog drains, this is the capacity, so the decreases do not compound.
            limit.rate = finished_rate;
        }
        if is_late || is_refusing {
            let max_missed_fraction = self.tick_tolerance.get_max_missed_fraction();
            let factor = compute_rate_factor(reading, pressure, max_missed_fraction);
            limit.rate = self.min_rate.max(limit.rate * factor);
            limit.expiry_time = now + LIMIT_LIFETIME + elapsed.min(MAX_READING_DURATION);
        }
        limit.retry_delay = match traffic.refused_count > MAX_REFUSAL_RATIO * traffic.admitted_count
        {
            true => MAX_RETRY_DELAY.min(limit.retry_delay * 3 / 2),
            false => MIN_RETRY_DELAY.max(limit.retry_delay * 2 / 3),
        };
        limit.total_usage_s = MIN_USAGE_S.max(limit.total_usage_s / 2.0);
        limit.usages_s.retain(|_, usage_s| {
            *usage_s /= 2.0;
            *usage_s >= MIN_USAGE_S
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(1);
    const COMMAND_WORK: Duration = Duration::from_micros(100);
    const READING_STEP_COUNT: u32 = 200;

    /// A region, a caller, and the steps between two of their batches of the last number of commands.
    type Flow = (u32, &'static str, u32, usize);

    struct Node {
        limit: WorkLimit,
        now: Duration,
    }

    fn build_reading(timer_delay_us: u64, missed_tick_fraction: f64) -> CpuReading {
        CpuReading {
            timer_delay: Duration::from_micros(timer_delay_us),
            missed_tick_fraction,
            ..CpuReading::default()
        }
    }

    /// Returns the reading of a node with half a core that has admitted `rate` cores.
    fn read_half_core(rate: f64) -> CpuReading {
        let load = (rate / 0.5).powi(4);
        build_reading((1500.0 * load).min(30e3) as u64, (0.04 * load).min(0.5))
    }

    impl Node {
        fn new() -> Self {
            let (limit, now) = (
                WorkLimit::new(&AdmissionConfig::default()),
                Duration::from_secs(100),
            );
            Self { limit, now }
        }

        /// Offers `flows` for `duration_s`, and returns the admitted percentage of each.
        fn run_flows<const N: usize>(
            &mut self,
            duration_s: u32,
            flows: [Flow; N],
            read_node: impl Fn(f64) -> CpuReading,
        ) -> [u32; N] {
            let mut admitted_step_counts = [0; N];
            for step in 1..=duration_s * 1000 {
                self.now += STEP;
                for (index, (region, caller, interval, count)) in flows.into_iter().enumerate() {
                    let (region, work) = (RegionId(region), COMMAND_WORK * count as u32);
                    if step % interval > 0 {
                    } else if (self.limit.find_retry_delay(self.now, region, caller)).is_some() {
                        self.limit.record_refusals(count);
                    } else {
                        (self.limit).record_admission(self.now, region, caller, count, work);
                        self.limit.record_completion(work);
                        admitted_step_counts[index] += interval;
                    }
                }
                if step % READING_STEP_COUNT == 0 {
                    let rate = (self.limit.traffic.finished_work)
                        .div_duration_f64(STEP * READING_STEP_COUNT);
                    self.limit.update_limit(self.now, read_node(rate));
                }
            }
            admitted_step_counts.map(|count| count / (duration_s * 10))
        }
    }

    #[test]
    fn burst_is_admitted_and_sustained_overload_is_limited_to_the_capacity() {
        let (mut node, flood) = (Node::new(), [(0, "a", 1, 20)]);
        assert_eq!(node.run_flows(10, flood, read_half_core), [100]);
        node.run_flows(5, flood, read_half_core);
        let [percent] = node.run_flows(10, flood, read_half_core);
        assert!((23..=27).contains(&percent), "{percent}% of two cores");
        assert_eq!(node.limit.find_shortage(node.now), Some(true));
        let fitting_load = [(0, "a", 1, 4)];
        node.run_flows(1, fitting_load, read_half_core);
        assert_eq!(node.run_flows(3, fitting_load, read_half_core), [100]);
        assert!(node.limit.limit.is_none());
        assert_eq!(node.limit.find_shortage(node.now), Some(false));
        assert_eq!(
            node.limit.find_shortage(node.now + MAX_READING_DURATION),
            None
        );
    }

    #[test]
    fn limit_refuses_only_the_heaviest_flow() {
        let mut node = Node::new();
        let flows = [(0, "a", 1, 20), (1, "a", 5, 1), (0, "b", 5, 2)];
        node.run_flows(15, flows, read_half_core);
        let [flood_percent, other_percents @ ..] = node.run_flows(10, flows, read_half_core);
        assert!(flood_percent < 30, "{flood_percent}%");
        assert_eq!(other_percents, [100, 100]);
    }

    #[test]
    fn busy_thread_or_slow_host_alone_causes_no_limit() {
        for reading in [build_reading(5000, 0.0), build_reading(100, 0.5)] {
            let percents = Node::new().run_flows(60, [(0, "a", 1, 20)], |_| reading);
            assert_eq!(percents, [100], "{reading:?}");
        }
    }

    #[test]
    fn missed_ticks_that_refusals_do_not_prevent_end_the_limit() {
        let (mut node, load) = (Node::new(), [(0, "a", 1, 3)]);
        let read_stolen_core = |_| build_reading(5000, 0.16);
        let [percent] = node.run_flows(20, load, read_stolen_core);
        assert!((80..100).contains(&percent), "{percent}%");
        assert_eq!(node.run_flows(120, load, read_stolen_core), [100]);
        assert_eq!(node.limit.find_shortage(node.now), Some(false));

        // An overload is still limited, and as strictly as before once the steal has ended.
        let flood = [(0, "a", 1, 20)];
        node.run_flows(20, flood, read_half_core);
        let [percent] = node.run_flows(10, flood, read_half_core);
        assert!((28..=45).contains(&percent), "{percent}% of two cores");
        node.run_flows(40, load, read_half_core);
        node.run_flows(20, flood, read_half_core);
        let [percent] = node.run_flows(10, flood, read_half_core);
        assert!((23..=27).contains(&percent), "{percent}% of two cores");
    }

    #[test]
    fn delay_with_another_cause_leaves_the_minimum_rate() {
        let (mut node, flood) = (Node::new(), [(0, "a", 1, 1)]);
        node.run_flows(5, flood, |_| build_reading(200_000, 0.0));
        let [percent] = node.run_flows(5, flood, |_| build_reading(200_000, 0.0));
        assert!((19..=21).contains(&percent), "{percent}% of 0.1 cores");
    }
}
