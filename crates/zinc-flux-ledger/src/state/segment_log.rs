//! Numbered entries that a region retains on disk, as [blocks](Block) in immutable segments.
//!
//! Invariant: the segments follow from the committed records alone, so replicas create equal blobs.
//! A snapshot names them, and thus neither stores nor sends one twice.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zinc_flux_blob::{Blob, BlobError};

use crate::block::{Block, BlockHeader, BlockReader};
use crate::codec::{DecodeError, check_field};

/// How much a region retains. The oldest segment is dropped while a limit is exceeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionLimits {
    /// The greatest size.
    pub max_bytes: u64,
    /// The greatest age, relative to the newest entry.
    pub max_age_ms: u64,
    /// The size below which `max_age_ms` does not apply.
    pub min_bytes: u64,
    /// The size at which the entries in memory become a segment. A long log has larger ones.
    pub segment_bytes: u32,
}

impl RetentionLimits {
    /// The limits of the history that the archive has not acknowledged.
    pub const HISTORY: Self = Self {
        max_bytes: 4 << 30,
        max_age_ms: 3_600_000,
        min_bytes: 8 << 20,
        segment_bytes: 64 << 10,
    };
}

/// A segment grows to this fraction of its log, up to [`MAX_SEGMENT_MULTIPLE`] times `segment_bytes`.
const SEGMENT_FRACTION: u64 = 256;
const MAX_SEGMENT_MULTIPLE: u64 = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct SegmentLog {
    segments: VecDeque<(BlockHeader, Blob)>,
    segment_bytes: u64,
    /// The blocks after the last segment. Clones share them until one writes.
    tail: Arc<Vec<u8>>,
    tail_header: BlockHeader,
}

/// A [`SegmentLog`] in a snapshot or a record. A segment without contents is the snapshot's next blob.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct StoredLog {
    segments: Vec<(BlockHeader, Option<Bytes>)>,
    tail: Bytes,
    tail_header: BlockHeader,
}

impl SegmentLog {
    pub fn measure_bytes(&self) -> u64 {
        self.segment_bytes + self.tail.len() as u64
    }

    pub fn measure_tail(&self) -> usize {
        self.tail.len()
    }

    pub fn is_empty(&self) -> bool {
        self.measure_bytes() == 0
    }

    fn list_headers(&self) -> impl DoubleEndedIterator<Item = BlockHeader> {
        let tail_header = (!self.tail.is_empty()).then_some(self.tail_header);
        (self.segments.iter().map(|&(header, _)| header)).chain(tail_header)
    }

    pub fn get_first_sequence(&self) -> Option<u64> {
        Some(self.list_headers().next()?.first_sequence)
    }

    pub fn get_last_sequence(&self) -> Option<u64> {
        Some(self.list_headers().next_back()?.last_sequence)
    }

    /// Appends `block`, and enforces `limits`. Returns the new segment, if there is one.
    pub fn push_block(&mut self, block: Block, limits: RetentionLimits) -> Option<Blob> {
        let first_sequence = match self.tail.is_empty() {
            true => block.header.first_sequence,
            false => self.tail_header.first_sequence,
        };
        self.tail_header = BlockHeader {
            first_sequence,
            ..block.header
        };
        block.write(Arc::make_mut(&mut self.tail));
        let min_bytes = u64::from(limits.segment_bytes);
        let target_bytes = (self.segment_bytes / SEGMENT_FRACTION)
            .clamp(min_bytes, MAX_SEGMENT_MULTIPLE * min_bytes);
        if (self.tail.len() as u64) < target_bytes {
            return None;
        }
        let mut contents = Arc::unwrap_or_clone(std::mem::take(&mut self.tail));
        contents.shrink_to_fit();
        let blob = Blob::new(contents.into());
        self.push_segment(self.tail_header, blob.clone());
        let min_time_ms = (block.header.unix_time_ms).saturating_sub(limits.max_age_ms);
        // The newest segment stays, so that a reader always finds the end of a gap.
        while self.segments.len() > 1
            && (self.segment_bytes > limits.max_bytes
                || (self.segments[0].0.unix_time_ms < min_time_ms
                    && self.segment_bytes - self.segments[0].1.len() as u64 >= limits.min_bytes))
        {
            self.pop_segment();
        }
        Some(blob)
    }

    fn push_segment(&mut self, header: BlockHeader, blob: Blob) {
        self.segment_bytes += blob.len() as u64;
        self.segments.push_back((header, blob));
    }

    fn pop_segment(&mut self) {
        let blob_bytes = self.segments.pop_front().map_or(0, |(_, blob)| blob.len());
        self.segment_bytes -= blob_bytes as u64;
    }

    /// Drops the segments, and the blocks of the tail, that have no entry after `sequence`.
    pub fn drop_up_to(&mut self, sequence: u64) {
        while (self.segments.front()).is_some_and(|(header, _)| header.last_sequence <= sequence) {
            self.pop_segment();
        }
        if self.tail_header.first_sequence <= sequence {
            let (header, offset) = find_first_block(&self.tail, sequence).unwrap_or_default();
            self.tail = Arc::new(self.tail[offset..].to_vec());
            self.tail_header.first_sequence = header.first_sequence;
        }
    }

    /// Selects about `max_bytes` of the blocks with entries after `sequence`, without reading them.
    pub fn select_blocks(&self, sequence: u64, max_bytes: usize) -> BlockSelection {
        let mut selection = BlockSelection {
            after_sequence: sequence,
            ..BlockSelection::default()
        };
        let index = (self.segments).partition_point(|(header, _)| header.last_sequence <= sequence);
        for (header, blob) in self.segments.range(index..) {
            if selection.byte_count >= max_bytes {
                selection.has_more = true;
                return selection;
            }
            selection.byte_count += blob.len();
            selection.last_sequence = header.last_sequence;
            selection.segments.push(blob.clone());
        }
        if !self.tail.is_empty() && self.tail_header.last_sequence > sequence {
            selection.byte_count += self.tail.len();
            selection.last_sequence = self.tail_header.last_sequence;
            selection.tail = self.tail.clone();
        }
        selection
    }

    /// Appends the segments to `blobs`. Without those, it reads them into the result.
    pub fn to_stored(&self, mut blobs: Option<&mut Vec<Blob>>) -> Result<StoredLog, BlobError> {
        let segments = self.segments.iter().map(|(header, blob)| match &mut blobs {
            Some(blobs) => {
                blobs.push(blob.clone());
                Ok((*header, None))
            }
            None => Ok((*header, Some(blob.read()?))),
        });
        Ok(StoredLog {
            segments: segments.collect::<Result<_, BlobError>>()?,
            tail: Bytes::copy_from_slice(&self.tail),
            tail_header: self.tail_header,
        })
    }

    /// Reverses [`to_stored`](Self::to_stored), and removes the log's segments from the start of `blobs`.
    pub fn from_stored(stored: StoredLog, blobs: &mut &[Blob]) -> Result<Self, DecodeError> {
        let mut log = Self {
            tail: Arc::new(stored.tail.into()),
            tail_header: stored.tail_header,
            ..Self::default()
        };
        for (header, contents) in stored.segments {
            let blob = (contents.map(Blob::new)).or_else(|| blobs.split_off_first().cloned());
            check_field(blob.is_some(), "segment index", log.segments.len())?;
            blob.into_iter()
                .for_each(|blob| log.push_segment(header, blob));
        }
        Ok(log)
    }

    /// Iterates over the segments.
    pub fn list_blobs(&self) -> impl Iterator<Item = &Blob> {
        self.segments.iter().map(|(_, blob)| blob)
    }
}

/// Returns the header and the offset of the first block with an entry after `sequence`. Without one, the
/// offset is the size of `blocks`.
fn find_first_block(blocks: &[u8], sequence: u64) -> Result<(BlockHeader, usize), DecodeError> {
    let mut reader = BlockReader::new(blocks);
    loop {
        let offset = blocks.len() - reader.get_remainder().len();
        match reader.next().transpose()? {
            Some(block) if block.header.last_sequence <= sequence => {}
            block => return Ok((block.map(|block| block.header).unwrap_or_default(), offset)),
        }
    }
}

/// Consecutive blocks of a [`SegmentLog`], which may be on disk.
#[derive(Clone, Debug, Default)]
pub(super) struct BlockSelection {
    after_sequence: u64,
    segments: Vec<Blob>,
    tail: Arc<Vec<u8>>,
    /// At least the size of the blocks. It is 0 if there is none.
    pub byte_count: usize,
    pub last_sequence: u64,
    /// Whether the log has further blocks.
    pub has_more: bool,
}

impl BlockSelection {
    /// Returns the first sequence number and the blocks. It may wait for the disk.
    pub fn read_blocks(&self) -> Result<(u64, Bytes), DecodeError> {
        let mut blocks = Vec::with_capacity(self.byte_count);
        for segment in &self.segments {
            blocks.extend_from_slice(&segment.read()?);
        }
        blocks.extend_from_slice(&self.tail);
        let (header, offset) = find_first_block(&blocks, self.after_sequence)?;
        Ok((header.first_sequence, Bytes::from(blocks).slice(offset..)))
    }
}
