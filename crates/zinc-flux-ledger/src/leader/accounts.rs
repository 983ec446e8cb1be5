//! What a leader knows from the account registry.
//!
//! Invariant: a leader creates an account only under a claim. Claims are volatile, so they end with
//! the term. A claim has no effect while the region holds the account or its forwarding record, and
//! it is removed with that record, so it creates at most one account.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::RegionLeader;
use crate::limits::MAX_CLAIM_COUNT;
use crate::record::Event;
use crate::state::RegistryFacts;

use crate::{
    AccountId, AccountPointer, ClaimStatus, Command, CommandError, Location, Operation, Refusal,
    RegionId, RegionState,
};

/// Why a region searches for an account, in order of the increasing precision that the result needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SearchPurpose {
    /// Commands only transfer or offer to it. Any region on its path forwards their messages.
    Recipient,
    /// The region holds messages for it, which must move toward its present region.
    Addressee,
    /// A command's result names its region, or depends on its absence.
    Operand,
}

/// An account that a command names, and that the region neither holds nor has claimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingAccount {
    /// The most demanding use of the result.
    pub purpose: SearchPurpose,
    /// Whether a command would create the account.
    pub needs_claim: bool,
    /// The region's forwarding record. It is obsolete if the registry grants the ID.
    pub departure: Option<AccountPointer>,
    /// A region that the search asks before the registry.
    pub region_hint: Option<RegionId>,
}

impl MissingAccount {
    /// Makes the search also serve `other`, which describes the same account.
    pub(super) fn merge_demands(&mut self, other: Self) {
        self.needs_claim |= other.needs_claim;
        self.purpose = self.purpose.max(other.purpose);
    }
}

impl Operation {
    fn find_recipient(&self) -> Option<AccountId> {
        match *self {
            Self::Transfer {
                account,
                to_account,
                ..
            }
            | Self::Offer {
                account,
                to_account,
                ..
            } => (to_account != account).then_some(to_account),
            _ => None,
        }
    }

    /// Iterates over the accounts that the operation names, each with whether it would be created.
    fn list_accounts(&self) -> impl DoubleEndedIterator<Item = (AccountId, bool)> + Clone {
        let select_account = |location| match location {
            Location::Account(account) => Some(account),
            Location::Cell(_) => None,
        };
        let (required, created) = match *self {
            Self::Move { from, to, .. } => (select_account(from), select_account(to)),
            Self::Source { to, .. } => (None, select_account(to)),
            Self::Sink { from, .. } => (select_account(from), None),
            Self::Transfer {
                account,
                to_account,
                ..
            }
            | Self::Offer {
                account,
                to_account,
                ..
            } => {
                return Some((account, false))
                    .into_iter()
                    .chain(Some((to_account, false)));
            }
            Self::Notice(_) | Self::Memo(_) => (None, None),
            Self::Carry { account, .. }
            | Self::RequireAccount { account }
            | Self::CloseAccount { account }
            | Self::AcceptOffer { account, .. }
            | Self::AcceptOfferWithoutTerms { account, .. }
            | Self::CancelOffer { account, .. } => (Some(account), None),
            Self::Get { account, .. } | Self::Delete { account, .. } => (account, None),
            Self::Put { account, .. } => (None, account),
        };
        let required = required.map(|account| (account, false));
        required
            .into_iter()
            .chain(created.map(|account| (account, true)))
    }
}

impl Command {
    /// Returns whether the first operation that names `account` would create it.
    fn creates_account(&self, account: AccountId) -> bool {
        (self.operations.iter().flat_map(Operation::list_accounts))
            .find(|&(named_account, _)| named_account == account)
            .is_some_and(|(_, is_created)| is_created)
    }
}

impl RegionState {
    /// Returns whether the region holds every account that `command` names.
    pub fn holds_accounts(&self, command: &Command) -> bool {
        // A recipient comes last, and is the likeliest to be missing.
        (command
            .operations
            .iter()
            .flat_map(|operation| operation.list_accounts().rev()))
        .all(|(account, _)| self.accounts.get_table().prefetch_account(account))
    }

    /// Returns whether `command` accepts an offer that has not reached its resident account.
    pub fn lacks_offer(&self, command: &Command) -> bool {
        command.operations.iter().any(|operation| match *operation {
            Operation::AcceptOffer {
                account,
                from_account,
                offer,
                ..
            } => (self.accounts.get_account(account)).is_some_and(|contents| {
                !contents
                    .offers
                    .get_received()
                    .contains_key(&(from_account, offer))
            }),
            _ => false,
        })
    }
}

impl RegionLeader {
    /// Returns whether the region holds `account`, uncommitted changes included.
    pub fn holds_account(&self, account: AccountId) -> bool {
        self.logged.accounts.holds_account(account)
    }

    /// Returns a number that changes before a waiting command can lack a further account. A carry does
    /// not count, because its forwarding record answers the commands that arrived before it.
    pub fn get_closure_version(&self) -> u64 {
        self.logged.accounts.get_closure_count() + self.registry_facts.revocation_count
    }

    /// Returns the number of accounts, uncommitted changes included.
    pub fn count_accounts(&self) -> usize {
        self.logged.get_accounts().len()
    }

    /// Returns `None` if the region holds `account`, has claimed it or has not committed its carry. A
    /// command then needs nothing from the registry.
    pub fn find_missing_account(
        &self,
        account: AccountId,
        is_created: bool,
    ) -> Option<MissingAccount> {
        if self.holds_account(account) {
            return None;
        }
        let departure = self.logged.accounts.departures.get(&account);
        let is_known = match departure {
            Some(_) => (self
                .logged
                .find_recent_departure(&self.registry_facts, account))
            .is_some(),
            None => self.registry_facts.claims.contains_key(&account),
        };
        (!is_known).then_some(MissingAccount {
            purpose: SearchPurpose::Operand,
            needs_claim: is_created,
            departure: departure.copied(),
            region_hint: None,
        })
    }

    /// Returns where the search for the addressee of a held message starts.
    pub fn describe_recipient(&self, account: AccountId) -> MissingAccount {
        MissingAccount {
            purpose: SearchPurpose::Addressee,
            needs_claim: false,
            departure: self.logged.accounts.departures.get(&account).copied(),
            region_hint: None,
        }
    }

    /// Returns whether `command` is new, and accepts an offer that has not reached its account.
    pub fn awaits_offer(&mut self, command: &Command) -> bool {
        self.logged.lacks_offer(command) && self.logged.is_new_key(command.key)
    }

    /// Makes new accounts start above `version`, which the registry has stated with a grant.
    pub fn raise_creation_version(&mut self, version: u64) {
        let min_version = &mut self.registry_facts.min_creation_version;
        *min_version = version.max(*min_version);
    }

    /// Adds the accounts that `command` lacks to `accounts`. Returns whether it lacks any. An invalid
    /// command or a retry lacks none, because it is not executed.
    pub fn collect_missing_accounts(
        &mut self,
        command: &Command,
        accounts: &mut BTreeMap<AccountId, MissingAccount>,
    ) -> bool {
        if self.logged.holds_accounts(command)
            || command.validate().is_err()
            || !self.logged.is_new_key(command.key)
        {
            return false;
        }
        let mut lacks_account = false;
        for operation in &command.operations {
            for (account, _) in operation.list_accounts() {
                let is_created = command.creates_account(account);
                let Some(mut missing) = self.find_missing_account(account, is_created) else {
                    continue;
                };
                if operation.find_recipient() == Some(account) {
                    missing.purpose = SearchPurpose::Recipient;
                }
                (accounts.entry(account).or_insert(missing)).merge_demands(missing);
                lacks_account = true;
            }
        }
        lacks_account
    }

    /// Lets a command create `account`. The caller must hold the registry's only grant for it.
    /// A claim for the host is not revoked before the end of the next tick, which can thus use it.
    /// While more than [`MAX_CLAIM_COUNT`] claims are unused, any of them may be dropped.
    pub fn add_claim(&mut self, account: AccountId, is_for_host: bool) {
        let RegistryFacts {
            claims,
            claim_cursor,
            revocation_count,
            ..
        } = &mut self.registry_facts;
        // Ticks leave their used claims behind, so each claim for a host examines two earlier ones.
        for _ in 0..2 * usize::from(is_for_host) {
            let examined = claims
                .range(AccountId(*claim_cursor)..)
                .next()
                .map(|(&id, _)| id);
            *claim_cursor = examined.map_or(0, |id| id.0.wrapping_add(1));
            if let Some(id) = examined.filter(|&id| self.logged.accounts.holds_account(id)) {
                claims.remove(&id);
            }
        }
        if claims.len() >= 2 * MAX_CLAIM_COUNT {
            *revocation_count += 1;
            claims.retain(|account, _| !self.logged.accounts.holds_account(*account));
            while claims.len() > MAX_CLAIM_COUNT {
                claims.pop_first();
            }
        }
        claims.insert(account, is_for_host.then_some(self.logged.tick + 1));
    }

    /// Returns whether a command can create `account` here, and if not, why.
    pub fn get_claim_status(&self, account: AccountId) -> ClaimStatus {
        let held_region = self.holds_account(account).then_some(self.logged.id);
        match held_region.or(self
            .logged
            .find_current_region(&self.registry_facts, account))
        {
            Some(region) => ClaimStatus::Exists { region },
            None if self.find_missing_account(account, true).is_none() => ClaimStatus::Claimed,
            None => ClaimStatus::Unresolved,
        }
    }

    /// Returns whether the claim of `account` is unused and awaits the host's next tick.
    pub fn is_claim_reserved(&self, account: AccountId) -> bool {
        let last_tick = self.registry_facts.claims.get(&account).copied().flatten();
        last_tick.is_some_and(|tick| self.logged.tick < tick) && !self.holds_account(account)
    }

    /// Removes the claim of `account`.
    pub fn revoke_claim(&mut self, account: AccountId) {
        self.registry_facts.claims.remove(&account);
        self.registry_facts.revocation_count += 1;
    }

    /// Removes the claims that `is_selected` accepts.
    pub fn revoke_claims(&mut self, is_selected: impl Fn(AccountId) -> bool) {
        (self.registry_facts.claims).retain(|&account, _| !is_selected(account));
        self.registry_facts.revocation_count += 1;
    }

    /// Makes commands that lack `account` name `region`, or with `None` report that it does not exist.
    pub fn set_account_location(&mut self, account: AccountId, region: Option<RegionId>) {
        self.registry_facts.locations.insert(account, region);
    }

    /// Reverts [`set_account_location`](Self::set_account_location).
    pub fn clear_account_location(&mut self, account: AccountId) {
        self.registry_facts.locations.remove(&account);
    }

    /// Sets the pointer version that the committed state had when the next commands arrived. Only a
    /// forwarding record with a greater version shows them that its account exists.
    pub fn set_committed_pointer_version(&mut self, version: u64) {
        self.registry_facts.committed_pointer_version = version;
    }

    /// Completes a `refusal` of `command` that reflects only this region's accounts with what the
    /// registry said. Call it before the command is rolled back.
    pub(super) fn resolve_refusal(
        &self,
        command: &Command,
        operation_index: u16,
        refusal: Refusal,
    ) -> Result<Refusal, CommandError> {
        let (Refusal::AccountNotFound { account }
        | Refusal::RecipientNotFound { account }
        | Refusal::AccountMoved { account, .. }) = refusal
        else {
            return Ok(refusal);
        };
        if command.operations[..operation_index.into()]
            .contains(&Operation::CloseAccount { account })
        {
            return Ok(refusal);
        }
        let Some(missing) = self.find_missing_account(account, command.creates_account(account))
        else {
            return Ok(refusal);
        };
        match (self.registry_facts.locations.get(&account), refusal) {
            (Some(&Some(to_region)), _) => Ok(Refusal::AccountMoved { account, to_region }),
            // The forwarding record has outlived its account.
            (Some(None), Refusal::AccountMoved { .. }) if !missing.needs_claim => {
                Ok(Refusal::AccountNotFound { account })
            }
            (Some(None), refusal) if !missing.needs_claim => Ok(refusal),
            _ => Err(CommandError::AccountUnresolved { account }),
        }
    }

    /// Drops the forwarding records that have the given versions, which the registry has committed.
    pub fn drop_departures(&mut self, mut departures: Vec<(AccountId, u64)>) {
        departures.retain(|(account, version)| {
            (self.logged.accounts.departures.get(account))
                .is_some_and(|record| record.version == *version)
        });
        let accounts: Vec<_> = departures.into_iter().map(|(account, _)| account).collect();
        for &account in &accounts {
            self.revoke_claim(account);
            self.clear_account_location(account);
        }
        if !accounts.is_empty() {
            self.append_event(&Event::DropDepartures(accounts));
        }
    }

    /// Adds an entry without effect. Its commit proves that no later leader existed at this call.
    pub fn append_barrier(&mut self) {
        self.append_event(&Event::DropDepartures(Vec::new()));
    }

    /// Records that the registry is being rebuilt because of this region's latest lossy recovery.
    pub fn set_reported_recovery_count(&mut self, recovery_count: u64) {
        self.append_event(&Event::SetReportedRecoveryCount(recovery_count));
    }
}
