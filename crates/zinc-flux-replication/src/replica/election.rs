//! When a replica campaigns.
//!
//! A follower keeps its leader until that leader's node is unreachable or restarted, or until the
//! leader says otherwise. It then starts pre-votes, in an order that avoids split votes and that
//! favors replicas whose host is ready.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::Replica;
use crate::context::Context;
use crate::{LogId, ReplicaId};

/// The interval between the first campaigns of two replicas of a group.
const CAMPAIGN_STAGGER: Duration = Duration::from_millis(20);
/// The number of stagger intervals by which a replica whose host is not ready yields to the others.
const UNREADY_RANK: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct ElectionTimer {
    deadline: Option<Duration>,
    attempt_count: u32,
    lost_leader: Option<ReplicaId>,
}

impl ElectionTimer {
    /// Retries soon after a long wait, because a peer has returned.
    pub fn reset_backoff(&mut self) {
        if self.attempt_count > 0 {
            (self.deadline, self.attempt_count) = (None, 0);
        }
    }
}

impl Replica {
    pub(super) fn forget_leader_if(&mut self, replica: ReplicaId) {
        if self.raft.state == StateRole::Follower && self.raft.leader_id == replica.0 {
            self.raft.leader_id = raft::INVALID_ID;
            self.election_timer = ElectionTimer {
                lost_leader: Some(replica),
                ..ElectionTimer::default()
            };
        }
    }

    pub(super) fn can_campaign(&self, context: &Context) -> bool {
        // A single voter wins at once, and `raft` requires a new leader's log to be durable.
        let is_durable = self.raft.raft_log.persisted == self.raft.raft_log.last_index();
        self.raft.promotable()
            && self.rejoin.permits_candidate(self.get_last_log_id())
            && !context.is_disk_stalled
            && (is_durable || !self.raft.prs().is_singleton())
    }

    /// Gives an election that is under way the time to finish.
    pub(super) fn postpone_election(&mut self, context: &mut Context) {
        let delay = context.draw_backoff(self.election_timer.attempt_count);
        self.election_timer.deadline = Some(context.set_timer(self.group, delay));
    }

    fn get_first_campaign_delay(&self) -> Duration {
        let lost_leader = self.election_timer.lost_leader;
        let rivals = self
            .membership
            .voters
            .iter()
            .filter(|voter| Some(voter.replica) != lost_leader);
        // Replica IDs are random, so the groups of a failed node spread over the survivors.
        let rank = rivals.filter(|voter| voter.replica < self.get_id()).count() as u32;
        let yields = !self.is_host_ready && !self.raft.prs().is_singleton();
        CAMPAIGN_STAGGER * (rank + if yields { UNREADY_RANK } else { 0 })
    }

    pub(super) fn advance_election(&mut self, context: &mut Context) {
        if self.find_member(self.raft.leader_id).is_some()
            || !self.is_initialized()
            || self.rejoin.is_probing()
        {
            self.election_timer = ElectionTimer::default();
            return;
        }
        // A leader that a membership change has removed is no longer a leader.
        self.raft.leader_id = raft::INVALID_ID;
        if self.election_timer.deadline.is_none() {
            if self.raft.state == StateRole::Candidate {
                self.postpone_election(context);
            } else {
                self.election_timer.deadline =
                    Some(context.set_timer(self.group, self.get_first_campaign_delay()));
            }
        }
        if self
            .election_timer
            .deadline
            .is_some_and(|deadline| context.now < deadline)
        {
            return;
        }
        self.postpone_election(context);
        self.election_timer.attempt_count += 1;
        if self.can_campaign(context) {
            self.step_raft(Message {
                msg_type: MessageType::MsgHup,
                ..Message::default()
            });
        } else {
            for &voter in self.membership.iter_voters() {
                self.send_follower_status(context, voter);
            }
            if self.election_timer.attempt_count > 1 {
                self.rejoin.refresh_log_floor();
            }
        }
    }

    pub(super) fn handle_vote_request(&mut self, context: &mut Context, request: Message) {
        let candidate = ReplicaId(request.from);
        let candidate_log_id = LogId {
            term: request.log_term,
            index: request.index,
        };
        let is_newer_term = request.term > self.raft.term;
        if is_newer_term {
            self.forget_leader_if(candidate);
        }
        if self.is_initialized() && self.rejoin.permits_candidate(candidate_log_id) {
            self.step_raft(request);
        }
        if self.raft.state == StateRole::Leader {
            self.send_heartbeat(candidate);
        } else if let Some(leader) = self.find_member(self.raft.leader_id) {
            self.send_follower_status(context, leader);
        } else if self.raft.state == StateRole::Candidate {
            // This replica's own election is under way.
        } else if candidate_log_id < self.get_last_log_id() {
            // The candidate cannot win this vote, but it is known to have no leader and can grant its own.
            if self.can_campaign(context) {
                self.election_timer.deadline = Some(context.now);
            }
        } else if is_newer_term {
            self.yield_to_candidate(context, candidate, candidate_log_id);
        }
    }

    /// Of two simultaneous pre-candidates, the one with the shorter log or higher ID withdraws.
    fn yield_to_candidate(
        &mut self,
        context: &mut Context,
        candidate: ReplicaId,
        candidate_log_id: LogId,
    ) {
        if self.raft.state == StateRole::PreCandidate
            && (candidate_log_id > self.get_last_log_id() || candidate < self.get_id())
        {
            let term = self.raft.term;
            self.raft.become_follower(term, raft::INVALID_ID);
        }
        // Only the first campaign yields, so that a candidate which cannot win blocks no one.
        if self.election_timer.attempt_count == 0 {
            self.postpone_election(context);
            self.election_timer.attempt_count = 1;
        }
    }
}
