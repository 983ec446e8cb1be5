//! What a replica tells its peers and its node about its own state.
//!
//! Invariant: a message that promises durable state waits for the sync of the replica's last write.

use raft::StateRole;
use raft::eraftpb::MessageType;

use super::consensus::Consensus;
use super::writer::LogWriter;
use crate::context::Context;
use crate::membership::Member;
use crate::message::{Readiness, ReplicaMessage};
use crate::{GroupEvent, LogId};

#[derive(Default)]
pub(super) struct Reporter {
    /// The readiness in the most recent message to the leader.
    readiness: Option<Readiness>,
    /// The leader and membership ID of the most recent `RouteChanged` event.
    route: (u64, LogId),
}

impl Reporter {
    /// Sends `raft`'s messages, each with `readiness`, and then every change that they do not report.
    pub fn send_messages(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        writer: &LogWriter,
        readiness: Readiness,
    ) {
        let batch = writer.get_barrier_batch(consensus);
        let mut messages = std::mem::take(&mut consensus.raft.msgs);
        for mut message in messages.drain(..) {
            let Some(receiver) = consensus.find_member(message.to) else {
                continue;
            };
            if message.msg_type == MessageType::MsgAppend {
                // `raft` leaves this field of an append unused.
                message.commit_term = consensus.raft.store().get_base_index();
            }
            // A message that waits for a slow sync reports nothing in time.
            if message.to == consensus.raft.leader_id && context.slow_sync_start.is_none() {
                self.readiness = Some(readiness);
            }
            // A pre-vote promises nothing.
            let is_pre_vote = matches!(
                message.msg_type,
                MessageType::MsgRequestPreVote | MessageType::MsgRequestPreVoteResponse
            );
            let batch = if is_pre_vote { 0 } else { batch };
            let message = message.into();
            let message = ReplicaMessage::Raft { readiness, message };
            consensus.send_message(context, batch, receiver, message);
        }
        consensus.raft.msgs = messages;

        let route = (consensus.raft.leader_id, consensus.membership.id);
        if route != self.route && consensus.is_initialized() {
            self.route = route;
            context.has_route_changes = true;
            let group = consensus.group;
            context.events.push_back(GroupEvent::RouteChanged { group });
        }
        if consensus.raft.state != StateRole::Leader
            && self.readiness != Some(readiness)
            && let Some(leader) = consensus.find_leader()
        {
            self.readiness = Some(readiness);
            send_follower_status(context, consensus, writer, readiness, leader);
        }
    }
}

pub(super) fn send_follower_status(
    context: &mut Context,
    consensus: &Consensus,
    writer: &LogWriter,
    readiness: Readiness,
    receiver: Member,
) {
    let status = ReplicaMessage::FollowerStatus {
        readiness,
        has_leader: consensus.raft.leader_id != raft::INVALID_ID,
    };
    // The status follows earlier replies, whose readiness it replaces, unless the disk stalls.
    let batch = if context.slow_sync_start.is_some() {
        0
    } else {
        writer.get_last_write_batch()
    };
    consensus.send_message(context, batch, receiver, status);
}
