//! Turns the messages of one stream into requests.
//!
//! Invariant: a command gets the document that it would get over plain HTTP. The token and the rate
//! are checked at each read, so a revocation applies to open streams.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use zinc_flux_api::limits::MAX_BODY_BYTES;
use zinc_flux_api::{self as api, Scope, StreamReply, binary};
use zinc_flux_ledger::Command;

use super::StreamEncoding;
use super::batches::BatchBuilder;
use super::output::{MAX_UNTRACKED_BYTES, SharedOutput, Window};
use super::parser::{parse_command, parse_moves};
use super::replies::{ReplyAddress, ReplyQueue};
use crate::http::endpoints::commands::{decode_command, execute_in_region};
use crate::http::limits::BodyReservation;
use crate::http::problem::{ApiError, ApiResult};
use crate::http::session::Session;

/// A check of the token needs the node's lock. A stream that delivers this much at once is checked
/// only at an interval, so that it is parsed while other threads hold the lock.
const BUSY_READ_BYTES: usize = 16 << 10;
const BUSY_TOKEN_CHECK_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Input {
    pub output: SharedOutput,
    /// Whether the socket may hold bytes, for which no further event will arrive.
    pub is_readable: bool,
    /// Whether to read until the socket is empty, because the end of the input may be pending.
    pub requires_drain: bool,
    has_ended: bool,
    session: Session,
    encoding: StreamEncoding,
    token_check_time: Option<Instant>,
    next_index: u64,
    /// Messages that the window did not admit, and the start of an incomplete one.
    bytes: Vec<u8>,
    has_messages: bool,
    /// The memory of `bytes`.
    reservation: Option<BodyReservation>,
}

impl Input {
    pub fn new(session: Session, output: SharedOutput, bytes: Vec<u8>) -> Self {
        let encoding = output.lock().encoding;
        Self {
            output,
            encoding,
            is_readable: true,
            requires_drain: true,
            has_ended: false,
            session,
            token_check_time: None,
            next_index: 0,
            has_messages: encoding.has_message(&bytes, 0),
            bytes,
            reservation: None,
        }
    }

    pub fn has_pending_input(&self) -> bool {
        self.is_readable || self.has_messages
    }

    /// Returns whether the stream is closed, or the client has ended it and has every reply.
    pub fn is_finished(&self) -> bool {
        let output = self.output.lock();
        !output.is_open() || (self.has_ended && !self.has_messages && output.is_idle())
    }

    /// Reads at most `buffer.len()` bytes, and appends their commands to `batches`.
    /// Returns false if the window is full.
    pub fn read_commands(
        &mut self,
        buffer: &mut [u8],
        replies: &Arc<ReplyQueue>,
        batches: &mut BatchBuilder,
    ) -> bool {
        let mut output = self.output.lock();
        output.is_reader_waiting = output.is_blocked();
        if output.is_reader_waiting {
            return false;
        }
        let start = if self.has_messages {
            0
        } else {
            self.bytes.len()
        };
        if !self.has_messages {
            match output.socket.read_input(buffer, &mut self.bytes) {
                Ok(byte_count) => {
                    output.activity_time = Instant::now();
                    self.is_readable =
                        byte_count == buffer.len() || (self.requires_drain && byte_count > 0);
                }
                Err(error) => {
                    (self.is_readable, self.has_ended) = (false, true);
                    if error.kind() != io::ErrorKind::UnexpectedEof {
                        output.close_stream();
                    }
                }
            }
        }
        let window = output.unanswered;
        drop(output);
        if self.encoding.has_message(&self.bytes, start) {
            self.parse_messages(window, replies, batches);
        }
        if self.reserve_buffer().is_err() {
            self.output.lock().close_stream();
        }
        true
    }

    fn reserve_buffer(&mut self) -> ApiResult<()> {
        self.reservation = None;
        if self.bytes.len() <= MAX_UNTRACKED_BYTES {
            self.bytes.shrink_to(2 * MAX_UNTRACKED_BYTES);
        } else if self.has_messages || self.bytes.len() <= MAX_BODY_BYTES {
            self.reservation = Some(self.session.reserve_body(self.bytes.len())?);
        } else {
            let error = create_size_error(self.encoding);
            let mut output = self.output.lock();
            output.push_results(
                Window::default(),
                [(self.next_index, Err(error.clone()))].into_iter(),
            );
            output.flush_bytes(&self.session.server.response_bytes);
            return Err(error);
        }
        Ok(())
    }

    fn check_access(&mut self) -> ApiResult<()> {
        let is_recent = |time: Instant| time.elapsed() < BUSY_TOKEN_CHECK_INTERVAL;
        if self.bytes.len() < BUSY_READ_BYTES || !self.token_check_time.is_some_and(is_recent) {
            self.token_check_time = None;
            self.session.renew_authentication()?;
            self.token_check_time = Some(Instant::now());
        }
        self.session.require_scope(Scope::Command)?;
        self.session.require_confirmed_token()?;
        self.session.check_rate()
    }

    fn parse_messages(
        &mut self,
        mut window: Window,
        replies: &Arc<ReplyQueue>,
        batches: &mut BatchBuilder,
    ) {
        let (access, first_index) = (self.check_access(), self.next_index);
        let (mut rest, mut operations) = (self.bytes.as_slice(), Vec::new());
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
                replies.send_replies(&self.output, |output| {
                    output.push_reply(&StreamReply::default())
                });
                continue;
            }
            let index = self.next_index;
            self.next_index += 1;
            let mut size = Window {
                command_count: 1,
                byte_count: body.len(),
                get_count: 0,
            };
            let result = (access.clone())
                .and_then(|()| self.decode_message(body, &mut operations, &mut size));
            let address = ReplyAddress {
                output: self.output.clone(),
                index,
                size,
            };
            match result {
                Ok(DecodedMessage::Ready(region, command)) => {
                    batches.push_command(region, command, address)
                }
                Ok(DecodedMessage::UnknownQuantity(command)) => {
                    deferred_commands.push((command, address))
                }
                Err(error) => {
                    replies.send_error(&self.output, index, error);
                    continue;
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
        if access.is_ok() {
            (self.session).charge_requests((self.next_index - first_index) as u32);
        }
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
            StreamEncoding::JsonLines => {
                match parse_moves(session.get_registry(), &session.caller, body) {
                    Some((region, command)) => return Ok(DecodedMessage::Ready(region, command)),
                    None => parse_command(body)?,
                }
            }
        };
        size.get_count = command.count_gets();
        match decode_command(session, &command) {
            Err(error) if error.0.code == "unknown_quantity" => {
                Ok(DecodedMessage::UnknownQuantity(command))
            }
            result => {
                *operations = command.operations;
                Ok(DecodedMessage::Ready(command.region, result?))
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
        replies.runtime.clone().spawn(async move {
            let results = execute_in_region(session, command.region, &[&command]).await;
            replies.send_results(&[address], None, results.map(Vec::into_iter));
            replies.flush_streams();
        });
    }
}

enum DecodedMessage {
    Ready(u32, Command),
    UnknownQuantity(api::Command),
}

fn create_size_error(encoding: StreamEncoding) -> ApiError {
    let part = match encoding {
        StreamEncoding::Binary => "message",
        StreamEncoding::JsonLines => "line",
    };
    ApiError::from_size_limit(part, MAX_BODY_BYTES)
}
