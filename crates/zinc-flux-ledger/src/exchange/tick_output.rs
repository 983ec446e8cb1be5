//! What a sealed tick will tell its neighbors.
//!
//! It is encoded on the tick's thread, while its inputs are in the cache. Invariant: the exchange
//! reads it only after the tick's record has committed.

use super::frame::{read_section, write_section};
use crate::codec::{DecodeError, Reader, write_integer};

/// The state of one border at the end of a tick, and what the tick sent over it.
pub(crate) struct LinkOutput<'a> {
    pub sent_sequence: u64,
    pub applied_sequence: u64,
    pub applied_totals: &'a [u8],
    pub lanes: &'a [u8],
    /// The checksum of `lanes`.
    pub lane_checksum: u64,
    /// Empty if the tick published none.
    pub halo: &'a [u8],
}

impl<'a> LinkOutput<'a> {
    #[inline(always)]
    fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self {
            sent_sequence: reader.read_integer()?,
            applied_sequence: reader.read_integer()?,
            lane_checksum: reader.read_integer()?,
            applied_totals: read_section(reader)?,
            lanes: read_section(reader)?,
            halo: read_section(reader)?,
        })
    }
}

/// One [`LinkOutput`] per link, in a single allocation.
pub(crate) struct TickOutput {
    pub tick: u64,
    pub(super) bytes: Vec<u8>,
}

impl TickOutput {
    /// Reuses the memory of `buffer`, unless that is far larger than `capacity_bytes`.
    pub fn new(tick: u64, mut buffer: Vec<u8>, capacity_bytes: usize) -> Self {
        buffer.clear();
        buffer.shrink_to(4 * capacity_bytes);
        buffer.reserve(capacity_bytes);
        Self {
            tick,
            bytes: buffer,
        }
    }

    pub fn push_link(&mut self, link: &LinkOutput) {
        for integer in [
            link.sent_sequence,
            link.applied_sequence,
            link.lane_checksum,
        ] {
            write_integer(integer, &mut self.bytes);
        }
        for section in [link.applied_totals, link.lanes, link.halo] {
            write_section(section, &mut self.bytes);
        }
    }

    pub(super) fn iter_links(&self) -> impl Iterator<Item = LinkOutput<'_>> {
        let mut reader = Reader::new(&self.bytes);
        std::iter::from_fn(move || {
            (!reader.is_empty())
                .then(|| LinkOutput::read(&mut reader).expect("push_link encoded these bytes"))
        })
    }
}
