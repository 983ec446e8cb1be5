//! The effect of each injected fault.
//!
//! Invariant: a pause is attributed to every fault during which, or during whose recovery, it
//! started; overlapping faults share their pauses. A fault is recorded, with its final times,
//! before anything that follows its start is measured.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::delivery::{Backlog, ReceiverTick};
use super::latency::{Latency, LatencyHistogram, to_milliseconds};
use super::pauses::{Pause, PauseFinder};
use crate::file::FaultKind;
use crate::history::FaultObservation;
use crate::plan::Plan;

/// How long after its end a fault is held responsible, unless another fault starts earlier.
const RECOVERY_TIME_US: u64 = 5_000_000;

/// A fault also interrupts ticks that began up to this long before it.
const IN_FLIGHT_TICK_US: u64 = 50_000;

/// A pause that starts later after the start of a fault is not its failover.
const MAX_FAILOVER_DELAY_US: u64 = 1_000_000;

/// The effect of one fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultReport {
    /// The kind and its parameters.
    #[serde(flatten)]
    pub kind: FaultKind,
    /// The scheduled start, in seconds after warm-up.
    pub at_s: f64,
    /// The observed start and end of an external or late fault; the times below count from them.
    pub observed_s: Option<[f64; 2]>,
    /// The resolved target.
    pub nodes: Vec<u32>,
    /// The longest time that a region could not commit.
    pub max_region_pause_ms: f64,
    /// The pauses of the regions that a target node led at the start and another node took over;
    /// in a partition, only of those that resumed before its end.
    #[serde(default)]
    pub failover_ms: Latency,
    /// The same for the regions at the workload's highest tick rate.
    #[serde(default)]
    pub fast_failover_ms: Latency,
    /// For those regions, the time from the start of the pause until the next committed tick.
    #[serde(default)]
    pub fast_resume_ms: Latency,
    /// The latency of the commands that were pending during the fault or its recovery.
    #[serde(default)]
    pub command_latency_ms: Latency,
    /// The time from the end of the fault until every link had delivered its backlog.
    pub catch_up_ms: f64,
    /// The time from the start of the fault until destroyed replicas were replaced, if observed.
    pub replica_restoration_ms: Option<f64>,
    /// Border latency during the fault and its recovery, between regions that no target node led.
    pub unaffected_border_latency_ms: Latency,
}

struct FaultMeter {
    fault: FaultObservation,
    /// Whether the times of `fault` are observed and not scheduled.
    is_observed: bool,
    interval_us: Range<u64>,
    /// The start of the first fault after the end of this one.
    next_fault_us: u64,
    restoration_us: Option<u64>,
    max_pause_us: u64,
    catch_up_us: u64,
    failovers: Vec<Pause>,
    fast_resume_latency: LatencyHistogram,
    command_latency: LatencyHistogram,
    unaffected_latency: LatencyHistogram,
}

/// The faults so far, by their index in the workload.
#[derive(Default)]
pub(super) struct FaultMeters(BTreeMap<usize, FaultMeter>);

impl FaultMeters {
    pub fn list_faults(&self) -> impl Iterator<Item = &FaultObservation> + Clone {
        self.0.values().map(|meter| &meter.fault)
    }

    pub fn record_fault(&mut self, fault: &FaultObservation, is_observed: bool) {
        let meter = self
            .0
            .entry(fault.fault_index)
            .or_insert_with(|| FaultMeter {
                fault: fault.clone(),
                is_observed,
                interval_us: 0..0,
                next_fault_us: u64::MAX,
                restoration_us: None,
                max_pause_us: 0,
                catch_up_us: 0,
                failovers: Vec::new(),
                fast_resume_latency: LatencyHistogram::default(),
                command_latency: LatencyHistogram::default(),
                unaffected_latency: LatencyHistogram::default(),
            });
        if is_observed && std::mem::replace(&mut meter.is_observed, true) {
            // The earliest times give upper bounds on the pause and the catch-up.
            meter.fault.start_us = meter.fault.start_us.min(fault.start_us);
            meter.fault.end_us = meter.fault.end_us.min(fault.end_us);
        } else if is_observed {
            meter.fault = fault.clone();
        }
        let start_times: Vec<u64> = self.list_faults().map(|fault| fault.start_us).collect();
        for meter in self.0.values_mut() {
            let FaultObservation {
                start_us, end_us, ..
            } = meter.fault;
            meter.next_fault_us = (start_times.iter().copied())
                .filter(|&other_start_us| other_start_us > end_us + 2 * IN_FLIGHT_TICK_US)
                .fold(u64::MAX, u64::min);
            meter.interval_us = start_us..meter.next_fault_us.min(end_us + RECOVERY_TIME_US);
        }
    }

    pub fn record_restoration(&mut self, fault_index: usize, time_us: u64) {
        if let Some(meter) = self.0.get_mut(&fault_index) {
            meter.restoration_us = Some(time_us);
        }
    }

    pub fn add_pause(&mut self, pause: &Pause) {
        for meter in self.0.values_mut() {
            let belongs_to_next_fault = pause.end_us > meter.next_fault_us
                && pause.start_us + IN_FLIGHT_TICK_US > meter.next_fault_us;
            let interval_us = &meter.interval_us;
            if let Some(takeover) = pause.takeover.filter(|_| pause.is_fast)
                && meter.fault.nodes.contains(&takeover.replaced_leader)
                && pause.end_us > interval_us.start
                && takeover.start_us < interval_us.end
                && !belongs_to_next_fault
            {
                (meter.fast_resume_latency)
                    .record_sample(pause.end_us - takeover.start_us.max(interval_us.start));
            }
            if pause.end_us > interval_us.start
                && pause.start_us < interval_us.end
                && !belongs_to_next_fault
            {
                let pause_us = pause.end_us - pause.start_us.max(interval_us.start);
                meter.max_pause_us = meter.max_pause_us.max(pause_us);
                if pause.start_us < interval_us.start + MAX_FAILOVER_DELAY_US
                    && (pause.replaced_leader).is_some_and(|node| meter.fault.nodes.contains(&node))
                {
                    meter.failovers.push(*pause);
                }
            }
        }
    }

    pub fn add_command(&mut self, scheduled_us: u64, end_us: u64) {
        for meter in self.0.values_mut() {
            if scheduled_us < meter.interval_us.end && end_us > meter.interval_us.start {
                (meter.command_latency).record_sample(end_us.saturating_sub(scheduled_us));
            }
        }
    }

    /// Adds a send between `regions` whose receiver is at least as fast.
    pub fn add_latency(&mut self, regions: [&PauseFinder; 2], scheduled_us: u64, latency_us: u64) {
        for meter in self.0.values_mut() {
            if scheduled_us < meter.fault.end_us {
                meter.record_missing_until(scheduled_us + latency_us);
            }
            let is_affected = |region: &&PauseFinder| {
                let mut leaders = region.list_leaders(&meter.interval_us);
                leaders.any(|node| meter.fault.nodes.contains(&node))
            };
            if meter.interval_us.contains(&scheduled_us) && !regions.iter().any(is_affected) {
                meter.unaffected_latency.record_sample(latency_us);
            }
        }
    }

    /// A sender may delay transfers until just before a slower receiver's tick, so on such a link
    /// they are missing only until the last tick before the next fault that began without them.
    pub fn add_backlog(&mut self, tick: &ReceiverTick, backlog: &Backlog<'_>) {
        for meter in self.0.values_mut() {
            if tick.begin_us < meter.next_fault_us
                && let Some(held_us) = backlog.find_held_us(meter.fault.end_us)
            {
                meter.record_missing_until(held_us.min(tick.begin_us));
            }
        }
    }

    pub fn build_reports(&self, plan: &Plan) -> Vec<FaultReport> {
        let meters = self.0.values();
        meters
            .filter_map(|meter| meter.build_report(plan))
            .collect()
    }
}

impl FaultMeter {
    fn record_missing_until(&mut self, time_us: u64) {
        self.catch_up_us = self
            .catch_up_us
            .max(time_us.saturating_sub(self.fault.end_us));
    }

    fn measure_failovers(&self, is_selected: impl Fn(&Pause) -> bool) -> Latency {
        let mut histogram = LatencyHistogram::default();
        for pause in self.failovers.iter().filter(|pause| is_selected(pause)) {
            histogram.record_sample(
                pause.end_us - pause.start_us.max(self.fault.start_us).min(pause.end_us),
            );
        }
        histogram.calculate_percentiles()
    }

    fn build_report(&self, plan: &Plan) -> Option<FaultReport> {
        let definition = plan.workload.faults.get(self.fault.fault_index)?;
        let times_s = [self.fault.start_us, self.fault.end_us]
            .map(|time_us| time_us as f64 / 1e6 - plan.workload.run.warmup_s);
        let has_quorum = |pause: &Pause| {
            !matches!(definition.kind, FaultKind::Partition { .. })
                || pause.end_us < self.fault.end_us
        };
        Some(FaultReport {
            kind: definition.kind,
            at_s: definition.at_s,
            observed_s: self.is_observed.then_some(times_s),
            nodes: self.fault.nodes.clone(),
            max_region_pause_ms: to_milliseconds(self.max_pause_us),
            failover_ms: self.measure_failovers(has_quorum),
            fast_failover_ms: self.measure_failovers(|pause| pause.is_fast && has_quorum(pause)),
            fast_resume_ms: self.fast_resume_latency.calculate_percentiles(),
            command_latency_ms: self.command_latency.calculate_percentiles(),
            catch_up_ms: to_milliseconds(self.catch_up_us),
            replica_restoration_ms: self
                .restoration_us
                .and_then(|time_us| time_us.checked_sub(self.fault.start_us))
                .map(to_milliseconds),
            unaffected_border_latency_ms: self.unaffected_latency.calculate_percentiles(),
        })
    }
}
