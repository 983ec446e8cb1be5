//! Confirms the directory's leadership before it answers from its state.
//!
//! Invariant: a deposed leader neither denies nor omits what its successor has acknowledged.

use std::collections::BTreeMap;

use zinc_flux_replication::GroupId;

use crate::context::Context;
use crate::control::protocol::{Outcome, send_outcome};
use crate::message::AnyControlRequest::{self, Peer, Public};
use crate::message::peer::PeerRequest;
use crate::message::{ControlError, ControlRequest, RequestError};
use crate::request::ReplyTo;

/// Which outcomes of a request wait for a quorum.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadKind {
    Linearizable,
    LinearizableRefusal,
    Unconfirmed,
}

impl ReadKind {
    pub fn from_request(request: &AnyControlRequest) -> Self {
        match request {
            Public(
                ControlRequest::GetWorldDefinition
                | ControlRequest::GetOrigin
                | ControlRequest::GetTopology
                | ControlRequest::ListAudits { .. },
            )
            | Peer(
                PeerRequest::ListRegions | PeerRequest::ListHolders(_) | PeerRequest::ReadView(_),
            ) => Self::Linearizable,
            Public(_) => Self::LinearizableRefusal,
            Peer(_) => Self::Unconfirmed,
        }
    }
}

#[derive(Default)]
pub(super) struct UnconfirmedReads {
    /// By ReadIndex token.
    outcomes: BTreeMap<u64, (ReplyTo, Outcome)>,
    last_token: u64,
}

impl UnconfirmedReads {
    /// Sends `outcome`, after a ReadIndex if `kind` requires one.
    pub fn send_outcome(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        kind: ReadKind,
        outcome: Outcome,
    ) {
        let needs_quorum = match outcome {
            Ok(None) | Err(ControlError::Unavailable(_)) => false,
            Ok(Some(_)) => kind == ReadKind::Linearizable,
            Err(_) => kind != ReadKind::Unconfirmed,
        };
        if !needs_quorum {
            return send_outcome(context, reply_to, outcome);
        }
        self.last_token += 1;
        match (context.replication).request_read_index(GroupId::DIRECTORY, self.last_token) {
            Ok(()) => drop(self.outcomes.insert(self.last_token, (reply_to, outcome))),
            Err(_) => context.respond(reply_to, Err(RequestError::NotLeader)),
        }
    }

    pub fn finish_read(&mut self, context: &mut Context, token: u64) {
        if let Some((reply_to, outcome)) = self.outcomes.remove(&token) {
            send_outcome(context, reply_to, outcome);
        }
    }

    /// Makes every caller retry at the next leader.
    pub fn redirect_callers(&mut self, context: &mut Context) {
        for (reply_to, _) in std::mem::take(&mut self.outcomes).into_values() {
            context.respond(reply_to, Err(RequestError::NotLeader));
        }
    }
}
