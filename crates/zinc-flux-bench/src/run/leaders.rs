//! The most recent leader of each region.

use std::collections::BTreeMap;

use zinc_flux::RegionId;
use zinc_flux_workload::Observation;
use zinc_flux_workload::history::RegionEvent;

/// The highest acquired term and its node, by region.
#[derive(Default)]
pub struct Leaders(BTreeMap<RegionId, (u64, u32)>);

impl Leaders {
    pub fn record_observation(&mut self, observation: &Observation) {
        if let Observation::Region(observation) = observation
            && let RegionEvent::Acquired { term, .. } = observation.event
        {
            let leader = self.0.entry(observation.region).or_default();
            *leader = (term, observation.node).max(*leader);
        }
    }

    pub fn find_leader(&self, region: RegionId) -> Option<u32> {
        self.0.get(&region).map(|&(_, node)| node)
    }
}
