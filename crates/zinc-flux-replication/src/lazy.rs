//! The lazy second follower.
//!
//! A commit needs the leader and one follower. The other follower receives the entries of all
//! groups in one packet per `lazy_follower_delay`, which saves it most wake-ups and syncs. When the
//! leader's disk or the eager follower is slow, both followers are eager (hedging).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::{GroupId, NodeId, ReplicaId};

/// An entry that is not durable on the leader and the eager follower by then starts hedging.
const HEDGE_DELAY: Duration = Duration::from_millis(10);
/// How long hedging lasts after a late commit. It doubles while late commits recur, so that one
/// pause does not double the appends of the next 15 frames.
const MIN_HEDGE_DURATION: Duration = Duration::from_millis(20);
const MAX_HEDGE_DURATION: Duration = Duration::from_millis(250);

/// A smaller flush is cheaper in a packet that leaves anyway than in one of its own.
const MIN_LARGE_FLUSH_GROUP_COUNT: usize = 16;

/// An entry whose commit is expected from the leader and `eager_follower` alone.
#[derive(Debug)]
pub(crate) struct CommitCheck {
    pub group: GroupId,
    pub index: u64,
    pub eager_follower: ReplicaId,
    pub lazy_node: NodeId,
}

#[derive(Debug, Default)]
struct LazyPeer {
    deferred_groups: Vec<GroupId>,
    next_flush_at: Duration,
    hedge_until: Duration,
    /// When a commit was last found late, and the hedging that this caused.
    last_hedge: Option<(Duration, Duration)>,
}

/// Decides when each peer receives its deferred entries. It sets no timer: it is polled whenever
/// the node runs, which is at least once per retransmit interval while a commit is outstanding.
#[derive(Debug, Default)]
pub(crate) struct LazyScheduler {
    peers: BTreeMap<NodeId, LazyPeer>,
    /// Each check with its deadline, earliest first.
    commit_checks: VecDeque<(Duration, CommitCheck)>,
}

impl LazyScheduler {
    /// Includes `group` in the next flush to `node`.
    pub fn defer_group(&mut self, node: NodeId, group: GroupId) {
        (self.peers.entry(node).or_default().deferred_groups).push(group);
    }

    pub fn add_commit_check(&mut self, now: Duration, check: CommitCheck) {
        self.commit_checks.push_back((now + HEDGE_DELAY, check));
    }

    pub fn poll_commit_check(&mut self, now: Duration) -> Option<CommitCheck> {
        let (_, check) = (self.commit_checks).pop_front_if(|(deadline, _)| *deadline <= now)?;
        Some(check)
    }

    /// Makes `node` eager for the longest duration.
    pub fn start_hedging(&mut self, now: Duration, node: NodeId) {
        self.peers.entry(node).or_default().hedge_until = now + MAX_HEDGE_DURATION;
    }

    /// Makes `node` eager for a while, because a commit is late. Returns whether it was lazy.
    pub fn handle_late_commit(&mut self, now: Duration, node: NodeId) -> bool {
        let peer = self.peers.entry(node).or_default();
        let duration = match peer.last_hedge {
            Some((time, duration)) if now == time => duration,
            Some((time, duration)) if now < time + MAX_HEDGE_DURATION => {
                MAX_HEDGE_DURATION.min(2 * duration)
            }
            _ => MIN_HEDGE_DURATION,
        };
        peer.last_hedge = Some((now, duration));
        let was_lazy = peer.hedge_until <= now;
        peer.hedge_until = peer.hedge_until.max(now + duration);
        was_lazy
    }

    pub fn is_hedging(&self, now: Duration, node: NodeId) -> bool {
        (self.peers.get(&node)).is_some_and(|peer| now < peer.hedge_until)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedging_lengthens_only_while_late_commits_recur() {
        let (mut scheduler, node) = (LazyScheduler::default(), NodeId(1));
        let durations_ms = [0, 0, 17, 34, 51, 68, 85, 1000].map(|time_ms| {
            let now = Duration::from_millis(time_ms);
            scheduler.handle_late_commit(now, node);
            (scheduler.peers[&node].hedge_until - now).as_millis()
        });
        assert_eq!(durations_ms, [20, 20, 40, 80, 160, 250, 250, 20]);
    }
}
