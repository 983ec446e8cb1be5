//! Takes a cut at each interval, and downloads only the chunks that the previous one lacks.
//!
//! Invariant: a cut is committed only if it passes the verification of a backup, on exactly the bytes
//! that its chunks' hashes name.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use zinc_flux_archive::cuts::{
    Chunk, CutDescription, CutUpload, RegionIndex, Retention, delete_expired_cuts,
};
use zinc_flux_archive::format_time;
use zinc_flux_blob::{Blob, BlobId, BlobReference, BlobSource, Manifest, ManifestError, Snapshot};
use zinc_flux_client::Client;

use super::chunk_file::ChunkFile;
use super::follower::Follower;
use super::session::{Session, tolerate_failure};
use crate::arguments::ArchiveRunArguments;
use crate::backup_file::{CutVerifier, RegionSummary};
use crate::commands::audit::{build_header, require_balance};
use crate::connection::choose_transfer_count;

/// The most that one request downloads, unless a single chunk is larger.
const PART_BYTES: usize = 2 << 20;
/// Stored chunks between two missing ones are downloaded too, if that saves a request for this little.
const MAX_SKIPPED_BYTES: usize = 64 << 10;
const CONCURRENT_PART_COUNT: usize = 2;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// How long a cut waits for the history that precedes it.
const MAX_HISTORY_DELAY: Duration = Duration::from_secs(5);

pub async fn archive_cuts(
    arguments: &ArchiveRunArguments,
    session: &Session,
    follower: &Follower<'_>,
) -> Result<()> {
    let mut cache = None;
    let mut retry_delay = arguments.interval.min(MAX_RETRY_DELAY);
    loop {
        let start_time = Instant::now();
        let result = archive_cut(arguments, session, follower, &mut cache).await;
        session.check_world()?;
        let result = tolerate_failure("archive a cut", result)?;
        if result.is_none() {
            get_retention(arguments)
                .commit_expiry(&session.writer)
                .await?;
        }
        tolerate_failure(
            "report the status",
            session.report_status(arguments.interval).await,
        )?;
        tolerate_failure(
            "delete expired cuts",
            delete_expired_cuts(&session.writer).await,
        )?;
        if result.is_some() {
            retry_delay = arguments.interval.min(MAX_RETRY_DELAY);
            sleep_until(start_time + arguments.interval).await;
        } else {
            // The jitter keeps the archiver and a backup from evicting each other's cuts in turn.
            sleep(retry_delay.mul_f64(fastrand::f64())).await;
            retry_delay = arguments.interval.min(retry_delay * 2);
        }
    }
}

fn get_retention(arguments: &ArchiveRunArguments) -> Retention {
    Retention {
        max_age: arguments.retention,
        full_age: arguments.full_retention,
    }
}

/// `cache` holds the chunks that the last verification has read.
async fn archive_cut(
    arguments: &ArchiveRunArguments,
    session: &Session,
    follower: &Follower<'_>,
    cache: &mut Option<Arc<ChunkFile>>,
) -> Result<()> {
    let (client, start_time) = (&session.client, Instant::now());
    let upload = CutUpload::begin(session.writer.clone()).await?;
    let tokens = session.refresh_world().await?.tokens;
    let audit = client.run_audit(true).await?;
    require_balance(&audit)?;
    let header = build_header(client, &audit).await?;
    let download = Arc::new(CutDownload {
        client: client.clone(),
        epoch: audit.epoch,
        upload,
        previous_cache: cache.clone(),
        cache: ChunkFile::create()?.into(),
        runtime: Handle::current(),
    });
    let results = stream::iter(audit.list_regions())
        .map(|region| download.archive_region(region))
        .buffer_unordered(choose_transfer_count(&header.definition));
    let mut results: Vec<_> = results.try_collect().await?;
    results.sort_by_key(|(index, _)| index.id);
    let (mut verifier, mut regions) = (CutVerifier::default(), Vec::new());
    for (index, summary) in results {
        verifier.add_summary(summary);
        regions.push(index);
    }
    let verify_cut = move || {
        verifier.verify_for_restore(&header)?;
        anyhow::Ok((serde_json::to_vec(&header)?, header.removed_regions))
    };
    let (header, removed_regions) = spawn_blocking(verify_cut).await??;
    // A restore of the cut then finds all entries before it.
    let sequences = regions
        .iter()
        .map(|region| (region.id, region.history_sequence));
    let history_delay = arguments.interval.min(MAX_HISTORY_DELAY);
    _ = timeout(
        history_delay,
        follower.wait_for_sequences(sequences.collect()),
    )
    .await;
    _ = timeout(MAX_HISTORY_DELAY, follower.flush()).await;
    session.check_world()?;
    let description = CutDescription {
        start_unix_time_ms: audit.unix_time_ms,
        unix_time_ms: audit.unix_time_ms + audit.duration_ms + 1,
        header,
        tokens,
        regions,
        removed_regions: removed_regions.iter().map(|region| region.0).collect(),
    };
    let cut = download
        .upload
        .commit(description, get_retention(arguments))
        .await?;
    *cache = Some(download.cache.clone());
    tracing::info!(
        time = format_time(cut.unix_time_ms),
        size_bytes = cut.size_bytes,
        added_bytes = cut.added_bytes,
        duration_ms = start_time.elapsed().as_millis(),
        "archived a cut"
    );
    Ok(())
}

struct CutDownload {
    client: Client,
    epoch: u64,
    upload: CutUpload,
    previous_cache: Option<Arc<ChunkFile>>,
    cache: Arc<ChunkFile>,
    runtime: Handle,
}

impl CutDownload {
    async fn archive_region(self: &Arc<Self>, region: u32) -> Result<(RegionIndex, RegionSummary)> {
        let mut chunks = self.client.list_cut_chunks(region, self.epoch).await?;
        self.download_chunks(region, &chunks, 0, &self.cache)
            .await?;
        let (download, head_chunks) = (self.clone(), chunks.clone());
        let (manifest, head_bytes) =
            spawn_blocking(move || download.read_head(&head_chunks)).await??;
        // Verification reads few of the blobs, so the others do not enter the cache.
        let mut blob_file = self.cache.clone();
        if !manifest.references.is_empty() {
            blob_file = ChunkFile::create()?.into();
        }
        self.download_chunks(region, &manifest.references, head_bytes, &blob_file)
            .await?;
        chunks.extend(&manifest.references);
        let blobs = manifest.references.iter().map(|&chunk| {
            let (download, file) = (self.clone(), blob_file.clone());
            Blob::from_source(
                chunk,
                Arc::new(ChunkSource {
                    download,
                    file,
                    chunk,
                }),
            )
        });
        let snapshot = Snapshot {
            blobs: blobs.collect(),
            data: manifest.data,
        };
        let summary = spawn_blocking(move || RegionSummary::decode(&snapshot)).await??;
        let index = RegionIndex {
            id: region,
            history_sequence: summary.history_sequence,
            chunks,
        };
        Ok((index, summary))
    }

    /// Adds the missing ones of `chunks`, which start at `offset` of the snapshot, to the archive and to `file`.
    async fn download_chunks(
        &self,
        region: u32,
        chunks: &[BlobReference],
        offset: usize,
        file: &Arc<ChunkFile>,
    ) -> Result<()> {
        let download_part = async |part: Part| {
            let (offset, size_bytes) = (part.range.start, Some(part.range.len()));
            let bytes = (self
                .client
                .read_cut_snapshot_part(region, self.epoch, offset, size_bytes))
            .await?;
            let file = file.clone();
            let compress_chunk = move |(chunk, start): (BlobReference, usize)| {
                let contents =
                    bytes.get(start - offset..start - offset + chunk.size_bytes as usize);
                let contents = contents.unwrap_or_default();
                // Replicas may lay out their blobs differently, so a change of the leader can cause this.
                ensure!(
                    BlobId::from_contents(contents) == chunk.id,
                    ManifestError::ChecksumMismatch { id: chunk.id }
                );
                file.insert_chunk(chunk, contents)?;
                Chunk::compress(chunk, contents)
            };
            let compress_chunks = move || {
                part.chunks
                    .into_iter()
                    .map(compress_chunk)
                    .collect::<Result<_>>()
            };
            let chunks = spawn_blocking(compress_chunks).await??;
            self.upload.add_chunks(chunks).await
        };
        let parts = plan_parts(chunks, offset, |chunk| self.upload.has_chunk(chunk));
        (stream::iter(parts).map(Ok))
            .try_for_each_concurrent(CONCURRENT_PART_COUNT, download_part)
            .await
    }

    /// Returns the manifest that `chunks` form, and their size.
    fn read_head(&self, chunks: &[BlobReference]) -> Result<(Manifest, usize)> {
        let mut head =
            Vec::with_capacity(chunks.iter().map(|chunk| chunk.size_bytes as usize).sum());
        for &chunk in chunks {
            head.extend_from_slice(&self.read_chunk(chunk, None)?);
        }
        let (head_bytes, mut head) = (head.len(), Bytes::from(head));
        let manifest = match Snapshot::has_packed_blobs(&head) {
            true => Manifest::decode(&mut head)?,
            false => Snapshot::from(std::mem::take(&mut head)).to_manifest(),
        };
        ensure!(head.is_empty(), ManifestError::Malformed);
        Ok((manifest, head_bytes))
    }

    /// Returns the contents of `chunk` from the nearest copy, and caches them for the next cut. It blocks.
    fn read_chunk(&self, chunk: BlobReference, new_file: Option<&ChunkFile>) -> Result<Bytes> {
        if let Some(contents) = self.cache.read_chunk(chunk)? {
            return Ok(contents);
        }
        let mut files = new_file.into_iter().chain(self.previous_cache.as_deref());
        let contents = (files.find_map(|file| file.read_chunk(chunk).transpose()))
            .unwrap_or_else(|| self.runtime.block_on(self.upload.read_chunk(chunk)))?;
        self.cache.insert_chunk(chunk, &contents)?;
        Ok(contents)
    }
}

struct ChunkSource {
    download: Arc<CutDownload>,
    file: Arc<ChunkFile>,
    chunk: BlobReference,
}

impl BlobSource for ChunkSource {
    fn read_range(&self, range: Range<usize>) -> Result<Bytes, String> {
        let contents = self.download.read_chunk(self.chunk, Some(&self.file));
        Ok(contents.map_err(|error| format!("{error:#}"))?.slice(range))
    }
}

/// One request for a range of a snapshot.
#[derive(Debug, PartialEq)]
struct Part {
    range: Range<usize>,
    /// The missing chunks in the range, and their offsets in the snapshot.
    chunks: Vec<(BlobReference, usize)>,
}

fn plan_parts(
    chunks: &[BlobReference],
    mut offset: usize,
    is_stored: impl Fn(BlobReference) -> bool,
) -> Vec<Part> {
    let mut parts = Vec::<Part>::new();
    for &chunk in chunks {
        let range = offset..offset + chunk.size_bytes as usize;
        offset = range.end;
        match parts.last_mut() {
            _ if is_stored(chunk) => {}
            Some(part)
                if range.start - part.range.end <= MAX_SKIPPED_BYTES
                    && range.end - part.range.start <= PART_BYTES =>
            {
                part.range.end = range.end;
                part.chunks.push((chunk, range.start));
            }
            _ => parts.push(Part {
                chunks: vec![(chunk, range.start)],
                range,
            }),
        }
    }
    parts
}

#[test]
fn only_missing_chunks_and_small_distances_between_them_are_requested() {
    let sizes = [100, 10, 200, 1 << 20, 300, 3 << 20, 400, 20];
    let chunks = sizes.map(|size_bytes| BlobReference {
        id: BlobId::from_contents(&[]),
        size_bytes,
    });
    let parts = plan_parts(&chunks, 7, |chunk| {
        [10, 1 << 20, 20].contains(&chunk.size_bytes)
    });
    let shapes = parts
        .iter()
        .map(|part| (part.range.len(), part.chunks.len()));
    assert_eq!(
        Vec::from_iter(shapes),
        [(310, 2), (300, 1), (3 << 20, 1), (400, 1)]
    );
    assert_eq!(parts[0].chunks, [(chunks[0], 7), (chunks[2], 117)]);
}
