//! Sends control requests and responses, and names groups and nodes in them.

use std::time::Duration;

use zinc_flux_replication::{GroupId, NodeId};

use crate::context::Context;
use crate::message::peer::PeerRequest;
use crate::message::{
    AnyControlRequest, AnyRequest, ControlError, ControlResponse, Destination, RequestError,
    RequestId, Response, ShardId,
};
use crate::request::ReplyTo;

pub(super) const DIRECTORY_LEADER: Destination = Destination::Leader(GroupId::DIRECTORY);

/// The result of a handler. `Ok(None)` means that the handler has arranged a later response.
pub(super) type Outcome = Result<Option<ControlResponse>, ControlError>;

pub(super) fn send_outcome(context: &mut Context, reply_to: ReplyTo, outcome: Outcome) {
    if let Err(error) = &outcome {
        tracing::debug!(%error, origin = %reply_to.node, "refusing a control request");
    }
    if let Some(result) = outcome.transpose() {
        context.send_control_response(reply_to, result.map_err(RequestError::Control));
    }
}

/// Shorter than the first retransmit timeout.
const NOTIFICATION_TIMEOUT: Duration = Duration::from_millis(150);

/// The outcome of a control request.
pub(super) type ControlResult = Result<ControlResponse, RequestError>;

impl Context {
    pub(super) fn send_control_request(
        &mut self,
        destination: Destination,
        request: impl Into<AnyControlRequest>,
        timeout: Duration,
    ) -> RequestId {
        self.send_request(destination, AnyRequest::Control(request.into()), timeout)
    }

    /// Sends `request` once. Retransmitting a view would add load to a peer that is already slow.
    pub(super) fn send_notification(&mut self, node: NodeId, request: PeerRequest) {
        self.send_control_request(Destination::Node(node), request, NOTIFICATION_TIMEOUT);
    }

    pub(super) fn send_control_response(&mut self, reply_to: ReplyTo, result: ControlResult) {
        self.respond(reply_to, result.map(Response::Control));
    }
}

/// Returns a group's name for messages.
pub(super) fn describe_group(group: GroupId) -> String {
    if group == GroupId::DIRECTORY {
        "the directory".to_owned()
    } else if let Some(shard) = ShardId::from_group(group) {
        format!("registry shard {shard}")
    } else {
        format!("region {group}")
    }
}

/// Returns node IDs in the form `[1, 2]`.
pub(super) fn format_nodes<'a>(nodes: impl IntoIterator<Item = &'a NodeId>) -> String {
    format!(
        "{:?}",
        nodes.into_iter().map(|node| node.0).collect::<Vec<_>>()
    )
}
