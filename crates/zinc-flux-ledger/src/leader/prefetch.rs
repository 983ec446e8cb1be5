//! Loads the state that a tick is likely to write into the CPU cache.

use zinc_flux_prefetch::{load_values, prefetch_item, prefetch_slice};

use super::RegionLeader;

/// The columns that one tick loads whole fit a level 2 cache.
const MAX_DENSE_BYTES: usize = 256 << 10;
const MAX_BORDER_LINE_COUNT: usize = 4096;

impl RegionLeader {
    /// Prefetches the counters, each column that the previous tick wrote densely, and the border
    /// cells of the other columns.
    pub(crate) fn prefetch_tick_state(&mut self) {
        for (link, leader_link) in self.logged.links.iter().zip(&self.links) {
            prefetch_slice(&link.local_cells);
            link.prefetch_counters();
            prefetch_slice(leader_link.received.lanes.as_section());
        }
        let has_small_border =
            self.live_columns.len() * self.border_line_cells.len() <= MAX_BORDER_LINE_COUNT;
        let mut dense_bytes = 0;
        for (column, field) in self.live_columns.iter().zip(&mut self.fields) {
            field.is_cached = std::mem::take(&mut field.has_dense_writes)
                && dense_bytes + size_of_val(column.as_slice()) <= MAX_DENSE_BYTES;
            if field.is_cached {
                dense_bytes += size_of_val(column.as_slice());
                load_values(column);
            } else if has_small_border {
                for &cell in &self.border_line_cells {
                    prefetch_item(&column[cell as usize]);
                }
            }
        }
    }
}
