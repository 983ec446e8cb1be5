//! The outcome of an audit.

use serde::{Deserialize, Serialize};

use super::ReasonTotal;
use crate::{QuantityId, RegionId};

/// The most violations that an [`AuditResult`] lists. It counts all of them.
pub const MAX_LISTED_VIOLATION_COUNT: usize = 1_000;

/// The conclusion of an audit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditVerdict {
    /// Every region reported and every check holds.
    Balanced,
    /// A check failed, whether or not every region reported.
    Violation,
    /// No check failed, but a region did not report.
    Incomplete,
}

/// The checked totals of one cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditResult {
    /// The epoch of the cut.
    pub epoch: u64,
    /// The conclusion.
    pub verdict: AuditVerdict,
    /// The number of regions in the world.
    pub region_count: u32,
    /// The regions that did not report.
    pub missing_regions: Vec<RegionId>,
    /// The totals over the reporting regions, indexed by quantity ID.
    pub quantities: Vec<QuantityBalance>,
    /// Sources and sinks over the reporting regions, ordered by quantity and reason.
    pub reason_totals: Vec<ReasonTotal>,
    /// The first [`MAX_LISTED_VIOLATION_COUNT`] failed checks.
    pub violations: Vec<Violation>,
    /// The number of failed checks.
    pub violation_count: u64,
}

impl AuditResult {
    /// Appends zero totals up to `quantity_count`, for quantities that no region has added yet.
    pub fn extend_quantities(&mut self, quantity_count: usize) {
        let drift = self.missing_regions.is_empty().then_some(0);
        let length = self.quantities.len().max(quantity_count);
        self.quantities.resize(
            length,
            QuantityBalance {
                drift,
                ..QuantityBalance::default()
            },
        );
    }
}

/// The world totals of one quantity.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuantityBalance {
    /// The units that existed when the world was created.
    pub initial_total: u128,
    /// The units created since.
    pub source_total: u128,
    /// The units destroyed since.
    pub sink_total: u128,
    /// The units in cells.
    pub cell_total: u128,
    /// The units in resident accounts.
    pub account_total: u128,
    /// The units in escrow, with parcels, deliveries and held units. A link with negative escrow holds nothing.
    pub escrow_total: u128,
    /// `cells + accounts + escrow - (initial + sources - sinks)`, or `None` if a region is missing.
    pub drift: Option<i128>,
}

/// A failed audit check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes its variant and fields")]
pub enum Violation {
    #[error("quantity {quantity}: the world total drifted by {drift} units")]
    WorldDrift { quantity: QuantityId, drift: i128 },
    #[error(
        "region {region}, quantity {quantity}: balances differ from the logged flows by {drift} units"
    )]
    RegionDrift {
        region: RegionId,
        quantity: QuantityId,
        drift: i128,
    },
    #[error(
        "link {from}->{to}, quantity {quantity}: applied_total {applied_total} exceeds sent_total {sent_total}"
    )]
    NegativeEscrow {
        from: RegionId,
        to: RegionId,
        quantity: QuantityId,
        sent_total: u128,
        applied_total: u128,
    },
    #[error("link {from}->{to}, quantity {quantity}: lane escrow {escrow} exceeds bound {bound}")]
    EscrowAboveBound {
        from: RegionId,
        to: RegionId,
        quantity: QuantityId,
        escrow: u128,
        bound: u128,
    },
    #[error(
        "link {from}->{to}: applied_sequence {applied_sequence} exceeds sent_sequence {sent_sequence}"
    )]
    SequenceAhead {
        from: RegionId,
        to: RegionId,
        sent_sequence: u64,
        applied_sequence: u64,
    },
    #[error("link {from}->{to} is halted; run `zinc-flux salvage --dry-run`")]
    HaltedLink { from: RegionId, to: RegionId },
    #[error("link {from}->{to} exists at only one of its ends; run `zinc-flux salvage --dry-run`")]
    UnpairedLink { from: RegionId, to: RegionId },
    #[error("region {region}: {counter} decreased or was altered after epoch {previous_epoch}")]
    CounterRegression {
        region: RegionId,
        counter: String,
        previous_epoch: u64,
    },
    #[error(
        "quantity {quantity}: deliveries are {surplus} units above what was sent; run `zinc-flux salvage --dry-run`"
    )]
    DeliveryMismatch { quantity: QuantityId, surplus: i128 },
    #[error(
        "quantity {quantity}: the regions' initial totals sum to {actual_total}, but the world started with {expected_total}; run `zinc-flux salvage --dry-run`"
    )]
    InitialTotalMismatch {
        quantity: QuantityId,
        expected_total: u128,
        actual_total: u128,
    },
    #[error(
        "quantity {quantity}: the world's source or sink total decreased after epoch {previous_epoch}"
    )]
    WorldRegression {
        quantity: QuantityId,
        previous_epoch: u64,
    },
}
