//! Sparse, bit-packed vectors of `u64`: the one encoding of lane amounts, columns and halos.
//!
//! Invariant: the length is known from context and is not encoded. A vector is a series of blocks,
//! each with its own bit width, in which a zero costs one bit.

use std::ops::Range;

use multiversion::multiversion;
use zinc_flux_prefetch::{CACHE_LINE_BYTES, prefetch_item};

use super::block::{BLOCK_LENGTH, encode_block};
use super::unpack::{PackedBlock, Update, UpdateTotals};
use super::{DecodeError, Reader};

/// How many values ahead a long vector is prefetched.
const PREFETCH_DISTANCE: usize = 6 * BLOCK_LENGTH;
/// A block with fewer non-zero values predicts that most cache lines ahead stay untouched.
const MIN_PREFETCHED_COUNT: u32 = 3;

#[inline(always)]
fn prefetch_later_block(values: &[u64]) {
    if let Some(block) = values.get(PREFETCH_DISTANCE..PREFETCH_DISTANCE + BLOCK_LENGTH) {
        block
            .iter()
            .step_by(CACHE_LINE_BYTES / size_of::<u64>())
            .for_each(prefetch_item);
    }
}

/// Appends `values`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub(crate) fn encode_vector(values: &[u64], output: &mut Vec<u8>) {
    for (index, block) in values.chunks(BLOCK_LENGTH).enumerate() {
        prefetch_later_block(&values[index * BLOCK_LENGTH..]);
        encode_block(block, output, |_, _| {});
    }
}

/// Appends the differences `values - bases`, for [`Update::AddSignedDifference`], and overwrites
/// `bases` with `values`. Returns the exact change of their sum.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub(crate) fn encode_and_overwrite(
    values: &[u64],
    bases: &mut [u64],
    output: &mut Vec<u8>,
) -> i128 {
    let (mut low_change, mut high_change) = (0i64, 0i64);
    let mut differences = [0; BLOCK_LENGTH];
    for (index, block) in values.chunks(BLOCK_LENGTH).enumerate() {
        let bases = &mut bases[index * BLOCK_LENGTH..];
        prefetch_later_block(&values[index * BLOCK_LENGTH..]);
        prefetch_later_block(bases);
        for ((encoded, value), &base) in differences.iter_mut().zip(block).zip(&*bases) {
            let difference = value.wrapping_sub(base);
            *encoded = (difference << 1) ^ (difference >> 63).wrapping_neg();
        }
        if encode_block(&differences[..block.len()], output, |_, _| {}) == 0 {
            continue;
        }
        // Summing the halves separately vectorizes, and is exact for fewer than 2^31 values.
        for (base, &value) in bases.iter_mut().zip(block) {
            low_change += i64::from(value as u32) - i64::from(*base as u32);
            high_change += (value >> 32).cast_signed() - (*base >> 32).cast_signed();
            *base = value;
        }
    }
    (i128::from(high_change) << 32) + i128::from(low_change)
}

/// An encoded vector whose structure has been validated, so that reading it cannot fail.
#[derive(Clone, Copy)]
pub(crate) struct PackedVector<'a> {
    length: usize,
    /// Most vectors have no other block.
    first_block: PackedBlock<'a>,
}

impl<'a> PackedVector<'a> {
    /// Validates and skips a vector of `length` values.
    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>, length: usize) -> Result<Self, DecodeError> {
        let (start, mut first_block) = (reader.bytes, PackedBlock::default());
        if length > 0 {
            first_block = PackedBlock::read(start, BLOCK_LENGTH.min(length))?;
            reader.bytes = first_block.get_remainder();
        }
        let mut index = BLOCK_LENGTH;
        while index < length {
            reader.bytes =
                PackedBlock::read(reader.bytes, BLOCK_LENGTH.min(length - index))?.get_remainder();
            index += BLOCK_LENGTH;
        }
        Ok(Self {
            length,
            first_block,
        })
    }

    /// Calls `visit(indexes, block)` for each block.
    #[inline(always)]
    pub fn for_each_block(self, mut visit: impl FnMut(Range<usize>, PackedBlock<'a>)) {
        let (mut start, mut block) = (0, self.first_block);
        loop {
            let end = self.length.min(start + BLOCK_LENGTH);
            visit(start..end, block);
            if end == self.length {
                return;
            }
            start = end;
            block = PackedBlock::read(block.get_remainder(), BLOCK_LENGTH.min(self.length - start))
                .expect("the vector was validated");
        }
    }

    /// Applies each value to the element of `targets` with the same index.
    #[inline(always)]
    pub fn update_targets(self, update: Update, targets: &mut [u64]) -> UpdateTotals {
        let targets = &mut targets[..self.length];
        if self.length <= BLOCK_LENGTH {
            return self.first_block.update_targets(update, targets);
        }
        update_long_targets(self.first_block, update, targets)
    }

    /// Replaces the contents of `values`.
    pub fn copy_to(self, values: &mut Vec<u64>) {
        values.clear();
        values.resize(self.length, 0);
        self.update_targets(Update::Add, values);
    }

    pub fn to_vec(self) -> Vec<u64> {
        let mut values = Vec::new();
        self.copy_to(&mut values);
        values
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
#[inline(never)]
fn update_long_targets(
    first_block: PackedBlock,
    update: Update,
    targets: &mut [u64],
) -> UpdateTotals {
    let vector = PackedVector {
        length: targets.len(),
        first_block,
    };
    let mut totals = UpdateTotals::default();
    vector.for_each_block(
        #[inline(always)]
        |indexes, block| {
            if block.count_nonzero() >= MIN_PREFETCHED_COUNT {
                prefetch_later_block(&targets[indexes.start..]);
            }
            let targets = &mut targets[indexes];
            // A constant `update` takes its branches out of the loop of the most common case.
            let block_totals = match update {
                Update::AddSignedDifference => {
                    block.update_targets(Update::AddSignedDifference, targets)
                }
                _ => block.update_targets(update, targets),
            };
            totals.sum += block_totals.sum;
            totals.wrap_count += block_totals.wrap_count;
        },
    );
    totals
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::super::block::{DENSE_FLAG, LAST_INDEX_FLAG, LIST_FLAG};
    use super::*;

    fn decode_vector(bytes: &[u8], length: usize) -> Result<Vec<u64>, DecodeError> {
        let mut reader = Reader::new(bytes);
        let vector = PackedVector::read(&mut reader, length)?;
        reader.check_end()?;
        Ok(vector.to_vec())
    }

    #[test]
    fn round_trips_every_width_length_and_density() {
        let mut random = fastrand::Rng::with_seed(1);
        for width in 1..=64 {
            for length in [0, 1, 7, 8, 9, 42, 63, 64, 65, 200] {
                for density in [0.0, 0.05, 0.5, 0.8, 1.0] {
                    let mut draw_value = || {
                        if random.f64() < density {
                            random.u64(1..=u64::MAX >> (64 - width))
                        } else {
                            0
                        }
                    };
                    let values: Vec<u64> = (0..length).map(|_| draw_value()).collect();
                    let mut bytes = Vec::new();
                    encode_vector(&values, &mut bytes);
                    assert_eq!(decode_vector(&bytes, length), Ok(values), "width {width}");
                    if bytes.pop().is_some() {
                        assert_eq!(decode_vector(&bytes, length), Err(DecodeError::Truncated));
                    }
                }
            }
        }
    }

    #[test]
    fn encodes_the_documented_layout() {
        let mut bytes = Vec::new();
        encode_vector(&[0, 5, 0, 0, 0, 0, 0, 0, 0, 2], &mut bytes);
        encode_vector(&[1, 3], &mut bytes);
        encode_vector(&[0; 64], &mut bytes);
        assert_eq!(
            bytes,
            [3, 0b10, 0b10, 0b010_101, DENSE_FLAG | 2, 0b11_01, 0]
        );

        let mut values = [0; 42];
        (values[3], values[41]) = (5, 2);
        bytes.clear();
        encode_vector(&values, &mut bytes);
        assert_eq!(bytes, [LIST_FLAG | 3, 3, LAST_INDEX_FLAG | 41, 0b010_101]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn signed_differences_restore_the_values(pairs in vec(any::<(u64, u64)>(), 0..150)) {
            let (values, mut bases): (Vec<u64>, Vec<u64>) = pairs.into_iter().unzip();
            let mut bytes = Vec::new();
            let mut overwritten_bases = bases.clone();
            let change = encode_and_overwrite(&values, &mut overwritten_bases, &mut bytes);
            let [value_sum, base_sum] = [&values, &bases]
                .map(|values| values.iter().copied().map(i128::from).sum::<i128>());
            prop_assert_eq!((change, &overwritten_bases), (value_sum - base_sum, &values));
            let differences = PackedVector::read(&mut Reader::new(&bytes), values.len())?;
            differences.update_targets(Update::AddSignedDifference, &mut bases);
            prop_assert_eq!(bases, values);
        }
    }
}
