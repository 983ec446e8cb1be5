//! A queue of feed entries, in chunks that clones share until one of them writes.
//!
//! Invariant: every chunk holds at least one retained entry, and no entry spans chunks. An
//! allocation per entry would take twice the memory, and a new leader would clone each one.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{DecodeError, Reader, write_integer};

/// Part of the format, because every replica must evict the same entries.
const ENTRY_OVERHEAD_BYTES: usize = 48;
/// The capacity of a chunk, unless its first entry is larger.
const CHUNK_BYTES: usize = 8 << 10;
/// The most bytes that two calls of `write_integer` use.
const MAX_HEADER_BYTES: usize = 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EncodedEntry<'a> {
    pub sequence: u64,
    pub has_source_or_sink: bool,
    #[serde(serialize_with = "crate::codec::serialize_bytes")]
    pub bytes: &'a [u8],
}

/// Describes an entry whose bytes are yet to be written.
#[derive(Clone, Copy)]
pub(super) struct EntryHeader {
    pub sequence: u64,
    pub has_source_or_sink: bool,
    pub byte_count: usize,
}

#[inline(always)]
fn write_entry_header(header: EntryHeader, chunk: &mut Vec<u8>) {
    let flag = u64::from(header.has_source_or_sink);
    write_integer(header.sequence, chunk);
    write_integer((header.byte_count as u64) << 1 | flag, chunk);
}

impl<'a> EncodedEntry<'a> {
    fn measure_bytes(&self) -> usize {
        ENTRY_OVERHEAD_BYTES + self.bytes.len()
    }

    pub fn write_to_chunk(&self, chunk: &mut Vec<u8>) {
        write_entry_header(self.get_header(), chunk);
        chunk.extend_from_slice(self.bytes);
    }

    fn get_header(&self) -> EntryHeader {
        EntryHeader {
            sequence: self.sequence,
            has_source_or_sink: self.has_source_or_sink,
            byte_count: self.bytes.len(),
        }
    }

    pub fn read_from_chunk(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let (sequence, length_and_flag) = (reader.read_integer()?, reader.read_integer()?);
        Ok(Self {
            sequence,
            has_source_or_sink: length_and_flag & 1 == 1,
            bytes: reader.read_bytes(length_and_flag >> 1)?,
        })
    }
}

#[derive(Clone, Debug, Default)]
struct Chunk {
    bytes: Arc<Vec<u8>>,
    /// The offset of the first retained entry.
    start_offset: usize,
    last_sequence: u64,
    /// The measured size of the entries that were pushed, evicted ones included.
    byte_count: usize,
    /// The number and the measured size of the retained entries.
    retained_count: usize,
    retained_bytes: usize,
    has_source_or_sink: bool,
}

impl Chunk {
    fn iterate_entries(&self) -> impl Iterator<Item = EncodedEntry<'_>> {
        let mut reader = Reader::new(&self.bytes[self.start_offset..]);
        std::iter::from_fn(move || EncodedEntry::read_from_chunk(&mut reader).ok())
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct EntryQueue {
    chunks: VecDeque<Chunk>,
    entry_count: usize,
    byte_count: usize,
}

impl EntryQueue {
    /// Returns the size that counts against the limits, which exceeds that of the encoding.
    pub fn measure_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn get_first_sequence(&self) -> Option<u64> {
        Some(self.chunks.front()?.iterate_entries().next()?.sequence)
    }

    pub fn get_last_sequence(&self) -> Option<u64> {
        Some(self.chunks.back()?.last_sequence)
    }

    pub fn push_entry(&mut self, entry: EncodedEntry) {
        let write_bytes = |chunk: &mut Vec<u8>| chunk.extend_from_slice(entry.bytes);
        self.push_entries(std::iter::once((entry.get_header(), write_bytes)));
    }

    /// Appends entries, each given by its header and by a function that appends its bytes.
    #[inline]
    pub fn push_entries(
        &mut self,
        mut entries: impl Iterator<Item = (EntryHeader, impl FnOnce(&mut Vec<u8>))>,
    ) {
        let has_capacity = |bytes: &[u8], header: &EntryHeader| {
            bytes.len() + MAX_HEADER_BYTES + header.byte_count <= CHUNK_BYTES
        };
        let mut next_entry = entries.next();
        while let Some((mut header, mut write_bytes)) = next_entry {
            if !(self.chunks.back()).is_some_and(|chunk| has_capacity(&chunk.bytes, &header)) {
                let capacity = CHUNK_BYTES.max(MAX_HEADER_BYTES + header.byte_count);
                self.chunks.push_back(Chunk {
                    bytes: Arc::new(Vec::with_capacity(capacity)),
                    ..Chunk::default()
                });
            }
            let chunk = self.chunks.back_mut().expect("chunks is not empty");
            let bytes = Arc::make_mut(&mut chunk.bytes);
            let (mut entry_count, mut byte_count) = (0, 0);
            next_entry = loop {
                write_entry_header(header, bytes);
                write_bytes(bytes);
                chunk.last_sequence = header.sequence;
                chunk.has_source_or_sink |= header.has_source_or_sink;
                entry_count += 1;
                byte_count += ENTRY_OVERHEAD_BYTES + header.byte_count;
                match entries.next() {
                    Some(entry) if has_capacity(bytes, &entry.0) => (header, write_bytes) = entry,
                    entry => break entry,
                }
            };
            chunk.byte_count += byte_count;
            chunk.retained_bytes += byte_count;
            chunk.retained_count += entry_count;
            self.byte_count += byte_count;
            self.entry_count += entry_count;
        }
    }

    /// Removes, without reading them, the oldest chunks that have no source or sink and that
    /// [`evict_entries`](Self::evict_entries) would remove whole.
    pub fn drop_plain_chunks(&mut self, max_byte_count: usize) {
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| {
            !chunk.has_source_or_sink && self.byte_count - chunk.retained_bytes >= max_byte_count
        }) {
            self.byte_count -= chunk.retained_bytes;
            self.entry_count -= chunk.retained_count;
        }
    }

    /// Removes the oldest entries while the size exceeds `max_byte_count`.
    pub fn evict_entries(
        &mut self,
        max_byte_count: usize,
        mut handle_evicted_entry: impl FnMut(EncodedEntry),
    ) {
        while self.byte_count > max_byte_count
            && let Some(chunk) = self.chunks.front_mut()
        {
            let mut reader = Reader::new(&chunk.bytes[chunk.start_offset..]);
            let entry = EncodedEntry::read_from_chunk(&mut reader).expect("no chunk is empty");
            self.entry_count -= 1;
            self.byte_count -= entry.measure_bytes();
            chunk.retained_count -= 1;
            chunk.retained_bytes -= entry.measure_bytes();
            handle_evicted_entry(entry);
            chunk.start_offset =
                entry.bytes.as_ptr_range().end.addr() - chunk.bytes.as_ptr().addr();
            if reader.is_empty() {
                self.chunks.pop_front();
            }
        }
    }

    /// Iterates over the entries whose sequence number exceeds `sequence`.
    pub fn iterate_after(&self, sequence: u64) -> impl Iterator<Item = EncodedEntry<'_>> {
        let chunk_index = (self.chunks).partition_point(|chunk| chunk.last_sequence <= sequence);
        (self.chunks.range(chunk_index..))
            .flat_map(Chunk::iterate_entries)
            .skip_while(move |entry| entry.sequence <= sequence)
    }
}

impl Serialize for EntryQueue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.entry_count))?;
        for entry in self.chunks.iter().flat_map(Chunk::iterate_entries) {
            sequence.serialize_element(&entry)?;
        }
        sequence.end()
    }
}

struct QueueVisitor;

impl<'de> Visitor<'de> for QueueVisitor {
    type Value = EntryQueue;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a sequence of feed entries")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut entries: A) -> Result<EntryQueue, A::Error> {
        let mut queue = EntryQueue::default();
        while let Some(entry) = entries.next_element()? {
            queue.push_entry(entry);
        }
        Ok(queue)
    }
}

impl<'de> Deserialize<'de> for EntryQueue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(QueueVisitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The fields of an entry in a snapshot of format version 1.
    type OwnedEntry = (u64, bool, Vec<u8>);

    fn to_owned_entry(entry: EncodedEntry) -> OwnedEntry {
        let bytes = entry.bytes.to_vec();
        (entry.sequence, entry.has_source_or_sink, bytes)
    }

    #[test]
    fn matches_the_contents_and_encoding_of_a_deque_and_leaves_clones_unchanged() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut queue, mut expected) = (EntryQueue::default(), VecDeque::<OwnedEntry>::new());
        let mut sequence = 0;
        for round in 0..60 {
            let (clone, previous_encoding) =
                (queue.clone(), postcard::to_stdvec(&expected).unwrap());
            for _ in 0..random.usize(..200) {
                sequence += random.u64(1..=1 << round.min(50));
                let max_length = [1, 100, 100, 100, 2 * CHUNK_BYTES][random.usize(..5)];
                let bytes = Vec::from_iter((0..random.usize(..max_length)).map(|_| random.u8(..)));
                let entry = EncodedEntry {
                    sequence,
                    has_source_or_sink: random.bool(),
                    bytes: &bytes,
                };
                queue.push_entry(entry);
                expected.push_back(to_owned_entry(entry));
            }
            let max_byte_count = random.usize(..400_000) * usize::from(round % 10 != 9);
            let measure_entries = |entries: &VecDeque<OwnedEntry>| -> usize {
                entries.iter().map(|entry| 48 + entry.2.len()).sum()
            };
            queue.evict_entries(max_byte_count, |entry| {
                assert!(measure_entries(&expected) > max_byte_count);
                assert_eq!(Some(to_owned_entry(entry)), expected.pop_front());
            });
            assert_eq!(queue.measure_bytes(), measure_entries(&expected));
            assert!(queue.measure_bytes() <= max_byte_count);
            assert_eq!(
                [queue.get_first_sequence(), queue.get_last_sequence()],
                [expected.front(), expected.back()].map(|entry| Some(entry?.0))
            );
            for (index, entry) in expected.iter().enumerate() {
                let find_next = |sequence| queue.iterate_after(sequence).next().map(to_owned_entry);
                assert_eq!(find_next(entry.0 - 1).as_ref(), Some(entry));
                assert_eq!(find_next(entry.0).as_ref(), expected.get(index + 1));
            }
            assert_eq!(postcard::to_stdvec(&clone).unwrap(), previous_encoding);
            if round % 3 == 0 {
                queue = postcard::from_bytes(&postcard::to_stdvec(&expected).unwrap()).unwrap();
            }
        }
    }

    #[test]
    fn capacity_stays_near_the_size_of_small_entries() {
        let mut queue = EntryQueue::default();
        for sequence in 1..100_000 {
            queue.push_entry(EncodedEntry {
                sequence,
                has_source_or_sink: false,
                bytes: &[0; 52],
            });
            queue.evict_entries(1_000_000, |_| ());
        }
        let chunks = queue.chunks.iter();
        let capacity: usize = chunks.map(|chunk| chunk.bytes.capacity()).sum();
        assert_eq!(queue.entry_count, 10_000);
        assert!(capacity < 600_000, "capacity {capacity}");
    }
}
