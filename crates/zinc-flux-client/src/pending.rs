//! A command from its submission to its outcome.
//!
//! Invariant: every attempt has the same key and region, and a failure is reported as definite only
//! if no attempt can have taken effect.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;
use zinc_flux_api::CommandKey;

use crate::ClientError;
use crate::capacity::Permit;
use crate::connection::{Attempt, AttemptResult, EncodedCommand};
use crate::transport::{INITIAL_BACKOFF, MAX_BACKOFF};

/// An overloaded region's commands are shed after this time, unless an attempt may have run. A key
/// that is first admitted after 10 s can get 410, which leaves the outcome unknown.
const MAX_OVERLOAD_WAIT: Duration = Duration::from_secs(5);

pub(crate) struct PendingCommand {
    command: Arc<EncodedCommand>,
    key: CommandKey,
    start_time: Instant,
    /// No attempt starts after this time. `None` permits exactly one, at any time.
    retry_deadline: Option<Instant>,
    /// The commands of one reply share their error.
    latest_error: Option<Arc<ClientError>>,
    may_have_executed: bool,
    backoff_count: u8,
    sender: oneshot::Sender<AttemptResult>,
    permit: Permit,
}

impl PendingCommand {
    pub fn new(
        command: EncodedCommand,
        key: CommandKey,
        retry_timeout: Option<Duration>,
        permit: Permit,
    ) -> (Self, oneshot::Receiver<AttemptResult>) {
        const MAX_TIMEOUT: Duration = Duration::from_hours(24 * 365);
        let (start_time, (sender, receiver)) = (Instant::now(), oneshot::channel());
        let command = Self {
            command: Arc::new(command),
            key,
            start_time,
            retry_deadline: retry_timeout.map(|timeout| start_time + timeout.min(MAX_TIMEOUT)),
            latest_error: None,
            may_have_executed: false,
            backoff_count: 0,
            sender,
            permit,
        };
        (command, receiver)
    }

    pub fn get_region(&self) -> u32 {
        self.command.region
    }

    pub fn has_gets(&self) -> bool {
        self.command.get_count > 0
    }

    pub fn create_attempt(&self) -> Attempt {
        Attempt {
            command: self.command.clone(),
            deadline: self.retry_deadline,
        }
    }

    /// Returns the time after which no attempt starts, unless that has come or the caller has left.
    pub fn find_retry_deadline(&self, now: Instant) -> Option<Instant> {
        (self.retry_deadline).filter(|&deadline| now < deadline && !self.sender.is_closed())
    }

    /// Returns whether the command must leave its region's queue unsent.
    pub fn is_expired(&self, now: Instant, is_region_overloaded: bool) -> bool {
        self.sender.is_closed()
            || self.retry_deadline.is_some_and(|deadline| now >= deadline)
            || (is_region_overloaded
                && !self.may_have_executed
                && now >= self.start_time + MAX_OVERLOAD_WAIT)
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

    /// Reports a result that covers every attempt.
    pub fn send_result(self, result: AttemptResult) {
        drop(self.permit);
        // The caller may have dropped its future.
        let _ = self.sender.send(result);
    }

    /// Reports the latest error, or [`ClientError::QueueFull`] if there was no attempt.
    pub fn send_failure(mut self) {
        let cause = (self.latest_error.take()).map_or(ClientError::QueueFull, Arc::unwrap_or_clone);
        let error = match self.may_have_executed {
            true => create_unknown_outcome(self.key, cause),
            false => cause,
        };
        self.send_result(Err(error));
    }
}

pub(crate) fn create_unknown_outcome(key: CommandKey, cause: ClientError) -> ClientError {
    ClientError::OutcomeUnknown {
        key,
        cause: cause.into(),
    }
}
