//! AVX-512 versions of the block kernels, which handle eight values per step without a branch.
//!
//! Invariant: the load and store helpers mask off every element beyond their slice, so the kernels
//! are memory-safe for any input.

use std::arch::x86_64::*;
use std::sync::LazyLock;

use super::block::BlockSummary;
use super::unpack::{PackedBlock, Update, UpdateTotals};

/// Proof that the processor supports the kernels.
#[derive(Clone, Copy)]
pub(super) struct Avx512(());

impl Avx512 {
    #[inline(always)]
    pub fn detect() -> Option<Self> {
        static IS_SUPPORTED: LazyLock<bool> = LazyLock::new(|| {
            is_x86_feature_detected!("avx512f")
                && is_x86_feature_detected!("avx512bw")
                && is_x86_feature_detected!("avx512vbmi")
                && is_x86_feature_detected!("bmi2")
                && is_x86_feature_detected!("popcnt")
        });
        IS_SUPPORTED.then_some(Self(()))
    }

    #[inline(always)]
    pub fn scan_block(self, values: &[u64]) -> BlockSummary {
        // SAFETY: `self` exists only if `detect` found the kernel's target features.
        unsafe { scan_block(values) }
    }

    #[inline(always)]
    pub fn update_targets(
        self,
        block: PackedBlock,
        update: Update,
        targets: &mut [u64],
    ) -> UpdateTotals {
        let kernel = match update {
            Update::Add | Update::AddToCounter => update_targets::<false, false>,
            Update::Subtract => update_targets::<true, false>,
            Update::AddSignedDifference => update_targets::<false, true>,
        };
        let (bytes, width, bitmap) = block.into_parts();
        // SAFETY: `self` exists only if `detect` found the kernel's target features.
        let mut totals = unsafe { kernel(bytes, width, bitmap, targets) };
        totals.wrap_count *= u64::from(update != Update::AddToCounter);
        totals
    }
}

/// Returns a mask of the first `length` elements of a vector.
#[inline]
#[target_feature(enable = "bmi2")]
fn mask_prefix(length: usize) -> u64 {
    _bzhi_u64(u64::MAX, length.min(64) as u32)
}

#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
fn load_bytes(bytes: &[u8]) -> __m512i {
    // SAFETY: the mask limits the access to the slice, and the load needs no alignment.
    unsafe { _mm512_maskz_loadu_epi8(mask_prefix(bytes.len()), bytes.as_ptr().cast()) }
}

#[inline]
#[target_feature(enable = "avx512f,bmi2")]
fn load_values(values: &[u64]) -> __m512i {
    // SAFETY: the mask limits the access to the slice, and the load needs no alignment.
    unsafe { _mm512_maskz_loadu_epi64(mask_prefix(values.len()) as u8, values.as_ptr().cast()) }
}

#[inline]
#[target_feature(enable = "avx512f,bmi2")]
fn store_values(targets: &mut [u64], values: __m512i) {
    let mask = mask_prefix(targets.len()) as u8;
    // SAFETY: the mask limits the access to the slice, and the store needs no alignment.
    unsafe { _mm512_mask_storeu_epi64(targets.as_mut_ptr().cast(), mask, values) }
}

#[target_feature(enable = "avx512f,bmi2")]
fn scan_block(values: &[u64]) -> BlockSummary {
    let (mut bitmap, mut all_bits) = (0, _mm512_setzero_si512());
    let mut prepend_group = |values: &[u64]| {
        let values = load_values(values);
        bitmap = bitmap << 8 | u64::from(_mm512_test_epi64_mask(values, values));
        all_bits = _mm512_or_si512(all_bits, values);
    };
    let (groups, tail) = values.as_chunks::<8>();
    prepend_group(tail);
    for group in groups.iter().rev() {
        prepend_group(group);
    }
    BlockSummary {
        bitmap,
        all_bits: _mm512_reduce_or_epi64(all_bits).cast_unsigned(),
    }
}

/// Returns, in each element, at least 57 bits of `bytes` from that element's bit offset on.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi")]
fn extract_bits(bytes: __m512i, bit_offsets: __m512i) -> __m512i {
    let broadcast_low_byte = _mm512_broadcast_i32x4(_mm_set_epi64x(0x0808_0808_0808_0808, 0));
    let first_bytes = _mm512_shuffle_epi8(_mm512_srli_epi64::<3>(bit_offsets), broadcast_low_byte);
    let byte_indexes = _mm512_add_epi8(first_bytes, _mm512_set1_epi64(0x0706_0504_0302_0100));
    let words = _mm512_permutexvar_epi8(byte_indexes, bytes);
    _mm512_srlv_epi64(words, _mm512_and_si512(bit_offsets, _mm512_set1_epi64(7)))
}

#[target_feature(enable = "avx512f,avx512bw,avx512vbmi,bmi2,popcnt")]
fn update_targets<const SUBTRACTS: bool, const IS_SIGNED: bool>(
    bytes: &[u8],
    width: usize,
    mut bitmap: u64,
    targets: &mut [u64],
) -> UpdateTotals {
    let (zero, ones) = (_mm512_setzero_si512(), _mm512_set1_epi64(-1));
    let value_offsets = _mm512_mul_epu32(
        _mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7),
        _mm512_set1_epi64(width as i64),
    );
    let value_mask = _mm512_set1_epi64(mask_prefix(width).cast_signed());
    // `!(!target + value)` is `target - value`, and it carries exactly when that borrows.
    let inversion = if SUBTRACTS { ones } else { zero };
    let (mut wrapped_sums, mut high_sums, mut wrap_counts) = (zero, zero, zero);
    let mut bit_offset = 0;
    for group in targets.chunks_mut(8) {
        let nonzero = bitmap as u8;
        bitmap >>= 8;
        let bit_offsets =
            _mm512_add_epi64(value_offsets, _mm512_set1_epi64((bit_offset % 8) as i64));
        let packed = extract_bits(load_bytes(&bytes[bit_offset / 8..]), bit_offsets);
        bit_offset += nonzero.count_ones() as usize * width;
        let mut values = _mm512_maskz_expand_epi64(nonzero, _mm512_and_si512(packed, value_mask));
        if IS_SIGNED {
            let signs = _mm512_srai_epi64::<63>(_mm512_slli_epi64::<63>(values));
            values = _mm512_xor_si512(_mm512_srli_epi64::<1>(values), signs);
        }
        let results = _mm512_add_epi64(_mm512_xor_si512(load_values(group), inversion), values);
        store_values(group, _mm512_xor_si512(results, inversion));
        let carries = _mm512_cmplt_epu64_mask(results, values);
        wrap_counts = _mm512_mask_sub_epi64(wrap_counts, carries, wrap_counts, ones);
        wrapped_sums = _mm512_add_epi64(wrapped_sums, values);
        high_sums = _mm512_add_epi64(high_sums, _mm512_srli_epi64::<32>(values));
    }
    let wrap_count = _mm512_reduce_add_epi64(wrap_counts).cast_unsigned();
    let wrapped_sum = _mm512_reduce_add_epi64(wrapped_sums).cast_unsigned();
    if width < 64 && !IS_SIGNED {
        // 64 values of at most 56 bits cannot wrap their sum.
        return UpdateTotals {
            sum: wrapped_sum.into(),
            wrap_count,
        };
    }
    let high_sum = _mm512_reduce_add_epi64(high_sums).cast_unsigned();
    let low_sum = wrapped_sum.wrapping_sub(high_sum << 32);
    UpdateTotals {
        sum: (u128::from(high_sum) << 32) + u128::from(low_sum),
        wrap_count,
    }
}
