//! Checks every configuration that a leader applies against the zone rule.
//!
//! Invariant checked: a new set of voters, joint or not, has two in one zone only if fewer than
//! three zones have a machine that has been working throughout the last [`FAULT_MEMORY`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_cluster::NodeCore;
use zinc_flux_cluster::control::MemberState;
use zinc_flux_replication::{GroupId, LogId, NodeId};

use crate::node::{Environment, Node};

const REPLICA_COUNT: usize = 3;
/// Bounds the time from the end of a fault to the last change that the directory planned for it.
const FAULT_MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
struct NodeRecord {
    is_faulty: bool,
    /// Until when the node excuses its zone.
    excuse_end_time: Duration,
    membership_change_count: u64,
}

#[derive(Default)]
pub(crate) struct ZoneChecker {
    nodes: BTreeMap<NodeId, NodeRecord>,
    view_version: LogId,
    /// The members that the view with `view_version` has as draining or removed.
    inactive_nodes: BTreeMap<NodeId, NodeRecord>,
    /// The latest two checked sets of each group. A subset, as after a demotion, is not new.
    checked_sets: BTreeMap<GroupId, [Vec<NodeId>; 2]>,
}

impl NodeRecord {
    fn set_faulty(&mut self, time: Duration, is_faulty: bool) {
        if std::mem::replace(&mut self.is_faulty, is_faulty) {
            self.excuse_end_time = time + FAULT_MEMORY;
        }
    }

    fn is_excused(&self, time: Duration) -> bool {
        self.is_faulty || time < self.excuse_end_time
    }
}

fn count_zones(environment: &Environment, nodes: impl Iterator<Item = NodeId>) -> usize {
    let deployment = &environment.plan.workload.deployment;
    let zones = nodes.map(|node| {
        let node = deployment.get_process_index(node);
        (deployment.get_rack_index(node)).unwrap_or(deployment.get_machine_index(node))
    });
    BTreeSet::from_iter(zones).len()
}

impl ZoneChecker {
    /// Takes the state of `node` after a step, and returns the violations.
    pub fn check_node(&mut self, environment: &Environment, node: &Node) -> Vec<String> {
        let (id, time, conditions) = (node.context.id, node.context.time, &environment.conditions);
        let process = node.process.as_ref();
        let is_faulty = process.is_none_or(|process| process.is_shutting_down)
            || node.is_paused
            || node
                .get_core()
                .is_some_and(|core| core.get_freeze().is_some())
            || conditions.get_disk_condition(node.context.index).is_stalled
            || conditions.has_network_fault();
        let record = self.nodes.entry(id).or_default();
        record.set_faulty(time, is_faulty);
        let Some(core) = node.get_core() else {
            return Vec::new();
        };
        let change_count = (core.get_replication().get_counters()).membership_change_count;
        let has_changed =
            std::mem::replace(&mut record.membership_change_count, change_count) != change_count;
        self.record_view(time, core);
        // The directory starts on the seeds, and is placed before it stores a world.
        if !has_changed || core.get_cluster_view().world.is_none() {
            return Vec::new();
        }
        let replication = core.get_replication();
        (replication.iter_groups())
            .filter(|&group| replication.is_leader(group))
            .filter_map(|group| Some((group, replication.get_group_status(group)?.voter_sets)))
            .flat_map(|(group, sets)| sets.into_iter().rev().map(move |set| (group, set)))
            .filter_map(|(group, set)| self.check_set(environment, time, group, set))
            .collect()
    }

    fn record_view(&mut self, time: Duration, core: &NodeCore) {
        let view = core.get_cluster_view();
        if view.version > self.view_version {
            self.view_version = view.version;
            for (&node, member) in &view.members {
                let record = self.inactive_nodes.entry(node).or_default();
                record.set_faulty(time, member.state != MemberState::Active);
            }
        }
    }

    fn check_set(
        &mut self,
        environment: &Environment,
        time: Duration,
        group: GroupId,
        set: Vec<NodeId>,
    ) -> Option<String> {
        let checked_sets = self.checked_sets.entry(group).or_default();
        if (checked_sets.iter()).any(|checked| set.iter().all(|node| checked.contains(node))) {
            return None;
        }
        checked_sets.swap(0, 1);
        checked_sets[0].clone_from(&set);
        let zone_count = count_zones(environment, set.iter().copied());
        if zone_count == set.len() {
            return None;
        }
        let working_nodes = self.nodes.iter().filter(|(node, record)| {
            !record.is_excused(time)
                && (self.inactive_nodes.get(node)).is_none_or(|record| !record.is_excused(time))
        });
        let working_count = count_zones(environment, working_nodes.map(|(&node, _)| node));
        // A set that is still growing may lack the voter in another zone.
        let missing_count = REPLICA_COUNT.saturating_sub(set.len());
        (zone_count + missing_count < working_count.min(REPLICA_COUNT)).then(|| format!(
            "group {group} at {time:?}: voters {set:?} span {zone_count} zones, although {working_count} work"
        ))
    }
}
