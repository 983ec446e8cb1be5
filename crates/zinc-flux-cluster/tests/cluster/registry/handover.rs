//! A shard's leadership moves while the shard logs claims.

use zinc_flux_cluster::ShardId;
use zinc_flux_cluster::control::MemberState;

use super::lost_packets::build_creation;
use super::*;

/// Returns the node that leads shard 0, and its term.
fn find_shard_leader(cluster: &mut TestCluster) -> Option<(u32, u64)> {
    let group = ShardId(0).find_group().unwrap();
    (0..cluster.nodes.len() as u32).find_map(|node| {
        let replication = cluster.get_core(node).get_replication();
        let status = replication.get_group_status(group)?;
        (replication.is_leader(group)).then_some((node, status.route.term))
    })
}

#[test]
fn busy_shard_leaves_a_drained_node_in_one_election() {
    let mut cluster = TestCluster::with_world(4, 4, 1.0);
    cluster.draw_delay = |_| Duration::from_millis(5);
    cluster.run_for(3 * SECOND);
    let (first_leader, first_term) = find_shard_leader(&mut cluster).unwrap();
    let drain = ControlRequest::SetMemberState {
        node: NodeId(first_leader),
        state: MemberState::Draining,
    };
    cluster.submit_request(0, Request::Control(drain));
    for account in 1000..3000 {
        let region = RegionId(account as u32 % 4);
        cluster.submit_request(region.0, build_creation(&cluster, account, region));
        cluster.run_for(Duration::from_millis(2));
    }
    let (leader, term) = find_shard_leader(&mut cluster).expect("the shard has a leader");
    assert_ne!(leader, first_leader, "in term {term}");
    assert_eq!(term, first_term + 1);
}
