//! Drives one core and its game server, as the runtime's I/O threads do.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use zinc_flux_cluster::{
    BackgroundJob, CoreConfig, HostEventKind, JobClass, NodeCore, NodeRole, Now, RequestError,
    RequestId, hash_secret,
};
use zinc_flux_ledger::{RetentionLimits, WorldId};
use zinc_flux_replication::NodeId;
use zinc_flux_storage::SimulatedFileSystem;
use zinc_flux_workload::Observation;
use zinc_flux_workload::history::{ResourceSample, to_microseconds};

use super::context::ReplySender;
use super::host::Host;
use super::member::Member;
use super::remote_host::{HOST_TOKEN, RemoteHost};
use super::role::{Core, Role};
use super::{Environment, Input, NodeContext};
use crate::FaultPath;

/// The longest time that a background job takes. Most take far less.
const MAX_JOB_DURATION: Duration = Duration::from_millis(200);

const WORLD_ID: WorldId = WorldId(0x51_u128 << 120);
const SEED_NODE_COUNT: u32 = 3;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A peer counts as connected for this long after the last packet to it.
const CONNECTION_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Process {
    role: Box<dyn Role>,
    pub host: Host,
    pub is_shutting_down: bool,
    /// The snapshots that are being encoded, each with the time at which that ends.
    background_jobs: Vec<(Duration, BackgroundJob)>,
    core_timeout: Duration,
    pending_replies: BTreeMap<RequestId, ReplySender>,
    sample: ResourceSample,
    /// The run time of the next resource sample.
    next_sample_time: Duration,
}

fn build_core_config(environment: &Environment, context: &mut NodeContext) -> CoreConfig {
    let deployment = environment.get_deployment();
    let has_small_jobs = environment.options.has_small_jobs;
    let tunings = &environment.options.tunings;
    let (index, is_host) = (context.index, context.is_remote_host(environment));
    let seed_count = if deployment.get_member_count() == 1 {
        u32::from(is_host)
    } else {
        SEED_NODE_COUNT
    };
    let format_address = |index| format!("node-{index}.invalid:7400");
    CoreConfig {
        seed_peers: (0..seed_count)
            .map(|seed| (NodeId(seed), format_address(seed)))
            .collect(),
        peer_address: format_address(context.id.0),
        role: deployment
            .storage_node_count
            .map_or(NodeRole::Embedded, |_| NodeRole::Storage),
        bootstrap_token_hash: deployment
            .storage_node_count
            .map(|_| hash_secret(HOST_TOKEN)),
        machine: format!("machine-{}", deployment.get_machine_index(index)),
        rack: deployment
            .get_rack_index(index)
            .map(|rack| format!("rack-{rack}")),
        tuning: tunings[index as usize % tunings.len()],
        admission: environment.options.admission,
        link_events: true,
        requires_region_ready: is_host && !environment.options.max_terrain_load_duration.is_zero(),
        // Every third node treats a few groups as many.
        max_slice_group_count: if has_small_jobs && index % 3 == 1 {
            4
        } else {
            512
        },
        max_whole_snapshot_bytes: environment.options.max_whole_snapshot_bytes,
        min_snapshot_job_bytes: match has_small_jobs {
            true => [usize::MAX, 0][index as usize % 2],
            false => 512 << 10,
        },
        min_state_job_value_count: match environment.options.uses_state_jobs
            && !index.is_multiple_of(3)
        {
            true => 0,
            false => usize::MAX,
        },
        min_packed_account_bytes: environment.options.min_packed_account_bytes,
        // Segments are small, and every second node writes each at once.
        history_limits: RetentionLimits {
            segment_bytes: 256 << (index % 3 * 2),
            ..RetentionLimits::HISTORY
        },
        max_resident_segment_bytes: if index.is_multiple_of(2) { 0 } else { 16 << 10 },
        min_apply_job_bytes: match has_small_jobs {
            true => [1, 1 << 10, 128 << 10][(index % 3) as usize],
            false => 128 << 10,
        },
        min_commit_job_cost: match has_small_jobs {
            true => [1, 0, 2 << 10, 64 << 10][(index % 4) as usize],
            false => 64 << 10,
        },
        ..CoreConfig::new(WORLD_ID, context.id, context.rng.u64(..))
    }
}

impl Process {
    /// Returns `None` if the data directory cannot be opened.
    pub fn start(
        environment: &Environment,
        context: &mut NodeContext,
        disk: SimulatedFileSystem,
    ) -> Option<Self> {
        let config = build_core_config(environment, context);
        Some(Self {
            sample: ResourceSample {
                node: context.index,
                process_id: config.seed,
                ..ResourceSample::default()
            },
            role: match context.is_remote_host(environment) {
                true => Box::new(RemoteHost::new(environment, context, config)),
                false => Box::new(Member::start(environment, context, config, disk)?),
            },
            host: Host::new(environment, context),
            is_shutting_down: false,
            background_jobs: Vec::new(),
            core_timeout: context.time,
            pending_replies: BTreeMap::new(),
            next_sample_time: environment.to_run_time(context.time),
        })
    }

    /// Ends the process at once. With `closes_connections`, its operating system outlives it.
    pub fn abort(
        mut self,
        environment: &Environment,
        context: &mut NodeContext,
        closes_connections: bool,
    ) {
        if environment.load_start.is_some() {
            self.record_sample(environment, context);
        }
        self.role.abort(environment, context, closes_connections);
        let senders = self.pending_replies.into_values();
        context
            .outputs
            .replies
            .extend(senders.map(|sender| (sender, Err(RequestError::Timeout))));
    }

    /// Returns the core, unless the process is a remote host.
    pub fn get_node_core(&self) -> Option<&NodeCore> {
        self.role.get_node_core()
    }

    /// Calls the core on behalf of the host, and schedules a step to process the result.
    pub fn call_core(
        &mut self,
        environment: &Environment,
        context: &NodeContext,
        call: impl FnOnce(&mut dyn Core, Now),
    ) {
        call(self.role.get_core_mut(), context.read_clocks(environment));
        self.core_timeout = context.time;
    }

    /// Like [`call_core`](Self::call_core), and does nothing on a remote host.
    pub fn call_node_core(
        &mut self,
        environment: &Environment,
        context: &NodeContext,
        call: impl FnOnce(&mut NodeCore, Now),
    ) {
        if let Some(core) = self.role.get_node_core_mut() {
            call(core, context.read_clocks(environment));
            self.core_timeout = context.time;
        }
    }

    pub fn get_next_timeout(&self, environment: &Environment, context: &NodeContext) -> Duration {
        let run_time = self.host.get_next_timeout().min(self.next_sample_time);
        let host_timeout = environment
            .load_start
            .map_or(Duration::MAX, |start| start + run_time);
        (self.background_jobs.iter().map(|&(end_time, _)| end_time))
            .fold(self.core_timeout, Duration::min)
            .min(host_timeout)
            .min(self.role.get_io_timeout(environment, context))
    }

    pub fn handle_input(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        input: Input,
    ) {
        match input {
            Input::Request(request, sender) => {
                let id = (self.role.get_core_mut())
                    .submit_request(context.read_clocks(environment), *request);
                self.pending_replies.insert(id, sender);
            }
            input => self.role.handle_input(environment, context, input),
        }
    }

    /// Runs everything that is due. Breaks if the process exits.
    pub fn run_step(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
    ) -> ControlFlow<()> {
        let now = context.read_clocks(environment);
        self.role
            .finish_io(environment, context, &mut self.sample)?;
        for (_, job) in
            (self.background_jobs).extract_if(.., |(end_time, _)| *end_time <= context.time)
        {
            if job.get_class() == JobClass::Commit {
                context.coverage.mark_path(FaultPath::CommitJobFinished);
            }
            self.role.get_core_mut().finish_background_job(now, job);
        }
        if environment.load_start.is_some() {
            self.host
                .run_ticks(environment, context, &mut *self.role, now);
            if self.next_sample_time <= environment.to_run_time(context.time) {
                self.record_sample(environment, context);
            }
        }
        self.role.run_core(environment, context)?;
        while let Some(job) = self.role.get_core_mut().poll_background_job() {
            // With a job for every record, the mean must stay well below a frame.
            let exponent =
                if environment.options.uses_state_jobs || job.get_class() == JobClass::Commit {
                    100
                } else {
                    4
                };
            let duration = MAX_JOB_DURATION.mul_f64(context.rng.f64().powi(exponent));
            self.background_jobs.push((context.time + duration, job));
        }
        self.role.start_io(environment, context, &mut self.sample);
        self.collect_outputs(environment, context);
        self.core_timeout = self
            .role
            .get_core_mut()
            .get_next_timeout()
            .map_or(Duration::MAX, |timeout| context.to_true_time(timeout));
        if self.is_shutting_down && self.role.get_core_mut().is_shutdown_complete() {
            context.coverage.mark_path(FaultPath::ShutdownCompleted);
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    }

    fn collect_outputs(&mut self, environment: &Environment, context: &mut NodeContext) {
        while let Some(event) = self.role.get_core_mut().poll_event() {
            if let Some(checker) = &environment.options.cell_checker
                && let HostEventKind::RegionAcquired { .. } = event.kind
                && let Some(core) = self.role.get_node_core()
                && let Some(state) = core.get_region_state(event.region)
            {
                checker.count_takeover(&state);
            }
            self.host.handle_event(environment, context, event);
        }
        while let Some((request_id, result)) = self.role.get_core_mut().poll_response() {
            let sender = self
                .pending_replies
                .remove(&request_id)
                .expect("a request has exactly one response");
            context.outputs.replies.push((sender, result));
        }
    }

    fn record_sample(&mut self, environment: &Environment, context: &mut NodeContext) {
        let run_time = environment.to_run_time(context.time);
        self.role.measure_resources(&mut self.sample);
        self.next_sample_time = run_time + SAMPLE_INTERVAL;
        self.sample.time_us = to_microseconds(run_time);
        self.sample.connection_count = context.count_active_peers(CONNECTION_IDLE_TIMEOUT) as u64;
        context.record_observation(Observation::Sample(self.sample.into()));
    }
}
