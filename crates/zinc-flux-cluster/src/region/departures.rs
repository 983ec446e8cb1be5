//! Tells the account registry where accounts have gone, so that regions can drop their forwarding
//! records. The receiver of a carry reports it too, so that searches stop depending on a sender that has
//! become unreachable.
//!
//! Invariant: the committed state is the only queue. A record stays in it until a shard has committed
//! its pointer, so a lost request or a new leader only repeats a report.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::{AccountId, AccountPointer, CutMarker, RegionId, RegionState};

use crate::context::Context;
use crate::message::{
    AnyRequest, Destination, LOCATOR_TIMEOUT, MAX_STEP_ACCOUNT_COUNT, RegionPeerRequest, RequestId,
    RequestResult, ShardId, ShardRequest, get_group_id,
};
use crate::request::Requester;

const MAX_ROUND_ACCOUNT_COUNT: usize = 16_384;
/// The delay after a round that left records unreported.
const SHORT_ROUND_INTERVAL: Duration = Duration::from_secs(1);

/// Reports for all regions that a node leads at once, with one request per shard and round. It sets
/// no timer, because the node's reports to the directory wake it every second.
#[derive(Default)]
pub(crate) struct DepartureReporter {
    next_round_time: Duration,
    /// The records of each request, each with the region that holds it.
    pending_reports: BTreeMap<RequestId, Vec<(RegionId, AccountId, u64)>>,
    /// By region, the records that shards have committed in this round.
    reported_departures: BTreeMap<RegionId, Vec<(AccountId, u64)>>,
    /// By led region, the latest arrival that the shards have committed.
    reported_arrivals: BTreeMap<RegionId, (u64, AccountId)>,
    /// The same for this round, unless one of its requests has failed.
    pending_arrivals: BTreeMap<RegionId, (u64, AccountId)>,
}

impl DepartureReporter {
    /// Starts a round if one is due. `leaders` yields the state of each led region.
    pub fn send_reports<'a>(
        &mut self,
        context: &mut Context,
        leaders: impl Iterator<Item = &'a RegionState>,
    ) {
        let now = context.now.monotonic;
        if now < self.next_round_time || !self.pending_reports.is_empty() {
            return;
        }
        let Some(shard_count) = context.routes.get_view().count_created_shards() else {
            return;
        };
        let mut batches = BTreeMap::<ShardId, (Vec<(AccountId, AccountPointer)>, Vec<_>)>::new();
        let mut capacity = MAX_ROUND_ACCOUNT_COUNT;
        let mut marker = CutMarker::default();
        let mut states = Vec::new();
        for state in leaders {
            states.push(state);
            marker = std::cmp::max_by_key(marker, state.get_marker(), |marker| marker.epoch);
            let region = state.get_id();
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
        self.next_round_time = now
            + if capacity == 0 {
                interval.min(SHORT_ROUND_INTERVAL)
            } else {
                interval.mul_f64(1.0 - context.random.f64() / 4.0)
            };
        for (shard, (pointers, departures)) in batches {
            // The pointers of the departures come first.
            let mut departures = departures.chunks(MAX_STEP_ACCOUNT_COUNT);
            for pointers in pointers.chunks(MAX_STEP_ACCOUNT_COUNT) {
                let request =
                    AnyRequest::Shard(shard, ShardRequest::Report(pointers.to_vec(), marker));
                let id = send_request(context, Destination::Leader(shard.get_group()), request);
                (self.pending_reports).insert(id, departures.next().unwrap_or_default().to_vec());
            }
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        id: RequestId,
        result: &RequestResult,
    ) {
        match (self.pending_reports.remove(&id), result) {
            (Some(departures), Ok(_)) => {
                for (region, account, version) in departures {
                    (self.reported_departures.entry(region).or_default()).push((account, version));
                }
            }
            (Some(_), Err(_)) => self.pending_arrivals.clear(),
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
