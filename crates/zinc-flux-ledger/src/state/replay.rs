//! Applies a logged command on a replica.
//!
//! Invariant: a command without outputs is not decoded, so applying it allocates nothing.

use super::effect::{Effect, Imbalance};
use super::execution::Execution;
use super::{RecordError, RegionState};
use crate::codec::{Reader, check_field};
use crate::record::LoggedCommand;
use crate::{CommandKey, CommandOutcome, FeedEntry, Operation};

impl RegionState {
    pub(super) fn apply_command(&mut self, command: &LoggedCommand) -> Result<(), RecordError> {
        let (mut reader, fingerprint) =
            (Reader::new(command.feed_entry), command.fingerprint.into());
        if command.has_outputs {
            let entry: FeedEntry = reader.read_value()?;
            (self.keys).apply_result(entry.command.key, fingerprint, entry.tick, &entry.outcome);
            self.apply_effects(command.effects, &entry.command.operations)?;
            self.command_count = entry.sequence;
        } else {
            let (sequence, _unix_time_ms, tick, key): (u64, u64, u64, CommandKey) =
                reader.read_value()?;
            let outputs = Vec::new();
            (self.keys).apply_result(key, fingerprint, tick, &CommandOutcome::Applied { outputs });
            self.apply_effects(command.effects, &[])?;
            self.command_count = sequence;
        }
        (self.feed).push(
            self.command_count,
            command.has_source_or_sink,
            command.feed_entry,
        );
        Ok(())
    }

    /// Applies the encoded `effects` of `operations`, and checks that they balance.
    fn apply_effects(
        &mut self,
        effects: &[u8],
        operations: &[Operation],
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
