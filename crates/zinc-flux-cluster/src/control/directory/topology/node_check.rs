//! After a lossy recovery of the directory, waits until every node has reported its replicas.
//!
//! Invariant: silence is no evidence that a node holds no region whose addition was discarded. Only
//! the directory's own lost nodes are exempt, because the recovery has given up their disks.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{LogId, NodeId};

use super::state::{TopologyCommand, TopologyState};
use crate::control::observations::Observations;
use crate::control::protocol::format_nodes;
use crate::message::ClusterView;
use crate::message::peer::NodeReport;

#[derive(Default, Serialize, Deserialize)]
pub(in super::super) struct NodeCheck {
    /// The number of lossy recoveries before the latest check began.
    begun_recovery_count: u64,
    /// The number of lossy recoveries before the latest check finished.
    finished_recovery_count: u64,
    /// The nodes for which the check in progress does not wait.
    lost_nodes: BTreeSet<NodeId>,
}

impl NodeCheck {
    pub(super) fn begin(&mut self, view: &ClusterView, log_id: LogId, survivor: NodeId) {
        let recovery_count = LogId::count_lossy_recoveries(log_id.term);
        if std::mem::replace(&mut self.begun_recovery_count, recovery_count) != recovery_count {
            self.lost_nodes = view.directory_nodes.iter().copied().collect();
            self.lost_nodes.remove(&survivor);
        }
    }

    pub(super) fn finish(&mut self, recovery_count: u64) {
        if recovery_count == self.begun_recovery_count {
            self.finished_recovery_count = recovery_count;
            self.lost_nodes.clear();
        }
    }

    pub fn is_pending(&self, view: &ClusterView) -> bool {
        self.finished_recovery_count != LogId::count_lossy_recoveries(view.version.term)
    }

    /// Iterates over the members that can hold a region, each with its report if that lists its replicas.
    fn iter_reports<'a>(
        &self,
        view: &'a ClusterView,
        observations: &'a Observations,
    ) -> impl Iterator<Item = (NodeId, Option<&'a NodeReport>)> {
        let reports = view.iter_members().map(|(node, _)| {
            let report = observations.get_live_report(node);
            (
                node,
                report.filter(|report| report.view_version.term == view.version.term),
            )
        });
        reports.filter(|(node, report)| report.is_some() || !self.lost_nodes.contains(node))
    }

    /// Returns the highest step version of the activated replicas of `region`, or 0 if it has none.
    /// Returns `None` while a node is silent, or a replica has not reported its version.
    pub(super) fn find_replica_version(
        &self,
        view: &ClusterView,
        observations: &Observations,
        region: RegionId,
    ) -> Option<u64> {
        let mut max_version = 0;
        for (_, report) in self.iter_reports(view, observations) {
            if (report?.discarded_members.keys()).any(|node| !view.members.contains_key(node)) {
                return None;
            }
            if report?.changed_regions.contains(region) {
                let replica = report?.leaderless_regions.get(&region);
                let replica = replica.filter(|replica| replica.step_version > 0)?;
                max_version = max_version.max(replica.step_version);
            }
        }
        Some(max_version)
    }
}

impl TopologyState {
    /// Returns the nodes that are silent, or know of a region or a member which the directory has not recorded yet.
    fn list_unverified_nodes(
        &self,
        view: &ClusterView,
        observations: &Observations,
    ) -> Vec<NodeId> {
        let reports = self.node_check.iter_reports(view, observations);
        let is_verified = |report: &NodeReport| {
            (report.changed_regions.iter()).all(|region| !self.is_unused_id(region))
                && (report.discarded_members.keys()).all(|node| view.members.contains_key(node))
        };
        (reports.filter(|(_, report)| !report.is_some_and(is_verified)))
            .map(|(node, _)| node)
            .collect()
    }

    /// Returns the command that ends the check. Call it only if `plan_recovery` has nothing to record.
    pub fn plan_node_check(
        &self,
        view: &ClusterView,
        observations: &Observations,
    ) -> Option<TopologyCommand> {
        let recovery_count = LogId::count_lossy_recoveries(view.version.term);
        (self.node_check.is_pending(view)
            && self.list_unverified_nodes(view, observations).is_empty())
        .then_some(TopologyCommand::FinishNodeCheck(recovery_count))
    }

    /// Returns why a backup, or the addition or removal of a region, must wait for the check.
    pub fn describe_node_check(
        &self,
        view: &ClusterView,
        observations: &Observations,
    ) -> Option<String> {
        self.node_check.is_pending(view).then(|| {
            match &self.list_unverified_nodes(view, observations)[..] {
                [] => "the directory is reading the nodes' regions after its lossy recovery".to_owned(),
                nodes => format!(
                    "nodes {} may hold a region that the directory's lossy recovery has discarded, so backups, exports and changes of regions wait; start those nodes, with empty data directories if their disks are lost, or remove them",
                    format_nodes(nodes)
                ),
            }
        })
    }
}
