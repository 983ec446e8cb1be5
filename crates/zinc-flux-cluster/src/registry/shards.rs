//! This node's replicas of registry shards.
//!
//! Invariant: a replica acts as leader only while its group has two voters, or the world one node,
//! so a grant is never on one disk only.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_replication::GroupEvent;

use super::leader::ShardLeader;
use super::state::ShardState;
use crate::context::Context;
use crate::error::FatalError;
use crate::message::{RequestId, RequestResult, ShardId, ShardRequest, ShardStatus};
use crate::request::ReplyTo;

#[derive(Default)]
struct ShardReplica {
    state: ShardState,
    /// The term in which Raft lets this replica propose. `leader` follows once it may act.
    elected_term: Option<u64>,
    leader: Option<Box<ShardLeader>>,
}

impl ShardReplica {
    fn end_leadership(&mut self, context: &mut Context) {
        self.elected_term = None;
        if let Some(leader) = self.leader.take() {
            leader.redirect_requests(context);
        }
    }
}

#[derive(Default)]
pub(crate) struct ShardHost {
    replicas: BTreeMap<ShardId, ShardReplica>,
    is_shutting_down: bool,
}

/// Returns the snapshot from which each shard of a registry of `shard_count` shards starts.
pub(crate) fn encode_empty_shard(shard_count: u32) -> Bytes {
    ShardState::new(shard_count).encode_snapshot()
}

impl ShardHost {
    pub(crate) fn handle_event(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        event: GroupEvent,
    ) -> Result<(), FatalError> {
        let describe_error = |index| {
            move |source| FatalError::InvalidShard {
                shard,
                index,
                source,
            }
        };
        if let GroupEvent::StateLoaded { index, data, .. } = event {
            let replica = self.replicas.entry(shard).or_default();
            replica.end_leadership(context);
            replica.state = ShardState::decode_snapshot(&data).map_err(describe_error(index))?;
            // A shard needs nothing from the host.
            (context.replication).set_host_ready(shard.get_group(), !self.is_shutting_down);
            return Ok(());
        }
        let Some(replica) = self.replicas.get_mut(&shard) else {
            return Ok(());
        };
        match event {
            GroupEvent::Committed { id, data, .. } => {
                let command = postcard::from_bytes(&data).map_err(describe_error(id.index))?;
                let answers = replica.state.apply_command(id, command);
                if let Some(leader) = &mut replica.leader {
                    leader.handle_commit(context, &replica.state, id, answers);
                }
            }
            GroupEvent::LeadershipAcquired { term, .. } => replica.elected_term = Some(term),
            GroupEvent::LeadershipLost { .. } => replica.end_leadership(context),
            GroupEvent::ReadReady { token, .. } => {
                if let Some(leader) = &mut replica.leader {
                    leader.finish_reads(context, &replica.state, token);
                }
            }
            GroupEvent::SnapshotRequested { request } => {
                (context.replication).provide_snapshot(request, replica.state.encode_snapshot());
            }
            GroupEvent::ReplicaRemoved { .. } => {
                replica.end_leadership(context);
                self.replicas.remove(&shard);
            }
            _ => {}
        }
        Ok(())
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

    /// Begins leaderships and advances scans.
    pub(crate) fn process(&mut self, context: &mut Context) {
        for (&shard, replica) in &mut self.replicas {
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
    }

    pub(crate) fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        let leaders = self.replicas.values().flat_map(|replica| &replica.leader);
        leaders
            .filter_map(|leader| leader.get_next_timeout(now))
            .min()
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
