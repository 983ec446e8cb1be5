//! Spreads the work that concerns many groups at once over time: the elections after a node's loss,
//! the rejoins after a start, and their timers and retransmissions.
//!
//! Invariant: in each `SLICE_INTERVAL`, each kind of work starts for a bounded number of groups, so
//! neither a call nor the packets that it causes grow with the node's groups. A busy group, and one
//! that gets a message or a request, never waits for a sweep. See `journal/idle-groups.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::Replication;
use super::role_digests::{BucketMask, get_bucket};
use super::slice_window::SliceWindow;
use crate::peers::{PeerChange, Peers};
use crate::{GroupId, GroupSet, NodeId};

const SLICE_INTERVAL: Duration = Duration::from_millis(1);
/// The costs of a replica that has nothing to do, one that sends a message, and one that needs a leader.
/// A slice allows `ReplicationConfig::max_slice_group_count` for each kind of work.
const VISIT_COST: usize = 1;
const MESSAGE_COST: usize = 4;
const ELECTION_COST: usize = 16;

/// The groups that a sweep has yet to visit. It descends, so that the directory and the registry
/// are first, and wraps around, so that added groups starve no others.
struct Sweep {
    groups: GroupSet,
    next_group: GroupId,
    budget: usize,
}

impl Default for Sweep {
    fn default() -> Self {
        Self {
            groups: GroupSet::default(),
            next_group: GroupId::DIRECTORY,
            budget: 0,
        }
    }
}

impl Sweep {
    /// Calls `visit_group`, which returns its cost, while the budget lasts.
    fn visit_groups(&mut self, mut visit_group: impl FnMut(GroupId) -> usize) {
        if self.budget == 0 || self.groups.is_empty() {
            return;
        }
        let mut visited_groups = GroupSet::default();
        for group in self.groups.iter_downward_from(self.next_group) {
            self.next_group = group;
            if self.budget == 0 {
                break;
            }
            self.budget = self.budget.saturating_sub(visit_group(group));
            visited_groups.insert(group);
        }
        self.groups -= &visited_groups;
        if self.groups.is_empty() {
            self.next_group = GroupId::DIRECTORY;
        }
    }
}

#[derive(Default)]
pub(super) struct Sweeps {
    /// When the budgets are renewed, if `window` permits.
    next_slice_time: Duration,
    pub window: SliceWindow,
    /// Whether the current slice has yet to use up a budget.
    has_budgets: bool,
    /// The replicas that may not have applied every peer change.
    peer_changes: Sweep,
    /// The replicas whose readiness may have changed with the speed of a disk.
    disk_changes: Sweep,
    /// The followers that may have to confirm their role, and by leader the buckets of those that do.
    role_checks: Sweep,
    mismatched_buckets: BTreeMap<NodeId, BucketMask>,
    /// The leaders whose retransmission is due.
    retransmissions: VecDeque<GroupId>,
    retransmission_budget: usize,
    timer_budget: usize,
}

impl Sweeps {
    fn get_renewal_time(&self, peers: &Peers) -> Duration {
        (self.next_slice_time).max(self.window.get_opening_time(peers))
    }

    /// Whether a replica may lack a change of a peer or of a disk.
    pub fn has_unapplied_changes(&self) -> bool {
        !self.peer_changes.groups.is_empty() || !self.disk_changes.groups.is_empty()
    }
}

impl Replication {
    /// Returns when the sweeps or a replica's timer next have work.
    pub(super) fn get_next_slice_time(&self) -> Option<Duration> {
        let sweeps = &self.sweeps;
        let renewal_time = sweeps.get_renewal_time(&self.context.peers);
        let has_work = sweeps.has_unapplied_changes()
            || !sweeps.role_checks.groups.is_empty()
            || !sweeps.retransmissions.is_empty();
        let timer = (self.context.timers.first()).map(|&(time, _)| match sweeps.timer_budget {
            0 => time.max(renewal_time),
            _ => time,
        });
        (timer.into_iter())
            .chain(has_work.then_some(renewal_time))
            .min()
    }

    /// Queues the replicas that the current slice has room for.
    pub(super) fn advance_sweeps(&mut self) {
        let (sweeps, groups, context) = (&mut self.sweeps, &mut self.groups, &mut self.context);
        if context.now >= sweeps.get_renewal_time(&context.peers) {
            sweeps.has_budgets = true;
            sweeps.next_slice_time = context.now + SLICE_INTERVAL;
            let budget = context.config.max_slice_group_count.max(1);
            (sweeps.peer_changes.budget, sweeps.disk_changes.budget) = (budget, budget);
            (sweeps.role_checks.budget, sweeps.timer_budget) = (budget, budget);
            // Demotions can wait for the elections.
            sweeps.retransmission_budget = match sweeps.peer_changes.groups.exceeds(budget) {
                true => budget.div_ceil(8),
                false => budget,
            };
        }
        sweeps
            .peer_changes
            .visit_groups(|group| match groups.apply_peer_changes(group) {
                None => VISIT_COST,
                Some(replica) if replica.get_leader_node().is_none() => ELECTION_COST,
                Some(_) => 2 * VISIT_COST,
            });
        if sweeps.peer_changes.groups.is_empty() {
            groups.clear_peer_changes();
        }
        sweeps.disk_changes.visit_groups(|group| {
            groups.mark_dirty(group);
            2 * VISIT_COST
        });
        sweeps.role_checks.visit_groups(|group| {
            let replica = groups.replicas.get(&group);
            let is_mismatched = |node| {
                (sweeps.mismatched_buckets.get(&node))
                    .is_some_and(|mask| mask >> get_bucket(group) & 1 == 1)
            };
            match replica.filter(|replica| replica.get_leader_node().is_some_and(is_mismatched)) {
                Some(replica) => {
                    replica.confirm_role(context);
                    MESSAGE_COST
                }
                None => VISIT_COST,
            }
        });
        if sweeps.role_checks.groups.is_empty() {
            sweeps.mismatched_buckets.clear();
        }
        while sweeps.timer_budget > 0
            && let Some(&(time, group)) = context.timers.first()
            && time <= context.now
        {
            context.timers.pop_first();
            groups.mark_dirty(group);
            sweeps.timer_budget = sweeps.timer_budget.saturating_sub(MESSAGE_COST);
        }
        while sweeps.retransmission_budget > 0
            && let Some(group) = sweeps.retransmissions.pop_front()
        {
            let Some(replica) = groups.replicas.get_mut(&group) else {
                continue;
            };
            replica.index.is_retransmit_queued = false;
            let mut cost = VISIT_COST;
            if !replica.finish_retransmissions(context)
                && let Some(replica) = groups.mark_dirty(group)
            {
                replica.retransmit(context);
                cost = MESSAGE_COST;
            }
            sweeps.retransmission_budget = sweeps.retransmission_budget.saturating_sub(cost);
        }
        let budgets = [
            sweeps.peer_changes.budget,
            sweeps.role_checks.budget,
            sweeps.timer_budget,
            sweeps.retransmission_budget,
        ];
        if budgets.contains(&0) && std::mem::take(&mut sweeps.has_budgets) {
            (sweeps.window).end_full_slice(context.now, &mut context.peers);
        }
    }

    /// Makes the queued retransmissions due, those of busy groups first.
    pub(super) fn begin_retransmissions(&mut self) {
        let due_groups = &mut self.sweeps.retransmissions;
        if due_groups.len() + self.retransmit_groups.len()
            > self.context.config.max_slice_group_count / MESSAGE_COST
        {
            let busy_groups = self.groups.collect_busy_groups();
            (self.retransmit_groups)
                .extract_if(.., |group| busy_groups.contains(*group))
                .for_each(|group| due_groups.push_front(group));
        }
        due_groups.extend(self.retransmit_groups.drain(..));
    }

    /// Applies `change` to the busy replicas at once, and to the others in a sweep.
    pub(super) fn begin_peer_sweep(&mut self, node: NodeId, change: PeerChange) {
        let (now, peers) = (self.context.now, &mut self.context.peers);
        peers.cancel_postponed_failovers(node);
        let large_groups = peers.list_groups_with_allowance();
        (self.groups).log_peer_change((node, change), &large_groups, |group, replica| {
            change != PeerChange::Unreachable
                || replica.get_leader_node() != Some(node)
                || !peers.postpone_failover(now, group, node)
        });
        for group in self.groups.collect_busy_groups().iter().rev() {
            self.groups.apply_peer_changes(group);
        }
        self.sweeps.peer_changes.groups |= &self.groups.all_groups;
    }

    pub(super) fn begin_disk_sweep(&mut self) {
        self.sweeps.disk_changes.groups |= &self.groups.all_groups;
    }

    /// Makes the followers in `buckets` whose leader is on `leader` ask it to confirm both their roles.
    pub(super) fn begin_role_sweep(&mut self, leader: NodeId, buckets: BucketMask) {
        *self.sweeps.mismatched_buckets.entry(leader).or_default() |= buckets;
        let groups = self.groups.all_groups.iter();
        let groups = groups.filter(|&group| buckets >> get_bucket(group) & 1 == 1);
        self.sweeps.role_checks.groups |= &groups.collect();
    }
}
