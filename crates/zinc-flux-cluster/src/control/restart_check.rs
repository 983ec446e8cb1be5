//! Decides whether a node may restart now, and what its restart pauses.
//!
//! A restarted replica rejoins through every other voter, so all of them must be healthy. A group
//! with a demoted replica meets that condition, but has no quorum until the restarted node is back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_replication::{GroupId, NodeId};

use super::observations::Observations;
use super::protocol::{describe_group, format_nodes};
use crate::message::{ClusterView, ReplicaNodes, RestartCheck, is_region_group};

/// Within this silence, the node of a demoted replica usually finishes a restart or is replaced.
const MIN_DEMOTED_NODE_SILENCE: Duration = Duration::from_secs(15);

enum RestartEffect {
    None,
    Pause { demoted_node: NodeId },
    Blocker(String),
}

pub(super) fn check_restart(
    observations: &Observations,
    view: &ClusterView,
    node: NodeId,
) -> RestartCheck {
    let mut blocked_groups = BTreeMap::<_, Vec<_>>::new();
    let mut paused_groups = BTreeMap::<_, Vec<_>>::new();
    for (group, target_nodes) in view.iter_groups() {
        match find_effect(observations, group, target_nodes, node) {
            RestartEffect::None => {}
            RestartEffect::Pause { demoted_node } => {
                paused_groups.entry(demoted_node).or_default().push(group)
            }
            RestartEffect::Blocker(cause) => blocked_groups.entry(cause).or_default().push(group),
        }
    }
    let pauses = paused_groups.into_iter().map(|(demoted_node, groups)| {
        let names = describe_groups(groups);
        format!("{names}: no quorum until node {node} is back, because node {demoted_node} is down")
    });
    let blockers = (blocked_groups.into_iter())
        .map(|(cause, groups)| format!("{}: {cause}", describe_groups(groups)));
    RestartCheck {
        blockers: blockers.collect(),
        pauses: pauses.collect(),
    }
}

/// Returns the live nodes whose disks the groups of `node` need during its restart.
pub(super) fn list_live_partners(
    observations: &Observations,
    view: &ClusterView,
    node: NodeId,
) -> Vec<NodeId> {
    let sets = (view.iter_groups())
        .map(|(group, target_nodes)| observations.get_voter_nodes(group, target_nodes))
        .filter(|nodes| nodes.contains(&node));
    let mut partners = BTreeSet::from_iter(sets.flatten().copied());
    partners.retain(|&peer| peer != node && observations.get_live_report(peer).is_some());
    Vec::from_iter(partners)
}

fn find_effect(
    observations: &Observations,
    group: GroupId,
    target_nodes: &ReplicaNodes,
    node: NodeId,
) -> RestartEffect {
    let voter_nodes = observations.get_voter_nodes(group, target_nodes);
    if !voter_nodes.contains(&node) && !target_nodes.contains(&node) {
        return RestartEffect::None;
    }
    let demotion = observations.find_demotion(group, voter_nodes);
    let demoted_node = demotion.map(|demotion| demotion.node);
    let unhealthy_nodes: Vec<_> = (voter_nodes.iter())
        .filter(|&&peer| peer != node && Some(peer) != demoted_node)
        .filter(|&&peer| !observations.is_healthy(group, peer))
        .collect();
    let mut required_nodes = voter_nodes.clone();
    required_nodes.retain(|peer| Some(*peer) != demoted_node);
    if let Some((first, second)) = observations.find_cut_path(&required_nodes) {
        return RestartEffect::Blocker(format!("node {first} has no direct path to node {second}"));
    }
    RestartEffect::Blocker(match demotion.filter(|demotion| demotion.node != node) {
        _ if voter_nodes.len() == 1 => "there is only one replica".to_owned(),
        _ if !unhealthy_nodes.is_empty() => format!(
            "the replicas on nodes {} are unreachable or catching up",
            format_nodes(unhealthy_nodes)
        ),
        _ if !observations.is_placed_on(group, target_nodes) => {
            "an election or a change of replicas is in progress".to_owned()
        }
        None => return RestartEffect::None,
        Some(demotion) if demotion.silence < MIN_DEMOTED_NODE_SILENCE => format!(
            "node {} is catching up, or has been down for less than {MIN_DEMOTED_NODE_SILENCE:?}",
            demotion.node
        ),
        Some(demotion) => {
            let demoted_node = demotion.node;
            return RestartEffect::Pause { demoted_node };
        }
    })
}

pub(super) fn describe_groups(groups: Vec<GroupId>) -> String {
    let (regions, others): (Vec<_>, Vec<_>) =
        (groups.into_iter()).partition(|&group| is_region_group(group));
    let mut names: Vec<_> = others.into_iter().map(describe_group).collect();
    if !regions.is_empty() {
        let ids: Vec<_> = regions.iter().map(|group| group.0).collect();
        names.push(format!("regions {ids:?}"));
    }
    names.join(", ")
}
