//! Delivers results to streams, from whichever thread learns them.
//!
//! Invariant: a stream with new replies is queued until the next flush, so the results that one
//! commit releases share one write.

use std::sync::{Arc, Mutex, PoisonError};

use mio::Waker;
use zinc_flux_api::CommandResult;

use super::output::{Output, SharedOutput, Window};
use crate::http::problem::{ApiError, ApiResult};
use crate::http::session::ServerState;

/// The commands that one list of results answers.
pub(super) struct ReplyAddress {
    pub output: SharedOutput,
    /// The number of each on its stream, and its size.
    pub commands: Vec<(u64, Window)>,
}

impl ReplyAddress {
    pub fn new(output: &SharedOutput) -> Self {
        Self {
            output: output.clone(),
            commands: Vec::new(),
        }
    }

    pub fn add_command(&mut self, index: u64, size: Window) {
        self.commands.push((index, size));
    }

    pub fn sum_sizes(&self) -> Window {
        let mut window = Window::default();
        (self.commands.iter()).for_each(|&(_, size)| window.add_window(size));
        window
    }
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

    /// Answers a command that was not submitted.
    pub fn send_error(&self, stream: &SharedOutput, index: u64, error: ApiError) {
        let results = std::iter::once((index, Err(error)));
        self.send_replies(stream, |output| {
            output.push_results(Window::default(), results)
        });
    }

    /// Sends one result per command, or one error for all of them.
    pub fn send_results(
        &self,
        address: ReplyAddress,
        results: ApiResult<impl Iterator<Item = ApiResult<CommandResult>>>,
    ) {
        let window = address.sum_sizes();
        let indexes = address.commands.into_iter().map(|(index, _)| index);
        self.send_replies(&address.output, |output| match results {
            Ok(results) => output.push_results(window, indexes.zip(results)),
            Err(error) => {
                let errors = indexes.map(|index| (index, Err(error.clone())));
                output.push_results(window, errors)
            }
        });
    }

    pub fn flush_streams(&self) {
        let streams = self.queued_streams.lock();
        let streams = std::mem::take(&mut *streams.unwrap_or_else(PoisonError::into_inner));
        for stream in streams {
            let mut output = stream.lock();
            output.is_queued = false;
            output.flush_bytes(&self.server.response_bytes);
            if output.is_reader_waiting && !output.is_blocked() {
                output.is_reader_waiting = false;
                self.wake_reader();
            }
        }
    }
}
