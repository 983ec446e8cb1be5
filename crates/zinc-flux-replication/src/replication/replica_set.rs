//! The replicas of a node, with indexes of those that need attention.
//!
//! A change of a peer is only logged here. Each replica applies the changes that it has missed before
//! anything else modifies it, and a [sweep](super::sweeps) reaches the idle ones. Invariant: a replica
//! handles no message and no sync of a later incarnation before it has fenced the earlier one.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use zinc_flux_prefetch::prefetch_struct;

use super::role_digests::RoleDigests;
use crate::context::Context;
use crate::peers::PeerChange;
use crate::replica::{IndexEntry, Replica};
use crate::{GroupId, GroupSet, NodeId};

/// Further replicas would evict the first ones from the CPU cache before their use.
const MAX_PREFETCHED_GROUP_COUNT: usize = 128;
/// A group is busy once it has appended this many entries within one interval of the idle check.
const MIN_BUSY_ENTRY_COUNT: u64 = 8;

/// The peer changes that some replica may not have applied.
#[derive(Default)]
struct PeerChangeLog {
    /// `None` stands for an outage that has ended.
    changes: Vec<Option<(NodeId, PeerChange)>>,
    /// The number of changes ever logged.
    count: u64,
}

impl PeerChangeLog {
    /// Applies the changes that `replica` has missed. Returns whether any of them concerns it.
    fn update_replica(&self, replica: &mut Replica) -> bool {
        let applied_count = std::mem::replace(&mut replica.index.peer_change_count, self.count);
        let missed_changes =
            &self.changes[self.changes.len() - (self.count - applied_count) as usize..];
        (missed_changes.iter().flatten()).fold(false, |is_concerned, &(node, change)| {
            replica.handle_peer_change(node, change) | is_concerned
        })
    }
}

/// The indexes that follow from the replicas' [`IndexEntry`].
#[derive(Debug, Default, PartialEq)]
struct Totals {
    role_digests: RoleDigests,
    /// How often the replicas name each node.
    node_counts: BTreeMap<NodeId, u32>,
}

impl Totals {
    fn add_entry(&mut self, group: GroupId, entry: &IndexEntry) {
        self.role_digests.toggle_roles(group, &entry.roles);
        for &node in &entry.nodes {
            *self.node_counts.entry(node).or_default() += 1;
        }
    }

    fn remove_entry(&mut self, group: GroupId, entry: &IndexEntry) {
        self.role_digests.toggle_roles(group, &entry.roles);
        for node in &entry.nodes {
            let count = self.node_counts.get_mut(node).expect("the entry was added");
            *count -= 1;
            if *count == 0 {
                self.node_counts.remove(node);
            }
        }
    }
}

/// Modify a replica only through [`mark_dirty`](Self::mark_dirty), unless its log is just read or extended.
#[derive(Default)]
pub(super) struct ReplicaSet {
    pub replicas: FxHashMap<GroupId, Box<Replica>>,
    /// The keys of `replicas`.
    pub all_groups: GroupSet,
    pub dirty_groups: Vec<GroupId>,
    /// The groups whose status may have changed since the caller last took this set.
    pub changed_groups: GroupSet,
    /// See [`Replica::is_incomplete`].
    pub incomplete_groups: GroupSet,
    /// The groups that were busy in this interval of the idle check, and in the previous one.
    busy_groups: [GroupSet; 2],
    interval_number: u64,
    peer_changes: PeerChangeLog,
    totals: Totals,
}

impl ReplicaSet {
    pub fn get_initialized(&self, group: GroupId) -> Option<&Replica> {
        (self.replicas.get(&group).map(Box::as_ref)).filter(|replica| replica.is_initialized())
    }

    /// Returns the replica of `group` for modification, and queues it for `advance`.
    pub fn mark_dirty(&mut self, group: GroupId) -> Option<&mut Replica> {
        let replica = self.replicas.get_mut(&group)?;
        self.peer_changes.update_replica(replica);
        if !std::mem::replace(&mut replica.index.is_dirty, true) {
            self.dirty_groups.push(group);
        }
        Some(replica)
    }

    /// Prefetches the replicas of `groups`, so that their cache misses overlap.
    pub fn prefetch_replicas(&self, groups: impl Iterator<Item = GroupId>) {
        groups
            .take(MAX_PREFETCHED_GROUP_COUNT)
            .filter_map(|group| self.replicas.get(&group).map(Box::as_ref))
            .for_each(prefetch_struct);
    }

    /// Adds `replica`, in place of any earlier one of `group`.
    pub fn insert(&mut self, group: GroupId, mut replica: Replica) {
        self.remove(group);
        replica.index.peer_change_count = self.peer_changes.count;
        self.replicas.insert(group, Box::new(replica));
        self.all_groups.insert(group);
        self.mark_dirty(group);
    }

    pub fn remove(&mut self, group: GroupId) -> Option<Box<Replica>> {
        let mut replica = self.replicas.remove(&group)?;
        self.peer_changes.update_replica(&mut replica);
        self.totals.remove_entry(group, &replica.index);
        self.all_groups.remove(group);
        self.incomplete_groups.remove(group);
        self.changed_groups.insert(group);
        Some(replica)
    }

    /// Advances the queued replica of `group` with `advance`, and updates the indexes.
    pub fn advance_replica(
        &mut self,
        context: &mut Context,
        group: GroupId,
        advance: impl FnOnce(&mut Replica, &mut Context),
    ) -> Option<&mut Replica> {
        let replica = self.replicas.get_mut(&group)?;
        self.peer_changes.update_replica(replica);
        replica.index.is_dirty = false;
        advance(replica, context);
        let (roles, last_index) = (replica.describe_roles(context), replica.get_last_index());
        let has_changed = roles != replica.index.roles;
        if has_changed || !roles.is_steady {
            self.changed_groups.insert(group);
        }
        if has_changed {
            self.totals.remove_entry(group, &replica.index);
            (replica.index.nodes, replica.index.roles) = (replica.iter_nodes().collect(), roles);
            self.totals.add_entry(group, &replica.index);
        }
        let is_incomplete = replica.is_incomplete();
        let entry = &mut replica.index;
        if std::mem::replace(&mut entry.is_incomplete, is_incomplete) != is_incomplete {
            self.incomplete_groups.set_included(group, is_incomplete);
        }
        // Elections and membership changes append entries too.
        if has_changed || entry.interval_number != self.interval_number {
            entry.interval_number = self.interval_number;
            entry.busy_index = last_index + MIN_BUSY_ENTRY_COUNT;
        } else if last_index >= entry.busy_index {
            entry.busy_index = u64::MAX;
            self.busy_groups[0].insert(group);
        }
        Some(replica)
    }

    /// Begins the next interval of the idle check.
    pub fn begin_interval(&mut self) {
        self.interval_number += 1;
        self.busy_groups[1] = std::mem::take(&mut self.busy_groups[0]);
    }

    /// Returns the groups whose work precedes that of idle ones.
    pub fn collect_busy_groups(&self) -> GroupSet {
        let [mut groups, earlier_groups] = self.busy_groups.clone();
        groups |= &earlier_groups;
        groups
    }

    /// Logs `change`. The replicas of `exempt_groups` apply it only if `is_applied` says so.
    pub fn log_peer_change(
        &mut self,
        (node, change): (NodeId, PeerChange),
        exempt_groups: &[GroupId],
        mut is_applied: impl FnMut(GroupId, &Replica) -> bool,
    ) {
        for &group in exempt_groups {
            self.apply_peer_changes(group);
        }
        let log = &mut self.peer_changes;
        if change == PeerChange::Reachable {
            // A replica that has not learned of the outage needs no election.
            for entry in &mut log.changes {
                entry.take_if(|entry| *entry == (node, PeerChange::Unreachable));
            }
        }
        log.changes.push(Some((node, change)));
        log.count += 1;
        for group in exempt_groups {
            if let Some(replica) = self.replicas.get_mut(group)
                && !is_applied(*group, replica)
            {
                replica.index.peer_change_count = self.peer_changes.count;
                // Its status shows the change anyway.
                self.mark_dirty(*group);
            }
        }
    }

    /// Makes the replica of `group` apply the logged changes, and returns it if one concerns it.
    pub fn apply_peer_changes(&mut self, group: GroupId) -> Option<&mut Replica> {
        let replica = self.replicas.get_mut(&group)?;
        (self.peer_changes.update_replica(replica)).then(|| self.mark_dirty(group))?
    }

    /// Discards the logged changes, which every replica must have applied.
    pub fn clear_peer_changes(&mut self) {
        self.peer_changes.changes.clear();
    }

    pub fn get_role_digests(&self) -> &RoleDigests {
        &self.totals.role_digests
    }

    /// Returns the nodes whose liveness matters to some replica.
    pub fn collect_nodes(&self) -> BTreeSet<NodeId> {
        self.totals.node_counts.keys().copied().collect()
    }

    /// Panics unless the indexes equal a recount. No replica may be queued for `advance`.
    pub fn verify_indexes(&self) {
        let mut totals = Totals::default();
        for (&group, replica) in &self.replicas {
            totals.add_entry(group, &replica.index);
            assert!(
                replica.iter_nodes().eq(replica.index.nodes.iter().copied()),
                "group {group}: the indexed nodes {:?} are outdated",
                replica.index.nodes
            );
            assert!(self.all_groups.contains(group), "group {group} is unlisted");
            assert!(
                !replica.is_incomplete() || self.incomplete_groups.contains(group),
                "group {group} is incomplete, and no idle check visits it"
            );
        }
        assert_eq!(totals, self.totals);
        assert_eq!(self.all_groups.len(), self.replicas.len());
    }
}
