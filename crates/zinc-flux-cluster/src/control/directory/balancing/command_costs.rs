//! Derives the cost of a command on each node from that node's busy time.
//!
//! A command that names an account in another region costs its leader ten times as much as a local one.
//! Invariant: above the least cost, a node's commands are never charged more than it has been busy.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_replication::NodeId;

use super::super::region_meter::{MIN_COMMAND_COST, smooth_value};
use crate::control::observations::Observations;
use crate::control::placement::FOLLOWER_SHARE;

/// The CPU time of a node per second in its lock. The remainder is TLS, HTTP and system calls.
const CPU_TIME_PER_BUSY_TIME: f64 = 1.5;
/// A tick keeps its leader's lock about as long as this many commands.
const COMMANDS_PER_TICK: f64 = 3.0;
/// A node that seems to take longer for a command is busy with something else.
const MAX_COMMAND_COST: Duration = Duration::from_micros(200);

#[derive(Default)]
struct NodeMeter {
    /// The time of the latest report, and its busy time.
    sample: Option<(Duration, Duration)>,
    /// The fraction of one core since the previous sample, if this round has a new one.
    latest_load: Option<f64>,
    /// The work of this round, in led commands per second.
    latest_work: f64,
    /// Both are smoothed alike, so that their ratio stays correct when a region comes or goes.
    load: Option<f64>,
    work: Option<f64>,
}

#[derive(Default)]
pub(super) struct CommandCosts(FxHashMap<NodeId, NodeMeter>);

impl CommandCosts {
    /// Takes the latest reports of `nodes`.
    pub fn begin_round(
        &mut self,
        nodes: impl Iterator<Item = NodeId>,
        observations: &Observations,
    ) {
        let mut meters = std::mem::take(&mut self.0);
        for node in nodes {
            let mut meter = meters.remove(&node).unwrap_or_default();
            let busy_time = (observations.get_live_report(node)).map(|report| report.busy_time);
            let sample = observations.get_report_time(node).zip(busy_time);
            if let Some((previous, sample)) = std::mem::replace(&mut meter.sample, sample).zip(sample)
                && sample.0 > previous.0
                // A restart resets the busy time.
                && let Some(busy_time) = sample.1.checked_sub(previous.1)
            {
                let load = busy_time.div_duration_f64(sample.0 - previous.0).min(1.0);
                meter.latest_load = Some(load * CPU_TIME_PER_BUSY_TIME);
            }
            self.0.insert(node, meter);
        }
    }

    /// Leaves the busy time up to the next round out of the measurement.
    pub fn skip_round(&mut self) {
        self.0.values_mut().for_each(|meter| meter.sample = None);
    }

    /// Counts a region with these rates, whose replicas are on `leader` and the other `nodes`.
    pub fn add_region(
        &mut self,
        leader: NodeId,
        nodes: &[NodeId],
        commands_per_s: f64,
        tick_hz: f64,
    ) {
        let followers = nodes.iter().filter(|&&node| node != leader);
        for (node, share) in followers
            .map(|node| (node, FOLLOWER_SHARE))
            .chain([(&leader, 1.0)])
        {
            if let Some(meter) = self.0.get_mut(node) {
                meter.latest_work += share * (commands_per_s + COMMANDS_PER_TICK * tick_hz);
            }
        }
    }

    /// Smooths the measurements, once all regions have been added.
    pub fn finish_round(&mut self) {
        for meter in self.0.values_mut() {
            let work = std::mem::take(&mut meter.latest_work);
            if let Some(load) = meter.latest_load.take() {
                meter.load = Some(smooth_value(meter.load, load));
                meter.work = Some(smooth_value(meter.work, work));
            }
        }
    }

    /// Returns the time that `leader` takes for a command.
    pub fn compute_cost(&self, leader: NodeId) -> Option<Duration> {
        let meter = self.0.get(&leader)?;
        let work = meter.work.filter(|&work| work > 0.0)?;
        let cost_s = (meter.load? / work).min(MAX_COMMAND_COST.as_secs_f64());
        Some(Duration::from_secs_f64(cost_s).max(MIN_COMMAND_COST))
    }
}
