//! Regions on remote hosts, when those fail or are replaced. Durations are in virtual time.

mod assignment;
mod corruption;
mod deployments;
mod host_core;
mod idle_accounts;
mod large_regions;
mod outdated_views;
mod sessions;
mod slow_hosts;
mod storage_failover;

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_cluster::{
    CommitOutcome, CoreMetrics, GroupId, HostEventKind, RegionRequest, RegionResponse, Request,
    RequestId, Response,
};
use zinc_flux_ledger::audit::AuditVerdict;
use zinc_flux_ledger::{AccountId, CommandOutcome, RegionId};

use crate::fleet::{BOOTSTRAP_TOKEN, PhysicsFault};
use crate::harness::TestCluster;
use crate::player::{PLAYER, REGION_0, REGION_1, expect_variant, mine_ore};
use crate::topology::{
    DUNGEON, build_addition, build_quantity_request, build_region, carry_player,
};

/// Sends [`mine_ore`] to region 0 at every step, and checks that each command takes effect once.
#[derive(Default)]
struct Miner {
    request_ids: Vec<RequestId>,
}

impl Miner {
    fn run_for(&mut self, cluster: &mut TestCluster, gateway: u32, step_count: u32) {
        for _ in 0..step_count {
            let command = cluster.build_command(1, mine_ore(1));
            let request = Request::Region(REGION_0, RegionRequest::ExecuteCommands(vec![command]));
            self.request_ids
                .push(cluster.submit_request(gateway, request));
            cluster.run_step();
        }
    }

    #[track_caller]
    fn assert_all_applied(self, cluster: &mut TestCluster) {
        for &id in &self.request_ids {
            let response =
                expect_variant!(cluster.wait_for_response(id).unwrap(), Response::Region);
            let reply = expect_variant!(response, RegionResponse::Commands)
                .remove(0)
                .unwrap();
            assert!(
                matches!(reply.outcome, CommandOutcome::Applied { .. }),
                "{reply:?}"
            );
        }
        assert_eq!(
            cluster.read_player_balance(REGION_0),
            1 + self.request_ids.len() as u64
        );
    }
}

impl TestCluster {
    /// Like [`with_fleet`](Self::with_fleet), with [`PLAYER`] and one unit of ore in region 0.
    fn with_player(host_count: u32, region_count: u32) -> Self {
        let mut cluster = Self::with_fleet(host_count, region_count);
        cluster.execute_operation(REGION_0, mine_ore(1));
        cluster
    }

    fn wait_for_holder(&mut self, region: RegionId) -> usize {
        self.wait_for(|cluster| cluster.find_holder(region))
    }

    fn find_storage_leader(&mut self, region: RegionId) -> Option<u32> {
        (self.list_reachable_nodes().into_iter()).find(|&node| {
            self.get_core(node)
                .get_replication()
                .is_leader(GroupId(region.0))
        })
    }

    fn list_storage_terms(&mut self) -> BTreeMap<RegionId, u64> {
        let core = self.get_core(0);
        let get_term = |region: RegionId| {
            core.get_replication()
                .get_route(GroupId(region.0))
                .unwrap()
                .term
        };
        (core.get_region_ids().into_iter())
            .map(|region| (region, get_term(region)))
            .collect()
    }

    fn sum_metric(&mut self, get_value: fn(&CoreMetrics) -> u64) -> u64 {
        (self.list_reachable_nodes().into_iter())
            .map(|node| get_value(&self.get_core(node).get_metrics()))
            .sum()
    }

    fn count_host_events(&self, is_counted: impl Fn(RegionId, HostEventKind) -> bool) -> usize {
        let events = self.fleet.hosts.iter().flat_map(|host| &host.events);
        events
            .filter(|event| is_counted(event.region, event.kind))
            .count()
    }

    fn count_acquisitions(&self) -> usize {
        self.count_host_events(|_, kind| matches!(kind, HostEventKind::RegionAcquired { .. }))
    }

    /// Returns the time until each of `regions` has committed a tick on a host other than `host`.
    fn measure_takeover(&mut self, host: usize, regions: &[RegionId]) -> Duration {
        let start_time = self.time;
        for region in regions {
            self.wait_for(|cluster| {
                cluster
                    .find_holder(*region)
                    .filter(|&holder| holder != host)
            });
        }
        let acquisition_time = self.time;
        self.wait_for(|cluster| {
            (regions
                .iter()
                .all(|region| cluster.commit_times[region] > acquisition_time))
            .then_some(())
        });
        self.time - start_time
    }

    #[track_caller]
    fn assert_no_rewind(&self) {
        for (region, trace) in &self.fleet.traces {
            assert_eq!(trace.rewound_tick_count, 0, "region {region}");
        }
    }
}

#[test]
fn hosts_run_every_region_and_storage_nodes_none() {
    let mut cluster = TestCluster::with_player(3, 6);
    let mut miner = Miner::default();
    miner.run_for(&mut cluster, 2, 200);
    miner.assert_all_applied(&mut cluster);
    cluster.assert_balanced(0);
    cluster.assert_no_rewind();
    assert_eq!(cluster.count_acquisitions(), 6);
    assert!(cluster.nodes.iter().all(|node| node.events.is_empty()));
    let holder = cluster.wait_for_holder(REGION_0);
    let host_id = cluster.fleet.hosts[holder].get_core().get_host_id();
    assert_eq!(cluster.read_status(REGION_0).host, Some(host_id));
}

#[test]
fn regions_of_a_killed_host_resume_within_100_ms_without_an_election() {
    for host in 0..3 {
        let mut cluster = TestCluster::with_player(3, 12);
        let (terms, regions) = (
            cluster.list_storage_terms(),
            cluster.fleet.hosts[host].list_regions(),
        );
        assert!(!regions.is_empty());
        cluster.fleet.hosts[host].kill_process();
        let pause = cluster.measure_takeover(host, &regions);
        assert!(pause <= Duration::from_millis(100), "pause {pause:?}");
        cluster.assert_balanced(0);
        assert_eq!(cluster.list_storage_terms(), terms);
    }
}

#[test]
fn regions_of_a_silent_host_resume_within_300_ms_and_it_loses_them_when_it_returns() {
    let mut cluster = TestCluster::with_player(3, 12);
    let host = cluster.wait_for_holder(REGION_0);
    let (terms, regions) = (
        cluster.list_storage_terms(),
        cluster.fleet.hosts[host].list_regions(),
    );
    let mut miner = Miner::default();
    miner.run_for(&mut cluster, 2, 20);
    cluster.fleet.hosts[host].is_paused = true;
    let pause = cluster.measure_takeover(host, &regions);
    assert!(pause <= Duration::from_millis(300), "pause {pause:?}");
    let event_count = cluster.fleet.hosts[host].events.len();
    cluster.fleet.hosts[host].is_paused = false;
    miner.run_for(&mut cluster, 2, 500);
    let events = &cluster.fleet.hosts[host].events[event_count..];
    let releases = events
        .iter()
        .filter(|event| event.kind == HostEventKind::RegionReleased);
    assert_eq!(releases.count(), regions.len());
    miner.assert_all_applied(&mut cluster);
    cluster.assert_balanced(0);
    assert_eq!(cluster.list_storage_terms(), terms);
}

#[test]
fn ticks_of_an_isolated_host_never_commit_after_its_lease() {
    let mut cluster = TestCluster::with_player(2, 2);
    let host = cluster.wait_for_holder(REGION_0);
    cluster.fleet.hosts[host].blocked_nodes = [0, 1, 2].into();
    cluster.run_for(Duration::from_millis(600));
    assert!(
        cluster.fleet.hosts[1 - host]
            .list_regions()
            .contains(&REGION_0)
    );
    cluster.fleet.hosts[host].blocked_nodes.clear();
    cluster.run_for(Duration::from_millis(500));
    let discarded_count = cluster.count_host_events(|region, kind| {
        matches!(
            kind,
            HostEventKind::CommitResolved {
                outcome: CommitOutcome::Discarded,
                ..
            }
        ) && region == REGION_0
    });
    assert!(discarded_count >= 30, "discarded_count {discarded_count}");
    cluster.assert_balanced(0);
}

#[test]
fn host_keeps_its_regions_when_its_connections_are_reset() {
    let mut cluster = TestCluster::with_player(2, 6);
    let mut miner = Miner::default();
    for node in [0, 1, 2, 0, 1, 2] {
        cluster
            .fleet
            .hosts
            .iter_mut()
            .for_each(|host| host.reset_connection(node));
        miner.run_for(&mut cluster, 2, 1007);
    }
    miner.assert_all_applied(&mut cluster);
    cluster.assert_balanced(0);
    cluster.assert_no_rewind();
    assert_eq!(cluster.count_acquisitions(), 6);
    assert_eq!(
        cluster.sum_metric(|metrics| metrics.resumed_lease_count),
        12
    );
}

#[test]
fn commands_carries_and_audits_continue_without_any_host() {
    let mut cluster = TestCluster::with_player(3, 4);
    let mut miner = Miner::default();
    miner.run_for(&mut cluster, 2, 50);
    cluster
        .fleet
        .hosts
        .iter_mut()
        .for_each(|host| host.kill_process());
    miner.run_for(&mut cluster, 2, 200);
    miner.assert_all_applied(&mut cluster);
    cluster.carry_account(PLAYER, 0, 1);
    cluster.carry_account(PLAYER, 1, 3);
    assert_eq!(cluster.read_player_balance(RegionId(3)), 251);
    assert_eq!(
        cluster.run_audit(0, false).result.verdict,
        AuditVerdict::Balanced
    );
    let status = cluster.read_status(REGION_0);
    assert_eq!((status.host, status.is_paused), (None, false));
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.read_status(REGION_0).tick, status.tick);
    cluster.add_host(BOOTSTRAP_TOKEN, "build-1");
    cluster.wait_for_ticks(2);
    cluster.assert_balanced(0);
}

#[test]
fn fleet_is_replaced_without_a_rewind_a_failed_command_or_a_pause_of_50_ms() {
    let mut cluster = TestCluster::with_player(4, 12);
    let mut miner = Miner::default();
    for host in 0..4 {
        cluster.add_host(BOOTSTRAP_TOKEN, "build-2");
        miner.run_for(&mut cluster, 2, 303);
        let now = cluster.get_now();
        cluster.fleet.hosts[host].get_core().begin_shutdown(now);
        miner.run_for(&mut cluster, 2, 500);
        assert!(
            cluster.fleet.hosts[host].core.is_none(),
            "host {host} has not drained"
        );
    }
    miner.assert_all_applied(&mut cluster);
    cluster.assert_balanced(0);
    cluster.assert_no_rewind();
    for (region, trace) in &cluster.fleet.traces {
        assert!(
            trace.max_tick_gap < Duration::from_millis(50),
            "region {region}: {:?}",
            trace.max_tick_gap
        );
    }
    assert_eq!(cluster.sum_metric(|metrics| metrics.revoked_lease_count), 0);
}

#[test]
fn region_that_crashes_every_host_is_paused_alone() {
    for host_count in [1, 2, 5] {
        let mut cluster = TestCluster::with_player(host_count, 8);
        cluster.fleet.traces.get_mut(&REGION_0).unwrap().fault = Some(PhysicsFault::Crash);
        let end_time = cluster.time + Duration::from_secs(60);
        while cluster.time < end_time {
            cluster.run_for(Duration::from_millis(100));
            let running_count = cluster
                .fleet
                .hosts
                .iter()
                .filter(|host| host.core.is_some())
                .count();
            if running_count < host_count as usize {
                cluster.add_host(BOOTSTRAP_TOKEN, "build-1");
            }
            for region in (1..8).map(RegionId) {
                assert!(
                    !cluster.read_status(region).is_paused,
                    "region {region} of host_count {host_count}"
                );
            }
        }
        let crash_count = cluster.fleet.hosts.len() - host_count as usize;
        // Four crashes cause the first pause, and one follows each of the pauses of 2, 2, 4, 8 and 16 s.
        assert_eq!(crash_count, 9, "host_count {host_count}");
        let status = cluster.read_status(REGION_0);
        assert!(
            status.is_paused && status.host_crash_count >= 3,
            "{status:?}"
        );
        cluster.execute_operation(REGION_0, mine_ore(3));
        assert_eq!(cluster.read_player_balance(REGION_0), 4);
        cluster.fleet.traces.get_mut(&REGION_0).unwrap().fault = None;
        cluster
            .execute_region_request(REGION_0, RegionRequest::ResumeTicks)
            .unwrap();
        cluster.wait_for_ticks(1);
        cluster.assert_balanced(0);
    }
}

#[test]
fn panics_pause_a_region_without_a_rewind() {
    let mut cluster = TestCluster::with_player(2, 4);
    cluster.fleet.traces.get_mut(&REGION_0).unwrap().fault = Some(PhysicsFault::Panic);
    cluster.run_for(Duration::from_millis(200));
    let status = cluster.read_status(REGION_0);
    assert_eq!((status.host, status.is_paused), (None, true));
    assert_eq!(cluster.sum_metric(|metrics| metrics.failed_tick_count), 3);
    cluster.fleet.traces.get_mut(&REGION_0).unwrap().fault = None;
    cluster.assert_balanced(0);
    cluster.assert_no_rewind();
    assert_eq!(cluster.count_acquisitions(), 5);
}

#[test]
fn accounts_move_between_hosts_by_links_and_by_deliveries() {
    let mut cluster = TestCluster::with_player(3, 4);
    cluster.execute_operation(REGION_0, mine_ore(7));
    for (from, to) in [(0, 1), (1, 3), (3, 0), (0, 1)] {
        cluster.carry_account(PLAYER, from, to);
    }
    assert_eq!(cluster.read_player_balance(REGION_1), 8);
    let other_account = crate::accounts::pay_account(AccountId(43));
    assert!(matches!(
        cluster
            .execute_operation(RegionId(2), other_account)
            .outcome,
        CommandOutcome::Applied { .. }
    ));
    cluster
        .execute_control(0, build_quantity_request("gold"))
        .unwrap();
    cluster.assert_balanced(0);
    assert_eq!(cluster.take_backup().len(), 4);
    assert_eq!(
        cluster.count_host_events(|_, kind| matches!(kind, HostEventKind::AccountArrived { .. })),
        4
    );
    assert_eq!(cluster.count_acquisitions(), 4);
}

#[test]
fn topology_changes_recall_the_lease_without_a_rewind() {
    let mut cluster = TestCluster::with_player(2, 2);
    let addition = build_addition(vec![build_region(DUNGEON)], &[[REGION_0, DUNGEON]]);
    cluster.apply_change(addition);
    cluster.execute_operation(REGION_0, mine_ore(5));
    cluster.execute_operation(REGION_0, carry_player(DUNGEON));
    cluster.wait_for_holder(DUNGEON);
    cluster.assert_balanced(0);
    cluster.apply_change(crate::topology::build_removal(DUNGEON, REGION_0));
    cluster.commit_times.remove(&DUNGEON);
    cluster.assert_balanced(0);
    assert_eq!(cluster.read_player_balance(REGION_0), 6);
    assert_eq!(cluster.find_holder(DUNGEON), None);
    let gap = cluster.fleet.traces[&REGION_0].max_tick_gap;
    assert!(gap < Duration::from_millis(100), "gap {gap:?}");
    assert_eq!(cluster.sum_metric(|metrics| metrics.revoked_lease_count), 0);
}
