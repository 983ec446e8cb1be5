//! Restarts a group from a log that an earlier recovery replaced, if that recovery's copy is lost.
//!
//! Invariant: it always needs an accepted loss and every silent node declared stopped, because the
//! replacing history may have committed on any two nodes.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use zinc_flux_ledger::RegionState;
use zinc_flux_replication::{GroupId, LogId, NodeId, Replication, RetainedLogStatus};

use super::{
    RecoveryPlan, build_conflict, choose_new_nodes, list_log_ids, list_risks, require_stopped_nodes,
};
use crate::context::Context;
use crate::control::Control;
use crate::control::operation::{BroadcastResult, RecoveryOptions, RecoveryStep};
use crate::control::protocol::{Outcome, describe_group};
use crate::message::peer::PeerRequest;
use crate::message::{ClusterView, ControlError, RecoveryReport, is_region_group};

/// Returns the record that a restart from the retained log of `group` appends, if that is a region's.
fn build_recovery_record(replication: &Replication, group: GroupId) -> Option<Bytes> {
    let (snapshot, records) =
        (replication.get_retained_commits(group)).filter(|_| is_region_group(group))?;
    let mut state = RegionState::decode_snapshot(snapshot).ok()?;
    for (index, record) in records {
        state.apply_record(index, record).ok()?;
    }
    Some(state.build_recovery_record())
}

pub(super) struct ReachableLog {
    node: NodeId,
    boot_id: u64,
    status: RetainedLogStatus,
}

/// Returns the best retained log, unless a reachable replica is as long or follows its replacement.
pub(super) fn find_retained_log(broadcast: &BroadcastResult) -> Option<ReachableLog> {
    let replica_log_id = (broadcast.iter_probes())
        .filter_map(|(_, probe)| Some(probe.replica.as_ref()?.last_log_id))
        .max();
    let logs = broadcast.iter_probes().filter_map(|(node, probe)| {
        Some(ReachableLog {
            node,
            boot_id: probe.boot_id,
            status: probe.retained_log?,
        })
    });
    logs.filter(|ReachableLog { status, .. }| {
        replica_log_id.is_none_or(|id| id < status.last_log_id.min(status.replacement_id))
    })
    .max_by_key(|ReachableLog { status, .. }| {
        // The only voter of an abandoned recovery has a high term, but none of the later commits.
        let is_abandoned = status.last_log_id.term > status.replacement_id.term;
        (!is_abandoned, status.last_log_id)
    })
}

pub(super) fn plan_retained_restart(
    view: &ClusterView,
    options: &RecoveryOptions,
    broadcast: &BroadcastResult,
    log: &ReachableLog,
) -> Result<RecoveryPlan, ControlError> {
    let (group, node) = (options.group, log.node);
    let (last_log_id, replacement_node) = (log.status.last_log_id, log.status.replacement_node);
    if options.requires_quorum {
        return Err(ControlError::Conflict(format!(
            "{} was recovered on node {replacement_node}, and no reachable node holds that history; a recovery from the log that node {node} has retained may discard commits, and needs --accept-data-loss",
            describe_group(group)
        )));
    }
    require_stopped_nodes(options, broadcast)?;
    let lost_nodes = (broadcast.silent_nodes.iter().copied()).chain([replacement_node]);
    let lost_nodes = Vec::from_iter(BTreeSet::from_iter(lost_nodes));
    let log_ids = list_log_ids(broadcast);
    let holder_nodes = Vec::from_iter(log_ids.iter().map(|&(node, _)| node));
    // A tombstone of a higher term would delete the restarted replica.
    let terms = (broadcast.iter_probes()).filter_map(|(_, probe)| probe.membership_term);
    let nodes = choose_new_nodes(view, group, node, &holder_nodes, broadcast);
    let mut steps = VecDeque::new();
    steps.push_back(RecoveryStep {
        request: PeerRequest::RestartFromRetainedLog {
            group,
            boot_id: log.boot_id,
            last_log_id,
            min_term: terms.max().unwrap_or(0),
            nodes,
        },
        recipients: vec![node],
    });
    Ok(RecoveryPlan {
        report: RecoveryReport {
            survivor: node,
            replicas: log_ids,
            risks: list_risks(view, broadcast, group, last_log_id, &lost_nodes),
            unreachable_nodes: lost_nodes,
            is_applied: false,
            term: 0,
        },
        last_log_id,
        steps,
    })
}

impl Control {
    pub(in crate::control) fn restart_from_retained_log(
        &self,
        context: &mut Context,
        group: GroupId,
        boot_id: u64,
        last_log_id: LogId,
        min_term: u64,
        nodes: &[NodeId],
    ) -> Outcome {
        self.require_boot_id(context, &[boot_id])?;
        // Otherwise this is a duplicate, or the replacing history has reached this node.
        let replication = &mut context.replication;
        if (replication.get_retained_log(group)).is_some_and(|log| log.last_log_id == last_log_id) {
            tracing::warn!(%group, "an operator restarts the group from this retained log");
            let record = build_recovery_record(replication, group);
            (replication.force_retained_log(group, min_term, nodes, record))
                .map_err(build_conflict)?;
        }
        self.build_recovery_outcome(context, group, Ok(()))
    }
}
