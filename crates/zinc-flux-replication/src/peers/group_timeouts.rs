//! Lets the followers of a large group wait longer for a silent leader than other groups do.
//!
//! A node becomes unreachable for all groups at once. A group whose failover is expensive then keeps
//! its leader until the silence exceeds its own allowance. Invariant: no group's allowance delays
//! another group's failover, and a closed connection counts at once. See `journal/failure-timeouts.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Peers;
use crate::{GroupId, NodeId};

#[derive(Debug, Default)]
pub(super) struct GroupTimeouts {
    allowances: BTreeMap<GroupId, Duration>,
    /// The groups that still follow an unreachable node, each with the time at which that ends.
    deadlines: Vec<(Duration, NodeId, GroupId)>,
}

impl GroupTimeouts {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.deadlines.iter().map(|&(time, ..)| time).min()
    }

    /// Makes every group that follows `node` due at `now`.
    pub fn expire_deadlines(&mut self, now: Duration, node: NodeId) {
        for (time, ..) in (self.deadlines.iter_mut()).filter(|(_, other, _)| *other == node) {
            *time = now;
        }
    }
}

impl Peers {
    pub fn set_group_allowance(&mut self, group: GroupId, allowance: Duration) {
        match allowance.is_zero() {
            true => self.group_timeouts.allowances.remove(&group),
            false => self.group_timeouts.allowances.insert(group, allowance),
        };
    }

    pub fn get_group_allowance(&self, group: GroupId) -> Duration {
        let allowance = self.group_timeouts.allowances.get(&group);
        allowance.copied().unwrap_or_default()
    }

    pub fn list_groups_with_allowance(&self) -> Vec<GroupId> {
        self.group_timeouts.allowances.keys().copied().collect()
    }

    pub fn get_max_group_allowance(&self) -> Duration {
        let allowances = self.group_timeouts.allowances.values();
        allowances.copied().max().unwrap_or_default()
    }

    /// Returns how much longer `group` tolerates the silence of the unreachable `node`.
    pub fn get_remaining_allowance(&self, now: Duration, group: GroupId, node: NodeId) -> Duration {
        match self.is_disconnected(node) {
            true => Duration::ZERO,
            false => (self.get_group_allowance(group)).saturating_sub(self.get_silence(now, node)),
        }
    }

    /// Returns whether `group` keeps its leader on the unreachable `node` until `poll_expired_group`.
    pub fn postpone_failover(&mut self, now: Duration, group: GroupId, node: NodeId) -> bool {
        let delay = self.get_remaining_allowance(now, group, node);
        if !delay.is_zero() {
            (self.group_timeouts.deadlines).push((now + delay, node, group));
        }
        !delay.is_zero()
    }

    pub fn cancel_postponed_failovers(&mut self, node: NodeId) {
        (self.group_timeouts.deadlines).retain(|&(_, other, _)| other != node);
    }

    /// Removes a group whose allowance has ended, with the node that is still unreachable.
    pub fn poll_expired_group(&mut self, now: Duration) -> Option<(GroupId, NodeId)> {
        let deadlines = &mut self.group_timeouts.deadlines;
        let index = deadlines.iter().position(|&(time, ..)| time <= now)?;
        let (_, node, group) = deadlines.swap_remove(index);
        Some((group, node))
    }
}
