//! The requests of a host's application, which any storage node routes.
//!
//! Invariant: every request gets exactly one response. One that may have been executed is sent again only
//! if a client could retry it too, and then never fails with an error that promises no effect.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use zinc_flux_ledger::CommandBatch;
use zinc_flux_replication::NodeId;

use super::context::HostContext;
use crate::admission::{REQUEST_COST, SharedCredits, Ticket, estimate_batch_cost};
use crate::message::host::HostMessage;
use crate::message::{
    ControlRequest, LOCATOR_TIMEOUT, RegionRequest, Request, RequestError, RequestId, RequestResult,
};
use crate::request::{MAX_PENDING_REQUEST_COUNT, mask_unstored_errors};

/// A request goes to another storage node if its own has sent nothing for this long since.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(400);
/// Lets the storage node report a timeout itself, which it extends while its disk is slow.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(1);

struct PendingRequest {
    /// Always a `HostMessage::Request`.
    message: HostMessage,
    is_repeatable: bool,
    /// Present if the request has commands.
    ticket: Option<Ticket>,
    /// The node of the latest copy, unless its session has ended.
    node: Option<NodeId>,
    copy_count: u32,
    deadline: Duration,
    timer: Duration,
}

pub(super) struct HostRequests {
    pub credits: SharedCredits,
    pending: BTreeMap<RequestId, PendingRequest>,
    timers: BTreeSet<(Duration, RequestId)>,
    responses: VecDeque<(RequestId, RequestResult)>,
}

/// Returns whether a second execution of `request` has no further effect. The storage node gives an
/// administrative change its key, so a second node would execute it again.
fn is_repeatable(request: &Request) -> bool {
    match request {
        Request::Region(_, request) => !matches!(
            request,
            RegionRequest::SetTickRate(_)
                | RegionRequest::SetWakeRates { .. }
                | RegionRequest::ResumeTicks
        ),
        Request::Control(request) => matches!(
            request,
            ControlRequest::GetView
                | ControlRequest::RefreshView
                | ControlRequest::GetStatus
                | ControlRequest::GetWorldDefinition
                | ControlRequest::GetTopology
                | ControlRequest::Keyed(..)
        ),
        Request::LocateAccount { .. } => true,
        Request::ScanRegistry { .. } => false,
    }
}

impl HostRequests {
    pub fn new(context: &HostContext) -> Self {
        Self {
            credits: SharedCredits::new(&context.config.admission),
            pending: BTreeMap::new(),
            timers: BTreeSet::new(),
            responses: VecDeque::new(),
        }
    }

    /// Sends `request` to `preferred_node` if that has a session, and otherwise to any node once one has.
    pub fn submit_request(
        &mut self,
        context: &mut HostContext,
        mut request: Request,
        preferred_node: Option<NodeId>,
    ) -> RequestId {
        let (id, now) = (context.allocate_request_id(), context.now.monotonic);
        if let Request::Region(region, RegionRequest::ExecuteCommands(commands)) = request {
            let batch = CommandBatch::from_iter(commands);
            request = Request::Region(region, RegionRequest::ExecuteBatch(batch.into()));
        }
        let ticket = match self.admit_request(now, &request) {
            Ok(ticket) => ticket,
            Err(error) => {
                self.responses.push_back((id, Err(error)));
                return id;
            }
        };
        let timeout = match &request {
            Request::Region(_, request) => request.get_timeout(),
            Request::Control(request) => request.get_timeout(),
            Request::LocateAccount { .. } | Request::ScanRegistry { .. } => LOCATOR_TIMEOUT,
        };
        let pending = PendingRequest {
            is_repeatable: is_repeatable(&request),
            message: HostMessage::Request(id, request),
            ticket,
            node: None,
            copy_count: 0,
            deadline: now + timeout + TIMEOUT_MARGIN,
            timer: now,
        };
        self.pending.insert(id, pending);
        let node = preferred_node.filter(|&node| context.sessions.is_open(node));
        let node = node.or_else(|| context.sessions.find_responsive_node(None));
        self.transmit_request(context, id, node);
        id
    }

    fn admit_request(
        &mut self,
        now: Duration,
        request: &Request,
    ) -> Result<Option<Ticket>, RequestError> {
        if self.pending.len() >= MAX_PENDING_REQUEST_COUNT {
            return Err(RequestError::Overloaded);
        }
        let Request::Region(region, RegionRequest::ExecuteBatch(commands)) = request else {
            return Ok(None);
        };
        let cost = REQUEST_COST + estimate_batch_cost(commands);
        let mut credits = self.credits.lock_table();
        (credits.admit_request(now, *region, commands.get_caller(), cost))
            .inspect_err(|_| credits.refused_command_count += commands.len() as u64)
            .map(Some)
    }

    /// Sends a copy of the request to `node`, if there is one, and restarts its timer.
    fn transmit_request(&mut self, context: &mut HostContext, id: RequestId, node: Option<NodeId>) {
        let pending = self.pending.get_mut(&id).expect("the request is pending");
        if let Some(node) = node {
            context.sessions.send_message(node, &pending.message);
            (pending.node, pending.copy_count) = (Some(node), pending.copy_count + 1);
        }
        self.timers.remove(&(pending.timer, id));
        pending.timer = (context.now.monotonic + SILENCE_TIMEOUT).min(pending.deadline);
        self.timers.insert((pending.timer, id));
    }

    pub fn handle_response(&mut self, now: Duration, id: RequestId, mut result: RequestResult) {
        let Some(pending) = self.pending.remove(&id) else {
            return;
        };
        self.timers.remove(&(pending.timer, id));
        if let Some(ticket) = pending.ticket {
            let mut credits = self.credits.lock_table();
            if let Err(RequestError::NotAdmitted { retry_after, .. }) = result {
                credits.pause_flow(&ticket, now + retry_after);
            }
            credits.release_ticket(now, ticket, result.is_ok());
        }
        if pending.copy_count > 1 {
            mask_unstored_errors(&mut result);
            if let Err(RequestError::NotAdmitted { .. }) = result {
                result = Err(RequestError::Overloaded);
            }
        }
        self.responses.push_back((id, result));
    }

    /// Sends the requests that have no open session to one that is open, after a session has opened or ended.
    pub fn reroute_requests(&mut self, context: &mut HostContext) {
        let node = context.sessions.find_responsive_node(None);
        let is_open = |node| context.sessions.is_open(node);
        let requests = (self.pending.iter_mut())
            .filter(|(_, pending)| !pending.node.is_some_and(is_open))
            .map(|(&id, pending)| {
                pending.node = None;
                (id, pending.is_repeatable || pending.copy_count == 0)
            });
        for (id, may_send) in requests.collect::<Vec<_>>() {
            match may_send {
                true => self.transmit_request(context, id, node),
                false => {
                    self.handle_response(context.now.monotonic, id, Err(RequestError::Timeout))
                }
            }
        }
    }

    pub fn run_timers(&mut self, context: &mut HostContext) {
        let now = context.now.monotonic;
        while let Some(&(time, id)) = self.timers.first()
            && time <= now
        {
            let (pending, sessions) = (&self.pending[&id], &context.sessions);
            if pending.deadline <= now {
                self.handle_response(now, id, Err(RequestError::Timeout));
                continue;
            }
            let receive_time = pending
                .node
                .and_then(|node| sessions.get_receive_time(node));
            let is_silent = receive_time.is_some_and(|time| time + SILENCE_TIMEOUT <= now);
            let node = sessions.find_responsive_node(pending.node);
            let node = node.filter(|_| is_silent && pending.is_repeatable);
            self.transmit_request(context, id, node);
        }
    }

    pub fn poll_response(&mut self) -> Option<(RequestId, RequestResult)> {
        self.responses.pop_front()
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.timers.first().map(|&(time, _)| time)
    }
}
