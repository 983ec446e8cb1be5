//! The accounts and the application state of a region.
//!
//! Invariant: `balance_count`, `state_bytes`, `account_sizes` and `offer_expiries` always equal a recount.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::departures::{Departures, to_pointer_version};
use super::offers::{OfferKey, list_expiries};
use super::sizes::{
    MADE_OFFER_BYTES, measure_account, measure_entry, measure_offer, measure_received_offers,
    measure_state,
};
use super::{AccountTable, Undo};
use crate::limits::{
    ARRIVAL_LIMIT_MULTIPLE, MAX_ACCOUNT_COUNT, MAX_BALANCE_COUNT, MAX_REGION_STATE_BYTES,
    MAX_STATE_KEY_BYTES,
};
use crate::sign::Sign;
use crate::trade::OfferMaps;
use crate::{
    Account, AccountId, AccountPointer, ApplicationState, Assets, Location, MadeOffer, Offer,
    OfferId, QuantityId, Refusal, RegionId, StateEntry,
};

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

/// Checks the sizes that a region would have after an arrival.
pub(super) fn check_arrival_sizes(
    account_count: usize,
    balance_count: usize,
    state_bytes: usize,
) -> Result<(), Refusal> {
    [
        ("the account count", account_count, MAX_ACCOUNT_COUNT),
        (
            "the region's balance count",
            balance_count,
            MAX_BALANCE_COUNT,
        ),
        (
            "the region's state bytes",
            state_bytes,
            MAX_REGION_STATE_BYTES,
        ),
    ]
    .into_iter()
    .try_for_each(|(parameter, size, limit)| {
        check_limit(parameter, size, ARRIVAL_LIMIT_MULTIPLE * limit)
    })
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

impl AccountSize {
    /// Returns `None` if both sizes are zero.
    fn from_account(account: &Account) -> Option<Self> {
        let size = Self {
            entry_bytes: measure_state(&account.state),
            received_offer_bytes: measure_received_offers(account),
        };
        (size != Self::default()).then_some(size)
    }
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
    /// The pointer version at which each resident account arrived or was created. Snapshots omit these.
    arrival_versions: FxHashMap<AccountId, u64>,
    /// For each resident account that a carry brought, the log index before its arrival.
    pub(super) arrival_indexes: FxHashMap<AccountId, u64>,
    /// The arrival version for the accounts that the store was loaded with.
    loaded_pointer_version: u64,
    /// The expiry time of each offer that an account holds.
    offer_expiries: BTreeSet<(u64, OfferKey)>,
    state_bytes: usize,
    /// It lets a limit check take constant time. It may omit an account whose sizes are zero.
    account_sizes: FxHashMap<AccountId, AccountSize>,
    /// The number of non-zero balances.
    balance_count: usize,
}

impl AccountStore {
    pub(super) fn new(
        table: AccountTable,
        departures: Departures,
        application_state: ApplicationState,
        state_version: u64,
    ) -> Self {
        let account_bytes: usize = table.values().map(measure_account).sum();
        let expiries = table
            .iter()
            .flat_map(|(&id, account)| list_expiries(id, account));
        Self {
            offer_expiries: expiries.collect(),
            account_sizes: (table.iter())
                .filter_map(|(&id, account)| Some((id, AccountSize::from_account(account)?)))
                .collect(),
            state_bytes: account_bytes + measure_state(&application_state),
            balance_count: table.values().map(|account| account.balances.len()).sum(),
            table,
            departures,
            application_state,
            state_version,
            arrival_versions: FxHashMap::default(),
            arrival_indexes: FxHashMap::default(),
            loaded_pointer_version: to_pointer_version(state_version),
        }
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

    pub fn get_account_size(&self, account: AccountId) -> AccountSize {
        (self.account_sizes.get(&account).copied()).unwrap_or_default()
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
        let version = self.get_pointer_version();
        match account {
            Some(_) => self.arrival_versions.insert(account_id, version),
            None => {
                self.arrival_indexes.remove(&account_id);
                self.arrival_versions.remove(&account_id)
            }
        };
        // A merged account shares expiries with the previous one, so those are removed first.
        if let Some(previous) = self.table.get(&account_id) {
            for expiry in list_expiries(account_id, previous) {
                self.offer_expiries.remove(&expiry);
            }
            self.state_bytes -= measure_account(previous);
            self.balance_count -= previous.balances.len();
        }
        if let Some(account) = &account {
            self.state_bytes += measure_account(account);
            self.offer_expiries
                .extend(list_expiries(account_id, account));
            self.balance_count += account.balances.len();
        }
        match account.as_ref().and_then(AccountSize::from_account) {
            Some(size) => self.account_sizes.insert(account_id, size),
            None => self.account_sizes.remove(&account_id),
        };
        self.table.replace(account_id, account)
    }

    #[inline]
    pub(super) fn write_balance(
        &mut self,
        account_id: AccountId,
        quantity: QuantityId,
        sign: Sign,
        amount: u64,
    ) -> Result<Undo, Refusal> {
        let Some(account) = self.table.get_mut(account_id) else {
            return Err(self.explain_missing_account(account_id));
        };
        let stored_balance = account.balances.get_mut(&quantity);
        let balance = stored_balance.as_deref().copied().unwrap_or(0);
        let new_balance =
            sign.apply_checked(Location::Account(account_id), quantity, balance, amount)?;
        match (stored_balance, new_balance) {
            (Some(stored_balance), 1..) => *stored_balance = new_balance,
            (Some(_), 0) => {
                self.balance_count -= 1;
                account.balances.remove(&quantity);
            }
            (None, 1..) => {
                check_limit(
                    "the region's balance count",
                    self.balance_count + 1,
                    MAX_BALANCE_COUNT,
                )?;
                self.balance_count += 1;
                account.balances.insert(quantity, new_balance);
            }
            (None, 0) => {}
        }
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
        let account = (self.table.get_mut(account_id)).expect("later writes are reverted");
        self.balance_count -= account.balances.len();
        account.set_balance(quantity, balance);
        self.balance_count += account.balances.len();
    }

    /// Writes or removes an entry of the region or of `account`.
    pub(super) fn write_entry(
        &mut self,
        account: Option<AccountId>,
        key: String,
        entry: Option<StateEntry>,
    ) -> Result<Undo, Refusal> {
        let state = match account {
            Some(account_id) => match self.table.get_mut(account_id) {
                Some(account) => &mut account.state,
                None => return Err(self.explain_missing_account(account_id)),
            },
            None => &mut self.application_state,
        };
        let state_version = self.state_version;
        let measure_bytes = |entry: &StateEntry| measure_entry(&key, &entry.value);
        let added_bytes = entry.as_ref().map_or(0, measure_bytes);
        let previous = match entry {
            Some(entry) => {
                self.state_version = state_version.max(entry.version);
                state.insert(key.clone(), entry)
            }
            None => state.remove(&key),
        };
        let removed_bytes = previous.as_ref().map_or(0, measure_bytes);
        self.state_bytes = self.state_bytes + added_bytes - removed_bytes;
        if let Some(account_id) = account {
            let size = self.account_sizes.entry(account_id).or_default();
            size.entry_bytes = size.entry_bytes + added_bytes - removed_bytes;
        }
        Ok(Undo::StateEntry {
            account,
            key,
            entry: previous,
            state_version,
        })
    }

    pub(super) fn find_offer(&self, key: OfferKey) -> Result<&Offer, Refusal> {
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
        let account = (self.table.get_mut(account)).expect("the caller has found the account");
        account.offers.update_maps(update)
    }

    /// Inserts or removes an offer of a resident account. Returns the previous one.
    pub(super) fn replace_offer(&mut self, key: OfferKey, offer: Option<Offer>) -> Option<Offer> {
        let map_key = (key.from_account, key.offer);
        let previous = self.update_offers(key.account, |maps| maps.received.remove(&map_key));
        let [added_bytes, removed_bytes] =
            [&offer, &previous].map(|offer| offer.as_ref().map_or(0, measure_offer));
        self.state_bytes = self.state_bytes + added_bytes - removed_bytes;
        let size = self.account_sizes.entry(key.account).or_default();
        size.received_offer_bytes = size.received_offer_bytes + added_bytes - removed_bytes;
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
        (self.arrival_versions.get(&account).copied()).unwrap_or(self.loaded_pointer_version)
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
        let account_count = self.table.len() + accounts.len();
        let (mut balance_count, mut state_bytes) =
            (self.balance_count, self.state_bytes + other_bytes);
        for account in accounts {
            balance_count += account.balances.len();
            state_bytes += measure_account(account);
        }
        check_arrival_sizes(account_count, balance_count, state_bytes)
    }

    pub(super) fn sum_balances(&self, quantity_count: usize) -> Vec<u128> {
        let mut totals = vec![0; quantity_count];
        for (quantity, &balance) in self.table.values().flat_map(|account| &account.balances) {
            totals[usize::from(quantity.0)] += u128::from(balance);
        }
        totals
    }
}
