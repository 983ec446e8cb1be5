//! Recounts the accounts of a table from their balances, in either tier.
//!
//! Invariant: it uses no cached sum, so it detects a balance that changed without its counterpart.

use super::AccountTable;
use super::row::read_valid_row;
use crate::{AccountId, Offers, QuantityId};

/// The sums over a table's accounts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct AccountTotals {
    /// By quantity, up to the greatest one that has a balance.
    pub balances: Vec<u128>,
    pub account_count: usize,
    pub balance_count: usize,
    pub entry_bytes: usize,
}

impl AccountTotals {
    #[inline(always)]
    fn add_balance(&mut self, quantity: QuantityId, balance: u64) {
        let index = usize::from(quantity.0);
        if index >= self.balances.len() {
            self.balances.resize(index + 1, 0);
        }
        self.balances[index] += u128::from(balance);
        self.balance_count += 1;
    }
}

impl AccountTable {
    /// Sums all accounts, and calls `visit_offers` for each one that has offers, in no particular order.
    pub(crate) fn recount(
        &self,
        mut visit_offers: impl FnMut(AccountId, &Offers),
    ) -> AccountTotals {
        let mut totals = AccountTotals::default();
        for slot in self.slots.list_slots().filter(|slot| !slot.is_removed) {
            for (&quantity, &balance) in &slot.account.balances {
                totals.add_balance(quantity, balance);
            }
            totals.account_count += 1;
            totals.entry_bytes += slot.account.state.measure_bytes();
            if slot.account.offers.count_offers() > 0 {
                visit_offers(slot.id, &slot.account.offers);
            }
        }
        let rows = (self.get_packed().into_iter()).flat_map(|packed| packed.list_rows());
        for (id, row) in rows.filter(|&(id, _)| self.slots.get(id).is_none()) {
            let tail = read_valid_row(row, |quantity, balance| {
                totals.add_balance(quantity, balance);
            });
            totals.account_count += 1;
            totals.entry_bytes += tail.state.as_ref().map_or(0, |state| state.byte_count);
            if !tail.encoded_offers.is_empty() {
                visit_offers(
                    id,
                    &tail.decode_offers().expect("a page validates its rows"),
                );
            }
        }
        totals
    }
}
