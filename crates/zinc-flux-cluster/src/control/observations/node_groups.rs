//! The groups of one node, as the sum of its reports.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_replication::{GroupId, GroupSet, NodeId};

use crate::message::peer::{GroupEntry, GroupReport, ReplicaSummary};
use crate::message::{MAX_FAST_TICK_PERIOD, RegionStatus};

/// A node's load has changed markedly once its ticks take this much more or less of a core, its
/// commands per second differ by this many, or its accounts do. Placement reacts to none of less.
const MIN_TICK_LOAD_CHANGE: f64 = 0.02;
const MIN_COMMAND_RATE_CHANGE: f64 = 4000.0;
const MIN_ACCOUNT_COUNT_CHANGE: i64 = 4000;

/// The sums over the regions that a node leads.
#[derive(Clone, Copy, Default)]
struct NodeLoad {
    tick_load: f64,
    fast_region_count: i64,
    account_count: i64,
    commands_per_s: f64,
}

impl NodeLoad {
    fn add_region(&mut self, status: &RegionStatus, sign: i64) {
        let period = status.tick_rate.get_period();
        self.tick_load += status.tick_cost.div_duration_f64(period) * sign as f64;
        self.fast_region_count += i64::from(period <= MAX_FAST_TICK_PERIOD) * sign;
        self.account_count += status.account_count as i64 * sign;
    }
}

#[derive(Default)]
pub(super) struct NodeGroups {
    pub lagging_groups: GroupSet,
    pub unhealthy_groups: GroupSet,
    pub leaderless_replicas: FxHashMap<GroupId, Box<ReplicaSummary>>,
    /// By demoted node, the groups whose replica knows of that demotion.
    pub demotions: BTreeMap<NodeId, GroupSet>,
    pub led_groups: GroupSet,
    /// The led groups that have not been found on their placement since either last changed.
    pub unsettled_groups: GroupSet,
    load: NodeLoad,
    /// `load` as of the latest marked change.
    reference_load: NodeLoad,
    /// The commands that were reported since `poll_time`.
    command_count: u64,
    poll_time: Duration,
}

impl NodeGroups {
    /// Takes all of `entry` but its leadership. Returns whether anything has changed.
    pub fn record_entry(&mut self, group: GroupId, entry: &mut GroupEntry) -> bool {
        let mut has_changed = self.lagging_groups.set_included(group, entry.is_lagging)
            | (self.unhealthy_groups).set_included(group, entry.is_unhealthy);
        match entry.leaderless_replica.take() {
            Some(replica) => drop(self.leaderless_replicas.insert(group, replica)),
            None => drop(self.leaderless_replicas.remove(&group)),
        }
        if let Some(node) = entry.demoted_node {
            self.demotions.entry(node).or_default();
        }
        self.demotions.retain(|&node, groups| {
            has_changed |= groups.set_included(group, entry.demoted_node == Some(node));
            !groups.is_empty()
        });
        has_changed
    }

    /// Replaces the node's `previous` report of a led group. Returns whether more than its
    /// measurements differ.
    pub fn replace_leadership(
        &mut self,
        previous: Option<&GroupReport>,
        report: Option<&GroupReport>,
    ) -> bool {
        let [previous_status, status] = [previous, report].map(|report| report?.status.as_ref());
        previous_status.inspect(|status| self.load.add_region(status, -1));
        status.inspect(|status| self.load.add_region(status, 1));
        if let Some((previous, status)) = previous_status.zip(status) {
            self.command_count += status.command_count.saturating_sub(previous.command_count);
        }
        let has_changed = (previous.zip(report))
            .is_none_or(|(previous, report)| !previous.has_same_members(report));
        if let Some(GroupReport { group, .. }) = report.or(previous).filter(|_| has_changed) {
            self.led_groups.set_included(*group, report.is_some());
            self.unsettled_groups.set_included(*group, report.is_some());
        }
        has_changed
    }

    pub fn has_fast_regions(&self) -> bool {
        self.load.fast_region_count > 0
    }

    /// Returns whether the load has changed markedly since this last returned true.
    pub fn poll_load_change(&mut self, now: Duration) -> bool {
        let duration = now.saturating_sub(std::mem::replace(&mut self.poll_time, now));
        let command_count = std::mem::take(&mut self.command_count) as f64;
        self.load.commands_per_s = command_count / duration.as_secs_f64().max(1.0);
        let (load, reference) = (self.load, self.reference_load);
        let has_changed = (load.tick_load - reference.tick_load).abs() >= MIN_TICK_LOAD_CHANGE
            || (load.commands_per_s - reference.commands_per_s).abs() >= MIN_COMMAND_RATE_CHANGE
            || (load.account_count - reference.account_count).abs() >= MIN_ACCOUNT_COUNT_CHANGE
            || load.fast_region_count != reference.fast_region_count;
        if has_changed {
            self.reference_load = load;
        }
        has_changed
    }
}
