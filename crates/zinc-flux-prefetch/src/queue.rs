//! Prefetches long slices in small steps, so that their transfer overlaps with computation.

use crate::{CACHE_LINE_BYTES, SuccessorPrefetcher, prefetch_line};

struct QueuedSlice {
    address: usize,
    prefetched_bytes: usize,
    size_bytes: usize,
}

/// Slices that are prefetched in order. It keeps only addresses, so it does not borrow them.
#[derive(Default)]
pub struct PrefetchQueue {
    slices: Vec<QueuedSlice>,
    current_index: usize,
    /// What callers may prefetch after the last slice.
    pub successor: SuccessorPrefetcher,
}

impl PrefetchQueue {
    /// Removes every slice.
    pub fn clear(&mut self) {
        self.slices.clear();
        self.current_index = 0;
    }

    /// Appends `values`. Slices are indexed from 0 in this order.
    pub fn push_slice(&mut self, values: &[u64]) {
        self.slices.push(QueuedSlice {
            address: values.as_ptr().addr(),
            prefetched_bytes: 0,
            size_bytes: size_of_val(values),
        });
    }

    /// Starts loading up to `line_count` further cache lines of the first unfinished slice. Returns
    /// whether there is one.
    #[inline(always)]
    pub fn prefetch_lines(&mut self, line_count: usize) -> bool {
        while let Some(slice) = self.slices.get_mut(self.current_index) {
            let start = slice.prefetched_bytes;
            if start < slice.size_bytes {
                let end = slice.size_bytes.min(start + line_count * CACHE_LINE_BYTES);
                for offset in (start..end).step_by(CACHE_LINE_BYTES) {
                    prefetch_line(slice.address + offset);
                }
                slice.prefetched_bytes = end;
                return true;
            }
            self.current_index += 1;
        }
        false
    }

    /// Stops prefetching the slice at `index`. Returns the number of values that were prefetched.
    pub fn cancel_slice(&mut self, index: usize) -> usize {
        self.slices.get_mut(index).map_or(0, |slice| {
            slice.size_bytes = 0;
            slice.prefetched_bytes / size_of::<u64>()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advances_through_the_slices_in_order() {
        let (values, mut queue) = ([0; 100], PrefetchQueue::default());
        for length in [20, 0, 100, 100] {
            queue.push_slice(&values[..length]);
        }
        assert!((0..3).all(|_| queue.prefetch_lines(2)));
        assert_eq!(queue.cancel_slice(2), 16);
        queue.prefetch_lines(1);
        let counts = [0, 1, 2, 3, 4].map(|index| queue.cancel_slice(index));
        assert_eq!(counts, [20, 0, 16, 8, 0]);
        assert!(!queue.prefetch_lines(1));
    }
}
