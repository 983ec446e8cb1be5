//! Checks and executes the commands of a batch.
//!
//! Invariant: every command gets the result of [`RegionLeader::execute_command`]. A run only takes the
//! new flat commands that are applied without creating an account or a reason, and leaves all others to that.

use std::collections::BTreeMap;
use std::iter::Peekable;

use crate::command_batch::{BatchedCommand, Item, write_item};
use crate::limits::MAX_RECORD_WRITE_BYTES;
use crate::record::{FlatRunHeader, finish_flat_run};
use crate::state::KeyRun;
use crate::{
    AccountId, Command, CommandBatch, CommandError, CommandKey, CommandOutcome, CommandReply,
    MissingAccount, Operation, RegionLeader, RegionState,
};

/// A refused carry takes time in proportion to its account, but logs little. This bounds that time per record.
const MAX_REFUSED_CARRY_BYTES: usize = 32 << 20;

impl RegionState {
    /// Returns the indexes of the commands that name a missing account, or accept a missing offer. It may
    /// omit one, so it is only a hint.
    pub fn list_slow_commands(&self, batch: &CommandBatch) -> Vec<usize> {
        batch.prefetch_general_accounts(self.get_accounts());
        let presence = Vec::from_iter(
            self.get_accounts()
                .estimate_presence(batch.list_flat_accounts()),
        );
        (batch.select_commands(&presence))
            .filter(|(_, command)| !self.holds_accounts(command) || self.lacks_offer(command))
            .map(|(index, _)| index)
            .collect()
    }
}

impl RegionLeader {
    /// Like [`RegionState::list_slow_commands`], uncommitted changes included.
    pub fn list_slow_commands(&self, batch: &CommandBatch) -> Vec<usize> {
        self.logged.list_slow_commands(batch)
    }

    /// Adds the accounts that the commands of `batch` lack to `accounts`, and returns how many commands
    /// lack one. It loads the other accounts into the CPU cache, for the execution. A batch that
    /// [skips lookups](CommandBatch::skip_lookups) lacks none.
    pub fn collect_missing_batch_accounts(
        &mut self,
        batch: &CommandBatch,
        accounts: &mut BTreeMap<AccountId, MissingAccount>,
    ) -> usize {
        if batch.skips_lookups() {
            return 0;
        }
        let table = self.logged.get_accounts();
        batch.prefetch_accounts(table);
        let presence = Vec::from_iter(
            batch
                .list_flat_accounts()
                .map(|account| table.prefetch_account(account)),
        );
        (batch.select_commands(&presence))
            .filter(|(_, command)| self.collect_missing_accounts(command, accounts))
            .count()
    }

    /// Returns the keys of the commands that [need the current view](Self::needs_current_view).
    pub fn list_view_dependent_keys(&self, batch: &CommandBatch) -> Vec<CommandKey> {
        let select_key =
            |command: &Command| self.needs_current_view(command).then_some(command.key);
        if batch.get_flat_quantity_count() <= self.logged.quantities.len() {
            return Vec::from_iter(batch.get_general_commands().iter().filter_map(select_key));
        }
        Vec::from_iter((batch.list_commands()).filter_map(|command| select_key(&command)))
    }

    /// Executes the commands of `batch` in order, each like [`execute_command`](Self::execute_command).
    ///
    /// With `is_resent`, an earlier copy of the batch may have run. A command that it left without a
    /// result is then not executed if a later one has a result, unless the commands have no order.
    pub fn execute_batch(
        &mut self,
        batch: &CommandBatch,
        unix_time_ms: u64,
        is_resent: bool,
    ) -> Vec<Result<CommandReply, CommandError>> {
        let mut last_known_index = None;
        if is_resent && !batch.skips_lookups() {
            last_known_index = (batch.list_items().enumerate())
                .filter(|(_, command)| !self.logged.is_new_key(command.get_key()))
                .map(|(index, _)| index)
                .last();
        }
        batch.prefetch_accounts(self.logged.get_accounts());
        for &(quantity, cell) in batch.get_flat_cells() {
            self.fields.prefetch_cell(quantity.0.into(), cell);
        }
        let (mut results, mut capacity_cause) = (Vec::with_capacity(batch.len()), None);
        let mut commands = batch.list_items().peekable();
        loop {
            if capacity_cause.is_none()
                && Some(results.len()) > last_known_index
                && matches!(commands.peek(), Some(BatchedCommand::Flat(_)))
            {
                let count = self.execute_flat_run(&mut commands, batch.get_caller(), unix_time_ms);
                results.resize_with(results.len() + count, || {
                    Ok(CommandReply {
                        outcome: CommandOutcome::Applied {
                            outputs: Vec::new(),
                        },
                        tick: self.logged.tick,
                        is_duplicate: false,
                    })
                });
            }
            let Some(command) = commands.next() else {
                return results;
            };
            let command = command.to_command(batch.get_caller());
            let deferral_cause = if Some(results.len()) < last_known_index {
                Some("a later command of the batch was already executed")
            } else {
                capacity_cause = capacity_cause.or_else(|| self.find_deferral_cause(&command));
                capacity_cause
            };
            results.push(
                match deferral_cause.filter(|_| self.logged.is_new_key(command.key)) {
                    Some(cause) => command.validate().and(Err(CommandError::Unavailable {
                        cause: cause.to_owned(),
                    })),
                    None => self.execute_command(&command, unix_time_ms),
                },
            );
        }
    }

    /// Returns why `command` and the rest of its batch must wait for another record, if it must.
    fn find_deferral_cause(&self, command: &Command) -> Option<&'static str> {
        let is_carry = |operation: &Operation| matches!(operation, Operation::Carry { .. });
        if self.record.count_write_bytes() > MAX_RECORD_WRITE_BYTES {
            return Some("the earlier commands of the batch fill its log record");
        }
        (self.record.refused_carry_bytes > MAX_REFUSED_CARRY_BYTES
            && command.operations.iter().any(is_carry))
        .then_some("too many carries of large accounts were refused just before it")
    }

    /// Executes and logs the leading `commands` that form a run, and returns their number. No tick is
    /// open, so nothing reverts them.
    fn execute_flat_run<'a>(
        &mut self,
        commands: &mut Peekable<impl Iterator<Item = BatchedCommand<'a>>>,
        caller: &str,
        unix_time_ms: u64,
    ) -> usize {
        self.log_key_clock();
        let present_ms = self.clock.map_or(unix_time_ms, |clock| clock.unix_time_ms);
        let (start_offset, tick) = (self.record.len(), self.logged.tick);
        let header = FlatRunHeader {
            previous_sequence: self.logged.command_count,
            unix_time_ms,
            tick,
            caller,
        };
        let item_offset = header.write(&mut self.record);
        let mut keys = KeyRun::default();
        let (mut previous_key, mut new_key_count, mut command_count) = (None, 0, 0);
        while let Some(&BatchedCommand::Flat(command)) = commands.peek() {
            if keys.count_keys() == new_key_count || !keys.is_continued_by(command.key) {
                self.logged.keys.insert_run(&mut keys, tick);
                new_key_count = self.logged.keys.count_new_keys(command.key);
                // The keys of a block have one date.
                if new_key_count == 0
                    || self.check_key_date(command.key, present_ms).is_err()
                    || self.logged.keys.check_capacity(caller, &[]).is_err()
                    || self.record.count_write_bytes() > MAX_RECORD_WRITE_BYTES
                {
                    break;
                }
            }
            if !(self.logged).execute_flat_command(command, &mut self.fields) {
                break;
            }
            keys.push_command(command);
            let item = Item::Flat(command);
            write_item(previous_key.replace(command.key), item, &mut self.record);
            command_count += 1;
            commands.next();
        }
        self.logged.keys.insert_run(&mut keys, tick);
        self.logged.command_count += command_count as u64;
        if command_count == 0 {
            self.record.truncate(start_offset);
        } else {
            finish_flat_run(item_offset, &mut self.record);
            self.record.forbid_deferral();
        }
        command_count
    }
}
