//! Chooses when the handovers that the directory has ordered begin.
//!
//! Invariant: a region keeps ticking until its successor has acknowledged a recent entry, so the
//! pause never includes a catch-up. See `journal/long-runs.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_replication::{GroupId, NodeId};

use crate::context::Context;

/// The time between the starts of two handovers. A successor takes regions over in turn, so each
/// of several simultaneous handovers would pause its region for the duration of all.
const HANDOVER_INTERVAL: Duration = Duration::from_millis(25);
/// The time after a node restarts or becomes reachable again during which it is given no region.
/// It replays its log, installs snapshots and grows its heap meanwhile.
const RETURN_DELAY: Duration = Duration::from_secs(5);
/// For this long, a handover also waits until this node sends no snapshots and the successor
/// acknowledges entries within `HANDOVER_INTERVAL`. A slow disk or network delays it no further.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// A long queue starts one more handover per interval for this many queued ones, up to the maximum.
const QUEUED_HANDOVERS_PER_START: usize = 64;
const MAX_START_COUNT: usize = 32;
/// One poll visits at most this many handovers, those of the lowest groups.
const MAX_VISITED_COUNT: usize = 3 * MAX_START_COUNT;

struct QueuedHandover {
    successor: NodeId,
    probe: Option<Probe>,
}

#[derive(Clone, Copy)]
struct Probe {
    /// The entry that the successor must acknowledge. It advances at each poll until `deadline`.
    index: u64,
    deadline: Duration,
}

#[derive(Default)]
pub(super) struct HandoverQueue {
    handovers: BTreeMap<GroupId, QueuedHandover>,
    next_poll_time: Option<Duration>,
}

impl HandoverQueue {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.next_poll_time
    }

    pub fn queue_handover(&mut self, now: Duration, group: GroupId, successor: NodeId) {
        if (self.handovers.get(&group)).is_none_or(|queued| queued.successor != successor) {
            let probe = None;
            self.handovers
                .insert(group, QueuedHandover { successor, probe });
        }
        self.next_poll_time.get_or_insert(now);
    }

    pub fn cancel_handover(&mut self, group: GroupId) {
        self.handovers.remove(&group);
    }

    /// Returns the groups whose handover is to begin now, each with its successor. A handover to a
    /// node that cannot lead is dropped; the directory repeats it.
    pub fn poll_handovers(
        &mut self,
        context: &mut Context,
        sends_snapshots: bool,
    ) -> Vec<(GroupId, NodeId)> {
        let (now, replication) = (context.now.monotonic, &mut context.replication);
        let mut due_handovers = Vec::new();
        if self.next_poll_time.take_if(|time| *time <= now).is_none() {
            return due_handovers;
        }
        if !self.handovers.is_empty() {
            self.next_poll_time = Some(now + HANDOVER_INTERVAL);
        }
        let max_count =
            (self.handovers.len() / QUEUED_HANDOVERS_PER_START).clamp(1, MAX_START_COUNT);
        let mut is_retained = |group, queued: &mut QueuedHandover| {
            let QueuedHandover { successor, probe } = *queued;
            let return_time = replication.get_peer_return_time(successor);
            if return_time.is_some_and(|time| now < time + RETURN_DELAY) {
                queued.probe = None;
                return replication.is_leader(group);
            }
            let Some(successor_index) = replication.get_successor_index(group, successor) else {
                return false;
            };
            let deadline = probe.map_or(now + PROBE_TIMEOUT, |probe| probe.deadline);
            if due_handovers.len() < max_count
                && probe.is_some_and(|probe| successor_index >= probe.index)
                && (!sends_snapshots || now >= deadline)
            {
                due_handovers.push((group, successor));
                return false;
            }
            if now < deadline {
                let index = replication.prepare_transfer(group);
                queued.probe = index.map(|index| Probe { index, deadline });
            }
            true
        };
        let finished_groups = (self.handovers.iter_mut().take(MAX_VISITED_COUNT))
            .filter_map(|(&group, queued)| (!is_retained(group, queued)).then_some(group));
        for group in Vec::from_iter(finished_groups) {
            self.handovers.remove(&group);
        }
        due_handovers
    }
}
