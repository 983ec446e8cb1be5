//! Runs this node's searches for accounts: it sends their requests and answers their callers.
//!
//! Invariant: a search sends no request after its deadline, and the searches that are ready at once share one
//! request per shard, and one per region unless they read or revoke something.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use zinc_flux_ledger::{
    Account, AccountId, AccountLookup, AccountPointer, AccountTrace, CutMarker, MissingAccount,
    RegionId,
};

use super::search::{Search, SearchResult, Step};
use super::shards::ShardHost;
use crate::admission::RequestStep;
use crate::context::Context;
use crate::message::{
    AnyRegionRequest, AnyRequest, Claim, Claimant, Destination, LocatorRequest,
    MAX_STEP_ACCOUNT_COUNT, RegionPeerRequest, RegionRequest, RegionResponse, RegistryResponse,
    RequestError, RequestId, RequestResult, Resolution, Response, SEARCH_TIMEOUT, ShardAnswer,
    ShardId, ShardRequest, TraceRequest, get_group_id,
};
use crate::request::{ReplyTo, Requester};

/// Searches beyond this count are refused with `Overloaded`.
const MAX_SEARCH_COUNT: usize = 1 << 17;
/// Further requests to regions wait, so that they leave room for commands.
const MAX_PENDING_REQUEST_COUNT: usize = 8192;
/// Beyond this many, only a region with fewer than `RESERVED_REQUEST_COUNT` pending requests gets
/// another. Requests to a silent region, which last until their timeout, thus delay no other region.
const MAX_SHARED_REQUEST_COUNT: usize = 4096;
const RESERVED_REQUEST_COUNT: usize = 32;
/// After this time without an answer, a speculative search asks the shard's leader.
const SPECULATION_TIMEOUT: Duration = Duration::from_millis(200);
/// A region that has had no leader for this long must answer a trace before it is sent further messages.
/// They would wait for its return, although their account may have left it.
const MAX_RECEIVER_OUTAGE: Duration = Duration::from_secs(10);
/// The searches of one request or response that count as one step of a slice.
const STEP_SEARCH_COUNT: usize = 8;

/// Who awaits a search.
#[derive(Clone, Copy)]
enum Caller {
    Locate(ReplyTo),
    ReadAccount(ReplyTo, RegionId),
    /// The element with this index of a resolution for this region.
    Resolve(ReplyTo, usize, RegionId),
}

struct Task {
    search: Search,
    caller: Caller,
    deadline: Duration,
}

impl Task {
    fn get_timeout(&self, now: Duration) -> Duration {
        let timeout = self.deadline.saturating_sub(now);
        match self.search.is_speculative {
            true => timeout.min(SPECULATION_TIMEOUT),
            false => timeout,
        }
    }
}

/// One request to a region, and the search of each account in it.
struct RegionSteps {
    request: AnyRegionRequest,
    tasks: Vec<Task>,
}

/// A shard, and whether the requests are peeks. A rebuilding shard answers only those.
type ShardChannel = (ShardId, bool);

enum PendingRequest {
    Region(RegionId, Box<RegionSteps>),
    Shard(ShardChannel, Vec<Task>),
    Broadcast(ReplyTo),
}

/// The steps that await one shard's next requests.
#[derive(Default)]
struct ShardQueue {
    peeks: Vec<(AccountId, Task)>,
    finds: Vec<(AccountId, Task)>,
    claims: Vec<(Claim, Task)>,
    closures: Vec<((AccountId, AccountPointer), Task)>,
    /// The latest marker of the regions of `closures`.
    marker: CutMarker,
}

#[derive(Default)]
pub(crate) struct AccountLocator {
    search_count: usize,
    /// No queue is empty.
    region_queues: BTreeMap<RegionId, VecDeque<RegionSteps>>,
    /// The ID from which the search for the next of those queues starts.
    region_cursor: u32,
    /// The number of pending requests of each region that has any.
    region_request_counts: BTreeMap<RegionId, usize>,
    shard_queues: BTreeMap<ShardId, ShardQueue>,
    /// The steps that wait for this node to learn the shards, or for the shards' creation.
    unrouted_steps: VecDeque<(Step, Task)>,
    pending_requests: BTreeMap<RequestId, PendingRequest>,
    /// By caller, the number of unfinished searches and the results.
    resolutions: BTreeMap<ReplyTo, (usize, Vec<Resolution>)>,
    /// By caller, the number of shards that have not answered.
    broadcasts: BTreeMap<ReplyTo, u32>,
    /// The shards whose latest request timed out. One request at a time tries such a shard, and
    /// other searches fail at once, so that the commands in a batch with them are not delayed.
    silent_shards: BTreeSet<ShardChannel>,
}

impl AccountLocator {
    pub(crate) fn handle_request(
        &mut self,
        context: &mut Context,
        shards: &ShardHost,
        reply_to: ReplyTo,
        request: LocatorRequest,
    ) {
        if self.search_count >= MAX_SEARCH_COUNT {
            return context.respond(reply_to, Err(RequestError::Overloaded));
        }
        match request {
            LocatorRequest::Locate(account, region_hint) => {
                let mut search = Search::for_lookup(account);
                let step = select_first_step(context, shards, &mut search, region_hint);
                self.begin_task(context, Caller::Locate(reply_to), search, step);
            }
            LocatorRequest::ReadAccount(region, account) => {
                let (caller, search) = (
                    Caller::ReadAccount(reply_to, region),
                    Search::for_lookup(account),
                );
                self.begin_task(context, caller, search, Step::Read(region));
            }
            LocatorRequest::Resolve(claimant, accounts) => {
                self.begin_resolution(context, shards, reply_to, claimant, accounts);
            }
            LocatorRequest::Broadcast(request) => self.begin_broadcast(context, reply_to, &request),
            LocatorRequest::TakeResolutions(id) => {
                let results = (self
                    .resolutions
                    .get_mut(&ReplyTo { id, ..reply_to })
                    .into_iter())
                .flat_map(|(_, results)| results)
                .map(|result| std::mem::replace(result, Resolution::Unavailable));
                let response = RegistryResponse::Resolutions(results.collect());
                context.respond(reply_to, Ok(Response::Registry(response)));
            }
        }
    }

    fn begin_task(&mut self, context: &mut Context, caller: Caller, search: Search, step: Step) {
        self.search_count += 1;
        let task = Task {
            search,
            caller,
            deadline: context.now.monotonic + SEARCH_TIMEOUT,
        };
        self.queue_step(context, step, task);
    }

    fn begin_resolution(
        &mut self,
        context: &mut Context,
        shards: &ShardHost,
        reply_to: ReplyTo,
        claimant: Claimant,
        accounts: Vec<(AccountId, MissingAccount)>,
    ) {
        if accounts.is_empty() {
            return context.respond(reply_to, Err(RequestError::Invalid("no accounts".into())));
        }
        (context.slices).charge_steps(
            RequestStep::DispatchRequest,
            accounts.len() / STEP_SEARCH_COUNT,
        );
        let results = vec![Resolution::Unavailable; accounts.len()];
        self.resolutions.insert(reply_to, (accounts.len(), results));
        for (index, (account, missing)) in accounts.into_iter().enumerate() {
            let mut search = Search::for_resolution(account, missing, claimant);
            // The region's trace also names the parcel, which may not have arrived.
            let own_region = missing.departure.map(|_| claimant.region);
            let step = select_first_step(
                context,
                shards,
                &mut search,
                own_region.or(missing.region_hint),
            );
            let caller = Caller::Resolve(reply_to, index, claimant.region);
            self.begin_task(context, caller, search, step);
        }
    }

    fn begin_broadcast(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        request: &ShardRequest,
    ) {
        let Some(shard_count) = context.routes.get_view().count_created_shards() else {
            return context.respond(reply_to, Err(RequestError::Timeout));
        };
        self.broadcasts.insert(reply_to, shard_count);
        for shard in (0..shard_count).map(ShardId) {
            let id = send_to_shard(context, shard, request.clone());
            (self.pending_requests).insert(id, PendingRequest::Broadcast(reply_to));
        }
    }

    fn queue_step(&mut self, context: &mut Context, step: Step, task: Task) {
        let account = task.search.account;
        let (now, shard) = (
            context.now.monotonic,
            context.routes.get_view().find_shard(account),
        );
        let get_allowance = || context.get_commit_allowance() * u32::from(shard.is_some());
        match (step, shard) {
            (Step::Finish(SearchResult::Registered(pointer)), _)
                if (context
                    .routes
                    .get_outage_start(get_group_id(pointer.region)))
                .is_some_and(|time| now >= time + MAX_RECEIVER_OUTAGE) =>
            {
                self.queue_step(context, task.search.follow_pointer(pointer), task);
            }
            (Step::Finish(result), _) => self.finish_task(context, task, result),
            _ if now >= task.deadline && now >= task.deadline + get_allowance() => {
                self.finish_task(context, task, SearchResult::Failed);
            }
            (Step::Read(region), _) => {
                let request = RegionRequest::ReadAccount(account);
                self.queue_region_request(region, request.into(), task);
            }
            (Step::Trace(region, request), _)
                if request.revoked_grant.is_none() && !request.includes_contents =>
            {
                self.queue_shared_trace(region, request, task);
            }
            (Step::Trace(region, request), _) => {
                let request = RegionPeerRequest::TraceAccount(request);
                self.queue_region_request(region, request.into(), task);
            }
            (step, None) => self.unrouted_steps.push_back((step, task)),
            (Step::Peek, Some(shard)) => {
                (self.shard_queues.entry(shard).or_default().peeks).push((account, task));
            }
            (Step::Find, Some(shard)) => {
                (self.shard_queues.entry(shard).or_default().finds).push((account, task));
            }
            (Step::Report(closure, marker), Some(shard)) => {
                let queue = self.shard_queues.entry(shard).or_default();
                queue.closures.push(((account, closure), task));
                queue.marker = std::cmp::max_by_key(queue.marker, marker, |marker| marker.epoch);
            }
            (Step::Claim(claim), Some(shard)) => {
                (self.shard_queues.entry(shard).or_default().claims).push((claim, task));
            }
        }
    }

    fn queue_region_request(&mut self, region: RegionId, request: AnyRegionRequest, task: Task) {
        let tasks = vec![task];
        (self.region_queues.entry(region).or_default()).push_back(RegionSteps { request, tasks });
    }

    /// Adds `trace` to the last queued request of `region`, if that has the same kind of traces.
    fn queue_shared_trace(&mut self, region: RegionId, trace: TraceRequest, task: Task) {
        if let Some(steps) = self
            .region_queues
            .get_mut(&region)
            .and_then(VecDeque::back_mut)
            && let AnyRegionRequest::Peer(RegionPeerRequest::TraceAccounts(traces)) =
                &mut steps.request
            && traces.len() < MAX_STEP_ACCOUNT_COUNT
            && steps.tasks[0].search.is_speculative == task.search.is_speculative
        {
            traces.push(trace);
            return steps.tasks.push(task);
        }
        let request = RegionPeerRequest::TraceAccounts(vec![trace]);
        self.queue_region_request(region, request.into(), task);
    }

    /// Sends the queued requests to regions that the limits admit. Returns whether there were any.
    fn send_region_requests(&mut self, context: &mut Context) -> bool {
        let previous_count = self.pending_requests.len();
        // The regions take turns, and a call visits none after its last step.
        for _ in 0..self.region_queues.len() {
            if self.pending_requests.len() >= MAX_PENDING_REQUEST_COUNT
                || !context.slices.has_steps(RequestStep::SendSearch)
            {
                break;
            }
            let later_regions = self.region_queues.range(RegionId(self.region_cursor)..);
            let Some((&region, _)) = later_regions.chain(&self.region_queues).next() else {
                break;
            };
            self.region_cursor = region.0.wrapping_add(1);
            let queue = self
                .region_queues
                .get_mut(&region)
                .expect("the region was listed");
            while self.pending_requests.len() < MAX_PENDING_REQUEST_COUNT
                && (self.pending_requests.len() < MAX_SHARED_REQUEST_COUNT
                    || self.region_request_counts.get(&region) < Some(&RESERVED_REQUEST_COUNT))
                && let Some(steps) = context
                    .slices
                    .poll_step(RequestStep::SendSearch, || queue.pop_front())
            {
                let timeouts =
                    (steps.tasks.iter()).map(|task| task.get_timeout(context.now.monotonic));
                let timeout = timeouts.max().unwrap_or_default();
                let id = context.send_request_as(
                    Requester::AccountLocator,
                    Destination::Leader(get_group_id(region)),
                    AnyRequest::Region(region, steps.request.clone()),
                    timeout,
                );
                *self.region_request_counts.entry(region).or_default() += 1;
                (self.pending_requests).insert(id, PendingRequest::Region(region, steps.into()));
            }
            if queue.is_empty() {
                self.region_queues.remove(&region);
            }
        }
        self.pending_requests.len() > previous_count
    }

    fn remove_pending_request(&mut self, id: RequestId) -> Option<PendingRequest> {
        let request = self.pending_requests.remove(&id)?;
        if let PendingRequest::Region(region, ..) = request
            && let Some(count) = self.region_request_counts.get_mut(&region)
        {
            *count -= 1;
            if *count == 0 {
                self.region_request_counts.remove(&region);
            }
        }
        Some(request)
    }

    /// Sends the queued steps. Returns whether there were any.
    pub(crate) fn send_requests(&mut self, context: &mut Context) -> bool {
        let (now, mut has_progress) = (context.now.monotonic, false);
        while let Some((step, task)) = self.unrouted_steps.pop_front_if(|(_, task)| {
            task.deadline <= now || context.routes.get_view().count_created_shards().is_some()
        }) {
            has_progress = true;
            self.queue_step(context, step, task);
        }
        has_progress |= self.send_region_requests(context);
        while let Some((shard, queue)) = self.shard_queues.pop_first() {
            has_progress = true;
            self.send_batches(context, shard, queue.closures, |closures| {
                ShardRequest::Report(closures, queue.marker)
            });
            self.send_batches(context, shard, queue.claims, ShardRequest::Claim);
            self.send_batches(context, shard, queue.peeks, ShardRequest::Peek);
            self.send_batches(context, shard, queue.finds, ShardRequest::Find);
        }
        has_progress
    }

    fn send_batches<Item>(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        steps: Vec<(Item, Task)>,
        build_request: impl Fn(Vec<Item>) -> ShardRequest,
    ) {
        let mut steps = steps.into_iter();
        while steps.len() > 0 {
            let (items, tasks): (_, Vec<_>) = steps.by_ref().take(MAX_STEP_ACCOUNT_COUNT).unzip();
            let request = build_request(items);
            let channel = (shard, matches!(request, ShardRequest::Peek(_)));
            let is_pending = |request: &PendingRequest| matches!(request, PendingRequest::Shard(other, _) if *other == channel);
            if self.silent_shards.contains(&channel)
                && self.pending_requests.values().any(is_pending)
            {
                self.fail_tasks(context, tasks);
                continue;
            }
            let id = send_to_shard(context, shard, request);
            (self.pending_requests).insert(id, PendingRequest::Shard(channel, tasks));
        }
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        self.unrouted_steps.front().map(|(_, task)| task.deadline)
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        id: RequestId,
        result: RequestResult,
    ) {
        match (self.remove_pending_request(id), result) {
            (None, _) => {}
            // A delivery to a removed region arrives at its heir.
            (
                Some(PendingRequest::Region(_, steps)),
                Err(RequestError::RegionRemoved {
                    heir: Some(heir), ..
                }),
            ) if matches!(steps.request, AnyRegionRequest::Peer(_)) => {
                self.region_queues
                    .entry(heir)
                    .or_default()
                    .push_back(*steps);
            }
            (
                Some(PendingRequest::Region(region, steps)),
                Ok(Response::Region(RegionResponse::Traces(traces))),
            ) if traces.len() == steps.tasks.len() => {
                (context.slices).charge_steps(
                    RequestStep::DispatchResponse,
                    traces.len() / STEP_SEARCH_COUNT,
                );
                for (mut task, trace) in steps.tasks.into_iter().zip(traces) {
                    let trace =
                        trace.map_or(AccountTrace::Present(Account::default()), |trace| *trace);
                    let step = task.search.handle_trace(region, trace);
                    self.queue_step(context, step, task);
                }
            }
            (Some(PendingRequest::Region(region, mut steps)), result) => {
                let last_task = steps.tasks.pop().expect("a request has a task");
                for task in steps.tasks {
                    self.handle_region_response(context, region, task, result.clone());
                }
                self.handle_region_response(context, region, last_task, result);
            }
            (
                Some(PendingRequest::Shard((shard, _), tasks)),
                Ok(Response::Registry(RegistryResponse::Answers(answers))),
            ) if answers.len() == tasks.len() => {
                (context.slices).charge_steps(
                    RequestStep::DispatchResponse,
                    tasks.len() / STEP_SEARCH_COUNT,
                );
                self.silent_shards.remove(&(shard, true));
                if !matches!(answers.first(), Some(ShardAnswer::Hint(_))) {
                    self.silent_shards.remove(&(shard, false));
                }
                for (mut task, answer) in tasks.into_iter().zip(answers) {
                    let step = task.search.handle_answer(shard, answer);
                    self.queue_step(context, step, task);
                }
            }
            (Some(PendingRequest::Shard(channel @ (shard, _), tasks)), result) => {
                if matches!(result, Err(RequestError::Timeout)) {
                    self.silent_shards.extend([channel, (shard, false)]);
                }
                self.fail_tasks(context, tasks);
            }
            (Some(PendingRequest::Broadcast(reply_to)), result) => {
                let Some(shard_count) = self.broadcasts.remove(&reply_to) else {
                    return;
                };
                if result.is_ok() && shard_count > 1 {
                    self.broadcasts.insert(reply_to, shard_count - 1);
                } else {
                    context.respond(reply_to, result.map(|_| Response::RegistryScanStarted));
                }
            }
        }
    }

    fn handle_region_response(
        &mut self,
        context: &mut Context,
        region: RegionId,
        mut task: Task,
        result: RequestResult,
    ) {
        let step = match (result, task.caller) {
            (Ok(Response::Region(RegionResponse::Trace(trace))), _) => {
                task.search.handle_trace(region, trace)
            }
            (
                Ok(Response::Region(RegionResponse::Account(
                    lookup @ (AccountLookup::Moved { .. }
                    | AccountLookup::InTransit { .. }
                    | AccountLookup::Unknown),
                ))),
                _,
            ) => task.search.handle_lookup(region, &lookup),
            (Ok(response), Caller::ReadAccount(reply_to, _)) => {
                self.search_count -= 1;
                return context.respond(reply_to, Ok(response));
            }
            // The region has no replica that can read the account.
            (
                Err(error @ RequestError::Control(_)),
                Caller::Locate(reply_to) | Caller::ReadAccount(reply_to, _),
            ) => {
                self.search_count -= 1;
                return context.respond(reply_to, Err(error));
            }
            (Err(RequestError::RegionRemoved { .. }), _) => {
                task.search.handle_removed_region(region)
            }
            _ if task.search.is_speculative => task.search.query_registry(),
            _ => Step::Finish(SearchResult::Failed),
        };
        self.queue_step(context, step, task);
    }

    fn fail_tasks(&mut self, context: &mut Context, tasks: Vec<Task>) {
        for task in tasks {
            self.finish_task(context, task, SearchResult::Failed);
        }
    }

    fn finish_task(&mut self, context: &mut Context, task: Task, result: SearchResult) {
        self.search_count -= 1;
        let Task { search, caller, .. } = task;
        let (resolution, location) = match result {
            SearchResult::Found(location) => {
                let region = location.in_transit_to.unwrap_or(location.region);
                (Resolution::Exists(region), Some(location))
            }
            SearchResult::Registered(pointer) => (Resolution::Exists(pointer.region), None),
            SearchResult::Absent => (Resolution::Absent, None),
            SearchResult::Granted(grant, version, marker) => {
                (Resolution::Granted(grant, version, marker), None)
            }
            SearchResult::Dangling(entry) => {
                let account = search.account;
                tracing::warn!(%account, region = %entry.pointer.region, "the registry names a region that lacks the account; rebuilding its shard");
                if let Some(shard) = context.routes.get_view().find_shard(account) {
                    send_to_shard(context, shard, search.build_repair_request(entry));
                }
                (Resolution::Unavailable, None)
            }
            SearchResult::Failed => (Resolution::Unavailable, None),
        };
        match caller {
            Caller::Locate(reply_to) => {
                let is_answered = location.is_some() || resolution == Resolution::Absent;
                let response = is_answered.then_some(Response::AccountLocation(location));
                context.respond(reply_to, response.ok_or(RequestError::Timeout));
            }
            Caller::ReadAccount(reply_to, region) => {
                let local = location.filter(|location| location.region == region);
                let lookup = match (local, resolution) {
                    (Some(location), _) => Ok(location.into_lookup()),
                    (_, Resolution::Exists(to_region)) => Ok(AccountLookup::Moved { to_region }),
                    (_, Resolution::Absent) => Ok(AccountLookup::Unknown),
                    _ => Err(RequestError::Timeout),
                };
                context.respond(
                    reply_to,
                    lookup.map(RegionResponse::Account).map(Response::Region),
                );
            }
            Caller::Resolve(reply_to, index, region) => {
                let is_resident = location.is_some_and(|location| {
                    location.region == region && location.in_transit_to.is_none()
                });
                let resolution = match is_resident {
                    true => Resolution::Resident,
                    false => resolution,
                };
                self.record_resolution(context, reply_to, index, resolution)
            }
        }
    }

    fn record_resolution(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        index: usize,
        resolution: Resolution,
    ) {
        let (search_count, results) =
            (self.resolutions.get_mut(&reply_to)).expect("a resolution outlives its searches");
        results[index] = resolution;
        *search_count -= 1;
        if *search_count == 0 {
            let response = RegistryResponse::Resolutions(std::mem::take(results));
            self.resolutions.remove(&reply_to);
            context.respond(reply_to, Ok(Response::Registry(response)));
        }
    }
}

fn send_to_shard(context: &mut Context, shard: ShardId, request: ShardRequest) -> RequestId {
    context.send_request_as(
        Requester::AccountLocator,
        Destination::Leader(shard.get_group()),
        AnyRequest::Shard(shard, request),
        SEARCH_TIMEOUT,
    )
}

/// Starts at `region_hint`, or else where this node's own replica of the account's shard points. That
/// replica may lack a closure, so a search that can end at the shard's leader asks it while it answers.
fn select_first_step(
    context: &Context,
    shards: &ShardHost,
    search: &mut Search,
    region_hint: Option<RegionId>,
) -> Step {
    if let Some(region) = region_hint {
        return search.follow_hint(region);
    }
    let (step, account) = (search.query_registry(), search.account);
    let find_pointer = || {
        let shard = context.routes.get_view().find_shard(account)?;
        let prefers_leader = (shards.find_entry(shard, account))
            .is_some_and(|entry| search.accepts_entry(entry))
            && context.routes.get_outage_start(shard.get_group()).is_none();
        (!prefers_leader).then(|| shards.find_hint(shard, account))?
    };
    match matches!(step, Step::Peek).then(find_pointer).flatten() {
        Some(pointer) => {
            search.is_speculative = true;
            search.follow_pointer(pointer)
        }
        None => step,
    }
}
