//! The clock and the network that a benchmark node sees.
//!
//! Invariant: a workload without network faults installs no packet filter, so it measures the
//! production path.

use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use zinc_flux::{Clock, NodeId, Now, PacketFilter};
use zinc_flux_workload::file::FaultKind;
use zinc_flux_workload::{Conditions, DiskCondition, NodeTiming, Plan};

use crate::clock::{get_host_time_us, get_unix_time};

/// The active faults, shared by the threads of one node.
pub struct NodeConditions {
    node: u32,
    conditions: Mutex<Conditions>,
    has_changed: Condvar,
    /// A copy that the clock reads without the lock.
    wall_clock_step_us: AtomicI64,
}

impl NodeConditions {
    pub fn new(node: u32, conditions: Conditions) -> Self {
        let shared = Self {
            node,
            conditions: Mutex::default(),
            has_changed: Condvar::new(),
            wall_clock_step_us: AtomicI64::new(0),
        };
        shared.set_conditions(conditions);
        shared
    }

    fn lock_conditions(&self) -> MutexGuard<'_, Conditions> {
        self.conditions
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        let step_us = conditions.get_wall_clock_step_ms(self.node) * 1e3;
        self.wall_clock_step_us
            .store(step_us as i64, Ordering::Relaxed);
        *self.lock_conditions() = conditions;
        self.has_changed.notify_all();
    }

    /// Blocks while the disk is stalled, and returns its condition afterwards.
    pub fn wait_for_disk(&self) -> DiskCondition {
        let is_stalled =
            |conditions: &mut Conditions| conditions.get_disk_condition(self.node).is_stalled;
        let conditions = self
            .has_changed
            .wait_while(self.lock_conditions(), is_stalled);
        conditions
            .unwrap_or_else(PoisonError::into_inner)
            .get_disk_condition(self.node)
    }
}

/// The host's clock with the node's drift, offset and wall clock steps.
pub struct SkewedClock {
    start_host_time_us: i64,
    start_unix_time_us: i64,
    rate: f64,
    conditions: Arc<NodeConditions>,
}

impl SkewedClock {
    pub fn new(timing: NodeTiming, conditions: Arc<NodeConditions>) -> Self {
        Self {
            start_host_time_us: get_host_time_us(),
            start_unix_time_us: get_unix_time().as_micros() as i64
                + (timing.clock_offset_ms * 1e3) as i64,
            rate: 1.0 + timing.clock_drift,
            conditions,
        }
    }

    /// Converts a monotonic time of this clock to the host time at which it was read.
    pub fn to_host_time_us(&self, monotonic: Duration) -> i64 {
        self.start_host_time_us + (monotonic.as_secs_f64() * 1e6 / self.rate) as i64
    }
}

impl Clock for SkewedClock {
    fn get_time(&self) -> Now {
        let elapsed_us = ((get_host_time_us() - self.start_host_time_us) as f64 * self.rate) as u64;
        let unix_origin_us =
            self.start_unix_time_us + self.conditions.wall_clock_step_us.load(Ordering::Relaxed);
        Now {
            monotonic: Duration::from_micros(elapsed_us),
            unix: Duration::from_micros(elapsed_us.saturating_add_signed(unix_origin_us)),
        }
    }

    fn get_rate(&self) -> f64 {
        self.rate
    }
}

/// Applies partitions, degradations and the injected round trip to outbound packets.
pub struct FaultyNetwork {
    conditions: Arc<NodeConditions>,
    /// The process index of each node ID, and the delay of the packets to it.
    peers: Vec<(u32, Duration)>,
    rng: fastrand::Rng,
}

impl FaultyNetwork {
    /// Returns a filter if the workload needs one.
    pub fn create_filter(
        plan: &Plan,
        host_count: u32,
        conditions: &Arc<NodeConditions>,
    ) -> Option<Box<dyn PacketFilter>> {
        let deployment = &plan.workload.deployment;
        let one_way_delay = Duration::from_secs_f64(deployment.round_trip_ms.unwrap_or(0.0) / 2e3);
        let has_network_fault = plan.workload.faults.iter().any(|fault| {
            matches!(
                fault.kind,
                FaultKind::Partition { .. }
                    | FaultKind::OneWayPartition { .. }
                    | FaultKind::NetworkDegradation(_)
            )
        });
        if !has_network_fault && one_way_delay.is_zero() {
            return None;
        }
        let node = conditions.node;
        // A storage node cannot tell its hosts apart, so they add the whole round trip.
        let delay = one_way_delay * (1 + u32::from(deployment.find_node_id(node).is_none()));
        let get_delay = |peer| {
            let is_delayed = deployment.get_machine_index(peer)
                != deployment.get_machine_index(node)
                && plan.get_host_index(peer, host_count) == plan.get_host_index(node, host_count);
            if is_delayed { delay } else { Duration::ZERO }
        };
        Some(Box::new(Self {
            conditions: conditions.clone(),
            peers: (deployment
                .list_members()
                .map(|peer| (peer, get_delay(peer))))
            .collect(),
            rng: fastrand::Rng::with_seed(plan.workload.run.seed ^ u64::from(node) << 32),
        }))
    }
}

impl PacketFilter for FaultyNetwork {
    fn filter_packet(&mut self, peer: NodeId, packet: &mut Vec<u8>, delays: &mut Vec<Duration>) {
        let Some(&(peer, delay)) = self.peers.get(peer.0 as usize) else {
            // The destination is a remote host, which applies the conditions itself.
            return delays.push(Duration::ZERO);
        };
        let conditions = self.conditions.lock_conditions();
        conditions.repeat_frames(self.conditions.node, peer, packet);
        let delivery = conditions.draw_delivery(self.conditions.node, peer, &mut self.rng);
        delays.resize(delivery.copy_count, delivery.delay + delay);
    }

    fn is_silent(&mut self, peer: NodeId) -> bool {
        (self.peers.get(peer.0 as usize)).is_some_and(|&(peer, _)| {
            (self.conditions.lock_conditions()).is_partitioned(peer, self.conditions.node)
        })
    }
}
