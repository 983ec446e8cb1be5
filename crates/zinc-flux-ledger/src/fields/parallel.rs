//! Processes the columns of a large region on several threads.
//!
//! Copying or decoding a column is bound by page faults, which cores serve independently, and runs
//! under the node's lock. Invariant: the result does not depend on the number of threads.

use std::thread;

/// A thread starts only for this many cell values, which take milliseconds to copy.
const MIN_VALUES_PER_THREAD: usize = 1 << 19;
const MAX_THREAD_COUNT: usize = 8;

/// Returns `build_column(index)` for each of `column_count` columns, which store `value_count`
/// values in total.
pub(super) fn map_columns<T: Send>(
    column_count: usize,
    value_count: usize,
    build_column: impl Fn(usize) -> T + Sync,
) -> Vec<T> {
    let thread_count = (value_count / MIN_VALUES_PER_THREAD).min(MAX_THREAD_COUNT);
    if thread_count <= 1 {
        return (0..column_count).map(build_column).collect();
    }
    let share_length = column_count.div_ceil(thread_count);
    let build_share = |start: usize| -> Vec<T> {
        (start..column_count.min(start + share_length))
            .map(&build_column)
            .collect()
    };
    thread::scope(|scope| {
        let spawn_share = |start| {
            (
                start,
                thread::Builder::new().spawn_scoped(scope, move || build_share(start)),
            )
        };
        let shares: Vec<_> = (share_length..column_count)
            .step_by(share_length)
            .map(spawn_share)
            .collect();
        let mut columns = build_share(0);
        for (start, thread) in shares {
            columns.extend(match thread {
                Ok(thread) => thread.join().expect("building a column does not panic"),
                Err(_) => build_share(start),
            });
        }
        columns
    })
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn keeps_the_order_and_uses_threads_only_for_large_regions() {
        for (column_count, cell_count, expected_thread_count) in [
            (6, 4096, 1),
            (4, 1 << 22, 4),
            (1001, 1 << 14, 8),
            (1, 1 << 22, 1),
        ] {
            let results = map_columns(column_count, column_count * cell_count, |index| {
                (index, thread::current().id())
            });
            let (indexes, threads): (Vec<_>, HashSet<_>) = results.into_iter().unzip();
            assert_eq!(indexes, Vec::from_iter(0..column_count));
            assert_eq!(threads.len(), expected_thread_count);
        }
    }
}
