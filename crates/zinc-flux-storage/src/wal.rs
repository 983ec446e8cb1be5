//! The sans-IO front of the log: batch encoding and compaction policy.
//!
//! Invariant: replay from `first_live_position` reproduces every group's metadata, snapshot and
//! entries, and every node value. The position advances only past records that were superseded.
//! A snapshot keeps its blobs until the batch that supersedes it is synced.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use zinc_flux_blob::{Blob, BlobReference, Snapshot};

use crate::batch::{BatchHeader, HEADER_BYTES};
use crate::file_system::AlignedBuffer;
use crate::record::Record;
use crate::{
    BlobStore, GroupSnapshot, LogEntry, Recovered, SECTOR_BYTES, StorageConfig, WalWriter,
    WriteBatch,
};

/// A larger batch buffer is freed after use, so that one burst does not pin memory.
const MAX_RETAINED_BUFFER_BYTES: usize = 64 << 20;
/// A batch buffer up to this size is never freed.
const SMALL_BUFFER_BYTES: usize = 512 << 10;
/// Any other is freed after this many consecutive batches have used less than a quarter of it.
const MAX_SMALL_BATCH_COUNT: u32 = 4096;
/// Number of compaction scans while the log grows by its size limit.
const COMPACTION_SCANS_PER_CYCLE: u64 = 16;
/// The most that the blobs which checkpoints write add to the size limit. It bounds a restart's replay.
const MAX_BLOB_ALLOWANCE_BYTES: u64 = 256 << 20;

/// Returns the bytes that every checkpoint of `snapshot` writes again.
pub(crate) fn measure_snapshot(snapshot: &Snapshot) -> usize {
    snapshot.count_data_bytes() + snapshot.blobs.len() * BlobReference::ENCODED_BYTES
}

/// A latest-wins value and the position of the batch that holds it.
pub(crate) struct StoredValue {
    pub value: Bytes,
    pub position: u64,
}

#[derive(Default)]
pub(crate) struct GroupLog {
    pub metadata: Option<StoredValue>,
    /// Position of the start of the latest complete snapshot, or of entry 1 without one.
    pub base_position: Option<u64>,
    /// Index of the latest snapshot, complete or not.
    pub snapshot_index: u64,
    pub snapshot_bytes: usize,
    /// The blobs of the latest complete snapshot.
    pub blobs: Vec<Blob>,
    /// The size of the blobs that the latest checkpoint added to the store, besides its data.
    pub new_blob_bytes: u64,
    pub last_index: u64,
    pub commit_index: u64,
    pub is_commit_index_dirty: bool,
    /// Whether an entry of the group in `Wal::checkpoint_requests` is still valid.
    pub needs_checkpoint: bool,
}

impl GroupLog {
    fn estimate_checkpoint_bytes(&self) -> usize {
        self.snapshot_bytes + SECTOR_BYTES
    }
}

/// Where the records that recovery needs are.
#[derive(Default)]
pub(crate) struct LiveRecords {
    pub groups: FxHashMap<u32, GroupLog>,
    pub node_values: BTreeMap<u32, StoredValue>,
}

struct PendingCheckpoint {
    group: u32,
    start_position: u64,
    remaining_data: Bytes,
    blobs: Vec<Blob>,
}

/// Counters since the log was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WalStatistics {
    /// Synced batches.
    pub sync_count: u64,
    /// Bytes of synced batches, padding included.
    pub written_bytes: u64,
    /// Bytes written to zero-fill new segments.
    pub preallocated_bytes: u64,
    /// Completed checkpoints.
    pub checkpoint_count: u64,
    /// Bytes that recovery would replay now.
    pub live_bytes: u64,
}

/// Collects writes into batches. Calls take effect in order, and each batch is atomic.
pub struct Wal {
    config: StorageConfig,
    format_version: u8,
    durable_format_version: u8,
    sector_bytes: usize,
    live: LiveRecords,
    buffer: AlignedBuffer,
    /// `None` while a batch is in flight.
    spare_buffer: Option<AlignedBuffer>,
    /// The consecutive batches that used less than a quarter of the larger buffer.
    small_batch_count: u32,
    open_batch_number: u64,
    open_position: u64,
    first_live_position: u64,
    next_scan_position: u64,
    /// The size limit at the latest compaction scan.
    size_limit: u64,
    peak_live_bytes: u64,
    dirty_commit_groups: Vec<u32>,
    checkpoint_requests: VecDeque<u32>,
    /// Estimated size of the checkpoints requested since the last batch.
    requested_checkpoint_bytes: usize,
    pending_checkpoints: VecDeque<PendingCheckpoint>,
    statistics: WalStatistics,
    blob_store: BlobStore,
    /// The blobs of the snapshots that the open batch supersedes.
    superseded_blobs: Vec<Vec<Blob>>,
    /// The same for the batch in flight.
    in_flight_superseded_blobs: Vec<Vec<Blob>>,
}

impl Wal {
    pub(crate) fn new(
        config: StorageConfig,
        live: LiveRecords,
        writer: &WalWriter,
        blob_store: BlobStore,
    ) -> Self {
        Self {
            config,
            format_version: writer.format_version,
            durable_format_version: writer.format_version,
            sector_bytes: writer.get_sector_bytes(),
            live,
            buffer: reset_buffer(AlignedBuffer::default()),
            spare_buffer: Some(AlignedBuffer::default()),
            small_batch_count: 0,
            open_batch_number: 1,
            open_position: writer.get_end_position(),
            // The first batch runs a compaction scan, which sets these four.
            first_live_position: 0,
            next_scan_position: 0,
            size_limit: 0,
            peak_live_bytes: 0,
            dirty_commit_groups: Vec::new(),
            checkpoint_requests: VecDeque::new(),
            requested_checkpoint_bytes: 0,
            pending_checkpoints: VecDeque::new(),
            statistics: WalStatistics::default(),
            blob_store,
            superseded_blobs: Vec::new(),
            in_flight_superseded_blobs: Vec::new(),
        }
    }

    /// Returns the format of the open batch.
    pub fn get_format_version(&self) -> u8 {
        self.format_version
    }

    /// Returns the format that the data directory states. Releases without it refuse the directory.
    pub fn get_durable_format_version(&self) -> u8 {
        self.durable_format_version
    }

    /// Returns the latest format that the node supports.
    pub fn get_max_format_version(&self) -> u8 {
        self.config.max_format_version
    }

    /// Makes the data directory state at least `version` before the open batch is written.
    ///
    /// # Panics
    /// If `version` exceeds [`get_max_format_version`](Self::get_max_format_version).
    pub fn raise_format_version(&mut self, version: u8) {
        let max_version = self.config.max_format_version;
        assert!(
            version <= max_version,
            "version {version} exceeds {max_version}"
        );
        self.format_version = self.format_version.max(version);
    }

    /// Appends an entry, discarding the group's entries at `index` and above.
    ///
    /// # Panics
    /// If `index` leaves a gap or is covered by the snapshot.
    pub fn append_entry(&mut self, group: u32, term: u64, index: u64, kind: u8, data: &[u8]) {
        let log = self.live.groups.entry(group).or_default();
        let valid_indexes = log.snapshot_index + 1..=log.last_index + 1;
        assert!(
            valid_indexes.contains(&index),
            "group {group}: index {index} is outside {valid_indexes:?}"
        );
        log.last_index = index;
        log.base_position.get_or_insert(self.open_position);
        Record::Entry {
            term,
            index,
            kind,
            data,
        }
        .encode(group, self.buffer.get_appender());
    }

    /// Records a commit index hint. It is written with the next batch and never causes one.
    pub fn set_commit_index(&mut self, group: u32, index: u64) {
        let log = self.live.groups.entry(group).or_default();
        // A hint above the last index would later apply to entries that it does not refer to.
        log.commit_index = index.min(log.last_index);
        if !std::mem::replace(&mut log.is_commit_index_dirty, true) {
            self.dirty_commit_groups.push(group);
        }
    }

    /// Replaces the group's metadata, which must not be empty.
    pub fn set_metadata(&mut self, group: u32, metadata: Bytes) {
        Record::Metadata(&metadata).encode(group, self.buffer.get_appender());
        let stored = StoredValue {
            value: metadata,
            position: self.open_position,
        };
        self.live.groups.entry(group).or_default().metadata = Some(stored);
    }

    /// Replaces a node-wide value. An empty `value` removes it.
    pub fn set_node_value(&mut self, key: u32, value: Bytes) {
        Record::NodeValue(&value).encode(key, self.buffer.get_appender());
        if value.is_empty() {
            self.live.node_values.remove(&key);
            return;
        }
        self.live.node_values.insert(
            key,
            StoredValue {
                value,
                position: self.open_position,
            },
        );
    }

    /// Replaces the group's snapshot and discards all its entries, within the open batch.
    pub fn install_snapshot(&mut self, group: u32, snapshot: GroupSnapshot) {
        self.clear_log(group);
        let position = self.open_position;
        let log = self.start_snapshot(group, &snapshot);
        log.base_position = Some(position);
        log.last_index = snapshot.index;
        log.blobs = snapshot.state.blobs;
        Record::SnapshotChunk(&snapshot.state.data).encode(group, self.buffer.get_appender());
    }

    /// Compacts the group's log. `tail`, all entries after the snapshot, is rewritten in the open
    /// batch; the snapshot follows in paced chunks. The previous snapshot stays valid until the
    /// last chunk is durable. A snapshot older than the group's latest is ignored.
    ///
    /// # Panics
    /// If the snapshot and `tail` do not end at the group's last index.
    pub fn begin_checkpoint(&mut self, group: u32, snapshot: GroupSnapshot, tail: &[LogEntry]) {
        let log = self.live.groups.entry(group).or_default();
        if snapshot.index < log.snapshot_index {
            return;
        }
        let (end_index, last_index) = (snapshot.index + tail.len() as u64, log.last_index);
        assert!(
            end_index == last_index,
            "group {group}: tail ends at index {end_index}, but last_index is {last_index}"
        );
        log.base_position.get_or_insert(self.open_position);
        let commit_index = log.commit_index;
        self.cancel_checkpoint(group);
        self.start_snapshot(group, &snapshot);
        self.append_entries(group, tail);
        self.set_commit_index(group, commit_index);
        self.pending_checkpoints.push_back(PendingCheckpoint {
            group,
            start_position: self.open_position,
            remaining_data: snapshot.state.data,
            blobs: snapshot.state.blobs,
        });
    }

    /// Records the size of the blobs that a checkpoint of `group` wrote. The log may grow with it.
    pub fn set_new_blob_bytes(&mut self, group: u32, size_bytes: u64) {
        if let Some(log) = self.live.groups.get_mut(&group) {
            log.new_blob_bytes = size_bytes;
        }
    }

    /// Returns the store for the blobs of this log's snapshots.
    pub fn get_blob_store(&self) -> &BlobStore {
        &self.blob_store
    }

    /// Returns the groups whose logged snapshot has a damaged blob, in ascending order.
    pub fn list_damaged_groups(&self) -> Vec<u32> {
        let groups = (self.live.groups.iter()).filter(|(_, log)| {
            log.blobs
                .iter()
                .any(|blob| self.blob_store.is_damaged(blob))
        });
        let mut groups = Vec::from_iter(groups.map(|(&group, _)| group));
        groups.sort_unstable();
        groups
    }

    /// Discards the group's snapshot and entries, and keeps its metadata.
    pub fn clear_log(&mut self, group: u32) {
        self.cancel_checkpoint(group);
        let log = self.live.groups.entry(group).or_default();
        self.superseded_blobs.push(std::mem::take(&mut log.blobs));
        *log = GroupLog {
            metadata: log.metadata.take(),
            ..GroupLog::default()
        };
        Record::ClearLog.encode(group, self.buffer.get_appender());
    }

    /// Discards the group's snapshot, entries and metadata.
    pub fn remove_group(&mut self, group: u32) {
        self.clear_log(group);
        Record::Metadata(&[]).encode(group, self.buffer.get_appender());
        self.live.groups.remove(&group);
        self.dirty_commit_groups.retain(|&other| other != group);
    }

    /// Returns a group that keeps the log above its size limit and should call
    /// [`begin_checkpoint`](Self::begin_checkpoint). Requests are paced by snapshot size, and an
    /// ignored request is repeated as the log grows.
    pub fn poll_checkpoint_request(&mut self) -> Option<u32> {
        let pending_bytes = self
            .pending_checkpoints
            .iter()
            .map(|pending| pending.remaining_data.len())
            .sum();
        if self.requested_checkpoint_bytes.max(pending_bytes) >= self.get_chunk_budget() {
            return None;
        }
        let is_valid =
            |group: &u32| (self.live.groups.get(group)).is_some_and(|log| log.needs_checkpoint);
        let group = std::iter::from_fn(|| self.checkpoint_requests.pop_front()).find(is_valid)?;
        self.requested_checkpoint_bytes += self.live.groups[&group].estimate_checkpoint_bytes();
        Some(group)
    }

    /// Returns whether the log exceeds its size limit by a quarter, so that checkpoints must not be postponed.
    pub fn is_compaction_overdue(&self) -> bool {
        self.open_position - self.first_live_position > self.size_limit + self.size_limit / 4
    }

    /// Returns the number of the batch that the next write joins, from 1.
    pub fn get_open_batch_number(&self) -> u64 {
        self.open_batch_number
    }

    /// Returns the size of the records in the open batch.
    pub fn get_open_batch_bytes(&self) -> usize {
        self.buffer.as_slice().len() - HEADER_BYTES
    }

    /// Returns whether there is anything to write, checkpoint chunks included.
    pub fn has_pending_writes(&self) -> bool {
        self.get_open_batch_bytes() > 0 || !self.pending_checkpoints.is_empty()
    }

    /// Returns the counters.
    pub fn get_statistics(&self) -> WalStatistics {
        self.statistics
    }

    /// Closes the open batch. Returns `None` if it is empty or another batch is in flight.
    pub fn take_batch(&mut self) -> Option<WriteBatch> {
        if !self.has_pending_writes() {
            return None;
        }
        let next_buffer = reset_buffer(self.spare_buffer.take()?);
        self.write_checkpoint_chunks();
        if self.open_position >= self.next_scan_position {
            self.scan_for_compaction();
        }
        for group in self.dirty_commit_groups.drain(..) {
            let log = self.live.groups.entry(group).or_default();
            if std::mem::take(&mut log.is_commit_index_dirty) {
                Record::CommitIndex(log.commit_index).encode(group, self.buffer.get_appender());
            }
        }
        // Positions count in units of `SECTOR_BYTES`. Further padding must be part of the payload
        // for the size limit to bound the files.
        if self.sector_bytes > SECTOR_BYTES {
            self.buffer.pad_to_sectors(self.sector_bytes);
        }
        let header = BatchHeader {
            checksum: 0,
            previous_checksum: 0,
            position: self.open_position,
            first_live_position: self.first_live_position,
            payload_bytes: self.get_open_batch_bytes(),
        };
        let number = self.open_batch_number;
        self.open_batch_number += 1;
        self.open_position = header.get_end().position;
        self.requested_checkpoint_bytes = 0;
        self.in_flight_superseded_blobs = std::mem::take(&mut self.superseded_blobs);
        let buffer = std::mem::replace(&mut self.buffer, next_buffer);
        Some(WriteBatch {
            number,
            format_version: self.format_version,
            header,
            buffer,
            peak_live_bytes: self.peak_live_bytes,
            is_durable: false,
            preallocated_bytes: 0,
        })
    }

    /// Completes the batch in flight and reuses its buffer.
    ///
    /// # Panics
    /// If [`WalWriter::write_batch`] did not succeed for it.
    pub fn handle_batch_synced(&mut self, batch: WriteBatch) {
        assert!(batch.is_durable, "batch {} was not written", batch.number);
        self.durable_format_version = batch.format_version;
        self.in_flight_superseded_blobs.clear();
        self.statistics.sync_count += 1;
        self.statistics.written_bytes += batch.get_byte_count() as u64;
        self.statistics.preallocated_bytes += batch.preallocated_bytes;
        self.statistics.live_bytes = self.open_position - self.first_live_position;
        let capacity = batch.buffer.capacity();
        let is_small = batch.get_byte_count() < capacity.max(self.buffer.capacity()) / 4;
        self.small_batch_count = if is_small {
            self.small_batch_count.saturating_add(1)
        } else {
            0
        };
        let is_retained = capacity <= SMALL_BUFFER_BYTES
            || (capacity <= MAX_RETAINED_BUFFER_BYTES
                && self.small_batch_count < MAX_SMALL_BATCH_COUNT);
        self.spare_buffer = Some(if is_retained {
            batch.buffer
        } else {
            AlignedBuffer::default()
        });
    }

    /// Encodes all of `recovered` as the first batch of an empty log. It consumes no batch number.
    pub(crate) fn encode_initial_batch(&mut self, recovered: &Recovered) -> Option<WriteBatch> {
        for (&key, value) in &recovered.node_values {
            self.set_node_value(key, value.clone());
        }
        for (&group, state) in &recovered.groups {
            if let Some(metadata) = &state.metadata {
                self.set_metadata(group, metadata.clone());
            }
            if let Some(snapshot) = &state.snapshot {
                self.install_snapshot(group, snapshot.clone());
            }
            self.append_entries(group, &state.entries);
            self.set_commit_index(group, state.commit_index);
        }
        let batch = self.take_batch();
        self.open_batch_number = 1;
        batch
    }

    fn append_entries(&mut self, group: u32, entries: &[LogEntry]) {
        for entry in entries {
            self.append_entry(group, entry.term, entry.index, entry.kind, &entry.data);
        }
    }

    fn start_snapshot(&mut self, group: u32, snapshot: &GroupSnapshot) -> &mut GroupLog {
        let GroupSnapshot {
            term,
            index,
            ref header,
            ref state,
        } = *snapshot;
        Record::SnapshotStart {
            term,
            index,
            data_bytes: state.data.len() as u64,
            header,
        }
        .encode(group, self.buffer.get_appender());
        if !state.blobs.is_empty() {
            let mut table = Vec::new();
            (state.blobs.iter()).for_each(|blob| blob.get_reference().encode(&mut table));
            Record::SnapshotBlobs(&table).encode(group, self.buffer.get_appender());
        }
        let log = self.live.groups.entry(group).or_default();
        (log.snapshot_index, log.snapshot_bytes) = (index, measure_snapshot(state));
        log
    }

    fn cancel_checkpoint(&mut self, group: u32) {
        self.pending_checkpoints
            .retain(|checkpoint| checkpoint.group != group);
        if let Some(log) = self.live.groups.get_mut(&group) {
            log.needs_checkpoint = false;
        }
    }

    /// Checkpoints get at least half of each batch, so that compaction outpaces log growth.
    fn get_chunk_budget(&self) -> usize {
        self.config
            .checkpoint_chunk_bytes
            .max(self.get_open_batch_bytes())
            .max(1)
    }

    fn write_checkpoint_chunks(&mut self) {
        let mut budget = self.get_chunk_budget();
        while budget > 0
            && let Some(checkpoint) = self.pending_checkpoints.front_mut()
        {
            let chunk = checkpoint
                .remaining_data
                .split_to(budget.min(checkpoint.remaining_data.len()));
            budget -= chunk.len();
            Record::SnapshotChunk(&chunk).encode(checkpoint.group, self.buffer.get_appender());
            if checkpoint.remaining_data.is_empty() {
                let log = self.live.groups.entry(checkpoint.group).or_default();
                log.base_position = Some(checkpoint.start_position);
                let blobs = std::mem::take(&mut checkpoint.blobs);
                (self.superseded_blobs).push(std::mem::replace(&mut log.blobs, blobs));
                self.statistics.checkpoint_count += 1;
                self.pending_checkpoints.pop_front();
            }
        }
    }

    fn compute_size_limit(&self) -> u64 {
        let group_bytes = self
            .live
            .groups
            .values()
            .map(GroupLog::estimate_checkpoint_bytes);
        let value_bytes = self
            .live
            .node_values
            .values()
            .map(|stored| stored.value.len());
        let state_bytes = group_bytes.chain(value_bytes).sum::<usize>() as u64;
        let new_blob_bytes: u64 = (self.live.groups.values())
            .map(|log| log.new_blob_bytes)
            .sum();
        let multiple = self.config.snapshot_size_multiple.max(2);
        let blob_allowance =
            (new_blob_bytes.saturating_mul(multiple)).min(MAX_BLOB_ALLOWANCE_BYTES);
        (state_bytes
            .saturating_mul(multiple)
            .saturating_add(blob_allowance))
        .max(self.config.wal_max_bytes)
    }

    /// Rewrites the values and requests the checkpoints that are older than the size limit, and
    /// advances `first_live_position`.
    fn scan_for_compaction(&mut self) {
        let size_limit = self.compute_size_limit();
        let open_position = self.open_position;
        let cutoff_position = open_position.saturating_sub(size_limit);
        let mut first_live_position = open_position;
        let output = self.buffer.get_appender();
        let mut retain_value =
            |key, stored: &mut StoredValue, to_record: fn(&[u8]) -> Record<'_>| {
                if stored.position < cutoff_position {
                    to_record(&stored.value).encode(key, output);
                    stored.position = open_position;
                }
                first_live_position = first_live_position.min(stored.position);
            };
        for (&key, stored) in &mut self.live.node_values {
            retain_value(key, stored, |value| Record::NodeValue(value));
        }
        let (mut bases, mut first_base_position) = (Vec::new(), open_position);
        for (&group, log) in &mut self.live.groups {
            if let Some(stored) = &mut log.metadata {
                retain_value(group, stored, |value| Record::Metadata(value));
            }
            let position = log.base_position.unwrap_or(open_position);
            first_base_position = first_base_position.min(position);
            log.needs_checkpoint = position < cutoff_position;
            bases.extend(log.needs_checkpoint.then_some((position, group)));
        }
        bases.sort_unstable();
        self.first_live_position = first_live_position.min(first_base_position);
        self.next_scan_position = open_position + size_limit / COMPACTION_SCANS_PER_CYCLE;
        self.size_limit = size_limit;
        // One scan requests a checkpoint, its chunks fill at least half of each batch, and another
        // scan releases the older records.
        let snapshot_sizes = self.live.groups.values().map(|log| log.snapshot_bytes);
        let excess_bytes =
            size_limit / COMPACTION_SCANS_PER_CYCLE + snapshot_sizes.max().unwrap_or(0) as u64;
        self.peak_live_bytes = size_limit.saturating_add(2 * excess_bytes);
        self.checkpoint_requests = bases.into_iter().map(|(_, group)| group).collect();
        for pending in &self.pending_checkpoints {
            if let Some(log) = self.live.groups.get_mut(&pending.group) {
                log.needs_checkpoint = false;
            }
        }
    }
}

/// Empties `buffer` and reserves room for the batch header.
fn reset_buffer(mut buffer: AlignedBuffer) -> AlignedBuffer {
    buffer.clear();
    buffer.get_appender().extend_from_slice(&[0; HEADER_BYTES]);
    buffer
}
