//! Storage tiers other than three nodes, and changes of the role.

use std::time::Duration;

use zinc_flux_cluster::{CoreConfig, RegionRequest, RegionResponse};
use zinc_flux_ledger::Operation;
use zinc_flux_storage::SimulatedFileSystem;

use super::Miner;
use crate::fleet::{BOOTSTRAP_TOKEN, configure_storage_node};
use crate::harness::TestCluster;
use crate::operator::{build_plan, build_snapshots};
use crate::player::{REGION_0, expect_variant, mine_ore};

fn start_cluster(
    node_count: u32,
    region_count: u32,
    configure_node: fn(&mut CoreConfig),
) -> TestCluster {
    let mut cluster = TestCluster::new(node_count, configure_node);
    (0..3).for_each(|_| _ = cluster.add_host(BOOTSTRAP_TOKEN, "build-1"));
    let plan = build_plan(node_count, region_count, 60.0);
    cluster.create_world(&plan, &build_snapshots(&plan));
    cluster.run_for(Duration::from_secs(3));
    cluster.execute_operation(REGION_0, mine_ore(1));
    cluster
}

/// Writes an entry of the region's state, and returns its version.
fn put_entry(cluster: &mut TestCluster) -> u64 {
    let operation = Operation::Put {
        account: None,
        key: "weather".to_owned(),
        value: Default::default(),
        expected_version: None,
    };
    cluster.execute_operation(REGION_0, operation);
    let response =
        cluster.execute_region_request(REGION_0, RegionRequest::ReadState("weather".to_owned()));
    expect_variant!(response.unwrap(), RegionResponse::State)
        .unwrap()
        .version
}

fn restart_nodes(cluster: &mut TestCluster, configure_node: fn(&mut CoreConfig)) {
    cluster.configure_node = configure_node;
    let nodes = 0..cluster.nodes.len() as u32;
    nodes.clone().for_each(|node| cluster.kill_process(node));
    nodes.for_each(|node| cluster.start_node(node));
}

#[test]
fn hosts_keep_their_regions_when_a_zone_fails() {
    let mut cluster = start_cluster(6, 18, |config| {
        configure_storage_node(config);
        config.rack = Some(format!("zone-{}", config.node_id.0 % 3));
    });
    let mut miner = Miner::default();
    miner.run_for(&mut cluster, 5, 50);
    [0, 3].into_iter().for_each(|node| cluster.kill_node(node));
    miner.run_for(&mut cluster, 5, 1000);
    miner.assert_all_applied(&mut cluster);
    // The groups replace their lost replicas meanwhile.
    cluster.run_for(Duration::from_secs(30));
    cluster.assert_balanced(5);
    cluster.assert_no_rewind();
    assert_eq!(cluster.count_acquisitions(), 18);
}

#[test]
fn only_node_on_an_old_disk_ends_the_lease_and_skips_the_lost_versions() {
    let mut cluster = start_cluster(1, 2, configure_storage_node);
    let old_disk = SimulatedFileSystem::from_image(cluster.nodes[0].disk.capture_image());
    cluster.run_for(Duration::from_millis(500));
    let lost_version = put_entry(&mut cluster);
    cluster.run_for(Duration::from_millis(100));
    cluster.kill_process(0);
    cluster.nodes[0].disk = old_disk;
    // The ticks after the copy commit a second time.
    cluster.fleet.traces.clear();
    cluster.start_node(0);
    cluster.run_for(Duration::from_secs(2));
    cluster.assert_balanced(0);
    assert!(cluster.count_acquisitions() >= 4);
    assert!(put_entry(&mut cluster) > lost_version);
}

#[test]
fn world_changes_from_remote_hosts_to_embedded_and_back() {
    let mut cluster = TestCluster::with_player(2, 4);
    cluster
        .fleet
        .hosts
        .iter_mut()
        .for_each(|host| host.kill_process());
    restart_nodes(&mut cluster, |_| {});
    cluster.wait_for_leader(REGION_0);
    cluster.assert_balanced(0);
    assert_eq!(cluster.read_status(REGION_0).host, None);
    restart_nodes(&mut cluster, configure_storage_node);
    cluster.add_host(BOOTSTRAP_TOKEN, "build-1");
    cluster.wait_for_holder(REGION_0);
    cluster.assert_balanced(0);
    assert_eq!(cluster.read_player_balance(REGION_0), 1);
}
