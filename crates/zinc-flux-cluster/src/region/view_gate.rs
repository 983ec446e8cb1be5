//! Holds back the commands that name a region or a quantity which the node's view lacks, until the
//! node has read the directory. Other requests pass them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zinc_flux_ledger::{CommandKey, RegionLeader};
use zinc_flux_replication::LogId;

use super::writer_context::WriterContext;
use crate::message::{AnyRegionRequest, AnyRequest, ControlRequest, RegionPeerRequest, RequestId};
use crate::request::ReplyTo;

/// After this time the request runs, and only the affected commands fail with `Unavailable`.
const MAX_WAIT: Duration = Duration::from_millis(500);
/// Further requests run without waiting.
const MAX_REFRESH_COUNT: usize = 16;

type QueuedRequest = (ReplyTo, AnyRegionRequest);

struct Refresh {
    keys: Vec<CommandKey>,
    /// `None` if the commands are those of a tick.
    request: Option<QueuedRequest>,
}

#[derive(Default)]
pub(super) struct ViewGate {
    /// The version of the view that the leader has.
    view_version: Option<LogId>,
    pending_refreshes: BTreeMap<RequestId, Refresh>,
    finished_refreshes: VecDeque<Refresh>,
}

impl ViewGate {
    /// Passes the node's view to `leader`, and refreshes it for the failed commands of its ticks.
    pub fn update_leader(&mut self, context: &mut impl WriterContext, leader: &mut RegionLeader) {
        leader.set_world_regions(context.get_world_regions());
        let view = context.get_view();
        if self.view_version.replace(view.version) != Some(view.version) {
            leader.set_removed_regions(view.removals.regions.clone());
        }
        let keys = leader.take_unconfirmed_keys();
        if !keys.is_empty() && self.pending_refreshes.len() < MAX_REFRESH_COUNT {
            let request = None;
            self.start_refresh(context, Refresh { keys, request });
        }
    }

    /// Returns a request whose refresh has finished, or else one from `pop_request` that needs none.
    pub fn poll_request<C: WriterContext>(
        &mut self,
        context: &mut C,
        leader: &mut RegionLeader,
        mut pop_request: impl FnMut(&mut C) -> Option<QueuedRequest>,
    ) -> Option<QueuedRequest> {
        while let Some(Refresh { keys, request }) = self.finished_refreshes.pop_front() {
            leader.confirm_view(keys, &context.get_view().list_registry());
            if request.is_some() {
                return request;
            }
        }
        loop {
            let request = pop_request(context)?;
            let AnyRegionRequest::Peer(RegionPeerRequest::ExecuteCommands(commands)) = &request.1
            else {
                return Some(request);
            };
            let keys = leader.list_view_dependent_keys(commands);
            if keys.is_empty() || self.pending_refreshes.len() >= MAX_REFRESH_COUNT {
                return Some(request);
            }
            let request = Some(request);
            self.start_refresh(context, Refresh { keys, request });
        }
    }

    pub fn has_finished_refreshes(&self) -> bool {
        !self.finished_refreshes.is_empty()
    }

    fn start_refresh(&mut self, context: &mut impl WriterContext, refresh: Refresh) {
        let id = context.send_request(
            AnyRequest::Control(ControlRequest::RefreshView.into()),
            MAX_WAIT + context.get_commit_allowance(),
        );
        self.pending_refreshes.insert(id, refresh);
    }

    /// Returns whether `id` is a refresh.
    pub fn handle_response(&mut self, id: RequestId, is_success: bool) -> bool {
        let Some(mut refresh) = self.pending_refreshes.remove(&id) else {
            return false;
        };
        if !is_success {
            refresh.keys.clear();
        }
        self.finished_refreshes.push_back(refresh);
        true
    }

    pub fn into_origins(self) -> impl Iterator<Item = ReplyTo> {
        let refreshes = (self.pending_refreshes.into_values()).chain(self.finished_refreshes);
        refreshes.filter_map(|refresh| Some(refresh.request?.0))
    }
}
