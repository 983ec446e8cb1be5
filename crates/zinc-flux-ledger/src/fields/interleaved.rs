//! Bit packing of a whole column in eight interleaved streams, so that one SIMD lane handles each.
//!
//! | Field | Size | Content |
//! |---|---|---|
//! | widths | 1 byte per block of 32 values | The bits of each of its values, up to 64 |
//! | rows | 8 little-endian words each | The next 64 bits of each stream. Value `i` is in stream `i % 8` |
//!
//! Invariant: all streams are at the same bit offset, so every shift applies to a whole row. Zeros pad
//! the last block and the last row.

use std::array::from_fn;

use crate::codec::{DecodeError, Reader, check_field};

const STREAM_COUNT: usize = 8;
pub(super) const BLOCK_LENGTH: usize = 32;
/// The values that are packed or unpacked at a time, within the level 1 cache.
pub(super) const CHUNK_LENGTH: usize = 512;
const WORD_BITS: usize = u64::BITS as usize;
const ROW_BYTES: usize = STREAM_COUNT * size_of::<u64>();

/// One word of each stream.
type Row = [u64; STREAM_COUNT];
pub(super) type Chunk = [u64; CHUNK_LENGTH];

/// Returns the bits that the greatest of `values` needs.
#[inline(always)]
pub(super) fn measure_width(values: &[u64]) -> usize {
    (u64::BITS
        - values
            .iter()
            .fold(0, |bits, value| bits | value)
            .leading_zeros()) as usize
}

/// Appends one vector to a buffer, a chunk at a time.
pub(super) struct InterleavedWriter<'a> {
    output: &'a mut Vec<u8>,
    /// The index in `output` of the next block's width.
    width_index: usize,
    /// The incomplete row, and the bits that each of its words holds.
    open_row: Row,
    bit_count: usize,
    complete_rows: [[[u8; 8]; STREAM_COUNT]; CHUNK_LENGTH / STREAM_COUNT + 1],
}

impl<'a> InterleavedWriter<'a> {
    #[inline(always)]
    pub fn new(length: usize, output: &'a mut Vec<u8>) -> Self {
        let width_index = output.len();
        output.resize(width_index + length.div_ceil(BLOCK_LENGTH), 0);
        Self {
            output,
            width_index,
            open_row: Row::default(),
            bit_count: 0,
            complete_rows: [[[0; _]; _]; _],
        }
    }

    /// Appends the first `length` values of `chunk`. Only the last chunk may be incomplete.
    #[inline(always)]
    pub fn write_chunk(&mut self, chunk: &mut Chunk, length: usize) {
        chunk[length..].fill(0);
        let blocks = &chunk.as_chunks::<BLOCK_LENGTH>().0[..length.div_ceil(BLOCK_LENGTH)];
        let widths = &mut self.output[self.width_index..][..blocks.len()];
        self.width_index += blocks.len();
        // Reducing each block in one step would compile to gather instructions.
        let mut block_bits = [Row::default(); CHUNK_LENGTH / BLOCK_LENGTH];
        for (index, values) in chunk.as_chunks::<STREAM_COUNT>().0.iter().enumerate() {
            let bits = &mut block_bits[index * STREAM_COUNT / BLOCK_LENGTH];
            *bits = from_fn(|stream| bits[stream] | values[stream]);
        }
        let (mut open_row, mut bit_count, mut row_count) = (self.open_row, self.bit_count, 0);
        for ((block, bits), width) in blocks.iter().zip(&block_bits).zip(widths) {
            *width = measure_width(bits) as u8;
            let width = usize::from(*width);
            for values in block.as_chunks::<STREAM_COUNT>().0 {
                let row: Row = from_fn(|stream| open_row[stream] | values[stream] << bit_count);
                self.complete_rows[row_count] = row.map(u64::to_le_bytes);
                let overflow = values.map(|value| value >> 1 >> (WORD_BITS - 1 - bit_count));
                // A branch on the completion of the row would be unpredictable.
                bit_count += width;
                let kept_bits = ((bit_count / WORD_BITS) as u64).wrapping_sub(1);
                open_row = from_fn(|stream| row[stream] & kept_bits | overflow[stream]);
                (row_count, bit_count) = (row_count + bit_count / WORD_BITS, bit_count % WORD_BITS);
            }
        }
        (self.open_row, self.bit_count) = (open_row, bit_count);
        (self.output).extend_from_slice(
            self.complete_rows[..row_count]
                .as_flattened()
                .as_flattened(),
        );
    }

    pub fn finish(self) {
        if self.bit_count > 0 {
            (self.output).extend(self.open_row.into_iter().flat_map(u64::to_le_bytes));
        }
    }
}

/// An encoded vector whose structure has been validated, so that reading it cannot fail.
#[derive(Clone, Copy)]
pub(super) struct InterleavedVector<'a> {
    widths: &'a [u8],
    rows: &'a [[u8; ROW_BYTES]],
    bit_offset: usize,
}

impl<'a> InterleavedVector<'a> {
    /// Validates and skips a vector of `length` values.
    pub fn read(reader: &mut Reader<'a>, length: usize) -> Result<Self, DecodeError> {
        let widths = reader.read_bytes(length.div_ceil(BLOCK_LENGTH) as u64)?;
        let max_width = usize::from(widths.iter().copied().fold(0, u8::max));
        check_field(max_width <= WORD_BITS, "bit width", max_width)?;
        let width_sum: usize = widths.iter().copied().map(usize::from).sum();
        let row_count = (width_sum * BLOCK_LENGTH / STREAM_COUNT).div_ceil(WORD_BITS);
        let (rows, _) = reader
            .read_bytes((row_count * ROW_BYTES) as u64)?
            .as_chunks();
        Ok(Self {
            widths,
            rows,
            bit_offset: 0,
        })
    }

    /// Removes the next values and writes them to `chunk`. After the last one, `chunk` is arbitrary.
    #[inline(always)]
    pub fn read_chunk(&mut self, chunk: &mut Chunk) {
        let (blocks, _) = chunk.as_chunks_mut::<BLOCK_LENGTH>();
        let widths;
        (widths, self.widths) = self.widths.split_at(blocks.len().min(self.widths.len()));
        let mut bit_offset = self.bit_offset;
        for (block, &width) in blocks.iter_mut().zip(widths) {
            let mask = u64::MAX.unbounded_shr(u64::BITS - u32::from(width));
            for values in block.as_chunks_mut::<STREAM_COUNT>().0 {
                let (index, shift) = (bit_offset / WORD_BITS, bit_offset % WORD_BITS);
                let (low_row, high_row) = (self.load_row(index), self.load_row(index + 1));
                for stream in 0..STREAM_COUNT {
                    let high_bits = high_row[stream] << 1 << (WORD_BITS - 1 - shift);
                    values[stream] = (low_row[stream] >> shift | high_bits) & mask;
                }
                bit_offset += usize::from(width);
            }
        }
        self.bit_offset = bit_offset;
    }

    #[inline(always)]
    fn load_row(&self, index: usize) -> Row {
        let (words, _) = self.rows.get(index).unwrap_or(&[0; ROW_BYTES]).as_chunks();
        let mut row = Row::default();
        for stream in 0..STREAM_COUNT {
            row[stream] = u64::from_le_bytes(words[stream]);
        }
        row
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_values(values: &[u64]) -> Vec<u8> {
        let (mut bytes, mut chunk) = (Vec::new(), [u64::MAX; CHUNK_LENGTH]);
        let mut writer = InterleavedWriter::new(values.len(), &mut bytes);
        for values in values.chunks(CHUNK_LENGTH) {
            chunk[..values.len()].copy_from_slice(values);
            writer.write_chunk(&mut chunk, values.len());
        }
        writer.finish();
        bytes
    }

    fn decode_values(bytes: &[u8], length: usize) -> Result<Vec<u64>, DecodeError> {
        let (reader, mut values) = (&mut Reader::new(bytes), Vec::new());
        let (mut vector, mut chunk) = (InterleavedVector::read(reader, length)?, [0; CHUNK_LENGTH]);
        reader.check_end()?;
        while values.len() < length {
            vector.read_chunk(&mut chunk);
            values.extend(chunk);
        }
        values.truncate(length);
        Ok(values)
    }

    #[test]
    fn round_trips_every_width_and_survives_corruption() {
        let mut random = fastrand::Rng::with_seed(1);
        for max_width in 0..=64 {
            for length in [1, 31, 32, 33, 511, 512, 513, 2000] {
                let mut values = vec![0; length];
                for block in values.chunks_mut(BLOCK_LENGTH) {
                    let width = [max_width, random.u32(..=max_width)][random.usize(..2)];
                    block.fill_with(|| random.u64(..).unbounded_shr(64 - width));
                }
                let mut bytes = encode_values(&values);
                assert_eq!(decode_values(&bytes, length), Ok(values));
                let result = decode_values(&bytes[..bytes.len() - 1], length);
                assert_eq!(result, Err(DecodeError::Truncated));
                bytes[0] = random.u8(..);
                assert!(decode_values(&bytes, length).is_err() || bytes[0] <= 64);
            }
        }
    }

    #[test]
    fn encodes_the_documented_layout() {
        let mut values = [0; 33];
        (values[1], values[9], values[32]) = (0b101, 0b011, 0b1);
        let mut expected_bytes = vec![0; 2 + ROW_BYTES];
        expected_bytes[..2].copy_from_slice(&[3, 1]);
        (expected_bytes[2 + 8], expected_bytes[2 + 1]) = (0b011_101, 0b1_0000);
        assert_eq!(encode_values(&values), expected_bytes);
    }
}
