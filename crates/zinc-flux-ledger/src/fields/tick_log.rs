//! The bulk writes of the open tick, kept to revert them or to hand them to the next checkpoint.
//!
//! Invariant: every entry is a wrapping addition, so entries can be reverted in any order. All ticks
//! of a thread share one log, so that it stays in that thread's cache.

use std::cell::Cell;
use std::ops::Range;

use super::Flux;
use super::column::Column;
use super::kernels::subtract_values;

/// As the source of a [`Flux`], it makes that flux a wrapping addition to one cell.
pub(super) const NO_CELL: u32 = u32::MAX;

/// The writes of one call.
pub(super) struct Segment {
    pub quantity: usize,
    /// Whether the record states its cells, so that no checkpoint must.
    pub is_logged: bool,
    /// The units that it creates, modulo 2^64.
    pub created_units: u64,
    /// The cell of the first delta, or `None` if `range` indexes fluxes.
    pub first_cell: Option<usize>,
    pub range: Range<usize>,
}

#[derive(Clone, Copy)]
pub(super) enum Writes<'a> {
    Fluxes(&'a [Flux]),
    Deltas(usize, &'a [u64]),
}

impl Writes<'_> {
    pub fn add_to(self, column: &mut Column) {
        match self {
            Self::Fluxes(fluxes) => add_fluxes(column, fluxes, |amount| amount),
            Self::Deltas(first_cell, deltas) => {
                super::kernels::add_values(&mut column.make_dense()[first_cell..], deltas);
            }
        }
    }

    pub fn subtract_from(self, column: &mut Column) {
        match self {
            Self::Fluxes(fluxes) => add_fluxes(column, fluxes, u64::wrapping_neg),
            Self::Deltas(first_cell, deltas) => {
                subtract_values(&mut column.make_dense()[first_cell..], deltas);
            }
        }
    }
}

fn add_fluxes(column: &mut Column, fluxes: &[Flux], map_amount: impl Fn(u64) -> u64) {
    for flux in fluxes {
        let amount = map_amount(flux.amount);
        if flux.from != NO_CELL {
            column.add_amount(flux.from, amount.wrapping_neg());
        }
        column.add_amount(flux.to, amount);
    }
}

#[derive(Default)]
pub(super) struct TickLog {
    pub segments: Vec<Segment>,
    pub fluxes: Vec<Flux>,
    /// It never shrinks, so that a tick need not initialize it.
    deltas: Vec<u64>,
    delta_count: usize,
}

thread_local! {
    static SPARE_LOG: Cell<TickLog> = Cell::default();
}

impl TickLog {
    pub fn acquire() -> Self {
        SPARE_LOG.take()
    }

    pub fn release(mut self) {
        self.segments.clear();
        self.fluxes.clear();
        self.delta_count = 0;
        SPARE_LOG.set(self);
    }

    /// Appends `count` deltas for the caller to overwrite, and returns them with their range.
    pub fn allocate_deltas(&mut self, count: usize) -> (&mut [u64], Range<usize>) {
        let range = self.delta_count..self.delta_count + count;
        self.delta_count = range.end;
        self.deltas.resize(self.deltas.len().max(range.end), 0);
        (&mut self.deltas[range.clone()], range)
    }

    pub fn get_writes(&self, segment: &Segment) -> Writes<'_> {
        match segment.first_cell {
            None => Writes::Fluxes(&self.fluxes[segment.range.clone()]),
            Some(first_cell) => Writes::Deltas(first_cell, &self.deltas[segment.range.clone()]),
        }
    }
}
