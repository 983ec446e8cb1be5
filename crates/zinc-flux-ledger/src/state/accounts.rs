//! The accounts and the application state of a region.
//!
//! Invariant: `balance_count`, `state_bytes`, `entry_bytes` and `offer_expiries` always equal a recount.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zinc_flux_blob::Blob;

use super::account_table::{AccountMut, AccountTotals, BlobLayout};
use super::arrivals::Arrivals;
use super::departures::{Departures, to_pointer_version};
use super::offers::{OfferKey, list_expiries};
use super::sizes::{
    MADE_OFFER_BYTES, measure_account, measure_entry, measure_offer, measure_state,
};
use super::{AccountState, AccountTable, Undo};
use crate::codec::{DecodeError, check_field};
use crate::limits::{
    ARRIVAL_LIMIT_MULTIPLE, MAX_ACCOUNT_COUNT, MAX_ACCOUNT_STATE_BYTES, MAX_BALANCE_COUNT,
    MAX_QUANTITY_COUNT, MAX_REGION_STATE_BYTES, MAX_RESIDENT_STATE_BYTES, MAX_STATE_KEY_BYTES,
};
use crate::sign::Sign;
use crate::trade::OfferMaps;
use crate::{
    Account, AccountId, AccountPointer, ApplicationState, Assets, Location, MadeOffer, Offer,
    OfferId, QuantityId, Refusal, RegionId, StateEntry,
};

pub(super) const RESIDENT_BYTES_PARAMETER: &str = "the bytes of the region's own state and offers";

pub(super) fn check_limit(parameter: &str, size: usize, maximum: usize) -> Result<(), Refusal> {
    if size <= maximum {
        return Ok(());
    }
    Err(Refusal::LimitExceeded {
        parameter: parameter.to_owned(),
        size,
        maximum,
    })
}

/// What a region's accounts and application state count against its limits.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct RegionSizes {
    account_count: usize,
    balance_count: usize,
    state_bytes: usize,
    resident_bytes: usize,
}

impl RegionSizes {
    pub fn add(self, other: Self) -> Self {
        Self {
            account_count: self.account_count + other.account_count,
            balance_count: self.balance_count + other.balance_count,
            state_bytes: self.state_bytes + other.state_bytes,
            resident_bytes: self.resident_bytes + other.resident_bytes,
        }
    }

    /// Checks the sizes against `multiple` times their limits.
    fn check_limits(self, multiple: usize, max_state_bytes: usize) -> Result<(), Refusal> {
        [
            ("the account count", self.account_count, MAX_ACCOUNT_COUNT),
            (
                "the region's balance count",
                self.balance_count,
                MAX_BALANCE_COUNT,
            ),
            (
                "the region's state bytes",
                self.state_bytes,
                max_state_bytes,
            ),
            (
                RESIDENT_BYTES_PARAMETER,
                self.resident_bytes,
                MAX_RESIDENT_STATE_BYTES,
            ),
        ]
        .into_iter()
        .try_for_each(|(parameter, size, limit)| check_limit(parameter, size, multiple * limit))
    }

    /// Checks the sizes that a region would have after an inheritance or an import.
    pub fn check_arrival(self) -> Result<(), Refusal> {
        self.check_limits(ARRIVAL_LIMIT_MULTIPLE, MAX_REGION_STATE_BYTES)
    }

    /// Checks that the region can take one more account with the most entries that commands permit.
    pub fn check_headroom(self, max_state_bytes: usize) -> Result<(), Refusal> {
        let account = Self {
            account_count: 1,
            balance_count: MAX_QUANTITY_COUNT,
            state_bytes: MAX_ACCOUNT_STATE_BYTES,
            resident_bytes: 0,
        };
        self.add(account).check_limits(1, max_state_bytes)
    }
}

/// Adds `arriving` to `resident`. An arriving entry whose key is taken gets the suffix `~N`, with
/// the smallest free N from 1.
pub(super) fn merge_state(resident: &mut ApplicationState, arriving: &ApplicationState) {
    for (key, entry) in arriving {
        let mut free_key = key.clone();
        let mut suffix_number = 0;
        while resident.contains_key(&free_key)
            || (suffix_number > 0 && arriving.contains_key(&free_key))
        {
            suffix_number += 1;
            let suffix = format!("~{suffix_number}");
            let stem = &key[..key.floor_char_boundary(MAX_STATE_KEY_BYTES - suffix.len())];
            free_key = format!("{stem}{suffix}");
        }
        resident.insert(free_key, entry.clone());
    }
}

impl Assets {
    pub(crate) fn list_units(&self) -> impl Iterator<Item = (QuantityId, u64)> {
        (self.amounts.iter()).map(|(&quantity, &amount)| (quantity, amount))
    }
}

impl Account {
    pub(crate) fn list_offered_units(&self) -> impl Iterator<Item = (QuantityId, u64)> {
        (self.offers.get_received().values()).flat_map(|offer| offer.give.list_units())
    }

    /// Iterates over all units that travel with the account: its balances and its received offers.
    pub(crate) fn list_units(&self) -> impl Iterator<Item = (QuantityId, u64)> {
        (self
            .balances
            .iter()
            .map(|(&quantity, &balance)| (quantity, balance)))
        .chain(self.list_offered_units())
    }

    /// Returns the balance of `quantity`.
    pub fn get_balance(&self, quantity: QuantityId) -> u64 {
        self.balances.get(&quantity).copied().unwrap_or(0)
    }

    pub(super) fn set_balance(&mut self, quantity: QuantityId, balance: u64) {
        if balance == 0 {
            self.balances.remove(&quantity);
        } else {
            self.balances.insert(quantity, balance);
        }
    }
}

/// The bytes that count against the limits of one account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct AccountSize {
    pub entry_bytes: usize,
    pub received_offer_bytes: usize,
}

/// A region's accounts, forwarding records and application state.
#[derive(Clone, Debug)]
pub(crate) struct AccountStore {
    table: AccountTable,
    pub departures: Departures,
    application_state: ApplicationState,
    /// At least the greatest version that any application state entry has had here. It also orders
    /// carries.
    pub state_version: u64,
    pub(super) arrivals: Arrivals,
    /// The arrival version for the accounts that the store was loaded with.
    loaded_pointer_version: u64,
    /// The expiry time of each offer that an account holds.
    offer_expiries: BTreeSet<(u64, OfferKey)>,
    state_bytes: usize,
    /// The part of `state_bytes` in the entries of accounts, which may be on disk.
    entry_bytes: usize,
    /// The number of non-zero balances.
    balance_count: usize,
    /// The closures since the store was loaded, reverted ones included.
    closure_count: u64,
    /// The accounts that have left with their state on disk since the store was loaded.
    pub(super) unloaded_removal_count: u64,
}

impl AccountStore {
    /// Call [`finish_loading`](Self::finish_loading) next.
    pub(super) fn new(
        table: AccountTable,
        departures: Departures,
        application_state: ApplicationState,
        state_version: u64,
    ) -> Self {
        Self {
            table,
            departures,
            application_state,
            state_version,
            arrivals: Arrivals::default(),
            loaded_pointer_version: to_pointer_version(state_version),
            offer_expiries: BTreeSet::new(),
            state_bytes: 0,
            entry_bytes: 0,
            balance_count: 0,
            closure_count: 0,
            unloaded_removal_count: 0,
        }
    }

    /// Adds the accounts that the `blobs` of a snapshot hold.
    pub(super) fn load_packed(
        &mut self,
        layout: BlobLayout,
        blobs: &[Blob],
    ) -> Result<(), DecodeError> {
        check_field(!self.table.has_packed_pages(), "blob layout count", 2)?;
        self.table.load_packed(layout, blobs)
    }

    /// Counts the accounts, and checks that they hold only the first `quantity_count` quantities.
    pub(super) fn finish_loading(
        &mut self,
        quantity_count: usize,
    ) -> Result<AccountTotals, DecodeError> {
        let (mut offer_bytes, mut min_quantity_count) = (0, 0);
        let totals = self.table.recount(|id, offers| {
            let account = Account {
                offers: offers.clone(),
                ..Account::default()
            };
            self.offer_expiries.extend(list_expiries(id, &account));
            offer_bytes += measure_account(&account);
            for (quantity, _) in account.list_offered_units() {
                min_quantity_count = min_quantity_count.max(usize::from(quantity.0) + 1);
            }
        });
        let count = min_quantity_count.max(totals.balances.len());
        check_field(count <= quantity_count, "quantity", count.wrapping_sub(1))?;
        (self.balance_count, self.entry_bytes) = (totals.balance_count, totals.entry_bytes);
        self.state_bytes =
            totals.entry_bytes + offer_bytes + measure_state(&self.application_state);
        Ok(totals)
    }

    /// Returns the table for packing and eviction, which change no account.
    pub(crate) fn get_table_mut(&mut self) -> &mut AccountTable {
        &mut self.table
    }

    pub fn get_table(&self) -> &AccountTable {
        &self.table
    }

    pub fn get_account(&self, account: AccountId) -> Option<&Account> {
        self.table.get(&account)
    }

    pub fn holds_account(&self, account: AccountId) -> bool {
        self.table.contains_key(&account)
    }

    pub fn get_application_state(&self) -> &ApplicationState {
        &self.application_state
    }

    pub fn get_offer_expiries(&self) -> &BTreeSet<(u64, OfferKey)> {
        &self.offer_expiries
    }

    pub fn get_state_bytes(&self) -> usize {
        self.state_bytes
    }

    pub(super) fn get_sizes(&self) -> RegionSizes {
        RegionSizes {
            account_count: self.table.len(),
            balance_count: self.balance_count,
            state_bytes: self.state_bytes,
            resident_bytes: self.get_resident_bytes(),
        }
    }

    pub fn get_resident_bytes(&self) -> usize {
        self.state_bytes - self.entry_bytes
    }

    pub fn get_account_size(&self, account: AccountId) -> AccountSize {
        let contents = self.table.get(&account);
        AccountSize {
            entry_bytes: contents.map_or(0, |contents| contents.state.measure_bytes()),
            received_offer_bytes: self.table.measure_received_offers(account),
        }
    }

    pub fn get_closure_count(&self) -> u64 {
        self.closure_count
    }

    pub fn get_balance_count(&self) -> usize {
        self.balance_count
    }

    #[cfg(test)]
    pub(super) fn set_usage(&mut self, balance_count: usize, state_bytes: usize) {
        (self.balance_count, self.state_bytes) = (balance_count, state_bytes);
    }

    pub(super) fn require_account(&self, account: AccountId) -> Result<&Account, Refusal> {
        self.table
            .get(&account)
            .ok_or_else(|| self.explain_missing_account(account))
    }

    fn explain_missing_account(&self, account: AccountId) -> Refusal {
        match self.find_departure_region(account) {
            Some(to_region) => Refusal::AccountMoved { account, to_region },
            None => Refusal::AccountNotFound { account },
        }
    }

    pub(super) fn read_entry(
        &self,
        account: Option<AccountId>,
        key: &str,
        expected_version: Option<u64>,
    ) -> Result<Option<&StateEntry>, Refusal> {
        let entry = match account {
            Some(account_id) => self.require_account(account_id)?.state.get(key),
            None => self.application_state.get(key),
        };
        let version = entry.map_or(0, |entry| entry.version);
        match expected_version {
            Some(expected_version) if expected_version != version => {
                Err(Refusal::VersionMismatch {
                    key: key.to_owned(),
                    version,
                    expected_version,
                })
            }
            _ => Ok(entry),
        }
    }

    pub(super) fn create_account(
        &mut self,
        account: AccountId,
        min_version: u64,
        own_region: RegionId,
    ) -> Result<Undo, Refusal> {
        check_limit("the account count", self.table.len() + 1, MAX_ACCOUNT_COUNT)?;
        if self.table.contains_key(&account) {
            let to_region = own_region;
            return Err(Refusal::AccountMoved { account, to_region });
        }
        let undo = self.move_account(account, Some(Account::default()), None);
        self.state_version = self.state_version.max(min_version);
        Ok(undo)
    }

    /// Closing is the last step of an account's path, so it leaves a record like a carry.
    pub(super) fn close_account(&mut self, account: AccountId) -> Result<Undo, Refusal> {
        let contents = self.require_account(account)?;
        let (balance_count, offer_count) =
            (contents.balances.len(), contents.offers.count_offers());
        if balance_count + offer_count > 0 {
            return Err(Refusal::AccountNotEmpty {
                account,
                balance_count,
                offer_count,
            });
        }
        let closure = AccountPointer::for_closure(self.get_pointer_version().saturating_add(1));
        let undo = self.move_account(account, None, Some(closure));
        self.closure_count += 1;
        self.state_version = self.state_version.saturating_add(1);
        Ok(undo)
    }

    /// Sets the contents and the forwarding record of `id`. The undo also restores the state version.
    pub(super) fn move_account(
        &mut self,
        id: AccountId,
        account: Option<Account>,
        departure: Option<AccountPointer>,
    ) -> Undo {
        Undo::Account {
            id,
            account: self.replace_account(id, account).map(Box::new),
            departure: match departure {
                Some(pointer) => self.departures.insert(id, pointer),
                None => self.departures.remove(&id),
            },
            state_version: self.state_version,
        }
    }

    /// Inserts `account`, or with `None` removes the one with `account_id`. Returns the previous one.
    pub fn replace_account(
        &mut self,
        account_id: AccountId,
        account: Option<Account>,
    ) -> Option<Account> {
        let (added_expiries, added_bytes, added_count) = match &account {
            Some(account) => (
                list_expiries(account_id, account).collect(),
                measure_account(account),
                account.balances.len(),
            ),
            None => {
                self.arrivals.remove(account_id);
                (Vec::new(), 0, 0)
            }
        };
        self.entry_bytes += (account.as_ref()).map_or(0, |account| account.state.measure_bytes());
        let previous = (self.table).replace(account_id, account, self.get_pointer_version());
        // A merged account shares expiries with the previous one, so those are removed first.
        if let Some(previous) = &previous {
            for expiry in list_expiries(account_id, previous) {
                self.offer_expiries.remove(&expiry);
            }
            self.unloaded_removal_count += u64::from(!previous.state.is_loaded());
            self.state_bytes -= measure_account(previous);
            self.entry_bytes -= previous.state.measure_bytes();
            self.balance_count -= previous.balances.len();
        }
        self.offer_expiries.extend(added_expiries);
        self.state_bytes += added_bytes;
        self.balance_count += added_count;
        previous
    }

    #[inline]
    pub(super) fn write_balance(
        &mut self,
        account_id: AccountId,
        quantity: QuantityId,
        sign: Sign,
        amount: u64,
    ) -> Result<Undo, Refusal> {
        let balance_count = &mut self.balance_count;
        let result = self.table.update(
            account_id,
            #[inline(always)]
            |AccountMut { account, .. }| {
                let stored_balance = account.balances.get_mut(&quantity);
                let balance = stored_balance.as_deref().copied().unwrap_or(0);
                let location = Location::Account(account_id);
                let new_balance = sign.apply_checked(location, quantity, balance, amount)?;
                match (stored_balance, new_balance) {
                    (Some(stored_balance), 1..) => *stored_balance = new_balance,
                    (Some(_), 0) => {
                        *balance_count -= 1;
                        account.balances.remove(&quantity);
                    }
                    (None, 1..) => {
                        let parameter = "the region's balance count";
                        check_limit(parameter, *balance_count + 1, MAX_BALANCE_COUNT)?;
                        *balance_count += 1;
                        account.balances.insert(quantity, new_balance);
                    }
                    (None, 0) => {}
                }
                Ok(balance)
            },
        );
        let balance = result.unwrap_or_else(|| Err(self.explain_missing_account(account_id)))?;
        Ok(Undo::Balance {
            account_id,
            quantity,
            balance,
        })
    }

    /// Reverts a [`write_balance`](Self::write_balance) that replaced `balance`.
    pub(super) fn restore_balance(
        &mut self,
        account_id: AccountId,
        quantity: QuantityId,
        balance: u64,
    ) {
        let result = self.table.update(account_id, |AccountMut { account, .. }| {
            self.balance_count -= account.balances.len();
            account.set_balance(quantity, balance);
            self.balance_count += account.balances.len();
        });
        result.expect("later writes are reverted");
    }

    /// Writes or removes an entry of the region or of `account`.
    pub(super) fn write_entry(
        &mut self,
        account: Option<AccountId>,
        key: String,
        entry: Option<StateEntry>,
    ) -> Result<Undo, Refusal> {
        let state_version = self.state_version;
        let version = entry.as_ref().map_or(0, |entry| entry.version);
        let measure_bytes = |entry: &StateEntry| measure_entry(&key, &entry.value);
        let added_bytes = entry.as_ref().map_or(0, measure_bytes);
        let previous = match (account, entry) {
            (Some(account_id), entry) => self.update_state(account_id, added_bytes, |state| {
                state.replace_entry(key.clone(), entry)
            })?,
            (None, Some(entry)) => self.application_state.insert(key.clone(), entry),
            (None, None) => self.application_state.remove(&key),
        };
        let removed_bytes = previous.as_ref().map_or(0, measure_bytes);
        self.state_bytes = self.state_bytes + added_bytes - removed_bytes;
        self.state_version = state_version.max(version);
        Ok(Undo::StateEntry {
            account,
            key,
            entry: previous,
            state_version,
        })
    }

    /// Like [`write_entry`](Self::write_entry), but never reads the disk. The account's entries then have
    /// `state_bytes`. A leader has loaded them to compute that, so only it gets a usable undo.
    pub(super) fn write_account_entry(
        &mut self,
        account: AccountId,
        (key, entry): (String, Option<StateEntry>),
        state_bytes: usize,
    ) -> Result<Undo, Refusal> {
        let state = &self.require_account(account)?.state;
        if state.is_loaded() {
            return self.write_entry(Some(account), key, entry);
        }
        self.state_bytes = self.state_bytes - state.measure_bytes() + state_bytes;
        let (version, entry_bytes) = (entry.as_ref()).map_or((0, 0), |entry| {
            (entry.version, measure_entry(&key, &entry.value))
        });
        self.state_version = self.state_version.max(version);
        self.update_state(account, entry_bytes, |state| {
            state.replace_unloaded_entry(key, entry, state_bytes);
        })?;
        Ok(Undo::from_closure(|_| {
            unreachable!("a leader writes only loaded entries")
        }))
    }

    /// Returns the size of the entries of `account` once its entry `key` is `value`.
    pub(super) fn measure_written_state(
        &self,
        account: AccountId,
        key: &str,
        value: Option<&[u8]>,
    ) -> Result<usize, Refusal> {
        let state = &self.require_account(account)?.state;
        let previous_value = state.get(key).map(|entry| &entry.value[..]);
        let [removed_bytes, added_bytes] =
            [previous_value, value].map(|value| value.map_or(0, |value| measure_entry(key, value)));
        Ok(state.measure_bytes() + added_bytes - removed_bytes)
    }

    fn update_state<T>(
        &mut self,
        account: AccountId,
        entry_bytes: usize,
        update: impl FnOnce(&mut AccountState) -> T,
    ) -> Result<T, Refusal> {
        let result = self.table.update(account, |AccountMut { account, .. }| {
            let previous_bytes = account.state.estimate_memory();
            self.entry_bytes -= account.state.measure_bytes();
            let output = update(&mut account.state);
            self.entry_bytes += account.state.measure_bytes();
            (output, [previous_bytes, account.state.estimate_memory()])
        });
        let (output, sizes) = result.ok_or_else(|| self.explain_missing_account(account))?;
        self.table.count_entry_write(entry_bytes, sizes);
        Ok(output)
    }

    pub fn find_offer(&self, key: OfferKey) -> Result<&Offer, Refusal> {
        let OfferKey {
            account,
            from_account,
            offer,
        } = key;
        let offers = self.require_account(account)?.offers.get_received();
        (offers.get(&(from_account, offer))).ok_or(Refusal::OfferNotFound {
            from_account,
            offer,
        })
    }

    pub(super) fn update_offers<T>(
        &mut self,
        account: AccountId,
        update: impl FnOnce(&mut OfferMaps) -> T,
    ) -> T {
        (self.table)
            .update(account, |contents| {
                contents.account.offers.update_maps(update)
            })
            .expect("the caller has found the account")
    }

    /// Inserts or removes an offer of a resident account. Returns the previous one.
    pub(super) fn replace_offer(&mut self, key: OfferKey, offer: Option<Offer>) -> Option<Offer> {
        let map_key = (key.from_account, key.offer);
        let previous = self.update_offers(key.account, |maps| maps.received.remove(&map_key));
        let [added_bytes, removed_bytes] =
            [&offer, &previous].map(|offer| offer.as_ref().map_or(0, measure_offer));
        self.state_bytes = self.state_bytes + added_bytes - removed_bytes;
        self.table.update(key.account, |contents| {
            *contents.received_offer_bytes += added_bytes as u32;
            *contents.received_offer_bytes -= removed_bytes as u32;
        });
        if let Some(previous) = &previous {
            self.offer_expiries.remove(&(previous.expiry_unix_ms, key));
        }
        if let Some(offer) = offer {
            self.offer_expiries.insert((offer.expiry_unix_ms, key));
            self.update_offers(key.account, |maps| maps.received.insert(map_key, offer));
        }
        previous
    }

    pub(super) fn write_made_offer(
        &mut self,
        account: AccountId,
        id: OfferId,
        offer: Option<MadeOffer>,
    ) -> Result<Undo, Refusal> {
        self.require_account(account)?;
        let (previous, state_version) = (
            self.replace_made_offer(account, id, offer),
            self.state_version,
        );
        self.state_version = state_version.max(offer.map_or(0, |offer| offer.nonce));
        Ok(Undo::from_closure(move |state| {
            state.accounts.replace_made_offer(account, id, previous);
            state.accounts.state_version = state_version;
        }))
    }

    fn replace_made_offer(
        &mut self,
        account: AccountId,
        id: OfferId,
        offer: Option<MadeOffer>,
    ) -> Option<MadeOffer> {
        let previous = self.update_offers(account, |maps| match offer {
            Some(offer) => maps.made.insert(id, offer),
            None => maps.made.remove(&id),
        });
        self.state_bytes += usize::from(offer.is_some()) * MADE_OFFER_BYTES;
        self.state_bytes -= usize::from(previous.is_some()) * MADE_OFFER_BYTES;
        previous
    }

    /// Returns the version of a pointer to an account that the region holds now.
    pub(super) fn get_pointer_version(&self) -> u64 {
        to_pointer_version(self.state_version)
    }

    /// Returns a pointer version since which the resident `account` has not left the region.
    pub(super) fn get_arrival_version(&self, account: AccountId) -> u64 {
        let version = self.table.get_arrival_version(account);
        version.unwrap_or(0).max(self.loaded_pointer_version)
    }

    /// Returns the region to which the forwarding record of `account` leads.
    pub(crate) fn find_departure_region(&self, account: AccountId) -> Option<RegionId> {
        let pointer = self.departures.get(&account)?;
        (!pointer.is_closure()).then_some(pointer.region)
    }

    /// Merges the application `state` of a removed region, whose versions are below `state_version`.
    pub(super) fn inherit_state(&mut self, state: &ApplicationState, state_version: u64) {
        self.state_bytes -= measure_state(&self.application_state);
        merge_state(&mut self.application_state, state);
        self.state_bytes += measure_state(&self.application_state);
        self.state_version = self.state_version.max(state_version);
    }

    /// Checks that the region can take `accounts`, and `other_bytes` of application state.
    pub fn check_arrival_limits<'a>(
        &self,
        accounts: impl ExactSizeIterator<Item = &'a Account>,
        other_bytes: usize,
    ) -> Result<(), Refusal> {
        let mut sizes = RegionSizes {
            account_count: accounts.len(),
            balance_count: 0,
            state_bytes: other_bytes,
            resident_bytes: other_bytes,
        };
        for account in accounts {
            sizes.balance_count += account.balances.len();
            sizes.state_bytes += measure_account(account);
            sizes.resident_bytes += measure_account(account) - account.state.measure_bytes();
        }
        self.get_sizes().add(sizes).check_arrival()
    }
}
