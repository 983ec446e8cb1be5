//! Byte-level encoding shared by records, frames and snapshots.
//!
//! Invariant: decoding never panics, and allocates only after the input has been validated.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod block;
mod packed;

pub(crate) use block::Update;
pub(crate) use packed::{PackedVector, encode_difference, encode_signed_difference, encode_vector};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_QUANTITY_COUNT;

/// Why bytes are not a valid record, frame or snapshot.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum DecodeError {
    #[error("the input ends within a field")]
    Truncated,
    #[error("{field} {value} is invalid")]
    InvalidValue { field: &'static str, value: u64 },
    #[error("format version {version} is not supported; expected {FORMAT_VERSION}")]
    UnsupportedVersion { version: u8 },
    #[error("malformed structure: {0}")]
    Structure(#[from] postcard::Error),
}

/// The first byte of every record, frame and snapshot.
pub const FORMAT_VERSION: u8 = 1;

/// Returns an error that names `field` and `value` unless `is_valid`.
#[inline]
pub(crate) fn check_field(
    is_valid: bool,
    field: &'static str,
    value: usize,
) -> Result<(), DecodeError> {
    if is_valid {
        Ok(())
    } else {
        Err(DecodeError::InvalidValue {
            field,
            value: value as u64,
        })
    }
}

/// A cursor over untrusted bytes.
pub(crate) struct Reader<'a> {
    bytes: &'a [u8],
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes }
    }

    /// Starts after the leading [`FORMAT_VERSION`].
    #[inline]
    pub fn open_versioned(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Self::new(bytes);
        match reader.read_byte()? {
            FORMAT_VERSION => Ok(reader),
            version => Err(DecodeError::UnsupportedVersion { version }),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn check_end(&self) -> Result<(), DecodeError> {
        check_field(self.is_empty(), "trailing byte count", self.bytes.len())
    }

    #[inline]
    pub fn read_byte(&mut self) -> Result<u8, DecodeError> {
        self.bytes
            .split_off_first()
            .copied()
            .ok_or(DecodeError::Truncated)
    }

    /// Reads an index written by [`write_index`] and checks that it is below `count`.
    #[inline]
    pub fn read_index(&mut self, field: &'static str, count: usize) -> Result<usize, DecodeError> {
        let mut index = usize::from(self.read_byte()?);
        if index >= 0x80 {
            index = (index & 0x7f) | usize::from(self.read_byte()?) << 7;
        }
        check_field(index < count, field, index)?;
        Ok(index)
    }

    /// Reads a value written by [`write_value`].
    #[inline]
    pub fn read_value<T: Deserialize<'a>>(&mut self) -> Result<T, DecodeError> {
        let (value, rest) = postcard::take_from_bytes(self.bytes)?;
        self.bytes = rest;
        Ok(value)
    }

    /// Reads a value and also returns its encoding.
    pub fn read_value_with_bytes<T: Deserialize<'a>>(
        &mut self,
    ) -> Result<(T, &'a [u8]), DecodeError> {
        let start = self.bytes;
        let value = self.read_value()?;
        Ok((value, &start[..start.len() - self.bytes.len()]))
    }
}

/// Calls `visit(quantity, values)` for each quantity index and vector of `length` values in `bytes`.
#[inline(always)]
pub(crate) fn read_quantity_vectors<'a>(
    bytes: &'a [u8],
    length: usize,
    mut visit: impl FnMut(usize, PackedVector<'a>),
) -> Result<(), DecodeError> {
    let mut reader = Reader::new(bytes);
    while !reader.is_empty() {
        let quantity = reader.read_index("quantity", MAX_QUANTITY_COUNT)?;
        visit(quantity, PackedVector::read(&mut reader, length)?);
    }
    Ok(())
}

/// Appends a link or quantity index, which is below 2^15, in one or two bytes.
#[inline]
pub(crate) fn write_index(index: usize, output: &mut Vec<u8>) {
    if index < 0x80 {
        output.push(index as u8);
    } else {
        output.extend([index as u8 | 0x80, (index >> 7) as u8]);
    }
}

/// Appends the postcard encoding of `value`.
pub(crate) fn write_value(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("ledger types always serialize into a Vec");
}

/// Returns a well-distributed hash of `value` (the SplitMix64 finalizer).
#[inline]
pub(crate) const fn mix_bits(value: u64) -> u64 {
    let mut bits = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
