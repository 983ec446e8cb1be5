//! The interface between a node and its driver.
//!
//! Invariant: inputs only queue work. [`NodeCore::process`] does it, once per burst of inputs, so
//! that the burst shares one write batch and one packet per peer.

mod admission;
mod dispatch;
mod history;
mod host;
mod idle;
mod membership;
mod sessions;
mod submission;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_replication::{
    FormatVersions, NodeId, Outbox, RecoveryError, Replication, ReplicationConfig, split_packet,
};
use zinc_flux_storage::{Recovered, Wal, WriteBatch};

use crate::admission::{CreditTable, SharedCredits, SliceScheduler};
use crate::config::{CoreConfig, NodeRole, Now};
use crate::context::{Channel, Context, list_frames};
use crate::control::Control;
use crate::error::{FatalError, PacketError};
use crate::host_gateway::HostGateway;
use crate::legacy::SealRecords;
use crate::local_regions::LocalRegions;
use crate::message::{RequestId, RequestResult};
use crate::metrics::CoreMetrics;
use crate::region::{BackgroundJob, JobOwner, RegionHost};
use crate::registry::{AccountLocator, ShardHost};
use crate::relay::{Delivery, Relay};
use crate::request::OutboundRequests;

/// A whole node, without I/O.
///
/// A driver feeds it inputs, calls [`process`](Self::process), and then drains
/// [`take_write_batch`](Self::take_write_batch) and every `poll_*` method. It may drop, duplicate,
/// delay or reorder packets.
pub struct NodeCore {
    pub(crate) context: Context,
    pub(crate) regions: RegionHost,
    pub(crate) control: Control,
    pub(crate) shards: ShardHost,
    account_locator: AccountLocator,
    deferred_requests: submission::DeferredRequests,
    host_gateway: HostGateway,
    responses: VecDeque<(RequestId, RequestResult)>,
    shutdown_deadline: Option<Duration>,
    fatal_error: Option<FatalError>,
}

impl NodeCore {
    /// Starts a node from what its write-ahead log recovered.
    pub fn new(
        mut config: CoreConfig,
        wal: Wal,
        recovered: Recovered,
        now: Now,
    ) -> Result<Self, RecoveryError> {
        config.requires_region_ready &= config.role == NodeRole::Embedded;
        let mut random = fastrand::Rng::with_seed(config.seed);
        let node_values = recovered.node_values.clone();
        let replication_config = ReplicationConfig {
            lazy_follower_delay: Duration::from_millis(config.tuning.lazy_follower_delay_ms),
            sync_merge_delay: Duration::from_micros(config.tuning.sync_merge_delay_us),
            is_host_initially_ready: !config.requires_region_ready,
            max_slice_group_count: config.max_slice_group_count,
            is_one_node_world: config.seed_peers.is_empty(),
            max_whole_snapshot_bytes: config.max_whole_snapshot_bytes,
            decode_state: crate::state_decoder::decode_state,
            ..ReplicationConfig::new(config.node_id, random.u64(..))
        };
        let mut context = Context {
            replication: Replication::new(replication_config, wal, recovered, now.monotonic)?,
            outbound_requests: OutboundRequests::new(&mut random, &config.admission),
            queue_credits: CreditTable::for_leaders(&config.admission),
            slices: SliceScheduler::new(&config.admission),
            relay: Relay::new(config.node_id, &config.tuning, !config.seed),
            config,
            now,
            peer_clocks: Default::default(),
            command_traffic: Default::default(),
            random,
            routes: Default::default(),
            seal_records: SealRecords::new(&node_values),
            inbound_requests: Default::default(),
            host_sessions: Default::default(),
            move_pacer: Default::default(),
            cpu_meter: Default::default(),
            events: Default::default(),
            account_cache: Default::default(),
            account_jobs: Default::default(),
            segment_jobs: Default::default(),
            retention_requests: Default::default(),
            metrics: Default::default(),
        };
        Ok(Self {
            regions: RegionHost::new(&node_values),
            control: Control::new(&mut context, &node_values),
            context,
            shards: ShardHost::default(),
            account_locator: AccountLocator::default(),
            deferred_requests: Default::default(),
            host_gateway: HostGateway::default(),
            responses: VecDeque::new(),
            shutdown_deadline: None,
            fatal_error: None,
        })
    }

    /// Takes a packet that `from` produced with [`poll_transmit`](Self::poll_transmit).
    pub fn handle_packet(
        &mut self,
        now: Now,
        from: NodeId,
        packet: Bytes,
    ) -> Result<(), PacketError> {
        let versions = Outbox::verify_packet(&packet)?;
        if self.is_removed(from) || !self.admit_packet(from, versions) {
            return Ok(());
        }
        let context = &mut self.context;
        context.set_time(now);
        context
            .replication
            .handle_peer_activity(now.monotonic, from);
        context.slices.charge_input(packet.len());
        context.replication.prefetch_receivers(&packet);
        self.regions
            .prefetch_frame_receivers(context, list_frames(&packet));
        for message in split_packet(&packet) {
            let (channel, payload) = message?;
            let context = &mut self.context;
            match Channel::try_from(channel)? {
                Channel::Replication => {
                    context
                        .replication
                        .handle_message(now.monotonic, from, payload)?;
                    self.control.probe_access(context, from);
                }
                Channel::Clock => {
                    let unix_time_ms = postcard::from_bytes(payload)?;
                    (context.peer_clocks).record_reading(context.now, from, unix_time_ms);
                }
                Channel::Relay => {
                    let (outbox, now) =
                        (context.replication.get_outbox_mut(), context.now.monotonic);
                    if let Some((source, delivery)) =
                        context.relay.handle_message(outbox, now, from, payload)?
                        && !self.is_removed(source)
                    {
                        match delivery {
                            Delivery::Message { channel, payload } => {
                                self.handle_routed_message(source, channel, payload)?
                            }
                            Delivery::OverdueProbe(kind) => {
                                self.context.check_answer_path(source, kind)
                            }
                        }
                    }
                }
                _ => self.handle_routed_message(from, channel, payload)?,
            }
        }
        Ok(())
    }

    fn admit_packet(&mut self, from: NodeId, versions: FormatVersions) -> bool {
        let result = self.context.admit_packet(from, versions);
        result.unwrap_or_else(|error| {
            self.fatal_error.get_or_insert(error);
            false
        })
    }

    /// Takes a message that may have reached this node through relays.
    fn handle_routed_message(
        &mut self,
        from: NodeId,
        channel: u8,
        payload: &[u8],
    ) -> Result<(), PacketError> {
        let context = &mut self.context;
        match Channel::try_from(channel)? {
            Channel::Frame => self.regions.handle_frame(context, from, payload)?,
            Channel::Request => context.handle_request_message(from, payload)?,
            Channel::Route => context.handle_route_message(from, payload)?,
            Channel::PhysicsFailure => self.regions.handle_failure_message(context, payload)?,
            // A probe starts no further probe, so two idle nodes fall silent.
            Channel::Access => {
                return Ok(self.control.handle_access_message(context, from, payload)?);
            }
            Channel::Replication | Channel::Clock | Channel::Relay => {
                return Err(PacketError::UnknownChannel { channel });
            }
        }
        self.control.probe_access(context, from);
        Ok(())
    }

    /// Records that part of a large packet arrived from `from`, which shows that it is alive.
    pub fn handle_peer_activity(&mut self, now: Now, from: NodeId) {
        self.context.set_time(now);
        self.context
            .replication
            .handle_partial_packet(now.monotonic, from);
    }

    /// Records that the connection to `peer` was closed or refused.
    pub fn handle_peer_disconnected(&mut self, now: Now, peer: NodeId) {
        self.context.set_time(now);
        self.context
            .replication
            .handle_peer_disconnected(now.monotonic, peer);
        self.context.query_routes_through(peer);
    }

    /// Records that `batch`, from [`take_write_batch`](Self::take_write_batch), is durable.
    pub fn handle_batch_synced(&mut self, now: Now, batch: WriteBatch) {
        self.context.set_time(now);
        self.regions.delay_meters.finish_sync(now.monotonic);
        self.context
            .replication
            .handle_batch_synced(now.monotonic, batch);
    }

    /// Runs the timers that are due, and turns every input since the last call into outputs. Of a
    /// backlog of commands it does one slice.
    pub fn process(&mut self, now: Now) {
        self.context.set_time(now);
        self.regions.delay_meters.record_run(now.monotonic);
        if self.fatal_error.is_none() {
            self.fatal_error = self.run_until_idle().err();
        }
        self.measure_cpu_delays();
    }

    /// Returns the monotonic time at which [`process`](Self::process) must run even without input.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let timeouts = [
            Some(self.context.replication.get_next_timeout()),
            self.context.outbound_requests.get_next_timeout(),
            self.context.relay.get_next_timeout(),
            self.context.host_sessions.get_next_timeout(),
            self.context.slices.get_next_timeout(),
            (self.context.command_traffic).get_next_timeout(self.context.now.monotonic),
            self.regions.get_next_timeout(),
            self.regions.frame_clock.get_next_timeout(),
            self.regions.delay_meters.get_next_timeout(),
            self.control.get_next_timeout(),
            self.shards.get_next_timeout(self.context.now.monotonic),
            self.account_locator.get_next_timeout(),
        ];
        timeouts
            .into_iter()
            .flatten()
            .min()
            .filter(|_| self.fatal_error.is_none())
    }

    /// Returns how long the driver may leave inbound frames unread, which is zero if commits are slow.
    pub fn get_frame_poll_interval(&self) -> Duration {
        let latency = self.regions.commit_latency.get_upper_estimate();
        self.context.config.tuning.get_frame_poll_interval(latency)
    }

    /// Returns the number of peers that the node reaches directly because of steady traffic. A driver should
    /// keep their connections open.
    pub fn count_shortcuts(&self) -> usize {
        self.context.relay.count_shortcuts()
    }

    /// Removes the seconds by which the host should postpone its frames. They may be negative.
    pub fn take_frame_shift_s(&mut self) -> f64 {
        self.context.replication.take_frame_shift_s()
    }

    /// Removes the next job to run without the lock. Every job must be returned, in any order.
    pub fn poll_background_job(&mut self) -> Option<BackgroundJob> {
        if let Some(job) = self.control.poll_job() {
            return Some(BackgroundJob(JobOwner::Control(job)));
        }
        let shard_job = self
            .shards
            .poll_job()
            .map(|job| JobOwner::Shard(job.into()));
        (shard_job.or_else(|| {
            self.regions
                .poll_background_job(&mut self.context)
                .map(JobOwner::Region)
        }))
        .or_else(|| {
            Some(JobOwner::Store(
                self.context.replication.poll_store_job()?.into(),
            ))
        })
        .or_else(|| Some(JobOwner::Upload(self.control.poll_upload_job()?.into())))
        .map(BackgroundJob)
    }

    /// Uses the result of `job`, from [`poll_background_job`](Self::poll_background_job).
    pub fn finish_background_job(&mut self, now: Now, job: BackgroundJob) {
        self.context.set_time(now);
        if self.fatal_error.is_none() {
            let result = match job.0 {
                JobOwner::Region(job) => self.regions.finish_job(&mut self.context, job),
                JobOwner::Store(job) => {
                    (self.context.replication).finish_store_job(self.context.now.monotonic, *job);
                    Ok(())
                }
                JobOwner::Upload(job) => {
                    self.control.finish_upload_job(&mut self.context, *job);
                    Ok(())
                }
                JobOwner::Follow(_) => unreachable!("only a remote host follows a region"),
                JobOwner::Control(job) => self.control.finish_job(&mut self.context, job),
                JobOwner::Shard(job) => self.shards.finish_job(&mut self.context, *job),
            };
            self.fatal_error = result.err();
        }
    }

    /// Removes the next packet to send.
    pub fn poll_transmit(&mut self) -> Option<(NodeId, Vec<u8>)> {
        let (peer, mut packet) = self.context.replication.poll_transmit()?;
        self.context.append_clock_reading(peer, &mut packet);
        Some((peer, packet))
    }

    /// Offers the memory of a sent packet for later ones.
    pub fn reuse_packet_buffer(&mut self, buffer: Vec<u8>) {
        (self.context.replication.get_outbox_mut()).reuse_buffer(buffer);
    }

    /// Removes the next batch to write, unless nothing is pending or a batch is in flight.
    pub fn take_write_batch(&mut self, now: Now) -> Option<WriteBatch> {
        let batch = self.context.replication.take_write_batch(now.monotonic)?;
        self.regions.delay_meters.begin_sync(now.monotonic);
        Some(batch)
    }

    /// Returns the `host:port` of `peer`, if the directory or the seed list has it.
    pub fn get_peer_address(&self, peer: NodeId) -> Option<&str> {
        let get_seed_address = || {
            self.context
                .config
                .seed_peers
                .get(&peer)
                .map(String::as_str)
        };
        self.control
            .get_peer_address(peer)
            .or_else(get_seed_address)
    }

    /// Returns why the node has stopped. Check it after every [`process`](Self::process).
    pub fn get_fatal_error(&self) -> Option<&FatalError> {
        self.fatal_error.as_ref()
    }

    /// Returns whether work on commands waits for further calls of [`process`](Self::process). A driver
    /// should let its other users of the node go first.
    pub fn has_command_backlog(&self) -> bool {
        self.context.slices.has_backlog()
    }

    /// Returns the credits by which the node admits submitted commands.
    pub fn get_credits(&self) -> &SharedCredits {
        &self.context.outbound_requests.credits
    }

    /// Returns the node's totals and size.
    pub fn get_metrics(&self) -> CoreMetrics {
        let (decoded_bytes, packed_bytes) = self.context.account_cache.measure_memory();
        CoreMetrics {
            loaded_account_count: self.context.account_jobs.loaded_state_count,
            evicted_account_count: self.context.account_cache.evicted_account_count,
            decoded_account_bytes: decoded_bytes as u64,
            packed_account_bytes: packed_bytes as u64,
            replica_count: self.regions.count_replicas() as u32,
            leader_count: self.regions.count_leaders() as u32,
            relayed_message_count: self.context.relay.get_forwarded_message_count(),
            not_admitted_command_count: self.get_credits().lock_table().refused_command_count,
            replication: self.context.replication.get_counters(),
            ..self.context.metrics
        }
    }

    /// Returns the node's Raft groups, for their status and their log's statistics.
    pub fn get_replication(&self) -> &Replication {
        &self.context.replication
    }
}
