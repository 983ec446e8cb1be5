//! Decides which nodes count as dead, so that their replicas are replaced.
//!
//! Invariant: the silence of a node counts only while this leader receives reports.

use std::time::Duration;

use zinc_flux_replication::{GroupId, NodeId};

use crate::control::observations::{LIVENESS_TIMEOUT, Observations};
use crate::control::placement::Availability;
use crate::message::{ClusterView, MemberState};

/// The silence after which a node's replicas are replaced. An ordinary restart is shorter.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Healer {
    /// Since when this leader has been receiving reports without interruption.
    observation_start_time: Duration,
    previous_round_time: Duration,
}

impl Healer {
    pub fn new(now: Duration) -> Self {
        Self {
            observation_start_time: now,
            previous_round_time: now,
        }
    }

    pub fn begin_round(&mut self, now: Duration) {
        // After a pause of this process, the silence of other nodes proves nothing.
        if now > std::mem::replace(&mut self.previous_round_time, now) + LIVENESS_TIMEOUT {
            self.observation_start_time = now;
        }
    }

    /// Returns whether every live node has had the time to report.
    pub fn has_all_reports(&self, now: Duration) -> bool {
        now >= self.observation_start_time + LIVENESS_TIMEOUT
    }

    pub fn get_availability(
        &self,
        view: &ClusterView,
        observations: &Observations,
        node: NodeId,
    ) -> Availability {
        let silence_start_time = observations
            .get_report_time(node)
            .unwrap_or_default()
            .max(self.observation_start_time);
        if view.members[&node].state != MemberState::Active
            || observations.now >= silence_start_time + REPLACEMENT_TIMEOUT
            // A node accepts leadership if it has no partners, or their disks hang too.
            || (observations.has_hung_disk(node) && !accepts_leadership(observations, node))
        {
            Availability::Evacuating
        } else if accepts_leadership(observations, node) && observations.can_store_replicas(node) {
            Availability::Eligible
        } else {
            Availability::Suspect
        }
    }
}

/// Returns the leader of `group`, unless it reaches all its intended replicas and none is draining.
///
/// A node that only the directory cannot reach is not dead. That is also the state of most nodes in
/// the first second after a partition heals.
pub(super) fn find_repairing_leader(
    view: &ClusterView,
    observations: &Observations,
    group: GroupId,
) -> Option<NodeId> {
    let nodes = view.find_group_nodes(group)?;
    let is_intact = observations.get_group_report(group)?.reaches_all_voters
        && observations.is_placed_on(group, nodes)
        && nodes
            .iter()
            .all(|node| view.members[node].state == MemberState::Active);
    observations.get_leader(group).filter(|_| !is_intact)
}

pub(super) fn accepts_leadership(observations: &Observations, node: NodeId) -> bool {
    observations
        .get_live_report(node)
        .is_some_and(|report| report.accepts_leadership)
}
