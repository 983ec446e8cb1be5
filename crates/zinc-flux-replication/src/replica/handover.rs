//! The transfer of a leadership whose log is complete, with five messages in sequence.
//!
//! The leader sends `MsgTimeoutNow` right behind its last entry. The successor requests votes while
//! it syncs that entry and its own vote, so the old leader takes no further part unless the third
//! replica fails. Both ends retransmit within a few round trips. A replica that wins a pre-vote
//! campaigns as a successor does.
//!
//! Invariant: a replica defers a vote until its own term, vote and log are durable. Everything else
//! here only repeats or delays messages, as a network may. See `journal/handover.md`.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::consensus::{Consensus, get_log_id};
use super::leader::Followers;
use super::writer::LogWriter;
use crate::context::Context;
use crate::membership::Member;
use crate::message::{Readiness, ReplicaMessage};

/// The time after which either end stops retransmitting.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the old leader waits for the election to begin after its last commit, and to end.
const CAMPAIGN_TIMEOUT: Duration = Duration::from_millis(100);
/// The retransmission interval is this or half a sync, plus the handover's age divided by `RETRY_AGE_DIVISOR`.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(1);
const RETRY_AGE_DIVISOR: u32 = 16;
/// A node that is short of CPU waits this fraction of its pause allowance, inverted. Each retransmission
/// repeats the unacknowledged entries.
const RETRY_PAUSE_DIVISOR: u32 = 8;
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
        /// Whether no leader asked for the campaign.
        is_failover: bool,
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
    /// What the round trips to the other voters, and waits for a CPU, add to each timeout.
    network_allowance: Duration,
    deadline: Duration,
    retry_time: Duration,
    /// Inbound messages and their arrival times, oldest first.
    deferred_messages: Vec<(Duration, Message)>,
}

/// Returns a copy of the response to the append of the entry that `request` names, if the sender
/// appended that entry in the current term and it ends this log.
fn build_acknowledgement(consensus: &Consensus, request: &Message) -> Option<Message> {
    let last_id = consensus.get_last_log_id();
    let is_appended = last_id == get_log_id(request)
        && last_id.term == request.term
        && request.term == consensus.raft.term;
    is_appended.then(|| Message {
        msg_type: MessageType::MsgAppendResponse,
        to: request.from,
        term: request.term,
        index: last_id.index,
        ..Message::default()
    })
}

impl Handover {
    fn new(context: &Context, role: Role, term: u64, timeout: Duration) -> Box<Self> {
        let network_allowance = context.peers.get_handover_allowance(context.now);
        Box::new(Self {
            role,
            term,
            start_time: context.now,
            network_allowance,
            deadline: context.now + timeout + network_allowance,
            retry_time: context.now,
            deferred_messages: Vec::new(),
        })
    }

    /// Begins the leader's side.
    pub fn begin_transfer(
        context: &Context,
        consensus: &Consensus,
        successor: Member,
    ) -> Box<Self> {
        let role = Role::Leader { successor };
        Self::new(context, role, consensus.raft.term, HANDOVER_TIMEOUT)
    }

    /// Defers `request`, a `MsgTimeoutNow`, until the log holds the entry that it names.
    pub fn await_last_entry(context: &Context, request: Message) -> Box<Self> {
        let mut handover = Self::new(context, Role::Follower, request.term, MAX_DEFERRAL);
        handover.defer_message(context.now, request);
        handover
    }

    /// Steps `request`, a `MsgTimeoutNow` or a pre-vote. Returns the successor's side if it started a campaign.
    pub fn begin_campaign(
        context: &mut Context,
        consensus: &mut Consensus,
        writer: &mut LogWriter,
        request: Message,
    ) -> Option<Box<Self>> {
        let acknowledgement = build_acknowledgement(consensus, &request).map(Box::new);
        let is_failover = request.msg_type != MessageType::MsgTimeoutNow;
        let message_count = consensus.raft.msgs.len();
        consensus.step_raft(request);
        let is_request = |message: &mut Message| message.msg_type == MessageType::MsgRequestVote;
        let vote_requests: Vec<_> = (consensus.raft.msgs)
            .extract_if(message_count.., is_request)
            .collect();
        if vote_requests.is_empty() {
            return None;
        }
        writer.write_changes(context, consensus);
        // The sync of a vote alone would not advance the replica.
        writer.track_write(consensus, None);
        let role = Role::Successor {
            is_failover,
            vote_requests,
            acknowledgement,
        };
        Some(Self::new(
            context,
            role,
            consensus.raft.term,
            HANDOVER_TIMEOUT,
        ))
    }

    /// Whether this replica leads and has asked a successor to campaign.
    pub fn is_outgoing(&self, consensus: &Consensus) -> bool {
        matches!(self.role, Role::Leader { .. }) && self.is_role_current(consensus)
    }

    /// Whether this replica leads and has asked `member` to campaign.
    pub fn is_transfer_to(&self, consensus: &Consensus, member: Member) -> bool {
        matches!(self.role, Role::Leader { successor } if successor == member)
            && self.is_role_current(consensus)
    }

    /// Whether this replica campaigns, or has won, without a leader's request.
    pub fn is_failover(&self) -> bool {
        matches!(
            self.role,
            Role::Successor {
                is_failover: true,
                ..
            }
        )
    }

    fn is_role_current(&self, consensus: &Consensus) -> bool {
        self.term == consensus.raft.term
            && match (&self.role, consensus.raft.state) {
                (Role::Leader { .. }, StateRole::Leader)
                | (Role::Follower, StateRole::Follower)
                | (Role::Successor { .. }, StateRole::Candidate | StateRole::Leader) => true,
                (Role::Predecessor, StateRole::Follower) => {
                    consensus.raft.leader_id == raft::INVALID_ID
                }
                _ => false,
            }
    }

    /// Whether `message`, which arrived at `arrival_time`, must not be processed yet.
    pub fn must_defer(
        &self,
        context: &Context,
        consensus: &Consensus,
        arrival_time: Duration,
        message: &Message,
    ) -> bool {
        let log = &consensus.raft.raft_log;
        context.now < arrival_time + MAX_DEFERRAL + self.network_allowance
            && self.is_role_current(consensus)
            && match self.role {
                // The leader first learns that its last entries committed, and answers their callers.
                Role::Leader { .. } => message.term > self.term && log.applied < log.last_index(),
                Role::Follower => {
                    message.msg_type == MessageType::MsgTimeoutNow
                        && consensus.get_last_log_id() < get_log_id(message)
                }
                Role::Predecessor | Role::Successor { .. } => false,
            }
    }

    pub fn defer_message(&mut self, arrival_time: Duration, message: Message) {
        if self.deferred_messages.len() < MAX_DEFERRED_MESSAGE_COUNT {
            self.deferred_messages.push((arrival_time, message));
        }
    }

    pub fn take_deferred_messages(&mut self) -> Vec<(Duration, Message)> {
        std::mem::take(&mut self.deferred_messages)
    }

    /// Updates the role and the deadline, and returns whether the handover continues.
    pub fn poll_active(
        &mut self,
        context: &Context,
        consensus: &Consensus,
        writer: &LogWriter,
        is_serving: bool,
    ) -> bool {
        let raft = &consensus.raft;
        match self.role {
            Role::Leader { .. } if raft.term > self.term => {
                (self.role, self.term) = (Role::Predecessor, raft.term);
                self.deadline = context.now + CAMPAIGN_TIMEOUT + self.network_allowance;
            }
            Role::Leader { successor }
                if !context.peers.is_reachable(successor.node)
                    || !consensus.membership.contains(successor.replica) =>
            {
                return false;
            }
            Role::Leader { .. } if raft.raft_log.applied == raft.raft_log.last_index() => {
                self.deadline = self
                    .deadline
                    .min(context.now + CAMPAIGN_TIMEOUT + self.network_allowance);
            }
            Role::Successor { .. } if is_serving => return false,
            // The deferred votes must outlast a slow sync.
            Role::Successor { .. } if !writer.is_synced(context) => {
                self.deadline = self
                    .deadline
                    .max(context.now + CAMPAIGN_TIMEOUT + self.network_allowance);
            }
            _ => {}
        }
        self.is_role_current(consensus) && context.now < self.deadline
    }

    /// Sends or repeats this side's messages. `followers` is present while this replica leads.
    pub fn send_due_messages(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        followers: Option<&Followers>,
        writer: &LogWriter,
        readiness: Readiness,
    ) {
        if context.now < self.retry_time {
            return;
        }
        let interval = MIN_RETRY_INTERVAL
            .max(context.disk.sync_meter.get_sustained_latency() / 2)
            .max(context.peers.get_pause_allowance(context.now) / RETRY_PAUSE_DIVISOR)
            + (context.now - self.start_time) / RETRY_AGE_DIVISOR;
        let interval = interval.min(self.deadline - context.now);
        self.retry_time = context.set_timer(consensus.group, interval);
        if let Some(followers) = followers {
            followers.resend_entries(context, consensus);
        }
        match &self.role {
            Role::Leader { successor } => {
                let last_id = consensus.get_last_log_id();
                consensus.raft.send_timeout_now(successor.replica.0);
                // `raft` leaves these fields of the message unused.
                let request = (consensus.raft.msgs.last_mut()).expect("raft queued the message");
                (request.log_term, request.index) = (last_id.term, last_id.index);
            }
            Role::Successor {
                vote_requests,
                acknowledgement,
                ..
            } if consensus.raft.state == StateRole::Candidate => {
                // Unlike a vote request, an acknowledgement promises a durable log.
                let acknowledgement =
                    (acknowledgement.as_deref()).filter(|_| writer.is_synced(context));
                for message in acknowledgement.into_iter().chain(vote_requests) {
                    if let Some(voter) = consensus.find_member(message.to) {
                        let message = message.clone().into();
                        let message = ReplicaMessage::Raft { readiness, message };
                        consensus.send_message(context, 0, voter, message);
                    }
                }
            }
            Role::Successor { .. } | Role::Predecessor | Role::Follower => {}
        }
    }
}
