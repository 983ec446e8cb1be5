//! The lossless recovery that an operator starts when a group waits for a lost replica.

use zinc_flux_replication::{GroupError, GroupId, NodeId};

use crate::cluster::Cluster;

/// Continues `group` without its voter on `lost_node`, with `nodes` as its intended voters.
pub fn recover_group(cluster: &mut Cluster, group: GroupId, lost_node: NodeId, nodes: &[NodeId]) {
    let mut survivors: Vec<_> = (cluster.iter_running())
        .filter(|&(node, _)| node != lost_node)
        .filter_map(|(node, replication)| {
            Some((replication.get_group_status(group)?.last_log_id, node))
        })
        .collect();
    survivors.sort_unstable();
    let (_, newest_node) = survivors.pop().expect("a replica survives");
    let replication = cluster.get_replication(newest_node);
    // The other surviving voters come first, because that deletes their old replicas.
    let mut new_nodes = vec![newest_node];
    let voters = replication.get_route(group).unwrap().voters;
    for &node in (voters.iter().filter(|&&node| node != lost_node)).chain(nodes) {
        if new_nodes.len() < nodes.len() && !new_nodes.contains(&node) {
            new_nodes.push(node);
        }
    }
    let quorums = replication.get_group_status(group).unwrap().quorums;
    if !quorums.can_commit_without(&[lost_node]) {
        return (replication.resume_group(group, &[lost_node], &new_nodes)).unwrap();
    }
    replication.recover_group(group, &[lost_node]).unwrap();
    for (_, node) in survivors {
        // A replica that was removed long ago may know no quorum.
        let result = (cluster.get_replication(node)).recover_group(group, &[lost_node]);
        assert!(matches!(
            result,
            Ok(()) | Err(GroupError::LostQuorum { .. })
        ));
    }
}
