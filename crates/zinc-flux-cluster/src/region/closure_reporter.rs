//! Tells the registry of each closure at once, because transfers rely on its entries.
//!
//! Invariant: a closure's response is sent only after its report has ended, so a later transfer finds no
//! recipient. A report that times out ends too. The periodic reports repeat it, and transfers return until then.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashSet;
use zinc_flux_ledger::{AccountId, MissingAccount, Operation, RegionId, SearchPurpose};

use super::writer_context::DeferredResponse;
use crate::context::Context;
use crate::message::{
    AnyRegionRequest, AnyRequest, Claimant, Destination, LocatorRequest, RequestId,
};
use crate::request::{ReplyTo, Requester};

const REPORT_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_PRUNED_REQUEST_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct ClosureReporter {
    /// The requests that may close an account. It can include refused ones.
    closing_requests: FxHashSet<ReplyTo>,
    /// The size of `closing_requests` after the refused ones were last removed.
    pruned_request_count: usize,
    pending_reports: BTreeSet<RequestId>,
    /// Each response waits for the reports up to its ID.
    held_responses: VecDeque<(RequestId, ReplyTo, DeferredResponse)>,
}

impl ClosureReporter {
    pub fn observe_request(
        &mut self,
        context: &Context,
        reply_to: ReplyTo,
        request: &AnyRegionRequest,
    ) {
        let commands = request.get_commands().get_general_commands();
        if !(commands.iter().flat_map(|command| &command.operations))
            .any(|operation| matches!(operation, Operation::CloseAccount { .. }))
        {
            return;
        }
        self.closing_requests.insert(reply_to);
        if self.closing_requests.len() > MIN_PRUNED_REQUEST_COUNT + 2 * self.pruned_request_count {
            (self.closing_requests).retain(|&other| context.inbound_requests.is_in_progress(other));
            self.pruned_request_count = self.closing_requests.len();
        }
    }

    /// Starts a search for each of `accounts`, whose closures `region` has committed. It reports them.
    pub fn report_closures(
        &mut self,
        context: &mut Context,
        region: RegionId,
        accounts: &[AccountId],
    ) {
        if accounts.is_empty() {
            return;
        }
        let missing = MissingAccount {
            purpose: SearchPurpose::Operand,
            needs_claim: false,
            departure: None,
            region_hint: Some(region),
        };
        let is_urgent = false;
        let request = LocatorRequest::Resolve(
            Claimant { region, is_urgent },
            accounts.iter().map(|&account| (account, missing)).collect(),
        );
        self.pending_reports.insert(context.send_request_as(
            Requester::RegionLeader(region),
            Destination::Local,
            AnyRequest::Locator(request),
            REPORT_TIMEOUT,
        ));
    }

    /// Returns the committed `response`, unless it must wait for a report.
    pub fn admit_response(
        &mut self,
        reply_to: ReplyTo,
        response: DeferredResponse,
    ) -> Option<DeferredResponse> {
        let is_closing =
            !self.closing_requests.is_empty() && self.closing_requests.remove(&reply_to);
        match self.pending_reports.last().filter(|_| is_closing) {
            Some(&id) => self.held_responses.push_back((id, reply_to, response)),
            None => return Some(response),
        }
        None
    }

    /// Ends the report `id`. Returns whether `id` is one.
    pub fn finish_report(&mut self, id: RequestId) -> bool {
        self.pending_reports.remove(&id)
    }

    /// Removes the next response whose reports have ended.
    pub fn poll_response(&mut self) -> Option<(ReplyTo, DeferredResponse)> {
        let first_id = self.pending_reports.first();
        let (_, reply_to, response) = (self.held_responses)
            .pop_front_if(|(id, ..)| first_id.is_none_or(|first_id| first_id > id))?;
        Some((reply_to, response))
    }

    pub fn into_origins(self) -> impl Iterator<Item = ReplyTo> {
        (self.held_responses.into_iter()).map(|(_, reply_to, _)| reply_to)
    }
}
