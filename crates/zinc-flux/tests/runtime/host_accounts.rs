//! A remote host whose region has more account state than the host may hold.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use zinc_flux::*;

use crate::remote_hosts::Storage;
use crate::support::*;

const REGION: RegionId = RegionId(0);
const ACCOUNT_COUNT: u64 = 4000;
const STATE_BYTES: usize = 4096;
const CACHE_BYTES: u64 = 1 << 20;
const BATCH_LENGTH: usize = 50;
const KEY: &str = "profile";

fn build_value(account: u64, round: u64) -> Vec<u8> {
    let mut value = [account, round].map(u64::to_le_bytes).concat();
    value.resize(STATE_BYTES, 0);
    value
}

/// Reads each account's value of the previous round, if there is one, and replaces it.
fn run_round(node: &NodeHandle, round: u64) {
    for accounts in Vec::from_iter(0..ACCOUNT_COUNT).chunks(BATCH_LENGTH) {
        let build_command = |&id| {
            let (account, expected_version) = (Some(AccountId(id)), None);
            let put = Operation::Put {
                account,
                key: KEY.into(),
                value: build_value(id, round).into(),
                expected_version,
            };
            let get = (round > 0).then(|| Operation::Get {
                account,
                key: KEY.into(),
                expected_version,
            });
            Command {
                key: node.generate_command_key(),
                caller: "test".into(),
                operations: get.into_iter().chain([put]).collect(),
            }
        };
        let commands = accounts.iter().map(build_command).collect();
        let request = Request::Region(REGION, RegionRequest::ExecuteCommands(commands));
        let mut replies = Vec::new();
        wait_until(|| {
            let Ok(Response::Region(RegionResponse::Commands(results))) =
                node.execute_request(request.clone())
            else {
                return false;
            };
            replies = Vec::from_iter(results.into_iter().flatten());
            replies.len() == accounts.len()
        });
        for (&id, reply) in accounts.iter().zip(replies) {
            let CommandOutcome::Applied { outputs } = reply.outcome else {
                panic!("account {id}: {:?}", reply.outcome);
            };
            let expected = round.checked_sub(1).map(|round| build_value(id, round));
            let value = outputs.iter().find_map(|output| match output {
                OperationOutput::Read { entry, .. } => Some(entry.as_ref()?.value.to_vec()),
                _ => None,
            });
            assert!(value == expected, "account {id} in round {round}");
        }
    }
}

/// Connects a host whose ticks each read the state of another account. Returns it with the count of those reads.
fn connect_host(storage: &Storage) -> (Node, Arc<AtomicU64>) {
    let mut config = storage.host_config.clone();
    config.tuning.account_cache_bytes = CACHE_BYTES;
    let host = Node::from(RemoteHost::connect(config).unwrap());
    let read_count = Arc::new(AtomicU64::new(0));
    let kernel_read_count = read_count.clone();
    let kernel = ExchangeKernel::new(move |tick| {
        let id = tick.get_tick() * 997 % ACCOUNT_COUNT;
        if let Some(account) = tick.get_accounts().get(&AccountId(id))
            && !account.state.is_loaded()
        {
            assert_eq!(account.state[KEY].value[..8], id.to_le_bytes());
            kernel_read_count.fetch_add(1, SeqCst);
        }
    });
    kernel.spawn_scheduler(&host, 1);
    (host, read_count)
}

/// Asserts that the snapshot of `host`'s takeover has held no account state. It does hold the values
/// that `read_round_count` rounds have read, with their idempotency keys.
#[track_caller]
fn check_takeover_bytes(host: &Node, read_round_count: u64) {
    let state_bytes = ACCOUNT_COUNT * STATE_BYTES as u64;
    let byte_count = host.get_io_metrics().received_byte_count;
    assert!(
        byte_count < read_round_count * state_bytes + state_bytes / 4,
        "{byte_count} bytes"
    );
}

#[test]
fn a_host_reads_idle_states_from_storage_across_failovers_and_stays_within_its_budget() {
    let mut storage = Storage::start();
    let wait_for_read = |count: &AtomicU64| wait_until(|| count.load(SeqCst) > 0);
    let (first_host, read_count) = connect_host(&storage);
    wait_until(|| first_host.get_core_metrics().leader_count as usize == REGION_COUNT);
    run_round(&first_host, 0);
    wait_for_read(&read_count);

    let (host, read_count) = connect_host(&storage);
    drop(first_host);
    wait_for_read(&read_count);
    check_takeover_bytes(&host, 0);
    run_round(&host, 1);

    let is_leader = |node: &Node| {
        node.inspect_core(|core| core.get_region_status(REGION))
            .is_some_and(|status| status.is_leader)
    };
    wait_until(|| {
        let index = storage.nodes.iter().position(is_leader);
        index.map(|index| storage.nodes.remove(index)).is_some()
    });
    run_round(&host, 2);
    wait_until(|| host.get_core_metrics().decoded_account_bytes < 4 * CACHE_BYTES);
    let metrics = host.get_core_metrics();
    assert!(metrics.loaded_account_count > ACCOUNT_COUNT, "{metrics:?}");
    assert_eq!(metrics.failed_tick_count, 0);

    let (successor, read_count) = connect_host(&storage);
    drop(host);
    wait_for_read(&read_count);
    check_takeover_bytes(&successor, 2);
    run_round(&successor, 3);
    check_conservation(&successor);
}
