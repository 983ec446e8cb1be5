//! Every node's side of the directory protocol: it reports, caches the view and follows directives.
//!
//! Invariant: nothing on the data path waits for this module. Without the directory, reports time
//! out and the cached view stays in use.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupId, LogId, NodeId};

use super::access::AccessMonitor;
use super::executor::DirectiveExecutor;
use super::partner_silence::PartnerSilence;
use super::protocol::{ControlResult, DIRECTORY_LEADER};
use super::readiness::RequiredGroups;
use super::replica::{proves_existence, summarize_replica};
use super::tick_meter::TickMeter;
use super::view_cache::{ViewCache, get_seed_nodes};
use crate::context::Context;
use crate::local_regions::LocalRegions;
use crate::message::peer::{
    Directive, GroupReport, NodeReport, PeerRequest, PeerResponse, ReplicaProbe,
};
use crate::message::view_pages::{PageKey, ViewUpdate};
use crate::message::{
    AnyRequest, ClusterView, ConfigStatus, ControlResponse, Destination, NodeDescriptor,
    RegionPeerRequest, RequestError, RequestId, ShardId, is_region_group,
};
use crate::registry::ShardHost;

/// The time between two reports when nothing changes.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The time from a change to its report, during which further changes accumulate.
const CHANGE_REPORT_DELAY: Duration = Duration::from_millis(50);
/// Building the report of this many replicas would delay a commit noticeably.
const MIN_LONG_REPORT_REPLICA_COUNT: usize = 100;
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// Further requests for a whole view within `REPORT_INTERVAL` are ignored; their senders repeat
/// them. Every node without a view asks a seed when the directory is overloaded.
const MAX_SHARED_VIEW_COUNT: u32 = 16;

pub(super) struct Agent {
    /// Distinguishes this process from earlier ones with the same node ID.
    pub boot_id: u64,
    /// Whether the directory has answered this process, so that the view is not from an old disk.
    pub has_reached_directory: bool,
    pub access: AccessMonitor,
    pub config_status: ConfigStatus,
    pub partner_silence: PartnerSilence,
    cache: ViewCache,
    /// Whether the process found a view on its disk.
    has_stored_view: bool,
    executor: DirectiveExecutor,
    tick_meter: TickMeter,
    next_report_time: Duration,
    pending_report: Option<RequestId>,
    /// When the latest report was sent.
    report_time: Duration,
    /// The whole views that peers have fetched, and when that count is reset.
    shared_view_count: u32,
    shared_view_reset_time: Duration,
    pub required_groups: RequiredGroups,
    is_stopping: bool,
    has_started_regions: bool,
}

impl Agent {
    pub fn new(context: &mut Context, node_values: &BTreeMap<u32, Bytes>) -> Self {
        let cache = ViewCache::new(context, node_values);
        Self {
            boot_id: context.random.u64(..),
            has_reached_directory: false,
            access: AccessMonitor::default(),
            config_status: ConfigStatus::default(),
            partner_silence: PartnerSilence::default(),
            has_stored_view: cache.view.world.is_some(),
            cache,
            executor: DirectiveExecutor::default(),
            tick_meter: TickMeter::default(),
            next_report_time: context.now.monotonic,
            pending_report: None,
            report_time: Duration::ZERO,
            shared_view_count: 0,
            shared_view_reset_time: Duration::ZERO,
            required_groups: RequiredGroups::default(),
            is_stopping: false,
            has_started_regions: false,
        }
    }

    pub fn get_view(&self) -> &Arc<ClusterView> {
        &self.cache.view
    }

    pub fn get_access_and_view(&mut self) -> (&mut AccessMonitor, &ClusterView) {
        (&mut self.access, &self.cache.view)
    }

    pub fn get_removed_nodes(&self) -> &[NodeId] {
        &self.cache.removed_nodes
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let report_time = self
            .pending_report
            .is_none()
            .then_some(self.next_report_time);
        report_time
            .into_iter()
            .chain(self.executor.get_next_timeout())
            .min()
    }

    pub fn schedule_report(&mut self, context: &Context) {
        self.next_report_time = self
            .next_report_time
            .min(context.now.monotonic + CHANGE_REPORT_DELAY);
    }

    /// Makes a report due at once if it is long and soon due. Returns whether it did.
    pub fn expedite_report(&mut self, context: &Context, regions: &dyn LocalRegions) -> bool {
        let now = context.now.monotonic;
        let is_expedited = regions.count_replicas() >= MIN_LONG_REPORT_REPLICA_COUNT
            && self.pending_report.is_none()
            && self.next_report_time <= now + CHANGE_REPORT_DELAY / 2;
        if is_expedited {
            self.next_report_time = now;
        }
        is_expedited
    }

    pub fn begin_shutdown(&mut self, context: &mut Context) {
        PartnerSilence::announce_shutdown(context);
        self.is_stopping = true;
        // The process may end before the directory answers a pending report.
        self.pending_report = None;
        self.next_report_time = context.now.monotonic;
    }

    pub fn process(
        &mut self,
        context: &mut Context,
        regions: &mut dyn LocalRegions,
        shards: &ShardHost,
    ) {
        if !self.has_started_regions && self.cache.view.is_running() {
            self.has_started_regions = true;
            regions.start_world();
        }
        self.executor.start_handover(context, regions);
        if self.executor.poll_completion(context) {
            self.schedule_report(context);
        }
        if self.pending_report.is_none() && context.now.monotonic >= self.next_report_time {
            self.send_report(context, regions, shards);
        }
    }

    fn send_report(
        &mut self,
        context: &mut Context,
        regions: &dyn LocalRegions,
        shards: &ShardHost,
    ) {
        let report = self.build_report(context, regions, shards);
        self.update_region_registries(context, &report);
        let config = &context.config;
        let descriptor = Box::new(NodeDescriptor {
            peer_address: config.peer_address.clone(),
            http_url: config.http_url.clone(),
            machine: config.machine.clone(),
            rack: config.rack.clone(),
        });
        let request = PeerRequest::SubmitReport(descriptor, report.into());
        self.report_time = context.now.monotonic;
        self.pending_report =
            Some(context.send_control_request(DIRECTORY_LEADER, request, REQUEST_TIMEOUT));
        // The jitter spreads out nodes that a pushed view has synchronized.
        self.next_report_time =
            context.now.monotonic + REPORT_INTERVAL.mul_f64(1.0 - context.random.f64() / 4.0);
    }

    fn update_region_registries(&self, context: &mut Context, report: &NodeReport) {
        let Some(world) = &self.cache.view.world else {
            return;
        };
        let mode_revision = self.cache.view.get_checkpoint_mode_revision();
        for GroupReport { group, status, .. } in &report.led_groups {
            if let Some(status) = status
                && (usize::from(status.quantity_count) < world.quantities.len()
                    || status.checkpoint_mode_revision < Some(mode_revision))
            {
                let request = AnyRequest::Region(
                    RegionId(group.0),
                    RegionPeerRequest::UpdateRegistry(
                        self.cache.view.list_registry(),
                        mode_revision,
                    )
                    .into(),
                );
                context.send_request(Destination::Leader(*group), request, REPORT_INTERVAL);
            }
        }
    }

    /// Handles the response to a report, and ignores those to notifications.
    pub fn handle_response(&mut self, context: &mut Context, id: RequestId, result: ControlResult) {
        let is_report = self
            .pending_report
            .take_if(|pending_id| *pending_id == id)
            .is_some();
        match result {
            Ok(ControlResponse::Peer(PeerResponse::Directives(update, directives))) => {
                self.has_reached_directory = true;
                self.access
                    .handle_directory_response(context.now.monotonic, self.report_time);
                let clock_range_ms = directives.iter().find_map(|directive| match directive {
                    Directive::RecordClockRange(range_ms) => Some(range_ms),
                    _ => None,
                });
                (context.peer_clocks).record_directory_range(context.now, clock_range_ms);
                self.apply_update(context, &update);
                self.executor.replace_directives(context, directives);
            }

            Err(RequestError::Control(error)) if is_report => {
                tracing::warn!(%error, "the directory refuses this node");
            }
            Err(_) if is_report => {
                self.access.handle_report_timeout(context, &self.cache.view);
                self.required_groups.trusts_stored_view = self.has_stored_view;
                // The directory may have moved, so any peer's view can be newer than this one.
                let groups = self.cache.assigned_groups.iter().take(4);
                let local_route = context
                    .replication
                    .iter_groups()
                    .min()
                    .and_then(|group| context.replication.get_route(group));
                let mut peers = get_seed_nodes(context);
                peers.extend(
                    groups
                        .filter_map(|&group| self.cache.view.find_group_nodes(group))
                        .flatten(),
                );
                peers.extend(local_route.into_iter().flat_map(|route| route.voters));
                peers.retain(|&peer| peer != context.config.node_id);
                if let Some(peer) = context.random.choice(peers) {
                    self.fetch_view(context, peer);
                }
            }
            _ => {}
        }
    }

    pub fn handle_pushed_view(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        update: &ViewUpdate,
    ) {
        if update.base_version > self.cache.view.version {
            self.fetch_view(context, sender);
        }
        self.apply_update(context, update);
        self.schedule_report(context);
    }

    pub fn apply_update(&mut self, context: &mut Context, update: &ViewUpdate) {
        let changes_world = update.pages.iter().any(|page| page.key == PageKey::World);
        if self.cache.apply_update(context, update) && changes_world {
            self.schedule_report(context);
        }
    }

    fn fetch_view(&self, context: &mut Context, peer: NodeId) {
        context.send_notification(peer, PeerRequest::FetchView(self.cache.view.version));
    }

    /// Sends `peer` the changes after `base_version`, if this node has any.
    pub fn share_view(&mut self, context: &mut Context, peer: NodeId, base_version: LogId) {
        if base_version == LogId::default() {
            let now = context.now.monotonic;
            if now >= self.shared_view_reset_time {
                (self.shared_view_count, self.shared_view_reset_time) = (0, now + REPORT_INTERVAL);
            }
            if self.shared_view_count == MAX_SHARED_VIEW_COUNT {
                return;
            }
            self.shared_view_count += 1;
        }
        let update = self.cache.view.encode_update(base_version);
        if !update.pages.is_empty() {
            context.send_notification(peer, PeerRequest::PushView(update));
        }
    }

    pub fn build_report(
        &mut self,
        context: &Context,
        regions: &dyn LocalRegions,
        shards: &ShardHost,
    ) -> NodeReport {
        let mut report = NodeReport {
            view_version: self.cache.view.version,
            boot_id: self.boot_id,
            is_stopping: self.is_stopping,
            accepts_leadership: !self.is_stopping && !context.replication.is_disk_stalled(),
            has_hung_disk: context.replication.is_disk_hung(),
            needs_departures: !self.required_groups.has_all_departures,
            is_ready: self.check_readiness(context).is_empty(),
            clock_offset_ms: context.peer_clocks.compute_offset_ms(context.now),
            version: context.get_node_version(),
            start_error: self.config_status.start_error.clone(),
            certificate_expiry: self
                .config_status
                .compute_certificate_expiry(context.now.unix),
            delays: match context.config.tuning.avoid_slow_nodes {
                true => regions.get_delays(context.now.monotonic),
                false => Default::default(),
            },
            ..NodeReport::default()
        };
        let mut groups = self.cache.assigned_groups.clone();
        groups.extend(context.replication.iter_groups());
        groups.sort_unstable();
        groups.dedup();
        let queued_nodes = self.executor.collect_queued_nodes();
        for group in groups {
            let replica = summarize_replica(context, group);
            report.replica_count += u32::from(replica.is_some() && is_region_group(group));
            let region = RegionId(group.0);
            let demotion = replica.as_ref().and_then(|replica| replica.demotion);
            report
                .demotions
                .extend(demotion.map(|demotion| (group, demotion)));
            if let Some(replica) = &replica
                && !(replica.can_vote && context.replication.get_leader(group).is_some())
            {
                report.leaderless_replicas.push((group, replica.clone()));
            }
            let Some(replica) = replica.filter(|replica| replica.can_vote) else {
                report.lagging_groups.push(group);
                continue;
            };
            if !replica.is_healthy_voter {
                report.unhealthy_groups.push(group);
            }
            report.unreachable_nodes.extend(replica.unreachable_voters);
            if replica.is_leader {
                report.max_epoch = report.max_epoch.max(regions.get_epoch(region));
                if replica.quorums.has_two_outgoing_voters() {
                    report.promoting_groups.push(group);
                }
                report.led_groups.push(GroupReport {
                    group,
                    term: replica.term,
                    voter_nodes: replica.voter_nodes,
                    is_reconfiguring: replica.is_reconfiguring,
                    incoming_nodes: (replica.incoming_nodes.into_iter())
                        .chain(queued_nodes.get(&group).into_iter().flatten().copied())
                        .collect(),
                    reaches_all_voters: replica.reaches_all_voters,
                    unhealthy_nodes: replica.unhealthy_nodes,
                    shard_status: (ShardId::from_group(group)
                        .and_then(|shard| shards.get_status(shard)))
                    .map(Box::new),
                    status: regions.get_status(region).map(|mut status| {
                        let removed_regions = &self.cache.view.removals.regions;
                        status.inherited_regions.remove_all(removed_regions);
                        status
                    }),
                    achieved_tick_hz: None,
                });
            }
        }
        report.silent_partners =
            (self.partner_silence).list_silent_nodes(context, &report.led_groups);
        if self.has_started_regions {
            self.tick_meter
                .measure_rates(context, &mut report.led_groups);
        }
        report
    }

    /// Returns the reasons why this node is not ready, as far as it knows.
    pub fn check_readiness(&mut self, context: &Context) -> Vec<String> {
        if self.is_stopping {
            return vec!["the node is shutting down".to_owned()];
        }
        if let Err(error) = self.cache.view.require_running() {
            return vec![error.to_string()];
        }
        let mut blockers =
            (self.required_groups).check_replicas(context, &self.cache.assigned_groups);
        // No replica shows this once the directory has replaced them all.
        if context.replication.is_disk_hung() {
            blockers.insert(0, "a sync of the node's disk hangs".to_owned());
        }
        blockers
    }

    pub fn probe_replica(&self, context: &Context, group: GroupId) -> ReplicaProbe {
        let replica = summarize_replica(context, group);
        let route = context.replication.get_route(group);
        ReplicaProbe {
            boot_id: self.boot_id,
            view_version: self.cache.view.version,
            has_world: self.has_world(context),
            has_left_group: replica.is_none() && route.is_some_and(|route| route.voters.len() > 1),
            membership_term: context.replication.get_membership_term(group),
            replica,
        }
    }

    pub fn has_world(&self, context: &Context) -> bool {
        self.cache.view.world.is_some()
            || (context.replication.iter_groups()).any(|group| proves_existence(context, group))
    }
}
