//! What becomes of a request to a region that has been removed.
//!
//! Invariant: the heir answers the commands of a removed region only from that region's keys, and
//! its feed readers only from that region's feed.

use std::time::Duration;

use zinc_flux_ledger::RegionId;

use crate::message::AnyRegionRequest::{Peer, Public};
use crate::message::{AnyRequest, RegionPeerRequest, RegionRequest, Removals, RequestError};

/// `status` omits a removed region, so no operator recovers one that has lost its quorum. Its cuts
/// count as evicted after this time without a leader, and the caller takes a new cut without it.
const MAX_CUT_OUTAGE_DURATION: Duration = Duration::from_secs(5);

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
    if let Some(epoch) = request.get_cut_epoch() {
        let is_retained =
            !removals.is_deleted(region) && get_outage_duration() < MAX_CUT_OUTAGE_DURATION;
        return is_retained
            .then_some(None)
            .ok_or(RequestError::CutEvicted { region, epoch });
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
        Public(
            read @ (RegionRequest::ReadFeed { .. }
            | RegionRequest::ReadChanges {
                cursor: Some(_), ..
            }),
        ) => {
            *request = Peer(RegionPeerRequest::ReadFrozenFeed(
                region,
                read.clone().into(),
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
