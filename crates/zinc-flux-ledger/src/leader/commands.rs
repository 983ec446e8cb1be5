//! Exactly-once execution of commands.
//!
//! Invariant: a command's effects, key and result join one record, so they commit together.

use xxhash_rust::xxh3::xxh3_64;

use super::RegionLeader;
use crate::codec::write_value;
use crate::limits::MAX_RECORD_WRITE_BYTES;
use crate::record::write_command;
use crate::state::{Execution, Undo};
use crate::{Command, CommandError, CommandOutcome, CommandReply};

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
        let result = self.execute_and_log(command, unix_time_ms);
        if matches!(result, Err(CommandError::AccountUnresolved { .. })) {
            self.record_tick_miss(command);
        }
        result
    }

    fn execute_and_log(
        &mut self,
        command: &Command,
        unix_time_ms: u64,
    ) -> Result<CommandReply, CommandError> {
        command.validate()?;
        let (key, fingerprint) = (command.key, self.compute_fingerprint(command));
        if let Some(reply) = self.logged.keys.find_reply(key, fingerprint)? {
            return Ok(reply);
        }
        let present_ms = self.clock.map_or(unix_time_ms, |clock| clock.unix_time_ms);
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
        self.logged.keys.check_capacity(command)?;

        let size = self.count_write_bytes();
        if size > MAX_RECORD_WRITE_BYTES {
            return Err(CommandError::InvalidSize {
                parameter: "the bytes logged by this tick or batch".to_owned(),
                size,
                minimum: 0,
                maximum: MAX_RECORD_WRITE_BYTES,
            });
        }

        let savepoint = self.create_savepoint();
        let mut execution = Execution::for_leader(
            &mut self.logged,
            &mut self.fields,
            &mut self.undo_log,
            &self.account_claims.claims,
        );
        let outcome = match execution.execute_operations(&command.operations) {
            Ok(outputs) => CommandOutcome::Applied { outputs },
            Err((operation_index, refusal)) => {
                let refusal = self.resolve_refusal(command, refusal);
                self.roll_back_to(savepoint);
                CommandOutcome::Refused {
                    operation_index,
                    refusal: refusal?,
                }
            }
        };
        let tick = self.logged.tick;
        let undo = self.logged.keys.insert(key, fingerprint, tick, &outcome);
        self.logged.command_count += 1;
        self.undo_log.push(Undo::Command(undo));
        let feed_entry = (
            self.logged.command_count,
            unix_time_ms,
            tick,
            command,
            &outcome,
        );
        write_command(fingerprint, &feed_entry, &mut self.record);
        self.is_record_deferrable = false;
        Ok(CommandReply {
            outcome,
            tick,
            is_duplicate: false,
        })
    }

    /// Hashes the encoded operations, using the end of the open record as scratch space.
    fn compute_fingerprint(&mut self, command: &Command) -> u64 {
        let start = self.record.len();
        write_value(&command.operations, &mut self.record);
        let fingerprint = xxh3_64(&self.record[start..]);
        self.record.truncate(start);
        fingerprint
    }
}
