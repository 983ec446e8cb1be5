//! The wire format of a frame, and the counters that frames replicate.
//!
//! Invariant: the checksum is a weighted sum of the counters, so both ends update it from a delta
//! alone, and an absent quantity contributes zero.

use serde::{Deserialize, Serialize};

use crate::codec::{
    DecodeError, FORMAT_VERSION, PackedVector, Reader, encode_difference, mix_bits, write_index,
    write_value,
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

/// A volatile copy of a link's `sent` counters: the sender's delta base, or the receiver's newest.
#[derive(Default)]
pub(crate) struct FrameCounters {
    pub sequence: u64,
    pub lanes: Vec<u64>,
    /// The wrapping sum of the lanes of each quantity. Where it is unchanged, so is every lane.
    pub totals: Vec<u64>,
    pub parcel_digest: u64,
    lane_checksum: u64,
}

/// Returns the odd weight of a lane in the checksum.
#[inline(always)]
fn get_lane_weight(lane: usize) -> u64 {
    mix_bits(lane as u64) | 1
}

impl FrameCounters {
    pub fn copy_from(counters: &LinkCounters) -> Self {
        let terms = counters
            .lanes
            .iter()
            .enumerate()
            .map(|(lane, units)| units.wrapping_mul(get_lane_weight(lane)));
        Self {
            sequence: counters.sequence,
            lanes: counters.lanes.clone(),
            totals: counters
                .lane_totals
                .iter()
                .map(|&total| total as u64)
                .collect(),
            parcel_digest: counters.parcel_digest,
            lane_checksum: terms.fold(0, u64::wrapping_add),
        }
    }

    pub fn get_checksum(&self) -> u64 {
        self.lane_checksum.wrapping_add(self.parcel_digest)
    }

    /// Sets every lane to zero, which is the base of a full frame.
    pub fn clear_lanes(&mut self) {
        self.lanes.fill(0);
        self.totals.fill(0);
        self.lane_checksum = 0;
    }

    /// Adds zero counters until there are `quantity_count` quantities.
    #[inline]
    pub fn grow(&mut self, quantity_count: usize, pair_count: usize) {
        if quantity_count > self.totals.len() {
            self.totals.resize(quantity_count, 0);
            self.lanes.resize(quantity_count * pair_count, 0);
        }
    }

    /// Adds the validated `lanes` section of a frame.
    pub fn add_lanes(&mut self, section: &[u8], pair_count: usize) {
        add_section(self, section, pair_count);
    }

    /// Appends the `lanes` section that leads from these counters to `sent`, and advances to `sent`.
    pub fn advance_to(
        &mut self,
        sent: &LinkCounters,
        pair_count: usize,
        is_full: bool,
        section: &mut Vec<u8>,
    ) {
        if is_full {
            self.clear_lanes();
        }
        self.grow(sent.lane_totals.len(), pair_count);
        let start = section.len();
        for (quantity, (&total, &base_total)) in
            sent.lane_totals.iter().zip(&self.totals).enumerate()
        {
            let has_changed = if is_full {
                total != 0
            } else {
                total as u64 != base_total
            };
            if has_changed {
                let lanes = quantity * pair_count..(quantity + 1) * pair_count;
                write_index(quantity, section);
                encode_difference(&sent.lanes[lanes.clone()], &self.lanes[lanes], section);
            }
        }
        self.add_lanes(&section[start..], pair_count);
        (self.sequence, self.parcel_digest) = (sent.sequence, sent.parcel_digest);
    }
}

#[multiversion::multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn add_section(counters: &mut FrameCounters, section: &[u8], pair_count: usize) {
    let add_quantity = |quantity: usize, amounts: PackedVector| {
        let (mut total, mut checksum) = (counters.totals[quantity], counters.lane_checksum);
        let lanes = counters.lanes.as_mut_slice();
        amounts.for_each(|pair, amount| {
            let lane = quantity * pair_count + pair;
            lanes[lane] = lanes[lane].wrapping_add(amount);
            total = total.wrapping_add(amount);
            checksum = checksum.wrapping_add(amount.wrapping_mul(get_lane_weight(lane)));
        });
        (counters.totals[quantity], counters.lane_checksum) = (total, checksum);
    };
    crate::codec::read_quantity_vectors(section, pair_count, add_quantity)
        .expect("the section was validated");
}
