//! Reads parts of a column without copying or settling all of it.

use std::ops::Range;

use crate::codec::encode_vector;

/// A whole column is read this many values at a time. It is a multiple of the codec's block length.
const CHUNK_LENGTH: usize = 4096;

/// The logged values of one quantity.
pub struct LoggedColumn<'a> {
    stored_values: &'a [u64],
    /// The wrapping amounts that `stored_values` lacks, in ascending order of cell.
    unsettled_flows: Vec<(u32, u64)>,
}

impl<'a> LoggedColumn<'a> {
    pub(super) fn new(
        stored_values: &'a [u64],
        unsettled_flows: impl Iterator<Item = (u32, u64)>,
    ) -> Self {
        let mut unsettled_flows: Vec<_> = unsettled_flows.filter(|&(_, flow)| flow != 0).collect();
        unsettled_flows.sort_unstable_by_key(|&(cell, _)| cell);
        Self {
            stored_values,
            unsettled_flows,
        }
    }

    /// Appends the values of `cells` to `values`.
    ///
    /// # Panics
    ///
    /// Panics if `cells` extends past the region's last cell.
    pub fn append_range(&self, cells: Range<usize>, values: &mut Vec<u64>) {
        let offset = values.len();
        values.extend_from_slice(&self.stored_values[cells.clone()]);
        let [start, end] = [cells.start, cells.end].map(|bound| {
            self.unsettled_flows
                .partition_point(|&(cell, _)| (cell as usize) < bound)
        });
        for &(cell, flow) in &self.unsettled_flows[start..end] {
            let value = &mut values[offset + cell as usize - cells.start];
            *value = value.wrapping_add(flow);
        }
    }

    /// Returns a copy of every value.
    pub fn to_vec(&self) -> Vec<u64> {
        let mut values = Vec::with_capacity(self.stored_values.len());
        self.append_range(0..self.stored_values.len(), &mut values);
        values
    }

    pub(super) fn encode_values(&self, output: &mut Vec<u8>) {
        self.for_each_chunk(|chunk| encode_vector(chunk, output));
    }

    pub(super) fn sum_values(&self) -> u128 {
        let mut sum = 0;
        self.for_each_chunk(|chunk| sum += super::sum_values(chunk));
        sum
    }

    fn for_each_chunk(&self, mut visit: impl FnMut(&[u64])) {
        let (cell_count, mut chunk) = (self.stored_values.len(), Vec::new());
        for start in (0..cell_count).step_by(CHUNK_LENGTH) {
            chunk.clear();
            self.append_range(start..cell_count.min(start + CHUNK_LENGTH), &mut chunk);
            visit(&chunk);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_and_encoding_match_the_settled_column() {
        let stored_values = Vec::from_iter(0..10_000);
        let flows = [(9999, 5), (4096, u64::MAX), (0, 7), (4095, 2), (4096, 9)];
        let mut expected = stored_values.clone();
        for (cell, flow) in flows {
            expected[cell as usize] = flow.wrapping_add(expected[cell as usize]);
        }
        let column = LoggedColumn::new(&stored_values, flows.into_iter());
        for cells in [0..10_000, 1..4096, 4096..4097, 10_000..10_000] {
            let mut values = vec![1];
            column.append_range(cells.clone(), &mut values);
            assert_eq!(values[1..], expected[cells]);
        }
        let (mut encoding, mut expected_encoding) = (Vec::new(), Vec::new());
        column.encode_values(&mut encoding);
        encode_vector(&expected, &mut expected_encoding);
        assert_eq!(encoding, expected_encoding);
        assert_eq!(column.sum_values(), expected.iter().sum::<u64>().into());
    }
}
