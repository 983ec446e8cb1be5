//! Command streams: upgraded connections that carry commands and their results.
//!
//! Invariant: a command wakes no thread while the node batches commands with its ticks. The thread
//! that begins a tick then reads the streams, and the thread that learns of a commit writes the
//! replies. Their own thread only adds a read at the midpoint of each frame. Otherwise the streams' own thread reads each command at once. See
//! `journal/command-stream.md`.

mod batches;
mod decoder;
mod encoding;
mod input;
mod output;
mod parser;
mod read_queue;
mod reader;
mod replies;
mod requests;
mod socket;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, mpsc};
use std::thread;
use std::time::{Duration, Instant};

pub(super) use encoding::StreamEncoding;
use input::Input;
use mio::{Poll, Waker};
use output::SharedOutput;
pub(super) use parser::read_leading_region;
use reader::{Reader, WAKER_TOKEN};
use replies::ReplyQueue;
pub(super) use socket::ClientSocket;
use tokio::sync::oneshot;

use super::session::{ServerState, Session};
use crate::driver::RequestSource;
use crate::handle::FlushMode;

/// Ticks that begin within this time share one read.
const MIN_TICK_READ_INTERVAL: Duration = Duration::from_millis(2);
/// The streams' thread reads often enough to leave about this many commands to a tick.
const TARGET_COMMAND_COUNT: usize = 256;
/// The range of its interval. The maximum bounds the delay of a command when ticks stop.
const READ_INTERVALS: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(50)];

/// The command streams of one node.
pub(super) struct CommandStreams {
    reader: Mutex<Reader>,
    replies: Arc<ReplyQueue>,
    new_streams: mpsc::Sender<Input>,
    reader_thread: OnceLock<thread::Thread>,
    are_ticks_reading: AtomicBool,
    is_stopped: AtomicBool,
}

impl CommandStreams {
    pub fn new(server: Arc<ServerState>, runtime: tokio::runtime::Handle) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        let replies = Arc::new(ReplyQueue::new(server, runtime, waker));
        let (sender, receiver) = mpsc::channel();
        Ok(Self {
            reader: Mutex::new(Reader::new(poll, receiver, replies.clone())),
            replies,
            new_streams: sender,
            reader_thread: OnceLock::new(),
            are_ticks_reading: AtomicBool::new(false),
            is_stopped: AtomicBool::new(false),
        })
    }

    /// Serves `socket`, from which `bytes` have been read, and returns when its stream is closed.
    pub async fn serve_stream(
        &self,
        session: Session,
        encoding: StreamEncoding,
        socket: ClientSocket,
        bytes: Vec<u8>,
    ) {
        let (open_marker, closed_signal) = oneshot::channel();
        let output = SharedOutput::new(socket, encoding, session.get_response_share(), open_marker);
        let input = Input::new(session, output, bytes);
        // The reader lives as long as `self`, and dropping the marker is the signal.
        let _ = self.new_streams.send(input);
        self.replies.wake_reader();
        let _ = closed_signal.await;
    }

    /// The body of the streams' thread. It returns after [`stop_reading`](Self::stop_reading).
    pub fn run_reader(&self) {
        self.reader_thread.get_or_init(thread::current);
        let (mut command_count, mut sample_time) = (0, Instant::now());
        let mut command_time = sample_time;
        while !self.is_stopped.load(Ordering::Acquire) {
            let mut reader = self.reader.lock().unwrap_or_else(PoisonError::into_inner);
            let timeout = match self.are_ticks_reading.load(Ordering::Relaxed) {
                true => Some(Duration::ZERO),
                false => reader.get_wait_timeout(),
            };
            reader.read_streams(timeout, FlushMode::Immediate);
            let read_count = reader.command_count - command_count;
            let sample_duration = sample_time.elapsed();
            (command_count, sample_time) = (reader.command_count, Instant::now());
            if read_count > 0 {
                command_time = sample_time;
            }
            let is_batching = reader.is_batching && sample_time < command_time + READ_INTERVALS[1];
            self.are_ticks_reading.store(is_batching, Ordering::Relaxed);
            if is_batching && !reader.has_backlog {
                let max_interval = reader.get_midpoint_delay().unwrap_or(READ_INTERVALS[1]);
                drop(reader);
                let interval =
                    sample_duration.mul_f64(TARGET_COMMAND_COUNT as f64 / read_count.max(1) as f64);
                thread::park_timeout(interval.max(READ_INTERVALS[0]).min(max_interval));
            }
        }
    }

    /// Makes [`run_reader`](Self::run_reader) return on `thread`.
    pub fn stop_reading(&self, thread: &thread::Thread) {
        self.is_stopped.store(true, Ordering::Release);
        self.replies.wake_reader();
        thread.unpark();
    }
}

impl RequestSource for CommandStreams {
    fn submit_requests(&self) -> bool {
        if self.are_ticks_reading.load(Ordering::Relaxed)
            && let Ok(mut reader) = self.reader.try_lock()
            && !reader.has_backlog
            && reader.read_time.elapsed() >= MIN_TICK_READ_INTERVAL
        {
            let has_commands = reader.read_streams(Some(Duration::ZERO), FlushMode::Deferred);
            // A tick reads one round, and leaves the rest to the streams' thread.
            if let Some(thread) = self.reader_thread.get().filter(|_| reader.has_backlog) {
                thread.unpark();
            }
            return has_commands;
        }
        false
    }

    fn flush_responses(&self) {
        self.replies.flush_streams();
    }
}
