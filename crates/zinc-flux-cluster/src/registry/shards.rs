//! This node's replicas of registry shards.
//!
//! Invariant: a replica acts as leader only while its group has two voters, or the world one node,
//! so a grant is never on one disk only. It handles the events of its group in order and in slices,
//! except that the loss of its leadership takes effect at once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_blob::Snapshot;
use zinc_flux_ledger::{AccountId, AccountPointer};
use zinc_flux_replication::{GroupEvent, LogId};

use super::jobs::{ENTRY_BYTES, Load, ShardJob, ShardWork};
use super::leader::ShardLeader;
use super::shard_log::ShardLog;
use super::state::{ShardCommand, ShardState};
use crate::admission::RequestStep;
use crate::context::Context;
use crate::error::FatalError;
use crate::message::{
    RegistryEntry, RequestId, RequestResult, ShardAnswer, ShardId, ShardRequest, ShardStatus,
};
use crate::request::ReplyTo;

/// The entries that count as one step of a slice.
const STEP_ENTRY_COUNT: usize = 4;

#[derive(Default)]
struct ShardReplica {
    state: ShardState,
    /// The load whose result replaces `state`.
    load: Option<Load>,
    /// The events that wait for that load or for a slice.
    events: VecDeque<GroupEvent>,
    /// The term in which Raft lets this replica propose. `leader` follows once it may act.
    elected_term: Option<u64>,
    leader: Option<Box<ShardLeader>>,
}

impl ShardReplica {
    fn end_leadership(&mut self, context: &mut Context) {
        self.elected_term = None;
        self.events.retain(|event| {
            !matches!(
                event,
                GroupEvent::LeadershipAcquired { .. } | GroupEvent::ReadReady { .. }
            )
        });
        if let Some(leader) = self.leader.take() {
            leader.redirect_requests(context);
        }
    }

    /// Handles the next of `events`. Returns the job that it needs, if any, and whether that is large.
    fn handle_queued_event(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        event: GroupEvent,
    ) -> Result<Option<(ShardWork, bool)>, FatalError> {
        match event {
            GroupEvent::StateLoaded {
                index,
                data,
                decoded,
                ..
            } => {
                let result =
                    decoded.map(|state| *state.downcast().expect("a shard's state was decoded"));
                let snapshot = Snapshot::unpack(data)
                    .map_err(|error| build_error(shard, index, error.to_string()))?;
                context.replication.set_host_ready(shard.get_group(), false);
                // Loading a byte takes about as long as copying a cell value.
                let value_count = snapshot.count_bytes();
                let (load, is_large) = (
                    Arc::new(index),
                    value_count >= context.config.min_state_job_value_count,
                );
                self.load = Some(load.clone());
                return Ok(Some((ShardWork::Decode(load, snapshot, result), is_large)));
            }
            GroupEvent::Committed { id, data, .. } => {
                let command: ShardCommand = postcard::from_bytes(&data)
                    .map_err(|error| build_error(shard, id.index, error.to_string()))?;
                let step_count = command.count_accounts() / STEP_ENTRY_COUNT;
                (context.slices).charge_steps(RequestStep::UpdateRegistry, step_count);
                let answers = self.state.apply_command(id, command);
                if let Some(leader) = &mut self.leader {
                    leader.handle_commit(context, &self.state, id, answers);
                }
            }
            GroupEvent::LeadershipAcquired { term, .. } => self.elected_term = Some(term),
            GroupEvent::ReadReady { token, .. } => {
                if let Some(leader) = &mut self.leader {
                    leader.finish_reads(context, &self.state, token);
                }
            }
            GroupEvent::SnapshotRequested { request } => {
                let work = ShardWork::Encode(request, self.state.clone(), None);
                let byte_count = self.state.count_entries() * ENTRY_BYTES;
                return Ok(Some((
                    work,
                    byte_count >= context.config.min_snapshot_job_bytes,
                )));
            }
            _ => {}
        }
        Ok(None)
    }
}

fn build_error(shard: ShardId, index: u64, cause: String) -> FatalError {
    FatalError::InvalidShard {
        shard,
        index,
        cause,
    }
}

fn finish_job(
    context: &mut Context,
    replica: Option<&mut ShardReplica>,
    mut job: ShardJob,
    is_shutting_down: bool,
) -> Result<(), FatalError> {
    job.run();
    match job.work {
        ShardWork::Encode(request, _, Some(snapshot)) => {
            context.replication.provide_snapshot(request, snapshot);
        }
        ShardWork::Decode(load, _, Some(result)) => {
            if let Some(replica) = replica
                && replica
                    .load
                    .take_if(|current| Arc::ptr_eq(current, &load))
                    .is_some()
            {
                replica.state = result.map_err(|cause| build_error(job.shard, *load, cause))?;
                // A shard needs nothing from the host.
                (context.replication).set_host_ready(job.shard.get_group(), !is_shutting_down);
            }
        }
        _ => unreachable!("the job has run"),
    }
    Ok(())
}

#[derive(Default)]
pub(crate) struct ShardHost {
    replicas: BTreeMap<ShardId, ShardReplica>,
    /// The jobs that the driver has not taken.
    jobs: VecDeque<ShardJob>,
    is_shutting_down: bool,
}

/// Returns the snapshot from which each shard of a registry of `shard_count` shards starts.
pub(crate) fn encode_empty_shard(shard_count: u32) -> Bytes {
    ShardState::new(shard_count).encode_snapshot().data
}

impl ShardHost {
    pub(crate) fn handle_event(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        event: GroupEvent,
    ) {
        if let GroupEvent::StateLoaded { .. } = event {
            self.replicas
                .entry(shard)
                .or_default()
                .end_leadership(context);
        }
        let Some(replica) = self.replicas.get_mut(&shard) else {
            return;
        };
        match event {
            GroupEvent::LeadershipLost { .. } => replica.end_leadership(context),
            GroupEvent::ReplicaRemoved { .. } => {
                replica.end_leadership(context);
                self.replicas.remove(&shard);
            }
            event => replica.events.push_back(event),
        }
    }

    pub(crate) fn poll_job(&mut self) -> Option<ShardJob> {
        self.jobs.pop_front()
    }

    pub(crate) fn finish_job(
        &mut self,
        context: &mut Context,
        job: ShardJob,
    ) -> Result<(), FatalError> {
        let replica = self.replicas.get_mut(&job.shard);
        finish_job(context, replica, job, self.is_shutting_down)
    }

    /// Returns where a search for `account` may start, if this node has a replica of its `shard`.
    pub(super) fn find_hint(&self, shard: ShardId, account: AccountId) -> Option<AccountPointer> {
        self.replicas.get(&shard)?.state.find_hint(account)
    }

    /// Returns the entry of `account`, if this node's replica of its `shard` has one. It may be outdated.
    pub(super) fn find_entry(&self, shard: ShardId, account: AccountId) -> Option<RegistryEntry> {
        match self.replicas.get(&shard)?.state.find_account(account) {
            ShardAnswer::Entry(entry) => Some(entry),
            _ => None,
        }
    }

    pub(crate) fn handle_request(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        shard: ShardId,
        request: ShardRequest,
    ) {
        // Until the view confirms the shard, this replica may be from an abandoned attempt.
        let placement = context.routes.get_view().shards.get(shard.0 as usize);
        let is_created = placement.is_some_and(|placement| placement.is_created);
        match self.replicas.get_mut(&shard).filter(|_| is_created) {
            Some(ShardReplica {
                leader: Some(leader),
                state,
                ..
            }) => leader.handle_request(context, state, reply_to, request),
            _ => context.redirect_origin(reply_to, shard.get_group()),
        }
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        id: RequestId,
        result: RequestResult,
    ) {
        if let Some(leader) =
            (self.replicas.get_mut(&shard)).and_then(|replica| replica.leader.as_mut())
        {
            leader.handle_response(context, id, result);
        }
    }

    /// Handles queued events, begins leaderships and advances scans.
    pub(crate) fn process(&mut self, context: &mut Context) -> Result<(), FatalError> {
        for (&shard, replica) in &mut self.replicas {
            while replica.load.is_none()
                && let Some(event) = (context.slices)
                    .poll_step(RequestStep::UpdateRegistry, || replica.events.pop_front())
            {
                match replica.handle_queued_event(context, shard, event)? {
                    Some((work, false)) => {
                        let job = ShardJob { shard, work };
                        finish_job(context, Some(replica), job, self.is_shutting_down)?;
                    }
                    Some((work, true)) => self.jobs.push_back(ShardJob { shard, work }),
                    None => {}
                }
            }
            if let Some(term) = replica.elected_term
                && replica.leader.is_none()
                && context.is_replicated(shard.get_group())
            {
                replica.leader = Some(Box::new(ShardLeader::new(
                    context,
                    shard,
                    term,
                    &replica.state,
                )));
            }
            if let Some(leader) = &mut replica.leader {
                leader.advance_scan(context, &replica.state);
            }
        }
        Ok(())
    }

    pub(crate) fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        let leaders = self.replicas.values().flat_map(|replica| &replica.leader);
        leaders
            .filter_map(|leader| leader.get_next_timeout(now))
            .min()
    }

    /// Returns the whole log of this node's replica of `shard`, unless that is still loading.
    pub(crate) fn capture_log(&self, context: &Context, shard: ShardId) -> Option<ShardLog> {
        let replica = (self.replicas.get(&shard)).filter(|replica| replica.load.is_none())?;
        let mut entries = Vec::new();
        for event in &replica.events {
            match event {
                GroupEvent::Committed { id, data, .. } => entries.push((*id, data.clone())),
                GroupEvent::StateLoaded { .. } => return None,
                _ => {}
            }
        }
        let (replication, group) = (&context.replication, shard.get_group());
        let term = replication.get_group_status(group)?.last_log_id.term;
        let undelivered_entries = replication.iter_undelivered_entries(group);
        entries
            .extend(undelivered_entries.map(|(index, data)| (LogId { term, index }, data.clone())));
        let state = replica.state.clone();
        Some(ShardLog { state, entries })
    }

    /// Returns the status of `shard`, if this node leads it.
    pub(crate) fn get_status(&self, shard: ShardId) -> Option<ShardStatus> {
        let replica = self.replicas.get(&shard)?;
        Some(replica.leader.as_ref()?.get_status(&replica.state))
    }

    /// Makes replication move the leadership of every shard away.
    pub(crate) fn begin_shutdown(&mut self, context: &mut Context) {
        self.is_shutting_down = true;
        for shard in self.replicas.keys() {
            context.replication.set_host_ready(shard.get_group(), false);
        }
    }
}
