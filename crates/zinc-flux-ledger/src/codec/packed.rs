//! Sparse, bit-packed vectors of `u64`: the one encoding of lane amounts, columns and halos.
//!
//! A vector of known length is a series of blocks of up to 64 values:
//!
//! | Field | Size | Content |
//! |---|---|---|
//! | header | 1 byte | Bit width of the largest value; `DENSE_FLAG` if no value is zero |
//! | bitmap | 1 bit per value | The non-zero values; absent if the block is dense or all zero |
//! | values | width bits each | The non-zero values, little-endian, padded to a byte |
//!
//! Zeros cost one bit and no work, so decoding time is proportional to the non-zero values.

use multiversion::multiversion;

use super::{DecodeError, Reader, check_field};

const BLOCK_LENGTH: usize = 64;
const DENSE_FLAG: u8 = 0x80;
/// A wider value at an odd bit offset would not fit one 8-byte load, so it takes 64 bits.
const MAX_UNALIGNED_WIDTH: usize = 56;

/// Appends `values`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub(crate) fn encode_vector(values: &[u64], output: &mut Vec<u8>) {
    for block in values.chunks(BLOCK_LENGTH) {
        encode_block(block, output);
    }
}

/// Appends the wrapping differences `values - bases`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub(crate) fn encode_difference(values: &[u64], bases: &[u64], output: &mut Vec<u8>) {
    encode_combined(values, bases, output, u64::wrapping_sub);
}

/// Appends the zigzag-encoded differences `values - bases`. See [`decode_zigzag`].
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub(crate) fn encode_signed_difference(values: &[u64], bases: &[u64], output: &mut Vec<u8>) {
    encode_combined(values, bases, output, |value, base| {
        let difference = value.wrapping_sub(base).cast_signed();
        ((difference << 1) ^ (difference >> 63)).cast_unsigned()
    });
}

/// Returns the wrapping difference that [`encode_signed_difference`] encoded as `value`.
#[inline]
pub(crate) fn decode_zigzag(value: u64) -> u64 {
    (value >> 1) ^ (value & 1).wrapping_neg()
}

/// Calls `visit(index, value)` for each non-zero value, without a branch per zero.
#[inline]
pub(crate) fn for_each_nonzero(values: &[u64], mut visit: impl FnMut(usize, u64)) {
    for (block_index, block) in values.chunks(BLOCK_LENGTH).enumerate() {
        for_each_set_bit(find_nonzero_values(block), |bit| {
            visit(block_index * BLOCK_LENGTH + bit, block[bit]);
        });
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn find_nonzero_values(block: &[u64]) -> u64 {
    scan_block(block).0
}

#[inline(always)]
fn for_each_set_bit(mut bitmap: u64, mut visit: impl FnMut(usize)) {
    while bitmap != 0 {
        visit(bitmap.trailing_zeros() as usize);
        bitmap &= bitmap - 1;
    }
}

/// Returns the bitmap of the non-zero values and the bitwise OR of all values.
#[inline(always)]
fn scan_block(block: &[u64]) -> (u64, u64) {
    let (mut bitmap, mut all_bits) = (0, 0);
    for (index, &value) in block.iter().enumerate() {
        bitmap |= u64::from(value != 0) << index;
        all_bits |= value;
    }
    (bitmap, all_bits)
}

#[inline(always)]
fn encode_combined(
    values: &[u64],
    bases: &[u64],
    output: &mut Vec<u8>,
    combine: impl Fn(u64, u64) -> u64,
) {
    assert_eq!(
        values.len(),
        bases.len(),
        "values and bases differ in length"
    );
    let mut block = [0; BLOCK_LENGTH];
    for (values, bases) in values.chunks(BLOCK_LENGTH).zip(bases.chunks(BLOCK_LENGTH)) {
        for ((combined, &value), &base) in block.iter_mut().zip(values).zip(bases) {
            *combined = combine(value, base);
        }
        encode_block(&block[..values.len()], output);
    }
}

#[inline(always)]
fn encode_block(block: &[u64], output: &mut Vec<u8>) {
    let (bitmap, all_bits) = scan_block(block);
    let width = match (u64::BITS - all_bits.leading_zeros()) as usize {
        0 => return output.push(0),
        width @ ..=MAX_UNALIGNED_WIDTH => width,
        _ => 64,
    };
    let value_count = bitmap.count_ones() as usize;
    let (flag, bitmap_size) = if value_count == block.len() {
        (DENSE_FLAG, 0)
    } else {
        (0, block.len().div_ceil(8))
    };
    let start = output.len();
    let end = start + 1 + bitmap_size + (value_count * width).div_ceil(8);
    // Every store writes a whole word, so the last one needs 8 bytes of slack.
    output.resize(end + 8, 0);
    let bytes = &mut output[start..];
    bytes[0] = width as u8 | flag;
    bytes[1..9].copy_from_slice(&bitmap.to_le_bytes());
    let (mut offset, mut word, mut used_bits) = (1 + bitmap_size, 0u64, 0);
    for_each_set_bit(bitmap, |bit| {
        word |= block[bit] << used_bits;
        bytes[offset..offset + 8].copy_from_slice(&word.to_le_bytes());
        used_bits += width;
        offset += used_bits / 8;
        word = word.unbounded_shr(used_bits as u32 & !7);
        used_bits %= 8;
    });
    output.truncate(end);
}

/// Reads the little-endian word at `offset`. Bytes past the end are zero.
#[inline(always)]
fn load_word(bytes: &[u8], offset: usize) -> u64 {
    match bytes.get(offset..offset + 8).and_then(<[u8]>::first_chunk) {
        Some(word) => u64::from_le_bytes(*word),
        None => load_partial_word(bytes, offset),
    }
}

#[cold]
fn load_partial_word(bytes: &[u8], offset: usize) -> u64 {
    let tail = bytes.get(offset..).unwrap_or_default();
    tail.iter()
        .rfold(0, |word, &byte| word << 8 | u64::from(byte))
}

struct BlockLayout {
    width: usize,
    bitmap: u64,
    values_offset: usize,
    end_offset: usize,
}

/// Reads the header and bitmap at `offset`, of a block of `length` values.
#[inline(always)]
fn read_layout(bytes: &[u8], offset: usize, length: usize) -> BlockLayout {
    let header = bytes.get(offset).copied().unwrap_or(0);
    let length_mask = u64::MAX >> (BLOCK_LENGTH - length);
    let (bitmap, bitmap_size) = match header {
        0 => (0, 0),
        DENSE_FLAG.. => (length_mask, 0),
        _ => (
            load_word(bytes, offset + 1) & length_mask,
            length.div_ceil(8),
        ),
    };
    let width = usize::from(header & !DENSE_FLAG);
    let values_offset = offset + 1 + bitmap_size;
    let end_offset = values_offset + (bitmap.count_ones() as usize * width).div_ceil(8);
    BlockLayout {
        width,
        bitmap,
        values_offset,
        end_offset,
    }
}

/// An encoded vector whose structure has been validated, so that reading it cannot fail.
#[derive(Clone, Copy)]
pub(crate) struct PackedVector<'a> {
    /// Starts at the vector and may extend past its end.
    bytes: &'a [u8],
    length: usize,
}

impl<'a> PackedVector<'a> {
    /// Validates and skips a vector of `length` values.
    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>, length: usize) -> Result<Self, DecodeError> {
        let bytes = reader.bytes;
        let (mut offset, mut first_index) = (0, 0);
        while first_index < length && offset <= bytes.len() {
            let layout = read_layout(bytes, offset, BLOCK_LENGTH.min(length - first_index));
            let width = layout.width;
            check_field(
                width <= MAX_UNALIGNED_WIDTH || width == 64,
                "bit width",
                width,
            )?;
            offset = layout.end_offset;
            first_index += BLOCK_LENGTH;
        }
        reader.bytes = bytes.get(offset..).ok_or(DecodeError::Truncated)?;
        Ok(Self { bytes, length })
    }

    /// Calls `visit(index, value)` for each non-zero value, in index order.
    #[inline(always)]
    pub fn for_each(self, mut visit: impl FnMut(usize, u64)) {
        let (mut offset, mut first_index) = (0, 0);
        while first_index < self.length {
            let length = BLOCK_LENGTH.min(self.length - first_index);
            let layout = read_layout(self.bytes, offset, length);
            let value_mask = u64::MAX.unbounded_shr(64 - layout.width as u32);
            let mut bit_offset = layout.values_offset * 8;
            for_each_set_bit(layout.bitmap, |bit| {
                let word = load_word(self.bytes, bit_offset / 8);
                visit(first_index + bit, (word >> (bit_offset % 8)) & value_mask);
                bit_offset += layout.width;
            });
            offset = layout.end_offset;
            first_index += BLOCK_LENGTH;
        }
    }

    /// Replaces the contents of `values`.
    pub fn copy_to(self, values: &mut Vec<u64>) {
        values.clear();
        values.resize(self.length, 0);
        let values = values.as_mut_slice();
        self.for_each(|index, value| values[index] = value);
    }

    pub fn to_vec(self) -> Vec<u64> {
        let mut values = Vec::new();
        self.copy_to(&mut values);
        values
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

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
                for density in [0.0, 0.05, 0.5, 1.0] {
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
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn signed_differences_restore_the_values(pairs in vec(any::<(u64, u64)>(), 0..150)) {
            let (values, bases): (Vec<u64>, Vec<u64>) = pairs.into_iter().unzip();
            let mut bytes = Vec::new();
            encode_signed_difference(&values, &bases, &mut bytes);
            let differences = decode_vector(&bytes, values.len())?.into_iter().map(decode_zigzag);
            let restored = differences.zip(bases).map(|(delta, base)| base.wrapping_add(delta));
            prop_assert_eq!(restored.collect::<Vec<_>>(), values);
        }
    }
}
