//! A replica's time as leader: its start, proposals, linearizable reads, transfer and end.
//!
//! Invariant: `Replica::leadership` is present exactly while `raft` leads, and `LeadershipLost`
//! precedes every entry that another leader commits.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{Message, MessageType};
use raft::{ProgressState, StateRole};

use super::Replica;
use super::append::Follower;
use super::reconfigure::Reconfiguration;
use crate::context::Context;
use crate::membership::{Member, Membership};
use crate::message::{Readiness, build_entry};
use crate::{GroupError, GroupEvent, LogId, NodeId};

#[derive(Debug, Default)]
pub(super) struct Leadership {
    term: u64,
    /// Whether `LeadershipAcquired` was delivered.
    pub is_serving: bool,
    pub followers: Vec<Follower>,
    pub reconfiguration: Reconfiguration,
    /// Since when the reachable voters are no quorum.
    pub quorum_lost_at: Option<Duration>,
    /// Whether `LeadershipLost` was delivered, although `raft` still leads.
    has_resigned: bool,
    /// Read tokens that will share the next heartbeat round.
    new_reads: Vec<u64>,
    /// Read tokens by heartbeat round, oldest first, like `raft`'s read states.
    read_rounds: VecDeque<Vec<u64>>,
    read_round_count: u64,
}

impl Leadership {
    pub fn update_followers(&mut self, membership: &Membership, leader: u64) {
        self.followers
            .retain(|follower| membership.contains(follower.member.replica));
        for &member in membership
            .iter_members()
            .filter(|member| member.replica.0 != leader)
        {
            if self
                .followers
                .iter()
                .all(|follower| follower.member != member)
            {
                self.followers.push(Follower::new(member));
            }
        }
    }
}

impl Replica {
    pub(super) fn update_leadership(&mut self, context: &mut Context) {
        let term = (self.raft.state == StateRole::Leader).then_some(self.raft.term);
        if term == self.leadership.as_ref().map(|leadership| leadership.term) {
            return;
        }
        if self.is_serving() {
            context
                .events
                .push_back(GroupEvent::LeadershipLost { group: self.group });
        }
        self.raft.read_states.clear();
        self.election_timer = Default::default();
        self.leadership = term.map(|term| Leadership {
            term,
            ..Leadership::default()
        });
        if let Some(leadership) = &mut self.leadership {
            leadership.update_followers(&self.membership, self.raft.id);
            context.counters.election_count += 1;
        } else {
            self.postpone_election(context);
        }
    }

    pub(super) fn start_serving(&mut self, context: &mut Context) {
        if let Some(leadership) = &mut self.leadership
            && !leadership.is_serving
            && !leadership.has_resigned
            && self.raft.apply_to_current_term()
        {
            leadership.is_serving = true;
            context.events.push_back(GroupEvent::LeadershipAcquired {
                group: self.group,
                term: leadership.term,
            });
        }
    }

    pub fn is_serving(&self) -> bool {
        self.leadership
            .as_ref()
            .is_some_and(|leadership| leadership.is_serving)
    }

    pub(super) fn get_serving_leadership(&mut self) -> Result<&mut Leadership, GroupError> {
        let leadership = self
            .leadership
            .as_mut()
            .filter(|leadership| leadership.is_serving);
        leadership.ok_or(GroupError::NotLeader { group: self.group })
    }

    pub fn step_down(&mut self, context: &mut Context) {
        if self.leadership.is_some() {
            let term = self.raft.term;
            self.raft.become_follower(term, raft::INVALID_ID);
            self.update_leadership(context);
        }
    }

    pub fn propose(&mut self, data: Bytes) -> Result<LogId, GroupError> {
        self.get_serving_leadership()?;
        Ok(self.append_entry(false, data))
    }

    /// Appends to the leader's log. The next `advance` writes and sends all new entries together.
    pub(super) fn append_entry(&mut self, is_membership: bool, data: Bytes) -> LogId {
        let is_appended =
            self.raft
                .append_entry(&mut [build_entry(LogId::default(), is_membership, data)]);
        assert!(is_appended, "raft has no limit on uncommitted entries");
        LogId {
            term: self.raft.term,
            index: self.raft.raft_log.last_index(),
        }
    }

    pub fn request_read_index(&mut self, token: u64) -> Result<(), GroupError> {
        self.get_serving_leadership()?.new_reads.push(token);
        Ok(())
    }

    pub(super) fn advance_reads(&mut self, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        if !leadership.new_reads.is_empty() {
            leadership
                .read_rounds
                .push_back(std::mem::take(&mut leadership.new_reads));
            leadership.read_round_count += 1;
            let round = Bytes::copy_from_slice(&leadership.read_round_count.to_le_bytes());
            let entries = vec![build_entry(LogId::default(), false, round)].into();
            self.step_raft(Message {
                msg_type: MessageType::MsgReadIndex,
                entries,
                ..Message::default()
            });
        }
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let applied_index = self.raft.raft_log.applied;
        let ready_count = self
            .raft
            .read_states
            .iter()
            .take_while(|state| state.index <= applied_index)
            .count();
        self.raft.read_states.drain(..ready_count);
        for token in leadership.read_rounds.drain(..ready_count).flatten() {
            context.events.push_back(GroupEvent::ReadReady {
                group: self.group,
                token,
            });
        }
    }

    /// Whether this replica leads and knows `member` to be replicating with at least `readiness`.
    pub(super) fn is_member_at_least(
        &self,
        context: &Context,
        member: &Member,
        readiness: Readiness,
    ) -> bool {
        let Some(leadership) = &self.leadership else {
            return false;
        };
        if member.replica == self.get_id() {
            return self.get_readiness(context) >= readiness;
        }
        leadership
            .followers
            .iter()
            .any(|follower| follower.member == *member && follower.readiness >= readiness)
            && context.peers.is_reachable(member.node)
            && self.get_progress(member.replica).state == ProgressState::Replicate
    }

    /// Returns the voter on `node`, or on any other node, that has `readiness` and the longest log.
    pub(super) fn find_successor(
        &self,
        context: &Context,
        node: Option<NodeId>,
        readiness: Readiness,
    ) -> Option<Member> {
        let voters = self.membership.voters.iter().copied();
        voters
            .filter(|voter| {
                voter.replica != self.get_id() && node.is_none_or(|node| node == voter.node)
            })
            .filter(|voter| self.is_member_at_least(context, voter, readiness))
            .max_by_key(|voter| (self.get_progress(voter.replica).matched, voter.replica))
    }

    pub fn get_successor_index(&self, context: &Context, node: NodeId) -> Option<u64> {
        let successor = self.find_successor(context, Some(node), Readiness::ReadyToLead)?;
        let matched_index = self.get_progress(successor.replica).matched;
        Some(matched_index.min(self.raft.raft_log.committed))
    }

    /// Returns a successor if this leader is being removed, or if another voter is more ready.
    fn find_required_successor(
        &self,
        context: &Context,
        leadership: &Leadership,
    ) -> Option<Member> {
        let is_leaving = self
            .membership
            .voters
            .iter()
            .all(|voter| voter.replica != self.get_id());
        if !is_leaving && self.is_host_ready && !context.is_disk_stalled {
            return None;
        }
        let preferred_node = leadership.reconfiguration.target_nodes.first().copied();
        let min_readiness = if is_leaving {
            Readiness::Following
        } else {
            Readiness::ReadyToLead
        };
        self.find_successor(context, preferred_node, Readiness::ReadyToLead)
            .or_else(|| self.find_successor(context, None, Readiness::ReadyToLead))
            .or_else(|| self.find_successor(context, None, min_readiness))
    }

    /// Starts a handover that the caller has not asked for, and therefore ends its proposals.
    pub(super) fn resign_if_required(&mut self, context: &mut Context) {
        if !self.is_handing_over()
            && let Some(leadership) = &self.leadership
            && let Some(successor) = self.find_required_successor(context, leadership)
            && let Some(leadership) = &mut self.leadership
        {
            leadership.has_resigned = true;
            if std::mem::take(&mut leadership.is_serving) {
                context
                    .events
                    .push_back(GroupEvent::LeadershipLost { group: self.group });
            }
            self.hand_over_to(context, successor);
            self.advance_handover(context);
        }
    }
}
