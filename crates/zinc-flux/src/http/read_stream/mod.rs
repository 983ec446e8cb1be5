//! Read streams: upgraded connections that carry reads of accounts and state, and their results.
//!
//! Invariant: a read gets the result that it would get over plain HTTP, from a request that starts
//! after the read has arrived. Unanswered reads and unsent replies count against the token's
//! buffers. See `journal/batched-reads.md`.

mod queues;
mod request;

use std::collections::HashSet;
use std::io;
use std::time::Duration;

use axum::http::StatusCode;
use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use zinc_flux_api::{LeaderHint, Scope, StreamReply, binary};
use zinc_flux_cluster::RequestError;
use zinc_flux_ledger::RegionId;

use super::buffer_quota::BufferReservation;
use super::problem::{ApiError, ApiResult};
use super::session::Session;
use queues::{IndexedRead, QueueId, ReadQueues, estimate_read_bytes};
use request::{RequestOutcome, execute_request, push_problem};

const INPUT_BUFFER_BYTES: usize = 32 << 10;
/// A stream may hold this much of unanswered reads, and of unsent replies, outside its token's buffers.
const MAX_UNTRACKED_BYTES: usize = 64 << 10;
/// While more is unsent, the stream takes no input and starts no request.
const MAX_UNSENT_BYTES: usize = 256 << 10;
const MAX_REQUEST_COUNT: usize = 1024;
const REFUSAL_DELAY: Duration = Duration::from_millis(20);
/// A stream names the leader of a region at most this often.
const HINT_INTERVAL: Duration = Duration::from_millis(250);

struct ReadStream {
    session: Session,
    next_index: u64,
    queues: ReadQueues,
    requests: JoinSet<RequestOutcome>,
    /// The sum of [`estimate_read_bytes`] over the unanswered reads.
    unanswered_bytes: usize,
    /// It covers `unanswered_bytes` as of the latest input.
    input_reservation: Option<BufferReservation>,
    output: BytesMut,
    output_reservation: Option<BufferReservation>,
    /// Whether the stream takes no further input, and closes after its last reply.
    is_closing: bool,
    /// The regions whose leader was checked since `hint_time`.
    hinted_regions: HashSet<u32>,
    hint_time: Instant,
}

/// Serves `socket`, from which `input` has been read, until its stream is closed.
pub(super) async fn serve_read_stream(
    socket: impl AsyncRead + AsyncWrite,
    session: Session,
    input: &[u8],
) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(socket);
    let io_timeout = session.server.limits.get_io_timeout();
    let mut stream = ReadStream {
        session,
        next_index: 0,
        queues: ReadQueues::default(),
        requests: JoinSet::new(),
        unanswered_bytes: 0,
        input_reservation: None,
        output: BytesMut::new(),
        output_reservation: None,
        is_closing: false,
        hinted_regions: HashSet::new(),
        hint_time: Instant::now(),
    };
    let (mut input, mut needs_flush) = (BytesMut::from(input), false);
    stream.decode_input(&mut input);
    loop {
        stream.start_requests();
        stream
            .reserve_output()
            .map_err(|error| io::Error::other(error.0))?;
        let has_output = needs_flush || !stream.output.is_empty();
        let is_idle = !has_output && stream.requests.is_empty();
        if is_idle && stream.is_closing {
            return writer.shutdown().await;
        }
        let takes_input = !stream.is_closing && stream.output.len() <= MAX_UNSENT_BYTES;
        input.reserve(INPUT_BUFFER_BYTES - input.len().min(INPUT_BUFFER_BYTES / 2));
        tokio::select! {
            biased;
            result = write_output(&mut writer, &mut stream.output), if has_output => {
                needs_flush = result?;
            }
            Some(outcome) = stream.requests.join_next() => stream.finish_request(outcome?),
            result = reader.read_buf(&mut input), if takes_input => match result {
                Ok(1..) => stream.decode_input(&mut input),
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
                _ => stream.is_closing = true,
            },
            () = sleep_until(Instant::now() + io_timeout), if is_idle => stream.is_closing = true,
        }
    }
}

/// Writes a part of `output`, or else flushes. Returns whether a flush is due.
async fn write_output(
    writer: &mut (impl AsyncWrite + Unpin),
    output: &mut BytesMut,
) -> io::Result<bool> {
    if output.is_empty() {
        return writer.flush().await.map(|()| false);
    }
    match writer.write_buf(output).await? {
        0 => Err(io::ErrorKind::WriteZero.into()),
        _ => Ok(true),
    }
}

impl ReadStream {
    fn check_access(&mut self) -> ApiResult<()> {
        self.session.renew_authentication()?;
        self.session.require_scope(Scope::Read)?;
        self.session.require_confirmed_token()?;
        self.session.check_rate()
    }

    fn decode_input(&mut self, input: &mut BytesMut) {
        let mut reads = Vec::<(u32, IndexedRead)>::new();
        while let Some(length) = binary::read_body_length(input) {
            if length > binary::MAX_READ_BYTES {
                let error = ApiError::from_size_limit("message", binary::MAX_READ_BYTES);
                self.push_problem(vec![self.next_index], error);
                self.is_closing = true;
                break;
            }
            match binary::find_body(input) {
                None => break,
                Some([]) => self.output.extend_from_slice(&binary::PING),
                Some(body) => {
                    let index = self.next_index;
                    self.next_index += 1;
                    match binary::decode_read(body) {
                        Ok((region, target)) => reads.push((region, (index, target))),
                        Err(error) => self.push_problem(vec![index], ApiError::from_invalid(error)),
                    }
                }
            }
            input.advance(binary::LENGTH_BYTES + length);
        }
        if reads.is_empty() {
            return;
        }
        if let Err(error) = self
            .check_access()
            .and_then(|()| self.reserve_input(&reads))
        {
            return self.push_problem(reads.iter().map(|(_, read)| read.0).collect(), error);
        }
        self.session.charge_requests(reads.len() as u32);
        (self.session.server.metrics.stream_reads).inc_by(reads.len() as u64);
        let mut reads = reads.into_iter().peekable();
        while let Some(&(region, _)) = reads.peek() {
            let run = std::iter::from_fn(|| Some(reads.next_if(|read| read.0 == region)?.1));
            let is_lookup = false;
            self.queues.push_reads(QueueId { region, is_lookup }, run);
        }
    }

    fn reserve_input(&mut self, reads: &[(u32, IndexedRead)]) -> ApiResult<()> {
        let targets = reads.iter().map(|(_, (_, target))| target);
        let byte_count = self.unanswered_bytes + targets.map(estimate_read_bytes).sum::<usize>();
        let share = self.session.get_request_share();
        self.input_reservation = None;
        // An idle stream gets one buffer of input in any case.
        if byte_count > MAX_UNTRACKED_BYTES && self.unanswered_bytes > 0 {
            self.input_reservation = share.reserve_bytes(byte_count).ok();
            if self.input_reservation.is_none() {
                self.input_reservation = share.reserve_bytes(self.unanswered_bytes).ok();
                return Err(ApiError::from(RequestError::NotAdmitted {
                    region: RegionId(reads[0].0),
                    retry_after: REFUSAL_DELAY,
                }));
            }
        }
        self.unanswered_bytes = byte_count;
        Ok(())
    }

    fn reserve_output(&mut self) -> ApiResult<()> {
        self.output_reservation = None;
        if self.output.len() > MAX_UNTRACKED_BYTES {
            let share = self.session.get_response_share();
            self.output_reservation = Some(share.reserve_bytes(self.output.len())?);
        } else if self.output.is_empty() && self.requests.is_empty() {
            (self.output, self.input_reservation) = Default::default();
        }
        Ok(())
    }

    fn start_requests(&mut self) {
        while self.requests.len() < MAX_REQUEST_COUNT
            && self.output.len() <= MAX_UNSENT_BYTES
            && let Some((id, reads)) = self.queues.start_request()
        {
            (self.requests).spawn(execute_request(self.session.clone(), id, reads));
        }
    }

    fn finish_request(&mut self, mut outcome: RequestOutcome) {
        let id = outcome.id;
        if let Some(error) = outcome.error {
            // The reads behind the request would each wait as long for the same error.
            let reads = (outcome.unanswered_reads.drain(..)).chain(self.queues.take_reads(id));
            let indexes = reads.map(|(index, target)| {
                outcome.answered_bytes += estimate_read_bytes(&target);
                index
            });
            let indexes = indexes.collect();
            self.push_problem(indexes, error);
        } else if !id.is_lookup {
            self.push_leader_hint(id.region);
        }
        self.unanswered_bytes -= outcome.answered_bytes;
        self.output.extend_from_slice(&outcome.replies);
        self.queues.finish_request(id, outcome.unanswered_reads);
        if !outcome.lookups.is_empty() {
            let is_lookup = true;
            (self.queues).push_reads(QueueId { is_lookup, ..id }, outcome.lookups);
        }
    }

    /// Behind a load balancer, only a new connection reaches a node that is not partitioned.
    fn push_problem(&mut self, indexes: Vec<u64>, error: ApiError) {
        self.is_closing |= error.0.status == StatusCode::SERVICE_UNAVAILABLE
            && self.session.server.may_be_partitioned();
        (self.session.server.metrics).record_command_errors(&error, indexes.len());
        let mut message = Vec::new();
        push_problem(indexes, error, &mut message);
        self.output.extend_from_slice(&message);
    }

    fn push_leader_hint(&mut self, region: u32) {
        if self.hint_time.elapsed() >= HINT_INTERVAL {
            self.hinted_regions.clear();
            self.hint_time = Instant::now();
        }
        let Session { server, view, .. } = &self.session;
        if self.hinted_regions.insert(region)
            && let Some(url) = server.find_leader_url(view, region)
            && (view.members.get(&server.node.get_config().node_id))
                .is_none_or(|member| member.descriptor.http_url != url)
        {
            let url = url.to_owned();
            let reply = StreamReply {
                leader: Some(LeaderHint { region, url }),
                ..StreamReply::default()
            };
            let mut message = Vec::new();
            binary::encode_reply(&reply, &mut message);
            self.output.extend_from_slice(&message);
        }
    }
}
