//! The game server of one process: runs the workload's physics and records what it observes.
//!
//! Invariant: every tick that is begun is returned to the core, unless the process ends first.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_cluster::{
    CommitId, CommitOutcome, HostEvent, HostEventKind, Now, RegionTick, TickError,
};
use zinc_flux_ledger::{Command, CommandError, CommandOutcome, CommandReply, QuantityId, RegionId};
use zinc_flux_workload::history::{
    RegionEvent, RegionObservation, TickObservation, to_microseconds,
};
use zinc_flux_workload::{DueTick, FrameLoop, Observation, TickGenerator};

use super::added_regions::{AddedRegions, FIRST_ADDED_REGION};
use super::event_checker::EventChecker;
use super::role::Role;
use super::{Environment, NodeContext};
use crate::FaultPath;
use crate::cell_checker::list_overdraft_thresholds;

/// The cost that ticks report for load balancing, per cell and quantity.
const TICK_COST_PER_VALUE: Duration = Duration::from_nanos(1);

/// A defect in a region's physics, until a run time.
#[derive(Clone, Copy)]
pub(crate) enum PhysicsFault {
    PanicUntil(Duration),
    HangUntil(Duration),
}

struct RunningTick {
    /// The run time at which the physics returns.
    end_time: Duration,
    /// The time that `slow_physics` faults add.
    added_cost: Duration,
    has_panicked: bool,
    tick: RegionTick,
    observation: TickObservation,
}

pub(crate) struct Host {
    pub physics_faults: BTreeMap<RegionId, PhysicsFault>,
    /// The commands that a region's ticks execute until the account registry has answered.
    pub tick_commands: Vec<(RegionId, Command)>,
    /// Whether a tick has ended the process.
    pub has_crashed: bool,
    event_checker: EventChecker,
    frame_loop: FrameLoop,
    generator: TickGenerator,
    running_ticks: Vec<RunningTick>,
    /// The run time at which a remote host becomes ready for each assigned region.
    ready_times: BTreeMap<RegionId, Duration>,
    /// The run time until which slow physics occupies the host's only tick thread.
    busy_end_time: Duration,
    added_regions: AddedRegions,
}

impl Host {
    pub fn new(environment: &Environment, context: &NodeContext) -> Self {
        Self {
            physics_faults: BTreeMap::new(),
            tick_commands: Vec::new(),
            has_crashed: false,
            event_checker: EventChecker::default(),
            frame_loop: FrameLoop::new(environment.plan.clone(), context.index),
            generator: environment.generator.clone(),
            running_ticks: Vec::new(),
            ready_times: BTreeMap::new(),
            busy_end_time: Duration::ZERO,
            added_regions: AddedRegions::default(),
        }
    }

    /// Returns the run time at which a tick begins or ends next, or `Duration::MAX`.
    pub fn get_next_timeout(&self) -> Duration {
        let end_times = self.running_ticks.iter().map(|running| running.end_time);
        end_times
            .chain((self.frame_loop.get_next_timeout()).map(|time| time.max(self.busy_end_time)))
            .chain(self.ready_times.values().copied())
            .chain(self.added_regions.get_next_timeout())
            .fold(Duration::MAX, Duration::min)
    }

    pub fn handle_event(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        event: HostEvent,
    ) {
        let (region, run_time) = (event.region, environment.to_run_time(context.time));
        tracing::debug!(%region, event = ?event.kind);
        let max_load_duration = environment.options.max_terrain_load_duration;
        if event.kind == HostEventKind::ReplicaAssigned && !max_load_duration.is_zero() {
            (self.ready_times).insert(
                region,
                run_time + max_load_duration.mul_f64(context.rng.f64()),
            );
        }
        if region >= FIRST_ADDED_REGION {
            return self.added_regions.handle_event(context, run_time, event);
        }
        if !self.event_checker.check_event(event) {
            context.record_error(format_args!("{event:?} is out of order"));
        }
        match event.kind {
            HostEventKind::RegionAcquired { .. } => self.frame_loop.add_region(run_time, region),
            HostEventKind::RegionReleased => self.frame_loop.remove_region(region),
            HostEventKind::CommitResolved {
                outcome: CommitOutcome::Discarded,
                ..
            } => context.coverage.mark_path(FaultPath::TickDiscarded),
            HostEventKind::CommitResolved {
                outcome: CommitOutcome::Unknown,
                ..
            } => context.coverage.mark_path(FaultPath::TickOutcomeUnknown),
            HostEventKind::InboundSequenceHeld { .. }
                if context.index >= environment.get_deployment().node_count
                    && environment.get_deployment().storage_node_count.is_some()
                    && !environment.plan.counts_arrival_at_storage(region, run_time) =>
            {
                return;
            }
            _ => {}
        }
        if let Some(event) = RegionEvent::from_host_event(event.kind) {
            let (node, time_us) = (context.index, to_microseconds(run_time));
            context.record_observation(Observation::Region(RegionObservation {
                region,
                node,
                time_us,
                event,
            }));
        }
    }

    pub fn run_ticks(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        role: &mut dyn Role,
        now: Now,
    ) {
        let run_time = environment.to_run_time(context.time);
        for (region, _) in (self.ready_times).extract_if(.., |_, time| *time <= run_time) {
            role.get_core_mut().set_region_ready(now, region, true);
        }
        self.added_regions
            .run_ticks(environment, context, role.get_core_mut(), now);
        while self.busy_end_time <= run_time
            && let Some(due) = self.frame_loop.poll_tick(run_time)
        {
            match role.get_core_mut().begin_tick(now, due.region) {
                Ok(_)
                    if environment
                        .plan
                        .has_crashing_physics(due.region, due.begin_time) =>
                {
                    self.has_crashed = true;
                    return;
                }
                Ok(tick) => self.run_physics(environment, context, role, tick, due),
                Err(TickError::Backpressure { .. }) => {
                    context.coverage.mark_path(FaultPath::TickBackpressure)
                }

                Err(_) => {}
            }
        }
        for running in self
            .running_ticks
            .extract_if(.., |running| running.end_time <= run_time)
        {
            if let Some(commit_id) = running.finish(environment, context, role, now) {
                self.event_checker.record_commit(commit_id);
            }
            if let Some(core) = role.get_node_core_mut() {
                self.frame_loop.shift_frames(core.take_frame_shift_s());
            }
        }
    }

    fn execute_tick_commands(&mut self, context: &mut NodeContext, tick: &mut RegionTick) {
        self.tick_commands.retain(|(region, command)| {
            if *region != tick.get_region_id() {
                return true;
            }
            let result = tick.execute_command(command, command.key.get_unix_time_ms());
            if let Ok(CommandReply {
                outcome: CommandOutcome::Applied { .. },
                is_duplicate: false,
                ..
            }) = result
            {
                context.coverage.mark_path(FaultPath::TickClaimUsed);
            }
            matches!(result, Err(CommandError::AccountUnresolved { .. }))
        });
    }

    fn run_physics(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        role: &dyn Role,
        mut tick: RegionTick,
        due: DueTick,
    ) {
        let term = tick.get_term();
        let overdraft_check = environment
            .options
            .cell_checker
            .as_ref()
            .and_then(|checker| {
                let state = role.get_node_core()?.get_region_state(due.region)?;
                Some((checker, list_overdraft_thresholds(&state, &tick)))
            });
        let checker = environment.options.cell_checker.as_ref();
        let start_result = checker.map_or(Ok(()), |checker| checker.check_start(&tick, term));
        let observation = self
            .generator
            .run_tick(&mut tick, term, due, &mut ())
            .expect("the generator's writes are valid");
        if let Some((checker, thresholds)) = overdraft_check {
            checker.count_overdrafts(&tick, &thresholds);
        }
        if let Some(checker) = checker
            && let Err(error) = start_result.and(checker.check_tick(&tick, term))
        {
            context.record_error(format!("a tick of region {}: {error}", due.region));
        }
        if environment.options.publishes_halo {
            tick.publish_halo(QuantityId(0))
                .expect("a workload has a quantity");
        }
        self.execute_tick_commands(context, &mut tick);
        let is_throttled = observation.links.iter().any(|link| link.refused_units > 0);
        context
            .coverage
            .add_count(FaultPath::LinkThrottled, is_throttled.into());
        let added_cost = (environment.plan).get_added_tick_cost(due.region, due.begin_time);
        let normal_end_time = due.begin_time
            + added_cost
            + environment
                .options
                .max_tick_duration
                .mul_f64(context.rng.f64());
        if !added_cost.is_zero() {
            // The next frame must find this tick returned.
            self.busy_end_time = normal_end_time + Duration::from_micros(1);
        }
        let (end_time, has_panicked) = match self.physics_faults.get(&due.region) {
            Some(&PhysicsFault::HangUntil(time)) => (normal_end_time.max(time), false),
            Some(&PhysicsFault::PanicUntil(time)) => (normal_end_time, due.begin_time < time),
            None => (normal_end_time, false),
        };
        self.running_ticks.push(RunningTick {
            end_time,
            added_cost,
            has_panicked,
            tick,
            observation,
        });
    }
}

impl RunningTick {
    fn finish(
        self,
        environment: &Environment,
        context: &mut NodeContext,
        role: &mut dyn Role,
        now: Now,
    ) -> Option<CommitId> {
        if self.has_panicked || context.rng.f64() < environment.options.tick_rollback_probability {
            context.coverage.mark_path(FaultPath::TickRolledBack);
            role.get_core_mut()
                .abort_tick(now, self.tick, self.has_panicked);
            let is_paused = (role.get_node_core())
                .and_then(|core| core.get_region_status(self.observation.region))
                .is_some_and(|status| status.is_paused);
            context
                .coverage
                .add_count(FaultPath::RegionPaused, is_paused.into());
            return None;
        }
        let cost = TICK_COST_PER_VALUE
            * self.tick.get_cell_count()
            * self.tick.get_quantities().len() as u32;
        let result = role
            .get_core_mut()
            .commit_tick(now, self.tick.seal(cost + self.added_cost));
        match result {
            Ok(_) => context.record_observation(Observation::Tick(self.observation.into())),
            Err(_) => context.coverage.mark_path(FaultPath::StaleTickRefused),
        }
        result.ok()
    }
}
