//! What an archiver reports to the cluster, and the problems that follow from it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ClusterProblem, Severity};

/// An archive is late once its recovery point is this many intervals old, and at least [`MIN_LATE_AGE_S`].
const LATE_INTERVAL_COUNT: u64 = 3;
const MIN_LATE_AGE_S: u64 = 120;

/// The progress of the world's archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ArchiveReport {
    /// The world that the archiver has committed. Any other, such as its successor, ignores the report.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub world_id: Option<String>,
    /// The time of the latest cut that the archive can restore. If it is absent, the cluster keeps the previous one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery_point_unix_ms: Option<u64>,
    /// The number of gaps in the archived history of this world.
    #[serde(default)]
    pub gap_count: u64,
    /// The time between two cuts.
    #[serde(default)]
    pub interval_s: u64,
}

/// The state of the world's archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArchiveStatus {
    /// The time of the latest cut that the archive can restore; null before the first.
    pub recovery_point_unix_ms: Option<u64>,
    /// The time since the recovery point, or since the archiver's start if there is none.
    pub age_s: u64,
    /// The time between two cuts.
    pub interval_s: u64,
    /// The number of gaps in the archived history of this world.
    pub gap_count: u64,
    /// The history that the regions retain until the archive acknowledges it, counting one replica of each.
    pub retained_bytes: u64,
    /// The unacknowledged entries that regions have dropped because of their limits. They become gaps.
    pub dropped_entry_count: u64,
    /// The regions that have dropped them.
    pub dropping_regions: Vec<u32>,
}

impl ArchiveStatus {
    /// Returns whether the recovery point is older than three intervals and than two minutes.
    pub fn is_late(&self) -> bool {
        self.age_s > MIN_LATE_AGE_S.max(self.interval_s.saturating_mul(LATE_INTERVAL_COUNT))
    }

    pub(crate) fn list_problems(&self) -> impl Iterator<Item = ClusterProblem> {
        let late_problem = self.is_late().then(|| {
            let message = format!(
                "the archive has had no new recovery point for {} s; check `zinc-flux archive run`, or end archiving with DELETE /v1/archive",
                self.age_s
            );
            ClusterProblem::new(Severity::Warning, message)
        });
        let gap_problem = (self.dropped_entry_count > 0).then(|| {
            let message = format!(
                "regions have dropped {} history entries that the archive has not acknowledged",
                self.dropped_entry_count
            );
            ClusterProblem {
                regions: self.dropping_regions.clone(),
                ..ClusterProblem::new(Severity::Warning, message)
            }
        });
        late_problem.into_iter().chain(gap_problem)
    }
}
