//! Checks that a host's deliveries go to IDs that the world's regions have reached.
//!
//! Invariant: only a current view refuses a record. A correct host can know a new region from any node,
//! so an outdated view only delays the record.

use std::time::Duration;

use zinc_flux_ledger::RegionId;

use crate::context::Context;
use crate::message::{AnyRequest, ControlRequest, Destination, RequestId};
use crate::request::Requester;

/// After this time the record is accepted, because a region must run without the directory.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct ReceiverCheck {
    /// The greatest accepted receiver.
    max_region: Option<RegionId>,
    /// The read of the view for the waiting record, and once it has ended, whether it succeeded.
    refresh: Option<(RequestId, Option<bool>)>,
}

impl ReceiverCheck {
    /// Returns whether the next record of `region`, whose greatest receiver is `receiver`, may be
    /// proposed, or `None` until [`handle_response`](Self::handle_response) has the view.
    pub fn poll_result(
        &mut self,
        context: &mut Context,
        region: RegionId,
        receiver: Option<RegionId>,
    ) -> Option<Result<(), String>> {
        let Some(receiver) = receiver.filter(|_| receiver > self.max_region) else {
            return Some(Ok(()));
        };
        let removed_regions = &context.routes.get_view().removals.regions;
        let max_region = (context.routes.regions.get_last()).max(removed_regions.get_last());
        if Some(receiver) > max_region {
            let (_, is_view_current) = *self.refresh.get_or_insert_with(|| {
                let request = AnyRequest::Control(ControlRequest::RefreshView.into());
                let requester = Requester::RegionLeader(region);
                let id = context.send_request_as(
                    requester,
                    Destination::Local,
                    request,
                    REFRESH_TIMEOUT,
                );
                (id, None)
            });
            if is_view_current? {
                return Some(Err(format!(
                    "the receiving region {receiver} has never existed"
                )));
            }
        }
        (self.max_region, self.refresh) = (max_region.max(Some(receiver)), None);
        Some(Ok(()))
    }

    pub fn handle_response(&mut self, id: RequestId, is_success: bool) {
        if let Some((_, result)) = self.refresh.as_mut().filter(|refresh| refresh.0 == id) {
            *result = Some(is_success);
        }
    }
}
