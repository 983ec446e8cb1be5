//! A game server without a disk or a vote, which runs regions under leases from storage nodes.
//!
//! Invariant: nothing here affects safety. A storage leader takes a record only from the holder of the lease
//! in its log, and validates it. `journal/remote-hosts.md` has the design.

mod context;
mod dispatch;
mod follower;
mod lease;
mod lease_channel;
mod paging;
mod region;
mod region_set;
mod requests;
mod sessions;
mod simulation;
mod state_reads;
mod ticks;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::{RegionId, WorldId};
use zinc_flux_replication::{GroupId, NodeId};

use self::context::HostContext;
pub(crate) use self::follower::FollowJob;
use self::region::HostCondition;
use self::region_set::HostedRegions;
use self::requests::HostRequests;
pub use self::simulation::SimulatedStateReader;
pub use self::state_reads::{StateQuery, StateReader};
use crate::admission::SharedCredits;
use crate::config::{CoreConfig, Now};
use crate::error::{FatalError, PacketError};
use crate::event::HostEvent;
use crate::message::host::{Hello, HostMessage, decode_session_packet};
use crate::message::{ClusterView, HostId, Request, RequestId, RequestResult, get_group_id};
use crate::metrics::CoreMetrics;
use crate::region::{BackgroundJob, Checkouts, HostJobResult, JobOwner};

/// A host that shuts down keeps ticking a region for at most this long, until another host takes it.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// It then ends after this long, even if its last records have not committed.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

/// The identity and settings of one process of a remote host.
#[derive(Clone)]
pub struct HostConfig {
    /// `seed_peers` are the storage nodes that the host dials first. A `world_id` of 0 accepts any world.
    /// `clock_rate` follows the storage nodes, and the settings of replicas have no effect.
    pub core: CoreConfig,
    /// The secret of a token with the scope `host`.
    pub token: String,
    /// A label for operators.
    pub name: String,
    /// The label of the host's build.
    pub build_label: String,
    /// The host's failure domain.
    pub zone: Option<String>,
    /// The cores that the host has for ticks.
    pub core_count: f32,
    /// Reads the states of the accounts that the host does not hold in memory.
    pub state_reader: Arc<dyn StateReader>,
}

/// A whole remote host, without I/O.
///
/// A driver feeds it inputs, calls [`process`](Self::process), and then drains every `poll_*` method. It must
/// deliver the packets of a session in order and exactly once, or report that the session has ended.
pub struct HostCore {
    context: HostContext,
    caller: Option<String>,
    regions: HostedRegions,
    condition: HostCondition,
    checkouts: Checkouts,
    requests: HostRequests,
    /// The directory's term of the latest assignment.
    assignment_term: u64,
    shutdown_time: Option<Duration>,
    fatal_error: Option<FatalError>,
}

impl HostCore {
    /// Starts a host, which dials its storage nodes in the first [`process`](Self::process).
    pub fn new(config: HostConfig, now: Now) -> Self {
        let context = HostContext::new(config, now);
        Self {
            caller: None,
            regions: HostedRegions::default(),
            condition: HostCondition::default(),
            checkouts: Checkouts::default(),
            requests: HostRequests::new(&context),
            assignment_term: 0,
            shutdown_time: None,
            fatal_error: None,
            context,
        }
    }

    /// Takes the next packet of the session with `node`. After an error the host closes that session.
    pub fn handle_packet(
        &mut self,
        now: Now,
        node: NodeId,
        packet: Bytes,
    ) -> Result<(), PacketError> {
        self.context.set_time(now);
        self.context.slices.charge_input(packet.len());
        let result = decode_session_packet(&packet).and_then(|messages| {
            messages.into_iter().try_for_each(|message| {
                match (self.context.sessions).record_activity(self.context.now.monotonic, node) {
                    true => self.handle_message(node, message),
                    false => Ok(()),
                }
            })
        });
        result.inspect_err(|_| self.close_session(node))
    }

    /// Records that part of a large packet has arrived from `node`, which shows that it is alive.
    pub fn handle_peer_activity(&mut self, now: Now, node: NodeId) {
        self.context.set_time(now);
        (self.context.sessions).record_activity(self.context.now.monotonic, node);
    }

    /// Records that the connection to `node` has failed or closed. The driver must have discarded the
    /// packets that it has taken for that connection.
    pub fn handle_peer_disconnected(&mut self, now: Now, node: NodeId) {
        self.context.set_time(now);
        self.end_session(node);
    }

    /// Runs the timers that are due, and turns every input since the last call into outputs.
    pub fn process(&mut self, now: Now) {
        self.context.set_time(now);
        if self.fatal_error.is_some() {
            return;
        }
        let now = self.context.now.monotonic;
        self.context.slices.begin_call(now);
        self.advance_sessions(now);
        self.requests.run_timers(&mut self.context);
        self.detect_hung_ticks();
        if !self.condition.is_stopping
            && self
                .shutdown_time
                .is_some_and(|time| now >= time + DRAIN_TIMEOUT)
        {
            self.condition.is_stopping = true;
            self.regions.update_all(|_, _| {});
        }
        loop {
            (self.regions).advance_dirty(&mut self.context, &mut self.condition);
            if self.context.config.min_snapshot_job_bytes == usize::MAX
                && let Some(job) = self.poll_background_job()
            {
                self.finish_background_job(self.context.now, job);
            } else if let Some(region) = self.context.slices.poll_executing_region() {
                self.regions.mark_dirty(region);
            } else {
                return;
            }
        }
    }

    fn advance_sessions(&mut self, now: Duration) {
        while let Some(node) = self.context.sessions.find_silent_node(now) {
            self.close_session(node);
        }
        self.context.sessions.dial_nodes(now, || {
            HostMessage::Hello(Box::new(Hello {
                view_version: self.context.view.version,
                ..self.context.hello.clone()
            }))
        });
    }

    /// Returns the monotonic time at which [`process`](Self::process) must run even without input.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        let (context, now) = (&self.context, self.context.now.monotonic);
        let shutdown_timeouts = [DRAIN_TIMEOUT, DRAIN_TIMEOUT + STOP_TIMEOUT]
            .map(|timeout| Some(self.shutdown_time? + timeout).filter(|&time| time > now));
        let timeouts = [
            context.sessions.get_next_timeout(),
            context.slices.get_next_timeout(),
            context.command_traffic.get_next_timeout(now),
            self.regions.get_next_timeout(),
            self.requests.get_next_timeout(),
            (self.checkouts).get_next_timeout(now, context.config.open_tick_timeout),
        ];
        let timeout = timeouts
            .into_iter()
            .chain(shutdown_timeouts)
            .flatten()
            .min();
        timeout.filter(|_| self.fatal_error.is_none())
    }

    /// Removes the next node whose connection the driver must close. Drain it before
    /// [`poll_transmit`](Self::poll_transmit), and do not report these as disconnected.
    pub fn poll_closed_session(&mut self) -> Option<NodeId> {
        self.context.sessions.poll_closed_session()
    }

    /// Removes the next packet to send. The driver dials the node if it has no connection to it.
    pub fn poll_transmit(&mut self) -> Option<(NodeId, Vec<u8>)> {
        self.context.sessions.poll_transmit()
    }

    /// Returns the `host:port` of the storage `node`.
    pub fn get_peer_address(&self, node: NodeId) -> Option<&str> {
        self.context.sessions.get_address(node)
    }

    /// Removes the next event. The queue is unbounded, so drain it after every `process`.
    pub fn poll_event(&mut self) -> Option<HostEvent> {
        self.context.events.pop_front()
    }

    /// Starts `request` on a storage node. [`poll_response`](Self::poll_response) returns its outcome
    /// exactly once.
    pub fn submit_request(&mut self, now: Now, request: Request) -> RequestId {
        self.context.set_time(now);
        let node = match request {
            Request::Region(region, _) => self.get_leader_hint(get_group_id(region)),
            _ => None,
        };
        (self.requests).submit_request(&mut self.context, request, node)
    }

    /// Removes the next outcome of a submitted request.
    pub fn poll_response(&mut self) -> Option<(RequestId, RequestResult)> {
        self.requests.poll_response()
    }

    /// Removes the next job to run without the lock. Every job must be returned, in any order.
    pub fn poll_background_job(&mut self) -> Option<BackgroundJob> {
        let job = self.condition.jobs.pop_front();
        (job.map(|job| BackgroundJob(JobOwner::Follow(job.into()))))
            .or_else(|| self.context.account_jobs.poll_background_job())
            .or_else(|| self.poll_packing_job())
    }

    /// Uses the result of `job`, from [`poll_background_job`](Self::poll_background_job).
    pub fn finish_background_job(&mut self, now: Now, job: BackgroundJob) {
        self.context.set_time(now);
        match job.0 {
            JobOwner::Follow(job) => {
                if let Some(hosted) = self.regions.mark_dirty(job.region) {
                    hosted.finish_job(&mut self.context, *job);
                }
            }
            JobOwner::Region(job) => {
                let results = match job.finish_host_job() {
                    HostJobResult::Loaded(results) => results,
                    HostJobResult::Packed(results) => return self.finish_packing(results),
                };
                for (region, result) in results {
                    let lease =
                        (self.regions.mark_dirty(region)).and_then(|hosted| hosted.lease.as_mut());
                    if let (Some(lease), Err(error)) = (lease, result) {
                        tracing::error!(region = region.0, %error, "the state of an account is unreadable");
                        lease.recall_lease();
                    }
                }
            }
            _ => unreachable!("only a node starts other jobs"),
        }
    }

    /// Sets whether the application can tick `region`. It has no effect unless that is assigned to this host.
    pub fn set_region_ready(&mut self, now: Now, region: RegionId, is_ready: bool) {
        self.context.set_time(now);
        if let Some(hosted) = self.regions.mark_dirty(region) {
            hosted.is_ready = is_ready;
        }
    }

    /// Hands `region` over to another ready host, if this one holds it and there is one.
    pub fn resign_region(&mut self, now: Now, region: RegionId) {
        self.context.set_time(now);
        if let Some(hosted) = self.regions.mark_dirty(region) {
            hosted.resign_lease(self.context.now.monotonic);
        }
    }

    /// Moves every region to another host, or releases it after its deferred flow is logged.
    pub fn begin_shutdown(&mut self, now: Now) {
        self.context.set_time(now);
        if self.shutdown_time.is_none() {
            (self.shutdown_time, self.condition.is_draining) =
                (Some(self.context.now.monotonic), true);
            (self.context.sessions).broadcast_message(&HostMessage::Draining(true));
            self.regions.update_all(|_, _| {});
        }
    }

    /// Whether the driver may end the host after [`begin_shutdown`](Self::begin_shutdown).
    pub fn is_shutdown_complete(&self) -> bool {
        self.shutdown_time.is_some_and(|time| {
            let is_overdue = self.context.now.monotonic >= time + DRAIN_TIMEOUT + STOP_TIMEOUT;
            let mut offers = self.regions.iter().filter_map(|(_, hosted)| hosted.offer);
            (is_overdue && !self.checkouts.has_open_tick())
                || self.fatal_error.is_some()
                || offers.all(|offer| offer.held_epoch.is_none())
        })
    }

    /// Returns why the host has stopped. Check it after every [`process`](Self::process).
    pub fn get_fatal_error(&self) -> Option<&FatalError> {
        self.fatal_error.as_ref()
    }

    /// Returns the ID of this process.
    pub fn get_host_id(&self) -> HostId {
        self.context.hello.descriptor.id
    }

    /// Returns whether a storage node has accepted a session that is still open.
    pub fn is_connected(&self) -> bool {
        self.context.sessions.find_responsive_node(None).is_some()
    }

    /// Returns the world, once it is configured or a storage node has named it.
    pub fn get_world_id(&self) -> Option<WorldId> {
        self.context.hello.world_id
    }

    /// Returns the name of the host's token, once a storage node has accepted it.
    pub fn get_caller(&self) -> Option<&str> {
        self.caller.as_deref()
    }

    /// Returns the factor by which ticks run faster than their nominal rate.
    pub fn get_clock_rate(&self) -> f64 {
        self.context.config.clock_rate
    }

    /// Returns the directory's view, without tokens. It may lag.
    pub fn get_cluster_view(&self) -> &Arc<ClusterView> {
        &self.context.view
    }

    /// Returns the storage node that most likely leads `group`.
    pub fn get_leader_hint(&self, group: GroupId) -> Option<NodeId> {
        let lease = (self.regions.get(RegionId(group.0))).and_then(|hosted| hosted.lease.as_ref());
        (lease.map(|lease| lease.channel.node))
            .or_else(|| self.context.view.iter_candidate_nodes(group).next())
    }

    /// Returns the regions that are assigned to this host or held by it, in ascending order.
    pub fn get_region_ids(&self) -> Vec<RegionId> {
        self.regions.iter().map(|(region, _)| region).collect()
    }

    /// Returns whether work on commands waits for further calls of [`process`](Self::process).
    pub fn has_command_backlog(&self) -> bool {
        self.context.slices.has_backlog()
    }

    /// Returns the credits by which the host admits submitted commands.
    pub fn get_credits(&self) -> &SharedCredits {
        &self.requests.credits
    }

    /// Returns the host's totals and size. Assigned regions count as replicas, and leases as leaders.
    pub fn get_metrics(&self) -> CoreMetrics {
        let leases = self
            .regions
            .iter()
            .filter_map(|(_, hosted)| hosted.lease.as_ref());
        let (decoded_bytes, _) = self.context.account_cache.measure_memory();
        CoreMetrics {
            evicted_account_count: self.context.account_cache.evicted_account_count,
            decoded_account_bytes: decoded_bytes as u64,
            loaded_account_count: self.context.account_jobs.loaded_state_count,
            replica_count: self.regions.iter().len() as u32,
            leader_count: leases.filter(|lease| lease.has_writer()).count() as u32,
            not_admitted_command_count: self.get_credits().lock_table().refused_command_count,
            ..self.context.metrics
        }
    }
}
