//! The replicated state machine of one shard.
//!
//! Invariant: an ID has at most one grant that a region may still use, and none once its account
//! exists. A grant is replaced only by a claim that names it as revoked, and a pointer only by one
//! with a greater version. A closure removes its entry, and later grants start above its version
//! and behind its region's marker.

mod legacy;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use zinc_flux_blob::Snapshot;
use zinc_flux_ledger::{AccountId, AccountPointer, CutMarker};
use zinc_flux_replication::{LogId, encode_value};

use super::table::EntryTable;
use crate::legacy::count_lossy_recoveries;
use crate::message::{Claim, RegistryEntry, ShardAnswer};

/// A shard with this many entries grants no new ID.
const MAX_ENTRY_COUNT: usize = 1 << 27;
/// The first byte of a snapshot. Those of earlier formats begin with a shard count, which is not 0.
const SNAPSHOT_TAG: u8 = 0;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ShardState {
    pub shard_count: u32,
    /// The log entry that last discarded `entries`.
    pub reset_id: Option<LogId>,
    /// Whether `entries` includes a scan of every region that began after `reset_id`.
    pub is_complete: bool,
    /// Whether the latest scan found IDs that several regions may hold.
    pub has_suspects: bool,
    #[serde(skip)]
    entries: EntryTable,
    /// During a rebuild, the entries from before it. They are only hints, and no snapshot has them.
    #[serde(skip)]
    previous_entries: EntryTable,
    /// The greatest version of any closure. A reset keeps it.
    closure_version: u64,
    /// The IDs that several regions held in the latest scan.
    suspect_ids: BTreeSet<AccountId>,
    /// The IDs that have had several copies, each with the versions of its closures. Such a closure
    /// causes one rebuild, which finds the other copies, and removes no entry. A reset keeps these.
    duplicate_closures: BTreeMap<AccountId, BTreeSet<u64>>,
    /// Whether the log has had `Initialize`. Entries from format 2 may omit existing accounts.
    is_initialized: bool,
    /// The latest marker of any region that has reported a closure or been scanned. A reset keeps it.
    marker: CutMarker,
}

/// One entry of a shard's log.
#[derive(Serialize, Deserialize)]
pub(super) enum ShardCommand {
    /// With an account and its dangling entry, it has an effect only if that entry is current. If a
    /// closure explains the entry, it removes only that.
    Reset(Option<(AccountId, RegistryEntry)>),
    /// Like `Claim`, with the entry limit of formats 2 and 3.
    Format3Claim(Vec<Claim>),
    Report(Vec<(AccountId, AccountPointer)>),
    /// Like `Report`, with pointers from a scan that began after `reset_id`.
    Merge {
        reset_id: LogId,
        pointers: Vec<(AccountId, AccountPointer)>,
    },
    FinishScan {
        reset_id: LogId,
        has_suspects: bool,
        suspect_ids: BTreeSet<AccountId>,
        duplicate_ids: Vec<AccountId>,
    },
    /// Like `Reset(None)`, from a leader whose state has no valid reset.
    Initialize,
    /// Discards all entries if the account's dangling entry is current.
    Rebuild(AccountId, RegistryEntry),
    /// Precedes the closures that regions have logged behind this marker.
    AdvanceMarker(CutMarker),
    /// A scan that began after `reset_id` has shown that every copy of `accounts` is closed.
    ForgetDuplicates {
        reset_id: LogId,
        accounts: Vec<AccountId>,
    },
    /// Like `Reset(None)`, unless this is the latest reset. Only logs of format 3 contain it.
    ResetIfChanged(Option<LogId>),
    Claim(Vec<Claim>),
}

impl ShardCommand {
    /// Returns the number of accounts whose entries the command reads.
    pub fn count_accounts(&self) -> usize {
        match self {
            Self::Claim(claims) | Self::Format3Claim(claims) => claims.len(),
            Self::Report(pointers) | Self::Merge { pointers, .. } => pointers.len(),
            _ => 1,
        }
    }
}

impl ShardState {
    pub fn new(shard_count: u32) -> Self {
        Self {
            shard_count,
            ..Self::default()
        }
    }

    /// It takes time in proportion to the entries that have changed since the previous snapshot.
    pub fn encode_snapshot(&self) -> Snapshot {
        let (table, blobs) = self.entries.encode_table();
        let data = encode_value(&(SNAPSHOT_TAG, self, table));
        Snapshot { data, blobs }
    }

    /// It reads the snapshot's blobs, which may wait for a disk.
    pub fn decode_snapshot(snapshot: Snapshot) -> Result<Self, String> {
        let Some(data) = snapshot.data.strip_prefix(&[SNAPSHOT_TAG]) else {
            return legacy::decode_snapshot(&snapshot.data).map_err(|error| error.to_string());
        };
        let (state, table) = postcard::from_bytes(data).map_err(|error| error.to_string())?;
        let entries = EntryTable::decode_table(table, snapshot.blobs)?;
        Ok(Self { entries, ..state })
    }

    /// Returns the reset on which a leader of `term` may rely. One from format 2, or from before a
    /// lossy recovery, is not valid.
    pub fn find_valid_reset(&self, term: u64) -> Option<LogId> {
        self.reset_id.filter(|id| {
            self.is_initialized && count_lossy_recoveries(id.term) == count_lossy_recoveries(term)
        })
    }

    pub fn get_marker(&self) -> CutMarker {
        self.marker
    }

    /// Returns the IDs that have had several copies, or were closed while they were suspects.
    pub fn list_duplicate_ids(&self) -> BTreeSet<AccountId> {
        self.duplicate_closures.keys().copied().collect()
    }

    pub fn count_entries(&self) -> usize {
        self.entries.count_entries()
    }

    /// Iterates over the entries from `first_account` on, in ascending order.
    pub fn iter_entries(
        &self,
        first_account: AccountId,
    ) -> impl Iterator<Item = (AccountId, RegistryEntry)> {
        self.entries.iter_entries(first_account)
    }

    pub fn is_full(&self) -> bool {
        self.entries.count_entries() >= MAX_ENTRY_COUNT
    }

    pub fn find_account(&self, account: AccountId) -> ShardAnswer {
        (self.entries.find_entry(account)).map_or(ShardAnswer::Absent, ShardAnswer::Entry)
    }

    /// Returns where a search for `account` may start. It also has a result during a rebuild.
    pub fn find_hint(&self, account: AccountId) -> Option<AccountPointer> {
        (self.entries.find_entry(account))
            .or_else(|| self.previous_entries.find_entry(account))
            .map(|entry| entry.pointer)
    }

    /// Applies the log entry `id`. Returns its answers, or `None` if it must be repeated once the
    /// shard is complete.
    pub fn apply_command(&mut self, id: LogId, command: ShardCommand) -> Option<Vec<ShardAnswer>> {
        match command {
            ShardCommand::Reset(Some((account, entry))) | ShardCommand::Rebuild(account, entry)
                if !self.is_complete || self.entries.find_entry(account) != Some(entry) => {}
            // A rebuild has read a forwarding record that outlived its account.
            ShardCommand::Reset(Some((account, entry)))
                if entry.pointer.version < self.closure_version
                    && !self.may_have_copies(account) =>
            {
                self.entries.update_entry(account, |_| None);
            }
            ShardCommand::ResetIfChanged(reset_id) if reset_id == self.reset_id => {}
            ShardCommand::Reset(_)
            | ShardCommand::Rebuild(..)
            | ShardCommand::ResetIfChanged(_) => self.discard_entries(id),
            ShardCommand::Initialize => {
                self.is_initialized = true;
                self.discard_entries(id);
            }
            ShardCommand::AdvanceMarker(marker) => {
                if marker.epoch > self.marker.epoch {
                    self.marker = marker;
                }
            }
            ShardCommand::ForgetDuplicates { reset_id, accounts } => {
                if self.reset_id == Some(reset_id) {
                    for account in accounts {
                        self.duplicate_closures.remove(&account);
                    }
                }
            }
            ShardCommand::Format3Claim(claims) => {
                return self.apply_claims(id, claims, legacy::MAX_ENTRY_COUNT);
            }
            ShardCommand::Claim(claims) => return self.apply_claims(id, claims, MAX_ENTRY_COUNT),
            ShardCommand::Report(pointers) => return self.apply_report(id, &pointers),
            ShardCommand::Merge { reset_id, pointers } => {
                if self.reset_id == Some(reset_id) {
                    self.merge_pointers(id, &pointers);
                }
            }
            ShardCommand::FinishScan {
                reset_id,
                has_suspects,
                suspect_ids,
                duplicate_ids,
            } => {
                if self.reset_id == Some(reset_id) {
                    (self.is_complete, self.has_suspects) = (true, has_suspects);
                    (self.suspect_ids, self.previous_entries) =
                        (suspect_ids, EntryTable::default());
                    for account in duplicate_ids {
                        self.duplicate_closures.entry(account).or_default();
                    }
                }
            }
        }
        Some(Vec::new())
    }

    fn apply_claims(
        &mut self,
        id: LogId,
        claims: Vec<Claim>,
        max_entry_count: usize,
    ) -> Option<Vec<ShardAnswer>> {
        if !self.is_complete {
            return None;
        }
        let version = self.closure_version;
        let answers = claims.into_iter().map(|claim| {
            let is_full = self.entries.count_entries() >= max_entry_count;
            let mut answer = ShardAnswer::Granted(id, version, self.marker);
            self.entries.update_entry(claim.account, |entry| {
                match entry {
                    None if is_full => answer = ShardAnswer::Full,
                    Some(entry) if entry.grant.is_none() || entry.grant != claim.revoked_grant => {
                        answer = ShardAnswer::Entry(entry);
                    }
                    _ => {
                        let region = claim.region;
                        let (pointer, grant) = (AccountPointer { region, version }, Some(id));
                        return Some(RegistryEntry { pointer, grant });
                    }
                }
                entry
            });
            answer
        });
        Some(answers.collect())
    }

    /// A closure waits for the end of a rebuild, which could otherwise insert the account again.
    fn apply_report(
        &mut self,
        id: LogId,
        pointers: &[(AccountId, AccountPointer)],
    ) -> Option<Vec<ShardAnswer>> {
        self.merge_pointers(id, pointers);
        let closures = pointers.iter().filter(|(_, pointer)| pointer.is_closure());
        (closures.map(|&(account, _)| self.is_complete.then(|| self.find_account(account))))
            .collect()
    }

    fn discard_entries(&mut self, id: LogId) {
        let entries = std::mem::take(&mut self.entries);
        if self.is_complete {
            self.previous_entries = entries;
        }
        (self.reset_id, self.is_complete, self.has_suspects) = (Some(id), false, false);
    }

    fn may_have_copies(&self, account: AccountId) -> bool {
        self.suspect_ids.contains(&account) || self.duplicate_closures.contains_key(&account)
    }

    fn merge_pointers(&mut self, id: LogId, pointers: &[(AccountId, AccountPointer)]) {
        for &(account, pointer) in pointers {
            if pointer.is_closure() {
                self.apply_closure(id, account, pointer.version);
                continue;
            }
            self.entries.update_entry(account, |entry| {
                // A complete shard lacks only the entries of closed accounts.
                let is_later = entry.map_or(!self.is_complete, |entry| {
                    pointer.version > entry.pointer.version
                });
                let grant = None;
                is_later
                    .then_some(RegistryEntry { pointer, grant })
                    .or(entry)
            });
        }
    }

    fn apply_closure(&mut self, id: LogId, account: AccountId, version: u64) {
        self.closure_version = self.closure_version.max(version);
        if !self.is_complete {
            return;
        }
        if !self.may_have_copies(account) {
            (self.entries).update_entry(account, |entry| {
                entry.filter(|entry| entry.pointer.version >= version)
            });
        } else if (self.duplicate_closures.entry(account).or_default()).insert(version) {
            self.discard_entries(id);
        }
    }
}
