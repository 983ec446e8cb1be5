//! Reads of cell ranges.
//!
//! Invariant: a read includes every committed write, and shows only values that the cells have had.
//! While a logged cell is overdrawn, it therefore waits for a field checkpoint. Waiting reads share
//! one, and the log bytes that they cause are limited.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use zinc_flux_ledger::{QuantityId, Refusal, RegionLeader, RegionState};

use crate::message::{CellRange, MAX_READ_VALUE_COUNT, RegionRequest, RequestError};
use crate::request::ReplyTo;

/// Further reads that must wait are refused with `Overloaded`.
const MAX_WAITING_READ_COUNT: usize = 4096;
/// No further read joins a checkpoint whose responses hold this many values.
const MAX_SHARED_VALUE_COUNT: usize = 4 * MAX_READ_VALUE_COUNT;
/// The rate at which reads may add checkpoints to a region's log.
const CHECKPOINT_BYTES_PER_S: f64 = 1e6;
const MIN_CHECKPOINT_SPACING: Duration = Duration::from_millis(10);
const MAX_CHECKPOINT_SPACING: Duration = Duration::from_secs(1);

/// Existing cells of existing quantities.
pub(super) struct CellSelection {
    quantities: Vec<QuantityId>,
    cells: Range<usize>,
}

impl CellSelection {
    /// Validates a request, in which `None` selects everything.
    pub fn new(
        state: &RegionState,
        quantities: Option<Vec<QuantityId>>,
        first_cell: u32,
        cell_count: Option<u32>,
    ) -> Result<Self, RequestError> {
        let region_cell_count = state.get_cell_count();
        let cell_count = cell_count.unwrap_or(region_cell_count.saturating_sub(first_cell));
        if first_cell
            .checked_add(cell_count)
            .is_none_or(|end| end > region_cell_count)
        {
            return Err(RequestError::Invalid(format!(
                "first_cell {first_cell} plus cell_count {cell_count} exceeds the region's {region_cell_count} cells"
            )));
        }
        Ok(Self {
            quantities: select_quantities(state, quantities, cell_count)?,
            cells: first_cell as usize..(first_cell + cell_count) as usize,
        })
    }

    /// Returns the cells in `state`, or `None` if they need a checkpoint.
    pub fn read_cells(&self, state: &RegionState) -> Option<CellRange> {
        self.collect_range(state.get_tick(), |quantity| {
            let column = state
                .get_column(quantity)
                .filter(|column| column.is_current())?;
            let mut values = Vec::new();
            column.append_range(self.cells.clone(), &mut values);
            Some(values)
        })
    }

    /// Returns the request that names these quantities and cells explicitly.
    pub fn into_request(self) -> RegionRequest {
        RegionRequest::ReadCells {
            quantities: Some(self.quantities),
            first_cell: self.cells.start as u32,
            cell_count: Some(self.cells.len() as u32),
        }
    }

    fn collect_range(
        &self,
        tick: u64,
        mut read_column: impl FnMut(QuantityId) -> Option<Vec<u64>>,
    ) -> Option<CellRange> {
        let columns = (self.quantities.iter()).map(|&id| Some((id, read_column(id)?)));
        Some(CellRange {
            tick,
            first_cell: self.cells.start as u32,
            columns: columns.collect::<Option<_>>()?,
        })
    }
}

/// The reads that wait for a checkpoint.
#[derive(Default)]
pub(crate) struct CellReads {
    waiting_reads: VecDeque<(ReplyTo, CellSelection)>,
    next_checkpoint_time: Duration,
}

impl CellReads {
    /// Makes a read of existing `quantities` and cells wait for the next checkpoint.
    pub fn push_read(
        &mut self,
        reply_to: ReplyTo,
        quantities: Vec<QuantityId>,
        first_cell: u32,
        cell_count: u32,
    ) -> Result<(), RequestError> {
        if self.waiting_reads.len() >= MAX_WAITING_READ_COUNT {
            return Err(RequestError::Overloaded);
        }
        let cells = first_cell as usize..(first_cell + cell_count) as usize;
        (self.waiting_reads).push_back((reply_to, CellSelection { quantities, cells }));
        Ok(())
    }

    /// Adds a checkpoint to the open record if one is due, and returns the results that it backs.
    pub fn checkpoint_reads(
        &mut self,
        leader: &mut RegionLeader,
        now: Duration,
    ) -> Vec<(ReplyTo, CellRange)> {
        let (mut results, mut value_count) = (Vec::new(), 0);
        if self.waiting_reads.is_empty() || now < self.next_checkpoint_time {
            return results;
        }
        let previous_bytes = leader.get_open_record_bytes();
        while value_count < MAX_SHARED_VALUE_COUNT
            && let Some((reply_to, selection)) = self.waiting_reads.pop_front()
        {
            value_count += selection.quantities.len() * selection.cells.len();
            let range = selection.collect_range(leader.get_tick(), |quantity| {
                Some(leader.checkpoint_and_read(quantity, selection.cells.clone()))
            });
            results.extend(range.map(|range| (reply_to, range)));
        }
        let byte_count = leader.get_open_record_bytes() - previous_bytes;
        let spacing = Duration::from_secs_f64(byte_count as f64 / CHECKPOINT_BYTES_PER_S);
        self.next_checkpoint_time =
            now + spacing.clamp(MIN_CHECKPOINT_SPACING, MAX_CHECKPOINT_SPACING);
        results
    }

    /// Reads that are due by `now` wait for the leader, whose return advances the replica.
    pub fn get_next_timeout(&self, now: Duration) -> Option<Duration> {
        Some(self.next_checkpoint_time).filter(|&time| now < time && !self.waiting_reads.is_empty())
    }

    pub fn into_origins(self) -> impl Iterator<Item = ReplyTo> {
        self.waiting_reads.into_iter().map(|(reply_to, _)| reply_to)
    }
}

/// Validates a read of `cell_count` cells of `quantities`, where `None` selects every quantity.
pub(super) fn select_quantities(
    state: &RegionState,
    quantities: Option<Vec<QuantityId>>,
    cell_count: u32,
) -> Result<Vec<QuantityId>, RequestError> {
    let list_all = || {
        (0..state.get_quantities().len() as u16)
            .map(QuantityId)
            .collect()
    };
    let quantities: Vec<QuantityId> = quantities.unwrap_or_else(list_all);
    if let Some(&quantity) = quantities
        .iter()
        .find(|&&quantity| usize::from(quantity.0) >= state.get_quantities().len())
    {
        return Err(RequestError::from_invalid(Refusal::UnknownQuantity {
            quantity,
        }));
    }
    let quantity_count = quantities.len();
    if quantity_count.saturating_mul(cell_count as usize) > MAX_READ_VALUE_COUNT {
        return Err(RequestError::Invalid(format!(
            "{quantity_count} quantities of {cell_count} cells exceed the limit of {MAX_READ_VALUE_COUNT} values"
        )));
    }
    Ok(quantities)
}
