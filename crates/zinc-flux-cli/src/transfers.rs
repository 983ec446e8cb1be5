//! Shares the operator's connection among the uploads or downloads of regions.
//!
//! Invariant: a transfer fails only after it has failed alone. Beside others, it can exhaust its
//! retries while they progress, because they fill the connection or the node's buffers.

use tokio::sync::Semaphore;
use zinc_flux_client::ClientError;

use crate::failure::is_transient;

/// What a node with the default `max_buffered_bytes` accepts in incomplete bodies.
const MAX_UPLOAD_BYTES: usize = 24 << 20;

pub struct TransferGroup(Semaphore);

impl TransferGroup {
    pub fn new() -> Self {
        Self(Semaphore::new(MAX_UPLOAD_BYTES))
    }

    /// Calls `transfer`, which sends `upload_bytes`, and once more alone if it may still succeed.
    pub async fn run_transfer<T>(
        &self,
        upload_bytes: usize,
        transfer: impl AsyncFn() -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let run_attempt = async |byte_count: usize| {
            let permit_count = byte_count.clamp(1, MAX_UPLOAD_BYTES) as u32;
            let _permit = self.0.acquire_many(permit_count).await;
            transfer().await
        };
        match run_attempt(upload_bytes).await {
            Err(error) if is_transient(&error) => run_attempt(MAX_UPLOAD_BYTES).await,
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    /// Runs four transfers, of which at most `capacity` succeed at once. Returns the numbers of
    /// successes and of attempts.
    async fn run_transfers(upload_bytes: usize, capacity: usize) -> (usize, usize) {
        let (group, active_count, attempt_count) =
            (TransferGroup::new(), Cell::new(0), Cell::new(0));
        let transfer = async || {
            attempt_count.update(|count| count + 1);
            if active_count.get() == capacity {
                let (url, cause) = Default::default();
                return Err(ClientError::Transport { url, cause });
            }
            active_count.update(|count| count + 1);
            tokio::task::yield_now().await;
            active_count.update(|count| count - 1);
            Ok(())
        };
        let results = join_all((0..4).map(|_| group.run_transfer(upload_bytes, &transfer))).await;
        (results.into_iter().flatten().count(), attempt_count.get())
    }

    #[tokio::test]
    async fn transfer_that_fails_beside_others_is_repeated_alone() {
        assert_eq!(run_transfers(0, 1).await.0, 4);
        assert_eq!(run_transfers(0, 0).await, (0, 8));
    }

    #[tokio::test]
    async fn concurrent_uploads_fit_in_the_buffers_of_a_node() {
        assert_eq!(run_transfers(MAX_UPLOAD_BYTES / 2, 2).await, (4, 4));
        assert_eq!(run_transfers(MAX_UPLOAD_BYTES * 2, 1).await, (4, 4));
    }
}
