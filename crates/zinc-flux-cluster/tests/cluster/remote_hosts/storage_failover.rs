//! A storage failover at every step of each transition of a lease.

use std::time::Duration;

use zinc_flux_cluster::control::ControlRequest;
use zinc_flux_cluster::{HostEventKind, RegionRequest, Request};
use zinc_flux_ledger::RegionId;

use super::Miner;
use crate::fleet::BOOTSTRAP_TOKEN;
use crate::harness::TestCluster;
use crate::player::{PLAYER, REGION_0, REGION_1};
use crate::topology::{DUNGEON, build_addition, build_region, carry_player};

#[derive(Clone, Copy, Debug)]
enum Failover {
    Kill,
    Silence,
    Handover,
}

impl Failover {
    const ALL: [Self; 3] = [Self::Kill, Self::Silence, Self::Handover];

    fn remove_leader(self, cluster: &mut TestCluster, leader: u32, region: RegionId) {
        let now = cluster.get_now();
        match self {
            Self::Kill => cluster.kill_process(leader),
            Self::Silence => cluster.nodes[leader as usize].partition_index = 1,
            Self::Handover => cluster.get_core(leader).resign_region(now, region),
        }
    }
}

/// Runs `begin_transition`, and replaces the storage leader of region 0 after each number of steps below
/// `step_count`, while commands arrive. It then calls `check_result`.
fn check_every_step(
    step_count: u32,
    prepare_cluster: fn(&mut TestCluster),
    begin_transition: fn(&mut TestCluster),
    check_result: fn(&mut TestCluster),
) {
    for (failover, step) in Failover::ALL
        .into_iter()
        .flat_map(|failover| (0..step_count).map(move |step| (failover, step)))
    {
        println!("{failover:?} after {step} steps");
        let mut cluster = TestCluster::with_player(2, 2);
        prepare_cluster(&mut cluster);
        let leader = cluster.find_storage_leader(REGION_0).unwrap();
        let (mut miner, gateway) = (Miner::default(), (leader + 1) % 3);
        miner.run_for(&mut cluster, gateway, 10);
        begin_transition(&mut cluster);
        miner.run_for(&mut cluster, gateway, step);
        failover.remove_leader(&mut cluster, leader, REGION_0);
        miner.run_for(&mut cluster, gateway, 100);
        cluster.run_for(Duration::from_secs(1));
        cluster.nodes[leader as usize].partition_index = 0;
        miner.assert_all_applied(&mut cluster);
        cluster.assert_balanced(gateway);
        let hosts = cluster.fleet.hosts.iter().filter(|host| !host.is_paused);
        assert_eq!(
            hosts
                .filter(|host| host.list_regions().contains(&REGION_0))
                .count(),
            1
        );
        assert_eq!(
            cluster.sum_metric(|metrics| metrics.refused_record_count),
            0
        );
        check_result(&mut cluster);
    }
}

#[test]
fn hosts_keep_their_regions() {
    check_every_step(
        17,
        |_| {},
        |_| {},
        |cluster| {
            cluster.assert_no_rewind();
            assert_eq!(cluster.count_acquisitions(), 2);
        },
    );
}

#[test]
fn hosts_keep_their_regions_during_an_audit() {
    let begin_audit = |cluster: &mut TestCluster| {
        cluster.submit_request(
            2,
            Request::Control(ControlRequest::Audit {
                retains_state: false,
            }),
        );
    };
    check_every_step(
        24,
        |_| {},
        begin_audit,
        |cluster| {
            cluster.assert_no_rewind();
            assert_eq!(cluster.count_acquisitions(), 2);
        },
    );
}

#[test]
fn grant_completes() {
    let kill_hosts = |cluster: &mut TestCluster| {
        cluster
            .fleet
            .hosts
            .iter_mut()
            .for_each(|host| host.kill_process());
        cluster.run_for(Duration::from_millis(500));
    };
    let add_host = |cluster: &mut TestCluster| {
        let host = cluster.add_host(BOOTSTRAP_TOKEN, "build-1");
        cluster.wait_for(|cluster| cluster.fleet.hosts[host].events.first().copied());
    };
    check_every_step(16, kill_hosts, add_host, |_| {});
}

#[test]
fn planned_move_rewinds_nothing() {
    let drain_holder = |cluster: &mut TestCluster| {
        let (host, now) = (cluster.wait_for_holder(REGION_0), cluster.get_now());
        cluster.fleet.hosts[host].get_core().begin_shutdown(now);
    };
    check_every_step(
        24,
        |_| {},
        drain_holder,
        |cluster| {
            cluster.assert_no_rewind();
            assert_eq!(
                cluster
                    .fleet
                    .hosts
                    .iter()
                    .filter(|host| host.core.is_some())
                    .count(),
                1
            );
        },
    );
}

#[test]
fn revocation_after_a_kill_completes() {
    let kill_holder = |cluster: &mut TestCluster| {
        let host = cluster.wait_for_holder(REGION_0);
        cluster.fleet.hosts[host].kill_process();
    };
    check_every_step(40, |_| {}, kill_holder, |_| {});
}

#[test]
fn revocation_after_silence_completes_and_fences_the_host() {
    let pause_holder = |cluster: &mut TestCluster| {
        let host = cluster.wait_for_holder(REGION_0);
        cluster.fleet.hosts[host].is_paused = true;
        cluster.run_for(Duration::from_millis(205));
    };
    check_every_step(
        36,
        |_| {},
        pause_holder,
        |cluster| {
            cluster
                .fleet
                .hosts
                .iter_mut()
                .for_each(|host| host.is_paused = false);
            cluster.run_for(Duration::from_millis(500));
            let hosts = cluster.fleet.hosts.iter();
            assert_eq!(
                hosts
                    .filter(|host| host.list_regions().contains(&REGION_0))
                    .count(),
                1
            );
            let gateway = cluster.get_gateway();
            cluster.assert_balanced(gateway);
        },
    );
}

#[test]
fn recall_for_a_topology_step_rewinds_nothing() {
    let add_border = |cluster: &mut TestCluster| {
        cluster.begin_change(build_addition(
            vec![build_region(DUNGEON)],
            &[[REGION_0, DUNGEON]],
        ));
        cluster.wait_for(|cluster| cluster.find_holder(REGION_0).is_none().then_some(()));
    };
    check_every_step(
        36,
        |_| {},
        add_border,
        |cluster| {
            cluster.wait_for_holder(DUNGEON);
            cluster.assert_no_rewind();
        },
    );
}

#[test]
fn host_is_told_of_each_arrival_once() {
    for (failover, step) in Failover::ALL
        .into_iter()
        .flat_map(|failover| (0..30).map(move |step| (failover, step)))
    {
        let mut cluster = TestCluster::with_player(2, 2);
        let leader = cluster.find_storage_leader(REGION_1).unwrap();
        let commands = vec![cluster.build_command(0, carry_player(REGION_1))];
        cluster.submit_request(
            (leader + 1) % 3,
            Request::Region(REGION_0, RegionRequest::ExecuteCommands(commands)),
        );
        cluster.run_for(Duration::from_millis(step));
        failover.remove_leader(&mut cluster, leader, REGION_1);
        cluster.run_for(Duration::from_secs(2));
        let arrival = HostEventKind::AccountArrived {
            account: PLAYER,
            from_region: REGION_0,
        };
        let counts = (
            cluster.count_host_events(|_, kind| kind == arrival),
            cluster.count_acquisitions(),
        );
        assert_eq!(counts, (1, 2), "{failover:?} after {step} steps");
    }
}

#[test]
fn hosts_keep_their_regions_through_a_rolling_restart() {
    let mut cluster = TestCluster::with_player(2, 9);
    for node in 0..3 {
        let now = cluster.get_now();
        cluster.get_core(node).begin_shutdown(now);
        cluster.wait_for(|cluster| cluster.get_core(node).is_shutdown_complete().then_some(()));
        cluster.kill_process(node);
        cluster.run_for(Duration::from_secs(2));
        cluster.start_node(node);
        cluster.wait_for_full_replication(node, 20);
        cluster.run_for(Duration::from_secs(10));
    }
    cluster.assert_balanced(0);
    cluster.assert_no_rewind();
    assert_eq!(cluster.count_acquisitions(), 9);
}

#[test]
fn node_that_restarts_with_another_role_is_named_and_gets_no_regions() {
    let mut cluster = TestCluster::with_player(2, 6);
    let list_named_nodes = |cluster: &mut TestCluster| {
        let status = cluster.get_status(1);
        let nodes = status.nodes.iter().filter(|node| node.has_minority_role);
        Vec::from_iter(nodes.map(|node| node.id.0))
    };
    cluster.kill_process(0);
    cluster.run_for(Duration::from_secs(1));
    cluster.configure_node = |_| {};
    cluster.start_node(0);
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(list_named_nodes(&mut cluster), [0]);
    for region in (0..6).map(zinc_flux_ledger::RegionId) {
        assert_ne!(cluster.find_storage_leader(region), Some(0));
        assert!(cluster.find_holder(region).is_some(), "region {region}");
    }

    cluster.kill_process(0);
    cluster.configure_node = crate::fleet::configure_storage_node;
    cluster.start_node(0);
    cluster.wait_until(10, |cluster| list_named_nodes(cluster).is_empty());
}
