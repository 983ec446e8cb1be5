//! The nodes that may become voters of a group before its leader reports them.
//!
//! Invariant: a node that a directive adds stays listed until a report shows whether a change in
//! progress adds it. An early report cannot show that, because the directive may be in transit or queued.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_replication::{GroupId, NodeId};

use crate::control::observations::Observations;
use crate::message::ClusterView;
use crate::message::peer::{Directive, GroupReport};

/// The time in which a requested change starts, if at all. It exceeds the timeout of a report,
/// until which a node repeats that report and accepts any of its responses.
const START_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct IncomingNodes {
    /// By group and node, the time from which a report shows whether the change adds that node.
    start_deadlines: FxHashMap<GroupId, FxHashMap<NodeId, Duration>>,
    /// The same for any group and node, because an earlier leader of the directory may have requested
    /// a change. `None` before the first report of a group.
    inherited_deadline: Option<Duration>,
}

impl IncomingNodes {
    /// Records `report`, and the `directive` that answers it.
    pub fn record_report(
        &mut self,
        now: Duration,
        report: &GroupReport,
        directive: Option<&Directive>,
    ) {
        self.inherited_deadline.get_or_insert(now + START_TIMEOUT);
        let mut deadlines = (self.start_deadlines.remove(&report.group)).unwrap_or_default();
        deadlines.retain(|_, time| now < *time);
        if let Some(Directive::SetNodes(_, nodes)) = directive {
            let added_nodes = (nodes.iter()).filter(|node| !report.voter_nodes.contains(node));
            deadlines.extend(added_nodes.map(|&node| (node, now + START_TIMEOUT)));
        }
        if !deadlines.is_empty() {
            self.start_deadlines.insert(report.group, deadlines);
        }
    }

    /// Returns whether a later report of `group` must be recorded even if it has not changed.
    pub fn awaits_report(&self, group: GroupId) -> bool {
        self.start_deadlines.contains_key(&group)
    }

    pub fn drop_deleted_groups(&mut self, view: &ClusterView) {
        (self.start_deadlines).retain(|&group, _| view.find_group_nodes(group).is_some());
    }

    /// Returns whether a change that the latest report of `group` may lack adds `node`. An inherited one counts
    /// only if the node `may_be_running`, so that a group that stops reporting does not block the removal of every lost node.
    pub fn may_add_node(
        &self,
        observations: &Observations,
        group: GroupId,
        node: NodeId,
        may_be_running: bool,
    ) -> bool {
        (self.start_deadlines.get(&group)).is_some_and(|deadlines| deadlines.contains_key(&node))
            || (may_be_running
                && observations.get_confirmation_time(group) < self.inherited_deadline)
    }
}
