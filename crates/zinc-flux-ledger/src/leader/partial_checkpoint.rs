//! Partial field checkpoints, which cover overdrawn border cells without logging whole columns.
//!
//! A border cell that passes on its interior inflow overdraws its logged value in nearly every
//! tick. The leader then logs the live values of a few *donor* cells, which have lost what that
//! cell has gained, and credits their difference to it (journal/drained-borders.md).
//!
//! Invariant: a donor takes its live values in all quantities of the group, so they stay in step.
//! The border cell gets only quantities that really flowed, in their real direction.

use std::ops::RangeInclusive;

use super::RegionLeader;
use crate::codec::encode_sparse_differences;
use crate::record::write_checkpoint_header;

/// A border cell gets at most this multiple of its deferred flow. Donors are taken whole, so they
/// rarely add up to that flow exactly.
const MAX_FLOW_MULTIPLE: i128 = 2;

/// The settled values of one quantity that has deferred flow.
struct Field<'a> {
    live_values: &'a [u64],
    logged_values: &'a [u64],
    /// Whether the logged border values from 2^63 on stand for negative ones.
    has_overdrafts: bool,
    /// The planned change of each logged cell.
    differences: Vec<(usize, i64)>,
}

/// What one overdrawn cell takes of one quantity.
struct Cover {
    permitted_units: RangeInclusive<i64>,
    /// The units that make its logged value non-negative.
    required_units: i64,
    units: i64,
}

impl Field<'_> {
    fn create_cover(&self, border_cell: usize) -> Cover {
        let logged_value = match self.logged_values[border_cell] {
            value if self.has_overdrafts => i128::from(value.cast_signed()),
            value => i128::from(value),
        };
        let limit = (MAX_FLOW_MULTIPLE
            * (i128::from(self.live_values[border_cell]) - logged_value))
            .clamp(-logged_value, i128::from(u64::MAX) - logged_value);
        let saturate = |units: i128| units.clamp(i64::MIN.into(), i64::MAX.into()) as i64;
        Cover {
            permitted_units: saturate(limit.min(0))..=saturate(limit.max(0)),
            required_units: saturate(-logged_value),
            units: 0,
        }
    }

    /// Returns the units of `cover` after it takes `donor`, if they are permitted.
    fn add_donor(&self, cover: &Cover, donor: usize) -> Option<i64> {
        let difference = self.live_values[donor].checked_signed_diff(self.logged_values[donor])?;
        (cover.units.checked_sub(difference)).filter(|units| cover.permitted_units.contains(units))
    }
}

/// Plans the `differences` that cover `overdrawn_cells`, which ascend. It visits each cell at most
/// once, from an overdrawn one on, and returns `None` if it finds too few donors.
fn plan_differences(fields: &mut [Field], overdrawn_cells: &[usize]) -> Option<()> {
    let Some(&first_cell) = overdrawn_cells.first() else {
        return Some(());
    };
    let cell_count = fields[0].live_values.len();
    let mut candidates = (first_cell..cell_count).chain(0..first_cell);
    let mut covers = Vec::new();
    for &cell in overdrawn_cells {
        covers.clear();
        covers.extend(fields.iter().map(|field| field.create_cover(cell)));
        while let Some(index) = (covers.iter()).position(|cover| cover.units < cover.required_units)
        {
            let (logged_values, live_values) =
                (fields[index].logged_values, fields[index].live_values);
            let donor = candidates.find(|&donor| {
                logged_values[donor] > live_values[donor]
                    && (fields.iter().zip(&covers))
                        .all(|(field, cover)| field.add_donor(cover, donor).is_some())
                    && overdrawn_cells.binary_search(&donor).is_err()
            })?;
            for (field, cover) in fields.iter_mut().zip(&mut covers) {
                let units = field.add_donor(cover, donor)?;
                field.differences.push((donor, cover.units - units));
                cover.units = units;
            }
        }
        for (field, cover) in fields.iter_mut().zip(&covers) {
            field.differences.push((cell, cover.units));
        }
    }
    Some(())
}

impl RegionLeader {
    /// Covers the overdrawn border cells of `quantities`, which are those of one group that have
    /// deferred flow. No logged value of theirs may have wrapped other than by settling.
    ///
    /// Returns `None` and logs nothing if the group needs a whole checkpoint instead.
    pub(super) fn checkpoint_overdrafts(&mut self, quantities: &[usize]) -> Option<()> {
        let logged = &mut self.logged;
        for &quantity in quantities {
            logged.columns.settle_column(quantity, &logged.links);
        }
        let (mut fields, mut overdrawn_cells) = (Vec::new(), Vec::new());
        for &quantity in quantities {
            let cells = (logged.columns).list_overdrawn_cells(quantity, &logged.links)?;
            fields.push(Field {
                live_values: &self.live_columns[quantity],
                logged_values: logged.columns.get_stored_values(quantity),
                has_overdrafts: !cells.is_empty(),
                differences: Vec::with_capacity(64),
            });
            overdrawn_cells.extend(cells);
        }
        overdrawn_cells.sort_unstable();
        overdrawn_cells.dedup();
        plan_differences(&mut fields, &overdrawn_cells)?;
        let plans = Vec::from_iter(fields.into_iter().map(|field| field.differences));
        let cell_count = logged.cell_count as usize;
        for (&quantity, mut differences) in quantities.iter().zip(plans) {
            self.fields[quantity].discard_border_margin();
            differences.retain(|&(_, difference)| difference != 0);
            if !differences.is_empty() {
                differences.sort_unstable();
                self.append_entries(|record| {
                    write_checkpoint_header(quantity, record);
                    encode_sparse_differences(&differences, cell_count, record);
                });
            }
        }
        Some(())
    }
}
