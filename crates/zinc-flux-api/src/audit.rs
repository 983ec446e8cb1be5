//! Audits and the source and sink log.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
pub use zinc_flux_ledger::audit::AuditVerdict;

use zinc_flux_ledger::world::RegionSet;

use crate::{Drift, Total};

/// The options of an audit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AuditRequest {
    /// Whether regions retain their full state at the cut, for an export or a backup.
    pub retains_state: bool,
}

/// The checked totals of one cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Audit {
    /// The epoch of the cut.
    pub epoch: u64,
    /// `balanced`, `violation` or `incomplete`.
    #[schema(value_type = String)]
    pub verdict: AuditVerdict,
    /// When the cut began.
    pub unix_time_ms: u64,
    /// How long the collection of the reports took.
    pub duration_ms: u64,
    /// The number of regions in the world.
    pub region_count: u32,
    /// The regions that did not report.
    pub missing_regions: Vec<u32>,
    /// The totals over the reporting regions, by quantity name.
    pub quantities: BTreeMap<String, QuantityBalance>,
    /// Cumulative sources and sinks over the reporting regions.
    pub reasons: Vec<ReasonTotal>,
    /// Descriptions of the first failed checks.
    pub violations: Vec<String>,
    /// The number of failed checks.
    pub violation_count: u64,
    /// The version of the latest topology change before the cut. Only a new audit has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub topology_version: Option<u64>,
    /// The first and the last ID of each range of the cut's regions. Only a new audit has them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Vec<u32>>>)]
    pub regions: Option<RegionSet>,
}

impl Audit {
    /// Iterates over the regions of a new audit's cut.
    pub fn list_regions(&self) -> impl Iterator<Item = u32> {
        self.regions
            .iter()
            .flat_map(RegionSet::iter)
            .map(|region| region.0)
    }
}

/// Earlier audits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditList {
    /// The audits, oldest first.
    pub audits: Vec<Audit>,
}

/// The world totals of one quantity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QuantityBalance {
    /// The units that existed when the world was created.
    pub initial: Total,
    /// The units created since.
    pub sources: Total,
    /// The units destroyed since.
    pub sinks: Total,
    /// The units in cells.
    pub cells: Total,
    /// The units in resident accounts.
    pub accounts: Total,
    /// The units in escrow, with parcels, transfers and open offers.
    pub escrow: Total,
    /// `cells + accounts + escrow - (initial + sources - sinks)`; null if a region is missing.
    pub drift: Option<Drift>,
}

/// The cumulative sources and sinks of one quantity with one reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReasonTotal {
    /// The quantity's name.
    pub quantity: String,
    /// The reason code.
    pub reason: String,
    /// The units created.
    pub sources: Total,
    /// The units destroyed.
    pub sinks: Total,
}

/// One region's source and sink log at a cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RegionCut {
    /// The region's ID.
    pub region: u32,
    /// The region's tick number at the cut.
    pub tick: u64,
    /// Cumulative sources and sinks.
    pub reasons: Vec<ReasonTotal>,
}
