//! Turns the messages of one stream into requests.
//!
//! Invariant: a command gets the document that it would get over plain HTTP. The token and the rate
//! are checked at each read, so a revocation applies to open streams. A command without credit is
//! refused before it is decoded, so that the commands behind it do not wait.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use zinc_flux_api::limits::MAX_BODY_BYTES;
use zinc_flux_api::{self as api, Scope, StreamReply, binary};
use zinc_flux_cluster::RequestError;
use zinc_flux_ledger::{Command, CommandKey, FlatOperation, RegionId};

use super::StreamEncoding;
use super::batches::{BatchBuilder, Flow};
use super::decoder::FlatDecoder;
use super::output::{MAX_UNTRACKED_BYTES, SharedOutput, Window};
use super::parser::parse_command;
use super::replies::{ReplyAddress, ReplyAddresses, ReplyQueue};
use crate::http::buffer_quota::BufferReservation;
use crate::http::endpoints::commands::{decode_command, execute_in_region};
use crate::http::problem::{ApiError, ApiResult};
use crate::http::session::Session;

/// What a command counts against its token's buffers while it waits for the directory. With the
/// default limits, one token then cannot fill the node's queue for that.
const WAITING_COMMAND_BYTES: usize = 16 << 10;
const DIRECTORY_RETRY_DELAY: Duration = Duration::from_millis(20);
/// The client's ping cannot overtake a message, so one that is still arriving gets an empty reply
/// this often. It is shorter than the time after which the clients consider a ping overdue.
const PROGRESS_REPLY_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Input {
    pub output: SharedOutput,
    /// Whether the socket may hold bytes, for which no further event will arrive.
    pub is_readable: bool,
    /// Whether to read until the socket is empty, because the end of the input may be pending.
    pub requires_drain: bool,
    /// Whether the stream is in the reader's queue.
    pub is_queued: bool,
    pub previous_read_bytes: usize,
    has_ended: bool,
    session: Session,
    encoding: StreamEncoding,
    next_index: u64,
    /// Messages that are not decoded yet, and the start of an incomplete one.
    bytes: Vec<u8>,
    has_messages: bool,
    /// When the incomplete message began or last got an empty reply.
    progress_time: Option<Instant>,
    /// The memory of `bytes`.
    reservation: Option<BufferReservation>,
}

impl Input {
    pub fn new(session: Session, output: SharedOutput, bytes: Vec<u8>) -> Self {
        let encoding = output.lock().encoding;
        Self {
            output,
            encoding,
            is_readable: true,
            requires_drain: true,
            is_queued: false,
            previous_read_bytes: 0,
            has_ended: false,
            session,
            next_index: 0,
            has_messages: encoding.has_message(&bytes, 0),
            bytes,
            progress_time: None,
            reservation: None,
        }
    }

    pub fn get_caller(&self) -> &str {
        &self.session.caller
    }

    pub fn has_pending_input(&self) -> bool {
        self.is_readable || self.has_messages
    }

    /// Returns whether the stream is closed, or the client has ended it and has every reply.
    pub fn is_finished(&self) -> bool {
        let output = self.output.lock();
        !output.is_open() || (self.has_ended && !self.has_messages && output.is_idle())
    }

    /// Reads at most `buffer.len()` bytes, unless whole messages are left. Returns how many bytes
    /// [`decode_input`](Self::decode_input) has to examine, or `None` if the window is full.
    pub fn read_socket(&mut self, buffer: &mut [u8]) -> Option<usize> {
        let mut output = self.output.lock();
        output.is_reader_waiting = output.is_blocked();
        if output.is_reader_waiting {
            return None;
        }
        if self.has_messages {
            return Some(self.bytes.len());
        }
        let start = self.bytes.len();
        let byte_count = match output.socket.read_input(buffer, &mut self.bytes) {
            Ok(byte_count) => {
                output.activity_time = Instant::now();
                self.is_readable =
                    byte_count == buffer.len() || (self.requires_drain && byte_count > 0);
                byte_count
            }
            Err(error) => {
                (self.is_readable, self.has_ended) = (false, true);
                if error.kind() != io::ErrorKind::UnexpectedEof {
                    output.close_stream();
                }
                0
            }
        };
        self.has_messages = self.encoding.has_message(&self.bytes, start);
        self.previous_read_bytes = byte_count;
        Some(byte_count)
    }

    /// Appends the commands that were read to `batches`.
    pub fn decode_input(
        &mut self,
        replies: &Arc<ReplyQueue>,
        decoder: &mut FlatDecoder,
        batches: &mut BatchBuilder,
    ) {
        if self.has_messages {
            let access = self.check_access();
            decoder.update_registry(self.session.get_registry().0);
            self.decode_messages(access, replies, decoder, batches);
            self.progress_time = None;
        } else if self.previous_read_bytes > 0 {
            self.report_progress(replies);
        }
        if self.reserve_buffer().is_err() {
            self.output.lock().close_stream();
        }
    }

    fn report_progress(&mut self, replies: &Arc<ReplyQueue>) {
        let now = Instant::now();
        if now >= *self.progress_time.get_or_insert(now) + PROGRESS_REPLY_INTERVAL {
            self.progress_time = Some(now);
            self.send_empty_reply(replies);
        }
    }

    fn send_empty_reply(&self, replies: &Arc<ReplyQueue>) {
        replies.send_replies(&self.output, |output| {
            output.push_reply(&StreamReply::default())
        });
    }

    fn reserve_buffer(&mut self) -> ApiResult<()> {
        self.reservation = None;
        if self.bytes.len() <= MAX_UNTRACKED_BYTES {
            self.bytes.shrink_to(2 * MAX_UNTRACKED_BYTES);
        } else if self.has_messages || self.bytes.len() <= MAX_BODY_BYTES {
            self.reservation = Some(
                self.session
                    .get_request_share()
                    .reserve_bytes(self.bytes.len())?,
            );
        } else {
            let error = create_size_error(self.encoding);
            let mut output = self.output.lock();
            output.push_result(vec![self.next_index], Err(error.clone()));
            output.flush_bytes();
            return Err(error);
        }
        Ok(())
    }

    fn check_access(&mut self) -> ApiResult<()> {
        self.session.renew_authentication()?;
        self.session.require_scope(Scope::Command)?;
        self.session.require_confirmed_token()?;
        self.session.check_rate()
    }

    fn decode_messages(
        &mut self,
        access: ApiResult<()>,
        replies: &Arc<ReplyQueue>,
        decoder: &mut FlatDecoder,
        batches: &mut BatchBuilder,
    ) {
        let (node, caller) = (&self.session.server.node, &self.session.caller);
        let flows = batches.get_caller_flows(caller);
        let mut window = self.output.lock().unanswered;
        // The indexes that get one error: all if `access` has failed, or those of a region without credit.
        let mut refusals = BTreeMap::<Option<u32>, (ApiError, Vec<u64>)>::new();
        let mut decoded_count = 0;
        let (mut rest, mut operations) = (self.bytes.as_slice(), Vec::new());
        let mut flat_operations = Vec::new();
        let permits_sources = self.session.has_scope(Scope::SourceSink);
        let mut added_window = Window::default();
        let mut deferred_commands = Vec::new();
        self.has_messages = false;
        loop {
            if window.is_full() {
                self.has_messages = self.encoding.has_message(rest, 0);
                break;
            }
            let Some(body) = self.encoding.take_message(&mut rest) else {
                break;
            };
            if body.is_empty() {
                self.send_empty_reply(replies);
                continue;
            }
            let index = self.next_index;
            self.next_index += 1;
            let region = self.encoding.read_region(body);
            if let Err(error) = &access {
                let refusal = refusals
                    .entry(None)
                    .or_insert_with(|| (error.clone(), Vec::new()));
                refusal.1.push(index);
                continue;
            }
            let mut has_credit = |region, flow: &mut Flow| {
                let result = flow.check_credit(node).inspect_err(|&error| {
                    let create_refusal = || (error.clone().into(), Vec::new());
                    let refusal = refusals.entry(Some(region)).or_insert_with(create_refusal);
                    refusal.1.push(index);
                });
                result.is_ok()
            };
            if region.is_some_and(|region| !has_credit(region, flows.get_flow(region, caller))) {
                continue;
            }
            decoded_count += 1;
            let mut size = Window {
                command_count: 1,
                ..Window::default()
            };
            let flat_command = (body.len() <= MAX_BODY_BYTES)
                .then(|| decoder.decode_command(self.encoding, body, &mut flat_operations))
                .flatten()
                .filter(|_| {
                    permits_sources || !flat_operations.iter().any(FlatOperation::changes_totals)
                });
            let message = match flat_command {
                Some((region, key)) => DecodedMessage::Flat(region, key),
                None => match self.decode_message(body, &mut operations, &mut size) {
                    Ok(message) => message,
                    Err(error) => {
                        replies.send_error(&self.output, vec![index], error);
                        continue;
                    }
                },
            };
            let decoded_region = message.get_region();
            let flow = flows.get_flow(decoded_region, caller);
            let awaits_directory = matches!(message, DecodedMessage::UnknownQuantity(_)) || {
                if region.is_none() && !has_credit(decoded_region, flow) {
                    continue;
                }
                flow.is_listed =
                    flow.is_listed || self.session.view.is_listed(RegionId(decoded_region));
                !flow.is_listed
            };
            let reservation = awaits_directory.then(|| self.reserve_waiting_command(body));
            let Ok(reservation) = reservation.transpose() else {
                let region = decoded_region;
                let create_refusal = || (create_directory_refusal(region), Vec::new());
                let refusal = refusals.entry(Some(region)).or_insert_with(create_refusal);
                refusal.1.push(index);
                continue;
            };
            let address = ReplyAddress {
                output: &self.output,
                index,
                get_count: size.get_count,
                reservation,
            };
            match message {
                DecodedMessage::Flat(_, key) => {
                    flow.push_operations(key, &flat_operations, address)
                }
                DecodedMessage::General(_, command) => flow.push_command(command, address),
                DecodedMessage::UnknownQuantity(command) => {
                    deferred_commands.push((command, address))
                }
            }
            window.add_window(size);
            added_window.add_window(size);
        }
        let offset = self.bytes.len() - rest.len();
        self.bytes.drain(..offset);
        self.output.lock().unanswered.add_window(added_window);
        for (command, address) in deferred_commands {
            self.execute_with_current_registry(command, address, replies.clone());
        }
        for (region, (error, indexes)) in refusals {
            if region.is_some() {
                node.record_refusals(indexes.len());
            }
            replies.send_error(&self.output, indexes, error);
        }
        self.session.charge_requests(decoded_count);
    }

    /// No credit bounds the commands that name an unknown region or quantity, so the token's buffers do.
    fn reserve_waiting_command(&self, body: &[u8]) -> ApiResult<Box<BufferReservation>> {
        let share = self.session.get_request_share();
        (share.reserve_spare_bytes(WAITING_COMMAND_BYTES + body.len())).map(Box::new)
    }

    /// Also counts the `get` operations of `body` in `size`. `operations` is a reusable buffer.
    fn decode_message(
        &self,
        body: &[u8],
        operations: &mut Vec<api::Operation>,
        size: &mut Window,
    ) -> ApiResult<DecodedMessage> {
        let session = &self.session;
        if body.len() > MAX_BODY_BYTES {
            return Err(create_size_error(self.encoding));
        }
        let command = match self.encoding {
            StreamEncoding::Binary => binary::decode_command(body, std::mem::take(operations))
                .map_err(ApiError::from_invalid)?,
            StreamEncoding::JsonLines => parse_command(body)?,
        };
        size.get_count = command.count_gets();
        match decode_command(session, &command) {
            Err(error) if error.0.code == "unknown_quantity" => {
                Ok(DecodedMessage::UnknownQuantity(command))
            }
            result => {
                *operations = command.operations;
                Ok(DecodedMessage::General(command.region, result?))
            }
        }
    }

    /// This node's registry may lag, and only an asynchronous task can wait for it.
    fn execute_with_current_registry(
        &self,
        command: api::Command,
        address: ReplyAddress,
        replies: Arc<ReplyQueue>,
    ) {
        let session = self.session.clone();
        let mut addresses = ReplyAddresses::default();
        addresses.push_address(address);
        replies.runtime.clone().spawn(async move {
            let results = execute_in_region(session, command.region, &[&command]).await;
            replies.send_common_result(
                &addresses,
                results.and_then(|mut results| results.remove(0)),
            );
            replies.flush_streams();
        });
    }
}

enum DecodedMessage {
    /// Its operations are in a buffer of the caller.
    Flat(u32, CommandKey),
    General(u32, Command),
    UnknownQuantity(api::Command),
}

impl DecodedMessage {
    fn get_region(&self) -> u32 {
        match self {
            Self::Flat(region, _) | Self::General(region, _) => *region,
            Self::UnknownQuantity(command) => command.region,
        }
    }
}

fn create_directory_refusal(region: u32) -> ApiError {
    ApiError::from(RequestError::NotAdmitted {
        region: RegionId(region),
        retry_after: DIRECTORY_RETRY_DELAY,
    })
}

fn create_size_error(encoding: StreamEncoding) -> ApiError {
    let part = match encoding {
        StreamEncoding::Binary => "message",
        StreamEncoding::JsonLines => "line",
    };
    ApiError::from_size_limit(part, MAX_BODY_BYTES)
}
