//! Applies a logged command on a replica.
//!
//! Invariant: a command without outputs is not decoded, so applying it allocates nothing.

use super::deliveries::Payload;
use super::effect::{Effect, Imbalance};
use super::execution::Execution;
use super::{AppliedRecord, Arrival, RecordError, RegionState};
use crate::codec::{Reader, check_field, write_value};
use crate::record::LoggedCommand;
use crate::{CommandKey, CommandOutcome, FeedEntry, NoticeKind, Operation, OperationOutput};

impl RegionState {
    pub(super) fn apply_command(
        &mut self,
        command: &LoggedCommand,
        format_version: u8,
        summary: &mut AppliedRecord,
    ) -> Result<(), RecordError> {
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
        self.apply_effects(command.effects, &operations, summary)
    }

    /// Applies the encoded `effects` of `operations`, and checks that they balance.
    pub(super) fn apply_effects(
        &mut self,
        effects: &[u8],
        operations: &[Operation],
        summary: &mut AppliedRecord,
    ) -> Result<(), RecordError> {
        let (mut reader, mut imbalance) = (Reader::new(effects), Imbalance::default());
        while !reader.is_empty() {
            let mut effect = reader.read_value()?;
            if let Effect::PutEntry {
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
                Effect::Notice(_, notice) if notice.kind != NoticeKind::AccountArrived => {
                    (summary.notices).push((
                        notice.account,
                        notice.kind,
                        self.command_count.wrapping_add(1),
                    ));
                }
                _ => {}
            }
            self.apply_effect(effect, None, &mut imbalance)?;
        }
        match imbalance.0 {
            0 => Ok(()),
            _ => Err(RecordError::UnbalancedEffects),
        }
    }

    /// Executes a command of format 1 again. `bytes` is the encoding of `entry`.
    pub(super) fn apply_format_1_command(
        &mut self,
        fingerprint: u64,
        entry: &FeedEntry,
        bytes: &[u8],
    ) -> Result<(), RecordError> {
        let FeedEntry {
            command, outcome, ..
        } = entry;
        (self.keys).apply_result(command.key, fingerprint, entry.tick, outcome);
        if matches!(outcome, CommandOutcome::Applied { .. }) {
            let result = Execution::new(self, None).execute_operations(&command.operations);
            result.map_err(|(_, refusal)| refusal)?;
        }
        self.command_count = entry.sequence;
        (self.feed).push(entry.sequence, command.changes_totals(outcome), bytes);
        Ok(())
    }
}
