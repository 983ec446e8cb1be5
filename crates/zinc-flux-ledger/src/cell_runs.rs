//! Cell values as runs of equal width, which `docs/subscriptions.md` specifies.
//!
//! Invariant: the values of a packed block have one width, so any part of it becomes a run by a copy.
//! Decoding never panics or allocates.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

/// Cells are compared, packed and shared in aligned blocks of this length.
pub const BLOCK_LENGTH: usize = 64;
const VALUE_BYTES: usize = size_of::<u64>();
const DELTA_FLAG: u8 = 0x80;

/// The values of one block. Those beyond the region's last cell are zero.
pub type BlockValues = [u64; BLOCK_LENGTH];

/// Returns the hash by which two nodes compare a block.
pub fn hash_block(values: &BlockValues) -> u64 {
    xxh3_64(values.map(u64::to_le_bytes).as_flattened())
}

/// A block's values or their changes, as offsets from the least one.
#[derive(Debug, Default)]
pub struct PackedBlock {
    base: i64,
    width: usize,
    is_delta: bool,
    offsets: Vec<u8>,
}

impl PackedBlock {
    /// Replaces the contents. With `is_delta`, a decoder adds `values` to its own, modulo 2^64.
    pub fn pack_values(&mut self, values: &BlockValues, is_delta: bool) {
        let signed_values = values.iter().map(|value| value.cast_signed());
        let (min, max) = signed_values.fold((i64::MAX, i64::MIN), |(min, max), value| {
            (min.min(value), max.max(value))
        });
        let width = (u64::BITS - max.abs_diff(min).leading_zeros()).div_ceil(8) as usize;
        // Each store overwrites the unused bytes of the previous one.
        let mut bytes = [0; BLOCK_LENGTH * VALUE_BYTES];
        for (index, value) in values.iter().enumerate() {
            let offset = value.wrapping_sub(min.cast_unsigned());
            bytes[index * width..][..VALUE_BYTES].copy_from_slice(&offset.to_le_bytes());
        }
        self.offsets.clear();
        (self.offsets).extend_from_slice(&bytes[..BLOCK_LENGTH * width]);
        (self.base, self.width, self.is_delta) = (min, width, is_delta);
    }

    /// Returns the bytes per value.
    pub fn get_width(&self) -> usize {
        self.width
    }
}

/// Appends runs in ascending order of their positions.
pub struct RunWriter<'a> {
    output: &'a mut Vec<u8>,
    end_position: usize,
}

impl<'a> RunWriter<'a> {
    /// Starts at position 0.
    pub fn new(output: &'a mut Vec<u8>) -> Self {
        Self {
            output,
            end_position: 0,
        }
    }

    /// Appends the non-empty `part` of `block`, for the values from `position` on.
    pub fn write_run(&mut self, position: usize, block: &PackedBlock, part: Range<usize>) {
        let skipped_count = position.strict_sub(self.end_position);
        self.end_position = position + part.len();
        self.write_varint(skipped_count as u64);
        let flags = block.width as u8 | if block.is_delta { DELTA_FLAG } else { 0 };
        self.output.extend([part.len() as u8, flags]);
        self.write_varint(((block.base << 1) ^ (block.base >> 63)).cast_unsigned());
        (self.output)
            .extend_from_slice(&block.offsets[part.start * block.width..part.end * block.width]);
    }

    fn write_varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.output.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.output.push(value as u8);
    }
}

/// A run is truncated, too wide, or beyond the selected cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a run of cell values is truncated, too wide, or beyond the selected cells")]
pub struct MalformedRun;

/// Consecutive values or changes.
pub struct Run<'a> {
    /// The positions of its values.
    pub positions: Range<usize>,
    base: u64,
    width: usize,
    is_delta: bool,
    offsets: &'a [u8],
}

impl Run<'_> {
    /// Sets or changes `values`, which are those at the run's positions.
    pub fn apply_to(&self, values: &mut [u64]) {
        let mut bytes = [0; BLOCK_LENGTH * VALUE_BYTES];
        bytes[..self.offsets.len()].copy_from_slice(self.offsets);
        let offset_mask = u64::MAX.unbounded_shr(64 - 8 * self.width as u32);
        let previous_mask = if self.is_delta { u64::MAX } else { 0 };
        for (index, value) in values[..self.positions.len()].iter_mut().enumerate() {
            let word = bytes[index * self.width..].first_chunk();
            let offset = u64::from_le_bytes(*word.expect("a run has at most one block"));
            *value = (*value & previous_mask)
                .wrapping_add(self.base)
                .wrapping_add(offset & offset_mask);
        }
    }
}

/// Reads the runs of a selection.
pub struct RunReader<'a> {
    input: &'a [u8],
    end_position: usize,
    value_count: usize,
}

impl<'a> RunReader<'a> {
    /// No run may exceed `value_count`.
    pub fn new(input: &'a [u8], value_count: usize) -> Self {
        Self {
            input,
            end_position: 0,
            value_count,
        }
    }

    /// Returns the next run, or `None` at the end of the input.
    pub fn read_run(&mut self) -> Result<Option<Run<'a>>, MalformedRun> {
        if self.input.is_empty() {
            return Ok(None);
        }
        self.decode_run().map(Some).ok_or(MalformedRun)
    }

    fn decode_run(&mut self) -> Option<Run<'a>> {
        let start = (self.end_position).checked_add(self.read_varint()?.try_into().ok()?)?;
        let count = usize::from(*self.input.split_off_first()?);
        let flags = *self.input.split_off_first()?;
        let (width, zigzag) = (usize::from(flags & !DELTA_FLAG), self.read_varint()?);
        self.end_position = start.checked_add(count)?;
        let is_valid = (1..=BLOCK_LENGTH).contains(&count)
            && width <= VALUE_BYTES
            && self.end_position <= self.value_count;
        is_valid.then_some(Run {
            positions: start..self.end_position,
            base: (zigzag >> 1) ^ (zigzag & 1).wrapping_neg(),
            width,
            is_delta: flags & DELTA_FLAG != 0,
            offsets: self.input.split_off(..count * width)?,
        })
    }

    fn read_varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = *self.input.split_off_first()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }
}
