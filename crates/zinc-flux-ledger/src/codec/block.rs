//! One block of a packed vector: up to 64 values.
//!
//! | Field | Size | Content |
//! |---|---|---|
//! | header | 1 byte | Bit width of the largest value; `DENSE_FLAG` if no value is zero |
//! | bitmap | 1 bit per value | The non-zero values; absent if the block is dense or all zero |
//! | values | width bits each | The non-zero values, little-endian, padded to a byte |
//!
//! Invariant: the portable kernels here and those in `avx512` give identical results, so replicas
//! may run on different processors.

#[cfg(target_arch = "x86_64")]
use super::avx512::Avx512;

pub(crate) const BLOCK_LENGTH: usize = 64;
pub(super) const DENSE_FLAG: u8 = 0x80;
/// A wider value at an odd bit offset would not fit one 8-byte load, so it takes 64 bits.
pub(super) const MAX_UNALIGNED_WIDTH: usize = 56;

/// A block with fewer non-zero values is faster to apply one value at a time.
#[cfg(target_arch = "x86_64")]
const MIN_VECTORIZED_COUNT: u32 = 10;

/// What is encoded for a value and its base.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Encoding {
    Value,
    /// The zigzag encoding of the signed difference.
    SignedDifference,
}

impl Encoding {
    #[inline(always)]
    fn encode_value(self, value: u64, base: u64) -> u64 {
        let difference = value.wrapping_sub(base);
        match self {
            Self::Value => value,

            Self::SignedDifference => (difference << 1) ^ (difference >> 63).wrapping_neg(),
        }
    }
}

/// How a packed value changes its target. All arithmetic wraps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Update {
    Add,
    Subtract,
    /// Adds a signed difference, as an unsigned value in two's complement.
    AddSignedDifference,
}

/// What an update added or subtracted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct UpdateTotals {
    pub sum: u128,
    pub wrap_count: u64,
}

/// Which encoded values of a block are non-zero, and how wide they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct BlockSummary {
    pub bitmap: u64,
    /// The bitwise OR of all values.
    pub all_bits: u64,
}

#[derive(Clone, Copy)]
pub(super) struct BlockLayout {
    pub width: usize,
    pub bitmap: u64,
    pub values_offset: usize,
    pub end_offset: usize,
}

/// Appends the `encoding` of `values` and `bases`, and calls `visit(index, encoded_value)` for each
/// non-zero result.
#[inline(always)]
pub(super) fn encode_block(
    values: &[u64],
    bases: &[u64],
    encoding: Encoding,
    output: &mut Vec<u8>,
    mut visit: impl FnMut(usize, u64),
) {
    let bases = &bases[..values.len()];
    let BlockSummary { bitmap, all_bits } = scan_block(values, bases, encoding);
    let width = match (u64::BITS - all_bits.leading_zeros()) as usize {
        0 => return output.push(0),
        width @ ..=MAX_UNALIGNED_WIDTH => width,
        _ => 64,
    };
    let value_count = bitmap.count_ones() as usize;
    let (flag, bitmap_size) = if value_count == values.len() {
        (DENSE_FLAG, 0)
    } else {
        (0, values.len().div_ceil(8))
    };
    let start = output.len();
    let end = start + 1 + bitmap_size + (value_count * width).div_ceil(8);
    // Every store writes a whole word, so the last one needs 8 bytes of slack.
    output.resize(end + 8, 0);
    let bytes = &mut output[start..];
    bytes[0] = width as u8 | flag;
    bytes[1..9].copy_from_slice(&bitmap.to_le_bytes());
    let (mut offset, mut word, mut used_bits) = (1 + bitmap_size, 0u64, 0);
    for_each_set_bit(
        bitmap,
        #[inline(always)]
        |index| {
            let value = encoding.encode_value(values[index], bases[index]);
            visit(index, value);
            word |= value << used_bits;
            bytes[offset..offset + 8].copy_from_slice(&word.to_le_bytes());
            used_bits += width;
            offset += used_bits / 8;
            word = word.unbounded_shr(used_bits as u32 & !7);
            used_bits %= 8;
        },
    );
    output.truncate(end);
}

#[inline(always)]
pub(super) fn scan_block(values: &[u64], bases: &[u64], encoding: Encoding) -> BlockSummary {
    #[cfg(target_arch = "x86_64")]
    if let Some(kernels) = Avx512::detect() {
        return kernels.scan_block(values, bases, encoding);
    }
    scan_block_portable(values, bases, encoding)
}

#[inline(always)]
pub(super) fn scan_block_portable(
    values: &[u64],
    bases: &[u64],
    encoding: Encoding,
) -> BlockSummary {
    let mut summary = BlockSummary::default();
    for (index, (&value, &base)) in values.iter().zip(bases).enumerate() {
        let encoded = encoding.encode_value(value, base);
        summary.bitmap |= u64::from(encoded != 0) << index;
        summary.all_bits |= encoded;
    }
    summary
}

#[inline(always)]
pub(super) fn for_each_set_bit(mut bitmap: u64, mut visit: impl FnMut(usize)) {
    while bitmap != 0 {
        visit(bitmap.trailing_zeros() as usize);
        bitmap &= bitmap - 1;
    }
}

/// Reads the little-endian word at `offset`. Bytes past the end are zero.
#[inline(always)]
pub(super) fn load_word(bytes: &[u8], offset: usize) -> u64 {
    match bytes.get(offset..offset + 8).and_then(<[u8]>::first_chunk) {
        Some(word) => u64::from_le_bytes(*word),
        None => load_partial_word(bytes, offset),
    }
}

#[inline(always)]
fn load_partial_word(bytes: &[u8], offset: usize) -> u64 {
    let tail = bytes.get(offset..).unwrap_or_default();
    match bytes.last_chunk() {
        Some(word) => u64::from_le_bytes(*word).unbounded_shr(64 - 8 * tail.len() as u32),
        None => load_short_word(tail),
    }
}

#[cold]
fn load_short_word(bytes: &[u8]) -> u64 {
    (bytes.iter()).rfold(0, |word, &byte| word << 8 | u64::from(byte))
}

impl BlockLayout {
    /// Reads the header and bitmap at `offset`, of a block of `length` values.
    #[inline(always)]
    pub fn read(bytes: &[u8], offset: usize, length: usize) -> Self {
        let header = bytes.get(offset).copied().unwrap_or(0);
        let (is_dense, is_sparse) = (header >= DENSE_FLAG, (1..DENSE_FLAG).contains(&header));
        // The kind of a block is unpredictable, so it selects by masks and not by branches.
        let stored_bitmap = load_word(bytes, offset + 1) & u64::from(is_sparse).wrapping_neg();
        let bitmap = (stored_bitmap | u64::from(is_dense).wrapping_neg())
            & (u64::MAX >> (BLOCK_LENGTH - length));
        let width = usize::from(header & !DENSE_FLAG);
        let values_offset = offset + 1 + usize::from(is_sparse) * length.div_ceil(8);
        let end_offset = values_offset + (bitmap.count_ones() as usize * width).div_ceil(8);
        Self {
            width,
            bitmap,
            values_offset,
            end_offset,
        }
    }

    /// Calls `visit(index, value)` for each non-zero value of the block, which is in `bytes`.
    #[inline(always)]
    pub fn for_each_value(&self, bytes: &[u8], mut visit: impl FnMut(usize, u64)) {
        let value_mask = u64::MAX.unbounded_shr(64 - self.width as u32);
        let mut bit_offset = self.values_offset * 8;
        for_each_set_bit(
            self.bitmap,
            #[inline(always)]
            |index| {
                visit(
                    index,
                    (load_word(bytes, bit_offset / 8) >> (bit_offset % 8)) & value_mask,
                );
                bit_offset += self.width;
            },
        );
    }

    /// Applies the block's values, which are in `bytes`, to `targets`.
    #[inline(always)]
    pub fn update_targets(
        &self,
        bytes: &[u8],
        update: Update,
        targets: &mut [u64],
    ) -> UpdateTotals {
        #[cfg(target_arch = "x86_64")]
        if self.bitmap.count_ones() >= MIN_VECTORIZED_COUNT
            && let Some(kernels) = Avx512::detect()
        {
            return kernels.update_targets(self, bytes, update, targets);
        }
        self.update_targets_portable(bytes, update, targets)
    }

    #[inline(always)]
    pub fn update_targets_portable(
        &self,
        bytes: &[u8],
        update: Update,
        targets: &mut [u64],
    ) -> UpdateTotals {
        let mut totals = UpdateTotals::default();
        self.for_each_value(
            bytes,
            #[inline(always)]
            |index, mut value| {
                if update == Update::AddSignedDifference {
                    value = (value >> 1) ^ (value & 1).wrapping_neg();
                }
                let (result, has_wrapped) = match update {
                    Update::Subtract => targets[index].overflowing_sub(value),
                    _ => targets[index].overflowing_add(value),
                };
                targets[index] = result;
                totals.sum += u128::from(value);
                totals.wrap_count += u64::from(has_wrapped);
            },
        );
        totals
    }
}
