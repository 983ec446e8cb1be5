//! Every node's side of the directory protocol: it reports, caches the view and follows directives.
//!
//! Invariant: nothing on the data path waits for this module. Without the directory, reports time
//! out and the cached view stays in use.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_replication::{GroupId, LogId, NodeId};

use super::access::AccessMonitor;
use super::executor::DirectiveExecutor;
use super::partner_silence::PartnerSilence;
use super::protocol::{ControlResult, DIRECTORY_LEADER};
use super::readiness::RequiredGroups;
use super::replica::{proves_existence, summarize_replica};
use super::reporting::{GroupReporter, ReportProgress, ReportSources};
use super::view_cache::{ViewCache, get_seed_nodes};
use crate::context::Context;
use crate::delay_meter::NodeDelays;
use crate::local_regions::LocalRegions;
use crate::message::peer::{
    Confirmations, Directive, NodeReport, PeerRequest, PeerResponse, ReplicaProbe,
};
use crate::message::view_pages::{PageKey, ViewUpdate};
use crate::message::{
    ClusterView, ConfigStatus, ControlResponse, NodeDescriptor, RequestError, RequestId,
};
use crate::registry::ShardHost;

const MAX_REPORTED_DAMAGED_REGION_COUNT: usize = 256;
/// The time between two reports when nothing changes.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The time from a change to its report, during which further changes accumulate.
const CHANGE_REPORT_DELAY: Duration = Duration::from_millis(50);
/// The time between the reports of one pass, in which the directory does its other work.
const PAGE_INTERVAL: Duration = Duration::from_millis(2);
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
    pub busy_time: Duration,
    pub partner_silence: PartnerSilence,
    cache: ViewCache,
    /// Whether the process found a view on its disk.
    has_stored_view: bool,
    executor: DirectiveExecutor,
    reporter: GroupReporter,
    next_report_time: Duration,
    pending_report: Option<RequestId>,
    /// When the latest report was sent.
    report_time: Duration,
    /// The whole views that peers have fetched, and when that count is reset.
    shared_view_count: u32,
    shared_view_reset_time: Duration,
    pub required_groups: RequiredGroups,
    is_stopping: bool,
    is_reserved: bool,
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
            busy_time: Duration::ZERO,
            partner_silence: PartnerSilence::default(),
            has_stored_view: cache.view.world.is_some(),
            cache,
            executor: DirectiveExecutor::default(),
            reporter: GroupReporter::new(context),
            next_report_time: context.now.monotonic,
            pending_report: None,
            report_time: Duration::ZERO,
            shared_view_count: 0,
            shared_view_reset_time: Duration::ZERO,
            required_groups: RequiredGroups::default(),
            is_stopping: false,
            is_reserved: false,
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
            .chain(self.reporter.get_next_timeout())
            .min()
    }

    pub fn schedule_report(&mut self, context: &Context) {
        self.next_report_time = self
            .next_report_time
            .min(context.now.monotonic + CHANGE_REPORT_DELAY);
    }

    /// Records whether a check has approved the restart of this process.
    pub fn set_reserved(&mut self, context: &Context, is_reserved: bool) {
        if std::mem::replace(&mut self.is_reserved, is_reserved) != is_reserved {
            self.schedule_report(context);
        }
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
        self.reporter.refresh_table_if_due(context, &self.cache);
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
        regions: &mut dyn LocalRegions,
        shards: &ShardHost,
    ) {
        let mut report = self.begin_report(context, regions);
        let sources = ReportSources {
            cache: &self.cache,
            regions,
            shards,
        };
        (self.reporter).add_changed_groups(context, sources, &mut report);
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

    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.pending_report == Some(id)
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
                let is_accepted = !directives.contains(&Directive::RestartReports);
                match is_report.then(|| self.reporter.stream.finish_report(is_accepted)) {
                    Some(ReportProgress::Done) => {
                        self.executor.replace_directives(context, directives)
                    }
                    Some(ReportProgress::HasNextPage) => {
                        let delay = PAGE_INTERVAL * u32::from(is_accepted);
                        self.next_report_time = context.now.monotonic + delay;
                    }
                    Some(ReportProgress::Refused) | None => {}
                }
            }
            Err(RequestError::Control(error)) if is_report => {
                tracing::warn!(%error, "the directory refuses this node");
            }
            Err(_) if is_report => {
                self.access.handle_report_timeout(context, &self.cache.view);
                self.required_groups.trusts_stored_view = self.has_stored_view;
                // The directory may have moved, so any peer's view can be newer than this one.
                let groups = self.cache.assigned_groups.iter().take(4);
                let mut peers = get_seed_nodes(context);
                peers.extend(
                    groups
                        .filter_map(|group| self.cache.view.find_group_nodes(group))
                        .flatten(),
                );
                peers.extend(context.replication.iter_partners().take(3));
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
        let changes_world = update.has_page(PageKey::World);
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

    pub fn build_whole_report(
        &mut self,
        context: &mut Context,
        regions: &mut dyn LocalRegions,
        shards: &ShardHost,
    ) -> NodeReport {
        let mut report = self.begin_report(context, regions);
        let sources = ReportSources {
            cache: &self.cache,
            regions,
            shards,
        };
        self.reporter.add_all_groups(context, sources, &mut report);
        report
    }

    pub fn build_confirmations(&mut self, context: &mut Context, node: NodeId) -> Confirmations {
        self.reporter.refresh_table(context, &self.cache);
        self.reporter.table.build_confirmations(node)
    }

    /// Returns a report without its groups, and queues those that have changed.
    fn begin_report(
        &mut self,
        context: &mut Context,
        regions: &mut dyn LocalRegions,
    ) -> NodeReport {
        self.reporter.refresh_table(context, &self.cache);
        let (view, queued_nodes) = (&self.cache.view, self.executor.collect_queued_nodes());
        (self.reporter).queue_changes(context, view, &regions.take_changed_regions(), queued_nodes);
        let partners = self.reporter.collect_partners();
        NodeReport {
            silent_partners: self.partner_silence.list_silent_nodes(context, partners),
            view_version: self.cache.view.version,
            boot_id: self.boot_id,
            is_stopping: self.is_stopping,
            is_reserved: self.is_reserved,
            accepts_leadership: !self.is_stopping && !context.replication.is_disk_stalled(),
            role: context.config.role,
            has_hung_disk: context.replication.is_disk_hung(),
            needs_departures: !self.required_groups.has_all_departures,
            is_ready: self.list_blockers(context).is_empty(),
            clock_offset_ms: context.peer_clocks.compute_offset_ms(context.now),
            version: context.get_node_version(),
            start_error: self.config_status.start_error.clone(),
            damaged_regions: (context.replication.iter_damaged_groups())
                .filter(|&(group, _)| crate::message::is_region_group(group))
                .map(|(group, _)| zinc_flux_ledger::RegionId(group.0))
                .take(MAX_REPORTED_DAMAGED_REGION_COUNT)
                .collect(),
            certificate_expiry: self
                .config_status
                .compute_certificate_expiry(context.now.unix),
            busy_time: self.busy_time,
            delays: match context.config.tuning.avoid_slow_nodes {
                true => NodeDelays {
                    is_short_of_cpu: (context.outbound_requests.credits.lock_table().work_limit)
                        .find_shortage(context.now.monotonic),
                    ..regions.get_delays(context.now.monotonic)
                },
                false => Default::default(),
            },
            ..NodeReport::default()
        }
    }

    /// Returns the reasons why this node is not ready, as far as it knows.
    pub fn check_readiness(&mut self, context: &mut Context) -> Vec<String> {
        self.reporter.refresh_table(context, &self.cache);
        self.list_blockers(context)
    }

    fn list_blockers(&mut self, context: &Context) -> Vec<String> {
        if self.is_stopping {
            return vec!["the node is shutting down".to_owned()];
        }
        if let Err(error) = self.cache.view.require_running() {
            return vec![error.to_string()];
        }
        let healthy_groups = &self.reporter.table.indexes.healthy_groups;
        let mut blockers =
            (self.required_groups).check_replicas(&self.cache.assigned_groups, healthy_groups);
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
            may_create_world: context.config.may_create_world,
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
