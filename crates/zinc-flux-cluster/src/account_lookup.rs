//! Finds the region that holds an account.
//!
//! Invariant: a reported location comes from a linearizable read. The search of all nodes, which
//! reads followers too, only proposes the regions to read.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_ledger::{AccountId, AccountLookup, RegionId};
use zinc_flux_replication::NodeId;

use crate::context::Context;
use crate::message::{
    AccountLocation, AccountSearch, AccountSearchResult, AnyRequest, Destination, RegionRequest,
    RegionResponse, RequestError, RequestId, RequestResult, Response, get_group_id,
};
use crate::region::RegionHost;
use crate::request::{ReplyTo, Requester};

/// A search spreads as a tree of this degree, so that no node connects to every other.
const SEARCH_FAN_OUT: usize = 8;
/// Each level of the tree waits this much longer than the level below it.
const SEARCH_TIMEOUT_PER_LEVEL: Duration = Duration::from_millis(500);
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// A lookup that follows more forwarding records than this fails with `Timeout`.
const MAX_HOP_COUNT: u32 = 1024;
/// Lookups and searches beyond this count are refused with `Overloaded`.
const MAX_TASK_COUNT: usize = 4096;

impl AccountSearchResult {
    fn add_candidate(&mut self, candidate: Option<(bool, RegionId)>) {
        self.candidate = self.candidate.into_iter().chain(candidate).min();
    }

    fn add_lookup(&mut self, region: RegionId, lookup: &AccountLookup) {
        if *lookup != AccountLookup::Unknown {
            self.add_candidate(Some((
                matches!(lookup, AccountLookup::Moved { .. }),
                region,
            )));
        }
    }
}

/// A lookup that follows forwarding records from region to region.
struct Lookup {
    reply_to: ReplyTo,
    account: AccountId,
    /// The other nodes, until the search has run.
    unsearched_nodes: Option<Vec<NodeId>>,
    hop_count: u32,
    /// The parcel that led to the region being read.
    parcel: Option<AccountLocation>,
    /// The regions that have reported the account as in transit.
    parcel_senders: BTreeSet<RegionId>,
}

struct Search {
    outstanding_count: usize,
    result: AccountSearchResult,
}

/// What an outstanding request belongs to, and the region that it reads, if any.
enum Step {
    Lookup(Lookup, Option<RegionId>),
    Search(ReplyTo, Option<RegionId>),
}

/// The lookups and searches that this node runs.
#[derive(Default)]
pub(crate) struct AccountLocator {
    steps: BTreeMap<RequestId, Step>,
    searches: BTreeMap<ReplyTo, Search>,
}

impl AccountLocator {
    pub(crate) fn begin_lookup(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        account: AccountId,
        region_hint: Option<RegionId>,
        mut nodes: Vec<NodeId>,
    ) {
        if self.steps.len() >= MAX_TASK_COUNT {
            return context.respond(reply_to, Err(RequestError::Overloaded));
        }
        nodes.retain(|&node| node != context.config.node_id);
        let lookup = Lookup {
            reply_to,
            account,
            unsearched_nodes: Some(nodes),
            hop_count: 0,
            parcel: None,
            parcel_senders: BTreeSet::new(),
        };
        self.continue_lookup(context, lookup, region_hint);
    }

    pub(crate) fn begin_search(
        &mut self,
        context: &mut Context,
        regions: &RegionHost,
        reply_to: ReplyTo,
        AccountSearch { account, nodes }: AccountSearch,
    ) {
        if self.steps.len() >= MAX_TASK_COUNT {
            return context.respond(reply_to, Err(RequestError::Overloaded));
        }
        let mut result = AccountSearchResult::default();
        let mut led_regions = Vec::new();
        for (region, lookup, is_leader) in regions.scan_account(account) {
            result.add_lookup(region, &lookup);
            led_regions.extend(is_leader.then_some(region));
        }
        let previous_step_count = self.steps.len();
        if result.candidate.is_none() {
            for region in led_regions {
                let id = send_read(context, region, account);
                self.steps.insert(id, Step::Search(reply_to, Some(region)));
            }
            for subtree in nodes.chunks(nodes.len().div_ceil(SEARCH_FAN_OUT).max(1)) {
                let id = send_search(context, subtree[0], account, subtree[1..].to_vec());
                self.steps.insert(id, Step::Search(reply_to, None));
            }
        }
        match self.steps.len() - previous_step_count {
            0 => context.respond(reply_to, Ok(Response::AccountSearch(result))),
            outstanding_count => {
                self.searches.insert(
                    reply_to,
                    Search {
                        outstanding_count,
                        result,
                    },
                );
            }
        }
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        id: RequestId,
        result: RequestResult,
    ) {
        match (self.steps.remove(&id), result) {
            (None, _) => {}
            (Some(Step::Search(reply_to, region)), result) => {
                self.continue_search(context, reply_to, region, result);
            }
            (
                Some(Step::Lookup(lookup, Some(region))),
                Ok(Response::Region(RegionResponse::Account(read))),
            ) => {
                self.handle_read(context, lookup, region, read);
            }
            (Some(Step::Lookup(lookup, _)), Ok(Response::AccountSearch(result))) => {
                let is_exhaustive =
                    context.routes.get_region_count() == Some(result.excluded_regions.len() as u32);
                if result.candidate.is_none() && is_exhaustive {
                    context.respond(lookup.reply_to, Ok(Response::AccountLocation(None)));
                } else {
                    self.continue_lookup(
                        context,
                        lookup,
                        result.candidate.map(|(_, region)| region),
                    );
                }
            }
            (Some(Step::Lookup(lookup, _)), result) => {
                // With its destination unreachable, a parcel is in transit as far as anyone knows.
                let location = lookup
                    .parcel
                    .map(|parcel| Response::AccountLocation(Some(parcel)));
                let error = result.err().unwrap_or(RequestError::Timeout);
                context.respond(lookup.reply_to, location.ok_or(error));
            }
        }
    }

    fn continue_search(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        region: Option<RegionId>,
        result: RequestResult,
    ) {
        let Some(mut search) = self.searches.remove(&reply_to) else {
            return;
        };
        match (region, result) {
            (Some(region), Ok(Response::Region(RegionResponse::Account(read)))) => {
                search.result.add_lookup(region, &read);
                search
                    .result
                    .excluded_regions
                    .extend((read == AccountLookup::Unknown).then_some(region));
            }
            (_, Ok(Response::AccountSearch(partial_result))) => {
                search.result.add_candidate(partial_result.candidate);
                search
                    .result
                    .excluded_regions
                    .extend(partial_result.excluded_regions);
            }
            _ => {}
        }
        search.outstanding_count -= 1;
        if search.outstanding_count > 0 && search.result.candidate.is_none() {
            self.searches.insert(reply_to, search);
            return;
        }
        self.steps
            .retain(|_, step| !matches!(step, Step::Search(owner, _) if *owner == reply_to));
        context.respond(reply_to, Ok(Response::AccountSearch(search.result)));
    }

    fn handle_read(
        &mut self,
        context: &mut Context,
        mut lookup: Lookup,
        region: RegionId,
        read: AccountLookup,
    ) {
        let location = match (read, lookup.parcel.take()) {
            (AccountLookup::Present(account), _) => AccountLocation {
                region,
                in_transit_to: None,
                account,
            },
            (AccountLookup::Unknown, Some(parcel)) => parcel,
            (AccountLookup::Unknown, None) => return self.continue_lookup(context, lookup, None),
            (AccountLookup::Moved { to_region }, _) => {
                return self.continue_lookup(context, lookup, Some(to_region));
            }
            (AccountLookup::InTransit { to_region, account }, _) => {
                let parcel = AccountLocation {
                    region,
                    in_transit_to: Some(to_region),
                    account,
                };
                // Old forwarding records lead back to the sender while the parcel has not arrived.
                if lookup.parcel_senders.insert(region) {
                    lookup.parcel = Some(parcel);
                    return self.continue_lookup(context, lookup, Some(to_region));
                }
                parcel
            }
        };
        context.respond(
            lookup.reply_to,
            Ok(Response::AccountLocation(Some(location))),
        );
    }

    /// Reads `region`, or searches all nodes if there is no region to read.
    fn continue_lookup(
        &mut self,
        context: &mut Context,
        mut lookup: Lookup,
        region: Option<RegionId>,
    ) {
        lookup.hop_count += 1;
        let id = if lookup.hop_count > MAX_HOP_COUNT {
            None
        } else if let Some(region) = region {
            Some(send_read(context, region, lookup.account))
        } else {
            let nodes = lookup.unsearched_nodes.take();
            nodes.map(|nodes| send_search(context, context.config.node_id, lookup.account, nodes))
        };
        match id {
            Some(id) => _ = self.steps.insert(id, Step::Lookup(lookup, region)),
            None => context.respond(lookup.reply_to, Err(RequestError::Timeout)),
        }
    }
}

fn send_read(context: &mut Context, region: RegionId, account: AccountId) -> RequestId {
    let request = AnyRequest::Region(region, RegionRequest::ReadAccount(account).into());
    let destination = Destination::Leader(get_group_id(region));
    context.send_request_as(Requester::AccountLookup, destination, request, READ_TIMEOUT)
}

fn send_search(
    context: &mut Context,
    root: NodeId,
    account: AccountId,
    nodes: Vec<NodeId>,
) -> RequestId {
    let level_count = nodes
        .len()
        .checked_ilog(SEARCH_FAN_OUT)
        .map_or(1, |depth| depth + 2);
    let request = AnyRequest::SearchAccount(AccountSearch { account, nodes });
    let timeout = SEARCH_TIMEOUT_PER_LEVEL * level_count;
    context.send_request_as(
        Requester::AccountLookup,
        Destination::Node(root),
        request,
        timeout,
    )
}
