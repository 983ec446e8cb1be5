//! Disks from before a group's growth or a replica's removal.

use std::time::Duration;

use zinc_flux_replication::{GroupId, NodeId};
use zinc_flux_storage::SimulatedFileSystem;

use crate::cluster::Cluster;
use crate::demotion::{has_voters, restart_with_disk, start_demoted_cluster};

const GROUP: GroupId = GroupId(0);
const NODES: [NodeId; 4] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3)];

/// The learners hold entries of the only voter, in a term that it has forgotten.
#[test]
fn only_voter_of_a_growing_group_restarts_on_an_old_disk() {
    let ages_ms = (3..24).flat_map(|image| (0..20).map(move |rollback| (image, rollback)));
    for (image_age_ms, rollback_ms) in ages_ms {
        let mut cluster = Cluster::start_creation(rollback_ms, 3, 1, Duration::ZERO);
        // A node proposes nothing to a group that commits to one disk.
        cluster.proposal_probability = 0.0;
        cluster.run_for(image_age_ms);
        let image = cluster.get_machine(NODES[0]).disk.capture_image();
        cluster.run_for(rollback_ms);
        for _ in 0..2 {
            cluster.stop_node(NODES[0], true);
            cluster.get_machine(NODES[0]).disk = SimulatedFileSystem::from_image(image.clone());
            cluster.start_node(NODES[0]);
            // A term of which no other replica holds an entry may recur.
            cluster.checker = Default::default();
            cluster.run_for(image_age_ms + rollback_ms);
        }
        cluster.run_for(100);
        let replication = cluster.get_replication(NODES[0]);
        if (replication.get_group_status(GROUP)).is_some_and(|status| status.awaits_creation) {
            assert!(!replication.is_leader(GROUP));
            let (term, snapshot) = (1024, bytes::Bytes::from(vec![0; 16]));
            (replication.supersede_group(GROUP, term, snapshot, &NODES[..3])).unwrap();
            cluster.checker = Default::default();
        }
        cluster.wait_until(Cluster::is_healthy);
        cluster.proposal_probability = 0.5;
        cluster.stop_node(NODES[0], true);
        cluster.wait_for_commits(10);
    }
}

/// The old disk is from the replacement of the demoted replica, so it may list no learner.
#[test]
fn obsolete_voter_of_two_learns_of_its_removal_from_the_demoted_node() {
    for delay_ms in 0..12 {
        let mut cluster = start_demoted_cluster(delay_ms, 5);
        let move_group = |cluster: &mut Cluster, nodes: [u32; 3]| {
            (cluster
                .get_replication(NODES[0])
                .set_target_nodes(GROUP, &nodes.map(NodeId)))
            .unwrap()
        };
        move_group(&mut cluster, [0, 1, 3]);
        cluster.run_for(delay_ms);
        let old_disk = cluster.get_machine(NODES[0]).disk.capture_image();
        cluster.isolate_nodes(0);
        cluster.wait_until(Cluster::is_healthy);
        move_group(&mut cluster, [2, 3, 4]);
        cluster.wait_until(Cluster::is_healthy);
        restart_with_disk(&mut cluster, NODES[1], SimulatedFileSystem::new());
        restart_with_disk(
            &mut cluster,
            NODES[0],
            SimulatedFileSystem::from_image(old_disk),
        );
        cluster.wait_until(Cluster::is_healthy);
    }
}

/// No partner of the obsolete replica remembers the group, so only the survivor can have it deleted.
#[test]
fn survivor_of_two_voters_restores_the_other_over_an_obsolete_replica() {
    let mut cluster = Cluster::start(1, 5, 1, Duration::from_millis(100));
    let old_disk = cluster.get_machine(NODES[0]).disk.capture_image();
    for nodes in [[2, 3, 4], [0, 3, 4]] {
        let (leader, _) = cluster.find_leader(GROUP).unwrap();
        (cluster
            .get_replication(leader)
            .set_target_nodes(GROUP, &nodes.map(NodeId)))
        .unwrap();
        cluster.wait_until(Cluster::is_healthy);
    }
    for &node in &NODES[1..3] {
        restart_with_disk(&mut cluster, node, SimulatedFileSystem::new());
    }
    cluster.stop_node(NodeId(4), true);
    cluster.wait_until(|cluster| has_voters(cluster, &[NODES[0], NODES[3]]));
    cluster.wait_for_commits(3);
    restart_with_disk(
        &mut cluster,
        NODES[0],
        SimulatedFileSystem::from_image(old_disk),
    );
    cluster.wait_for_commits(3);
}

/// Nodes 1 and 2 see a restart beside a node without its replica, and only one member's disk is faulty.
#[test]
fn old_disk_and_a_paused_former_voter_do_not_serve_beside_an_emptied_former_voter() {
    let mut cluster = Cluster::start(1, 5, 1, Duration::ZERO);
    let old_disk = cluster.get_machine(NODES[1]).disk.capture_image();
    let paused_process = cluster.get_machine(NODES[2]).process.take();
    let new_nodes = [1, 3, 4].map(NodeId);
    cluster.wait_until(|cluster| has_voters(cluster, &NODES[..2]));
    (cluster
        .get_replication(NODES[0])
        .set_target_nodes(GROUP, &new_nodes))
    .unwrap();
    cluster.wait_until(|cluster| has_voters(cluster, &new_nodes));
    cluster.wait_for_commits(10);
    restart_with_disk(&mut cluster, NODES[0], SimulatedFileSystem::new());

    cluster.isolate_nodes(0b11000);
    restart_with_disk(
        &mut cluster,
        NODES[1],
        SimulatedFileSystem::from_image(old_disk),
    );
    cluster.get_machine(NODES[2]).process = paused_process;
    for _ in 0..100 {
        cluster.run_for(100);
        assert!((NODES[..3].iter()).all(|&node| !cluster.get_replication(node).is_leader(GROUP)));
    }
    assert!((NODES[1..3].iter()).all(|&node| {
        cluster
            .get_replication(node)
            .get_group_status(GROUP)
            .is_some()
    }));
}

/// Node 2 has missed the move, so only node 3 has the commits that node 1 has forgotten.
#[test]
fn released_voter_on_an_old_disk_reads_the_longest_log() {
    let mut cluster = Cluster::start_with_demotion(1, 4, 1, None);
    let old_disk = cluster.get_machine(NODES[1]).disk.capture_image();
    let paused_process = cluster.get_machine(NODES[2]).process.take();
    (cluster
        .get_replication(NODES[0])
        .set_target_nodes(GROUP, &NODES[1..]))
    .unwrap();
    cluster.wait_until(|cluster| has_voters(cluster, &NODES[1..]));
    cluster.wait_for_commits(10);
    cluster.isolate_nodes(1 << 3);
    restart_with_disk(&mut cluster, NODES[0], SimulatedFileSystem::new());
    restart_with_disk(
        &mut cluster,
        NODES[1],
        SimulatedFileSystem::from_image(old_disk),
    );
    cluster.get_machine(NODES[2]).process = paused_process;
    (cluster
        .get_replication(NODES[1])
        .release_group(GROUP, &NODES[..1], NODES[3]))
    .unwrap();
    cluster.run_for(5000);
    assert_eq!(cluster.find_leader(GROUP), None);
    cluster.isolate_nodes(0);
    cluster.wait_for_commits(3);
}
