//! Credits and debits of balances and of cumulative totals.

use serde::{Deserialize, Serialize};

use crate::{Location, QuantityId, Refusal};

/// Whether a write adds to a balance or subtracts from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Sign {
    Credit,
    Debit,
}

impl Sign {
    pub fn invert(self) -> Self {
        match self {
            Self::Credit => Self::Debit,
            Self::Debit => Self::Credit,
        }
    }

    /// Returns the wrapped new balance and whether it wrapped.
    #[inline(always)]
    pub fn apply(self, balance: u64, amount: u64) -> (u64, bool) {
        match self {
            Self::Credit => balance.overflowing_add(amount),
            Self::Debit => balance.overflowing_sub(amount),
        }
    }

    /// Returns the new balance of `location`, or why the write is impossible.
    pub fn apply_checked(
        self,
        location: Location,
        quantity: QuantityId,
        balance: u64,
        amount: u64,
    ) -> Result<u64, Refusal> {
        match (self.apply(balance, amount), self) {
            ((new_balance, false), _) => Ok(new_balance),
            (_, Self::Credit) => Err(Refusal::BalanceOverflow {
                location,
                quantity,
                amount,
                balance,
            }),
            (_, Self::Debit) => Err(Refusal::InsufficientBalance {
                location,
                quantity,
                amount,
                balance,
            }),
        }
    }
}

/// Adjusts modulo 2^128, which keeps every balance equation exact.
#[inline]
pub(crate) fn adjust_total(total: &mut u128, sign: Sign, amount: u128) {
    *total = match sign {
        Sign::Credit => total.wrapping_add(amount),
        Sign::Debit => total.wrapping_sub(amount),
    };
}

/// Adjusts `totals`, which are indexed by quantity, by `units`.
pub(crate) fn add_to_totals(
    totals: &mut Vec<u128>,
    sign: Sign,
    units: impl IntoIterator<Item = (QuantityId, u64)>,
) {
    for (quantity, amount) in units {
        adjust_total(
            get_or_extend(totals, quantity.0.into()),
            sign,
            amount.into(),
        );
    }
}

pub(crate) fn get_or_extend(totals: &mut Vec<u128>, quantity: usize) -> &mut u128 {
    totals.resize(totals.len().max(quantity + 1), 0);
    &mut totals[quantity]
}
