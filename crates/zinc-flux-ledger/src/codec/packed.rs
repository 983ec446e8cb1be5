//! Sparse, bit-packed vectors of `u64`: the one encoding of lane amounts, columns and halos.
//!
//! Invariant: the length is known from context and is not encoded. A vector is a series of blocks,
//! each with its own bit width, in which a zero costs one bit.

use std::ops::Range;

use multiversion::multiversion;

use super::block::{BLOCK_LENGTH, encode_block};
use super::unpack::PackedBlock;
use super::{DecodeError, Reader};

/// How a packed value changes its target. The arithmetic wraps.
#[derive(Clone, Copy)]
pub(crate) enum Update {
    Add,
    Subtract,
}

/// Appends `values`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub(crate) fn encode_vector(values: &[u64], output: &mut Vec<u8>) {
    for block in values.chunks(BLOCK_LENGTH) {
        encode_block(block, output, |_, _| {});
    }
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

    /// Applies each value to the element of `targets` with the same index. Returns their sum.
    #[inline(always)]
    pub fn update_targets(self, update: Update, targets: &mut [u64]) -> u128 {
        let mut sum = 0;
        self.for_each_block(
            #[inline(always)]
            |indexes, block| {
                let targets = &mut targets[indexes];
                block.for_each_value(
                    #[inline(always)]
                    |index, value| {
                        targets[index] = match update {
                            Update::Add => targets[index].wrapping_add(value),
                            Update::Subtract => targets[index].wrapping_sub(value),
                        };
                        sum += u128::from(value);
                    },
                );
            },
        );
        sum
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

#[cfg(test)]
mod tests {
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
}
