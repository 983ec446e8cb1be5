//! What a neighbor's frames have delivered, from their receipt until the leader logs it.
//!
//! Invariant: input stays encoded, so that receiving it and handing it to the leader, which both
//! happen under the node's lock, cost little more than a copy.

use smallvec::SmallVec;

use super::lanes::LaneAmounts;
use crate::LinkCounters;
use crate::codec::{DecodeError, PackedVector, Reader, Update, encode_vector, write_index};
use crate::limits::MAX_QUANTITY_COUNT;
use crate::state::{LaneShape, Parcel};

/// The quantity count and the packed low 64 bits of each `applied` lane total.
pub(crate) type EncodedTotals = SmallVec<[u8; 56]>;
/// One value per quantity.
pub(crate) type QuantityValues = SmallVec<[u64; 16]>;

/// Appends the [`EncodedTotals`] of `applied`.
pub(crate) fn encode_totals(applied: &LinkCounters, output: &mut Vec<u8>) {
    let totals: QuantityValues = (applied.lane_totals.iter().map(|&total| total as u64)).collect();
    write_index(totals.len(), output);
    encode_vector(&totals, output);
}

#[inline(always)]
pub(super) fn read_totals(bytes: &[u8]) -> Result<PackedVector<'_>, DecodeError> {
    let mut reader = Reader::new(bytes);
    let quantity_count = reader.read_index("quantity count", MAX_QUANTITY_COUNT + 1)?;
    let totals = PackedVector::read(&mut reader, quantity_count)?;
    reader.check_end()?;
    Ok(totals)
}

/// The receiver's report of what it has applied.
#[derive(Default)]
pub(crate) struct Acknowledgement {
    pub sequence: u64,
    /// Valid if `sequence` is above the logged acknowledgement.
    pub totals: EncodedTotals,
}

impl Acknowledgement {
    pub fn assign(&mut self, sequence: u64, totals: &[u8]) {
        self.sequence = sequence;
        self.totals.clear();
        self.totals.extend_from_slice(totals);
    }

    /// Returns the total of `quantity`. A missing quantity is zero.
    pub fn get_total(&self, quantity: usize) -> u64 {
        let totals = read_totals(&self.totals).expect("the totals were validated on receipt");
        totals.get_value(quantity)
    }

    /// Returns `sent - acknowledged` for each quantity of `sent`. A missing quantity is zero.
    pub fn compute_escrow(&self, sent: &LinkCounters) -> QuantityValues {
        let totals = read_totals(&self.totals).expect("the totals were validated on receipt");
        let mut escrow: QuantityValues =
            (sent.lane_totals.iter().map(|&total| total as u64)).collect();
        escrow.resize(escrow.len().max(totals.get_length()), 0);
        totals.update_targets(Update::Subtract, &mut escrow);
        escrow.truncate(sent.lane_totals.len());
        escrow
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
}

impl ReceivedTransfers {
    /// Discards the transfers and keeps the sequence number.
    pub fn clear(&mut self) {
        self.lanes.clear();
        self.is_cumulative = false;
        self.parcels.clear();
    }

    /// Moves the transfers of `later`, which directly follow these, to the end.
    pub fn append(&mut self, later: &mut Self, shape: LaneShape) {
        self.sequence = later.sequence;
        self.is_cumulative |= later.is_cumulative;
        if later.is_cumulative || self.lanes.as_section().is_empty() {
            std::mem::swap(&mut self.lanes, &mut later.lanes);
        } else {
            self.lanes.add_section(later.lanes.as_section(), shape);
        }
        self.parcels.append(&mut later.parcels);
        later.clear();
    }
}
