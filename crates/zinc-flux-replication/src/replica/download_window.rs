//! The number of bytes that a [download](super::download) requests at a time.
//!
//! Invariant: besides what the path holds at its shortest response time, about `base_bytes` wait in its
//! queues. A long path is therefore filled, and a commit on the same connection waits no longer than on
//! a short one. See `journal/large-state-limits.md`.

use std::time::Duration;

/// Two windows of this many times `base_bytes` fit the queue of one connection.
const MAX_BASE_MULTIPLE: usize = 6;

/// When a chunk was first requested, and how many bytes were outstanding with it.
#[derive(Clone, Copy)]
pub(super) struct ChunkRequest {
    pub time: Duration,
    pub outstanding_bytes: usize,
}

pub(super) struct DownloadWindow {
    base_bytes: usize,
    /// The bytes that the path delivers within `min_response_time`.
    path_bytes: usize,
    min_response_time: Duration,
}

impl DownloadWindow {
    pub fn new(base_bytes: usize) -> Self {
        Self {
            base_bytes,
            path_bytes: 0,
            min_response_time: Duration::MAX,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        (self.base_bytes + self.path_bytes).min(MAX_BASE_MULTIPLE * self.base_bytes)
    }

    /// Records that the chunk of `request` has arrived at `now`.
    pub fn record_response(&mut self, now: Duration, request: ChunkRequest) {
        let response_time = (now.saturating_sub(request.time)).max(Duration::from_micros(1));
        self.min_response_time = self.min_response_time.min(response_time);
        let path_fraction = self.min_response_time.div_duration_f64(response_time);
        self.path_bytes = (request.outstanding_bytes as f64 * path_fraction) as usize;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE_BYTES: usize = 1000;

    /// Returns the window after 20 round trips on a path that holds `capacity_bytes`.
    fn compute_final_window(capacity_bytes: usize) -> usize {
        let (mut window, round_trip) = (DownloadWindow::new(BASE_BYTES), Duration::from_millis(30));
        let mut outstanding_bytes = 1;
        for _ in 0..20 {
            let request = ChunkRequest {
                time: Duration::ZERO,
                outstanding_bytes,
            };
            let load = outstanding_bytes as f64 / capacity_bytes as f64;
            window.record_response(round_trip.mul_f64(load.max(1.0)), request);
            outstanding_bytes = window.get_size_bytes();
        }
        outstanding_bytes
    }

    #[test]
    fn fills_the_path_and_queues_only_the_base_size() {
        for capacity_bytes in [10, 500, 3000] {
            let expected_bytes = capacity_bytes + BASE_BYTES;
            assert!(compute_final_window(capacity_bytes).abs_diff(expected_bytes) <= 1);
        }
        assert_eq!(
            compute_final_window(1 << 30),
            MAX_BASE_MULTIPLE * BASE_BYTES
        );
    }
}
