//! Executes the directory's directives on the groups that this node leads.
//!
//! Invariant: few membership changes start at a time, because each one sends a snapshot. A leader
//! that is to leave hands over with a field checkpoint, as soon as a target is a voter whose host is ready.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupId, NodeId};

use super::handover_queue::HandoverQueue;
use super::placement::is_same_node_set;
use super::replica::{log_refusal, summarize_replica};
use crate::context::Context;
use crate::local_regions::LocalRegions;
use crate::message::peer::{Directive, PeerRequest};
use crate::message::{ReplicaNodes, is_region_group};

/// This many changes run at a time, or this share of a long queue. Replication limits their snapshots.
const MIN_ACTIVE_CHANGE_LIMIT: usize = 8;
const QUEUED_CHANGES_PER_ACTIVE_ONE: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A change that takes longer continues, but no longer delays the queued ones.
const CHANGE_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct DirectiveExecutor {
    handovers: HandoverQueue,
    queued_changes: VecDeque<(GroupId, ReplicaNodes)>,
    active_changes: Vec<ActiveChange>,
    max_active_count: usize,
    /// The started changes that remove this node, until a successor appears.
    departures: BTreeMap<GroupId, ReplicaNodes>,
    next_poll_time: Option<Duration>,
    has_completed_change: bool,
}

struct ActiveChange {
    group: GroupId,
    nodes: ReplicaNodes,
    deadline: Duration,
}

impl DirectiveExecutor {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        (self.next_poll_time.into_iter())
            .chain(self.handovers.get_next_timeout())
            .min()
    }

    /// Returns the nodes of each change that has not started.
    pub fn collect_queued_nodes(&self) -> FxHashMap<GroupId, ReplicaNodes> {
        self.queued_changes.iter().cloned().collect()
    }

    /// Queues the handovers and replaces the queue of membership changes.
    pub fn replace_directives(&mut self, context: &mut Context, directives: Vec<Directive>) {
        self.queued_changes.clear();
        probe_targets(context, &directives);
        for directive in directives {
            match directive {
                Directive::SetNodes(group, nodes) => {
                    self.departures.remove(&group);
                    if let Some(successor) = find_successor(context, group, &nodes) {
                        self.hand_over(context, group, successor);
                    } else {
                        self.handovers.cancel_handover(group);
                        self.queued_changes.push_back((group, nodes));
                    }
                }
                Directive::CreateShard(_)
                | Directive::AwaitReplacements(_)
                | Directive::RestartReports
                | Directive::ConfirmDepartures
                | Directive::RecordClockRange(_) => {}
                Directive::TransferLeadership(group, node) => self.hand_over(context, group, node),
            }
        }
        self.max_active_count =
            MIN_ACTIVE_CHANGE_LIMIT.max(self.queued_changes.len() / QUEUED_CHANGES_PER_ACTIVE_ONE);
        if !self.queued_changes.is_empty() {
            // In a fixed order, changes that cannot finish would starve the others. The directory
            // and the shards are few, and every region depends on them.
            let changes = self.queued_changes.make_contiguous();
            context.random.shuffle(changes);
            changes
                .sort_by_key(|&(group, _)| (group != GroupId::DIRECTORY, is_region_group(group)));
            self.next_poll_time = Some(context.now.monotonic);
        }
    }

    fn hand_over(&mut self, context: &mut Context, group: GroupId, successor: NodeId) {
        if is_region_group(group) {
            (self.handovers).queue_handover(context.now.monotonic, group, successor);
        } else {
            log_refusal(context.replication.resign_leadership(group, successor));
        }
    }

    /// Starts the queued handovers that are due.
    pub fn start_handover(&mut self, context: &mut Context, regions: &mut dyn LocalRegions) {
        let sends_snapshots = !self.active_changes.is_empty();
        for (group, successor) in self.handovers.poll_handovers(context, sends_snapshots) {
            regions.transfer_region(context, RegionId(group.0), successor);
        }
    }

    /// Starts queued changes. Returns true when the queue has emptied after a successful change.
    pub fn poll_completion(&mut self, context: &mut Context) -> bool {
        let now = context.now.monotonic;
        if self.next_poll_time.is_none_or(|time| now < time) {
            return false;
        }
        for (group, nodes) in std::mem::take(&mut self.departures) {
            if let Some(successor) = find_successor(context, group, &nodes) {
                self.active_changes.retain(|change| change.group != group);
                self.has_completed_change = true;
                self.hand_over(context, group, successor);
            } else if context.replication.is_leader(group) {
                self.departures.insert(group, nodes);
            }
        }
        self.active_changes.retain(|change| {
            let is_complete = summarize_replica(context, change.group).is_some_and(|replica| {
                !replica.is_reconfiguring && is_same_node_set(&replica.voter_nodes, &change.nodes)
            });
            self.has_completed_change |= is_complete;
            !is_complete && now < change.deadline
        });
        while self.active_changes.len() < self.max_active_count
            && let Some((group, nodes)) = self.queued_changes.pop_front()
        {
            log_refusal(context.replication.set_target_nodes(group, &nodes));
            if !nodes.contains(&context.config.node_id) {
                self.departures.insert(group, nodes.clone());
            }
            self.active_changes.push(ActiveChange {
                group,
                nodes,
                deadline: now + CHANGE_TIMEOUT,
            });
        }
        let is_idle = self.active_changes.is_empty() && self.departures.is_empty();
        self.next_poll_time = (!is_idle).then_some(now + POLL_INTERVAL);
        self.active_changes.is_empty() && std::mem::take(&mut self.has_completed_change)
    }
}

/// Returns the first of `nodes` that can take over `group`, if they lack this node.
fn find_successor(context: &Context, group: GroupId, nodes: &[NodeId]) -> Option<NodeId> {
    let is_leaving = !nodes.contains(&context.config.node_id);
    (nodes.iter().copied()).find(|&node| {
        is_leaving
            && context
                .replication
                .get_successor_index(group, node)
                .is_some()
    })
}

/// Sends each new target a request that needs no sync. A target gets no heartbeats before it is a
/// learner, so the directory would otherwise take one with a slow disk for unreachable.
fn probe_targets(context: &mut Context, directives: &[Directive]) {
    let mut targets = BTreeMap::new();
    for directive in directives {
        if let Directive::SetNodes(group, nodes) = directive {
            targets.extend(nodes.iter().map(|&node| (node, *group)));
        }
    }
    targets.remove(&context.config.node_id);
    for (node, group) in targets {
        if !context.replication.shares_group_with(node) {
            context.send_notification(node, PeerRequest::ProbeReplica(group));
        }
    }
}
