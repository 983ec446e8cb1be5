//! The latest accounts that carries have brought to a region, which it reports to the registry.
//!
//! Invariant: both maps hold the same pairs. The sender of a carry reports it too, so an arrival that
//! is dropped before its report only keeps a search dependent on that sender for longer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use crate::AccountId;

const MAX_ARRIVAL_COUNT: usize = 1 << 14;

#[derive(Clone, Debug, Default)]
struct ArrivalMaps {
    indexes: BTreeMap<AccountId, u64>,
    order: BTreeSet<(u64, AccountId)>,
}

/// Resident accounts, each with the log index before its arrival. Clones share them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Arrivals(Option<Arc<ArrivalMaps>>);

impl Arrivals {
    pub fn insert(&mut self, account: AccountId, log_index: u64) {
        self.remove(account);
        let maps = Arc::make_mut(self.0.get_or_insert_default());
        maps.indexes.insert(account, log_index);
        maps.order.insert((log_index, account));
        if maps.order.len() > MAX_ARRIVAL_COUNT
            && let Some((_, oldest_account)) = maps.order.pop_first()
        {
            maps.indexes.remove(&oldest_account);
        }
    }

    pub fn remove(&mut self, account: AccountId) {
        if let Some(maps) = &mut self.0
            && let Some(&log_index) = maps.indexes.get(&account)
        {
            let maps = Arc::make_mut(maps);
            maps.indexes.remove(&account);
            maps.order.remove(&(log_index, account));
        }
    }

    /// Iterates in ascending order over the arrivals after `cursor`.
    pub fn list_after(
        &self,
        cursor: Option<(u64, AccountId)>,
    ) -> impl Iterator<Item = (u64, AccountId)> {
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        (self.0.iter()).flat_map(move |maps| maps.order.range((start, Bound::Unbounded)).copied())
    }
}
