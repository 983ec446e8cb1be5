//! Sends the driver's requests to the nodes that serve them.
//!
//! Invariant: a request fails for an unknown region or quantity only on a view that was read from
//! the directory after the request was submitted. A change of a token succeeds only once the view
//! includes it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_ledger::world::MAX_REGION_ID;
use zinc_flux_ledger::{QuantityId, Refusal, RegionId};
use zinc_flux_replication::GroupId;

use super::NodeCore;
use crate::config::{NodeRole, Now};
use crate::message::{
    ControlError, ControlRequest, ControlResponse, Destination, LOCATOR_TIMEOUT, RegionRequest,
    Request, RequestError, RequestId, RequestResult, Response, get_group_id,
};
use crate::request::Requester;

/// The requests whose region or quantity the view lacked when they were submitted.
#[derive(Default)]
pub(super) struct DeferredRequests {
    /// By the ID of its `RefreshView`, which is the ID that the driver has.
    awaiting_view: BTreeMap<RequestId, Request>,
    /// By the ID with which each was then sent, the ID that the driver has.
    driver_ids: BTreeMap<RequestId, RequestId>,
    /// The changes of tokens that await the directory's response.
    token_changes: BTreeSet<RequestId>,
    /// By the ID of its `RefreshView`, the driver's ID of each committed change of a token.
    committed_token_changes: BTreeMap<RequestId, RequestId>,
}

fn is_token_change(request: &ControlRequest) -> bool {
    match request {
        ControlRequest::Keyed(_, request) => is_token_change(request),
        _ => matches!(
            request,
            ControlRequest::CreateToken(_) | ControlRequest::RevokeToken(_)
        ),
    }
}

/// A quarter of a 60 Hz frame. `journal/host-assignment.md` has the trade-off.
const STORAGE_SUBMISSION_PERIOD: Duration = Duration::from_millis(4);

impl NodeCore {
    /// Starts `request`, wherever it is served. [`poll_response`](Self::poll_response) returns its
    /// outcome exactly once, at the latest when the request's timeout passes.
    pub fn submit_request(&mut self, now: Now, request: Request) -> RequestId {
        self.context.set_time(now);
        if self.has_been_removed() {
            let cause = "this node was removed from the cluster; use another node".to_owned();
            let error = ControlError::Unavailable(cause).into();
            return (self.context.outbound_requests).refuse_request(Requester::Driver, error);
        }
        let is_diagnosis = matches!(
            request,
            Request::Control(
                ControlRequest::GetView
                    | ControlRequest::GetStatus
                    | ControlRequest::GetUpgradeStatus
            )
        );
        if let Some(freeze) = self.get_freeze().filter(|_| !is_diagnosis) {
            let error = ControlError::Unavailable(freeze.describe_state().to_owned()).into();
            return (self.context.outbound_requests).refuse_request(Requester::Driver, error);
        }
        // A retransmission to the next leader must not execute the request again.
        let request = request.with_key(|| {
            let random_bits = self.context.random.u128(..);
            self.build_request_key(now, random_bits)
        });
        if matches!(&request, Request::Control(request) if is_token_change(request)) {
            let id = self.send_driver_request(request);
            self.deferred_requests.token_changes.insert(id);
            return id;
        }
        if (self.find_unknown_region(&request)).is_none_or(|region| region.0 > MAX_REGION_ID)
            && self.find_unknown_quantity(&request).is_none()
        {
            return self.send_driver_request(request);
        }
        let id = self.send_driver_request(Request::Control(ControlRequest::RefreshView));
        self.deferred_requests.awaiting_view.insert(id, request);
        id
    }

    /// Returns the midpoint of the latest frame and the period, while the node batches commands. A driver
    /// loses nothing by submitting them only at ticks and at midpoints. A storage node has no frame, and
    /// returns a short fixed period, because each submission wakes the hosts of its regions.
    pub fn get_frame_midpoint(&self) -> Option<(Duration, Duration)> {
        if self.context.config.role == NodeRole::Storage {
            return self
                .is_batching_commands()
                .then_some((Duration::ZERO, STORAGE_SUBMISSION_PERIOD));
        }
        let frame = (self.context.command_traffic).get_frame(self.context.now.monotonic)?;
        Some((frame.midpoint, frame.period))
    }

    /// Removes the next outcome of a submitted request.
    pub fn poll_response(&mut self) -> Option<(RequestId, RequestResult)> {
        self.responses.pop_front()
    }

    pub(super) fn handle_driver_response(&mut self, id: RequestId, result: RequestResult) {
        if self.deferred_requests.token_changes.remove(&id)
            && matches!(result, Ok(Response::Control(ControlResponse::Done)))
        {
            // The directory pushes no view before a stored result, and a pushed one can be lost.
            let read_id = self.send_driver_request(Request::Control(ControlRequest::RefreshView));
            self.deferred_requests
                .committed_token_changes
                .insert(read_id, id);
        } else if let Some(id) = self.deferred_requests.committed_token_changes.remove(&id) {
            let result = result.map(|_| Response::Control(ControlResponse::Done));
            self.deliver_response(id, result);
        } else if let Some(request) = self.deferred_requests.awaiting_view.remove(&id)
            && result.is_ok()
        {
            let sent_id = self.send_driver_request(request);
            self.deferred_requests.driver_ids.insert(sent_id, id);
        } else {
            let id = self.deferred_requests.driver_ids.remove(&id).unwrap_or(id);
            self.deliver_response(id, result);
        }
    }

    fn deliver_response(&mut self, id: RequestId, result: RequestResult) {
        match self.host_gateway.is_awaiting(id) {
            true => (self.host_gateway).handle_response(&mut self.context, id, result),
            false => self.responses.push_back((id, result)),
        }
    }

    /// Returns the region that `request` addresses, if the view lacks it.
    fn find_unknown_region(&self, request: &Request) -> Option<RegionId> {
        let region = match *request {
            Request::Region(region, _) => region,
            Request::LocateAccount { region_hint, .. } => region_hint?,
            _ => return None,
        };
        (self.context.routes.is_unknown_region(region)).then_some(region)
    }

    /// Returns a quantity that `request` reads, if the view lacks it.
    fn find_unknown_quantity(&self, request: &Request) -> Option<QuantityId> {
        let Request::Region(_, request) = request else {
            return None;
        };
        request.find_unknown_quantity(self.context.routes.get_view().get_quantities().len())
    }

    fn send_driver_request(&mut self, request: Request) -> RequestId {
        if let Some(region) = self.find_unknown_region(&request) {
            let error = RequestError::UnknownRegion(region);
            return (self.context.outbound_requests).refuse_request(Requester::Driver, error);
        }
        if let Some(quantity) = self.find_unknown_quantity(&request) {
            let error = RequestError::from_invalid(Refusal::UnknownQuantity { quantity });
            return (self.context.outbound_requests).refuse_request(Requester::Driver, error);
        }
        let (destination, timeout) = match &request {
            Request::Region(_, RegionRequest::ReadAccount(_))
            | Request::LocateAccount { .. }
            | Request::ScanRegistry { .. } => (Destination::Local, LOCATOR_TIMEOUT),
            Request::Region(region, request) => (
                Destination::Leader(get_group_id(*region)),
                request.get_timeout(),
            ),
            Request::Control(request) if request.needs_directory() => (
                Destination::Leader(GroupId::DIRECTORY),
                request.get_timeout(),
            ),
            Request::Control(request) => (Destination::Local, request.get_timeout()),
        };
        (self.context).send_request_as(Requester::Driver, destination, request.into(), timeout)
    }
}
