//! The logged cell columns and their balance check.
//!
//! Invariant: a cell's logged value is its stored value plus the unsettled flow of its lanes. A
//! transfer changes only its lane counter, which is contiguous in memory. *Settling* a column folds
//! `applied - sent` into the scattered border cells; a replica does so at each field checkpoint and
//! marker, and on a copy for each read.
//!
//! Stored values use wrapping arithmetic, because a write that is valid for the live value may
//! overdraw the stored one until the column is settled or checkpointed. Each wrap changes the true
//! column sum by 2^64, so a quantity is conserved exactly if all such changes cancel.

use std::collections::BTreeMap;

use multiversion::multiversion;
use zinc_flux_prefetch::{prefetch_item, prefetch_slice};

use super::parallel::map_columns;
use super::{Link, LoggedColumn};
use crate::codec::{PackedVector, Update, encode_and_overwrite};
use crate::record::Sign;
use crate::{QuantityId, RecordError};

#[derive(Clone, Debug)]
struct Column {
    stored_values: Vec<u64>,
    /// The `applied - sent` that `stored_values` includes, for each cell pair of each link.
    settled_lanes: Vec<u64>,
    /// The sums of that flow. While they are current, there is nothing to settle.
    settled_totals: FlowTotals,
}

/// The result of settling a column.
#[derive(Default)]
struct Settlement {
    imbalance: i128,
    has_wrapped: bool,
}

fn list_net_flows(link: &Link, quantity: usize) -> impl Iterator<Item = u64> {
    let [applied, sent] =
        [&link.inbound, &link.outbound].map(|end| end.counters.get_lanes(quantity));
    let get_counter = |lanes: Option<&[u64]>, pair| lanes.map_or(0, |lanes| lanes[pair]);
    (0..link.get_pair_count())
        .map(move |pair| get_counter(applied, pair).wrapping_sub(get_counter(sent, pair)))
}

/// The lane totals of one quantity over all links, modulo 2^128.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct FlowTotals {
    applied: u128,
    sent: u128,
}

impl FlowTotals {
    fn sum_links(links: &[Link], quantity: usize) -> Self {
        links.iter().fold(Self::default(), |totals, link| Self {
            applied: totals
                .applied
                .wrapping_add(link.inbound.counters.get_lane_total(quantity)),
            sent: totals
                .sent
                .wrapping_add(link.outbound.counters.get_lane_total(quantity)),
        })
    }

    fn get_net_flow(self) -> u128 {
        self.applied.wrapping_sub(self.sent)
    }
}

impl Column {
    /// Wraps `stored_values`, which include all flow that the counters of `links` state.
    fn new(stored_values: Vec<u64>, links: &[Link], quantity: usize) -> Self {
        let settled_lanes = links
            .iter()
            .flat_map(|link| list_net_flows(link, quantity))
            .collect();
        Self {
            stored_values,
            settled_lanes,
            settled_totals: FlowTotals::sum_links(links, quantity),
        }
    }

    fn prefetch_borders(&self, links: &[Link], quantity: usize) {
        prefetch_slice(&self.settled_lanes);
        for link in links {
            prefetch_slice(&link.local_cells);
            for end in [&link.inbound, &link.outbound] {
                end.counters.get_lanes(quantity).map(prefetch_slice);
            }
        }
        for link in links {
            for &cell in &link.local_cells {
                prefetch_item(&self.stored_values[cell as usize]);
            }
        }
    }

    fn settle(&mut self, links: &[Link], quantity: usize) -> Settlement {
        let totals = FlowTotals::sum_links(links, quantity);
        let previous_totals = std::mem::replace(&mut self.settled_totals, totals);
        if totals == previous_totals {
            return Settlement::default();
        }
        self.prefetch_borders(links, quantity);
        let (values, mut settled_lanes) = (
            self.stored_values.as_mut_slice(),
            self.settled_lanes.as_mut_slice(),
        );
        let (mut change, mut wrap_bits) = (0, 0);
        for link in links {
            let settled_flows = settled_lanes
                .split_off_mut(..link.get_pair_count())
                .expect("borders never change");
            for ((flow, settled_flow), &cell) in list_net_flows(link, quantity)
                .zip(settled_flows)
                .zip(&link.local_cells)
            {
                let delta = flow.wrapping_sub(std::mem::replace(settled_flow, flow));
                let old_value = values[cell as usize];
                let new_value = old_value.wrapping_add(delta);
                values[cell as usize] = new_value;
                change += i128::from(new_value) - i128::from(old_value);
                wrap_bits |= find_wrap_bit(old_value, delta.cast_signed());
            }
        }
        let expected_change = totals
            .get_net_flow()
            .wrapping_sub(previous_totals.get_net_flow());
        Settlement {
            imbalance: change.wrapping_sub_unsigned(expected_change),
            has_wrapped: wrap_bits != 0,
        }
    }
}

/// Returns 1 if `value + delta` is outside the range of `u64`, and otherwise 0, without a branch.
#[inline(always)]
pub(crate) fn find_wrap_bit(value: u64, delta: i64) -> u64 {
    // A wrap flips the top bit of the value to the sign bit of the delta.
    ((value ^ value.wrapping_add_signed(delta)) & (value ^ delta.cast_unsigned())) >> 63
}

#[derive(Debug, Default)]
pub(crate) struct Columns {
    columns: Vec<Column>,
    /// The unexplained change of each column in which a value wrapped during this record.
    imbalances: BTreeMap<usize, i128>,
}

impl Clone for Columns {
    fn clone(&self) -> Self {
        let cell_count = self
            .columns
            .first()
            .map_or(0, |column| column.stored_values.len());
        Self {
            columns: map_columns(self.columns.len(), cell_count, |index| {
                self.columns[index].clone()
            }),
            imbalances: self.imbalances.clone(),
        }
    }
}

impl Columns {
    /// Adds the next quantity, whose logged values are `values`.
    pub fn push_column(&mut self, values: Vec<u64>, links: &[Link]) {
        self.columns
            .push(Column::new(values, links, self.columns.len()));
    }

    /// Returns the logged values of `quantity`.
    pub fn get_logged_column(&self, quantity: usize, links: &[Link]) -> LoggedColumn<'_> {
        let column = &self.columns[quantity];
        let flows = links
            .iter()
            .flat_map(|link| link.local_cells.iter().zip(list_net_flows(link, quantity)));
        let unsettled_flows = flows
            .zip(&column.settled_lanes)
            .map(|((&cell, flow), &settled_flow)| (cell, flow.wrapping_sub(settled_flow)));
        LoggedColumn::new(&column.stored_values, unsettled_flows)
    }

    /// Settles `quantity` and returns its logged values.
    pub fn get_settled_values(&mut self, quantity: usize, links: &[Link]) -> &[u64] {
        self.settle_column(quantity, links);
        &self.columns[quantity].stored_values
    }

    /// Makes `values` the logged values of `quantity`, and appends the differences to `record`.
    pub fn encode_checkpoint(
        &mut self,
        quantity: usize,
        values: &[u64],
        links: &[Link],
        record: &mut Vec<u8>,
    ) {
        self.settle_column(quantity, links);
        let change =
            encode_and_overwrite(values, &mut self.columns[quantity].stored_values, record);
        self.record_imbalance(quantity, change, false);
    }

    fn settle_column(&mut self, quantity: usize, links: &[Link]) {
        let settlement = self.columns[quantity].settle(links, quantity);
        self.record_imbalance(quantity, settlement.imbalance, settlement.has_wrapped);
    }

    /// Changes the counters of `links` without changing any cell.
    pub fn rewrite_counters(&mut self, links: &mut [Link], rewrite: impl FnOnce(&mut [Link])) {
        for quantity in 0..self.columns.len() {
            self.settle_column(quantity, links);
        }
        rewrite(links);
        for column in std::mem::take(&mut self.columns) {
            self.push_column(column.stored_values, links);
        }
    }

    pub fn write_cell(&mut self, quantity: usize, cell: usize, sign: Sign, amount: u64) {
        let value = &mut self.columns[quantity].stored_values[cell];
        let (new_value, has_wrapped) = sign.apply(*value, amount);
        *value = new_value;
        self.record_wraps(quantity, sign, u64::from(has_wrapped));
    }

    /// Writes `amounts` to the cells from `first_cell` on. Returns their sum.
    pub fn write_cells(
        &mut self,
        quantity: usize,
        first_cell: usize,
        sign: Sign,
        amounts: PackedVector,
    ) -> u128 {
        let update = if sign == Sign::Credit {
            Update::Add
        } else {
            Update::Subtract
        };
        let totals = amounts.update_targets(
            update,
            &mut self.columns[quantity].stored_values[first_cell..],
        );
        self.record_wraps(quantity, sign, totals.wrap_count);
        totals.sum
    }

    pub fn apply_checkpoint(&mut self, quantity: usize, differences: PackedVector, links: &[Link]) {
        let totals = differences.update_targets(
            Update::AddSignedDifference,
            &mut self.columns[quantity].stored_values,
        );
        self.record_imbalance(
            quantity,
            totals.sum.cast_signed() - (i128::from(totals.wrap_count) << 64),
            false,
        );
        self.settle_column(quantity, links);
    }

    fn record_wraps(&mut self, quantity: usize, sign: Sign, wrap_count: u64) {
        let change = i128::from(wrap_count) << 64;
        self.record_imbalance(
            quantity,
            if sign == Sign::Debit { change } else { -change },
            false,
        );
    }

    fn record_imbalance(&mut self, quantity: usize, change: i128, has_wrapped: bool) {
        if change != 0 || has_wrapped {
            let imbalance = self.imbalances.entry(quantity).or_default();
            *imbalance = imbalance.wrapping_add(change);
        }
    }

    /// Returns the quantities that may need a field checkpoint before the record ends.
    pub fn list_wrapped_quantities(&self) -> impl Iterator<Item = usize> {
        self.imbalances.keys().copied()
    }

    /// Checks that every wrap since the previous call has been repaired.
    pub fn check_balance(&mut self, links: &[Link]) -> Result<(), RecordError> {
        while let Some((quantity, change)) = self.imbalances.pop_first() {
            let imbalance =
                change.wrapping_add(self.columns[quantity].settle(links, quantity).imbalance);
            if imbalance != 0 {
                return Err(RecordError::Unbalanced {
                    quantity: QuantityId(quantity as u16),
                    imbalance,
                });
            }
        }
        Ok(())
    }
}

/// Returns the exact sum of fewer than 2^32 values. Summing the halves separately vectorizes.
#[multiversion(targets("x86_64+avx2"))]
pub(crate) fn sum_values(values: &[u64]) -> u128 {
    let (mut low_sum, mut high_sum) = (0u64, 0u64);
    for value in values {
        low_sum = low_sum.wrapping_add(value & 0xffff_ffff);
        high_sum = high_sum.wrapping_add(value >> 32);
    }
    (u128::from(high_sum) << 32) + u128::from(low_sum)
}
