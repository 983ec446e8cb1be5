//! Field checkpoints, which log deferred interior flow as `live - logged`.
//!
//! Invariant: the quantities of one checkpoint group are always checkpointed together, and a record
//! in which a logged value wrapped includes its group's checkpoint. Logged cells are therefore
//! non-negative and conserved after every record and at every marker.

use super::RegionLeader;
use crate::codec::mix_bits;
use crate::record::write_checkpoint_header;

/// Settling reads a lane's flow as a signed 64-bit value, which is exact for twice this many units.
const MAX_UNSETTLED_UNITS: i128 = 1 << 61;

/// What the leader tracks about one quantity's columns.
#[derive(Clone, Copy, Default)]
pub(crate) struct FieldStatus {
    /// Whether the live column may hold interior flow that is not logged.
    pub has_deferred_flow: bool,
    /// Whether the latest tick wrote most cache lines of the live column.
    pub has_dense_writes: bool,
    /// Whether the open tick has loaded the whole live column into the cache.
    pub is_cached: bool,
    /// The units that logged writes may still move before a logged border cell could wrap. While it
    /// is not negative, the column need not be settled.
    border_margin: i128,
}

impl FieldStatus {
    /// Notes a logged write of `units` in total.
    #[inline]
    pub fn count_logged_units(&mut self, units: u128) {
        self.border_margin = self.border_margin.saturating_sub_unsigned(units);
    }
}

impl RegionLeader {
    /// Logs all deferred interior flow. Call it before a planned hand-over and at shutdown.
    pub fn checkpoint_fields(&mut self) {
        self.checkpoint_groups(|_| true);
    }

    /// Checkpoints the groups whose interval ends with the open tick. Each region and group has its
    /// own phase, so that the large records of a node do not coincide.
    pub(crate) fn checkpoint_due_fields(&mut self) {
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
        self.checkpoint_groups(|group| {
            mix_bits(region << 16 | u64::from(group)) % interval_ticks == phase
        });
    }

    /// Checkpoints the groups in which a logged value wrapped, and checks the balance.
    pub(crate) fn checkpoint_wrapped_fields(&mut self) {
        let logged = &mut self.logged;
        let mut quantities = Vec::new();
        for (quantity, field) in self.fields.iter_mut().enumerate() {
            let is_inexact = field.border_margin < -MAX_UNSETTLED_UNITS;
            if is_inexact {
                quantities.push(quantity);
            }
            // Without deferred flow the logged values equal the live ones, which cannot wrap.
            if is_inexact || (field.border_margin < 0 && field.has_deferred_flow) {
                let margin = logged.columns.settle_column(quantity, &logged.links);
                field.border_margin = i128::from(margin).min(MAX_UNSETTLED_UNITS);
            }
        }
        quantities.extend(logged.columns.list_wrapped_quantities());
        quantities.retain(|&quantity| self.fields[quantity].has_deferred_flow);
        let groups: Vec<u16> = quantities
            .iter()
            .map(|&quantity| logged.quantities[quantity].checkpoint_group)
            .collect();
        if !groups.is_empty() {
            self.checkpoint_groups(|group| groups.contains(&group));
        }
        if let Err(error) = self.logged.columns.check_balance(&self.logged.links) {
            panic!(
                "region {} produced an unbalanced record: {error}",
                self.logged.id
            );
        }
    }

    fn checkpoint_groups(&mut self, is_selected: impl Fn(u16) -> bool) {
        let logged = &mut self.logged;
        for (quantity, field) in self.fields.iter_mut().enumerate() {
            if field.has_deferred_flow && is_selected(logged.quantities[quantity].checkpoint_group)
            {
                (field.has_deferred_flow, field.border_margin) = (false, 0);
                write_checkpoint_header(quantity, &mut self.record);
                let values = &self.live_columns[quantity];
                (logged.columns).encode_checkpoint(
                    quantity,
                    values,
                    &logged.links,
                    &mut self.record,
                );
            }
        }
    }
}
