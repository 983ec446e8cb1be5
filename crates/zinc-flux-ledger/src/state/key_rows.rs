//! A sorted list of command results, in chunks that clones share until one of them writes.
//!
//! Invariant: no chunk is empty, and keys ascend within and across chunks. Rows are stored in their
//! snapshot encoding, so a snapshot copies whole chunks and a new leader copies none.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::CommandKey;
use crate::codec::{DecodeError, Reader, check_field, write_value};

/// An insertion or removal shifts at most this many rows.
const MAX_CHUNK_LENGTH: usize = 128;

/// The high and low half of the key, the fingerprint and the tick, each little-endian.
type Row = [[u8; 8]; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct StoredResult {
    /// A hash of the operations, which detects a key that is reused with another body.
    pub fingerprint: u64,
    pub tick: u64,
}

fn get_key(row: &Row) -> CommandKey {
    let [high, low] = [row[0], row[1]].map(|half| u128::from(u64::from_le_bytes(half)));
    CommandKey(high << 64 | low)
}

#[derive(Clone, Debug, Default)]
pub(super) struct KeyRows {
    chunks: VecDeque<Arc<Vec<Row>>>,
    row_count: usize,
}

impl KeyRows {
    pub fn count_rows(&self) -> usize {
        self.row_count
    }

    pub fn get_first_key(&self) -> Option<CommandKey> {
        self.chunks.front()?.first().map(get_key)
    }

    pub fn get_last_key(&self) -> Option<CommandKey> {
        self.chunks.back()?.last().map(get_key)
    }

    /// Returns the index of the chunk for `key`, and the result of a binary search in it.
    fn search_key(&self, key: CommandKey) -> Option<(usize, Result<usize, usize>)> {
        let starts_before = |chunk: &Arc<Vec<Row>>| get_key(&chunk[0]) <= key;
        // Keys are dated, so a new one usually belongs to one of the last chunks.
        let mut last_indexes = (0..self.chunks.len()).rev().take(8);
        let chunk_index = last_indexes
            .find(|&index| starts_before(&self.chunks[index]))
            .unwrap_or_else(|| self.chunks.partition_point(starts_before).saturating_sub(1));
        let chunk = self.chunks.get(chunk_index)?;
        Some((chunk_index, chunk.binary_search_by_key(&key, get_key)))
    }

    pub fn get(&self, key: CommandKey) -> Option<StoredResult> {
        let (chunk_index, row_index) = self.search_key(key)?;
        let [_, _, fingerprint, tick] =
            self.chunks[chunk_index][row_index.ok()?].map(u64::from_le_bytes);
        Some(StoredResult { fingerprint, tick })
    }

    /// Returns whether `key` was new. Otherwise nothing changes.
    pub fn insert(&mut self, key: CommandKey, result: StoredResult) -> bool {
        let row = [
            (key.0 >> 64) as u64,
            key.0 as u64,
            result.fingerprint,
            result.tick,
        ]
        .map(u64::to_le_bytes);
        match self.search_key(key) {
            None => self.chunks.push_back(Arc::new(vec![row])),
            Some((_, Ok(_))) => return false,
            Some((chunk_index, Err(row_index))) => {
                let chunk = Arc::make_mut(&mut self.chunks[chunk_index]);
                chunk.insert(row_index, row);
                if chunk.len() >= MAX_CHUNK_LENGTH {
                    // The upper half keeps the spare capacity, because it gets most insertions.
                    let lower_half = chunk.drain(..MAX_CHUNK_LENGTH / 2).collect();
                    self.chunks.insert(chunk_index, Arc::new(lower_half));
                }
            }
        }
        self.row_count += 1;
        true
    }

    pub fn remove(&mut self, key: CommandKey) {
        if let Some((chunk_index, Ok(row_index))) = self.search_key(key) {
            self.remove_row(chunk_index, row_index);
        }
    }

    pub fn pop_first(&mut self) -> Option<CommandKey> {
        self.get_first_key().inspect(|_| self.remove_row(0, 0))
    }

    fn remove_row(&mut self, chunk_index: usize, row_index: usize) {
        let chunk = Arc::make_mut(&mut self.chunks[chunk_index]);
        chunk.remove(row_index);
        if chunk.is_empty() {
            self.chunks.remove(chunk_index);
        }
        self.row_count -= 1;
    }

    pub fn measure_row_bytes(&self) -> usize {
        self.row_count * size_of::<Row>()
    }

    /// Appends the rows as one byte string.
    pub fn encode_rows(&self, buffer: &mut Vec<u8>) {
        write_value(&self.measure_row_bytes(), buffer);
        buffer.reserve_exact(self.measure_row_bytes());
        for chunk in &self.chunks {
            buffer.extend_from_slice(chunk.as_flattened().as_flattened());
        }
    }

    pub fn decode_rows(reader: &mut Reader) -> Result<Self, DecodeError> {
        let bytes: &[u8] = reader.read_value()?;
        let rows: &[Row] = bytes.as_chunks().0.as_chunks().0;
        let is_valid = size_of_val(rows) == bytes.len()
            && rows.is_sorted_by(|first, second| get_key(first) < get_key(second));
        check_field(is_valid, "key table length or order", bytes.len())?;
        let chunks = rows.chunks(MAX_CHUNK_LENGTH / 2);
        Ok(Self {
            chunks: chunks.map(|chunk| Arc::new(chunk.to_vec())).collect(),
            row_count: rows.len(),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn encode_to_vector(rows: &KeyRows) -> Vec<u8> {
        let mut buffer = Vec::new();
        rows.encode_rows(&mut buffer);
        buffer
    }

    #[test]
    fn matches_btree_and_leaves_clones_unchanged() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut rows, mut expected_keys) = (KeyRows::default(), BTreeSet::new());
        for round in 0..40 {
            let (clone, encoding) = (rows.clone(), encode_to_vector(&rows));
            for _ in 0..1000 {
                let tick = random.u64(..5000);
                let key = CommandKey(u128::from(tick) << 58);
                let result = StoredResult {
                    fingerprint: !tick,
                    tick,
                };
                assert_eq!(
                    rows.get(key),
                    expected_keys.contains(&key).then_some(result)
                );
                // The table grows for 15 rounds, then shrinks to nothing.
                match random.u8(..if round % 20 < 15 { 8 } else { 2 }) {
                    0 => assert_eq!(rows.pop_first(), expected_keys.pop_first()),
                    1 => {
                        rows.remove(key);
                        expected_keys.remove(&key);
                    }
                    _ => assert_eq!(rows.insert(key, result), expected_keys.insert(key)),
                }
                assert_eq!(rows.count_rows(), expected_keys.len());
                assert_eq!(rows.get_last_key(), expected_keys.last().copied());
            }
            assert_eq!(encode_to_vector(&clone), encoding);
            if round % 7 == 6 {
                rows = KeyRows::decode_rows(&mut Reader::new(&encode_to_vector(&rows))).unwrap();
            }
        }
    }
}
