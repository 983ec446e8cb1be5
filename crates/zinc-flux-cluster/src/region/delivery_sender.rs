//! Transmits a leader's committed deliveries until their receivers have committed them.
//!
//! Invariant: the outbox is the only queue. This holds only positions in it, so a lost request or a
//! new leader repeats a batch, which the receiver recognizes. A batch without an answer may still be
//! queued on a slow path, so it is repeated only after a probe behind it has been answered.

use std::collections::BTreeMap;
use std::time::Duration;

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
    pending_batches: BTreeMap<RequestId, PendingBatch>,
}

impl DeliverySender {
    /// Sends what the committed `state` holds beyond the transmitted deliveries.
    pub fn send_batches(&mut self, context: &mut Context, state: &RegionState) {
        let mut streams = state.list_delivery_streams().peekable();
        self.sessions.retain(|stream, session| {
            while streams.next_if(|other| other < stream).is_some() {}
            session.pending_batch_count > 0 || streams.peek() == Some(stream)
        });
        for stream in state.list_delivery_streams() {
            let session = self.sessions.entry(stream).or_default();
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
                let (last_sequence, byte_count) =
                    (batch.get_last_sequence(), batch.measure_bytes());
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
        let retry_times = self.sessions.values().map(|session| session.retry_time);
        retry_times.filter(|&time| time > now).min()
    }
}
