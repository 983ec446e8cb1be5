//! What this node has to report about each of its groups, apart from the regions' statuses.
//!
//! Invariant: an entry is recomputed only after replication or the view has named its group, and then
//! equals the result of a full recount. Debug builds check that. A healthy follower has no entry.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use zinc_flux_replication::{GroupId, GroupSet, NodeId};

use crate::context::Context;
use crate::control::replica::summarize_replica;
use crate::message::is_region_group;
use crate::message::peer::{Confirmations, GroupEntry, GroupReport};

#[derive(Debug, Default, PartialEq)]
struct LocalEntry {
    /// Without the statuses and the silence, which change with time.
    reported: GroupEntry,
    unreachable_voters: Vec<NodeId>,
}

/// How often the entries name each node.
#[derive(Debug, Default, PartialEq)]
pub(in crate::control) struct NodeCounts(BTreeMap<NodeId, i32>);

impl NodeCounts {
    fn add_nodes<'a>(&mut self, nodes: impl IntoIterator<Item = &'a NodeId>, sign: i32) {
        for &node in nodes {
            let count = self.0.entry(node).or_default();
            *count += sign;
            if *count == 0 {
                self.0.remove(&node);
            }
        }
    }

    pub fn collect_nodes(&self) -> BTreeSet<NodeId> {
        self.0.keys().copied().collect()
    }
}

/// The entries, and what follows from them.
#[derive(Debug, Default, PartialEq)]
pub(in crate::control) struct GroupIndexes {
    entries: FxHashMap<GroupId, LocalEntry>,
    /// The groups whose [`GroupEntry`] is not the default.
    pub listed_groups: GroupSet,
    pub held_regions: GroupSet,
    pub led_groups: GroupSet,
    /// The groups in which this node is a healthy voter, and knows a leader and a second voter.
    pub healthy_groups: GroupSet,
    /// The led groups with an unhealthy node or a change of their voters.
    irregular_groups: GroupSet,
    /// The voters of this node's voting replicas to which it has no direct path.
    pub unreachable_nodes: NodeCounts,
    /// The present and the incoming members of the led groups.
    pub partners: NodeCounts,
    pub demoted_nodes: NodeCounts,
}

impl GroupIndexes {
    fn count_nodes(&mut self, entry: &LocalEntry, sign: i32) {
        (self.unreachable_nodes).add_nodes(&entry.unreachable_voters, sign);
        (self.demoted_nodes).add_nodes(&entry.reported.demoted_node, sign);
        if let Some(report) = &entry.reported.leadership {
            let nodes = report.voter_nodes.iter().chain(&report.incoming_nodes);
            self.partners.add_nodes(nodes, sign);
        }
    }

    /// Recomputes the entry of `group`. Returns whether its reported part has changed.
    fn update_group(&mut self, context: &Context, group: GroupId, is_assigned: bool) -> bool {
        let replica = summarize_replica(context, group);
        let has_leader = context.replication.get_leader(group).is_some();
        (self.held_regions).set_included(group, replica.is_some() && is_region_group(group));
        let is_healthy = replica.as_ref().is_some_and(|replica| {
            replica.is_healthy_voter && has_leader && context.is_replicated(group)
        });
        self.healthy_groups.set_included(group, is_healthy);

        let mut entry = LocalEntry::default();
        let reported = &mut entry.reported;
        reported.is_lagging = (replica.as_ref()).map_or(is_assigned, |replica| !replica.can_vote);
        if let Some(mut replica) = replica {
            reported.demoted_node = replica.demotion.take().map(|demotion| demotion.node);
            if !(replica.can_vote && has_leader) {
                reported.leaderless_replica = Some(Box::new(replica.clone()));
            }
            if replica.can_vote {
                reported.is_unhealthy = !replica.is_healthy_voter;
                entry.unreachable_voters = std::mem::take(&mut replica.unreachable_voters);
                reported.leadership =
                    (replica.is_leader).then(|| Box::new(GroupReport::from_leader(group, replica)));
            }
        }

        let leadership = entry.reported.leadership.as_deref();
        self.led_groups.set_included(group, leadership.is_some());
        let is_irregular = leadership.is_some_and(|report| {
            report.is_promoting || report.is_reconfiguring || !report.unhealthy_nodes.is_empty()
        });
        self.irregular_groups.set_included(group, is_irregular);
        (self.listed_groups).set_included(group, entry.reported != GroupEntry::default());
        let previous_entry = self.entries.remove(&group).unwrap_or_default();
        let has_changed = previous_entry.reported != entry.reported;
        self.count_nodes(&previous_entry, -1);
        self.count_nodes(&entry, 1);
        if entry != LocalEntry::default() {
            self.entries.insert(group, entry);
        }
        has_changed
    }
}

#[derive(Default)]
pub(in crate::control) struct GroupTable {
    pub indexes: GroupIndexes,
    /// The groups that the view placed on this node when it was last compared.
    assigned_groups: GroupSet,
    /// The groups whose entry must be recomputed.
    pub stale_groups: GroupSet,
    /// The groups whose entry has changed since the caller last took this set.
    pub changed_groups: GroupSet,
}

impl GroupTable {
    pub fn collect_stale_groups(&mut self, context: &mut Context) {
        self.stale_groups |= &context.replication.take_changed_groups();
    }

    /// Recomputes at most `max_count` entries, those of the directory and the registry first.
    pub fn refresh_entries(
        &mut self,
        context: &mut Context,
        assigned_groups: &GroupSet,
        max_count: usize,
    ) {
        self.collect_stale_groups(context);
        if *assigned_groups != self.assigned_groups {
            self.stale_groups |= &(assigned_groups - &self.assigned_groups);
            self.stale_groups |= &(&self.assigned_groups - assigned_groups);
            self.assigned_groups.clone_from(assigned_groups);
        }
        for group in Vec::from_iter(self.stale_groups.iter().rev().take(max_count)) {
            self.refresh_entry(context, group);
        }
    }

    /// Recomputes the entry of `group` if it is stale.
    pub fn refresh_entry(&mut self, context: &mut Context, group: GroupId) {
        if !self.stale_groups.remove(group) {
            return;
        }
        context.replication.track_status(group);
        if (self.indexes).update_group(context, group, self.assigned_groups.contains(group)) {
            self.changed_groups.insert(group);
        }
    }

    pub fn get_entry(&self, group: GroupId) -> GroupEntry {
        let entry = self.indexes.entries.get(&group);
        entry.map_or_else(GroupEntry::default, |entry| entry.reported.clone())
    }

    /// Returns what this node, as a leader, confirms about `node`. It confirms nothing in a stale group.
    pub fn build_confirmations(&self, node: NodeId) -> Confirmations {
        let led_groups = &self.indexes.led_groups - &self.stale_groups;
        let (mut unhealthy_groups, mut unreplaced_groups) = <(GroupSet, GroupSet)>::default();
        for group in (&self.indexes.irregular_groups & &led_groups).iter() {
            let leadership = self.indexes.entries[&group].reported.leadership.as_ref();
            let report = leadership.expect("an irregular group is led");
            let is_unhealthy = report.unhealthy_nodes.contains(&node);
            unhealthy_groups.extend(is_unhealthy.then_some(group));
            let is_unreplaced = is_unhealthy
                || report.is_promoting
                || (report.is_reconfiguring && !report.voter_nodes.contains(&node));
            unreplaced_groups.extend(is_unreplaced.then_some(group));
        }
        Confirmations {
            led_groups,
            unhealthy_groups,
            unreplaced_groups,
        }
    }

    /// Panics unless the table equals a recount of all groups. It checks nothing while some are stale.
    pub fn verify_entries(&self, context: &Context) {
        if !self.stale_groups.is_empty() || context.replication.has_unlisted_changes() {
            return;
        }
        let mut groups = self.assigned_groups.clone();
        groups.extend(context.replication.iter_groups());
        let mut recount = GroupIndexes::default();
        for group in groups.iter() {
            recount.update_group(context, group, self.assigned_groups.contains(group));
            let (entry, expected) = (
                self.indexes.entries.get(&group),
                recount.entries.get(&group),
            );
            assert_eq!(entry, expected, "the entry of group {group} is outdated");
        }
        assert_eq!(self.indexes, recount);
    }
}
