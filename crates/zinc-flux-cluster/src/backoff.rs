//! Exponential backoff.

use std::time::Duration;

/// Returns `minimum` for the first attempt, doubled for each further one, up to `maximum`.
pub(crate) fn compute_backoff(
    minimum: Duration,
    maximum: Duration,
    attempt_count: u32,
) -> Duration {
    minimum
        .saturating_mul(1 << attempt_count.saturating_sub(1).min(16))
        .min(maximum)
}
