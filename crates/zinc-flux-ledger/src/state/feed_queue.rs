//! A queue of feed entries, in chunks that clones share until one of them writes.
//!
//! Invariant: no chunk is empty, and no entry spans chunks. An
//! allocation per entry would take twice the memory, and a new leader would clone each one.

mod runs;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{DecodeError, Reader, write_integer};
use crate::record::FlatRunHeader;

/// Part of the format, because every replica must evict the same entries.
const ENTRY_OVERHEAD_BYTES: usize = 48;
/// The capacity of a chunk, unless its first entry is larger.
const CHUNK_BYTES: usize = 8 << 10;
/// A chunk whose entries count this much against the limits is full, so that expanding it takes little time.
const FULL_CHUNK_MEASURED_BYTES: usize = 20 << 10;
/// The most bytes that two calls of `write_integer` use.
const MAX_HEADER_BYTES: usize = 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EncodedEntry<'a> {
    pub sequence: u64,
    pub has_source_or_sink: bool,
    #[serde(serialize_with = "crate::codec::serialize_bytes")]
    pub bytes: &'a [u8],
}

impl<'a> EncodedEntry<'a> {
    pub fn measure_bytes(&self) -> usize {
        ENTRY_OVERHEAD_BYTES + self.bytes.len()
    }

    pub fn write_to_chunk(&self, chunk: &mut Vec<u8>) {
        write_integer(self.sequence, chunk);
        write_integer(
            (self.bytes.len() as u64) << 1 | u64::from(self.has_source_or_sink),
            chunk,
        );
        chunk.extend_from_slice(self.bytes);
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
struct ChunkContents {
    bytes: Vec<u8>,
    /// The ranges of `bytes` that hold parts of runs. All other bytes are entries.
    run_ranges: Vec<Range<usize>>,
    /// All entries, if there are runs and a reader has needed them. Most are evicted unread.
    expanded_entries: OnceLock<Vec<u8>>,
}

impl ChunkContents {
    fn get_entries(&self) -> &[u8] {
        if self.run_ranges.is_empty() {
            return &self.bytes;
        }
        self.expanded_entries.get_or_init(|| {
            let (mut entries, mut offset) = (Vec::with_capacity(FULL_CHUNK_MEASURED_BYTES), 0);
            for range in &self.run_ranges {
                entries.extend_from_slice(&self.bytes[offset..range.start]);
                runs::expand_part(&self.bytes[range.clone()], &mut entries);
                offset = range.end;
            }
            entries.extend_from_slice(&self.bytes[offset..]);
            entries
        })
    }
}

#[derive(Clone, Debug, Default)]
struct Chunk {
    contents: Arc<ChunkContents>,
    /// The offset of the first retained entry among the expanded ones.
    start_offset: usize,
    last_sequence: u64,
    /// The measured size of the entries that were pushed, evicted ones included.
    byte_count: usize,
    /// The number and the measured size of the retained entries.
    retained_count: usize,
    retained_bytes: usize,
    /// Whether an entry may have one.
    has_source_or_sink: bool,
}

impl Chunk {
    fn iterate_entries(&self) -> impl Iterator<Item = EncodedEntry<'_>> {
        let mut reader = Reader::new(&self.contents.get_entries()[self.start_offset..]);
        std::iter::from_fn(move || EncodedEntry::read_from_chunk(&mut reader).ok())
    }
}

/// Describes entries that are about to be appended to one chunk.
struct Addition {
    max_stored_bytes: usize,
    measured_bytes: usize,
    entry_count: usize,
    last_sequence: u64,
    has_source_or_sink: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct EntryQueue {
    chunks: VecDeque<Chunk>,
    entry_count: usize,
    byte_count: usize,
    /// The shortest prefix of at least this size is evicted, although the fields above still count it.
    /// It lies in the first chunk, which thus need not be expanded.
    excess_bytes: usize,
}

impl EntryQueue {
    /// Returns the size that counts against the limits, which exceeds that of the encoding.
    pub fn measure_bytes(&self) -> usize {
        self.byte_count - self.measure_excess().1
    }

    /// Returns the number and the size of the evicted entries that the first chunk still has.
    fn measure_excess(&self) -> (usize, usize) {
        let mut entries = self.chunks.iter().flat_map(Chunk::iterate_entries);
        let (mut entry_count, mut byte_count) = (0, 0);
        while byte_count < self.excess_bytes
            && let Some(entry) = entries.next()
        {
            entry_count += 1;
            byte_count += entry.measure_bytes();
        }
        (entry_count, byte_count)
    }

    /// Iterates over the retained entries from the chunk at `chunk_index` on.
    fn iterate_from_chunk(&self, chunk_index: usize) -> impl Iterator<Item = EncodedEntry<'_>> {
        let excess_count = if chunk_index == 0 {
            self.measure_excess().0
        } else {
            0
        };
        (self
            .chunks
            .range(chunk_index..)
            .flat_map(Chunk::iterate_entries))
        .skip(excess_count)
    }

    pub fn get_first_sequence(&self) -> Option<u64> {
        Some(self.iterate_from_chunk(0).next()?.sequence)
    }

    pub fn get_last_sequence(&self) -> Option<u64> {
        Some(self.chunks.back()?.last_sequence)
    }

    pub fn push_entry(&mut self, entry: EncodedEntry) {
        let addition = Addition {
            max_stored_bytes: MAX_HEADER_BYTES + entry.bytes.len(),
            measured_bytes: entry.measure_bytes(),
            entry_count: 1,
            last_sequence: entry.sequence,
            has_source_or_sink: entry.has_source_or_sink,
        };
        entry.write_to_chunk(&mut self.begin_addition(addition).bytes);
    }

    /// Appends an entry for each of the flat commands in `items`, which must be valid.
    pub fn push_run(&mut self, header: FlatRunHeader, items: &[u8], has_source_or_sink: bool) {
        for part in runs::split_run(header, items) {
            let contents = self.begin_addition(Addition {
                max_stored_bytes: part.estimate_bytes(),
                measured_bytes: part.measured_bytes,
                entry_count: part.entry_count,
                last_sequence: part.get_last_sequence(),
                has_source_or_sink,
            });
            let start_offset = contents.bytes.len();
            part.write_part(&mut contents.bytes);
            contents.run_ranges.push(start_offset..contents.bytes.len());
        }
    }

    /// Counts `addition`, and returns the contents to which the caller must append it.
    #[inline]
    fn begin_addition(&mut self, addition: Addition) -> &mut ChunkContents {
        if !self.chunks.back().is_some_and(|chunk| {
            chunk.contents.bytes.len() + addition.max_stored_bytes <= CHUNK_BYTES
                && chunk.byte_count < FULL_CHUNK_MEASURED_BYTES
        }) {
            let contents = ChunkContents {
                bytes: Vec::with_capacity(CHUNK_BYTES.max(addition.max_stored_bytes)),
                ..ChunkContents::default()
            };
            self.chunks.push_back(Chunk {
                contents: contents.into(),
                ..Chunk::default()
            });
        }
        let chunk = self.chunks.back_mut().expect("chunks is not empty");
        chunk.last_sequence = addition.last_sequence;
        chunk.has_source_or_sink |= addition.has_source_or_sink;
        chunk.byte_count += addition.measured_bytes;
        chunk.retained_bytes += addition.measured_bytes;
        chunk.retained_count += addition.entry_count;
        self.byte_count += addition.measured_bytes;
        self.entry_count += addition.entry_count;
        let contents = Arc::make_mut(&mut chunk.contents);
        // A chunk that is read while it grows is expanded only once.
        if let Some(entries) = contents.expanded_entries.take() {
            contents.bytes = entries;
            contents.run_ranges.clear();
        }
        contents
    }

    /// Evicts, without reading them, the oldest entries beyond `max_byte_count` in chunks that have no
    /// source or sink. Returns whether nothing is left for [`evict_entries`](Self::evict_entries).
    pub fn drop_plain_entries(&mut self, max_byte_count: usize) -> bool {
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| {
            !chunk.has_source_or_sink && self.byte_count - chunk.retained_bytes >= max_byte_count
        }) {
            self.byte_count -= chunk.retained_bytes;
            self.entry_count -= chunk.retained_count;
            self.excess_bytes = 0;
        }
        let is_skipped = self.chunks.len() > 1
            && !self.chunks[0].has_source_or_sink
            && !self.chunks[0].contents.run_ranges.is_empty();
        if is_skipped {
            self.excess_bytes =
                (self.excess_bytes).max(self.byte_count.saturating_sub(max_byte_count));
        }
        is_skipped
    }

    /// Removes the oldest entries while the size exceeds `max_byte_count`.
    pub fn evict_entries(
        &mut self,
        max_byte_count: usize,
        handle_evicted_entry: impl FnMut(EncodedEntry),
    ) {
        let excess_bytes = std::mem::take(&mut self.excess_bytes);
        self.remove_entries(self.byte_count - excess_bytes, |_| ());
        self.remove_entries(max_byte_count, handle_evicted_entry);
    }

    fn remove_entries(
        &mut self,
        max_byte_count: usize,
        mut handle_evicted_entry: impl FnMut(EncodedEntry),
    ) {
        while self.byte_count > max_byte_count
            && let Some(chunk) = self.chunks.front_mut()
        {
            let entries = chunk.contents.get_entries();
            let mut reader = Reader::new(&entries[chunk.start_offset..]);
            let entry = EncodedEntry::read_from_chunk(&mut reader).expect("no chunk is empty");
            self.entry_count -= 1;
            self.byte_count -= entry.measure_bytes();
            chunk.retained_count -= 1;
            chunk.retained_bytes -= entry.measure_bytes();
            handle_evicted_entry(entry);
            chunk.start_offset = entries.len() - reader.get_remainder().len();
            if reader.is_empty() {
                self.chunks.pop_front();
            }
        }
    }

    /// Iterates over the entries whose sequence number exceeds `sequence`.
    pub fn iterate_after(&self, sequence: u64) -> impl Iterator<Item = EncodedEntry<'_>> {
        let chunk_index = (self.chunks).partition_point(|chunk| chunk.last_sequence <= sequence);
        (self.iterate_from_chunk(chunk_index)).skip_while(move |entry| entry.sequence <= sequence)
    }
}

impl Serialize for EntryQueue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence =
            serializer.serialize_seq(Some(self.entry_count - self.measure_excess().0))?;
        for entry in self.iterate_from_chunk(0) {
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
    use crate::command_batch::{FlatCommand, Item, write_item};
    use crate::{Command, CommandKey, CommandOutcome, FeedEntry, Location, Operation, QuantityId};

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
    fn runs_are_read_and_evicted_like_their_entries() {
        const MAX_BYTES: usize = 100_000;
        let mut random = fastrand::Rng::with_seed(2);
        let (mut queue, mut expected, mut sequence) =
            (EntryQueue::default(), EntryQueue::default(), 0);
        let mut skip_count = 0;
        for round in 0..400 {
            let header = FlatRunHeader {
                previous_sequence: sequence,
                unix_time_ms: random.u64(..),
                tick: round,
                caller: &"caller"[..random.usize(..6)],
            };
            let (mut items, mut previous_key, mut has_source) = (Vec::new(), None, false);
            for _ in 0..random.usize(1..300) {
                let (to, quantity, amount) = (Location::Cell(random.u32(..)), QuantityId(1), round);
                let operation = match random.u16(..2000) {
                    0 => Operation::Source {
                        to,
                        quantity,
                        amount,
                        reason: "quest".to_owned(),
                    },
                    _ => Operation::Move {
                        from: to,
                        to,
                        quantity,
                        amount,
                    },
                };
                sequence += 1;
                let entry = FeedEntry {
                    sequence,
                    unix_time_ms: header.unix_time_ms,
                    tick: round,
                    command: Command {
                        key: CommandKey(u128::from(sequence + sequence / 7)),
                        caller: header.caller.to_owned(),
                        operations: vec![operation],
                    },
                    outcome: CommandOutcome::Applied {
                        outputs: Vec::new(),
                    },
                };
                let (key, operations) = (
                    entry.command.key,
                    &postcard::to_stdvec(&entry.command.operations).unwrap(),
                );
                write_item(
                    previous_key.replace(key),
                    Item::Flat(FlatCommand { key, operations }),
                    &mut items,
                );
                let has_source_or_sink = entry.command.changes_totals(&entry.outcome);
                has_source |= has_source_or_sink;
                let bytes = &postcard::to_stdvec(&entry).unwrap();
                expected.push_entry(EncodedEntry {
                    sequence,
                    has_source_or_sink,
                    bytes,
                });
            }
            queue.push_run(header, &items, has_source);
            // A feed with a reader needs every evicted entry, and any other only its sources.
            let has_reader = round % 40 > 30;
            let is_skipped = !has_reader && queue.drop_plain_entries(MAX_BYTES);
            skip_count += usize::from(queue.excess_bytes > 0);
            let [evicted, expected_evicted] = [(&mut queue, is_skipped), (&mut expected, false)]
                .map(|(queue, is_skipped)| {
                    let mut entries = Vec::new();
                    if !is_skipped {
                        queue.evict_entries(MAX_BYTES, |entry| entries.push(to_owned_entry(entry)));
                    }
                    entries.retain(|entry| has_reader || entry.1);
                    entries
                });
            assert_eq!(evicted, expected_evicted, "round {round}");
            if random.u8(..3) == 0 {
                assert_eq!(queue.measure_bytes(), expected.measure_bytes());
                assert_eq!(queue.get_first_sequence(), expected.get_first_sequence());
                assert_eq!(postcard::to_stdvec(&queue), postcard::to_stdvec(&expected));
                let after_sequence = sequence.saturating_sub(random.u64(..1500));
                assert!(
                    queue
                        .iterate_after(after_sequence)
                        .eq(expected.iterate_after(after_sequence))
                );
            }
        }
        assert!(skip_count > 100, "skip_count {skip_count}");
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
        let capacity: usize = chunks.map(|chunk| chunk.contents.bytes.capacity()).sum();
        assert_eq!(queue.entry_count, 10_000);
        assert!(capacity < 600_000, "capacity {capacity}");
    }
}
