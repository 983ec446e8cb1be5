//! What a salvage reads of one replica of a shard.
//!
//! Invariant: it includes the entries that may be uncommitted, as a region's log does.

use bytes::Bytes;
use zinc_flux_ledger::AccountId;
use zinc_flux_ledger::salvage::RegisteredAccount;
use zinc_flux_replication::LogId;

use super::state::ShardState;

/// A copy of a replica's state, and the log entries after it.
pub(crate) struct ShardLog {
    pub(super) state: ShardState,
    pub(super) entries: Vec<(LogId, Bytes)>,
}

impl ShardLog {
    /// Returns up to `max_count` entries from `first_account` on. It needs no lock.
    pub fn list_accounts(
        mut self,
        first_account: AccountId,
        max_count: usize,
    ) -> Vec<RegisteredAccount> {
        for (id, data) in self.entries {
            if let Ok(command) = postcard::from_bytes(&data) {
                self.state.apply_command(id, command);
            }
        }
        let entries = self.state.iter_entries(first_account).take(max_count);
        let accounts = entries.map(|(account, entry)| RegisteredAccount {
            account,
            pointer: entry.pointer,
            is_grant: entry.grant.is_some(),
        });
        accounts.collect()
    }
}
