//! Drives one `NodeCore` with its disk, its peers and the sessions of remote hosts.
//!
//! Invariant: a batch reaches the disk only when its sync completes, or unsynced at a crash.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use zinc_flux_cluster::{CoreConfig, FatalError, NodeCore, Now, SessionId, SessionOutput};
use zinc_flux_replication::{NodeId, ReplicationCounters};
use zinc_flux_storage::{OpenError, SimulatedFileSystem, StorageConfig, WalWriter, WriteBatch};
use zinc_flux_workload::history::ResourceSample;

use super::role::{Core, Role};
use super::streams::{Segment, StreamId, Streams};
use super::{Environment, Input, NEXT_FORMAT_VERSION, NodeContext};
use crate::FaultPath;

/// What placement is told of each run of the core, which takes no virtual time.
const BUSY_TIME_PER_RUN: Duration = Duration::from_micros(20);

pub(super) struct Member {
    core: NodeCore,
    disk: SimulatedFileSystem,
    writer: WalWriter,
    /// The batch in flight and the time at which its sync completes.
    pending_write: Option<(Duration, WriteBatch)>,
    /// Peers that connected to this process, which it can reach without their address.
    inbound_peers: FxHashSet<NodeId>,
    streams: Streams,
    sessions: BTreeMap<StreamId, SessionId>,
    session_streams: BTreeMap<SessionId, StreamId>,
    /// The counters at the first sample, which exclude the world's creation from the coverage.
    initial_counters: Option<ReplicationCounters>,
    busy_time: Duration,
}

/// Returns whether `core` has stopped because its release lacks the active format.
pub(super) fn is_outdated(core: &NodeCore) -> bool {
    matches!(
        core.get_fatal_error(),
        Some(FatalError::UnsupportedFormat { .. })
    )
}

impl Member {
    /// Returns `None` if the data directory cannot be opened.
    pub fn start(
        environment: &Environment,
        context: &mut NodeContext,
        config: CoreConfig,
        disk: SimulatedFileSystem,
    ) -> Option<Self> {
        let storage_config = StorageConfig {
            world_id: config.world_id.0,
            node_id: context.id.0,
            max_format_version: context.max_format_version,
            refuse_corruption: environment.get_deployment().get_member_count() == 1,
            ..environment.options.storage
        };
        let is_disk_full = environment
            .conditions
            .get_disk_condition(context.index)
            .is_full;
        disk.set_full(is_disk_full);
        let (wal, writer, recovered) =
            match zinc_flux_storage::open(Arc::new(disk.clone()), storage_config) {
                Ok(opened) => opened,
                Err(OpenError::UnsupportedVersion { .. })
                    if context.max_format_version < NEXT_FORMAT_VERSION =>
                {
                    context.handle_refused_release(environment, FaultPath::ReleaseRefusedByDisk);
                    return Self::start(environment, context, config, disk);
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
        Some(Self {
            core: NodeCore::new(config, wal, recovered, context.read_clocks(environment))
                .expect("recovered state is valid"),
            disk,
            writer,
            pending_write: None,
            inbound_peers: FxHashSet::default(),
            streams: Streams::default(),
            sessions: BTreeMap::new(),
            session_streams: BTreeMap::new(),
            initial_counters: None,
            busy_time: Duration::ZERO,
        })
    }

    fn get_sync_time(&self, environment: &Environment, context: &NodeContext) -> Duration {
        match self.pending_write {
            Some((time, _))
                if !environment
                    .conditions
                    .get_disk_condition(context.index)
                    .is_stalled =>
            {
                time
            }
            _ => Duration::MAX,
        }
    }

    fn handle_segment(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        id: StreamId,
        segment: Segment,
    ) {
        let now = context.read_clocks(environment);
        if let Segment::Open(_) = segment {
            let session = self.core.open_host_session(now);
            self.sessions.insert(id, session);
            self.session_streams.insert(session, id);
        }
        match (self.sessions.get(&id), segment) {
            (Some(&session), Segment::Open(packet) | Segment::Packet(packet)) => {
                if let Err(error) = self.core.handle_host_packet(now, session, packet) {
                    context
                        .record_error(format_args!("rejected a packet of host {}: {error}", id.0));
                }
            }
            (_, Segment::Close) => {
                self.streams.remove_stream(id);
                if let Some(session) = self.sessions.remove(&id) {
                    self.session_streams.remove(&session);
                    self.core.close_host_session(now, session);
                }
            }
            (None, _) => context.reset_stream(environment, id, Duration::ZERO),
        }
    }

    fn begin_write(&mut self, environment: &Environment, context: &mut NodeContext, now: Now) {
        if let Some(batch) = self.core.take_write_batch(now) {
            let base_latency_ns = environment.options.sync_latency.as_nanos() as u64;
            let latency_ns = context.rng.u64(base_latency_ns..=2 * base_latency_ns)
                + batch.get_byte_count() as u64;
            let added_latency = environment
                .conditions
                .get_disk_condition(context.index)
                .added_sync_latency;
            self.pending_write = Some((
                context.time + Duration::from_nanos(latency_ns) + added_latency,
                batch,
            ));
        }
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
            (FaultPath::RetentionLimited, metrics.retention_limit_count),
            (FaultPath::AccountLoaded, metrics.loaded_account_count),
            (FaultPath::LargeRequestQueried, metrics.request_query_count),
            (FaultPath::LargeRequestResent, metrics.missing_request_count),
            (FaultPath::LeaseResumed, metrics.resumed_lease_count),
            (FaultPath::LeaseRevoked, metrics.revoked_lease_count),
            (FaultPath::RecordRefused, metrics.refused_record_count),
            (FaultPath::StaleRecordIgnored, metrics.stale_record_count),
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

impl Role for Member {
    fn get_core_mut(&mut self) -> &mut dyn Core {
        &mut self.core
    }

    fn get_node_core(&self) -> Option<&NodeCore> {
        Some(&self.core)
    }

    fn get_node_core_mut(&mut self) -> Option<&mut NodeCore> {
        Some(&mut self.core)
    }

    fn handle_input(&mut self, environment: &Environment, context: &mut NodeContext, input: Input) {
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
            Input::Segment(id, segment) => self.handle_segment(environment, context, id, segment),
            Input::Request(..) | Input::SessionReset | Input::RecordDamage(_) => {
                unreachable!("the process or a remote host takes this input")
            }
        }
    }

    fn get_io_timeout(&self, environment: &Environment, context: &NodeContext) -> Duration {
        (self.get_sync_time(environment, context)).min(self.streams.get_next_timeout())
    }

    fn finish_io(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        sample: &mut ResourceSample,
    ) -> ControlFlow<()> {
        self.streams.retransmit_segments(environment, context);
        if self.get_sync_time(environment, context) <= context.time
            && let Some((_, mut batch)) = self.pending_write.take()
        {
            let is_disk_full = environment
                .conditions
                .get_disk_condition(context.index)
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
            sample.sync_count += 1;
            sample.disk_bytes += batch.get_total_written_bytes();
            self.core
                .handle_batch_synced(context.read_clocks(environment), batch);
        }
        ControlFlow::Continue(())
    }

    fn run_core(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
    ) -> ControlFlow<()> {
        let now = context.read_clocks(environment);
        self.busy_time += BUSY_TIME_PER_RUN;
        self.core.set_busy_time(self.busy_time);
        self.core.process(now);
        if self.pending_write.is_none() && self.core.process_idle_work(|| now) {
            self.core.process(now);
        }
        if let Some(error) = self.core.get_fatal_error() {
            if is_outdated(&self.core) {
                context.handle_refused_release(environment, FaultPath::ReleaseRefusedByPeer);
            } else if !(matches!(error, FatalError::IdentitySuperseded { .. })
                && environment.duplicated_nodes.contains(&context.id))
            {
                context.record_error(error);
            }
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    }

    fn start_io(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        sample: &mut ResourceSample,
    ) {
        self.begin_write(environment, context, context.read_clocks(environment));
        while let Some((peer, packet)) = self.core.poll_transmit() {
            if !self.inbound_peers.contains(&peer) && self.core.get_peer_address(peer).is_none() {
                continue;
            }
            sample.message_count += 1;
            sample.network_bytes += packet.len() as u64;
            context.send_packet(environment, peer, packet);
        }
        while let Some((session, output)) = self.core.poll_host_output() {
            let Some(&id) = self.session_streams.get(&session) else {
                continue;
            };
            let segment = match output {
                SessionOutput::Packet(packet) => {
                    sample.message_count += 1;
                    sample.network_bytes += packet.len() as u64;
                    Segment::Packet(packet.into())
                }
                SessionOutput::Close => {
                    self.sessions.remove(&id);
                    self.session_streams.remove(&session);
                    Segment::Close
                }
            };
            self.streams.send_segment(environment, context, id, segment);
        }
    }

    fn measure_resources(&mut self, sample: &mut ResourceSample) {
        let counters = self.core.get_metrics().replication;
        self.initial_counters.get_or_insert(counters);
        sample.failover_count = counters.failover_count;
        sample.data_directory_bytes = self.disk.get_used_bytes();
    }

    /// The batch in flight may reach the disk, but is not synced.
    fn abort(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        closes_sessions: bool,
    ) {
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
            self.record_coverage(context);
        }
        if closes_sessions {
            self.streams.reset_streams(environment, context);
            for peer in context.list_peers(environment) {
                context.reset_connection(environment, peer);
            }
        }
    }
}
