//! Generators for regular region graphs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::validation::check_range;
use super::{MAX_REGION_COUNT, RegionParameters, WorldDefinition, WorldError};
use crate::limits::{MAX_CELL_COUNT, MAX_LANE_COUNT};
use crate::{QuantityDefinition, RegionId, TickRate};

/// The limit on `cells_per_border` times the number of borders, which bounds the time to generate them.
const MAX_UNIFORM_PAIR_COUNT: usize = 1 << 28;

/// How the regions of a grid adjoin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Topology {
    /// Up to four neighbors, without wraparound.
    Grid,
    /// Four neighbors, with wraparound.
    SquareTorus,
    /// Six neighbors in axial coordinates, with wraparound. Rectangular regions form a running
    /// bond: each row is offset by half a region from the previous one.
    HexagonalTorus,
}

/// How the cells of each region are arranged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CellLayout {
    /// Row-major cells. A border pairs exactly the cells that adjoin.
    Rectangle {
        /// Cells per row.
        width: u32,
        /// The number of rows.
        height: u32,
    },
    /// Any number of cells, with borders of equal size along the perimeter of the nearest square.
    Uniform {
        /// Cells per region.
        cell_count: u32,
        /// Cell pairs per border. The limit is 2^20 divided by the number of quantities, and 2^28
        /// divided by the number of borders.
        cells_per_border: u32,
    },
}

/// A regular arrangement of equal regions, numbered in row-major order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GridLayout {
    /// How regions adjoin.
    pub topology: Topology,
    /// Regions per row.
    pub column_count: u32,
    /// The number of rows.
    pub row_count: u32,
    /// The cells of each region.
    pub cells: CellLayout,
}

/// The offset `[columns, rows]` of a neighbor. The opposite offsets give the same borders.
type Offset = [i64; 2];
const EAST: Offset = [1, 0];
const SOUTH: Offset = [0, 1];
const SOUTH_WEST: Offset = [-1, 1];

impl GridLayout {
    /// Returns the region at `[column, row]`, wrapping both coordinates.
    pub fn get_region_id(&self, [column, row]: [u32; 2]) -> RegionId {
        RegionId(row % self.row_count * self.column_count + column % self.column_count)
    }

    /// Returns the `[column, row]` of `region`.
    pub fn get_coordinates(&self, region: RegionId) -> [u32; 2] {
        [region.0 % self.column_count, region.0 / self.column_count]
    }

    /// Returns the number of borders on a shortest path between two regions.
    pub fn get_distance(&self, first: RegionId, second: RegionId) -> u32 {
        let [first, second] = [first, second].map(|id| self.get_coordinates(id).map(i64::from));
        let (columns, rows) = (second[0] - first[0], second[1] - first[1]);
        let wrap_counts: &[i64] = if self.topology == Topology::Grid {
            &[0]
        } else {
            &[-1, 0, 1]
        };
        let mut minimum = i64::MAX;
        for column_wrap_count in wrap_counts {
            for row_wrap_count in wrap_counts {
                let columns = columns + column_wrap_count * i64::from(self.column_count);
                let rows = rows + row_wrap_count * i64::from(self.row_count);
                let manhattan = columns.abs() + rows.abs();
                minimum = minimum.min(match self.topology {
                    Topology::HexagonalTorus => (manhattan + (columns + rows).abs()) / 2,
                    Topology::Grid | Topology::SquareTorus => manhattan,
                });
            }
        }
        minimum as u32
    }

    /// Checks that every dimension is positive and within the runtime's limits.
    pub fn validate(&self) -> Result<(), WorldError> {
        check_range(
            "column_count",
            self.column_count as usize,
            1..=MAX_REGION_COUNT,
        )?;
        check_range("row_count", self.row_count as usize, 1..=MAX_REGION_COUNT)?;
        let region_count = u64::from(self.column_count) * u64::from(self.row_count);
        check_range(
            "column_count * row_count",
            region_count as usize,
            1..=MAX_REGION_COUNT,
        )?;
        match self.cells {
            CellLayout::Rectangle { width, height } => {
                check_range("region_width", width as usize, 1..=MAX_CELL_COUNT)?;
                check_range("region_height", height as usize, 1..=MAX_CELL_COUNT)?;
                let cell_count = u64::from(width) * u64::from(height);
                check_range(
                    "region_width * region_height",
                    cell_count as usize,
                    1..=MAX_CELL_COUNT,
                )
            }
            CellLayout::Uniform {
                cell_count,
                cells_per_border,
            } => {
                check_range("cells_per_region", cell_count as usize, 1..=MAX_CELL_COUNT)?;
                check_range(
                    "cells_per_border",
                    cells_per_border as usize,
                    1..=MAX_LANE_COUNT,
                )
            }
        }
    }

    fn find_neighbor(&self, region: RegionId, offset: Offset) -> Option<RegionId> {
        let [column, row] = self.get_coordinates(region).map(i64::from);
        let (column, row) = (column + offset[0], row + offset[1]);
        let wrapped_column = column.rem_euclid(self.column_count.into());
        let wrapped_row = row.rem_euclid(self.row_count.into());
        let is_inside = (column, row) == (wrapped_column, wrapped_row);
        let neighbor = self.get_region_id([wrapped_column as u32, wrapped_row as u32]);
        (neighbor != region && (is_inside || self.topology != Topology::Grid)).then_some(neighbor)
    }

    fn build_cell_pairs(&self, side_index: usize, offset: Offset) -> Vec<[u32; 2]> {
        match self.cells {
            CellLayout::Rectangle { width, height } => {
                let shift = if self.topology == Topology::HexagonalTorus {
                    width / 2
                } else {
                    0
                };
                let last_row = (height - 1) * width;
                match offset {
                    EAST => (0..height)
                        .map(|y| [y * width + width - 1, y * width])
                        .collect(),
                    SOUTH => (shift..width).map(|x| [last_row + x, x - shift]).collect(),
                    _ => (0..shift)
                        .map(|x| [last_row + x, x + width - shift])
                        .collect(),
                }
            }
            CellLayout::Uniform {
                cell_count,
                cells_per_border,
            } => {
                let perimeter = list_perimeter_cells(cell_count.isqrt());
                let pair_count = cells_per_border as usize;
                let get_cell = |side: usize, index: usize| {
                    perimeter[(side * pair_count + index) % perimeter.len()]
                };
                let opposite_side_index = side_index + self.get_offsets().len();
                (0..pair_count)
                    .map(|index| {
                        let opposite_index = pair_count - 1 - index;
                        [
                            get_cell(side_index, index),
                            get_cell(opposite_side_index, opposite_index),
                        ]
                    })
                    .collect()
            }
        }
    }

    fn get_offsets(&self) -> &'static [Offset] {
        match self.topology {
            Topology::HexagonalTorus => &[EAST, SOUTH, SOUTH_WEST],
            Topology::Grid | Topology::SquareTorus => &[EAST, SOUTH],
        }
    }
}

/// Lists the outer cells of a square, clockwise from cell 0.
fn list_perimeter_cells(side_length: u32) -> Vec<u32> {
    let last = side_length - 1;
    let top = 0..last.max(1);
    let right = (0..last).map(|y| y * side_length + last);
    let bottom = (1..=last).rev().map(|x| last * side_length + x);
    let left = (1..=last).rev().map(|y| y * side_length);
    top.chain(right).chain(bottom).chain(left).collect()
}

impl WorldDefinition {
    /// Builds and validates a world whose regions form `grid` and all tick at `tick_rate`.
    ///
    /// In a torus with fewer than three rows or columns, a region has no border with itself, and
    /// two regions that adjoin on several sides have one border.
    pub fn generate(
        name: &str,
        quantities: Vec<QuantityDefinition>,
        grid: &GridLayout,
        tick_rate: TickRate,
    ) -> Result<Self, WorldError> {
        grid.validate()?;
        let region_count = grid.column_count * grid.row_count;
        let (cell_count, max_side_count) = match grid.cells {
            CellLayout::Rectangle { width, height } => (width * height, usize::MAX),
            CellLayout::Uniform {
                cell_count,
                cells_per_border,
            } => {
                let border_count = region_count as usize * grid.get_offsets().len();
                let max_pair_count = (MAX_LANE_COUNT / quantities.len().max(1))
                    .min(MAX_UNIFORM_PAIR_COUNT / border_count);
                check_range(
                    "cells_per_border",
                    cells_per_border as usize,
                    1..=max_pair_count,
                )?;
                (cell_count, 1)
            }
        };
        let mut side_layouts = Vec::new();
        let mut sides_by_border = BTreeMap::<[RegionId; 2], Vec<(usize, bool)>>::new();
        for (side_index, &offset) in grid.get_offsets().iter().enumerate() {
            side_layouts.push(grid.build_cell_pairs(side_index, offset));
            for region in (0..region_count).map(RegionId) {
                if let Some(neighbor) = grid.find_neighbor(region, offset) {
                    let regions = [region.min(neighbor), region.max(neighbor)];
                    sides_by_border
                        .entry(regions)
                        .or_default()
                        .push((side_index, neighbor < region));
                }
            }
        }
        let mut world = Self {
            name: name.to_owned(),
            quantities,
            regions: vec![
                RegionParameters {
                    cell_count,
                    tick_rate
                };
                region_count as usize
            ],
            borders: Vec::with_capacity(sides_by_border.len()),
            grid: Some(*grid),
            ..Self::default()
        };
        for (regions, sides) in sides_by_border {
            let mut cell_pairs = Vec::new();
            for (side_index, is_reversed) in sides.into_iter().take(max_side_count) {
                let orient = |&[a, b]: &[u32; 2]| if is_reversed { [b, a] } else { [a, b] };
                cell_pairs.extend(side_layouts[side_index].iter().map(orient));
            }
            if !cell_pairs.is_empty() {
                world.add_border(regions, cell_pairs);
            }
        }
        world.validate()?;
        Ok(world)
    }
}
