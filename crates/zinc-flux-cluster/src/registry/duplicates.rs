//! Finds the IDs that several regions hold, with 12 bytes per account during a scan.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use zinc_flux_ledger::{AccountId, AccountPresence, KnownAccount, RegionId, mix_bits};

use crate::message::DuplicateAccount;

/// Sorting one bucket of a full shard takes a few milliseconds.
const BUCKET_COUNT: u64 = 1024;

/// A region that lists an account or its parcel.
#[derive(Clone, Copy)]
struct Holder {
    region: RegionId,
    known: KnownAccount,
}

impl Holder {
    fn is_held(&self) -> bool {
        self.known.presence == AccountPresence::Held
    }

    /// Returns whether the account has stayed in the region since an earlier scan found `previous`.
    fn has_stayed_since(&self, previous: &Self) -> bool {
        self.region == previous.region
            && previous.is_held()
            && (self.known.arrival_version).is_some_and(|version| version <= previous.known.version)
    }
}

type Holders = BTreeMap<AccountId, SmallVec<[Holder; 1]>>;

/// A holder that the previous scan gave no reason to store in full.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Listing {
    account: u64,
    source_index: u32,
}

/// The accounts and parcels that regions have listed in one scan.
#[derive(Default)]
pub(super) struct Listings {
    /// The suspects of the previous scan, and those that [`search_bucket`](Self::search_bucket) has found.
    holders: Holders,
    /// The other listings, by hash of their ID.
    buckets: Vec<Vec<Listing>>,
    /// What consecutive listings have in common. Their `account` and `arrival_version` are unused.
    sources: Vec<Holder>,
}

/// A region that is read twice counts once.
fn add_holder(holders: &mut SmallVec<[Holder; 1]>, holder: Holder) {
    holders.retain(|other| other.region != holder.region);
    holders.push(holder);
}

impl Listings {
    pub fn add_account(&mut self, region: RegionId, known: KnownAccount) {
        if !matches!(
            known.presence,
            AccountPresence::Held | AccountPresence::InParcel
        ) {
            return;
        }
        if let Some(holders) = self.holders.get_mut(&known.account) {
            return add_holder(holders, Holder { region, known });
        }
        let source = (region, known.version, known.presence);
        if (self.sources.last())
            .is_none_or(|last| (last.region, last.known.version, last.known.presence) != source)
        {
            self.sources.push(Holder { region, known });
        }
        self.buckets.resize(BUCKET_COUNT as usize, Vec::new());
        let bucket = &mut self.buckets[((mix_bits(known.account.0) >> 32) % BUCKET_COUNT) as usize];
        if bucket.len() == bucket.capacity() {
            bucket.reserve_exact(4 + bucket.len() / 8);
        }
        bucket.push(Listing {
            account: known.account.0,
            source_index: self.sources.len() as u32 - 1,
        });
    }

    pub fn clear_accounts(&mut self) {
        self.holders.values_mut().for_each(SmallVec::clear);
        (self.buckets, self.sources) = Default::default();
    }

    pub fn has_buckets(&self) -> bool {
        !self.buckets.is_empty()
    }

    /// Removes a bucket, and keeps its repeated IDs. Returns its number of listings. No account may
    /// be added afterwards.
    pub fn search_bucket(&mut self) -> Option<usize> {
        let mut bucket =
            std::iter::from_fn(|| self.buckets.pop()).find(|bucket| bucket.len() > 1)?;
        bucket.sort_unstable_by_key(|listing| (listing.account, listing.source_index));
        let groups = bucket.chunk_by(|left, right| { left.account } == { right.account });
        for listing in groups.filter(|group| group.len() > 1).flatten() {
            let holders = self.holders.entry(AccountId(listing.account)).or_default();
            add_holder(holders, self.sources[listing.source_index as usize]);
        }
        Some(bucket.len())
    }
}

/// Finds the IDs that several regions hold. An account that moves during a scan is listed twice
/// too, so an ID is only a suspect until the next scan finds that it has stayed in two regions.
#[derive(Default)]
pub(super) struct DuplicateDetector {
    /// The suspects of the previous scan, if there was one.
    suspects: Option<Holders>,
    pub duplicates: Vec<DuplicateAccount>,
}

impl DuplicateDetector {
    /// Returns the empty listings of a new scan.
    pub fn create_listings(&self) -> Listings {
        let suspect_ids = self.suspects.iter().flat_map(Holders::keys);
        Listings {
            holders: suspect_ids
                .map(|&account| (account, SmallVec::new()))
                .collect(),
            ..Listings::default()
        }
    }

    /// Returns the IDs that several regions held in the latest scan, if another one will follow.
    pub fn list_suspects(&self) -> BTreeSet<AccountId> {
        let suspects = self.suspects.iter().flatten();
        let is_held_twice =
            |regions: &[Holder]| regions.iter().filter(|holder| holder.is_held()).count() > 1;
        (suspects.filter_map(|(&account, regions)| is_held_twice(regions).then_some(account)))
            .collect()
    }

    /// Returns whether another scan is needed, to confirm or to update the duplicates.
    pub fn record_scan(&mut self, listings: Listings) -> bool {
        let mut suspects = listings.holders;
        suspects.retain(|_, regions| regions.len() > 1);
        let previous_suspects = self.suspects.take();
        let find_previous = |account| previous_suspects.as_ref()?.get(account);
        let duplicates = suspects.iter().filter_map(|(account, regions)| {
            let previous_regions = find_previous(account)?;
            let mut regions: Vec<_> = (regions.iter())
                .filter(|holder| {
                    (previous_regions.iter()).any(|previous| holder.has_stayed_since(previous))
                })
                .map(|holder| holder.region)
                .collect();
            regions.sort_unstable();
            let account = *account;
            (regions.len() > 1).then_some(DuplicateAccount { account, regions })
        });
        self.duplicates = duplicates.collect();
        let needs_scan = (suspects.keys())
            .any(|account| previous_suspects.is_none() || find_previous(account).is_some());
        self.suspects = needs_scan.then_some(suspects);
        needs_scan
    }
}
