//! The nodes that may become voters of a group before its leader reports them.
//!
//! Invariant: a node that a directive adds stays listed until a report shows whether a change in
//! progress adds it. An early report cannot show that, because the directive may be in transit or queued.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_replication::{GroupId, NodeId};

use crate::message::ClusterView;
use crate::message::peer::{Directive, GroupReport};

/// The time in which a requested change starts, if at all. It exceeds the timeout of a report,
/// until which a node repeats that report and accepts any of its responses.
const START_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct PendingChange {
    /// For each node, the time from which a report shows whether the change adds it.
    start_deadlines: FxHashMap<NodeId, Duration>,
    /// The same for any node, if an earlier leader of the directory may have requested the change.
    inherited_deadline: Option<Duration>,
}

#[derive(Default)]
pub(super) struct IncomingNodes {
    /// `None` before the first report of a group.
    changes: Option<FxHashMap<GroupId, PendingChange>>,
}

impl IncomingNodes {
    /// Records `report`, and the `directive` that answers it.
    pub fn record_report(
        &mut self,
        now: Duration,
        view: &ClusterView,
        report: &GroupReport,
        directive: Option<&Directive>,
    ) {
        let changes = self.changes.get_or_insert_with(|| {
            let build_change = || PendingChange {
                start_deadlines: FxHashMap::default(),
                inherited_deadline: Some(now + START_TIMEOUT),
            };
            (view.iter_groups().map(|(group, _)| (group, build_change()))).collect()
        });
        if let Some(change) = changes.get_mut(&report.group) {
            change.inherited_deadline.take_if(|time| now >= *time);
            change.start_deadlines.retain(|_, time| now < *time);
        }
        if let Some(Directive::SetNodes(_, nodes)) = directive {
            let change = changes.entry(report.group).or_default();
            let added_nodes = (nodes.iter()).filter(|node| !report.voter_nodes.contains(node));
            (change.start_deadlines).extend(added_nodes.map(|&node| (node, now + START_TIMEOUT)));
        }
    }

    pub fn drop_deleted_groups(&mut self, view: &ClusterView) {
        if let Some(changes) = &mut self.changes {
            changes.retain(|&group, _| view.find_group_nodes(group).is_some());
        }
    }

    /// Returns whether a change that the latest report of `group` may lack adds `node`. An inherited one counts
    /// only if the node `may_be_running`, so that a group that stops reporting does not block the removal of every lost node.
    pub fn may_add_node(&self, group: GroupId, node: NodeId, may_be_running: bool) -> bool {
        let change = (self.changes.as_ref()).and_then(|changes| changes.get(&group));
        change.is_some_and(|change| {
            change.start_deadlines.contains_key(&node)
                || (change.inherited_deadline.is_some() && may_be_running)
        })
    }
}
