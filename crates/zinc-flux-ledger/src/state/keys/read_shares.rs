//! The values that each caller's `Get` operations have added to a leader's key table.
//!
//! Invariant: a value counts for longer than the table must retain it. Nothing here is logged, so a new
//! leader starts without counts, and the table's size alone bounds its memory.

use std::collections::BTreeMap;

/// A value counts for one to two periods.
const PERIOD_MS: u64 = 15_000;

#[derive(Clone, Debug, Default)]
pub(super) struct ReadShares {
    /// By caller, the bytes of the previous period and of the current one.
    byte_counts: BTreeMap<String, [usize; 2]>,
    period_index: u64,
}

impl ReadShares {
    pub fn get_bytes(&self, caller: &str) -> usize {
        (self.byte_counts.get(caller)).map_or(0, |counts| counts.iter().sum())
    }

    pub fn add_bytes(&mut self, caller: &str, byte_count: usize) {
        match self.byte_counts.get_mut(caller) {
            Some([_, current_count]) => *current_count += byte_count,
            None => _ = self.byte_counts.insert(caller.to_owned(), [0, byte_count]),
        }
    }

    /// `elapsed_ms` is that of the table.
    pub fn advance_clock(&mut self, elapsed_ms: u64) {
        let previous_index = std::mem::replace(&mut self.period_index, elapsed_ms / PERIOD_MS);
        if previous_index != self.period_index {
            self.byte_counts.retain(|_, counts| {
                *counts = [counts[1], 0];
                counts[0] > 0
            });
        }
    }
}
