//! Measures the ticks of a cluster without and with subscribers, which all use node 0.
//!
//! Usage: `subscription_load [SUBSCRIBER_COUNT] [RATE_HZ] [VIEW_WIDTH] [NODE_COUNT] [DURATION_S]`
//!
//! The nodes run in this process, with 16 regions of 128 x 128 cells and two quantities at 60 Hz. Every
//! value changes in every tick. The subscribers run in a child process. Each follows a square of
//! `VIEW_WIDTH` cells in each of two regions, and checks values of every update against their tick.

use std::error::Error;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use zinc_flux::world::{CellLayout, GridLayout, Topology, WorldDefinition};
use zinc_flux::*;
use zinc_flux_client::api::{RegionSelection, SubscriptionRequest};
use zinc_flux_client::{Client, ClientConfig, ClientError};

const REGION_WIDTH: u32 = 128;
const GRID_WIDTH: u32 = 4;
const QUANTITIES: [&str; 2] = ["water", "heat"];
const INITIAL_VALUE: u64 = 1 << 40;
const WARM_UP: Duration = Duration::from_secs(3);
const URL_VARIABLE: &str = "SUBSCRIPTION_LOAD_URL";
const TOKEN_VARIABLE: &str = "SUBSCRIPTION_LOAD_TOKEN";

/// Two adjacent cells exchange up to 2,047 units per tick, at a rate that depends on their position.
fn compute_value(cell: u32, tick: u64) -> u64 {
    let amount = u64::from((cell / 2).wrapping_mul(0x9e37_79b9) >> 21) * tick;
    [INITIAL_VALUE + amount, INITIAL_VALUE - amount][cell as usize % 2]
}

#[derive(Default)]
struct Physics {
    /// The start delay of each tick, and the number of skipped ticks before it.
    ticks: Mutex<Vec<(Duration, u64)>>,
}

impl Kernel for Physics {
    type State = Vec<i64>;

    fn create_state(&self, _: &Tick) -> Vec<i64> {
        Vec::new()
    }

    fn run_tick(
        &self,
        deltas: &mut Vec<i64>,
        tick: &mut Tick,
        context: &TickContext,
    ) -> Result<(), KernelError> {
        let delay = context.start_time.saturating_sub(context.scheduled_time);
        (self.ticks.lock().expect("no tick panics")).push((delay, context.skipped_tick_count));
        for quantity in (0..QUANTITIES.len() as u16).map(QuantityId) {
            let cells = (0..).zip(tick.get_cells(quantity));
            deltas.clear();
            deltas.extend(cells.map(|(cell, &value)| {
                compute_value(cell, tick.get_tick())
                    .wrapping_sub(value)
                    .cast_signed()
            }));
            tick.apply_deltas(quantity, 0, deltas)?;
        }
        Ok(())
    }
}

/// Returns the CPU time of this process on Linux, and otherwise zero.
fn read_cpu_time() -> Duration {
    let text = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let clock_ticks = text.split(' ').skip(13).take(2).flat_map(str::parse::<u64>);
    Duration::from_millis(10 * clock_ticks.sum::<u64>())
}

fn format_percentiles(mut durations: Vec<Duration>) -> String {
    durations.sort_unstable();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    format!("p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}")
}

fn measure_ticks(label: &str, physics: &Physics, duration: Duration) {
    std::thread::sleep(WARM_UP);
    let take_ticks = || std::mem::take(&mut *physics.ticks.lock().expect("no tick panics"));
    let (_, start_cpu_time) = (take_ticks(), read_cpu_time());
    std::thread::sleep(duration);
    let (ticks, cpu_time) = (take_ticks(), read_cpu_time() - start_cpu_time);
    println!(
        "{label}: {} late ticks of {}, start delay {}, {:.2} cores",
        ticks.iter().map(|tick| tick.1).sum::<u64>(),
        ticks.len(),
        format_percentiles(ticks.iter().map(|tick| tick.0).collect()),
        cpu_time.div_duration_f64(duration),
    );
}

fn run_nodes(node_count: u32, duration: Duration) -> Result<(), Box<dyn Error>> {
    let (directory, layout) = (
        tempfile::tempdir()?,
        ClusterLayout::for_loopback(node_count as usize)?,
    );
    let configs = layout.write(directory.path(), |_| ())?;
    let nodes = (configs.iter().cloned().map(Node::start)).collect::<Result<Vec<_>, _>>()?;
    let physics = Arc::new(Physics::default());
    for node in &nodes {
        let (node, physics) = (node.get_handle(), physics.clone());
        std::thread::spawn(move || run_scheduler(&node, physics, SchedulerOptions::default()));
    }
    let grid = GridLayout {
        topology: Topology::Grid,
        column_count: GRID_WIDTH,
        row_count: GRID_WIDTH,
        cells: CellLayout::Rectangle {
            width: REGION_WIDTH,
            height: REGION_WIDTH,
        },
    };
    let quantities = QUANTITIES.map(QuantityDefinition::new).into();
    let plan = WorldPlan {
        definition: WorldDefinition::generate("load", quantities, &grid, TickRate::from_hz(60.0)?)?,
        node_count,
        initial_leaders: Vec::new(),
        input_checksum: 0,
    };
    let contents = RegionContents {
        columns: vec![vec![INITIAL_VALUE; REGION_WIDTH.pow(2) as usize]; QUANTITIES.len()],
        ..RegionContents::default()
    };
    nodes[0].create_world(plan, |_| contents.clone(), Duration::from_secs(60))?;
    measure_ticks("without subscribers", &physics, duration);
    let mut subscribers = std::process::Command::new(std::env::current_exe()?)
        .args(std::env::args().skip(1))
        .env(
            URL_VARIABLE,
            &configs[0]
                .http
                .as_ref()
                .ok_or("the node has no HTTP API")?
                .url,
        )
        .env(TOKEN_VARIABLE, &layout.token)
        .spawn()?;
    measure_ticks("with subscribers", &physics, duration);
    (subscribers.wait()?.success().then_some(())).ok_or("the subscribers have failed".into())
}

/// Returns the intervals between the updates in `window`.
async fn follow_cells(
    client: Client,
    request: SubscriptionRequest,
    window: std::ops::Range<Instant>,
) -> Result<Vec<Duration>, ClientError> {
    let mut subscription = client.subscribe_cells(&request)?;
    let (mut intervals, mut update_time) = (Vec::new(), Instant::now());
    while update_time < window.end {
        let regions = subscription.receive_update().await?;
        let previous_time = std::mem::replace(&mut update_time, Instant::now());
        intervals.extend(
            window
                .contains(&update_time)
                .then(|| update_time - previous_time),
        );
        for (region, selection) in regions.iter().zip(&request.regions) {
            assert_eq!(region.problem, None);
            let values = region.get_cells(fastrand::choice(QUANTITIES).expect("it has elements"));
            let rows = values
                .into_iter()
                .flat_map(|values| values.chunks(selection.ranges.len()));
            for (row, span) in rows.zip(&selection.ranges) {
                let column = fastrand::u32(..span.cell_count);
                assert_eq!(
                    row[column as usize],
                    compute_value(span.first_cell + column, region.tick)
                );
            }
        }
    }
    Ok(intervals)
}

fn select_square(region: u32, width: u32) -> RegionSelection {
    let [left, top] = [(); 2].map(|()| fastrand::u32(..=REGION_WIDTH - width));
    let starts = (top..top + width).map(|row| row * REGION_WIDTH + left);
    RegionSelection::new(region, starts.map(|start| start..start + width))
}

#[tokio::main(worker_threads = 2)]
async fn run_subscribers(
    config: ClientConfig,
    [count, rate_hz, width]: [u32; 3],
    duration: Duration,
) -> Result<(), Box<dyn Error>> {
    let (client, start_time) = (Client::new(config)?, Instant::now() + WARM_UP);
    let tasks = tokio::task::JoinSet::from_iter((0..count).map(|index| {
        let regions =
            [index, index + 1].map(|region| select_square(region % GRID_WIDTH.pow(2), width));
        let request = SubscriptionRequest {
            rate_hz: rate_hz.into(),
            quantities: QUANTITIES.map(String::from).into(),
            regions: regions.into(),
        };
        follow_cells(client.clone(), request, start_time..start_time + duration)
    }));
    let intervals = (tasks.join_all().await.into_iter())
        .collect::<Result<Vec<_>, _>>()?
        .concat();
    println!(
        "{count} subscribers: {:.2} updates/s each, interval {}",
        intervals.len() as f64 / f64::from(count) / duration.as_secs_f64(),
        format_percentiles(intervals),
    );
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut parameters = [1000, 20, 32, 1, 20];
    for (parameter, text) in parameters.iter_mut().zip(std::env::args().skip(1)) {
        *parameter = text.parse()?;
    }
    let [count, rate_hz, width, node_count, duration_s] = parameters;
    let duration = Duration::from_secs(duration_s.into());
    match (std::env::var(URL_VARIABLE), std::env::var(TOKEN_VARIABLE)) {
        (Ok(url), Ok(token)) => run_subscribers(
            ClientConfig::new([url], token),
            [count, rate_hz, width],
            duration,
        ),
        _ => run_nodes(node_count, duration),
    }
}
