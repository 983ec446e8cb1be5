//! Keeps feed positions and state versions unique when a part of a region's history is discarded.
//!
//! Invariant: the first leader after a restore or a lossy recovery skips the numbers that the
//! discarded history may have used, before it executes a command. See `journal/restore.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zinc_flux_blob::BlobError;

use super::HistoryId;
use crate::{AccountId, ApplicationState, RegionPhase, RegionState, SkippedRange, StateEntry};

/// Older skipped ranges look like evicted entries to a reader of the feed.
const MAX_SKIPPED_RANGE_COUNT: usize = 16;
/// Separates two skips at the same reading of the wall clock.
const CLOCK_JITTER: u64 = 1 << 20;
/// The distance, and the width of the random range, of a skip while the wall clock is wrong.
const FALLBACK_DISTANCE: u64 = 1 << 32;
/// Scales the wall clock, which is at most 2^52, to the lower half of a history ID.
const HISTORY_IDS_PER_MICROSECOND: u64 = 1 << 11;
/// The greatest increase of the history ID per leader. It equals 8 ms, so that IDs do not get ahead
/// of the wall clock.
const MAX_HISTORY_ID_INCREMENT: u64 = 1 << 24;

/// The last feed position and state version that a region had issued at one log index.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct HistoryPosition {
    sequence: u64,
    state_version: u64,
}

/// What a new leader knows about commits that its log may lack.
#[derive(Clone, Copy, Debug)]
pub struct HistoryContext {
    /// The number of lossy recoveries of the region's replica group.
    pub recovery_count: u64,
    /// Whether the region has one replica, so that an old disk is undetectable.
    pub is_unreplicated: bool,
    /// The time since the Unix epoch.
    pub unix_time: Duration,
    /// Fresh random bits.
    pub random_bits: u64,
}

impl HistoryContext {
    /// A wall clock beyond this, in the year 2112, counts as wrong, because it leaves too few numbers below 2^53.
    pub const MAX_UNIX_TIME: Duration = Duration::from_micros(1 << 52);
}

impl HistoryContext {
    /// Returns `None` if the wall clock is beyond [`Self::MAX_UNIX_TIME`].
    fn get_unix_time_us(&self) -> Option<u64> {
        (self.unix_time <= Self::MAX_UNIX_TIME).then_some(self.unix_time.as_micros() as u64)
    }

    /// Returns a number above `last_number` that no discarded history has used.
    ///
    /// No counter advances by one per microsecond, so the wall clock exceeds every used number and
    /// orders successive restores. If it is wrong, the random part makes a collision improbable.
    /// Results stay below 2^53, which every JSON parser reads exactly.
    fn choose_number(&self, last_number: u64) -> u64 {
        if let Some(unix_time_us) = self.get_unix_time_us()
            && unix_time_us > last_number.saturating_add(1)
        {
            unix_time_us.saturating_add(self.random_bits % CLOCK_JITTER)
        } else {
            last_number.saturating_add(FALLBACK_DISTANCE + self.random_bits % FALLBACK_DISTANCE)
        }
    }
}

/// A logged advance of a region's counters.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct NumberSkip {
    recovery_count: u64,
    last_sequence: u64,
    state_version: u64,
}

/// The discontinuities in a region's history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// Whether the state comes from a backup and has not skipped its numbers yet.
    pub is_restored: bool,
    /// The number of lossy recoveries for which numbers were skipped.
    recovery_count: u64,
    pub skipped_ranges: Vec<SkippedRange>,
    /// The position before the entries that a lossy recovery has committed, until the next skip. A
    /// discarded history may have used the later numbers for other commands. Stored separately.
    #[serde(skip)]
    pub tail_start: Option<HistoryPosition>,
    /// If known, the only accounts with entries of that tail. Stored separately.
    #[serde(skip)]
    pub tail_accounts: Option<Vec<AccountId>>,
}

/// Gives each entry of `state` a version above `last_version`, the greatest that its key may have had
/// at its destination.
pub(crate) fn raise_versions(state: &mut ApplicationState, last_version: u64) {
    for entry in state.values_mut() {
        entry.version = entry.version.max(last_version.saturating_add(1));
    }
}

impl RegionState {
    /// Returns whether a restore or a lossy recovery has discarded a part of the region's history.
    pub fn has_discarded_history(&self) -> bool {
        self.history.is_restored || !self.history.skipped_ranges.is_empty()
    }

    /// Returns the history ID of a new leader that has logged its skip, if it needs one. The latest
    /// skip names its generation, and random bits distinguish it from discarded histories. The wall
    /// clock orders it after those that an undetected old disk has discarded.
    pub(crate) fn choose_history_id(&self, context: HistoryContext) -> HistoryId {
        let generation =
            (self.history.skipped_ranges.last()).map_or(0, |range| range.last_sequence);
        let clock_id = context.get_unix_time_us().unwrap_or(0) * HISTORY_IDS_PER_MICROSECOND;
        let min_id = (HistoryId::from(generation) << u64::BITS) + HistoryId::from(clock_id);
        let increment = 1 + context.random_bits % MAX_HISTORY_ID_INCREMENT;
        (self.deliveries.get_history_id().max(min_id)).saturating_add(increment.into())
    }

    /// Makes the next leader renumber the commands and state entries of the records after this state.
    pub fn mark_tail_start(&mut self) {
        self.set_tail_start(HistoryPosition {
            sequence: self.command_count,
            state_version: self.accounts.state_version,
        });
    }

    /// Finds the accounts that the next leader must renumber, so that no node reads the others from its
    /// disk. No entry may change between this call and that leader.
    pub fn find_tail_accounts(&mut self) -> Result<(), BlobError> {
        if let Some(start) = self.history.tail_start {
            self.history.tail_accounts = Some(self.scan_tail_accounts(start)?);
        }
        Ok(())
    }

    fn scan_tail_accounts(&self, start: HistoryPosition) -> Result<Vec<AccountId>, BlobError> {
        let mut accounts = Vec::new();
        for (id, account) in self.accounts.get_table().scan(..) {
            let state = account.state.load_copy()?;
            if (state.values()).any(|entry| entry.version > start.state_version) {
                accounts.push(id);
            }
        }
        Ok(accounts)
    }

    /// Keeps the earlier position if a second recovery precedes the skip of the first.
    pub(super) fn set_tail_start(&mut self, position: HistoryPosition) {
        self.history.tail_accounts = None;
        let start = self.history.tail_start.get_or_insert(position);
        start.sequence = start.sequence.min(position.sequence);
        start.state_version = start.state_version.min(position.state_version);
    }

    /// Returns whether accounts in transit may still have discarded versions, so that none may leave.
    pub(crate) fn awaits_renumbering(&self) -> bool {
        self.history.tail_start.is_some()
    }

    /// Skips the numbers after the logged tail start, and renumbers the tail's entries, also in the
    /// accounts that it has carried.
    pub(super) fn renumber_tail(&mut self, skip: NumberSkip) {
        let Some(start) = self.history.tail_start.take() else {
            return self.skip_numbers(skip);
        };
        self.skip_numbers_from(start, skip);
        let version = self.accounts.state_version.saturating_add(1);
        self.accounts.state_version = version;
        let parcels = self.links.iter_mut().flat_map(|link| &mut link.parcels);
        let parcel_accounts = parcels
            .filter(|parcel| parcel.state_version > start.state_version)
            .map(|parcel| {
                parcel.state_version = version;
                &mut parcel.account
            });
        let delivered_accounts = self.deliveries.list_pending_accounts_mut();
        for account in parcel_accounts.chain(delivered_accounts.map(|(_, account)| account)) {
            let entries = account.state.values_mut();
            for entry in entries.filter(|entry| entry.version > start.state_version) {
                entry.version = version;
            }
        }
    }

    /// Starts a new region above the numbers that its ID may have used in a discarded history.
    pub fn skip_discarded_numbers(&mut self, context: HistoryContext) {
        let last_version = context.choose_number(self.accounts.state_version);
        self.skip_numbers(NumberSkip {
            recovery_count: context.recovery_count,
            last_sequence: context.choose_number(self.command_count),
            state_version: last_version,
        });
        let mut entries = self.accounts.get_application_state().clone();
        raise_versions(&mut entries, last_version);
        for (key, entry) in entries {
            (self.accounts.write_entry(None, key, Some(entry)))
                .expect("a region's own entry needs no account");
        }
    }

    /// Skips the numbers after `start`. The commands and state entries that have such numbers get
    /// new ones above the skip.
    pub(super) fn skip_numbers_from(&mut self, start: HistoryPosition, skip: NumberSkip) {
        // No other history has the positions after a skip that follows `start`.
        let last_range = self.history.skipped_ranges.last();
        let last_skipped_sequence = last_range.map_or(0, |range| range.last_sequence);
        let sequence = (start.sequence.max(last_skipped_sequence)).min(self.command_count);
        let tail_count = self.command_count - sequence;
        self.command_count = sequence;
        self.skip_numbers(skip);
        (self.feed).shift_sequences(sequence, self.command_count - sequence);
        self.command_count = self.command_count.saturating_add(tail_count);

        let version = self.accounts.state_version.saturating_add(1);
        let accounts = self.history.tail_accounts.take().unwrap_or_else(|| {
            (self.scan_tail_accounts(start))
                .unwrap_or_else(|error| panic!("an account's state is unreadable: {error}"))
        });
        let states = (accounts.into_iter())
            .filter_map(|id| Some((Some(id), &*self.accounts.get_account(id)?.state)))
            .chain([(None, self.accounts.get_application_state())]);
        let tail_entries: Vec<_> = states
            .flat_map(|(account, state)| state.iter().map(move |entry| (account, entry)))
            .filter(|(_, (_, entry))| entry.version > start.state_version)
            .map(|(account, (key, entry))| (account, key.clone(), entry.value.clone()))
            .collect();
        for (account, key, value) in tail_entries {
            (self
                .accounts
                .write_entry(account, key, Some(StateEntry { version, value })))
            .expect("the account is resident");
        }
    }

    pub(super) fn skip_numbers(&mut self, skip: NumberSkip) {
        let history = &mut self.history;
        if skip.recovery_count > history.recovery_count {
            self.deliveries.invalidate_epoch();
        }
        (history.is_restored, history.recovery_count) = (false, skip.recovery_count);
        self.accounts.state_version = self.accounts.state_version.max(skip.state_version);
        if skip.last_sequence <= self.command_count {
            return;
        }
        let ranges = &mut history.skipped_ranges;
        let adjacent_range = ranges.pop_if(|range| range.last_sequence == self.command_count);
        ranges.push(SkippedRange {
            first_sequence: adjacent_range
                .map_or(self.command_count + 1, |range| range.first_sequence),
            last_sequence: skip.last_sequence,
        });
        ranges.drain(..ranges.len().saturating_sub(MAX_SKIPPED_RANGE_COUNT));
        self.command_count = skip.last_sequence;
    }
}

impl NumberSkip {
    /// Returns the skip with which a new leader of `state` must begin, if any.
    pub(crate) fn for_new_leader(state: &RegionState, context: HistoryContext) -> Option<Self> {
        // A sealed region issues no further number. Its heir may already have its state version, and
        // would lag behind the pointers of a later merge payload.
        if state.get_phase() == RegionPhase::Sealed {
            return None;
        }
        let last_sequence = if state.history.is_restored
            || state.awaits_renumbering()
            || state.history.recovery_count != context.recovery_count
        {
            context.choose_number(state.command_count)
        } else if context.is_unreplicated && state.applied_index > 0 {
            // A skip of positions at every restart would report a loss to each reader of the feed.
            state.command_count
        } else {
            return None;
        };
        Some(Self {
            recovery_count: context.recovery_count,
            last_sequence,
            state_version: context.choose_number(state.accounts.state_version),
        })
    }
}
