//! Cache prefetch hints for the leaders that a burst of commits or frames is about to visit.
//!
//! Each pass follows one more pointer for all regions, so that their cache misses overlap.

use smallvec::SmallVec;
use zinc_flux_ledger::RegionId;
use zinc_flux_prefetch::prefetch_struct;

use super::RegionHost;
use super::replica::Replica;

/// Further regions would evict the first ones from the CPU cache before their use.
const MAX_REGION_COUNT: usize = 64;

impl RegionHost {
    pub(crate) fn prefetch_regions(&self, regions: impl Iterator<Item = RegionId>) {
        let replicas: SmallVec<[&Replica; MAX_REGION_COUNT]> = (regions.take(MAX_REGION_COUNT))
            .filter_map(|region| self.replicas.by_region.get(&region).map(Box::as_ref))
            .collect();
        replicas.iter().copied().for_each(prefetch_struct);
        replicas
            .iter()
            .copied()
            .for_each(Replica::prefetch_contents);
        let leaderships = replicas
            .iter()
            .filter_map(|replica| replica.leadership.as_deref());
        for leadership in leaderships.clone() {
            leadership.exchange.prefetch_sessions();
            leadership.leader.as_deref().map(prefetch_struct);
            leadership.proposed_records.front().map(prefetch_struct);
        }
        leaderships.for_each(|leadership| leadership.exchange.prefetch_buffers());
    }
}

impl Replica {
    pub(super) fn prefetch_contents(&self) {
        self.backlog.prefetch_end();
        self.unresolved_commits.front().map(prefetch_struct);
        self.leadership.as_deref().map(prefetch_struct);
    }
}
