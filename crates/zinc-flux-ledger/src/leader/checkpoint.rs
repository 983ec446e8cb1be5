//! Field checkpoints, which log deferred interior flow as `live - logged`.
//!
//! Invariant: the quantities of one checkpoint group are always checkpointed together, and a record
//! in which a logged value wrapped includes its group's checkpoint. Logged cells are therefore
//! non-negative and conserved after every record and at every marker.

use super::RegionLeader;
use crate::codec::{encode_signed_difference, mix_bits};
use crate::record::write_checkpoint_header;

impl RegionLeader {
    /// Logs all deferred interior flow. Call it before a planned hand-over and at shutdown.
    pub fn checkpoint_fields(&mut self) {
        self.checkpoint_groups(|_| true);
    }

    /// Checkpoints the groups whose interval ends with the open tick. Each region and group has its
    /// own phase, so that the large records of a node do not coincide.
    pub(crate) fn checkpoint_due_fields(&mut self) {
        let interval_s = self.config.field_checkpoint_interval.as_secs_f64();
        let interval_ticks = ((interval_s * self.logged.tick_rate.get_hz()) as u64).max(1);
        let (region, phase) = (
            u64::from(self.logged.id.0),
            self.logged.tick % interval_ticks,
        );
        self.checkpoint_groups(|group| {
            mix_bits(region << 16 | u64::from(group)) % interval_ticks == phase
        });
    }

    /// Checkpoints the groups in which a logged value wrapped, and checks the balance.
    pub(crate) fn checkpoint_wrapped_fields(&mut self) {
        let groups: Vec<u16> = (self.logged.columns.list_wrapped_quantities())
            .map(|quantity| self.logged.quantities[quantity].checkpoint_group)
            .collect();
        if !groups.is_empty() {
            self.checkpoint_groups(|group| groups.contains(&group));
        }
        if let Err(error) = self.logged.columns.check_balance() {
            panic!(
                "region {} produced an unbalanced record: {error}",
                self.logged.id
            );
        }
    }

    fn checkpoint_groups(&mut self, is_selected: impl Fn(u16) -> bool) {
        for (quantity, live_column) in self.live_columns.iter().enumerate() {
            if self.has_deferred_flow[quantity]
                && is_selected(self.logged.quantities[quantity].checkpoint_group)
            {
                self.has_deferred_flow[quantity] = false;
                let start = self.record.len();
                write_checkpoint_header(quantity, &mut self.record);
                encode_signed_difference(
                    live_column,
                    &self.logged.columns.values[quantity],
                    &mut self.record,
                );
                self.logged.apply_own_entries(&self.record[start..]);
            }
        }
    }
}
