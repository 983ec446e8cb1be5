//! Submits and retries commands.
//!
//! Invariant: every attempt of a command has the same key and region, and a failure is reported as
//! definite only if no earlier attempt can have taken effect.

use std::sync::Arc;

use parking_lot::RwLock;
use tokio::sync::mpsc::{self, UnboundedSender};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout};
use zinc_flux_api::{Command, CommandKey, CommandResult, Operation, Problem};

use crate::connection::{EncodedCommand, MAX_COMMAND_BYTES};
use crate::dispatcher::{Dispatcher, Outcome, Submission, create_region_error};
use crate::transport::{Backoff, encode_json};
use crate::{Client, ClientConfig, ClientError};

/// Returns a new idempotency key, dated by the system clock.
pub fn generate_command_key() -> CommandKey {
    CommandKey(uuid::Uuid::now_v7().as_u128())
}

/// The entrance to the dispatcher.
pub(crate) struct CommandQueue {
    /// It is closed before the first command, and after the dispatcher's runtime has ended.
    sender: RwLock<UnboundedSender<Submission>>,
    capacity: Arc<Semaphore>,
}

impl CommandQueue {
    pub fn new(config: &ClientConfig) -> Self {
        Self {
            sender: RwLock::new(mpsc::unbounded_channel().0),
            capacity: Arc::new(Semaphore::new(config.max_pending_command_count as usize)),
        }
    }

    /// Admits a command for all its attempts. The dispatcher shares the permit, because it keeps a
    /// command whose caller has dropped the future.
    fn acquire_permit(&self) -> Result<Arc<OwnedSemaphorePermit>, ClientError> {
        let permit = self.capacity.clone().try_acquire_owned();
        permit.map(Arc::new).map_err(|_| ClientError::QueueFull)
    }
}

fn encode_command(command: &Command) -> Result<Arc<EncodedCommand>, ClientError> {
    if uuid::Uuid::from_u128(command.key.0).get_version_num() != 7 {
        let message = format!("key {} is not a UUIDv7", command.key);
        return Err(ClientError::Invalid(message));
    }
    let json = encode_json(command);
    if json.len() > MAX_COMMAND_BYTES {
        let message = format!(
            "the command has {} bytes; the limit is {MAX_COMMAND_BYTES}",
            json.len()
        );
        return Err(ClientError::Invalid(message));
    }
    Ok(Arc::new(EncodedCommand {
        region: command.region,
        get_count: command.count_gets(),
        json,
    }))
}

/// Returns whether an attempt that ended with `error` may have executed its command.
fn is_outcome_unknown(error: &ClientError) -> bool {
    match error {
        ClientError::Problem(problem) => matches!(problem.status, 410 | 500..),
        ClientError::Invalid(_) => false,
        _ => true,
    }
}

impl Client {
    /// Executes `operations` atomically in `region`, under a new key.
    ///
    /// See [`Client::execute_command`] for the errors.
    pub async fn execute_operations(
        &self,
        region: u32,
        operations: Vec<Operation>,
    ) -> Result<CommandResult, ClientError> {
        self.execute_command(&Command {
            region,
            key: generate_command_key(),
            operations,
        })
        .await
    }

    /// Executes `command` at most once, and retries until its outcome is known or `retry_timeout`
    /// passes. Concurrent commands share a stream and have no defined order.
    ///
    /// After any error except [`ClientError::OutcomeUnknown`], this call had no effect.
    pub async fn execute_command(&self, command: &Command) -> Result<CommandResult, ClientError> {
        let mut backoff = Backoff::new(self.transport.config.retry_timeout);
        let (encoded, mut may_have_executed) = (encode_command(command)?, false);
        let permit = self.command_queue.acquire_permit()?;
        loop {
            let deadline = backoff.get_deadline();
            let (result, was_repeated) = self
                .submit_command(encoded.clone(), permit.clone(), Some(deadline))
                .await;
            let error = match result {
                Err(error) if !error.as_problem().is_some_and(Problem::is_final_outcome) => error,
                result => return result,
            };
            may_have_executed |= was_repeated || is_outcome_unknown(&error);
            match backoff.wait_for_retry(error).await {
                Err(cause) if may_have_executed => {
                    return Err(ClientError::OutcomeUnknown {
                        key: command.key,
                        cause: cause.into(),
                    });
                }
                result => result?,
            }
        }
    }

    /// Makes one attempt at `command`, for callers with their own retry policy.
    ///
    /// After any error except [`ClientError::OutcomeUnknown`], this call had no effect.
    pub async fn send_command_once(&self, command: &Command) -> Result<CommandResult, ClientError> {
        let encoded = encode_command(command)?;
        let attempt = self.submit_command(encoded, self.command_queue.acquire_permit()?, None);
        let result = match timeout(self.transport.config.command_attempt_timeout, attempt).await {
            Ok((result, _)) => result,
            Err(error) => Err(create_region_error(command.region, error)),
        };
        result.map_err(|error| match is_outcome_unknown(&error) {
            true => ClientError::OutcomeUnknown {
                key: command.key,
                cause: error.into(),
            },
            false => error,
        })
    }

    /// Loads the intended replicas of every region. The first command does this by itself.
    pub async fn refresh_routes(&self) -> Result<(), ClientError> {
        self.transport.refresh_routes().await
    }

    async fn submit_command(
        &self,
        command: Arc<EncodedCommand>,
        permit: Arc<OwnedSemaphorePermit>,
        repeat_deadline: Option<Instant>,
    ) -> Outcome {
        let queue = &self.command_queue;
        let (region, (sender, receiver)) = (command.region, oneshot::channel());
        let submission = Submission {
            command,
            repeat_deadline,
            sender,
            _permit: permit,
        };
        let result = queue.sender.read().send(submission);
        if let Err(mpsc::error::SendError(submission)) = result {
            let mut sender = queue.sender.write();
            if sender.is_closed() {
                let submissions;
                (*sender, submissions) = mpsc::unbounded_channel();
                tokio::spawn(Dispatcher::run_dispatcher(
                    self.transport.clone(),
                    submissions,
                ));
            }
            // If the runtime is ending, `receiver` reports it.
            let _ = sender.send(submission);
        }
        // Without a task budget, each poll of a `FuturesUnordered` would wake all its commands again.
        let outcome = tokio::task::coop::unconstrained(receiver).await;
        outcome.unwrap_or_else(|error| (Err(create_region_error(region, error)), true))
    }
}
