//! Byte-level encoding shared by records, frames and snapshots.
//!
//! Invariant: decoding never panics, and allocates only after the input has been validated.

mod block;
mod packed;
mod section;
mod unpack;

pub(crate) use block::{BLOCK_LENGTH, encode_block};
pub(crate) use packed::{PackedVector, Update, encode_vector};
pub(crate) use section::{
    for_each_section_vector, read_section, write_section_quantity, write_section_vector,
};
use serde::{Deserialize, Serialize};

/// Why bytes are not a valid record, frame or snapshot.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum DecodeError {
    #[error("the input ends within a field")]
    Truncated,
    #[error("{field} {value} is invalid")]
    InvalidValue { field: &'static str, value: u64 },
    #[error(
        "format version {version} is not supported; this release reads versions up to {MAX_FORMAT_VERSION}, so use a later one"
    )]
    UnsupportedVersion { version: u8 },
    #[error("malformed structure: {0}")]
    Structure(#[from] postcard::Error),
    #[error("the cells of region {region} do not sum to their logged total")]
    UnbalancedCells { region: crate::RegionId },
    #[error(transparent)]
    Blob(#[from] zinc_flux_blob::BlobError),
    #[error(transparent)]
    Manifest(#[from] zinc_flux_blob::ManifestError),
}

/// The first byte of every record, frame and snapshot, until the world activates a later format.
pub const FORMAT_VERSION: u8 = 4;
/// The latest format that this release reads, and writes once it is activated.
pub(crate) const MAX_FORMAT_VERSION: u8 = FORMAT_VERSION;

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
    version: u8,
}

impl<'a> Reader<'a> {
    /// Reads `bytes` of [`FORMAT_VERSION`].
    pub fn new(bytes: &'a [u8]) -> Self {
        Self::with_version(bytes, FORMAT_VERSION)
    }

    /// Reads `bytes` of the format `version`.
    pub fn with_version(bytes: &'a [u8], version: u8) -> Self {
        Self { bytes, version }
    }

    /// Starts after the leading version of a stored record or snapshot, which may be an earlier one.
    #[inline]
    pub fn open_versioned(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Self::new(bytes);
        match reader.read_byte()? {
            version @ 1..=MAX_FORMAT_VERSION => Ok(Self { version, ..reader }),
            version => Err(DecodeError::UnsupportedVersion { version }),
        }
    }

    /// Returns the format version of the input.
    pub fn get_version(&self) -> u8 {
        self.version
    }

    /// Returns the bytes that have not been read.
    pub fn get_remainder(&self) -> &'a [u8] {
        self.bytes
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

    /// Reads an integer written by [`write_integer`].
    #[inline(always)]
    pub fn read_integer(&mut self) -> Result<u64, DecodeError> {
        // Most fields always fit one byte, and a predicted branch shortens the dependency chain.
        if let [byte, rest @ ..] = self.bytes
            && byte & 1 == 1
        {
            self.bytes = rest;
            return Ok(u64::from(byte >> 1));
        }
        let word = unpack::load_word(self.bytes, 0);
        let byte_count = (word | 0x100).trailing_zeros() + 1;
        let bytes = self.read_bytes(byte_count.into())?;
        Ok(match byte_count {
            9 => unpack::load_word(bytes, 1),
            _ => (word >> byte_count) & ((1 << (7 * byte_count)) - 1),
        })
    }

    #[inline(always)]
    pub fn read_bytes(&mut self, length: u64) -> Result<&'a [u8], DecodeError> {
        let length = usize::try_from(length).map_err(|_| DecodeError::Truncated)?;
        self.bytes.split_off(..length).ok_or(DecodeError::Truncated)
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

/// Appends a link or quantity index, which is below 2^15, in one or two bytes.
#[inline]
pub(crate) fn write_index(index: usize, output: &mut Vec<u8>) {
    if index < 0x80 {
        output.push(index as u8);
    } else {
        output.extend([index as u8 | 0x80, (index >> 7) as u8]);
    }
}

/// Appends `value` in 1 to 9 bytes. The trailing zeros of the first byte count the further bytes,
/// so unlike LEB128 it is read without a branch per byte.
#[inline]
pub(crate) fn write_integer(value: u64, output: &mut Vec<u8>) {
    let byte_count = (value | 1).ilog2() as usize / 7 + 1;
    if byte_count > 8 {
        output.push(0);
        output.extend(value.to_le_bytes());
    } else {
        output.extend(((value << 1 | 1) << (byte_count - 1)).to_le_bytes());
        output.truncate(output.len() - 8 + byte_count);
    }
}

/// Appends the postcard encoding of `value`.
#[inline]
pub(crate) fn write_value(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(output))
        .expect("ledger types always serialize into a Vec");
}

/// Serializes `bytes` with one copy, instead of byte by byte.
pub(crate) fn serialize_bytes<S: serde::Serializer>(
    bytes: &[u8],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// Most writes are integers of up to three bytes, which need no call of `memcpy`.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            [first, second] => self.0.extend([first, second]),
            [first, second, third] => self.0.extend([first, second, third]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Returns a well-distributed hash of `value` (SplitMix64). Stored worlds depend on its results.
#[inline]
pub const fn mix_bits(value: u64) -> u64 {
    let mut bits = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_round_trip_at_every_length_boundary() {
        for value in (0..64)
            .flat_map(|shift| [(1 << shift) - 1, 1 << shift])
            .chain([u64::MAX])
        {
            let mut bytes = Vec::new();
            write_integer(value, &mut bytes);
            let mut reader = Reader::new(&bytes);
            assert_eq!(
                (reader.read_integer(), reader.is_empty()),
                (Ok(value), true)
            );
            bytes.pop();
            assert_eq!(
                Reader::new(&bytes).read_integer(),
                Err(DecodeError::Truncated)
            );
        }
    }
}
