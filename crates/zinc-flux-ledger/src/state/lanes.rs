//! The lane counters of one end of a link.
//!
//! Invariant: a quantity that has never crossed the link has no row, and costs no memory or time.

use serde::{Deserialize, Serialize};
use zinc_flux_prefetch::{load_values, prefetch_slice};

use crate::codec::{DecodeError, PackedVector, Update, check_field, write_section_vector};
use crate::limits::MAX_QUANTITY_COUNT;

/// A tick is unlikely to write most cache lines of a longer vector of counters.
const MAX_LOADED_LANE_COUNT: usize = 1024;

/// What one end of a link knows about all lanes of one quantity.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LaneRow {
    pub quantity: usize,
    /// The sum of all amounts, modulo 2^128.
    pub total: u128,
    /// At the sender, an upper limit of the units that the receiver has not applied.
    pub escrow: u64,
}

/// Wrapping counters, with one row of `pair_count` per quantity.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(into = "StoredTable", try_from = "StoredTable")]
pub(crate) struct LaneTable {
    pair_count: usize,
    /// In the order of their first use.
    rows: Vec<LaneRow>,
    values: Vec<u64>,
    /// The index in `rows` of each quantity. Any other value is `u16::MAX`.
    row_indexes: Vec<u16>,
}

impl LaneTable {
    pub fn new(pair_count: usize) -> Self {
        Self {
            pair_count,
            ..Self::default()
        }
    }

    /// Returns the index of `quantity` in [`get_rows`](Self::get_rows).
    #[inline]
    pub fn find_row(&self, quantity: usize) -> Option<usize> {
        let index = usize::from(*self.row_indexes.get(quantity)?);
        (index < self.rows.len()).then_some(index)
    }

    #[inline]
    pub fn get_row(&self, quantity: usize) -> Option<&LaneRow> {
        Some(&self.rows[self.find_row(quantity)?])
    }

    #[inline]
    pub fn get_lanes(&self, quantity: usize) -> Option<&[u64]> {
        Some(&self.values[self.find_row(quantity)? * self.pair_count..][..self.pair_count])
    }

    pub fn get_rows(&self) -> &[LaneRow] {
        &self.rows
    }

    pub fn get_rows_mut(&mut self) -> &mut [LaneRow] {
        &mut self.rows
    }

    /// Returns each row with its counters.
    pub fn iter_rows(&self) -> impl Iterator<Item = (&LaneRow, &[u64])> {
        (self.rows.iter()).zip(self.values.chunks(self.pair_count.max(1)))
    }

    /// Returns the row and the counters of `quantity`, which start at zero.
    #[inline(always)]
    pub fn get_or_insert_row(&mut self, quantity: usize) -> (&mut LaneRow, &mut [u64]) {
        let index = (self.find_row(quantity)).unwrap_or_else(|| self.insert_row(quantity));
        let lanes = &mut self.values[index * self.pair_count..][..self.pair_count];
        (&mut self.rows[index], lanes)
    }

    #[cold]
    fn insert_row(&mut self, quantity: usize) -> usize {
        let index = self.rows.len();
        (self.row_indexes).resize(self.row_indexes.len().max(quantity + 1), u16::MAX);
        self.row_indexes[quantity] = index as u16;
        self.rows.push(LaneRow {
            quantity,
            total: 0,
            escrow: 0,
        });
        // Doubling would waste up to half of the largest part of a link.
        if self.values.len() == self.values.capacity() {
            (self.values).reserve_exact(self.pair_count * (1 + index / 8));
        }
        self.values.resize((index + 1) * self.pair_count, 0);
        index
    }

    /// Adds `amounts` to the counters of `quantity`. Returns its row and their sum.
    #[inline(always)]
    pub fn add_amounts(&mut self, quantity: usize, amounts: PackedVector) -> (&mut LaneRow, u128) {
        let (row, lanes) = self.get_or_insert_row(quantity);
        let sum = amounts.update_targets(Update::Add, lanes);
        row.total = row.total.wrapping_add(sum);
        (row, sum)
    }

    /// Appends the counters as a section.
    pub fn encode_section(&self, section: &mut Vec<u8>) {
        for (row, lanes) in self.iter_rows() {
            write_section_vector(row.quantity, lanes, section);
        }
    }

    pub fn has_shape(&self, quantity_count: usize, pair_count: usize) -> bool {
        self.pair_count == pair_count && self.row_indexes.len() <= quantity_count
    }

    pub fn prefetch_rows(&self) {
        prefetch_slice(&self.row_indexes);
        prefetch_slice(&self.rows);
        if self.values.len() <= MAX_LOADED_LANE_COUNT {
            load_values(&self.values);
        }
    }
}

/// The rows in the order of their quantities, so that equal tables have equal encodings.
#[derive(Serialize, Deserialize)]
struct StoredTable {
    pair_count: usize,
    rows: Vec<(LaneRow, Vec<u64>)>,
}

impl From<LaneTable> for StoredTable {
    fn from(table: LaneTable) -> Self {
        let rows = table.iter_rows().map(|(row, lanes)| (*row, lanes.to_vec()));
        let mut rows = Vec::from_iter(rows);
        rows.sort_unstable_by_key(|(row, _)| row.quantity);
        Self {
            pair_count: table.pair_count,
            rows,
        }
    }
}

impl TryFrom<StoredTable> for LaneTable {
    type Error = DecodeError;

    fn try_from(StoredTable { pair_count, rows }: StoredTable) -> Result<Self, DecodeError> {
        let mut table = Self::new(pair_count);
        for (row, lanes) in rows {
            let later_quantities = table.row_indexes.len()..MAX_QUANTITY_COUNT;
            let quantity = row.quantity;
            check_field(later_quantities.contains(&quantity), "quantity", quantity)?;
            check_field(lanes.len() == pair_count, "lane count", lanes.len())?;
            let (new_row, new_lanes) = table.get_or_insert_row(quantity);
            *new_row = row;
            new_lanes.copy_from_slice(&lanes);
        }
        Ok(table)
    }
}
