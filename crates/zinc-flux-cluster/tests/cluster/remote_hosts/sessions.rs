//! The tokens of hosts, and the requests that they may make.

use std::time::Duration;

use zinc_flux_cluster::control::{ControlRequest, ControlResponse, TokenRecord};
use zinc_flux_cluster::{
    RegionRequest, Request, RequestError, RequestResult, Response, hash_secret,
};
use zinc_flux_ledger::RegionId;

use crate::fleet::{BOOTSTRAP_TOKEN, PhysicsFault};
use crate::harness::TestCluster;
use crate::operator::start_world;
use crate::player::{REGION_0, expect_variant, mine_ore};

fn build_token_request(name: &str, scopes: &[&str]) -> ControlRequest {
    ControlRequest::CreateToken(TokenRecord {
        name: name.to_owned(),
        secret_hash: hash_secret(&format!("{name}-secret")),
        scopes: scopes.iter().map(|&scope| scope.to_owned()).collect(),
    })
}

impl TestCluster {
    fn add_host_with_token(&mut self, name: &str, scopes: &[&str]) -> usize {
        self.execute_control(0, build_token_request(name, scopes))
            .unwrap();
        self.add_host(&format!("{name}-secret"), "build-1")
    }

    fn wait_for_refusal(&mut self, host: usize) -> String {
        self.wait_for(|cluster| {
            Some(
                cluster.fleet.hosts[host]
                    .get_core()
                    .get_fatal_error()?
                    .to_string(),
            )
        })
    }

    fn execute_host_request(&mut self, host: usize, request: Request) -> RequestResult {
        let now = self.get_now();
        let id = self.fleet.hosts[host]
            .get_core()
            .submit_request(now, request);
        self.wait_for_response(id)
    }
}

#[test]
fn host_is_refused_without_a_token_of_its_scope_or_by_an_embedded_node() {
    let mut cluster = TestCluster::with_player(1, 2);
    let host = cluster.add_host("unknown-secret", "build-1");
    assert!(
        cluster
            .wait_for_refusal(host)
            .contains("the token is unknown or revoked")
    );
    let host = cluster.add_host_with_token("shop", &["read", "command", "admin"]);
    assert!(
        cluster
            .wait_for_refusal(host)
            .contains("token \"shop\" lacks the scope host")
    );
    let mut cluster = start_world(3, 1);
    let host = cluster.add_host_with_token("fleet", &["host"]);
    assert!(
        cluster
            .wait_for_refusal(host)
            .contains("role = \"storage\"")
    );
}

#[test]
fn revoked_token_ends_its_sessions_and_leases() {
    let mut cluster = TestCluster::with_player(1, 4);
    let host = cluster.add_host_with_token("fleet", &["host"]);
    cluster.fleet.hosts[0].kill_process();
    cluster.wait_until(2, |cluster| {
        cluster.fleet.hosts[host].list_regions().len() == 4
    });
    cluster
        .execute_control(0, ControlRequest::RevokeToken("fleet".to_owned()))
        .unwrap();
    assert!(
        cluster
            .wait_for_refusal(host)
            .contains("the token is unknown or revoked")
    );
    cluster.run_for(Duration::from_millis(100));
    assert_eq!(cluster.read_status(REGION_0).host, None);
}

#[test]
fn host_executes_commands_but_sees_and_changes_no_token() {
    let mut cluster = TestCluster::with_player(1, 2);
    let host = cluster.add_host_with_token("fleet", &["host"]);
    let commands = RegionRequest::ExecuteCommands(vec![cluster.build_command(0, mine_ore(4))]);
    cluster
        .execute_host_request(host, Request::Region(REGION_0, commands))
        .unwrap();
    assert_eq!(cluster.read_player_balance(REGION_0), 5);
    let response =
        cluster.execute_host_request(host, Request::Control(ControlRequest::RefreshView));
    let view = expect_variant!(
        expect_variant!(response.unwrap(), Response::Control),
        ControlResponse::View
    );
    assert_eq!((view.regions.len(), view.tokens.len()), (2, 0));
    let request = Request::Control(build_token_request("other", &["admin"]));
    let error = cluster
        .execute_host_request(host, request.clone())
        .unwrap_err();
    assert!(expect_variant!(error, RequestError::Invalid).contains("lacks the scope admin"));
    let host = cluster.add_host_with_token("operator", &["host", "admin"]);
    cluster.execute_host_request(host, request).unwrap();
}

#[test]
fn region_moves_to_the_only_host_that_reaches_its_storage_leader() {
    for region in (0..6).map(RegionId) {
        let mut cluster = TestCluster::with_fleet(4, 6);
        let leader = cluster.find_storage_leader(region).unwrap();
        let connected_host = (cluster.wait_for_holder(region) + 2) % 4;
        for host in (0..4).filter(|&host| host != connected_host) {
            cluster.fleet.hosts[host].blocked_nodes.insert(leader);
        }
        cluster.run_for(Duration::from_secs(12));
        assert_eq!(
            cluster.find_holder(region),
            Some(connected_host),
            "region {region}"
        );
    }
}

#[test]
fn hung_host_gets_no_region_until_its_tick_returns() {
    let mut cluster = TestCluster::with_fleet(3, 6);
    cluster.fleet.traces.get_mut(&REGION_0).unwrap().fault = Some(PhysicsFault::Hang);
    cluster.run_for(Duration::from_secs(40));
    assert!(cluster.read_status(REGION_0).is_paused);
    let (hung_hosts, healthy_hosts): (Vec<_>, Vec<_>) =
        (0..3).partition(|&host| cluster.fleet.hosts[host].hung_tick.is_some());
    assert_eq!(hung_hosts.len(), 2);
    let assert_holder = |cluster: &mut TestCluster, expected_host| {
        cluster.run_for(Duration::from_secs(3));
        for region in (1..6).map(RegionId) {
            assert_eq!(
                cluster.find_holder(region),
                Some(expected_host),
                "region {region}"
            );
        }
    };

    let new_host = cluster.add_host(BOOTSTRAP_TOKEN, "build-1");
    cluster.fleet.hosts[healthy_hosts[0]].kill_process();
    assert_holder(&mut cluster, new_host);

    let (now, host) = (cluster.get_now(), &mut cluster.fleet.hosts[hung_hosts[0]]);
    let tick = host.hung_tick.take().unwrap();
    host.get_core().abort_tick(now, tick, false);
    cluster.fleet.hosts[new_host].kill_process();
    assert_holder(&mut cluster, hung_hosts[0]);
}
