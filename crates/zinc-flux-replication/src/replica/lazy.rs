//! The lazy second follower.
//!
//! A commit needs the leader and one follower. The other follower receives the entries of all
//! groups in one packet per `lazy_follower_delay`, which saves it most wake-ups and syncs. When the
//! leader's disk or the eager follower is slow, both followers are eager (hedging).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::Replica;
use crate::context::Context;
use crate::membership::{FULL_VOTER_COUNT, Member};
use crate::message::Readiness;
use crate::{GroupId, NodeId};

/// An entry that is not durable on the leader and the eager follower by then starts hedging.
const HEDGE_DELAY: Duration = Duration::from_millis(10);
/// How long hedging lasts after the most recent slow entry.
const HEDGE_DURATION: Duration = Duration::from_millis(250);

/// A smaller flush is cheaper in a packet that leaves anyway than in one of its own.
const MIN_LARGE_FLUSH_GROUP_COUNT: usize = 16;

/// An entry whose commit is expected from the leader and `eager_follower` alone.
#[derive(Debug)]
pub(crate) struct CommitCheck {
    deadline: Duration,
    pub group: GroupId,
    index: u64,
    eager_follower: Member,
    lazy_node: NodeId,
}

#[derive(Debug, Default)]
struct LazyPeer {
    deferred_groups: Vec<GroupId>,
    next_flush_at: Duration,
    hedge_until: Duration,
}

/// Decides when each peer receives its deferred entries. It sets no timer: it is polled whenever
/// the node runs, which is at least once per heartbeat interval.
#[derive(Debug, Default)]
pub(crate) struct LazyScheduler {
    peers: BTreeMap<NodeId, LazyPeer>,
    commit_checks: VecDeque<CommitCheck>,
}

impl LazyScheduler {
    pub fn poll_commit_check(&mut self, now: Duration) -> Option<CommitCheck> {
        self.commit_checks
            .pop_front_if(|check| check.deadline <= now)
    }

    /// Makes each large flush that is due by `deadline` due at once. Returns whether there is one.
    pub fn expedite_large_flushes(&mut self, deadline: Duration) -> bool {
        let mut has_flush = false;
        for peer in self.peers.values_mut() {
            if peer.deferred_groups.len() >= MIN_LARGE_FLUSH_GROUP_COUNT
                && peer.next_flush_at <= deadline
            {
                (peer.next_flush_at, has_flush) = (Duration::ZERO, true);
            }
        }
        has_flush
    }

    /// Returns a peer whose deferred groups are due. The first entries after an idle
    /// `lazy_follower_delay` are due at once.
    pub fn poll_flush(
        &mut self,
        now: Duration,
        lazy_follower_delay: Duration,
    ) -> Option<(NodeId, Vec<GroupId>)> {
        let (&node, peer) = self.peers.iter_mut().find(|(_, peer)| {
            !peer.deferred_groups.is_empty()
                && (now >= peer.next_flush_at || now < peer.hedge_until)
        })?;
        peer.next_flush_at = now + lazy_follower_delay;
        Some((node, std::mem::take(&mut peer.deferred_groups)))
    }
}

impl Replica {
    /// Queues the follower at `index` for a later flush if the other follower suffices for a
    /// commit, and returns whether it did.
    pub(super) fn defer_append(&mut self, context: &mut Context, index: usize) -> bool {
        let followers = self.get_followers();
        if context.config.lazy_follower_delay.is_zero()
            || followers.len() != FULL_VOTER_COUNT - 1
            || self.is_reconfiguring()
        {
            return false;
        }
        let (lazy_node, eager_follower) =
            (followers[index].member.node, followers[1 - index].member);
        // All groups of a leader choose the next node ID, so each node of a replica set is eager once.
        let get_distance = |node: NodeId| node.0.wrapping_sub(context.config.node_id.0);
        if get_distance(lazy_node) <= get_distance(eager_follower.node)
            || !self.is_member_at_least(context, &eager_follower, Readiness::Following)
        {
            return false;
        }
        let scheduler = &mut context.lazy_scheduler;
        let last_index = self.raft.raft_log.last_index();
        let group = self.group;
        let follower = &mut self.get_followers_mut()[index];
        let previous_index = follower.deferred_index.replace(last_index);
        if previous_index.is_none() {
            scheduler
                .peers
                .entry(lazy_node)
                .or_default()
                .deferred_groups
                .push(group);
        }
        if previous_index != Some(last_index) {
            let deadline = context.now + HEDGE_DELAY;
            scheduler.commit_checks.push_back(CommitCheck {
                deadline,
                group,
                index: last_index,
                eager_follower,
                lazy_node,
            });
        }
        true
    }

    pub fn start_hedging(&self, context: &mut Context) {
        for follower in self.get_followers() {
            let peers = &mut context.lazy_scheduler.peers;
            peers.entry(follower.member.node).or_default().hedge_until =
                context.now + HEDGE_DURATION;
        }
    }

    pub fn check_commit(&self, context: &mut Context, check: &CommitCheck) {
        let Some(progress) = self.raft.prs().get(check.eager_follower.replica.0) else {
            return;
        };
        if self.leadership.is_some()
            && progress.matched.min(self.raft.raft_log.persisted) < check.index
        {
            let peer = context
                .lazy_scheduler
                .peers
                .entry(check.lazy_node)
                .or_default();
            context.counters.hedge_count += u64::from(peer.hedge_until <= context.now);
            peer.hedge_until = context.now + HEDGE_DURATION;
        }
    }

    pub fn flush_deferred_entries(&mut self, context: &Context, node: NodeId) {
        for index in 0..self.get_followers().len() {
            let follower = &mut self.get_followers_mut()[index];
            if follower.member.node == node
                && follower.deferred_index.take().is_some()
                && follower.accepts_entries(context)
            {
                let replica = follower.member.replica;
                self.send_pending_entries(replica);
            }
        }
    }
}
