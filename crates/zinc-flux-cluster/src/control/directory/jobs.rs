//! The leader's tasks that visit every region: a placement round, the status and the end of an audit.
//!
//! In a large world, a job takes the directory's state and its leader, and runs them without the node's
//! lock. Invariant: the directory's inputs wait meanwhile, and are then handled in order, as if this
//! replica had been slow. Nothing is proposed for a term that has ended.

use std::sync::Arc;

use zinc_flux_replication::{GroupEvent, NodeId, encode_value};

use super::Directory;
use super::leader::{DirectoryLeader, is_large_world, propose_command};
use super::state::{DirectoryCommand, DirectoryState};
use crate::config::Now;
use crate::context::Context;
use crate::error::FatalError;
use crate::message::peer::PeerResponse;
use crate::message::{
    AnyControlRequest, AuditRecord, ClusterView, ControlResponse, RequestId, RequestResult,
};
use crate::request::ReplyTo;

pub(super) enum DeferredInput {
    Event(GroupEvent),
    Request(ReplyTo, Box<AnyControlRequest>),
    Response(RequestId, Box<RequestResult>),
}

pub(super) struct JobState {
    /// The job, until the driver takes it.
    queued_job: Option<Box<DirectoryJob>>,
    pub inputs: Vec<DeferredInput>,
}

/// What the tasks leave to do under the lock.
#[derive(Default)]
struct TaskResults {
    commands: Vec<DirectoryCommand>,
    audit_record: Option<AuditRecord>,
    responses: Vec<(ReplyTo, ControlResponse)>,
}

pub(crate) struct DirectoryJob {
    state: DirectoryState,
    leader: Box<DirectoryLeader>,
    node: NodeId,
    now: Now,
    /// `None` until the job has run.
    results: Option<TaskResults>,
}

impl DirectoryJob {
    pub fn run(&mut self) {
        (self.results).get_or_insert_with(|| {
            self.leader
                .run_tasks(&self.state, self.node, self.now, true)
        });
    }
}

impl DirectoryLeader {
    /// With `encodes_status`, neither this `node` nor the receiver encodes or decodes it under its lock.
    fn run_tasks(
        &mut self,
        state: &DirectoryState,
        node: NodeId,
        now: Now,
        encodes_status: bool,
    ) -> TaskResults {
        let mut results = TaskResults {
            audit_record: self.audits.finish_cut(now, &state.view),
            ..TaskResults::default()
        };
        if std::mem::take(&mut self.is_round_due) {
            results.commands = self.run_round(&state.view);
        }
        if let Some(assigner) = &mut self.host_assigner
            && assigner.is_due(self.observations.now)
        {
            assigner.run_round(&state.view, &self.observations);
        }
        if !self.status_callers.is_empty() {
            let (status, mut data) = (Arc::new(self.build_status(state, node)), None);
            for caller in self.status_callers.drain(..) {
                let response = match encodes_status && caller.node != node {
                    true => {
                        let data = data.get_or_insert_with(|| encode_value(&status));
                        PeerResponse::EncodedStatus(data.clone()).into()
                    }
                    false => ControlResponse::Status(status.clone()),
                };
                results.responses.push((caller, response));
            }
        }
        results
    }

    fn finish_tasks(&mut self, context: &mut Context, results: TaskResults, may_propose: bool) {
        for (caller, response) in results.responses {
            context.send_control_response(caller, Ok(response));
        }
        if !may_propose {
            return;
        }
        if let Some(assigner) = &mut self.host_assigner {
            assigner.registry.send_assignments(context);
        }
        for command in &results.commands {
            propose_command(context, command);
        }
        if let Some(record) = results.audit_record
            && propose_command(context, &DirectoryCommand::RecordAudit(record)).is_none()
        {
            self.audits.cancel_audit(context);
        }
    }
}

impl Directory {
    pub(super) fn start_due_tasks(&mut self, context: &mut Context) {
        let Some(mut leader) = self.leader.take_if(|leader| leader.has_due_task()) else {
            return;
        };
        let (node, now) = (context.config.node_id, context.now);
        if needs_job(context, &self.state.view) {
            let job = DirectoryJob {
                state: std::mem::take(&mut self.state),
                leader,
                node,
                now,
                results: None,
            };
            self.job_state = Some(JobState {
                queued_job: Some(Box::new(job)),
                inputs: Vec::new(),
            });
        } else {
            let results = leader.run_tasks(&self.state, node, now, false);
            leader.finish_tasks(context, results, true);
            self.leader = Some(leader);
        }
    }

    pub fn has_running_job(&self) -> bool {
        self.job_state.is_some()
    }

    pub fn poll_job(&mut self) -> Option<Box<DirectoryJob>> {
        self.job_state.as_mut()?.queued_job.take()
    }

    pub fn finish_job(
        &mut self,
        context: &mut Context,
        mut job: DirectoryJob,
    ) -> Result<(), FatalError> {
        let inputs = (self.job_state.take()).map_or_else(Vec::new, |job_state| job_state.inputs);
        let is_loss = |event: &GroupEvent| matches!(event, GroupEvent::LeadershipLost { .. });
        let mut loss_count = (inputs.iter())
            .filter(|input| matches!(input, DeferredInput::Event(event) if is_loss(event)))
            .count();
        (job.leader).finish_tasks(context, job.results.unwrap_or_default(), loss_count == 0);
        (self.state, self.leader) = (job.state, Some(job.leader));
        if loss_count > 0 {
            // Replication is ahead of the events, so this leader could propose in a later term.
            self.end_leadership(context);
        }
        let (events, others): (Vec<_>, Vec<_>) =
            (inputs.into_iter()).partition(|input| matches!(input, DeferredInput::Event(_)));
        for input in events.into_iter().chain(others) {
            match input {
                DeferredInput::Event(GroupEvent::LeadershipAcquired { .. }) if loss_count > 0 => {}
                DeferredInput::Event(event) => {
                    loss_count -= usize::from(is_loss(&event));
                    self.handle_event(context, event)?;
                }
                DeferredInput::Request(reply_to, request) => {
                    self.handle_request(context, reply_to, *request)
                }
                DeferredInput::Response(id, result) => self.handle_response(context, id, *result),
            }
        }
        Ok(())
    }
}

/// Returns whether a visit of every region of `view` is left to a job.
pub(in crate::control) fn needs_job(context: &Context, view: &ClusterView) -> bool {
    let has_job_thread = context.config.min_snapshot_job_bytes != usize::MAX;
    has_job_thread && is_large_world(context, view)
}
