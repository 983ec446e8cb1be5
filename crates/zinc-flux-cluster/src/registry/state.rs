//! The replicated state machine of one shard.
//!
//! Invariant: an ID has at most one grant that a region may still use, and none once its account
//! exists. A grant is replaced only by a claim that names it as revoked, and a pointer only by one
//! with a greater version.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{AccountId, AccountPointer};
use zinc_flux_replication::LogId;

use crate::message::{Claim, RegistryEntry, ShardAnswer};

/// A shard with this many entries grants no new ID.
const MAX_ENTRY_COUNT: usize = 1 << 24;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ShardState {
    pub shard_count: u32,
    /// The log entry that last discarded `entries`.
    pub reset_id: Option<LogId>,
    /// Whether `entries` includes a scan of every region that began after `reset_id`.
    pub is_complete: bool,
    /// Whether the latest scan found IDs that several regions may hold.
    pub has_suspects: bool,
    entries: BTreeMap<AccountId, RegistryEntry>,
}

/// One entry of a shard's log.
#[derive(Serialize, Deserialize)]
pub(super) enum ShardCommand {
    /// With an account and its entry, it has an effect only if that entry is current.
    Reset(Option<(AccountId, RegistryEntry)>),
    Claim(Vec<Claim>),
    Report(Vec<(AccountId, AccountPointer)>),
    /// Like `Report`, with pointers from a scan that began after `reset_id`.
    Merge {
        reset_id: LogId,
        pointers: Vec<(AccountId, AccountPointer)>,
    },
    FinishScan {
        reset_id: LogId,
        has_suspects: bool,
    },
}

impl ShardState {
    pub fn new(shard_count: u32) -> Self {
        Self {
            shard_count,
            ..Self::default()
        }
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_ENTRY_COUNT
    }

    pub fn find_account(&self, account: AccountId) -> ShardAnswer {
        (self.entries.get(&account).copied()).map_or(ShardAnswer::Absent, ShardAnswer::Entry)
    }

    /// Applies the log entry `id`. Returns its answers, or `None` if it must be repeated once the
    /// shard is complete.
    pub fn apply_command(&mut self, id: LogId, command: ShardCommand) -> Option<Vec<ShardAnswer>> {
        match command {
            ShardCommand::Reset(condition) => {
                if condition.is_none_or(|(account, entry)| {
                    self.is_complete && self.entries.get(&account) == Some(&entry)
                }) {
                    *self = Self::new(self.shard_count);
                    self.reset_id = Some(id);
                }
            }
            ShardCommand::Claim(claims) => {
                let answers = claims.into_iter();
                return (self.is_complete)
                    .then(|| answers.map(|claim| self.apply_claim(id, claim)).collect());
            }
            ShardCommand::Report(pointers) => self.merge_pointers(pointers),
            ShardCommand::Merge { reset_id, pointers } => {
                if self.reset_id == Some(reset_id) {
                    self.merge_pointers(pointers);
                }
            }
            ShardCommand::FinishScan {
                reset_id,
                has_suspects,
            } => {
                if self.reset_id == Some(reset_id) {
                    (self.is_complete, self.has_suspects) = (true, has_suspects);
                }
            }
        }
        Some(Vec::new())
    }

    fn apply_claim(&mut self, id: LogId, claim: Claim) -> ShardAnswer {
        match self.entries.get(&claim.account) {
            None if self.is_full() => return ShardAnswer::Full,
            Some(&entry) if entry.grant.is_none() || entry.grant != claim.revoked_grant => {
                return ShardAnswer::Entry(entry);
            }
            _ => {}
        }
        let pointer = AccountPointer {
            region: claim.region,
            version: 0,
        };
        let grant = Some(id);
        (self.entries).insert(claim.account, RegistryEntry { pointer, grant });
        ShardAnswer::Granted(id)
    }

    fn merge_pointers(&mut self, pointers: Vec<(AccountId, AccountPointer)>) {
        for (account, pointer) in pointers {
            let reported_entry = RegistryEntry {
                pointer,
                grant: None,
            };
            let entry = self.entries.entry(account).or_insert(reported_entry);
            if pointer.version > entry.pointer.version {
                *entry = reported_entry;
            }
        }
    }
}
