//! The loops over dense columns. All arithmetic wraps, and sums are exact for up to 2^31 values.

use multiversion::multiversion;
use zinc_flux_prefetch::prefetch_item;

/// How many fluxes ahead their cells are prefetched.
const PREFETCH_DISTANCE: usize = 24;
/// The values that are tested for zero together.
const SCAN_LENGTH: usize = 32;

/// A move between two cells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Flux {
    /// The cell to debit.
    pub from: u32,
    /// The cell to credit.
    pub to: u32,
    /// The units to move.
    pub amount: u64,
}

/// An amount to add to a cell, as a 65-bit signed integer.
#[derive(Clone, Copy)]
pub(crate) struct Change {
    /// The amount modulo 2^64.
    pub delta: u64,
    /// 1 if the amount is negative, and otherwise 0.
    sign_bit: u64,
}

impl Change {
    #[inline(always)]
    pub fn from_delta(delta: i64) -> Self {
        let delta = delta.cast_unsigned();
        Self {
            delta,
            sign_bit: delta >> 63,
        }
    }

    #[inline(always)]
    pub fn from_credit(delta: u64) -> Self {
        Self { delta, sign_bit: 0 }
    }

    #[inline(always)]
    pub fn from_debit(amount: u64) -> Self {
        let delta = amount.wrapping_neg();
        Self {
            delta,
            sign_bit: (delta | amount) >> 63,
        }
    }

    pub fn to_i128(self) -> i128 {
        i128::from(self.delta) - (i128::from(self.sign_bit) << 64)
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

/// Adds `amounts` to `values`, and returns the exact change of their sum.
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn add_values(values: &mut [u64], amounts: &[u64]) -> i128 {
    let (mut old_sum, mut new_sum) = (SplitSum::default(), SplitSum::default());
    for (value, &amount) in values.iter_mut().zip(amounts) {
        old_sum.add_value(*value);
        *value = value.wrapping_add(amount);
        new_sum.add_value(*value);
    }
    new_sum.to_i128() - old_sum.to_i128()
}

pub(super) fn subtract_values(values: &mut [u64], amounts: &[u64]) {
    for (value, &amount) in values.iter_mut().zip(amounts) {
        *value = value.wrapping_sub(amount);
    }
}

/// Replaces `bases` with `values - bases`, and returns their sum modulo 2^64.
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn compute_differences(values: &[u64], bases: &mut [u64]) -> u64 {
    bases.iter_mut().zip(values).fold(0, |sum, (base, value)| {
        *base = value.wrapping_sub(*base);
        sum.wrapping_add(*base)
    })
}

/// Adds the changes of `amounts` to `values`, and writes them to `deltas`. Returns their exact sum,
/// or `None` if a value wrapped.
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn add_changes<T: Copy, F: Fn(T) -> Change>(
    values: &mut [u64],
    amounts: &[T],
    to_change: F,
    deltas: &mut [u64],
) -> Option<i128> {
    let (mut sum, mut sign_count, mut wrap_bits) = (SplitSum::default(), 0u64, 0);
    for ((value, &amount), logged_delta) in values.iter_mut().zip(amounts).zip(deltas) {
        let Change { delta, sign_bit } = to_change(amount);
        let new_value = value.wrapping_add(delta);
        let carry = ((*value & delta) | ((*value | delta) & !new_value)) >> 63;
        wrap_bits |= carry ^ sign_bit;
        (*value, *logged_delta) = (new_value, delta);
        sum.add_value(delta);
        sign_count = sign_count.wrapping_add(sign_bit);
    }
    (wrap_bits == 0).then(|| sum.to_i128() - (i128::from(sign_count) << 64))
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

/// Applies `fluxes` in order, and returns the index of the first that is impossible.
#[inline(never)]
pub(super) fn move_until_failure(
    values: &mut [u64],
    fluxes: &[Flux],
    is_cached: bool,
) -> Option<usize> {
    if is_cached {
        return (fluxes.iter()).position(|&flux| move_units(values, flux).is_none());
    }
    (0..fluxes.len()).find(|&index| {
        if let Some(later_flux) = fluxes.get(index + PREFETCH_DISTANCE) {
            for cell in [later_flux.from, later_flux.to] {
                values.get(cell as usize).map(prefetch_item);
            }
        }
        move_units(values, fluxes[index]).is_none()
    })
}

/// Applies `flux`, or returns `None` and changes nothing.
#[inline(always)]
fn move_units(values: &mut [u64], flux: Flux) -> Option<()> {
    let (from, to) = (flux.from as usize, flux.to as usize);
    values.get(to)?;
    let source_balance = *values.get(from)?;
    values[from] = source_balance.checked_sub(flux.amount)?;
    let Some(balance) = values[to].checked_add(flux.amount) else {
        values[from] = source_balance;
        return None;
    };
    values[to] = balance;
    Some(())
}
