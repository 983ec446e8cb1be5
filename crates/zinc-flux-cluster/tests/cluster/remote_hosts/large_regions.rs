//! Regions whose standby follows the log, and whose records are validated in jobs.

use std::time::Duration;

use zinc_flux_cluster::CoreConfig;
use zinc_flux_ledger::{RegionContents, RegionState};

use super::Miner;
use crate::fleet::{BOOTSTRAP_TOKEN, configure_storage_node};
use crate::harness::TestCluster;
use crate::operator::{INITIAL_CELL_VALUE, build_sized_plan};
use crate::player::{REGION_0, mine_ore};

/// Starts two regions of `cell_count` incompressible cells, whose every record needs a job.
fn start_cluster(cell_count: u32) -> TestCluster {
    let mut cluster = TestCluster::new(3, |config: &mut CoreConfig| {
        configure_storage_node(config);
        (config.min_state_job_value_count, config.min_apply_job_bytes) = (64, 1);
        config.min_snapshot_job_bytes = 1;
    });
    (cluster.nodes.iter_mut()).for_each(|node| node.runs_jobs = true);
    (0..2).for_each(|_| _ = cluster.add_host(BOOTSTRAP_TOKEN, "build-1"));
    let (plan, mut random) = (
        build_sized_plan(3, 2, 60.0, cell_count),
        fastrand::Rng::with_seed(1),
    );
    let snapshots = Vec::from_iter(plan.definition.iter_region_definitions().map(|definition| {
        let mut values = vec![INITIAL_CELL_VALUE; cell_count as usize];
        values[16..].fill_with(|| random.u64(..1 << 40));
        let contents = RegionContents {
            columns: vec![values],
            ..RegionContents::default()
        };
        RegionState::new(&definition, contents)
            .unwrap()
            .encode_snapshot()
            .into()
    }));
    cluster.create_world(&plan, &snapshots);
    cluster.run_for(Duration::from_secs(3));
    cluster.execute_operation(REGION_0, mine_ore(1));
    cluster
}

#[test]
fn standby_takes_a_large_region_over_without_a_new_snapshot() {
    let mut cluster = start_cluster(1 << 19);
    let host = cluster.wait_for_holder(REGION_0);
    let received_bytes = cluster.fleet.hosts[1 - host].received_byte_count;
    assert!(received_bytes > 4 << 20, "received_bytes {received_bytes}");
    cluster.fleet.hosts[host].kill_process();
    let pause = cluster.measure_takeover(host, &[REGION_0]);
    assert!(pause < Duration::from_millis(100), "pause {pause:?}");
    assert!(cluster.fleet.hosts[1 - host].received_byte_count < received_bytes + (64 << 10));
    cluster.assert_balanced(0);
}

#[test]
fn record_is_validated_once_if_the_connection_is_reset_during_its_job() {
    let mut cluster = start_cluster(256);
    let (host, mut miner) = (cluster.wait_for_holder(REGION_0), Miner::default());
    let leader = cluster.find_storage_leader(REGION_0).unwrap();
    cluster.nodes[leader as usize].runs_jobs = false;
    miner.run_for(&mut cluster, 2, 40);
    let tick = cluster.read_status(REGION_0).tick;
    cluster.fleet.hosts[host].reset_connection(leader);
    miner.run_for(&mut cluster, 2, 40);
    assert_eq!(cluster.read_status(REGION_0).tick, tick);
    cluster.nodes[leader as usize].runs_jobs = true;
    miner.assert_all_applied(&mut cluster);
    cluster.assert_balanced(0);
    cluster.assert_no_rewind();
    assert_eq!(cluster.count_acquisitions(), 2);
}
