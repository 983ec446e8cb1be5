//! Starts the HTTP clients of a host: its players and, on host 0, the auditor and the probes.
//!
//! Invariant: the players and each quiet group have threads of their own, so audits, exports and
//! the bursts of other players never delay arrivals.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use zinc_flux::NodeConfig;
use zinc_flux_client::ClientConfig;
use zinc_flux_workload::Observation;
use zinc_flux_workload::history::to_microseconds;

use super::auditor;
use super::directory::get_bootstrap_token;
use super::players::HostPlayers;
use super::progress::RunState;
use crate::clock::RunClock;

/// The threads for connections and replies, beside those that generate commands.
const CONNECTION_THREAD_COUNT: usize = 2;
const PLAYER_THREAD_NAME: &str = "players";
const PLAYER_NICE_INCREMENT: i32 = 10;
const CPU_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Starts the clients. A host that has restarted has lost its players' state and runs none.
pub fn start_clients(
    state: &Arc<RunState>,
    configs: &[NodeConfig],
    clock: RunClock,
    has_players: bool,
) -> anyhow::Result<()> {
    let config = build_client_config(configs)?;
    if state.host_index == 0 {
        let (state, config) = (state.clone(), config.clone());
        thread::Builder::new()
            .name("auditor".into())
            .spawn(move || {
                run_client(&state, 1, auditor::run_auditor(&state, config, clock));
                state.lock_progress().is_finished = true;
            })?;
    }
    let state = state.clone();
    thread::Builder::new()
        .name(PLAYER_THREAD_NAME.into())
        .spawn(move || {
            if has_players {
                run_player_groups(&state, &config, clock);
            }
            state.are_local_players_done.store(true, Ordering::SeqCst);
        })?;
    Ok(())
}

fn run_player_groups(state: &Arc<RunState>, config: &ClientConfig, clock: RunClock) {
    lower_thread_priority(state);
    let run_group = |players: HostPlayers| {
        let is_sampled = !players.is_quiet();
        run_client(state, players.thread_count, async {
            let result = tokio::select! {
                result = players.run_clients(state, config.clone(), clock) => result,
                result = sample_player_cpu(state, clock), if is_sampled => result,
            };
            if is_sampled {
                record_player_cpu(state, clock);
            }
            result
        });
    };
    thread::scope(|scope| {
        for players in HostPlayers::create_groups(state, clock) {
            let name = match players.is_quiet() {
                true => "quiet-players",
                false => PLAYER_THREAD_NAME,
            };
            let builder = thread::Builder::new().name(name.into());
            if let Err(error) = builder.spawn_scoped(scope, || run_group(players)) {
                let message = format!("cannot start a thread for the players: {error}");
                state.record_observations([Observation::Error(message)]);
            }
        }
    });
}

async fn sample_player_cpu<T>(state: &RunState, clock: RunClock) -> T {
    loop {
        record_player_cpu(state, clock);
        tokio::time::sleep(CPU_SAMPLE_INTERVAL).await;
    }
}

/// Records the CPU time of the players' threads, which is zero on systems other than Linux.
fn record_player_cpu(state: &RunState, clock: RunClock) {
    let threads = fs::read_dir("/proc/self/task")
        .into_iter()
        .flatten()
        .flatten();
    let cpu_times_ns = threads.filter_map(|thread| {
        let read_file = |name| fs::read_to_string(thread.path().join(name)).ok();
        read_file("comm").filter(|name| name.trim_end() == PLAYER_THREAD_NAME)?;
        read_file("schedstat")?
            .split(' ')
            .next()?
            .parse::<u64>()
            .ok()
    });
    state.record_observations([Observation::ClientSample {
        host_index: state.host_index,
        cpu_us: cpu_times_ns.sum::<u64>() / 1000,
        time_us: to_microseconds(clock.get_time()),
        max_delay_us: state.max_generator_delay_us.swap(0, Ordering::Relaxed),
    }]);
}

/// Lets the nodes preempt this thread and those that it starts, because real players do not run on
/// the servers' cores. A single host keeps the priority, so that it offers the full load when busy.
fn lower_thread_priority(state: &RunState) {
    // Only Linux has a nice value per thread.
    if cfg!(target_os = "linux")
        && state.host_count > 1
        && let Err(error) = rustix::process::nice(PLAYER_NICE_INCREMENT)
    {
        eprintln!("cannot lower the priority of the players: {error}");
    }
}

/// Runs `client` on threads that are named like the calling one.
fn run_client(
    state: &RunState,
    thread_count: usize,
    client: impl Future<Output = anyhow::Result<()>>,
) {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count + CONNECTION_THREAD_COUNT)
        .thread_name(thread::current().name().unwrap_or_default())
        .enable_all()
        .build();
    if let Err(error) = runtime
        .map_err(anyhow::Error::from)
        .and_then(|runtime| runtime.block_on(client))
    {
        state.record_observations([Observation::Error(format!(
            "host {}: {error:#}",
            state.host_index
        ))]);
    }
}

/// Returns the configuration of a client whose `urls` are indexed by node.
pub fn build_client_config(configs: &[NodeConfig]) -> anyhow::Result<ClientConfig> {
    let http_configs = || configs.iter().filter_map(|config| config.http.as_ref());
    let token = get_bootstrap_token(configs);
    let ca_certificate = configs[0]
        .tls
        .as_ref()
        .map(|tls| fs::read_to_string(&tls.ca_file));
    Ok(ClientConfig {
        ca_certificate: ca_certificate.transpose()?,
        ..ClientConfig::new(http_configs().map(|http| &http.url), token)
    })
}
