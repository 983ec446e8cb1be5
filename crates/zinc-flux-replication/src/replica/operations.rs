//! Passes the node's queries and requests to the part of a replica that they concern.

use std::time::Duration;

use bytes::Bytes;
use zinc_flux_blob::Snapshot;

use super::Replica;
use super::handover::Handover;
use super::leader::Leadership;
use crate::context::Context;
use crate::disk::GroupMetadata;
use crate::lazy::CommitCheck;
use crate::membership::{Member, Membership, collect_nodes};
use crate::message::{ChunkId, Readiness, ReplicaMessage};
use crate::{
    GroupError, GroupEvent, GroupStatus, LogId, NodeId, Quorums, ReplicaId, Route, SnapshotRequest,
};

impl Replica {
    pub fn get_id(&self) -> ReplicaId {
        self.consensus.get_id()
    }

    pub fn get_membership(&self) -> &Membership {
        &self.consensus.membership
    }

    pub fn get_route(&self) -> Route {
        self.consensus.get_route()
    }

    pub fn get_leader_node(&self) -> Option<NodeId> {
        self.consensus.find_leader().map(|leader| leader.node)
    }

    /// Iterates over the nodes whose liveness matters to this replica, with repetitions.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        let members = self.consensus.membership.iter_members();
        (members.map(|member| member.node)).chain(self.get_leader_node())
    }

    pub fn is_initialized(&self) -> bool {
        self.consensus.is_initialized()
    }

    pub fn is_rejoined(&self) -> bool {
        self.rejoin.is_finished()
    }

    /// See [`GroupStatus::is_stranded`].
    pub fn is_stranded(&self, context: &Context) -> bool {
        self.rejoin.is_stranded(context, &self.consensus)
    }

    /// See [`GroupStatus::awaits_creation`].
    pub fn awaits_creation(&self, context: &Context) -> bool {
        self.rejoin.awaits_creation(context, &self.consensus)
    }

    pub fn is_serving(&self) -> bool {
        self.leadership.as_ref().is_some_and(Leadership::is_serving)
    }

    pub fn has_handover(&self) -> bool {
        self.handover.is_some()
    }

    pub(super) fn is_reconfiguring(&self) -> bool {
        match &self.leadership {
            Some(leadership) => leadership.is_reconfiguring(&self.consensus),
            None => self.consensus.membership.is_transitional(),
        }
    }

    pub fn get_status(&self, context: &Context) -> GroupStatus {
        let (consensus, membership) = (&self.consensus, &self.consensus.membership);
        let has_readiness = |voter: &Member, readiness| match &self.leadership {
            None => false,
            Some(_) if voter.replica == self.get_id() => self.get_readiness(context) >= readiness,
            Some(Leadership { followers, .. }) => {
                followers.is_replicating(context, consensus, voter, readiness)
            }
        };
        let collect_voters = |readiness| {
            collect_nodes(
                (membership.voters.iter()).filter(|voter| has_readiness(voter, readiness)),
            )
        };
        let latest = consensus.find_latest_membership();
        let added_voters = (latest.voters.iter())
            .filter(|&voter| membership.iter_voters().all(|other| other != voter));
        let is_local = |voter: &Member| voter.replica == self.get_id();
        // The outgoing voters keep their quorum until a joint configuration is left.
        let established_voters = if membership.is_joint() {
            &membership.outgoing_voters
        } else {
            &membership.voters
        };
        GroupStatus {
            route: self.get_route(),
            learners: collect_nodes(&membership.learners),
            quorums: self.get_quorums(),
            is_stranded: self.is_stranded(context),
            awaits_creation: self.awaits_creation(context),
            replica: self.get_id(),
            voter_sets: membership.list_voter_sets(),
            voter_replicas: (membership.iter_voters().chain(added_voters))
                .map(|voter| (voter.node, voter.replica))
                .collect(),
            demoted_node: membership.find_demoted_node(),
            is_reconfiguring: self.is_reconfiguring()
                && !self.leadership.as_ref().is_some_and(|leadership| {
                    leadership.reconfiguration.awaits_demoted_voter(membership)
                }),
            requested_nodes: (self.leadership.iter())
                .flat_map(|leadership| leadership.reconfiguration.get_requested_nodes(membership))
                .copied()
                .collect(),
            healthy_voters: collect_voters(Readiness::Following),
            ready_voters: collect_voters(Readiness::ReadyToLead),
            is_healthy_voter: established_voters.iter().any(is_local)
                && latest.find_demoted_node() != Some(context.config.node_id)
                && self.get_readiness(context) >= Readiness::Following,
            unreachable_voters: collect_nodes(membership.iter_voters().filter(|voter| {
                voter.node != context.config.node_id && !context.peers.is_reachable(voter.node)
            })),
            rejoin: self.rejoin.get_status(context, consensus),
            has_truncated_log: context.has_truncated_log && !self.is_rejoined(),
            last_log_id: consensus.get_last_log_id(),
            applied_index: consensus.raft.raft_log.applied,
        }
    }

    pub fn iter_undelivered_entries(&self) -> impl Iterator<Item = (u64, &Bytes)> {
        self.consensus.iter_undelivered_entries()
    }

    pub fn set_host_ready(&mut self, is_ready: bool) {
        self.is_host_ready = is_ready;
    }

    fn get_serving_leadership(&mut self) -> Result<&mut Leadership, GroupError> {
        let group = self.consensus.group;
        (self.leadership.as_mut())
            .filter(|leadership| leadership.is_serving())
            .ok_or(GroupError::NotLeader { group })
    }

    pub fn propose(&mut self, data: Bytes) -> Result<LogId, GroupError> {
        self.get_serving_leadership()?;
        Ok(self.consensus.append_entry(false, data))
    }

    pub fn request_read_index(&mut self, token: u64) -> Result<(), GroupError> {
        self.get_serving_leadership()?.reads.add_read(token);
        Ok(())
    }

    pub fn set_target_nodes(&mut self, nodes: &[NodeId]) -> Result<(), GroupError> {
        let membership = self.consensus.membership.clone();
        let leadership = self.get_serving_leadership()?;
        (leadership.reconfiguration).set_target_nodes(nodes, &membership, &leadership.followers);
        Ok(())
    }

    /// Makes every follower eager for a while, and returns the last log index.
    pub fn prepare_transfer(&self, context: &mut Context) -> u64 {
        if let Some(leadership) = &self.leadership {
            leadership.followers.start_hedging(context);
        }
        self.consensus.raft.raft_log.last_index()
    }

    pub fn get_successor_index(&self, context: &Context, node: NodeId) -> Option<u64> {
        let (consensus, followers) = (&self.consensus, &self.leadership.as_ref()?.followers);
        let successor =
            followers.find_successor(context, consensus, Some(node), Readiness::ReadyToLead)?;
        let matched_index = consensus.get_progress(successor.replica).matched;
        Some(matched_index.min(consensus.raft.raft_log.committed))
    }

    pub fn hand_over_leadership(
        &mut self,
        context: &Context,
        node: Option<NodeId>,
    ) -> Result<NodeId, GroupError> {
        let (group, consensus) = (self.consensus.group, &self.consensus);
        let leadership = self.leadership.as_ref().filter(|_| self.is_serving());
        let followers = &leadership.ok_or(GroupError::NotLeader { group })?.followers;
        let successor = followers
            .find_successor(context, consensus, node, Readiness::ReadyToLead)
            .or_else(|| {
                (followers.find_probed_successor(context, consensus)).filter(|_| node.is_none())
            })
            .ok_or(GroupError::NoSuccessor { group })?;
        // A new handover would drop the deferred news of the successor's term, with every request.
        if !(self.handover.as_ref())
            .is_some_and(|handover| handover.is_transfer_to(consensus, successor))
        {
            self.handover = Some(Handover::begin_transfer(context, consensus, successor));
        }
        Ok(successor.node)
    }

    pub fn resign_leadership(
        &mut self,
        context: &mut Context,
        node: NodeId,
    ) -> Result<(), GroupError> {
        self.hand_over_leadership(context, Some(node))?;
        if let Some(leadership) = &mut self.leadership {
            leadership.resign(context, self.consensus.group);
        }
        Ok(())
    }

    pub fn step_down(&mut self, context: &mut Context) {
        if self.leadership.is_some() {
            self.consensus.become_follower();
            self.update_leadership(context);
        }
    }

    /// Whether this replica leads and waits for something that a lost message could prevent. It does
    /// not wait for an unreachable demoted voter, because the return of that node advances it.
    pub fn needs_retransmit(&self, context: &Context) -> bool {
        let (Some(leadership), consensus) = (&self.leadership, &self.consensus) else {
            return false;
        };
        if !leadership.is_reconfiguring(consensus) {
            return leadership.followers.awaits_reply(consensus, None);
        }
        let membership = &consensus.membership;
        match membership.learners[..] {
            [Member { node, .. }]
                if membership.find_demoted_node() == Some(node)
                    && leadership.reconfiguration.awaits_demoted_voter(membership)
                    && !context.peers.is_reachable(node) =>
            {
                leadership.followers.awaits_reply(consensus, Some(node))
            }
            _ => true,
        }
    }

    /// Returns whether every reply has arrived, so that `retransmit` need not run.
    pub fn finish_retransmissions(&mut self, context: &Context) -> bool {
        let is_finished = self.index.roles.is_steady && !self.needs_retransmit(context);
        if is_finished && let Some(leadership) = &mut self.leadership {
            leadership.followers.reset_retransmissions();
            leadership.poll_quorum_loss(context, &self.consensus);
        }
        is_finished
    }

    /// Runs once per retransmit interval: prompts followers that made no progress in the last one,
    /// steps down without a reachable quorum, and demotes a failed voter.
    pub fn retransmit(&mut self, context: &mut Context) {
        if let Some(leadership) = &mut self.leadership {
            leadership
                .followers
                .retransmit(context, &mut self.consensus);
            (leadership.reconfiguration).send_keep_alives(context, &self.consensus);
            if leadership.poll_quorum_loss(context, &self.consensus) {
                self.step_down(context);
                for &voter in self.consensus.membership.iter_voters() {
                    (self.consensus).send_message(context, 0, voter, ReplicaMessage::NotLeader);
                }
            }
        }
        self.advance_demotion(context, None);
    }

    /// Asks the leader of this follower to confirm both their roles.
    pub fn confirm_role(&self, context: &mut Context) {
        if let Some(leader) = self.consensus.find_leader() {
            self.send_follower_status(context, leader);
        }
    }

    /// Returns whether no message arrived since the last call, at `start_time`, or may be arriving.
    pub fn check_idle(&mut self, context: &Context, start_time: Duration) -> bool {
        !std::mem::take(&mut self.has_received_message)
            && !(self.consensus.iter_unlisted_senders())
                .any(|sender| context.peers.has_slow_packet_since(sender.node, start_time))
    }

    /// Whether the entry of `check` is not durable on both this leader and its eager follower.
    pub fn is_commit_late(&self, check: &CommitCheck) -> bool {
        let raft = &self.consensus.raft;
        self.leadership.is_some()
            && (raft.prs().get(check.eager_follower.0))
                .is_some_and(|progress| progress.matched.min(raft.raft_log.persisted) < check.index)
    }

    pub fn flush_deferred_entries(&mut self, context: &Context, node: NodeId) {
        if let Some(Leadership { followers, .. }) = &mut self.leadership {
            followers.flush_deferred_entries(context, &mut self.consensus, node);
        }
    }

    pub fn start_snapshot_transfer(&mut self, context: &mut Context) {
        self.snapshotter.start_transfer(context, &self.consensus);
    }

    /// Returns the most bytes in flight of the snapshot that is requested or sent to a follower, if any.
    pub fn get_transfer_size(&self, context: &Context) -> Option<usize> {
        let is_in_flight = self.leadership.as_ref().is_some_and(|leadership| {
            (leadership.followers).has_snapshot_in_flight(context, &self.consensus)
        });
        (is_in_flight || self.snapshotter.has_request()).then_some(
            self.consensus
                .raft
                .store()
                .get_snapshot_bytes()
                .min(context.config.max_whole_snapshot_bytes),
        )
    }

    pub fn start_checkpoint(&mut self, context: &mut Context) {
        self.snapshotter.start_checkpoint(context, &self.consensus);
    }

    pub fn has_pending_checkpoint(&self) -> bool {
        self.snapshotter.needs_checkpoint
    }

    pub fn provide_snapshot(
        &mut self,
        context: &mut Context,
        request: &SnapshotRequest,
        state: Option<Snapshot>,
    ) {
        let followers = (self.leadership.as_mut()).map(|leadership| &mut leadership.followers);
        (self.snapshotter).provide_snapshot(
            context,
            &mut self.consensus,
            followers,
            request,
            state,
        );
    }

    pub fn send_chunks(
        &mut self,
        context: &mut Context,
        receiver: Member,
        chunks: Vec<(ChunkId, Bytes)>,
    ) {
        if let Some(Leadership { followers, .. }) = &mut self.leadership {
            followers.send_chunks(context, &self.consensus, receiver, chunks);
        }
    }

    pub fn exclude_lost_nodes(
        &mut self,
        nodes: &[NodeId],
        newest_node: NodeId,
    ) -> Result<(), GroupError> {
        self.rejoin
            .exclude_lost_nodes(&self.consensus, nodes, newest_node)
    }

    fn get_quorums(&self) -> Quorums {
        Quorums::new(
            self.get_membership(),
            &self.consensus.find_latest_membership(),
        )
    }

    /// Ends the replica, because the committed `membership` excludes it, and deletes its log.
    pub fn remove(mut self, context: &mut Context, membership: &Membership) {
        self.step_down(context);
        self.writer.write_changes(context, &mut self.consensus);
        let (group, mut tombstone) = (self.consensus.group, self.consensus.build_report());
        // The committed entry stands for the log up to it, which this replica may not have received.
        tombstone.last_log_id = tombstone.last_log_id.max(membership.id);
        if self.is_stranded(context) {
            // Its log may belong to an abandoned history with a higher term.
            tombstone.last_log_id = membership.id;
        }
        tombstone.committed_membership = membership.clone();
        tombstone.latest_membership = membership.clone();
        context.tombstones.insert(group, tombstone.clone());
        let metadata = GroupMetadata {
            vote: None,
            tombstone: Some(tombstone),
        };
        context.disk.write_metadata(group, &metadata);
        context.disk.wal.clear_log(group.0);
        context.has_route_changes = true;
        (context.events).push_back(GroupEvent::ReplicaRemoved { group });
    }
}
