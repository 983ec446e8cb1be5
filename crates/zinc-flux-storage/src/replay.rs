//! Rebuilds state from the records of consecutive batches.
//!
//! Invariant: a group is returned only if its log is complete, that is, contiguous from a snapshot
//! or from index 1. Replay starts in the middle of most groups' histories, so it tolerates entries
//! and chunks whose predecessors were recycled; a later snapshot supersedes them.

use std::collections::BTreeMap;

use bytes::Bytes;
use zinc_flux_blob::{Blob, BlobReference};
use zinc_flux_prefetch::RecordArena;

use crate::record::Record;
use crate::wal::{GroupLog, LiveRecords, StoredValue, measure_snapshot};
use crate::{Corruption, GroupSnapshot, LogEntry, Recovered, RecoveredGroup};

/// The sizes of the buffers that hold a group's entries, before and after it has filled a large one.
const SMALL_BUFFER_BYTES: usize = 8 << 10;
const LARGE_BUFFER_BYTES: usize = 128 << 10;
/// Bounds the memory that a snapshot's declared size reserves to this multiple of its first chunk.
const MAX_RESERVED_CHUNK_COUNT: usize = 64;

/// Copies one group's entries into shared buffers. An allocation for each would leave the heap
/// fragmented after the replay (journal/long-runs.md).
#[derive(Default)]
struct EntryArena {
    arena: RecordArena,
    copied_bytes: usize,
}

impl EntryArena {
    fn copy_entry(&mut self, data: &[u8]) -> Bytes {
        let buffer_bytes = if self.copied_bytes < LARGE_BUFFER_BYTES {
            SMALL_BUFFER_BYTES
        } else {
            LARGE_BUFFER_BYTES
        };
        self.copied_bytes += data.len();
        self.arena.copy_with_chunk_size(data, buffer_bytes)
    }
}

struct PartialSnapshot {
    snapshot: GroupSnapshot,
    data: Vec<u8>,
    references: Vec<BlobReference>,
    expected_bytes: u64,
    position: u64,
}

#[derive(Default)]
struct GroupReplay {
    state: RecoveredGroup,
    /// The blobs of the snapshot in `state`.
    references: Vec<BlobReference>,
    metadata_position: u64,
    base_position: Option<u64>,
    partial_snapshot: Option<PartialSnapshot>,
    was_cleared: bool,
    entry_arena: EntryArena,
}

impl GroupReplay {
    fn append_entry(&mut self, entry: LogEntry, position: u64) {
        let entries = &mut self.state.entries;
        entries.truncate(entries.partition_point(|existing| existing.index < entry.index));
        if entries
            .last()
            .is_some_and(|last| last.index + 1 != entry.index)
        {
            entries.clear();
        }
        if entry.index == 1 {
            self.base_position.get_or_insert(position);
        }
        entries.push(entry);
    }

    fn clear_log(&mut self) {
        self.state = RecoveredGroup {
            metadata: self.state.metadata.take(),
            ..Default::default()
        };
        (self.base_position, self.partial_snapshot, self.was_cleared) = (None, None, true);
        self.references.clear();
    }

    fn append_chunk(&mut self, chunk: &[u8]) {
        let Some(mut partial) = self.partial_snapshot.take() else {
            return;
        };
        if partial.data.is_empty() {
            let max_bytes = chunk.len().saturating_mul(MAX_RESERVED_CHUNK_COUNT) as u64;
            partial
                .data
                .reserve_exact(partial.expected_bytes.min(max_bytes) as usize);
        }
        partial.data.extend_from_slice(chunk);
        if partial.data.len() as u64 != partial.expected_bytes {
            self.partial_snapshot = Some(partial);
            return;
        }
        self.state
            .entries
            .retain(|entry| entry.index > partial.snapshot.index);
        self.state.snapshot = Some(GroupSnapshot {
            state: Bytes::from(partial.data).into(),
            ..partial.snapshot
        });
        self.references = partial.references;
        self.base_position = Some(partial.position);
    }

    /// Gives the snapshot its blobs. If one is missing, it clears the log and returns false.
    fn resolve_blobs(&mut self, find_blob: impl Fn(BlobReference) -> Option<Blob>) -> bool {
        let blobs = self.references.iter().copied().map(find_blob).collect();
        match (blobs, &mut self.state.snapshot) {
            (Some(blobs), Some(snapshot)) => snapshot.state.blobs = blobs,
            (Some(_), None) => {}
            (None, _) => {
                self.clear_log();
                return false;
            }
        }
        true
    }

    /// Returns `None` if the entries do not follow the snapshot.
    fn finish(self) -> Option<(RecoveredGroup, GroupLog)> {
        let mut state = self.state;
        let snapshot_index = state.snapshot.as_ref().map_or(0, |snapshot| snapshot.index);
        if state
            .entries
            .first()
            .is_some_and(|entry| entry.index != snapshot_index + 1)
        {
            return None;
        }
        let last_index = snapshot_index + state.entries.len() as u64;
        state.commit_index = state.commit_index.clamp(snapshot_index, last_index);
        let snapshot = state.snapshot.as_ref().map(|snapshot| &snapshot.state);
        let log = GroupLog {
            needs_checkpoint: false,
            metadata: state.metadata.clone().map(|value| StoredValue {
                value,
                position: self.metadata_position,
            }),
            base_position: self.base_position,
            snapshot_index,
            snapshot_bytes: snapshot.map_or(0, measure_snapshot),
            blobs: snapshot.map_or_else(Vec::new, |snapshot| snapshot.blobs.clone()),
            new_blob_bytes: 0,
            last_index,
            commit_index: state.commit_index,
            is_commit_index_dirty: false,
        };
        Some((state, log))
    }
}

#[derive(Default)]
pub(crate) struct Replay {
    groups: BTreeMap<u32, GroupReplay>,
    node_values: BTreeMap<u32, StoredValue>,
}

impl Replay {
    /// Applies all records of the batch at `position`, or none if one is malformed.
    pub fn apply_batch(&mut self, position: u64, mut payload: &[u8]) -> Result<(), Corruption> {
        let mut records = Vec::new();
        // Zeros pad a batch to the sector size of its device.
        while payload.iter().any(|&byte| byte != 0) {
            records.push(
                Record::decode(&mut payload).ok_or(Corruption::MalformedRecord { position })?,
            );
        }
        for (key, record) in records {
            self.apply_record(position, key, record);
        }
        Ok(())
    }

    fn get_group(&mut self, key: u32) -> &mut GroupReplay {
        self.groups.entry(key).or_default()
    }

    fn apply_record(&mut self, position: u64, key: u32, record: Record<'_>) {
        match record {
            Record::Entry {
                term,
                index,
                kind,
                data,
            } => {
                let group = self.get_group(key);
                let entry = LogEntry {
                    term,
                    index,
                    kind,
                    data: group.entry_arena.copy_entry(data),
                };
                group.append_entry(entry, position);
            }
            Record::CommitIndex(index) => self.get_group(key).state.commit_index = index,
            Record::Metadata(value) => {
                let group = self.get_group(key);
                group.state.metadata = (!value.is_empty()).then(|| Bytes::copy_from_slice(value));
                group.metadata_position = position;
            }
            Record::NodeValue([]) => _ = self.node_values.remove(&key),
            Record::NodeValue(value) => {
                self.node_values.insert(
                    key,
                    StoredValue {
                        value: Bytes::copy_from_slice(value),
                        position,
                    },
                );
            }
            Record::ClearLog => self.get_group(key).clear_log(),
            Record::SnapshotStart {
                term,
                index,
                data_bytes,
                header,
            } => {
                let header = Bytes::copy_from_slice(header);
                self.get_group(key).partial_snapshot = Some(PartialSnapshot {
                    snapshot: GroupSnapshot {
                        term,
                        index,
                        header,
                        ..GroupSnapshot::default()
                    },
                    data: Vec::new(),
                    references: Vec::new(),
                    expected_bytes: data_bytes,
                    position,
                });
            }
            Record::SnapshotChunk(chunk) => self.get_group(key).append_chunk(chunk),
            Record::SnapshotBlobs(table) => {
                if let Some(partial) = &mut self.get_group(key).partial_snapshot {
                    partial.references = (BlobReference::decode_list(table))
                        .expect("`Record::decode` checks the length");
                }
            }
        }
    }

    /// Returns the state and the positions of its records. `corruption` is what ended the replay.
    pub fn finish(
        self,
        corruption: Option<Corruption>,
        find_blob: impl Fn(BlobReference) -> Option<Blob>,
    ) -> (Recovered, LiveRecords) {
        let is_truncated = corruption.is_some();
        let node_values = self
            .node_values
            .iter()
            .map(|(&key, stored)| (key, stored.value.clone()))
            .collect();
        let mut recovered = Recovered {
            node_values,
            corruption,
            ..Default::default()
        };
        let mut live = LiveRecords {
            node_values: self.node_values,
            ..Default::default()
        };
        for (key, mut group) in self.groups {
            if !group.resolve_blobs(&find_blob) {
                recovered.groups_with_missing_blobs.push(key);
            }
            let has_metadata = group.state.metadata.is_some();
            let has_log = group.base_position.is_some();
            // After truncation, a part that was not seen may have been recycled, not absent.
            if is_truncated && !(has_metadata && (has_log || group.was_cleared)) {
                continue;
            }
            match group.finish() {
                Some((state, log)) if has_metadata || has_log => {
                    recovered.groups.insert(key, state);
                    live.groups.insert(key, log);
                }
                Some(_) => {}
                None => {
                    recovered
                        .corruption
                        .get_or_insert(Corruption::IncompleteGroup { group: key });
                }
            }
        }
        (recovered, live)
    }
}

/// Replays the records of one batch without its checksum, so that fuzzers reach the record decoder.
pub fn decode_batch_payload(payload: &[u8]) -> Recovered {
    let mut replay = Replay::default();
    let corruption = replay.apply_batch(0, payload).err();
    replay.finish(corruption, |_| None).0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_share_few_buffers_and_keep_their_contents() {
        let get_length = |index: usize| {
            if index % 1000 == 999 {
                LARGE_BUFFER_BYTES
            } else {
                index % 200
            }
        };
        let entries = Vec::from_iter((0..10_000).map(|index| vec![index as u8; get_length(index)]));
        let mut arena = EntryArena::default();
        let copies = Vec::from_iter(entries.iter().map(|data| arena.copy_entry(data)));
        drop(arena);
        assert_eq!(copies, entries);
        let buffer_count = copies
            .chunk_by(|first, second| first.as_ptr_range().end == second.as_ptr())
            .count();
        assert!(buffer_count < 200, "buffer_count {buffer_count}");
    }
}
