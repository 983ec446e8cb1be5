//! What an archive must know about a salvage, to continue the salvaged world's history.
//!
//! Invariant: the successor retains exactly the entries that these ranges call unacknowledged, and
//! numbers its own after them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{AdjustmentCause, SalvagedCut};
use crate::world::RegionSet;
use crate::{RegionId, WorldId};

/// The history that one region had recorded when it was salvaged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryRange {
    /// The sequence number after which it began to record.
    pub start_sequence: u64,
    /// The last entry that an archive had acknowledged, or `start_sequence`.
    pub acknowledged_sequence: u64,
    /// The last entry that the salvage has saved.
    pub last_sequence: u64,
}

/// One salvage in the past of a world.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SalvageRecord {
    /// The salvaged world.
    pub world_id: WorldId,
    /// The checksum of the input from which that was created, unless its directory was lost.
    pub input_checksum: Option<u64>,
    /// Whether every region was recording, and has all its commits.
    pub is_complete: bool,
    /// The history of each region that has one, including removed regions whose entries an heir retains.
    pub ranges: BTreeMap<RegionId, HistoryRange>,
    /// The removed regions. Those without a range have had all their entries acknowledged.
    pub removed_regions: RegionSet,
}

impl SalvageRecord {
    /// Describes `cut`, the salvaged state of `world_id`.
    pub fn new(
        cut: &SalvagedCut,
        world_id: WorldId,
        input_checksum: Option<u64>,
        may_lack_commits: bool,
    ) -> Self {
        let states = cut.states.values();
        let ranges = states
            .clone()
            .flat_map(|state| state.collect_history_ranges());
        let missing_regions = (cut.adjustments.iter())
            .filter(|adjustment| adjustment.cause == AdjustmentCause::MissingRegion)
            .map(|adjustment| (adjustment.region, HistoryRange::default()));
        Self {
            world_id,
            input_checksum,
            is_complete: !may_lack_commits
                && states.clone().all(|state| state.is_recording_history()),
            ranges: (ranges.filter(|(_, range)| range.last_sequence > 0))
                .chain(missing_regions)
                .collect(),
            removed_regions: cut.topology.removed_regions.clone(),
        }
    }

    /// Returns whether the successor has received entries that no archive has acknowledged.
    pub fn has_pending_entries(&self) -> bool {
        (self.ranges.values()).any(|range| range.acknowledged_sequence < range.last_sequence)
    }
}
