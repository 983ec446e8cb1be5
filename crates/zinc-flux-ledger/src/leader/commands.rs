//! Exactly-once execution of commands.
//!
//! Invariant: a command's effects, key and result join one record, so they commit together.

mod batch;

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::{IDLE_RECORD_BYTES, RegionLeader};
use crate::codec::write_value;
use crate::limits::MAX_RECORD_WRITE_BYTES;
use crate::record::{Event, LoggedCommand};
use crate::state::{Execution, LeaderParts, Undo};
use crate::{Command, CommandError, CommandKey, CommandOutcome, CommandReply};

/// The encoded parts of the command that is being executed.
#[derive(Default)]
pub(super) struct CommandBuffers {
    operations: Vec<u8>,
    pub effects: Vec<u8>,
    feed_entry: Vec<u8>,
}

impl CommandBuffers {
    pub fn clear(&mut self) {
        for buffer in [
            &mut self.operations,
            &mut self.effects,
            &mut self.feed_entry,
        ] {
            buffer.clear();
            buffer.shrink_to(IDLE_RECORD_BYTES);
        }
    }

    /// Starts `command`, and returns the hash of its operations.
    pub(super) fn begin_command(&mut self, command: &Command) -> u64 {
        self.clear();
        write_value(&command.operations, &mut self.operations);
        xxh3_64(&self.operations)
    }
}

impl RegionLeader {
    /// Executes `command` unless its key is known, in which case it returns the first result.
    /// `unix_time_ms` dates its entry in the feed.
    ///
    /// The result reflects uncommitted state, also for a duplicate or an error. It may leave the
    /// region only after the open record and all earlier ones have committed.
    pub fn execute_command(
        &mut self,
        command: &Command,
        unix_time_ms: u64,
    ) -> Result<CommandReply, CommandError> {
        self.log_key_clock();
        self.execute_and_log(command, unix_time_ms)
    }

    /// Like [`execute_command`](Self::execute_command), for an open tick.
    pub(crate) fn execute_tick_command(
        &mut self,
        command: &Command,
        unix_time_ms: u64,
    ) -> Result<CommandReply, CommandError> {
        if let Some(clock) = &mut self.clock {
            clock.has_tick_command = true;
        }
        self.registry_facts.locations = self.tick_searches.list_locations(command.key);
        let result = self.execute_and_log(command, unix_time_ms);
        self.registry_facts.locations.clear();
        if matches!(result, Err(CommandError::AccountUnresolved { .. })) {
            self.record_tick_miss(command);
        }
        if matches!(result, Err(CommandError::Unavailable { .. })) {
            self.view_checks.record_tick_miss(command.key);
        }
        result
    }

    /// Logs `key` for the administrative `request`, and returns whether the key is new. Only then may
    /// the caller execute the request, in the same record.
    pub fn store_request_key(
        &mut self,
        key: CommandKey,
        request: &impl Serialize,
        unix_time_ms: u64,
    ) -> Result<bool, CommandError> {
        self.log_key_clock();
        let mut encoded_request = Vec::new();
        write_value(request, &mut encoded_request);
        let fingerprint = xxh3_64(&encoded_request);
        if self.logged.find_reply(key, fingerprint, &[])?.is_some() {
            return Ok(false);
        }
        self.check_key_date(key, unix_time_ms)?;
        self.append_event(&Event::RequestKey { key, fingerprint });
        Ok(true)
    }

    fn check_key_date(&self, key: CommandKey, present_ms: u64) -> Result<(), CommandError> {
        let ahead_ms = key.get_unix_time_ms().saturating_sub(present_ms);
        let max_clock_skew_ms =
            u64::try_from(self.config.max_clock_skew.as_millis()).unwrap_or(u64::MAX);
        if ahead_ms > max_clock_skew_ms {
            return Err(CommandError::KeyInFuture {
                key,
                ahead_ms,
                max_clock_skew_ms,
            });
        }
        Ok(())
    }

    pub(super) fn begin_execution(&mut self, unix_time_ms: u64) -> Execution<'_> {
        let parts = LeaderParts {
            fields: &mut self.fields,
            undo_log: &mut self.undo_log,
            effects: &mut self.command_buffers.effects,
            registry_facts: &self.registry_facts,
            unrouted_accounts: &mut self.unrouted_accounts,
            history_id: self.history_id,
            unix_time_ms,
            earliest_time_ms: (self.clock).map_or(unix_time_ms, |clock| clock.earliest_time_ms),
        };
        Execution::new(&mut self.logged, Some(parts))
    }

    fn execute_and_log(
        &mut self,
        command: &Command,
        unix_time_ms: u64,
    ) -> Result<CommandReply, CommandError> {
        command.validate()?;
        let (key, fingerprint) = (command.key, self.command_buffers.begin_command(command));
        if let Some(reply) = self
            .logged
            .find_reply(key, fingerprint, &command.operations)?
        {
            return Ok(reply);
        }
        let present_ms = self.clock.map_or(unix_time_ms, |clock| clock.unix_time_ms);
        self.check_key_date(key, present_ms)?;
        self.logged
            .keys
            .check_capacity(&command.caller, &command.operations)?;
        self.load_command_states(command)?;

        let size = self.record.count_write_bytes();
        if size > MAX_RECORD_WRITE_BYTES {
            return Err(CommandError::InvalidSize {
                parameter: "the bytes logged by this tick".to_owned(),
                size,
                minimum: 0,
                maximum: MAX_RECORD_WRITE_BYTES,
            });
        }

        let savepoint = self.create_savepoint();
        // The command's notices follow it in the feed.
        self.logged.command_count += 1;
        let sequence = self.logged.command_count;
        let mut execution = self.begin_execution(present_ms);
        let result = execution.execute_operations(&command.operations);
        let carried_bytes = execution.carried_bytes;
        let outcome = match result {
            Ok(outputs) => CommandOutcome::Applied { outputs },
            Err((operation_index, refusal)) => {
                self.record.refused_carry_bytes += carried_bytes;
                let refusal = self
                    .resolve_refusal(command, operation_index, refusal)
                    .and_then(|refusal| self.confirm_refusal(key, refusal));
                self.roll_back_to(savepoint);
                self.command_buffers.effects.clear();
                CommandOutcome::Refused {
                    operation_index,
                    refusal: refusal.inspect_err(|_| self.logged.command_count -= 1)?,
                }
            }
        };
        let tick = self.logged.tick;
        let undo = self
            .logged
            .keys
            .insert(key, fingerprint, tick, &outcome, true);
        self.logged.keys.charge_read_values(&command.caller, &undo);
        self.undo_log.push(Undo::Command(undo));
        let buffers = &mut self.command_buffers;
        // These are the fields of a `FeedEntry`.
        let header = (sequence, unix_time_ms, tick, key, &command.caller);
        write_value(&header, &mut buffers.feed_entry);
        buffers.feed_entry.extend_from_slice(&buffers.operations);
        write_value(&outcome, &mut buffers.feed_entry);
        let logged_command = LoggedCommand {
            fingerprint: fingerprint as u32,
            has_outputs: !matches!(&outcome, CommandOutcome::Applied { outputs } if outputs.is_empty()),
            has_source_or_sink: command.changes_totals(&outcome),
            feed_entry: &buffers.feed_entry,
            effects: &buffers.effects,
        };
        logged_command.write(&mut self.record);
        self.record.forbid_deferral();
        Ok(CommandReply {
            outcome,
            tick,
            is_duplicate: false,
        })
    }
}
