//! An AVX2 version of the kernel that applies a block, which handles four values per step.
//!
//! Invariant: the kernel runs only where every load stays within the block's bytes.

use std::arch::x86_64::*;
use std::sync::LazyLock;

use super::unpack::{PackedBlock, Update, UpdateTotals};

/// Two values of this width fit one unaligned word.
const MAX_WIDTH: usize = 28;

/// For each set of four bits, the mask that selects those elements of a vector.
static ELEMENT_MASKS: [[u64; 4]; 16] = {
    let (mut masks, mut index) = ([[0; 4]; 16], 0);
    while index < 64 {
        masks[index / 4][index % 4] = (((index / 4) >> (index % 4)) as u64 & 1).wrapping_neg();
        index += 1;
    }
    masks
};

/// Applies `block` to `targets`, unless the processor or the block does not suit the kernel.
#[inline(always)]
pub(super) fn update_targets(
    block: PackedBlock,
    update: Update,
    targets: &mut [u64],
) -> Option<UpdateTotals> {
    let (bytes, width, bitmap) = block.into_parts();
    if width > MAX_WIDTH || block.get_remainder().len() < size_of::<u64>() || !is_supported() {
        return None;
    }
    let kernel = match update {
        Update::AddToCounter => add_values::<false>,
        Update::AddSignedDifference => add_values::<true>,
        Update::Add | Update::Subtract => return None,
    };
    // SAFETY: the processor has the target features, and a word follows the block's values.
    Some(unsafe { kernel(bytes.as_ptr(), width, bitmap, targets) })
}

#[inline(always)]
fn is_supported() -> bool {
    static IS_SUPPORTED: LazyLock<bool> = LazyLock::new(|| {
        is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt")
    });
    *IS_SUPPORTED
}

#[inline]
#[target_feature(enable = "avx2")]
fn load_vector(values: &[u64; 4]) -> __m256i {
    // SAFETY: the array has the size of a vector, and the load needs no alignment.
    unsafe { _mm256_loadu_si256(values.as_ptr().cast()) }
}

#[inline]
fn to_array(vector: __m256i) -> [u64; 4] {
    // SAFETY: both types have 32 bytes, and every bit pattern is valid.
    unsafe { std::mem::transmute(vector) }
}

/// Wraps are counted only if `IS_SIGNED`.
///
/// # Safety
///
/// `bytes` must hold a value of `width` bits for each bit of `bitmap`, and then one more word.
#[target_feature(enable = "avx2,bmi2,popcnt")]
unsafe fn add_values<const IS_SIGNED: bool>(
    bytes: *const u8,
    width: usize,
    mut bitmap: u64,
    targets: &mut [u64],
) -> UpdateTotals {
    let (zero, one) = (_mm256_setzero_si256(), _mm256_set1_epi64x(1));
    let (widths, value_mask) = (
        _mm256_set1_epi64x(width as i64),
        _mm256_set1_epi64x((1 << width) - 1),
    );
    let (mut sums, mut negative_counts, mut wrap_counts, mut bit_offset) = (zero, zero, zero, 0);
    let mut add_group = |group: &[u64; 4]| {
        let [low_word, high_word] = [bitmap & 0b11, bitmap & 0b1100].map(|pair| {
            // SAFETY: the offset is at most the size of the values, after which a word remains.
            let word = unsafe { bytes.add(bit_offset / 8).cast::<u64>().read_unaligned() }
                >> (bit_offset % 8);
            bit_offset += pair.count_ones() as usize * width;
            word.cast_signed()
        });
        let nonzero = load_vector(&ELEMENT_MASKS[bitmap as usize % 16]);
        bitmap >>= 4;
        // The second value of a pair follows the first only if that is non-zero.
        let shifts = _mm256_and_si256(_mm256_bslli_epi128::<8>(nonzero), widths);
        let words = _mm256_srlv_epi64(
            _mm256_setr_epi64x(low_word, low_word, high_word, high_word),
            shifts,
        );
        let mut values = _mm256_and_si256(words, _mm256_and_si256(nonzero, value_mask));
        let old_values = load_vector(group);
        let mut results = _mm256_add_epi64(old_values, values);
        if IS_SIGNED {
            let signs = _mm256_sub_epi64(zero, _mm256_and_si256(values, one));
            values = _mm256_xor_si256(_mm256_srli_epi64::<1>(values), signs);
            results = _mm256_add_epi64(old_values, values);
            let carries = _mm256_or_si256(
                _mm256_and_si256(old_values, values),
                _mm256_andnot_si256(results, _mm256_or_si256(old_values, values)),
            );
            wrap_counts = _mm256_add_epi64(wrap_counts, _mm256_srli_epi64::<63>(carries));
            negative_counts = _mm256_sub_epi64(negative_counts, signs);
        }
        sums = _mm256_add_epi64(sums, values);
        to_array(results)
    };
    let (groups, tail) = targets.as_chunks_mut();
    for group in groups {
        *group = add_group(group);
    }
    if !tail.is_empty() {
        let results = add_group(&std::array::from_fn(|index| {
            tail.get(index).copied().unwrap_or(0)
        }));
        for (index, result) in results.into_iter().enumerate() {
            if let Some(target) = tail.get_mut(index) {
                *target = result;
            }
        }
    }
    let [sum, negative_count, wrap_count] = [sums, negative_counts, wrap_counts]
        .map(|vector| to_array(vector).into_iter().fold(0, u64::wrapping_add));
    UpdateTotals {
        // As an unsigned value, each negative difference is greater by 2^64.
        sum: (u128::from(negative_count) << 64).wrapping_add_signed(sum.cast_signed().into()),
        wrap_count,
    }
}
