//! Creation of a region's state, from a definition or from a snapshot.
//!
//! Invariant: every state passes `check_shape`, so other modules index without checking again.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zinc_flux_blob::{Blob, BlobError, Snapshot};

use super::account_history::{AccountHistory, StoredHistory};
use super::account_table::BlobLayout;
use super::accounts::AccountStore;
use super::deliveries::DeliveryHistories;
use super::departures::decode_departures;
use super::feed_overflow::{FeedOverflow, StoredOverflow};
use super::keys::KeyTable;
use super::lazy_snapshot::LazySnapshot;
use super::legacy::{decode_accounts, read_format_2_value, read_format_3_value, read_links};
use super::sizes::measure_parcel;

use super::{AccountTable, HistoryPosition, Lease, Link, Payload, RegionState, StateSource};
use crate::audit::add_totals;
use crate::codec::{DecodeError, FORMAT_VERSION, Reader, check_field, write_value};
use crate::fields::LoggedFields;
use crate::limits::{
    MAX_CELL_COUNT, MAX_ESCROW_BOUND, MAX_INITIAL_STATE_VERSION, MAX_LANE_COUNT, MAX_LINK_COUNT,
    MAX_QUANTITY_COUNT, MAX_REGION_VALUE_COUNT,
};
use crate::{
    Account, AccountId, ApplicationState, CutMarker, LinkDefinition, RegionContents,
    RegionDefinition,
};

/// The approximate size of an encoded account ID, balance or forwarding record.
const ESTIMATED_ITEM_BYTES: usize = 8;

/// An optional part of a snapshot. Sections follow the fields, so a snapshot without any stays valid.
#[derive(Serialize, Deserialize)]
enum Section {
    DeliveryHistories(DeliveryHistories),
    TailStart(HistoryPosition),
    CheckpointModeRevision(Option<u64>),
    /// The snapshot's blobs hold further accounts.
    PackedAccounts(BlobLayout),
    TailAccounts(Vec<AccountId>),
    Lease(Lease),
    /// The segments of these two are the snapshot's first blobs.
    AccountHistory(StoredHistory),
    FeedOverflow(StoredOverflow),
    RetentionLimit(u32),
    WakeState(crate::WakeState),
}

fn estimate_field_bytes(fields: &LoggedFields) -> usize {
    fields.count_stored_values() * 4
}

fn append_fields(
    mut snapshot: Vec<u8>,
    fields: &LoggedFields,
    links: &[Link],
    sections: &[u8],
) -> Vec<u8> {
    // Growing the buffer would touch more than twice its final size in new pages.
    snapshot.reserve_exact(estimate_field_bytes(fields) + sections.len());
    fields.encode(links, &mut snapshot);
    snapshot.extend_from_slice(sections);
    snapshot.shrink_to_fit();
    snapshot
}

/// Returns the greatest version in the `state` of a new region or account, or 0.
fn find_greatest_version(state: &ApplicationState) -> Result<u64, DecodeError> {
    state.values().try_fold(0, |version, entry| {
        let is_valid = (1..=MAX_INITIAL_STATE_VERSION).contains(&entry.version);
        check_field(is_valid, "state entry version", entry.version as usize)?;
        Ok(entry.version.max(version))
    })
}

/// Removes the zero balances of an account of a new region. Returns its greatest version.
pub(super) fn prepare_initial_account(account: &mut Account) -> Result<u64, DecodeError> {
    account.balances.retain(|_, balance| *balance != 0);
    let offer_count = account.offers.count_offers();
    check_field(offer_count == 0, "initial offer count", offer_count)?;
    let state = account.state.load_copy()?;
    find_greatest_version(&state)
}

impl RegionState {
    /// Creates a region at tick 0. The sums of `contents` become its initial totals.
    pub fn new(
        definition: &RegionDefinition,
        contents: RegionContents,
    ) -> Result<Self, DecodeError> {
        let RegionContents {
            columns,
            mut accounts,
            state: application_state,
        } = contents;
        let mut state_version = 0;
        for account in accounts.values_mut() {
            state_version = state_version.max(prepare_initial_account(account)?);
        }
        let accounts = (AccountTable::from_iter(accounts), state_version);
        Self::from_parts(definition, columns, accounts, application_state)
    }

    /// Like [`new`](Self::new). The `table` holds prepared accounts, whose versions reach `state_version`.
    pub(super) fn from_parts(
        definition: &RegionDefinition,
        mut columns: Vec<Vec<u64>>,
        (table, state_version): (AccountTable, u64),
        application_state: ApplicationState,
    ) -> Result<Self, DecodeError> {
        let state_version = state_version.max(find_greatest_version(&application_state)?);
        let mut state = Self {
            format_version: FORMAT_VERSION,
            id: definition.id,
            cell_count: definition.cell_count,
            host_parameters: definition.host_parameters.clone(),
            quantities: definition.quantities.clone(),
            checkpoint_mode_revision: Some(0),
            applied_index: 0,
            tick: 0,
            tick_rate: definition.tick_rate,
            is_tick_rate_overridden: false,
            marker: CutMarker::default(),
            wake_state: None,
            lease: None,
            fields: LoggedFields::default(),
            links: definition.links.iter().map(Link::new).collect(),
            accounts: AccountStore::new(
                table,
                Default::default(),
                application_state,
                state_version,
            ),
            deliveries: Default::default(),
            held_messages: Default::default(),
            default_bounds: Default::default(),
            reported_recovery_count: 0,
            initial_totals: vec![0; definition.quantities.len()],
            reasons: Default::default(),
            keys: Default::default(),
            command_count: 0,
            feed: Default::default(),
            account_history: Default::default(),
            history: Default::default(),
            topology: Default::default(),
            cuts: Default::default(),
        };
        state.check_shape()?;
        let cell_count = state.cell_count as usize;
        check_field(
            columns.len() <= state.quantities.len(),
            "column count",
            columns.len(),
        )?;
        columns.resize(state.quantities.len(), Vec::new());
        for column in columns {
            check_field(
                [0, cell_count].contains(&column.len()),
                "column length",
                column.len(),
            )?;
            state.fields.push_field(cell_count, column, &state.links);
        }
        let account_totals = state.accounts.finish_loading(state.quantities.len())?;
        state.initial_totals = state.fields.sum_cells(&state.links);
        add_totals(&mut state.initial_totals, &account_totals.balances);
        Ok(state)
    }

    /// Returns the region's current shape, tick rate and bounds.
    pub fn get_definition(&self) -> RegionDefinition {
        let links = self.links.iter().map(|link| LinkDefinition {
            peer: link.peer,
            local_cells: link.local_cells.clone(),
            peer_cells: link.peer_cells.clone(),
            bounds: link.bounds.clone(),
        });
        RegionDefinition {
            id: self.id,
            cell_count: self.cell_count,
            tick_rate: self.tick_rate,
            quantities: self.quantities.clone(),
            links: links.collect(),
            host_parameters: self.host_parameters.clone(),
        }
    }

    /// Encodes everything except the retained cuts, without blobs. Equal states have equal snapshots.
    ///
    /// # Panics
    ///
    /// Panics if the state of an account, or a segment, is on disk and unreadable.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let sections = (self.encode_sections(None)).unwrap_or_else(|error| {
            panic!("a segment of region {} is unreadable: {error}", self.id)
        });
        self.encode_data(self.accounts.get_table(), &sections)
    }

    /// Like [`encode_snapshot`](Self::encode_snapshot), but a large region's accounts are in blobs. Those
    /// that an earlier snapshot or an eviction has written are neither read nor encoded again.
    pub fn encode_with_blobs(&self) -> Result<Snapshot, BlobError> {
        let parcels = self.links.iter().flat_map(|link| &link.parcels);
        for account in (parcels.map(|parcel| &parcel.account)).chain(
            (self.deliveries.list_pending()).filter_map(|delivery| match &delivery.payload {
                Payload::Account(_, account) => Some(account),
                Payload::Message(_) => None,
            }),
        ) {
            account.state.load()?;
        }
        let table = self.accounts.get_table();
        let mut blobs = Vec::new();
        let mut sections = self.encode_sections(Some(&mut blobs))?;
        if !table.is_packable() {
            table.load_states()?;
            let data = self.encode_data(table, &sections).into();
            return Ok(Snapshot { data, blobs });
        }
        let packed = table.pack(false)?;
        let (oversized_accounts, (layout, account_blobs)) =
            (table.load_oversized(&packed)?, packed.encode_blobs());
        write_value(&Section::PackedAccounts(layout), &mut sections);
        blobs.extend(account_blobs);
        let data = self.encode_data(&oversized_accounts, &sections).into();
        Ok(Snapshot { data, blobs })
    }

    /// Like [`encode_with_blobs`](Self::encode_with_blobs), but takes no time per cell, account or command
    /// until the result is encoded.
    pub fn capture_snapshot(&self) -> LazySnapshot {
        self.clone().into_lazy_snapshot()
    }

    /// Like [`capture_snapshot`](Self::capture_snapshot), without what the region retains on disk for readers.
    pub(super) fn capture_cut_snapshot(&self) -> LazySnapshot {
        let mut state = self.clone();
        state.detach_history();
        state.into_lazy_snapshot()
    }

    fn into_lazy_snapshot(mut self) -> LazySnapshot {
        self.cuts = Default::default();
        let table = self.accounts.get_table();
        let estimated_bytes = self.feed.measure_bytes()
            + (self.feed.overflow.as_deref()).map_or(0, FeedOverflow::measure_tail)
            + self.account_history.measure_tails()
            + self.keys.measure_bytes()
            + estimate_field_bytes(&self.fields)
            + (self.links.iter().map(|link| link.parcel_bytes)).sum::<usize>()
            + self.deliveries.measure_outbox()
            + self.held_messages.get_byte_count()
            + self.accounts.get_state_bytes()
            + ESTIMATED_ITEM_BYTES
                * (table.len()
                    + self.accounts.get_balance_count()
                    + self.accounts.departures.len());
        LazySnapshot::new(estimated_bytes, Box::new(move || self.encode_with_blobs()))
    }

    fn encode_data(&self, accounts: &impl Serialize, sections: &[u8]) -> Vec<u8> {
        let mut head = self.encode_head(accounts);
        head.reserve(self.feed.measure_bytes() + self.keys.measure_bytes());
        write_value(&(&self.keys, self.command_count, &self.feed), &mut head);
        self.write_tail(&mut head);
        append_fields(head, &self.fields, &self.links, sections)
    }

    /// Encodes the part of a snapshot that precedes the keys and the feed.
    fn encode_head(&self, accounts: &impl Serialize) -> Vec<u8> {
        let mut snapshot = vec![self.format_version];
        write_value(&self.id, &mut snapshot);
        write_value(&self.cell_count, &mut snapshot);
        write_value(&self.host_parameters, &mut snapshot);
        write_value(&self.quantities, &mut snapshot);
        write_value(&self.applied_index, &mut snapshot);
        write_value(&self.tick, &mut snapshot);
        write_value(&self.tick_rate, &mut snapshot);
        write_value(&self.marker, &mut snapshot);
        write_value(&self.links, &mut snapshot);
        write_value(accounts, &mut snapshot);
        write_value(&self.accounts.departures, &mut snapshot);
        write_value(self.accounts.get_application_state(), &mut snapshot);
        write_value(&self.accounts.state_version, &mut snapshot);
        write_value(&self.reported_recovery_count, &mut snapshot);
        write_value(&self.initial_totals, &mut snapshot);
        write_value(&self.reasons, &mut snapshot);
        snapshot
    }

    /// Encodes the part of a snapshot between the feed and the fields.
    fn write_tail(&self, snapshot: &mut Vec<u8>) {
        write_value(&self.history, snapshot);
        write_value(&self.topology, snapshot);
        write_value(&self.deliveries, snapshot);
        write_value(&self.held_messages, snapshot);
        write_value(&self.default_bounds, snapshot);
        write_value(&self.is_tick_rate_overridden, snapshot);
        write_value(&self.topology.skipped_accounts, snapshot);
        write_value(&self.topology.inherited_regions, snapshot);
        write_value(&self.topology.removal, snapshot);
        write_value(&self.topology.frozen_feeds, snapshot);
        write_value(&self.list_arrivals(None, usize::MAX), snapshot);
    }

    /// Appends the segments to `blobs`. Without those, it reads them into the result.
    fn encode_sections(&self, mut blobs: Option<&mut Vec<Blob>>) -> Result<Vec<u8>, BlobError> {
        let mut sections = Vec::new();
        if let Some(histories) = self.deliveries.extract_histories() {
            write_value(&Section::DeliveryHistories(histories), &mut sections);
        }
        if let Some(position) = self.history.tail_start {
            write_value(&Section::TailStart(position), &mut sections);
        }
        if let Some(accounts) = self.history.tail_accounts.clone() {
            write_value(&Section::TailAccounts(accounts), &mut sections);
        }
        if let Some(max_bytes) = self.keys.limit_bytes {
            write_value(&Section::RetentionLimit(max_bytes), &mut sections);
        }
        if let Some(state) = self.get_wake_state() {
            write_value(&Section::WakeState(state), &mut sections);
        }
        if let Some(lease) = self.lease {
            write_value(&Section::Lease(lease), &mut sections);
        }
        if self.checkpoint_mode_revision != Some(0) {
            let section = Section::CheckpointModeRevision(self.checkpoint_mode_revision);
            write_value(&section, &mut sections);
        }
        if let Some(history) = self.account_history.to_stored(blobs.as_deref_mut())? {
            write_value(&Section::AccountHistory(history), &mut sections);
        }
        if let Some(overflow) = &self.feed.overflow {
            write_value(
                &Section::FeedOverflow(overflow.to_stored(blobs)?),
                &mut sections,
            );
        }
        Ok(sections)
    }

    /// Decodes and validates the result of [`encode_snapshot`](Self::encode_snapshot), in this or
    /// an earlier format, or the [packed](Snapshot::pack) form of a snapshot with blobs.
    pub fn decode_snapshot(snapshot: &[u8]) -> Result<Self, DecodeError> {
        if Snapshot::has_packed_blobs(snapshot) {
            return Self::decode_with_blobs(&Snapshot::unpack(snapshot.to_vec().into())?);
        }
        Self::decode_data(snapshot, &[], None)
    }

    /// Decodes and validates the result of [`encode_with_blobs`](Self::encode_with_blobs). It reads the
    /// blobs with the accounts' balances, and retains those with their states.
    pub fn decode_with_blobs(snapshot: &Snapshot) -> Result<Self, DecodeError> {
        Self::decode_data(&snapshot.data, &snapshot.blobs, None)
    }

    pub(super) fn decode_data(
        snapshot: &[u8],
        mut blobs: &[Blob],
        state_source: Option<Arc<dyn StateSource>>,
    ) -> Result<Self, DecodeError> {
        let mut reader = Reader::open_versioned(snapshot)?;
        // The initializers run in the order of the encoding.
        let mut state = Self {
            format_version: reader.get_version().max(FORMAT_VERSION),
            id: reader.read_value()?,
            cell_count: reader.read_value()?,
            host_parameters: reader.read_value()?,
            quantities: reader.read_value()?,
            applied_index: reader.read_value()?,
            tick: reader.read_value()?,
            tick_rate: reader.read_value()?,
            marker: reader.read_value()?,
            links: read_links(&mut reader)?,
            accounts: AccountStore::new(
                decode_accounts(&mut reader)?,
                decode_departures(&mut reader)?,
                reader.read_value()?,
                reader.read_value()?,
            ),
            reported_recovery_count: read_format_2_value(&mut reader)?,
            initial_totals: reader.read_value()?,
            reasons: reader.read_value()?,
            keys: KeyTable::begin_decoding(&mut reader)?,
            command_count: reader.read_value()?,
            feed: reader.read_value()?,
            account_history: Default::default(),
            history: read_format_2_value(&mut reader)?,
            topology: read_format_2_value(&mut reader)?,
            deliveries: read_format_2_value(&mut reader)?,
            held_messages: read_format_2_value(&mut reader)?,
            default_bounds: read_format_3_value(&mut reader)?,
            is_tick_rate_overridden: read_format_3_value(&mut reader)?,
            checkpoint_mode_revision: Some(0),
            wake_state: None,
            lease: None,
            fields: LoggedFields::default(),
            cuts: Default::default(),
        };
        state.topology.skipped_accounts = read_format_3_value(&mut reader)?;
        state.topology.inherited_regions = read_format_3_value(&mut reader)?;
        state.topology.removal = read_format_3_value(&mut reader)?;
        state.topology.frozen_feeds = read_format_3_value(&mut reader)?;
        let arrivals: Vec<(u64, AccountId)> = read_format_3_value(&mut reader)?;
        if let Some(source) = state_source {
            state.accounts.get_table_mut().set_state_source(source);
        }
        state.check_shape()?;
        let (quantity_count, cell_count) = (state.quantities.len(), state.cell_count as usize);
        state.fields = LoggedFields::decode(&mut reader, quantity_count, cell_count, &state.links)?;
        state.keys.finish_decoding(&mut reader)?;
        while reader.get_version() > 2 && !reader.is_empty() {
            match reader.read_value()? {
                Section::TailStart(position) => state.history.tail_start = Some(position),
                Section::TailAccounts(accounts) => state.history.tail_accounts = Some(accounts),
                Section::CheckpointModeRevision(revision) => {
                    state.checkpoint_mode_revision = revision
                }
                Section::RetentionLimit(max_bytes) => state.keys.limit_bytes = Some(max_bytes),
                Section::WakeState(wake_state) => state.set_wake_state(Some(wake_state)),
                Section::Lease(lease) => state.lease = Some(lease),
                Section::AccountHistory(history) => {
                    state.account_history = AccountHistory::from_stored(history, &mut blobs)?
                }
                Section::FeedOverflow(overflow) => {
                    state.feed.overflow =
                        Some(FeedOverflow::from_stored(overflow, &mut blobs)?.into())
                }
                Section::PackedAccounts(layout) => state.accounts.load_packed(layout, blobs)?,
                Section::DeliveryHistories(histories) => {
                    state.deliveries.restore_histories(histories)?
                }
            }
        }
        reader.check_end()?;
        state.accounts.finish_loading(quantity_count)?;
        for (log_index, account) in arrivals {
            let is_resident = state.accounts.holds_account(account);
            check_field(is_resident, "arrived account", account.0 as usize)?;
            state.accounts.arrivals.insert(account, log_index);
        }
        state.recount_bytes();
        Ok(state)
    }

    /// Prepares the state at a backup's cut for a new world, whose log and epochs start at 0.
    pub fn reset_for_restore(&mut self) {
        // The pattern is exhaustive, so that each new field needs a decision.
        let Self {
            applied_index,
            marker,
            lease,
            cuts,
            history,
            deliveries,
            reported_recovery_count,
            checkpoint_mode_revision,
            // `WorldTopology::from_cut` continues above its position.
            topology: _,
            accounts,
            // The first leader skips sequence numbers, and the versions of `accounts`.
            command_count: _,
            feed,
            // `restart_history` continues its sequence numbers.
            account_history: _,
            // These refer to no log, term or epoch.
            format_version: _,
            id: _,
            cell_count: _,
            host_parameters: _,
            quantities: _,
            default_bounds: _,
            tick: _,
            tick_rate: _,
            is_tick_rate_overridden: _,
            wake_state: _,
            fields: _,
            links: _,
            held_messages: _,
            initial_totals: _,
            reasons: _,
            keys: _,
        } = self;
        (*applied_index, *marker, *cuts, *reported_recovery_count) = Default::default();
        // The backup may have been taken while a mode was changing.
        *checkpoint_mode_revision = None;
        *lease = None;
        history.is_restored = true;
        deliveries.reset_epochs();
        accounts.arrivals = Default::default();
        feed.overflow = None;
        self.restart_history(self.get_history_limits());
    }

    /// Checks that the region stays within the size limits with `quantity_count` quantities.
    pub(crate) fn check_quantity_count(&self, quantity_count: usize) -> Result<(), DecodeError> {
        check_field(
            quantity_count <= MAX_QUANTITY_COUNT,
            "quantity count",
            quantity_count,
        )?;
        let value_count = quantity_count * self.cell_count as usize;
        check_field(
            value_count <= MAX_REGION_VALUE_COUNT,
            "cell value count",
            value_count,
        )?;
        self.links.iter().try_for_each(|link| {
            let lane_count = quantity_count * link.get_pair_count();
            check_field(lane_count <= MAX_LANE_COUNT, "lane count", lane_count)
        })
    }

    fn check_shape(&self) -> Result<(), DecodeError> {
        let (cell_count, quantity_count) = (self.cell_count as usize, self.quantities.len());
        check_field(cell_count <= MAX_CELL_COUNT, "cell_count", cell_count)?;

        self.check_quantity_count(quantity_count)?;
        let total_count = self.initial_totals.len();
        check_field(
            total_count == quantity_count,
            "initial total count",
            total_count,
        )?;
        self.check_links(self.links.iter())?;
        let parcels = self.links.iter().flat_map(|link| &link.parcels);
        let messages = self.held_messages.get_messages().values();
        (parcels.flat_map(|parcel| parcel.account.list_units()))
            .chain(messages.flat_map(|message| message.assets.list_units()))
            .chain(
                (self.deliveries.list_pending()).flat_map(|delivery| delivery.payload.list_units()),
            )
            .map(|(quantity, _)| quantity)
            .chain(self.reasons.list_totals().map(|total| total.quantity))
            .map(|quantity| usize::from(quantity.0))
            .try_for_each(|quantity| check_field(quantity < quantity_count, "quantity", quantity))
    }

    pub(super) fn check_links<'a>(
        &self,
        links: impl Iterator<Item = &'a Link>,
    ) -> Result<(), DecodeError> {
        let mut regions = BTreeSet::from([self.id]);
        for link in links {
            check_field(regions.len() <= MAX_LINK_COUNT, "link count", regions.len())?;
            check_field(regions.insert(link.peer), "link peer", link.peer.0 as usize)?;
            check_link_shape(link, self.cell_count as usize, self.quantities.len())?;
        }
        Ok(())
    }

    pub(super) fn recount_bytes(&mut self) {
        self.deliveries.recount_bytes();
        self.held_messages.recount_bytes();
        for link in &mut self.links {
            link.parcel_bytes = link
                .parcels
                .iter()
                .map(|parcel| measure_parcel(&parcel.account))
                .sum();
        }
    }
}

fn check_link_shape(
    link: &Link,
    cell_count: usize,
    quantity_count: usize,
) -> Result<(), DecodeError> {
    let pair_count = link.get_pair_count();
    check_field(
        link.peer_cells.len() == pair_count,
        "peer cell count",
        link.peer_cells.len(),
    )?;
    for &cell in &link.local_cells {
        check_field((cell as usize) < cell_count, "border cell", cell as usize)?;
    }
    for values in [&link.bounds, &link.bounds_at_send] {
        check_field(
            values.len() == quantity_count,
            "link quantity count",
            values.len(),
        )?;
    }
    for &bound in &link.bounds {
        check_field(bound <= MAX_ESCROW_BOUND, "escrow bound", bound as usize)?;
    }
    [&link.outbound.counters, &link.inbound.counters]
        .into_iter()
        .try_for_each(|counters| {
            check_field(
                counters.has_shape(quantity_count, pair_count),
                "lane row count",
                counters.lanes.get_rows().len(),
            )
        })
}
