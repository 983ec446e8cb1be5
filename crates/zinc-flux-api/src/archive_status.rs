//! What an archiver reports to the cluster.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The progress of the world's archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ArchiveReport {
    /// The time of the latest cut that the archive can restore. If it is absent, the cluster keeps the previous one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery_point_unix_ms: Option<u64>,
    /// The number of gaps in the archived history of this world.
    #[serde(default)]
    pub gap_count: u64,
}
