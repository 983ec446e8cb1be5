//! Replays the records with which `link reconcile` resumed a halted link, up to format 3.
//!
//! The sender raised `sent` to the receiver's counters, and logged the duplicated units as a source. The
//! receiver then logged the parcels that no longer existed as a sink.

use serde::{Deserialize, Serialize};

use super::dense_link::DenseCounters;
use crate::limits::MAX_ESCROW_BOUND;
use crate::sign::{Sign, adjust_total};
use crate::state::{LinkCounters, Parcel, RegionState};
use crate::{QuantityDefinition, QuantityId};

/// The reason under which discrepancies are logged.
const RECONCILIATION_REASON: &str = "link_reconciliation";

/// The receiving end of a link, as its sender logged it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReceiverState {
    applied: DenseCounters,
    /// The receiver's quantities and their bounds. A rolled-back sender may lack some.
    registry: Vec<(QuantityDefinition, u64)>,
}

/// The receiver's counters do not belong to this link.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the receiver has {applied_lane_count} lanes, but the sender has {sent_lane_count}")]
pub struct ReconcileError {
    sent_lane_count: usize,
    applied_lane_count: usize,
}

impl ReceiverState {
    fn describe_mismatch(&self, sent_lane_count: usize) -> ReconcileError {
        ReconcileError {
            sent_lane_count,
            applied_lane_count: self.applied.lanes.len(),
        }
    }
}

struct OutboundPlan {
    /// By quantity, the units that the receiver applied but the sender did not debit.
    source_totals: Vec<u128>,
    sent: LinkCounters,
    /// The receiver's counters, extended to the sender's quantities.
    applied: LinkCounters,
    /// Parcels up to this sequence number are certain to have arrived.
    delivered_sequence: u64,
}

impl RegionState {
    fn plan_outbound(
        &self,
        link: usize,
        receiver: &ReceiverState,
    ) -> Result<OutboundPlan, ReconcileError> {
        let link = &self.links[link];
        let (mut sent, pair_count) = (link.outbound.counters.clone(), link.get_pair_count());
        let applied = (receiver.applied).to_sparse(receiver.registry.len(), pair_count);
        let mut applied = applied
            .ok_or_else(|| receiver.describe_mismatch(receiver.registry.len() * pair_count))?;
        let quantity_count = self.quantities.len().max(receiver.registry.len());
        sent.parcel_totals.resize(quantity_count, 0);
        applied.parcel_totals.resize(quantity_count, 0);

        let mut source_totals = vec![0; quantity_count];
        for (applied_row, applied_lanes) in applied.lanes.iter_rows() {
            let (row, lanes) = sent.lanes.get_or_insert_row(applied_row.quantity);
            for (sent_units, &applied_units) in lanes.iter_mut().zip(applied_lanes) {
                if sent_units.wrapping_sub(applied_units) > MAX_ESCROW_BOUND {
                    let excess = applied_units.wrapping_sub(*sent_units).into();
                    source_totals[row.quantity] += excess;
                    adjust_total(&mut row.total, Sign::Credit, excess);
                    *sent_units = applied_units;
                }
            }
        }

        let list_pending = |sequence| {
            link.parcels
                .iter()
                .filter(move |parcel| parcel.sequence > sequence)
        };
        let count_delivered = |sequence| {
            let mut counters = sent.clone();
            list_pending(sequence).for_each(|parcel| counters.count_parcel(parcel, Sign::Debit));
            (counters.parcel_digest, counters.parcel_totals)
        };
        let is_consistent = count_delivered(applied.sequence)
            == (applied.parcel_digest, applied.parcel_totals.clone());
        let delivered_sequence = if is_consistent { applied.sequence } else { 0 };
        for (quantity, delivered) in count_delivered(delivered_sequence)
            .1
            .into_iter()
            .enumerate()
        {
            let credited = applied.parcel_totals[quantity];
            let excess = credited.saturating_sub(delivered);
            adjust_total(&mut source_totals[quantity], Sign::Credit, excess);
            adjust_total(&mut sent.parcel_totals[quantity], Sign::Credit, excess);
        }
        sent.sequence = sent.sequence.max(applied.sequence).wrapping_add(1);
        let digests = list_pending(delivered_sequence).map(Parcel::compute_digest);
        sent.parcel_digest = digests.fold(applied.parcel_digest, u64::wrapping_add);
        Ok(OutboundPlan {
            source_totals,
            sent,
            applied,
            delivered_sequence,
        })
    }

    pub(in crate::state) fn reconcile_outbound(
        &mut self,
        link: usize,
        receiver: &ReceiverState,
    ) -> Result<(), ReconcileError> {
        let plan = self.plan_outbound(link, receiver)?;
        let (quantity_count, pair_count) =
            (self.quantities.len(), self.links[link].get_pair_count());
        if receiver.registry.len() > quantity_count {
            return Err(receiver.describe_mismatch(quantity_count * pair_count));
        }
        self.log_discrepancies(Sign::Credit, &plan.source_totals);
        let sent_sequence = plan.sent.sequence;
        self.fields.rewrite_counters(&mut self.links, |links| {
            links[link].outbound.counters = plan.sent
        });
        let link = &mut self.links[link];
        link.acknowledge_sequence(plan.delivered_sequence);
        link.parcels
            .iter_mut()
            .for_each(|parcel| parcel.sequence = sent_sequence);
        link.acknowledged_sequence = plan.applied.sequence;
        link.outbound.halt_cause = None;
        link.generation = link.generation.wrapping_add(1);
        // A rolled-back receiver returns units to escrow, which may then exceed the bound.
        for row in link.outbound.counters.lanes.get_rows_mut() {
            row.escrow =
                row.total
                    .wrapping_sub(plan.applied.get_lane_total(row.quantity)) as u64;
            link.bounds_at_send[row.quantity] = link.bounds_at_send[row.quantity].max(row.escrow);
        }
        Ok(())
    }

    pub(in crate::state) fn reconcile_inbound(&mut self, link: usize, parcel_totals: &[u128]) {
        let link = &mut self.links[link];
        link.inbound.halt_cause = None;
        link.generation = link.generation.wrapping_add(1);
        let mut sink_totals = Vec::new();
        (link.inbound.counters.parcel_totals).resize(link.bounds.len(), 0);
        for (total, &target) in link
            .inbound
            .counters
            .parcel_totals
            .iter_mut()
            .zip(parcel_totals)
        {
            sink_totals.push(target.saturating_sub(*total));
            *total = target.max(*total);
        }
        self.log_discrepancies(Sign::Debit, &sink_totals);
    }

    fn log_discrepancies(&mut self, sign: Sign, totals: &[u128]) {
        for (quantity, &total) in (0..).map(QuantityId).zip(totals) {
            self.reasons
                .add_total(RECONCILIATION_REASON, quantity, sign, total);
        }
    }
}
