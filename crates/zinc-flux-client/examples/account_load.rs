//! Sends commands to random accounts at a fixed rate, and prints their latency from the time they were due.
//!
//! Usage: `account_load CLUSTER_FILE KIND RATE DURATION_S ACCOUNT_COUNT FIRST_REGION REGION_COUNT`
//!
//! Account `n` must be in region `FIRST_REGION + n % REGION_COUNT`, with units of `q0` and the entry
//! `profile`, as `tools/large_state.py` creates them. `KIND` is `get`, `put`, `source` or `transfer`, which
//! pays from one of 1,300 accounts.

use std::error::Error;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};
use zinc_flux_client::api::{Amounts, ClusterFile, Command, Location, Operation, StateValue};
use zinc_flux_client::{Client, ClientConfig};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STATE_BYTES: usize = 1024;
/// Each of these accounts starts with over 700 units.
const PAYERS: std::ops::Range<u64> = 100..1400;
const SEND_INTERVAL: Duration = Duration::from_millis(1);

/// Returns an operation on `account`, and the account whose region executes it.
fn create_operation(kind: &str, account: u64) -> Result<(Operation, u64), String> {
    let (key, quantity) = ("profile".to_owned(), "q0".to_owned());
    let operation = match kind {
        "get" => Operation::Get {
            account: Some(account.into()),
            key,
            expected_version: None,
        },
        "put" => {
            let mut value = vec![0; STATE_BYTES];
            fastrand::fill(&mut value);
            Operation::Put {
                account: Some(account.into()),
                key,
                value: StateValue(value),
                expected_version: None,
            }
        }
        "source" => Operation::Source {
            to: Location::Account(account.into()),
            quantity,
            amount: 1.into(),
            reason: "reward".to_owned(),
        },
        "transfer" => {
            let payer = fastrand::u64(PAYERS);
            let transfer = Operation::Transfer {
                account: payer.into(),
                to_account: account.into(),
                amounts: Amounts([(quantity, 1.into())].into()),
                entries: Vec::new(),
            };
            return Ok((transfer, payer));
        }
        _ => {
            return Err(format!(
                "KIND is {kind:?}; expected get, put, source or transfer"
            ));
        }
    };
    Ok((operation, account))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [path, kind, numbers @ ..] = &arguments[..] else {
        return Err("CLUSTER_FILE or KIND is missing".into());
    };
    let numbers: Vec<u64> = (numbers.iter().map(|text| text.parse())).collect::<Result<_, _>>()?;
    let [rate, duration_s, account_count, first_region, region_count] = numbers[..] else {
        return Err(format!("{} numbers follow KIND; expected 5", numbers.len()).into());
    };
    let client = Client::new(ClientConfig::from(&ClusterFile::load(path)?))?;
    // This opens the connections and fetches the routes.
    for region in first_region..first_region + region_count {
        let requirement = Operation::RequireAccount {
            account: (region - first_region).into(),
        };
        (client.execute_operations(region as u32, vec![requirement])).await?;
    }
    let mut pipeline = client.create_pipeline();
    let (start_time, total_count) = (Instant::now(), rate * duration_s);
    let (mut sent_count, mut failed_count, mut latencies) = (0, 0, Vec::new());
    while sent_count < total_count || !pipeline.is_empty() {
        let due_time = start_time + Duration::from_secs_f64(sent_count as f64 / rate as f64);
        if sent_count < total_count && due_time <= Instant::now() {
            let (operation, account) = create_operation(kind, fastrand::u64(..account_count))?;
            let region = (first_region + account % region_count) as u32;
            let command = Command {
                region,
                key: client.generate_key(region),
                operations: vec![operation],
            };
            failed_count += u64::from(pipeline.submit_command(&command, due_time).is_err());
            sent_count += 1;
        } else if pipeline.is_empty() {
            sleep(SEND_INTERVAL).await;
        } else if let Ok(outcomes) = timeout(SEND_INTERVAL, pipeline.receive_outcomes()).await {
            for (due_time, outcome) in outcomes {
                failed_count += u64::from(outcome.is_err());
                latencies.push(due_time.elapsed());
            }
        }
    }
    latencies.sort_unstable();
    let find_percentile = |percent: usize| latencies[(latencies.len() - 1) * percent / 100];
    let [p50, p99, max] = [50, 99, 100].map(find_percentile);
    println!("{rate} {kind}/s: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}, {failed_count} failed");
    Ok(())
}
