//! The units of a cut that are on their way to an account.
//!
//! Invariant checked: together, the accounts lack no more units of a quantity than the cut shows
//! in offers, held messages, deliveries and parcels. After a complete drain, they lack none.

use zinc_flux_ledger::AccountId;

use super::Correctness;
use super::cuts::Cut;

/// The most accounts that one finding names.
const MAX_LISTED_ACCOUNT_COUNT: usize = 10;

#[derive(Clone, Default)]
struct QuantityInFlight {
    units: i128,
    /// The units that each account lacks.
    shortfalls: Vec<(AccountId, i128)>,
}

/// Indexed by quantity.
pub(super) struct UnitsInFlight(Vec<QuantityInFlight>);

impl UnitsInFlight {
    pub fn from_cut(cut: &Cut<'_>, quantity_count: usize) -> Self {
        let mut quantities = vec![QuantityInFlight::default(); quantity_count];
        for (index, quantity) in quantities.iter_mut().enumerate() {
            for region in cut.values() {
                quantity.units += region.held_totals[index] + region.net_deliveries[index];
                for (links, sign) in [(&region.outbound, 1), (&region.inbound, -1)] {
                    let parcel_totals =
                        (links.values()).map(|link| link.totals[index] - link.lane_totals[index]);
                    quantity.units += sign * parcel_totals.sum::<i128>();
                }
            }
            // `check_cuts` reports a negative sum.
            quantity.units = quantity.units.max(0);
        }
        Self(quantities)
    }

    /// Records that `account` lacks `units`. Returns false if fewer units than that are in flight.
    pub fn add_shortfall(&mut self, account: AccountId, quantity: usize, units: i128) -> bool {
        let quantity = &mut self.0[quantity];
        let is_possible = units <= quantity.units;
        if is_possible {
            quantity.shortfalls.push((account, units));
        }
        is_possible
    }

    pub fn check_shortfalls(self, result: &mut Correctness) {
        for (index, QuantityInFlight { units, shortfalls }) in self.0.into_iter().enumerate() {
            let missing_units: i128 = shortfalls.iter().map(|&(_, units)| units).sum();
            if missing_units > units {
                let accounts = shortfalls.iter().map(|(account, _)| account.0);
                let accounts: Vec<_> = accounts.take(MAX_LISTED_ACCOUNT_COUNT).collect();
                result.lost_acknowledged_command_count += 1;
                result.add_finding(format_args!(
                    "quantity {index}: {} accounts, including {accounts:?}, lack {missing_units} \
                     units, but only {units} are in flight",
                    shortfalls.len()
                ));
            }
        }
    }
}
