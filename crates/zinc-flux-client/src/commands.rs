//! Checks and encodes commands, and passes them to the dispatcher.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::{self, UnboundedSender};
use tokio::time::timeout;
use zinc_flux_api::{Command, CommandKey, CommandResult, Operation, binary};
use zinc_flux_ledger::KeySequence;

use crate::capacity::Capacity;
use crate::connection::{EncodedCommand, MAX_COMMAND_BYTES};
use crate::dispatcher::{Dispatcher, create_region_error};
use crate::pending::{PendingCommand, create_unknown_outcome};
use crate::{Client, ClientConfig, ClientError};

/// A command with one or two moves fits.
const TYPICAL_MESSAGE_BYTES: usize = 96;

/// Returns a new idempotency key, dated by the system clock.
pub fn generate_command_key() -> CommandKey {
    CommandKey(uuid::Uuid::now_v7().as_u128())
}

/// The entrance to the dispatcher.
pub(crate) struct CommandQueue {
    /// It is closed before the first command, and after the dispatcher's runtime has ended.
    sender: RwLock<UnboundedSender<PendingCommand>>,
    capacity: Arc<Capacity>,
    keys: Mutex<FxHashMap<u32, KeySequence>>,
}

impl CommandQueue {
    pub fn new(config: &ClientConfig) -> Self {
        Self {
            sender: RwLock::new(mpsc::unbounded_channel().0),
            keys: Mutex::default(),
            capacity: Capacity::new(config.max_pending_command_count),
        }
    }
}

fn encode_command(command: &Command) -> Result<EncodedCommand, ClientError> {
    if uuid::Uuid::from_u128(command.key.0).get_version_num() != 7 {
        let message = format!("key {} is not a UUIDv7", command.key);
        return Err(ClientError::Invalid(message));
    }
    let mut message = Vec::with_capacity(TYPICAL_MESSAGE_BYTES);
    binary::encode_command(command, &mut message);
    if message.len() > MAX_COMMAND_BYTES {
        return Err(ClientError::Invalid(format!(
            "the command has {} bytes; the limit is {MAX_COMMAND_BYTES}",
            message.len()
        )));
    }
    Ok(EncodedCommand {
        region: command.region,
        get_count: command.count_gets(),
        message,
    })
}

impl Client {
    /// Like [`generate_command_key`], for a command to `region`. These keys are consecutive, which
    /// makes them cheaper to generate, to look up and to store.
    pub fn generate_key(&self, region: u32) -> CommandKey {
        let unix_time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let mut keys = self.command_queue.keys.lock();
        (keys.entry(region).or_default())
            .generate_key(unix_time_ms, || uuid::Uuid::new_v4().as_u128())
    }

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
            key: self.generate_key(region),
            operations,
        })
        .await
    }

    /// Executes `command` at most once, and retries until its outcome is known or `retry_timeout`
    /// passes. Concurrent commands share a stream and have no defined order.
    ///
    /// If the region is overloaded, it fails with an error that [`ClientError::is_shed`], at once
    /// or after up to 5 s.
    ///
    /// After any error except [`ClientError::OutcomeUnknown`], this call had no effect.
    pub async fn execute_command(&self, command: &Command) -> Result<CommandResult, ClientError> {
        (self.submit_command(command, Some(self.transport.config.retry_timeout))).await
    }

    /// Makes one attempt at `command`, for callers with their own retry policy.
    ///
    /// After any error except [`ClientError::OutcomeUnknown`], this call had no effect.
    pub async fn send_command_once(&self, command: &Command) -> Result<CommandResult, ClientError> {
        let attempt = self.submit_command(command, None);
        let result = timeout(self.transport.config.command_attempt_timeout, attempt).await;
        result.unwrap_or_else(|error| Err(create_unanswered_error(command, error)))
    }

    /// Loads the intended replicas of every region. The first command does this by itself.
    pub async fn refresh_routes(&self) -> Result<(), ClientError> {
        self.transport.refresh_routes().await
    }

    /// Without a `retry_timeout`, the command gets one attempt.
    async fn submit_command(
        &self,
        command: &Command,
        retry_timeout: Option<Duration>,
    ) -> Result<CommandResult, ClientError> {
        let queue = &self.command_queue;
        // A refusal costs no encoding.
        let permit =
            (queue.capacity.acquire_permit(command.region)).ok_or(ClientError::QueueFull)?;
        let (pending_command, receiver) =
            PendingCommand::new(encode_command(command)?, command.key, retry_timeout, permit);
        let result = queue.sender.read().send(pending_command);
        if let Err(mpsc::error::SendError(pending_command)) = result {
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
            let _ = sender.send(pending_command);
        }
        // Without a task budget, each poll of a `FuturesUnordered` would wake all its commands again.
        let result = tokio::task::coop::unconstrained(receiver).await;
        result.unwrap_or_else(|error| Err(create_unanswered_error(command, error)))
    }
}

fn create_unanswered_error(command: &Command, cause: impl ToString) -> ClientError {
    create_unknown_outcome(command.key, create_region_error(command.region, cause))
}
