//! The steps and the result of a border's reconciliation.

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{QuantityId, ReceiverState, Reconciliation, RegionId};

/// What the reconciliation of one border changed or would change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReconciliationReport {
    /// Whether either region had halted the border. If not, there is nothing to reconcile.
    pub was_halted: bool,
    /// Whether the border was resumed; false for a dry run.
    pub is_applied: bool,
    /// The differences that are logged as sources or sinks.
    pub discrepancies: Vec<LinkDiscrepancy>,
}

/// Units of one quantity that a fault duplicated or lost on one link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkDiscrepancy {
    /// The link's sender.
    pub from: RegionId,
    /// The link's receiver.
    pub to: RegionId,
    /// The affected quantity.
    pub quantity: QuantityId,
    /// Units that the receiver applied and the sender no longer records as sent.
    pub source_total: u128,
    /// Units that the receiver acknowledged and no longer holds.
    pub sink_total: u128,
}

/// The state of one end of the border that a write requires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LinkVersion {
    pub generation: u32,
    /// The number of the region's lossy recoveries, which can restore an earlier generation.
    pub recovery_count: u64,
}

/// What the coordinator asks of one end of the border.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ReconcileStep {
    /// Returns `Border`.
    Inspect,
    /// Halts the receiving end, so that its counters stop changing. Returns `Border`.
    HaltInbound,
    /// Compares the sending end with the receiver's counters. Returns `Plan`.
    PlanOutbound(Box<ReceiverState>),
    /// Like `PlanOutbound`, and logs the result.
    ResumeOutbound(Box<ReceiverState>),
    /// Resumes the receiving end. Returns `Resumed`.
    ResumeInbound(Box<Reconciliation>),
    /// Returns `Generation`.
    ReadGeneration,
}

/// The result of one step of a reconciliation.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum ReconcileReply {
    /// The receiving end's `applied` counters, and which of this region's ends are halted.
    Border {
        applied: ReceiverState,
        is_inbound_halted: bool,
        is_outbound_halted: bool,
    },
    /// The discrepancies of the sending end.
    Plan(Reconciliation),
    /// The receiving end runs again.
    Resumed,
    /// The link's generation in this region, and the number of the region's lossy recoveries.
    Generation(u32, u64),
}
