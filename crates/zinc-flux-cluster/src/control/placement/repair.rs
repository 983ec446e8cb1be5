//! Replaces lost replicas, and returns the replicas of a group to distinct racks.
//!
//! Invariant: two nodes of a repaired set share a rack only if fewer than three racks are alive.
//! Groups that shared a replica set keep sharing one.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use zinc_flux_replication::{GroupId, NodeId};

use super::{Availability, Planner, REPLICA_COUNT, is_same_node_set, rotate_to_leader};
use crate::message::ReplicaNodes;

/// The cores that the directory or a shard of the registry counts for in the order of repairs.
const SHARD_LOAD: f64 = 0.1;
/// Sets whose loads differ by fewer cores are equally urgent.
const LOAD_STEP: f64 = 0.01;

/// The survivors, the avoided nodes and the repairs of the groups that get the same substitutes.
type RepairSet<'a> = (ReplicaNodes, &'a [NodeId], Vec<&'a Repair>);

/// A group that has lost nodes, or spans too few racks. A group without a leader cannot change its
/// membership, so it keeps its placement, which routing needs in order to find its replicas.
pub(in crate::control) struct Repair {
    pub group: GroupId,
    pub leader: NodeId,
    /// The placement, or the present voters if the move to it is abandoned.
    pub nodes: ReplicaNodes,
    /// Those of `nodes` that are dead or draining.
    pub lost_nodes: ReplicaNodes,
    /// Whether one of `lost_nodes` is in a crash loop, so that a fallback node is no improvement.
    pub has_crash_loop: bool,
    /// The substitutes to take last, in this order.
    pub avoided_nodes: Vec<NodeId>,
}

/// Where the substitutes of one round may be.
pub(in crate::control) struct RepairLimits {
    /// The number of racks that every set must span.
    pub rack_count: usize,
    /// The nodes that can store a new replica now.
    pub substitutes: Vec<NodeId>,
    /// The nodes that are in a crash loop but have run for a while. They serve if no substitute does.
    pub fallback_nodes: Vec<NodeId>,
    /// Whether further nodes may be about to return. A group that only lacks a rack then waits
    /// instead of exceeding a node's share, so that the first machine of a rack does not get all.
    pub awaits_nodes: bool,
}

impl Planner<'_> {
    /// Returns the number of racks that a new replica set must span.
    pub(super) fn count_available_racks(&self) -> usize {
        let nodes = (self.nodes.iter())
            .filter(|(_, load)| load.availability != Availability::Evacuating)
            .map(|(&node, _)| node);
        self.topology.count_racks(&Vec::from_iter(nodes))
    }

    /// Groups `repairs` by their surviving and their avoided nodes. The sets with the fewest survivors are
    /// first, and then the busiest ones.
    fn group_repairs<'r>(&self, repairs: &'r [Repair]) -> Vec<RepairSet<'r>> {
        let mut repairs_by_survivors = BTreeMap::<_, Vec<_>>::new();
        for repair in repairs {
            let mut survivors = repair.nodes.clone();
            survivors.retain(|node| !repair.lost_nodes.contains(node));
            // Of two nodes in one rack, the one that leads more regions stays.
            survivors.sort_by_key(|node| (Reverse(self.nodes[node].led_regions.len()), *node));
            let key = (survivors, &repair.avoided_nodes[..]);
            repairs_by_survivors.entry(key).or_default().push(repair);
        }
        let mut sets = Vec::from_iter(
            (repairs_by_survivors.into_iter())
                .map(|((survivors, avoided_nodes), repairs)| (survivors, avoided_nodes, repairs)),
        );
        let get_load = |repair: &&Repair| match self.find_index(repair.group) {
            Some(region) => self.region_loads[region].estimate_replica_load(true),
            None => SHARD_LOAD,
        };
        sets.sort_by_cached_key(|(survivors, _, repairs)| {
            let load: f64 = repairs.iter().map(get_load).sum();
            (survivors.len(), Reverse((load / LOAD_STEP) as u64))
        });
        sets
    }

    /// Drops the `repairs` of whole sets, the idlest first, until fewer than `max_count` precede the last set.
    /// It keeps those of the directory, of abandoned moves and of groups without exactly two survivors.
    pub fn postpone_repairs(&self, repairs: &mut Vec<Repair>, mut max_count: usize) {
        let mut postponed_groups = FxHashSet::default();
        for (survivors, _, repairs) in self.group_repairs(repairs) {
            if max_count == 0 && survivors.len() == REPLICA_COUNT - 1 {
                postponed_groups.extend(repairs.iter().map(|repair| repair.group));
            }
            max_count = max_count.saturating_sub(repairs.len());
        }
        postponed_groups.remove(&GroupId::DIRECTORY);
        repairs.retain(|repair| {
            !postponed_groups.contains(&repair.group)
                || self.view.find_group_nodes(repair.group) != Some(&repair.nodes)
        });
    }

    /// Gives each group of `repairs` a full set in distinct racks, as far as `limits` allow.
    pub fn plan_repairs(&mut self, repairs: &[Repair], limits: &RepairLimits) {
        for (survivors, avoided_nodes, repairs) in self.group_repairs(repairs) {
            let completed_nodes = self.complete_survivors(&survivors, avoided_nodes, limits);
            for repair in repairs {
                // Without a substitute, a lost node stays in the set, because it may return.
                let mut candidates = limits.fallback_nodes.clone();
                candidates.retain(|&node| {
                    !repair.has_crash_loop && !self.topology.shares_rack(node, &completed_nodes)
                });
                candidates.extend(repair.nodes.iter().copied());
                let nodes = (self.topology).fill_set(completed_nodes.clone(), &candidates);
                let nodes = if nodes.len() < repair.nodes.len()
                    || is_same_node_set(&nodes, &repair.nodes)
                {
                    repair.nodes.clone()
                } else {
                    rotate_to_leader(&nodes, self.choose_leader(repair, &nodes))
                };
                if self.view.find_group_nodes(repair.group) != Some(&nodes) {
                    self.set_nodes(repair.group, nodes);
                }
            }
        }
    }

    pub fn iter_changed_groups(&self) -> impl Iterator<Item = GroupId> {
        self.changes.keys().copied()
    }

    /// The leader that a failover has chosen stays, unless packing would soon copy the region away from it.
    fn choose_leader(&self, repair: &Repair, nodes: &[NodeId]) -> NodeId {
        let region = self.find_index(repair.group);
        let overflows = |node: NodeId| {
            region.zip(self.capacity).is_some_and(|(region, capacity)| {
                (self.nodes[&node].demand + self.region_loads[region].demand).overflows(capacity)
            })
        };
        let leader = nodes.iter().min_by_key(|&&node| {
            (
                !self.is_eligible(node),
                node != repair.nodes[0],
                overflows(node),
                node != repair.leader,
                self.nodes[&node].led_regions.len(),
            )
        });
        *leader.expect("a placement has a node")
    }

    /// Returns a set from `survivors` and substitutes. It is short if the machines run out, or if a
    /// rack that is alive has no substitute now.
    fn complete_survivors(
        &self,
        survivors: &[NodeId],
        avoided_nodes: &[NodeId],
        limits: &RepairLimits,
    ) -> ReplicaNodes {
        let topology = &self.topology;
        let limits_share = limits.awaits_nodes && survivors.len() == REPLICA_COUNT;
        let mut candidates = limits.substitutes.clone();
        if limits.rack_count == REPLICA_COUNT {
            // While a lost rack is awaited, this leaves nothing to sort.
            candidates.retain(|&node| !topology.shares_rack(node, survivors));
        }
        if limits_share {
            self.retain_below_share(&mut candidates);
        }
        self.sort_by_preference(&mut candidates);
        candidates.sort_by_key(|node| avoided_nodes.iter().position(|avoided| avoided == node));
        let mut nodes = topology.extend_across_racks(ReplicaNodes::new(), survivors);
        nodes = topology.extend_across_racks(nodes, &candidates);
        let spans_all_racks = nodes.len() >= limits.rack_count;
        nodes = topology.extend_set(nodes, survivors);
        if spans_all_racks {
            nodes = topology.extend_set(nodes, &candidates);
        }
        nodes
    }

    /// Keeps the `candidates` with fewer replicas than the regions per member of their rack.
    fn retain_below_share(&self, candidates: &mut Vec<NodeId>) {
        let get_rack = |node| self.topology.get_domain(node).rack_index;
        let mut member_counts = vec![0; self.topology.get_index_limit()];
        (self.view.iter_members()).for_each(|(node, _)| member_counts[get_rack(node)] += 1);
        candidates.retain(|&node| {
            let member_count = member_counts[get_rack(node)];
            self.nodes[&node].replica_count * member_count < self.regions.len()
        });
    }

    /// Orders `candidates` by their health, their replicas and then the load of their machine.
    fn sort_by_preference(&self, candidates: &mut [NodeId]) {
        if candidates.is_empty() {
            return;
        }
        let get_machine = |node| self.topology.get_domain(node).machine_index;
        let mut machine_counts = vec![0; self.topology.get_index_limit()];
        for (&node, load) in &self.nodes {
            machine_counts[get_machine(node)] += load.replica_count;
        }
        candidates.sort_by_cached_key(|&node| {
            (
                !self.can_lead(node),
                self.has_heavy_replica(&[node]),
                self.nodes[&node].replica_count,
                self.rank_machine(node),
                machine_counts[get_machine(node)],
            )
        });
    }

    /// Adds the least used eligible nodes to `nodes`. The result is short if the machines run out.
    pub(super) fn complete_set(&self, nodes: ReplicaNodes) -> ReplicaNodes {
        let mut candidates = Vec::from_iter(self.iter_eligible_nodes().map(|(node, _)| node));
        self.sort_by_preference(&mut candidates);
        (self.topology).fill_set(nodes, &candidates)
    }
}
