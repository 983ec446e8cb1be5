//! Executes the directory's directives on the groups that this node leads.
//!
//! Invariant: few membership changes start at a time, because each one sends a snapshot.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::GroupId;

use super::handover_queue::HandoverQueue;
use super::placement::is_same_node_set;
use super::replica::{log_refusal, summarize_replica};
use crate::context::Context;
use crate::local_regions::LocalRegions;
use crate::message::peer::Directive;
use crate::message::{ReplicaNodes, is_region_group};

const MAX_ACTIVE_CHANGE_COUNT: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A change that takes longer continues, but no longer delays the queued ones.
const CHANGE_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct DirectiveExecutor {
    handovers: HandoverQueue,
    queued_changes: VecDeque<(GroupId, ReplicaNodes)>,
    active_changes: Vec<ActiveChange>,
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
        for directive in directives {
            match directive {
                Directive::SetNodes(group, nodes) => {
                    self.handovers.cancel_handover(group);
                    self.queued_changes.push_back((group, nodes));
                }
                Directive::CreateShard(_)
                | Directive::AwaitReplacement(_)
                | Directive::ClearEmptyDisk
                | Directive::ConfirmDepartures
                | Directive::RecordClockRange(_) => {}
                Directive::TransferLeadership(group, node) if !is_region_group(group) => {
                    log_refusal(context.replication.resign_leadership(group, node));
                }
                Directive::TransferLeadership(group, node) => {
                    self.handovers
                        .queue_handover(context.now.monotonic, group, node);
                }
            }
        }
        if !self.queued_changes.is_empty() {
            // In a fixed order, changes that cannot finish would starve the others.
            context
                .random
                .shuffle(self.queued_changes.make_contiguous());
            self.next_poll_time = Some(context.now.monotonic);
        }
    }

    /// Starts the next queued handover, if one is due.
    pub fn start_handover(&mut self, context: &mut Context, regions: &mut dyn LocalRegions) {
        let sends_snapshots = !self.active_changes.is_empty();
        if let Some((group, successor)) = self.handovers.poll_handover(context, sends_snapshots) {
            regions.transfer_region(context, RegionId(group.0), successor);
        }
    }

    /// Starts queued changes. Returns true when the queue has emptied after a successful change.
    pub fn poll_completion(&mut self, context: &mut Context) -> bool {
        let now = context.now.monotonic;
        if self.next_poll_time.is_none_or(|time| now < time) {
            return false;
        }
        self.active_changes.retain(|change| {
            let is_complete = summarize_replica(context, change.group).is_some_and(|replica| {
                !replica.is_reconfiguring && is_same_node_set(&replica.voter_nodes, &change.nodes)
            });
            self.has_completed_change |= is_complete;
            !is_complete && now < change.deadline
        });
        while self.active_changes.len() < MAX_ACTIVE_CHANGE_COUNT
            && let Some((group, nodes)) = self.queued_changes.pop_front()
        {
            log_refusal(context.replication.set_target_nodes(group, &nodes));
            self.active_changes.push(ActiveChange {
                group,
                nodes,
                deadline: now + CHANGE_TIMEOUT,
            });
        }
        self.next_poll_time = (!self.active_changes.is_empty()).then_some(now + POLL_INTERVAL);
        self.active_changes.is_empty() && std::mem::take(&mut self.has_completed_change)
    }
}
