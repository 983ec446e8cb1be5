//! Decides when the history gets a barrier, after which the checker releases memory.
//!
//! Invariant: a barrier follows everything that any host observed before the previous one, and the
//! final times of every fault that had started by then.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use zinc_flux_workload::Observation;
use zinc_flux_workload::file::FaultKind;

use super::hosts::{Coordinator, PROBE_TIMEOUT_US};
use super::progress::RunState;

const BARRIER_INTERVAL_US: u64 = 500_000;

#[derive(Default)]
pub struct BarrierSchedule {
    last_barrier_us: u64,
    /// When the search for each external fault that no host has observed yet ends, by fault index.
    awaited_faults: BTreeMap<usize, u64>,
    /// The hosts that an external `machine_loss` has destroyed.
    lost_hosts: BTreeSet<u32>,
}

impl BarrierSchedule {
    /// Follows the faults of a run whose hosts observe when they really begin and end.
    pub fn track_external_fault(&mut self, state: &RunState, observation: &Observation) {
        let (Observation::Fault(fault) | Observation::Outage(fault)) = observation else {
            return;
        };
        let kind = state.plan.workload.faults[fault.fault_index].kind;
        match (observation, kind) {
            (
                Observation::Fault(_),
                FaultKind::Partition { .. }
                | FaultKind::PowerLoss { .. }
                | FaultKind::MachineLoss {},
            ) => {
                _ = (self.awaited_faults).insert(fault.fault_index, fault.end_us + PROBE_TIMEOUT_US)
            }
            _ => _ = self.awaited_faults.remove(&fault.fault_index),
        }
        if let (Observation::Outage(_), FaultKind::MachineLoss {}) = (observation, kind) {
            let nodes = fault.nodes.iter();
            (self.lost_hosts)
                .extend(nodes.map(|&node| state.plan.get_host_index(node, state.host_count)));
        }
    }

    /// Returns a barrier if one is due. It must follow the observations that are queued by now.
    pub fn poll_barrier(
        &mut self,
        state: &RunState,
        coordinator: &Coordinator,
        now_us: u64,
    ) -> Option<Observation> {
        let barrier_count = state.lock_progress().barrier_count;
        let is_due = now_us >= self.last_barrier_us + BARRIER_INTERVAL_US
            && self.awaited_faults.values().all(|&end_us| now_us > end_us)
            && state.flushed_barrier_count.load(Ordering::SeqCst) >= barrier_count
            && coordinator.has_flushed(barrier_count, &self.lost_hosts);
        is_due.then(|| {
            self.last_barrier_us = now_us;
            Observation::Barrier { time_us: now_us }
        })
    }
}
