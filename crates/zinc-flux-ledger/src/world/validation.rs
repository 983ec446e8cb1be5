//! Validation of world definitions.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::RangeInclusive;

use super::{MAX_REGION_COUNT, WorldDefinition};
use crate::limits::{
    MAX_CELL_COUNT, MAX_ESCROW_BOUND, MAX_LANE_COUNT, MAX_LINK_COUNT, MAX_NAME_BYTES,
    MAX_QUANTITY_COUNT, MAX_REGION_VALUE_COUNT,
};
use crate::{QuantityDefinition, RegionId};

/// Every region's snapshot holds a copy of the host parameters.
const MAX_HOST_PARAMETER_BYTES: usize = 64 << 10;

/// Why a world definition is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum WorldError {
    #[error("{parameter} {value} is outside the range {range}")]
    OutOfRange {
        parameter: String,
        value: String,
        range: String,
    },
    #[error(
        "quantity name {name:?} must be 1 to {MAX_NAME_BYTES} ASCII letters, digits, `_`, `-` or `.`"
    )]
    InvalidQuantityName { name: String },
    #[error("quantity name {name:?} is defined twice")]
    DuplicateQuantity { name: String },
    #[error("border {regions:?}: region {region} is not below region_count {region_count}")]
    UnknownRegion {
        regions: [u32; 2],
        region: RegionId,
        region_count: usize,
    },
    #[error("border [{region}, {region}]: the two regions must differ")]
    SelfBorder { region: RegionId },
    #[error("border {regions:?} is defined twice; list all its cell_pairs in one border")]
    DuplicateBorder { regions: [u32; 2] },
    #[error("border {regions:?}: layout_index {layout_index} does not exist")]
    UnknownLayout {
        regions: [u32; 2],
        layout_index: u32,
    },
    #[error(
        "border {regions:?}: cell_pairs[{pair_index}] names cell {cell}, but region {region} has cell_count {cell_count}"
    )]
    UnknownCell {
        regions: [u32; 2],
        pair_index: usize,
        region: RegionId,
        cell: u32,
        cell_count: u32,
    },
}

pub(super) fn check_range<T: PartialOrd + Display>(
    parameter: impl Display,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), WorldError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(WorldError::OutOfRange {
        parameter: parameter.to_string(),
        value: value.to_string(),
        range: format!("{} to {}", range.start(), range.end()),
    })
}

/// Checks the name and scale of `quantity`, and its `escrow_bound`.
pub fn validate_quantity(
    quantity: &QuantityDefinition,
    escrow_bound: u64,
) -> Result<(), WorldError> {
    let name = &quantity.name;
    let is_permitted = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
    if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_permitted) {
        return Err(WorldError::InvalidQuantityName { name: name.clone() });
    }
    check_range(
        format_args!("quantity {name}: unit length"),
        quantity.unit.len(),
        0..=MAX_NAME_BYTES,
    )?;
    check_range(
        format_args!("quantity {name}: scale"),
        quantity.scale,
        1..=u64::MAX,
    )?;
    check_range(
        format_args!("quantity {name}: escrow_bound"),
        escrow_bound,
        1..=MAX_ESCROW_BOUND,
    )
}

impl WorldDefinition {
    /// Checks every name, size and reference in the definition.
    pub fn validate(&self) -> Result<(), WorldError> {
        self.validate_with_capacity(self.quantities.len())
    }

    /// Checks the definition of a world whose topology may have changed. Its initial regions and
    /// borders need no room for every quantity, because some may have been added after their removal.
    pub fn validate_for_restore(&self) -> Result<(), WorldError> {
        self.validate_with_capacity(1)
    }

    /// Requires room for `quantity_count` quantities in each region and border.
    fn validate_with_capacity(&self, quantity_count: usize) -> Result<(), WorldError> {
        self.validate_metadata()?;
        self.validate_quantities()?;
        let region_count = self.regions.len();
        check_range("region_count", region_count, 1..=MAX_REGION_COUNT)?;
        if let Some(grid) = &self.grid {
            grid.validate()?;
            let grid_region_count = (grid.column_count * grid.row_count) as usize;
            check_range(
                "column_count * row_count",
                grid_region_count,
                region_count..=region_count,
            )?;
        }
        for (id, region) in (0..).zip(&self.regions) {
            validate_region_size(RegionId(id), region.cell_count, quantity_count)?;
        }
        self.validate_borders(quantity_count)
    }

    /// Checks the name and the host parameters.
    pub fn validate_metadata(&self) -> Result<(), WorldError> {
        check_range("world name length", self.name.len(), 0..=MAX_NAME_BYTES)?;
        check_range(
            "host_parameters length",
            self.host_parameters.len(),
            0..=MAX_HOST_PARAMETER_BYTES,
        )
    }

    /// Checks the quantity registry.
    pub fn validate_quantities(&self) -> Result<(), WorldError> {
        let quantity_count = self.quantities.len();
        check_range("quantity count", quantity_count, 1..=MAX_QUANTITY_COUNT)?;
        check_range(
            "escrow_bounds length",
            self.escrow_bounds.len(),
            0..=quantity_count,
        )?;
        let mut names = BTreeSet::new();
        for (quantity, escrow_bound) in self.quantities.iter().zip(self.get_escrow_bounds()) {
            validate_quantity(quantity, escrow_bound)?;
            if !names.insert(&quantity.name) {
                return Err(WorldError::DuplicateQuantity {
                    name: quantity.name.clone(),
                });
            }
        }
        Ok(())
    }

    /// Checks that `region` can hold `cell_count` cells of every quantity.
    pub fn validate_region_size(
        &self,
        region: RegionId,
        cell_count: u32,
    ) -> Result<(), WorldError> {
        validate_region_size(region, cell_count, self.quantities.len())
    }

    /// Checks that `cell_pairs` joins existing cells of two different regions.
    pub fn validate_border(
        &self,
        region_ids: [RegionId; 2],
        cell_pairs: &[[u32; 2]],
    ) -> Result<(), WorldError> {
        let cell_counts = self.find_cell_counts(region_ids)?;
        validate_cell_pairs(region_ids, cell_counts, cell_pairs, self.quantities.len())
    }

    fn find_cell_counts(&self, region_ids: [RegionId; 2]) -> Result<[u32; 2], WorldError> {
        let [first, second] = region_ids.map(|region| {
            let parameters = self.regions.get(region.0 as usize);
            parameters
                .map(|region| region.cell_count)
                .ok_or(WorldError::UnknownRegion {
                    regions: region_ids.map(|region| region.0),
                    region,
                    region_count: self.regions.len(),
                })
        });
        Ok([first?, second?])
    }

    fn validate_borders(&self, quantity_count: usize) -> Result<(), WorldError> {
        let mut region_pairs = BTreeSet::new();
        for border in &self.borders {
            let regions = border.regions.map(|region| region.0);
            let layout_index = border.layout_index;
            let layout = self.border_layouts.get(layout_index as usize);
            let cell_pairs = layout.ok_or(WorldError::UnknownLayout {
                regions,
                layout_index,
            })?;
            let cell_counts = self.find_cell_counts(border.regions)?;
            validate_cell_pairs(border.regions, cell_counts, cell_pairs, quantity_count)?;
            if !region_pairs.insert((regions[0].min(regions[1]), regions[0].max(regions[1]))) {
                return Err(WorldError::DuplicateBorder { regions });
            }
        }
        for (region, neighbors) in self.get_neighbor_lists().iter().enumerate() {
            check_range(
                format_args!("region {region}: border count"),
                neighbors.len(),
                0..=MAX_LINK_COUNT,
            )?;
        }
        Ok(())
    }
}

pub(super) fn validate_region_size(
    region: RegionId,
    cell_count: u32,
    quantity_count: usize,
) -> Result<(), WorldError> {
    let cell_count = cell_count as usize;
    check_range(
        format_args!("region {region}: cell_count"),
        cell_count,
        1..=MAX_CELL_COUNT,
    )?;
    check_range(
        format_args!("region {region}: cell_count * quantity count"),
        cell_count * quantity_count,
        0..=MAX_REGION_VALUE_COUNT,
    )
}

/// Checks that `cell_pairs` joins existing cells of two different regions with `cell_counts` cells.
pub fn validate_cell_pairs(
    region_ids: [RegionId; 2],
    cell_counts: [u32; 2],
    cell_pairs: &[[u32; 2]],
    quantity_count: usize,
) -> Result<(), WorldError> {
    let regions = region_ids.map(|region| region.0);
    if regions[0] == regions[1] {
        return Err(WorldError::SelfBorder {
            region: region_ids[0],
        });
    }
    let max_pair_count = MAX_LANE_COUNT / quantity_count.max(1);
    check_range(
        format_args!("border {regions:?}: cell_pairs length"),
        cell_pairs.len(),
        1..=max_pair_count,
    )?;
    for (side, (region, cell_count)) in region_ids.into_iter().zip(cell_counts).enumerate() {
        if let Some(pair_index) = cell_pairs.iter().position(|pair| pair[side] >= cell_count) {
            let cell = cell_pairs[pair_index][side];
            return Err(WorldError::UnknownCell {
                regions,
                pair_index,
                region,
                cell,
                cell_count,
            });
        }
    }
    Ok(())
}
