//! Collects and checks cuts on the directory's leader.
//!
//! Invariant: a caller's cut has an epoch that was allocated after its request arrived, so the cut
//! includes everything that was acknowledged before. Concurrent callers share the next cut. A cut that
//! retains state has all of an addition or none of it, because a restore could not complete a part.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::audit::{AuditVerdict, CutAuditor, CutReport};
use zinc_flux_ledger::limits::MAX_CUT_SNAPSHOT_COUNT;
use zinc_flux_ledger::world::RegionSet;
use zinc_flux_ledger::{CutMarker, RegionId};
use zinc_flux_replication::{GroupId, encode_value};

use super::state::DirectoryState;
use crate::config::Now;
use crate::context::Context;
use crate::control::observations::Observations;
use crate::message::{
    AnyRequest, AuditRecord, ClusterView, ControlError, ControlResponse, Destination,
    RegionPeerRequest, RegionResponse, RequestError, RequestId, RequestResult, Response,
    is_region_group,
};
use crate::request::ReplyTo;

/// A region that does not report within this time makes the audit incomplete.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// Requests are sent in batches, so that markers and reports do not arrive as one burst that
/// delays ticks.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
const MAX_BATCH_COUNT: usize = 32;
const MIN_BATCH_LENGTH: usize = 32;
const MAX_BATCH_LENGTH: usize = 512;
/// Commands queue behind the requests that a node has not answered, so each member gets about this
/// many at a time. One that is older than `WINDOW_TIMEOUT` no longer counts.
const WINDOW_LENGTH_PER_MEMBER: usize = 64;
const WINDOW_TIMEOUT: Duration = Duration::from_millis(100);
/// The shortest time from an audit to one that a fault causes.
const MIN_FAULT_AUDIT_INTERVAL: Duration = Duration::from_secs(5);
/// The number of violations and of missing regions that a stored record lists.
const STORED_DETAIL_COUNT: usize = 16;

/// The epoch of the audit that precedes the world's start. Allocated epochs begin at 1.
const INITIAL_EPOCH: u64 = 0;
/// How long a caller waits for the additions in progress. It is below the request's timeout.
const ADDITION_TIMEOUT: Duration = Duration::from_secs(10);

/// The number of cuts whose regions callers can ask for.
const RECENT_CUT_COUNT: usize = 64;
/// A removed region remains for this long after an export or a backup that includes it.
const DOWNLOAD_DURATION: Duration = Duration::from_secs(60);

/// The callers that share one cut.
#[derive(Default)]
struct Callers {
    reply_addresses: Vec<ReplyTo>,
    /// The other callers, which need the regions' state, each with its deadline for additions.
    retaining_callers: Vec<(ReplyTo, Duration)>,
}

impl Callers {
    fn retains_state(&self) -> bool {
        !self.retaining_callers.is_empty()
    }

    fn into_addresses(self) -> impl Iterator<Item = ReplyTo> {
        let retaining_addresses = self.retaining_callers.into_iter().map(|caller| caller.0);
        self.reply_addresses.into_iter().chain(retaining_addresses)
    }
}

struct Collection {
    epoch: u64,
    start_time: Duration,
    /// The start by the wall clock, which one wrong clock does not change.
    unix_time_ms: u64,
    next_batch_time: Option<Duration>,
    requested_count: usize,
    pending_requests: FxHashMap<RequestId, RegionId>,
    /// The requests that count towards `window_length`, each with the time at which it was sent.
    window: Vec<(RequestId, Duration)>,
    window_length: usize,
    regions: Vec<RegionId>,
    topology_version: u64,
    /// The regions that were removed long before the cut, and to which no report has a delivery.
    unaddressed_regions: RegionSet,
    auditor: CutAuditor,
}

/// What a finished cut consists of.
struct RecentCut {
    epoch: u64,
    topology_version: u64,
    regions: RegionSet,
}

pub(super) struct AuditCoordinator {
    /// The removed regions whose heirs the latest cut has shown to be unnecessary.
    pub obsolete_heirs: Option<RegionSet>,
    /// Latest first.
    recent_cuts: VecDeque<RecentCut>,
    /// The regions of the cuts that may be downloading, each with the end of that time.
    downloads: VecDeque<(RegionSet, Duration)>,
    /// The callers that need the regions' state, until no addition is partly executed.
    postponed_callers: Vec<(ReplyTo, Duration)>,
    queued_callers: Option<Callers>,
    /// The callers of the cut whose epoch is being allocated or whose reports are being collected.
    active_callers: Option<Callers>,
    collection: Option<Collection>,
    /// The result for `active_callers`, while its record is being committed.
    pending_record: Option<AuditRecord>,
    next_scheduled_time: Option<Duration>,
    /// When the latest audit began.
    last_start_time: Option<Duration>,
    /// Whether no audit has completed since this leader began, or since the latest fault.
    is_outdated: bool,
    live_node_count: usize,
    /// The epoch below which the latest complete cut had no delivery.
    settled_epoch: u64,
    /// Each region's latest report to this leader, for the check that counters never decrease.
    /// They are stored encoded, which takes about a sixth of the memory.
    previous_reports: FxHashMap<RegionId, Box<[u8]>>,
}

impl AuditCoordinator {
    pub fn new(context: &Context, schedules_audits: bool) -> Self {
        Self {
            obsolete_heirs: None,
            recent_cuts: VecDeque::new(),
            downloads: VecDeque::new(),
            postponed_callers: Vec::new(),
            queued_callers: None,
            active_callers: None,
            collection: None,
            pending_record: None,
            next_scheduled_time: get_scheduled_time(context).filter(|_| schedules_audits),
            last_start_time: None,
            is_outdated: true,
            live_node_count: 0,
            settled_epoch: 0,
            previous_reports: FxHashMap::default(),
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        match (&self.active_callers, &self.queued_callers) {
            (Some(_), _) => self.collection.as_ref()?.next_batch_time,
            (None, Some(_)) => Some(Duration::ZERO),
            (None, None) => self.next_scheduled_time,
        }
    }

    /// Advances the scheduled audit after the world's start, a node's failure or return, or an
    /// incomplete audit, as soon as every region has a leader.
    pub fn watch_for_faults(&mut self, view: &ClusterView, observations: &Observations) {
        let live_node_count = observations.count_live_members(view);
        self.is_outdated |= live_node_count != self.live_node_count;
        self.live_node_count = live_node_count;
        let has_leader =
            |(group, _)| !is_region_group(group) || observations.get_leader(group).is_some();
        if self.is_outdated
            && view.is_running()
            && let Some(scheduled_time) = &mut self.next_scheduled_time
            && view.iter_groups().all(has_leader)
        {
            let earliest_time = (self.last_start_time)
                .map_or(observations.now, |time| time + MIN_FAULT_AUDIT_INTERVAL);
            *scheduled_time = earliest_time.min(*scheduled_time);
        }
    }

    pub fn enqueue_caller(&mut self, reply_to: ReplyTo) {
        let callers = self.queued_callers.get_or_insert_default();
        callers.reply_addresses.push(reply_to);
    }

    pub fn enqueue_retaining_caller(&mut self, now: Duration, reply_to: ReplyTo) {
        self.postponed_callers
            .push((reply_to, now + ADDITION_TIMEOUT));
    }

    /// Returns whether a cut waits for additions, so that no further one may leave its staging.
    pub fn awaits_additions(&self) -> bool {
        !self.postponed_callers.is_empty()
    }

    /// Queues the postponed callers once a cut would hold the whole world, or else refuses the late ones.
    pub fn release_postponed_callers(&mut self, context: &mut Context, state: &DirectoryState) {
        if !self.awaits_additions() {
            return;
        }
        let message = if let Some(version) = state.changes.find_partial_addition() {
            format!("topology change {version} has added only a part of its contents")
        } else {
            let callers = self.queued_callers.get_or_insert_default();
            return callers
                .retaining_callers
                .append(&mut self.postponed_callers);
        };
        let now = context.now.monotonic;
        for (reply_to, _) in self
            .postponed_callers
            .extract_if(.., |caller| caller.1 <= now)
        {
            let message = format!("{message}; `zinc-flux status` shows what it waits for");
            context.send_control_response(reply_to, Err(ControlError::Unavailable(message).into()));
        }
    }

    /// Audits the regions of a world that is about to start, which records its starting totals.
    pub fn begin_initial_audit(
        &mut self,
        context: &mut Context,
        state: &DirectoryState,
        observations: &Observations,
    ) {
        if self.active_callers.is_none() {
            self.active_callers = Some(Callers::default());
            self.request_reports(context, state, observations, INITIAL_EPOCH);
        }
    }

    pub fn into_callers(self) -> impl Iterator<Item = ReplyTo> {
        self.queued_callers
            .into_iter()
            .chain(self.active_callers)
            .flat_map(Callers::into_addresses)
            .chain(self.postponed_callers.into_iter().map(|caller| caller.0))
    }

    /// Returns true if an audit starts. The caller then allocates its epoch.
    pub fn poll_start(&mut self, context: &Context, view: &ClusterView) -> bool {
        if self.active_callers.is_some()
            || self
                .get_next_timeout()
                .is_none_or(|time| context.now.monotonic < time)
        {
            return false;
        }
        self.next_scheduled_time = get_scheduled_time(context);
        self.active_callers = self
            .queued_callers
            .take()
            .or_else(|| view.is_running().then(Callers::default));
        self.active_callers.is_some()
    }

    /// Makes the callers retry, because the epoch or the record could not be proposed.
    pub fn cancel_audit(&mut self, context: &mut Context) {
        for reply_to in self
            .active_callers
            .take()
            .unwrap_or_default()
            .into_addresses()
        {
            context.respond(reply_to, Err(RequestError::NotLeader));
        }
    }

    /// Begins the cut of the epoch that `state` has just allocated.
    pub fn begin_collection(
        &mut self,
        context: &mut Context,
        state: &DirectoryState,
        observations: &Observations,
    ) {
        if let Some(callers) = &mut self.active_callers
            && state.changes.find_partial_addition().is_some()
        {
            self.postponed_callers
                .append(&mut callers.retaining_callers);
        }
        (self.last_start_time, self.is_outdated) = (Some(context.now.monotonic), false);
        self.next_scheduled_time = get_scheduled_time(context);
        self.request_reports(context, state, observations, state.epoch);
    }

    fn request_reports(
        &mut self,
        context: &mut Context,
        state: &DirectoryState,
        observations: &Observations,
        epoch: u64,
    ) {
        let (view, topology_version) = (&state.view, state.changes.topology.version);
        let regions = Vec::from_iter(view.iter_regions().map(|(id, _)| id));
        let mut auditor = CutAuditor::for_regions(epoch, regions.iter().copied());
        auditor.set_baseline(
            state.find_initial_totals(),
            state.iter_complete_audits().next_back().cloned(),
        );
        (state.changes).restrict_inheritances(view, observations, &mut auditor);
        self.collection = Some(Collection {
            epoch,
            start_time: context.now.monotonic,
            unix_time_ms: context.peer_clocks.compute_corrected_time_ms(context.now),
            next_batch_time: Some(context.now.monotonic),
            requested_count: 0,
            pending_requests: FxHashMap::default(),
            window: Vec::new(),
            window_length: WINDOW_LENGTH_PER_MEMBER * view.members.len().max(4),
            auditor,
            regions,
            topology_version,
            unaddressed_regions: view.removals.list_old_regions().collect(),
        });
        self.send_due_requests(context);
    }

    pub fn send_due_requests(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        let (Some(collection), Some(callers)) = (&mut self.collection, &self.active_callers) else {
            return;
        };
        if collection.next_batch_time.is_none_or(|time| now < time) {
            return;
        }
        let region_count = collection.regions.len();
        collection.window.retain(|(id, time)| {
            now < *time + WINDOW_TIMEOUT && collection.pending_requests.contains_key(id)
        });
        let batch_length = (region_count.div_ceil(MAX_BATCH_COUNT))
            .clamp(MIN_BATCH_LENGTH, MAX_BATCH_LENGTH)
            .min(collection.window_length - collection.window.len());
        let end = region_count.min(collection.requested_count + batch_length);
        for &RegionId(id) in &collection.regions[collection.requested_count..end] {
            let marker = CutMarker {
                epoch: collection.epoch,
                retains_state: callers.retains_state(),
            };
            let request = match marker.epoch {
                INITIAL_EPOCH => RegionPeerRequest::ReadInitialCut,
                _ => RegionPeerRequest::TakeCut(marker, self.settled_epoch),
            };
            let request_id = context.send_request(
                Destination::Leader(GroupId(id)),
                AnyRequest::Region(RegionId(id), request.into()),
                REPORT_TIMEOUT,
            );
            collection.pending_requests.insert(request_id, RegionId(id));
            collection.window.push((request_id, now));
        }
        collection.requested_count = end;
        collection.next_batch_time = (end < region_count).then_some(now + BATCH_INTERVAL);
    }

    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.collection
            .as_ref()
            .is_some_and(|collection| collection.pending_requests.contains_key(&id))
    }

    /// Checks one region's report.
    pub fn handle_response(&mut self, id: RequestId, result: RequestResult) {
        let Some(collection) = &mut self.collection else {
            return;
        };
        let Some(region) = collection.pending_requests.remove(&id) else {
            return;
        };
        if let Ok(Response::Region(RegionResponse::Cut(report, border_ids))) = result
            && report.region == region
        {
            let encoded_report = Box::from(&encode_value(&report)[..]);
            let previous: Option<CutReport> =
                (self.previous_reports.insert(region, encoded_report))
                    .map(|bytes| postcard::from_bytes(&bytes).expect("an encoded report decodes"));
            for &receiver in &report.deliveries.pending_receivers {
                collection.unaddressed_regions.remove(receiver);
            }
            collection.auditor.set_border_ids(region, &border_ids);
            collection.auditor.add_report(*report, previous.as_ref());
        }
    }

    /// Returns whether every region has reported or timed out, so that `finish_cut` is due.
    pub fn has_all_reports(&self) -> bool {
        self.collection.as_ref().is_some_and(|collection| {
            collection.pending_requests.is_empty() && collection.next_batch_time.is_none()
        })
    }

    /// Checks the cut if it has all reports, and returns the record to store.
    pub fn finish_cut(&mut self, now: Now, view: &ClusterView) -> Option<AuditRecord> {
        let has_all_reports = self.has_all_reports();
        let collection = self.collection.take_if(|_| has_all_reports)?;
        self.settled_epoch =
            (collection.auditor.find_settled_epoch()).unwrap_or(self.settled_epoch);
        self.record_regions(now.monotonic, &collection);
        let mut record = collection.into_record(now, view);
        self.is_outdated |= !record.result.missing_regions.is_empty();
        self.pending_record = Some(record.clone());
        record.result.violations.truncate(STORED_DETAIL_COUNT);
        record.result.missing_regions.truncate(STORED_DETAIL_COUNT);
        Some(record)
    }

    fn record_regions(&mut self, now: Duration, collection: &Collection) {
        let regions: RegionSet = collection.auditor.list_regions().collect();
        self.obsolete_heirs = collection
            .auditor
            .find_settled_epoch()
            .map(|_| collection.unaddressed_regions.clone())
            .filter(|regions| *regions != RegionSet::default());
        self.previous_reports
            .retain(|&region, _| regions.contains(region));
        if self
            .active_callers
            .as_ref()
            .is_some_and(Callers::retains_state)
        {
            self.downloads.truncate(MAX_CUT_SNAPSHOT_COUNT - 1);
            self.downloads
                .push_front((regions.clone(), now + DOWNLOAD_DURATION));
        }
        let Collection {
            epoch,
            topology_version,
            ..
        } = *collection;
        self.recent_cuts.truncate(RECENT_CUT_COUNT - 1);
        self.recent_cuts.push_front(RecentCut {
            epoch,
            topology_version,
            regions,
        });
    }

    pub fn describe_cut(&self, epoch: u64) -> Result<ControlResponse, ControlError> {
        let cut = self.recent_cuts.iter().find(|cut| cut.epoch == epoch);
        let cut = cut.ok_or_else(|| {
            ControlError::Unavailable(format!(
                "the directory's leader has no recent cut with epoch {epoch}"
            ))
        })?;
        Ok(ControlResponse::CutRegions {
            topology_version: cut.topology_version,
            regions: cut.regions.clone(),
        })
    }

    /// Returns whether the cut that is being collected retains snapshots.
    pub fn is_retaining_state(&self) -> bool {
        self.collection.is_some()
            && self
                .active_callers
                .as_ref()
                .is_some_and(Callers::retains_state)
    }

    /// Returns whether a cut that is being collected or downloaded includes `region`.
    pub fn needs_region(&self, now: Duration, region: RegionId) -> bool {
        self.collection
            .as_ref()
            .is_some_and(|collection| collection.regions.binary_search(&region).is_ok())
            || self
                .downloads
                .iter()
                .any(|(regions, end_time)| now < *end_time && regions.contains(region))
    }

    /// Answers the callers once the record has committed, so that their next request finds it.
    pub fn answer_callers(&mut self, context: &mut Context) {
        let Some(record) = self.pending_record.take() else {
            return;
        };
        let callers = self.active_callers.take().unwrap_or_default();
        for reply_to in callers.into_addresses() {
            context.send_control_response(reply_to, Ok(ControlResponse::Audit(record.clone())));
        }
    }
}

impl Collection {
    fn into_record(self, now: Now, view: &ClusterView) -> AuditRecord {
        let Collection {
            epoch,
            start_time,
            unix_time_ms,
            auditor,
            ..
        } = self;
        let mut result = auditor.finish();
        match result.verdict {
            AuditVerdict::Balanced => tracing::debug!(epoch, "the audit is balanced"),
            AuditVerdict::Incomplete => tracing::warn!(
                epoch,
                missing_region_count = result.missing_regions.len(),
                "the audit is incomplete"
            ),
            AuditVerdict::Violation => {
                tracing::error!(epoch, result.violation_count, first_violation = %result.violations[0], "the audit failed")
            }
        }
        // No region may have added the newest quantity yet.
        let quantities = view.get_quantities();
        result.extend_quantities(quantities.len());
        let quantity_names = (0..result.quantities.len()).map(|index| {
            quantities
                .get(index)
                .map_or_else(|| format!("#{index}"), |quantity| quantity.name.clone())
        });
        AuditRecord {
            unix_time_ms,
            duration_ms: (now.monotonic - start_time).as_millis() as u64,
            quantity_names: quantity_names.collect(),
            result,
        }
    }
}

fn get_scheduled_time(context: &Context) -> Option<Duration> {
    context
        .config
        .audit_interval
        .map(|interval| context.now.monotonic.saturating_add(interval))
}
