//! The latest accounts that carries have brought to a region, which it reports to the registry.
//!
//! Invariant: `order` holds every pair of `indexes`, and obsolete ones that nothing reports. The sender of a carry reports it too, so an arrival that
//! is dropped before its report only keeps a search dependent on that sender for longer.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::AccountId;

const MAX_ARRIVAL_COUNT: usize = 1 << 14;

#[derive(Clone, Debug, Default)]
struct ArrivalMaps {
    indexes: FxHashMap<AccountId, u64>,
    order: BTreeSet<(u64, AccountId)>,
}

impl ArrivalMaps {
    fn is_current(&self, (log_index, account): (u64, AccountId)) -> bool {
        self.indexes.get(&account) == Some(&log_index)
    }
}

/// Resident accounts, each with the log index before its arrival. Clones share them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Arrivals(Option<Arc<ArrivalMaps>>);

impl Arrivals {
    pub fn insert(&mut self, account: AccountId, log_index: u64) {
        let maps = Arc::make_mut(self.0.get_or_insert_default());
        maps.indexes.insert(account, log_index);
        maps.order.insert((log_index, account));
        // Only both ends of `order` are in the CPU cache, so obsolete pairs leave it at its start.
        while let Some(&oldest) = maps.order.first() {
            if maps.is_current(oldest) {
                if maps.indexes.len() <= MAX_ARRIVAL_COUNT {
                    break;
                }
                maps.indexes.remove(&oldest.1);
            }
            maps.order.pop_first();
        }
        if maps.order.len() > 2 * MAX_ARRIVAL_COUNT {
            maps.order = (maps
                .order
                .iter()
                .copied()
                .filter(|&pair| maps.is_current(pair)))
            .collect();
        }
    }

    pub fn remove(&mut self, account: AccountId) {
        if let Some(maps) = (self.0.as_mut()).filter(|maps| maps.indexes.contains_key(&account)) {
            Arc::make_mut(maps).indexes.remove(&account);
        }
    }

    /// Iterates in ascending order over the arrivals after `cursor`.
    pub fn list_after(
        &self,
        cursor: Option<(u64, AccountId)>,
    ) -> impl Iterator<Item = (u64, AccountId)> {
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        (self.0.iter()).flat_map(move |maps| {
            (maps.order.range((start, Bound::Unbounded)).copied())
                .filter(|&pair| maps.is_current(pair))
        })
    }
}
