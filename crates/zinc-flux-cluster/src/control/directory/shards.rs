//! Places the shards of the account registry.
//!
//! Invariant: a shard takes the nodes of some region, so it spans failure domains as regions do and
//! adds no connection between replicas. Its nodes do not change before its group exists, so they
//! are the only ones that its creator must ask for an earlier replica.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use zinc_flux_replication::{GroupId, NodeId};

use super::topology::is_usable;
use crate::control::observations::Observations;
use crate::control::placement::Topology;
use crate::message::peer::{Directive, ShardPlan};
use crate::message::{ClusterView, ReplicaNodes, ShardId};

/// Returns each distinct replica set of the regions in which at most `max_unusable_count` nodes are
/// not usable.
fn list_usable_sets<'a>(
    view: &'a ClusterView,
    observations: &Observations,
    max_unusable_count: usize,
) -> Vec<&'a ReplicaNodes> {
    let mut seen_sets = BTreeSet::new();
    (view.regions.values().map(|region| &region.nodes))
        .filter(|nodes| {
            seen_sets.insert(BTreeSet::from_iter(nodes.iter()))
                && nodes
                    .iter()
                    .filter(|node| !is_usable(view, observations, **node))
                    .count()
                    <= max_unusable_count
        })
        .collect()
}

fn count_common_nodes(first: &[NodeId], second: &[NodeId]) -> usize {
    first.iter().filter(|node| second.contains(node)).count()
}

/// Returns the nodes of `shard_count` new shards, unless no replica set is usable. Where possible,
/// the loss of the directory's nodes stops no shard. If every set of a running world lacks a node,
/// shards start on the other two, and [`plan_shard_moves`] adds a third later.
pub(super) fn place_shards(
    view: &ClusterView,
    observations: &Observations,
    shard_count: u32,
) -> Option<Vec<ReplicaNodes>> {
    let mut sets = list_usable_sets(view, observations, 0);
    if sets.is_empty() && view.is_running() {
        sets = list_usable_sets(view, observations, 1);
        sets.retain(|nodes| nodes.len() > 2);
    }
    let is_independent =
        |nodes: &&ReplicaNodes| count_common_nodes(nodes, &view.directory_nodes) < 2;
    if sets.iter().any(is_independent) {
        sets.retain(is_independent);
    }
    let indexes = (0..shard_count as usize).map(|shard| shard * sets.len() / shard_count as usize);
    indexes
        .map(|index| {
            let nodes = sets.get(index)?.iter().copied();
            Some(
                nodes
                    .filter(|&node| is_usable(view, observations, node))
                    .collect(),
            )
        })
        .collect()
}

/// Moves each shard that `needs_move` selects, or that lacks a node, to the usable set that spans the
/// most racks and then shares the most nodes with it. A shard that `is_movable` moves to gain a rack.
pub(super) fn plan_shard_moves(
    view: &ClusterView,
    observations: &Observations,
    needs_move: impl Fn(GroupId, &ReplicaNodes) -> bool,
    is_movable: impl Fn(GroupId, &ReplicaNodes) -> bool,
) -> Vec<(GroupId, ReplicaNodes)> {
    let topology = Topology::new(&view.members);
    let usable_sets = LazyCell::new(|| list_usable_sets(view, observations, 0));
    let shards = view
        .iter_shards()
        .filter(|(_, placement)| placement.is_created);
    let moves = shards.filter_map(|(shard, placement)| {
        let (group, nodes) = (shard.get_group(), &placement.nodes);
        let lacks_node = nodes.len() < view.directory_nodes.len();
        let is_required = lacks_node || needs_move(group, nodes);
        let rack_count = topology.count_racks(nodes);
        let mut sets = (is_required || (rack_count < nodes.len() && is_movable(group, nodes)))
            .then(|| usable_sets.clone())?;
        if sets.is_empty() && observations.get_voter_nodes(group, nodes).len() == 1 {
            // After a recovery, the shard serves only once it has a second voter.
            sets = list_usable_sets(view, observations, 1);
        }
        // Shards that leave one node do not all choose the same set.
        let offset = shard.0 as usize * sets.len() / view.shards.len();
        sets.rotate_left(offset);
        let set = (sets.into_iter()).min_by_key(|set| {
            Reverse((topology.count_racks(set), count_common_nodes(set, nodes)))
        })?;
        (set != nodes && (is_required || topology.count_racks(set) > rack_count))
            .then(|| (group, set.clone()))
    });
    moves.collect()
}

/// Returns a shard whose group now has enough voters to survive the loss of a disk.
pub(super) fn find_new_shard(view: &ClusterView, observations: &Observations) -> Option<ShardId> {
    let mut shards = view
        .iter_shards()
        .filter(|(_, placement)| !placement.is_created);
    let (shard, _) = shards.find(|(shard, placement)| {
        let report = observations.get_group_report(shard.get_group());
        report.is_some_and(|report| {
            !report.is_reconfiguring && report.voter_nodes.len() >= placement.nodes.len().min(2)
        })
    })?;
    Some(shard)
}

/// Returns the directives for the shards that `node` must create.
pub(super) fn plan_shard_creation(
    view: &ClusterView,
    node: NodeId,
) -> impl Iterator<Item = Directive> {
    (view.iter_shards())
        .filter(move |(_, placement)| {
            !placement.is_created && placement.nodes.first() == Some(&node)
        })
        .map(|(shard, placement)| {
            Directive::CreateShard(ShardPlan {
                shard,
                shard_count: view.shards.len() as u32,
                nodes: placement.nodes.clone(),
            })
        })
}
