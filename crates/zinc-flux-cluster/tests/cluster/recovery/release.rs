//! A recovery releases every blocked group, and the released group runs.

use std::time::Duration;

use zinc_flux_cluster::NodeId;
use zinc_flux_cluster::control::{ControlRequest, ControlResponse};

use super::operator::{
    REGION_GROUP, assert_needs_accepted_loss, assert_one_history, recover_all, start_funded_world,
    stop_in_turn, swap_nodes,
};
use crate::harness::TestCluster;
use crate::player::REGION_0;

#[test]
fn releases_a_group_in_every_step_of_a_promotion() {
    let is_joint = |cluster: &mut TestCluster| {
        let status = (cluster.get_core(0).get_replication()).get_group_status(REGION_GROUP);
        status.unwrap().voter_sets.len() == 2
    };
    for (survivor, step_count) in (0..3).flat_map(|node| (0..5).map(move |count| (node, count))) {
        let mut cluster = start_funded_world(3);
        stop_in_turn(&mut cluster, &[2]);
        cluster.start_node(2);
        cluster.wait_for(|cluster| is_joint(cluster).then_some(()));
        cluster.run_for(Duration::from_millis(step_count));
        (0..3)
            .filter(|&node| node != survivor)
            .for_each(|node| cluster.wipe_node(node));
        swap_nodes(&mut cluster, &[survivor], &[survivor]);
        let mut other_nodes = vec![0, 1, 2];
        other_nodes.remove(survivor as usize);
        swap_nodes(&mut cluster, &[], &other_nodes);
        recover_all(&mut cluster, survivor, true).unwrap();
        assert_one_history(&mut cluster, 1);
    }
}

#[test]
fn releases_a_running_survivor_whose_log_ends_a_promotion() {
    let mut cluster = start_funded_world(3);
    stop_in_turn(&mut cluster, &[2]);
    cluster.start_node(2);
    cluster.wait_for(|cluster| {
        let status = (cluster.get_core(0).get_replication()).get_group_status(REGION_GROUP)?;
        (status.voter_sets.len() == 2).then_some(())
    });
    (1..3).for_each(|node| cluster.wipe_node(node));
    assert_needs_accepted_loss(recover_all(&mut cluster, 0, false));
    recover_all(&mut cluster, 0, true).unwrap();
    swap_nodes(&mut cluster, &[], &[1, 2]);
    assert_one_history(&mut cluster, 1);
}

#[test]
fn a_recovered_directory_registers_the_leaders_that_it_has_forgotten() {
    let mut cluster = start_funded_world(3);
    stop_in_turn(&mut cluster, &[2]);
    let nodes = Vec::from_iter((0..3).map(|_| NodeId(cluster.add_node())));
    cluster.wait_until(8, |cluster| {
        let (region, nodes) = (REGION_0, nodes.clone());
        matches!(
            cluster.execute_control(0, ControlRequest::MoveRegion { region, nodes }),
            Ok(ControlResponse::Move {
                is_complete: true,
                ..
            })
        )
    });
    (0..2).for_each(|node| cluster.wipe_node(node));
    swap_nodes(&mut cluster, &[], &[0, 1, 2]);
    // The region itself has a quorum.
    recover_all(&mut cluster, 3, true).unwrap_err();
    assert_one_history(&mut cluster, 1);
}
