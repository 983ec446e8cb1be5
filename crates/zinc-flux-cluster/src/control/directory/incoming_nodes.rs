//! The nodes that may become voters of a group before its leader reports them.
//!
//! Invariant: a node that a directive adds stays listed until a report shows that no change is in
//! progress. An early report cannot show that, because the directive may be in transit or queued.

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
    nodes: Vec<NodeId>,
    /// Whether an earlier leader of the directory may have requested it, with any nodes.
    is_inherited: bool,
    /// The latest time at which it may have been requested.
    request_time: Duration,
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
                nodes: Vec::new(),
                is_inherited: true,
                request_time: now,
            };
            (view.iter_groups().map(|(group, _)| (group, build_change()))).collect()
        });
        if let Some(change) = changes.get(&report.group)
            && now >= change.request_time + START_TIMEOUT
            && !report.is_reconfiguring
        {
            changes.remove(&report.group);
        }
        if let Some(Directive::SetNodes(_, nodes)) = directive {
            let change = changes.entry(report.group).or_default();
            change.request_time = now;
            for node in nodes {
                if !report.voter_nodes.contains(node) && !change.nodes.contains(node) {
                    change.nodes.push(*node);
                }
            }
        }
    }

    pub fn drop_deleted_groups(&mut self, view: &ClusterView) {
        if let Some(changes) = &mut self.changes {
            changes.retain(|&group, _| view.find_group_nodes(group).is_some());
        }
    }

    /// Returns whether a change of `group` may add `node`. An inherited one counts only if the node
    /// `may_be_running`, so that a change that cannot finish does not block the removal of every lost node.
    pub fn may_add_node(&self, group: GroupId, node: NodeId, may_be_running: bool) -> bool {
        let change = (self.changes.as_ref()).and_then(|changes| changes.get(&group));
        change.is_some_and(|change| {
            change.nodes.contains(&node) || (change.is_inherited && may_be_running)
        })
    }
}
