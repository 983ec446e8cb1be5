//! The groups' part of a node's reports.
//!
//! Invariant: a report has the groups that have changed or ticked since the previous one, and at most
//! `CoreConfig::max_slice_group_count` of them. An idle group costs nothing.

mod group_table;
mod stream;
mod tick_meter;

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupId, GroupSet, NodeId};

use self::group_table::GroupTable;
pub(super) use self::stream::ReportProgress;
use self::stream::ReportStream;
use self::tick_meter::TickMeter;
use super::view_cache::ViewCache;
use crate::context::Context;
use crate::local_regions::LocalRegions;
use crate::message::peer::{Demotion, GroupEntry, NodeReport, ReportPosition};
use crate::message::{
    AnyRequest, ClusterView, Destination, RegionPeerRequest, RegionStatus, ReplicaNodes, ShardId,
};
use crate::registry::ShardHost;

/// The time between two slices of work on the table, while many groups change at once.
const REFRESH_INTERVAL: Duration = Duration::from_millis(2);
const REGISTRY_UPDATE_TIMEOUT: Duration = Duration::from_secs(1);

/// The parts of a node that a report describes.
#[derive(Clone, Copy)]
pub(super) struct ReportSources<'a> {
    pub cache: &'a ViewCache,
    pub regions: &'a dyn LocalRegions,
    pub shards: &'a ShardHost,
}

#[derive(Default)]
pub(super) struct GroupReporter {
    pub table: GroupTable,
    pub stream: ReportStream,
    tick_meter: TickMeter,
    /// The most groups in a report.
    page_length: usize,
    next_refresh_time: Duration,
    /// The nodes of the changes that waited in the executor at the latest report.
    queued_nodes: FxHashMap<GroupId, ReplicaNodes>,
    /// The number of quantities and the revision of their modes at the latest report.
    registry_version: (usize, u64),
    /// The highest audit epoch of the reported regions.
    max_epoch: u64,
}

impl GroupReporter {
    pub fn new(context: &Context) -> Self {
        Self {
            page_length: context.config.max_slice_group_count.max(2),
            ..Self::default()
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        (self.table.stale_groups.exceeds(self.page_length / 2)).then_some(self.next_refresh_time)
    }

    /// Keeps the table nearly current, so that no report or readiness check finds much to do.
    pub fn refresh_table_if_due(&mut self, context: &mut Context, cache: &ViewCache) {
        self.table.collect_stale_groups(context);
        let (now, page_length) = (context.now.monotonic, self.page_length);
        if self.get_next_timeout().is_some_and(|time| time <= now) {
            self.next_refresh_time = now + REFRESH_INTERVAL;
            (self.table).refresh_entries(context, &cache.assigned_groups, page_length / 2);
        }
    }

    pub fn refresh_table(&mut self, context: &mut Context, cache: &ViewCache) {
        (self.table).refresh_entries(context, &cache.assigned_groups, self.page_length);
        if cfg!(debug_assertions) {
            self.table.verify_entries(context);
        }
    }

    /// Queues the groups whose part of a report may differ from the previous one, besides the table's.
    pub fn queue_changes(
        &mut self,
        context: &Context,
        view: &ClusterView,
        changed_regions: &GroupSet,
        queued_nodes: FxHashMap<GroupId, ReplicaNodes>,
    ) {
        let (led_groups, queue) = (
            &self.table.indexes.led_groups,
            &mut self.stream.queued_groups,
        );
        let mut groups = changed_regions.clone();
        groups.extend(view.iter_shards().map(|(shard, _)| shard.get_group()));
        groups.extend(std::iter::from_fn(|| {
            self.tick_meter.poll_due_group(context.now.monotonic)
        }));
        let previous_nodes = std::mem::replace(&mut self.queued_nodes, queued_nodes);
        groups.extend(
            (previous_nodes
                .keys()
                .chain(self.queued_nodes.keys())
                .copied())
            .filter(|group| previous_nodes.get(group) != self.queued_nodes.get(group)),
        );
        // This also changes when the world starts, which begins the measurement of tick rates.
        let version = (
            view.get_quantities().len() * usize::from(view.is_running()),
            view.get_checkpoint_mode_revision(),
        );
        if std::mem::replace(&mut self.registry_version, version) != version {
            groups |= led_groups;
        }
        *queue |= &(&groups & led_groups);
        *queue |= &self.table.stale_groups;
        *queue |= &std::mem::take(&mut self.table.changed_groups);
    }

    /// Completes the next `report` to the directory, and asks its outdated regions to update their registry.
    pub fn add_changed_groups(
        &mut self,
        context: &mut Context,
        sources: ReportSources,
        report: &mut NodeReport,
    ) {
        let (listed_groups, view) = (&self.table.indexes.listed_groups, &sources.cache.view);
        let (position, groups) = (self.stream).begin_report(listed_groups, self.page_length);
        report.position = position;
        for group in groups {
            self.table.refresh_entry(context, group);
            self.table.changed_groups.remove(group);
            let entry = self.build_entry(context, sources, group);
            if let Some(status) = (entry.leadership.as_ref()).and_then(|led| led.status.as_ref())
                // The view filters the inherited regions, and may change without the region.
                && (request_registry_update(context, view, group, status)
                    || status.inherited_regions != Default::default())
            {
                self.stream.queued_groups.insert(group);
            }
            report.groups.push((group, entry));
        }
        self.add_totals(context, report);
    }

    /// Completes `report` with every group, for a node that asks without the directory.
    pub fn add_all_groups(
        &mut self,
        context: &mut Context,
        sources: ReportSources,
        report: &mut NodeReport,
    ) {
        (self.table).refresh_entries(context, &sources.cache.assigned_groups, usize::MAX);
        report.position = ReportPosition::WHOLE;
        for group in self.table.indexes.listed_groups.clone().iter() {
            let entry = self.build_entry(context, sources, group);
            report.groups.push((group, entry));
        }
        self.add_totals(context, report);
    }

    fn build_entry(
        &mut self,
        context: &Context,
        sources: ReportSources,
        group: GroupId,
    ) -> GroupEntry {
        let (mut entry, region) = (self.table.get_entry(group), RegionId(group.0));
        let Some(report) = &mut entry.leadership else {
            self.tick_meter.remove_group(group);
            return entry;
        };
        let view = &sources.cache.view;
        (report.incoming_nodes).extend(self.queued_nodes.get(&group).into_iter().flatten());
        report.shard_status = (ShardId::from_group(group))
            .and_then(|shard| sources.shards.get_status(shard))
            .map(Box::new);
        report.status = sources.regions.get_status(region);
        if let Some(status) = &mut report.status {
            status.inherited_regions.remove_all(&view.removals.regions);
            self.max_epoch = self.max_epoch.max(sources.regions.get_epoch(region));
            if view.is_running() {
                report.achieved_tick_hz =
                    (self.tick_meter).measure_rate(context, group, report.term, status);
            }
        }
        entry
    }

    fn add_totals(&self, context: &Context, report: &mut NodeReport) {
        let indexes = &self.table.indexes;
        report.max_epoch = self.max_epoch;
        report.replica_count = indexes.held_regions.len() as u32;
        report.unreachable_nodes = indexes.unreachable_nodes.collect_nodes();
        let demotions = indexes
            .demoted_nodes
            .collect_nodes()
            .into_iter()
            .map(|node| {
                let silence = (context.replication).get_peer_silence(context.now.monotonic, node);
                Demotion { node, silence }
            });
        report.demotions = demotions.collect();
    }

    /// Returns the present and the requested members of the led groups.
    pub fn collect_partners(&self) -> BTreeSet<NodeId> {
        let mut nodes = self.table.indexes.partners.collect_nodes();
        nodes.extend(self.queued_nodes.values().flatten());
        nodes
    }
}

/// Returns whether the region lacks a quantity or a checkpoint mode of `view`, and then requests it.
fn request_registry_update(
    context: &mut Context,
    view: &ClusterView,
    group: GroupId,
    status: &RegionStatus,
) -> bool {
    let mode_revision = view.get_checkpoint_mode_revision();
    let is_outdated = view.world.is_some()
        && (usize::from(status.quantity_count) < view.get_quantities().len()
            || status.checkpoint_mode_revision < Some(mode_revision));
    if is_outdated {
        let request = RegionPeerRequest::UpdateRegistry(view.list_registry(), mode_revision);
        let request = AnyRequest::Region(RegionId(group.0), request.into());
        context.send_request(Destination::Leader(group), request, REGISTRY_UPDATE_TIMEOUT);
    }
    is_outdated
}
