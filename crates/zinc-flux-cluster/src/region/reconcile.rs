//! Resumes a halted border, coordinated by the node that received the operator's request.
//!
//! Invariant: each step starts after the previous one has committed, and the receiver stays halted
//! until the last. An interrupted reconciliation can therefore be repeated from the start.
//! Each write requires the generation that the coordinator read before the halt, so the delayed
//! steps of a paused or partitioned coordinator fail once another attempt has begun.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{
    LinkExchange, LinkId, QuantityId, ReceiverState, Reconciliation, RegionId, RegionLeader,
    RegionState,
};

use super::leadership::DeferredResponse;
use super::{RegionRequest, RegionResponse, get_group_id};
use crate::context::Context;
use crate::control::ControlError;
use crate::request::{Destination, ReplyTo, Requester};
use crate::{Request, RequestError, RequestId, RequestResult, Response};

/// What the reconciliation of one border changed or would change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReconciliationReport {
    /// Whether either region had halted the border. If not, there is nothing to reconcile.
    pub was_halted: bool,
    /// Whether the border was resumed; false for a dry run.
    pub is_applied: bool,
    /// The differences that are logged as sources or sinks.
    pub discrepancies: Vec<LinkDiscrepancy>,
}

/// Units of one quantity that a fault duplicated or lost on one link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkDiscrepancy {
    /// The link's sender.
    pub from: RegionId,
    /// The link's receiver.
    pub to: RegionId,
    /// The affected quantity.
    pub quantity: QuantityId,
    /// Units that the receiver applied and the sender no longer records as sent.
    pub source_total: u128,
    /// Units that the receiver acknowledged and no longer holds.
    pub sink_total: u128,
}

/// What the coordinator asks of one end of the border.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReconcileStep {
    /// Returns `Border`.
    Inspect,
    /// Halts the receiving end, so that its counters stop changing. Returns `Border`.
    HaltInbound,
    /// Compares the sending end with the receiver's counters. Returns `Plan`.
    PlanOutbound(Box<ReceiverState>),
    /// Like `PlanOutbound`, and logs the result.
    ResumeOutbound(Box<ReceiverState>),
    /// Resumes the receiving end. Returns `Resumed`.
    ResumeInbound(Box<Reconciliation>),
    /// Returns `Generation`.
    ReadGeneration,
}

/// The result of a [`ReconcileStep`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum ReconcileReply {
    /// The receiving end's `applied` counters, and which of this region's ends are halted.
    Border {
        applied: ReceiverState,
        is_inbound_halted: bool,
        is_outbound_halted: bool,
    },
    /// The discrepancies of the sending end.
    Plan(Reconciliation),
    /// The receiving end runs again.
    Resumed,
    /// The link's generation in this region.
    Generation(u32),
}

fn find_link(state: &RegionState, peer: RegionId) -> Result<LinkId, RequestError> {
    let describe = || {
        format!(
            "region {peer} is not a neighbor of region {}",
            state.get_id()
        )
    };
    state
        .find_link(peer)
        .ok_or_else(|| RequestError::Invalid(describe()))
}

impl ReconcileStep {
    pub(super) fn evaluate_read(
        self,
        exchange: &LinkExchange,
        state: &RegionState,
        peer: RegionId,
    ) -> Result<ReconcileReply, RequestError> {
        let link = find_link(state, peer)?;
        if let Self::ReadGeneration = self {
            return Ok(ReconcileReply::Generation(state.get_link_generation(link)));
        }
        if let Self::PlanOutbound(applied) = self {
            let plan = state.plan_reconciliation(link, &applied);
            return plan
                .map(ReconcileReply::Plan)
                .map_err(RequestError::from_invalid);
        }
        let status = exchange.get_link_status(state, link);
        Ok(ReconcileReply::Border {
            applied: state.get_receiver_state(link),
            is_inbound_halted: status.inbound_halt.is_some(),
            is_outbound_halted: status.outbound_halt.is_some(),
        })
    }

    /// A coordinator of version 0.1 sends no `expected_generation`.
    pub(super) fn execute_write(
        self,
        leader: &mut RegionLeader,
        state: &RegionState,
        peer: RegionId,
        expected_generation: Option<u32>,
    ) -> Result<DeferredResponse, RequestError> {
        let link = find_link(state, peer)?;
        let generation = (leader.get_link_generation(link)).map_err(RequestError::from_invalid)?;
        if expected_generation.is_some_and(|expected| expected != generation) {
            return Err(RequestError::Control(ControlError::Unavailable(format!(
                "another reconciliation changed the link of region {} to region {peer}; retry",
                state.get_id()
            ))));
        }
        let defer_reply =
            |reply| DeferredResponse::Ready(RegionResponse::ReconcileReply(Box::new(reply)));
        let defer_read = |step| DeferredResponse::Read(RegionRequest::Reconcile(peer, step));
        let response = match self {
            Self::HaltInbound => leader
                .begin_reconciliation(link)
                .map(|()| defer_read(Self::Inspect)),
            Self::ResumeOutbound(applied) => leader
                .reconcile_outbound(link, &applied)
                .map(|plan| defer_reply(ReconcileReply::Plan(plan))),
            Self::ResumeInbound(plan) => leader
                .reconcile_inbound(link, &plan)
                .map(|()| defer_reply(ReconcileReply::Resumed)),
            Self::Inspect | Self::PlanOutbound(_) | Self::ReadGeneration => Ok(defer_read(self)),
        };
        response.map_err(RequestError::from_invalid)
    }
}

/// One reconciliation in progress. A side, 0 or 1, is an index into `regions`.
struct ReconcileTask {
    reply_to: ReplyTo,
    regions: [RegionId; 2],
    is_dry_run: bool,
    inspected_count: usize,
    /// By sending side, whether that link is halted and not yet reconciled.
    is_link_pending: [bool; 2],
    /// By side, the generation that the next write requires. Both are read again for each link.
    generations: [Option<u32>; 2],
    report: ReconciliationReport,
}

impl ReconcileTask {
    /// Takes the `reply` of `side`, and returns the next step and its side, if there is one.
    fn advance(&mut self, side: usize, reply: ReconcileReply) -> Option<(usize, ReconcileStep)> {
        let other_side = 1 - side;
        match reply {
            ReconcileReply::Border {
                is_inbound_halted,
                is_outbound_halted,
                ..
            } if self.inspected_count < 2 => {
                self.is_link_pending[side] |= is_outbound_halted;
                self.is_link_pending[other_side] |= is_inbound_halted;
                self.report.was_halted |= is_inbound_halted || is_outbound_halted;
                self.inspected_count += 1;
                if self.inspected_count == 1 {
                    return Some((other_side, ReconcileStep::Inspect));
                }
            }
            ReconcileReply::Border { applied, .. } if self.is_dry_run => {
                return Some((other_side, ReconcileStep::PlanOutbound(applied.into())));
            }
            ReconcileReply::Border { applied, .. } => {
                return Some((other_side, ReconcileStep::ResumeOutbound(applied.into())));
            }
            ReconcileReply::Plan(plan) => {
                self.record_discrepancies(self.regions[side], self.regions[other_side], &plan);
                if !self.is_dry_run {
                    return Some((other_side, ReconcileStep::ResumeInbound(plan.into())));
                }
            }
            ReconcileReply::Resumed => self.report.is_applied = true,
            ReconcileReply::Generation(generation) => {
                self.generations[side] = Some(generation);
                // The receiver is read first, so the second reply leads back to it.
                let step = match self.generations[other_side] {
                    None => ReconcileStep::ReadGeneration,
                    Some(_) => ReconcileStep::HaltInbound,
                };
                return Some((other_side, step));
            }
        }
        self.generations = [None; 2];
        let sending_side = self.is_link_pending.iter_mut().position(std::mem::take)?;
        let step = if self.is_dry_run {
            ReconcileStep::Inspect
        } else {
            ReconcileStep::ReadGeneration
        };
        Some((1 - sending_side, step))
    }

    fn build_request(&mut self, side: usize, step: ReconcileStep) -> RegionRequest {
        let peer = self.regions[1 - side];
        // Once the generation of `side` is known, every step is a write, which increments it.
        let Some(generation) = self.generations[side] else {
            return RegionRequest::Reconcile(peer, step);
        };
        self.generations[side] = Some(generation.wrapping_add(1));
        RegionRequest::ReconcileInGeneration(peer, step, generation)
    }

    fn record_discrepancies(&mut self, from: RegionId, to: RegionId, plan: &Reconciliation) {
        let totals = plan.source_totals.iter().zip(&plan.sink_totals);
        for (quantity, (&source_total, &sink_total)) in (0..).map(QuantityId).zip(totals) {
            if source_total != 0 || sink_total != 0 {
                self.report.discrepancies.push(LinkDiscrepancy {
                    from,
                    to,
                    quantity,
                    source_total,
                    sink_total,
                });
            }
        }
    }
}

/// The reconciliations that this node coordinates, by the ID of their outstanding step.
#[derive(Default)]
pub(crate) struct Reconciler {
    tasks: BTreeMap<RequestId, (usize, ReconcileTask)>,
}

impl Reconciler {
    pub(crate) fn begin_reconciliation(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        regions: [RegionId; 2],
        is_dry_run: bool,
    ) {
        let is_same_border =
            |task: &ReconcileTask| regions.iter().all(|region| task.regions.contains(region));
        if self.tasks.values().any(|(_, task)| is_same_border(task)) {
            return context.respond(reply_to, Err(RequestError::Overloaded));
        }
        let task = ReconcileTask {
            reply_to,
            regions,
            is_dry_run,
            inspected_count: 0,
            is_link_pending: [false; 2],
            generations: [None; 2],
            report: ReconciliationReport::default(),
        };
        self.send_step(context, task, 0, ReconcileStep::Inspect);
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        id: RequestId,
        result: RequestResult,
    ) {
        let Some((side, mut task)) = self.tasks.remove(&id) else {
            return;
        };
        let Ok(Response::Region(RegionResponse::ReconcileReply(reply))) = result else {
            return context.respond(task.reply_to, result);
        };
        match task.advance(side, *reply) {
            Some((side, step)) => self.send_step(context, task, side, step),
            None => context.respond(
                task.reply_to,
                Ok(Response::Region(RegionResponse::Reconciliation(
                    task.report,
                ))),
            ),
        }
    }

    fn send_step(
        &mut self,
        context: &mut Context,
        mut task: ReconcileTask,
        side: usize,
        step: ReconcileStep,
    ) {
        let (region, request) = (task.regions[side], task.build_request(side, step));
        let (destination, timeout) = (
            Destination::Leader(get_group_id(region)),
            request.get_timeout(),
        );
        let id = context.send_request_as(
            Requester::Reconciler,
            destination,
            Request::Region(region, request),
            timeout,
        );
        self.tasks.insert(id, (side, task));
    }
}
