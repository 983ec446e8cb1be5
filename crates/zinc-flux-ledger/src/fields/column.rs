//! One wrapping `u64` per cell, stored in the form that suits the contents.
//!
//! Invariant: the form is never observable. Iteration is in ascending order of cell, and equal
//! contents have equal encodings.

use std::ops::Range;

use rustc_hash::FxHashMap;
use zinc_flux_prefetch::load_values;

use super::encoding::{CellVector, encode_dense_cells, encode_sparse_cells, get_max_sparse_count};
use super::flux::Flux;
use super::kernels::{add_values, has_few_values, sum_values};

#[derive(Clone, Debug)]
pub(super) enum Column {
    /// The non-zero values. An absent column has none, and allocates nothing.
    Sparse {
        cell_count: usize,
        values: FxHashMap<u32, u64>,
    },
    Dense(Vec<u64>),
}

impl Column {
    pub fn new(cell_count: usize) -> Self {
        let values = FxHashMap::default();
        Self::Sparse { cell_count, values }
    }

    pub fn from_values(values: Vec<u64>) -> Self {
        let mut column = Self::Dense(values);
        column.compact();
        column
    }

    pub fn decode(vector: CellVector) -> Self {
        let mut column = Self::new(vector.get_cell_count());
        column.add_vector(vector);
        column
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Sparse { .. } => encode_sparse_cells(&self.list_values(), output),
            Self::Dense(values) => encode_dense_cells(values, output),
        }
    }

    pub fn get_cell_count(&self) -> usize {
        match self {
            Self::Sparse { cell_count, .. } => *cell_count,
            Self::Dense(values) => values.len(),
        }
    }

    /// Returns the number of values that occupy memory.
    pub fn count_stored_values(&self) -> usize {
        match self {
            Self::Sparse { values, .. } => values.len(),
            Self::Dense(values) => values.len(),
        }
    }

    #[inline]
    pub fn as_dense(&self) -> Option<&[u64]> {
        match self {
            Self::Sparse { .. } => None,
            Self::Dense(values) => Some(values),
        }
    }

    #[inline]
    pub fn get_value(&self, cell: u32) -> u64 {
        match self {
            Self::Sparse { values, .. } => values.get(&cell).copied().unwrap_or(0),
            Self::Dense(values) => values[cell as usize],
        }
    }

    /// Starts loading `cell` into the cache, if the column is dense.
    #[inline(always)]
    pub fn prefetch_cell(&self, cell: u32) {
        if let Self::Dense(values) = self {
            values
                .get(cell as usize)
                .map(zinc_flux_prefetch::prefetch_item);
        }
    }

    /// Adds `amount` to `cell`, and returns its previous value.
    #[inline(always)]
    pub fn add_amount(&mut self, cell: u32, amount: u64) -> u64 {
        let Self::Dense(values) = self else {
            return self.add_sparse_amount(cell, amount);
        };
        let value = &mut values[cell as usize];
        std::mem::replace(value, value.wrapping_add(amount))
    }

    #[inline(never)]
    fn add_sparse_amount(&mut self, cell: u32, amount: u64) -> u64 {
        let Self::Sparse { cell_count, values } = self else {
            unreachable!("the column is sparse")
        };
        let value = values.entry(cell).or_default();
        let previous_value = std::mem::replace(value, value.wrapping_add(amount));
        if *value == 0 {
            values.remove(&cell);
        } else if values.len() > get_max_sparse_count(*cell_count) {
            self.make_dense();
        }
        previous_value
    }

    /// Adds `amount` to `cell`, and returns the exact change of the sum of all values.
    #[inline(always)]
    pub fn add_and_measure(&mut self, cell: u32, amount: u64) -> i128 {
        let value = self.add_amount(cell, amount);
        i128::from(value.wrapping_add(amount)) - i128::from(value)
    }

    pub fn add_moves(&mut self, moves: impl IntoIterator<Item = Flux>) {
        for flux in moves {
            flux.for_each_addition(|cell, amount| _ = self.add_amount(cell, amount));
        }
    }

    /// Adds `vector`, and returns the exact change of the sum of all values.
    pub fn add_vector(&mut self, vector: CellVector) -> i128 {
        let mut change = 0;
        if vector.is_sparse() {
            if vector.count_values() > get_max_sparse_count(self.get_cell_count()) {
                load_values(self.as_dense().unwrap_or_default());
            }
            vector.for_each_value(|cell, amount| change += self.add_and_measure(cell, amount));
        } else {
            let values = self.make_dense();
            vector
                .for_each_block(|cells, amounts| change += add_values(&mut values[cells], amounts));
        }
        change
    }

    /// Adds `other`, and returns the exact change of the sum of all values.
    pub fn add_column(&mut self, other: &Self) -> i128 {
        match other {
            Self::Sparse { values, .. } => (values.iter())
                .map(|(&cell, &amount)| self.add_and_measure(cell, amount))
                .sum(),
            Self::Dense(amounts) => add_values(self.make_dense(), amounts),
        }
    }

    /// Adds the values of `cells` to the elements of `targets`.
    pub fn add_range_to(&self, cells: Range<usize>, targets: &mut [u64]) {
        match self {
            Self::Dense(values) => drop(add_values(targets, &values[cells])),
            Self::Sparse { values, .. } if values.len() < cells.len() => {
                for (&cell, &value) in values {
                    if cells.contains(&(cell as usize)) {
                        let target = &mut targets[cell as usize - cells.start];
                        *target = target.wrapping_add(value);
                    }
                }
            }
            Self::Sparse { .. } => {
                for (cell, target) in cells.zip(targets) {
                    *target = target.wrapping_add(self.get_value(cell as u32));
                }
            }
        }
    }

    /// Returns the non-zero values.
    pub fn list_values(&self) -> Vec<(u32, u64)> {
        match self {
            Self::Sparse { values, .. } => {
                let mut values = Vec::from_iter(values.iter().map(|(&cell, &value)| (cell, value)));
                values.sort_unstable_by_key(|&(cell, _)| cell);
                values
            }
            Self::Dense(values) => super::kernels::list_values(values),
        }
    }

    pub fn sum_values(&self) -> u128 {
        match self {
            Self::Sparse { values, .. } => values.values().map(|&value| u128::from(value)).sum(),
            Self::Dense(values) => sum_values(values),
        }
    }

    pub fn to_vec(&self) -> Vec<u64> {
        let mut values = vec![0; self.get_cell_count()];
        self.add_range_to(0..values.len(), &mut values);
        values
    }

    pub fn make_dense(&mut self) -> &mut [u64] {
        if self.as_dense().is_none() {
            *self = Self::Dense(self.to_vec());
        }
        match self {
            Self::Dense(values) => values,
            Self::Sparse { .. } => unreachable!("the column is dense"),
        }
    }

    /// Frees the memory that the contents no longer need.
    pub fn compact(&mut self) {
        match self {
            Self::Sparse { values, .. } => values.shrink_to(2 * values.len()),
            // The margin keeps a column near the limit from changing its form repeatedly.
            Self::Dense(values)
                if has_few_values(values, get_max_sparse_count(values.len()) / 2) =>
            {
                *self = Self::Sparse {
                    cell_count: values.len(),
                    values: FxHashMap::from_iter(self.list_values()),
                };
            }
            Self::Dense(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::Reader;

    fn encode_column(column: &Column) -> Vec<u8> {
        let mut bytes = Vec::new();
        column.encode(&mut bytes);
        bytes
    }

    #[test]
    fn form_follows_the_contents_and_is_not_observable() {
        const CELL_COUNT: usize = 1000;
        let mut random = fastrand::Rng::with_seed(1);
        let (mut column, mut expected) = (Column::new(CELL_COUNT), vec![0u64; CELL_COUNT]);
        let mut forms = Vec::new();
        for step in 0..400 {
            let (cell, amount) = match expected.iter().position(|&value| value != 0) {
                Some(cell) if step >= 200 => (cell, expected[cell].wrapping_neg()),
                _ if step >= 200 => break,
                _ => (
                    random.usize(..CELL_COUNT),
                    random.u64(..) >> random.u32(..64),
                ),
            };
            assert_eq!(column.add_amount(cell as u32, amount), expected[cell]);
            expected[cell] = expected[cell].wrapping_add(amount);
            column.compact();
            forms.push(column.as_dense().is_some());

            let bytes = encode_column(&column);
            assert_eq!(bytes, encode_column(&Column::Dense(expected.clone())));
            let vector = CellVector::read(&mut Reader::new(&bytes), CELL_COUNT).unwrap();
            assert_eq!(Column::decode(vector).to_vec(), expected);
            assert_eq!(column.sum_values(), sum_values(&expected));
            for cells in [cell..cell + 1, 100..900] {
                let mut values = vec![0; cells.len()];
                column.add_range_to(cells.clone(), &mut values);
                assert_eq!(values, expected[cells]);
            }
        }
        forms.dedup();
        assert_eq!(forms, [false, true, false]);
        assert_eq!(column.count_stored_values(), 0);
    }
}
