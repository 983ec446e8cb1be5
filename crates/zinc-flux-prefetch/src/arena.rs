//! Stores the consecutive records of one region next to each other.
//!
//! Records are freed in order, often by another thread. One allocation for several of them saves
//! the allocator's cache misses. Invariant: a chunk holds no record of another arena, so an idle
//! region retains only its own latest chunks.

use bytes::{Bytes, BytesMut};

/// A chunk holds at least this many records of the size of its first one.
const MIN_RECORDS_PER_CHUNK: usize = 8;
/// A larger record gets an allocation of its own.
const MAX_SHARED_RECORD_BYTES: usize = 4 << 10;

/// The unused remainder of the latest chunk. A chunk is freed with its last record.
#[derive(Debug, Default)]
pub struct RecordArena(BytesMut);

impl RecordArena {
    /// Returns a copy of `record`.
    #[inline]
    pub fn copy_record(&mut self, record: &[u8]) -> Bytes {
        if record.len() > MAX_SHARED_RECORD_BYTES {
            return Bytes::copy_from_slice(record);
        }
        // Chunks of few distinct sizes occupy fewer of the allocator's pages.
        let chunk_bytes = (MIN_RECORDS_PER_CHUNK * record.len()).next_power_of_two();
        self.copy_with_chunk_size(record, chunk_bytes)
    }

    /// Returns a copy of `record`. If it does not fit in the latest chunk, it starts a chunk of
    /// `chunk_bytes`, unless it would take more than a quarter of that.
    #[inline]
    pub fn copy_with_chunk_size(&mut self, record: &[u8], chunk_bytes: usize) -> Bytes {
        if record.len() > self.0.capacity() {
            if record.len() > chunk_bytes / 4 {
                return Bytes::copy_from_slice(record);
            }
            self.0 = BytesMut::with_capacity(chunk_bytes);
        }
        self.0.extend_from_slice(record);
        self.0.split().freeze()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_are_adjacent_and_survive_later_ones() {
        let mut arena = RecordArena::default();
        let lengths = [100, 0, 300, 2000, MAX_SHARED_RECORD_BYTES + 1, 7];
        let records = lengths.map(|length| Vec::from_iter((0..length).map(|index| index as u8)));
        let copies = records.each_ref().map(|record| arena.copy_record(record));
        drop(arena);
        assert_eq!(copies, records);
        assert_eq!(copies[0].as_ptr_range().end, copies[2].as_ptr());
        assert_eq!(copies[3].as_ptr_range().end, copies[5].as_ptr());
    }
}
