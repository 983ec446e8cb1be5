//! Reads one shard's accounts from every region.
//!
//! Invariant: a scan needs no cut. An account that leaves an unread region for one that has been
//! read leaves a forwarding record, which stays until the shard has committed its successor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use smallvec::SmallVec;
use zinc_flux_ledger::{
    AccountId, AccountPointer, AccountPresence, CutMarker, KnownAccount, RegionId,
};
use zinc_flux_replication::GroupId;

use crate::context::Context;
use crate::message::peer::{PeerRequest, PeerResponse};
use crate::message::{
    AnyRequest, ControlResponse, Destination, DuplicateAccount, ListRequest,
    MAX_BATCH_ACCOUNT_COUNT, RegionPeerRequest, RegionResponse, RequestError, RequestId,
    RequestResult, Response, ShardId, get_group_id,
};
use crate::request::Requester;

const MAX_PENDING_PAGE_COUNT: usize = 64;
const PAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// The delay before the regions whose request failed are asked again.
const RETRY_DELAY: Duration = Duration::from_millis(100);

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

/// One response of a region.
pub(super) struct Page {
    pub region: RegionId,
    pub accounts: Vec<KnownAccount>,
    pub marker: CutMarker,
}

impl Page {
    pub fn list_pointers(&self) -> Vec<(AccountId, AccountPointer)> {
        let to_pointer = |known: &KnownAccount| match known.presence {
            AccountPresence::Closed => AccountPointer::for_closure(known.version.saturating_add(1)),
            _ => AccountPointer {
                region: self.region,
                version: known.version,
            },
        };
        (self
            .accounts
            .iter()
            .map(|known| (known.account, to_pointer(known))))
        .collect()
    }
}

pub(super) struct Scan {
    /// The request for the first page of every region.
    request: ListRequest,
    /// Whether the directory has listed the regions. This node's view may lack a new one.
    has_regions: bool,
    regions_request: Option<RequestId>,
    queued_pages: VecDeque<(RegionId, AccountId)>,
    pending_pages: BTreeMap<RequestId, (RegionId, AccountId)>,
    failed_pages: Vec<(RegionId, AccountId)>,
    retry_time: Option<Duration>,
    /// The regions whose latest request failed.
    pub silent_regions: BTreeSet<RegionId>,
    holders: Holders,
}

impl Scan {
    pub fn new(request: ListRequest) -> Self {
        Self {
            request,
            has_regions: false,
            regions_request: None,
            queued_pages: VecDeque::new(),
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
        self.has_regions
            && self.queued_pages.is_empty()
            && self.pending_pages.is_empty()
            && self.failed_pages.is_empty()
    }

    pub fn send_requests(&mut self, context: &mut Context, shard: ShardId) {
        let now = context.now.monotonic;
        if self.retry_time.take_if(|time| *time <= now).is_some() {
            self.queued_pages.extend(self.failed_pages.drain(..));
        }
        if !self.has_regions && self.regions_request.is_none() && self.retry_time.is_none() {
            self.regions_request = Some(context.send_request_as(
                Requester::Shard(shard),
                Destination::Leader(GroupId::DIRECTORY),
                AnyRequest::Control(PeerRequest::ListRegions.into()),
                PAGE_TIMEOUT,
            ));
        }
        // Consecutive regions mostly share a leader, so requests that leave together share packets.
        let is_batch_due = self.pending_pages.len() <= MAX_PENDING_PAGE_COUNT / 2;
        while is_batch_due
            && self.pending_pages.len() < MAX_PENDING_PAGE_COUNT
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

    fn handle_region_list(&mut self, now: Duration, result: RequestResult) {
        if let Ok(Response::Control(ControlResponse::Peer(PeerResponse::Regions(regions)))) = result
        {
            self.has_regions = true;
            self.queued_pages.extend(
                regions
                    .iter()
                    .map(|region| (region, self.request.first_account)),
            );
            // Shards that scan at once would otherwise all wait for the same few nodes.
            let ListRequest {
                reset, shard_count, ..
            } = self.request;
            let offset = reset.shard.0 as usize * self.queued_pages.len()
                / shard_count.max(reset.shard.0 + 1) as usize;
            self.queued_pages.rotate_left(offset);
        } else {
            self.retry_time = Some(now + RETRY_DELAY);
        }
    }

    /// Returns the page that the response to `id` holds.
    pub fn handle_response(
        &mut self,
        now: Duration,
        id: RequestId,
        result: RequestResult,
    ) -> Option<Page> {
        if self
            .regions_request
            .take_if(|pending_id| *pending_id == id)
            .is_some()
        {
            self.handle_region_list(now, result);
            return None;
        }
        let page @ (region, _) = self.pending_pages.remove(&id)?;
        if let Err(RequestError::RegionRemoved { heir, .. }) = result {
            // Its heir may have been read already, or may not be listed.
            self.silent_regions.remove(&region);
            match heir {
                Some(heir) => self
                    .queued_pages
                    .push_back((heir, self.request.first_account)),
                None => *self = Self::new(self.request),
            }
            return None;
        }
        let Ok(Response::Region(RegionResponse::KnownAccounts(accounts, marker))) = result else {
            self.silent_regions.insert(region);
            self.failed_pages.push(page);
            self.retry_time.get_or_insert(now + RETRY_DELAY);
            return None;
        };
        self.silent_regions.remove(&region);
        if let Some(last) = accounts.get(MAX_BATCH_ACCOUNT_COUNT - 1)
            && let Some(next_id) = last.account.0.checked_add(1)
        {
            self.queued_pages.push_back((region, AccountId(next_id)));
        }
        for &known in &accounts {
            if let AccountPresence::Held | AccountPresence::InParcel = known.presence {
                let holders = self.holders.entry(known.account).or_default();
                holders.retain(|holder| holder.region != region);
                holders.push(Holder { region, known });
            }
        }
        Some(Page {
            region,
            accounts,
            marker,
        })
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
    /// Returns the IDs that several regions held in the latest scan, if another one will follow.
    pub fn list_suspects(&self) -> BTreeSet<AccountId> {
        let suspects = self.suspects.iter().flatten();
        let is_held_twice =
            |regions: &[Holder]| regions.iter().filter(|holder| holder.is_held()).count() > 1;
        (suspects.filter_map(|(&account, regions)| is_held_twice(regions).then_some(account)))
            .collect()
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
