//! Collects the members' versions, and finalizes an upgrade.
//!
//! Invariant: the directory's leader proposes an activation only at the moment at which every member
//! has answered it that it supports the format. A delayed or repeated request thus asks them again.

use std::time::Duration;

use zinc_flux_replication::NodeId;

use super::Control;
use super::operation::{BroadcastPurpose, BroadcastResult};
use super::protocol::Outcome;
use crate::context::Context;
use crate::message::peer::{PeerRequest, PeerResponse};
use crate::message::{ControlError, ControlResponse, RequestError, UpgradeStatus};
use crate::request::ReplyTo;

const VERSION_TIMEOUT: Duration = Duration::from_millis(1500);
/// Older answers have waited for a paused leader, and their nodes may have been rolled back since.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(2);

impl Control {
    /// A node that is shutting down may return with another release.
    pub(super) fn report_version(&self, context: &Context) -> Outcome {
        if self.is_stopping {
            return Err(ControlError::Unavailable(
                "the node is shutting down".into(),
            ));
        }
        Ok(Some(
            PeerResponse::Version(context.get_node_version()).into(),
        ))
    }

    pub(super) fn begin_upgrade_status(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
    ) -> Outcome {
        let nodes = self.list_broadcast_nodes(context);
        self.request_versions(context, &nodes, BroadcastPurpose::ReportVersions(reply_to));
        Ok(None)
    }

    pub(super) fn begin_finalization(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
    ) -> Outcome {
        let view = self.directory.get_view();
        let nodes = Vec::from_iter(view.iter_members().map(|(node, _)| node));
        if !self.directory.is_leader() {
            context.respond(reply_to, Err(RequestError::NotLeader));
        } else if view.world.is_none() {
            view.require_running()?;
        } else {
            let purpose = BroadcastPurpose::FinalizeUpgrade(reply_to, context.now.monotonic);
            self.request_versions(context, &nodes, purpose);
        }
        Ok(None)
    }

    fn request_versions(
        &mut self,
        context: &mut Context,
        nodes: &[NodeId],
        purpose: BroadcastPurpose,
    ) {
        let request = PeerRequest::GetVersion;
        (self.operations).start_broadcast(context, nodes, &request, VERSION_TIMEOUT, purpose);
    }

    pub(super) fn finish_finalization(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        start_time: Duration,
        broadcast: BroadcastResult,
    ) -> Outcome {
        if context.now.monotonic > start_time + MAX_ANSWER_AGE {
            let message = format!("the nodes' answers are older than {MAX_ANSWER_AGE:?}");
            return Err(ControlError::Unavailable(message));
        }
        let status = collect_versions(context, broadcast);
        self.directory.finalize_upgrade(context, reply_to, &status);
        Ok(None)
    }
}

pub(super) fn finish_upgrade_status(context: &Context, broadcast: BroadcastResult) -> Outcome {
    Ok(Some(ControlResponse::Upgrade(collect_versions(
        context, broadcast,
    ))))
}

fn collect_versions(context: &Context, broadcast: BroadcastResult) -> UpgradeStatus {
    let answers = (broadcast.responses.into_iter()).map(|(node, response)| match response {
        PeerResponse::Version(version) => (node, Some(version)),
        _ => (node, None),
    });
    let silent_nodes = broadcast.silent_nodes.into_iter().map(|node| (node, None));
    let mut nodes = Vec::from_iter(answers.chain(silent_nodes));
    nodes.sort_unstable_by_key(|&(node, _)| node);
    UpgradeStatus {
        // The packets with the answers have raised it to that of each node.
        active_format_version: context.get_format_version(),
        nodes,
    }
}
