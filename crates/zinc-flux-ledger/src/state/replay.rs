//! Applies a logged command on a replica.
//!
//! Invariant: a command without outputs is not decoded, so applying it allocates nothing.

mod flat;

use smallvec::SmallVec;

use super::deliveries::Payload;
use super::effect::{BalanceWrite, Effect, Imbalance};
use super::{AppliedRecord, Arrival, RecordError, RegionState};
use crate::codec::{Reader, check_field, write_value};
use crate::record::{CommandEntry, LoggedCommand};
use crate::{
    CommandKey, CommandOutcome, FeedEntry, Location, NoticeKind, Operation, OperationOutput,
};

/// The accounts of this many commands are loaded together, so that their cache misses overlap.
const GROUP_LENGTH: usize = 32;

impl RegionState {
    /// Applies `entry`, and possibly commands that follow it in `reader`.
    pub(super) fn apply_commands<'a>(
        &mut self,
        entry: CommandEntry<'a>,
        reader: &mut Reader<'a>,
        summary: &mut AppliedRecord,
    ) -> Result<(), RecordError> {
        match entry {
            CommandEntry::Single(command) => self.apply_single_commands(command, reader, summary),
            CommandEntry::FlatRun(header, items) => self.apply_flat_run(header, items, summary),
        }
    }

    fn apply_single_commands<'a>(
        &mut self,
        first_command: LoggedCommand<'a>,
        reader: &mut Reader<'a>,
        summary: &mut AppliedRecord,
    ) -> Result<(), RecordError> {
        // Each command's leading balance writes are decoded, and it keeps its other effects.
        let mut commands = SmallVec::<[_; GROUP_LENGTH]>::new();
        let mut writes = SmallVec::<[_; 2 * GROUP_LENGTH]>::new();
        let later_commands = std::iter::from_fn(|| LoggedCommand::read_next(reader));
        for command in (std::iter::once(Ok(first_command)).chain(later_commands)).take(GROUP_LENGTH)
        {
            let (mut command, start) = (command?, writes.len());
            while !self.has_recorder()
                && let Some(write) = BalanceWrite::take_from(&mut command.effects)
            {
                writes.push(write);
            }
            commands.push((command, start..writes.len()));
        }
        for write in &writes {
            if let Location::Account(account) = write.location {
                self.accounts.get_table().prefetch_account(account);
            }
        }
        for (command, range) in commands {
            let operations = self.store_command(&command, reader.get_version())?;
            if self.has_recorder() {
                self.begin_recorded_command(command.feed_entry)?;
            }
            let mut imbalance = Imbalance::default();
            for &write in &writes[range] {
                self.write_balance(write, None, &mut imbalance)?;
            }
            self.apply_effects(command.effects, &operations, imbalance, summary)?;
            summary.command_count += 1;
        }
        Ok(())
    }

    /// Adds `command` to the keys and the feed. Returns its operations, if its effects may need them.
    #[inline]
    fn store_command(
        &mut self,
        command: &LoggedCommand,
        format_version: u8,
    ) -> Result<Vec<Operation>, RecordError> {
        let (mut reader, fingerprint) =
            (Reader::new(command.feed_entry), command.fingerprint.into());
        let mut entry_without_reads = None;
        let operations = if command.has_outputs {
            let mut entry: FeedEntry = reader.read_value()?;
            (self.keys).apply_result(entry.command.key, fingerprint, entry.tick, &entry.outcome);
            self.command_count = entry.sequence;
            // Format 2 retained read values, and its records must evict the same entries as they did.
            if format_version > 2
                && let CommandOutcome::Applied { outputs } = &mut entry.outcome
            {
                let output_count = outputs.len();
                outputs.retain(|output| !matches!(output, OperationOutput::Read { .. }));
                if outputs.len() < output_count {
                    write_value(&entry, entry_without_reads.insert(Vec::new()));
                }
            }
            entry.command.operations
        } else {
            let (sequence, _unix_time_ms, tick, key): (u64, u64, u64, CommandKey) =
                reader.read_value()?;
            let outputs = Vec::new();
            let outcome = CommandOutcome::Applied { outputs };
            (self.keys).insert(key, fingerprint, tick, &outcome, format_version > 3);
            self.command_count = sequence;
            Vec::new()
        };
        (self.feed).push(
            self.command_count,
            command.has_source_or_sink,
            entry_without_reads.as_deref().unwrap_or(command.feed_entry),
        );
        Ok(operations)
    }

    /// Applies the encoded `effects` of `operations`, and checks that they cancel the earlier `imbalance`.
    #[inline]
    pub(super) fn apply_effects(
        &mut self,
        effects: &[u8],
        operations: &[Operation],
        mut imbalance: Imbalance,
        summary: &mut AppliedRecord,
    ) -> Result<(), RecordError> {
        let mut reader = Reader::new(effects);
        while !reader.is_empty() {
            let mut effect = reader.read_value()?;
            if let Effect::PutEntry {
                operation_index,
                value,
                ..
            }
            | Effect::PutAccountEntry {
                operation_index,
                value,
                ..
            } = &mut effect
            {
                let index = usize::from(*operation_index);
                match operations.get(index) {
                    Some(Operation::Put {
                        value: logged_value,
                        ..
                    }) => value.clone_from(logged_value),
                    _ => check_field(false, "operation_index", index)?,
                }
            }
            match &effect {
                Effect::ReceiveDelivery(stream, delivery)
                | Effect::ReceiveHistoryDelivery {
                    stream, delivery, ..
                } => {
                    if let Payload::Account(account, _) = delivery.payload {
                        summary.arrivals.push(Arrival {
                            account,
                            from_region: stream.from_region,
                        });
                    }
                }
                &Effect::CloseAccount(account) => summary.closed_accounts.push(account),
                Effect::ReceivePayments(run) => {
                    summary.notices.extend(run.list_notices(self.command_count))
                }
                Effect::Notice(_, notice) if notice.kind != NoticeKind::AccountArrived => {
                    (summary.notices).push((
                        notice.account,
                        notice.kind,
                        self.command_count.wrapping_add(1),
                    ));
                }
                _ => {}
            }
            if self.has_recorder() {
                self.record_effect(&mut effect);
            }
            self.apply_effect(effect, None, &mut imbalance)?;
        }
        self.end_recorded_command();
        match imbalance.0 {
            0 => Ok(()),
            _ => Err(RecordError::UnbalancedEffects),
        }
    }
}
