//! Shares the operator's connection among the uploads or downloads of regions.
//!
//! Invariant: a transfer fails only after it has failed alone. Beside others, it can exhaust its
//! retries while they progress, because they fill the connection or the node's buffers.

use std::path::Path;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use zinc_flux_blob::{BlobError, Manifest, ManifestError, Snapshot};
use zinc_flux_client::{Client, ClientError};

use crate::blob_file::BlobFile;
use crate::failure::{Failure, is_transient};

/// What a node with the default `max_buffered_bytes` accepts in incomplete bodies.
const MAX_UPLOAD_BYTES: usize = 24 << 20;

/// The part of a snapshot with blobs that one request transfers.
const PART_BYTES: usize = 4 << 20;
const CONCURRENT_PART_COUNT: usize = 2;
const STATUS_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);
const MAX_ATTEMPT_COUNT: usize = 5;

pub struct TransferGroup(Semaphore);

/// Names the problems of `region`, because a response that fails after its first bytes has no cause.
async fn explain_incomplete_cut(client: &Client, region: u32) -> Failure {
    let status = tokio::time::timeout(STATUS_TIMEOUT, client.get_status()).await;
    let problems = (status.into_iter().flatten()).flat_map(|status| status.problems);
    let causes = problems.filter(|problem| problem.regions.contains(&region));
    let causes = String::from_iter(causes.map(|problem| format!(" ({})", problem.message)));
    Failure::Incomplete(format!("the cut is incomplete at region {region}{causes}"))
}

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

    /// Creates `region` from `snapshot`, unless it exists. Returns the size of the blobs that were uploaded.
    pub async fn upload_snapshot(
        &self,
        client: &Client,
        region: u32,
        snapshot: &Snapshot,
    ) -> Result<usize> {
        if snapshot.blobs.is_empty() {
            let upload = async || client.create_region(region, snapshot.data.clone()).await;
            self.run_transfer(snapshot.data.len(), upload).await?;
            return Ok(0);
        }
        let manifest = Bytes::from(snapshot.to_manifest().encode());
        let upload_part = async |part: Snapshot| {
            let packed = spawn_blocking(move || part.pack()).await??;
            let upload = async || client.upload_region_blobs(region, packed.clone()).await;
            anyhow::Ok(self.run_transfer(packed.len(), upload).await?)
        };
        let mut uploaded_bytes = 0;
        // A node that restarts may give up the blobs.
        for _ in 0..MAX_ATTEMPT_COUNT {
            let upload =
                async || (client.create_region_from_manifest(region, manifest.clone())).await;
            let missing_indexes = self.run_transfer(manifest.len(), upload).await?;
            if missing_indexes.is_empty() {
                return Ok(uploaded_bytes);
            }
            let (mut parts, mut part_bytes) = (Vec::<Snapshot>::new(), PART_BYTES);
            for index in missing_indexes {
                let blob = (snapshot.blobs.get(index as usize))
                    .with_context(|| format!("the node asks for the unknown blob {index}"))?;
                if part_bytes >= PART_BYTES {
                    parts.push(Snapshot::default());
                    part_bytes = 0;
                }
                part_bytes += blob.len();
                uploaded_bytes += blob.len();
                parts
                    .last_mut()
                    .expect("a part is open")
                    .blobs
                    .push(blob.clone());
            }
            (stream::iter(parts).map(Ok))
                .try_for_each_concurrent(CONCURRENT_PART_COUNT, upload_part)
                .await?;
        }
        Err(Failure::Incomplete(format!("the first node of region {region} keeps losing its blobs; run the command again to continue")).into())
    }

    /// Downloads the snapshot of `region` at `epoch`. Its blobs are in a temporary file in `directory`.
    pub async fn download_snapshot(
        &self,
        client: &Client,
        region: u32,
        epoch: u64,
        directory: &Path,
    ) -> Result<Snapshot> {
        // Replicas may lay out their blobs differently, so a change of the leader can mix two snapshots.
        for _ in 1..MAX_ATTEMPT_COUNT {
            match self.try_download(client, region, epoch, directory).await {
                Err(error) if error.is::<ManifestError>() || error.is::<BlobError>() => {}
                result => return result,
            }
        }
        self.try_download(client, region, epoch, directory).await
    }

    async fn try_download(
        &self,
        client: &Client,
        region: u32,
        epoch: u64,
        directory: &Path,
    ) -> Result<Snapshot> {
        let download_part = async |offset: usize, max_bytes: Option<usize>| {
            let download =
                async || (client.read_cut_snapshot_part(region, epoch, offset, max_bytes)).await;
            match self.run_transfer(0, download).await {
                Ok(part) => Ok(part),
                Err(error) => Err(anyhow::Error::from(error)
                    .context(explain_incomplete_cut(client, region).await)),
            }
        };
        let mut first_part = download_part(0, Some(PART_BYTES)).await?;
        if first_part.len() != PART_BYTES {
            return Ok(Snapshot::unpack(first_part)?);
        }
        // Only one response is certain to come from one replica. Hashes tie the blobs to the manifest.
        let Some(manifest_bytes) = Manifest::measure_encoding(&first_part) else {
            return Ok(Snapshot::unpack(download_part(0, None).await?)?);
        };
        if manifest_bytes > PART_BYTES as u64 {
            first_part = download_part(0, Some(manifest_bytes as usize)).await?;
            if Manifest::measure_encoding(&first_part) != Some(first_part.len() as u64) {
                return Err(ManifestError::Malformed.into());
            }
        }
        let file = BlobFile::create_temporary(directory)?;
        file.append_bytes(&first_part)?;
        let mut parts = stream::iter((first_part.len()..).step_by(PART_BYTES))
            .map(|offset| download_part(offset, Some(PART_BYTES)))
            .buffered(CONCURRENT_PART_COUNT);
        while let Some(part) = parts.try_next().await? {
            file.append_bytes(&part)?;
            if part.len() < PART_BYTES {
                break;
            }
        }
        let verify_file = move || {
            let snapshot = file.read_snapshot(0..file.get_size())?;
            (snapshot.blobs.iter()).try_for_each(|blob| blob.read().map(drop))?;
            Ok(snapshot)
        };
        spawn_blocking(verify_file).await?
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
