//! Replays the records with which `link reconcile-deliveries` balanced the world, up to format 3.

use serde::{Deserialize, Serialize};

use crate::audit::RetiredTotals;
use crate::sign::{Sign, adjust_total, get_or_extend};
use crate::{QuantityId, Refusal, RegionState};

const RECONCILIATION_REASON: &str = "delivery_reconciliation";
const LOST_REGION_REASON: &str = "lost_regions";

/// The terms of the world's balance that were lost with a removed region.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum LostTotal {
    /// The units with which the region was created.
    Initial(u128),
    /// The units that it sent over its former borders, minus those that it received.
    NetOutflow(i128),
}

impl RegionState {
    /// Logs the units that a lossy recovery duplicated as a source, or those that it lost as a sink.
    pub(in crate::state) fn log_delivery_surplus(
        &mut self,
        quantity: QuantityId,
        surplus: i128,
    ) -> Result<(), Refusal> {
        self.check_quantity(quantity)?;
        let (sign, total) = (
            if surplus > 0 {
                Sign::Credit
            } else {
                Sign::Debit
            },
            surplus.unsigned_abs(),
        );
        self.reasons
            .add_total(RECONCILIATION_REASON, quantity, sign, total);
        self.deliveries.count_discrepancy(quantity, sign, total);
        self.deliveries.record_reconciliation(self.marker.epoch);
        Ok(())
    }

    /// Takes over a `total` of a region whose contents are lost, and offsets it with a source or a sink.
    pub(in crate::state) fn log_lost_total(
        &mut self,
        quantity: QuantityId,
        total: LostTotal,
    ) -> Result<(), Refusal> {
        self.check_quantity(quantity)?;
        let RetiredTotals { sent, applied } = &mut self.topology.retired_totals;
        let (totals, sign, units) = match total {
            LostTotal::Initial(units) => (&mut self.initial_totals, Sign::Debit, units),
            LostTotal::NetOutflow(units @ 0..) => (sent, Sign::Credit, units.unsigned_abs()),
            LostTotal::NetOutflow(units) => (applied, Sign::Debit, units.unsigned_abs()),
        };
        adjust_total(
            get_or_extend(totals, quantity.0.into()),
            Sign::Credit,
            units,
        );
        self.reasons
            .add_total(LOST_REGION_REASON, quantity, sign, units);
        self.deliveries.record_reconciliation(self.marker.epoch);
        Ok(())
    }
}
