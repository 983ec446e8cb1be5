//! Tells a release which nodes may hold a voter of its group.

use std::time::Duration;

use zinc_flux_replication::GroupId;

use super::leader::DirectoryLeader;
use super::state::DirectoryState;
use crate::control::observations::LIVENESS_TIMEOUT;
use crate::control::protocol::Outcome;
use crate::control::release::list_silent_racks;
use crate::message::peer::PeerResponse;

impl DirectoryLeader {
    pub(super) fn list_holders(
        &mut self,
        now: Duration,
        state: &DirectoryState,
        group: GroupId,
    ) -> Outcome {
        state.view.get_group_nodes(group)?;
        self.observations.now = now;
        // A new leader has not heard from every live node yet.
        let is_live = |node| {
            now < self.start_time + LIVENESS_TIMEOUT
                || self.observations.get_live_report(node).is_some()
        };
        let holders = PeerResponse::Holders {
            nodes: state.former_nodes.list_holders(&state.view, group),
            silent_racks: list_silent_racks(&state.view, is_live),
        };
        Ok(Some(holders.into()))
    }
}
