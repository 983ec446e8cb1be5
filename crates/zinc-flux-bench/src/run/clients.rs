//! Starts the HTTP clients of a host: its players and, on host 0, the auditor.
//!
//! Invariant: the players have threads of their own, so audits and exports never delay arrivals.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;

use zinc_flux::NodeConfig;
use zinc_flux_client::ClientConfig;
use zinc_flux_workload::Observation;

use super::progress::RunState;
use super::{auditor, players};
use crate::clock::RunClock;

/// One thread saturates below 20,000 commands/s over many regions, and its own delay then causes timeouts.
const CLIENT_THREAD_COUNT: usize = 3;
const PLAYER_NICE_INCREMENT: i32 = 10;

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
                run_client(&state, auditor::run_auditor(&state, config, clock));
                state.lock_progress().is_finished = true;
            })?;
    }
    let state = state.clone();
    thread::Builder::new()
        .name("players".into())
        .spawn(move || {
            if has_players {
                lower_thread_priority(&state);
                run_client(&state, players::run_players(&state, config, clock));
            }
            state.are_local_players_done.store(true, Ordering::SeqCst);
        })?;
    Ok(())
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

fn run_client(state: &RunState, client: impl Future<Output = anyhow::Result<()>>) {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(CLIENT_THREAD_COUNT)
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

fn build_client_config(configs: &[NodeConfig]) -> anyhow::Result<ClientConfig> {
    let http_configs = || configs.iter().filter_map(|config| config.http.as_ref());
    let token = http_configs()
        .find_map(|http| http.bootstrap_token.clone())
        .unwrap_or_default();
    let ca_certificate = configs[0]
        .tls
        .as_ref()
        .map(|tls| std::fs::read_to_string(&tls.ca_file));
    Ok(ClientConfig {
        ca_certificate: ca_certificate.transpose()?,
        ..ClientConfig::new(http_configs().map(|http| &http.url), token)
    })
}
