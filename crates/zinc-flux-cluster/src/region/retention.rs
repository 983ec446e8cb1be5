//! The writes that a node sends to leaders, so that they retain and drop history and commands.
//!
//! Invariant: each is idempotent, and the read that needs it repeats it, so no result is awaited. They
//! pass through the region's writer like any request, also if a remote host holds its lease.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::{RegionId, RegionState};

use crate::context::Context;
use crate::message::{
    AnyRegionRequest, AnyRequest, Destination, RegionPeerRequest, RequestId, get_group_id,
};
use crate::request::Requester;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// A region has at most one pending request for each of these.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RetentionKind {
    History,
    Feed,
    Limit,
}

/// The latest request of each region and kind.
#[derive(Default)]
pub(crate) struct RetentionRequests(BTreeMap<(RegionId, RetentionKind), RequestId>);

/// Sends `request` unless an earlier one is pending. Returns whether it did.
pub(super) fn send_retention_request(
    context: &mut Context,
    key @ (region, _): (RegionId, RetentionKind),
    request: AnyRegionRequest,
) -> bool {
    let previous_id = context.retention_requests.0.get(&key);
    if previous_id.is_some_and(|&id| context.outbound_requests.is_pending(id)) {
        return false;
    }
    let id = context.send_request_as(
        Requester::RegionLeader(region),
        Destination::Leader(get_group_id(region)),
        AnyRequest::Region(region, request),
        REQUEST_TIMEOUT,
    );
    context.retention_requests.0.insert(key, id);
    true
}

/// Makes the region of `state`, whose feed has a reader, retain the commands that leave its memory.
pub(super) fn retain_feed(context: &mut Context, state: &RegionState) {
    if state.needs_feed_retention() {
        let key = (state.get_id(), RetentionKind::Feed);
        send_retention_request(context, key, RegionPeerRequest::RetainFeed.into());
    }
}
