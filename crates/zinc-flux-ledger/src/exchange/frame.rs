//! The wire format of a frame, and the counters that frames replicate.
//!
//! Invariant: the checksum is a weighted sum of the counters, so both ends recompute it only for
//! the quantities that changed, and an absent quantity contributes zero.

use multiversion::multiversion;
use serde::{Deserialize, Serialize};

use crate::codec::{
    DecodeError, FORMAT_VERSION, Reader, Update, encode_difference, encode_vector, mix_bits,
    read_quantity_vectors, write_index, write_value,
};
use crate::{CutMarker, LinkCounters};

/// One message between the leaders of two adjacent regions. It serves both links of the border.
#[derive(Serialize, Deserialize)]
pub(super) struct Frame<'a> {
    /// The log index that the frame reflects. It orders halos and schedules.
    pub log_index: u64,
    pub marker: CutMarker,
    /// The sender lacks the base of the reverse link.
    pub requests_full_frame: bool,
    /// The sender's timer expired, and it expects a frame in return.
    pub requests_reply: bool,
    pub tick_period_us: u64,
    /// The time until the sender's next tick, if it is predictable.
    pub next_tick_us: Option<u64>,

    pub sequence: u64,
    /// `sequence - base_sequence` in a delta frame, and `None` in a full frame, whose base is zero.
    pub base_distance: Option<u64>,
    /// The checksum of the counters at `sequence`.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,

    /// The committed `applied` sequence number of the reverse link.
    pub acknowledged_sequence: u64,
    /// How many later sends of the reverse link the sender holds in memory.
    pub held_send_count: u64,
    /// The quantity count and the packed `applied` totals; empty if they were already reported.
    #[serde(serialize_with = "serialize_bytes")]
    pub acknowledged_totals: &'a [u8],

    /// For each changed quantity, its index and the packed differences from the base.
    #[serde(serialize_with = "serialize_bytes")]
    pub lanes: &'a [u8],
    /// The unacknowledged parcels above the base.
    #[serde(serialize_with = "serialize_bytes")]
    pub parcels: &'a [u8],
    /// In a first or requested full frame, the sender's quantities and their bounds.
    #[serde(serialize_with = "serialize_bytes")]
    pub registry: &'a [u8],
    #[serde(serialize_with = "serialize_bytes")]
    pub halo: &'a [u8],
}

/// Copies a slice at once. By default, serde would serialize it element by element.
fn serialize_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> Frame<'a> {
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::open_versioned(bytes)?;
        let frame = reader.read_value()?;
        reader.check_end()?;
        Ok(frame)
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.push(FORMAT_VERSION);
        write_value(self, output);
    }
}

/// Wrapping sums over the lanes of one quantity.
#[derive(Clone, Copy, Default)]
pub(crate) struct QuantitySums {
    /// Where the total is unchanged, so is every lane.
    pub total: u64,
    checksum: u64,
}

/// A volatile copy of a link's `sent` counters: the sender's delta base, or the receiver's newest.
#[derive(Default)]
pub(crate) struct FrameCounters {
    pub sequence: u64,
    pub lanes: Vec<u64>,
    pub sums: Vec<QuantitySums>,
    pub parcel_digest: u64,
    lane_checksum: u64,
}

/// Weights are odd, so that any error in a single lane changes the checksum.
const PAIR_WEIGHTS: [u64; 64] = {
    let (mut weights, mut pair) = ([0; 64], 0);
    while pair < weights.len() {
        weights[pair] = mix_bits(!(pair as u64)) | 1;
        pair += 1;
    }
    weights
};

#[multiversion(targets("x86_64+avx512dq+avx512vl", "x86_64+avx2"))]
fn compute_checksum(quantity: usize, lanes: &[u64]) -> u64 {
    let mut checksum = 0u64;
    for (chunk_index, chunk) in (0..).zip(lanes.chunks(PAIR_WEIGHTS.len())) {
        let terms = chunk
            .iter()
            .zip(&PAIR_WEIGHTS)
            .map(|(units, &weight)| units.wrapping_mul(weight));
        let chunk_weight = mix_bits((quantity as u64) << 32 | chunk_index) | 1;
        checksum =
            checksum.wrapping_add(terms.fold(0, u64::wrapping_add).wrapping_mul(chunk_weight));
    }
    checksum
}

impl FrameCounters {
    pub fn copy_from(counters: &LinkCounters, pair_count: usize) -> Self {
        let mut copy = Self::default();
        copy.advance_to(counters, pair_count, true, &mut Vec::new());
        copy
    }

    pub fn get_checksum(&self) -> u64 {
        self.lane_checksum.wrapping_add(self.parcel_digest)
    }

    /// Adds zero counters until there are `quantity_count` quantities.
    #[inline]
    pub fn grow(&mut self, quantity_count: usize, pair_count: usize) {
        if quantity_count > self.sums.len() {
            self.sums.resize(quantity_count, QuantitySums::default());
            self.lanes.resize(quantity_count * pair_count, 0);
        }
    }

    /// Adds the validated `lanes` section of a frame.
    pub fn add_lanes(&mut self, section: &[u8], pair_count: usize) {
        read_quantity_vectors(section, pair_count, |quantity, amounts| {
            let added =
                amounts.update_targets(Update::Add, &mut self.lanes[quantity * pair_count..]);
            self.update_sums(
                quantity,
                pair_count,
                self.sums[quantity].total.wrapping_add(added.sum as u64),
            );
        })
        .expect("the section was validated");
    }

    /// Advances to `sent`, and appends the `lanes` section that leads there: from zero if
    /// `is_full`, and otherwise from these counters.
    pub fn advance_to(
        &mut self,
        sent: &LinkCounters,
        pair_count: usize,
        is_full: bool,
        section: &mut Vec<u8>,
    ) {
        self.grow(sent.lane_totals.len(), pair_count);
        for (quantity, &total) in sent.lane_totals.iter().enumerate() {
            let has_changed = if is_full {
                total != 0
            } else {
                total as u64 != self.sums[quantity].total
            };
            if !has_changed {
                continue;
            }
            let range = quantity * pair_count..(quantity + 1) * pair_count;
            let (sent_lanes, base_lanes) = (&sent.lanes[range.clone()], &mut self.lanes[range]);
            write_index(quantity, section);
            if is_full {
                encode_vector(sent_lanes, section);
            } else {
                encode_difference(sent_lanes, base_lanes, section);
            }
            base_lanes.copy_from_slice(sent_lanes);
            self.update_sums(quantity, pair_count, total as u64);
        }
        (self.sequence, self.parcel_digest) = (sent.sequence, sent.parcel_digest);
    }

    fn update_sums(&mut self, quantity: usize, pair_count: usize, total: u64) {
        let checksum =
            compute_checksum(quantity, &self.lanes[quantity * pair_count..][..pair_count]);
        let previous =
            std::mem::replace(&mut self.sums[quantity], QuantitySums { total, checksum });
        self.lane_checksum = self
            .lane_checksum
            .wrapping_add(checksum)
            .wrapping_sub(previous.checksum);
    }
}
