//! Reads the snapshot of a cut from another replica if the leader lacks it.
//!
//! Only the replica that led at the marker always retains the snapshot, and in a large world some leader
//! changes during every download. Invariant: each replica is asked once, and the last refusal is final.

use zinc_flux_replication::NodeId;

use crate::context::Context;
use crate::message::{
    AnyRequest, Destination, RequestError, RequestId, RequestResult, get_group_id,
};

impl Context {
    /// Handles `result` from `from`, if it shows that this node lacks the cut that the request `id` reads.
    pub(super) fn handle_missing_cut(
        &mut self,
        from: NodeId,
        id: RequestId,
        result: &RequestResult,
    ) -> bool {
        let Some(pending) = self.outbound_requests.pending.get(&id) else {
            return false;
        };
        let is_missing = match result {
            Err(RequestError::CutEvicted { .. }) => true,
            Err(RequestError::NotLeader) => pending.untried_replicas.is_some(),
            _ => false,
        };
        is_missing && (pending.target != Some(from) || self.read_cut_from_next_replica(id))
    }

    /// Sends the request `id` to the next replica, or fails it. Returns false if it reads no snapshot.
    pub(super) fn read_cut_from_next_replica(&mut self, id: RequestId) -> bool {
        let requests = &mut self.outbound_requests;
        let pending = requests
            .pending
            .get_mut(&id)
            .expect("the request is pending");
        let AnyRequest::Region(region, ref request) = pending.request else {
            return false;
        };
        let Some((epoch, _)) = request.get_snapshot_range() else {
            return false;
        };
        let group = get_group_id(region);
        let replicas = pending.untried_replicas.get_or_insert_with(|| {
            let nodes = self.routes.get_view().iter_candidate_nodes(group);
            nodes.filter(|&node| Some(node) != pending.target).collect()
        });
        if let Some(node) = replicas.pop() {
            requests.by_group.remove(&(group, id));
            pending.destination = Destination::Node(node);
            self.transmit_request(id);
        } else {
            let error = RequestError::CutEvicted { region, epoch };
            requests.complete_request(self.now.monotonic, id, Err(error));
        }
        true
    }
}
