//! The commands that have left a feed's memory, which a region retains on disk while the feed has readers.
//!
//! Invariant: they are consecutive and end where the feed's recent commands begin. Records begin and end
//! the retention, so a new leader has the same commands.

use serde::{Deserialize, Serialize};
use zinc_flux_blob::{Blob, BlobError};

use super::RegionState;
use super::feed_queue::EncodedEntry;
use super::segment_log::{BlockSelection, RetentionLimits, SegmentLog, StoredLog};
use crate::FeedPage;
use crate::block::{Block, BlockHeader, BlockReader};
use crate::codec::{DecodeError, Reader};
use crate::limits::{FEED_READER_RETENTION_MS, MAX_FEED_OVERFLOW_BYTES, MAX_FEED_PAGE_BYTES};

const LIMITS: RetentionLimits = RetentionLimits {
    max_bytes: MAX_FEED_OVERFLOW_BYTES as u64,
    max_age_ms: FEED_READER_RETENTION_MS,
    min_bytes: 0,
    segment_bytes: 128 << 10,
};
/// A record's entries fill several blocks of this size, because a read decodes whole ones.
const BLOCK_BYTES: usize = 32 << 10;
/// A pause of the region's commands counts as at most this long, so that a reader who has polled
/// meanwhile needs no renewal.
const MAX_INTERVAL_MS: u64 = 2000;

/// The clock of the retention, which runs only while the region executes commands.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct RetentionClock {
    elapsed_ms: u64,
    renewal_time_ms: u64,
}

impl RetentionClock {
    fn get_age_ms(self) -> u64 {
        self.elapsed_ms.saturating_sub(self.renewal_time_ms)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct FeedOverflow {
    log: SegmentLog,
    clock: RetentionClock,
    /// These three are empty between records.
    open_block: Vec<u8>,
    open_header: BlockHeader,
    new_segments: Vec<Blob>,
}

/// A [`FeedOverflow`] in a snapshot.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredOverflow(StoredLog, RetentionClock);

impl FeedOverflow {
    pub fn get_first_sequence(&self) -> Option<u64> {
        self.log.get_first_sequence()
    }

    pub fn measure_tail(&self) -> usize {
        self.log.measure_tail()
    }

    pub fn push_entry(&mut self, entry: EncodedEntry) {
        if self.open_block.is_empty() {
            self.open_header.first_sequence = entry.sequence;
        }
        self.open_header.last_sequence = entry.sequence;
        entry.write_to_chunk(&mut self.open_block);
        if self.open_block.len() >= BLOCK_BYTES {
            self.end_block();
        }
    }

    fn end_block(&mut self) {
        if !self.open_block.is_empty() {
            self.open_header.unix_time_ms = self.clock.elapsed_ms;
            let (header, contents) = (self.open_header, &self.open_block);
            (self.new_segments).extend(self.log.push_block(Block { header, contents }, LIMITS));
            self.open_block.clear();
        }
    }

    /// Appends the segments that the record has completed to `new_segments`.
    pub fn end_record(&mut self, new_segments: &mut Vec<Blob>) {
        self.end_block();
        self.open_block.shrink_to(2 * BLOCK_BYTES);
        new_segments.append(&mut self.new_segments);
    }

    /// See [`SegmentLog::to_stored`].
    pub fn to_stored(&self, blobs: Option<&mut Vec<Blob>>) -> Result<StoredOverflow, BlobError> {
        Ok(StoredOverflow(self.log.to_stored(blobs)?, self.clock))
    }

    pub fn from_stored(stored: StoredOverflow, blobs: &mut &[Blob]) -> Result<Self, DecodeError> {
        Ok(Self {
            log: SegmentLog::from_stored(stored.0, blobs)?,
            clock: stored.1,
            ..Self::default()
        })
    }
}

impl RegionState {
    /// Returns whether a reader of the feed must make the leader call
    /// [`retain_feed`](crate::RegionLeader::retain_feed).
    pub fn needs_feed_retention(&self) -> bool {
        (self.feed.overflow.as_ref())
            .is_none_or(|overflow| overflow.clock.get_age_ms() >= FEED_READER_RETENTION_MS / 2)
    }

    /// Returns whether the feed has commands on disk, which an heir does not take.
    pub fn has_feed_overflow(&self) -> bool {
        (self.feed.overflow.as_ref()).is_some_and(|overflow| !overflow.log.is_empty())
    }

    /// Drops the commands that the feed retains on disk.
    pub fn drop_feed_overflow(&mut self) {
        self.feed.overflow = None;
    }

    pub(super) fn renew_feed_retention(&mut self) {
        if !self.account_history.is_detached() {
            let clock = &mut self.feed.overflow.get_or_insert_default().clock;
            clock.renewal_time_ms = clock.elapsed_ms;
        }
    }

    /// Ends the retention once the last reader has been absent for [`FEED_READER_RETENTION_MS`].
    pub(super) fn advance_feed_retention(&mut self, interval_ms: u64) {
        self.feed.overflow.take_if(|overflow| {
            let clock = &mut overflow.clock;
            clock.elapsed_ms = (clock.elapsed_ms).saturating_add(interval_ms.min(MAX_INTERVAL_MS));
            clock.get_age_ms() > FEED_READER_RETENTION_MS * 3 / 2
        });
    }
}

/// A page of a feed whose last entries may still be on disk.
#[derive(Clone, Debug)]
pub struct FeedSelection {
    page: FeedPage,
    after_sequence: u64,
    max_entry_count: usize,
    byte_count: usize,
    blocks: Option<BlockSelection>,
}

impl FeedSelection {
    pub(super) fn new(page: FeedPage, (after_sequence, max_entry_count): (u64, usize)) -> Self {
        Self {
            page,
            after_sequence,
            max_entry_count,
            byte_count: 0,
            blocks: None,
        }
    }

    fn is_full(&self) -> bool {
        self.page.entries.len() >= self.max_entry_count || self.byte_count >= MAX_FEED_PAGE_BYTES
    }

    /// Adds `entries` until the page is full.
    pub(super) fn push_entries<'a>(&mut self, mut entries: impl Iterator<Item = EncodedEntry<'a>>) {
        while !self.is_full()
            && let Some(entry) = entries.next()
        {
            self.byte_count += entry.bytes.len();
            self.page.entries.extend(postcard::from_bytes(entry.bytes));
        }
    }

    /// Returns whether the page ends with entries of `overflow`.
    pub(super) fn select_overflow(&mut self, overflow: &FeedOverflow) -> bool {
        let blocks = (overflow.log).select_blocks(self.after_sequence, MAX_FEED_PAGE_BYTES);
        self.blocks = (blocks.byte_count > 0 && !self.is_full()).then_some(blocks);
        self.blocks.is_some()
    }

    /// Returns the page, unless [`read_page`](Self::read_page) has work to do.
    pub fn try_into_page(self) -> Result<FeedPage, Box<Self>> {
        match self.blocks {
            None => Ok(self.page),
            Some(_) => Err(self.into()),
        }
    }

    /// Returns the page. It may wait for the disk, so it must not run under a node's lock.
    pub fn read_page(mut self) -> Result<FeedPage, DecodeError> {
        if let Some(selection) = self.blocks.take() {
            let ((_, blocks), after_sequence) = (selection.read_blocks()?, self.after_sequence);
            for block in BlockReader::new(&blocks) {
                let mut reader = Reader::new(block?.contents);
                let entries =
                    std::iter::from_fn(|| EncodedEntry::read_from_chunk(&mut reader).ok());
                self.push_entries(entries.skip_while(|entry| entry.sequence <= after_sequence));
            }
        }
        Ok(self.page)
    }
}
