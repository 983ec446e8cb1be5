//! What a host decides by itself: its requests, hung ticks, readiness, isolation and shutdown.

use std::time::Duration;

use zinc_flux_cluster::{
    CommitOutcome, HostCore, HostEventKind, Now, RegionRequest, RegionTick, Request, RequestError,
    TickError,
};
use zinc_flux_ledger::{RegionId, TickRate};

use crate::harness::TestCluster;
use crate::player::{REGION_0, mine_ore};

const OPEN_TICK_TIMEOUT: Duration = Duration::from_secs(5);

impl TestCluster {
    fn call_host<T>(&mut self, host: usize, call: impl FnOnce(&mut HostCore, Now) -> T) -> T {
        let now = self.get_now();
        call(self.fleet.hosts[host].get_core(), now)
    }

    /// Begins a tick of `region` on its holder, and returns both.
    fn open_tick(&mut self, region: RegionId) -> (usize, RegionTick) {
        let host = self.wait_for_holder(region);
        (
            host,
            self.call_host(host, |core, now| core.begin_tick(now, region))
                .unwrap(),
        )
    }

    /// Submits `request` for region 0 on its holder, whose path to the storage leader is cut or reset.
    fn execute_without_leader(
        &mut self,
        request: RegionRequest,
        is_reset: bool,
    ) -> (Result<(), RequestError>, Duration) {
        let (host, leader) = (
            self.wait_for_holder(REGION_0),
            self.find_storage_leader(REGION_0).unwrap(),
        );
        let start_time = self.time;
        let id = self.call_host(host, |core, now| {
            core.submit_request(now, Request::Region(REGION_0, request))
        });
        // The request reaches the leader, and its response does not return.
        self.run_for(Duration::from_millis(2));
        match is_reset {
            true => self.fleet.hosts[host].reset_connection(leader),
            false => _ = self.fleet.hosts[host].blocked_nodes.insert(leader),
        }
        (self.wait_for_response(id).map(drop), self.time - start_time)
    }
}

#[test]
fn command_of_a_host_is_repeated_on_another_node_and_takes_effect_once() {
    for (is_reset, max_duration_ms) in [(true, 50), (false, 900)] {
        let mut cluster = TestCluster::with_player(2, 2);
        let request = RegionRequest::ExecuteCommands(vec![cluster.build_command(0, mine_ore(4))]);
        let (result, duration) = cluster.execute_without_leader(request, is_reset);
        assert_eq!(result, Ok(()));
        assert!(
            duration.as_millis() <= max_duration_ms,
            "duration is {duration:?}"
        );
        assert_eq!(cluster.read_player_balance(REGION_0), 5);
    }
}

#[test]
fn change_without_a_key_is_not_repeated() {
    let mut cluster = TestCluster::with_fleet(2, 2);
    let request = RegionRequest::SetTickRate(TickRate::from_hz(30.0).unwrap());
    let (result, _) = cluster.execute_without_leader(request, true);
    assert_eq!(result, Err(RequestError::Timeout));
}

#[test]
fn hung_tick_moves_every_region_of_its_host_and_never_commits() {
    let mut cluster = TestCluster::with_fleet(2, 6);
    let (host, tick) = cluster.open_tick(REGION_0);
    let regions = cluster.fleet.hosts[host].list_regions();
    assert!(regions.len() > 1);
    let duration = cluster.measure_takeover(host, &regions);
    assert!(
        (OPEN_TICK_TIMEOUT..OPEN_TICK_TIMEOUT + Duration::from_millis(100)).contains(&duration),
        "duration is {duration:?}"
    );
    for region in &regions[1..] {
        assert_eq!(cluster.fleet.traces[region].rewound_tick_count, 0);
    }
    let result = cluster.call_host(host, |core, now| core.commit_tick(now, tick.seal(duration)));
    assert_eq!(result, Err(TickError::NotLeader { region: REGION_0 }));
    cluster.wait_for(|cluster| cluster.fleet.hosts[host].list_regions().pop());
}

#[test]
fn ticks_that_always_exceed_their_timeout_commit_from_the_second_on() {
    let mut cluster = TestCluster::with_fleet(1, 2);
    cluster.is_ticking = false;
    let cost = OPEN_TICK_TIMEOUT + Duration::from_secs(1);
    let results = [(); 3].map(|()| {
        let (host, tick) = cluster.open_tick(REGION_0);
        let number = tick.get_tick();
        cluster.run_for(cost);
        let result = cluster.call_host(host, |core, now| core.commit_tick(now, tick.seal(cost)));
        (cluster.fleet.hosts[host].unresolved_ticks).extend(result.map(|id| (id, number)));
        result.is_ok()
    });
    assert_eq!(results, [false, true, true]);
}

#[test]
fn resigned_region_moves_only_if_another_host_is_ready() {
    let mut cluster = TestCluster::with_fleet(2, 2);
    let host = cluster.wait_for_holder(REGION_0);
    cluster.call_host(1 - host, |core, now| {
        core.set_region_ready(now, REGION_0, false)
    });
    cluster.call_host(host, |core, now| core.resign_region(now, REGION_0));
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.find_holder(REGION_0), Some(host));
    cluster.call_host(1 - host, |core, now| {
        core.set_region_ready(now, REGION_0, true)
    });
    assert!(cluster.measure_takeover(host, &[REGION_0]) < Duration::from_millis(50));
    cluster.assert_no_rewind();
}

#[test]
fn isolated_host_stops_ticking_and_reconnects() {
    let mut cluster = TestCluster::with_fleet(1, 2);
    let start_time = cluster.time;
    cluster.fleet.hosts[0].blocked_nodes = [0, 1, 2].into();
    cluster.wait_for(|cluster| {
        cluster.fleet.hosts[0]
            .list_regions()
            .is_empty()
            .then_some(())
    });
    assert_eq!((cluster.time - start_time).as_secs(), 3);
    cluster
        .wait_for(|cluster| (!cluster.call_host(0, |core, _| core.is_connected())).then_some(()));
    cluster.fleet.hosts[0].blocked_nodes.clear();
    cluster.wait_for(|cluster| (cluster.fleet.hosts[0].list_regions().len() == 2).then_some(()));
    let discarded_count = cluster.count_host_events(|_, kind| {
        matches!(
            kind,
            HostEventKind::CommitResolved {
                outcome: CommitOutcome::Discarded,
                ..
            }
        )
    });
    assert!(
        discarded_count > 100,
        "discarded_count is {discarded_count}"
    );
}

#[test]
fn last_host_logs_its_deferred_flow_before_it_ends() {
    let mut cluster = TestCluster::with_fleet(1, 2);
    cluster.run_for(Duration::from_millis(300));
    let start_time = cluster.time;
    cluster.call_host(0, HostCore::begin_shutdown);
    cluster.wait_for(|cluster| cluster.fleet.hosts[0].core.is_none().then_some(()));
    assert!(cluster.time - start_time < Duration::from_millis(2100));
    let host = cluster.add_host(crate::fleet::BOOTSTRAP_TOKEN, "build-2");
    cluster.wait_for(|cluster| (cluster.fleet.hosts[host].list_regions().len() == 2).then_some(()));
    cluster.run_for(Duration::from_millis(100));
    cluster.assert_no_rewind();
}
