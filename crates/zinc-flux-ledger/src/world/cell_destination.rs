//! Which cells of its heir receive the cells of a removed region.
//!
//! Invariant: a unit enters only the cell that the caller has named. `Modulo` alone spills an overflow,
//! as every removal before format 4 did.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{QuantityId, StepError};

/// Where the units in the cells of a removed region go.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CellDestination {
    /// Nowhere, so every cell must be empty.
    None,
    /// To this cell of the heir.
    Cell(u32),
    /// Those of cell `i` go to the heir's cell at index `i` of this list, which covers every cell.
    Map(Arc<[u32]>),
    /// Those of cell `i` go to cell `i` modulo the heir's cell count. What would overflow there fills
    /// the first cells that have room.
    Modulo,
}

/// Why a [`CellDestination`] does not match the cell counts of its two regions.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum DestinationError {
    #[error("the destination names cell {cell}, but the heir has cell_count {cell_count}")]
    UnknownCell { cell: u32, cell_count: u32 },
    #[error(
        "the cell map has {entry_count} entries, but the removed region has cell_count {cell_count}; map each of its cells"
    )]
    MapLength { entry_count: usize, cell_count: u32 },
}

impl CellDestination {
    /// Checks that the destination covers exactly the `cell_count` cells of the removed region.
    pub fn check_removed_cells(&self, cell_count: u32) -> Result<(), DestinationError> {
        match self {
            Self::Map(cells) if cells.len() != cell_count as usize => {
                Err(DestinationError::MapLength {
                    entry_count: cells.len(),
                    cell_count,
                })
            }
            _ => Ok(()),
        }
    }

    /// Checks that the destination names only cells below the heir's `cell_count`.
    pub fn check_heir_cells(&self, cell_count: u32) -> Result<(), DestinationError> {
        let max_cell = match self {
            Self::Cell(cell) => Some(*cell),
            Self::Map(cells) => cells.iter().copied().max(),
            Self::None | Self::Modulo => None,
        };
        match max_cell {
            Some(cell) if cell >= cell_count => {
                Err(DestinationError::UnknownCell { cell, cell_count })
            }
            _ => Ok(()),
        }
    }

    /// Refuses a removed region with `total` units of `quantity` in its cells, if no heir can take them.
    pub(crate) fn check_total(&self, quantity: QuantityId, total: u128) -> Result<(), StepError> {
        match *self {
            Self::None if total > 0 => Err(StepError::DestinationRequired(quantity)),
            Self::Cell(cell) if total > u64::MAX.into() => {
                Err(StepError::CellFull { cell, quantity })
            }
            _ => Ok(()),
        }
    }

    /// Returns the credits, by ascending cell, that give the removed region's `cells` of `quantity` to
    /// an heir with `cell_count` cells, whose values `get_value` returns.
    pub(crate) fn assign_cells(
        &self,
        quantity: QuantityId,
        cells: &[(u32, u64)],
        cell_count: u32,
        get_value: impl Fn(u32) -> u64,
    ) -> Result<Vec<(u32, u64)>, StepError> {
        let (mut credits, mut excess_units) = (BTreeMap::<u32, u64>::new(), 0);
        let mut credit_cell = |cell: u32, units: u128| {
            let credit = credits.entry(cell).or_default();
            let accepted_units = units.min((u64::MAX - get_value(cell) - *credit).into());
            *credit += accepted_units as u64;
            units - accepted_units
        };
        for &(removed_cell, amount) in cells.iter().filter(|entry| entry.1 > 0) {
            let cell = match self {
                Self::None => None,
                Self::Cell(cell) => Some(*cell),
                Self::Map(cells) => cells.get(removed_cell as usize).copied(),
                Self::Modulo => Some(removed_cell % cell_count.max(1)),
            };
            let cell = cell.ok_or(StepError::DestinationRequired(quantity))?;
            if cell >= cell_count {
                return Err(DestinationError::UnknownCell { cell, cell_count }.into());
            }
            excess_units += credit_cell(cell, amount.into());
            if excess_units > 0 && *self != Self::Modulo {
                return Err(StepError::CellFull { cell, quantity });
            }
        }
        let mut spare_cells = 0..cell_count;
        while excess_units > 0 {
            let cell = spare_cells.next().ok_or(StepError::CellsFull(quantity))?;
            excess_units = credit_cell(cell, excess_units);
        }
        Ok(credits.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn units_enter_only_the_named_cells() {
        let quantity = QuantityId(0);
        let build_map = |cells: &[u32]| CellDestination::Map(cells.into());
        let cell_full = Err(StepError::CellFull { cell: 1, quantity });
        let unknown_cell = DestinationError::UnknownCell {
            cell: 3,
            cell_count: 3,
        };
        let destination_required = Err(StepError::DestinationRequired(quantity));
        for (destination, expected) in [
            (CellDestination::Cell(2), Ok(vec![(2, 12)])),
            (build_map(&[2, 1, 1, 1, 0]), Ok(vec![(0, 7), (2, 5)])),
            (build_map(&[1, 0, 0, 0, 0]), Ok(vec![(0, 7), (1, 5)])),
            (CellDestination::Modulo, Ok(vec![(0, 6), (1, 6)])),
            (CellDestination::Cell(1), cell_full.clone()),
            (build_map(&[0, 0, 0, 0, 1]), cell_full),
            (CellDestination::Cell(3), Err(unknown_cell.into())),
            (build_map(&[0]), destination_required.clone()),
            (CellDestination::None, destination_required),
        ] {
            let get_value = |cell| if cell == 1 { u64::MAX - 6 } else { 9 };
            let credits = destination.assign_cells(quantity, &[(0, 5), (4, 7)], 3, get_value);
            assert_eq!(credits, expected, "{destination:?}");
        }
    }
}
