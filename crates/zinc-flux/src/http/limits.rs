//! Bounds on the connections, memory and request rate that clients can consume.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use bytes::Bytes;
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
    /// The bytes of unanswered request bodies, and separately of unsent responses, above which
    /// requests get status 503.
    pub max_buffered_bytes: NonZeroU32,
    /// A client that takes longer to send headers or a body, or reads nothing for this long, is
    /// disconnected.
    pub io_timeout_ms: NonZeroU32,
}

impl Default for HttpLimits {
    fn default() -> Self {
        let create_limit = |value| NonZeroU32::new(value).expect("every default is positive");
        Self {
            max_connection_count: create_limit(8192),
            max_stream_count: create_limit(256),
            max_requests_per_s: create_limit(1_000_000),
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

    /// Raises `reservation` to at least `amount`, or to the capacity.
    pub fn grow_reservation(
        &self,
        reservation: &mut OwnedSemaphorePermit,
        amount: usize,
    ) -> ApiResult<()> {
        let missing_amount = amount
            .min(self.capacity as usize)
            .saturating_sub(reservation.num_permits());
        reservation.merge(self.reserve_amount(missing_amount)?);
        Ok(())
    }

    /// Counts `bytes` against the quota until the returned buffer is dropped.
    pub fn track_buffer(&self, bytes: Bytes) -> ApiResult<Bytes> {
        let permit = self.reserve_amount(bytes.len())?;
        Ok(Bytes::from_owner(TrackedBuffer {
            bytes,
            _permit: permit,
        }))
    }
}

/// Bounds each token's incomplete bodies, so that stalled ones leave memory for other tokens.
pub(super) struct TokenQuotas {
    capacity: u32,
    semaphores: Mutex<HashMap<[u8; 32], Arc<Semaphore>>>,
}

impl TokenQuotas {
    pub fn new(max_buffered_bytes: NonZeroU32) -> Self {
        Self {
            capacity: max_buffered_bytes.get() - max_buffered_bytes.get() / 4,
            semaphores: Mutex::default(),
        }
    }

    pub fn get_quota(&self, token_hash: [u8; 32]) -> Quota {
        let mut semaphores = self
            .semaphores
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let create_semaphore = || Arc::new(Semaphore::new(self.capacity as usize));
        Quota {
            parameter: "this token's share of max_buffered_bytes,",
            capacity: self.capacity,
            semaphore: semaphores
                .entry(token_hash)
                .or_insert_with(create_semaphore)
                .clone(),
        }
    }
}

struct TrackedBuffer {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for TrackedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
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

    #[test]
    fn releases_a_buffer_when_its_last_slice_is_dropped() {
        let quota = Quota::new("max_buffered_bytes", TEN);
        let slice = quota.track_buffer(vec![0; 25].into()).unwrap().slice(20..);
        assert!(quota.reserve_amount(1).is_err());
        drop(slice);
        assert!(quota.reserve_amount(10).is_ok());
    }
}
