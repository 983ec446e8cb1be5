//! Decoding of one [block](super::block).
//!
//! Invariant: a [`PackedBlock`] exists only if all its values lie within its bytes, so the loop over
//! them needs no bounds check.

use super::block::{
    BLOCK_LENGTH, DENSE_FLAG, LAST_INDEX_FLAG, LIST_FLAG, MAX_UNALIGNED_WIDTH, WORD_BYTES,
    for_each_set_bit,
};
use super::{DecodeError, check_field};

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

/// A validated block.
#[derive(Clone, Copy, Default)]
pub(crate) struct PackedBlock<'a> {
    /// Starts at the values and may extend past their `value_bytes`.
    bytes: &'a [u8],
    value_bytes: usize,
    width: usize,
    bitmap: u64,
}

impl<'a> PackedBlock<'a> {
    /// Reads the block of 1 to [`BLOCK_LENGTH`] values at the start of `bytes`.
    #[inline(always)]
    pub(super) fn read(bytes: &'a [u8], length: usize) -> Result<Self, DecodeError> {
        let (&header, bytes) = bytes.split_first().ok_or(DecodeError::Truncated)?;
        let (word, all_positions) = (load_word(bytes, 0), u64::MAX >> (BLOCK_LENGTH - length));
        let (width, bitmap, position_bytes) = match header {
            0 => (0, 0, 0),
            1..=LIST_FLAG => (header, word, length.div_ceil(8)),
            DENSE_FLAG.. => (header - DENSE_FLAG, u64::MAX, 0),
            _ => {
                let last_flags = word & u64::from_le_bytes([LAST_INDEX_FLAG; WORD_BYTES]);
                let index_count = last_flags.trailing_zeros() as usize / 8 + 1;
                let indexes = word.to_le_bytes().into_iter().take(index_count);
                let bitmap = indexes.fold(0, |bitmap, index| bitmap | 1 << (index % 64));
                (header - LIST_FLAG, bitmap, index_count)
            }
        };
        let (width, bitmap) = (usize::from(width), bitmap & all_positions);
        let is_valid_width = width <= MAX_UNALIGNED_WIDTH || width == 64;
        check_field(is_valid_width, "bit width", width)?;
        let value_bytes = (bitmap.count_ones() as usize * width).div_ceil(8);
        if position_bytes + value_bytes > bytes.len() {
            return Err(DecodeError::Truncated);
        }
        Ok(Self {
            bytes: &bytes[position_bytes..],
            value_bytes,
            width,
            bitmap,
        })
    }

    /// Returns the bytes that follow the block.
    #[inline(always)]
    pub(super) fn get_remainder(self) -> &'a [u8] {
        &self.bytes[self.value_bytes..]
    }

    /// Calls `visit(index, value)` for each non-zero value.
    #[inline(always)]
    pub fn for_each_value(self, mut visit: impl FnMut(usize, u64)) {
        let (value_mask, mut bit_offset) = (u64::MAX.unbounded_shr(64 - self.width as u32), 0);
        if self.value_bytes + WORD_BYTES > self.bytes.len() {
            return for_each_set_bit(
                self.bitmap,
                #[inline(always)]
                |index| {
                    visit(
                        index,
                        (load_word(self.bytes, bit_offset / 8) >> (bit_offset % 8)) & value_mask,
                    );
                    bit_offset += self.width;
                },
            );
        }
        for_each_set_bit(
            self.bitmap,
            #[inline(always)]
            |index| {
                // SAFETY: `read` derived `value_bytes` from this bitmap and width, so the offset is at
                // most `value_bytes`, after which a whole word remains, as checked above.
                let word = unsafe {
                    self.bytes
                        .as_ptr()
                        .add(bit_offset / 8)
                        .cast::<u64>()
                        .read_unaligned()
                };
                visit(index, (u64::from_le(word) >> (bit_offset % 8)) & value_mask);
                bit_offset += self.width;
            },
        );
    }
}
