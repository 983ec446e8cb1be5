//! The format of a commit record: a version byte and a series of entries, applied in order.
//!
//! Invariant: one amount describes both sides of a write, such as a cell's debit and a lane's
//! counter, so the two cannot be saved separately. Hot entries are hand-packed; rare ones are
//! [`Event`]s in postcard encoding.

use serde::{Deserialize, Serialize};

use crate::codec::{
    DecodeError, PackedVector, Reader, check_field, read_section, write_index, write_integer,
    write_value,
};
use crate::fields::CellVector;
use crate::sign::Sign;
use crate::state::{
    Format1Parcel, HistoryPosition, KeyClock, LostTotal, NumberSkip, Parcel, ReceiverState,
    StepPosition, StreamId, TopologyEvent,
};
use crate::{
    AccountId, CheckpointMode, CommandKey, CutMarker, Direction, FeedEntry, HaltCause, LinkId,
    QuantityDefinition, QuantityId, RegionState, TickRate,
};

// A tag must be below 32, because a greater byte continues a section.
const TAG_FORMAT_1_SEND: u8 = 0;
const TAG_FORMAT_1_CREDIT: u8 = 1;
const TAG_SEND: u8 = 2;
const TAG_CREDIT: u8 = 3;
const TAG_ACKNOWLEDGE: u8 = 4;
const TAG_SOURCES: u8 = 5;
const TAG_SINKS: u8 = 6;
const TAG_CHECKPOINT: u8 = 7;
const TAG_TICK: u8 = 8;
const TAG_FORMAT_1_COMMAND: u8 = 9;
const TAG_EVENT: u8 = 10;
const TAG_COMMAND: u8 = 11;
const TAG_EFFECTS: u8 = 12;
const TAG_FLAT_COMMANDS: u8 = 13;
const TAG_DEFERRED_SOURCES: u8 = 20;
const TAG_DEFERRED_SINKS: u8 = 21;
const TAG_REWINDABLE_SOURCES: u8 = 22;
const TAG_REWINDABLE_SINKS: u8 = 23;
const TAG_POOL_CANCELLATION: u8 = 24;
const TAG_COVER: u8 = 25;

/// Sources (credits) or sinks (debits) on consecutive cells.
#[derive(Clone, Copy)]
pub(crate) struct ReasonWrite<'a> {
    pub sign: Sign,
    pub quantity: usize,
    pub reason: &'a str,
    pub first_cell: usize,
    pub amounts: PackedVector<'a>,
}

/// A command with its result, and the effects that replicas apply instead of executing it.
pub(crate) struct LoggedCommand<'a> {
    pub fingerprint: u32,
    /// Whether the outcome has outputs or a refusal.
    pub has_outputs: bool,
    pub has_source_or_sink: bool,
    /// An encoded [`FeedEntry`].
    pub feed_entry: &'a [u8],
    pub effects: &'a [u8],
}

impl<'a> LoggedCommand<'a> {
    #[inline]
    fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let flags = reader.read_byte()?;
        Ok(Self {
            fingerprint: u32::from_le_bytes(reader.read_value()?),
            has_outputs: flags & 1 != 0,
            has_source_or_sink: flags & 2 != 0,
            feed_entry: reader.read_value()?,
            effects: reader.read_value()?,
        })
    }

    /// Reads the next entry if it is a [`CommandEntry::Single`].
    #[inline]
    pub fn read_next(reader: &mut Reader<'a>) -> Option<Result<Self, DecodeError>> {
        (reader.get_remainder().first() == Some(&TAG_COMMAND))
            .then(|| reader.read_byte().and_then(|_| Self::read(reader)))
    }

    /// Appends a [`CommandEntry::Single`].
    pub fn write(&self, record: &mut Vec<u8>) {
        let flags = u8::from(self.has_outputs) | u8::from(self.has_source_or_sink) << 1;
        record.extend([TAG_COMMAND, flags]);
        record.extend(self.fingerprint.to_le_bytes());
        write_bytes(self.feed_entry, record);
        write_bytes(self.effects, record);
    }
}

/// What consecutive flat commands have in common. All were applied, and none has an output.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FlatRunHeader<'a> {
    /// The feed's sequence number before the first command.
    pub previous_sequence: u64,
    pub unix_time_ms: u64,
    pub tick: u64,
    pub caller: &'a str,
}

impl FlatRunHeader<'_> {
    /// Starts a [`CommandEntry::FlatRun`]. Returns the offset of its items, for [`finish_flat_run`].
    pub fn write(&self, record: &mut Vec<u8>) -> usize {
        record.push(TAG_FLAT_COMMANDS);
        write_value(self, record);
        record.extend(0_u32.to_le_bytes());
        record.len()
    }
}

/// Ends the run whose items start at `item_offset`.
pub(crate) fn finish_flat_run(item_offset: usize, record: &mut [u8]) {
    let (head, items) = record.split_at_mut(item_offset);
    *head.last_chunk_mut().expect("a header ends with the size") =
        (items.len() as u32).to_le_bytes();
}

pub(crate) enum CommandEntry<'a> {
    Single(LoggedCommand<'a>),
    /// The items of flat commands, whose operations are also their effects.
    FlatRun(FlatRunHeader<'a>, &'a [u8]),
}

fn write_bytes(bytes: &[u8], record: &mut Vec<u8>) {
    write_value(&bytes.len(), record);
    record.extend_from_slice(bytes);
}

/// One step of a record. Its link and quantity indexes have been checked, except in an `Event`.
pub(crate) enum Entry<'a> {
    Reason(ReasonWrite<'a>),
    /// Sources or sinks whose cells the next checkpoint gives.
    DeferredReason {
        sign: Sign,
        quantity: usize,
        reason: &'a str,
        total: u128,
        /// Whether they join the pool of `quantity`, which needs no checkpoint in this record.
        is_rewindable: bool,
    },
    /// A new leader cancels the rewindable sources and sinks that have no cell.
    PoolCancellation {
        quantity: usize,
    },
    /// Moves that clear the overdrawn cells. Their sum comes from the pool.
    Cover {
        quantity: usize,
        moves: CellVector<'a>,
    },
    /// Sends or credits the amounts of `section`, and adds `step` to the sequence number.
    Transfers {
        link: usize,
        direction: Direction,
        step: u64,
        section: &'a [u8],
    },
    /// Only in format 1: sends or credits the amounts of one quantity.
    Lanes {
        link: usize,
        direction: Direction,
        quantity: usize,
        amounts: PackedVector<'a>,
    },
    /// The receiver has applied all but the last `lag` sends, which hold `escrow` per quantity.
    Acknowledge {
        link: usize,
        lag: u64,
        escrow: PackedVector<'a>,
    },
    /// A field checkpoint: `live - logged` per cell.
    Checkpoint {
        quantity: usize,
        differences: CellVector<'a>,
    },
    /// Increments the tick number.
    Tick,
    Command(CommandEntry<'a>),
    /// Effects without a command.
    Effects(&'a [u8]),
    /// A command that replicas execute again. `bytes` is the encoding of `feed_entry`.
    Format1Command {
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
    Format1Arrival {
        link: LinkId,
        parcel: Format1Parcel,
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
    DropDepartures(Vec<AccountId>),
    SetReportedRecoveryCount(u64),
    Arrival {
        link: LinkId,
        parcel: Parcel,
    },
    /// Drops the deliveries up to a sequence number.
    ReleaseDeliveries(StreamId, u64, crate::RegionId),
    SettleEpoch(u64),
    DeliverySurplus(QuantityId, i128),
    Topology(StepPosition, TopologyEvent),
    /// Follows the `AddQuantity` of this quantity and bound.
    SetDefaultBound(QuantityId, u64),
    LostTotal(QuantityId, LostTotal),
    /// The idempotency key of an administrative request.
    RequestKey {
        key: CommandKey,
        fingerprint: u64,
    },
    /// Whether a request, and not a tick, has set the tick rate last.
    SetTickRateOverridden(bool),
    /// From here on, the key table records which keys were executed last.
    TrackRecentKeys,
    /// Like `SkipNumbers`, but the skip begins at this position, and what follows it is renumbered.
    SkipNumbersFrom(HistoryPosition, NumberSkip),
    /// Like `TrackRecentKeys`, but the table retains all earlier keys until later ones have displaced them.
    RetainUnorderedKeys,
    /// A lossy recovery has committed the entries after this position.
    SetTailStart(HistoryPosition),
    /// Like `SkipNumbersFrom` that position, and also renumbers the accounts in transit.
    RenumberTail(NumberSkip),
    /// The directory's revision of the checkpoint modes, and those modes that it changes.
    SetCheckpointModes(u64, Vec<(QuantityId, CheckpointMode)>),
    /// Like `SettleEpoch`, in a world of this many regions.
    SettleEpochAmong(u64, u32),
    /// All later records, up to the next such event, come from this remote host.
    Lease(Option<crate::HostId>),
    History(crate::HistoryAction),
    /// The Unix time of the record's history entries that no command has caused.
    HistoryTime(u64),
    /// The feed has a reader.
    RetainFeed,
    /// Lowers the limit of the keys, results and feed to this many bytes each.
    LimitRetention(u32),
    /// With wake rates, it also sets the tick rate to that of the level.
    SetWakeState(Option<crate::WakeState>),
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
                let (link, step) = (read_link(reader)?, reader.read_integer()?);
                let pair_count = state.links[link].get_pair_count();
                Self::Transfers {
                    link,
                    direction: select_direction(tag == TAG_SEND),
                    step,
                    section: read_section(reader, state.quantities.len(), pair_count, |_, _| {})?,
                }
            }
            tag @ (TAG_FORMAT_1_SEND | TAG_FORMAT_1_CREDIT) => {
                let link = read_link(reader)?;
                Self::Lanes {
                    link,
                    direction: select_direction(tag == TAG_FORMAT_1_SEND),
                    quantity: read_quantity(reader)?,
                    amounts: PackedVector::read(reader, state.links[link].get_pair_count())?,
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
            tag @ TAG_DEFERRED_SOURCES..=TAG_REWINDABLE_SINKS => Self::DeferredReason {
                sign: match tag {
                    TAG_DEFERRED_SOURCES | TAG_REWINDABLE_SOURCES => Sign::Credit,
                    _ => Sign::Debit,
                },
                quantity: read_quantity(reader)?,
                reason: reader.read_value()?,
                total: reader.read_value()?,
                is_rewindable: tag >= TAG_REWINDABLE_SOURCES,
            },
            TAG_POOL_CANCELLATION => Self::PoolCancellation {
                quantity: read_quantity(reader)?,
            },
            TAG_COVER => Self::Cover {
                quantity: read_quantity(reader)?,
                moves: CellVector::read(reader, cell_count)?,
            },
            TAG_CHECKPOINT => Self::Checkpoint {
                quantity: read_quantity(reader)?,
                differences: CellVector::read(reader, cell_count)?,
            },
            TAG_TICK => Self::Tick,
            TAG_COMMAND => Self::Command(CommandEntry::Single(LoggedCommand::read(reader)?)),
            TAG_FLAT_COMMANDS => {
                let (header, size_bytes) = reader.read_value()?;
                let items = reader.read_bytes(u32::from_le_bytes(size_bytes).into())?;
                Self::Command(CommandEntry::FlatRun(header, items))
            }
            TAG_EFFECTS => Self::Effects(reader.read_value()?),
            TAG_FORMAT_1_COMMAND => {
                let fingerprint = u64::from_le_bytes(reader.read_value()?);
                let (feed_entry, bytes) = reader.read_value_with_bytes()?;
                Self::Format1Command {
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

/// Starts an [`Entry::Transfers`]. Its section follows.
#[inline]
pub(crate) fn write_transfers_header(
    link: usize,
    direction: Direction,
    step: u64,
    record: &mut Vec<u8>,
) {
    record.push(match direction {
        Direction::Outbound => TAG_SEND,
        Direction::Inbound => TAG_CREDIT,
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

/// Appends an [`Entry::DeferredReason`].
pub(crate) fn write_deferred_reason(
    (sign, is_rewindable): (Sign, bool),
    quantity: usize,
    reason: &str,
    total: u128,
    record: &mut Vec<u8>,
) {
    record.push(match (sign, is_rewindable) {
        (Sign::Credit, false) => TAG_DEFERRED_SOURCES,
        (Sign::Debit, false) => TAG_DEFERRED_SINKS,
        (Sign::Credit, true) => TAG_REWINDABLE_SOURCES,
        (Sign::Debit, true) => TAG_REWINDABLE_SINKS,
    });
    write_index(quantity, record);
    write_value(&(reason, total), record);
}

/// Starts an [`Entry::Checkpoint`]. The encoded differences follow.
pub(crate) fn write_checkpoint_header(quantity: usize, record: &mut Vec<u8>) {
    record.push(TAG_CHECKPOINT);
    write_index(quantity, record);
}

/// Starts an [`Entry::Cover`]. The encoded moves follow.
pub(crate) fn write_cover_header(quantity: usize, record: &mut Vec<u8>) {
    record.push(TAG_COVER);
    write_index(quantity, record);
}

pub(crate) fn write_pool_cancellation(quantity: usize, record: &mut Vec<u8>) {
    record.push(TAG_POOL_CANCELLATION);
    write_index(quantity, record);
}

pub(crate) fn write_tick(record: &mut Vec<u8>) {
    record.push(TAG_TICK);
}

pub(crate) fn write_effects(effects: &[u8], record: &mut Vec<u8>) {
    record.push(TAG_EFFECTS);
    write_bytes(effects, record);
}

pub(crate) fn write_event(event: &Event, record: &mut Vec<u8>) {
    record.push(TAG_EVENT);
    write_value(event, record);
}
