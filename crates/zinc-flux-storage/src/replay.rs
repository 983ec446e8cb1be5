//! Rebuilds state from the records of consecutive batches.
//!
//! Invariant: a group is returned only if its log is complete, that is, contiguous from a snapshot
//! or from index 1. Replay starts in the middle of most groups' histories, so it tolerates entries
//! and chunks whose predecessors were recycled; a later snapshot supersedes them.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::record::Record;
use crate::wal::{GroupLog, LiveRecords, StoredValue};
use crate::{Corruption, GroupSnapshot, LogEntry, Recovered, RecoveredGroup};

struct PartialSnapshot {
    snapshot: GroupSnapshot,
    data: Vec<u8>,
    expected_bytes: u64,
    position: u64,
}

#[derive(Default)]
struct GroupReplay {
    state: RecoveredGroup,
    metadata_position: u64,
    base_position: Option<u64>,
    partial_snapshot: Option<PartialSnapshot>,
    was_cleared: bool,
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
    }

    fn append_chunk(&mut self, chunk: &[u8]) {
        let Some(mut partial) = self.partial_snapshot.take() else {
            return;
        };
        partial.data.extend_from_slice(chunk);
        if partial.data.len() as u64 != partial.expected_bytes {
            self.partial_snapshot = Some(partial);
            return;
        }
        self.state
            .entries
            .retain(|entry| entry.index > partial.snapshot.index);
        self.state.snapshot = Some(GroupSnapshot {
            data: partial.data.into(),
            ..partial.snapshot
        });
        self.base_position = Some(partial.position);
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
        let log = GroupLog {
            metadata: state.metadata.clone().map(|value| StoredValue {
                value,
                position: self.metadata_position,
            }),
            base_position: self.base_position,
            snapshot_index,
            snapshot_bytes: state
                .snapshot
                .as_ref()
                .map_or(0, |snapshot| snapshot.data.len()),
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
        while !payload.is_empty() {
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
                let entry = LogEntry {
                    term,
                    index,
                    kind,
                    data: Bytes::copy_from_slice(data),
                };
                self.get_group(key).append_entry(entry, position);
            }
            Record::CommitIndex(index) => self.get_group(key).state.commit_index = index,
            Record::Metadata(value) => {
                let group = self.get_group(key);
                group.state.metadata = Some(Bytes::copy_from_slice(value));
                group.metadata_position = position;
            }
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
                        data: Bytes::new(),
                    },
                    data: Vec::new(),
                    expected_bytes: data_bytes,
                    position,
                });
            }
            Record::SnapshotChunk(chunk) => self.get_group(key).append_chunk(chunk),
        }
    }

    /// Returns the state and the positions of its records. `corruption` is what ended the replay.
    pub fn finish(self, corruption: Option<Corruption>) -> (Recovered, LiveRecords) {
        let is_truncated = corruption.is_some();
        let node_values = self
            .node_values
            .iter()
            .map(|(&key, stored)| (key, stored.value.clone()))
            .collect();
        let mut recovered = Recovered {
            groups: BTreeMap::new(),
            node_values,
            corruption,
        };
        let mut live = LiveRecords {
            node_values: self.node_values,
            ..Default::default()
        };
        for (key, group) in self.groups {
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
    replay.finish(corruption).0
}
