//! What a sealed tick will tell its neighbors.
//!
//! It is encoded on the tick's thread, while its inputs are in the cache. Invariant: the exchange
//! reads it only after the tick's record has committed.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::frame::{read_section, write_section};
use super::input::read_totals;
use super::session::LinkConditions;
use crate::RegionState;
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

/// The index and the conditions of each link that something limits, in ascending order.
pub(crate) type LimitedLinks = Vec<(usize, LinkConditions)>;

/// What the frames of a sealed tick will hold.
#[derive(Clone, Debug, Eq)]
pub struct TickOutput {
    pub(crate) tick: u64,
    pub(super) link_version: u64,
    /// One [`LinkOutput`] per link of `link_version`.
    pub(super) bytes: Vec<u8>,
    pub(crate) conditions: LimitedLinks,
}

/// A rollback leaves empty rows in a leader's counters, so zeros and the order of totals do not count.
impl PartialEq for TickOutput {
    fn eq(&self, other: &Self) -> bool {
        let [links, other_links] = [self, other].map(|output| {
            output.iter_links().map(|link| {
                let mut totals = BTreeMap::new();
                let result = read_totals(link.applied_totals, |quantity, total| {
                    totals.extend((total != 0).then_some((quantity, total)));
                });
                let sequences = [link.sent_sequence, link.applied_sequence];
                (
                    sequences,
                    result.map(|()| totals),
                    link.lanes,
                    link.lane_checksum,
                    link.halo,
                )
            })
        });
        (self.tick, &self.conditions) == (other.tick, &other.conditions) && links.eq(other_links)
    }
}

/// The part of a [`TickOutput`] that does not follow from the tick's record. It holds no units.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TickReport {
    /// One section per link.
    pub(crate) halos: Bytes,
    pub(crate) conditions: LimitedLinks,
}

impl TickOutput {
    /// Starts the output of the latest tick of `state`. Reuses the memory of `buffer`, unless that is
    /// far larger than `capacity_bytes`.
    pub(crate) fn new(state: &RegionState, mut buffer: Vec<u8>, capacity_bytes: usize) -> Self {
        buffer.clear();
        buffer.shrink_to(4 * capacity_bytes);
        buffer.reserve(capacity_bytes);
        Self {
            tick: state.tick,
            link_version: state.topology.link_version,
            bytes: buffer,
            conditions: Vec::new(),
        }
    }

    /// Returns what a remote host sends with the tick's record.
    pub fn into_report(self) -> TickReport {
        let mut halos = Vec::new();
        for link in self.iter_links() {
            write_section(link.halo, &mut halos);
        }
        TickReport {
            halos: halos.into(),
            conditions: self.conditions,
        }
    }

    pub(crate) fn push_link(&mut self, link: &LinkOutput) {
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
