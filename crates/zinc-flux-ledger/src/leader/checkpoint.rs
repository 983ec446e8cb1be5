//! When the leader checkpoints its fields.
//!
//! Invariant: the quantities of one checkpoint group are checkpointed together, so that a failover
//! rewinds them to the same tick.

use std::ops::Range;
use std::time::Duration;

use super::RegionLeader;
use crate::QuantityId;
use crate::codec::mix_bits;

impl RegionLeader {
    /// Logs the cells of all quantities. Call it before a planned handover and at shutdown.
    pub fn checkpoint_fields(&mut self) {
        (self.fields).checkpoint_groups(|_| true, &self.logged.links, &mut self.record);
    }

    /// Checkpoints `quantity` and returns the values of its `cells`. They may leave the region only
    /// after the open record and all earlier ones have committed.
    ///
    /// # Panics
    ///
    /// Panics if the region lacks `quantity` or one of `cells`.
    pub fn checkpoint_and_read(&mut self, quantity: QuantityId, cells: Range<usize>) -> Vec<u64> {
        let quantity = usize::from(quantity.0);
        if self.fields.has_changes(quantity) {
            let group = self.logged.quantities[quantity].checkpoint_group;
            (self.fields).checkpoint_groups(|id| id == group, &self.logged.links, &mut self.record);
        }
        self.fields.get_field_mut(quantity).copy_range(cells)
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
