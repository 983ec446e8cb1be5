//! The regions and borders of a running world, and the rules for changing them.
//!
//! Invariant: both regions of a border list it, and the ID of a removed region is never used again.

use std::collections::BTreeMap;

use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use super::validation::{check_range, validate_cell_pairs, validate_region_size};
use super::{MAX_REGION_COUNT, WorldDefinition, WorldError};
use crate::RegionId;
use crate::limits::{MAX_LANE_COUNT, MAX_LINK_COUNT};

/// The greatest ID of an added region.
pub const MAX_REGION_ID: u32 = 99_999_999;
/// With more ranges of removed IDs than this, plus one per region, the unused IDs between the two
/// lowest ranges count as removed too.
const MAX_UNUSED_RANGE_COUNT: usize = 256;

/// A set of region IDs, stored as ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<[u32; 2]>", into = "Vec<[u32; 2]>")]
pub struct RegionSet(RangeInclusiveSet<u32>);

impl RegionSet {
    /// Returns the number of regions.
    pub fn count_regions(&self) -> u32 {
        (self.0.iter()).fold(0, |count, range| {
            count
                .saturating_add(range.end() - range.start())
                .saturating_add(1)
        })
    }

    /// Returns whether the set has `region`.
    pub fn contains(&self, region: RegionId) -> bool {
        self.0.contains(&region.0)
    }

    /// Returns the greatest ID.
    pub fn get_last(&self) -> Option<RegionId> {
        self.0.last().map(|range| RegionId(*range.end()))
    }

    /// Adds `region`.
    pub fn insert(&mut self, region: RegionId) {
        self.0.insert(region.0..=region.0);
    }

    /// Removes `region`.
    pub fn remove(&mut self, region: RegionId) {
        self.0.remove(region.0..=region.0);
    }

    /// Adds the IDs of `other`.
    pub fn insert_all(&mut self, other: &Self) {
        self.0.extend(other.0.iter().cloned());
    }

    /// Removes the IDs of `other`.
    pub fn remove_all(&mut self, other: &Self) {
        let gaps = self.0.iter().flat_map(|range| other.0.gaps(range));
        self.0 = gaps.collect();
    }

    /// Iterates over the IDs in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = RegionId> {
        self.0.iter().cloned().flatten().map(RegionId)
    }
}

impl FromIterator<RegionId> for RegionSet {
    fn from_iter<T: IntoIterator<Item = RegionId>>(regions: T) -> Self {
        Self(regions.into_iter().map(|id| id.0..=id.0).collect())
    }
}

/// Each element is the first and the last ID of a range.
impl From<Vec<[u32; 2]>> for RegionSet {
    fn from(ranges: Vec<[u32; 2]>) -> Self {
        let ranges = ranges
            .into_iter()
            .map(|[first, last]| first..=last.min(MAX_REGION_ID));
        Self(ranges.filter(|range| !range.is_empty()).collect())
    }
}

impl From<RegionSet> for Vec<[u32; 2]> {
    fn from(set: RegionSet) -> Self {
        set.0
            .into_iter()
            .map(|range| range.into_inner().into())
            .collect()
    }
}

/// The region graph of a world. Unlike the [`WorldDefinition`], it changes while the world runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorldTopology {
    /// Increases with every change, from 0.
    pub version: u64,
    /// The regions.
    pub regions: BTreeMap<RegionId, RegionShape>,
    /// The IDs that no new region may have.
    pub removed_regions: RegionSet,
    /// In a restored world, the removed regions with pending deliveries or retained keys, each with its heir.
    pub restored_heirs: BTreeMap<RegionId, RegionId>,
}

/// One region of a [`WorldTopology`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionShape {
    /// The number of cells.
    pub cell_count: u32,
    /// The borders, by the region on the other side.
    pub borders: BTreeMap<RegionId, BorderShape>,
}

/// One border of a [`WorldTopology`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BorderShape {
    /// The number of cell pairs.
    pub pair_count: u32,
    /// Whether the border refuses sends and carries.
    pub is_closed: bool,
}

/// Why a change of the topology is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum TopologyError {
    #[error(transparent)]
    Invalid(#[from] WorldError),
    #[error("region {0} does not exist")]
    UnknownRegion(RegionId),
    #[error("region {0} was removed, or is being removed")]
    RemovedRegion(RegionId),
    #[error("region {0} already exists")]
    RegionExists(RegionId),
    #[error(
        "region ID {region} is among those of removed regions, which are never reused; {unused_id} is unused"
    )]
    ReusedId { region: RegionId, unused_id: u32 },
    #[error("regions {0} and {1} share no border")]
    UnknownBorder(RegionId, RegionId),
    #[error("regions {0} and {1} already share a border")]
    BorderExists(RegionId, RegionId),
    #[error("region {0} cannot be its own heir")]
    OwnHeir(RegionId),
}

impl WorldTopology {
    /// Returns the initial topology of `definition`, which must be valid.
    pub fn from_definition(definition: &WorldDefinition) -> Self {
        let mut topology = Self::default();
        for (id, region) in (0..).zip(&definition.regions) {
            topology.regions.entry(RegionId(id)).or_default().cell_count = region.cell_count;
        }
        for border in &definition.borders {
            let cell_pairs = &definition.border_layouts[border.layout_index as usize];
            topology.set_border(border.regions, Some(BorderShape::new(cell_pairs)));
        }
        topology
    }

    /// Returns `region`, if it exists.
    pub fn get_region(&self, region: RegionId) -> Result<&RegionShape, TopologyError> {
        match self.regions.get(&region) {
            Some(shape) => Ok(shape),
            None if self.removed_regions.contains(region) => {
                Err(TopologyError::RemovedRegion(region))
            }
            None => Err(TopologyError::UnknownRegion(region)),
        }
    }

    /// Returns the lowest ID above that of every present and removed region. If that exceeds
    /// [`MAX_REGION_ID`], returns the lowest unused ID, if there is one.
    pub fn get_next_region_id(&self) -> RegionId {
        let last_removed_id = self.removed_regions.0.last().map(|range| *range.end());
        let last_id = self
            .regions
            .keys()
            .last()
            .map(|id| id.0)
            .max(last_removed_id);
        let next_id = RegionId(last_id.map_or(0, |id| id.saturating_add(1)));
        if next_id.0 <= MAX_REGION_ID {
            return next_id;
        }
        let unremoved_ids = self.removed_regions.0.gaps(&(0..=MAX_REGION_ID));
        (unremoved_ids.flatten().map(RegionId))
            .find(|id| !self.regions.contains_key(id))
            .unwrap_or(next_id)
    }

    /// Adds a region without borders to a world of `quantity_count` quantities.
    pub fn add_region(
        &mut self,
        region: RegionId,
        cell_count: u32,
        quantity_count: usize,
    ) -> Result<(), TopologyError> {
        check_range("region ID", region.0, 0..=MAX_REGION_ID)?;
        check_range("region_count", self.regions.len() + 1, 1..=MAX_REGION_COUNT)?;
        validate_region_size(region, cell_count, quantity_count)?;
        if self.regions.contains_key(&region) {
            return Err(TopologyError::RegionExists(region));
        }
        if self.removed_regions.contains(region) {
            let unused_id = self.get_next_region_id().0;
            return Err(TopologyError::ReusedId { region, unused_id });
        }
        self.regions.entry(region).or_default().cell_count = cell_count;
        Ok(())
    }

    /// Adds an open border. In each pair, the first cell is in `regions[0]`.
    pub fn add_border(
        &mut self,
        regions @ [first, second]: [RegionId; 2],
        cell_pairs: &[[u32; 2]],
        quantity_count: usize,
    ) -> Result<(), TopologyError> {
        let shapes = [self.get_region(first)?, self.get_region(second)?];
        validate_cell_pairs(
            regions,
            shapes.map(|shape| shape.cell_count),
            cell_pairs,
            quantity_count,
        )?;
        if shapes[0].borders.contains_key(&second) {
            return Err(TopologyError::BorderExists(first, second));
        }
        for (region, shape) in regions.into_iter().zip(shapes) {
            check_range(
                format_args!("region {region}: border count"),
                shape.borders.len() + 1,
                0..=MAX_LINK_COUNT,
            )?;
        }
        self.set_border(regions, Some(BorderShape::new(cell_pairs)));
        Ok(())
    }

    /// Closes or opens the border between `regions`.
    pub fn set_border_closed(
        &mut self,
        regions: [RegionId; 2],
        is_closed: bool,
    ) -> Result<(), TopologyError> {
        let border = self.get_border(regions)?;
        self.set_border(
            regions,
            Some(BorderShape {
                is_closed,
                ..border
            }),
        );
        Ok(())
    }

    /// Removes the border between `regions`.
    pub fn remove_border(&mut self, regions: [RegionId; 2]) -> Result<(), TopologyError> {
        self.get_border(regions)?;
        self.set_border(regions, None);
        Ok(())
    }

    /// Removes `region` with its borders, and returns its former neighbors.
    pub fn remove_region(
        &mut self,
        region: RegionId,
        heir: RegionId,
    ) -> Result<Vec<RegionId>, TopologyError> {
        let neighbors = Vec::from_iter(self.get_region(region)?.borders.keys().copied());
        self.get_region(heir)?;
        if region == heir {
            return Err(TopologyError::OwnHeir(region));
        }
        for &neighbor in &neighbors {
            self.set_border([region, neighbor], None);
        }
        self.regions.remove(&region);
        self.removed_regions.insert(region);
        let removed_ids = &mut self.removed_regions.0;
        if removed_ids.len() > self.regions.len() + MAX_UNUSED_RANGE_COUNT {
            let unused_ids = removed_ids.gaps(&(0..=MAX_REGION_ID)).find(|ids| {
                self.regions
                    .range(RegionId(*ids.start())..=RegionId(*ids.end()))
                    .next()
                    .is_none()
            });
            removed_ids.extend(unused_ids);
        }
        Ok(neighbors)
    }

    /// Checks every ID, size and reference, in a world of `quantity_count` quantities.
    pub fn validate(&self, quantity_count: usize) -> Result<(), TopologyError> {
        check_range("region_count", self.regions.len(), 1..=MAX_REGION_COUNT)?;
        for (&region, shape) in &self.regions {
            check_range("region ID", region.0, 0..=MAX_REGION_ID)?;
            validate_region_size(region, shape.cell_count, quantity_count)?;
            if self.removed_regions.contains(region) {
                return Err(TopologyError::UnknownRegion(region));
            }
            for (&peer, border) in &shape.borders {
                self.get_border([peer, region])?;
                check_range(
                    format_args!("border [{region}, {peer}]: cell pair count * quantity count"),
                    border.pair_count as usize * quantity_count,
                    0..=MAX_LANE_COUNT,
                )?;
            }
        }
        Ok(())
    }

    fn get_border(&self, [first, second]: [RegionId; 2]) -> Result<BorderShape, TopologyError> {
        self.get_region(second)?;
        let border = self.get_region(first)?.borders.get(&second).copied();
        border.ok_or(TopologyError::UnknownBorder(first, second))
    }

    /// Sets or deletes the border between two regions, without validation.
    pub fn set_border(&mut self, [first, second]: [RegionId; 2], border: Option<BorderShape>) {
        for (region, peer) in [(first, second), (second, first)] {
            if let Some(shape) = self.regions.get_mut(&region) {
                shape.borders.remove(&peer);
                shape.borders.extend(border.map(|border| (peer, border)));
            }
        }
    }
}

impl BorderShape {
    fn new(cell_pairs: &[[u32; 2]]) -> Self {
        Self {
            pair_count: cell_pairs.len() as u32,
            is_closed: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_region_id_stays_usable_after_the_greatest_id() {
        let mut topology = WorldTopology::default();
        for id in [0, 1, MAX_REGION_ID] {
            topology.add_region(RegionId(id), 1, 1).unwrap();
        }
        topology.remove_region(RegionId(1), RegionId(0)).unwrap();
        assert_eq!(topology.get_next_region_id(), RegionId(2));
    }

    #[test]
    fn scattered_removed_ids_stay_bounded_and_unusable() {
        let mut topology = WorldTopology::default();
        let heir = RegionId(50);
        topology.add_region(heir, 1, 1).unwrap();
        let regions = (0..10_000).map(|index| RegionId(7 * index));
        for region in regions.clone() {
            topology.add_region(region, 1, 1).unwrap();
            topology.remove_region(region, heir).unwrap();
        }
        assert_eq!(topology.removed_regions.0.len(), MAX_UNUSED_RANGE_COUNT + 1);
        topology.validate(1).unwrap();
        for region in regions {
            let unused_id = 69_994;
            assert_eq!(
                topology.add_region(region, 1, 1),
                Err(TopologyError::ReusedId { region, unused_id })
            );
        }
    }
}
