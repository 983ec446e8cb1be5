//! One block of a packed vector: up to 64 values.
//!
//! | Field | Size | Content |
//! |---|---|---|
//! | header | 1 byte | Bit width of the largest value; `DENSE_FLAG` if no value is zero, or else `LIST_FLAG` if few are not |
//! | positions | 1 bit per value | The non-zero values; absent if the block is dense or all zero |
//! | | or 1 byte per non-zero value | With `LIST_FLAG`, their indexes; the last one has `LAST_INDEX_FLAG` |
//! | values | width bits each | The non-zero values, little-endian, padded to a byte |

pub(crate) const BLOCK_LENGTH: usize = 64;
pub(super) const DENSE_FLAG: u8 = 0x80;
/// Only with a width from 1 to `MAX_UNALIGNED_WIDTH`, so it is distinct from a width of 64.
pub(super) const LIST_FLAG: u8 = 0x40;
pub(super) const LAST_INDEX_FLAG: u8 = 0x80;
/// A wider value at an odd bit offset would not fit one 8-byte load, so it takes 64 bits.
pub(super) const MAX_UNALIGNED_WIDTH: usize = 56;
pub(super) const WORD_BYTES: usize = size_of::<u64>();
/// The header, the bitmap, the widest values, and the whole word that the last store writes.
const MAX_WRITTEN_BYTES: usize = 1 + (BLOCK_LENGTH + 2) * WORD_BYTES;

/// Appends `values`, and calls `visit(index, value)` for each non-zero one. Returns their number.
#[inline(always)]
pub(crate) fn encode_block(
    values: &[u64],
    output: &mut Vec<u8>,
    mut visit: impl FnMut(usize, u64),
) -> u32 {
    let (mut bitmap, mut all_bits) = (0u64, 0u64);
    for (index, &value) in values.iter().enumerate() {
        bitmap |= u64::from(value != 0) << index;
        all_bits |= value;
    }
    if bitmap == 0 {
        output.push(0);
        return 0;
    }
    let width = match (u64::BITS - all_bits.leading_zeros()) as usize {
        width @ ..=MAX_UNALIGNED_WIDTH => width,
        _ => 64,
    };
    let (value_count, bitmap_bytes) = (bitmap.count_ones() as usize, values.len().div_ceil(8));
    let (flag, positions, position_bytes) = if value_count == values.len() {
        (DENSE_FLAG, 0, 0)
    } else if value_count < bitmap_bytes && width < 64 {
        let (mut indexes, mut shift) = (u64::from(LAST_INDEX_FLAG) << (8 * value_count - 8), 0);
        for_each_set_bit(bitmap, |index| {
            indexes |= (index as u64) << shift;
            shift += 8;
        });
        (LIST_FLAG, indexes, value_count)
    } else {
        (0, bitmap, bitmap_bytes)
    };
    output.reserve(MAX_WRITTEN_BYTES);
    let bytes = &mut output.spare_capacity_mut()[..MAX_WRITTEN_BYTES];
    bytes[0].write(width as u8 | flag);
    bytes[1..][..WORD_BYTES].write_copy_of_slice(&positions.to_le_bytes());
    let (mut bit_offset, mut word) = (8 * (1 + position_bytes), 0u64);
    for_each_set_bit(
        bitmap,
        #[inline(always)]
        |index| {
            visit(index, values[index]);
            word |= values[index] << (bit_offset % 8);
            bytes[bit_offset / 8..][..WORD_BYTES].write_copy_of_slice(&word.to_le_bytes());
            word = word.unbounded_shr((bit_offset % 8 + width) as u32 & !7);
            bit_offset += width;
        },
    );
    // SAFETY: the header, the positions and the values up to `bit_offset` were written without gaps.
    unsafe { output.set_len(output.len() + bit_offset.div_ceil(8)) };
    value_count as u32
}

#[inline(always)]
pub(super) fn for_each_set_bit(mut bitmap: u64, mut visit: impl FnMut(usize)) {
    while bitmap != 0 {
        visit(bitmap.trailing_zeros() as usize);
        bitmap &= bitmap - 1;
    }
}
