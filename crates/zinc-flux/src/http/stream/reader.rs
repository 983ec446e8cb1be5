//! Reads every stream of a node, and submits their commands together.

use std::io::{self, ErrorKind};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;

use super::batches::{AddressedBatch, BatchBuilder};
use super::decoder::FlatDecoder;
use super::input::Input;
use super::read_queue::{ROUND_BYTES, ReadQueue};
use super::replies::ReplyQueue;
use super::requests::create_requests;
use crate::handle::FlushMode;
use crate::poller::SocketEvent;

pub(super) const WAKER_TOKEN: Token = Token(0);
const MAX_EVENT_COUNT: usize = 1024;
/// Streams are checked for their timeout this often per `io_timeout_ms`.
const SWEEPS_PER_TIMEOUT: u32 = 4;
/// While streams have input, the node checks this often whether it is isolated.
const ISOLATION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Reader {
    poll: Poll,
    events: Events,
    new_streams: mpsc::Receiver<Input>,
    streams: FxHashMap<Token, Input>,
    last_token: Token,
    queue: ReadQueue,
    /// Whether a stream in `queue` can be read at once.
    pub has_backlog: bool,
    /// Whether the node was batching commands with its ticks at the latest submission.
    pub is_batching: bool,
    /// The midpoint and the period of its frame at that time.
    frame: Option<(Duration, Duration)>,
    /// The number of commands submitted so far.
    pub command_count: usize,
    pub read_time: Instant,
    sweep_time: Instant,
    isolation_check_time: Instant,
    /// Whether the previous check found the node isolated, and has left the streams open.
    was_isolated: bool,
    buffer: Vec<u8>,
    decoder: FlatDecoder,
    replies: Arc<ReplyQueue>,
}

impl Reader {
    pub fn new(poll: Poll, new_streams: mpsc::Receiver<Input>, replies: Arc<ReplyQueue>) -> Self {
        Self {
            poll,
            events: Events::with_capacity(MAX_EVENT_COUNT),
            new_streams,
            streams: FxHashMap::default(),
            last_token: WAKER_TOKEN,
            queue: ReadQueue::default(),
            is_batching: false,
            frame: None,
            has_backlog: false,
            command_count: 0,
            read_time: Instant::now(),
            sweep_time: Instant::now(),
            isolation_check_time: Instant::now(),
            was_isolated: false,
            buffer: Vec::new(),
            decoder: FlatDecoder::default(),
            replies,
        }
    }

    /// Returns how long a thread may wait for events, or `None` for no limit.
    pub fn get_wait_timeout(&self) -> Option<Duration> {
        if self.has_backlog {
            return Some(Duration::ZERO);
        }
        (!self.streams.is_empty())
            .then(|| self.sweep_time.saturating_duration_since(Instant::now()))
    }

    /// Returns the real time until the next midpoint of a frame, at which the node commits commands.
    pub fn get_midpoint_delay(&self) -> Option<Duration> {
        let ((midpoint, period), clock) =
            (self.frame?, &self.replies.server.node.get_driver().clock);
        let (now, period_ns) = (clock.get_time().monotonic, period.as_nanos());
        let phase_ns = (now + period).saturating_sub(midpoint).as_nanos() % period_ns;
        Some(Duration::from_nanos((period_ns - phase_ns) as u64).div_f64(clock.get_rate()))
    }

    /// Waits for input for at most `timeout`, and submits its commands. Returns whether there were any.
    pub fn read_streams(&mut self, timeout: Option<Duration>, flush_mode: FlushMode) -> bool {
        let mut batches = BatchBuilder::default();
        self.read_round(timeout, &mut batches);
        let batches = batches.into_batches();
        let has_commands = !batches.is_empty();
        if has_commands {
            self.submit_batches(batches, flush_mode);
        }
        if self.read_time >= self.sweep_time {
            self.close_inactive_streams();
        }
        self.replies.flush_streams();
        if self.read_time >= self.isolation_check_time {
            self.check_isolation();
        }
        has_commands
    }

    /// Waits for input for at most `timeout`, and decodes one round of it.
    fn read_round(&mut self, timeout: Option<Duration>, batches: &mut BatchBuilder) {
        if let Err(error) = self.poll_events(timeout) {
            tracing::error!(%error, "cannot poll the command streams");
        }
        self.read_time = Instant::now();
        let mut visits = Vec::new();
        self.has_backlog = self.queue.read_round(|token, max_bytes| {
            let Some(input) = self.streams.get_mut(&token) else {
                return 0;
            };
            let byte_count = match input.has_pending_input() {
                true => input.read_socket(&mut self.buffer[..max_bytes]),
                false => None,
            };
            visits.push((token, byte_count.is_some()));
            byte_count.unwrap_or(0)
        });
        self.has_backlog |= self.events.iter().count() == MAX_EVENT_COUNT;
        for (token, is_read) in visits {
            let input = self
                .streams
                .get_mut(&token)
                .expect("a visited stream exists");
            if is_read {
                input.decode_input(&self.replies, &mut self.decoder, batches);
            }
            input.is_queued = input.has_pending_input();
            if input.is_finished() {
                self.streams.remove(&token);
            } else if input.is_queued {
                self.has_backlog |= is_read;
                self.queue
                    .push_stream(input.get_caller(), token, usize::MAX);
            }
        }
    }

    /// Closes every stream if two consecutive checks find the node isolated. Behind a load balancer,
    /// only a new connection reaches another node. One check could fall in a start or a resumption.
    /// If the node may be cut off together with others, it closes only the streams that have got a 503.
    fn check_isolation(&mut self) {
        self.isolation_check_time = self.read_time + ISOLATION_CHECK_INTERVAL;
        let is_isolated = self.replies.server.is_unconfirmed();
        if is_isolated && self.was_isolated {
            (self.streams.drain()).for_each(|(_, input)| input.output.lock().close_stream());
        }
        let may_be_partitioned = self.replies.server.may_be_partitioned();
        self.streams.retain(|_, input| {
            let mut output = input.output.lock();
            let is_closing =
                std::mem::take(&mut output.has_unavailable_result) && may_be_partitioned;
            if is_closing {
                output.close_stream();
            }
            !is_closing
        });
        self.was_isolated = is_isolated && !self.streams.is_empty();
    }

    fn poll_events(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => result?,
        }
        for event in &self.events {
            let Some(input) = self.streams.get_mut(&event.token()) else {
                continue;
            };
            let readiness = SocketEvent::from(event);
            input.is_readable |= readiness.is_readable;
            input.requires_drain = readiness.requires_drain;
            if !std::mem::replace(&mut input.is_queued, true) {
                self.queue.push_stream(
                    input.get_caller(),
                    event.token(),
                    input.previous_read_bytes,
                );
            }
            if event.is_writable() {
                self.replies.send_replies(&input.output, |_| ());
            }
        }
        while let Ok(mut input) = self.new_streams.try_recv() {
            self.last_token.0 += 1;
            let interest = Interest::READABLE | Interest::WRITABLE;
            let registry = self.poll.registry();
            registry.register(
                &mut input.output.lock().socket.tcp,
                self.last_token,
                interest,
            )?;
            input.is_queued = true;
            self.queue
                .push_stream(input.get_caller(), self.last_token, 0);
            self.streams.insert(self.last_token, input);
            self.buffer.resize(ROUND_BYTES, 0);
        }
        Ok(())
    }

    fn close_inactive_streams(&mut self) {
        let io_timeout = self.replies.server.limits.get_io_timeout();
        self.sweep_time = self.read_time + io_timeout / SWEEPS_PER_TIMEOUT;
        self.streams.retain(|_, input| {
            let is_finished = input.is_finished();
            let mut output = input.output.lock();
            let is_awaiting_commit = output.unanswered.command_count > 0;
            if is_finished || (!is_awaiting_commit && output.activity_time.elapsed() > io_timeout) {
                output.close_stream();
            }
            output.is_open()
        });
    }

    fn submit_batches(&mut self, batches: Vec<AddressedBatch>, flush_mode: FlushMode) {
        self.command_count += batches
            .iter()
            .map(|batch| batch.commands.len())
            .sum::<usize>();
        let (node, replies) = (&self.replies.server.node, self.replies.clone());
        let is_busy = || {
            self.has_backlog
                || (node.get_driver().get_publication())
                    .is_some_and(|publication| publication.has_command_backlog)
        };
        if flush_mode == FlushMode::Immediate && is_busy() {
            // This thread decodes or refuses the next commands while an I/O thread executes these.
            return node.delegate_submission(Box::new(move |core| {
                create_requests(&replies, core, batches)
            }));
        }
        node.build_and_enqueue_requests(flush_mode, |core| {
            (self.is_batching, self.frame) =
                (core.is_batching_commands(), core.get_frame_midpoint());
            create_requests(&replies, core, batches)
        });
    }
}
