//! The decisions of one search for an account, without its requests.
//!
//! Invariant: a lookup ends on a linearizable read. It follows pointers only toward greater
//! versions, and asks the registry again when they end. An account is in transit only if the
//! receiver has not applied its parcel, and absent only if the registry has no entry, or has the same
//! grant before and after its holder denied the account. Only the search for a message's account may end
//! on an outdated read, because the region that it names forwards or returns the message.

use zinc_flux_ledger::{
    AccountId, AccountLookup, AccountPointer, AccountTrace, CutMarker, MissingAccount, RegionId,
    SearchPurpose,
};

use crate::message::{
    AccountLocation, Claim, Claimant, Grant, RegistryEntry, ShardAnswer, ShardId, ShardRequest,
    TraceRequest,
};

/// A search that has asked the registry this often fails. Each repetition needs a concurrent change.
const MAX_REGISTRY_READ_COUNT: u32 = 16;

/// What a search needs next.
pub(super) enum Step {
    /// The first read of the registry. An outdated entry only lengthens the search.
    Peek,
    Find,
    Claim(Claim),
    /// Tells the registry of a closure, which only it may turn into "absent".
    Report(AccountPointer, CutMarker),
    Trace(RegionId, TraceRequest),
    /// The first read of a search that began in one region.
    Read(RegionId),
    Finish(SearchResult),
}

pub(super) enum SearchResult {
    Found(AccountLocation),
    /// The registry has this pointer, and knows of no closure.
    Registered(AccountPointer),
    Absent,
    Granted(Grant, u64, CutMarker),
    /// The entry leads to a region that does not know the account. A lossy recovery causes that, a
    /// rebuild soon after a closure, a record of format 1, or a removed region whose heir is forgotten.
    Dangling(RegistryEntry),
    Failed,
}

pub(super) struct Search {
    pub account: AccountId,
    /// The region that creates the account if it is absent.
    claimant: Option<Claimant>,
    includes_contents: bool,
    purpose: SearchPurpose,
    /// The region that lacks the account and asks for it, if any.
    origin: Option<RegionId>,
    /// The registry's entry, unless it is a grant that a forwarding record has shown to be used.
    entry: Option<RegistryEntry>,
    /// The parcel whose receiver is being asked, or its sender if the receiver lacks the border.
    parcel: Option<Box<AccountLocation>>,
    /// Whether a pointer has led to a removed region, and not on to its heir.
    has_reached_removed_region: bool,
    registry_read_count: u32,
    /// Whether the search follows the pointer of a replica that may be far behind its shard.
    pub is_speculative: bool,
}

impl Search {
    /// Returns a search that ends with the account's contents.
    pub fn for_lookup(account: AccountId) -> Self {
        Self {
            account,
            claimant: None,
            includes_contents: true,
            purpose: SearchPurpose::Operand,
            origin: None,
            entry: None,
            parcel: None,
            has_reached_removed_region: false,
            registry_read_count: 0,
            is_speculative: false,
        }
    }

    /// Returns a search for the region of `claimant`, which lacks `account`.
    pub fn for_resolution(account: AccountId, missing: MissingAccount, claimant: Claimant) -> Self {
        Self {
            claimant: missing.needs_claim.then_some(claimant),
            includes_contents: false,
            purpose: match missing.needs_claim {
                true => SearchPurpose::Operand,
                false => missing.purpose,
            },
            origin: Some(claimant.region),
            ..Self::for_lookup(account)
        }
    }

    /// Returns whether the search may end at `entry`, if the shard's leader has it. A grant may be unused.
    pub fn accepts_entry(&self, entry: RegistryEntry) -> bool {
        self.purpose == SearchPurpose::Recipient
            && self.entry.is_none()
            && entry.grant.is_none()
            && entry.pointer.is_ordered()
            && Some(entry.pointer.region) != self.origin
    }

    pub fn query_registry(&mut self) -> Step {
        (self.is_speculative, self.parcel) = (false, None);
        let read = if self.registry_read_count == 0 {
            Step::Peek
        } else {
            Step::Find
        };
        self.claimant.map_or(read, |claimant| {
            Step::Claim(Claim {
                account: self.account,
                region: claimant.region,
                revoked_grant: self.entry.and_then(|entry| entry.grant),
            })
        })
    }

    fn build_trace(&self, version: u64) -> TraceRequest {
        TraceRequest {
            account: self.account,
            version,
            parcel: None,
            revoked_grant: None,
            is_urgent: self.claimant.is_some_and(|claimant| claimant.is_urgent),
            includes_contents: self.includes_contents,
            accepts_outdated_presence: self.purpose != SearchPurpose::Operand,
        }
    }

    /// Starts at `region`, which may never have held the account.
    pub fn follow_hint(&self, region: RegionId) -> Step {
        Step::Trace(region, self.build_trace(0))
    }

    /// Starts at a `pointer` that may be outdated, or from an account that is closed.
    pub fn follow_pointer(&self, pointer: AccountPointer) -> Step {
        Step::Trace(pointer.region, self.build_trace(pointer.version))
    }

    /// Continues after a [`Step::Read`] in `region`, which does not hold the account.
    pub fn handle_lookup(&mut self, region: RegionId, lookup: &AccountLookup) -> Step {
        match *lookup {
            AccountLookup::Moved { to_region } => self.follow_hint(to_region),
            // Only a trace identifies the parcel, which the receiver may have applied.
            AccountLookup::InTransit { .. } => self.follow_hint(region),
            _ => self.query_registry(),
        }
    }

    /// Continues after `region` turned out to be removed. The registry has the heir's pointers
    /// before a removal is complete.
    pub fn handle_removed_region(&mut self, region: RegionId) -> Step {
        self.has_reached_removed_region = true;
        self.handle_trace(region, AccountTrace::Unknown)
    }

    /// Returns the request that repairs the dangling `entry`. The shard may take it for the remainder
    /// of a closed account only if the search could have followed every forwarding record.
    pub fn build_repair_request(&self, entry: RegistryEntry) -> ShardRequest {
        if entry.pointer.is_ordered() && !self.has_reached_removed_region {
            ShardRequest::Reset(Some((self.account, entry)))
        } else {
            ShardRequest::Rebuild(self.account, entry)
        }
    }

    pub fn handle_answer(&mut self, shard: ShardId, answer: ShardAnswer) -> Step {
        // A failed speculative trace reads the registry again, which would count as its holder's denial.
        self.is_speculative = false;
        let entry = match answer {
            ShardAnswer::Absent if self.claimant.is_some() => return self.query_registry(),
            ShardAnswer::Absent => return Step::Finish(SearchResult::Absent),
            ShardAnswer::Full => return Step::Finish(SearchResult::Failed),
            ShardAnswer::Granted(id, version, marker) => {
                return Step::Finish(SearchResult::Granted(Grant { shard, id }, version, marker));
            }
            ShardAnswer::Hint(pointer) => {
                self.registry_read_count += 1;
                return pointer.map_or(Step::Find, |pointer| self.follow_pointer(pointer));
            }
            ShardAnswer::Entry(entry) => entry,
        };
        self.registry_read_count += 1;
        if self.registry_read_count > MAX_REGISTRY_READ_COUNT {
            return Step::Finish(SearchResult::Failed);
        }
        let is_accepted = self.accepts_entry(entry);
        let is_unchanged = self.entry.replace(entry) == Some(entry);
        match entry.grant {
            None if is_accepted => Step::Finish(SearchResult::Registered(entry.pointer)),
            Some(_) if is_unchanged => Step::Finish(SearchResult::Absent),
            None if is_unchanged => Step::Finish(SearchResult::Dangling(entry)),
            Some(id) => {
                let request = TraceRequest {
                    revoked_grant: self.claimant.map(|_| Grant { shard, id }),
                    ..self.build_trace(entry.pointer.version)
                };
                Step::Trace(entry.pointer.region, request)
            }
            None => self.follow_pointer(entry.pointer),
        }
    }

    pub fn handle_trace(&mut self, region: RegionId, trace: AccountTrace) -> Step {
        let locate = |in_transit_to, account| AccountLocation {
            region,
            in_transit_to,
            account,
        };
        match (trace, self.parcel.take()) {
            (AccountTrace::Present(account), _) => {
                Step::Finish(SearchResult::Found(locate(None, account)))
            }
            (AccountTrace::ParcelPending, Some(parcel)) => {
                Step::Finish(SearchResult::Found(*parcel))
            }
            (AccountTrace::BorderAbsent(parcel), Some(location)) => {
                let request = TraceRequest {
                    parcel: Some(parcel),
                    ..self.build_trace(0)
                };
                Step::Trace(self.parcel.insert(location).region, request)
            }
            (AccountTrace::Departed { pointer, parcel }, _) => {
                let (parcel, contents) = parcel.unzip();
                self.parcel = contents.map(|account| locate(Some(pointer.region), account).into());
                self.entry.take_if(|entry| entry.grant.is_some());
                let request = TraceRequest {
                    parcel,
                    ..self.build_trace(pointer.version)
                };
                Step::Trace(pointer.region, request)
            }
            (AccountTrace::Closed(closure, marker), _) => {
                self.entry = None;
                Step::Report(closure, marker)
            }
            (AccountTrace::BorderAbsent(_), None) => self.query_registry(),
            (AccountTrace::Unknown | AccountTrace::ParcelPending, _) => self.query_registry(),
        }
    }
}

#[cfg(test)]
mod tests {
    use zinc_flux_replication::LogId;

    use super::*;

    #[test]
    fn answer_to_the_report_of_a_closure_ends_the_speculation() {
        let mut search = Search::for_lookup(AccountId(1));
        search.is_speculative = true;
        let (region, version) = (RegionId(2), 90);
        let pointer = AccountPointer { region, version };
        let closure = AccountTrace::Closed(pointer, CutMarker::default());
        let step = search.handle_trace(RegionId(0), closure);
        assert!(matches!(step, Step::Report(..)));

        let grant = Some(LogId::default());
        let answer = ShardAnswer::Entry(RegistryEntry { pointer, grant });
        let step = search.handle_answer(ShardId(0), answer);
        assert!(matches!(step, Step::Trace(RegionId(2), _)));
        assert!(!search.is_speculative);
    }
}
