//! The transfer of a leadership whose log is complete, with five messages in sequence.
//!
//! The leader sends `MsgTimeoutNow` right behind its last entry. The successor requests votes while
//! it syncs that entry and its own vote, so the old leader takes no further part unless the third
//! replica fails. Both ends retransmit within a few round trips.
//!
//! Invariant: a candidate counts no vote before its own term, vote and log are durable. Everything
//! else here only repeats or delays messages, as a network may. See `journal/handover.md`.

use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use raft::{ProgressState, StateRole};

use super::Replica;
use crate::context::Context;
use crate::membership::Member;
use crate::message::{Readiness, ReplicaMessage};
use crate::{GroupError, LogId, NodeId, ReplicaId};

/// The time after which either end stops retransmitting.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the old leader waits for the election to begin after its last commit, and to end.
const CAMPAIGN_TIMEOUT: Duration = Duration::from_millis(100);
/// The retransmission interval is this, plus the handover's age divided by `RETRY_AGE_DIVISOR`.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(2);
const RETRY_AGE_DIVISOR: u32 = 16;
/// More unacknowledged data than this is left to the regular retransmission.
const MAX_RETRY_BYTES: usize = 256 << 10;
/// Further messages that would be deferred are dropped, like lost packets.
const MAX_DEFERRED_MESSAGE_COUNT: usize = 32;
/// The longest time for which a leader defers a newer term, or a follower `MsgTimeoutNow`.
const MAX_DEFERRAL: Duration = Duration::from_millis(100);

enum Role {
    /// This replica leads, and asks `successor` to campaign.
    Leader { successor: Member },
    /// This replica has led, and waits to hear from the next leader, which may need its vote.
    Predecessor,
    /// This replica was asked to campaign, and lacks the leader's last entry.
    Follower,
    /// This replica campaigns, or has won and has not yet committed in its term.
    Successor {
        vote_requests: Vec<Message>,
        /// Repeats the acknowledgement of the old leader's last entry, without which that leader
        /// defers its vote if the third replica is down.
        acknowledgement: Option<Box<Message>>,
    },
}

pub(super) struct Handover {
    role: Role,
    /// The term in which `role` applies.
    term: u64,
    start_time: Duration,
    deadline: Duration,
    retry_time: Duration,
    /// Inbound messages and their arrival times, oldest first.
    deferred_messages: Vec<(Duration, Message)>,
}

fn get_log_id(message: &Message) -> LogId {
    LogId {
        term: message.log_term,
        index: message.index,
    }
}

impl Replica {
    pub fn hand_over_leadership(
        &mut self,
        context: &mut Context,
        node: Option<NodeId>,
    ) -> Result<NodeId, GroupError> {
        self.get_serving_leadership()?;
        let successor =
            (self.find_successor(context, node, Readiness::ReadyToLead)).or_else(|| {
                self.find_probed_successor(context)
                    .filter(|_| node.is_none())
            });
        let successor = successor.ok_or(GroupError::NoSuccessor { group: self.group })?;
        self.hand_over_to(context, successor);
        Ok(successor.node)
    }

    pub(super) fn hand_over_to(&mut self, context: &Context, successor: Member) {
        self.begin_handover(context, Role::Leader { successor }, HANDOVER_TIMEOUT);
    }

    /// Returns the ready voter with the longest log among those that have missed an append.
    fn find_probed_successor(&self, context: &Context) -> Option<Member> {
        let followers = self.get_followers().iter().filter(|follower| {
            follower.readiness == Readiness::ReadyToLead
                && follower.accepts_entries(context)
                && self.membership.voters.contains(&follower.member)
                && self.get_progress(follower.member.replica).state == ProgressState::Probe
        });
        (followers.map(|follower| follower.member))
            .max_by_key(|voter| self.get_progress(voter.replica).matched)
    }

    /// Whether this replica leads and has asked a successor to campaign.
    pub(super) fn is_handing_over(&self) -> bool {
        (self.handover.as_ref()).is_some_and(|handover| {
            matches!(handover.role, Role::Leader { .. }) && self.is_role_current(handover)
        })
    }

    pub fn has_handover(&self) -> bool {
        self.handover.is_some()
    }

    fn begin_handover(&mut self, context: &Context, role: Role, timeout: Duration) {
        self.handover = Some(Box::new(Handover {
            role,
            term: self.raft.term,
            start_time: context.now,
            deadline: context.now + timeout,
            retry_time: context.now,
            deferred_messages: Vec::new(),
        }));
    }

    fn is_role_current(&self, handover: &Handover) -> bool {
        handover.term == self.raft.term
            && match (&handover.role, self.raft.state) {
                (Role::Leader { .. }, StateRole::Leader)
                | (Role::Follower, StateRole::Follower)
                | (Role::Successor { .. }, StateRole::Candidate) => true,
                (Role::Predecessor, StateRole::Follower) => self.raft.leader_id == raft::INVALID_ID,
                (Role::Successor { .. }, StateRole::Leader) => !self.is_serving(),
                _ => false,
            }
    }

    /// Campaigns once the log holds the entry that `request` names.
    pub(super) fn handle_timeout_now(&mut self, context: &mut Context, request: Message) {
        if self.get_last_log_id() < get_log_id(&request) {
            if self.handover.is_none() && request.term == self.raft.term {
                self.begin_handover(context, Role::Follower, MAX_DEFERRAL);
                self.defer_message(context, request);
            }
            return;
        }
        if !self.can_campaign(context) {
            return;
        }
        let acknowledgement = self.build_acknowledgement(&request).map(Box::new);
        let message_count = self.raft.msgs.len();
        self.step_raft(request);
        let is_request = |message: &mut Message| message.msg_type == MessageType::MsgRequestVote;
        let vote_requests: Vec<_> = (self.raft.msgs)
            .extract_if(message_count.., is_request)
            .collect();
        if vote_requests.is_empty() {
            return;
        }
        self.write_changes(context);
        // The sync of a vote alone would not advance the replica.
        self.track_write(None);
        let role = Role::Successor {
            vote_requests,
            acknowledgement,
        };
        self.begin_handover(context, role, HANDOVER_TIMEOUT);
    }

    /// Returns a copy of the response to the append of the entry that `request` names, if the
    /// sender appended that entry in the current term and it ends this log.
    fn build_acknowledgement(&self, request: &Message) -> Option<Message> {
        let last_id = self.get_last_log_id();
        let is_appended = last_id == get_log_id(request)
            && last_id.term == request.term
            && request.term == self.raft.term;
        is_appended.then(|| Message {
            msg_type: MessageType::MsgAppendResponse,
            to: request.from,
            term: request.term,
            index: last_id.index,
            ..Message::default()
        })
    }

    /// Whether `message`, which arrived at `arrival_time`, must not be processed yet.
    pub(super) fn must_defer_message(
        &self,
        context: &Context,
        arrival_time: Duration,
        message: &Message,
    ) -> bool {
        if message.msg_type == MessageType::MsgRequestVoteResponse
            && self.raft.state == StateRole::Candidate
        {
            return !context.disk.is_synced(self.last_write_batch);
        }
        let log = &self.raft.raft_log;
        let handover = self.handover.as_ref();
        let handover = handover.filter(|handover| self.is_role_current(handover));
        context.now < arrival_time + MAX_DEFERRAL
            && match handover.map(|handover| &handover.role) {
                // The leader first learns that its last entries committed, and answers their callers.
                Some(Role::Leader { .. }) => {
                    message.term > self.raft.term && log.applied < log.last_index()
                }
                Some(Role::Follower) => {
                    message.msg_type == MessageType::MsgTimeoutNow
                        && self.get_last_log_id() < get_log_id(message)
                }
                _ => false,
            }
    }

    pub(super) fn defer_message(&mut self, context: &Context, message: Message) {
        if let Some(handover) = &mut self.handover
            && handover.deferred_messages.len() < MAX_DEFERRED_MESSAGE_COUNT
        {
            handover.deferred_messages.push((context.now, message));
        }
    }

    /// Drops the deferred messages, because their sender may be an incarnation that is now fenced.
    pub(super) fn discard_deferred_messages(&mut self) {
        if let Some(handover) = &mut self.handover {
            handover.deferred_messages.clear();
        }
    }

    fn process_deferred_messages(&mut self, context: &mut Context) {
        let Some(handover) = &mut self.handover else {
            return;
        };
        for (arrival_time, message) in std::mem::take(&mut handover.deferred_messages) {
            if self.must_defer_message(context, arrival_time, &message) {
                if let Some(handover) = &mut self.handover {
                    handover.deferred_messages.push((arrival_time, message));
                }
            } else if let Err(error) = self.process_deferred_message(context, message) {
                tracing::warn!(group = self.group.0, %error, "deferred message was rejected");
            }
        }
        self.write_changes(context);
        self.apply_committed_entries(context);
    }

    pub(super) fn advance_handover(&mut self, context: &mut Context) {
        self.process_deferred_messages(context);
        let Some(mut handover) = self.handover.take() else {
            return;
        };
        let log = &self.raft.raft_log;
        if let Role::Leader { successor } = handover.role {
            if self.raft.term > handover.term {
                (handover.role, handover.term) = (Role::Predecessor, self.raft.term);
                handover.deadline = context.now + CAMPAIGN_TIMEOUT;
            } else if !context.peers.is_reachable(successor.node)
                || !self.membership.contains(successor.replica)
            {
                handover.deadline = context.now;
            } else if log.applied == log.last_index() {
                handover.deadline = handover.deadline.min(context.now + CAMPAIGN_TIMEOUT);
            }
        }
        if !self.is_role_current(&handover) {
            return;
        }
        if context.now >= handover.deadline {
            if matches!(handover.role, Role::Leader { .. }) {
                self.campaign_for_next_term(context);
            }
            return;
        }
        if context.now >= handover.retry_time {
            let age = context.now - handover.start_time;
            let interval = MIN_RETRY_INTERVAL + age / RETRY_AGE_DIVISOR;
            let interval = interval.min(handover.deadline - context.now);
            handover.retry_time = context.set_timer(self.group, interval);
            self.send_handover_messages(context, &handover.role);
        }
        self.handover = Some(handover);
    }

    /// Ends a failed handover. In the same term, a delayed `MsgTimeoutNow` could still depose this
    /// leader after its caller has resumed.
    fn campaign_for_next_term(&mut self, context: &mut Context) {
        self.step_down(context);
        let request = Message {
            msg_type: MessageType::MsgTimeoutNow,
            ..Message::default()
        };
        self.handle_timeout_now(context, request);
        self.advance_handover(context);
    }

    fn send_handover_messages(&mut self, context: &mut Context, role: &Role) {
        for index in 0..self.get_followers().len() {
            let follower = &self.get_followers()[index];
            if follower.accepts_entries(context) {
                self.resend_entries(follower.member.replica);
            }
        }
        match role {
            Role::Leader { successor } => {
                let last_id = self.get_last_log_id();
                self.raft.send_timeout_now(successor.replica.0);
                // `raft` leaves these fields of the message unused.
                let request = self.raft.msgs.last_mut().expect("raft queued the message");
                (request.log_term, request.index) = (last_id.term, last_id.index);
            }
            Role::Successor {
                vote_requests,
                acknowledgement,
            } if self.raft.state == StateRole::Candidate => {
                let readiness = self.get_readiness(context);
                // Unlike a vote request, an acknowledgement promises a durable log.
                let acknowledgement = (acknowledgement.as_deref())
                    .filter(|_| context.disk.is_synced(self.last_write_batch));
                for message in acknowledgement.into_iter().chain(vote_requests) {
                    if let Some(voter) = self.find_member(message.to) {
                        let message = message.clone().into();
                        let message = ReplicaMessage::Raft { readiness, message };
                        self.send_to_replica(context, 0, voter, message);
                    }
                }
            }
            Role::Successor { .. } | Role::Predecessor | Role::Follower => {}
        }
    }

    /// Sends `replica` what it has not acknowledged. Until it reports a gap, entries that were
    /// already sent are represented by an empty append, so a slow follower gets no second copy.
    fn resend_entries(&mut self, replica: ReplicaId) {
        let (log, progress) = (&self.raft.raft_log, self.get_progress(replica));
        if progress.matched == log.last_index() {
            return;
        }
        match progress.state {
            ProgressState::Replicate if !self.has_pending_entries(replica) => {
                self.raft.send_append(replica.0)
            }
            ProgressState::Probe if progress.paused => {
                let is_retained = progress.next_idx > log.store.get_base_index();
                let is_small = is_retained && {
                    let entries = log.store.iter_after(progress.next_idx - 1);
                    entries.map(|entry| entry.data.len()).sum::<usize>() <= MAX_RETRY_BYTES
                };
                let is_queued = self.raft.msgs.iter().any(|message| {
                    message.to == replica.0 && message.msg_type == MessageType::MsgAppend
                });
                if is_small && !is_queued {
                    let progress = self.raft.mut_prs().get_mut(replica.0);
                    progress.expect("raft tracks every member").resume();
                }
            }
            _ => {}
        }
        self.send_pending_entries(replica);
    }
}
