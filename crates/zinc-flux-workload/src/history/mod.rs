//! What hosts, clients and the driver observed during a run.
//!
//! Invariant: the observations of one process are recorded in their order; the order between
//! processes carries no information. Times are microseconds of run time.

mod cut;
mod observation;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_ledger::RegionId;

use crate::plan::Plan;
pub use cut::{CutLink, CutObservation, ExportError};
pub use observation::*;

/// A fault takes effect up to this long after its recorded start, so a commit may follow that start.
pub const MAX_INJECTION_DELAY_US: u64 = 50_000;

/// A region begins with room for one to two times this many ticks and events.
const MIN_REGION_CAPACITY: usize = 16;

/// Converts a run time to the unit of observations.
pub fn to_microseconds(time: Duration) -> u64 {
    time.as_micros() as u64
}

#[derive(Default)]
pub(crate) struct RegionHistory {
    pub ticks: Vec<TickObservation>,
    pub events: Vec<RegionObservation>,
    pub cuts: Vec<CutObservation>,
    /// The highest acquired term and its node.
    leader: Option<(u64, u32)>,
}

/// All observations of a run.
#[derive(Default)]
pub struct History {
    regions: BTreeMap<RegionId, RegionHistory>,
    empty_region: RegionHistory,
    pub(crate) commands: Vec<CommandObservation>,
    pub(crate) replies: Vec<ReplyObservation>,
    pub(crate) audits: Vec<AuditObservation>,
    /// The times are the scheduled ones, except for `observed_faults`.
    pub(crate) faults: BTreeMap<usize, FaultObservation>,
    pub(crate) observed_faults: BTreeSet<usize>,
    /// Keyed by node and process ID.
    pub(crate) samples: BTreeMap<(u32, u64), Vec<ResourceSample>>,
    pub(crate) restoration_times_us: BTreeMap<usize, u64>,
    /// Pairs of host index and host count.
    pub(crate) truncated_hosts: BTreeSet<(u32, u32)>,
    pub(crate) startup_duration_us: Option<u64>,
    pub(crate) errors: Vec<String>,
}

impl History {
    /// Appends `observation`.
    pub fn record(&mut self, observation: Observation) {
        match observation {
            Observation::Tick(tick) => self.get_region_mut(tick.region).ticks.push(tick),
            Observation::Region(observation) => {
                let region = self.get_region_mut(observation.region);
                if let RegionEvent::Acquired { term, .. } = observation.event {
                    region.leader = region.leader.max(Some((term, observation.node)));
                }
                region.events.push(observation);
            }
            Observation::Cut(cut) => self.get_region_mut(cut.region).cuts.push(cut),
            Observation::Command(command) => self.commands.push(command),
            Observation::Reply(reply) => self.replies.push(reply),
            Observation::Audit(audit) => self.audits.push(audit),
            Observation::Fault(fault) => {
                self.faults.entry(fault.fault_index).or_insert(fault);
            }
            // The earliest times give upper bounds on the pause and the catch-up.
            Observation::Outage(mut outage) => {
                if !self.observed_faults.insert(outage.fault_index) {
                    let previous = &self.faults[&outage.fault_index];
                    outage.start_us = outage.start_us.min(previous.start_us);
                    outage.end_us = outage.end_us.min(previous.end_us);
                }
                self.faults.insert(outage.fault_index, outage);
            }
            Observation::Sample(sample) => {
                self.samples
                    .entry((sample.node, sample.process_id))
                    .or_default()
                    .push(sample);
            }
            Observation::ReplicasRestored {
                fault_index,
                time_us,
            } => {
                self.restoration_times_us.insert(fault_index, time_us);
            }
            Observation::Truncated {
                host_index,
                host_count,
            } => {
                self.truncated_hosts.insert((host_index, host_count));
            }
            Observation::Started { duration_us } => self.startup_duration_us = Some(duration_us),
            Observation::Error(message) => self.errors.push(message),
        }
    }

    /// Returns the recorded failures of the run.
    pub fn get_errors(&self) -> &[String] {
        &self.errors
    }

    /// Returns the node that most recently acquired `region`.
    pub fn find_leader(&self, region: RegionId) -> Option<u32> {
        self.get_region(region).leader.map(|(_, node)| node)
    }

    /// Returns whether the players who start in `region` ran on a host that failed.
    pub(crate) fn has_lost_players(&self, plan: &Plan, region: RegionId) -> bool {
        (self.truncated_hosts.iter())
            .any(|&(index, count)| plan.get_player_host_index(region, count) == index)
    }

    fn get_region_mut(&mut self, region: RegionId) -> &mut RegionHistory {
        // With equal capacities, all regions would reallocate at once and stall a running benchmark.
        let capacity = MIN_REGION_CAPACITY + region.0 as usize % MIN_REGION_CAPACITY;
        self.regions.entry(region).or_insert_with(|| RegionHistory {
            ticks: Vec::with_capacity(capacity),
            events: Vec::with_capacity(capacity),
            ..RegionHistory::default()
        })
    }

    pub(crate) fn get_region(&self, region: RegionId) -> &RegionHistory {
        self.regions.get(&region).unwrap_or(&self.empty_region)
    }
}
