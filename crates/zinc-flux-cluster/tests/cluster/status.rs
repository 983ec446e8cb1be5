//! What operators are told about regions and nodes.

use std::time::Duration;

use zinc_flux_cluster::control::ControlRequest;
use zinc_flux_cluster::control::{ClusterStatus, GroupState};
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

fn list_states(status: &ClusterStatus) -> Vec<GroupState> {
    let groups = status.regions.iter().map(|region| &region.group);
    let groups = groups.chain([&status.directory]);
    groups.map(|group| group.state).collect()
}

#[test]
fn an_isolated_node_reports_unknown_and_the_majority_reports_serving() {
    for isolated_node in 0..3 {
        let mut cluster = start_world(3, 3);
        cluster.nodes[isolated_node as usize].partition_index = 1;
        let other_node = (isolated_node + 1) % 3;
        for _ in 0..20 {
            cluster.run_for(Duration::from_millis(200));
            for node in [isolated_node, other_node] {
                let states = list_states(&cluster.get_status(node));
                let faults = [GroupState::Blocked, GroupState::Unreachable];
                assert!(
                    !faults.iter().any(|fault| states.contains(fault)),
                    "{states:?}"
                );
            }
        }
        let status = cluster.get_status(isolated_node);
        assert!(status.is_partial && status.last_audit.is_none());
        assert_eq!(list_states(&status), [GroupState::Unknown; 4]);
        let status = cluster.get_status(other_node);
        assert!(!status.is_partial);
        assert_eq!(list_states(&status), [GroupState::Serving; 4]);
    }
}

#[test]
fn a_group_behind_a_partition_is_unreachable_and_not_blocked() {
    let mut cluster = start_world(5, 1);
    (0..2).for_each(|node| cluster.nodes[node].partition_index = 1);
    cluster.run_for(Duration::from_secs(5));
    let status = cluster.get_status(4);
    assert_eq!(list_states(&status), [GroupState::Unreachable; 2]);
}

#[test]
fn a_new_directory_leader_reports_no_running_node_as_silent() {
    let mut cluster = start_world(9, 9);
    let leader = cluster.get_status(0).directory.leader.unwrap();
    cluster.kill_process(leader.0);
    let end_time = cluster.time + Duration::from_secs(4);
    while cluster.time < end_time {
        let status = cluster.get_status((leader.0 + 1) % 9);
        let mut nodes = status.nodes.iter();
        assert!(
            nodes.all(|node| node.is_live || node.id == leader),
            "{status:?}"
        );
    }
}

#[test]
fn a_region_that_misses_ticks_is_overloaded_until_it_keeps_up() {
    let mut cluster = start_world(3, 1);
    let measure_region = |cluster: &mut TestCluster| {
        let status = cluster.get_status(0);
        let region = &status.regions[0];
        let leader = &status.nodes[region.group.leader.unwrap().0 as usize];
        assert_eq!(leader.is_overloaded, region.is_overloaded);
        (region.achieved_tick_hz.unwrap(), region.is_overloaded)
    };
    cluster.run_for(Duration::from_secs(7));
    assert_eq!(measure_region(&mut cluster), (10.0, false));

    for _ in 0..20 {
        for (is_ticking, duration_ms) in [(true, 50), (false, 350)] {
            cluster.is_ticking = is_ticking;
            cluster.run_for(Duration::from_millis(duration_ms));
        }
    }
    let (achieved_hz, is_overloaded) = measure_region(&mut cluster);
    assert!(
        (2.0..3.0).contains(&achieved_hz) && is_overloaded,
        "{achieved_hz}"
    );

    cluster.run_for(Duration::from_secs(7));
    assert_eq!(measure_region(&mut cluster), (0.0, true));
    cluster.is_ticking = true;
    cluster.run_for(Duration::from_secs(7));
    assert_eq!(measure_region(&mut cluster), (10.0, false));
}

#[test]
fn an_audit_follows_the_start_and_each_failure_or_return_of_a_node() {
    let mut cluster = start_world(4, 4);
    let mut epoch = 0;
    let mut wait_for_audit = |cluster: &mut TestCluster, timeout_s| {
        cluster.wait_until(timeout_s, |cluster| {
            let audit = cluster.get_status(0).last_audit.clone();
            let result = audit.map(|audit| audit.result);
            let result =
                result.filter(|result| result.epoch > epoch && result.missing_regions.is_empty());
            result.map(|result| epoch = result.epoch).is_some()
        });
        cluster.run_for(Duration::from_secs(20));
        assert_eq!(
            cluster
                .get_status(0)
                .last_audit
                .as_ref()
                .unwrap()
                .result
                .epoch,
            epoch
        );
    };
    wait_for_audit(&mut cluster, 2);
    cluster.kill_node(3);
    wait_for_audit(&mut cluster, 5);
    cluster.start_node(3);
    wait_for_audit(&mut cluster, 5);
}
