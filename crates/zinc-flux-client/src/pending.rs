//! A command from its submission to its outcome. A read is handled as a command without effect.
//!
//! Invariant: every attempt has the same key and region, and a failure is reported as definite only
//! if no attempt can have taken effect.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tokio::time::Instant;
use zinc_flux_api::binary::{MAX_READ_BYTES, ReadTarget};
use zinc_flux_api::limits::MAX_BODY_BYTES;
use zinc_flux_api::{Command, CommandKey, binary};

use crate::completion::{Completion, Outcome};
use crate::error::{ClientError, create_region_error, create_unknown_outcome};
use crate::transport::{INITIAL_BACKOFF, MAX_BACKOFF};

/// An overloaded region's commands are shed after this time, unless an attempt may have run. A key
/// that is first admitted after 10 s can get 410, which leaves the outcome unknown.
const MAX_OVERLOAD_WAIT: Duration = Duration::from_secs(5);

/// The message of a command that requires an account and has one move fits.
const INLINE_MESSAGE_BYTES: usize = 80;
/// Leaves space for the envelope of a JSON batch. No valid command is nearly as large.
pub(crate) const MAX_COMMAND_BYTES: usize = MAX_BODY_BYTES - r#"{"commands":[]}"#.len();

thread_local! {
    static ENCODING_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct EncodedCommand {
    pub region: u32,
    pub get_count: u16,
    is_read: bool,
    pub message: Message,
}

type Message = SmallVec<[u8; INLINE_MESSAGE_BYTES]>;

#[inline]
fn build_message(
    max_bytes: usize,
    encode: impl FnOnce(&mut Vec<u8>),
) -> Result<Message, ClientError> {
    ENCODING_BUFFER.with_borrow_mut(|buffer| {
        buffer.clear();
        encode(buffer);
        if buffer.len() <= INLINE_MESSAGE_BYTES {
            return Ok(SmallVec::from_slice(buffer));
        }
        match std::mem::take(buffer) {
            message if message.len() <= max_bytes => Ok(SmallVec::from_vec(message)),
            message => Err(ClientError::Invalid(format!(
                "the request has {} bytes; the limit is {max_bytes}",
                message.len()
            ))),
        }
    })
}

impl EncodedCommand {
    #[inline]
    pub fn new(command: &Command) -> Result<Self, ClientError> {
        let key = command.key;
        if uuid::Uuid::from_u128(key.0).get_version_num() != 7 {
            return Err(ClientError::Invalid(format!("key {key} is not a UUIDv7")));
        }
        Ok(Self {
            region: command.region,
            get_count: command.count_gets().try_into().unwrap_or(u16::MAX),
            is_read: false,
            message: build_message(MAX_COMMAND_BYTES, |buffer| {
                binary::encode_command(command, buffer)
            })?,
        })
    }

    #[inline]
    pub fn from_read(region: u32, target: &ReadTarget) -> Result<Self, ClientError> {
        Ok(Self {
            region,
            get_count: 0,
            is_read: true,
            message: build_message(MAX_READ_BYTES, |buffer| {
                binary::encode_read(region, target, buffer)
            })?,
        })
    }

    /// Returns the error for the case that an attempt may have executed.
    fn create_unknown_outcome(&self, cause: ClientError) -> ClientError {
        match self.is_read {
            true => cause,
            false => create_unknown_outcome(self.get_key(), cause),
        }
    }

    fn get_key(&self) -> CommandKey {
        // The key follows the length and the region.
        let bytes = self.message[binary::LENGTH_BYTES + size_of::<u32>()..].first_chunk();
        CommandKey(u128::from_be_bytes(*bytes.expect("a message has a key")))
    }
}

/// A command whose outcome is about to be sent.
pub(crate) struct FinishedCommand {
    pub region: u32,
    pub completion: Completion,
    pub outcome: Outcome,
}

/// Dropping it, as the end of the runtime does, reports an unknown outcome.
pub(crate) struct PendingCommand {
    pub command: EncodedCommand,
    /// When the dispatcher received the command.
    start_time: Option<Instant>,
    /// No attempt starts after this time. `None` permits exactly one, at any time.
    retry_deadline: Option<Instant>,
    /// The commands of one reply share their error.
    latest_error: Option<Arc<ClientError>>,
    permits_retries: bool,
    may_have_executed: bool,
    backoff_count: u8,
    completion: Option<Completion>,
}

impl Drop for PendingCommand {
    #[inline]
    fn drop(&mut self) {
        if let Some(completion) = self.completion.take() {
            let cause = create_region_error(self.get_region(), "the client's runtime has ended");
            completion.send_outcome(Err(self.command.create_unknown_outcome(cause)));
        }
    }
}

impl PendingCommand {
    #[inline]
    pub fn new(command: EncodedCommand, permits_retries: bool, completion: Completion) -> Self {
        Self {
            command,
            start_time: None,
            retry_deadline: None,
            latest_error: None,
            permits_retries,
            may_have_executed: false,
            backoff_count: 0,
            completion: Some(completion),
        }
    }

    pub fn start_timeouts(&mut self, now: Instant, retry_deadline: Instant) {
        self.start_time = Some(now);
        self.retry_deadline = self.permits_retries.then_some(retry_deadline);
    }

    pub fn get_region(&self) -> u32 {
        self.command.region
    }

    pub fn has_gets(&self) -> bool {
        self.command.get_count > 0
    }

    pub fn get_retry_deadline(&self) -> Option<Instant> {
        self.retry_deadline
    }

    fn has_caller_left(&self) -> bool {
        self.completion.as_ref().is_none_or(Completion::is_closed)
    }

    /// Returns the time after which no attempt starts, unless that has come or the caller has left.
    pub fn find_retry_deadline(&self, now: Instant) -> Option<Instant> {
        (self.retry_deadline).filter(|&deadline| now < deadline && !self.has_caller_left())
    }

    /// Returns whether the command must leave its region's queue unsent.
    pub fn is_expired(&self, now: Instant, is_region_overloaded: bool) -> bool {
        self.has_caller_left()
            || self.retry_deadline.is_some_and(|deadline| now >= deadline)
            || (is_region_overloaded
                && (self.command.is_read || !self.may_have_executed)
                && (self.start_time).is_some_and(|time| now >= time + MAX_OVERLOAD_WAIT))
    }

    pub fn record_error(&mut self, error: &Arc<ClientError>) {
        self.may_have_executed |= match &**error {
            ClientError::Problem(problem) => matches!(problem.status, 410 | 500..),
            ClientError::Invalid(_) => false,
            _ => true,
        };
        self.latest_error = Some(error.clone());
    }

    /// Records that the result of an open attempt will not be awaited.
    pub fn abandon_attempt(&mut self) {
        self.may_have_executed = true;
    }

    /// Returns the mean delay before the next attempt, which doubles with each call.
    pub fn advance_backoff(&mut self) -> Duration {
        let delay = MAX_BACKOFF.min(INITIAL_BACKOFF * (1 << self.backoff_count));
        self.backoff_count += u8::from(delay < MAX_BACKOFF);
        delay
    }

    /// Ends the command with an `outcome` that covers every attempt.
    #[inline]
    pub fn finish_with_outcome(mut self, outcome: Outcome) -> FinishedCommand {
        FinishedCommand {
            region: self.get_region(),
            completion: self.completion.take().expect("a command ends once"),
            outcome,
        }
    }

    /// Ends the command with the latest error, or [`ClientError::QueueFull`] if there was no attempt.
    pub fn finish_with_failure(mut self) -> FinishedCommand {
        let cause = (self.latest_error.take()).map_or(ClientError::QueueFull, Arc::unwrap_or_clone);
        let error = match self.may_have_executed {
            true => self.command.create_unknown_outcome(cause),
            false => cause,
        };
        self.finish_with_outcome(Err(error))
    }
}
