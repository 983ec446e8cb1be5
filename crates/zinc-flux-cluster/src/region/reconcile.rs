//! Resumes a halted border, coordinated by the node that received the operator's request.
//!
//! Invariant: each step starts after the previous one has committed, and the receiver stays halted
//! until the last. An interrupted reconciliation can therefore be repeated from the start.
//! Each write requires the generation and the count of lossy recoveries that the coordinator read before
//! the halt, so the delayed steps of a paused or partitioned coordinator fail once either has changed.
//! The border's revision consists of both generations and both regions' counts of lossy recoveries,
//! so a request for an earlier one writes nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::{
    LinkExchange, LinkId, QuantityId, Reconciliation, RegionId, RegionLeader, RegionState,
};
use zinc_flux_replication::LogId;

use super::commit_queue::DeferredResponse;
use crate::context::Context;
use crate::message::{
    AnyRequest, ControlError, Destination, LinkDiscrepancy, LinkVersion, ReconcileReply,
    ReconcileStep, ReconciliationReport, RegionPeerRequest, RegionResponse, RequestError,
    RequestId, RequestResult, Response, get_group_id,
};
use crate::request::{ReplyTo, Requester};

const STEP_TIMEOUT: Duration = Duration::from_secs(5);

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

fn build_generation_error(region: RegionId, peer: RegionId) -> RequestError {
    RequestError::Control(ControlError::Unavailable(format!(
        "another reconciliation or a recovery changed the link of region {region} to region {peer}; retry"
    )))
}

impl ReconcileStep {
    pub(super) fn evaluate_read(
        self,
        exchange: &LinkExchange,
        state: &RegionState,
        term: u64,
        peer: RegionId,
    ) -> Result<ReconcileReply, RequestError> {
        let link = find_link(state, peer)?;
        if let Self::ReadGeneration = self {
            return Ok(ReconcileReply::Generation(
                state.get_link_generation(link),
                LogId::count_lossy_recoveries(term),
            ));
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

    pub(super) fn execute_write(
        self,
        leader: &mut RegionLeader,
        state: &RegionState,
        peer: RegionId,
        expected_version: LinkVersion,
    ) -> Result<DeferredResponse, RequestError> {
        let link = find_link(state, peer)?;
        let generation = (leader.get_link_generation(link)).map_err(RequestError::from_invalid)?;
        let recovery_count = leader.get_recovery_count();
        if expected_version
            != (LinkVersion {
                generation,
                recovery_count,
            })
        {
            return Err(build_generation_error(state.get_id(), peer));
        }
        let defer_reply =
            |reply| DeferredResponse::Ready(RegionResponse::ReconcileReply(Box::new(reply)));
        let defer_read =
            |step| DeferredResponse::Read(RegionPeerRequest::InspectBorder(peer, step).into());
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
    /// The only revision at which the task may begin.
    expected_revision: Option<LogId>,
    /// By side, the generation of `expected_revision` plus the writes of this task.
    expected_generations: [Option<u32>; 2],
    /// By side, the latest reported number of lossy recoveries.
    recovery_counts: [u64; 2],
    report: ReconciliationReport,
}

impl ReconcileTask {
    /// Returns the border's revision if `generation`, which `side` has just reported, completes one
    /// that is not `expected_revision`. Fails after another task's write or a recovery since that revision.
    fn check_generation(
        &mut self,
        side: usize,
        generation: u32,
        recovery_count: u64,
    ) -> Result<Option<LogId>, RequestError> {
        let previous_count = std::mem::replace(&mut self.recovery_counts[side], recovery_count);
        let Some(expected_revision) = self.expected_revision else {
            return Ok(None);
        };
        if *self.expected_generations[side].get_or_insert(generation) != generation
            || (self.inspected_count > 0 && recovery_count != previous_count)
        {
            return Err(build_generation_error(
                self.regions[side],
                self.regions[1 - side],
            ));
        }
        let ([Some(first), Some(second)], 0) = (self.expected_generations, self.inspected_count)
        else {
            return Ok(None);
        };
        // No border has the default revision.
        let revision = LogId {
            term: (self.recovery_counts[0] << u32::BITS) + u64::from(first) + 1,
            index: (self.recovery_counts[1] << u32::BITS) + u64::from(second),
        };
        Ok((revision != expected_revision).then_some(revision))
    }

    /// Takes the `reply` of `side`, and returns the next step and its side, if there is one.
    fn advance(&mut self, side: usize, reply: ReconcileReply) -> Option<(usize, ReconcileStep)> {
        let other_side = 1 - side;
        match reply {
            ReconcileReply::Generation(..) if self.inspected_count == 0 => {
                let step = match side {
                    0 => ReconcileStep::ReadGeneration,
                    _ => ReconcileStep::Inspect,
                };
                return Some((other_side, step));
            }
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
            ReconcileReply::Generation(generation, _) => {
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

    fn build_request(&mut self, side: usize, step: ReconcileStep) -> RegionPeerRequest {
        let peer = self.regions[1 - side];
        // Once the generation of `side` is known, every step is a write, which increments it.
        let Some(generation) = self.generations[side] else {
            return RegionPeerRequest::InspectBorder(peer, step);
        };
        self.generations[side] = Some(generation.wrapping_add(1));
        self.expected_generations[side] = self.generations[side];
        let recovery_count = self.recovery_counts[side];
        RegionPeerRequest::ReconcileBorder(
            peer,
            step,
            LinkVersion {
                generation,
                recovery_count,
            },
        )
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
        expected_revision: Option<LogId>,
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
            expected_revision,
            expected_generations: [None; 2],
            recovery_counts: [0; 2],
            report: ReconciliationReport::default(),
        };
        let step = match expected_revision {
            Some(_) => ReconcileStep::ReadGeneration,
            None => ReconcileStep::Inspect,
        };
        self.send_step(context, task, 0, step);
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
        if let ReconcileReply::Generation(generation, recovery_count) = *reply
            && let Some(result) = task
                .check_generation(side, generation, recovery_count)
                .transpose()
        {
            let result =
                result.map(|revision| Response::Region(RegionResponse::Revision(revision)));
            return context.respond(task.reply_to, result);
        }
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
        let id = context.send_request_as(
            Requester::Reconciler,
            Destination::Leader(get_group_id(region)),
            AnyRequest::Region(region, request.into()),
            STEP_TIMEOUT,
        );
        self.tasks.insert(id, (side, task));
    }
}

#[cfg(test)]
mod tests {
    use zinc_flux_ledger::world::{CellLayout, GridLayout, Topology, WorldDefinition};
    use zinc_flux_ledger::{
        HistoryContext, LedgerConfig, QuantityDefinition, RegionContents, TickRate,
    };

    use super::*;

    fn create_region() -> RegionState {
        let grid = GridLayout {
            topology: Topology::Grid,
            column_count: 2,
            row_count: 1,
            cells: CellLayout::Rectangle {
                width: 2,
                height: 2,
            },
        };
        let (quantities, tick_rate) = (
            vec![QuantityDefinition::new("ore")],
            TickRate::from_hz(60.0),
        );
        let world =
            WorldDefinition::generate("pair", quantities, &grid, tick_rate.unwrap()).unwrap();
        let definition = &world.get_region_definition(RegionId(0)).unwrap();
        RegionState::new(definition, RegionContents::default()).unwrap()
    }

    #[test]
    fn lossy_recovery_refuses_the_steps_of_a_running_reconciliation() {
        let state = create_region();
        let mut leader = RegionLeader::new(&state, LedgerConfig::default());
        leader.continue_history(HistoryContext {
            recovery_count: 1,
            is_unreplicated: false,
            unix_time: Duration::ZERO,
            random_bits: 0,
        });
        let results = [0, 1].map(|recovery_count| {
            let version = LinkVersion {
                generation: 0,
                recovery_count,
            };
            (ReconcileStep::HaltInbound.execute_write(&mut leader, &state, RegionId(1), version))
                .is_ok()
        });
        assert_eq!(results, [false, true]);
    }

    #[test]
    fn repeated_halt_refuses_the_last_step_of_an_earlier_attempt() {
        let mut state = create_region();
        let mut leader = RegionLeader::new(&state, LedgerConfig::default());
        // Returns whether the step was accepted, and whether the link is halted after it.
        let mut commit_step = |step: ReconcileStep, generation| {
            let version = LinkVersion {
                generation,
                recovery_count: 0,
            };
            let result = step.execute_write(&mut leader, &state, RegionId(1), version);
            if let Some(record) = leader.take_record() {
                state
                    .apply_record(state.get_applied_index() + 1, &record)
                    .unwrap();
            }
            let exchange = LinkExchange::new(&state, LedgerConfig::default(), 1);
            let status = exchange.get_link_status(&state, LinkId(0));
            (result.is_ok(), status.inbound_halt.is_some())
        };
        let resume = || ReconcileStep::ResumeInbound(Box::default());
        assert_eq!(commit_step(ReconcileStep::HaltInbound, 0), (true, true));
        assert_eq!(commit_step(ReconcileStep::HaltInbound, 1), (true, true));
        assert_eq!(commit_step(resume(), 1), (false, true));
        assert_eq!(commit_step(resume(), 2), (true, false));
    }
}
