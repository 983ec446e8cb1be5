//! Checks the records of a remote host before a storage leader proposes them.
//!
//! Invariant: after any series of accepted records, every replica has applied them, a new leader can
//! start, and the world's audit balances. The fault model is a host with corrupt memory or a wrong
//! build. Such a host can still log wrong physics. See `journal/record-validation.md`.

mod commands;
mod events;
mod field_totals;
mod forwarded_values;
mod links;

use std::panic::{AssertUnwindSafe, catch_unwind};

use field_totals::FieldTotals;
pub use forwarded_values::ForwardedValues;
use links::LinkTracker;

use crate::codec::{DecodeError, Reader, check_field};
use crate::limits::{MAX_HOST_RECORD_BYTES, MAX_NAME_BYTES};
use crate::record::{Entry, Event};
use crate::{
    AccountPager, DeferrableRecord, Direction, InputTags, LedgerConfig, QuantityId, RecordError,
    RegionId, RegionState, TickOutput, TickReport,
};

/// The validator drops its copy of the feed above this size, because nothing reads it.
const MAX_FEED_BYTES: usize = 64 << 10;
/// A higher state version would leave too few numbers for deliveries and forwarding records.
const MAX_STATE_VERSION: u64 = 1 << 62;

/// Why a host's record must not be proposed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum ValidationError {
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error("applying the record panicked: {message}")]
    Panic { message: String },
    #[error("the record has {0}, which no host may write there")]
    UnexpectedEntry(&'static str),
    /// A correct host gets this only if it has the value from another storage node.
    #[error("the record logs {0} that this storage leader has not forwarded")]
    UnknownValue(&'static str),
    #[error(
        "the record's credits, arrivals, acknowledgements or deliveries differ from the forwarded input"
    )]
    InputMismatch,
    #[error(
        "the record sends {units} units of quantity {quantity} to region {peer}, above the link's capacity of {capacity}"
    )]
    EscrowAboveBound {
        peer: RegionId,
        quantity: QuantityId,
        units: u128,
        capacity: u64,
    },
    #[error(
        "the record leaves quantity {quantity} with a total of {total}, which its cells cannot hold"
    )]
    InvalidTotal { quantity: QuantityId, total: i128 },
    /// This is a fault of the storage node, not of the host.
    #[error("the state of an account is unreadable: {0}")]
    Unreadable(zinc_flux_blob::BlobError),
}

impl From<DecodeError> for ValidationError {
    fn from(error: DecodeError) -> Self {
        Self::Record(error.into())
    }
}

fn check_entry(is_expected: bool, description: &'static str) -> Result<(), ValidationError> {
    (is_expected.then_some(())).ok_or(ValidationError::UnexpectedEntry(description))
}

fn check_value(is_forwarded: bool, description: &'static str) -> Result<(), ValidationError> {
    (is_forwarded.then_some(())).ok_or(ValidationError::UnknownValue(description))
}

/// What a local leader would have returned with an accepted record.
#[derive(Debug, PartialEq, Eq)]
pub struct ValidatedRecord {
    /// The argument of [`push_tick_output`](crate::LinkExchange::push_tick_output), if the record has a tick.
    pub tick_output: Option<TickOutput>,
    /// The proof that the record is deferrable, if it is.
    pub deferrable_record: Option<DeferrableRecord>,
    /// The greatest receiver of its deliveries. The caller must check it, because a delivery to an ID
    /// that no region has had stays in the outbox forever.
    pub max_receiver: Option<RegionId>,
}

/// A region's state with every record that was accepted from its remote host, committed or not.
pub struct RecordValidator {
    config: LedgerConfig,
    state: RegionState,
    links: LinkTracker,
    field_totals: FieldTotals,
    has_failed: bool,
}

/// The validation of one record.
struct RecordCheck<'a> {
    state: &'a mut RegionState,
    links: &'a mut LinkTracker,
    field_totals: &'a mut FieldTotals,
    values: &'a ForwardedValues,
    /// The wrapping sum of the tags of the inputs that the entries have logged.
    tag_sum: u64,
    has_tick: bool,
    has_credit: bool,
    is_deferrable: bool,
    max_receiver: Option<RegionId>,
}

impl RecordValidator {
    /// Starts from `state`, which must have applied every record of the log.
    pub fn new(state: &RegionState, config: LedgerConfig) -> Self {
        let mut state = state.clone();
        (state.feed, state.cuts) = Default::default();
        state.detach_history();
        state.keys.convert_format_1();
        Self {
            config,
            links: LinkTracker::new(&state.links),
            field_totals: FieldTotals::new(&state),
            state,
            has_failed: false,
        }
    }

    /// Returns the pager of its accounts. Like a leader, it adopts the committed state's packed pages.
    pub fn get_account_pager(&mut self) -> AccountPager<'_> {
        self.state.get_account_pager()
    }

    /// Checks and applies the host's next `record`. `report` must be given exactly if it has a tick.
    ///
    /// After an error the validator is partly changed, and refuses every further record.
    pub fn validate_record(
        &mut self,
        record: &[u8],
        tags: &InputTags,
        report: Option<TickReport>,
        values: &ForwardedValues,
    ) -> Result<ValidatedRecord, ValidationError> {
        check_entry(!self.has_failed, "a refused predecessor")?;
        let check = AssertUnwindSafe(|| self.check_record(record, *tags, report, values));
        let result = catch_unwind(check).unwrap_or_else(|payload| {
            let message = (payload.downcast_ref::<String>().map(String::as_str))
                .or(payload.downcast_ref::<&str>().copied());
            Err(ValidationError::Panic {
                message: message.unwrap_or_default().to_owned(),
            })
        });
        self.has_failed = result.is_err();
        result
    }

    fn check_record(
        &mut self,
        record: &[u8],
        tags: InputTags,
        report: Option<TickReport>,
        values: &ForwardedValues,
    ) -> Result<ValidatedRecord, ValidationError> {
        let state = &mut self.state;
        let byte_count = record.len();
        check_field(
            byte_count <= MAX_HOST_RECORD_BYTES,
            "record size",
            byte_count,
        )?;
        let mut reader = Reader::open_versioned(record)?;
        let version = reader.get_version();
        check_field(
            version >= state.format_version,
            "format version",
            version.into(),
        )?;
        let max_version = state.format_version.max(values.0.format_version);
        check_value(version <= max_version, "a format version")?;
        state.format_version = version;
        state.prefetch_counters(byte_count);
        let max_state_version = state.accounts.state_version.max(MAX_STATE_VERSION);

        self.links.begin_record();
        let mut check = RecordCheck {
            state,
            links: &mut self.links,
            field_totals: &mut self.field_totals,
            values,
            tag_sum: 0,
            has_tick: false,
            has_credit: false,
            max_receiver: None,
            is_deferrable: self.config.delta_frames,
        };
        while !reader.is_empty() {
            check.apply_next_entry(&mut reader)?;
        }
        check.end_credit();
        check.field_totals.check_record_end(check.state)?;
        let state_version = check.state.accounts.state_version;
        let is_in_range = state_version <= max_state_version;
        check_field(is_in_range, "state version", state_version as usize)?;
        if InputTags::new(check.tag_sum, check.state) != tags {
            return Err(ValidationError::InputMismatch);
        }
        let validated_record = check.build_result(record, report)?;

        let state = &mut self.state;
        state.apply_record(state.applied_index, &[version])?;
        if state.feed.measure_bytes() > MAX_FEED_BYTES {
            state.feed = Default::default();
        }
        Ok(validated_record)
    }
}

impl RecordCheck<'_> {
    fn add_tag(&mut self, tag: u64) {
        self.tag_sum = self.tag_sum.wrapping_add(tag);
    }

    fn apply_next_entry(&mut self, reader: &mut Reader) -> Result<(), ValidationError> {
        let start = reader.get_remainder();
        let entry = Entry::read(reader, self.state)?;
        let remaining_bytes = reader.get_remainder().len();
        if !matches!(&entry, Entry::Event(event) if matches!(**event, Event::Arrival { .. })) {
            self.end_credit();
        }
        match entry {
            Entry::Transfers {
                link,
                direction,
                step,
                section,
            } => {
                return match direction {
                    Direction::Outbound => self.apply_send(link, step, section, remaining_bytes),
                    Direction::Inbound => self.apply_credit(link, step, section),
                };
            }
            Entry::Acknowledge { link, lag, escrow } => {
                return self.apply_acknowledgement(link, lag, escrow);
            }
            Entry::Event(event) => match *event {
                Event::Marker(marker) => return self.apply_marker(marker),
                ref event => self.check_event(event)?,
            },
            Entry::Tick => {
                check_entry(!self.has_tick, "a second tick")?;
                self.has_tick = true;
            }
            Entry::Reason(write) => {
                self.check_reason(write.reason)?;
                self.field_totals.mark_written(write.quantity);
            }
            Entry::DeferredReason {
                quantity,
                reason,
                total,
                is_rewindable,
                sign,
            } => {
                self.check_reason(reason)?;
                (self.field_totals).add_deferred_units(
                    self.state,
                    quantity,
                    (sign, total),
                    is_rewindable,
                )?;
            }
            Entry::PoolCancellation { quantity } | Entry::Cover { quantity, .. } => {
                self.field_totals.mark_written(quantity)
            }
            Entry::Checkpoint { quantity, .. } => {
                self.field_totals.begin_checkpoint(self.state, quantity)
            }
            Entry::Command(command) => self.check_command(command)?,
            Entry::Effects(effects) => self.check_effects(effects, &[])?,
            Entry::Lanes { .. } | Entry::Format1Command { .. } => {
                return check_entry(false, "an entry of format 1");
            }
        }
        Ok((self.state).apply_entry_bytes(&start[..start.len() - remaining_bytes])?)
    }

    fn check_reason(&self, reason: &str) -> Result<(), ValidationError> {
        let is_valid = (1..=MAX_NAME_BYTES).contains(&reason.len());
        check_field(is_valid, "reason length", reason.len())?;
        let result = self.state.reasons.check_capacity(reason);
        Ok(result.map_err(RecordError::Refused)?)
    }

    fn build_result(
        mut self,
        record: &[u8],
        report: Option<TickReport>,
    ) -> Result<ValidatedRecord, ValidationError> {
        let has_report = report.is_some();
        check_field(
            has_report == self.has_tick,
            "tick report count",
            has_report.into(),
        )?;
        // Without a tick, frames take credits and the draining of a border from the committed state.
        self.is_deferrable &= self.has_tick
            || !(self.has_credit || self.state.links.iter().any(|link| link.is_closed));
        let tick_output = (report.map(|report| self.build_output(record, report))).transpose()?;
        Ok(ValidatedRecord {
            max_receiver: self.max_receiver,
            tick_output,
            deferrable_record: self.is_deferrable.then_some(DeferrableRecord {
                tick: self.state.tick,
                marker: self.state.marker,
            }),
        })
    }
}
