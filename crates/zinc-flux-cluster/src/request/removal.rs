//! What becomes of a request to a region that has been removed.
//!
//! Invariant: the heir answers the commands of a removed region only from that region's keys, and
//! its feed readers only from that region's feed. Those readers stay at the region while it has replicas.

use std::time::Duration;

use zinc_flux_ledger::RegionId;

use crate::message::AnyRegionRequest::{Peer, Public};
use crate::message::{AnyRequest, RegionPeerRequest, RegionRequest, Removals, RequestError};

/// `status` omits a removed region, so no operator recovers one that has lost its quorum. Its cuts
/// count as evicted after this time without a leader, and the caller takes a new cut without it.
const MAX_CUT_OUTAGE_DURATION: Duration = Duration::from_secs(5);
/// After this time without a leader, the readers of a removed region's feed go to its heir.
const MAX_FEED_OUTAGE_DURATION: Duration = Duration::from_secs(1);

/// Readdresses `request` if its region is among `removals`, and returns its new region.
/// `get_outage_duration` returns the time for which the request has found no leader.
pub(super) fn redirect_to_heir(
    removals: &Removals,
    request: &mut AnyRequest,
    get_outage_duration: impl FnOnce() -> Duration,
) -> Result<Option<RegionId>, RequestError> {
    let AnyRequest::Region(addressee, request) = request else {
        return Ok(None);
    };
    let region = *addressee;
    if !removals.regions.contains(region) {
        return Ok(None);
    }
    let is_retained = |max_outage_duration| {
        !removals.is_deleted(region) && get_outage_duration() < max_outage_duration
    };
    if let Some(epoch) = request.get_cut_epoch() {
        return is_retained(MAX_CUT_OUTAGE_DURATION)
            .then_some(None)
            .ok_or(RequestError::CutEvicted { region, epoch });
    }
    if let Public(
        read @ (RegionRequest::ReadFeed { .. }
        | RegionRequest::ReadChanges {
            cursor: Some(_), ..
        }),
    ) = request
    {
        *request = Peer(RegionPeerRequest::ReadFrozenFeed(
            region,
            read.clone().into(),
        ));
    }
    if matches!(request, Peer(RegionPeerRequest::ReadFrozenFeed(owner, _)) if *owner == region)
        && is_retained(MAX_FEED_OUTAGE_DURATION)
    {
        return Ok(None);
    }
    let heir = removals.find_heir(region);
    let error = RequestError::RegionRemoved { region, heir };
    match request {
        Peer(RegionPeerRequest::ExecuteCommands(commands)) => {
            *request = Peer(RegionPeerRequest::ReplayCommands(
                region,
                std::mem::take(commands),
            ));
        }
        Peer(
            RegionPeerRequest::ReplayCommands(..)
            | RegionPeerRequest::ReadFrozenFeed(..)
            | RegionPeerRequest::Deliver(_),
        ) => {}
        _ => return Err(error),
    }
    *addressee = heir.ok_or(error)?;
    Ok(heir)
}
