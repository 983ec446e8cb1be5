//! One simulated node or remote host: its disk, its input queue and the life cycle of its process.
//!
//! Invariant: a node touches no state of another node, so nodes can run in parallel.

mod added_regions;
mod context;
mod event_checker;
mod host;
mod member;
mod process;
mod remote_host;
mod role;
mod streams;

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::time::Duration;

use zinc_flux_cluster::{NodeCore, RequestError};
use zinc_flux_storage::{DiskImage, FileSystem, SimulatedFileSystem};
use zinc_flux_workload::{DiskDamage, StealPauses, StopMode};

use crate::FaultPath;
pub(crate) use added_regions::{FIRST_ADDED_REGION, find_wake_rates};
pub(crate) use context::{
    Environment, Input, MIN_NETWORK_LATENCY, NEXT_FORMAT_VERSION, NodeContext, UNIX_ORIGIN,
};
pub(crate) use host::PhysicsFault;
use process::Process;
pub use remote_host::RecordDamage;
pub(crate) use role::Core;
pub(crate) use streams::Segment;

/// A process that its physics has crashed is started again after this time.
const CRASH_RESTART_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Node {
    pub context: NodeContext,
    pub disk: SimulatedFileSystem,
    /// Whether a fault has flipped bits on `disk`.
    pub has_corrupted_disk: bool,
    pub restore_points: BTreeMap<usize, DiskImage>,
    pub process: Option<Box<Process>>,
    pub is_paused: bool,
    /// The remaining pauses of each `cpu_steal` fault.
    pub steal_pauses: Vec<Peekable<StealPauses>>,
    /// Until then, the CPU is busy with the commands of the previous step.
    busy_end_time: Duration,
    /// False for a spare that the operator has not added.
    pub has_started: bool,
    /// Whether a process has started with the release that supports `NEXT_FORMAT_VERSION`.
    pub has_run_next_release: bool,
    /// Whether the process that is shutting down is followed by another.
    is_restarting: bool,
    /// When a process starts after such a crash, or `Duration::MAX`.
    crash_restart_time: Duration,
    /// A powered machine refuses connections to a stopped node; otherwise they go silent.
    is_powered: bool,
    /// Keyed by arrival time and insertion order.
    inputs: BTreeMap<(Duration, u64), Input>,
    input_count: u64,
    /// Inputs that are sorted into `inputs` in the parallel part of the next window.
    new_inputs: Vec<(Duration, Input)>,
}

impl Node {
    pub fn new(context: NodeContext, disk: SimulatedFileSystem) -> Self {
        Self {
            context,
            disk,
            has_corrupted_disk: false,
            restore_points: BTreeMap::new(),
            process: None,
            is_paused: false,
            steal_pauses: Vec::new(),
            busy_end_time: Duration::ZERO,
            has_started: false,
            has_run_next_release: false,
            is_restarting: false,
            crash_restart_time: Duration::MAX,
            is_powered: true,
            inputs: BTreeMap::new(),
            input_count: 0,
            new_inputs: Vec::new(),
        }
    }

    pub fn get_core(&self) -> Option<&NodeCore> {
        self.process.as_ref()?.get_node_core()
    }

    pub fn push_input(&mut self, arrival: Duration, input: Input) {
        self.new_inputs.push((arrival, input));
    }

    /// Returns the time of the node's next event, or `Duration::MAX`.
    pub fn get_next_event_time(&self, environment: &Environment) -> Duration {
        let first_arrival = self.inputs.first_key_value().map(|(&(time, _), _)| time);
        let arrival = self
            .new_inputs
            .iter()
            .map(|&(time, _)| time)
            .chain(first_arrival)
            .fold(Duration::MAX, Duration::min);
        match &self.process {
            Some(_) if self.is_paused => Duration::MAX,
            Some(process) => process
                .get_next_timeout(environment, &self.context)
                .min(arrival),
            None => arrival.min(self.crash_restart_time),
        }
    }

    /// Handles all events before `end`, and returns the time of the next one.
    pub fn run_until(&mut self, environment: &Environment, end: Duration) -> Duration {
        for (arrival, input) in self.new_inputs.drain(..) {
            self.inputs.insert((arrival, self.input_count), input);
            self.input_count += 1;
        }
        loop {
            let mut time = (self.get_next_event_time(environment))
                .max(self.context.time)
                .max(self.busy_end_time);
            while time < end
                && let Some(pause_end) = self.find_pause_end(environment, time)
            {
                self.context.coverage.mark_path(FaultPath::CpuStolen);
                time = pause_end;
            }
            if time >= end {
                return time;
            }
            self.context.time = time;
            let _span = tracing::error_span!("node", index = self.context.index, ?time).entered();
            let previous_work = self.measure_command_work(environment);
            while let Some(entry) = self
                .inputs
                .first_entry()
                .filter(|entry| entry.key().0 <= time)
            {
                let input = entry.remove();
                self.handle_input(environment, input);
            }
            if let Some(process) = &mut self.process
                && process.run_step(environment, &mut self.context).is_break()
            {
                let is_replaced = self.is_restarting
                    || (process.get_node_core().is_some_and(member::is_outdated)
                        && !process.is_shutting_down);
                self.stop_process(environment, StopMode::Kill);
                if is_replaced {
                    self.start_process(environment);
                }
            } else if let Some(process) =
                (self.process.as_ref()).filter(|process| process.host.has_crashed)
            {
                let is_replaced = self.is_restarting || !process.is_shutting_down;
                self.stop_process(environment, StopMode::Kill);
                if is_replaced {
                    self.crash_restart_time = time + CRASH_RESTART_DELAY;
                }
            } else if self.crash_restart_time <= time {
                self.start_process(environment);
            }
            let work = self.measure_command_work(environment);
            self.busy_end_time = time + work.saturating_sub(previous_work);
        }
    }

    /// Returns the CPU time of all commands that the process has executed.
    fn measure_command_work(&self, environment: &Environment) -> Duration {
        let duration = environment.options.command_duration;
        let core = self.get_core().filter(|_| !duration.is_zero());
        duration
            * core.map_or(0, |core| {
                core.get_metrics().queueing_delays.count_samples() as u32
            })
    }

    /// Returns the end of a `cpu_steal` pause that covers `time`, and drops the pauses before it.
    fn find_pause_end(&mut self, environment: &Environment, time: Duration) -> Option<Duration> {
        let load_start = environment.load_start?;
        self.steal_pauses.iter_mut().find_map(|pauses| {
            while (pauses.next_if(|pause| load_start + pause.end <= time)).is_some() {}
            let pause = pauses.peek()?;
            (load_start + pause.start <= time).then_some(load_start + pause.end)
        })
    }

    fn handle_input(&mut self, environment: &Environment, input: Input) {
        match (&mut self.process, input) {
            (Some(process), input) => process.handle_input(environment, &mut self.context, input),
            (None, Input::Packet(peer, _)) if self.is_powered => {
                self.context.reset_connection(environment, peer)
            }
            (None, Input::Segment(id, Segment::Open(_) | Segment::Packet(_)))
                if self.is_powered =>
            {
                self.context.reset_stream(environment, id, Duration::ZERO)
            }
            (None, Input::Request(_, sender)) => self
                .context
                .outputs
                .replies
                .push((sender, Err(RequestError::Timeout))),
            (None, _) => {}
        }
    }

    /// Starts a process unless one runs. One that is still shutting down is killed first.
    pub fn start_process(&mut self, environment: &Environment) {
        if self
            .process
            .as_ref()
            .is_none_or(|process| process.is_shutting_down)
        {
            self.stop_process(environment, StopMode::Kill);
            (self.is_powered, self.has_started) = (true, true);
            self.process =
                Process::start(environment, &mut self.context, self.disk.clone()).map(Box::new);
            self.has_run_next_release |= self.context.max_format_version == NEXT_FORMAT_VERSION;
        }
    }

    /// Shuts the process down, and then starts another, unless a fault stops the node meanwhile.
    pub fn restart_process(&mut self, environment: &Environment) {
        self.stop_process(environment, StopMode::Terminate);
        self.is_restarting = true;
    }

    pub fn stop_process(&mut self, environment: &Environment, mode: StopMode) {
        (self.is_restarting, self.crash_restart_time) = (false, Duration::MAX);
        let context = &mut self.context;
        if mode == StopMode::Terminate {
            if let Some(process) = &mut self.process {
                process.is_shutting_down = true;
                process.call_core(environment, context, |core, now| core.begin_shutdown(now));
            }
            return;
        }
        self.is_paused = false;
        if let Some(process) = self.process.take() {
            process.abort(environment, context, mode == StopMode::Kill);
        }
        if mode == StopMode::PowerLoss {
            self.is_powered = false;
            let sector_count = self.disk.lose_power(&mut context.rng);
            context
                .coverage
                .add_count(FaultPath::SectorTorn, sector_count as u64);
        }
    }

    pub fn damage_disk(&mut self, damage: DiskDamage) {
        let NodeContext { rng, coverage, .. } = &mut self.context;
        match damage {
            DiskDamage::Rollback(restore_point) => {
                self.disk =
                    SimulatedFileSystem::from_image(self.restore_points[&restore_point].clone());
                coverage.mark_path(FaultPath::DiskRolledBack);
            }
            DiskDamage::Wipe => {
                self.disk = SimulatedFileSystem::new();
                coverage.mark_path(FaultPath::DiskWiped);
            }
            DiskDamage::Corruption => {
                self.has_corrupted_disk = true;
                self.disk.flip_bits(rng.usize(1..=4), rng);
                // Packs hold too few of the sectors to be hit often.
                let mut names = self.disk.list_files().expect("listing never fails");
                names.retain(|name| name.ends_with(".pack"));
                if let Some(name) = rng.choice(names) {
                    self.disk.flip_file_bit(&name, rng.usize(..));
                }
            }
        }
    }
}
