//! The leader's side of log replication: appends, follower progress and retransmission.
//!
//! Invariant: what an older incarnation of a follower acknowledged never counts towards a commit
//! once a newer one is accepted, because its disk may have been rolled back.

use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use raft::{Progress, ProgressState, StateRole};

use super::Replica;
use crate::context::Context;
use crate::membership::Member;
use crate::message::Readiness;
use crate::peers::PeerChange;
use crate::{NodeId, ReplicaId};

/// What a leader knows of a follower, besides `raft`'s progress.
#[derive(Debug)]
pub(super) struct Follower {
    pub member: Member,
    pub readiness: Readiness,
    /// The last entry that the lazy scheduler holds back from it.
    pub deferred_index: Option<u64>,
    /// When its snapshot counts as lost, if it answers heartbeats without acknowledging it.
    pub snapshot_deadline: Duration,
    /// The matched index at the last retransmission check, if a reply was outstanding then.
    stalled_index: Option<u64>,
}

impl Follower {
    pub fn new(member: Member) -> Self {
        Self {
            member,
            readiness: Readiness::Lagging,
            deferred_index: None,
            snapshot_deadline: Duration::ZERO,
            stalled_index: None,
        }
    }

    pub fn accepts_entries(&self, context: &Context) -> bool {
        self.readiness >= Readiness::Lagging && context.peers.is_reachable(self.member.node)
    }
}

impl Replica {
    pub(super) fn get_progress(&self, replica: ReplicaId) -> &Progress {
        self.raft
            .prs()
            .get(replica.0)
            .expect("raft tracks every member")
    }

    pub(super) fn get_followers(&self) -> &[Follower] {
        self.leadership
            .as_ref()
            .map_or(&[], |leadership| &leadership.followers)
    }

    pub(super) fn get_followers_mut(&mut self) -> &mut [Follower] {
        self.leadership
            .as_mut()
            .map_or(&mut [], |leadership| &mut leadership.followers)
    }

    fn find_follower(&mut self, replica: ReplicaId) -> Option<&mut Follower> {
        self.get_followers_mut()
            .iter_mut()
            .find(|follower| follower.member.replica == replica)
    }

    pub(super) fn set_follower_readiness(&mut self, replica: ReplicaId, readiness: Readiness) {
        if let Some(follower) = self.find_follower(replica) {
            follower.readiness = readiness;
        }
    }

    pub(super) fn has_pending_entries(&self, replica: ReplicaId) -> bool {
        let progress = self.get_progress(replica);
        let is_probe_due = progress.state == ProgressState::Probe && progress.matched == 0;
        !progress.is_paused()
            && (is_probe_due || progress.next_idx <= self.raft.raft_log.last_index())
    }

    pub(super) fn send_pending_entries(&mut self, replica: ReplicaId) {
        while self.has_pending_entries(replica) {
            let message_count = self.raft.msgs.len();
            self.raft.send_append(replica.0);
            if self.raft.msgs.len() == message_count {
                // The follower waits for a snapshot.
                break;
            }
            // `raft` awaits the reply to a probe only if the probe carries entries.
            let progress = self.raft.mut_prs().get_mut(replica.0);
            progress
                .filter(|progress| progress.state == ProgressState::Probe)
                .map(Progress::pause);
        }
    }

    pub(super) fn send_appends(&mut self, context: &mut Context) {
        for index in 0..self.get_followers().len() {
            let follower = &self.get_followers()[index];
            let replica = follower.member.replica;
            if self.has_pending_entries(replica)
                && follower.accepts_entries(context)
                && !self.defer_append(context, index)
            {
                self.send_pending_entries(replica);
            }
        }
    }

    /// Sends a Raft heartbeat to one follower. Its reply resumes replication to it.
    pub(super) fn send_heartbeat(&mut self, replica: ReplicaId) {
        let message_count = self.raft.msgs.len();
        self.raft.ping();
        let heartbeat = self
            .raft
            .msgs
            .drain(message_count..)
            .find(|message| message.to == replica.0);
        self.raft.msgs.extend(heartbeat);
    }

    pub(super) fn handle_follower_response(&mut self, context: &Context, response: Message) {
        let (replica, index) = (response.from, response.index);
        let is_current = self.raft.state == StateRole::Leader && response.term == self.raft.term;
        let Some(follower) = self
            .find_follower(ReplicaId(replica))
            .filter(|_| is_current)
        else {
            // A removed replica must not depose the leader with its term.
            if self.membership.contains(ReplicaId(replica)) {
                self.step_raft(response);
            }
            return;
        };
        let is_acknowledgement =
            response.msg_type == MessageType::MsgAppendResponse && !response.reject;
        let is_snapshot_overdue = context.now >= follower.snapshot_deadline;
        self.raft.mut_store().withholds_entries =
            follower.deferred_index.is_some() && is_acknowledgement;
        self.step_raft(response);
        self.raft.mut_store().withholds_entries = false;
        let last_index = self.raft.raft_log.last_index();

        let progress = self
            .raft
            .mut_prs()
            .get_mut(replica)
            .expect("raft tracks every member");
        // A reordered rejection can move `next_idx` to or below `matched` (raft-rs pull request 557).
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
        // `raft` sends no probe to a follower that has every entry, so none would be acknowledged.
        let is_match_known = progress.matched == last_index
            || (is_acknowledgement && index == progress.matched && index > 0);
        if progress.state == ProgressState::Probe && is_match_known {
            progress.become_replicate();
        } else if progress.state == ProgressState::Snapshot && is_snapshot_overdue {
            progress.snapshot_failure();
            progress.become_probe();
        }
    }

    pub(super) fn update_follower_progress(&mut self, node: NodeId, change: PeerChange) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        leadership.reconfiguration.reset_backoff();
        let next_index = self.raft.raft_log.last_index() + 1;
        let mut reachable_replicas = Vec::new();
        for follower in leadership
            .followers
            .iter_mut()
            .filter(|follower| follower.member.node == node)
        {
            let progress = self
                .raft
                .mut_prs()
                .get_mut(follower.member.replica.0)
                .expect("raft tracks every member");
            match change {
                PeerChange::Restarted => {
                    *follower = Follower::new(follower.member);
                    (progress.matched, progress.committed_index) = (0, 0);
                    progress.become_probe();
                    progress.next_idx = next_index;
                }
                PeerChange::Unreachable if progress.state == ProgressState::Replicate => {
                    progress.become_probe()
                }
                PeerChange::Unreachable => {}
                PeerChange::Reachable => reachable_replicas.push(follower.member.replica),
            }
        }
        for replica in reachable_replicas {
            self.send_heartbeat(replica);
        }
    }

    fn awaits_reply(&self, follower: &Follower) -> bool {
        let progress = self.get_progress(follower.member.replica);
        progress.state != ProgressState::Replicate
            || progress.matched + 1 < progress.next_idx
            || progress.committed_index < self.membership.id.index
            || follower.readiness < Readiness::Following
            || self.raft.pending_read_count() > 0
    }

    /// Whether this replica leads and waits for something that a lost message could prevent.
    pub fn needs_retransmit(&self) -> bool {
        self.leadership.is_some()
            && (self.is_reconfiguring()
                || self
                    .get_followers()
                    .iter()
                    .any(|follower| self.awaits_reply(follower)))
    }

    /// Runs once per heartbeat interval: prompts followers that made no progress in the last one,
    /// and steps down without a reachable quorum.
    pub fn retransmit(&mut self, context: &mut Context) {
        for index in 0..self.get_followers().len() {
            let follower = &self.get_followers()[index];
            let Member { replica, node } = follower.member;
            let stalled_index = self
                .awaits_reply(follower)
                .then(|| self.get_progress(replica).matched);
            let is_stalled = stalled_index.is_some() && stalled_index == follower.stalled_index;
            if (is_stalled || self.raft.pending_read_count() > 0)
                && context.peers.is_reachable(node)
            {
                self.send_heartbeat(replica);
            }
            self.get_followers_mut()[index].stalled_index = stalled_index;
        }
        let has_quorum = self.membership.has_quorum(|voter| {
            let follower = self
                .get_followers()
                .iter()
                .find(|follower| follower.member == *voter);
            follower.is_none_or(|follower| follower.accepts_entries(context))
        });
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        if has_quorum {
            leadership.quorum_lost_at = None;
        } else if context.now
            >= *leadership.quorum_lost_at.get_or_insert(context.now) + context.config.peer_timeout
        {
            self.step_down(context);
        }
    }
}
