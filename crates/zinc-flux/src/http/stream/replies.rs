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
pub(super) struct ReplyAddress<'a> {
    pub output: &'a SharedOutput,
    /// The command's number on its stream.
    pub index: u64,
    pub get_count: usize,
    /// The memory of a command that waits for the directory.
    pub reservation: Option<Box<BufferReservation>>,
}

#[derive(Clone, Copy)]
struct StoredAddress {
    index: u64,
    output_index: u32,
    get_count: u32,
}

/// The addresses of the commands of one batch.
#[derive(Default)]
pub(super) struct ReplyAddresses {
    outputs: Vec<SharedOutput>,
    addresses: Vec<StoredAddress>,
    reservations: Vec<BufferReservation>,
}

impl ReplyAddresses {
    pub fn with_capacity(address_count: usize) -> Self {
        Self {
            addresses: Vec::with_capacity(address_count),
            ..Self::default()
        }
    }

    #[inline]
    pub fn push_address(&mut self, address: ReplyAddress) {
        if !(self.outputs.last()).is_some_and(|output| output.is_same(address.output)) {
            self.outputs.push(address.output.clone());
        }
        self.addresses.push(StoredAddress {
            index: address.index,
            output_index: self.outputs.len() as u32 - 1,
            get_count: address.get_count as u32,
        });
        if let Some(reservation) = address.reservation {
            self.reservations.push(*reservation);
        }
    }

    /// Moves the addresses at the ascending `positions` to a new list.
    pub fn split_off_addresses(&mut self, positions: &[usize]) -> Self {
        let (mut all_positions, mut positions) = (0.., positions.iter().copied().peekable());
        let is_selected = |_: &mut StoredAddress| {
            (all_positions.next()).is_some_and(|position| positions.next_if_eq(&position).is_some())
        };
        Self {
            outputs: self.outputs.clone(),
            addresses: self.addresses.extract_if(.., is_selected).collect(),
            reservations: Vec::new(),
        }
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

    /// Answers the commands with `indexes`, which were not submitted.
    pub fn send_error(&self, stream: &SharedOutput, indexes: Vec<u64>, error: ApiError) {
        (self.server.metrics).record_command_errors(&error, indexes.len());
        self.send_replies(stream, |output| output.push_result(indexes, Err(error)));
    }

    /// Sends `encode_result` of each position to its address, after `hint`. `repeats_result` returns
    /// whether a position has the result of the previous one, which is then not encoded again.
    pub fn send_results(
        &self,
        addresses: &ReplyAddresses,
        hint: Option<&StreamReply>,
        repeats_result: impl Fn(usize) -> bool,
        mut encode_result: impl FnMut(usize) -> ApiResult<CommandResult>,
    ) {
        let mut positions = 0..;
        for part in
            (addresses.addresses).chunk_by(|left, right| left.output_index == right.output_index)
        {
            self.send_replies(
                &addresses.outputs[part[0].output_index as usize],
                |output| {
                    hint.inspect(|hint| output.push_reply(hint));
                    output.unanswered.subtract_window(Window {
                        command_count: part.len(),
                        get_count: part.iter().map(|address| address.get_count as usize).sum(),
                    });
                    let mut pending: Option<(ApiResult<CommandResult>, Vec<u64>)> = None;
                    let mut push_pending = |(result, indexes): (ApiResult<_>, Vec<_>)| {
                        if let Err(error) = &result {
                            (self.server.metrics).record_command_errors(error, indexes.len());
                        }
                        output.push_result(indexes, result);
                    };
                    for (address, position) in part.iter().zip(&mut positions) {
                        match &mut pending {
                            Some((_, indexes)) if repeats_result(position) => {
                                indexes.push(address.index)
                            }
                            _ => (pending.replace((encode_result(position), vec![address.index])))
                                .into_iter()
                                .for_each(&mut push_pending),
                        }
                    }
                    pending.into_iter().for_each(push_pending);
                },
            );
        }
    }

    /// Sends one `result` to every address.
    pub fn send_common_result(&self, addresses: &ReplyAddresses, result: ApiResult<CommandResult>) {
        self.send_results(addresses, None, |_| true, |_| result.clone());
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
