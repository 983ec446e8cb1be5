//! Subscriptions to live cell values, whose messages `docs/subscriptions.md` specifies.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zinc_flux_ledger::cell_runs::BLOCK_LENGTH;

/// The path to which a [`SubscriptionRequest`] is posted.
pub const SUBSCRIPTION_PATH: &str = "/v1/subscriptions";
/// The blocks of 64 cells that the ranges of one region touch, times the number of quantities.
pub const MAX_REGION_BLOCK_COUNT: usize = 4096;
const MAX_TOTAL_BLOCK_COUNT: usize = 4 * MAX_REGION_BLOCK_COUNT;
const MAX_REGION_COUNT: usize = 256;
const RATES_HZ: RangeInclusive<f64> = 0.1..=60.0;

/// Selects live cell values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubscriptionRequest {
    /// The most updates of a region per second, from 0.1 to 60.
    #[schema(minimum = 0.1, maximum = 60)]
    pub rate_hz: f64,
    /// The names of distinct quantities.
    pub quantities: Vec<String>,
    /// 1 to 256 regions with their cells.
    pub regions: Vec<RegionSelection>,
}

/// The subscribed cells of one region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RegionSelection {
    /// The region's ID.
    pub region: u32,
    /// The values of a quantity are those of these ranges, in this order.
    pub ranges: Vec<CellSpan>,
}

/// Consecutive cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CellSpan {
    /// The index of the first cell.
    pub first_cell: u32,
    /// The number of cells, at least 1.
    pub cell_count: u32,
}

impl CellSpan {
    /// Returns the indexes of the cells.
    pub fn get_cells(self) -> Range<usize> {
        self.first_cell as usize
            ..(self.first_cell as usize).saturating_add(self.cell_count as usize)
    }

    /// Returns the indexes of the blocks that the cells touch.
    pub fn get_blocks(self) -> Range<u32> {
        let cells = self.get_cells();
        (cells.start / BLOCK_LENGTH) as u32..cells.end.div_ceil(BLOCK_LENGTH) as u32
    }
}

impl RegionSelection {
    /// Selects the `ranges` of `region`.
    pub fn new(region: u32, ranges: impl IntoIterator<Item = Range<u32>>) -> Self {
        let ranges = ranges.into_iter().map(|cells| CellSpan {
            first_cell: cells.start,
            cell_count: cells.len() as u32,
        });
        Self {
            region,
            ranges: ranges.collect(),
        }
    }

    /// Returns the number of values per quantity.
    pub fn count_cells(&self) -> usize {
        (self.ranges.iter().map(|range| range.cell_count as usize)).sum()
    }
}

impl SubscriptionRequest {
    /// Checks the limits that do not depend on the world.
    pub fn check_limits(&self) -> Result<(), String> {
        let (rate_hz, region_count) = (self.rate_hz, self.regions.len());
        if !RATES_HZ.contains(&rate_hz) {
            return Err(format!("rate_hz is {rate_hz}; expected 0.1 to 60"));
        }
        if BTreeSet::from_iter(&self.quantities).len() != self.quantities.len().max(1) {
            return Err("quantities must have at least one name, and none twice".to_owned());
        }
        if !(1..=MAX_REGION_COUNT).contains(&region_count) {
            return Err(format!(
                "regions has {region_count} elements; expected 1 to {MAX_REGION_COUNT}"
            ));
        }
        let mut total_count = 0;
        for RegionSelection { region, ranges } in &self.regions {
            if ranges.is_empty() || ranges.iter().any(|range| range.cell_count == 0) {
                return Err(format!(
                    "region {region} needs at least one range, each with a cell_count above 0"
                ));
            }
            let block_count = (ranges.iter().map(|range| range.get_blocks().len()))
                .fold(0, usize::saturating_add)
                .saturating_mul(self.quantities.len());
            check_block_count(
                &format!("region {region}"),
                block_count,
                MAX_REGION_BLOCK_COUNT,
            )?;
            total_count += block_count;
        }
        check_block_count("all regions", total_count, MAX_TOTAL_BLOCK_COUNT)
    }
}

fn check_block_count(subject: &str, count: usize, max_count: usize) -> Result<(), String> {
    if count > max_count {
        return Err(format!(
            "the ranges of {subject} touch {count} blocks of {BLOCK_LENGTH} values over all quantities; the limit is {max_count}"
        ));
    }
    Ok(())
}
