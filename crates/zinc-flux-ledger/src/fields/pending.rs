//! The difference between the live and the logged values of one field.
//!
//! Invariant: its cost follows the activity, not the area. A quiet field lists its moves. A busy one
//! keeps a copy of its logged values instead, which costs nothing per move.

use std::cell::RefCell;

use super::Flux;
use super::border::for_each_net_flow;
use super::column::Column;
use super::encoding::{encode_dense_cells, encode_sparse_cells};
use super::kernels::compute_differences;
use super::tick_log::{NO_CELL, Writes};
use crate::record::Sign;
use crate::state::Link;

/// A difference is small with up to one changed cell per this many, within the limits below.
const CELLS_PER_SMALL_CHANGE: usize = 32;
const MIN_SMALL_CHANGE_COUNT: usize = 16;
const MAX_SMALL_CHANGE_COUNT: usize = 256;

/// Returns the most moves that a list keeps after merging. Twice as many take half a column's memory.
pub(super) fn get_max_move_count(cell_count: usize) -> usize {
    (cell_count / 8).max(2 * MIN_SMALL_CHANGE_COUNT)
}

/// The unlogged moves of a quiet field.
#[derive(Default)]
pub(super) struct MoveList {
    pub moves: Vec<Flux>,
    /// No cell has changed by more units than this.
    moved_units: u64,
    /// Whether the difference has been found not to be small.
    is_large: bool,
}

thread_local! {
    /// One sum per cell, and a bitmap of the written ones. Both are zero between calls.
    static MERGE_BUFFERS: RefCell<(Vec<u64>, Vec<u64>)> = RefCell::default();
}

impl MoveList {
    /// Appends `fluxes`. Returns whether a list still suits the field.
    pub fn append_fluxes(&mut self, fluxes: &[Flux], cell_count: usize) -> bool {
        let (previous_count, max_count) = (self.moves.len(), get_max_move_count(cell_count));
        for &flux in fluxes.iter().filter(|flux| flux.amount != 0) {
            let units = flux.amount.cast_signed().unsigned_abs();
            self.moved_units = self.moved_units.saturating_add(units);
            self.moves.push(flux);
        }
        self.moves.len() - previous_count <= max_count
            && (self.moves.len() <= 2 * max_count
                || self.merge_moves(cell_count).len() <= max_count)
    }

    /// Returns the non-zero difference of each cell, in ascending order.
    fn sum_moves(&self, cell_count: usize) -> Vec<(u32, u64)> {
        MERGE_BUFFERS.with_borrow_mut(|(sums, bitmap)| {
            let word_count = cell_count.div_ceil(64);
            if bitmap.len() < word_count {
                (*sums, *bitmap) = (vec![0; 64 * word_count], vec![0; word_count]);
            }
            for flux in &self.moves {
                for (cell, amount) in [
                    (flux.from, flux.amount.wrapping_neg()),
                    (flux.to, flux.amount),
                ] {
                    if cell != NO_CELL {
                        sums[cell as usize] = sums[cell as usize].wrapping_add(amount);
                        bitmap[cell as usize / 64] |= 1 << (cell % 64);
                    }
                }
            }
            let mut differences = Vec::with_capacity(2 * self.moves.len());
            for (first_cell, word) in (0..).step_by(64).zip(&mut bitmap[..word_count]) {
                while *word != 0 {
                    let cell = first_cell + word.trailing_zeros();
                    *word &= *word - 1;
                    match std::mem::take(&mut sums[cell as usize]) {
                        0 => {}
                        difference => differences.push((cell, difference)),
                    }
                }
            }
            differences
        })
    }

    /// Replaces the moves with one per changed cell.
    fn merge_moves(&mut self, cell_count: usize) -> &[Flux] {
        let differences = self.sum_moves(cell_count).into_iter();
        self.moves.clear();
        (self.moves).extend(differences.map(|(to, amount)| Flux {
            from: NO_CELL,
            to,
            amount,
        }));
        &self.moves
    }

    /// Returns whether the difference is small and a logged cell is overdrawn. The latest logged
    /// debits left at least `min_balance` in each live cell.
    pub fn has_small_overdraft(&mut self, values: &Column, min_balance: u64) -> bool {
        if self.is_large || min_balance >= self.moved_units {
            return false;
        }
        let cell_count = values.get_cell_count();
        let max_count = (cell_count / CELLS_PER_SMALL_CHANGE)
            .clamp(MIN_SMALL_CHANGE_COUNT, MAX_SMALL_CHANGE_COUNT);
        self.is_large = self.merge_moves(cell_count).len() > max_count;
        let is_overdrawn =
            |flux: &Flux| flux.amount.cast_signed() > 0 && flux.amount > values.get_value(flux.to);
        !self.is_large && self.moves.iter().any(is_overdrawn)
    }

    pub fn encode_checkpoint(&mut self, cell_count: usize, record: &mut Vec<u8>) {
        encode_sparse_cells(&self.sum_moves(cell_count), record);
        self.moves.clear();
        (self.moved_units, self.is_large) = (0, false);
    }
}

/// The logged values of a busy field.
pub(super) struct Baseline {
    /// The logged values minus the cumulative border flow, so that no transfer changes them.
    pub values: Column,
    /// The units that deferred sources and sinks have created, modulo 2^64.
    created_units: u64,
    pub has_changes: bool,
    /// Whether a list would not have suited the field since the flag was last cleared.
    pub is_busy: bool,
}

impl Baseline {
    /// Starts from the `live` values of `quantity`, of which `moves` are not logged.
    pub fn new(live: &Column, moves: &[Flux], links: &[Link], quantity: usize) -> Self {
        let mut values = Column::Dense(live.to_vec());
        Writes::Fluxes(moves).subtract_from(&mut values);
        add_border_flow(&mut values, links, quantity, Sign::Debit);
        let additions = moves.iter().filter(|flux| flux.from == NO_CELL);
        Self {
            values,
            created_units: additions.fold(0, |units, flux| units.wrapping_add(flux.amount)),
            has_changes: true,
            is_busy: true,
        }
    }

    /// Notes unlogged `writes` that have created `created_units`.
    pub fn count_writes(&mut self, writes: Writes, created_units: u64) {
        self.created_units = self.created_units.wrapping_add(created_units);
        self.has_changes = true;
        if let Writes::Fluxes(fluxes) = writes {
            self.is_busy |= fluxes.len() > get_max_move_count(self.values.get_cell_count());
        }
    }

    /// # Panics
    ///
    /// Panics if the `live` values are not conserved, which keeps the record out of the log.
    pub fn encode_checkpoint(
        &mut self,
        live: &[u64],
        links: &[Link],
        quantity: usize,
        record: &mut Vec<u8>,
    ) {
        add_border_flow(&mut self.values, links, quantity, Sign::Credit);
        let values = self.values.make_dense();
        let imbalance = compute_differences(live, values).wrapping_sub(self.created_units);
        assert_eq!(
            imbalance, 0,
            "quantity {quantity} changed without a source or sink"
        );
        self.is_busy |= !encode_dense_cells(values, record);
        values.copy_from_slice(live);
        add_border_flow(&mut self.values, links, quantity, Sign::Debit);
        (self.created_units, self.has_changes) = (0, false);
    }
}

fn add_border_flow(values: &mut Column, links: &[Link], quantity: usize, sign: Sign) {
    for_each_net_flow(links, quantity, |_, cell, flow| {
        values.add_amount(cell, sign.apply(0, flow).0);
    });
}

pub(super) enum Pending {
    Moves(MoveList),
    Baseline(Baseline),
}

impl Default for Pending {
    fn default() -> Self {
        Self::Moves(MoveList::default())
    }
}

impl Pending {
    pub fn has_changes(&self) -> bool {
        match self {
            Self::Moves(list) => !list.moves.is_empty(),
            Self::Baseline(baseline) => baseline.has_changes,
        }
    }
}
