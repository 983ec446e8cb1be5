//! The record that a leader's writes currently join.
//!
//! Invariant: it starts with the format version.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use zinc_flux_prefetch::RecordArena;

use crate::WriteError;
use crate::codec::FORMAT_VERSION;
use crate::limits::MAX_RECORD_WRITE_BYTES;

/// A larger record takes the buffer of the open record with it.
const MAX_COPIED_RECORD_BYTES: usize = 64 << 10;

/// It dereferences to its bytes, to which entries are appended.
pub(crate) struct OpenRecord {
    bytes: Vec<u8>,
    /// The leading bytes that do not count against [`MAX_RECORD_WRITE_BYTES`].
    exempt_byte_count: usize,
    /// The bytes of the accounts that its refused commands have copied before their rollback.
    pub refused_carry_bytes: usize,
    /// Whether its frames need nothing from the committed state.
    is_deferrable: bool,
    /// The wrapping sum of the tags of its inputs, and that of the latest sealed record.
    pub input_tag_sum: u64,
    pub sealed_tag_sum: u64,
    sealed_records: RecordArena,
}

impl OpenRecord {
    pub fn new(format_version: u8) -> Self {
        Self {
            bytes: vec![format_version],
            exempt_byte_count: 0,
            refused_carry_bytes: 0,
            is_deferrable: true,
            input_tag_sum: 0,
            sealed_tag_sum: 0,
            sealed_records: RecordArena::default(),
        }
    }

    pub fn count_entry_bytes(&self) -> usize {
        self.bytes.len() - size_of_val(&FORMAT_VERSION)
    }

    pub fn is_deferrable(&self) -> bool {
        self.is_deferrable
    }

    /// Makes the record's frames wait until the committed state has applied it.
    pub fn forbid_deferral(&mut self) {
        self.is_deferrable = false;
    }

    #[inline]
    pub fn add_input_tag(&mut self, tag: u64) {
        self.input_tag_sum = self.input_tag_sum.wrapping_add(tag);
    }

    /// Exempts the present entries from the size limit.
    pub fn exempt_entries(&mut self) {
        self.exempt_byte_count = self.bytes.len();
    }

    pub fn clear_exemption(&mut self) {
        self.exempt_byte_count = 0;
    }

    /// Returns the bytes that count against [`MAX_RECORD_WRITE_BYTES`].
    #[inline]
    pub fn count_write_bytes(&self) -> usize {
        self.bytes.len() - self.exempt_byte_count
    }

    /// Refuses a further write once the record is full.
    #[inline]
    pub fn check_size(&self) -> Result<(), WriteError> {
        match self.count_write_bytes() {
            ..=MAX_RECORD_WRITE_BYTES => Ok(()),
            byte_count => Err(WriteError::RecordFull { byte_count }),
        }
    }

    /// Returns the record, and begins the next.
    pub fn seal(&mut self) -> Bytes {
        (self.exempt_byte_count, self.is_deferrable) = (0, true);
        self.refused_carry_bytes = 0;
        self.sealed_tag_sum = std::mem::take(&mut self.input_tag_sum);
        if self.bytes.len() > MAX_COPIED_RECORD_BYTES {
            self.bytes.shrink_to_fit();
            let next_bytes = vec![self.bytes[0]];
            return std::mem::replace(&mut self.bytes, next_bytes).into();
        }
        let record = self.sealed_records.copy_record(&self.bytes);
        self.bytes.truncate(size_of_val(&FORMAT_VERSION));
        record
    }
}

impl Deref for OpenRecord {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.bytes
    }
}

impl DerefMut for OpenRecord {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }
}
