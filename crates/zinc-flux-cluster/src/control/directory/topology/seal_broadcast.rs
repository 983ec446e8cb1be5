//! Tells every member that a region is sealed, before its contents are read for the heir.
//!
//! Invariant: if an heir can hold a region's contents, the nodes that ran during the removal have its
//! [seal record](crate::seal_records). A recovery of the region reads them instead of the directory.

use std::collections::BTreeSet;
use std::time::Duration;

use zinc_flux_ledger::{RegionId, Removal};

use crate::context::Context;
use crate::message::peer::PeerRequest;
use crate::message::{ClusterView, Destination, RequestId};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Without a majority of the members, this many suffice once the others have timed out.
const MIN_RECORD_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct SealBroadcast {
    pending_requests: BTreeSet<RequestId>,
    member_count: usize,
    /// The number of nodes that have synced the record.
    record_count: usize,
}

impl SealBroadcast {
    pub fn new(
        context: &mut Context,
        view: &ClusterView,
        region: RegionId,
        removal: Removal,
    ) -> Self {
        let timeout = REQUEST_TIMEOUT + context.get_commit_allowance();
        let pending_requests = BTreeSet::from_iter(view.iter_members().map(|(node, _)| {
            let request = PeerRequest::RecordSeal(region, removal);
            context.send_control_request(Destination::Node(node), request, timeout)
        }));
        Self {
            member_count: pending_requests.len(),
            pending_requests,
            record_count: 0,
        }
    }

    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.pending_requests.contains(&id)
    }

    /// Returns whether this response ends the broadcast.
    pub fn handle_response(&mut self, id: RequestId, is_success: bool) -> bool {
        self.pending_requests.remove(&id);
        self.record_count += usize::from(is_success);
        if self.has_majority() {
            // The other requests are still retransmitted until their timeout.
            self.pending_requests.clear();
        }
        self.pending_requests.is_empty()
    }

    pub fn is_successful(&self) -> bool {
        self.has_majority() || self.record_count >= MIN_RECORD_COUNT
    }

    fn has_majority(&self) -> bool {
        self.record_count > self.member_count / 2
    }
}
