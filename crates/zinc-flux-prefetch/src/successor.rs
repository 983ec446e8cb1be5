//! Prefetches the memory of a thread's next task during the current one.
//!
//! A frame loop runs its ticks in the same order in every frame, so the task that followed before
//! predicts the next one. Invariant: only addresses are kept, so a wrong or outdated prediction
//! costs time and has no other effect.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{CACHE_LINE_BYTES, list_line_addresses, prefetch_line};

/// Memory that is prefetched earlier than this would leave the cache before its use.
const MAX_TASK_INTERVAL: Duration = Duration::from_millis(1);
const MAX_LINE_COUNT: usize = (128 << 10) / CACHE_LINE_BYTES;
/// All predictions are discarded at this number, which bounds those of tasks that no longer exist.
const MAX_PREDICTION_COUNT: usize = 1024;

/// The cache lines that a task needs first.
#[derive(Default)]
pub struct LineList(Vec<usize>);

impl LineList {
    /// Appends the cache lines of `items`, as far as the list has room.
    pub fn push_slice<T>(&mut self, items: &[T]) {
        let addresses = list_line_addresses(items.as_ptr().addr(), size_of_val(items));
        self.0.extend(addresses.take(MAX_LINE_COUNT - self.0.len()));
    }
}

#[derive(Default)]
struct Prediction {
    successor_id: Option<usize>,
    lines: LineList,
}

/// The order of one thread's tasks.
#[derive(Default)]
pub struct SuccessorPrefetcher {
    /// Indexed by the ID of the preceding task.
    predictions: FxHashMap<usize, Prediction>,
    /// The ID and the start time of the current task.
    current_task: Option<(usize, Duration)>,
    current_prediction: Prediction,
    prefetched_count: usize,
}

impl SuccessorPrefetcher {
    /// Records that the task `id` begins at `now`. When it follows the same task for the second time
    /// in a row, `list_lines` is called to list its memory, so a random order costs little. A task
    /// whose memory has moved should use another `id`.
    pub fn begin_task(&mut self, id: usize, now: Duration, list_lines: impl FnOnce(&mut LineList)) {
        let mut prediction = std::mem::take(&mut self.current_prediction);
        if let Some((previous_id, start_time)) = self.current_task.replace((id, now))
            && now.saturating_sub(start_time) <= MAX_TASK_INTERVAL
        {
            if prediction.successor_id.replace(id) != Some(id) {
                prediction.lines.0.clear();
            } else if prediction.lines.0.is_empty() {
                list_lines(&mut prediction.lines);
            }
            if self.predictions.len() == MAX_PREDICTION_COUNT {
                self.predictions.clear();
            }
            self.predictions.insert(previous_id, prediction);
        }
        self.current_prediction = self.predictions.remove(&id).unwrap_or_default();
        self.prefetched_count = 0;
    }

    /// Starts loading up to `line_count` further cache lines of the predicted task.
    #[inline(always)]
    pub fn prefetch_lines(&mut self, line_count: usize) {
        let lines = &self.current_prediction.lines.0[self.prefetched_count..];
        for &address in &lines[..line_count.min(lines.len())] {
            prefetch_line(address);
        }
        self.prefetched_count += line_count.min(lines.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn predicts_the_task_that_followed_promptly_twice() {
        let (mut prefetcher, mut now) = (SuccessorPrefetcher::default(), Duration::ZERO);
        let tasks = [[0u8; 200]; 3];
        // Returns the tasks that were predicted during each one.
        let mut run_frame = |ids: [usize; 3]| {
            now += 10 * MAX_TASK_INTERVAL;
            ids.map(|id| {
                prefetcher.begin_task(id, now, |lines| lines.push_slice(&tasks[id][100..101]));
                let address = *prefetcher.current_prediction.lines.0.first()?;
                Some((address - tasks.as_ptr().addr()) / 200)
            })
        };
        assert_eq!(run_frame([0, 1, 2]), [None; 3]);
        assert_eq!(run_frame([0, 1, 2]), [None; 3]);
        assert_eq!(run_frame([0, 1, 2]), [Some(1), Some(2), None]);
        assert_eq!(run_frame([0, 2, 1]), [Some(1), None, Some(2)]);
        assert_eq!(run_frame([0, 1, 2]), [None; 3]);
    }

    #[test]
    fn bounds_its_memory() {
        let (mut prefetcher, values) = (SuccessorPrefetcher::default(), vec![0u8; 1 << 20]);
        let mut list_count = 0;
        for id in (0..3 * MAX_PREDICTION_COUNT).flat_map(|id| [id; 3]) {
            prefetcher.begin_task(id, Duration::ZERO, |lines| {
                lines.push_slice(&values);
                lines.push_slice(&values);
                assert_eq!(lines.0.len(), MAX_LINE_COUNT);
                list_count += 1;
            });
            assert!(prefetcher.predictions.len() <= MAX_PREDICTION_COUNT);
        }
        assert_eq!(list_count, 3 * MAX_PREDICTION_COUNT);
    }
}
