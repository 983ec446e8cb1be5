//! The effect of each injected fault.
//!
//! Invariant: a pause is attributed to every fault during which, or during whose recovery, it
//! started; overlapping faults share their pauses.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::RegionId;

use super::delivery::LinkDelivery;
use super::latency::{Latency, LatencyHistogram, to_milliseconds};
use super::pauses::Pause;
use crate::check::timeline::Timelines;
use crate::file::FaultKind;
use crate::history::FaultObservation;

/// How long after its end a fault is held responsible, unless another fault starts earlier.
const RECOVERY_TIME_US: u64 = 5_000_000;

/// A fault also interrupts ticks that began up to this long before it.
const IN_FLIGHT_TICK_US: u64 = 50_000;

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
    /// The time from the end of the fault until every link had delivered its backlog.
    pub catch_up_ms: f64,
    /// The time from the start of the fault until destroyed replicas were replaced, if observed.
    pub replica_restoration_ms: Option<f64>,
    /// Border latency during the fault and its recovery, between regions that no target node led.
    pub unaffected_border_latency_ms: Latency,
}

pub(super) struct FaultMeter<'a> {
    fault: &'a FaultObservation,
    interval_us: Range<u64>,
    /// The start of the first fault after the end of this one.
    next_fault_us: u64,
    affected_regions: BTreeSet<RegionId>,
    max_pause_us: u64,
    catch_up_us: u64,
    unaffected_latency: LatencyHistogram,
}

impl<'a> FaultMeter<'a> {
    pub fn new(timelines: &Timelines<'a>, fault: &'a FaultObservation) -> Self {
        let start_times = timelines
            .history
            .faults
            .values()
            .map(|other| other.start_us);
        let next_fault_us = start_times
            .filter(|&start_us| start_us > fault.end_us + 2 * IN_FLIGHT_TICK_US)
            .fold(u64::MAX, u64::min);
        Self {
            fault,
            interval_us: fault.start_us..next_fault_us.min(fault.end_us + RECOVERY_TIME_US),
            next_fault_us,
            affected_regions: BTreeSet::new(),
            max_pause_us: 0,
            catch_up_us: 0,
            unaffected_latency: LatencyHistogram::default(),
        }
    }

    /// Adds the pauses of one region. All regions must be added before the first link.
    pub fn add_pauses(&mut self, region: RegionId, pauses: &[Pause]) {
        for pause in pauses {
            let belongs_to_next_fault = pause.end_us > self.next_fault_us
                && pause.start_us + IN_FLIGHT_TICK_US > self.next_fault_us;
            if pause.end_us > self.interval_us.start
                && pause.start_us < self.interval_us.end
                && !belongs_to_next_fault
            {
                self.max_pause_us = self
                    .max_pause_us
                    .max(pause.end_us - pause.start_us.max(self.interval_us.start));
                if self.fault.nodes.contains(&pause.node) {
                    self.affected_regions.insert(region);
                }
            }
        }
    }

    pub fn add_link(&mut self, delivery: &LinkDelivery<'_>) {
        self.catch_up_us = self
            .catch_up_us
            .max(delivery.measure_catch_up_us(self.fault.end_us, self.next_fault_us));
        let link = delivery.link;
        if !self.affected_regions.contains(&link.sender)
            && !self.affected_regions.contains(&link.receiver)
        {
            for (_, latency_us) in delivery
                .list_latencies()
                .filter(|(time_us, _)| self.interval_us.contains(time_us))
            {
                self.unaffected_latency.record_sample(latency_us);
            }
        }
    }

    pub fn build_report(&self, timelines: &Timelines<'_>) -> Option<FaultReport> {
        let definition = timelines.plan.workload.faults.get(self.fault.fault_index)?;
        let restoration_us = timelines
            .history
            .restoration_times_us
            .get(&self.fault.fault_index);
        let is_observed = (timelines.history.observed_faults).contains(&self.fault.fault_index);
        let times_s = [self.fault.start_us, self.fault.end_us]
            .map(|time_us| time_us as f64 / 1e6 - timelines.plan.workload.run.warmup_s);
        Some(FaultReport {
            kind: definition.kind,
            at_s: definition.at_s,
            observed_s: is_observed.then_some(times_s),
            nodes: self.fault.nodes.clone(),
            max_region_pause_ms: to_milliseconds(self.max_pause_us),
            catch_up_ms: to_milliseconds(self.catch_up_us),
            replica_restoration_ms: restoration_us
                .and_then(|time_us| time_us.checked_sub(self.fault.start_us))
                .map(to_milliseconds),
            unaffected_border_latency_ms: self.unaffected_latency.calculate_percentiles(),
        })
    }
}
