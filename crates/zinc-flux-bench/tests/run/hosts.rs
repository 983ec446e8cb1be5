//! The multi-host mode, with every host on the loopback interface.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, TcpListener};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use tempfile::TempDir;
use zinc_flux_workload::history::RegionEvent;
use zinc_flux_workload::{Observation, Report};

use crate::{Bench, create_directory, create_memory_directory};

const NODE_COUNT: u16 = 4;
/// The coordinator's port and two ports per node.
const PORT_COUNT: u16 = 1 + 2 * NODE_COUNT;

/// Returns the first of [`PORT_COUNT`] free ports. No two calls return overlapping ranges, because
/// the ports of a concurrent test are free until its hosts have started.
fn allocate_base_port() -> u16 {
    static BASE_PORTS: LazyLock<Mutex<Vec<u16>>> = LazyLock::new(|| {
        // Single-host runs choose ports from 16,384 upward.
        let mut ports = Vec::from_iter((10_000..16_000).step_by(PORT_COUNT.into()));
        fastrand::shuffle(&mut ports);
        Mutex::new(ports)
    });
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    std::iter::from_fn(|| BASE_PORTS.lock().unwrap().pop())
        .find(|&port| (port..port + PORT_COUNT).all(is_free))
        .unwrap()
}

#[test]
fn port_ranges_of_concurrent_tests_are_disjoint() {
    let base_ports = std::iter::repeat_with(allocate_base_port).take(200);
    let ports = BTreeSet::from_iter(base_ports.flat_map(|port| port..port + PORT_COUNT));
    assert_eq!(ports.len(), 200 * usize::from(PORT_COUNT));
}

/// One host per node, after the hosts without nodes.
struct Hosts {
    base_port: u16,
    directories: Vec<TempDir>,
}

impl Hosts {
    fn new(spare_host_count: u16) -> Self {
        Self::with_directories(spare_host_count, create_directory)
    }

    fn with_directories(spare_host_count: u16, create_directory: fn() -> TempDir) -> Self {
        Self {
            base_port: allocate_base_port(),
            directories: (0..spare_host_count + NODE_COUNT)
                .map(|_| create_directory())
                .collect(),
        }
    }

    fn spawn_host(&self, index: usize, arguments: &[&str]) -> Bench {
        let hosts = vec!["127.0.0.1"; self.directories.len()].join(",");
        let (host_index, base_port) = (index.to_string(), self.base_port.to_string());
        let host_arguments = [
            "--hosts",
            &hosts,
            "--host-index",
            &host_index,
            "--base-port",
            &base_port,
        ];
        Bench::spawn_run(
            &self.directories[index],
            &[&host_arguments, arguments].concat(),
        )
    }

    fn spawn_all(&self, arguments: &[&str]) -> Vec<Bench> {
        (0..self.directories.len())
            .map(|index| self.spawn_host(index, arguments))
            .collect()
    }
}

#[test]
fn every_host_writes_the_merged_report() {
    let hosts = Hosts::new(1);
    let benches = hosts.spawn_all(&[
        "--set=faults=[{at_s=1, kind='process_kill', owner_of_region=[1, 1], restart_after_s=1}]",
    ]);
    hosts
        .spawn_host(1, &["--set=run.seed=8"])
        .wait_for_exit()
        .expect_error("differs from host 0's");
    let reports = wait_for_reports(benches);
    assert!(
        reports
            .iter()
            .all(|report| report.correctness == reports[0].correctness)
    );
    assert!(reports[0].leader_change_pause_ms.sample_count > 0);
    assert_eq!(reports[0].correctness.unverified_link_state_count, 0);
}

#[test]
fn run_survives_the_restart_of_a_host() {
    const ARGUMENTS: &[&str] = &["--set=run.duration_s=6"];
    let hosts = Hosts::with_directories(1, create_memory_directory);
    let mut benches = vec![hosts.spawn_host(0, &[ARGUMENTS, &["--history=history"]].concat())];
    benches.extend((1..hosts.directories.len()).map(|index| hosts.spawn_host(index, ARGUMENTS)));
    benches[0].wait_until_started();
    std::thread::sleep(Duration::from_secs(2));
    drop(benches.remove(2));
    std::thread::sleep(Duration::from_secs(1));
    benches.push(hosts.spawn_host(2, ARGUMENTS));
    let reports = wait_for_reports(benches);
    assert!(
        reports
            .iter()
            .all(|report| report.leader_change_pause_ms == reports[0].leader_change_pause_ms)
    );

    // A failover between two ticks causes no pause, so only the history shows it.
    let path = hosts.directories[0]
        .path()
        .join("history/observations.jsonl");
    let history = std::fs::read_to_string(path).unwrap();
    let is_leader_change = |line: &&str| {
        ["acquired", "released"]
            .iter()
            .any(|word| line.to_lowercase().contains(word))
    };
    assert!(
        !list_lost_regions(&history, 1).is_empty(),
        "no region of node 1 failed over:\n{}",
        Vec::from_iter(history.lines().filter(is_leader_change)).join("\n")
    );
}

fn wait_for_reports(benches: Vec<Bench>) -> Vec<Report> {
    let reports = benches
        .into_iter()
        .map(|bench| bench.wait_for_exit().expect_report(0));
    reports.collect()
}

/// Returns the regions that another node acquired from `node` while `node` had not released them.
fn list_lost_regions(observations: &str, node: u32) -> BTreeSet<u32> {
    let (mut led_regions, mut lost_regions) = (BTreeSet::new(), BTreeSet::new());
    for line in observations.lines() {
        let Observation::Region(observation) = serde_json::from_str(line).unwrap() else {
            continue;
        };
        let region = observation.region.0;
        match (observation.event, observation.node == node) {
            (RegionEvent::Acquired { .. }, true) => _ = led_regions.insert(region),
            (RegionEvent::Released, true) => _ = led_regions.remove(&region),
            (RegionEvent::Acquired { .. }, false) => lost_regions.extend(led_regions.take(&region)),
            _ => {}
        }
    }
    lost_regions
}

#[test]
fn run_survives_the_loss_of_a_host() {
    let hosts = Hosts::new(1);
    let mut benches = hosts.spawn_all(&["--set=run.duration_s=6"]);
    benches[0].wait_until_started();
    std::thread::sleep(Duration::from_secs(2));
    drop(benches.remove(2));
    for bench in benches {
        assert!(
            bench
                .wait_for_exit()
                .expect_report(0)
                .correctness
                .verified_account_count
                > 0
        );
    }
}

#[test]
fn observes_a_late_external_fault_with_the_players_on_their_own_host() {
    let hosts = Hosts::new(2);
    let mut benches = hosts.spawn_all(&[
        "--external-faults",
        "--set=run.duration_s=8",
        "--set=faults=[{at_s=0, kind='machine_loss', node_index=1}]",
    ]);
    benches[0].wait_until_started();
    std::thread::sleep(Duration::from_secs(4));
    drop(benches.remove(3));
    let report = benches.remove(0).wait_for_exit().expect_report(0);
    let [start_s, _] = report.faults[0].observed_s.unwrap();
    assert!(start_s > 0.0, "start_s is {start_s}");
    assert!(report.correctness.verified_account_count > 0);
    assert_eq!(report.whole_run.unknown_command_count, 0);
}
