//! Sends the players' commands to one shard, pipelined.
//!
//! A command is one `HINCRBY`, with no debit and no idempotency key, which favors Valkey. It counts
//! as answered once the primary and a replica have synced it.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use redis::Connection;
use serde::Serialize;
use zinc_flux_workload::Plan;
use zinc_flux_workload::report::{Latency, LatencyHistogram};

use crate::servers::Servers;
use crate::{CONNECTIONS_PER_PRODUCER, Options, Run, join_threads, measure_cpu_cores};

const HASH_KEY: &str = "accounts";
const BATCH_INTERVAL: Duration = Duration::from_nanos(1_000_000_000 / 60);

#[derive(Serialize)]
pub struct CommandReport {
    completed_commands_per_s: f64,
    server_cpu_cores: f64,
    server_cpu_us_per_command: f64,
    client_cpu_cores: f64,
    command_latency_ms: Latency,
}

/// The commands that arrived on one connection in the `BATCH_INTERVAL` before `due_time`.
struct Batch {
    command_count: u32,
    due_time: Duration,
    reply_time: Duration,
}

/// The share of the load of one connection.
struct ConnectionLoad {
    player_count: u32,
    commands_per_s: f64,
    phase: Duration,
}

fn send_batches(run: &Run, mut connection: Connection, load: ConnectionLoad) -> Result<Vec<Batch>> {
    let (mut batches, mut due_time) = (Vec::new(), load.phase + BATCH_INTERVAL);
    while run.start.elapsed() < run.plan.get_load_end() {
        let mean_count = load.commands_per_s * BATCH_INTERVAL.as_secs_f64();
        let command_count = (mean_count + fastrand::f64()) as u32;
        let mut pipeline = redis::pipe();
        for _ in 0..command_count {
            let account = fastrand::u32(..load.player_count);
            pipeline.cmd("HINCRBY").arg((HASH_KEY, account, 1));
        }
        run.sleep_until(due_time);
        pipeline
            .cmd("WAITAOF")
            .arg((1, 1, 0))
            .exec(&mut connection)?;
        batches.push(Batch {
            command_count,
            due_time,
            reply_time: run.start.elapsed(),
        });
        due_time += BATCH_INTERVAL;
    }
    Ok(batches)
}

/// Runs the load, and verifies that the balances add up to the number of commands.
pub fn measure_commands(
    options: Options,
    plan: Arc<Plan>,
    servers: &Servers,
) -> Result<CommandReport> {
    let players = plan.workload.players.as_ref();
    let players = players.context("--commands needs a workload with a [players] table")?;
    let connection_count = options.producer_count * CONNECTIONS_PER_PRODUCER as u32;
    let connections = (0..connection_count)
        .map(|_| servers.connect_to_primary(0))
        .collect::<Result<Vec<_>>>()?;
    let run = Arc::new(Run {
        options,
        plan: plan.clone(),
        start: Instant::now(),
    });
    let total_rate = f64::from(players.player_count) * players.commands_per_player_per_s;
    let threads = (0..).zip(connections).map(|(index, connection)| {
        let load = ConnectionLoad {
            player_count: players.player_count,
            commands_per_s: total_rate / f64::from(connection_count),
            phase: BATCH_INTERVAL * index / connection_count,
        };
        let run = run.clone();
        thread::spawn(move || send_batches(&run, connection, load))
    });
    let threads = threads.collect();
    let [server_cpu_cores, client_cpu_cores] = measure_cpu_cores(&run, servers)?;
    let (mut latencies, mut sent_count) = (LatencyHistogram::default(), 0);
    for batch in join_threads(threads)?.into_iter().flatten() {
        sent_count += u64::from(batch.command_count);
        if run.is_measured(batch.reply_time) && batch.reply_time < plan.get_load_end() {
            for index in 0..batch.command_count {
                let arrival_time = batch.due_time - BATCH_INTERVAL * index / batch.command_count;
                latencies.record_sample((batch.reply_time - arrival_time).as_micros() as u64);
            }
        }
    }
    let balances: Vec<u64> =
        (redis::cmd("HVALS").arg(HASH_KEY)).query(&mut servers.connect_to_primary(0)?)?;
    let total: u64 = balances.iter().sum();
    ensure!(
        total == sent_count,
        "the balances total {total}, but sent_count is {sent_count}"
    );
    let command_latency_ms = latencies.calculate_percentiles();
    let completed_commands_per_s =
        command_latency_ms.sample_count as f64 / plan.workload.run.duration_s;
    Ok(CommandReport {
        completed_commands_per_s,
        server_cpu_cores,
        server_cpu_us_per_command: server_cpu_cores * 1e6 / completed_commands_per_s,
        client_cpu_cores,
        command_latency_ms,
    })
}
