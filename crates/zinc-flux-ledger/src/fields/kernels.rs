//! The loops over dense columns. All arithmetic wraps, and sums are exact for up to 2^31 values.
//!
//! The AVX-512 versions require VBMI2, because earlier processors lower their clock rate for them.

use multiversion::multiversion;

use super::undo::{CHUNK_LENGTH, Target, UndoLog, get_significant_bits};

/// The values that are tested for zero together.
const SCAN_LENGTH: usize = 32;

/// An amount to add to a cell, as a 65-bit signed integer.
#[derive(Clone, Copy)]
pub(crate) struct Change {
    /// The amount modulo 2^64.
    pub delta: u64,
    /// Its highest bit is set if the amount is negative.
    sign_bits: u64,
}

impl Change {
    #[inline(always)]
    pub fn from_delta(delta: i64) -> Self {
        let (delta, sign_bits) = (delta.cast_unsigned(), delta.cast_unsigned());
        Self { delta, sign_bits }
    }

    #[inline(always)]
    pub fn from_credit(amount: u64) -> Self {
        let (delta, sign_bits) = (amount, 0);
        Self { delta, sign_bits }
    }

    #[inline(always)]
    pub fn from_debit(amount: u64) -> Self {
        let (delta, sign_bits) = (amount.wrapping_neg(), amount.wrapping_neg() | amount);
        Self { delta, sign_bits }
    }

    pub fn to_i128(self) -> i128 {
        i128::from(self.delta) - (i128::from(self.sign_bits >> 63) << 64)
    }
}

/// An exact sum. Adding the halves separately vectorizes.
#[derive(Default)]
struct SplitSum {
    low: u64,
    high: u64,
}

impl SplitSum {
    #[inline(always)]
    fn add_value(&mut self, value: u64) {
        self.low = self.low.wrapping_add(value & 0xffff_ffff);
        self.high = self.high.wrapping_add(value >> 32);
    }

    #[inline(always)]
    fn to_i128(&self) -> i128 {
        (i128::from(self.high) << 32) + i128::from(self.low)
    }
}

#[multiversion(targets("x86_64+avx2"))]
pub(super) fn sum_values(values: &[u64]) -> u128 {
    let mut sum = SplitSum::default();
    values.iter().for_each(|&value| sum.add_value(value));
    sum.to_i128().cast_unsigned()
}

/// Returns the least and the greatest of `values`.
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn find_extremes(values: &[u64]) -> (u64, u64) {
    (values.iter()).fold((u64::MAX, 0), |(min, max), &value| {
        (min.min(value), max.max(value))
    })
}

/// Adds `amounts` to `values`, and returns the exact change of their sum.
#[multiversion(targets("x86_64+avx512vbmi2+avx512vl+avx512dq", "x86_64+avx2"))]
pub(super) fn add_values(values: &mut [u64], amounts: &[u64]) -> i128 {
    let (mut old_sum, mut new_sum) = (SplitSum::default(), SplitSum::default());
    for (value, &amount) in values.iter_mut().zip(amounts) {
        old_sum.add_value(*value);
        *value = value.wrapping_add(amount);
        new_sum.add_value(*value);
    }
    new_sum.to_i128() - old_sum.to_i128()
}

/// What a checkpoint learns about a column while it encodes it.
pub(super) struct Summary {
    /// The sum of the differences, modulo 2^64.
    pub difference_sum: u64,
    pub extremes: (u64, u64),
}

impl Default for Summary {
    fn default() -> Self {
        Self {
            difference_sum: 0,
            extremes: (u64::MAX, 0),
        }
    }
}

/// Fills `differences` with `values - bases`, and replaces those `bases` with the `values`.
#[multiversion(targets("x86_64+avx512vbmi2+avx512vl+avx512dq", "x86_64+avx2"))]
pub(super) fn replace_bases(
    values: &[u64],
    bases: &mut [u64],
    differences: &mut [u64],
    summary: &mut Summary,
) {
    let (mut sum, (mut min, mut max)) = (summary.difference_sum, summary.extremes);
    for ((difference, base), &value) in differences.iter_mut().zip(bases).zip(values) {
        *difference = value.wrapping_sub(std::mem::replace(base, value));
        (sum, min, max) = (
            sum.wrapping_add(*difference),
            min.min(value),
            max.max(value),
        );
    }
    (summary.difference_sum, summary.extremes) = (sum, (min, max));
}

/// Adds the changes of `amounts` to `values[first_cell..]`, and appends them to `log`. Returns their
/// exact sum, or `None` if a value wrapped.
#[multiversion(targets("x86_64+avx512vbmi2+avx512vl+avx512dq", "x86_64+avx2"))]
pub(super) fn add_changes<T: Copy, F: Fn(T) -> Change + Copy>(
    values: &mut [u64],
    first_cell: usize,
    amounts: &[T],
    to_change: F,
    target: Target,
    log: &mut UndoLog,
) -> Option<i128> {
    let (mut sum, mut wrap_bits) = (0, 0);
    for (index, amounts) in amounts.chunks(CHUNK_LENGTH).enumerate() {
        let first_cell = first_cell + index * CHUNK_LENGTH;
        let (mut low_sum, mut significant_bits) = (0u64, 0);
        for (value, &amount) in values[first_cell..].iter_mut().zip(amounts) {
            let Change { delta, sign_bits } = to_change(amount);
            let new_value = value.wrapping_add(delta);
            let carry_bits = (*value & delta) | ((*value | delta) & !new_value);
            wrap_bits |= carry_bits ^ sign_bits;
            *value = new_value;
            low_sum = low_sum.wrapping_add(delta);
            significant_bits |= get_significant_bits(delta) | ((delta ^ sign_bits) & 1 << 63);
        }
        let changes = amounts.iter().map(|&amount| to_change(amount));
        sum += match significant_bits.leading_zeros() >= CHUNK_LENGTH.ilog2() {
            true => low_sum.cast_signed().into(),
            false => changes.clone().map(Change::to_i128).sum::<i128>(),
        };
        let deltas = changes.map(|change| change.delta);
        log.push_deltas(target, first_cell, deltas, significant_bits);
    }
    (wrap_bits >> 63 == 0).then_some(sum)
}

/// Calls `visit(index, amount)` for each non-zero amount, until it returns false. Returns whether it
/// reached the end.
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn scan_amounts<T: Copy + Default + PartialEq, F: FnMut(usize, T) -> bool>(
    amounts: &[T],
    mut visit: F,
) -> bool {
    let zero = T::default();
    for (chunk_index, chunk) in amounts.chunks(SCAN_LENGTH).enumerate() {
        if chunk
            .iter()
            .fold(false, |any, &amount| any | (amount != zero))
        {
            for (index, &amount) in (chunk_index * SCAN_LENGTH..).zip(chunk) {
                if amount != zero && !visit(index, amount) {
                    return false;
                }
            }
        }
    }
    true
}

/// Returns whether at most `max_count` of `values` are non-zero.
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn has_few_values(values: &[u64], max_count: usize) -> bool {
    let mut count = 0;
    values.chunks(8 * SCAN_LENGTH).all(|chunk| {
        count += chunk.iter().filter(|&&value| value != 0).count();
        count <= max_count
    })
}

/// Returns the cell and the value of each non-zero element of `values`.
pub(super) fn list_values(values: &[u64]) -> Vec<(u32, u64)> {
    let mut list = Vec::new();
    scan_amounts(values, |cell, value| {
        list.push((cell as u32, value));
        true
    });
    list
}
