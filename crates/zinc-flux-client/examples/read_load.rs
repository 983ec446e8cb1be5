//! Saturates one region with reads, checks each result, and prints the rate, the latency and the
//! client's CPU time.
//!
//! Usage: `read_load CLUSTER_FILE [DURATION_S] [CONCURRENCY] [ACCOUNT_COUNT] [BATCH_LENGTH] [VALUE_BYTES]`
//!
//! It first credits `ore` to the accounts from 1 on in region 0, and gives each a state entry. With
//! `VALUE_BYTES` above 0 it reads those entries, and otherwise the accounts. A `BATCH_LENGTH` of 1
//! uses the calls for single reads.

use std::error::Error;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinSet;
use zinc_flux_client::api::{ClusterFile, Command, Location, Operation, StateEntry, StateValue};
use zinc_flux_client::{Client, ClientConfig, ClientError};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ENTRY_KEY: &str = "load";

#[derive(Clone)]
struct Load {
    client: Client,
    account_count: u64,
    batch_length: usize,
    value_bytes: usize,
}

impl Load {
    /// The value starts with the account's ID.
    fn build_command(&self, account: u64) -> Command {
        let mut value = account.to_le_bytes().to_vec();
        value.resize(self.value_bytes.max(value.len()), 0);
        let source = Operation::Source {
            to: Location::Account(account.into()),
            quantity: "ore".into(),
            amount: 1.into(),
            reason: "benchmark".into(),
        };
        let put = Operation::Put {
            account: Some(account.into()),
            key: ENTRY_KEY.into(),
            value: StateValue(value),
            expected_version: None,
        };
        Command {
            region: 0,
            key: self.client.generate_key(0),
            operations: vec![source, put],
        }
    }

    async fn read_accounts(&self, accounts: &[u64]) -> Result<(), ClientError> {
        let (client, ids) = (&self.client, accounts.iter().copied());
        let check_entry = |account: u64, entry: &StateEntry| {
            assert!(entry.value.0.starts_with(&account.to_le_bytes()));
        };
        match (accounts, self.value_bytes) {
            (&[id], 0) => check_entry(id, &client.get_account(0, id).await?.state[ENTRY_KEY]),
            (&[id], _) => check_entry(id, &client.read_account_state(0, id, ENTRY_KEY).await?),
            (_, 0) => {
                let results = Box::pin(client.get_accounts(accounts.iter().map(|&id| (0, id))));
                for (id, account) in ids.zip(results.await) {
                    check_entry(id, &account?.state[ENTRY_KEY]);
                }
            }
            _ => {
                let entries = Vec::from_iter(ids.clone().map(|id| (0, Some(id), ENTRY_KEY)));
                for (id, entry) in ids.zip(Box::pin(client.read_states(entries)).await) {
                    check_entry(id, &entry?);
                }
            }
        }
        Ok(())
    }

    /// Returns the latency of each call.
    async fn run_reader(self, end_time: Instant) -> Result<Vec<Duration>, ClientError> {
        let (mut accounts, mut latencies) = (vec![0; self.batch_length], Vec::new());
        let mut time = Instant::now();
        while time < end_time {
            accounts.fill_with(|| fastrand::u64(1..=self.account_count));
            self.read_accounts(&accounts).await?;
            let start_time = std::mem::replace(&mut time, Instant::now());
            latencies.push(time - start_time);
        }
        Ok(latencies)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let cluster_file = ClusterFile::load(arguments.next().ok_or("CLUSTER_FILE is missing")?)?;
    let mut parse_next = |default| arguments.next().map_or(Ok(default), |text| text.parse());
    let (duration_s, concurrency) = (parse_next(10)?, parse_next(4000)?);
    let load = Load {
        client: Client::new(ClientConfig::from(&cluster_file))?,
        account_count: parse_next(24_000)?,
        batch_length: parse_next(1)?.max(1) as usize,
        value_bytes: parse_next(0)? as usize,
    };
    let commands = (1..=load.account_count).map(|account| load.build_command(account));
    for outcome in load.client.execute_commands(commands).await {
        outcome?;
    }
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let (start_time, start_cpu_time) = (Instant::now(), get_cpu_time()?);
    let end_time = start_time + Duration::from_secs(duration_s);
    let readers = (0..concurrency).step_by(load.batch_length);
    let tasks = JoinSet::from_iter(readers.map(|_| load.clone().run_reader(end_time)));
    let results = tasks.join_all().await;
    let (duration, cpu_time) = (start_time.elapsed(), get_cpu_time()? - start_cpu_time);
    let mut latencies = results.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
    let read_count = latencies.len() * load.batch_length;
    latencies.sort_unstable();
    println!(
        "{read_count} reads, {:.0}/s, p50 {:.1?}, p99 {:.1?}, max {:.1?}, {:.2} us of client CPU each",
        read_count as f64 / duration.as_secs_f64(),
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
        latencies[latencies.len() - 1],
        cpu_time.as_secs_f64() * 1e6 / read_count as f64,
    );
    Ok(())
}
