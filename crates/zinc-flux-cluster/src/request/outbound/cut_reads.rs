//! Reads the snapshot of a cut from a present or a former replica if the leader lacks it.
//!
//! Only the node that led at the marker always retains the snapshot, and in a large world some region
//! moves during every download. Each node that lacks it names the former replicas that it knows of.
//! Invariant: a node that has refused is not asked again, and the last refusal is final.

use std::collections::VecDeque;
use std::time::Duration;

use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;

use super::PendingRequest;
use crate::context::Context;
use crate::message::{
    AnyRequest, Destination, RequestError, RequestId, RequestResult, get_group_id,
};
use crate::request::{ReplyTo, RequestMessage};

/// A search asks at most this many nodes.
const MAX_CANDIDATE_COUNT: usize = 32;
/// Until a read is this old, a silent node is asked again after the others, because it may only be busy.
const MAX_SILENCE_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct CutSearch {
    /// Every node that has been a candidate.
    known_nodes: Vec<NodeId>,
    untried_nodes: VecDeque<NodeId>,
}

impl CutSearch {
    fn add_candidates(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes {
            if !self.known_nodes.contains(&node) && self.known_nodes.len() < MAX_CANDIDATE_COUNT {
                self.known_nodes.push(node);
                self.untried_nodes.push_back(node);
            }
        }
    }
}

impl PendingRequest {
    /// Returns whether the leader has lacked the cut that the request reads.
    pub(super) fn is_searching_cut(&self) -> bool {
        self.cut_search.is_some() && self.get_group().is_none()
    }

    /// Returns the region and the epoch of the snapshot that the request reads.
    fn get_cut(&self) -> Option<(RegionId, u64)> {
        let AnyRequest::Region(region, request) = &self.request else {
            return None;
        };
        Some((*region, request.get_snapshot_range()?.0))
    }
}

impl Context {
    /// Names the former replicas of `region` to the origin, which may have started after they left.
    pub(crate) fn send_former_nodes(&mut self, reply_to: ReplyTo, region: RegionId) {
        let nodes = self.routes.former_nodes.get_nodes(region).to_vec();
        if reply_to.node != self.config.node_id && !nodes.is_empty() {
            let id = reply_to.id;
            self.send_request_message(reply_to.node, &RequestMessage::FormerNodes { id, nodes });
        }
    }

    /// Lets the request `id` try the region's replicas, its former ones, and then `nodes`.
    pub(in crate::request) fn add_cut_candidates(&mut self, id: RequestId, nodes: &[NodeId]) {
        if let Some(pending) = self.outbound_requests.pending.get_mut(&id)
            && let Some((region, _)) = pending.get_cut()
        {
            let search = pending.cut_search.get_or_insert_default();
            search.add_candidates(
                (self.routes.get_view()).iter_candidate_nodes(get_group_id(region)),
            );
            let former_nodes = self.routes.former_nodes.get_nodes(region);
            search.add_candidates(former_nodes.iter().chain(nodes).copied());
        }
    }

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
            Err(RequestError::NotLeader) => pending.is_searching_cut(),
            _ => false,
        };
        is_missing && (pending.target != Some(from) || self.read_cut_from_next_node(id, false))
    }

    /// Continues the search of the request `id`, whose target does not answer.
    pub(super) fn skip_silent_cut_candidate(&mut self, id: RequestId) {
        let age = self.now.monotonic - self.outbound_requests.pending[&id].start_time;
        self.read_cut_from_next_node(id, age < MAX_SILENCE_DURATION);
    }

    /// Sends the request `id` to the next candidate, or fails it. Returns false if it reads no snapshot.
    fn read_cut_from_next_node(&mut self, id: RequestId, retries_target: bool) -> bool {
        self.add_cut_candidates(id, &[]);
        let requests = &mut self.outbound_requests;
        let pending = (requests.pending.get_mut(&id)).expect("the request is pending");
        let (Some((region, epoch)), Some(search)) = (pending.get_cut(), &mut pending.cut_search)
        else {
            return false;
        };
        (search.untried_nodes).retain(|&node| Some(node) != pending.target);
        (search.untried_nodes).extend(pending.target.filter(|_| retries_target));
        if let Some(node) = search.untried_nodes.pop_front() {
            requests.by_group.remove(&(get_group_id(region), id));
            pending.destination = Destination::Node(node);
            self.transmit_request(id);
        } else {
            let error = RequestError::CutEvicted { region, epoch };
            requests.complete_request(self.now.monotonic, id, Err(error));
        }
        true
    }
}
