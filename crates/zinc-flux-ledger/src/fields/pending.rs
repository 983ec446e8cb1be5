//! The difference between the live and the logged values of one field.
//!
//! Invariant: its cost follows the activity, not the area. A quiet field lists its moves. A busy one
//! keeps a copy of its logged values instead, which costs nothing per move.

use std::cell::RefCell;
use std::ops::Range;

use super::Flux;
use super::border::{BorderCells, for_each_net_flow};
use super::column::Column;
use super::encoding::{encode_differences, encode_sparse_cells};
use super::kernels::find_extremes;
use crate::sign::Sign;
use crate::state::Link;

/// Logged writes move at most 2^61 units between checkpoints. A cell that starts below this value
/// therefore cannot overflow, and is overdrawn exactly if it is negative as a signed value.
const MIN_LARGE_VALUE: u64 = 1 << 62;

/// Returns the most changed cells of a small difference.
fn get_max_small_count(cell_count: usize) -> usize {
    (cell_count / 32).clamp(16, 256)
}

/// Returns the most changed cells for which frequent updates of a sparse form pay.
pub(super) fn get_max_quiet_count(cell_count: usize) -> usize {
    (cell_count / 64).max(256)
}

/// Returns the most moves that a list holds, which take half a column's memory.
fn get_max_move_count(cell_count: usize) -> usize {
    (cell_count / 4).max(64)
}

/// A cell whose logged value is negative.
pub(super) struct Overdraft {
    pub cell: u32,
    pub missing_units: u64,
    pub live_value: u64,
}

/// A logged value may exceed `u64::MAX`, or is too large to tell whether it is overdrawn.
pub(super) struct LargeValues;

/// The overdrawn cells of a field, in ascending order.
pub(super) type Overdrafts = Result<Vec<Overdraft>, LargeValues>;

/// The unlogged moves of a quiet field.
#[derive(Default)]
pub(super) struct MoveList {
    pub moves: Vec<Flux>,
    /// No cell has changed by more units than this.
    moved_units: u64,
}

thread_local! {
    /// One sum per cell, and a bitmap of the written ones. Both are zero between calls.
    static MERGE_BUFFERS: RefCell<(Vec<u64>, Vec<u64>)> = RefCell::default();
}

impl MoveList {
    /// Appends `fluxes`. Returns whether a list still suits the field.
    pub fn append_fluxes(&mut self, fluxes: &[Flux], cell_count: usize) -> bool {
        let max_count = get_max_move_count(cell_count);
        let previous_count = self.moves.len();
        for &flux in fluxes.iter().filter(|flux| flux.amount != 0) {
            self.moved_units = self.moved_units.saturating_add(flux.count_units());
            self.moves.push(flux);
        }
        self.moves.len() <= max_count
            || (self.moves.len() - previous_count <= max_count && self.merge_moves(cell_count))
    }

    /// Returns whether merging the list in every tick costs more than a dense checkpoint per interval.
    pub fn is_long(&self, cell_count: usize) -> bool {
        self.moves.len() > get_max_quiet_count(cell_count)
    }

    /// Returns the non-zero difference of each cell, in ascending order.
    fn sum_moves(&self, cell_count: usize) -> Vec<(u32, u64)> {
        let sum_in_buffers = |(sums, bitmap): &mut (Vec<u64>, Vec<u64>)| {
            let word_count = cell_count.div_ceil(64);
            if bitmap.len() < word_count {
                (*sums, *bitmap) = (vec![0; 64 * word_count], vec![0; word_count]);
            }
            for flux in &self.moves {
                flux.for_each_addition(|cell, amount| {
                    sums[cell as usize] = sums[cell as usize].wrapping_add(amount);
                    bitmap[cell as usize / 64] |= 1 << (cell % 64);
                });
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
        };
        // The host may tick in a destructor that runs after this thread's storage is destroyed.
        MERGE_BUFFERS
            .try_with(|buffers| sum_in_buffers(&mut buffers.borrow_mut()))
            .unwrap_or_else(|_| sum_in_buffers(&mut Default::default()))
    }

    /// Replaces the moves with one per changed cell. Returns whether the difference is small.
    fn merge_moves(&mut self, cell_count: usize) -> bool {
        let differences = self.sum_moves(cell_count).into_iter();
        self.moves.clear();
        (self.moves).extend(differences.map(|(cell, amount)| Flux::from_addition(cell, amount)));
        self.moves.len() <= get_max_small_count(cell_count)
    }

    /// Returns the overdrawn cells. The latest logged writes left each of the `live` cells at least
    /// `min_margin` units from the limit towards which they moved it.
    pub fn find_overdrafts(&mut self, live: &Column, min_margin: u64) -> Overdrafts {
        let mut overdrafts = Vec::new();
        if min_margin >= self.moved_units {
            return Ok(overdrafts);
        }
        self.merge_moves(live.get_cell_count());
        // Beyond the signed range, the sign of a difference is unknown.
        i64::try_from(self.moved_units).map_err(|_| LargeValues)?;
        for flux in &self.moves {
            let (cell, live_value) = (flux.to, live.get_value(flux.to));
            match live_value.checked_sub_signed(flux.amount.cast_signed()) {
                Some(_) => {}
                None if flux.amount.cast_signed() < 0 => return Err(LargeValues),
                None => overdrafts.push(Overdraft {
                    cell,
                    missing_units: flux.amount - live_value,
                    live_value,
                }),
            }
        }
        Ok(overdrafts)
    }

    /// Returns the units by which the logged value of `cell` exceeds the live one. The moves must be
    /// merged, as they are after [`find_overdrafts`](Self::find_overdrafts) has found one.
    pub fn get_excess(&self, cell: u32) -> u64 {
        let index = self.moves.binary_search_by_key(&cell, |flux| flux.to);
        let difference = index.map_or(0, |index| self.moves[index].amount.cast_signed());
        difference.min(0).unsigned_abs()
    }

    /// Appends the differences, and returns their sum modulo 2^64.
    pub fn encode_checkpoint(&mut self, cell_count: usize, record: &mut Vec<u8>) -> u64 {
        let differences = self.sum_moves(cell_count);
        encode_sparse_cells(&differences, record);
        self.moves.clear();
        self.moved_units = 0;
        (differences.iter()).fold(0, |sum, &(_, amount)| sum.wrapping_add(amount))
    }
}

/// The logged values of a busy field.
pub(super) struct Baseline {
    /// The logged values minus the cumulative border flow, so that no transfer changes them.
    pub values: Column,
    pub has_changes: bool,
    /// The unlogged fluxes and deltas of this interval.
    write_count: usize,
    /// Whether a checkpoint of this interval had a difference that was not small.
    has_large_checkpoint: bool,
    /// A lower and an upper bound of the logged values at the baseline's creation or checkpoint.
    extremes: (u64, u64),
    /// The cells that commands and exact sinks of the open record have debited.
    pub debited_cells: Vec<Range<usize>>,
    /// The logged value of each border cell at the latest search for overdrafts.
    border_values: Vec<u64>,
}

impl Baseline {
    /// Starts from the `live` values of `quantity`, of which the moves of `list` are not logged.
    pub fn new(live: &Column, list: &MoveList, links: &[Link], quantity: usize) -> Self {
        let (mut values, moves) = (Column::Dense(live.to_vec()), &list.moves);
        let (_, max_live_value) = find_extremes(values.make_dense());
        values.add_moves(moves.iter().map(|flux| flux.invert()));
        // A cell that the open record has overdrawn is large. One that it has overflowed is not.
        let mut extremes = find_extremes(values.make_dense());
        if max_live_value.checked_add(list.moved_units).is_none() || list.moved_units == u64::MAX {
            extremes.1 = u64::MAX;
        }
        add_border_flow(&mut values, links, quantity, Sign::Debit);
        Self {
            values,
            has_changes: !moves.is_empty(),
            write_count: moves.len(),
            has_large_checkpoint: false,
            extremes,
            debited_cells: Vec::new(),
            border_values: Vec::new(),
        }
    }

    /// Returns the overdrawn cells, after logged writes of `logged_units` since the checkpoint.
    pub fn find_overdrafts(
        &mut self,
        live: &Column,
        logged_units: u64,
        border: &BorderCells,
        (links, quantity): (&[Link], usize),
    ) -> Overdrafts {
        let (min_value, max_value) = self.extremes;
        let (debited_cells, mut overdrafts) = (self.debited_cells.drain(..), Vec::new());
        if self.has_changes && max_value >= MIN_LARGE_VALUE {
            return Err(LargeValues);
        }
        if !self.has_changes || logged_units <= min_value {
            return Ok(overdrafts);
        }
        let mut check_cell = |cell: u32, value: u64| {
            if value.cast_signed() < 0 {
                overdrafts.push(Overdraft {
                    cell,
                    missing_units: value.wrapping_neg(),
                    live_value: live.get_value(cell),
                });
            }
        };
        let values = &*self.values.make_dense();
        self.border_values = border.sum_flows(links, quantity, &[]);
        for (value, &cell) in self.border_values.iter_mut().zip(border.get_cells()) {
            *value = value.wrapping_add(values[cell as usize]);
            check_cell(cell, *value);
        }
        for cell in debited_cells.flatten() {
            if values[cell].cast_signed() < 0 && border.find_index(cell as u32).is_none() {
                check_cell(cell as u32, values[cell]);
            }
        }
        overdrafts.sort_by_key(|overdraft| overdraft.cell);
        overdrafts.dedup_by_key(|overdraft| overdraft.cell);
        Ok(overdrafts)
    }

    /// Returns the units by which the logged value of `cell` exceeds the `live` one. Call it after
    /// [`find_overdrafts`](Self::find_overdrafts) has found one.
    pub fn get_excess(&self, live: &Column, cell: u32, border_index: Option<usize>) -> u64 {
        let value = match border_index {
            Some(index) => self.border_values[index],
            None => self.values.get_value(cell),
        };
        (value.cast_signed().max(0).cast_unsigned()).saturating_sub(live.get_value(cell))
    }

    pub fn count_writes(&mut self, write_count: usize) {
        self.has_changes = true;
        self.write_count = self.write_count.saturating_add(write_count);
    }

    /// Returns whether a list would not have suited the interval that ends.
    pub fn end_interval(&mut self) -> bool {
        let max_count = get_max_move_count(self.values.get_cell_count());
        (std::mem::take(&mut self.write_count) > max_count / 2)
            & std::mem::take(&mut self.has_large_checkpoint)
    }

    /// Appends the differences of the `live` values, and returns their sum modulo 2^64.
    pub fn encode_checkpoint(
        &mut self,
        live: &[u64],
        links: &[Link],
        quantity: usize,
        record: &mut Vec<u8>,
    ) -> u64 {
        add_border_flow(&mut self.values, links, quantity, Sign::Credit);
        let values = self.values.make_dense();
        let (summary, is_large) =
            encode_differences((live, values), get_max_small_count(live.len()), record);
        self.has_large_checkpoint |= is_large;
        self.extremes = summary.extremes;
        self.debited_cells.clear();
        add_border_flow(&mut self.values, links, quantity, Sign::Debit);
        self.has_changes = false;
        summary.difference_sum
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
    /// Keeps the difference unchanged after `moves` were added to the live and the logged values.
    pub fn track_logged_moves(&mut self, moves: &[Flux]) {
        if let Self::Baseline(baseline) = self {
            baseline.values.add_moves(moves.iter().copied());
            let debits = moves.iter().filter(|flux| flux.amount.cast_signed() < 0);
            (baseline.debited_cells)
                .extend(debits.map(|flux| flux.to as usize..flux.to as usize + 1));
        }
    }

    /// Includes the `additions` of a cover, which change only the logged values.
    pub fn track_cover(&mut self, additions: impl Iterator<Item = Flux>) {
        match self {
            // Each addition reduces a difference, so `moved_units` remains a bound.
            Self::Moves(list) => list.moves.extend(additions.map(Flux::invert)),
            Self::Baseline(baseline) => baseline.values.add_moves(additions),
        }
    }

    pub fn has_changes(&self) -> bool {
        match self {
            Self::Moves(list) => !list.moves.is_empty(),
            Self::Baseline(baseline) => baseline.has_changes,
        }
    }
}
