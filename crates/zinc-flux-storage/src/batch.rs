//! Framing of one atomic write.
//!
//! Invariant: a batch occupies whole sectors, so no write touches a sector with acknowledged data.
//! Its position is the number of log bytes before it and never repeats, so stale batches in a
//! recycled segment are distinguishable from live ones. No sector of a batch but the first starts
//! with the magic: recovery scans the remains of overwritten batches, whose payload users control.

use std::borrow::Cow;
use std::collections::BTreeSet;

use bytes::{Buf, BufMut};

use crate::SECTOR_BYTES;
use crate::file_system::AlignedBuffer;

const MAGIC: &[u8; 4] = b"ZFB1";
pub(crate) const HEADER_BYTES: usize = 36;
/// The checksum follows the magic and covers the rest of the header and the payload.
const CHECKSUM_END: usize = 8;
const LENGTH_BYTES: usize = 5;
const SECTOR_MASK_BYTES: usize = 3;

/// The end of the log, which the next batch continues.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LogEnd {
    pub position: u64,
    pub checksum: u32,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct BatchHeader {
    pub checksum: u32,
    pub previous_checksum: u32,
    pub position: u64,
    /// Where recovery starts if this is the last batch.
    pub first_live_position: u64,
    pub payload_bytes: usize,
}

impl BatchHeader {
    /// Returns the header and payload at the start of `input`, if their checksum is valid.
    pub fn decode(input: &[u8], checksum_seed: u32) -> Option<(Self, Cow<'_, [u8]>)> {
        let mut fields = input.get(..HEADER_BYTES)?.strip_prefix(MAGIC)?;
        let header = Self {
            checksum: fields.get_u32_le(),
            previous_checksum: fields.get_u32_le(),
            position: fields.get_u64_le(),
            first_live_position: fields.get_u64_le(),
            payload_bytes: usize::try_from(fields.get_uint_le(LENGTH_BYTES)).ok()?,
        };
        let sector_mask = fields.get_uint_le(SECTOR_MASK_BYTES) as u32;
        let batch = input.get(..HEADER_BYTES.checked_add(header.payload_bytes)?)?;
        let is_valid = (header.first_live_position..1 << 63).contains(&header.position)
            && compute_checksum(batch, checksum_seed) == header.checksum;
        let mut payload = Cow::Borrowed(is_valid.then_some(&batch[HEADER_BYTES..])?);
        if sector_mask != 0 {
            apply_sector_mask(payload.to_mut(), sector_mask);
        }
        Some((header, payload))
    }

    pub fn get_padded_bytes(&self) -> usize {
        (HEADER_BYTES + self.payload_bytes).next_multiple_of(SECTOR_BYTES)
    }

    pub fn get_end(&self) -> LogEnd {
        LogEnd {
            position: self.position + self.get_padded_bytes() as u64,
            checksum: self.checksum,
        }
    }
}

/// Returns the smallest mask that turns the first word of no sector of `payload` into the magic.
fn select_sector_mask(payload: &[u8]) -> u32 {
    let sectors = payload
        .get(SECTOR_BYTES - HEADER_BYTES..)
        .unwrap_or_default();
    let unusable_masks: BTreeSet<u32> = (sectors.chunks(SECTOR_BYTES))
        .filter_map(<[u8]>::first_chunk)
        .map(|word| u32::from_le_bytes(*word) ^ u32::from_le_bytes(*MAGIC))
        .filter(|mask| mask >> (8 * SECTOR_MASK_BYTES) == 0)
        .collect();
    (0..1 << (8 * SECTOR_MASK_BYTES))
        .find(|mask| !unusable_masks.contains(mask))
        .expect("a batch is smaller than 64 GiB")
}

/// XORs the first word of each sector that starts in `payload`. A second call reverses it.
fn apply_sector_mask(payload: &mut [u8], mask: u32) {
    let sectors = payload
        .get_mut(SECTOR_BYTES - HEADER_BYTES..)
        .unwrap_or_default();
    for word in sectors
        .chunks_mut(SECTOR_BYTES)
        .filter_map(<[u8]>::first_chunk_mut)
    {
        *word = (u32::from_le_bytes(*word) ^ mask).to_le_bytes();
    }
}

fn compute_checksum(batch: &[u8], seed: u32) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed);
    hasher.update(&batch[CHECKSUM_END..]);
    hasher.finalize()
}

/// The writes between two calls of [`Wal::take_batch`](crate::Wal::take_batch).
#[derive(Debug)]
pub struct WriteBatch {
    pub(crate) number: u64,
    /// The format that the identity file must state before the batch is written.
    pub(crate) format_version: u8,
    pub(crate) header: BatchHeader,
    pub(crate) buffer: AlignedBuffer,
    /// The size that the live log is expected to reach before compaction shortens it.
    pub(crate) peak_live_bytes: u64,
    /// Set by the writer, and required by `Wal::handle_batch_synced`.
    pub(crate) is_durable: bool,
    /// Zero-filled bytes that the writer has not reported in an earlier batch.
    pub(crate) preallocated_bytes: u64,
}

impl WriteBatch {
    /// Returns the batch number, which counts from 1 in each process.
    pub fn get_number(&self) -> u64 {
        self.number
    }

    /// Returns the size on disk, padding included.
    pub fn get_byte_count(&self) -> usize {
        self.header.get_padded_bytes()
    }

    /// Returns the size on disk plus the bytes zero-filled since the previous batch was written.
    pub fn get_total_written_bytes(&self) -> u64 {
        self.get_byte_count() as u64 + self.preallocated_bytes
    }

    /// Returns the encoded records, until the batch is written.
    pub fn get_payload(&self) -> &[u8] {
        &self.buffer.as_slice()[HEADER_BYTES..][..self.header.payload_bytes]
    }

    /// Fills in the header and returns the bytes to write. Runs on the writer's thread.
    pub(crate) fn seal(
        &mut self,
        previous_checksum: u32,
        checksum_seed: u32,
        sector_bytes: usize,
    ) -> &[u8] {
        self.buffer.pad_to_sectors(sector_bytes);
        let header = &mut self.header;
        header.previous_checksum = previous_checksum;
        let batch = &mut self.buffer.as_mut_slice()[..HEADER_BYTES + header.payload_bytes];
        let sector_mask = select_sector_mask(&batch[HEADER_BYTES..]);
        apply_sector_mask(&mut batch[HEADER_BYTES..], sector_mask);
        let mut fields = &mut batch[CHECKSUM_END..];
        fields.put_u32_le(header.previous_checksum);
        fields.put_u64_le(header.position);
        fields.put_u64_le(header.first_live_position);
        fields.put_uint_le(header.payload_bytes as u64, LENGTH_BYTES);
        fields.put_uint_le(sector_mask.into(), SECTOR_MASK_BYTES);
        header.checksum = compute_checksum(batch, checksum_seed);
        let mut prefix = &mut batch[..CHECKSUM_END];
        prefix.put_slice(MAGIC);
        prefix.put_u32_le(header.checksum);
        self.buffer.as_slice()
    }
}
