//! Requests that a node serves by asking other nodes first.
//!
//! Invariant: every started operation resumes exactly once, because each of its requests ends with
//! a response or a timeout.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;

use super::protocol::ControlResult;
use super::release::{Release, ReleaseStep};
use super::restart_reservation::{PendingCheck, RestartIntent};
use crate::context::Context;
use crate::message::peer::{PeerRequest, PeerResponse, ReplicaProbe, Reservation, ShardPlan};
use crate::message::{
    AnyControlRequest, ControlError, ControlResponse, Destination, RequestError, RequestId,
    WorldInput,
};
use crate::request::ReplyTo;

/// What to do with the result of one request.
pub(super) enum Continuation {
    Respond(ReplyTo),
    PlaceWorld(ReplyTo, WorldInput),
    FinishStatus,
    ProbeHolders(Release),
    RecordBroadcastResponse { broadcast_id: u64, node: NodeId },
}

/// What to do with the responses of several nodes.
pub(super) enum BroadcastPurpose {
    CreateDirectory(ReplyTo, WorldInput),
    CreateRegion(
        ReplyTo,
        RegionId,
        Box<zinc_flux_replication::LoadedSnapshot>,
    ),
    CreateShard(ShardPlan),
    BuildStatus,
    CheckReadiness(Vec<(ReplyTo, Duration)>),
    CheckRestart(RestartIntent),
    CheckDisks(PendingCheck),
    ReserveRestart(PendingCheck, Option<Reservation>),
    ReportVersions(ReplyTo),
    /// Holds the time of the request.
    FinalizeUpgrade(ReplyTo, Duration),
    Release(Release, ReleaseStep),
}

/// The outcome of one request to several nodes.
#[derive(Default)]
pub(super) struct BroadcastResult {
    pub responses: BTreeMap<NodeId, PeerResponse>,
    /// The nodes without a response, those that refused included.
    pub silent_nodes: Vec<NodeId>,
    pub refusal: Option<ControlError>,
}

impl BroadcastResult {
    pub fn iter_probes(&self) -> impl Iterator<Item = (NodeId, &ReplicaProbe)> {
        self.responses
            .iter()
            .filter_map(|(&node, response)| match response {
                PeerResponse::Probe(probe) => Some((node, &**probe)),
                _ => None,
            })
    }
}

struct Broadcast {
    purpose: BroadcastPurpose,
    remaining_count: usize,
    result: BroadcastResult,
}

/// The operations that await responses.
#[derive(Default)]
pub(super) struct Operations {
    continuations: FxHashMap<RequestId, Continuation>,
    broadcasts: FxHashMap<u64, Broadcast>,
    next_broadcast_id: u64,
}

impl Operations {
    pub fn start_request(
        &mut self,
        context: &mut Context,
        destination: Destination,
        request: impl Into<AnyControlRequest>,
        timeout: Duration,
        continuation: Continuation,
    ) {
        let id = context.send_control_request(destination, request, timeout);
        self.continuations.insert(id, continuation);
    }

    /// Sends `request` to each of `nodes`, which must not be empty.
    pub fn start_broadcast(
        &mut self,
        context: &mut Context,
        nodes: &[NodeId],
        request: &PeerRequest,
        timeout: Duration,
        purpose: BroadcastPurpose,
    ) {
        assert!(
            !nodes.is_empty(),
            "a broadcast of no nodes would never finish"
        );
        let broadcast_id = self.next_broadcast_id;
        self.next_broadcast_id += 1;
        self.broadcasts.insert(
            broadcast_id,
            Broadcast {
                purpose,
                remaining_count: nodes.len(),
                result: BroadcastResult::default(),
            },
        );
        for &node in nodes {
            let continuation = Continuation::RecordBroadcastResponse { broadcast_id, node };
            self.start_request(
                context,
                Destination::Node(node),
                request.clone(),
                timeout,
                continuation,
            );
        }
    }

    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.continuations.contains_key(&id)
    }

    pub fn take_continuation(&mut self, id: RequestId) -> Option<Continuation> {
        self.continuations.remove(&id)
    }

    /// Records one node's result, and returns the broadcast if it was the last.
    pub fn record_broadcast_response(
        &mut self,
        broadcast_id: u64,
        node: NodeId,
        result: ControlResult,
    ) -> Option<(BroadcastPurpose, BroadcastResult)> {
        let broadcast = self.broadcasts.get_mut(&broadcast_id)?;
        if let Ok(ControlResponse::Peer(response)) = result {
            broadcast.result.responses.insert(node, response);
        } else {
            broadcast.result.silent_nodes.push(node);
            if let Err(RequestError::Control(error)) = result {
                broadcast.result.refusal = Some(error);
            }
        }
        broadcast.remaining_count -= 1;
        if broadcast.remaining_count > 0 {
            return None;
        }
        self.broadcasts
            .remove(&broadcast_id)
            .map(|broadcast| (broadcast.purpose, broadcast.result))
    }
}
