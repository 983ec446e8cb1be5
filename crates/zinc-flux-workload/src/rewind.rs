//! Checks the cells with which a new leader starts against the guarantee of their checkpoint mode.
//!
//! Invariant: it uses only what physics can see in its ticks. It knows neither the log nor the times
//! of the checkpoints, so it tries each tick of the interval as the latest checkpoint.

mod takeovers;

use serde::{Deserialize, Serialize};
pub use takeovers::{Rewind, RewindChecker, TickState};
use zinc_flux_ledger::{CheckpointMode, OpenTick, QuantityId};

/// One cell, with its cumulative logged writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellObservation {
    /// The live value.
    pub value: u64,
    /// The units of inbound transfers and exact sources.
    pub credits: u64,
    /// The units that commands have added.
    pub deposits: u64,
    /// The units of sends, exact sinks and commands' withdrawals.
    pub debits: u64,
}

impl CellObservation {
    /// Returns the part of the value that no logged write explains.
    fn get_unlogged_units(&self) -> i128 {
        i128::from(self.value) + i128::from(self.debits)
            - i128::from(self.credits)
            - i128::from(self.deposits)
    }
}

/// Returns the cells of `quantity` with their transfers.
fn observe_cells(tick: &OpenTick, quantity: QuantityId) -> Vec<CellObservation> {
    let mut cells = vec![CellObservation::default(); tick.get_cell_count() as usize];
    for (cell, value) in tick.list_nonzero_cells(quantity) {
        cells[cell as usize].value = value;
    }
    for link in tick.list_links() {
        let applied_counters = tick.get_applied_counters(link, quantity);
        let counters = (applied_counters.iter()).zip(tick.get_sent_counters(link, quantity));
        for (&cell, (applied, sent)) in tick.get_border_cells(link).iter().zip(counters) {
            cells[cell as usize].credits += applied;
            cells[cell as usize].debits += sent;
        }
    }
    cells
}

/// Returns each index of `history` at which a checkpoint would permit `successor` in `mode`.
///
/// `history` has the cells at the end of consecutive ticks, up to the last committed one. `successor`
/// has them before the next leader's first physics. An empty result is a violation.
fn list_possible_checkpoints(
    mode: CheckpointMode,
    history: &[&[CellObservation]],
    successor: &[CellObservation],
) -> Vec<usize> {
    let is_possible = |ticks: &[&[CellObservation]]| {
        successor.iter().enumerate().all(|(cell, current)| {
            let (checkpoint, units) = (ticks[0][cell], current.get_unlogged_units());
            let change = units - checkpoint.get_unlogged_units();
            let real_units = ticks.iter().map(|cells| cells[cell].get_unlogged_units());
            change == 0
                || (mode == CheckpointMode::Covered
                    && -change <= i128::from(current.credits) - i128::from(checkpoint.credits)
                    && (change < 0 || current.debits > checkpoint.debits)
                    && real_units.clone().any(|real_units| real_units <= units)
                    && real_units.clone().any(|real_units| real_units >= units))
        })
    };
    let indexes = 0..history.len();
    indexes
        .filter(|&index| is_possible(&history[index..]))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_what_the_mode_promises() {
        // An inlet, a cell with a deposit, an interior cell and an outlet, after `tick_count` ticks.
        let observe = |tick_count: u64, values: [u64; 4]| {
            let mut cells = values.map(|value| CellObservation {
                value,
                ..CellObservation::default()
            });
            (cells[0].credits, cells[3].debits) = (10 * tick_count, 10 * tick_count);
            cells[1].deposits = 5 * tick_count;
            cells
        };
        let history = [
            observe(0, [10, 0, 20, 10]),
            observe(1, [10, 0, 25, 10]),
            observe(2, [10, 0, 30, 10]),
        ];
        let history = history.each_ref().map(|cells| &cells[..]);
        let list_indexes = |values| {
            [CheckpointMode::Exact, CheckpointMode::Covered]
                .map(|mode| list_possible_checkpoints(mode, &history, &observe(2, values)))
        };
        assert_eq!(list_indexes([20, 5, 25, 0]), [[1], [1]]);
        assert_eq!(list_indexes([15, 10, 20, 5]), [vec![], vec![0]]);
        // The deposit pays; the interior cell pays; the outlet exceeds every value that it had.
        for values in [[30, 0, 20, 0], [30, 10, 10, 0], [5, 10, 20, 15]] {
            assert_eq!(list_indexes(values), [[0; 0]; 2], "{values:?}");
        }
    }
}
