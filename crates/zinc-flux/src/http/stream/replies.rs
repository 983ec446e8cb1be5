//! Delivers results to streams, from whichever thread learns them.
//!
//! Invariant: a stream with new replies is queued until the next flush, so the results that one
//! commit releases share one write.

use std::sync::{Arc, Mutex, PoisonError};

use mio::Waker;
use zinc_flux_api::{CommandResult, StreamReply};

use super::output::{Output, SharedOutput, Window};
use crate::http::buffer_quota::BufferReservation;
use crate::http::problem::{ApiError, ApiResult};
use crate::http::session::ServerState;

/// Where the result of one command goes.
pub(super) struct ReplyAddress {
    pub output: SharedOutput,
    /// The command's number on its stream.
    pub index: u64,
    pub size: Window,
    /// The memory of a command that waits for the directory.
    pub _reservation: Option<Box<BufferReservation>>,
}

pub(super) struct ReplyQueue {
    pub server: Arc<ServerState>,
    pub runtime: tokio::runtime::Handle,
    waker: Waker,
    queued_streams: Mutex<Vec<SharedOutput>>,
}

impl ReplyQueue {
    pub fn new(server: Arc<ServerState>, runtime: tokio::runtime::Handle, waker: Waker) -> Self {
        Self {
            server,
            runtime,
            waker,
            queued_streams: Mutex::default(),
        }
    }

    /// Ends the reader's wait for socket events.
    pub fn wake_reader(&self) {
        if let Err(error) = self.waker.wake() {
            tracing::error!(%error, "cannot wake the reader of the command streams");
        }
    }

    /// Calls `push_replies`, and queues the stream for the next flush.
    pub fn send_replies(&self, stream: &SharedOutput, push_replies: impl FnOnce(&mut Output)) {
        let mut output = stream.lock();
        push_replies(&mut output);
        if !std::mem::replace(&mut output.is_queued, true) {
            let streams = self.queued_streams.lock();
            (streams.unwrap_or_else(PoisonError::into_inner)).push(stream.clone());
        }
    }

    /// Answers the commands with `indexes`, which were not submitted.
    pub fn send_error(&self, stream: &SharedOutput, indexes: Vec<u64>, error: ApiError) {
        (self.server.metrics).record_command_errors(&error, indexes.len());
        self.send_replies(stream, |output| output.push_error(indexes, error));
    }

    /// Sends one result per address, or one error to all of them. Each stream first gets `hint`.
    pub fn send_results(
        &self,
        addresses: &[ReplyAddress],
        hint: Option<&StreamReply>,
        mut results: ApiResult<impl Iterator<Item = ApiResult<CommandResult>>>,
    ) {
        let mut results = std::iter::from_fn(|| match &mut results {
            Ok(results) => results.next(),
            Err(error) => Some(Err(error.clone())),
        })
        .map(|result| {
            result.inspect_err(|error| self.server.metrics.record_command_errors(error, 1))
        });
        for addresses in addresses.chunk_by(|left, right| left.output.is_same(&right.output)) {
            let mut window = Window::default();
            (addresses.iter()).for_each(|address| window.add_window(address.size));
            let indexes = addresses.iter().map(|address| address.index);
            self.send_replies(&addresses[0].output, |output| {
                hint.inspect(|hint| output.push_reply(hint));
                output.push_results(window, indexes.zip(&mut results));
            });
        }
    }

    pub fn flush_streams(&self) {
        let streams = self.queued_streams.lock();
        let streams = std::mem::take(&mut *streams.unwrap_or_else(PoisonError::into_inner));
        for stream in streams {
            let mut output = stream.lock();
            output.is_queued = false;
            output.flush_bytes();
            if output.is_reader_waiting && !output.is_blocked() {
                output.is_reader_waiting = false;
                self.wake_reader();
            }
        }
    }
}
