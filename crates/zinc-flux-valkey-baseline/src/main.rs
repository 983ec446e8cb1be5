//! Carries the border traffic of a workload through Valkey and reports CPU use and latency.
//!
//! A tick is one transaction that stores the region's state and appends its transfers to streams.
//! It is synced on the primary and a replica, and consumers read it from that replica. Payloads are
//! random bytes: the client neither simulates, encodes nor applies anything, which favors Valkey.

mod commands;
mod consumer;
mod producer;
mod servers;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Parser, value_parser};
use redis::Connection;
use serde::Serialize;
use zinc_flux_ledger::RegionId;
use zinc_flux_workload::report::{Latency, LatencyHistogram};
use zinc_flux_workload::{Plan, Workload};

use crate::producer::PipelinedConnection;
use crate::servers::Servers;

/// The number of frames by which a producer may run ahead of its syncs.
const CONNECTIONS_PER_PRODUCER: usize = 4;

/// Carries the border traffic of a workload through Valkey, and prints a JSON report.
#[derive(Parser)]
struct Options {
    /// The workload file. Its faults are not run.
    workload: PathBuf,
    /// Overrides a workload key, as TABLE.KEY=VALUE.
    #[arg(long = "set")]
    overrides: Vec<String>,
    /// The Valkey server program.
    #[arg(long, default_value = "valkey-server")]
    server: PathBuf,
    /// The number of primaries. Each has two replicas.
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..=64))]
    shard_count: u32,
    /// Producer threads per shard. Each sends the ticks of a frame, and one WAITAOF, in one write.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=256))]
    producer_count: u32,
    /// The size of the state that a tick stores.
    #[arg(long, default_value_t = 1536)]
    state_bytes: usize,
    /// The size of one transfer.
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..=1024))]
    transfer_bytes: u32,
    /// Appends one stream entry per receiving node instead of one per link.
    #[arg(long)]
    merge_links: bool,
    /// Sends the players' commands to one shard, instead of the border traffic.
    #[arg(long, conflicts_with_all = ["shard_count", "merge_links"])]
    commands: bool,
}

#[derive(Serialize)]
struct Report {
    transfers_per_s: f64,
    nominal_transfers_per_s: f64,
    cpu_cores: f64,
    server_cpu_cores: f64,
    client_cpu_cores: f64,
    border_latency_ms: Latency,
}

/// What the producers and consumers of one run share.
struct Run {
    options: Options,
    plan: Arc<Plan>,
    start: Instant,
}

impl Run {
    fn sleep_until(&self, run_time: Duration) {
        thread::sleep(run_time.saturating_sub(self.start.elapsed()));
    }

    fn is_measured(&self, run_time: Duration) -> bool {
        run_time >= self.plan.to_run_time(0.0)
    }

    fn get_shard(&self, region: RegionId) -> usize {
        region.0 as usize * self.options.shard_count as usize / self.plan.world.regions.len()
    }
}

/// The client connections to one shard.
struct ShardConnections {
    by_consumer: Vec<Connection>,
    by_producer: Vec<Vec<PipelinedConnection>>,
}

impl ShardConnections {
    fn open(
        servers: &Servers,
        shard: usize,
        consumer_count: u32,
        producer_count: u32,
    ) -> Result<Self> {
        let connect_producer = |_| {
            (0..CONNECTIONS_PER_PRODUCER)
                .map(|_| Ok(PipelinedConnection::new(servers.connect_to_primary(shard)?)))
                .collect()
        };
        Ok(Self {
            by_consumer: (0..consumer_count)
                .map(|_| servers.connect_to_replica(shard))
                .collect::<Result<_>>()?,
            by_producer: (0..producer_count)
                .map(connect_producer)
                .collect::<Result<_>>()?,
        })
    }
}

fn join_threads<T>(threads: Vec<thread::JoinHandle<Result<T>>>) -> Result<Vec<T>> {
    threads
        .into_iter()
        .map(|thread| {
            thread
                .join()
                .map_err(|_| anyhow!("a client thread panicked"))?
        })
        .collect()
}

/// Returns the mean cores of the servers and of this process, from the end of warm-up to the end of the load.
fn measure_cpu_cores(run: &Run, servers: &Servers) -> Result<[f64; 2]> {
    let startup_duration = run.start.elapsed();
    ensure!(
        !run.is_measured(startup_duration),
        "starting the clients took {startup_duration:?}, which exceeds run.warmup_s {}",
        run.plan.workload.run.warmup_s
    );
    run.sleep_until(run.plan.to_run_time(0.0));
    let before = servers.read_cpu_seconds()?;
    run.sleep_until(run.plan.get_load_end());
    let after = servers.read_cpu_seconds()?;
    Ok([0, 1].map(|index| (after[index] - before[index]) / run.plan.workload.run.duration_s))
}

fn measure_run(options: Options, plan: Arc<Plan>, servers: &Servers) -> Result<Report> {
    let node_count = plan.workload.deployment.node_count;
    // A loaded server accepts connections slowly, so all are open before the clock starts.
    let shards = (0..options.shard_count as usize)
        .map(|shard| ShardConnections::open(servers, shard, node_count, options.producer_count))
        .collect::<Result<Vec<_>>>()?;
    let run = Arc::new(Run {
        options,
        plan,
        start: Instant::now(),
    });
    let (mut producers, mut consumers) = (Vec::new(), Vec::new());
    for (shard, connections) in shards.into_iter().enumerate() {
        for (node, connection) in (0..).zip(connections.by_consumer) {
            let run = run.clone();
            consumers.push(thread::spawn(move || {
                consumer::receive_transfers(&run, connection, node)
            }));
        }
        for (index, connections) in connections.by_producer.into_iter().enumerate() {
            let run = run.clone();
            producers.push(thread::spawn(move || {
                producer::send_ticks(&run, connections, shard, index)
            }));
        }
    }
    let [server_cpu_cores, client_cpu_cores] = measure_cpu_cores(&run, servers)?;
    let sent_count: u64 = join_threads(producers)?.into_iter().sum();
    for shard in 0..run.options.shard_count as usize {
        producer::close_streams(servers.connect_to_primary(shard)?, 0..node_count)?;
    }
    let (mut latencies, mut received_count) = (LatencyHistogram::default(), 0);
    for receipts in join_threads(consumers)? {
        received_count += receipts.transfer_count;
        receipts
            .latencies_us
            .into_iter()
            .for_each(|latency_us| latencies.record_sample(latency_us));
    }
    ensure!(
        received_count == sent_count,
        "received_count {received_count} differs from sent_count {sent_count}"
    );
    Ok(Report {
        transfers_per_s: sent_count as f64 / run.plan.workload.run.duration_s,
        nominal_transfers_per_s: run.plan.calculate_nominal_transfers_per_s(),
        cpu_cores: server_cpu_cores + client_cpu_cores,
        server_cpu_cores,
        client_cpu_cores,
        border_latency_ms: latencies.calculate_percentiles(),
    })
}

fn main() -> Result<()> {
    let options = Options::parse();
    let text = fs::read_to_string(&options.workload)
        .with_context(|| format!("cannot read {}", options.workload.display()))?;
    let plan = Arc::new(Plan::new(Workload::parse(&text, &options.overrides)?)?);
    let report = if options.commands {
        let servers = Servers::start(&options.server, 1)?;
        serde_json::to_string(&commands::measure_commands(options, plan, &servers)?)?
    } else {
        let servers = Servers::start(&options.server, options.shard_count)?;
        serde_json::to_string(&measure_run(options, plan, &servers)?)?
    };
    println!("{report}");
    Ok(())
}
