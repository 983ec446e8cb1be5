//! The speculative state of a region's leader, which runs ahead of the committed state.
//!
//! Invariant: `logged` equals what every replica will hold after it applies all records that this
//! leader has produced, the open one included, except that `fields` holds the cells. Neither is ever
//! exposed as a [`RegionState`], so neither can reach a frame or a cut.

mod account_history;
mod accounts;
mod administration;
mod checkpoint;
mod commands;
mod escrow;
mod evacuation;
mod format_version;
mod inbound;
mod key_clock;
mod messages;
mod open_record;
mod rates;
mod state_loads;
mod tick_searches;
mod topology;
#[cfg(test)]
mod trade_tests;
mod world_view;

pub use accounts::{MissingAccount, SearchPurpose};
use bytes::Bytes;
use open_record::OpenRecord;
use tick_searches::TickSearches;
pub use topology::{StepAction, StepError, TopologyStep};

use crate::exchange::{Acknowledgement, ReceivedTransfers};
use crate::fields::FieldStore;
use crate::halo::{HaloEncoder, HaloView};
use crate::record::{Event, write_event, write_pool_cancellation};
use crate::state::{HistoryId, Link, RegistryFacts, Undo};
use crate::{
    AccountId, AccountState, DeferrableRecord, FAILOVER_REWIND_REASON, InputTags, LedgerConfig,
    LinkId, QuantityId, Refusal, RegionId, RegionState, TickRate, WriteError,
};

/// The capacity that the open record retains between ticks.
pub(crate) const IDLE_RECORD_BYTES: usize = 1 << 10;

/// What the leader knows about one border beyond the logged state.
pub(crate) struct LeaderLink {
    /// Whether the open tick, or else the latest one, has advanced the outbound sequence number.
    pub has_sent: bool,
    /// The quantities whose bound refused outflow in the latest tick, in ascending order.
    pub throttled_quantities: Vec<QuantityId>,
    pub halo: HaloView,
    /// The neighbor's newest halo.
    pub encoded_halo: Vec<u8>,
    /// The collected transfers. They are all credited or none is, as the sequence numbers show.
    received: ReceivedTransfers,
    /// Why the latest attempt to credit them failed.
    pub credit_refusal: Option<Box<Refusal>>,
    acknowledgement: Acknowledgement,
}

impl LeaderLink {
    fn new(link: &Link) -> Self {
        Self {
            has_sent: false,
            throttled_quantities: Vec::new(),
            halo: HaloView::new(link),
            encoded_halo: Vec::new(),
            received: ReceivedTransfers::new(link),
            credit_refusal: None,
            acknowledgement: Acknowledgement::default(),
        }
    }
}

/// A position to which the open record and the speculative state can be rolled back.
#[derive(Clone, Copy)]
pub(crate) struct Savepoint {
    record_length: usize,
    undo_length: usize,
    input_tag_sum: u64,
}

/// A region's leader. Create it when the whole log is applied, and drop it on deposition.
///
/// Every write joins the one open record. [`take_record`](Self::take_record) seals that record
/// between ticks; otherwise the next tick's record includes it. Every sealed record must be
/// proposed, in order.
pub struct RegionLeader {
    pub(crate) config: LedgerConfig,
    pub(crate) logged: RegionState,
    pub(crate) fields: FieldStore,
    pub(crate) links: Vec<LeaderLink>,
    pub(crate) halo_encoders: Vec<HaloEncoder>,
    pub(crate) record: OpenRecord,
    /// Memory for the next tick's output.
    pub(crate) spare_output: Vec<u8>,
    pub(crate) undo_log: Vec<Undo>,
    registry_facts: RegistryFacts,
    view_checks: world_view::ViewChecks,
    /// The accounts for which the host's ticks await the registry.
    tick_searches: TickSearches,
    /// The addressees of newly held messages.
    unrouted_accounts: Vec<AccountId>,
    /// The region to which this one sends its accounts, because it is being removed.
    evacuation_heir: Option<RegionId>,
    /// The states on disk that ticks have asked for.
    requested_states: Vec<AccountState>,
    /// The history of the deliveries that this leader creates.
    history_id: HistoryId,
    command_buffers: commands::CommandBuffers,
    /// `None` until the first [`set_time`](Self::set_time).
    clock: Option<key_clock::LeaderClock>,
    wake_tracker: rates::WakeTracker,
}

impl RegionLeader {
    /// Starts from the committed `state`. The open record cancels its rewindable sources and sinks,
    /// and repairs any overdrawn cells.
    pub fn new(state: &RegionState, config: LedgerConfig) -> Self {
        let mut logged = state.clone();
        logged.feed = Default::default();
        logged.detach_history();
        logged.cuts = Default::default();
        logged.keys.convert_format_1();
        logged.fields = Default::default();
        let (mut record, cell_count) = (
            OpenRecord::new(state.format_version),
            state.cell_count as usize,
        );
        for (quantity, sign, units) in state.fields.list_pool_cancellations() {
            write_pool_cancellation(quantity, &mut record);
            let quantity = QuantityId(quantity as u16);
            (logged.reasons).add_total(FAILOVER_REWIND_REASON, quantity, sign, units);
        }
        let fields = FieldStore::new(
            &state.fields,
            &state.quantities,
            cell_count,
            &state.links,
            &mut record,
        );
        record.exempt_entries();
        Self {
            config,
            logged,
            fields,
            links: state.links.iter().map(LeaderLink::new).collect(),
            halo_encoders: HaloEncoder::for_links(&state.links).collect(),
            record,
            spare_output: Vec::new(),
            undo_log: Vec::new(),
            view_checks: Default::default(),
            registry_facts: RegistryFacts::default(),
            tick_searches: TickSearches::default(),
            unrouted_accounts: (state
                .held_messages
                .get_messages()
                .keys()
                .map(|&(account, _)| account))
            .collect(),
            evacuation_heir: None,
            requested_states: Vec::new(),
            history_id: state.deliveries.get_history_id(),
            command_buffers: Default::default(),
            clock: None,
            wake_tracker: rates::WakeTracker::new(state),
        }
    }

    /// Returns the region's ID.
    pub fn get_id(&self) -> RegionId {
        self.logged.id
    }

    /// Returns the number of sealed ticks, uncommitted ones included.
    pub fn get_tick(&self) -> u64 {
        self.logged.tick
    }

    /// Returns the tick rate, including an uncommitted change.
    pub fn get_tick_rate(&self) -> TickRate {
        self.logged.tick_rate
    }

    /// Returns the epoch of the latest marker, including an uncommitted one.
    pub fn get_epoch(&self) -> u64 {
        self.logged.marker.epoch
    }

    /// Returns the size of the open record's entries, which is 0 if there is nothing to propose.
    pub fn get_open_record_bytes(&self) -> usize {
        self.record.count_entry_bytes()
    }

    /// Returns the proof that the open record is deferrable, if it is.
    pub fn get_deferrable_record(&self) -> Option<DeferrableRecord> {
        // Full frames are built from the committed state.
        (self.record.is_deferrable() && self.config.delta_frames).then_some(DeferrableRecord {
            tick: self.logged.tick,
            marker: self.logged.marker,
        })
    }

    /// Seals and returns the open record, unless it is empty.
    pub fn take_record(&mut self) -> Option<Bytes> {
        let record = (self.get_open_record_bytes() > 0).then(|| self.seal_record());
        // An empty record is not sealed, but its commands may have failed after a carry.
        self.record.refused_carry_bytes = 0;
        self.record.shrink_to(IDLE_RECORD_BYTES);
        record
    }

    /// Returns the tags of the record that was just sealed. Call it before any further write.
    pub fn take_input_tags(&mut self) -> InputTags {
        let tag_sum = std::mem::take(&mut self.record.sealed_tag_sum);
        InputTags::new(tag_sum, &self.logged)
    }

    pub(crate) fn seal_record(&mut self) -> Bytes {
        self.append_history_time();
        (self.fields).checkpoint_written_fields(&self.logged.links, &mut self.record);
        self.undo_log.clear();
        self.logged.accounts.get_table_mut().end_record();
        self.record.seal()
    }

    /// Appends the entries that `write` encodes, and applies them to the logged state.
    #[inline]
    pub(crate) fn append_entries(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.record.len();
        write(&mut self.record);
        self.logged.apply_own_entries(&self.record[start..]);
    }

    pub(crate) fn append_event(&mut self, event: &Event) {
        let start = self.record.len();
        self.write_event(event);
        self.logged.apply_own_entries(&self.record[start..]);
    }

    /// Appends `event` without applying it.
    fn write_event(&mut self, event: &Event) {
        if !matches!(event, Event::Marker(_)) {
            self.record.forbid_deferral();
        }
        write_event(event, &mut self.record);
    }

    pub(crate) fn create_savepoint(&self) -> Savepoint {
        Savepoint {
            record_length: self.record.len(),
            undo_length: self.undo_log.len(),
            input_tag_sum: self.record.input_tag_sum,
        }
    }

    /// Reverts every logged write after `savepoint`, in the live and the logged state.
    pub(crate) fn roll_back_to(&mut self, savepoint: Savepoint) {
        for undo in self.undo_log.drain(savepoint.undo_length..).rev() {
            self.logged.revert_write(undo, &mut self.fields);
        }
        self.logged
            .revert_entries(&self.record[savepoint.record_length..], &mut self.fields);
        self.record.truncate(savepoint.record_length);
        self.record.input_tag_sum = savepoint.input_tag_sum;
    }

    #[inline]
    pub(crate) fn check_quantity(&self, quantity: QuantityId) -> Result<usize, WriteError> {
        let index = usize::from(quantity.0);
        if index < self.fields.get_quantity_count() {
            Ok(index)
        } else {
            Err(Refusal::UnknownQuantity { quantity }.into())
        }
    }

    #[inline]
    pub(crate) fn check_link(&self, link: LinkId) -> Result<usize, WriteError> {
        let (index, link_count) = (usize::from(link.0), self.links.len());
        if index < link_count {
            Ok(index)
        } else {
            Err(WriteError::UnknownLink { link, link_count })
        }
    }
}
