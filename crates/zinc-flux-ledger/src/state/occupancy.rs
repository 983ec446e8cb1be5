//! How much of its limits a region uses, which decides whether it takes carries and whether an heir can
//! take it over.

use serde::{Deserialize, Serialize};

use super::RegionState;
use super::accounts::RegionSizes;
use crate::audit::add_totals;
use crate::limits::MAX_INHERITED_HISTORY_BYTES;
use crate::world::CellDestination;
use crate::{HistoryBacklog, QuantityId, Refusal, StepError};

/// The sizes of a region's contents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Occupancy {
    cell_count: u32,
    /// By quantity.
    cell_totals: Vec<u128>,
    sizes: RegionSizes,
    history: HistoryBacklog,
}

impl Occupancy {
    /// Returns the error that `Inherit` would get in any heir, if this region were removed with `destination`.
    pub fn check_destination(&self, destination: &CellDestination) -> Result<(), StepError> {
        destination.check_removed_cells(self.cell_count)?;
        let mut totals = (0..).map(QuantityId).zip(&self.cell_totals);
        totals.try_for_each(|(quantity, &total)| destination.check_total(quantity, total))
    }

    /// Returns the error that `Inherit` would get now, if this region inherited `removed_region`.
    pub fn check_inheritance(mut self, removed_region: &Self) -> Result<(), StepError> {
        add_totals(&mut self.cell_totals, &removed_region.cell_totals);
        let capacity = u128::from(self.cell_count) * u128::from(u64::MAX);
        if let Some(index) = self.cell_totals.iter().position(|&total| total > capacity) {
            return Err(StepError::CellsFull(QuantityId(index as u16)));
        }
        (removed_region.history).check_inheritance(MAX_INHERITED_HISTORY_BYTES / 2)?;
        Ok(self.sizes.add(removed_region.sizes).check_arrival()?)
    }
}

impl RegionState {
    /// Returns the refusal for carries into this region, if it is full. A limit of `max_state_bytes`
    /// replaces [`MAX_REGION_STATE_BYTES`](crate::limits::MAX_REGION_STATE_BYTES).
    pub fn find_carry_refusal(&self, max_state_bytes: usize) -> Option<Refusal> {
        let mut refusal = (self.accounts.get_sizes().check_headroom(max_state_bytes)).err()?;
        if let Refusal::LimitExceeded { parameter, .. } = &mut refusal {
            *parameter = format!("with a further account in region {}, {parameter}", self.id);
        }
        Some(refusal)
    }

    /// Returns the sizes of the region's contents.
    pub fn measure_occupancy(&self) -> Occupancy {
        Occupancy {
            cell_count: self.cell_count,
            cell_totals: self.fields.sum_cells(&self.links),
            sizes: self.accounts.get_sizes(),
            history: self.measure_history_backlog(),
        }
    }
}
