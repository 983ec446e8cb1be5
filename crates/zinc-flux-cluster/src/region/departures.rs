//! Tells the account registry where accounts have gone, so that regions can drop their forwarding
//! records, and that a region has been recovered with a loss. The receiver of a carry reports it too, so
//! that searches stop depending on a sender that has become unreachable.
//!
//! Invariant: the committed state is the only queue. A record stays in it until a shard has committed
//! its pointer, so a lost request or a new leader only repeats a report.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::{AccountId, AccountPointer, CutMarker, RegionId, RegionState};
use zinc_flux_replication::LogId;

use crate::context::Context;
use crate::message::{
    AnyRequest, Destination, LOCATOR_TIMEOUT, LocatorRequest, MAX_BATCH_ACCOUNT_COUNT,
    RegionPeerRequest, RequestId, RequestResult, ShardId, ShardRequest, get_group_id,
};
use crate::request::Requester;

/// The delay after a round that left records or a recovery unreported.
const SHORT_ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// The short rounds after a lossy recovery, within which its group gains voters and begins to act.
const SHORT_ROUND_COUNT: u32 = 10;

enum Report {
    /// Each record with the region that holds it.
    Departures(Vec<(RegionId, AccountId, u64)>),
    /// A region and its recovery count.
    Recovery(RegionId, u64),
}

/// Reports for all regions that a node leads at once, with one request per shard and round. It sets
/// no timer, because the node's reports to the directory wake it every second.
#[derive(Default)]
pub(crate) struct DepartureReporter {
    next_round_time: Duration,
    short_round_count: u32,
    pending_reports: BTreeMap<RequestId, Report>,
    /// By region, the records that shards have committed in this round.
    reported_departures: BTreeMap<RegionId, Vec<(AccountId, u64)>>,
    /// By led region, the latest arrival that the shards have committed.
    reported_arrivals: BTreeMap<RegionId, (u64, AccountId)>,
    /// The same for this round, unless one of its requests has failed.
    pending_arrivals: BTreeMap<RegionId, (u64, AccountId)>,
    /// By region, the recovery count that the registry knows, until the region has logged it.
    reported_recoveries: BTreeMap<RegionId, u64>,
}

impl DepartureReporter {
    /// Starts the next rounds soon if `state`, whose leader has `term`, has an unreported recovery.
    pub fn observe_leadership(&mut self, state: &RegionState, term: u64) {
        if LogId::count_lossy_recoveries(term) > state.get_reported_recovery_count() {
            (self.next_round_time, self.short_round_count) = (Duration::ZERO, SHORT_ROUND_COUNT);
        }
    }

    /// Starts a round if one is due. `leaders` yields the state and the term of each led region.
    pub fn send_reports<'a>(
        &mut self,
        context: &mut Context,
        leaders: impl Iterator<Item = (&'a RegionState, u64)>,
    ) {
        let now = context.now.monotonic;
        if now < self.next_round_time || !self.pending_reports.is_empty() {
            return;
        }
        let Some(shard_count) = context.routes.get_view().count_created_shards() else {
            return;
        };
        let mut batches = BTreeMap::<ShardId, (Vec<(AccountId, AccountPointer)>, Vec<_>)>::new();
        let (mut capacity, mut recoveries) = (MAX_BATCH_ACCOUNT_COUNT, BTreeMap::new());
        let mut marker = CutMarker::default();
        let mut states = Vec::new();
        for (state, term) in leaders {
            states.push(state);
            marker = std::cmp::max_by_key(marker, state.get_marker(), |marker| marker.epoch);
            let (region, recovery_count) = (state.get_id(), LogId::count_lossy_recoveries(term));
            if recovery_count > state.get_reported_recovery_count() {
                recoveries.insert(region, recovery_count);
            }
            for (account, pointer) in state.list_delivered_accounts().take(capacity) {
                let batch = batches
                    .entry(ShardId::for_account(account, shard_count))
                    .or_default();
                batch.0.push((account, pointer));
                batch.1.push((region, account, pointer.version));
                capacity -= 1;
            }
        }
        let cursors = std::mem::take(&mut self.reported_arrivals);
        for state in states {
            let (region, version) = (state.get_id(), state.get_pointer_version());
            let cursor = cursors.get(&region).copied();
            self.reported_arrivals.extend(Some(region).zip(cursor));
            for arrival @ (_, account) in state.list_arrivals(cursor, capacity) {
                let shard = ShardId::for_account(account, shard_count);
                let (pointers, _) = batches.entry(shard).or_default();
                pointers.push((account, AccountPointer { region, version }));
                self.pending_arrivals.insert(region, arrival);
                capacity -= 1;
            }
        }
        let interval = Duration::from_millis(context.config.tuning.location_report_interval_ms);
        self.short_round_count = self.short_round_count.saturating_sub(1);
        self.next_round_time = now
            + if capacity == 0 || self.short_round_count > 0 || !recoveries.is_empty() {
                interval.min(SHORT_ROUND_INTERVAL)
            } else {
                interval.mul_f64(1.0 - context.random.f64() / 4.0)
            };
        for (shard, (pointers, departures)) in batches {
            let request = AnyRequest::Shard(shard, ShardRequest::Report(pointers, marker));
            let id = send_request(context, Destination::Leader(shard.get_group()), request);
            self.pending_reports
                .insert(id, Report::Departures(departures));
        }
        self.reported_recoveries
            .retain(|region, _| recoveries.contains_key(region));
        for (region, recovery_count) in recoveries {
            if self.reported_recoveries.get(&region) == Some(&recovery_count) {
                send_to_region(
                    context,
                    region,
                    RegionPeerRequest::ConfirmRecovery(recovery_count),
                );
                continue;
            }
            let request = LocatorRequest::Broadcast(ShardRequest::Reset(None));
            let id = send_request(context, Destination::Local, AnyRequest::Locator(request));
            (self.pending_reports).insert(id, Report::Recovery(region, recovery_count));
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        id: RequestId,
        result: &RequestResult,
    ) {
        match (self.pending_reports.remove(&id), result) {
            (Some(Report::Departures(departures)), Ok(_)) => {
                for (region, account, version) in departures {
                    (self.reported_departures.entry(region).or_default()).push((account, version));
                }
            }
            (Some(Report::Recovery(region, recovery_count)), Ok(_)) => {
                self.reported_recoveries.insert(region, recovery_count);
            }
            (Some(Report::Departures(_)), Err(_)) => self.pending_arrivals.clear(),
            _ => {}
        }
        if self.pending_reports.is_empty() {
            self.reported_arrivals.append(&mut self.pending_arrivals);
            for (region, departures) in std::mem::take(&mut self.reported_departures) {
                send_to_region(
                    context,
                    region,
                    RegionPeerRequest::DropDepartures(departures),
                );
            }
        }
    }
}

fn send_request(context: &mut Context, destination: Destination, request: AnyRequest) -> RequestId {
    context.send_request_as(
        Requester::DepartureReporter,
        destination,
        request,
        LOCATOR_TIMEOUT,
    )
}

/// The response is ignored, because the next round finds what the region has not logged.
fn send_to_region(context: &mut Context, region: RegionId, request: RegionPeerRequest) {
    let destination = Destination::Leader(get_group_id(region));
    send_request(
        context,
        destination,
        AnyRequest::Region(region, request.into()),
    );
}
