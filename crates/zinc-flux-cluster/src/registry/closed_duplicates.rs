//! Finds the duplicate IDs of which every copy is closed, so that their shard can forget them.
//!
//! Invariant: a copy that exists when a scan begins leaves evidence in the region that then has it or
//! its parcel: that region lists the copy, lists a new forwarding record, or reports that record
//! during the scan.

use std::collections::BTreeSet;

use zinc_flux_ledger::{AccountId, AccountPointer, AccountPresence, RegionId};

use super::scan::Page;

#[derive(Default)]
pub(super) struct ClosedDuplicateFinder {
    /// The duplicate IDs of which the current scan has listed no copy.
    unlisted_ids: BTreeSet<AccountId>,
    /// Those of them of which a copy may have moved during the scan.
    moved_ids: BTreeSet<AccountId>,
    /// Their forwarding records in the current scan, each with its region and version.
    records: BTreeSet<(AccountId, RegionId, u64)>,
    /// The same for the previous scan. These parcels arrived before the current scan began.
    previous_records: BTreeSet<(AccountId, RegionId, u64)>,
}

impl ClosedDuplicateFinder {
    pub fn begin_scan(&mut self, duplicate_ids: BTreeSet<AccountId>) {
        *self = Self {
            unlisted_ids: duplicate_ids,
            previous_records: std::mem::take(&mut self.records),
            ..Self::default()
        };
    }

    pub fn record_page(&mut self, page: &Page) {
        for known in &page.accounts {
            match known.presence {
                AccountPresence::Held | AccountPresence::InParcel => {
                    self.unlisted_ids.remove(&known.account);
                }
                AccountPresence::Delivered if self.unlisted_ids.contains(&known.account) => {
                    let record = (known.account, page.region, known.version);
                    if !self.previous_records.contains(&record) {
                        self.moved_ids.insert(known.account);
                    }
                    self.records.insert(record);
                }
                AccountPresence::Delivered | AccountPresence::Closed => {}
            }
        }
    }

    pub fn record_report(&mut self, pointers: &[(AccountId, AccountPointer)]) {
        for (account, pointer) in pointers {
            if !pointer.is_closure() && self.unlisted_ids.contains(account) {
                self.moved_ids.insert(*account);
            }
        }
    }

    /// Returns the IDs without a copy, and whether another scan may find more.
    pub fn finish_scan(&mut self) -> (Vec<AccountId>, bool) {
        let (moved_ids, closed_ids): (Vec<_>, _) = (std::mem::take(&mut self.unlisted_ids)
            .into_iter())
        .partition(|account| self.moved_ids.contains(account));
        (closed_ids, !moved_ids.is_empty())
    }
}
