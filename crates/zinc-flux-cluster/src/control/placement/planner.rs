//! A working copy of the placement.

use std::collections::{BTreeMap, BTreeSet};

use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupId, NodeId};

use super::demand::{Demand, MIN_LEADER_COUNT};
use super::{HIGH_LOAD, REPLICA_COUNT, Topology};
use crate::message::{ClusterView, RegionPlacement, ReplicaNodes, get_group_id};

/// A follower takes this share of the time that its leader needs for commands and replication.
pub(in crate::control) const FOLLOWER_SHARE: f64 = 0.25;
/// Commands count this many times towards [`HIGH_LOAD`], so that four times as many fit into one core.
const BURST_FACTOR: f64 = 2.0;
/// Machines whose loads differ by fewer cores are equally busy.
const MACHINE_LOAD_STEP: f64 = 0.125;

/// What placement may do with a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::control) enum Availability {
    /// The node may receive replicas.
    Eligible,
    /// The node keeps its replicas and receives none, because it is silent or catching up.
    Suspect,
    /// The node's replicas must move, because it is dead or draining.
    Evacuating,
}

/// What the planner knows about a running region.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::control) struct RegionLoad {
    /// The current leader, if the region is not pinned and has exactly its intended replicas.
    pub leader: Option<NodeId>,
    /// The part of `demand.load` that is commands.
    pub command_load: f64,
    /// The cores that the latest commands would take if all were local.
    pub min_command_load: f64,
    /// Whether balancing may move the region now.
    pub is_movable: bool,
    pub demand: Demand,
    /// Whether `demand` includes the measured cost of a tick.
    pub is_measured: bool,
}

impl RegionLoad {
    /// Returns the load with room for a burst of commands.
    pub fn compute_burst_load(&self) -> f64 {
        self.demand.load + self.command_load * (BURST_FACTOR - 1.0)
    }

    pub(super) fn is_heavy(&self) -> bool {
        self.compute_burst_load() >= HIGH_LOAD
    }

    /// Returns the cores that one replica takes, with the replication of its ticks.
    pub(super) fn estimate_replica_load(&self, is_leader: bool) -> f64 {
        let replication_load = self.demand.estimate_replication_load();
        match is_leader {
            true => replication_load + self.demand.load,
            false => (replication_load + self.command_load) * FOLLOWER_SHARE,
        }
    }
}

pub(super) struct NodeLoad {
    pub availability: Availability,
    /// Whether the node has recently been much slower than the others.
    pub is_slow: bool,
    pub led_regions: BTreeSet<usize>,
    /// The sum over `led_regions`.
    pub demand: Demand,
    pub replica_count: usize,
    /// The replicas of heavy regions, led or not.
    pub heavy_replica_count: usize,
    /// The cores that all its replicas take.
    pub total_load: f64,
}

/// Accumulates one round of placement changes.
pub(in crate::control) struct Planner<'a> {
    pub(super) view: &'a ClusterView,
    pub(super) topology: Topology,
    pub(super) nodes: BTreeMap<NodeId, NodeLoad>,
    /// By machine index, the sum of the nodes' `total_load`.
    machine_loads: Vec<f64>,
    /// In order of ID. The planner names a region by its index here.
    pub(super) regions: Vec<(RegionId, &'a RegionPlacement)>,
    pub(super) region_loads: &'a [RegionLoad],
    pub(super) changes: BTreeMap<GroupId, ReplicaNodes>,
    /// By cause, the number of `changes` up to the latest call of `record_cause`.
    causes: Vec<(&'static str, usize)>,
    /// What packing may give one node, or `None` if it is off.
    pub(super) capacity: Option<Demand>,
}

impl<'a> Planner<'a> {
    /// Starts from the placement in `view`. `region_loads` is in order of region ID.
    pub fn new(
        view: &'a ClusterView,
        region_loads: &'a [RegionLoad],
        max_fast_region_count: u32,
        get_availability: impl Fn(NodeId) -> Availability,
    ) -> Self {
        let nodes = view.members.keys().map(|&node| {
            let availability = get_availability(node);
            (
                node,
                NodeLoad {
                    availability,
                    is_slow: false,
                    led_regions: BTreeSet::new(),
                    demand: Demand::default(),
                    replica_count: 0,
                    heavy_replica_count: 0,
                    total_load: 0.0,
                },
            )
        });
        let packs_regions =
            max_fast_region_count > 0 && view.iter_members().count() > MIN_LEADER_COUNT;
        let mut planner = Self {
            capacity: packs_regions
                .then(|| Demand::for_node(max_fast_region_count, view.regions.len())),
            view,
            topology: Topology::new(&view.members),
            nodes: nodes.collect(),
            machine_loads: vec![0.0; view.members.len()],
            regions: view
                .regions
                .iter()
                .map(|(&id, region)| (id, region))
                .collect(),
            region_loads,
            changes: BTreeMap::new(),
            causes: Vec::new(),
        };
        for (region_index, region) in view.regions.values().enumerate() {
            planner.adjust_loads(&region.nodes, region_index, 1);
        }
        planner
    }

    pub fn get_changes(&self) -> &BTreeMap<GroupId, ReplicaNodes> {
        &self.changes
    }

    /// Attributes the changes since the previous call to `cause`.
    pub fn record_cause(&mut self, cause: &'static str) {
        let count = self.changes.len() - self.causes.iter().map(|(_, count)| count).sum::<usize>();
        self.causes.extend((count > 0).then_some((cause, count)));
    }

    /// Removes the number of changes of each cause.
    pub fn take_causes(&mut self) -> Vec<(&'static str, usize)> {
        std::mem::take(&mut self.causes)
    }

    pub fn into_changes(self) -> Vec<(GroupId, ReplicaNodes)> {
        self.changes.into_iter().collect()
    }

    pub(super) fn is_eligible(&self, node: NodeId) -> bool {
        self.nodes[&node].availability == Availability::Eligible
    }

    pub(super) fn can_lead(&self, node: NodeId) -> bool {
        self.is_eligible(node) && !self.nodes[&node].is_slow
    }

    /// Returns the load of the machine of `node` in steps, so that noise does not decide between machines.
    pub(super) fn rank_machine(&self, node: NodeId) -> u64 {
        (self.machine_loads[self.topology.get_domain(node).machine_index] / MACHINE_LOAD_STEP)
            as u64
    }

    pub(super) fn has_heavy_replica(&self, nodes: &[NodeId]) -> bool {
        (nodes.iter()).any(|node| self.nodes[node].heavy_replica_count > 0)
    }

    pub(super) fn has_slow_node(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().any(|node| self.nodes[node].is_slow)
    }

    /// Returns whether `nodes` is a full replica set in as many racks as are available.
    pub(super) fn is_complete_set(&self, nodes: &[NodeId]) -> bool {
        nodes.len() == REPLICA_COUNT
            && self.topology.count_racks(nodes) >= self.count_available_racks()
    }

    pub(super) fn iter_eligible_nodes(&self) -> impl Iterator<Item = (NodeId, &NodeLoad)> {
        let nodes = self.nodes.iter().map(|(&node, load)| (node, load));
        nodes.filter(|(_, load)| load.availability == Availability::Eligible)
    }

    pub(super) fn get_group(&self, region_index: usize) -> GroupId {
        get_group_id(self.regions[region_index].0)
    }

    pub(super) fn find_index(&self, group: GroupId) -> Option<usize> {
        // Until a region is removed, its ID is its index.
        if (self.regions.get(group.0 as usize)).is_some_and(|(id, _)| id.0 == group.0) {
            return Some(group.0 as usize);
        }
        self.regions
            .binary_search_by_key(&group.0, |(id, _)| id.0)
            .ok()
    }

    pub(super) fn is_changed(&self, region_index: usize) -> bool {
        self.changes.contains_key(&self.get_group(region_index))
    }

    /// Returns whether balancing may move the region in this round.
    pub(super) fn is_movable(&self, region_index: usize) -> bool {
        self.region_loads[region_index].is_movable && !self.is_changed(region_index)
    }

    /// Returns whether the region may leave a slow or overloaded node, even if it has just moved.
    pub(super) fn can_move_urgently(&self, region_index: usize) -> bool {
        self.region_loads[region_index].leader.is_some() && !self.is_changed(region_index)
    }

    pub(super) fn get_region_nodes(&self, region_index: usize) -> &ReplicaNodes {
        self.changes
            .get(&self.get_group(region_index))
            .unwrap_or(&self.regions[region_index].1.nodes)
    }

    pub(super) fn list_neighbors(
        &self,
        region_index: usize,
    ) -> impl Iterator<Item = usize> + Clone {
        let neighbors = self.regions[region_index].1.neighbors.iter();
        neighbors.filter_map(|neighbor| self.find_index(GroupId(neighbor.0)))
    }

    pub(super) fn set_nodes(&mut self, group: GroupId, nodes: ReplicaNodes) {
        if let Some(region_index) = self.find_index(group) {
            let previous_nodes = self.get_region_nodes(region_index).clone();
            self.adjust_loads(&previous_nodes, region_index, -1);
            self.adjust_loads(&nodes, region_index, 1);
        }
        self.changes.insert(group, nodes);
    }

    /// Adds (`sign` 1) or subtracts (`sign` -1) one region's load.
    fn adjust_loads(&mut self, nodes: &[NodeId], region_index: usize, sign: i8) {
        let region = &self.region_loads[region_index];
        for (index, node) in nodes.iter().enumerate() {
            let load = self
                .nodes
                .get_mut(node)
                .expect("placements name only members");
            load.replica_count = load.replica_count.saturating_add_signed(sign.into());
            if region.is_heavy() {
                load.heavy_replica_count =
                    load.heavy_replica_count.saturating_add_signed(sign.into());
            }
            let change = region.estimate_replica_load(index == 0) * f64::from(sign);
            load.total_load += change;
            self.machine_loads[self.topology.get_domain(*node).machine_index] += change;
            if index > 0 {
                continue;
            }
            if sign > 0 {
                load.led_regions.insert(region_index);
                load.demand = load.demand + region.demand;
            } else {
                load.led_regions.remove(&region_index);
                load.demand = load.demand - region.demand;
            }
        }
    }
}
