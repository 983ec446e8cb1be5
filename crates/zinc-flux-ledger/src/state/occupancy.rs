//! How much of its limits a region uses, which decides whether an heir can take it over.

use serde::{Deserialize, Serialize};

use super::RegionState;
use super::accounts::check_arrival_sizes;
use crate::audit::add_totals;
use crate::{QuantityId, StepError};

/// The sizes of a region's contents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Occupancy {
    cell_count: u32,
    /// By quantity.
    cell_totals: Vec<u128>,
    account_count: usize,
    balance_count: usize,
    state_bytes: usize,
}

impl Occupancy {
    /// Returns the error that `Inherit` would get now, if this region inherited `removed_region`.
    pub fn check_inheritance(mut self, removed_region: &Self) -> Result<(), StepError> {
        add_totals(&mut self.cell_totals, &removed_region.cell_totals);
        let capacity = u128::from(self.cell_count) * u128::from(u64::MAX);
        if let Some(index) = self.cell_totals.iter().position(|&total| total > capacity) {
            return Err(StepError::CellsFull(QuantityId(index as u16)));
        }
        Ok(check_arrival_sizes(
            self.account_count + removed_region.account_count,
            self.balance_count + removed_region.balance_count,
            self.state_bytes + removed_region.state_bytes,
        )?)
    }
}

impl RegionState {
    /// Returns the sizes of the region's contents.
    pub fn measure_occupancy(&self) -> Occupancy {
        Occupancy {
            cell_count: self.cell_count,
            cell_totals: self.fields.sum_cells(&self.links),
            account_count: self.accounts.get_table().len(),
            balance_count: self.accounts.get_balance_count(),
            state_bytes: self.accounts.get_state_bytes(),
        }
    }
}
