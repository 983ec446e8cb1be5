//! Drives one `NodeCore`, as the runtime's I/O threads do.
//!
//! Invariant: a batch reaches the disk only when its sync completes, or unsynced at a crash.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use zinc_flux_cluster::{
    BackgroundJob, CoreConfig, FatalError, HostEventKind, NodeCore, Now, RequestError, RequestId,
};
use zinc_flux_ledger::WorldId;
use zinc_flux_replication::{NodeId, ReplicationCounters};
use zinc_flux_storage::{OpenError, SimulatedFileSystem, StorageConfig, WalWriter, WriteBatch};
use zinc_flux_workload::Observation;
use zinc_flux_workload::history::{ResourceSample, to_microseconds};

use super::context::ReplySender;
use super::host::Host;
use super::{Environment, Input, NEXT_FORMAT_VERSION, NodeContext};
use crate::FaultPath;

/// The longest time that a background job takes. Most take far less.
const MAX_JOB_DURATION: Duration = Duration::from_millis(200);

const WORLD_ID: WorldId = WorldId(0x51_u128 << 120);
const SEED_NODE_COUNT: u32 = 3;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A peer counts as connected for this long after the last packet to it.
const CONNECTION_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Process {
    pub core: NodeCore,
    pub host: Host,
    pub is_shutting_down: bool,
    disk: SimulatedFileSystem,
    writer: WalWriter,
    /// The batch in flight and the time at which its sync completes.
    pending_write: Option<(Duration, WriteBatch)>,
    /// The snapshots that are being encoded, each with the time at which that ends.
    background_jobs: Vec<(Duration, BackgroundJob)>,
    core_timeout: Duration,
    pending_replies: BTreeMap<RequestId, ReplySender>,
    /// Peers that connected to this process, which it can reach without their address.
    inbound_peers: FxHashSet<NodeId>,
    sample: ResourceSample,
    /// The run time of the next resource sample.
    next_sample_time: Duration,
    /// The counters at the first sample, which exclude the world's creation from the coverage.
    initial_counters: Option<ReplicationCounters>,
}

fn build_core_config(environment: &Environment, context: &mut NodeContext) -> CoreConfig {
    let deployment = &environment.plan.workload.deployment;
    let tunings = &environment.options.tunings;
    let index = context.id.0;
    let seed_count = if deployment.node_count == 1 {
        0
    } else {
        SEED_NODE_COUNT
    };
    let format_address = |index| format!("node-{index}.invalid:7400");
    CoreConfig {
        seed_peers: (0..seed_count)
            .map(|seed| (NodeId(seed), format_address(seed)))
            .collect(),
        peer_address: format_address(index),
        machine: format!("machine-{}", deployment.get_machine_index(index)),
        rack: deployment
            .get_rack_index(index)
            .map(|rack| format!("rack-{rack}")),
        tuning: tunings[index as usize % tunings.len()],
        admission: environment.options.admission,
        link_events: true,
        // Every third node treats a few groups as many.
        max_slice_group_count: if index % 3 == 1 { 4 } else { 512 },
        max_whole_snapshot_bytes: environment.options.max_whole_snapshot_bytes,
        min_snapshot_job_bytes: if index % 2 == 1 { 0 } else { usize::MAX },
        min_state_job_value_count: match environment.options.uses_state_jobs
            && !index.is_multiple_of(3)
        {
            true => 0,
            false => usize::MAX,
        },
        min_packed_account_bytes: environment.options.min_packed_account_bytes,
        min_apply_job_bytes: [1, 1 << 10, 128 << 10][(index % 3) as usize],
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
        let storage_config = StorageConfig {
            world_id: WORLD_ID.0,
            node_id: context.id.0,
            max_format_version: context.max_format_version,
            refuse_corruption: environment.plan.workload.deployment.node_count == 1,
            ..environment.options.storage
        };
        let is_disk_full = environment
            .conditions
            .get_disk_condition(context.id.0)
            .is_full;
        disk.set_full(is_disk_full);
        let (wal, writer, recovered) =
            match zinc_flux_storage::open(Arc::new(disk.clone()), storage_config) {
                Ok(opened) => opened,
                Err(OpenError::UnsupportedVersion { .. })
                    if context.max_format_version < NEXT_FORMAT_VERSION =>
                {
                    context.handle_refused_release(environment, FaultPath::ReleaseRefusedByDisk);
                    return Self::start(environment, context, disk);
                }
                Err(_) if is_disk_full => return None,
                Err(error) => {
                    context.record_error(error);
                    return None;
                }
            };
        context
            .coverage
            .add_count(FaultPath::LogCorrupt, recovered.corruption.is_some().into());
        let group_count = recovered.groups_with_missing_blobs.len() as u64;
        (context.coverage).add_count(FaultPath::BlobMissing, group_count);
        let config = build_core_config(environment, context);
        Some(Self {
            sample: ResourceSample {
                node: context.id.0,
                process_id: config.seed,
                ..ResourceSample::default()
            },
            host: Host::new(environment, context),
            core: NodeCore::new(config, wal, recovered, context.read_clocks(environment))
                .expect("recovered state is valid"),
            is_shutting_down: false,
            disk,
            writer,
            pending_write: None,
            background_jobs: Vec::new(),
            inbound_peers: FxHashSet::default(),
            core_timeout: context.time,
            pending_replies: BTreeMap::new(),
            next_sample_time: environment.to_run_time(context.time),
            initial_counters: None,
        })
    }

    /// Ends the process at once. The batch in flight may reach the disk, but is not synced.
    pub fn abort(mut self, environment: &Environment, context: &mut NodeContext) {
        if let Some((_, batch)) = self
            .pending_write
            .as_mut()
            .filter(|_| context.rng.u8(..4) > 0)
        {
            self.disk.fail_syncs_after(Some(0));
            drop(self.writer.write_batch(batch));
            self.disk.fail_syncs_after(None);
        }
        if environment.load_start.is_some() {
            self.record_sample(environment, context);
            self.record_coverage(context);
        }
        let senders = self.pending_replies.into_values();
        context
            .outputs
            .replies
            .extend(senders.map(|sender| (sender, Err(RequestError::Timeout))));
    }

    /// Calls the core on behalf of the host, and schedules a step to process the result.
    pub fn call_core(
        &mut self,
        environment: &Environment,
        context: &NodeContext,
        call: impl FnOnce(&mut NodeCore, Now),
    ) {
        call(&mut self.core, context.read_clocks(environment));
        self.core_timeout = context.time;
    }

    pub fn get_next_timeout(&self, environment: &Environment) -> Duration {
        let run_time = self.host.get_next_timeout().min(self.next_sample_time);
        let host_timeout = environment
            .load_start
            .map_or(Duration::MAX, |start| start + run_time);
        (self.background_jobs.iter().map(|&(end_time, _)| end_time))
            .fold(self.core_timeout, Duration::min)
            .min(host_timeout)
            .min(self.get_sync_time(environment))
    }

    fn get_sync_time(&self, environment: &Environment) -> Duration {
        match self.pending_write {
            Some((time, _))
                if !environment
                    .conditions
                    .get_disk_condition(self.sample.node)
                    .is_stalled =>
            {
                time
            }
            _ => Duration::MAX,
        }
    }

    pub fn handle_input(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        input: Input,
    ) {
        let now = context.read_clocks(environment);
        match input {
            Input::Packet(peer, _) if self.core.get_removed_nodes().contains(&peer) => {
                let version = self.core.get_cluster_view().get_access_version();
                context.send_notice(environment, peer, Input::RemovalNotice(version));
            }
            Input::RemovalNotice(version) => self.core.handle_removal_notice(version),
            Input::Packet(peer, packet) => {
                self.inbound_peers.insert(peer);
                if let Err(error) = self.core.handle_packet(now, peer, packet) {
                    context.record_error(format_args!(
                        "rejected a packet of node {}: {error}",
                        peer.0
                    ));
                }
            }
            Input::DamagedPacket(peer, packet) => drop(self.core.handle_packet(now, peer, packet)),
            Input::Disconnected(peer) => self.core.handle_peer_disconnected(now, peer),
            Input::Request(request, sender) => {
                self.pending_replies
                    .insert(self.core.submit_request(now, *request), sender);
            }
        }
    }

    /// Returns whether the process has stopped because its release lacks the active format.
    pub fn is_outdated(&self) -> bool {
        matches!(
            self.core.get_fatal_error(),
            Some(FatalError::UnsupportedFormat { .. })
        )
    }

    /// Runs everything that is due. Breaks if the process exits.
    pub fn run_step(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
    ) -> ControlFlow<()> {
        let now = context.read_clocks(environment);
        self.finish_write(environment, context, now)?;
        for (_, job) in
            (self.background_jobs).extract_if(.., |(end_time, _)| *end_time <= context.time)
        {
            self.core.finish_background_job(now, job);
        }
        if environment.load_start.is_some() {
            self.host
                .run_ticks(environment, context, &mut self.core, now);
            if self.next_sample_time <= environment.to_run_time(context.time) {
                self.record_sample(environment, context);
            }
        }
        self.core.process(now);
        if self.pending_write.is_none() && self.core.process_idle_work(|| now) {
            self.core.process(now);
        }
        if let Some(error) = self.core.get_fatal_error() {
            if self.is_outdated() {
                context.handle_refused_release(environment, FaultPath::ReleaseRefusedByPeer);
            } else if !(matches!(error, FatalError::IdentitySuperseded { .. })
                && environment.duplicated_nodes.contains(&context.id))
            {
                context.record_error(error);
            }
            return ControlFlow::Break(());
        }
        while let Some(job) = self.core.poll_background_job() {
            // With a job for every record, the mean must stay well below a frame.
            let exponent = if environment.options.uses_state_jobs {
                100
            } else {
                4
            };
            let duration = MAX_JOB_DURATION.mul_f64(context.rng.f64().powi(exponent));
            self.background_jobs.push((context.time + duration, job));
        }
        self.begin_write(environment, context, now);
        self.collect_outputs(environment, context);
        self.core_timeout = self
            .core
            .get_next_timeout()
            .map_or(Duration::MAX, |timeout| context.to_true_time(timeout));
        if self.is_shutting_down && self.core.is_shutdown_complete() {
            context.coverage.mark_path(FaultPath::ShutdownCompleted);
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    }

    fn begin_write(&mut self, environment: &Environment, context: &mut NodeContext, now: Now) {
        if let Some(batch) = self.core.take_write_batch(now) {
            let base_latency_ns = environment.options.sync_latency.as_nanos() as u64;
            let latency_ns = context.rng.u64(base_latency_ns..=2 * base_latency_ns)
                + batch.get_byte_count() as u64;
            let added_latency = environment
                .conditions
                .get_disk_condition(context.id.0)
                .added_sync_latency;
            self.pending_write = Some((
                context.time + Duration::from_nanos(latency_ns) + added_latency,
                batch,
            ));
        }
    }

    fn finish_write(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        now: Now,
    ) -> ControlFlow<()> {
        if self.get_sync_time(environment) <= context.time
            && let Some((_, mut batch)) = self.pending_write.take()
        {
            let is_disk_full = environment
                .conditions
                .get_disk_condition(context.id.0)
                .is_full;
            self.disk.set_full(is_disk_full);
            if let Err(error) = self.writer.write_batch(&mut batch) {
                assert!(
                    is_disk_full,
                    "a write failed without an injected fault: {error}"
                );
                context.coverage.mark_path(FaultPath::WriteFailed);
                return ControlFlow::Break(());
            }
            self.sample.sync_count += 1;
            self.sample.disk_bytes += batch.get_total_written_bytes();
            self.core.handle_batch_synced(now, batch);
        }
        ControlFlow::Continue(())
    }

    fn collect_outputs(&mut self, environment: &Environment, context: &mut NodeContext) {
        while let Some((peer, packet)) = self.core.poll_transmit() {
            if !self.inbound_peers.contains(&peer) && self.core.get_peer_address(peer).is_none() {
                continue;
            }
            self.sample.message_count += 1;
            self.sample.network_bytes += packet.len() as u64;
            context.send_packet(environment, peer, packet);
        }
        while let Some(event) = self.core.poll_event() {
            if let Some(checker) = &environment.options.cell_checker
                && let HostEventKind::RegionAcquired { .. } = event.kind
                && let Some(state) = self.core.get_region_state(event.region)
            {
                checker.count_takeover(&state);
            }
            self.host.handle_event(environment, context, event);
        }
        while let Some((request_id, result)) = self.core.poll_response() {
            let sender = self
                .pending_replies
                .remove(&request_id)
                .expect("a request has exactly one response");
            context.outputs.replies.push((sender, result));
        }
    }

    fn record_sample(&mut self, environment: &Environment, context: &mut NodeContext) {
        let run_time = environment.to_run_time(context.time);
        let counters = self.core.get_metrics().replication;
        self.initial_counters.get_or_insert(counters);
        self.sample.failover_count = counters.failover_count;
        self.next_sample_time = run_time + SAMPLE_INTERVAL;
        self.sample.time_us = to_microseconds(run_time);
        self.sample.data_directory_bytes = self.disk.get_used_bytes();
        self.sample.connection_count = context.count_active_peers(CONNECTION_IDLE_TIMEOUT) as u64;
        context.record_observation(Observation::Sample(self.sample.into()));
    }

    fn record_coverage(&self, context: &mut NodeContext) {
        let metrics = self.core.get_metrics();
        let (counters, initial) = (
            metrics.replication,
            self.initial_counters.unwrap_or_default(),
        );
        for (path, count) in [
            (FaultPath::RejoinLagged, counters.lagging_rejoin_count),
            (FaultPath::BlobDownloaded, counters.received_blob_bytes),
            (FaultPath::AccountEvicted, metrics.evicted_account_count),
            (FaultPath::AccountLoaded, metrics.loaded_account_count),
            (FaultPath::MessageFenced, counters.fenced_message_count),
            (
                FaultPath::SnapshotInstalled,
                counters.installed_snapshot_count - initial.installed_snapshot_count,
            ),
            (
                FaultPath::MembershipChanged,
                counters.membership_change_count - initial.membership_change_count,
            ),
            (
                FaultPath::LogCompacted,
                self.core
                    .get_replication()
                    .get_wal()
                    .get_statistics()
                    .checkpoint_count,
            ),
        ] {
            context.coverage.add_count(path, count);
        }
    }
}
