//! When a replica campaigns.
//!
//! A follower keeps its leader until that leader's node is unreachable or restarted, or until the
//! leader says otherwise. It then starts pre-votes, in an order that avoids split votes and that
//! favors replicas whose host is ready.

use std::time::Duration;

use raft::StateRole;

use super::consensus::Consensus;
use super::rejoin::Rejoin;
use crate::context::Context;
use crate::{GroupId, LogId, ReplicaId};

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

pub(super) fn can_campaign(context: &Context, consensus: &Consensus, rejoin: &Rejoin) -> bool {
    let raft = &consensus.raft;
    // A single voter wins at once, and `raft` requires a new leader's log to be durable.
    let is_durable = raft.raft_log.persisted == raft.raft_log.last_index();
    raft.promotable()
        && rejoin.permits_candidate(consensus.get_last_log_id())
        && !context.is_disk_stalled
        && (is_durable || !raft.prs().is_singleton())
}

impl ElectionTimer {
    /// Retries soon after a long wait, because a peer has returned.
    pub fn reset_backoff(&mut self) {
        if self.attempt_count > 0 {
            (self.deadline, self.attempt_count) = (None, 0);
        }
    }

    pub fn has_retried(&self) -> bool {
        self.attempt_count > 1
    }

    /// Starts the timer if this replica follows `replica`, which it then no longer does.
    pub fn forget_leader_if(&mut self, consensus: &mut Consensus, replica: ReplicaId) {
        let raft = &mut consensus.raft;
        if raft.state == StateRole::Follower && raft.leader_id == replica.0 {
            raft.leader_id = raft::INVALID_ID;
            *self = Self {
                lost_leader: Some(replica),
                ..Self::default()
            };
        }
    }

    /// Gives an election that is under way the time to finish.
    pub fn postpone_campaign(&mut self, context: &mut Context, group: GroupId) {
        let delay = context.draw_backoff(self.attempt_count);
        self.deadline = Some(context.set_timer(group, delay));
    }

    pub fn expedite_campaign(&mut self, context: &Context) {
        self.deadline = Some(context.now);
    }

    fn get_first_campaign_delay(&self, consensus: &Consensus, is_host_ready: bool) -> Duration {
        let voters = consensus.membership.voters.iter();
        let rivals = voters.filter(|voter| Some(voter.replica) != self.lost_leader);
        // Replica IDs are random, so the groups of a failed node spread over the survivors.
        let rank = (rivals.filter(|voter| voter.replica < consensus.get_id())).count() as u32;
        let yields = !is_host_ready && !consensus.raft.prs().is_singleton();
        CAMPAIGN_STAGGER * (rank + if yields { UNREADY_RANK } else { 0 })
    }

    /// Returns whether a replica without a leader is due to campaign, and schedules its next attempt.
    pub fn poll_campaign(
        &mut self,
        context: &mut Context,
        consensus: &Consensus,
        is_host_ready: bool,
    ) -> bool {
        if self.deadline.is_none() {
            if consensus.raft.state == StateRole::Candidate {
                self.postpone_campaign(context, consensus.group);
            } else {
                let delay = self.get_first_campaign_delay(consensus, is_host_ready);
                self.deadline = Some(context.set_timer(consensus.group, delay));
            }
        }
        if self.deadline.is_some_and(|deadline| context.now < deadline) {
            return false;
        }
        self.postpone_campaign(context, consensus.group);
        self.attempt_count += 1;
        true
    }

    /// Of two simultaneous pre-candidates, the one with the shorter log or higher ID withdraws.
    pub fn yield_to_candidate(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        candidate: ReplicaId,
        candidate_log_id: LogId,
    ) {
        if consensus.raft.state == StateRole::PreCandidate
            && (candidate_log_id > consensus.get_last_log_id() || candidate < consensus.get_id())
        {
            consensus.become_follower();
        }
        // Only the first campaign yields, so that a candidate which cannot win blocks no one.
        if self.attempt_count == 0 {
            self.postpone_campaign(context, consensus.group);
            self.attempt_count = 1;
        }
    }
}
