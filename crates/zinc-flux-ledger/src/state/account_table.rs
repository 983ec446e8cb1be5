//! The accounts of one region.

use std::collections::BTreeSet;
use std::ops::{Index, RangeBounds};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, Serializer};

use crate::{Account, AccountId};

/// A read-only map from IDs to accounts. Lookups are hashed, and iteration is in order of ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Vec<(AccountId, Account)>")]
pub struct AccountTable {
    accounts: FxHashMap<AccountId, Account>,
    ids: BTreeSet<AccountId>,
}

impl AccountTable {
    /// Returns the account with `id`.
    #[inline]
    pub fn get(&self, id: &AccountId) -> Option<&Account> {
        self.accounts.get(id)
    }

    /// Returns whether there is an account with `id`.
    #[inline]
    pub fn contains_key(&self, id: &AccountId) -> bool {
        self.accounts.contains_key(id)
    }

    /// Returns whether there is an account with `id`, and starts loading its balances into the cache.
    #[inline]
    pub(crate) fn prefetch_account(&self, id: AccountId) -> bool {
        let account = self.accounts.get(&id);
        (account.inspect(|account| account.balances.prefetch_entries())).is_some()
    }

    /// Returns the number of accounts.
    pub fn len(&self) -> usize {
        self.ids.len()
    }

    /// Returns whether there is no account.
    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    /// Iterates over the IDs.
    pub fn keys(&self) -> std::collections::btree_set::Iter<'_, AccountId> {
        self.ids.iter()
    }

    /// Iterates over the accounts.
    pub fn values(&self) -> impl DoubleEndedIterator<Item = &Account> + ExactSizeIterator + Clone {
        self.keys().map(|id| &self[id])
    }

    /// Iterates over the IDs with their accounts.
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
        self.ids.range(ids).map(|id| (id, &self[id]))
    }

    #[inline]
    pub(super) fn get_mut(&mut self, id: AccountId) -> Option<&mut Account> {
        self.accounts.get_mut(&id)
    }

    /// Inserts `account`, or with `None` removes the one with `id`. Returns the previous one.
    pub(super) fn replace(&mut self, id: AccountId, account: Option<Account>) -> Option<Account> {
        if let Some(account) = account {
            self.ids.insert(id);
            return self.accounts.insert(id, account);
        }
        self.ids.remove(&id);
        self.accounts.shrink_to(4 * self.accounts.len());
        self.accounts.remove(&id)
    }
}

impl Index<&AccountId> for AccountTable {
    type Output = Account;

    fn index(&self, id: &AccountId) -> &Account {
        &self.accounts[id]
    }
}

impl<'a> IntoIterator for &'a AccountTable {
    type Item = (&'a AccountId, &'a Account);
    type IntoIter = Box<dyn DoubleEndedIterator<Item = Self::Item> + Send + 'a>;

    fn into_iter(self) -> Self::IntoIter {
        Box::new(self.iter())
    }
}

impl From<Vec<(AccountId, Account)>> for AccountTable {
    fn from(accounts: Vec<(AccountId, Account)>) -> Self {
        Self {
            ids: accounts.iter().map(|&(id, _)| id).collect(),
            accounts: accounts.into_iter().collect(),
        }
    }
}

impl Serialize for AccountTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}
