//! The bulk writes of the open tick, kept to revert them.
//!
//! Invariant: every entry is a wrapping addition, so it commutes with transfers and commands. The
//! cost of the log is its memory traffic, so all ticks of a thread share one, and it stores only the
//! significant 16-bit digits of deltas.

use std::cell::Cell;

use multiversion::multiversion;

use super::flux::Flux;

const DIGIT_BITS: u32 = u16::BITS;
/// The deltas of one entry. Several loops process them while they are in the level 1 cache.
pub(super) const CHUNK_LENGTH: usize = 256;

/// Returns a word whose highest set bit is the sign bit of the shortest signed form of `delta`.
#[inline(always)]
pub(super) fn get_significant_bits(delta: u64) -> u64 {
    delta ^ (delta << 1)
}

/// What the record states about a write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Logging {
    /// The amount of each cell.
    Exact,
    /// The total. The cells follow with the next checkpoint.
    Deferred,
    /// The total, which a new leader cancels unless a checkpoint has logged the cells.
    Rewindable,
}

/// The field that a write changes, and how it is logged.
#[derive(Clone, Copy)]
pub(super) struct Target {
    pub quantity: usize,
    pub logging: Logging,
}

enum Entry {
    Fluxes {
        flux_count: usize,
    },
    Deltas {
        first_cell: usize,
        cell_count: usize,
        digit_count: u32,
    },
}

#[derive(Default)]
pub(super) struct UndoLog {
    entries: Vec<(Target, Entry)>,
    fluxes: Vec<Flux>,
    /// For each entry, the lowest digit of all its deltas, then the next digit, and so on.
    digits: Vec<u16>,
    /// The elements of `digits` that are in use. Later ticks overwrite the others without zeroing them.
    digit_count: usize,
    saved_column: Vec<u64>,
}

thread_local! {
    static SPARE_LOG: Cell<UndoLog> = Cell::default();
}

impl UndoLog {
    pub fn acquire() -> Self {
        SPARE_LOG.try_with(Cell::take).unwrap_or_default()
    }

    pub fn release(mut self) {
        self.entries.clear();
        self.digit_count = 0;
        self.fluxes.clear();
        // The host may tick in a destructor that runs after this thread's storage is destroyed.
        let _ = SPARE_LOG.try_with(|spare_log| spare_log.set(self));
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub fn get_last_quantity(&self) -> Option<usize> {
        self.entries.last().map(|(target, _)| target.quantity)
    }

    #[inline]
    pub fn push_fluxes(&mut self, target: Target, fluxes: &[Flux]) {
        let flux_count = fluxes.len();
        self.entries.push((target, Entry::Fluxes { flux_count }));
        self.fluxes.extend_from_slice(fluxes);
    }

    pub fn save_column(&mut self, values: &[u64]) {
        values.clone_into(&mut self.saved_column);
    }

    /// Appends `values` minus those of the latest [`save_column`](Self::save_column).
    pub fn push_differences(&mut self, target: Target, values: &[u64]) {
        let saved_values = std::mem::take(&mut self.saved_column);
        push_differences(self, target, values, &saved_values);
        self.saved_column = saved_values;
    }

    /// Appends `deltas`, given the union of their [significant bits](get_significant_bits).
    #[inline(always)]
    pub fn push_deltas(
        &mut self,
        target: Target,
        first_cell: usize,
        deltas: impl ExactSizeIterator<Item = u64> + Clone,
        significant_bits: u64,
    ) {
        let Some(sign_index) = significant_bits.checked_ilog2() else {
            return;
        };
        let (cell_count, digit_count) = (deltas.len(), sign_index / DIGIT_BITS + 1);
        for shift in (0..digit_count).map(|digit| digit * DIGIT_BITS) {
            let start = self.digit_count;
            self.digit_count += cell_count;
            if self.digits.len() < self.digit_count {
                self.digits.resize(self.digit_count, 0);
            }
            for (digit, delta) in self.digits[start..].iter_mut().zip(deltas.clone()) {
                *digit = (delta >> shift) as u16;
            }
        }
        let entry = Entry::Deltas {
            first_cell,
            cell_count,
            digit_count,
        };
        self.entries.push((target, entry));
    }

    /// Removes the newest entry beyond the first `entry_count`, and returns the moves that revert it.
    pub fn pop_inverse(&mut self, entry_count: usize) -> Option<(Target, Vec<Flux>)> {
        let is_beyond = self.entries.len() > entry_count;
        let (target, entry) = self.entries.pop_if(|_| is_beyond)?;
        let moves = match entry {
            Entry::Fluxes { flux_count } => self.fluxes.split_off(self.fluxes.len() - flux_count),
            Entry::Deltas {
                first_cell,
                cell_count,
                digit_count,
            } => {
                let length = cell_count * digit_count as usize;
                self.digit_count -= length;
                let digits = &self.digits[self.digit_count..][..length];
                let unused_bits = u64::BITS - digit_count * DIGIT_BITS;
                let read_delta = |index: usize| {
                    let digits = digits[index..].iter().step_by(cell_count).rev();
                    let delta =
                        digits.fold(0, |bits, &digit| bits << DIGIT_BITS | i64::from(digit));
                    (delta << unused_bits >> unused_bits).cast_unsigned()
                };
                (0..cell_count)
                    .map(|index| {
                        Flux::from_addition((first_cell + index) as u32, read_delta(index))
                    })
                    .collect()
            }
        };
        let moves = moves.into_iter().filter(|flux| flux.amount != 0);
        Some((target, moves.map(Flux::invert).collect()))
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn push_differences(log: &mut UndoLog, target: Target, values: &[u64], bases: &[u64]) {
    let chunks = values.chunks(CHUNK_LENGTH).zip(bases.chunks(CHUNK_LENGTH));
    for (index, (values, bases)) in chunks.enumerate() {
        let deltas = (values.iter().zip(bases)).map(|(value, &base)| value.wrapping_sub(base));
        let bits = (deltas.clone()).fold(0, |bits, delta| bits | get_significant_bits(delta));
        log.push_deltas(target, index * CHUNK_LENGTH, deltas, bits);
    }
}
