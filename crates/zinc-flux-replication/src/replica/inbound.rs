//! Messages and liveness changes that reach a replica.
//!
//! Invariant: `raft` sees no message that the rejoin forbids or that would make it panic.

use raft::eraftpb::{Message, MessageType};

use super::Replica;
use crate::context::Context;
use crate::membership::{Member, Membership};
use crate::message::{Readiness, ReplicaMessage, decode_membership};
use crate::peers::PeerChange;
use crate::{MessageError, NodeId, ReplicaId};

const MAX_UNLISTED_SENDER_COUNT: usize = 8;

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
        self.observe_syncs(context);
        match message {
            ReplicaMessage::Raft { .. } if self.rejoin.is_probing() => {
                self.rejoin.add_query_target(sender.node);
                self.send_follower_status(context, sender);
            }
            ReplicaMessage::Raft { readiness, message } => {
                let message =
                    message.into_raft(sender.replica, self.get_id(), &mut self.received_entries)?;
                self.check_log_bounds(&message)?;
                self.remember_sender(sender);
                self.set_follower_readiness(sender.replica, readiness);
                if self.must_defer_message(context, context.now, &message) {
                    self.defer_message(context, message);
                } else {
                    self.step(context, message)?;
                }
            }
            ReplicaMessage::FollowerStatus {
                readiness,
                has_leader,
            } => {
                self.set_follower_readiness(sender.replica, readiness);
                if self.leadership.is_none() {
                    self.send_to_replica(context, 0, sender, ReplicaMessage::NotLeader);
                } else if !has_leader && readiness != Readiness::Probing {
                    self.send_heartbeat(sender.replica);
                }
            }
            ReplicaMessage::NotLeader => self.forget_leader_if(sender.replica),
        }
        Ok(())
    }

    /// Processes a message that was deferred. The log may have changed since it arrived.
    pub(super) fn process_deferred_message(
        &mut self,
        context: &mut Context,
        message: Message,
    ) -> Result<(), MessageError> {
        self.check_log_bounds(&message)?;
        self.step(context, message)
    }

    /// Rejects a message that claims an entry which this log cannot hold.
    fn check_log_bounds(&self, message: &Message) -> Result<(), MessageError> {
        let last_index = self.raft.raft_log.last_index();
        let is_invalid = match message.msg_type {
            MessageType::MsgAppend => message.log_term == 0,
            MessageType::MsgHeartbeat => {
                message.term >= self.raft.term && message.commit > last_index
            }
            MessageType::MsgAppendResponse => {
                self.leadership.is_some()
                    && message.term == self.raft.term
                    && message.index > last_index
            }
            _ => false,
        };
        if is_invalid {
            Err(MessageError::InvalidLogPosition {
                message_type: message.msg_type,
                index: message.index,
                commit_index: message.commit,
                last_index,
            })
        } else {
            Ok(())
        }
    }

    fn remember_sender(&mut self, sender: Member) {
        if self.find_member(sender.replica.0).is_none() {
            if self.unlisted_senders.len() == MAX_UNLISTED_SENDER_COUNT {
                self.unlisted_senders
                    .retain(|member| member.replica.0 == self.raft.leader_id);
            }
            self.unlisted_senders.push(sender);
        }
    }

    fn step(&mut self, context: &mut Context, message: Message) -> Result<(), MessageError> {
        match message.msg_type {
            MessageType::MsgAppend | MessageType::MsgSnapshot if context.disk.is_backlogged() => {}
            MessageType::MsgAppend => {
                self.unneeded_index = message.commit_term;
                self.step_raft(message);
            }
            MessageType::MsgSnapshot => {
                let membership = decode_membership(&message.context)?;
                self.step_raft(message);
                if self.raft.snap().is_some() {
                    self.membership = membership;
                    self.update_leadership(context);
                    self.write_changes(context);
                }
            }
            MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
                self.handle_follower_response(context, message);
            }
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                self.handle_vote_request(context, message)
            }
            MessageType::MsgTimeoutNow => self.handle_timeout_now(context, message),
            _ => self.step_raft(message),
        }
        self.update_leadership(context);
        Ok(())
    }

    pub(super) fn step_raft(&mut self, message: Message) {
        self.raft
            .step(message)
            .expect("only proposals fail, and they are not stepped");
    }

    pub fn handle_unknown_replica(&mut self, replica: ReplicaId) {
        self.set_follower_readiness(replica, Readiness::Missing);
        self.forget_leader_if(replica);
    }

    /// Commits up to `membership`'s entry if the log holds it. Its leader may have failed before
    /// announcing the commit, and the replicas that it removed no longer vote.
    pub fn handle_committed_membership(&mut self, membership: &Membership) {
        if self.leadership.is_none() && membership.id.term > 0 {
            self.raft
                .raft_log
                .maybe_commit(membership.id.index, membership.id.term);
        }
    }

    /// Returns whether the change concerns this replica.
    pub fn handle_peer_change(&mut self, node: NodeId, change: PeerChange) -> bool {
        if change == PeerChange::Restarted {
            self.discard_deferred_messages();
        }
        if self.rejoin.is_finished()
            && !self.is_reconfiguring()
            && self.iter_nodes().all(|other| other != node)
        {
            return false;
        }
        if change == PeerChange::Reachable {
            self.rejoin.reset_backoff();
            self.election_timer.reset_backoff();
        } else if let Some(leader) = self
            .find_member(self.raft.leader_id)
            .filter(|leader| leader.node == node)
        {
            self.forget_leader_if(leader.replica);
        }
        if change == PeerChange::Restarted {
            let mut messages = std::mem::take(&mut self.raft.msgs);
            messages.retain(|message| {
                self.find_member(message.to)
                    .is_some_and(|receiver| receiver.node != node)
            });
            self.raft.msgs = messages;
        }
        self.update_follower_progress(node, change);
        true
    }
}
