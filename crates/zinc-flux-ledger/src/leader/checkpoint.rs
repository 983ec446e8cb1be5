//! When the leader checkpoints its fields.
//!
//! Invariant: the quantities of one checkpoint group that are in exact mode are checkpointed together,
//! so that a failover rewinds them to the same tick. Those in covered mode share only its interval.

use std::ops::Range;
use std::time::Duration;

use super::RegionLeader;
use crate::codec::mix_bits;
use crate::record::Event;
use crate::{FrequentCheckpoint, QuantityDefinition, QuantityId, WriteError};

impl RegionLeader {
    /// Logs the cells of all quantities. Call it before a planned handover and at shutdown.
    pub fn checkpoint_fields(&mut self) {
        (self.fields).checkpoint_fields(&self.logged.links, &mut self.record);
    }

    /// Like [`add_quantities`](Self::add_quantities), and also adopts the checkpoint modes of
    /// `registry`, unless the region has those of this `mode_revision` or a later one.
    pub fn update_registry(
        &mut self,
        registry: &[(QuantityDefinition, u64)],
        mode_revision: u64,
    ) -> Result<(), WriteError> {
        self.add_quantities(registry)?;
        if self.logged.checkpoint_mode_revision >= Some(mode_revision) {
            return Ok(());
        }
        let definitions = (0..).zip(&self.logged.quantities).zip(registry);
        let modes = Vec::from_iter(definitions.filter_map(|((id, current), (definition, _))| {
            let mode = definition.checkpoint_mode;
            (mode != current.checkpoint_mode).then_some((QuantityId(id), mode))
        }));
        if !modes.is_empty() {
            // A quantity that becomes exact must rewind to the same tick as its group.
            self.checkpoint_fields();
        }
        for &(quantity, mode) in &modes {
            self.fields.set_mode(quantity.0.into(), mode);
        }
        self.append_event(&Event::SetCheckpointModes(mode_revision, modes));
        Ok(())
    }

    /// Returns the groups and covered quantities that were checkpointed in most of the recent ticks.
    pub fn get_frequent_checkpoints(&self) -> &[FrequentCheckpoint] {
        self.fields.get_frequent_checkpoints()
    }

    /// Checkpoints `quantity` and returns the values of its `cells`. They may leave the region only
    /// after the open record and all earlier ones have committed.
    ///
    /// # Panics
    ///
    /// Panics if the region lacks `quantity` or one of `cells`.
    pub fn checkpoint_and_read(&mut self, quantity: QuantityId, cells: Range<usize>) -> Vec<u64> {
        let quantity = usize::from(quantity.0);
        (self.fields).log_changes(quantity, &self.logged.links, &mut self.record);
        self.fields.get_field_mut(quantity).copy_range(cells)
    }

    /// Returns the number of cells.
    pub fn get_cell_count(&self) -> u32 {
        self.logged.get_cell_count()
    }

    /// Returns the function that copies live values of `quantity`, without a checkpoint. A failover
    /// can rewind them. It panics beyond the last cell.
    pub fn find_live_column(
        &self,
        quantity: QuantityId,
    ) -> Option<impl Fn(Range<usize>) -> Vec<u64>> {
        let field = self.fields.get_field(quantity.0.into())?;
        Some(move |cells| field.copy_range(cells))
    }

    /// Checkpoints the groups whose interval ends with the open tick. Each region and group has its
    /// own phase, so that the large records of a node do not coincide. The tick's `start_time` limits
    /// the interval of a region that ticks below its rate.
    pub(crate) fn checkpoint_due_fields(&mut self, start_time: Duration) {
        let interval_s = self.config.field_checkpoint_interval.as_secs_f64();
        // A checkpoint in every n-th tick leaves at most n - 1 ticks unlogged.
        let interval_ticks = match (interval_s * self.logged.tick_rate.get_hz()) as u64 {
            tick_count @ 0..=1 => tick_count + 1,
            tick_count => tick_count,
        };
        let (region, phase) = (
            u64::from(self.logged.id.0),
            self.logged.tick % interval_ticks,
        );
        let is_due = |group| mix_bits(region << 16 | u64::from(group)) % interval_ticks == phase;
        let time_limit = (start_time, self.config.field_checkpoint_interval);
        (self.fields).end_interval(is_due, time_limit, &self.logged.links, &mut self.record);
    }
}
