//! Field checkpoints, which log deferred interior flow as `live - logged`.
//!
//! Invariant: the quantities of one checkpoint group are always checkpointed together, and a record
//! in which a logged value wrapped includes its group's checkpoint. Logged cells are therefore
//! non-negative and conserved after every record and at every marker.

use super::RegionLeader;
use crate::codec::mix_bits;
use crate::record::{Sign, write_checkpoint_header};
use crate::state::Link;

/// Settling reads a lane's flow as a signed 64-bit value, which is exact for twice this many units.
const MAX_UNSETTLED_UNITS: i64 = 1 << 61;

/// What the leader tracks about one quantity's columns.
#[derive(Clone, Copy, Default)]
pub(crate) struct FieldStatus {
    /// Whether the live column may hold interior flow that is not logged.
    pub has_deferred_flow: bool,
    /// Whether the latest tick wrote most cache lines of the live column.
    pub has_dense_writes: bool,
    /// Whether the open tick has loaded the whole live column into the cache.
    pub is_cached: bool,
    /// While it is not negative, the column need not be settled.
    border_margin: BorderMargin,
}

impl FieldStatus {
    /// Notes a logged write of `units` in total.
    #[inline]
    pub fn count_logged_units(&mut self, sign: Sign, units: u128) {
        let margin = match sign {
            Sign::Debit => &mut self.border_margin.debit_units,
            Sign::Credit => &mut self.border_margin.credit_units,
        };
        *margin = margin.saturating_sub_unsigned(u64::try_from(units).unwrap_or(u64::MAX));
    }
}

/// The units that logged writes may still move before a logged border cell could wrap.
#[derive(Clone, Copy, Default)]
struct BorderMargin {
    debit_units: i64,
    credit_units: i64,
}

impl BorderMargin {
    /// Measures the margin of the settled column `values`.
    fn measure(values: &[u64], links: &[Link]) -> Self {
        let (mut debit_units, mut credit_units) = (u64::MAX, u64::MAX);
        for &cell in links.iter().flat_map(|link| &link.local_cells) {
            debit_units = debit_units.min(values[cell as usize]);
            credit_units = credit_units.min(!values[cell as usize]);
        }
        let limit = |units: u64| units.min(MAX_UNSETTLED_UNITS as u64) as i64;
        Self {
            debit_units: limit(debit_units),
            credit_units: limit(credit_units),
        }
    }

    fn get_minimum(self) -> i64 {
        self.debit_units.min(self.credit_units)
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
            let margin = field.border_margin.get_minimum();
            let is_inexact = margin < -MAX_UNSETTLED_UNITS;
            if is_inexact {
                quantities.push(quantity);
            }
            // Without deferred flow the logged values equal the live ones, which cannot wrap.
            if is_inexact || (margin < 0 && field.has_deferred_flow) {
                let values = logged.columns.get_settled_values(quantity, &logged.links);
                field.border_margin = BorderMargin::measure(values, &logged.links);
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
                field.has_deferred_flow = false;
                write_checkpoint_header(quantity, &mut self.record);
                let values = &self.live_columns[quantity];
                (logged.columns).encode_checkpoint(
                    quantity,
                    values,
                    &logged.links,
                    &mut self.record,
                );
                field.border_margin = BorderMargin::measure(values, &logged.links);
            }
        }
    }
}
