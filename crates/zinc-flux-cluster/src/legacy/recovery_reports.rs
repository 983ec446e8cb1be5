//! Finishes the lossy recovery of a region: rebuilds the account registry, and then logs that in the region.
//!
//! Invariant: each new leader starts again until the region has logged it.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::{RegionId, RegionPhase, RegionState};

use super::{count_lossy_recoveries, has_unfinished_recovery};
use crate::context::Context;
use crate::message::{
    AnyRequest, Destination, LOCATOR_TIMEOUT, LocatorRequest, RegionPeerRequest, RequestError,
    RequestId, RequestResult, ShardRequest, get_group_id,
};
use crate::request::Requester;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Report {
    recovery_count: u64,
    is_registry_reset: bool,
    pending_request: Option<RequestId>,
    next_attempt_time: Duration,
}

/// It sets no timer, because the node's reports to the directory wake it every second.
#[derive(Default)]
pub(crate) struct RecoveryReporter(BTreeMap<RegionId, Report>);

impl RecoveryReporter {
    /// Begins a report if `state`, whose leader has `term`, needs one.
    pub fn observe_leadership(&mut self, state: &RegionState, term: u64) {
        if has_unfinished_recovery(state, term) && state.get_phase() == RegionPhase::Active {
            let report = self.0.entry(state.get_id()).or_default();
            report.recovery_count = count_lossy_recoveries(term);
        }
    }

    pub fn send_requests(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        for (&region, report) in &mut self.0 {
            if report.pending_request.is_some() || now < report.next_attempt_time {
                continue;
            }
            let (destination, request) = if report.is_registry_reset {
                let request = RegionPeerRequest::ConfirmRecovery(report.recovery_count);
                let destination = Destination::Leader(get_group_id(region));
                (destination, AnyRequest::Region(region, request.into()))
            } else {
                let request = LocatorRequest::Broadcast(ShardRequest::Reset(None));
                (Destination::Local, AnyRequest::Locator(request))
            };
            let requester = Requester::RecoveryReporter;
            report.pending_request =
                Some(context.send_request_as(requester, destination, request, LOCATOR_TIMEOUT));
            report.next_attempt_time = now + RETRY_INTERVAL;
        }
    }

    pub fn handle_response(&mut self, id: RequestId, result: &RequestResult) {
        self.0.retain(|_, report| {
            if report
                .pending_request
                .take_if(|pending_id| *pending_id == id)
                .is_none()
            {
                return true;
            }
            match result {
                Ok(_) => !std::mem::replace(&mut report.is_registry_reset, true),
                Err(error) => !matches!(error, RequestError::RegionRemoved { .. }),
            }
        });
    }
}
