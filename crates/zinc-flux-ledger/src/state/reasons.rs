//! The cumulative sources and sinks of a region.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::accounts::check_limit;
use crate::audit::{OVERFLOW_REASON, ReasonTotal};
use crate::limits::MAX_REASON_COUNT;
use crate::sign::{Sign, adjust_total};
use crate::{QuantityId, Refusal};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Totals {
    source_total: u128,
    sink_total: u128,
}

/// The totals of each reason and quantity.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReasonTable(BTreeMap<String, BTreeMap<QuantityId, Totals>>);

impl ReasonTable {
    pub fn contains_reason(&self, reason: &str) -> bool {
        self.0.contains_key(reason)
    }

    /// Refuses a new `reason` once the table is full.
    pub fn check_capacity(&self, reason: &str) -> Result<(), Refusal> {
        if self.contains_reason(reason) {
            return Ok(());
        }
        check_limit("the reason count", self.0.len() + 1, MAX_REASON_COUNT)
    }

    /// Adds `amount`, modulo 2^128, to the sources (`Sign::Credit`) or sinks of `reason`.
    pub fn add_total(&mut self, reason: &str, quantity: QuantityId, sign: Sign, amount: u128) {
        let quantities = match self.0.get_mut(reason) {
            Some(quantities) => quantities,
            None => self.0.entry(reason.to_owned()).or_default(),
        };
        let totals = quantities.entry(quantity).or_default();
        let total = match sign {
            Sign::Credit => &mut totals.source_total,
            Sign::Debit => &mut totals.sink_total,
        };
        adjust_total(total, Sign::Credit, amount);
        // Zero totals are absent, so that adding the negated amount restores the exact state.
        if *totals == Default::default() {
            quantities.remove(&quantity);
            if quantities.is_empty() {
                self.0.remove(reason);
            }
        }
    }

    /// Adds the `totals` of a removed region.
    pub fn inherit_totals(&mut self, totals: &[ReasonTotal]) {
        for total in totals {
            let has_capacity =
                self.0.len() < MAX_REASON_COUNT / 2 || self.0.contains_key(&total.reason);
            let reason = if has_capacity {
                &total.reason
            } else {
                OVERFLOW_REASON
            };
            self.add_total(reason, total.quantity, Sign::Credit, total.source_total);
            self.add_total(reason, total.quantity, Sign::Debit, total.sink_total);
        }
    }

    pub fn list_totals(&self) -> impl Iterator<Item = ReasonTotal> {
        self.0.iter().flat_map(|(reason, quantities)| {
            quantities.iter().map(|(&quantity, totals)| ReasonTotal {
                quantity,
                reason: reason.clone(),
                source_total: totals.source_total,
                sink_total: totals.sink_total,
            })
        })
    }
}
