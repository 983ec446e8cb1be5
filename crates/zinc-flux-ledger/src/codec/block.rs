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

/// Which encoded values of a block are non-zero, and how wide they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct BlockSummary {
    pub bitmap: u64,
    /// The bitwise OR of all values.
    pub all_bits: u64,
}

/// Appends the `encoding` of `values` and `bases`, and calls `visit(index, encoded_value)` for each
/// non-zero result. Returns their number.
#[inline(always)]
pub(crate) fn encode_block(
    values: &[u64],
    bases: &[u64],
    encoding: Encoding,
    output: &mut Vec<u8>,
    mut visit: impl FnMut(usize, u64),
) -> u32 {
    let bases = &bases[..values.len()];
    let BlockSummary { bitmap, all_bits } = scan_block(values, bases, encoding);
    let width = match (u64::BITS - all_bits.leading_zeros()) as usize {
        0 => {
            output.push(0);
            return 0;
        }
        width @ ..=MAX_UNALIGNED_WIDTH => width,
        _ => 64,
    };
    let value_count = bitmap.count_ones() as usize;
    let (flag, bitmap_size) = if value_count == values.len() {
        (DENSE_FLAG, 0)
    } else {
        (0, values.len().div_ceil(8))
    };
    let byte_count = 1 + bitmap_size + (value_count * width).div_ceil(8);
    // Every store writes a whole word, so the last one needs 8 bytes of slack.
    output.reserve(byte_count + 8);
    let bytes = output.spare_capacity_mut();
    bytes[0].write(width as u8 | flag);
    let mut store_word = |offset: usize, word: u64| {
        debug_assert!(offset <= byte_count);
        // SAFETY: no store starts after the end of the block, beyond which a word is reserved.
        unsafe {
            bytes
                .as_mut_ptr()
                .add(offset)
                .cast::<u64>()
                .write_unaligned(word.to_le())
        }
    };
    store_word(1, bitmap);
    let (mut offset, mut word, mut used_bits) = (1 + bitmap_size, 0u64, 0);
    for_each_set_bit(
        bitmap,
        #[inline(always)]
        |index| {
            let value = encoding.encode_value(values[index], bases[index]);
            visit(index, value);
            word |= value << used_bits;
            store_word(offset, word);
            used_bits += width;
            offset += used_bits / 8;
            word = word.unbounded_shr(used_bits as u32 & !7);
            used_bits %= 8;
        },
    );
    // SAFETY: the header and the overlapping stores have initialized the whole block.
    unsafe { output.set_len(output.len() + byte_count) };
    bitmap.count_ones()
}

#[inline(always)]
fn scan_block(values: &[u64], bases: &[u64], encoding: Encoding) -> BlockSummary {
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
