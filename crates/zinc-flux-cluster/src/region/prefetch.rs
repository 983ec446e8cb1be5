//! Cache prefetch hints for the leaders that a burst of commits or frames is about to visit.
//!
//! Each pass follows one more pointer for all regions, so that their cache misses overlap.

use smallvec::SmallVec;
use zinc_flux_ledger::RegionId;
use zinc_flux_prefetch::prefetch_struct;

use super::frames::FrameAddress;
use super::replica::Replica;
use super::replica_set::ReplicaSet;
use crate::context::Context;
use crate::message::get_group_id;

/// Further regions would evict the first ones from the CPU cache before their use.
const MAX_REGION_COUNT: usize = 64;
/// The corresponding limit for the receivers of frames, of which only one link is loaded.
pub(super) const MAX_LINK_COUNT: usize = 128;

/// Prefetches the receiving end of the first frames among `messages`, and the route back.
pub(super) fn prefetch_links<'a>(
    replicas: &ReplicaSet,
    context: &Context,
    messages: impl Iterator<Item = &'a [u8]>,
) {
    let addresses = messages.filter_map(|mut message| FrameAddress::read(&mut message));
    let mut receivers = SmallVec::<[(RegionId, &Replica); MAX_LINK_COUNT]>::new();
    for FrameAddress { from, to, .. } in addresses.take(MAX_LINK_COUNT) {
        context.routes.prefetch_route(get_group_id(from));
        if let Some(replica) = replicas.get(to) {
            prefetch_struct::<Replica>(replica);
            receivers.push((from, replica));
        }
    }
    let exchanges = receivers
        .iter()
        .filter_map(|&(from, replica)| Some((from, &replica.leadership.as_ref()?.server.exchange)));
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

pub(super) fn prefetch_regions(replicas: &ReplicaSet, regions: impl Iterator<Item = RegionId>) {
    let replicas: SmallVec<[&Replica; MAX_REGION_COUNT]> = (regions.take(MAX_REGION_COUNT))
        .filter_map(|region| replicas.get(region))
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
        leadership.server.exchange.prefetch_sessions();
        leadership.get_leader().map(prefetch_struct);
        leadership.server.commit_queue.prefetch_oldest_record();
    }
    leaderships.for_each(|leadership| leadership.server.exchange.prefetch_buffers());
}
