//! Idempotency keys while the wall clocks of clients and nodes are wrong.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::future::join_all;
use zinc_flux::cluster::Now;
use zinc_flux::{Clock, CommandKey, Environment, SystemClock};
use zinc_flux_client::api::Command;

use super::*;

const DAY_S: u64 = 86_400;
/// A region evicts keys of this age if it holds the results of `READ_COUNT` large reads.
const EVICTION_AGE: Duration = Duration::from_secs(15);
const READ_COUNT: usize = 300;

#[derive(Default)]
struct SteppedClock {
    clock: SystemClock,
    ahead_s: AtomicU64,
}

impl Clock for SteppedClock {
    fn get_time(&self) -> Now {
        let mut now = self.clock.get_time();
        now.unix += Duration::from_secs(self.ahead_s.load(Ordering::Relaxed));
        now
    }
}

fn build_command(ahead_s: u64, operation: Value) -> Command {
    Command {
        region: 0,
        key: CommandKey(generate_command_key().0 + (u128::from(ahead_s * 1000) << 80)),
        operations: parse_operations([operation]),
    }
}

/// Checks that a correctly dated command is applied, and that its retry gets the same result.
async fn check_new_command(cluster: &HttpCluster) {
    let command = build_command(0, build_mine(42, 1));
    let result = cluster.client.execute_command(&command).await.unwrap();
    assert_eq!(cluster.client.execute_command(&command).await, Ok(result));
}

/// Runs a client that is `client_ahead_s` ahead while the leader is `leader_ahead_s` ahead, and
/// then corrects both.
async fn check_clock_error(
    node_count: usize,
    leader_ahead_s: u64,
    client_ahead_s: u64,
    expected_status: Option<u16>,
) {
    let mut cluster = HttpCluster::start(node_count);
    let clocks: Vec<Arc<SteppedClock>> = cluster.nodes.drain(..).map(|_| Arc::default()).collect();
    for (config, clock) in cluster.configs.iter().zip(&clocks) {
        let environment = Environment {
            clock: clock.clone(),
            ..Environment::new(&config.data_dir)
        };
        (cluster.nodes).push(Node::start_with_environment(config.clone(), environment).unwrap());
    }
    let put = build_command(
        0,
        json!({"type": "put", "key": "map", "value": "AAAA".repeat(20_000)}),
    );
    cluster.client.execute_command(&put).await.unwrap();
    let leader_clock = &clocks[cluster.find_leader_index()];
    leader_clock
        .ahead_s
        .store(leader_ahead_s, Ordering::Relaxed);

    let send_ahead = async |key: &str| {
        let command = build_command(client_ahead_s, json!({"type": "get", "key": key}));
        let result = cluster.client.execute_command(&command).await;
        assert_eq!(result.as_ref().err().map(get_last_status), expected_status);
    };
    join_all((0..READ_COUNT).map(|_| send_ahead("map"))).await;
    let start_time = Instant::now();
    while start_time.elapsed() < EVICTION_AGE {
        send_ahead("absent").await;
        if node_count > 1 || leader_ahead_s == 0 {
            check_new_command(&cluster).await;
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    poll_until(async || {
        let nodes = cluster.client.get_status().await.unwrap().nodes;
        node_count == 1 || nodes.iter().any(|node| node.clock_offset_ms > 0)
    })
    .await;
    leader_clock.ahead_s.store(0, Ordering::Relaxed);
    check_new_command(&cluster).await;
}

fn get_last_status(error: &zinc_flux_client::ClientError) -> u16 {
    match error {
        zinc_flux_client::ClientError::OutcomeUnknown { cause, .. } => get_last_status(cause),
        _ => error.get_status().unwrap(),
    }
}

#[test]
fn a_wrong_clock_expires_no_key_of_a_correct_one() {
    let cases = [
        (1, 0, 30, None),
        (3, DAY_S, DAY_S, Some(400)),
        (1, DAY_S, DAY_S, None),
    ];
    std::thread::scope(|scope| {
        for (node_count, leader_ahead_s, client_ahead_s, expected_status) in cases {
            scope.spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread()
                    .enable_all()
                    .build();
                runtime.unwrap().block_on(check_clock_error(
                    node_count,
                    leader_ahead_s,
                    client_ahead_s,
                    expected_status,
                ));
            });
        }
    });
}
