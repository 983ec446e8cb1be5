//! An immutable run of packed accounts.
//!
//! Invariant: a page has at least one row, its IDs ascend strictly, and every row is valid.

use std::sync::{Arc, OnceLock};

use zinc_flux_blob::Blob;

use super::row::RowTail;
use crate::AccountId;
use crate::codec::{DecodeError, Reader, check_field, write_integer};

/// A page is cut at twice this size, so that its offsets fit 16 bits.
const TARGET_PAGE_BYTES: usize = 32 << 10;

pub(super) struct Page {
    ids: Box<[AccountId]>,
    /// The start of each row in `rows`.
    offsets: Box<[u16]>,
    rows: Box<[u8]>,
    /// A pointer version since which none of its accounts has left. Snapshots omit it.
    pub arrival_version: u64,
    /// Its encoding, once a snapshot has needed it.
    blob: OnceLock<Blob>,
}

impl Page {
    pub fn get_ids(&self) -> &[AccountId] {
        &self.ids
    }

    #[inline]
    pub fn get_row(&self, index: usize) -> &[u8] {
        let end = (self.offsets.get(index + 1)).map_or(self.rows.len(), |&end| end.into());
        &self.rows[self.offsets[index].into()..end]
    }

    pub fn list_rows(&self) -> impl Iterator<Item = (AccountId, &[u8])> {
        (self.ids.iter().enumerate()).map(|(index, &id)| (id, self.get_row(index)))
    }

    pub fn measure_memory(&self) -> usize {
        size_of_val(&*self.ids) + size_of_val(&*self.offsets) + self.rows.len()
    }

    /// Returns the result of [`get_blob`](Self::get_blob), if the page has been encoded.
    pub fn find_blob(&self) -> Option<&Blob> {
        self.blob.get()
    }

    /// Returns the blob that holds the row count, each ID's increment with its row's size, and the rows.
    pub fn get_blob(&self) -> &Blob {
        self.blob.get_or_init(|| {
            let mut encoding = Vec::with_capacity(self.measure_memory());
            write_integer(self.ids.len() as u64, &mut encoding);
            let mut previous_id = 0;
            for (id, row) in self.list_rows() {
                write_integer(id.0 - previous_id, &mut encoding);
                write_integer(row.len() as u64, &mut encoding);
                previous_id = id.0;
            }
            encoding.extend_from_slice(&self.rows);
            Blob::new(encoding.into())
        })
    }

    /// Decodes the `encoding` that `blob` holds, if that is given. `check_row` validates each row.
    pub fn decode(
        blob: Option<&Blob>,
        encoding: &[u8],
        mut check_row: impl FnMut(&[u8]) -> Result<RowTail, DecodeError>,
    ) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(encoding);
        let row_count = reader.read_integer()? as usize;
        let is_valid = (1..=encoding.len()).contains(&row_count);
        check_field(is_valid, "page row count", row_count)?;
        let (mut ids, mut offsets) = (Vec::with_capacity(row_count), Vec::with_capacity(row_count));
        let (mut previous_id, mut offset) = (0u64, 0usize);
        for index in 0..row_count {
            let id = previous_id.wrapping_add(reader.read_integer()?);
            check_field(index == 0 || id > previous_id, "account ID", id as usize)?;
            check_field(offset <= u16::MAX.into(), "row offset", offset)?;
            ids.push(AccountId(id));
            offsets.push(offset as u16);
            (previous_id, offset) = (id, offset.saturating_add(reader.read_integer()? as usize));
        }
        let rows = reader.get_remainder();
        check_field(rows.len() == offset, "page row bytes", rows.len())?;
        let page = Self {
            ids: ids.into(),
            offsets: offsets.into(),
            rows: rows.into(),
            arrival_version: 0,
            blob: blob.cloned().map_or_else(OnceLock::new, OnceLock::from),
        };
        (page.list_rows()).try_for_each(|(_, row)| check_row(row).map(drop))?;
        Ok(page)
    }
}

/// Cuts rows, which arrive in ascending order of ID, into pages of half to twice the target size.
pub(super) struct PageBuilder {
    target_row_count: usize,
    pages: Vec<Arc<Page>>,
    ids: Vec<AccountId>,
    offsets: Vec<u16>,
    rows: Vec<u8>,
    arrival_versions: Vec<u64>,
}

impl PageBuilder {
    pub fn new(target_row_count: usize) -> Self {
        Self {
            target_row_count,
            pages: Vec::new(),
            ids: Vec::new(),
            offsets: Vec::new(),
            rows: Vec::new(),
            arrival_versions: Vec::new(),
        }
    }

    /// Returns whether rows await their page.
    pub fn has_open_rows(&self) -> bool {
        !self.ids.is_empty()
    }

    /// Appends an unchanged page. There must be no open rows.
    pub fn push_page(&mut self, page: &Arc<Page>) {
        self.pages.push(page.clone());
    }

    pub fn push_row(&mut self, id: AccountId, row: &[u8], arrival_version: u64) {
        self.ids.push(id);
        self.offsets.push(self.rows.len() as u16);
        self.rows.extend_from_slice(row);
        self.arrival_versions.push(arrival_version);
        while self.ids.len() >= 2 * self.target_row_count
            || self.rows.len() >= 2 * TARGET_PAGE_BYTES
        {
            self.cut_page(self.ids.len().div_ceil(2));
        }
    }

    /// Ends the open page, unless it is so small that it should absorb the next one.
    pub fn end_page(&mut self) {
        if 2 * self.ids.len() >= self.target_row_count || 2 * self.rows.len() >= TARGET_PAGE_BYTES {
            self.cut_page(self.ids.len());
        }
    }

    pub fn finish(mut self) -> Vec<Arc<Page>> {
        if self.has_open_rows() {
            self.cut_page(self.ids.len());
        }
        self.pages
    }

    fn cut_page(&mut self, row_count: usize) {
        let end = (self.offsets.get(row_count)).map_or(self.rows.len(), |&end| end.into());
        self.pages.push(Arc::new(Page {
            ids: self.ids.drain(..row_count).collect(),
            offsets: self.offsets.drain(..row_count).collect(),
            rows: self.rows[..end].into(),
            arrival_version: self.arrival_versions.drain(..row_count).max().unwrap_or(0),
            blob: OnceLock::new(),
        }));
        self.rows.drain(..end);
        (self.offsets.iter_mut()).for_each(|offset| *offset -= end as u16);
    }
}
