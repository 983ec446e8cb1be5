//! Transmits a leader's committed deliveries until their receivers have committed them.
//!
//! Invariant: the outbox is the only queue. This holds only positions in it, so a lost request or a
//! new leader repeats a batch, which the receiver recognizes. A batch without an answer may still be
//! queued on a slow path, so it is repeated only after a probe behind it has been answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::{RegionId, RegionState, StreamId};

use super::account_jobs::report_damaged_state;
use super::writer_context::WriterNotice;
use crate::context::Context;
use crate::message::{
    AnyRequest, Destination, RegionPeerRequest, RegionResponse, RequestId, RequestResult, Response,
    get_group_id,
};
use crate::request::{Requester, compute_backoff};

const MAX_PIPELINED_BATCH_COUNT: usize = 32;
const MAX_PIPELINED_BYTES: usize = 4 << 20;
const BATCH_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The transmission to one region.
#[derive(Default)]
struct Session {
    transmitted_sequence: u64,
    acknowledged_sequence: u64,
    pending_batch_count: usize,
    pending_bytes: usize,
    failure_count: u32,
    /// Whether the latest request ended without a receipt.
    needs_probe: bool,
    retry_time: Duration,
}

struct PendingBatch {
    stream: StreamId,
    last_sequence: u64,
    byte_count: usize,
    is_probe: bool,
}

#[derive(Default)]
pub(super) struct DeliverySender {
    sessions: BTreeMap<StreamId, Session>,
    pending_batches: FxHashMap<RequestId, PendingBatch>,
    /// The applied index of the state whose outbox was last compared with `sessions`.
    scanned_index: Option<u64>,
    /// The streams that may be able to send, and those that wait for their `retry_time`.
    due_streams: Vec<StreamId>,
    retries: BTreeSet<(Duration, StreamId)>,
}

impl DeliverySender {
    /// Sends what the committed `state` holds beyond the transmitted deliveries.
    pub fn send_batches(&mut self, context: &mut Context, state: &RegionState) {
        let applied_index = Some(state.get_applied_index());
        if std::mem::replace(&mut self.scanned_index, applied_index) != applied_index {
            self.scan_outbox(state);
        }
        while let Some(&(time, stream)) = self.retries.first()
            && time <= context.now.monotonic
        {
            self.retries.pop_first();
            self.due_streams.push(stream);
        }
        for stream in std::mem::take(&mut self.due_streams) {
            self.send_stream_batches(context, state, stream);
        }
    }

    /// Finds the streams with untransmitted deliveries, and drops the sessions that have ended.
    fn scan_outbox(&mut self, state: &RegionState) {
        let mut ends = state.list_delivery_stream_ends().peekable();
        self.sessions.retain(|&stream, session| {
            while let Some((new_stream, _)) = ends.next_if(|end| end.0 < stream) {
                self.due_streams.push(new_stream);
            }
            let end = ends.next_if(|end| end.0 == stream);
            if end.is_some_and(|(_, sequence)| sequence > session.transmitted_sequence) {
                self.due_streams.push(stream);
            }
            end.is_some() || session.pending_batch_count > 0
        });
        self.due_streams.extend(ends.map(|(stream, _)| stream));
    }

    fn send_stream_batches(
        &mut self,
        context: &mut Context,
        state: &RegionState,
        stream: StreamId,
    ) {
        let session = self.sessions.entry(stream).or_default();
        if session.pending_batch_count == 0 && !state.has_deliveries(stream) {
            self.sessions.remove(&stream);
            return;
        }
        while session.pending_batch_count < MAX_PIPELINED_BATCH_COUNT
            && session.pending_bytes < MAX_PIPELINED_BYTES
            && (session.failure_count == 0 || session.pending_batch_count == 0)
            && session.retry_time <= context.now.monotonic
            && let Some(mut batch) =
                state.build_delivery_batch(stream, session.transmitted_sequence)
        {
            if let Err(error) = batch.load_states() {
                report_damaged_state(context, state.get_id(), &error);
                session.retry_time = context.now.monotonic + MAX_RETRY_DELAY;
                break;
            }
            let (last_sequence, byte_count) = (batch.get_last_sequence(), batch.measure_bytes());
            session.transmitted_sequence = last_sequence;
            let is_probe = session.needs_probe;
            if is_probe {
                batch = batch.build_probe();
            }
            session.pending_batch_count += 1;
            session.pending_bytes += byte_count;
            let id = context.send_request_as(
                Requester::RegionLeader(state.get_id()),
                Destination::Leader(get_group_id(stream.to_region)),
                AnyRequest::Region(stream.to_region, RegionPeerRequest::Deliver(batch).into()),
                BATCH_TIMEOUT,
            );
            self.pending_batches.insert(
                id,
                PendingBatch {
                    stream,
                    last_sequence,
                    byte_count,
                    is_probe,
                },
            );
        }
        if session.retry_time > context.now.monotonic {
            self.retries.insert((session.retry_time, stream));
        }
    }

    /// Returns whether `id` is the request of a batch.
    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.pending_batches.contains_key(&id)
    }

    /// Returns the receipt that the writer must log, if `result` has a new one.
    pub fn handle_response(
        &mut self,
        now: Duration,
        id: RequestId,
        result: &RequestResult,
    ) -> Option<WriterNotice> {
        let (batch, mut notice) = (self.pending_batches.remove(&id)?, None);
        let session =
            (self.sessions.get_mut(&batch.stream)).expect("a session outlives its batches");
        self.due_streams.push(batch.stream);
        session.pending_batch_count -= 1;
        session.pending_bytes -= batch.byte_count;
        if let Ok(Response::Region(RegionResponse::Receipt(receipt))) = *result
            && receipt.sequence > session.acknowledged_sequence
        {
            session.acknowledged_sequence = receipt.sequence;
            notice = Some(WriterNotice::Receipt {
                stream: batch.stream,
                receipt,
                byte_count: batch.byte_count,
            });
        }
        if session.acknowledged_sequence >= batch.last_sequence {
            (session.failure_count, session.needs_probe) = (0, false);
            session.transmitted_sequence = session
                .transmitted_sequence
                .max(session.acknowledged_sequence);
        } else if batch.is_probe && result.is_ok() {
            session.needs_probe = false;
            session.transmitted_sequence = session.acknowledged_sequence;
        } else {
            session.needs_probe = result.is_err();
            // The batches behind a failed one fail with it.
            session.failure_count += u32::from(session.retry_time <= now);
            session.transmitted_sequence = session.acknowledged_sequence;
            session.retry_time =
                now + compute_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY, session.failure_count);
        }
        notice
    }

    /// Iterates over the regions that have repeatedly refused a batch or not answered.
    pub fn list_blocked_receivers(&self) -> impl Iterator<Item = RegionId> {
        (self.sessions.iter())
            .filter_map(|(stream, session)| (session.failure_count > 1).then_some(stream.to_region))
    }

    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        (self.retries.iter().map(|&(time, _)| time)).find(|&time| time > now)
    }
}
