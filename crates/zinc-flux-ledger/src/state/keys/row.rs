//! The encoding of stored results. A row holds one key, or a run of consecutive keys.
//!
//! A row is the key's suffix, its fingerprint, its tick, and a length with that many bytes. Those
//! are empty for an applied command without outputs, and otherwise its outcome. If they start with
//! [`RUN_PREFIX`], the fingerprints of the following keys come next, which were all applied in the
//! same tick without outputs.
//!
//! Invariant: a run stays within one aligned block of keys, so the block finds its row.

use crate::CommandKey;
use crate::codec::{DecodeError, Reader, write_integer};

/// A row omits the leading bytes of its key, which equal the bucket's ID.
const SUFFIX_BYTES: usize = 11;
pub(super) const SUFFIX_BITS: usize = 8 * SUFFIX_BYTES;
/// With this many keys, the length of a run still takes one byte, which can be changed in place.
pub(super) const BLOCK_LENGTH: u128 = 32;
const FINGERPRINT_BYTES: usize = size_of::<u32>();
pub(super) const MIN_ROW_BYTES: usize = SUFFIX_BYTES + FINGERPRINT_BYTES + 2;
/// No outcome's encoding starts with it.
const RUN_PREFIX: u8 = u8::MAX - 1;

pub(super) fn get_suffix(key: CommandKey) -> u128 {
    key.0 & ((1 << SUFFIX_BITS) - 1)
}

pub(super) fn get_block(suffix: u128) -> u128 {
    suffix / BLOCK_LENGTH
}

/// Reads only the first suffix of the row at the start of `bytes`.
#[inline]
pub(super) fn read_suffix(bytes: &[u8]) -> u128 {
    let mut suffix = [0; 16];
    suffix[16 - SUFFIX_BYTES..].copy_from_slice(&bytes[..SUFFIX_BYTES]);
    u128::from_be_bytes(suffix)
}

#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub suffix: u128,
    /// A hash of the operations, which detects a key that is reused with another body.
    pub fingerprint: u32,
    /// The distance from the bucket's first tick.
    pub tick_offset: u64,
    pub body: &'a [u8],
}

impl<'a> Row<'a> {
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let header = reader.read_bytes((SUFFIX_BYTES + FINGERPRINT_BYTES) as u64)?;
        let (tick_offset, body_length) = (reader.read_integer()?, reader.read_integer()?);
        Ok(Self {
            suffix: read_suffix(header),
            fingerprint: u32::from_le_bytes(*header.last_chunk().expect("the header has one")),
            tick_offset,
            body: reader.read_bytes(body_length)?,
        })
    }

    #[inline]
    pub fn write(&self, rows: &mut Vec<u8>) {
        rows.extend_from_slice(&self.suffix.to_be_bytes()[16 - SUFFIX_BYTES..]);
        rows.extend_from_slice(&self.fingerprint.to_le_bytes());
        write_integer(self.tick_offset, rows);
        write_integer(self.body.len() as u64, rows);
        rows.extend_from_slice(self.body);
    }

    #[inline]
    fn get_later_fingerprints(&self) -> Option<&'a [[u8; FINGERPRINT_BYTES]]> {
        Some(self.body.strip_prefix(&[RUN_PREFIX])?.as_chunks().0)
    }

    #[inline]
    pub fn count_keys(&self) -> usize {
        1 + self.get_later_fingerprints().map_or(0, <[_]>::len)
    }

    pub fn get_last_suffix(&self) -> u128 {
        self.suffix + (self.count_keys() - 1) as u128
    }

    /// Returns whether a decoded row keeps the invariant.
    pub fn is_valid(&self) -> bool {
        self.get_later_fingerprints().is_none_or(|fingerprints| {
            !fingerprints.is_empty()
                && self.body.len() == 1 + size_of_val(fingerprints)
                && get_block(self.suffix) == get_block(self.get_last_suffix())
        })
    }

    /// Returns the row that the key with `suffix` would have alone, if this one holds it.
    #[inline]
    pub fn select_key(self, suffix: u128) -> Option<Self> {
        let Some(fingerprints) = self.get_later_fingerprints() else {
            return (suffix == self.suffix).then_some(self);
        };
        let fingerprint = match usize::try_from(suffix.checked_sub(self.suffix)?).ok()? {
            0 => self.fingerprint,
            index => u32::from_le_bytes(*fingerprints.get(index - 1)?),
        };
        Some(Self {
            suffix,
            fingerprint,
            body: &[],
            ..self
        })
    }

    /// Iterates over the row of each key.
    pub fn split_keys(self) -> impl Iterator<Item = Self> {
        (self.suffix..=self.get_last_suffix()).filter_map(move |suffix| self.select_key(suffix))
    }

    /// Returns whether the key of `next`, which has its own row, can join this one instead.
    #[inline]
    pub fn is_continued_by(&self, next: &Row) -> bool {
        next.suffix == self.get_last_suffix() + 1
            && get_block(next.suffix) == get_block(self.suffix)
            && next.tick_offset == self.tick_offset
            && next.body.is_empty()
            && (self.body.is_empty() || self.get_later_fingerprints().is_some())
    }
}

/// Adds keys to the last of `rows`, whose body has `body_length` bytes.
#[inline]
pub(super) fn extend_run(rows: &mut Vec<u8>, body_length: usize, fingerprints: &[u32]) {
    let body_offset = rows.len() - body_length;
    if body_length == 0 {
        rows.push(RUN_PREFIX);
    }
    rows.extend(
        fingerprints
            .iter()
            .flat_map(|fingerprint| fingerprint.to_le_bytes()),
    );
    update_body_length(rows, body_offset);
}

/// Makes the last of `rows`, whose body starts at `body_offset`, end with them.
#[inline]
pub(super) fn update_body_length(rows: &mut [u8], body_offset: usize) {
    // This is the one-byte form of `write_integer`.
    rows[body_offset - 1] = ((rows.len() - body_offset) as u8) << 1 | 1;
}
