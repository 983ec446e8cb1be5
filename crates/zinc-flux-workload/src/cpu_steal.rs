//! The pauses of a `cpu_steal` fault.
//!
//! Invariant: the pauses depend only on the seed, the fault and the machine, so the nodes of a
//! machine stop together, different machines stop independently, and every host derives the same times.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;

use crate::random::{Stream, create_rng};

/// Yields the run times during which one machine does not run, in ascending order.
///
/// A pause is uniform up to the maximum. The time until the next one is uniform between 0.5 and 1.5
/// times its mean, so two pauses never merge into a longer one.
#[derive(Clone, Debug, PartialEq)]
pub struct StealPauses {
    rng: Rng,
    remaining_time: Range<Duration>,
    max_pause: Duration,
    mean_gap: Duration,
}

impl StealPauses {
    /// Takes `percent` of `time` from `machine_index`. `percent` must be above 0 and below 100.
    pub(crate) fn new(
        seed: u64,
        fault_index: usize,
        machine_index: u32,
        time: Range<Duration>,
        percent: f64,
        max_pause: Duration,
    ) -> Self {
        let stream_index = (fault_index as u64) << 32 | u64::from(machine_index);
        Self {
            rng: create_rng(seed, Stream::StealPauses, stream_index),
            remaining_time: time,
            max_pause,
            mean_gap: max_pause.mul_f64((100.0 - percent) / percent / 2.0),
        }
    }
}

impl Iterator for StealPauses {
    type Item = Range<Duration>;

    fn next(&mut self) -> Option<Self::Item> {
        let start = self.remaining_time.start + self.mean_gap.mul_f64(0.5 + self.rng.f64());
        let end = (start + self.max_pause.mul_f64(self.rng.f64())).min(self.remaining_time.end);
        self.remaining_time.start = end;
        (start < self.remaining_time.end).then_some(start..end)
    }
}
