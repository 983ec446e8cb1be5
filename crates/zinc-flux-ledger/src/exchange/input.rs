//! What a neighbor's frames have delivered, from their receipt until the leader logs it.
//!
//! Invariant: input stays encoded, so that receiving it and handing it to the leader, which both
//! happen under the node's lock, cost little more than a copy.

use smallvec::SmallVec;

use super::lanes::LaneAmounts;
use crate::codec::{DecodeError, Reader, write_index, write_integer};
use crate::limits::{MAX_ESCROW_BOUND, MAX_QUANTITY_COUNT};
use crate::state::{Link, Parcel};
use crate::{HaltCause, LinkCounters};

/// The number of rows, and the quantity and the low 64 bits of the `applied` total of each.
pub(crate) type EncodedTotals = SmallVec<[u8; 56]>;

/// Appends the [`EncodedTotals`] of `applied`.
pub(crate) fn encode_totals(applied: &LinkCounters, output: &mut Vec<u8>) {
    write_index(applied.lanes.get_rows().len(), output);
    for row in applied.lanes.get_rows() {
        write_index(row.quantity, output);
        write_integer(row.total as u64, output);
    }
}

/// Calls `visit(quantity, total)` for each row of the [`EncodedTotals`] in `bytes`.
#[inline(always)]
pub(super) fn read_totals(
    bytes: &[u8],
    mut visit: impl FnMut(usize, u64),
) -> Result<(), DecodeError> {
    let mut reader = Reader::new(bytes);
    for _ in 0..reader.read_index("row count", MAX_QUANTITY_COUNT + 1)? {
        let quantity = reader.read_index("quantity", MAX_QUANTITY_COUNT)?;
        visit(quantity, reader.read_integer()?);
    }
    reader.check_end()
}

/// The receiver's report of what it has applied.
#[derive(Default)]
pub(crate) struct Acknowledgement {
    pub sequence: u64,
    /// Valid if `sequence` is above the logged acknowledgement.
    pub totals: EncodedTotals,
    /// Its input tag on a remote host, and otherwise 0.
    pub tag: u64,
}

impl Acknowledgement {
    pub fn assign(&mut self, sequence: u64, totals: &[u8]) {
        self.sequence = sequence;
        self.totals.clear();
        self.totals.extend_from_slice(totals);
    }

    /// Returns `sent - acknowledged` for each row of `sent`, or why the two contradict each other.
    pub fn compute_escrow(&self, sent: &LinkCounters) -> Result<SmallVec<[u64; 16]>, HaltCause> {
        let rows = sent.lanes.get_rows().iter();
        let mut escrow: SmallVec<[u64; 16]> = rows.map(|row| row.total as u64).collect();
        let mut has_unsent_quantity = false;
        read_totals(&self.totals, |quantity, total| {
            match sent.lanes.find_row(quantity) {
                Some(index) => escrow[index] = escrow[index].wrapping_sub(total),
                None => has_unsent_quantity |= total != 0,
            }
        })
        .expect("the totals were validated on receipt");
        match escrow.iter().copied().max().unwrap_or(0) {
            // The exchange refuses a later sequence, unless a remote host has sent another record than it applied.
            units
                if units > MAX_ESCROW_BOUND
                    || has_unsent_quantity
                    || self.sequence > sent.sequence =>
            {
                Err(HaltCause::AppliedExceedsSent)
            }
            1.. if self.sequence == sent.sequence => Err(HaltCause::CounterMismatch),
            _ => Ok(escrow),
        }
    }
}

/// Consecutive sends of an inbound link, up to and including `sequence`.
#[derive(Default)]
pub(crate) struct ReceivedTransfers {
    pub sequence: u64,
    pub lanes: LaneAmounts,
    /// Whether `lanes` counts from zero, as after a full frame, and so includes applied transfers.
    pub is_cumulative: bool,
    pub parcels: Vec<Parcel>,
    /// On a remote host, the input tag of the counters at `sequence`, and the sum of the parcels' tags.
    pub counter_tag: u64,
    pub parcel_tag_sum: u64,
}

impl ReceivedTransfers {
    /// Starts after the transfers that `link` has applied.
    pub fn new(link: &Link) -> Self {
        Self {
            sequence: link.inbound.counters.sequence,
            lanes: LaneAmounts::new(link.get_pair_count()),
            ..Self::default()
        }
    }

    /// Discards the transfers and keeps the sequence number.
    pub fn clear(&mut self) {
        self.clear_lanes();
        self.parcels.clear();
        self.parcel_tag_sum = 0;
    }

    pub fn clear_lanes(&mut self) {
        self.lanes.clear();
        self.is_cumulative = false;
    }

    /// Advances to `sequence`. With `is_cumulative`, `section` replaces the lanes.
    pub fn add_lanes(&mut self, sequence: u64, section: &[u8], is_cumulative: bool) {
        if is_cumulative {
            self.lanes.clear();
            self.is_cumulative = true;
        }
        self.sequence = sequence;
        self.lanes.add_section(section);
    }

    /// Moves the transfers of `later`, which directly follow these, to the end.
    pub fn append(&mut self, later: &mut Self) {
        (self.sequence, self.counter_tag) = (later.sequence, later.counter_tag);
        self.parcel_tag_sum = self.parcel_tag_sum.wrapping_add(later.parcel_tag_sum);
        self.is_cumulative |= later.is_cumulative;
        if later.is_cumulative || self.lanes.as_section().is_empty() {
            std::mem::swap(&mut self.lanes, &mut later.lanes);
        } else {
            self.lanes.add_section(later.lanes.as_section());
        }
        self.parcels.append(&mut later.parcels);
        later.clear();
    }
}
