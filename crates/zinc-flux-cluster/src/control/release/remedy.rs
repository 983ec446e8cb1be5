//! The remedy that `status` names for a group without a quorum.
//!
//! Invariant: it follows from the diagnosis on which a release decides, so the release accepts a
//! group for which `status` names it.

use std::collections::BTreeSet;

use zinc_flux_replication::{GroupId, NodeId};

use super::diagnosis::{Diagnosis, ReachableReplica, diagnose_group};
use super::holders::{FormerNodes, list_silent_racks, list_unverified_nodes};
use crate::control::observations::Observations;
use crate::control::protocol::format_nodes;
use crate::message::{ClusterView, Remedy};

pub(super) const EMPTY_DISK_ADVICE: &str = "with an empty data directory if a disk is lost";

/// Returns the remedy for `group` and its description, or `None` if an election may suffice.
pub(in crate::control) fn choose_remedy(
    observations: &Observations,
    view: &ClusterView,
    former_nodes: &FormerNodes,
    group: GroupId,
) -> Option<(Remedy, String)> {
    let is_silent = |node| !observations.can_store_replicas(node);
    let mut holders = former_nodes.list_holders(view, group);
    holders.extend(view.iter_candidate_nodes(group));
    let replicas: Vec<ReachableReplica> = (holders.iter().copied())
        .filter(|&node| !is_silent(node))
        .filter_map(|node| Some((node, observations.find_leaderless_replica(group, node)?)))
        .collect();
    let mut nodes = BTreeSet::from_iter(view.iter_candidate_nodes(group));
    nodes.extend(
        observations
            .get_group_report(group)
            .iter()
            .flat_map(|report| &report.voter_nodes),
    );
    nodes.extend(
        replicas
            .iter()
            .flat_map(|(_, replica)| replica.quorums.iter_nodes()),
    );
    // The report of a replica that follows a leader does not describe it.
    let has_leader = |&node: &NodeId| {
        view.find_group_nodes(group)
            .is_some_and(|nodes| nodes.contains(&node))
            && observations.can_vote(group, node)
            && observations.find_leaderless_replica(group, node).is_none()
    };
    if nodes.iter().any(has_leader) {
        return None;
    }
    let request_start = |nodes: &[NodeId]| {
        let text = format!("start nodes {}, {EMPTY_DISK_ADVICE}", format_nodes(nodes));
        (Remedy::Wait, text)
    };
    let request_command = |remedy, command, mut nodes: Vec<NodeId>| {
        nodes.retain(|&node| is_silent(node));
        let condition =
            (!nodes.is_empty()).then(|| format!("unless nodes {} return, ", format_nodes(&nodes)));
        (
            remedy,
            format!("{}run `zinc-flux {command}`", condition.unwrap_or_default()),
        )
    };
    Some(match diagnose_group(&replicas, is_silent) {
        Diagnosis::HasQuorum => return None,
        Diagnosis::Rejoining => {
            let text = "wait, and connect these nodes if they cannot reach each other";
            (Remedy::Wait, text.to_owned())
        }
        Diagnosis::NeedsNode(node) => request_start(&[node]),
        Diagnosis::MayLackCommits(cause) => {
            let (remedy, text) =
                request_command(Remedy::Salvage, "salvage --dry-run", Vec::from_iter(nodes));
            (remedy, format!("{cause}; {text}"))
        }
        Diagnosis::Releasable { lost_nodes, .. } => {
            holders.retain(|&node| is_silent(node));
            let silent_racks = list_silent_racks(view, |node| !is_silent(node));
            let unverified_nodes =
                list_unverified_nodes(view, &holders, &lost_nodes, &silent_racks);
            if !unverified_nodes.is_empty() {
                request_start(&unverified_nodes)
            } else if lost_nodes.iter().copied().any(is_silent) {
                request_command(Remedy::Recover, "region recover all", lost_nodes)
            } else {
                (Remedy::Wait, "wait for its automatic release".to_owned())
            }
        }
    })
}
