//! Linearizable reads of the directory's view, which precede every answer that a region or a
//! quantity does not exist.
//!
//! Invariant: a caller is answered by a read that began after its request arrived.

use std::time::Duration;

use super::agent::Agent;
use super::protocol::{ControlResult, DIRECTORY_LEADER};
use crate::context::Context;
use crate::message::peer::{PeerRequest, PeerResponse};
use crate::message::{ControlError, ControlResponse, RequestError, RequestId};
use crate::request::ReplyTo;

/// Bounds the load that requests for unknown regions put on the directory.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(20);
/// It covers an election, and is below the timeout of `RefreshView`.
const READ_TIMEOUT: Duration = Duration::from_secs(4);
/// Further callers get `Overloaded`.
const MAX_QUEUED_CALLER_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct ViewRefresher {
    queued_callers: Vec<ReplyTo>,
    pending_read: Option<(RequestId, Vec<ReplyTo>)>,
    next_read_time: Duration,
}

impl ViewRefresher {
    pub fn enqueue_caller(&mut self, context: &mut Context, reply_to: ReplyTo) {
        if self.queued_callers.len() == MAX_QUEUED_CALLER_COUNT {
            return context.respond(reply_to, Err(RequestError::Overloaded));
        }
        self.queued_callers.push(reply_to);
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        (self.pending_read.is_none() && !self.queued_callers.is_empty())
            .then_some(self.next_read_time)
    }

    pub fn send_due_read(&mut self, context: &mut Context, agent: &Agent) {
        let now = context.now.monotonic;
        if self.get_next_timeout().is_some_and(|time| time <= now) {
            let request = PeerRequest::ReadView(agent.get_view().version);
            let id = context.send_control_request(DIRECTORY_LEADER, request, READ_TIMEOUT);
            self.pending_read = Some((id, std::mem::take(&mut self.queued_callers)));
            self.next_read_time = now + MIN_READ_INTERVAL;
        }
    }

    pub fn is_awaiting(&self, id: RequestId) -> bool {
        matches!(self.pending_read, Some((pending_id, _)) if pending_id == id)
    }

    pub fn finish_read(&mut self, context: &mut Context, agent: &mut Agent, result: ControlResult) {
        let result = match result {
            Ok(ControlResponse::Peer(PeerResponse::View(version, update))) => {
                agent.apply_update(context, &update);
                Some(agent.get_view().clone()).filter(|view| view.version >= version)
            }
            _ => None,
        };
        let result = result.map(ControlResponse::View).ok_or_else(|| {
            let message = "the request names a region or a quantity that this node does not know, and the directory is unreachable";
            RequestError::from(ControlError::Unavailable(message.to_owned()))
        });
        for reply_to in self.pending_read.take().into_iter().flat_map(|read| read.1) {
            context.send_control_response(reply_to, result.clone());
        }
    }
}
