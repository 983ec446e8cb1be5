//! The wire format of a frame, and the counters that frames replicate.
//!
//! Invariant: the checksum is a weighted sum of the counters, so both ends recompute it only for
//! the quantities that changed, and an absent quantity contributes zero.

use multiversion::multiversion;

use crate::codec::{
    DecodeError, FORMAT_VERSION, Reader, Update, encode_difference, encode_vector, mix_bits,
    read_quantity_vectors, write_index, write_integer,
};
use crate::{CutMarker, LinkCounters};

/// One message between the leaders of two adjacent regions. It serves both links of the border.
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
    pub checksum: u64,

    /// The committed `applied` sequence number of the reverse link.
    pub acknowledged_sequence: u64,
    /// How many later sends of the reverse link the sender holds in memory.
    pub held_send_count: u64,
    /// The quantity count and the packed `applied` totals; empty if they were already reported.
    pub acknowledged_totals: &'a [u8],

    /// For each changed quantity, its index and the packed differences from the base.
    pub lanes: &'a [u8],
    /// The unacknowledged parcels above the base.
    pub parcels: &'a [u8],
    /// In a first or requested full frame, the sender's quantities and their bounds.
    pub registry: &'a [u8],
    pub halo: &'a [u8],
}

const RETAINS_STATE_FLAG: u8 = 1;
const REQUESTS_FULL_FRAME_FLAG: u8 = 2;
const REQUESTS_REPLY_FLAG: u8 = 4;

#[inline(always)]
fn read_section<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let length = reader.read_integer()?;
    reader.read_bytes(length)
}

impl<'a> Frame<'a> {
    /// Reads the fields in the order in which [`encode`](Self::encode) writes them.
    #[inline(always)]
    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::open_versioned(bytes)?;
        let flags = reader.read_byte()?;
        let frame = Self {
            requests_full_frame: flags & REQUESTS_FULL_FRAME_FLAG != 0,
            requests_reply: flags & REQUESTS_REPLY_FLAG != 0,
            acknowledged_totals: read_section(reader)?,
            lanes: read_section(reader)?,
            parcels: read_section(reader)?,
            registry: read_section(reader)?,
            halo: read_section(reader)?,
            marker: CutMarker {
                epoch: reader.read_integer()?,
                retains_state: flags & RETAINS_STATE_FLAG != 0,
            },
            log_index: reader.read_integer()?,
            tick_period_us: reader.read_integer()?,
            next_tick_us: reader.read_integer()?.checked_sub(1),
            sequence: reader.read_integer()?,
            base_distance: reader.read_integer()?.checked_sub(1),
            acknowledged_sequence: reader.read_integer()?,
            held_send_count: reader.read_integer()?,
            checksum: reader.read_integer()?,
        };
        reader.check_end()?;
        Ok(frame)
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        let flags = (u8::from(self.marker.retains_state) * RETAINS_STATE_FLAG)
            | (u8::from(self.requests_full_frame) * REQUESTS_FULL_FRAME_FLAG)
            | (u8::from(self.requests_reply) * REQUESTS_REPLY_FLAG);
        output.extend([FORMAT_VERSION, flags]);
        for section in [
            self.acknowledged_totals,
            self.lanes,
            self.parcels,
            self.registry,
            self.halo,
        ] {
            write_integer(section.len() as u64, output);
            output.extend_from_slice(section);
        }
        let encode_option = |option: Option<u64>| option.map_or(0, |value| value.saturating_add(1));
        for integer in [
            self.marker.epoch,
            self.log_index,
            self.tick_period_us,
            encode_option(self.next_tick_us),
            self.sequence,
            encode_option(self.base_distance),
            self.acknowledged_sequence,
            self.held_send_count,
            self.checksum,
        ] {
            write_integer(integer, output);
        }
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
