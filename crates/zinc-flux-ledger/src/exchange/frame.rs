//! The wire format of a frame.

use crate::CutMarker;
use crate::codec::{DecodeError, FORMAT_VERSION, Reader, write_integer};

/// One message between the leaders of two adjacent regions. It serves both links of the border.
pub(super) struct Frame<'a> {
    pub border_id: u64,
    /// The log index that the frame reflects. It orders halos and schedules.
    pub log_index: u64,
    pub marker: CutMarker,
    /// The sender lacks the base of the reverse link.
    pub requests_full_frame: bool,
    /// The sender's timer expired, and it expects a frame in return.
    pub requests_reply: bool,
    /// Whether the sender is at the wake level `Occupied`.
    pub is_occupied: bool,
    /// The latest `is_occupied` that the sender has received, as its acknowledgement.
    pub is_peer_occupied: bool,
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
const OCCUPIED_FLAG: u8 = 8;
const PEER_OCCUPIED_FLAG: u8 = 16;

#[inline(always)]
pub(super) fn write_section(section: &[u8], output: &mut Vec<u8>) {
    write_integer(section.len() as u64, output);
    if !section.is_empty() {
        output.extend_from_slice(section);
    }
}

#[inline(always)]
pub(crate) fn read_section<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let length = reader.read_integer()?;
    reader.read_bytes(length)
}

impl<'a> Frame<'a> {
    /// Reads the fields in the order in which [`encode`](Self::encode) writes them.
    #[inline(always)]
    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::open_versioned(bytes)?;
        let version = reader.get_version();
        if version != FORMAT_VERSION {
            return Err(DecodeError::UnsupportedVersion { version });
        }
        let flags = reader.read_byte()?;
        let frame = Self {
            requests_full_frame: flags & REQUESTS_FULL_FRAME_FLAG != 0,
            requests_reply: flags & REQUESTS_REPLY_FLAG != 0,
            is_occupied: flags & OCCUPIED_FLAG != 0,
            is_peer_occupied: flags & PEER_OCCUPIED_FLAG != 0,
            acknowledged_totals: read_section(reader)?,
            lanes: read_section(reader)?,
            parcels: read_section(reader)?,
            registry: read_section(reader)?,
            halo: read_section(reader)?,
            marker: CutMarker {
                epoch: reader.read_integer()?,
                retains_state: flags & RETAINS_STATE_FLAG != 0,
            },
            border_id: reader.read_integer()?,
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
            | (u8::from(self.requests_reply) * REQUESTS_REPLY_FLAG)
            | (u8::from(self.is_occupied) * OCCUPIED_FLAG)
            | (u8::from(self.is_peer_occupied) * PEER_OCCUPIED_FLAG);
        output.extend([FORMAT_VERSION, flags]);
        for section in [
            self.acknowledged_totals,
            self.lanes,
            self.parcels,
            self.registry,
            self.halo,
        ] {
            write_section(section, output);
        }
        let encode_option = |option: Option<u64>| option.map_or(0, |value| value.saturating_add(1));
        for integer in [
            self.marker.epoch,
            self.border_id,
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
