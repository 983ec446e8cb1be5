//! Changes to the regions and borders of a running world.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zinc_flux_ledger::limits::MAX_RECENT_REMOVAL_COUNT;
use zinc_flux_ledger::world::{CellDestination, RegionSet};
use zinc_flux_ledger::{AccountId, RegionContents, RegionId, TickRate, WakeRates};
use zinc_flux_replication::{GroupId, LogId, NodeId};

/// The size of one encoded [`TopologyChange`]. The directory stores it until it is complete.
pub const MAX_TOPOLOGY_CHANGE_BYTES: usize = 32 << 20;

/// One change to the topology. Once accepted, it completes without its caller.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum TopologyChange {
    /// Adds `regions`, whose contents are a source with `reason`, and `borders` between any regions.
    Add {
        regions: Vec<NewRegion>,
        borders: Vec<NewBorder>,
        reason: String,
    },
    /// Removes the borders of `region`, and gives its contents to `heir`, whose cells `destination` names.
    RemoveRegion {
        region: RegionId,
        heir: RegionId,
        destination: CellDestination,
    },
    /// Stops sends and carries between two regions. Escrow still drains.
    CloseBorder([RegionId; 2]),
    /// Reverts `CloseBorder`.
    OpenBorder([RegionId; 2]),
    /// Closes, drains and retires a border.
    RemoveBorder([RegionId; 2]),
}

/// A region that is added to a running world.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewRegion {
    /// An ID that no present or removed region has.
    pub id: RegionId,
    /// The number of cells.
    pub cell_count: u32,
    /// The initial tick rate.
    pub tick_rate: TickRate,
    /// The rates to which occupancy raises `tick_rate`.
    // Format 3 lacks them, so a change stores them separately.
    #[serde(skip)]
    pub wake_rates: Option<WakeRates>,
    /// The initial cells, accounts and application state.
    pub contents: RegionContents,
}

/// A border that is added to a running world.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewBorder {
    /// The two regions.
    pub regions: [RegionId; 2],
    /// In each pair, the first cell is in `regions[0]`.
    pub cell_pairs: Vec<[u32; 2]>,
}

impl fmt::Display for TopologyChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (verb, [first, second]) = match self {
            Self::Add {
                regions, borders, ..
            } => {
                return write!(
                    formatter,
                    "add {} regions and {} borders",
                    regions.len(),
                    borders.len()
                );
            }
            Self::RemoveRegion { region, heir, .. } => {
                return write!(formatter, "remove region {region} into region {heir}");
            }
            Self::CloseBorder(regions) => ("close", regions),
            Self::OpenBorder(regions) => ("open", regions),
            Self::RemoveBorder(regions) => ("remove", regions),
        };
        write!(
            formatter,
            "{verb} the border of regions {first} and {second}"
        )
    }
}

/// The progress of an accepted [`TopologyChange`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeProgress {
    /// The topology version that the change produces, which also identifies it.
    pub version: u64,
    /// What the change does and waits for, or `None` once it is complete.
    pub pending_work: Option<String>,
    /// The added accounts that were not created, because their ID was in use.
    pub skipped_accounts: Vec<AccountId>,
}

/// What every node knows about removed regions and abandoned replica groups.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Removals {
    pub regions: RegionSet,
    /// Those of `regions` whose replicas remain, because a recent cut includes them.
    pub retained_regions: BTreeSet<RegionId>,
    /// By group ID, the first term of each region or shard whose creation took several attempts. Replicas from lower terms
    /// belong to the abandoned ones.
    pub first_terms: BTreeMap<RegionId, u64>,
    /// The latest of `regions`, oldest first, each with the region that now has its contents.
    heirs: VecDeque<(RegionId, RegionId)>,
}

impl Removals {
    /// Returns the lowest term of the latest attempt to create `group`.
    pub fn get_first_term(&self, group: GroupId) -> u64 {
        self.first_terms
            .get(&RegionId(group.0))
            .copied()
            .unwrap_or(0)
    }

    pub fn record_heir(&mut self, region: RegionId, heir: RegionId) {
        self.heirs.push_back((region, region));
        for entry in self.heirs.iter_mut().filter(|entry| entry.1 == region) {
            entry.1 = heir;
        }
    }

    /// Iterates over the regions whose heir only a pending delivery can still need.
    pub fn list_old_regions(&self) -> impl Iterator<Item = RegionId> {
        self.heirs
            .iter()
            .rev()
            .skip(MAX_RECENT_REMOVAL_COUNT)
            .map(|entry| entry.0)
    }

    pub fn drop_heirs(&mut self, regions: &RegionSet) {
        self.heirs.retain(|entry| !regions.contains(entry.0));
    }

    /// Iterates over the latest removed regions, each with the region that now has its contents.
    pub fn iter_heirs(&self) -> impl Iterator<Item = (RegionId, RegionId)> {
        self.heirs.iter().copied()
    }

    pub fn find_heir(&self, region: RegionId) -> Option<RegionId> {
        self.heirs
            .iter()
            .rfind(|entry| entry.0 == region)
            .map(|entry| entry.1)
    }

    /// Returns whether no node should have a replica of `region`.
    pub fn is_deleted(&self, region: RegionId) -> bool {
        self.regions.contains(region) && !self.retained_regions.contains(&region)
    }
}

/// What the first replica of an added region is created from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StagedRegion {
    pub region: RegionId,
    /// The only process that may create this attempt's group.
    pub boot_id: u64,
    /// That of the directory's view, which lacks the region. An older view has it only from a discarded history.
    pub view_version: LogId,
    /// Above every term of the earlier attempts.
    pub term: u64,
    pub nodes: Vec<NodeId>,
    pub snapshot: Bytes,
}
