//! Cache prefetch hints for the leaders that a burst of commits or frames is about to visit.
//!
//! Each pass follows one more pointer for all regions, so that their cache misses overlap.

use smallvec::SmallVec;
use zinc_flux_ledger::RegionId;
use zinc_flux_prefetch::prefetch_struct;

use super::RegionHost;
use super::replica::Replica;
use crate::context::Context;
use crate::message::get_group_id;

/// Further regions would evict the first ones from the CPU cache before their use.
const MAX_REGION_COUNT: usize = 64;
/// The corresponding limit for the receivers of frames, of which only one link is loaded.
pub(super) const MAX_LINK_COUNT: usize = 128;

impl RegionHost {
    /// Prefetches the receiving end of each link `(from, to)`, and the route back.
    pub(super) fn prefetch_links(
        &self,
        context: &Context,
        links: impl Iterator<Item = (RegionId, RegionId)>,
    ) {
        let mut receivers = SmallVec::<[(RegionId, &Replica); MAX_LINK_COUNT]>::new();
        for (from, to) in links.take(MAX_LINK_COUNT) {
            context.routes.prefetch_route(get_group_id(from));
            if let Some(replica) = self.replicas.by_region.get(&to) {
                prefetch_struct::<Replica>(replica);
                receivers.push((from, replica));
            }
        }
        let exchanges = receivers
            .iter()
            .filter_map(|&(from, replica)| Some((from, &replica.leadership.as_ref()?.exchange)));
        for (_, exchange) in exchanges.clone() {
            prefetch_struct(exchange);
        }
        for (from, exchange) in exchanges.clone() {
            exchange.prefetch_session(from);
        }
        for (from, exchange) in exchanges {
            exchange.prefetch_received_lanes(from);
        }
    }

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
