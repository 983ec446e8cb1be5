//! Reads of a region's committed state.
//!
//! Invariant: a response that no record backs is sent only after a quorum has confirmed the
//! leadership (ReadIndex). There is no lease, so no clock affects it.

mod batch;
mod frozen_feeds;

use std::collections::VecDeque;

use zinc_flux_ledger::limits::MAX_INHERITED_HISTORY_BYTES;
use zinc_flux_ledger::{
    Account, AccountTrace, Cut, CutMarker, DecodeError, QuantityId, RegionPhase, RegionState,
};
use zinc_flux_replication::GroupId;

use self::frozen_feeds::answer_frozen_feed_read;
use super::account_jobs::{PendingResponse, respond_with_accounts, respond_with_cut};
use super::cell_reads::select_quantities;
use super::retention::retain_feed;
use super::segment_jobs::respond_with_feed;
use super::writer_context::DeferredResponse;
use crate::cell_mirror::scans::scan_committed_cells;
use crate::context::Context;
use crate::legacy::has_unfinished_recovery;
use crate::message::{
    AnyRegionRequest, CellSample, ControlError, MAX_FEED_PAGE_ENTRY_COUNT, RegionPeerRequest,
    RegionRequest, RegionResponse, RequestError, TraceRequest,
};
use crate::request::ReplyTo;

/// Further reads of one region are refused with `Overloaded`.
const MAX_PENDING_READ_COUNT: usize = 4096;

/// The responses that wait for the confirmation of the leadership, each with its token.
#[derive(Default)]
pub(super) struct ReadQueue {
    reads: VecDeque<(u64, ReplyTo, DeferredResponse)>,
    last_token: u64,
}

impl ReadQueue {
    pub fn is_full(&self) -> bool {
        self.reads.len() >= MAX_PENDING_READ_COUNT
    }

    /// Holds `response` until a quorum has confirmed that this replica still leads `group`.
    pub fn push(
        &mut self,
        context: &mut Context,
        group: GroupId,
        reply_to: ReplyTo,
        mut response: DeferredResponse,
    ) {
        if let DeferredResponse::Read(AnyRegionRequest::Public(RegionRequest::ReadBatch(reads))) =
            &mut response
        {
            reads.truncate(batch::compute_read_limit(self.reads.len()));
        }
        self.last_token += 1;
        match (context.replication).request_read_index(group, self.last_token) {
            Ok(()) => self.reads.push_back((self.last_token, reply_to, response)),
            Err(_) => context.redirect_origin(reply_to, group),
        }
    }

    /// Removes the oldest response, if the confirmation of `token` covers it.
    pub fn pop_confirmed(&mut self, token: u64) -> Option<(ReplyTo, DeferredResponse)> {
        let (_, reply_to, response) = self.reads.pop_front_if(|read| read.0 <= token)?;
        Some((reply_to, response))
    }

    pub fn into_origins(self) -> impl Iterator<Item = ReplyTo> {
        self.reads.into_iter().map(|(_, reply_to, _)| reply_to)
    }
}

/// Answers `request` from `state` as it is now. A job first recounts or loads what the answer needs.
pub(super) fn answer_read(
    context: &mut Context,
    (state, term): (&RegionState, u64),
    reply_to: ReplyTo,
    request: AnyRegionRequest,
) {
    let mut entry_keys = Vec::new();
    let result = match request {
        AnyRegionRequest::Peer(RegionPeerRequest::TakeCut(CutMarker { epoch, .. }, _))
        | AnyRegionRequest::Public(RegionRequest::ReadCut { epoch }) => {
            match find_cut(state, epoch) {
                Ok(cut) => {
                    let reader = (reply_to, cut.border_ids.clone());
                    return respond_with_cut(context, cut.report.clone(), reader);
                }
                Err(error) => Err(error),
            }
        }
        AnyRegionRequest::Public(RegionRequest::ReadBatch(reads)) => Ok(RegionResponse::Reads(
            batch::evaluate_batch(state, &reads, &mut entry_keys),
        )),
        AnyRegionRequest::Public(RegionRequest::ReadFeed {
            after_sequence,
            max_count,
        }) => {
            retain_feed(context, state);
            let max_count = max_count.min(MAX_FEED_PAGE_ENTRY_COUNT) as usize;
            let selection = state.select_feed(after_sequence, max_count);
            respond_with_feed(
                context,
                (state.get_id(), reply_to),
                selection,
                RegionResponse::Feed,
            );
            return;
        }
        AnyRegionRequest::Peer(RegionPeerRequest::ReadFrozenFeed(region, request)) => {
            return answer_frozen_feed_read(context, state, reply_to, region, &request);
        }
        AnyRegionRequest::Peer(RegionPeerRequest::ReadMergePayload) => {
            match check_merge_payload(state, term) {
                Ok(()) => {
                    let (origin, state) = ((state.get_id(), reply_to), state.clone());
                    return (context.segment_jobs)
                        .start_read(origin, move || read_merge_payload(&state));
                }
                Err(error) => Err(error),
            }
        }
        request => evaluate_read(state, request),
    };
    match result {
        Ok(response) => {
            let response = PendingResponse {
                response,
                entry_keys,
            };
            respond_with_accounts(context, state.get_id(), reply_to, response);
        }
        Err(error) => context.respond(reply_to, Err(error)),
    }
}

fn evaluate_read(
    state: &RegionState,
    request: AnyRegionRequest,
) -> Result<RegionResponse, RequestError> {
    let request = match request {
        AnyRegionRequest::Public(request) => request,
        AnyRegionRequest::Peer(RegionPeerRequest::TraceAccount(request)) => {
            return Ok(RegionResponse::Trace(trace_account(state, request)));
        }
        AnyRegionRequest::Peer(RegionPeerRequest::TraceAccounts(requests)) => {
            let traces = requests.into_iter().map(|request| {
                (request.parcel.is_some() || !state.get_accounts().contains_key(&request.account))
                    .then(|| trace_account(state, request).into())
            });
            return Ok(RegionResponse::Traces(traces.collect()));
        }
        AnyRegionRequest::Peer(RegionPeerRequest::ListAccounts(request)) => {
            return Ok(RegionResponse::KnownAccounts(
                request.read_page(state),
                state.get_marker(),
            ));
        }
        AnyRegionRequest::Peer(RegionPeerRequest::Deliver(batch)) => {
            return Ok(RegionResponse::Receipt(
                state.build_delivery_receipt(&batch),
            ));
        }
        AnyRegionRequest::Peer(RegionPeerRequest::ReadOccupancy) => {
            return Ok(RegionResponse::Occupancy(state.measure_occupancy()));
        }
        AnyRegionRequest::Peer(request) => {
            return Err(RequestError::Invalid(format!("{request:?} is not a read")));
        }
    };
    Ok(match request {
        RegionRequest::ReadAccount(account) => RegionResponse::Account(state.find_account(account)),
        RegionRequest::SampleCells {
            quantities,
            row_length,
            resolution,
        } => RegionResponse::Sample(sample_cells(state, quantities, row_length, resolution)?),
        RegionRequest::ScanCommittedCells { quantities, hashes } => {
            let quantities = select_quantities(state, quantities, state.get_cell_count())?;
            RegionResponse::CellBlocks(scan_committed_cells(state, &quantities, &hashes).into())
        }
        RegionRequest::ReadState(key) => {
            RegionResponse::State(state.get_application_state().get(&key).cloned())
        }
        request => unreachable!("{request:?} is not a read"),
    })
}

fn check_merge_payload(state: &RegionState, term: u64) -> Result<(), RequestError> {
    // The heir may hold the contents from before that recovery.
    if has_unfinished_recovery(state, term) {
        return Err(RequestError::Invalid(
            "it has not finished a lossy recovery of an earlier release; run `zinc-flux salvage --dry-run`"
                .to_owned(),
        ));
    }
    if state.get_phase() != RegionPhase::Sealed {
        return Err(RequestError::NotLeader);
    }
    (state.measure_history_backlog())
        .check_inheritance(MAX_INHERITED_HISTORY_BYTES)
        .map_err(RequestError::from_invalid)
}

fn read_merge_payload(state: &RegionState) -> Result<RegionResponse, DecodeError> {
    Ok(RegionResponse::MergePayload(
        state.build_merge_payload().into(),
        state.list_inherited_regions(),
        state.freeze_feeds(),
        state.get_history_receipts().clone(),
        state.freeze_history()?,
    ))
}

fn find_cut(state: &RegionState, epoch: u64) -> Result<&Cut, RequestError> {
    let region = state.get_id();
    if !(1..=state.get_epoch()).contains(&epoch) {
        let message = format!("no audit has epoch {epoch} in region {region}");
        return Err(ControlError::NotFound(message).into());
    }
    (state.get_cut(epoch)).map_err(|_| RequestError::CutEvicted { region, epoch })
}

/// Returns whether a deposed leader must not answer `request`. A departure stays true, and the
/// search continues at its destination. Any other answer may be outdated, which a message tolerates of a presence.
pub(super) fn needs_confirmation(state: &RegionState, request: TraceRequest) -> bool {
    if request.revoked_grant.is_some() {
        return true;
    }
    match state.get_accounts().contains_key(&request.account) {
        true => !request.accepts_outdated_presence,
        false => !matches!(trace_account(state, request), AccountTrace::Departed { .. }),
    }
}

fn trace_account(state: &RegionState, request: TraceRequest) -> AccountTrace {
    let mut trace = state.trace_account(request.account, request.version, request.parcel);
    if !request.includes_contents
        && let AccountTrace::Present(contents)
        | AccountTrace::Departed {
            parcel: Some((_, contents)),
            ..
        } = &mut trace
    {
        *contents = Account::default();
    }
    trace
}

fn sample_cells(
    state: &RegionState,
    quantities: Option<Vec<QuantityId>>,
    row_length: Option<u32>,
    resolution: u16,
) -> Result<CellSample, RequestError> {
    let cell_count = state.get_cell_count();
    let row_length = row_length
        .unwrap_or(cell_count.isqrt())
        .min(cell_count)
        .max(1);
    let list_centers = |length: u32| -> Vec<usize> {
        let (length, sample_count) = (length as usize, length.min(resolution.into()) as usize);
        (0..sample_count)
            .map(|index| (2 * index + 1) * length / (2 * sample_count))
            .collect()
    };
    let (offsets, rows) = (
        list_centers(row_length),
        list_centers(cell_count / row_length),
    );
    let quantities = select_quantities(state, quantities, (offsets.len() * rows.len()) as u32)?;
    let columns = quantities.into_iter().filter_map(|quantity| {
        let (column, mut values) = (state.get_column(quantity)?, Vec::new());
        for row in &rows {
            for offset in &offsets {
                let cell = row * row_length as usize + offset;
                column.append_range(cell..cell + 1, &mut values);
            }
        }
        Some((quantity, values))
    });
    Ok(CellSample {
        width: offsets.len() as u32,
        columns: columns.collect(),
    })
}
