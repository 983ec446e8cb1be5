//! The limit by which a node that is short of memory makes a region retain fewer commands.
//!
//! Invariant: records set it and the logged clock raises it, so every replica evicts the same keys. It
//! never evicts a key within `MIN_KEY_RETENTION_MS`, nor the last `MIN_KEY_COUNT`. See
//! `journal/retention-budget.md`.

use super::RegionState;
use crate::limits::MAX_RECENT_READ_BYTES;

/// The limit doubles in about 0.7 times this interval, so no request has to lift it.
const GROWTH_INTERVAL_MS: u64 = 120_000;

/// Returns the limit after `interval_ms`, unless it then exceeds every fixed one.
pub(super) fn raise_limit(max_bytes: u32, interval_ms: u64) -> Option<u32> {
    let added_bytes = u64::from(max_bytes).saturating_mul(interval_ms) / GROWTH_INTERVAL_MS;
    let max_bytes = u32::try_from(added_bytes + u64::from(max_bytes) + 1).ok();
    max_bytes.filter(|&max_bytes| (max_bytes as usize) < MAX_RECENT_READ_BYTES)
}

impl RegionState {
    /// Returns the limit of each part that [`measure_retained_commands`](Self::measure_retained_commands) lists.
    pub fn get_retention_limit(&self) -> Option<u32> {
        self.keys.limit_bytes
    }

    /// Returns the bytes of the keys with their results, of the large values that the last keys have read,
    /// of the feed's latest commands, and of its earlier sources and sinks.
    pub fn measure_retained_commands(&self) -> [usize; 4] {
        let ([row_bytes, value_bytes], [recent_bytes, archive_bytes]) =
            (self.keys.measure_parts(), self.feed.measure_parts());
        [row_bytes, value_bytes, recent_bytes, archive_bytes]
    }

    /// The keys follow with the next reading of their clock.
    pub(super) fn lower_retention_limit(&mut self, max_bytes: u32) {
        let limit = self.keys.limit_bytes.get_or_insert(max_bytes);
        *limit = max_bytes.min(*limit);
        self.trim_feed();
    }

    pub(super) fn trim_feed(&mut self) {
        if let Some(max_bytes) = self.keys.limit_bytes {
            self.feed.evict_entries_beyond(max_bytes as usize);
        }
    }
}
