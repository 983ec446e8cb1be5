//! Reads one shard's accounts from every region.
//!
//! Invariant: a scan needs no cut. An account that leaves an unread region for one that has been
//! read leaves a forwarding record, which stays until the shard has committed its successor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use smallvec::SmallVec;
use zinc_flux_ledger::{AccountId, AccountPointer, AccountPresence, KnownAccount, RegionId};

use crate::context::Context;
use crate::message::{
    AnyRequest, Destination, DuplicateAccount, ListRequest, MAX_BATCH_ACCOUNT_COUNT,
    RegionPeerRequest, RegionResponse, RequestId, RequestResult, Response, ShardId, get_group_id,
};
use crate::request::Requester;

const MAX_PENDING_PAGE_COUNT: usize = 64;
const PAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// The delay before the regions whose request failed are asked again.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// By account, the regions that list it, each with whether it holds the account or only its parcel.
type Holders = BTreeMap<AccountId, SmallVec<[(RegionId, bool); 2]>>;

pub(super) struct Scan {
    /// The request for the first page of every region.
    request: ListRequest,
    queued_pages: VecDeque<(RegionId, AccountId)>,
    pending_pages: BTreeMap<RequestId, (RegionId, AccountId)>,
    failed_pages: Vec<(RegionId, AccountId)>,
    retry_time: Option<Duration>,
    /// The regions whose latest request failed.
    pub silent_regions: BTreeSet<RegionId>,
    holders: Holders,
}

impl Scan {
    pub fn new(request: ListRequest, region_count: u32) -> Self {
        let pages = (0..region_count).map(|id| (RegionId(id), request.first_account));
        Self {
            request,
            queued_pages: pages.collect(),
            pending_pages: BTreeMap::new(),
            failed_pages: Vec::new(),
            retry_time: None,
            silent_regions: BTreeSet::new(),
            holders: Holders::new(),
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.retry_time
    }

    pub fn is_finished(&self) -> bool {
        self.queued_pages.is_empty()
            && self.pending_pages.is_empty()
            && self.failed_pages.is_empty()
    }

    pub fn send_requests(&mut self, context: &mut Context, shard: ShardId) {
        let now = context.now.monotonic;
        if self.retry_time.take_if(|time| *time <= now).is_some() {
            self.queued_pages.extend(self.failed_pages.drain(..));
        }
        while self.pending_pages.len() < MAX_PENDING_PAGE_COUNT
            && let Some((region, first_account)) = self.queued_pages.pop_front()
        {
            let request = RegionPeerRequest::ListAccounts(ListRequest {
                first_account,
                ..self.request
            });
            let id = context.send_request_as(
                Requester::Shard(shard),
                Destination::Leader(get_group_id(region)),
                AnyRequest::Region(region, request.into()),
                PAGE_TIMEOUT,
            );
            self.pending_pages.insert(id, (region, first_account));
        }
    }

    /// Returns the pointers that the response to `id` holds.
    pub fn handle_response(
        &mut self,
        now: Duration,
        id: RequestId,
        result: RequestResult,
    ) -> Vec<(AccountId, AccountPointer)> {
        let Some(page @ (region, _)) = self.pending_pages.remove(&id) else {
            return Vec::new();
        };
        let Ok(Response::Region(RegionResponse::KnownAccounts(accounts))) = result else {
            self.silent_regions.insert(region);
            self.failed_pages.push(page);
            self.retry_time.get_or_insert(now + RETRY_DELAY);
            return Vec::new();
        };
        self.silent_regions.remove(&region);
        if let Some(last) = accounts.get(MAX_BATCH_ACCOUNT_COUNT - 1)
            && let Some(next_id) = last.account.0.checked_add(1)
        {
            self.queued_pages.push_back((region, AccountId(next_id)));
        }
        let record_account = |known: KnownAccount| {
            if known.presence == AccountPresence::Closed {
                return (
                    known.account,
                    AccountPointer::for_closure(known.version.saturating_add(1)),
                );
            }
            if known.presence != AccountPresence::Delivered {
                let is_held = known.presence == AccountPresence::Held;
                (self.holders.entry(known.account).or_default()).push((region, is_held));
            }
            let version = known.version;
            (known.account, AccountPointer { region, version })
        };
        accounts.into_iter().map(record_account).collect()
    }
}

/// Finds the IDs that several regions hold. An account that moves during a scan is listed twice
/// too, so an ID is only a suspect until the next scan finds it in the same regions.
#[derive(Default)]
pub(super) struct DuplicateDetector {
    /// The suspects of the previous scan, if there was one.
    suspects: Option<Holders>,
    pub duplicates: Vec<DuplicateAccount>,
    /// Includes earlier scans, because a copy disappears before its closure is reported.
    duplicate_ids: BTreeSet<AccountId>,
}

impl DuplicateDetector {
    pub fn is_duplicate(&self, account: AccountId) -> bool {
        self.duplicate_ids.contains(&account)
    }

    /// Returns whether another scan is needed, to confirm or to update the duplicates.
    pub fn record_scan(&mut self, scan: Scan) -> bool {
        let mut suspects = scan.holders;
        suspects.retain(|_, regions| regions.len() > 1);
        let previous_suspects = self.suspects.take();
        let find_previous = |account| previous_suspects.as_ref()?.get(account);
        let duplicates = suspects.iter().filter_map(|(account, regions)| {
            let previous_regions = find_previous(account)?;
            let mut regions: Vec<_> = (regions.iter())
                .filter(|&holder @ &(_, is_held)| is_held && previous_regions.contains(holder))
                .map(|&(region, _)| region)
                .collect();
            regions.sort_unstable();
            let account = *account;
            (regions.len() > 1).then_some(DuplicateAccount { account, regions })
        });
        self.duplicates = duplicates.collect();
        (self.duplicate_ids).extend(self.duplicates.iter().map(|duplicate| duplicate.account));
        let needs_scan = (suspects.keys())
            .any(|account| previous_suspects.is_none() || find_previous(account).is_some());
        self.suspects = needs_scan.then_some(suspects);
        needs_scan
    }
}
