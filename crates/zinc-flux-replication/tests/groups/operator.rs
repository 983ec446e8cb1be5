//! What the control plane or an operator does when a group waits for a lost replica.

use zinc_flux_replication::{GroupError, GroupId, GroupStatus, NodeId};
use zinc_flux_storage::SimulatedFileSystem;

use crate::cluster::Cluster;

/// The step that continues a group after machines are lost for good.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Remedy {
    Release,
    /// One of two voters is lost, so its node must start with an empty disk.
    EmptyNode,
    Salvage,
}

fn find_newest_replica(cluster: &Cluster, group: GroupId) -> (NodeId, GroupStatus) {
    let statuses = (cluster.iter_running())
        .filter_map(|(node, replication)| Some((node, replication.get_group_status(group)?)));
    (statuses.max_by_key(|(_, status)| status.last_log_id)).expect("a replica survives")
}

/// Lets every running replica of `group` rejoin without the voters on `lost_nodes`.
pub fn release_group(cluster: &mut Cluster, group: GroupId, lost_nodes: &[NodeId]) {
    let (newest_node, _) = find_newest_replica(cluster, group);
    let nodes = Vec::from_iter(cluster.iter_running().map(|(node, _)| node));
    for node in nodes.into_iter().filter(|node| !lost_nodes.contains(node)) {
        // A replica that was removed long ago may know only lost voters.
        let result = (cluster.get_replication(node)).release_group(group, lost_nodes, newest_node);
        assert!(matches!(
            result,
            Ok(()) | Err(GroupError::LostQuorum { .. } | GroupError::NoReplica { .. })
        ));
    }
}

/// Continues `group` after the loss of the machines of `lost_nodes`, unless it needs a salvage.
pub fn apply_remedy(cluster: &mut Cluster, group: GroupId, lost_nodes: &[NodeId]) -> Remedy {
    let quorums = find_newest_replica(cluster, group).1.quorums;
    let mut lost_voters = lost_nodes.to_vec();
    lost_voters.retain(|&node| quorums.iter_nodes().any(|voter| voter == node));
    let remedy = if quorums.can_commit_without(&lost_voters) {
        Remedy::Release
    } else if let ([node], false) = (&lost_voters[..], quorums.can_commit_on(&lost_voters)) {
        cluster.get_machine(*node).disk = SimulatedFileSystem::new();
        cluster.start_node(*node);
        Remedy::EmptyNode
    } else {
        return Remedy::Salvage;
    };
    release_group(cluster, group, &lost_voters);
    remedy
}
