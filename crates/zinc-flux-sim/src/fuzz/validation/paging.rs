//! Evicts the accounts of a hosted region from each of its tables.

use std::sync::{Arc, Mutex};

use zinc_flux_ledger::*;

/// The committed accounts of one region, as its host reads them.
#[derive(Default)]
pub(super) struct CommittedAccounts(pub Mutex<AccountTable>);

impl StateSource for CommittedAccounts {
    fn read_states(&self, accounts: &[AccountId]) -> Result<Vec<AccountState>, String> {
        let table = self.0.lock().expect("no holder of the lock panics");
        let states = accounts.iter().map(|&id| {
            (table.peek(id)).map_or(Ok(Default::default()), |account| account.state.load_copy())
        });
        (states.collect::<Result<_, _>>()).map_err(|error| error.to_string())
    }
}

pub(super) fn pack_accounts(mut pager: AccountPager) -> Arc<PackedAccounts> {
    let result = pager.begin_packing().pack(true);
    Arc::new(result.expect("the blobs are in memory"))
}

/// Evicts every account that `accounts` reflects. The first sweep only marks them as unused.
pub(super) fn evict_accounts(mut pager: AccountPager, accounts: &Arc<PackedAccounts>) -> usize {
    let mut evicted = EvictedAccounts::default();
    for _ in 0..2 {
        pager.adopt_packed(accounts, true, &mut evicted);
        while pager.get_table().is_sweeping() {
            pager.sweep_slots(1024, &mut evicted);
        }
    }
    evicted.count_accounts()
}
