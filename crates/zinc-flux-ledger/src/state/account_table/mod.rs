//! The accounts of one region, in two tiers.
//!
//! *Slots* hold decoded accounts in a hash table. *Packed pages* hold about 40 bytes of each account,
//! and refer to its state in a blob. A small region has only slots. Clones share both tiers.
//!
//! Invariant: a slot overrides the packed row of its ID, and every account that has changed since the
//! generation of the packed pages has a slot. Which tier holds an account never affects a result, so
//! each replica packs and evicts on its own. See `journal/account-pages.md`.

mod damage;
mod eviction;
mod id_set;
mod iter;
mod packed;
mod packer;
mod page;
mod row;
mod slots;
mod state;
#[cfg(test)]
mod tests;
mod totals;

use std::borrow::Cow;
use std::ops::{Bound, Index, RangeBounds, RangeInclusive};
use std::sync::Arc;

pub use damage::{AccountDamage, DamagedState};
pub use eviction::{AccountMemory, EvictedAccounts};
use eviction::{PackedTier, Usage};
use id_set::IdSet;
use iter::{Counted, Union};
pub(crate) use packed::BlobLayout;
pub use packed::PackedAccounts;
use serde::{Deserialize, Serialize, Serializer};
use slots::{Slot, SlotTable, UNCHANGED};
pub use state::AccountState;
pub(crate) use totals::AccountTotals;

use super::StateSource;
use super::sizes::measure_received_offers;
use crate::{Account, AccountId};

/// The generation of the accounts that a table is created with.
const FIRST_GENERATION: u64 = UNCHANGED + 1;

/// A read-only map from IDs to accounts. Lookups are hashed, and iteration is in order of ID.
///
/// No method reads the disk. Only dereferencing an account's [`state`](AccountState) may.
#[derive(Clone, Deserialize)]
#[serde(from = "Vec<(AccountId, Account)>")]
pub struct AccountTable {
    slots: SlotTable,
    /// The ID of each slot that an insertion has filled, and which may thus lack a packed row.
    inserted_ids: IdSet,
    packed: Option<Box<PackedTier>>,
    account_count: usize,
    /// It counts the region's records, so a leader and its committed state agree on it.
    generation: u64,
    usage: Usage,
    /// On a remote host, which holds no blobs, where the states of packed accounts are read.
    state_source: Option<Arc<dyn StateSource>>,
}

/// An account that may be changed.
pub(crate) struct AccountMut<'a> {
    pub account: &'a mut Account,
    pub received_offer_bytes: &'a mut u32,
}

fn create_slot(id: AccountId, mut account: Account, generation: u64, arrival_version: u64) -> Slot {
    account.state.cache_byte_count();
    Slot {
        id,
        generation,
        is_removed: false,
        is_used: true.into(),
        received_offer_bytes: measure_received_offers(&account) as u32,
        account,
        arrival_version,
    }
}

/// Returns `None` if `ids` is certainly empty.
fn to_inclusive_range(ids: impl RangeBounds<AccountId>) -> Option<RangeInclusive<AccountId>> {
    let convert_bound = |bound: Bound<&AccountId>, step: i64, limit: u64| match bound {
        Bound::Included(&id) => Some(id),
        Bound::Excluded(id) => id.0.checked_add_signed(step).map(AccountId),
        Bound::Unbounded => Some(AccountId(limit)),
    };
    Some(convert_bound(ids.start_bound(), 1, 0)?..=convert_bound(ids.end_bound(), -1, u64::MAX)?)
}

impl AccountTable {
    fn get_packed(&self) -> Option<&Arc<PackedAccounts>> {
        self.packed.as_ref().map(|tier| &tier.accounts)
    }

    /// Returns the account with `id`.
    #[inline]
    pub fn get(&self, id: &AccountId) -> Option<&Account> {
        match self.slots.get(*id) {
            Some(slot) => {
                slot.mark_used();
                slot.get_account()
            }
            None => self.packed.as_ref()?.get_account(*id),
        }
    }

    /// Like [`get`](Self::get), for a scan: it leaves an idle account idle, and retains no memory.
    pub fn peek(&self, id: AccountId) -> Option<Cow<'_, Account>> {
        if let Some(slot) = self.slots.get(id) {
            return slot.get_account().map(Cow::Borrowed);
        }
        let packed = self.get_packed()?;
        Some(Cow::Owned(
            packed.decode_account(id, packed.find_row(id)?.1),
        ))
    }

    /// Returns whether there is an account with `id`.
    #[inline]
    pub fn contains_key(&self, id: &AccountId) -> bool {
        match self.slots.get(*id) {
            Some(slot) => !slot.is_removed,
            None => (self.get_packed()).is_some_and(|packed| packed.find_row(*id).is_some()),
        }
    }

    /// Starts loading the accounts with `ids` into the cache. Unlike lookups, their misses overlap.
    #[inline]
    pub(crate) fn prefetch_slots(&self, ids: impl Iterator<Item = AccountId> + Clone) {
        self.slots.prefetch_slots(ids);
    }

    /// Returns for each of `ids` whether there is such an account, without loading it. A collision of
    /// hashes makes a result wrong, very rarely.
    #[inline]
    pub(crate) fn estimate_presence<Ids: Iterator<Item = AccountId> + Clone>(
        &self,
        ids: Ids,
    ) -> impl Iterator<Item = bool> + use<'_, Ids> {
        (self.slots.estimate_removals(ids.clone()).zip(ids)).map(|(is_removed, id)| {
            is_removed.map_or_else(|| self.contains_key(&id), |is_removed| !is_removed)
        })
    }

    /// Returns whether there is an account with `id`, and starts loading its balances into the cache.
    #[inline]
    pub(crate) fn prefetch_account(&self, id: AccountId) -> bool {
        match self.slots.get(id) {
            Some(slot) => {
                slot.account.balances.prefetch_entries();
                !slot.is_removed
            }
            None => (self.get_packed()).is_some_and(|packed| packed.find_row(id).is_some()),
        }
    }

    /// Returns the number of accounts.
    pub fn len(&self) -> usize {
        self.account_count
    }

    /// Returns whether there is no account.
    pub fn is_empty(&self) -> bool {
        self.account_count == 0
    }

    /// Iterates over the IDs.
    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &AccountId> + ExactSizeIterator + Clone {
        Counted {
            items: self.list_ids(..),
            remaining_count: self.account_count,
        }
    }

    /// Iterates over the IDs in `ids`.
    pub fn list_ids<Ids: RangeBounds<AccountId>>(
        &self,
        ids: Ids,
    ) -> impl DoubleEndedIterator<Item = &AccountId> + Clone + use<'_, Ids> {
        let range = to_inclusive_range(ids).unwrap_or(AccountId(1)..=AccountId(0));
        let packed_ids = (self.get_packed()).map(|packed| packed.list_ids(range.clone()));
        let packed_ids = (packed_ids.into_iter().flatten())
            .filter(|&&id| self.slots.get(id).is_none_or(|slot| !slot.is_removed));
        Union(self.inserted_ids.list_ids(range), packed_ids)
    }

    /// Iterates over the accounts.
    pub fn values(&self) -> impl DoubleEndedIterator<Item = &Account> + ExactSizeIterator + Clone {
        self.keys().map(|id| &self[id])
    }

    /// Iterates over the IDs with their accounts. It decodes the idle ones, which then occupy memory
    /// until the table evicts them again.
    pub fn iter(
        &self,
    ) -> impl DoubleEndedIterator<Item = (&AccountId, &Account)> + ExactSizeIterator + Clone {
        self.keys().map(|id| (id, &self[id]))
    }

    /// Like [`iter`](Self::iter), for the IDs in `ids`.
    pub fn range(
        &self,
        ids: impl RangeBounds<AccountId>,
    ) -> impl DoubleEndedIterator<Item = (&AccountId, &Account)> + Clone {
        self.list_ids(ids).map(|id| (id, &self[id]))
    }

    /// Like [`range`](Self::range), with [`peek`](Self::peek). Its memory is constant, also if the caller
    /// reads each state with [`AccountState::load_copy`].
    pub fn scan(
        &self,
        ids: impl RangeBounds<AccountId>,
    ) -> impl Iterator<Item = (AccountId, Cow<'_, Account>)> {
        (self.list_ids(ids)).map(|&id| (id, self.peek(id).expect("the ID was listed")))
    }

    /// Returns the size of the received offers of the account with `id`.
    pub(crate) fn measure_received_offers(&self, id: AccountId) -> usize {
        match self.slots.get(id) {
            Some(slot) => slot.received_offer_bytes as usize,
            None => (self.get(&id)).map_or(0, measure_received_offers),
        }
    }

    /// Returns a version that is at least the one with which the account with `id` was inserted.
    pub(crate) fn get_arrival_version(&self, id: AccountId) -> Option<u64> {
        match self.slots.get(id) {
            Some(slot) => Some(slot.arrival_version),
            None => Some(self.get_packed()?.find_row(id)?.0.arrival_version),
        }
    }

    /// Calls `update` with the account with `id`, if there is one.
    #[inline(always)]
    pub(crate) fn update<T>(
        &mut self,
        id: AccountId,
        update: impl FnOnce(AccountMut) -> T,
    ) -> Option<T> {
        let generation = self.generation;
        let slot = match self.slots.get_mut(id) {
            Some(slot) if slot.is_removed => return None,
            Some(slot) => slot,
            None => self.unpack_account(id)?,
        };
        (slot.generation, *slot.is_used.get_mut()) = (generation, true);
        Some(update(AccountMut {
            account: &mut slot.account,
            received_offer_bytes: &mut slot.received_offer_bytes,
        }))
    }

    /// Gives the packed account with `id`, which has no slot, an unchanged one.
    #[inline(never)]
    fn unpack_account(&mut self, id: AccountId) -> Option<&mut Slot> {
        let (account, arrival_version) = self.packed.as_mut()?.take_account(id)?;
        let slot = create_slot(id, account, UNCHANGED, arrival_version);
        self.usage.add_bytes(slot.estimate_memory());
        Some(self.slots.insert(slot))
    }

    /// Inserts `account`, or with `None` removes the one with `id`. Returns the previous one.
    pub(crate) fn replace(
        &mut self,
        id: AccountId,
        account: Option<Account>,
        arrival_version: u64,
    ) -> Option<Account> {
        let previous = match self.slots.remove(id) {
            Some(slot) => {
                self.usage.remove_bytes(slot.estimate_memory());
                (!slot.is_removed).then_some(slot.account)
            }
            None => (self.packed.as_mut()).and_then(|tier| Some(tier.take_account(id)?.0)),
        };
        let is_removed = account.is_none();
        self.account_count += usize::from(!is_removed);
        self.account_count -= usize::from(previous.is_some());
        match is_removed {
            true => self.inserted_ids.remove(id),
            false => self.inserted_ids.insert(id),
        }
        if is_removed && self.packed.is_none() {
            self.usage.untracked_removal_generation = self.generation;
            return previous;
        }
        let account = account.unwrap_or_default();
        let slot = Slot {
            is_removed,
            ..create_slot(id, account, self.generation, arrival_version)
        };
        self.usage.add_bytes(slot.estimate_memory());
        self.slots.insert(slot);
        previous
    }

    /// Ends the generation of one record.
    pub(crate) fn end_record(&mut self) {
        self.generation += 1;
    }
}

impl Default for AccountTable {
    fn default() -> Self {
        Self {
            slots: SlotTable::default(),
            inserted_ids: IdSet::default(),
            packed: None,
            account_count: 0,
            generation: FIRST_GENERATION,
            usage: Usage::default(),
            state_source: None,
        }
    }
}

impl PartialEq for AccountTable {
    fn eq(&self, other: &Self) -> bool {
        self.scan(..).eq(other.scan(..))
    }
}

impl Eq for AccountTable {}

impl std::fmt::Debug for AccountTable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_map().entries(self.scan(..)).finish()
    }
}

impl Index<&AccountId> for AccountTable {
    type Output = Account;

    fn index(&self, id: &AccountId) -> &Account {
        (self.get(id)).unwrap_or_else(|| panic!("the table has no account {id}"))
    }
}

impl<'a> IntoIterator for &'a AccountTable {
    type Item = (&'a AccountId, &'a Account);
    type IntoIter = Box<dyn DoubleEndedIterator<Item = Self::Item> + Send + 'a>;

    fn into_iter(self) -> Self::IntoIter {
        Box::new(self.iter())
    }
}

/// The last account of a repeated ID counts.
impl FromIterator<(AccountId, Account)> for AccountTable {
    fn from_iter<Accounts: IntoIterator<Item = (AccountId, Account)>>(accounts: Accounts) -> Self {
        let mut table = Self::default();
        for (id, account) in accounts {
            table.replace(id, Some(account), 0);
        }
        table.end_record();
        table
    }
}

impl From<Vec<(AccountId, Account)>> for AccountTable {
    fn from(accounts: Vec<(AccountId, Account)>) -> Self {
        Self::from_iter(accounts)
    }
}

impl Serialize for AccountTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(Counted {
            items: self.scan(..),
            remaining_count: self.account_count,
        })
    }
}
