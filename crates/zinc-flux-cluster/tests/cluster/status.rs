//! The status that a leader reports while its committed state lacks deferred records.

use std::time::Duration;

use zinc_flux_cluster::control::ControlRequest;
use zinc_flux_cluster::{RegionStatus, RegionTick, Request};
use zinc_flux_ledger::{LinkId, QuantityDefinition, RegionId};

use crate::harness::{ORE, TestCluster};
use crate::operator::start_world;

const REGION: RegionId = RegionId(0);
const LINK: LinkId = LinkId(0);
const BOUND: u64 = 100_000;

fn commit_tick(cluster: &mut TestCluster, physics: impl FnOnce(&mut RegionTick)) {
    commit_region_tick(cluster, REGION, physics);
}

fn commit_region_tick(
    cluster: &mut TestCluster,
    region: RegionId,
    physics: impl FnOnce(&mut RegionTick),
) {
    let now = cluster.get_now();
    let mut tick = cluster.get_core(0).begin_tick(now, region).unwrap();
    physics(&mut tick);
    cluster
        .get_core(0)
        .commit_tick(now, tick.seal(Duration::ZERO))
        .unwrap();
    cluster.run_for(Duration::from_millis(200));
}

fn commit_send(cluster: &mut TestCluster, amount: u64) {
    commit_tick(cluster, |tick| {
        tick.send(LINK, ORE, &[amount, 0], &mut [0; 2]).unwrap();
    });
}

fn get_status(cluster: &mut TestCluster) -> RegionStatus {
    cluster.get_core(0).get_region_status(REGION).unwrap()
}

#[test]
fn escrow_fraction_includes_the_latest_tick() {
    let mut cluster = start_world(1, 2);
    cluster.is_ticking = false;
    commit_tick(&mut cluster, |tick| {
        tick.set_link_bound(LINK, ORE, BOUND).unwrap()
    });

    commit_send(&mut cluster, BOUND / 2);
    let escrow_fraction = get_status(&mut cluster).escrow_fraction;
    assert!(
        (0.5..0.51).contains(&escrow_fraction),
        "escrow_fraction {escrow_fraction}"
    );

    commit_send(&mut cluster, BOUND);
    let now = cluster.get_now();
    let _open_tick = cluster.get_core(0).begin_tick(now, REGION).unwrap();
    let status = get_status(&mut cluster);
    assert_eq!(status.escrow_fraction, 1.0);
    assert_eq!(status.degraded_links[0].throttled_quantities, [ORE]);
}

#[test]
fn only_refused_quantities_are_throttled_after_an_acknowledgement() {
    let mut cluster = start_world(1, 2);
    cluster.is_ticking = false;
    let request = ControlRequest::AddQuantity {
        definition: QuantityDefinition::new("gems"),
        escrow_bound: BOUND,
    };
    cluster
        .execute_request(0, Request::Control(request))
        .unwrap();
    cluster.run_for(Duration::from_secs(1));
    commit_tick(&mut cluster, |tick| {
        tick.set_link_bound(LINK, ORE, BOUND).unwrap()
    });
    commit_send(&mut cluster, 2 * BOUND);

    commit_region_tick(&mut cluster, RegionId(1), |_| ());
    let status = get_status(&mut cluster);
    assert_eq!((status.quantity_count, status.escrow_fraction), (2, 0.0));
    assert_eq!(status.degraded_links[0].throttled_quantities, [ORE]);
}
