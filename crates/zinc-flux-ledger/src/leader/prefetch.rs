//! Loads the state that a tick is likely to write into the CPU cache.

use std::time::Duration;

use zinc_flux_prefetch::{LineList, PrefetchQueue, load_values, prefetch_item, prefetch_slice};

use super::RegionLeader;

/// The cache lines of live columns that are prefetched in each step of a send or a credit.
pub(crate) const STEP_LINE_COUNT: usize = 24;
/// The columns that one tick prefetches whole fit a level 2 cache.
const MAX_DENSE_BYTES: usize = 256 << 10;
const MAX_BORDER_LINE_COUNT: usize = 4096;

impl RegionLeader {
    /// Prefetches the counters and the border cells, and each column that the previous tick wrote
    /// densely. Physics that reads cells needs those columns first, so they are loaded at once.
    /// Otherwise `queue` gets them, as one slice per quantity, which is empty for the others.
    pub(crate) fn prefetch_tick_state(&mut self, queue: &mut PrefetchQueue, now: Duration) {
        // Slow regions would interrupt the order of the others, which repeats in every frame.
        if !self.is_slow() {
            let id = self.live_columns.as_ptr().addr();
            (queue.successor).begin_task(id, now, |lines| self.list_first_lines(lines));
        }
        for (link, leader_link) in self.logged.links.iter().zip(&self.links) {
            prefetch_slice(&link.local_cells);
            link.prefetch_counters();
            prefetch_slice(leader_link.received.lanes.as_section());
        }
        let has_small_border = self.has_small_border();
        let has_read_cells = std::mem::take(self.has_read_cells.get_mut());
        let mut dense_bytes = 0;
        for (column, field) in self.live_columns.iter().zip(&mut self.fields) {
            let is_dense = std::mem::take(&mut field.has_dense_writes)
                && dense_bytes + size_of_val(column.as_slice()) <= MAX_DENSE_BYTES;
            let dense_values = if is_dense { column.as_slice() } else { &[] };
            dense_bytes += size_of_val(dense_values);
            field.is_cached = is_dense && has_read_cells;
            if has_read_cells {
                load_values(dense_values);
            } else {
                queue.push_slice(dense_values);
            }
            if has_small_border && !field.is_cached {
                for &cell in &self.border_line_cells {
                    prefetch_item(&column[cell as usize]);
                }
            }
        }
    }

    fn has_small_border(&self) -> bool {
        self.live_columns.len() * self.border_line_cells.len() <= MAX_BORDER_LINE_COUNT
    }

    /// Lists what a tick needs before it can overlap cache misses with its own work.
    fn list_first_lines(&self, lines: &mut LineList) {
        lines.push_slice(std::slice::from_ref(self));
        lines.push_slice(&self.live_columns);
        lines.push_slice(&self.fields);
        lines.push_slice(&self.links);
        lines.push_slice(&self.logged.links);
        lines.push_slice(&self.border_line_cells);
        if !self.has_small_border() {
            return;
        }
        for link in &self.logged.links {
            link.list_counter_lines(lines);
        }
        for column in &self.live_columns {
            for &cell in &self.border_line_cells {
                lines.push_slice(&column[cell as usize..][..1]);
            }
        }
    }
}
