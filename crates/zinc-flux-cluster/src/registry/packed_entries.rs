//! An immutable, sorted run of registry entries, which is searched in its stored encoding.
//!
//! The encoding is a 32-bit row count, then a 64-bit minimum and a width in bytes for each column, the
//! rows, and 8 bytes of padding. A row holds each column's difference from its minimum. Integers are
//! little-endian.

use std::sync::OnceLock;

use bytes::{Buf, BufMut, Bytes};
use zinc_flux_blob::Blob;
use zinc_flux_ledger::{AccountId, AccountPointer, RegionId};
use zinc_flux_replication::LogId;

use crate::message::RegistryEntry;

const COLUMN_COUNT: usize = 5;
const HEADER_BYTES: usize = 4 + 9 * COLUMN_COUNT;
/// It lets each value be read or written as a whole `u64`.
const PADDING_BYTES: usize = 8;

/// The account, the region, the version, and the term and index of the grant. No grant has index 0.
pub(super) type Row = [u64; COLUMN_COUNT];

pub(super) fn to_row(account: AccountId, entry: RegistryEntry) -> Row {
    let (pointer, grant) = (entry.pointer, entry.grant.unwrap_or_default());
    [
        account.0,
        pointer.region.0.into(),
        pointer.version,
        grant.term,
        grant.index,
    ]
}

pub(super) fn to_entry([_, region, version, term, index]: Row) -> RegistryEntry {
    let region = RegionId(region as u32);
    RegistryEntry {
        pointer: AccountPointer { region, version },
        grant: (index > 0).then_some(LogId { term, index }),
    }
}

#[derive(Clone, Copy, Default)]
struct Column {
    minimum: u64,
    mask: u64,
    /// The position of the column's value in the first row.
    offset: usize,
}

#[derive(Default)]
pub(super) struct PackedEntries {
    encoding: Bytes,
    row_count: usize,
    row_bytes: usize,
    columns: [Column; COLUMN_COUNT],
    /// It is created for the first snapshot, so that later ones need no hashing.
    blob: OnceLock<Blob>,
}

impl PackedEntries {
    /// `rows` must be in ascending order of account.
    pub fn from_rows(rows: &[Row]) -> Self {
        let (mut minimums, mut maximums) = ([u64::MAX; COLUMN_COUNT], [0; COLUMN_COUNT]);
        for row in rows {
            minimums = std::array::from_fn(|index| minimums[index].min(row[index]));
            maximums = std::array::from_fn(|index| maximums[index].max(row[index]));
        }
        let widths: [usize; COLUMN_COUNT] = std::array::from_fn(|index| {
            8 - maximums[index]
                .saturating_sub(minimums[index])
                .leading_zeros() as usize
                / 8
        });
        let byte_count = HEADER_BYTES + rows.len() * widths.iter().sum::<usize>() + PADDING_BYTES;
        let mut encoding = Vec::with_capacity(byte_count);
        encoding.put_u32_le(rows.len() as u32);
        for (minimum, width) in minimums.into_iter().zip(widths) {
            encoding.put_u64_le(minimum);
            encoding.put_u8(width as u8);
        }
        encoding.resize(byte_count, 0);
        let mut offset = HEADER_BYTES;
        for row in rows {
            for index in 0..COLUMN_COUNT {
                let difference = row[index] - minimums[index];
                encoding[offset..][..8].copy_from_slice(&difference.to_le_bytes());
                offset += widths[index];
            }
        }
        Self::decode(encoding.into()).expect("the encoding has the size that its header states")
    }

    /// Returns `None` if the size of `encoding` contradicts its header.
    fn decode(encoding: Bytes) -> Option<Self> {
        let mut header = encoding.get(..HEADER_BYTES)?;
        let (row_count, mut row_bytes) = (header.get_u32_le() as usize, 0);
        let mut columns = [Column::default(); COLUMN_COUNT];
        for column in &mut columns {
            let (minimum, width) = (header.get_u64_le(), u32::from(header.get_u8()));
            *column = Column {
                minimum,
                mask: u64::MAX.unbounded_shr(u64::BITS.checked_sub(8 * width)?),
                offset: HEADER_BYTES + row_bytes,
            };
            row_bytes += width as usize;
        }
        let is_valid = encoding.len() == HEADER_BYTES + row_count * row_bytes + PADDING_BYTES
            && (row_bytes > 0 || row_count <= 1);
        is_valid.then_some(Self {
            encoding,
            row_count,
            row_bytes,
            columns,
            blob: OnceLock::new(),
        })
    }

    /// Reads `blob`, which may wait for a disk.
    pub fn from_blob(blob: Blob) -> Result<Self, String> {
        let encoding = blob.read().map_err(|error| error.to_string())?;
        // The copy keeps one page from pinning the buffer of a whole snapshot.
        let entries = Self::decode(Bytes::copy_from_slice(&encoding))
            .ok_or_else(|| format!("blob {} is not a page of entries", blob.get_id()))?;
        entries.blob.get_or_init(|| blob);
        Ok(entries)
    }

    /// Returns `None` if there is no entry.
    pub fn to_blob(&self) -> Option<Blob> {
        let create_blob = || Blob::new(self.encoding.clone());
        (self.row_count > 0).then(|| self.blob.get_or_init(create_blob).clone())
    }

    pub fn count_rows(&self) -> usize {
        self.row_count
    }

    #[inline]
    fn read_value(&self, row_index: usize, column: Column) -> u64 {
        let bytes = &self.encoding[column.offset + row_index * self.row_bytes..];
        let word = u64::from_le_bytes(*bytes.first_chunk().expect("the encoding is padded"));
        column.minimum.wrapping_add(word & column.mask)
    }

    #[inline]
    fn read_row(&self, row_index: usize) -> Row {
        std::array::from_fn(|index| self.read_value(row_index, self.columns[index]))
    }

    pub fn list_rows(&self) -> impl Iterator<Item = Row> {
        (0..self.row_count).map(|index| self.read_row(index))
    }

    pub fn find_entry(&self, account: AccountId) -> Option<RegistryEntry> {
        let (mut index, mut length) = (0, self.row_count);
        while length > 1 {
            let middle = index + length / 2;
            if self.read_value(middle, self.columns[0]) <= account.0 {
                index = middle;
            }
            length -= length / 2;
        }
        let row = (length > 0).then(|| self.read_row(index))?;
        (row[0] == account.0).then(|| to_entry(row))
    }
}
