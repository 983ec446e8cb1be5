//! The accounts that exist from the start, send no command and receive payments.
//!
//! Invariant: their IDs follow those of the players, and are dealt to the regions in turn. They start
//! without a balance, so the initial totals are those of the cells.

use std::collections::BTreeMap;
use std::ops::Range;

use zinc_flux_ledger::{Account, AccountId, RegionId, StateEntry};

use crate::plan::Plan;
use crate::random::{Stream, create_rng};

/// The key of the entry that holds `players.state_bytes`.
pub(crate) const STATE_KEY: &str = "profile";

/// Returns the incompressible value of the entry of `account`.
pub(crate) fn generate_state_value(account: AccountId, byte_count: u32) -> Vec<u8> {
    let mut value = vec![0; byte_count as usize];
    create_rng(0, Stream::AccountState, account.0).fill(&mut value);
    value
}

impl Plan {
    fn get_offline_ids(&self) -> Range<u64> {
        (self.workload.players.as_ref()).map_or(0..0, |players| {
            let first_id = u64::from(players.player_count);
            first_id..first_id + u64::from(players.offline_account_count)
        })
    }

    /// Returns the region of `account`, if it is an offline one.
    pub(crate) fn find_offline_region(&self, account: AccountId) -> Option<RegionId> {
        let ids = self.get_offline_ids();
        let region_count = self.world.regions.len() as u64;
        (ids.contains(&account.0))
            .then(|| RegionId(((account.0 - ids.start) % region_count) as u32))
    }

    pub(crate) fn list_offline_accounts(
        &self,
        region: RegionId,
    ) -> impl Iterator<Item = AccountId> {
        let ids = self.get_offline_ids().skip(region.0 as usize);
        ids.step_by(self.world.regions.len()).map(AccountId)
    }

    pub(crate) fn build_offline_accounts(&self, region: RegionId) -> BTreeMap<AccountId, Account> {
        let byte_count = (self.workload.players.as_ref()).map_or(0, |players| players.state_bytes);
        let build_account = |id| {
            let entry = (byte_count > 0).then(|| {
                let value = generate_state_value(id, byte_count).into();
                (STATE_KEY.to_owned(), StateEntry { version: 1, value })
            });
            Account {
                state: entry.into_iter().collect(),
                ..Account::default()
            }
        };
        (self
            .list_offline_accounts(region)
            .map(|id| (id, build_account(id))))
        .collect()
    }
}
