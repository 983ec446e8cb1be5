//! The format of a commit record: a version byte and a series of entries, applied in order.
//!
//! Invariant: one amount describes both sides of a write, such as a cell's debit and a lane's
//! counter, so the two cannot be saved separately. Hot entries are hand-packed; rare ones are
//! [`Event`]s in postcard encoding.

use serde::{Deserialize, Serialize};

use crate::codec::{
    DecodeError, PackedVector, Reader, check_field, write_index, write_integer, write_value,
};
use crate::state::{KeyClock, LaneShape, NumberSkip, Parcel};
use crate::{
    CutMarker, Direction, FeedEntry, HaltCause, LinkId, QuantityDefinition, QuantityId,
    ReceiverState, RegionState, TickRate,
};

const TAG_SEND: u8 = 0;
const TAG_CREDIT: u8 = 1;
const TAG_ADVANCE_OUTBOUND: u8 = 2;
const TAG_ADVANCE_INBOUND: u8 = 3;
const TAG_ACKNOWLEDGE: u8 = 4;
const TAG_SOURCES: u8 = 5;
const TAG_SINKS: u8 = 6;
const TAG_CHECKPOINT: u8 = 7;
const TAG_TICK: u8 = 8;
const TAG_COMMAND: u8 = 9;
const TAG_EVENT: u8 = 10;

/// Whether a write adds to a balance or subtracts from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sign {
    Credit,
    Debit,
}

impl Sign {
    pub fn invert(self) -> Self {
        match self {
            Self::Credit => Self::Debit,
            Self::Debit => Self::Credit,
        }
    }

    /// Returns the wrapped new balance and whether it wrapped.
    #[inline(always)]
    pub fn apply(self, balance: u64, amount: u64) -> (u64, bool) {
        match self {
            Self::Credit => balance.overflowing_add(amount),
            Self::Debit => balance.overflowing_sub(amount),
        }
    }
}

/// Amounts per cell pair that leave through, or arrive on, the lanes of one quantity.
#[derive(Clone, Copy)]
pub(crate) struct LaneWrite<'a> {
    pub link: usize,
    pub direction: Direction,
    pub quantity: usize,
    pub amounts: PackedVector<'a>,
}

impl<'a> LaneWrite<'a> {
    /// Becomes the next entry if that writes the same end of the same link. Returns whether it did.
    #[inline(always)]
    pub fn read_successor(
        &mut self,
        reader: &mut Reader<'a>,
        shape: LaneShape,
    ) -> Result<bool, DecodeError> {
        // A link index of two bytes never matches, and is left to `Entry::read`.
        if self.link >= 0x80
            || !reader.skip_prefix([get_lanes_tag(self.direction), self.link as u8])
        {
            return Ok(false);
        }
        self.quantity = reader.read_index("quantity", shape.quantity_count)?;
        self.amounts = PackedVector::read(reader, shape.pair_count)?;
        Ok(true)
    }
}

#[inline(always)]
fn get_lanes_tag(direction: Direction) -> u8 {
    match direction {
        Direction::Outbound => TAG_SEND,
        Direction::Inbound => TAG_CREDIT,
    }
}

/// Sources (credits) or sinks (debits) on consecutive cells.
#[derive(Clone, Copy)]
pub(crate) struct ReasonWrite<'a> {
    pub sign: Sign,
    pub quantity: usize,
    pub reason: &'a str,
    pub first_cell: usize,
    pub amounts: PackedVector<'a>,
}

/// One step of a record. Its link and quantity indexes have been checked, except in an `Event`.
pub(crate) enum Entry<'a> {
    Lanes(LaneWrite<'a>),
    Reason(ReasonWrite<'a>),
    /// Adds `step` to a link's sequence number.
    Advance {
        link: usize,
        direction: Direction,
        step: u64,
    },
    /// The receiver has applied all but the last `lag` sends, which hold `escrow` per quantity.
    Acknowledge {
        link: usize,
        lag: u64,
        escrow: PackedVector<'a>,
    },
    /// A field checkpoint: `live - logged` per cell, zigzag-encoded.
    Checkpoint {
        quantity: usize,
        differences: PackedVector<'a>,
    },
    /// Increments the tick number.
    Tick,
    /// A command, which replicas execute again. `bytes` is the encoding of `feed_entry`.
    Command {
        fingerprint: u64,
        feed_entry: Box<FeedEntry>,
        bytes: &'a [u8],
    },
    Event(Box<Event>),
}

/// A rare entry.
#[derive(Serialize, Deserialize)]
pub(crate) enum Event {
    Marker(CutMarker),
    SetTickRate(TickRate),
    SetBound {
        link: LinkId,
        quantity: QuantityId,
        bound: u64,
    },
    AddQuantity {
        definition: QuantityDefinition,
        bound: u64,
    },
    Arrival {
        link: LinkId,
        parcel: Parcel,
    },
    Halt {
        link: LinkId,
        direction: Direction,
        cause: HaltCause,
    },
    ReconcileOutbound {
        link: LinkId,
        receiver: ReceiverState,
    },
    ReconcileInbound {
        link: LinkId,
        parcel_totals: Vec<u128>,
    },
    KeyClock(KeyClock),
    SkipNumbers(NumberSkip),
}

impl<'a> Entry<'a> {
    /// Reads the next entry. `state` supplies the vector lengths and index ranges.
    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>, state: &RegionState) -> Result<Self, DecodeError> {
        let read_link = |reader: &mut Reader| reader.read_index("link", state.links.len());
        let read_quantity =
            |reader: &mut Reader| reader.read_index("quantity", state.quantities.len());
        let select_direction = |is_outbound| {
            if is_outbound {
                Direction::Outbound
            } else {
                Direction::Inbound
            }
        };
        let cell_count = state.cell_count as usize;
        Ok(match reader.read_byte()? {
            tag @ (TAG_SEND | TAG_CREDIT) => {
                let (link, quantity) = (read_link(reader)?, read_quantity(reader)?);
                let amounts = PackedVector::read(reader, state.links[link].get_pair_count())?;
                let direction = select_direction(tag == TAG_SEND);
                Self::Lanes(LaneWrite {
                    link,
                    direction,
                    quantity,
                    amounts,
                })
            }
            tag @ (TAG_ADVANCE_OUTBOUND | TAG_ADVANCE_INBOUND) => {
                let direction = select_direction(tag == TAG_ADVANCE_OUTBOUND);
                Self::Advance {
                    link: read_link(reader)?,
                    direction,
                    step: reader.read_integer()?,
                }
            }
            TAG_ACKNOWLEDGE => {
                let (link, lag) = (read_link(reader)?, reader.read_integer()?);
                let length = reader.read_index("quantity count", state.quantities.len() + 1)?;
                Self::Acknowledge {
                    link,
                    lag,
                    escrow: PackedVector::read(reader, length)?,
                }
            }
            tag @ (TAG_SOURCES | TAG_SINKS) => {
                let sign = if tag == TAG_SOURCES {
                    Sign::Credit
                } else {
                    Sign::Debit
                };
                let quantity = read_quantity(reader)?;
                let (reason, first_cell, length): (&str, usize, usize) = reader.read_value()?;
                let end_cell = first_cell.saturating_add(length);
                check_field(end_cell <= cell_count, "end cell", end_cell)?;
                let amounts = PackedVector::read(reader, length)?;
                Self::Reason(ReasonWrite {
                    sign,
                    quantity,
                    reason,
                    first_cell,
                    amounts,
                })
            }
            TAG_CHECKPOINT => Self::Checkpoint {
                quantity: read_quantity(reader)?,
                differences: PackedVector::read(reader, cell_count)?,
            },
            TAG_TICK => Self::Tick,
            TAG_COMMAND => {
                let fingerprint = u64::from_le_bytes(reader.read_value()?);
                let (feed_entry, bytes) = reader.read_value_with_bytes()?;
                Self::Command {
                    fingerprint,
                    feed_entry,
                    bytes,
                }
            }
            TAG_EVENT => Self::Event(reader.read_value()?),
            tag => {
                return Err(DecodeError::InvalidValue {
                    field: "entry tag",
                    value: tag.into(),
                });
            }
        })
    }
}

/// Starts an [`Entry::Lanes`]. The packed amounts follow.
#[inline]
pub(crate) fn write_lanes_header(
    link: usize,
    direction: Direction,
    quantity: usize,
    record: &mut Vec<u8>,
) {
    record.push(get_lanes_tag(direction));
    write_index(link, record);
    write_index(quantity, record);
}

pub(crate) fn write_advance(link: usize, direction: Direction, step: u64, record: &mut Vec<u8>) {
    let is_outbound = direction == Direction::Outbound;
    record.push(if is_outbound {
        TAG_ADVANCE_OUTBOUND
    } else {
        TAG_ADVANCE_INBOUND
    });
    write_index(link, record);
    write_integer(step, record);
}

/// Starts an [`Entry::Acknowledge`]. The packed escrow of `quantity_count` quantities follows.
pub(crate) fn write_acknowledge_header(
    link: usize,
    lag: u64,
    quantity_count: usize,
    record: &mut Vec<u8>,
) {
    record.push(TAG_ACKNOWLEDGE);
    write_index(link, record);
    write_integer(lag, record);
    write_index(quantity_count, record);
}

/// Starts an [`Entry::Reason`]. The packed amounts of `cells` follow.
pub(crate) fn write_reason_header(
    sign: Sign,
    quantity: usize,
    reason: &str,
    cells: std::ops::Range<usize>,
    record: &mut Vec<u8>,
) {
    record.push(if sign == Sign::Credit {
        TAG_SOURCES
    } else {
        TAG_SINKS
    });
    write_index(quantity, record);
    write_value(&(reason, cells.start, cells.len()), record);
}

/// Starts an [`Entry::Checkpoint`]. The packed differences follow.
pub(crate) fn write_checkpoint_header(quantity: usize, record: &mut Vec<u8>) {
    record.push(TAG_CHECKPOINT);
    write_index(quantity, record);
}

pub(crate) fn write_tick(record: &mut Vec<u8>) {
    record.push(TAG_TICK);
}

/// Appends an [`Entry::Command`]. `feed_entry` must serialize like a [`FeedEntry`].
pub(crate) fn write_command(fingerprint: u64, feed_entry: &impl Serialize, record: &mut Vec<u8>) {
    record.push(TAG_COMMAND);
    record.extend(fingerprint.to_le_bytes());
    write_value(feed_entry, record);
}

pub(crate) fn write_event(event: &Event, record: &mut Vec<u8>) {
    record.push(TAG_EVENT);
    write_value(event, record);
}
