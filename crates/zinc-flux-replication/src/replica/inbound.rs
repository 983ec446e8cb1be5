//! Passes each message and liveness change to the part of a replica that it concerns.
//!
//! Invariant: `raft` sees no message that the rejoin forbids.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::Replica;
use super::consensus::get_log_id;
use super::election::can_campaign;
use super::handover::Handover;
use crate::context::Context;
use crate::membership::{Member, Membership};
use crate::message::{GroupMessage, Readiness, ReplicaMessage, ReplicaReport};
use crate::peers::PeerChange;
use crate::{LogId, MessageError, NodeId, ReplicaId};

impl Replica {
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        sender: Member,
        message: ReplicaMessage<&[u8]>,
    ) -> Result<(), MessageError> {
        if sender.replica.0 == raft::INVALID_ID || sender.replica == self.get_id() {
            return Err(MessageError::InvalidField("sender"));
        }
        self.has_received_message = true;
        if self.is_stranded(context) {
            // The sender may hold a later configuration, even if it cannot campaign.
            self.rejoin.add_query_target(sender.node);
        }
        self.writer.observe_syncs(context, &mut self.consensus);
        match message {
            ReplicaMessage::Raft { .. } if self.rejoin.is_probing() => {
                self.rejoin.add_query_target(sender.node);
                self.send_follower_status(context, sender);
            }
            ReplicaMessage::Raft { readiness, message } => {
                let message =
                    message.into_raft(sender.replica, self.get_id(), &mut self.received_entries)?;
                self.consensus.check_log_bounds(&message)?;
                self.consensus.record_sender(sender);
                self.set_follower_readiness(sender.replica, readiness);
                self.receive_raft_message(context, context.now, message)?;
            }
            ReplicaMessage::FollowerStatus {
                readiness,
                has_leader,
            } => {
                self.set_follower_readiness(sender.replica, readiness);
                if self.leadership.is_none() {
                    (self.consensus).send_message(context, 0, sender, ReplicaMessage::NotLeader);
                } else if !has_leader && readiness != Readiness::Probing {
                    self.consensus.send_heartbeat(sender.replica);
                }
            }
            ReplicaMessage::BlobRequest {
                snapshot_index,
                chunks,
            } => {
                if let Some(leadership) = &mut self.leadership {
                    leadership.followers.handle_blob_request(
                        context,
                        &self.consensus,
                        sender.replica,
                        snapshot_index,
                        chunks,
                    );
                }
            }
            ReplicaMessage::BlobChunk { chunk, data } => self.receive_chunk(context, chunk, data),
            ReplicaMessage::RepairRequest => {
                if let Some(leadership) = &mut self.leadership {
                    (leadership.followers).request_repair(context, &self.consensus, sender.replica);
                }
            }
            ReplicaMessage::KeepAlive => {}
            ReplicaMessage::NotLeader => {
                (self.election_timer).clear_leader_if(&mut self.consensus, sender.replica)
            }
            ReplicaMessage::UnreachableQuery { node } => {
                if !context.peers.is_reachable(node) {
                    let message = ReplicaMessage::UnreachableConfirmation { node };
                    self.consensus.send_message(context, 0, sender, message);
                } else if let Some(&voter) =
                    (self.consensus.membership.iter_voters()).find(|voter| voter.node == node)
                {
                    (self.consensus).send_message(context, 0, voter, ReplicaMessage::ProbingQuery);
                }
            }
            ReplicaMessage::ProbingQuery => {
                if self.rejoin.is_probing() {
                    let message = ReplicaMessage::ProbingConfirmation;
                    self.consensus.send_message(context, 0, sender, message);
                }
            }
            ReplicaMessage::ProbingConfirmation => {
                if let Some(leader) = self.consensus.find_leader() {
                    let message = ReplicaMessage::UnreachableConfirmation { node: sender.node };
                    self.consensus.send_message(context, 0, leader, message);
                }
            }
            ReplicaMessage::UnreachableConfirmation { node } => {
                self.advance_demotion(context, Some(node))
            }
        }
        Ok(())
    }

    fn set_follower_readiness(&mut self, replica: ReplicaId, readiness: Readiness) {
        if let Some(leadership) = &mut self.leadership {
            leadership.followers.set_readiness(replica, readiness);
        }
    }

    /// Processes or defers a message that arrived at `arrival_time` and is within the log's bounds.
    pub(super) fn receive_raft_message(
        &mut self,
        context: &mut Context,
        arrival_time: Duration,
        message: Message,
    ) -> Result<(), MessageError> {
        let consensus = &mut self.consensus;
        assert!(
            !self.rejoin.is_probing(),
            "group {}: {:?} reaches a replica that has not read the other voters",
            consensus.group,
            message.msg_type
        );
        // A candidate counts no vote before its own term, vote and log are durable.
        let is_early_vote = message.msg_type == MessageType::MsgRequestVoteResponse
            && consensus.raft.state == StateRole::Candidate
            && !self.writer.is_synced(context);
        if let Some(handover) = &mut self.handover
            && (is_early_vote || handover.must_defer(context, consensus, arrival_time, &message))
        {
            handover.defer_message(arrival_time, message);
            return Ok(());
        }
        let previous_vote = (consensus.raft.term, consensus.raft.vote);
        match message.msg_type {
            _ if is_early_vote => {}
            MessageType::MsgAppend | MessageType::MsgSnapshot if context.disk.is_backlogged() => {}
            MessageType::MsgAppend => {
                self.snapshotter.unneeded_index = message.commit_term;
                consensus.step_raft(message);
            }
            MessageType::MsgSnapshot => self.receive_snapshot(context, message)?,
            MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
                match &mut self.leadership {
                    Some(leadership) if message.term == leadership.get_term() => {
                        (leadership.followers).handle_response(context, consensus, message)
                    }
                    _ if consensus.membership.contains(ReplicaId(message.from)) => {
                        consensus.step_raft(message)
                    }
                    // A removed replica must not depose the leader with its term.
                    _ => {}
                }
            }
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                self.handle_vote_request(context, message)
            }
            MessageType::MsgRequestPreVoteResponse => self.begin_campaign(context, message),
            MessageType::MsgTimeoutNow => self.handle_timeout_now(context, message),
            _ => consensus.step_raft(message),
        }
        let raft = &self.consensus.raft;
        if raft.vote != raft::INVALID_ID && (raft.term, raft.vote) != previous_vote {
            (self.election_timer).await_election(context, self.consensus.group);
        }
        self.update_leadership(context);
        Ok(())
    }

    fn handle_vote_request(&mut self, context: &mut Context, request: Message) {
        let (consensus, timer) = (&mut self.consensus, &mut self.election_timer);
        let (candidate, candidate_log_id) = (ReplicaId(request.from), get_log_id(&request));
        let is_newer_term = request.term > consensus.raft.term;
        if is_newer_term {
            timer.clear_leader_if(consensus, candidate);
        }
        if (consensus.is_initialized() || self.rejoin.is_restoration())
            && self.rejoin.permits_candidate(candidate_log_id)
        {
            consensus.step_raft(request);
        }
        if consensus.raft.state == StateRole::Leader {
            consensus.send_heartbeat(candidate);
        } else if let Some(leader) = consensus.find_leader() {
            self.send_follower_status(context, leader);
        } else if consensus.raft.state == StateRole::Candidate {
            // This replica's own election is under way.
        } else if candidate_log_id < consensus.get_last_log_id() {
            // The candidate cannot win this vote, but it is known to have no leader and can grant its own.
            if can_campaign(consensus, &self.rejoin) {
                timer.expedite_campaign(context);
            }
        } else if is_newer_term {
            timer.yield_to_candidate(context, consensus, candidate, candidate_log_id);
        }
    }

    /// Campaigns once the log holds the entry that `request` names.
    pub(super) fn handle_timeout_now(&mut self, context: &mut Context, request: Message) {
        let consensus = &mut self.consensus;
        if consensus.get_last_log_id() < get_log_id(&request) {
            if self.handover.is_none() && request.term == consensus.raft.term {
                self.handover = Some(Handover::await_last_entry(context, request));
            }
        } else if can_campaign(consensus, &self.rejoin) {
            self.begin_campaign(context, request);
        }
    }

    fn begin_campaign(&mut self, context: &mut Context, message: Message) {
        let handover =
            Handover::begin_campaign(context, &mut self.consensus, &mut self.writer, message);
        self.handover = handover.or(self.handover.take());
    }

    /// Writes all pending state and returns its description for a rejoining peer.
    pub fn answer_probe(&mut self, context: &mut Context) -> Option<ReplicaReport> {
        self.writer.write_changes(context, &mut self.consensus);
        self.is_initialized().then(|| self.consensus.build_report())
    }

    pub fn handle_probe_reply(&mut self, node: NodeId, round: u64, reports: Vec<ReplicaReport>) {
        self.rejoin.record_reports(node, round, reports);
    }

    pub fn handle_replica_created(
        &mut self,
        context: &Context,
        learner: Member,
        membership_id: LogId,
    ) {
        if self.can_change_membership()
            && let Some(leadership) = &mut self.leadership
        {
            let (consensus, followers) = (&mut self.consensus, &leadership.followers);
            (leadership.reconfiguration).add_learner(
                context,
                consensus,
                followers,
                learner,
                membership_id,
            );
        }
    }

    pub fn handle_unknown_replica(&mut self, context: &mut Context, member: Member) {
        let (replica, consensus) = (member.replica, &mut self.consensus);
        self.election_timer.clear_leader_if(consensus, replica);
        // A replica that has not rejoined may be a second faulty disk.
        if self.rejoin.is_finished()
            && consensus.membership.is_voter(consensus.get_id())
            && !consensus.membership.has_quorum(|voter| *voter != member)
        {
            let membership = consensus.membership.clone();
            let message = GroupMessage::RestoreReplica {
                membership,
                replica,
            };
            context.send(member.node, consensus.group, message);
        }
        self.set_follower_readiness(replica, Readiness::Missing);
    }

    /// Commits up to `membership`'s entry if the log holds it. Its leader may have failed before
    /// announcing the commit, and the replicas that it removed no longer vote.
    pub fn handle_committed_membership(&mut self, membership: &Membership) {
        let LogId { term, index } = membership.id;
        if self.leadership.is_none() && term > 0 {
            self.consensus.raft.raft_log.maybe_commit(index, term);
        }
    }

    /// Returns whether the change concerns this replica.
    pub fn handle_peer_change(&mut self, node: NodeId, change: PeerChange) -> bool {
        if change == PeerChange::Restarted
            && let Some(download) = &mut self.download
        {
            download.fence_node(node);
        }
        if change == PeerChange::Restarted
            && let Some(handover) = &mut self.handover
        {
            // Their sender may be an incarnation that is now fenced.
            handover.take_deferred_messages();
        }
        if self.rejoin.is_finished()
            && !self.is_reconfiguring()
            && self.iter_nodes().all(|other| other != node)
        {
            return false;
        }
        let consensus = &mut self.consensus;
        if change == PeerChange::Reachable {
            self.rejoin.reset_backoff();
            self.election_timer.reset_backoff();
        } else if let Some(leader) = consensus.find_leader().filter(|leader| leader.node == node) {
            (self.election_timer).clear_leader_if(consensus, leader.replica);
        }
        if change == PeerChange::Restarted {
            consensus.discard_messages(node);
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.reconfiguration.reset_backoff();
            (leadership.followers).handle_peer_change(consensus, node, change);
        }
        true
    }
}
