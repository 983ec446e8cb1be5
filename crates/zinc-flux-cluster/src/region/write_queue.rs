//! The writes that wait for an open tick to end, for earlier records to commit, or for a slice.
//!
//! Invariant: callers take turns. A round holds up to half a slice of each caller's commands, in order
//! of arrival, so a caller without a backlog waits for one round at most.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;

use super::overload_meter::OverloadMeter;
use super::writer_context::{WriterContext, WriterResources};
use crate::admission::Ticket;
use crate::message::AnyRegionRequest::{Peer, Public};
use crate::message::{
    AnyRegionRequest, MAX_BATCH_COMMAND_COUNT, RegionPeerRequest, RegionRequest, RequestError,
};
use crate::request::ReplyTo;

struct QueuedWrite {
    reply_to: ReplyTo,
    request: AnyRegionRequest,
    /// For commands, their share of the node's queues and their time of arrival.
    admission: Option<(Ticket, Duration)>,
}

pub(crate) struct WriteQueue {
    region: RegionId,
    /// By round and sequence number.
    writes: BTreeMap<(u64, u64), QueuedWrite>,
    round: u64,
    sequence: u64,
    /// For each caller whose commands reach into the current round or beyond, where they end. Round
    /// `n` starts at `n` times the cost of a round.
    caller_positions: FxHashMap<Arc<str>, u64>,
    /// The requests that would log a marker which must wait. Later requests pass them.
    postponed_writes: VecDeque<QueuedWrite>,
    pub overload_meter: OverloadMeter,
}

fn get_round_cost(context: &impl WriterContext) -> u64 {
    (context.get_config().admission.slice_cost as u64).div_ceil(2)
}

fn check_count(name: &str, count: usize) -> Result<(), RequestError> {
    if count > MAX_BATCH_COMMAND_COUNT {
        return Err(RequestError::Invalid(format!(
            "{name} count {count} exceeds the limit of {MAX_BATCH_COMMAND_COUNT}"
        )));
    }
    Ok(())
}

fn may_log_marker(request: &AnyRegionRequest) -> bool {
    use RegionPeerRequest::{Deliver, ExecuteStep, TakeCut};
    matches!(request, Peer(TakeCut(..) | Deliver(_) | ExecuteStep(_)))
}

impl WriteQueue {
    pub fn new(region: RegionId) -> Self {
        Self {
            region,
            writes: BTreeMap::new(),
            round: 0,
            sequence: 0,
            caller_positions: FxHashMap::default(),
            postponed_writes: VecDeque::new(),
            overload_meter: OverloadMeter::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.postponed_writes.is_empty()
    }

    /// Fails with `NotAdmitted` or `Overloaded` if the request's caller has no credit.
    pub fn push(
        &mut self,
        context: &mut impl WriterContext,
        reply_to: ReplyTo,
        request: AnyRegionRequest,
    ) -> Result<(), RequestError> {
        if let Public(RegionRequest::ClaimAccounts(ids)) = &request {
            check_count("account", ids.len())?;
        }
        let (now, commands) = (context.get_time(), request.get_commands());
        check_count("command", commands.len())?;
        let (mut round, mut admission) = (self.round, None);
        if !commands.is_empty() {
            let cost = request.estimate_cost();
            context.get_resources().queue_credits.commit_allowance = context.get_commit_allowance();
            let ticket = (context.get_resources().queue_credits).admit_request(
                now,
                self.region,
                commands.get_caller(),
                cost,
            )?;
            let position = self
                .caller_positions
                .entry(ticket.caller.clone())
                .or_default();
            let round_cost = get_round_cost(context);
            round = round.max(*position / round_cost);
            *position = (*position).max(round * round_cost) + cost as u64;
            admission = Some((ticket, now));
        }
        self.sequence += 1;
        let write = QueuedWrite {
            reply_to,
            request,
            admission,
        };
        self.writes.insert((round, self.sequence), write);
        Ok(())
    }

    /// Removes the next write, and charges the current slice for the checks that precede its execution.
    pub fn pop(
        &mut self,
        context: &mut impl WriterContext,
        admits_markers: bool,
    ) -> Option<(ReplyTo, AnyRegionRequest)> {
        let write = loop {
            if let Some(write) = self.postponed_writes.pop_front_if(|_| admits_markers) {
                break write;
            }
            let write = self.pop_in_turn(get_round_cost(context))?;
            if admits_markers || !may_log_marker(&write.request) {
                break write;
            }
            self.postponed_writes.push_back(write);
        };
        if let Some((ticket, arrival_time)) = write.admission {
            let (now, command_count) = (context.get_time(), write.request.get_commands().len());
            let delay = now - arrival_time;
            (context.get_resources().metrics.queueing_delays)
                .record_samples(delay, command_count as u32);
            (self.overload_meter).record_request(now, &ticket, command_count, delay);
            context.get_resources().slices.charge_cost(ticket.cost / 4);
            (context.get_resources().queue_credits).release_ticket(now, ticket, true);
        }
        Some((write.reply_to, write.request))
    }

    fn pop_in_turn(&mut self, round_cost: u64) -> Option<QueuedWrite> {
        let ((round, _), write) = self.writes.pop_first()?;
        if self.writes.is_empty() {
            self.caller_positions.clear();
        } else if round > self.round {
            (self.caller_positions).retain(|_, position| *position > round * round_cost);
        }
        self.round = round;
        Some(write)
    }

    /// Removes every write, and returns their origins.
    pub fn take_origins(&mut self, resources: WriterResources) -> Vec<ReplyTo> {
        let writes = std::mem::take(&mut self.writes).into_values();
        let origins = writes.chain(self.postponed_writes.drain(..)).map(|write| {
            if let Some((ticket, _)) = write.admission {
                (resources.queue_credits).release_ticket(resources.now, ticket, false);
            }
            write.reply_to
        });
        origins.collect()
    }
}
