//! A region's committed commands, in commit order.
//!
//! Invariant: retention is bounded in bytes. Commands that created or destroyed units move to an
//! archive with its own limit, so that frequent moves do not evict the evidence of a rare source.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_FEED_ARCHIVE_BYTES, MAX_FEED_BYTES, MAX_FEED_PAGE_BYTES};
use crate::{CommandOutcome, FeedEntry, FeedPage, Operation};

/// Part of the format, because every replica must evict the same entries.
const ENTRY_OVERHEAD_BYTES: usize = 48;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct EncodedEntry {
    sequence: u64,
    has_source_or_sink: bool,
    bytes: Bytes,
}

impl EncodedEntry {
    fn measure_bytes(&self) -> usize {
        ENTRY_OVERHEAD_BYTES + self.bytes.len()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct EntryQueue {
    entries: VecDeque<EncodedEntry>,
    #[serde(skip)]
    byte_count: usize,
}

impl EntryQueue {
    fn push(&mut self, entry: EncodedEntry) {
        self.byte_count += entry.measure_bytes();
        self.entries.push_back(entry);
    }

    fn pop_above_limit(&mut self, max_byte_count: usize) -> Option<EncodedEntry> {
        let entry = self
            .entries
            .pop_front_if(|_| self.byte_count > max_byte_count)?;
        self.byte_count -= entry.measure_bytes();
        Some(entry)
    }

    fn iterate_after(&self, sequence: u64) -> impl Iterator<Item = &EncodedEntry> {
        self.entries.range(
            self.entries
                .partition_point(|entry| entry.sequence <= sequence)..,
        )
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Feed {
    archive: EntryQueue,
    recent: EntryQueue,
}

impl Feed {
    /// Appends `entry`, whose encoding is `bytes`.
    pub fn push(&mut self, entry: &FeedEntry, bytes: &[u8]) {
        let has_source_or_sink = matches!(entry.outcome, CommandOutcome::Applied { .. })
            && (entry.command.operations.iter()).any(|operation| {
                matches!(operation, Operation::Source { .. } | Operation::Sink { .. })
            });
        let bytes = Bytes::copy_from_slice(bytes);
        self.recent.push(EncodedEntry {
            sequence: entry.sequence,
            has_source_or_sink,
            bytes,
        });
        while let Some(evicted) = self.recent.pop_above_limit(MAX_FEED_BYTES) {
            if evicted.has_source_or_sink {
                self.archive.push(evicted);
            }
        }
        while self
            .archive
            .pop_above_limit(MAX_FEED_ARCHIVE_BYTES)
            .is_some()
        {}
    }

    pub fn read_page(&self, after_sequence: u64, max_entry_count: usize) -> FeedPage {
        let mut byte_count = 0;
        let entries = (self.archive.iterate_after(after_sequence))
            .chain(self.recent.iterate_after(after_sequence))
            .take(max_entry_count)
            .take_while(|entry| {
                let is_below_limit = byte_count < MAX_FEED_PAGE_BYTES;
                byte_count += entry.bytes.len();
                is_below_limit
            })
            .filter_map(|entry| postcard::from_bytes(&entry.bytes).ok());
        FeedPage {
            entries: entries.collect(),
            first_retained_sequence: self
                .recent
                .entries
                .front()
                .map_or(1, |entry| entry.sequence),
            last_sequence: self.recent.entries.back().map_or(0, |entry| entry.sequence),
        }
    }

    /// Returns the size that counts against the limits, which exceeds that of the encoding.
    pub fn measure_bytes(&self) -> usize {
        self.archive.byte_count + self.recent.byte_count
    }

    /// Recomputes what a snapshot omits.
    pub fn recount_bytes(&mut self) {
        for queue in [&mut self.archive, &mut self.recent] {
            queue.byte_count = queue.entries.iter().map(EncodedEntry::measure_bytes).sum();
        }
    }
}
