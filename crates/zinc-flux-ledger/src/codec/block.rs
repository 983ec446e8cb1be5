//! One block of a packed vector: up to 64 values.
//!
//! | Field | Size | Content |
//! |---|---|---|
//! | header | 1 byte | Bit width of the largest value; `DENSE_FLAG` if no value is zero |
//! | bitmap | 1 bit per value | The non-zero values; absent if the block is dense or all zero |
//! | values | width bits each | The non-zero values, little-endian, padded to a byte |

use super::pack::{PackBuffer, pack_dense_values, pack_sparse_values};

pub(crate) const BLOCK_LENGTH: usize = 64;
pub(super) const DENSE_FLAG: u8 = 0x80;
/// A wider value at an odd bit offset would not fit one 8-byte load, so it takes 64 bits.
pub(super) const MAX_UNALIGNED_WIDTH: usize = 56;
/// A block with fewer non-zero values is faster to pack one value at a time.
const MIN_GROUPED_COUNT: u32 = 40;

/// Which values of a block are non-zero, and how wide they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct BlockSummary {
    pub bitmap: u64,
    /// The bitwise OR of all values.
    pub all_bits: u64,
}

impl BlockSummary {
    #[inline(always)]
    fn get_width(self) -> usize {
        match (u64::BITS - self.all_bits.leading_zeros()) as usize {
            width @ ..=MAX_UNALIGNED_WIDTH => width,
            _ => 64,
        }
    }
}

/// Appends `values`, and calls `visit(index, value)` for each non-zero one. Returns their number.
#[inline(always)]
pub(crate) fn encode_block(
    values: &[u64],
    output: &mut Vec<u8>,
    visit: impl FnMut(usize, u64),
) -> u32 {
    let summary = scan_block(values);
    // SAFETY: the summary is that of `values`.
    unsafe {
        append_block(
            summary,
            values.len(),
            output,
            #[inline(always)]
            |bytes| pack_sparse_values(values, summary.bitmap, summary.get_width(), bytes, visit),
        )
    }
}

/// Like [`encode_block`], but faster for a whole block with few zeros.
#[inline(always)]
pub(super) fn encode_column_block(values: &[u64], output: &mut Vec<u8>) -> u32 {
    let summary = scan_block(values);
    let (bitmap, width) = (summary.bitmap, summary.get_width());
    // SAFETY: the summary is that of `values`.
    unsafe {
        append_block(
            summary,
            values.len(),
            output,
            #[inline(always)]
            |bytes| match values.first_chunk() {
                Some(values) if bitmap.count_ones() >= MIN_GROUPED_COUNT => {
                    pack_dense_values(values, bitmap, width, bytes)
                }
                _ => pack_sparse_values(values, bitmap, width, bytes, |_, _| {}),
            },
        )
    }
}

/// Appends the header and the bitmap of a block of `length` values, and then what `pack` writes.
/// Returns the number of non-zero values.
///
/// # Safety
///
/// `pack` must initialize the bytes of as many values as `summary` states.
#[inline(always)]
unsafe fn append_block(
    summary: BlockSummary,
    length: usize,
    output: &mut Vec<u8>,
    pack: impl FnOnce(&mut PackBuffer),
) -> u32 {
    let (value_count, width) = (summary.bitmap.count_ones() as usize, summary.get_width());
    if value_count == 0 {
        output.push(0);
        return 0;
    }
    let (flag, bitmap_size) = if value_count == length {
        (DENSE_FLAG, 0)
    } else {
        (0, length.div_ceil(8))
    };
    output.reserve(1 + size_of::<u64>() + size_of::<PackBuffer>());
    let bytes = output.spare_capacity_mut();
    bytes[0].write(width as u8 | flag);
    bytes[1..9].write_copy_of_slice(&summary.bitmap.to_le_bytes());
    pack(
        bytes[1 + bitmap_size..]
            .first_chunk_mut()
            .expect("the buffer is reserved"),
    );
    let byte_count = 1 + bitmap_size + (value_count * width).div_ceil(8);
    // SAFETY: this function and `pack` have initialized the whole block.
    unsafe { output.set_len(output.len() + byte_count) };
    value_count as u32
}

#[inline(always)]
fn scan_block(values: &[u64]) -> BlockSummary {
    let mut summary = BlockSummary::default();
    for (index, &value) in values.iter().enumerate() {
        summary.bitmap |= u64::from(value != 0) << index;
        summary.all_bits |= value;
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
