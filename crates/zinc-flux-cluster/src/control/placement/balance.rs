//! Moves leaders from busy nodes to idle ones.
//!
//! Invariant: a move starts only above a threshold and transfers at most half of the difference
//! between two nodes, so the reverse move is never an improvement and placement cannot oscillate.

use zinc_flux_replication::NodeId;

use super::planner::NodeLoad;
use super::{Planner, REPLICA_COUNT, rotate_to_leader};
use crate::message::ReplicaNodes;

/// The smallest difference in load, in cores, that justifies a move. Below it, spreading fast
/// regions costs more in wake-ups and syncs than it relieves.
const MIN_LOAD_GAP: f64 = 0.25;
/// The smallest difference that justifies a move, as a fraction of the busier node's load.
pub(super) const MIN_RELATIVE_GAP: f64 = 0.25;
/// Nodes whose loads differ by fewer cores are equally good targets.
const MAX_IDLE_LOAD: f64 = 0.02;
/// The total load of a node that follows a fast region, and the most at which it is still a good target.
const MIN_AWAKE_LOAD: f64 = 0.002;
const MAX_FOLLOWER_LOAD: f64 = 0.1;
/// The load, in cores, at which a region or a node delays its own ticks.
pub(in crate::control) const HIGH_LOAD: f64 = 0.5;

/// A load that balancing equalizes.
#[derive(Clone, Copy)]
enum Metric {
    /// Measured time in ticks and commands, which follows the players.
    Load,
    /// The number of led regions, which gives added nodes their share of a light world.
    LeaderCount,
}

impl Metric {
    fn measure_node(self, load: &NodeLoad) -> f64 {
        match self {
            Self::Load => load.demand.load,
            Self::LeaderCount => load.led_regions.len() as f64,
        }
    }

    fn is_gap_significant(self, source_load: f64, target_load: f64) -> bool {
        let min_gap = match self {
            Self::Load => MIN_LOAD_GAP,
            Self::LeaderCount => 2.0,
        };
        source_load - target_load >= min_gap.max(source_load * MIN_RELATIVE_GAP)
    }
}

impl Planner<'_> {
    /// Returns whether several regions together overload a node.
    pub fn has_overloaded_node(&self) -> bool {
        (self.nodes.values())
            .any(|load| load.demand.load >= HIGH_LOAD && load.led_regions.len() > 1)
    }

    /// Plans at most `max_move_count` moves.
    pub fn plan_moves(&mut self, max_move_count: usize) {
        for _ in 0..max_move_count {
            let best_move = self
                .find_move(Metric::Load)
                .or_else(|| self.find_move(Metric::LeaderCount));
            let Some((region_index, target)) = best_move else {
                return;
            };
            let nodes = self.choose_replica_set(region_index, target);
            if nodes.len() < REPLICA_COUNT {
                return;
            }
            self.set_nodes(
                self.get_group(region_index),
                rotate_to_leader(&nodes, target),
            );
        }
    }

    /// Returns a region of the busiest node that has a useful move, and the region's new leader.
    fn find_move(&self, metric: Metric) -> Option<(usize, NodeId)> {
        let (mut idle_node, min_load) = self.find_least_loaded_node(metric)?;
        let (_, min_core_load) = self.find_least_loaded_node(Metric::Load)?;
        let total_load: f64 = self
            .iter_targets()
            .map(|(_, load)| metric.measure_node(load))
            .sum();
        let mean_load = total_load / self.iter_targets().count() as f64;
        if matches!(metric, Metric::Load) {
            idle_node = self
                .find_idle_node(mean_load.min(min_load + MAX_IDLE_LOAD))
                .unwrap_or(idle_node);
        }
        // Each move crosses the mean, so that load goes to an idle node directly and not in steps.
        let is_improvement = |source_load, target_load| {
            source_load > mean_load
                && target_load < mean_load
                && metric.is_gap_significant(source_load, target_load)
        };
        let mut best_move = None;
        for (region_index, region) in self.region_loads.iter().enumerate() {
            if !self.is_movable(region_index) {
                continue;
            }
            let nodes = self.get_region_nodes(region_index);
            let source = &self.nodes[&nodes[0]];
            let source_load = metric.measure_node(source);
            // Packing raises leader counts on purpose, and itself moves the regions that fit a node.
            let is_packed = matches!(metric, Metric::LeaderCount)
                && self.capacity.is_some_and(|capacity| {
                    !source.demand.overflows(capacity) || region.demand.fits(capacity)
                });
            if is_packed || !is_improvement(source_load, min_load) {
                continue;
            }
            let neighbor_leaders = (self.list_neighbors(region_index))
                .map(|neighbor| self.get_region_nodes(neighbor)[0]);
            let count_neighbors = |node| {
                neighbor_leaders
                    .clone()
                    .filter(|&leader| leader == node)
                    .count() as isize
            };
            for node in neighbor_leaders
                .clone()
                .chain(nodes[1..].iter().copied())
                .chain([idle_node])
            {
                let target = &self.nodes[&node];
                let half_gap = (source.demand.load - target.demand.load) / 2.0;
                let is_useful = match metric {
                    Metric::Load => {
                        let mean_region_load = source.demand.load / source.led_regions.len() as f64;
                        (mean_region_load / 2.0..=half_gap).contains(&region.demand.load)
                    }
                    // The move must not make its target a source for the other metric.
                    Metric::LeaderCount => {
                        (region.demand.load <= half_gap
                            || target.demand.load + region.demand.load
                                <= min_core_load + MIN_LOAD_GAP / 2.0)
                            && self.can_share(node, region_index)
                    }
                };
                let score = (
                    source_load,
                    !self.has_heavy_replica(&[node]),
                    // One hot region relieves a node as much as many others, and takes few borders along.
                    matches!(metric, Metric::Load) && region.command_load >= half_gap / 4.0,
                    count_neighbors(node) - count_neighbors(nodes[0]),
                    nodes.contains(&node),
                );
                if is_useful
                    && self.can_lead(node)
                    && is_improvement(source_load, metric.measure_node(target))
                    && best_move.is_none_or(|(best_score, _)| score > best_score)
                {
                    best_move = Some((score, (region_index, node)));
                }
            }
        }
        best_move.map(|(_, region_move)| region_move)
    }

    fn iter_targets(&self) -> impl Iterator<Item = (NodeId, &NodeLoad)> {
        self.iter_eligible_nodes().filter(|(_, load)| !load.is_slow)
    }

    /// Returns a node that leads less than `max_load`, on the machine with the least load. It prefers one that
    /// already wakes in each frame as a follower, because packing would empty a further replica set again.
    fn find_idle_node(&self, max_load: f64) -> Option<NodeId> {
        let candidates = self
            .iter_targets()
            .filter(|(_, load)| load.demand.load < max_load);
        let rank_node = |&(node, load): &(NodeId, &NodeLoad)| {
            let is_busy = load.heavy_replica_count > 0 || load.total_load > MAX_FOLLOWER_LOAD;
            let is_asleep = load.total_load < MIN_AWAKE_LOAD;
            // The bits of non-negative floats have the same order as their values.
            (
                is_busy,
                is_asleep,
                self.rank_machine(node),
                load.demand.load.max(0.0).to_bits(),
            )
        };
        Some(candidates.min_by_key(rank_node)?.0)
    }

    fn find_least_loaded_node(&self, metric: Metric) -> Option<(NodeId, f64)> {
        let loads = self
            .iter_targets()
            .map(|(node, load)| (node, metric.measure_node(load)));
        loads.min_by(|(_, first), (_, second)| first.total_cmp(second))
    }

    /// Returns a replica set with `leader`: the region's own, else one that `leader` already
    /// belongs to, else a new one. Partners with few replicas are preferred, because nothing else
    /// takes replicas from the nodes that substituted for a dead one.
    fn choose_replica_set(&mut self, region_index: usize, leader: NodeId) -> ReplicaNodes {
        let is_usable = |nodes: &&ReplicaNodes| {
            nodes.contains(&leader) && nodes.iter().all(|&node| self.is_eligible(node))
        };
        let rank_set = |nodes: &&ReplicaNodes| {
            let counts = nodes.iter().map(|node| self.nodes[node].replica_count);
            (
                self.has_slow_node(nodes),
                self.has_heavy_replica(nodes),
                counts.max(),
            )
        };
        let own_set = Some(self.get_region_nodes(region_index)).filter(is_usable);
        let all_sets = (0..self.region_loads.len()).map(|index| self.get_region_nodes(index));
        match own_set.or_else(|| all_sets.filter(is_usable).min_by_key(rank_set)) {
            Some(nodes) => nodes.clone(),
            None => self.complete_set(ReplicaNodes::from_slice(&[leader])),
        }
    }
}
