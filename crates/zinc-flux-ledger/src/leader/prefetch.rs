//! Loads the state that a tick is likely to write into the CPU cache.

use zinc_flux_prefetch::{PrefetchQueue, prefetch_item, prefetch_slice};

use super::RegionLeader;

/// The cache lines of live columns that are prefetched in each step of a send or a credit.
pub(crate) const STEP_LINE_COUNT: usize = 24;
/// The columns that one tick prefetches whole fit a level 2 cache.
const MAX_QUEUED_BYTES: usize = 256 << 10;
const MAX_BORDER_LINE_COUNT: usize = 4096;

impl RegionLeader {
    /// Prefetches the counters and the border cells. `queue` gets one slice per quantity: the whole
    /// column if the previous tick wrote it densely, and otherwise an empty one.
    pub(crate) fn prefetch_tick_state(&mut self, queue: &mut PrefetchQueue) {
        for (link, leader_link) in self.logged.links.iter().zip(&self.links) {
            prefetch_slice(&link.local_cells);
            link.prefetch_counters();
            prefetch_slice(leader_link.received.lanes.as_section());
        }
        let has_small_border =
            self.live_columns.len() * self.border_line_cells.len() <= MAX_BORDER_LINE_COUNT;
        let mut queued_bytes = 0;
        for (column, field) in self.live_columns.iter().zip(&mut self.fields) {
            field.is_cached = false;
            let is_queued = std::mem::take(&mut field.has_dense_writes)
                && queued_bytes + size_of_val(column.as_slice()) <= MAX_QUEUED_BYTES;
            let queued_values = if is_queued { column.as_slice() } else { &[] };
            queued_bytes += size_of_val(queued_values);
            queue.push_slice(queued_values);
            if has_small_border {
                for &cell in &self.border_line_cells {
                    prefetch_item(&column[cell as usize]);
                }
            }
        }
    }
}
