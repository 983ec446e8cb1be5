//! Bounds on the connections, memory and request rate that clients can consume.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::problem::{ApiError, ApiResult};

/// A token may send this much of its rate at once.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// The `[http.limits]` table. Every limit applies to one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HttpLimits {
    /// A further connection replaces the oldest that has sent no valid token, or else is closed.
    pub max_connection_count: NonZeroU32,
    /// Further change streams get status 503.
    pub max_stream_count: NonZeroU32,
    /// The rate per token, above which requests get status 429. Each command of a batch counts.
    pub max_requests_per_s: NonZeroU32,
    /// The bytes of unanswered request bodies, and separately of unsent responses. A token that has
    /// used up its share of them gets status 503.
    pub max_buffered_bytes: NonZeroU32,
    /// A client that takes longer to send headers or 64 KiB of a body, or reads nothing for this
    /// long, is disconnected.
    pub io_timeout_ms: NonZeroU32,
}

impl Default for HttpLimits {
    fn default() -> Self {
        let create_limit = |value| NonZeroU32::new(value).expect("every default is positive");
        Self {
            max_connection_count: create_limit(8192),
            max_stream_count: create_limit(256),
            max_requests_per_s: create_limit(10_000_000),
            max_buffered_bytes: create_limit(32 << 20),
            io_timeout_ms: create_limit(30_000),
        }
    }
}

impl HttpLimits {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub(super) fn get_io_timeout(&self) -> Duration {
        Duration::from_millis(self.io_timeout_ms.get().into())
    }
}

/// A limited resource whose users are refused, not queued, when it is exhausted.
pub(super) struct Quota {
    parameter: &'static str,
    capacity: u32,
    semaphore: Arc<Semaphore>,
}

impl Quota {
    pub fn new(parameter: &'static str, capacity: NonZeroU32) -> Self {
        let capacity = capacity.get();
        Self {
            parameter,
            capacity,
            semaphore: Arc::new(Semaphore::new(capacity as usize)),
        }
    }

    /// An `amount` above the capacity reserves all of it.
    pub fn reserve_amount(&self, amount: usize) -> ApiResult<OwnedSemaphorePermit> {
        let amount = amount.min(self.capacity as usize) as u32;
        self.semaphore
            .clone()
            .try_acquire_many_owned(amount)
            .map_err(|_| {
                let detail = format!(
                    "the node is at {} {}; retry later",
                    self.parameter, self.capacity
                );
                ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "overloaded", detail)
            })
    }
}

/// The generic cell rate algorithm, with one state per token.
pub(super) struct RateLimiter {
    max_requests_per_s: NonZeroU32,
    /// When each token's admitted requests would have ended at exactly the permitted rate.
    arrival_times: Mutex<HashMap<[u8; 32], Instant>>,
}

impl RateLimiter {
    pub fn new(max_requests_per_s: NonZeroU32) -> Self {
        Self {
            max_requests_per_s,
            arrival_times: Mutex::default(),
        }
    }

    pub fn check_rate(&self, now: Instant, token_hash: [u8; 32]) -> ApiResult<()> {
        let arrival_times = self
            .arrival_times
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        if arrival_times
            .get(&token_hash)
            .is_some_and(|&time| time > now + BURST_DURATION)
        {
            let detail = format!(
                "the token exceeds max_requests_per_s {}",
                self.max_requests_per_s
            );
            return Err(ApiError::new(
                StatusCode::TOO_MANY_REQUESTS,
                "rate_limited",
                detail,
            ));
        }
        Ok(())
    }

    pub fn charge_requests(&self, now: Instant, token_hash: [u8; 32], request_count: u32) {
        let mut arrival_times = self
            .arrival_times
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let arrival_time = arrival_times.entry(token_hash).or_insert(now);
        let cost = Duration::from_secs(request_count.into()) / self.max_requests_per_s.get();
        *arrival_time = now.max(*arrival_time) + cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEN: NonZeroU32 = NonZeroU32::new(10).unwrap();

    #[test]
    fn limits_each_token_separately() {
        let (limiter, start_time) = (RateLimiter::new(TEN), Instant::now());
        let is_admitted = |token, elapsed_ms, request_count| {
            let now = start_time + Duration::from_millis(elapsed_ms);
            limiter
                .check_rate(now, [token; 32])
                .map(|()| limiter.charge_requests(now, [token; 32], request_count))
                .is_ok()
        };
        assert!(is_admitted(1, 0, 30));
        assert!(!is_admitted(1, 1999, 1));
        assert!(is_admitted(2, 1999, 1));
        assert!(is_admitted(1, 2000, 1));
    }
}
