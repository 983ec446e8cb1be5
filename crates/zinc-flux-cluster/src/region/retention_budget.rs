//! Keeps the keys, results and feeds of a node's replicas within `retained_command_bytes`.
//!
//! A pass measures every replica, and derives the one limit under which the sum would fit. The next pass
//! asks the leader of each region above that limit to log it. See `journal/retention-budget.md`.
//!
//! Invariant: a pass begins only after the node has logged enough to matter, and runs in slices.

use std::time::Duration;

use zinc_flux_ledger::{RegionId, RegionState};

use super::retention::{RetentionKind, send_retention_request};
use crate::context::Context;
use crate::message::RegionPeerRequest;

/// A pass is due once the log has grown by this fraction of the budget, inverted. A command takes up to
/// eight times as much in a feed as in the log.
const LOG_GROWTH_DIVISOR: u64 = 64;
const PASS_INTERVAL: Duration = Duration::from_secs(1);
const SLICE_LENGTH: usize = 256;
const SLICE_INTERVAL: Duration = Duration::from_millis(5);
const MIN_LIMIT_BYTES: u32 = 4 << 10;
/// The possible limits are `MIN_LIMIT_BYTES` times a power of two and 1, 1.25, 1.5 or 1.75.
const LIMIT_COUNT: usize = 60;

fn compute_limit(index: usize) -> u32 {
    (MIN_LIMIT_BYTES / 4 * (4 + index as u32 % 4)) << (index / 4)
}

/// For each possible limit, the sum of the sizes if none exceeded it.
struct SizeTotals {
    limited_bytes: [u64; LIMIT_COUNT],
    total_bytes: u64,
}

impl SizeTotals {
    fn new() -> Self {
        Self {
            limited_bytes: [0; LIMIT_COUNT],
            total_bytes: 0,
        }
    }

    fn add_size(&mut self, size_bytes: usize) {
        self.total_bytes += size_bytes as u64;
        for (index, total) in self.limited_bytes.iter_mut().enumerate() {
            *total += (size_bytes as u64).min(compute_limit(index).into());
        }
    }

    /// Returns the greatest limit that leaves an eighth of `budget_bytes` free, if the sizes exceed that budget.
    fn select_limit(&self, budget_bytes: u64) -> Option<u32> {
        let fitting_count =
            (self.limited_bytes).partition_point(|&total| total <= budget_bytes / 8 * 7);
        (self.total_bytes > budget_bytes).then(|| compute_limit(fitting_count.saturating_sub(1)))
    }
}

/// It sets no timer, because a node that executes commands runs often enough.
#[derive(Default)]
pub(super) struct RetentionBudget {
    /// The regions that the pass has yet to visit, and the sizes of the others.
    pass: Option<(Vec<RegionId>, Box<SizeTotals>)>,
    /// The result of the previous pass.
    limit_bytes: Option<u32>,
    next_slice_time: Duration,
    /// The size of the log's writes when the latest pass began.
    written_log_bytes: u64,
}

impl RetentionBudget {
    pub fn advance<'a>(
        &mut self,
        context: &mut Context,
        list_regions: impl FnOnce() -> Vec<RegionId>,
        get_state: impl Fn(RegionId) -> Option<&'a RegionState>,
    ) {
        let (now, budget_bytes) = (
            context.now.monotonic,
            context.config.tuning.retained_command_bytes,
        );
        if now < self.next_slice_time {
            return;
        }
        self.next_slice_time = now + PASS_INTERVAL;
        let written_bytes = context.replication.get_wal().get_statistics().written_bytes;
        if self.pass.is_none()
            && (self.limit_bytes.is_some()
                || written_bytes - self.written_log_bytes > budget_bytes / LOG_GROWTH_DIVISOR)
        {
            self.written_log_bytes = written_bytes;
            self.pass = Some((list_regions(), SizeTotals::new().into()));
        }
        let Some((mut regions, mut totals)) = self.pass.take() else {
            return;
        };
        for region in regions.drain(regions.len().saturating_sub(SLICE_LENGTH)..) {
            if let Some(state) = get_state(region) {
                self.visit_region(context, state, &mut totals);
            }
        }
        if regions.is_empty() {
            (self.limit_bytes, context.metrics.retained_command_bytes) =
                (totals.select_limit(budget_bytes), totals.total_bytes);
        } else {
            (self.pass, self.next_slice_time) = (Some((regions, totals)), now + SLICE_INTERVAL);
        }
    }

    fn visit_region(
        &mut self,
        context: &mut Context,
        state: &RegionState,
        totals: &mut SizeTotals,
    ) {
        let sizes = state.measure_retained_commands();
        (sizes.iter().filter(|&&size| size > 0)).for_each(|&size| totals.add_size(size));
        if let Some(limit) = self.limit_bytes
            && sizes.iter().any(|&size| size > limit as usize)
            // A limit rises on its own, which must not cause a request in each pass.
            && (state.get_retention_limit()).is_none_or(|logged_limit| logged_limit > limit + limit / 16)
        {
            let key = (state.get_id(), RetentionKind::Limit);
            let request = RegionPeerRequest::LimitRetention(limit);
            let is_sent = send_retention_request(context, key, request.into());
            context.metrics.retention_limit_count += u64::from(is_sent);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_shrinks_only_the_largest_parts() {
        let mut totals = SizeTotals::new();
        let sizes = [[100 << 10; 50], [8 << 20; 50]].concat();
        sizes.iter().for_each(|&size| totals.add_size(size));
        assert_eq!(totals.select_limit(totals.total_bytes), None);
        // 56 MiB less the small parts leave 1,047 KiB for each large one.
        assert_eq!(totals.select_limit(64 << 20), Some(1 << 20));
        assert_eq!(totals.select_limit(0), Some(MIN_LIMIT_BYTES));
    }
}
