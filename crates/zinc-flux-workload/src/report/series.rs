//! One value for each second of the load.

use std::ops::Range;

use crate::history::to_microseconds;
use crate::plan::Plan;

const SECOND_US: u64 = 1_000_000;

pub(super) struct Series<T> {
    start_us: u64,
    pub values: Vec<T>,
}

impl<T: Clone> Series<T> {
    pub fn new(plan: &Plan, initial_value: T) -> Self {
        Self {
            start_us: to_microseconds(plan.to_run_time(0.0)),
            values: vec![initial_value; plan.workload.run.duration_s.ceil() as usize],
        }
    }

    pub fn find_index(&self, time_us: u64) -> Option<usize> {
        Some((time_us.checked_sub(self.start_us)? / SECOND_US) as usize)
    }

    pub fn find_mut(&mut self, time_us: u64) -> Option<&mut T> {
        let index = self.find_index(time_us)?;
        self.values.get_mut(index)
    }

    /// Lists the interval and the value of each second that overlaps `times_us`.
    pub fn list_overlapping_mut(
        &mut self,
        times_us: Range<u64>,
    ) -> impl Iterator<Item = (Range<u64>, &mut T)> {
        let first_index = self.find_index(times_us.start).unwrap_or(0);
        let start_times = (self.start_us + first_index as u64 * SECOND_US..times_us.end)
            .step_by(SECOND_US as usize);
        (start_times.map(|start_us| start_us..start_us + SECOND_US))
            .zip(self.values.iter_mut().skip(first_index))
    }
}
