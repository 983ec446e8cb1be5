//! Shares the operator's connection among the uploads or downloads of regions.
//!
//! Invariant: a transfer fails only after it has failed alone. Beside others, it can exhaust its
//! retries while they progress, because they fill the connection or the node's buffers.

use std::path::Path;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use zinc_flux_blob::Snapshot;
use zinc_flux_client::{Client, ClientError};

use crate::blob_file::BlobFile;
use crate::failure::{Failure, is_transient};

/// What a node with the default `max_buffered_bytes` accepts in incomplete bodies.
const MAX_UPLOAD_BYTES: usize = 24 << 20;

/// The part of a snapshot with blobs that one request transfers.
pub const PART_BYTES: usize = 4 << 20;
const CONCURRENT_PART_COUNT: usize = 2;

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

    /// Downloads the snapshot of `region` at `epoch`. Its blobs are in a temporary file in `directory`.
    pub async fn download_snapshot(
        &self,
        client: &Client,
        region: u32,
        epoch: u64,
        directory: &Path,
    ) -> Result<Snapshot> {
        let download_part = async |offset: usize, max_bytes: Option<usize>| {
            let download =
                async || (client.read_cut_snapshot_part(region, epoch, offset, max_bytes)).await;
            (self.run_transfer(0, download).await).with_context(|| {
                Failure::Incomplete(format!("the cut is incomplete at region {region}"))
            })
        };
        let first_part = download_part(0, Some(PART_BYTES)).await?;
        if first_part.len() != PART_BYTES {
            return Ok(Snapshot::unpack(first_part)?);
        } else if !Snapshot::has_packed_blobs(&first_part) {
            // Only one response is certain to come from one replica, unless hashes tie the parts together.
            return Ok(Snapshot::unpack(download_part(0, None).await?)?);
        }
        let file = BlobFile::create_temporary(directory)?;
        file.append_bytes(&first_part)?;
        let mut parts = stream::iter((PART_BYTES..).step_by(PART_BYTES))
            .map(|offset| download_part(offset, Some(PART_BYTES)))
            .buffered(CONCURRENT_PART_COUNT);
        while let Some(part) = parts.try_next().await? {
            file.append_bytes(&part)?;
            if part.len() < PART_BYTES {
                break;
            }
        }
        file.read_snapshot(0..file.get_size())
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
