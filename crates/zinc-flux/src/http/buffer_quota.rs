//! Divides the memory for request bodies, or for unsent responses, among tokens.
//!
//! Invariant: no token can take all of it. A quarter consists of equal reserves, one per token of the
//! world. Of the shared rest, a token holds one buffer, or at most twice as much as stays free.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::http::StatusCode;
use bytes::Bytes;

use super::problem::{ApiError, ApiResult};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Usage {
    reserve_bytes: usize,
    shared_bytes: usize,
}

#[derive(Default)]
struct Usages {
    total: Usage,
    by_token: HashMap<[u8; 32], Usage>,
}

pub(super) struct BufferQuota {
    capacity: usize,
    usages: Mutex<Usages>,
}

impl BufferQuota {
    pub fn new(max_buffered_bytes: NonZeroU32) -> Arc<Self> {
        Arc::new(Self {
            capacity: max_buffered_bytes.get() as usize,
            usages: Mutex::default(),
        })
    }

    /// Returns the access of the token with `token_hash`, in a world of `token_count` tokens.
    pub fn get_share(self: &Arc<Self>, token_hash: [u8; 32], token_count: usize) -> TokenShare {
        TokenShare {
            quota: self.clone(),
            token_hash,
            token_count,
        }
    }

    fn lock_usages(&self) -> MutexGuard<'_, Usages> {
        self.usages.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One token's access to a [`BufferQuota`].
#[derive(Clone)]
pub(super) struct TokenShare {
    quota: Arc<BufferQuota>,
    token_hash: [u8; 32],
    token_count: usize,
}

impl TokenShare {
    /// Reserves `byte_count`. A buffer above half of the capacity counts as that half, so only one
    /// of those exists at a time.
    pub fn reserve_bytes(&self, byte_count: usize) -> ApiResult<BufferReservation> {
        let capacity = self.quota.capacity;
        self.reserve_within(byte_count.min(capacity / 2), capacity - capacity / 4)
    }

    /// Like [`reserve_bytes`](Self::reserve_bytes), but leaves two thirds of the shared memory free.
    pub fn reserve_spare_bytes(&self, byte_count: usize) -> ApiResult<BufferReservation> {
        let capacity = self.quota.capacity;
        self.reserve_within(byte_count.min(capacity / 4), capacity / 4)
    }

    fn reserve_within(
        &self,
        byte_count: usize,
        shared_capacity: usize,
    ) -> ApiResult<BufferReservation> {
        let (mut usages, mut usage) = (self.quota.lock_usages(), Usage::default());
        let held = (usages.by_token.get(&self.token_hash).copied()).unwrap_or_default();
        let reserve_capacity = self.quota.capacity / 4;
        if held.reserve_bytes + byte_count <= reserve_capacity / self.token_count
            && usages.total.reserve_bytes + byte_count <= reserve_capacity
        {
            usage.reserve_bytes = byte_count;
        } else if let Some(free_bytes) =
            shared_capacity.checked_sub(usages.total.shared_bytes + byte_count)
            && (held.shared_bytes == 0 || held.shared_bytes + byte_count <= 2 * free_bytes)
        {
            usage.shared_bytes = byte_count;
        } else {
            let detail = format!(
                "the token's buffers fill its share of max_buffered_bytes {}; retry later",
                self.quota.capacity
            );
            return Err(ApiError::new(
                StatusCode::SERVICE_UNAVAILABLE,
                "overloaded",
                detail,
            ));
        }
        let Usages { total, by_token } = &mut *usages;
        for sum in [total, by_token.entry(self.token_hash).or_default()] {
            sum.reserve_bytes += usage.reserve_bytes;
            sum.shared_bytes += usage.shared_bytes;
        }
        let share = self.clone();
        Ok(BufferReservation { share, usage })
    }

    /// Counts `bytes` against the quota until the returned buffer is dropped.
    pub fn track_buffer(&self, bytes: Bytes) -> ApiResult<Bytes> {
        let reservation = self.reserve_bytes(bytes.len())?;
        Ok(Bytes::from_owner(TrackedBuffer {
            bytes,
            _reservation: reservation,
        }))
    }
}

/// The memory of one buffer, until it is dropped.
pub(super) struct BufferReservation {
    share: TokenShare,
    usage: Usage,
}

impl Drop for BufferReservation {
    fn drop(&mut self) {
        let (mut usages, token_hash) = (self.share.quota.lock_usages(), self.share.token_hash);
        let Usages { total, by_token } = &mut *usages;
        let held = by_token.entry(token_hash).or_default();
        for sum in [total, &mut *held] {
            sum.reserve_bytes -= self.usage.reserve_bytes;
            sum.shared_bytes -= self.usage.shared_bytes;
        }
        if *held == Usage::default() {
            by_token.remove(&token_hash);
        }
    }
}

struct TrackedBuffer {
    bytes: Bytes,
    _reservation: BufferReservation,
}

impl AsRef<[u8]> for TrackedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_shares<const COUNT: usize>() -> [TokenShare; COUNT] {
        let quota = BufferQuota::new(NonZeroU32::new(8400).unwrap());
        std::array::from_fn(|index| quota.get_share([index as u8; 32], COUNT))
    }

    fn fill_share(share: &TokenShare, byte_count: usize) -> Vec<BufferReservation> {
        std::iter::from_fn(|| share.reserve_bytes(byte_count).ok()).collect()
    }

    #[test]
    fn stalled_bodies_of_many_tokens_stay_within_the_capacity_and_leave_memory_for_another() {
        let [other_share, shares @ ..] = create_shares::<21>();
        let reservations =
            shares.map(|share| [1000, 50, 1].map(|size| (size, fill_share(&share, size))));
        let sizes =
            (reservations.iter().flatten()).map(|(size, reservations)| size * reservations.len());
        assert_eq!(sizes.sum::<usize>(), 8300);
        assert!(other_share.reserve_bytes(101).is_err());
        assert!(other_share.reserve_bytes(100).is_ok());
    }

    #[test]
    fn one_token_leaves_a_quarter_besides_the_reserves_of_the_others() {
        let [first_share, second_share] = create_shares();
        let reservations = fill_share(&first_share, 10);
        assert_eq!(reservations.len() * 10, 1050 + 4200);
        assert!(second_share.reserve_bytes(2100).is_ok());
    }

    #[test]
    fn spare_reservations_leave_half_of_the_capacity() {
        let [first_share, second_share, third_share] = create_shares();
        let _reservation = first_share.reserve_spare_bytes(100_000).unwrap();
        assert!(second_share.reserve_spare_bytes(701).is_err());
        assert!(third_share.reserve_bytes(4200).is_ok());
    }

    #[test]
    fn releases_a_buffer_when_its_last_slice_is_dropped() {
        let [share] = create_shares();
        let slice = share
            .track_buffer(vec![0; 9000].into())
            .unwrap()
            .slice(20..);
        assert!(share.reserve_bytes(2101).is_err());
        drop(slice);
        assert!(share.reserve_bytes(9000).is_ok());
        assert!(share.quota.lock_usages().by_token.is_empty());
    }
}
