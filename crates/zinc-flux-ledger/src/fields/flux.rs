//! Moves between two cells, and the loop that applies them to a dense column.

use zinc_flux_prefetch::prefetch_item;

/// How many fluxes ahead their cells are prefetched.
const PREFETCH_DISTANCE: usize = 24;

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

/// As the source of a [`Flux`], it makes that flux a wrapping addition to one cell.
const NO_CELL: u32 = u32::MAX;

impl Flux {
    pub(super) fn from_addition(to: u32, amount: u64) -> Self {
        let from = NO_CELL;
        Self { from, to, amount }
    }

    pub(super) fn invert(self) -> Self {
        let Self { from, to, amount } = self;
        match from {
            NO_CELL => Self::from_addition(to, amount.wrapping_neg()),
            _ => Self {
                from: to,
                to: from,
                amount,
            },
        }
    }

    /// Returns the units by which it changes a cell. The amount of an addition is signed.
    pub(super) fn count_units(self) -> u64 {
        match self.from {
            NO_CELL => self.amount.cast_signed().unsigned_abs(),
            _ => self.amount,
        }
    }

    /// Calls `add(cell, amount)` for each wrapping addition of which the flux consists.
    #[inline(always)]
    pub(super) fn for_each_addition(self, mut add: impl FnMut(u32, u64)) {
        if self.from != NO_CELL {
            add(self.from, self.amount.wrapping_neg());
        }
        add(self.to, self.amount);
    }
}

/// The fluxes of one call. Those of a mutable slice are limited to their sources' balances.
pub(crate) trait FluxList: AsRef<[Flux]> {
    /// Returns the amount of the flux at `index`, whose source holds `balance`.
    fn limit_amount(&mut self, index: usize, balance: u64) -> u64;
}

impl FluxList for &[Flux] {
    #[inline(always)]
    fn limit_amount(&mut self, index: usize, _: u64) -> u64 {
        self[index].amount
    }
}

impl FluxList for &mut [Flux] {
    #[inline(always)]
    fn limit_amount(&mut self, index: usize, balance: u64) -> u64 {
        self[index].amount = self[index].amount.min(balance);
        self[index].amount
    }
}

/// Applies `fluxes` in order, and returns the index of the first that is impossible.
#[inline(never)]
pub(super) fn move_until_failure<const IS_PREFETCHED: bool>(
    values: &mut [u64],
    fluxes: &mut impl FluxList,
) -> Option<usize> {
    (0..fluxes.as_ref().len()).find(|&index| {
        if IS_PREFETCHED && let Some(later_flux) = fluxes.as_ref().get(index + PREFETCH_DISTANCE) {
            for cell in [later_flux.from, later_flux.to] {
                values.get(cell as usize).map(prefetch_item);
            }
        }
        move_units(values, fluxes, index).is_none()
    })
}

/// Applies the flux at `index`, or returns `None` and changes no value.
#[inline(always)]
fn move_units(values: &mut [u64], fluxes: &mut impl FluxList, index: usize) -> Option<()> {
    let flux = fluxes.as_ref()[index];
    let (from, to) = (flux.from as usize, flux.to as usize);
    values.get(to)?;
    let source_balance = *values.get(from)?;
    let amount = fluxes.limit_amount(index, source_balance);
    values[from] = source_balance.checked_sub(amount)?;
    let Some(balance) = values[to].checked_add(amount) else {
        values[from] = source_balance;
        return None;
    };
    values[to] = balance;
    Some(())
}
