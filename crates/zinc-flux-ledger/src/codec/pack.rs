//! Bit packing of the non-zero values of one [block](super::block).
//!
//! Invariant: both methods write the same bytes, and initialize all of them.

use std::mem::MaybeUninit;

use super::block::{BLOCK_LENGTH, for_each_set_bit};

/// This many values of any width fill whole bytes.
const GROUP_LENGTH: usize = 8;
const WORD_BYTES: usize = size_of::<u64>();

/// Room for the widest values, and for the whole word that the last store writes.
pub(super) type PackBuffer = [MaybeUninit<u8>; (BLOCK_LENGTH + 1) * WORD_BYTES];
type Group = [u64; GROUP_LENGTH];
type Kernel = fn(&[Group], &mut PackBuffer);

macro_rules! list_kernels {
    ($($width:literal)*) => { [$(pack_groups::<$width>),*] };
}

/// Indexed by the bit width minus one.
const KERNELS: [Kernel; 64] = list_kernels!(
    1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32 33 34 35
    36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 57 58 59 60 61 62 63 64
);

/// Writes the `values` that `bitmap` selects, one at a time, and calls `visit(index, value)` for
/// each. `width` is at most 56, or 64.
#[inline(always)]
pub(super) fn pack_sparse_values(
    values: &[u64],
    bitmap: u64,
    width: usize,
    bytes: &mut PackBuffer,
    mut visit: impl FnMut(usize, u64),
) {
    let (mut bit_offset, mut word) = (0, 0u64);
    for_each_set_bit(
        bitmap,
        #[inline(always)]
        |index| {
            let value = values[index];
            visit(index, value);
            word |= value << (bit_offset % 8);
            // The modulo never changes the offset, but removes the bounds check.
            bytes[bit_offset / 8 % (BLOCK_LENGTH * WORD_BYTES)..][..WORD_BYTES]
                .write_copy_of_slice(&word.to_le_bytes());
            word = word.unbounded_shr((bit_offset % 8 + width) as u32 & !7);
            bit_offset += width;
        },
    );
}

/// Writes the `values` that `bitmap` selects, in groups. With a constant width, the shifts of a
/// group are constants, and no value waits for the previous one.
#[inline(always)]
pub(super) fn pack_dense_values(
    values: &[u64; BLOCK_LENGTH],
    bitmap: u64,
    width: usize,
    bytes: &mut PackBuffer,
) {
    if bitmap == u64::MAX {
        return KERNELS[width - 1](values.as_chunks().0, bytes);
    }
    let (mut selected_values, mut count) = ([0; BLOCK_LENGTH], 0);
    for_each_set_bit(
        bitmap,
        #[inline(always)]
        |index| {
            selected_values[count % BLOCK_LENGTH] = values[index];
            count += 1;
        },
    );
    let (groups, _) = selected_values.as_chunks();
    KERNELS[width - 1](&groups[..count.div_ceil(GROUP_LENGTH)], bytes);
}

fn pack_groups<const WIDTH: usize>(groups: &[Group], bytes: &mut PackBuffer) {
    let word_count = WIDTH.div_ceil(WORD_BYTES);
    for (group_index, group) in groups.iter().enumerate() {
        let mut words = [0u64; GROUP_LENGTH + 1];
        for (index, &value) in group.iter().enumerate() {
            let (word_index, shift) = (index * WIDTH / 64, index * WIDTH % 64);
            words[word_index] |= value << shift;
            if shift + WIDTH > 64 {
                words[word_index + 1] = value >> (64 - shift);
            }
        }
        let (targets, _) = bytes[group_index * WIDTH..][..word_count * WORD_BYTES].as_chunks_mut();
        for (target, word) in targets.iter_mut().zip(words) {
            *target = word.to_le_bytes().map(MaybeUninit::new);
        }
    }
}
