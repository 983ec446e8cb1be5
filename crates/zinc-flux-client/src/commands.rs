//! Checks and encodes commands, and passes them to the dispatcher.

use std::time::UNIX_EPOCH;

use rustc_hash::FxHashMap;
use tokio::time::timeout;
use zinc_flux_api::{Command, CommandKey, CommandResult, Operation};
use zinc_flux_ledger::KeySequence;

use crate::error::{create_region_error, create_unknown_outcome};
use crate::pending::EncodedCommand;
use crate::thread_shards::{ThreadShards, get_shard_index};
use crate::{Client, ClientError};

/// Returns a new idempotency key, dated by the system clock.
pub fn generate_command_key() -> CommandKey {
    CommandKey(uuid::Uuid::now_v7().as_u128())
}

/// The consecutive keys of each region. A thread's commands are sent in groups, so each thread has
/// keys of its own.
pub(crate) type KeySequences = ThreadShards<FxHashMap<u32, KeySequence>>;

impl Client {
    /// Like [`generate_command_key`], for a command to `region`. These keys are consecutive, which
    /// makes them cheaper to generate, to look up and to store.
    pub fn generate_key(&self, region: u32) -> CommandKey {
        let unix_time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let mut keys = self.keys.get_shard(get_shard_index()).lock();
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
        let key = self.generate_key(region);
        // The operations are freed before the wait, while their memory is in the cache.
        let outcome = self.start_command(
            &Command {
                region,
                key,
                operations,
            },
            true,
        );
        outcome?.await
    }

    /// Executes `command` at most once, and retries until its outcome is known or `retry_timeout`
    /// passes. Concurrent commands share a stream and have no defined order.
    ///
    /// If the region is overloaded, it fails with an error that [`ClientError::is_shed`], at once
    /// or after up to 5 s.
    ///
    /// After any error except [`ClientError::OutcomeUnknown`], this call had no effect.
    pub async fn execute_command(&self, command: &Command) -> Result<CommandResult, ClientError> {
        (self.start_command(command, true)?).await
    }

    /// Makes one attempt at `command`, for callers with their own retry policy.
    ///
    /// After any error except [`ClientError::OutcomeUnknown`], this call had no effect.
    pub async fn send_command_once(&self, command: &Command) -> Result<CommandResult, ClientError> {
        let attempt = self.start_command(command, false)?;
        let result = timeout(self.transport.config.command_attempt_timeout, attempt).await;
        result.unwrap_or_else(|error| {
            Err(create_unknown_outcome(
                command.key,
                create_region_error(command.region, error),
            ))
        })
    }

    /// Loads the intended replicas of every region. The first command does this by itself.
    pub async fn refresh_routes(&self) -> Result<(), ClientError> {
        self.transport.refresh_routes().await
    }

    /// Queues a command, and returns the future of its outcome.
    #[inline]
    fn start_command(
        &self,
        command: &Command,
        permits_retries: bool,
    ) -> Result<impl Future<Output = Result<CommandResult, ClientError>> + use<>, ClientError> {
        let encode = || EncodedCommand::new(command);
        let outcome = (self.commands).submit_single(command.region, encode, permits_retries)?;
        Ok(async { outcome.await?.into_command_result() })
    }
}
