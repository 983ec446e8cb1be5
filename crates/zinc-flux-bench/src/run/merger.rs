//! Merges the observations of all hosts on host 0, and derives the run's progress from them.
//!
//! Invariant: each decision is published early enough to reach every host before it takes effect.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use zinc_flux_workload::history::to_microseconds;
use zinc_flux_workload::{Observation, Report};

use super::barriers::BarrierSchedule;
use super::hosts::{Coordinator, get_upload_interval};
use super::progress::RunState;
use crate::arguments::RunArguments;
use crate::clock::{RunClock, get_host_time_us, get_unix_time};
use crate::history_file::Recorder;

/// Time for the nodes and clients of a host to prepare for the first frame.
const START_DELAY: Duration = Duration::from_millis(300);
/// The players of host 0 wait while more observations, of about 100 bytes each, are unchecked.
const MAX_QUEUED_OBSERVATION_COUNT: usize = 4_000_000;

pub struct Merger<'a> {
    state: &'a RunState,
    arguments: &'a RunArguments,
    coordinator: &'a Coordinator,
    recorder: &'a mut Recorder,
    barriers: BarrierSchedule,
    /// The node that was last printed as the target of each external fault, by fault index.
    announced_targets: BTreeMap<usize, u32>,
    start_time: Instant,
    /// The time in which a decision reaches every host.
    publication_delay: Duration,
}

impl<'a> Merger<'a> {
    pub fn new(
        state: &'a RunState,
        arguments: &'a RunArguments,
        coordinator: &'a Coordinator,
        recorder: &'a mut Recorder,
    ) -> Self {
        let publication_delay = match state.host_count {
            1 => Duration::ZERO,
            host_count => 2 * get_upload_interval(host_count),
        };
        Self {
            state,
            arguments,
            coordinator,
            recorder,
            barriers: BarrierSchedule::default(),
            announced_targets: BTreeMap::new(),
            start_time: Instant::now(),
            publication_delay,
        }
    }

    pub fn update_progress(&mut self) -> anyhow::Result<()> {
        let clock = self.state.lock_progress().clock;
        let barrier = clock.and_then(|clock| {
            let now_us = to_microseconds(clock.get_time());
            (self.barriers).poll_barrier(self.state, self.coordinator, now_us)
        });
        let mut batches = self.state.take_batches();
        let mut leaders = self.state.lock_leaders();
        for observation in batches.iter().flatten() {
            leaders.record_observation(observation);
            if self.arguments.external_faults && self.state.host_count > 1 {
                self.barriers.track_external_fault(self.state, observation);
            }
            match observation {
                Observation::Error(message) if clock.is_none() => bail!("{message}"),
                Observation::Error(message) => eprintln!("{message}"),
                _ => {}
            }
        }
        drop(leaders);
        self.state.lock_progress().barrier_count += u64::from(barrier.is_some());
        batches.extend(barrier.map(|barrier| vec![barrier]));
        self.recorder.record_batches(batches);
        let is_behind = self.recorder.count_queued_observations() > MAX_QUEUED_OBSERVATION_COUNT;
        (self.state.is_checker_behind).store(is_behind, Ordering::Relaxed);
        let Some(clock) = clock else {
            return self.start_clock_when_ready();
        };
        self.resolve_fault_targets(clock);

        if self.state.are_local_players_done.load(Ordering::SeqCst)
            && !self.state.are_all_players_done.load(Ordering::SeqCst)
            && self.coordinator.poll_players_done()
        {
            self.state
                .are_all_players_done
                .store(true, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Collects the remaining observations, and sends the report to the other hosts.
    pub fn finish_run(self) -> anyhow::Result<Report> {
        self.coordinator.collect_last_uploads();
        self.recorder.record_batches(self.state.take_batches());
        let report = self.recorder.build_report();
        self.coordinator.distribute_report(&report)?;
        Ok(report)
    }

    fn start_clock_when_ready(&mut self) -> anyhow::Result<()> {
        let elapsed = self.start_time.elapsed();
        let leaderless_count = self
            .state
            .plan
            .list_regions()
            .filter(|&region| self.state.lock_leaders().find_leader(region).is_none())
            .count();
        if leaderless_count > 0 {
            let timeout_s = self.arguments.start_timeout_s;
            ensure!(
                elapsed.as_secs() < timeout_s.into(),
                "{leaderless_count} regions have no leader after --start-timeout-s {timeout_s}"
            );
            return Ok(());
        }
        let delay = match self.arguments.start_time {
            None => START_DELAY + self.publication_delay,
            Some(start_time) => (Duration::from_secs(start_time).checked_sub(get_unix_time()))
                .with_context(|| {
                    format!("--start-time {start_time} passed before the world was running")
                })?,
        };
        self.state.record_observations([Observation::Started {
            duration_us: to_microseconds(elapsed),
        }]);
        let origin_us = get_host_time_us().saturating_add_unsigned(to_microseconds(delay));
        self.state.lock_progress().clock = Some(RunClock { origin_us });
        eprintln!("the world started in {:.1} s", elapsed.as_secs_f64());
        Ok(())
    }

    fn resolve_fault_targets(&mut self, clock: RunClock) {
        let plan = &self.state.plan;
        let mut progress = self.state.lock_progress();
        for (index, fault) in plan.workload.faults.iter().enumerate() {
            let region = plan
                .get_target_region(fault)
                .filter(|_| !progress.target_leaders.contains_key(&index));
            let Some(leader) =
                region.and_then(|region| self.state.lock_leaders().find_leader(region))
            else {
                continue;
            };
            if self.arguments.external_faults
                && self.announced_targets.insert(index, leader) != Some(leader)
            {
                let host_index = plan.get_host_index(leader, self.state.host_count);
                eprintln!("fault {index} targets node {leader} on host {host_index}");
            }
            if clock.get_delay(plan.to_run_time(fault.at_s)) <= self.publication_delay {
                progress.target_leaders.insert(index, leader);
            }
        }
    }
}
