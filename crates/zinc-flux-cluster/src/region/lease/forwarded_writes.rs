//! The writes that a storage leader has sent to the holder of a lease, until it answers them.
//!
//! Invariant: the host gets one window of writes at a time, so a backlog waits in the storage leader's
//! queue, whose credits and turns control an overload. A host answers only the writes that it was sent,
//! and never chooses what is read from the committed state.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::ForwardedValues;

use crate::message::AnyRegionRequest::{Peer, Public};
use crate::message::host::{WriteId, WriteOutcome};
use crate::message::{
    AnyRegionRequest, RegionPeerRequest, RegionRequest, RegionResponse, RequestError,
};
use crate::region::writer_context::{DeferredResponse, DeferredResponses};
use crate::request::ReplyTo;

/// An older write waits for the registry or for an offer, and no longer counts against the window.
const MAX_WINDOW_AGE: Duration = Duration::from_millis(250);

/// The variant of a response and its number of results, on which the origin of the request relies.
#[derive(PartialEq, Eq)]
enum ResponseShape {
    Commands(usize),
    Claims(usize),
    Other,
}

impl ResponseShape {
    fn from_request(request: &AnyRegionRequest) -> Self {
        match request {
            Peer(
                RegionPeerRequest::ExecuteCommands(commands)
                | RegionPeerRequest::ReplayCommands(_, commands),
            ) => Self::Commands(commands.len()),
            Public(RegionRequest::ClaimAccounts(ids)) => Self::Claims(ids.len()),
            _ => Self::Other,
        }
    }

    fn from_response(response: &RegionResponse) -> Self {
        match response {
            RegionResponse::Commands(results) => Self::Commands(results.len()),
            RegionResponse::Claims(statuses) => Self::Claims(statuses.len()),
            _ => Self::Other,
        }
    }
}

struct ForwardedWrite {
    reply_to: ReplyTo,
    cost: usize,
    send_time: Duration,
    response_shape: ResponseShape,
    /// The request, if its response is read from the committed state.
    read: Option<Box<AnyRegionRequest>>,
}

pub(super) struct ForwardedWrites {
    writes: BTreeMap<WriteId, ForwardedWrite>,
    next_id: WriteId,
    /// The writes from this ID on count against the window.
    window_start: WriteId,
    window_cost: usize,
}

impl ForwardedWrites {
    /// `random_bits` keep a host's late answers from matching the writes of another leader.
    pub fn new(random_bits: u64) -> Self {
        let next_id = WriteId(random_bits >> 1);
        Self {
            writes: BTreeMap::new(),
            next_id,
            window_start: next_id,
            window_cost: 0,
        }
    }

    /// Returns when the window will admit another write, unless it does now.
    pub fn find_window_opening(&mut self, now: Duration, max_cost: usize) -> Option<Duration> {
        for (id, write) in self.writes.range(self.window_start..) {
            if self.window_cost < max_cost {
                break;
            } else if now < write.send_time + MAX_WINDOW_AGE {
                return Some(write.send_time + MAX_WINDOW_AGE);
            }
            self.window_cost -= write.cost;
            self.window_start = WriteId(id.0 + 1);
        }
        None
    }

    /// Prepares `request` for the host, and adds to `values` what its record may contain.
    pub fn add_write(
        &mut self,
        now: Duration,
        reply_to: ReplyTo,
        request: &mut AnyRegionRequest,
        values: &mut ForwardedValues,
    ) -> WriteId {
        use RegionPeerRequest::{
            Deliver, ExecuteStep, ListAccounts, TakeCut, TraceAccount, UpdateRegistry,
        };
        let is_read = matches!(
            request,
            Peer(Deliver(_) | ExecuteStep(_) | TakeCut(..) | TraceAccount(_) | ListAccounts(_))
        );
        let write = ForwardedWrite {
            reply_to,
            cost: request.estimate_cost(),
            send_time: now,
            response_shape: ResponseShape::from_request(request),
            read: is_read.then(|| request.clone().into()),
        };
        match request {
            Peer(Deliver(batch)) => {
                values.add_marker(batch.marker);
                batch.attach_tags();
            }
            Peer(TakeCut(marker, _)) => values.add_marker(*marker),
            Peer(UpdateRegistry(registry, revision)) => values.add_registry(registry, *revision),
            _ => {}
        }
        let id = self.next_id;
        self.next_id.0 += 1;
        self.window_cost += write.cost;
        self.writes.insert(id, write);
        id
    }

    fn remove_write(&mut self, id: WriteId) -> Option<ForwardedWrite> {
        let write = self.writes.remove(&id)?;
        if id >= self.window_start {
            self.window_cost -= write.cost;
        }
        Some(write)
    }

    pub fn remove_origin(&mut self, id: WriteId) -> Option<ReplyTo> {
        Some(self.remove_write(id)?.reply_to)
    }

    /// Removes the writes of `outcomes`. Returns their responses, and the cost of applying them.
    pub fn resolve_writes(
        &mut self,
        outcomes: Vec<(WriteId, WriteOutcome)>,
    ) -> (DeferredResponses, usize) {
        let mut cost = 0;
        let responses = outcomes.into_iter().filter_map(|(id, outcome)| {
            let write = self.remove_write(id)?;
            cost += write.cost;
            let response = match (outcome, write.read) {
                (WriteOutcome::Failed(error), _) => DeferredResponse::Failed(error),
                (_, Some(request)) => DeferredResponse::Read(*request),
                (WriteOutcome::Ready(response), None)
                    if ResponseShape::from_response(&response) == write.response_shape =>
                {
                    DeferredResponse::Ready(response)
                }
                // The origin of a write with a malformed answer retries.
                _ => DeferredResponse::Failed(RequestError::NotLeader),
            };
            Some((write.reply_to, response))
        });
        (responses.collect(), cost / 2)
    }

    pub fn get_oldest_send_time(&self) -> Option<Duration> {
        Some(self.writes.first_key_value()?.1.send_time)
    }

    /// Removes every write, and returns their origins.
    pub fn take_origins(&mut self) -> impl Iterator<Item = ReplyTo> + use<> {
        self.window_cost = 0;
        (std::mem::take(&mut self.writes).into_values()).map(|write| write.reply_to)
    }
}
