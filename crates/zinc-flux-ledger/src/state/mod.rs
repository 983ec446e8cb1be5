//! The committed state of a region, held by every replica.
//!
//! Invariant: outside this crate, a [`RegionState`] changes only by applying a committed record.
//! Frames, acknowledgements, reads and cuts are built from it alone, so nothing leaves a region
//! before the record that it reflects has committed.

mod account_history;
mod account_import;
mod account_table;
mod accounts;
mod apply;
mod arrivals;
mod contents;
mod cut;
mod damage;
mod deliveries;
mod departures;
mod dispatch;
mod effect;
mod execution;
mod feed;
mod feed_overflow;
mod feed_queue;
mod frozen_feeds;
mod frozen_keys;
mod held_messages;
mod history;
mod host_snapshot;
mod keys;
mod lanes;
mod lazy_snapshot;
mod lease;
mod legacy;
mod link;
mod merge_payload;
mod message;
mod migration;
mod occupancy;
mod offers;
mod paging;
mod parcel;
mod rates;
mod reasons;
mod receipts;
mod replay;
mod retention_limit;
mod segment_log;
mod sizes;
mod snapshot;
mod topology;
mod undo;

use std::collections::BTreeMap;

pub use account_history::{FrozenHistory, HistoryAction, HistoryBacklog, HistorySelection};
pub use account_import::AccountImport;
pub use account_table::{
    AccountDamage, AccountMemory, AccountState, AccountTable, DamagedState, EvictedAccounts,
    PackedAccounts,
};
pub use apply::{AppliedRecord, Arrival, RecordError};
use bytes::Bytes;
pub use cut::{Cut, CutError, CutMarker, LazyReport};
pub use deliveries::StreamId;
pub(crate) use deliveries::{Delivery, Payload};
pub use departures::{AccountPointer, AccountPresence, AccountTrace, KnownAccount, ParcelId};
pub use dispatch::{DeliveryBatch, DeliveryReceipt};
pub(crate) use effect::Effect;
pub(crate) use execution::{Execution, LeaderParts, RegistryFacts};
pub use feed_overflow::FeedSelection;
pub use frozen_feeds::FrozenFeeds;
pub use held_messages::MessageScan;
pub use history::HistoryContext;
pub(crate) use history::{HistoryPosition, NumberSkip, raise_versions};
pub use host_snapshot::StateSource;
pub(crate) use keys::{KeyClock, KeyRun};
pub(crate) use lanes::LaneTable;
pub use lazy_snapshot::LazySnapshot;
pub use lease::Lease;
pub use legacy::ReconcileError;
pub(crate) use legacy::{Format1Parcel, LostTotal, ReceiverState};
pub use link::{Direction, HaltCause, LinkCounters};
pub(crate) use link::{Link, Parcel};
pub use merge_payload::MergePayload;
pub use message::{Message, MessageKind};
pub use migration::{MigrationError, SettledCut};
pub use occupancy::Occupancy;
pub(crate) use offers::OfferKey;
pub use paging::AccountPager;
pub(crate) use receipts::HistoryId;
pub use receipts::HistoryReceipts;
pub use segment_log::RetentionLimits;
pub(crate) use sizes::measure_entry;
pub use topology::Removal;
pub(crate) use topology::TopologyEvent;
pub use topology::{BorderState, RegionOutline, RegionPhase, StepPosition};
pub(crate) use undo::Undo;

use crate::fields::{LoggedColumn, LoggedFields};
use crate::world::DEFAULT_ESCROW_BOUND;
use crate::{
    ApplicationState, FeedPage, LinkId, QuantityDefinition, QuantityId, RegionId, TickRate,
};

/// A region's state at one log index. Its cells exclude the interior flow since the latest field
/// checkpoint; see [`LoggedColumn`].
///
/// Store and transmit it with [`encode_snapshot`](Self::encode_snapshot).
#[derive(Clone, Debug)]
pub struct RegionState {
    /// The highest format of an applied record, at least [`FORMAT_VERSION`](crate::FORMAT_VERSION).
    /// The region's snapshots have it.
    pub(crate) format_version: u8,
    pub(crate) id: RegionId,
    pub(crate) cell_count: u32,
    pub(crate) host_parameters: Bytes,
    pub(crate) quantities: Vec<QuantityDefinition>,
    /// The escrow bound with which each quantity was added to the running region, since format 3.
    default_bounds: BTreeMap<QuantityId, u64>,
    /// The directory's revision of the checkpoint modes in `quantities`. A restore makes it unknown.
    pub(crate) checkpoint_mode_revision: Option<u64>,
    pub(crate) applied_index: u64,
    pub(crate) tick: u64,
    pub(crate) tick_rate: TickRate,
    /// Whether a request, and not a tick, has set `tick_rate` last.
    pub(crate) is_tick_rate_overridden: bool,
    wake_state: Option<Box<crate::WakeState>>,
    pub(crate) marker: CutMarker,
    lease: Option<Lease>,
    pub(crate) fields: LoggedFields,
    pub(crate) links: Vec<Link>,
    pub(crate) accounts: accounts::AccountStore,
    pub(crate) deliveries: deliveries::Deliveries,
    pub(crate) held_messages: held_messages::HeldMessages,
    reported_recovery_count: u64,
    pub(crate) initial_totals: Vec<u128>,
    pub(crate) reasons: reasons::ReasonTable,
    pub(crate) keys: keys::KeyTable,
    /// The greatest sequence number of the feed that was assigned or skipped.
    pub(crate) command_count: u64,
    pub(crate) feed: feed::Feed,
    account_history: account_history::AccountHistory,
    pub(crate) history: history::History,
    pub(crate) topology: topology::TopologyState,
    pub(crate) cuts: cut::RetainedCuts,
}

/// Replicas store equal contents in different forms, so states compare by their snapshots.
impl PartialEq for RegionState {
    fn eq(&self, other: &Self) -> bool {
        self.encode_snapshot() == other.encode_snapshot()
    }
}

impl Eq for RegionState {}

impl RegionState {
    /// The latest format of records and snapshots that this release reads.
    pub const MAX_FORMAT_VERSION: u8 = crate::codec::MAX_FORMAT_VERSION;

    /// Returns the format of the region's snapshots. The first record of a later format raises it.
    pub fn get_format_version(&self) -> u8 {
        self.format_version
    }

    /// Returns the region's ID.
    pub fn get_id(&self) -> RegionId {
        self.id
    }

    /// Returns the number of cells.
    pub fn get_cell_count(&self) -> u32 {
        self.cell_count
    }

    /// Returns the opaque parameters for the host's physics.
    pub fn get_host_parameters(&self) -> &Bytes {
        &self.host_parameters
    }

    /// Returns the quantity registry, indexed by [`QuantityId`].
    pub fn get_quantities(&self) -> &[QuantityDefinition] {
        &self.quantities
    }

    /// Returns each quantity with the escrow bound for a region that lacks it. Unlike a link's bound,
    /// that is independent of the host's changes.
    pub fn list_registry(&self) -> Vec<(QuantityDefinition, u64)> {
        let bounds = (0..self.quantities.len()).map(|index| {
            let bound = self.default_bounds.get(&QuantityId(index as u16));
            let bound = bound.or(self.links.first().map(|link| &link.bounds[index]));
            bound.copied().unwrap_or(DEFAULT_ESCROW_BOUND)
        });
        self.quantities.iter().cloned().zip(bounds).collect()
    }

    /// Returns the directory's revision of the region's checkpoint modes, or `None` after a restore.
    pub fn get_checkpoint_mode_revision(&self) -> Option<u64> {
        self.checkpoint_mode_revision
    }

    /// Returns the ID of the quantity called `name`.
    pub fn find_quantity(&self, name: &str) -> Option<QuantityId> {
        let index = self
            .quantities
            .iter()
            .position(|quantity| quantity.name == name)?;
        Some(QuantityId(index as u16))
    }

    /// Returns the log index of the latest applied record.
    pub fn get_applied_index(&self) -> u64 {
        self.applied_index
    }

    /// Returns the number of committed ticks.
    pub fn get_tick(&self) -> u64 {
        self.tick
    }

    /// Returns the tick rate.
    pub fn get_tick_rate(&self) -> TickRate {
        self.tick_rate
    }

    /// Returns whether a request such as `region set-rate`, and not a tick, has set the rate last.
    pub fn is_tick_rate_overridden(&self) -> bool {
        self.is_tick_rate_overridden
    }

    /// Records in a new region that a request has set its tick rate.
    pub fn import_tick_rate_override(&mut self) {
        self.is_tick_rate_overridden = true;
    }

    /// Returns a copy of the logged column of `quantity`, if it is registered.
    pub fn get_cells(&self, quantity: QuantityId) -> Option<Vec<u64>> {
        Some(self.get_column(quantity)?.to_vec())
    }

    /// Returns the logged column of `quantity`, if it is registered, without copying it.
    pub fn get_column(&self, quantity: QuantityId) -> Option<LoggedColumn<'_>> {
        self.fields.get_column(quantity.0.into(), &self.links)
    }

    /// Returns the number of cell values that occupy memory. Absent and sparse columns omit zeros.
    pub fn count_stored_values(&self) -> usize {
        self.fields.count_stored_values()
    }

    /// Returns the neighbors, in [`LinkId`] order.
    pub fn list_neighbors(&self) -> impl ExactSizeIterator<Item = RegionId> {
        self.links.iter().map(|link| link.peer)
    }

    /// Returns the border shared with `peer`.
    pub fn find_link(&self, peer: RegionId) -> Option<LinkId> {
        let index = self.links.iter().position(|link| link.peer == peer)?;
        Some(LinkId(index as u16))
    }

    /// Returns the cumulative counters of one end of `link`.
    ///
    /// # Panics
    ///
    /// Panics if the region has no such link.
    pub fn get_link_counters(&self, link: LinkId, direction: Direction) -> &LinkCounters {
        &self.links[usize::from(link.0)].get_end(direction).counters
    }

    /// Returns the accounts that the region holds.
    pub fn get_accounts(&self) -> &AccountTable {
        self.accounts.get_table()
    }

    /// Returns the region's own application state.
    pub fn get_application_state(&self) -> &ApplicationState {
        self.accounts.get_application_state()
    }

    /// Returns the sequence number of the feed's latest entry. It is the number of committed
    /// commands, unless a restore or a lossy recovery has skipped some numbers.
    pub fn get_command_count(&self) -> u64 {
        self.feed.get_last_sequence()
    }

    /// Selects up to `max_entry_count` retained commands above `after_sequence`.
    pub fn select_feed(&self, after_sequence: u64, max_entry_count: usize) -> FeedSelection {
        (self.feed).select_page(
            after_sequence,
            max_entry_count,
            &self.history.skipped_ranges,
        )
    }

    /// Like [`select_feed`](Self::select_feed), but reads the page at once.
    ///
    /// # Panics
    ///
    /// Panics if a command is on disk and unreadable.
    pub fn read_feed(&self, after_sequence: u64, max_entry_count: usize) -> FeedPage {
        (self
            .select_feed(after_sequence, max_entry_count)
            .read_page())
        .unwrap_or_else(|error| panic!("the feed of region {} is unreadable: {error}", self.id))
    }

    /// Drops what the region retains for the archive and on disk for the readers of its feed, and derives
    /// no history from later records. It is for a copy that no replica continues, such as a writer's.
    pub fn detach_history(&mut self) {
        self.account_history.detach();
        self.feed.overflow = None;
    }

    /// Returns the first and the last date of the next range of expired keys that ends at or after
    /// `unix_time_ms`. There is one only after an error of most of the replicas' clocks.
    pub fn find_expired_dates(&self, unix_time_ms: u64) -> Option<[u64; 2]> {
        self.keys.find_expired_dates(unix_time_ms)
    }
}
