//! Places the shards of the account registry.
//!
//! Invariant: a new shard takes the nodes of some region, so it spans failure domains as regions do and
//! adds no connection between replicas. Its nodes do not change before its group exists, so they
//! are the only ones that its creator must ask for an earlier replica.

use std::collections::BTreeSet;

use zinc_flux_replication::{GroupId, NodeId};

use super::topology::is_usable;
use crate::control::observations::Observations;
use crate::control::placement::is_same_node_set;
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
/// each has its own set, and the loss of the directory's nodes stops none.
/// If every set of a running world lacks a node,
/// shards start on the other two, and a repair adds a third later.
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
    sets.sort_by_key(|nodes| !is_independent(nodes));
    let independent_count = sets.iter().copied().filter(is_independent).count();
    sets.truncate(independent_count.max(shard_count as usize));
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

/// Moves one shard that `is_movable` to a usable set without a shard, if it shares its own set.
/// A shard that is reading the regions stays, because its next leader would begin again.
pub(super) fn plan_shard_move(
    view: &ClusterView,
    observations: &Observations,
    is_movable: impl Fn(GroupId, &ReplicaNodes) -> bool,
) -> Option<(GroupId, ReplicaNodes)> {
    let count_shards = |nodes: &[NodeId]| {
        let shards = view.shards.iter();
        (shards.filter(|shard| is_same_node_set(&shard.nodes, nodes))).count()
    };
    let (shard, _) = view.iter_shards().find(|(shard, placement)| {
        observations.is_shard_complete(*shard)
            && count_shards(&placement.nodes) > 1
            && is_movable(shard.get_group(), &placement.nodes)
    })?;
    // An operator may have reserved the nodes of a pinned region for it.
    let regions = view.regions.values().filter(|region| !region.is_pinned);
    let nodes = (regions.map(|region| &region.nodes))
        .filter(|nodes| count_shards(nodes) == 0)
        .filter(|nodes| (nodes.iter()).all(|&node| is_usable(view, observations, node)))
        .min_by_key(|nodes| count_common_nodes(nodes, &view.directory_nodes))?;
    Some((shard.get_group(), nodes.clone()))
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
