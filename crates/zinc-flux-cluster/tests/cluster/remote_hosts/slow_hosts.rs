//! Hosts whose ticks are slow or hang.

use std::time::Duration;

use zinc_flux_cluster::TickError;

use super::Miner;
use crate::harness::TestCluster;
use crate::player::REGION_0;

#[test]
fn slow_tick_is_no_silence() {
    let mut cluster = TestCluster::with_player(2, 2);
    let (host, now, mut miner) = (
        cluster.wait_for_holder(REGION_0),
        cluster.get_now(),
        Miner::default(),
    );
    let tick = cluster.fleet.hosts[host]
        .get_core()
        .begin_tick(now, REGION_0)
        .unwrap();
    miner.run_for(&mut cluster, 2, 10);
    cluster.run_for(Duration::from_secs(2));
    let now = cluster.get_now();
    cluster.fleet.hosts[host]
        .get_core()
        .abort_tick(now, tick, false);
    miner.assert_all_applied(&mut cluster);
    cluster.assert_balanced(0);
    assert_eq!(cluster.count_acquisitions(), 2);
}

#[test]
fn hung_tick_moves_its_region_and_cannot_commit_later() {
    let mut cluster = TestCluster::with_player(2, 2);
    let (host, now) = (cluster.wait_for_holder(REGION_0), cluster.get_now());
    let tick = cluster.fleet.hosts[host]
        .get_core()
        .begin_tick(now, REGION_0)
        .unwrap();
    let pause = cluster.measure_takeover(host, &[REGION_0]);
    // `open_tick_timeout` is 5 s.
    assert!((5000..5100).contains(&pause.as_millis()), "pause {pause:?}");
    let (now, tick) = (cluster.get_now(), tick.seal(Duration::ZERO));
    let result = cluster.fleet.hosts[host].get_core().commit_tick(now, tick);
    assert_eq!(result, Err(TickError::NotLeader { region: REGION_0 }));
    cluster.assert_balanced(0);
    assert_eq!(cluster.sum_metric(|metrics| metrics.failed_tick_count), 1);
}
