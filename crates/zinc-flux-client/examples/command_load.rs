//! Saturates one region with commands, and prints the rate, the latency and the client's CPU time.
//!
//! Usage: `command_load CLUSTER_FILE [DURATION_S] [CONCURRENCY] [ACCOUNT_COUNT] [THREAD_COUNT] [MODE] [OPERATION]`
//!
//! Region 0 needs the quantity `ore` in its first 4,096 cells. The threads share one client and one
//! runtime. `MODE` is `single` (the default), with a task for each concurrent command, `batch` or `pipeline`.
//! `OPERATION` is `move` (the default), `source`, or `put` with 64 bytes.

use std::error::Error;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinSet;
use zinc_flux_client::api::{ClusterFile, Command, Location, Operation, StateValue};
use zinc_flux_client::{Client, ClientConfig, ClientError};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CELL_COUNT: u32 = 4096;
/// The latency of one command in this many is measured.
const SAMPLE_INTERVAL: usize = 16;

const BATCH_LENGTH: usize = 1000;

/// The number of commands, and some of their latencies.
type Measurement = Result<(usize, Vec<Duration>), ClientError>;

#[derive(Clone)]
struct Load {
    client: Client,
    account_count: u64,
    create_operation: fn(u64) -> Operation,
    end_time: Instant,
}

impl Load {
    fn create_operations(&self) -> Vec<Operation> {
        vec![(self.create_operation)(fastrand::u64(
            1..=self.account_count,
        ))]
    }

    fn create_command(&self) -> Command {
        Command {
            region: 0,
            key: self.client.generate_key(0),
            operations: self.create_operations(),
        }
    }

    async fn run_single_commands(self) -> Measurement {
        let (mut command_count, mut latencies) = (0, Vec::new());
        let sample_phase = fastrand::usize(..SAMPLE_INTERVAL);
        loop {
            let start_time = (command_count % SAMPLE_INTERVAL == sample_phase).then(Instant::now);
            if start_time >= Some(self.end_time) {
                return Ok((command_count, latencies));
            }
            (self.client.execute_operations(0, self.create_operations())).await?;
            latencies.extend(start_time.map(|time| time.elapsed()));
            command_count += 1;
        }
    }

    async fn run_batches(self) -> Measurement {
        let mut latencies = Vec::new();
        while let Some(start_time) = Some(Instant::now()).filter(|&time| time < self.end_time) {
            let commands = (0..BATCH_LENGTH).map(|_| self.create_command());
            for outcome in self.client.execute_commands(commands).await {
                outcome?;
            }
            latencies.push(start_time.elapsed());
        }
        Ok((latencies.len() * BATCH_LENGTH, latencies))
    }

    async fn run_pipeline(self, concurrency: usize) -> Measurement {
        let (mut pipeline, mut free_count) = (self.client.create_pipeline(), concurrency);
        let (mut command_count, mut latencies) = (0, Vec::new());
        loop {
            let now = Instant::now();
            while free_count > 0 && now < self.end_time {
                pipeline.submit_command(&self.create_command(), now)?;
                free_count -= 1;
            }
            if pipeline.is_empty() {
                return Ok((command_count, latencies));
            }
            for (start_time, outcome) in pipeline.receive_outcomes().await {
                outcome?;
                if command_count % SAMPLE_INTERVAL == 0 {
                    latencies.push(start_time.elapsed());
                }
                command_count += 1;
                free_count += 1;
            }
        }
    }

    async fn run_tasks(self, mode: &str, concurrency: usize) -> Result<Vec<Measurement>, String> {
        let tasks: JoinSet<_> = match mode {
            "single" => (0..concurrency)
                .map(|_| self.clone().run_single_commands())
                .collect(),
            "batch" => (0..concurrency.div_ceil(BATCH_LENGTH))
                .map(|_| self.clone().run_batches())
                .collect(),
            "pipeline" => JoinSet::from_iter([self.run_pipeline(concurrency)]),
            _ => {
                return Err(format!(
                    "MODE is {mode:?}; expected single, batch or pipeline"
                ));
            }
        };
        Ok(tasks.join_all().await)
    }
}

/// Returns the function that creates the operation `name` for an account.
fn select_operation(name: &str) -> Result<fn(u64) -> Operation, String> {
    Ok(match name {
        "move" => |account| Operation::Move {
            from: Location::Cell(fastrand::u32(..CELL_COUNT)),
            to: Location::Account(account.into()),
            quantity: "ore".into(),
            amount: 1.into(),
        },
        "source" => |account| Operation::Source {
            to: Location::Account(account.into()),
            quantity: "ore".into(),
            amount: 1.into(),
            reason: "benchmark".into(),
        },
        "put" => |account| Operation::Put {
            account: Some(account.into()),
            key: "position".into(),
            value: StateValue(vec![1; 64]),
            expected_version: None,
        },
        _ => {
            return Err(format!(
                "OPERATION is {name:?}; expected move, source or put"
            ));
        }
    })
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let cluster_file = ClusterFile::load(arguments.next().ok_or("CLUSTER_FILE is missing")?)?;
    let mut parse_next = |default| arguments.next().map_or(Ok(default), |text| text.parse());
    let (duration_s, concurrency) = (parse_next(10)?, parse_next(16_000)?);
    let (account_count, thread_count) = (parse_next(24_000)?, parse_next(1)?);
    let mode = arguments.next().unwrap_or_else(|| "single".to_owned());
    let start_time = Instant::now();
    let load = Load {
        client: Client::new(ClientConfig::from(&cluster_file))?,
        account_count,
        create_operation: select_operation(arguments.next().as_deref().unwrap_or("move"))?,
        end_time: start_time + Duration::from_secs(duration_s),
    };
    let mut builder = match thread_count {
        0 | 1 => tokio::runtime::Builder::new_current_thread(),
        _ => tokio::runtime::Builder::new_multi_thread(),
    };
    builder.worker_threads(thread_count.max(1) as usize);
    let runtime = builder.enable_all().build()?;
    let (mut command_count, mut latencies) = (0, Vec::new());
    for result in runtime.block_on(load.run_tasks(&mode, concurrency as usize))? {
        let (task_command_count, task_latencies) = result?;
        command_count += task_command_count;
        latencies.extend(task_latencies);
    }
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?;
    latencies.sort_unstable();
    println!(
        "{command_count} commands, {:.0}/s, p50 {:.1?}, p99 {:.1?}, {:.2} us of client CPU each",
        command_count as f64 / start_time.elapsed().as_secs_f64(),
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
        cpu_time.as_secs_f64() * 1e6 / command_count as f64,
    );
    Ok(())
}
