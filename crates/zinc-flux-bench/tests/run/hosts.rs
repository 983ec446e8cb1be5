//! The multi-host mode, with every host on the loopback interface.

use std::net::{Ipv4Addr, TcpListener};
use std::time::Duration;

use tempfile::TempDir;

use crate::{Bench, create_directory};

const NODE_COUNT: u16 = 4;

/// One host per node, and a host 0 without nodes.
struct Hosts {
    base_port: u16,
    directories: Vec<TempDir>,
}

impl Hosts {
    fn new() -> Self {
        let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
        // Single-host runs choose ports from 16,384 upward.
        let mut candidates = std::iter::repeat_with(|| fastrand::u16(10_000..16_000));
        let base_port = candidates
            .find(|&port| (port..=port + 2 * NODE_COUNT).all(is_free))
            .unwrap();
        Self {
            base_port,
            directories: (0..=NODE_COUNT).map(|_| create_directory()).collect(),
        }
    }

    fn spawn_host(&self, index: usize, argument: &str) -> Bench {
        let hosts = vec!["127.0.0.1"; self.directories.len()].join(",");
        let (host_index, base_port) = (index.to_string(), self.base_port.to_string());
        Bench::spawn_run(
            &self.directories[index],
            &[
                "--hosts",
                &hosts,
                "--host-index",
                &host_index,
                "--base-port",
                &base_port,
                argument,
            ],
        )
    }

    fn spawn_all(&self, argument: &str) -> Vec<Bench> {
        (0..self.directories.len())
            .map(|index| self.spawn_host(index, argument))
            .collect()
    }
}

#[test]
fn every_host_writes_the_merged_report() {
    let hosts = Hosts::new();
    let benches = hosts.spawn_all(
        "--set=faults=[{at_s=1, kind='process_kill', owner_of_region=[1, 1], restart_after_s=1}]",
    );
    hosts
        .spawn_host(1, "--set=run.seed=8")
        .wait_for_exit()
        .expect_error("differs from host 0's");
    let reports: Vec<_> = benches
        .into_iter()
        .map(|bench| bench.wait_for_exit().expect_report(0))
        .collect();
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
    const ARGUMENT: &str = "--set=run.duration_s=6";
    let hosts = Hosts::new();
    let mut benches = hosts.spawn_all(ARGUMENT);
    benches[0].wait_until_started();
    std::thread::sleep(Duration::from_secs(2));
    drop(benches.remove(2));
    std::thread::sleep(Duration::from_secs(1));
    benches.push(hosts.spawn_host(2, ARGUMENT));
    for bench in benches {
        assert!(
            bench
                .wait_for_exit()
                .expect_report(0)
                .leader_change_pause_ms
                .sample_count
                > 0
        );
    }
}

#[test]
fn run_survives_the_loss_of_a_host() {
    let hosts = Hosts::new();
    let mut benches = hosts.spawn_all("--set=run.duration_s=6");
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
