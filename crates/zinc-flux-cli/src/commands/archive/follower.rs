//! Reads the history from every node, and commits it in batches.
//!
//! Invariant: it acknowledges only committed entries. It holds at most two batches and one response per
//! permit, so while the store is slow it stops reading, and the regions retain their entries.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{sleep, timeout};
use zinc_flux::RegionId;
use zinc_flux_archive::history::{BatchBuilder, ChunkError, commit_batch, publish_batches};
use zinc_flux_ledger::{HistoryBatch, HistoryChunk, HistoryRequest};

use super::session::{Session, tolerate_failure};

const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RESPONSE_BYTES: u32 = 2 << 20;
const MAX_CONCURRENT_REQUEST_COUNT: usize = 48;
/// A node that has not answered for this long gives up its permit, so that silent nodes cannot stop the others.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(5);

/// A region with entries that it may still retain.
struct Cursor {
    /// The node that sent its last chunk. A new leader sends one without being told of the region.
    node: u32,
    acknowledged_sequence: u64,
}

pub struct Follower<'a> {
    session: &'a Session,
    builder: watch::Sender<BatchBuilder>,
    cursors: RefCell<BTreeMap<u32, Cursor>>,
    permits: Semaphore,
    flush_request: Notify,
    /// The numbers of batches that were taken from the builder, and that were published.
    batch_counts: watch::Sender<(u64, u64)>,
}

impl<'a> Follower<'a> {
    pub fn new(session: &'a Session) -> Self {
        Self {
            builder: watch::Sender::new(BatchBuilder::new(&session.writer.get_manifest())),
            session,
            cursors: RefCell::default(),
            permits: Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT),
            flush_request: Notify::new(),
            batch_counts: watch::Sender::default(),
        }
    }

    /// Waits until the entries up to these sequence numbers of regions have been read.
    pub async fn wait_for_sequences(&self, mut sequences: Vec<(u32, u64)>) {
        let has_all = |builder: &BatchBuilder| {
            while sequences
                .pop_if(|(region, sequence)| builder.get_sequence(*region) >= *sequence)
                .is_some()
            {}
            sequences.is_empty()
        };
        _ = self.builder.subscribe().wait_for(has_all).await;
    }

    /// Waits until the entries that have been read are committed.
    pub async fn flush(&self) {
        let (taken_count, _) = *self.batch_counts.borrow();
        self.flush_request.notify_one();
        _ = (self
            .batch_counts
            .subscribe()
            .wait_for(|counts| counts.1 > taken_count))
        .await;
    }

    /// Commits a batch when it is full or flushed, and otherwise a little after `interval`, by which
    /// time a cut has usually flushed it.
    pub async fn commit_batches(&self, interval: Duration) -> Result<()> {
        let writer = &self.session.writer;
        tolerate_failure("publish the history", publish_batches(writer).await)?;
        loop {
            _ = timeout(interval + interval / 4, self.flush_request.notified()).await;
            let mut batch = Default::default();
            self.builder
                .send_modify(|builder| batch = builder.take_batch());
            self.batch_counts.send_modify(|counts| counts.0 += 1);
            for gap in batch.iter_gaps() {
                let region_count = gap.sequences.len();
                tracing::error!(
                    region_count,
                    "regions have dropped entries that were not archived"
                );
            }
            commit_batch(writer, batch).await?;
            tolerate_failure("publish the history", publish_batches(writer).await)?;
            self.batch_counts.send_modify(|counts| counts.1 += 1);
        }
    }

    /// Follows the present and future members of the world.
    pub async fn read_nodes(&self, interval: Duration) -> Result<()> {
        let poll_interval = MAX_POLL_INTERVAL.min(interval / 4);
        let (mut readers, mut nodes) = (FuturesUnordered::new(), BTreeSet::new());
        let mut timer = tokio::time::interval(MAX_POLL_INTERVAL);
        loop {
            tokio::select! {
                Some(node) = readers.next() => {
                    nodes.remove(&node?);
                }
                _ = timer.tick() => for &node in self.session.get_world().node_urls.keys() {
                    if nodes.insert(node) {
                        readers.push(self.read_node(node, poll_interval));
                    }
                },
            }
        }
    }

    /// Returns `node` once it has been removed.
    async fn read_node(&self, node: u32, poll_interval: Duration) -> Result<u32> {
        let (mut regions, mut next_region, mut is_failing) = (BTreeSet::new(), None, false);
        loop {
            let Some(url) = self.session.get_world().node_urls.get(&node).cloned() else {
                return Ok(node);
            };
            let result = self
                .poll_node(node, &url, &mut regions, next_region.take())
                .await;
            self.session.check_world()?;
            if let Err(error) = &result
                && let Some(&error @ ChunkError::RecordingRestarted(_)) = error.downcast_ref()
            {
                return Err(error.into());
            }
            if let (Err(error), false) = (&result, is_failing) {
                tracing::warn!(node, "cannot read the history: {error:#}");
            }
            is_failing = result.is_err();
            next_region = result.unwrap_or(None);
            if next_region.is_none() {
                sleep(poll_interval.mul_f64(0.5 + fastrand::f64())).await;
            }
        }
    }

    /// Makes one request. `regions` are those for which `node` has sent chunks. Returns the region
    /// from which further entries are waiting.
    async fn poll_node(
        &self,
        node: u32,
        url: &str,
        regions: &mut BTreeSet<u32>,
        start_region: Option<RegionId>,
    ) -> Result<Option<RegionId>> {
        let mut permit = self.permits.acquire().await?;
        let request = self.build_request(node, regions, start_region.unwrap_or_default());
        let mut response = std::pin::pin!(self.session.client.read_history(url, &request));
        let batch = match timeout(PERMIT_TIMEOUT, &mut response).await {
            Ok(batch) => batch?,
            Err(_) => {
                drop(permit);
                let batch = response.await?;
                permit = self.permits.acquire().await?;
                batch
            }
        };
        self.session.check_world()?;
        let next_region = batch.next_region;
        self.add_response(node, regions, batch).await?;
        drop(permit);
        Ok(next_region)
    }

    fn build_request(
        &self,
        node: u32,
        regions: &mut BTreeSet<u32>,
        start_region: RegionId,
    ) -> HistoryRequest {
        let (builder, cursors) = (self.builder.borrow(), self.cursors.borrow());
        let manifest = self.session.writer.get_manifest();
        let committed_sequences = &manifest.worlds[manifest.get_current_world()].sequences;
        let mut request = HistoryRequest {
            start_region,
            max_bytes: MAX_RESPONSE_BYTES,
            ..HistoryRequest::default()
        };
        regions.retain(|&region| {
            let (cursor, sequence) = (&cursors[&region], builder.get_sequence(region));
            if cursor.node != node || cursor.acknowledged_sequence >= sequence {
                return false;
            }
            request.cursors.push((RegionId(region), sequence));
            let committed_sequence = committed_sequences.get(&region).copied().unwrap_or(0);
            if committed_sequence > cursor.acknowledged_sequence {
                request
                    .acknowledgements
                    .push((RegionId(region), committed_sequence));
            }
            true
        });
        request
    }

    async fn add_response(
        &self,
        node: u32,
        regions: &mut BTreeSet<u32>,
        batch: HistoryBatch,
    ) -> Result<()> {
        for (region, sequence) in batch.acknowledged {
            if let Some(cursor) = self.cursors.borrow_mut().get_mut(&region.0) {
                cursor.acknowledged_sequence = cursor.acknowledged_sequence.max(sequence);
            }
        }
        for chunk in &batch.chunks {
            _ = self
                .builder
                .subscribe()
                .wait_for(|builder| !builder.is_full())
                .await;
            match self.add_chunk(chunk) {
                Err(error)
                    if matches!(error.downcast_ref(), Some(ChunkError::UnknownQuantity(_))) =>
                {
                    self.session.refresh_world().await?;
                    self.add_chunk(chunk)
                }
                result => result,
            }?;
            // An heir may hold entries that their region had already dropped.
            let retained_after = chunk.first_sequence.saturating_sub(1);
            let mut cursors = self.cursors.borrow_mut();
            let acknowledged_sequence = (cursors.get(&chunk.region.0))
                .map_or(0, |cursor| cursor.acknowledged_sequence.min(retained_after));
            cursors.insert(
                chunk.region.0,
                Cursor {
                    node,
                    acknowledged_sequence,
                },
            );
            regions.insert(chunk.region.0);
        }
        Ok(())
    }

    fn add_chunk(&self, chunk: &HistoryChunk) -> Result<()> {
        let (mut entries, mut result) = (Vec::new(), Ok(()));
        chunk.visit_entries(|entry| entries.push(*entry))?;
        self.builder.send_modify(|builder| {
            let (was_full, world) = (builder.is_full(), self.session.get_world());
            result = builder.add_entries(
                (chunk.region.0, chunk.start_sequence),
                &entries,
                &world.quantities,
            );
            if builder.is_full() && !was_full {
                self.flush_request.notify_one();
            }
        });
        Ok(result?)
    }
}
