//! Saturates one region with moves, and prints the rate, the latency and the client's CPU time.
//!
//! Usage: `command_load CLUSTER_FILE [DURATION_S] [CONCURRENCY] [ACCOUNT_COUNT] [THREAD_COUNT]`
//!
//! Region 0 needs the quantity `ore` in its first 4,096 cells. Each thread has its own client.

use std::error::Error;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinSet;
use zinc_flux_client::api::{ClusterFile, Location, Operation};
use zinc_flux_client::{Client, ClientConfig, ClientError};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CELL_COUNT: u32 = 4096;
/// The latency of one command in this many is measured.
const SAMPLE_INTERVAL: usize = 16;

/// Executes one command after another until `end_time`. Returns their count, and some latencies.
async fn run_player(
    client: Client,
    account_count: u64,
    end_time: Instant,
) -> Result<(usize, Vec<Duration>), ClientError> {
    let (mut command_count, mut latencies) = (0, Vec::new());
    let sample_phase = fastrand::usize(..SAMPLE_INTERVAL);
    loop {
        let start_time = (command_count % SAMPLE_INTERVAL == sample_phase).then(Instant::now);
        if start_time >= Some(end_time) {
            return Ok((command_count, latencies));
        }
        let mine = Operation::Move {
            from: Location::Cell(fastrand::u32(..CELL_COUNT)),
            to: Location::Account(fastrand::u64(1..=account_count).into()),
            quantity: "ore".into(),
            amount: 1.into(),
        };
        client.execute_operations(0, vec![mine]).await?;
        latencies.extend(start_time.map(|time| time.elapsed()));
        command_count += 1;
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let cluster_file = ClusterFile::load(arguments.next().ok_or("CLUSTER_FILE is missing")?)?;
    let mut parse_next = |default| arguments.next().map_or(Ok(default), |text| text.parse());
    let (duration_s, concurrency) = (parse_next(10)?, parse_next(16_000)?);
    let (account_count, thread_count) = (parse_next(24_000)?, parse_next(1)?);
    let start_time = Instant::now();
    let end_time = start_time + Duration::from_secs(duration_s);
    let mut threads = Vec::new();
    for _ in 0..thread_count {
        let client = Client::new(ClientConfig::from(&cluster_file))?;
        let runtime = (tokio::runtime::Builder::new_current_thread().enable_all()).build()?;
        let run_players = async move {
            let players = (0..concurrency / thread_count)
                .map(|_| run_player(client.clone(), account_count, end_time));
            JoinSet::from_iter(players).join_all().await
        };
        threads.push(std::thread::spawn(move || runtime.block_on(run_players)));
    }
    let (mut command_count, mut latencies) = (0, Vec::new());
    for thread in threads {
        for result in thread.join().map_err(|_| "a thread has panicked")? {
            let (player_command_count, player_latencies) = result?;
            command_count += player_command_count;
            latencies.extend(player_latencies);
        }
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
