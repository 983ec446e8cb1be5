//! The main loop of every host: it starts nodes and clients, injects faults and collects
//! observations.
//!
//! Invariant: all hosts run the same fault schedule with the same targets, and each applies it to
//! its own nodes.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use zinc_flux::NodeConfig;
use zinc_flux_workload::history::{FaultObservation, MAX_INJECTION_DELAY_US, to_microseconds};
use zinc_flux_workload::{FaultAction, FaultSchedule, Observation};

use super::clients::{build_client_config, start_clients};
use super::directory::get_listen_ip;
use super::hosts::OutageObserver;
use super::local_nodes::LocalNodes;
use super::probes::run_final_probes;
use super::progress::RunState;
use crate::arguments::RunArguments;
use crate::clock::RunClock;

const MIN_POLL_INTERVAL: Duration = Duration::from_micros(200);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Runs this host's share of `configs` until the run is finished, calling `update_progress` in
/// each iteration.
pub fn supervise_nodes(
    state: &Arc<RunState>,
    arguments: &RunArguments,
    directory: &Path,
    configs: &[NodeConfig],
    mut update_progress: impl FnMut() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    // A clock exists at this point only if the host has restarted during the run.
    let initial_clock = state.lock_progress().clock;
    let mut nodes = LocalNodes::start(
        state,
        directory,
        configs,
        initial_clock,
        arguments.workload.breakdown,
    )?;
    let outage_observer = (arguments.external_faults && state.host_count > 1)
        .then(|| OutageObserver::start(state.clone(), arguments, get_listen_ip(configs)?))
        .transpose()?;
    let mut injector = FaultInjector {
        state,
        schedule: FaultSchedule::new(state.plan.clone()),
        is_enabled: !arguments.external_faults,
        outage_observer,
        is_catching_up: initial_clock.is_some(),
    };
    let mut has_started_clients = false;
    while !state.lock_progress().is_finished {
        state.check_interruption()?;
        let barrier_count = state.lock_progress().barrier_count;
        nodes.poll_observations(|observations| {
            state.record_observations(observations);
            update_progress()
        })?;
        (state.flushed_barrier_count).store(barrier_count, Ordering::SeqCst);
        let clock = state.lock_progress().clock;
        let mut delay = Duration::MAX;
        if let Some(clock) = clock {
            if !std::mem::replace(&mut has_started_clients, true) {
                nodes.set_clock(clock)?;
                start_clients(state, configs, clock, initial_clock.is_none())?;
            }
            delay = injector.inject_due_faults(clock, &mut nodes)?;
        }
        thread::sleep(delay.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
    }
    if state.host_count == 1 && injector.is_enabled && !state.plan.workload.faults.is_empty() {
        run_final_probes(state, nodes, build_client_config(configs)?)?;
    } else {
        state.record_observations(nodes.stop_all()?);
    }
    state.are_local_nodes_stopped.store(true, Ordering::SeqCst);
    Ok(())
}

struct FaultInjector<'a> {
    state: &'a RunState,
    schedule: FaultSchedule,
    is_enabled: bool,
    outage_observer: Option<OutageObserver>,
    /// Whether the due actions date from before this host restarted.
    is_catching_up: bool,
}

impl FaultInjector<'_> {
    fn record_fault(&self, fault: FaultObservation, clock: RunClock) -> anyhow::Result<()> {
        if let Some(observer) = &self.outage_observer
            && !self.is_catching_up
        {
            observer.observe_fault(&fault, clock)?;
        }
        let now_us = to_microseconds(clock.get_time());
        if self.is_enabled
            && !self.is_catching_up
            && now_us > fault.start_us + MAX_INJECTION_DELAY_US
            && fault
                .nodes
                .iter()
                .any(|&node| self.state.is_local_node(node))
        {
            self.state
                .record_observations([Observation::Outage(FaultObservation {
                    start_us: now_us,
                    end_us: now_us.max(fault.end_us),
                    ..fault.clone()
                })]);
        }
        if self.state.host_index == 0 {
            self.state.record_observations([Observation::Fault(fault)]);
        }
        Ok(())
    }

    /// Performs the due actions, and returns the time until the next one.
    fn inject_due_faults(
        &mut self,
        clock: RunClock,
        nodes: &mut LocalNodes,
    ) -> anyhow::Result<Duration> {
        let plan = &self.state.plan;
        let leaders = self.state.lock_progress().target_leaders.clone();
        let first_unresolved_time = (plan.workload.faults.iter().enumerate())
            .filter(|(index, fault)| {
                plan.get_target_region(fault).is_some() && !leaders.contains_key(index)
            })
            .map(|(_, fault)| plan.to_run_time(fault.at_s))
            .fold(Duration::MAX, Duration::min);
        while let Some(time) = self
            .schedule
            .get_next_timeout()
            .filter(|&time| time < first_unresolved_time && clock.has_reached(time))
        {
            while let Some(action) = self.schedule.poll_action(time, |index, _| leaders[&index]) {
                match action {
                    FaultAction::Record(fault) => self.record_fault(fault, clock)?,
                    FaultAction::DamageDisk(..) if self.is_catching_up => {}
                    _ if self.is_enabled => nodes.perform_action(&action)?,
                    _ => {}
                }
            }
        }
        self.is_catching_up = false;
        Ok(self
            .schedule
            .get_next_timeout()
            .map_or(Duration::MAX, |time| clock.get_delay(time)))
    }
}
