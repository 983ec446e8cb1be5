//! Reads one shard's accounts from every region.
//!
//! Invariant: a scan needs no cut. An account that leaves an unread region for one that has been
//! read leaves a forwarding record, which stays until the shard has committed its successor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use zinc_flux_ledger::{
    AccountId, AccountPointer, AccountPresence, CutMarker, KnownAccount, RegionId,
};
use zinc_flux_replication::GroupId;

use super::duplicates::Listings;
use crate::context::Context;
use crate::message::peer::{PeerRequest, PeerResponse};
use crate::message::{
    AnyRequest, ControlResponse, Destination, ListRequest, MAX_BATCH_ACCOUNT_COUNT,
    RegionPeerRequest, RegionResponse, RequestError, RequestId, RequestResult, Response, ShardId,
    get_group_id,
};
use crate::request::Requester;

/// The number of pending pages is this divided by the size of recent pages, within `PAGE_COUNT_RANGE`.
const PENDING_ACCOUNT_COUNT: usize = 1 << 14;
const PAGE_COUNT_RANGE: (usize, usize) = (8, 256);
const PAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// The delay before the regions whose request failed are asked again.
const RETRY_DELAY: Duration = Duration::from_millis(100);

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
    /// The pages that the shard's leader has not merged.
    received_pages: VecDeque<Page>,
    /// It rises at once with the account count of a page, and falls slowly.
    recent_page_length: usize,
    pub listings: Listings,
}

impl Scan {
    pub fn new(request: ListRequest, listings: Listings) -> Self {
        Self {
            request,
            has_regions: false,
            regions_request: None,
            queued_pages: VecDeque::new(),
            pending_pages: BTreeMap::new(),
            failed_pages: Vec::new(),
            retry_time: None,
            silent_regions: BTreeSet::new(),
            received_pages: VecDeque::new(),
            recent_page_length: PENDING_ACCOUNT_COUNT / 32,
            listings,
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.retry_time
    }

    pub fn has_all_pages(&self) -> bool {
        self.has_regions
            && self.queued_pages.is_empty()
            && self.pending_pages.is_empty()
            && self.failed_pages.is_empty()
            && self.received_pages.is_empty()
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
        // The queue is in order of leader, so requests that leave together share packets and syncs.
        let (min_count, max_count) = PAGE_COUNT_RANGE;
        let max_pending_count = (PENDING_ACCOUNT_COUNT / self.recent_page_length.max(1))
            .clamp(min_count, max_count)
            .saturating_sub(self.received_pages.len());
        let is_batch_due = self.pending_pages.len() <= max_pending_count / 2;
        while is_batch_due
            && self.pending_pages.len() < max_pending_count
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

    fn handle_region_list(&mut self, context: &Context, result: RequestResult) {
        if let Ok(Response::Control(ControlResponse::Peer(PeerResponse::Regions {
            regions,
            is_world_running,
        }))) = result
        {
            self.has_regions = true;
            self.request.is_initial &= !is_world_running;
            self.queued_pages.extend(
                regions
                    .iter()
                    .map(|region| (region, self.request.first_account)),
            );
            (self.queued_pages.make_contiguous())
                .sort_by_cached_key(|&(region, _)| context.routes.get_target(get_group_id(region)));
            // Shards that scan at once would otherwise all wait for the same few nodes.
            let ListRequest {
                reset, shard_count, ..
            } = self.request;
            let offset = reset.shard.0 as usize * self.queued_pages.len()
                / shard_count.max(reset.shard.0 + 1) as usize;
            self.queued_pages.rotate_left(offset);
        } else {
            self.retry_time = Some(context.now.monotonic + RETRY_DELAY);
        }
    }

    pub fn handle_response(&mut self, context: &Context, id: RequestId, result: RequestResult) {
        if (self.regions_request.take_if(|pending_id| *pending_id == id)).is_some() {
            return self.handle_region_list(context, result);
        }
        let Some(page @ (region, _)) = self.pending_pages.remove(&id) else {
            return;
        };
        self.recent_page_length = self.recent_page_length * 15 / 16;
        if let Err(RequestError::RegionRemoved { heir, .. }) = result {
            // Its heir may have been read already, or may not be listed.
            self.silent_regions.remove(&region);
            match heir {
                Some(heir) => self
                    .queued_pages
                    .push_back((heir, self.request.first_account)),
                None => {
                    self.listings.clear_accounts();
                    *self = Self::new(self.request, std::mem::take(&mut self.listings));
                }
            }
            return;
        }
        let Ok(Response::Region(RegionResponse::KnownAccounts(accounts, marker))) = result else {
            self.silent_regions.insert(region);
            self.failed_pages.push(page);
            self.retry_time
                .get_or_insert(context.now.monotonic + RETRY_DELAY);
            return;
        };
        self.silent_regions.remove(&region);
        if let Some(last) = accounts.get(MAX_BATCH_ACCOUNT_COUNT - 1)
            && let Some(next_id) = last.account.0.checked_add(1)
        {
            self.queued_pages.push_back((region, AccountId(next_id)));
        }
        self.recent_page_length = self.recent_page_length.max(accounts.len());
        self.received_pages.push_back(Page {
            region,
            accounts,
            marker,
        });
    }

    /// Removes the oldest received page, and records its accounts in `listings`.
    pub fn take_page(&mut self) -> Option<Page> {
        let page = self.received_pages.pop_front()?;
        for &known in &page.accounts {
            self.listings.add_account(page.region, known);
        }
        Some(page)
    }
}
