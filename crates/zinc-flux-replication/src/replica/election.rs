//! When a replica campaigns.
//!
//! A follower keeps its leader until that leader's node is unreachable or restarted, or until the
//! leader says otherwise. It then starts pre-votes, in an order that avoids split votes and that
//! favors replicas whose host is ready.

use std::time::Duration;

use raft::StateRole;

use super::consensus::Consensus;
use super::rejoin::Rejoin;
use crate::config::RETRANSMIT_INTERVAL;
use crate::context::Context;
use crate::membership::Member;
use crate::{GroupId, LogId, ReplicaId};

/// The interval between the first campaigns of two replicas of a group.
const CAMPAIGN_STAGGER: Duration = Duration::from_millis(8);
/// The time by which a replica whose host is not ready yields to the others.
const UNREADY_DELAY: Duration = Duration::from_millis(60);
/// A term's candidate, its voter and then its first entry each wait for up to two syncs.
const MAX_ELECTION_SYNC_COUNT: u32 = 5;

#[derive(Debug, Default)]
pub(super) struct ElectionTimer {
    deadline: Option<Duration>,
    attempt_count: u32,
    lost_leader: Option<ReplicaId>,
    /// When this replica entered a term whose election may still be under way.
    election_start_time: Option<Duration>,
}

pub(super) fn can_campaign(consensus: &Consensus, rejoin: &Rejoin) -> bool {
    let raft = &consensus.raft;
    // A single voter wins at once, and `raft` requires a new leader's log to be durable.
    let is_durable = raft.raft_log.persisted == raft.raft_log.last_index();
    raft.promotable()
        && rejoin.permits_candidate(consensus.get_last_log_id())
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
    pub fn clear_leader_if(&mut self, consensus: &mut Consensus, replica: ReplicaId) {
        let raft = &mut consensus.raft;
        if raft.state == StateRole::Follower && raft.leader_id == replica.0 {
            raft.leader_id = raft::INVALID_ID;
            *self = Self {
                lost_leader: Some(replica),
                ..Self::default()
            };
        }
    }

    /// Returns whether a due replica campaigns. It first leaves that to a voter with a faster disk.
    pub fn begin_attempt(
        &mut self,
        context: &mut Context,
        consensus: &Consensus,
        rejoin: &Rejoin,
    ) -> bool {
        let is_reachable = |voter: &Member| {
            voter.replica == consensus.get_id() || context.peers.is_reachable(voter.node)
        };
        let campaigns = can_campaign(consensus, rejoin)
            && consensus.membership.has_quorum(is_reachable)
            && (self.has_retried() || !consensus.has_faster_voter(context));
        // An outage below the peer timeout can fail a campaign, and its end resets no backoff.
        let max_exponent = if campaigns { 1 } else { u32::MAX };
        let delay = context.draw_backoff((self.attempt_count - 1).min(max_exponent));
        self.deadline = Some(context.set_timer(consensus.group, delay));
        campaigns
    }

    /// Gives an election that is under way the time to finish.
    pub fn await_election(&mut self, context: &mut Context, group: GroupId) {
        self.election_start_time = Some(context.now);
        self.postpone_campaign(context, group);
    }

    /// Whether syncs are so slow that the election of the current term may still succeed. The
    /// measure grows while a sync is in flight, so it also covers a disk that has just slowed down.
    fn is_election_pending(&self, context: &Context, consensus: &Consensus) -> bool {
        let Some(start_time) = self.election_start_time else {
            return false;
        };
        let is_reachable =
            |node| node == context.config.node_id || context.peers.is_reachable(node);
        let candidate = consensus.find_member(consensus.raft.vote);
        let other_nodes = (consensus.membership.iter_voters().map(|voter| voter.node))
            .filter(|&node| context.peers.is_reachable(node));
        let response_time = other_nodes
            .map(|node| context.peers.get_response_time(context.now, node))
            .min();
        let sync_latency = context.disk.sync_meter.get_latency(context.now);
        candidate.is_some_and(|candidate| is_reachable(candidate.node))
            && context.now
                < start_time
                    + sync_latency.max(response_time.unwrap_or_default()) * MAX_ELECTION_SYNC_COUNT
    }

    fn postpone_campaign(&mut self, context: &mut Context, group: GroupId) {
        let delay = context.draw_backoff(self.attempt_count);
        self.deadline = Some(context.set_timer(group, delay));
    }

    pub fn expedite_campaign(&mut self, context: &Context) {
        self.deadline = Some(context.get_timer_time());
    }

    fn get_first_campaign_delay(&self, consensus: &Consensus, is_host_ready: bool) -> Duration {
        let voters = consensus.membership.voters.iter();
        let rivals = voters.filter(|voter| Some(voter.replica) != self.lost_leader);
        // Replica IDs are random, so the groups of a failed node spread over the survivors.
        let rank = (rivals.filter(|voter| voter.replica < consensus.get_id())).count() as u32;
        let yields = !is_host_ready && !consensus.raft.prs().is_singleton();
        CAMPAIGN_STAGGER * rank + UNREADY_DELAY * u32::from(yields)
    }

    /// Returns whether a replica without a leader is due to call `begin_attempt`.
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
        let time = match self.attempt_count {
            0 => context.now,
            _ => context.get_timer_time(),
        };
        if self.deadline.is_some_and(|deadline| time < deadline) {
            return false;
        }
        if self.is_election_pending(context, consensus) {
            self.deadline = Some(context.set_timer(consensus.group, RETRANSMIT_INTERVAL));
            return false;
        }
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
