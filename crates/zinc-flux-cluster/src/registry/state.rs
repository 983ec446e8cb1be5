//! The replicated state machine of one shard.
//!
//! Invariant: an ID has at most one grant that a region may still use, and none once its account
//! exists. A grant is replaced only by a claim that names it as revoked, and a pointer only by one
//! with a greater version. A closure removes its entry, and later grants start above its version
//! and behind its region's marker.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{AccountId, AccountPointer, CutMarker};
use zinc_flux_replication::{LogId, encode_value};

use crate::legacy::count_lossy_recoveries;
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
    /// The greatest version of any closure. A reset keeps it.
    closure_version: u64,
    /// The IDs that several regions held in the latest scan.
    suspect_ids: BTreeSet<AccountId>,
    /// The IDs that have had several copies, each with the versions of its closures. Such a closure
    /// causes one rebuild, which finds the other copies, and removes no entry. A reset keeps these.
    duplicate_closures: BTreeMap<AccountId, BTreeSet<u64>>,
    #[serde(skip)]
    trailer: SnapshotTrailer,
}

/// The state that format 3 appends to a snapshot. One of format 2 ends before it.
#[derive(Default, Serialize, Deserialize)]
struct SnapshotTrailer {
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
}

impl ShardState {
    pub fn new(shard_count: u32) -> Self {
        Self {
            shard_count,
            ..Self::default()
        }
    }

    pub fn encode_snapshot(&self) -> Bytes {
        encode_value(&(self, &self.trailer))
    }

    pub fn decode_snapshot(data: &[u8]) -> postcard::Result<Self> {
        let (mut state, trailer): (Self, _) = postcard::take_from_bytes(data)?;
        if !trailer.is_empty() {
            state.trailer = postcard::from_bytes(trailer)?;
        }
        Ok(state)
    }

    /// Returns the reset on which a leader of `term` may rely. One from format 2, or from before a
    /// lossy recovery, is not valid.
    pub fn find_valid_reset(&self, term: u64) -> Option<LogId> {
        self.reset_id.filter(|id| {
            self.trailer.is_initialized
                && count_lossy_recoveries(id.term) == count_lossy_recoveries(term)
        })
    }

    pub fn get_marker(&self) -> CutMarker {
        self.trailer.marker
    }

    /// Returns the IDs that have had several copies, or were closed while they were suspects.
    pub fn list_duplicate_ids(&self) -> BTreeSet<AccountId> {
        self.duplicate_closures.keys().copied().collect()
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
            ShardCommand::Reset(Some((account, entry))) | ShardCommand::Rebuild(account, entry)
                if !self.is_complete || self.entries.get(&account) != Some(&entry) => {}
            // A rebuild has read a forwarding record that outlived its account.
            ShardCommand::Reset(Some((account, entry)))
                if entry.pointer.version < self.closure_version
                    && !self.may_have_copies(account) =>
            {
                self.entries.remove(&account);
            }
            ShardCommand::ResetIfChanged(reset_id) if reset_id == self.reset_id => {}
            ShardCommand::Reset(_)
            | ShardCommand::Rebuild(..)
            | ShardCommand::ResetIfChanged(_) => self.discard_entries(id),
            ShardCommand::Initialize => {
                self.trailer.is_initialized = true;
                self.discard_entries(id);
            }
            ShardCommand::AdvanceMarker(marker) => {
                if marker.epoch > self.trailer.marker.epoch {
                    self.trailer.marker = marker;
                }
            }
            ShardCommand::ForgetDuplicates { reset_id, accounts } => {
                if self.reset_id == Some(reset_id) {
                    for account in accounts {
                        self.duplicate_closures.remove(&account);
                    }
                }
            }
            ShardCommand::Claim(claims) => {
                let answers = claims.into_iter();
                return (self.is_complete)
                    .then(|| answers.map(|claim| self.apply_claim(id, claim)).collect());
            }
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
                    self.suspect_ids = suspect_ids;
                    for account in duplicate_ids {
                        self.duplicate_closures.entry(account).or_default();
                    }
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
            version: self.closure_version,
        };
        let grant = Some(id);
        (self.entries).insert(claim.account, RegistryEntry { pointer, grant });
        ShardAnswer::Granted(id, pointer.version, self.trailer.marker)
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
        self.entries.clear();
        (self.reset_id, self.is_complete, self.has_suspects) = (Some(id), false, false);
    }

    fn may_have_copies(&self, account: AccountId) -> bool {
        self.suspect_ids.contains(&account) || self.duplicate_closures.contains_key(&account)
    }

    fn merge_pointers(&mut self, id: LogId, pointers: &[(AccountId, AccountPointer)]) {
        for &(account, pointer) in pointers {
            // A complete shard lacks only the entries of closed accounts.
            let is_later = (self.entries.get(&account)).map_or(!self.is_complete, |entry| {
                pointer.version > entry.pointer.version
            });
            if pointer.is_closure() {
                self.closure_version = self.closure_version.max(pointer.version);
                if self.is_complete && self.may_have_copies(account) {
                    if (self.duplicate_closures.entry(account).or_default()).insert(pointer.version)
                    {
                        self.discard_entries(id);
                    }
                } else if is_later && self.is_complete {
                    self.entries.remove(&account);
                }
            } else if is_later {
                let grant = None;
                (self.entries).insert(account, RegistryEntry { pointer, grant });
            }
        }
    }
}
