//! Replays a command of format 1, whose record has its operations but not their effects.

use crate::state::{Execution, RecordError, RegionState};
use crate::{CommandOutcome, FeedEntry};

impl RegionState {
    /// Executes a command of format 1 again. `bytes` is the encoding of `entry`.
    pub(in crate::state) fn apply_format_1_command(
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
