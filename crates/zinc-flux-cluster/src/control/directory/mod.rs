//! This node's replica of the directory, the Raft group that stores the world definition,
//! membership, placement, tokens and audit epochs.
//!
//! Invariant: `leader` is present exactly between the acquisition and the loss of the group's
//! leadership, and only it answers requests. With one voter in a world of several nodes, it would
//! commit to one disk, so it only registers nodes and repairs the placement.

mod audit;
mod balancing;
mod directives;
mod false_alarms;
mod healing;
mod holders;
mod host_assigner;
mod host_registry;
mod incoming_nodes;
mod jobs;
mod leader;
mod quantities;
mod reads;
mod region_meter;
mod repair_pacing;
mod request_keys;
mod request_results;
mod round_pacer;
mod scheduler;
mod service;
mod shard_attempts;
mod shards;
mod slow_nodes;
mod state;
mod succession;
mod topology;
mod upgrade;

use std::time::Duration;

use zinc_flux_replication::{GroupEvent, GroupId};

use crate::context::Context;
use crate::error::FatalError;
use crate::message::peer::PeerRequest;
use crate::message::{AnyControlRequest, RequestError, RequestId, RequestResult};
use crate::request::ReplyTo;
use balancing::RecentChanges;
pub(crate) use jobs::DirectoryJob;
pub(super) use jobs::needs_job;
use jobs::{DeferredInput, JobState};
use leader::DirectoryLeader;
use reads::{ReadKind, UnconfirmedReads};
pub(super) use request_results::RequestResults;
use state::DirectoryCommand;
pub(super) use state::DirectoryState;

#[derive(Default)]
pub(super) struct Directory {
    state: DirectoryState,
    leader: Option<Box<DirectoryLeader>>,
    reads: UnconfirmedReads,
    recent_changes: RecentChanges,
    /// Present while a job has `state` and `leader`.
    job_state: Option<JobState>,
}

impl Directory {
    pub fn handle_event(
        &mut self,
        context: &mut Context,
        event: GroupEvent,
    ) -> Result<(), FatalError> {
        if let Some(job_state) = &mut self.job_state {
            job_state.inputs.push(DeferredInput::Event(event));
            return Ok(());
        }
        match event {
            GroupEvent::StateLoaded { index, data, .. } => {
                self.state = DirectoryState::decode_snapshot(&data)
                    .map_err(|source| FatalError::InvalidDirectory { index, source })?;
                // The directory needs nothing from the host.
                context.replication.set_host_ready(GroupId::DIRECTORY, true);
            }
            GroupEvent::Committed { id, data, .. } => {
                let command: DirectoryCommand =
                    postcard::from_bytes(&data).map_err(|source| FatalError::InvalidDirectory {
                        index: id.index,
                        source,
                    })?;
                if let DirectoryCommand::SetPlacements { changes, .. } = command.strip_key() {
                    let groups = changes.iter().map(|&(group, _)| group);
                    (self.recent_changes).record_changes(context.now.monotonic, groups);
                }
                match &mut self.leader {
                    Some(leader) => leader.apply_command(context, &mut self.state, id, command),
                    // Only the leader has a caller that needs the refusal.
                    None => drop(self.state.apply_command(id, command)),
                }
            }
            GroupEvent::LeadershipAcquired { term, .. } => {
                let mut leader = Box::new(DirectoryLeader::new(context, &self.state, term));
                (leader.scheduler.balancer)
                    .inherit_changes(context.now.monotonic, &self.recent_changes);
                self.leader = Some(leader);
            }
            GroupEvent::ReadReady { token, .. } => self.reads.finish_read(context, token),
            GroupEvent::LeadershipLost { .. } => self.end_leadership(context),
            GroupEvent::SnapshotRequested { request } => context
                .replication
                .provide_snapshot(request, self.state.encode_snapshot()),
            GroupEvent::ReplicaRemoved { .. } => self.state = DirectoryState::default(),
            _ => {}
        }
        context.activate_format(self.state.format_version)
    }

    fn end_leadership(&mut self, context: &mut Context) {
        self.reads.redirect_callers(context);
        if let Some(leader) = self.leader.take() {
            leader.redirect_waiters(context);
        }
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        request: AnyControlRequest,
    ) {
        if let Some(job_state) = &mut self.job_state {
            return (job_state.inputs).push(DeferredInput::Request(reply_to, Box::new(request)));
        }
        match &mut self.leader {
            Some(leader) => {
                let kind = ReadKind::from_request(&request);
                let access = match &request {
                    AnyControlRequest::Peer(PeerRequest::PlaceWorld(input)) => input.access.clone(),
                    _ => None,
                };
                let inheritance =
                    (access.as_ref()).map(|access| self.state.propose_inheritance(context, access));
                let outcome = match request {
                    _ if let Some(Err(error)) = inheritance => Err(error),
                    AnyControlRequest::Peer(PeerRequest::ListHolders(group)) => {
                        leader.list_holders(context.now.monotonic, &self.state, group)
                    }
                    request => leader.handle_request(context, &self.state, reply_to, request),
                };
                if let Some(access) = access.filter(|_| outcome.is_ok()) {
                    self.state.propose_inherited_members(context, &access);
                }
                self.reads.send_outcome(context, reply_to, kind, outcome);
            }
            None => context.respond(reply_to, Err(RequestError::NotLeader)),
        }
    }

    /// Returns whether `id` is a request for a cut or for a change of the topology.
    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.leader.as_ref().is_some_and(|leader| {
            leader.audits.is_awaiting(id)
                || leader.topology.is_awaiting(id)
                || leader.removal_checks.is_awaiting(id)
        })
    }

    pub fn handle_response(&mut self, context: &mut Context, id: RequestId, result: RequestResult) {
        if let Some(job_state) = &mut self.job_state {
            (job_state.inputs).push(DeferredInput::Response(id, Box::new(result)));
        } else if let Some(leader) = self.leader.as_mut().filter(|leader| {
            leader.topology.is_awaiting(id) || leader.removal_checks.is_awaiting(id)
        }) {
            leader.handle_topology_response(context, &self.state, id, result);
        } else if let Some(leader) = &mut self.leader {
            leader.audits.handle_response(id, result);
        }
    }

    pub fn process(&mut self, context: &mut Context) {
        if let Some(leader) = &mut self.leader {
            leader.advance_topology(context, &self.state);
            leader.process(context, &self.state.view);
        }
        self.start_due_tasks(context);
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.leader.as_ref().map(|leader| leader.get_next_timeout())
    }

    /// Returns the replica's own view, which has members before any world exists.
    pub fn get_view(&self) -> &super::ClusterView {
        &self.state.view
    }
}
