//! Audit arithmetic over the reports of one consistent cut.
//!
//! Escrow is `sent - applied`, so a signed world sum balances for any combination of region
//! states, even after a rollback. Duplication appears only as negative escrow. The audit therefore
//! checks every region and every link, and not only the sum.

mod auditor;
mod export;
mod report;
mod result;
#[cfg(test)]
mod tests;

pub use auditor::{CutAuditor, audit_cut};
pub use export::{
    DeliveryExport, ExportLine, InboundExport, OutboundExport, build_export_line,
    build_state_export_line,
};
pub(crate) use report::add_totals;
pub use report::{
    CutContents, CutReport, DeliveryCut, InboundCut, OutboundCut, ReasonTotal, RetiredTotals,
    TopologyCut,
};
pub use result::{
    AuditResult, AuditVerdict, MAX_LISTED_VIOLATION_COUNT, QuantityBalance, Violation,
};

/// Replaces an inherited reason that is new to an heir with half of the most reasons that a region holds.
pub const OVERFLOW_REASON: &str = "removed_regions";
