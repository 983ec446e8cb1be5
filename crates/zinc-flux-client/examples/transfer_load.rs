//! Saturates the transfers from regions 1 and 2 to region 0, and prints their rate and latency.
//!
//! Usage: `transfer_load import` prints the import file of the world, and
//! `transfer_load CLUSTER_FILE [DURATION_S] [RECIPIENT_COUNT] [CONCURRENCY]` runs the load on it.
//! Each sender has its own client and thread, with `CONCURRENCY` commands in flight.

use std::error::Error;
use std::time::{Duration, Instant};

use serde_json::json;
use zinc_flux_client::api::{Amounts, ClusterFile, Command, Operation};
use zinc_flux_client::{Client, ClientConfig};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REGION_ACCOUNT_COUNT: u64 = 6000;
/// The latency of one command in this many is measured.
const SAMPLE_INTERVAL: usize = 16;

type Failure = Box<dyn Error + Send + Sync>;

#[derive(Clone, Copy)]
struct Load {
    end_time: Instant,
    recipient_count: u64,
    concurrency: u64,
}

fn print_import_file() {
    println!("{}", json!({"world": {"name": "transfers"}}));
    println!("{}", json!({"quantity": {"name": "ore"}}));
    for region in 0..3 {
        println!(
            "{}",
            json!({"region": {"id": region, "cell_count": 64, "tick_hz": 60}})
        );
        for id in region * REGION_ACCOUNT_COUNT..(region + 1) * REGION_ACCOUNT_COUNT {
            let balances = json!({"ore": 1_000_000_000});
            println!(
                "{}",
                json!({"account": {"id": id, "region": region, "balances": balances}})
            );
        }
    }
}

impl Load {
    fn create_command(self, client: &Client, region: u32) -> Command {
        let payer =
            u64::from(region) * REGION_ACCOUNT_COUNT + fastrand::u64(..REGION_ACCOUNT_COUNT);
        Command {
            region,
            key: client.generate_key(region),
            operations: vec![Operation::Transfer {
                account: payer.into(),
                to_account: fastrand::u64(..self.recipient_count).into(),
                amounts: Amounts([("ore".to_owned(), 1.into())].into()),
                entries: Vec::new(),
            }],
        }
    }

    /// Returns the number of transfers, and some of their latencies.
    async fn run_sender(
        self,
        config: ClientConfig,
        region: u32,
    ) -> Result<(usize, Vec<Duration>), Failure> {
        let client = Client::new(config)?;
        let (mut pipeline, mut free_count) = (client.create_pipeline(), self.concurrency);
        let (mut transfer_count, mut latencies) = (0, Vec::new());
        loop {
            let now = Instant::now();
            while free_count > 0 && now < self.end_time {
                pipeline.submit_command(&self.create_command(&client, region), now)?;
                free_count -= 1;
            }
            if pipeline.is_empty() {
                return Ok((transfer_count, latencies));
            }
            for (start_time, outcome) in pipeline.receive_outcomes().await {
                outcome?;
                if transfer_count % SAMPLE_INTERVAL == 0 {
                    latencies.push(start_time.elapsed());
                }
                (transfer_count, free_count) = (transfer_count + 1, free_count + 1);
            }
        }
    }
}

fn main() -> Result<(), Failure> {
    let mut arguments = std::env::args().skip(1);
    let path = arguments.next().ok_or("CLUSTER_FILE is missing")?;
    if path == "import" {
        print_import_file();
        return Ok(());
    }
    let cluster_file = ClusterFile::load(path)?;
    let mut parse_next = |default| arguments.next().map_or(Ok(default), |text| text.parse());
    let start_time = Instant::now();
    let load = Load {
        end_time: start_time + Duration::from_secs(parse_next(10)?),
        recipient_count: parse_next(REGION_ACCOUNT_COUNT)?.clamp(1, REGION_ACCOUNT_COUNT),
        concurrency: parse_next(4096)?,
    };
    let senders = [1, 2].map(|region| {
        let config = ClientConfig::from(&cluster_file);
        std::thread::spawn(move || {
            let runtime = (tokio::runtime::Builder::new_current_thread().enable_all()).build()?;
            runtime.block_on(load.run_sender(config, region))
        })
    });
    let (mut transfer_count, mut latencies) = (0, Vec::new());
    for sender in senders {
        let (count, sender_latencies) = sender.join().map_err(|_| "a sender panicked")??;
        transfer_count += count;
        latencies.extend(sender_latencies);
    }
    latencies.sort_unstable();
    println!(
        "{transfer_count} transfers, {:.0}/s, p50 {:.1?}, p99 {:.1?}",
        transfer_count as f64 / start_time.elapsed().as_secs_f64(),
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
    );
    Ok(())
}
