//! The rewindable sources and sinks of one field since its checkpoint.
//!
//! Invariant: the field's total includes them, and its logged cells do not. A checkpoint assigns them
//! to cells. A new leader has lost those cells, so it logs the opposite source or sink.

use serde::{Deserialize, Serialize};

use crate::sign::{Sign, adjust_total};

/// The reason of the source or sink that cancels the rewindable ones of a failed leader.
pub const FAILOVER_REWIND_REASON: &str = "failover_rewind";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Pool {
    /// The sources, without those that a cover has assigned to cells.
    pub source_units: u128,
    sink_units: u128,
}

impl Pool {
    /// Adds `units` of sources (`Sign::Credit`) or sinks, modulo 2^128.
    pub fn add_units(&mut self, sign: Sign, units: u128) {
        let total = match sign {
            Sign::Credit => &mut self.source_units,
            Sign::Debit => &mut self.sink_units,
        };
        adjust_total(total, Sign::Credit, units);
    }

    /// Returns the sources minus the sinks.
    pub fn get_net_units(self) -> i128 {
        (self.source_units.wrapping_sub(self.sink_units)).cast_signed()
    }

    /// Returns the source or sink that cancels the pool, unless its sum is zero.
    pub fn plan_cancellation(self) -> Option<(Sign, u128)> {
        match self.get_net_units() {
            0 => None,
            units @ 1.. => Some((Sign::Debit, units.unsigned_abs())),
            units => Some((Sign::Credit, units.unsigned_abs())),
        }
    }
}
