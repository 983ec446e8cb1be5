//! When a node begins a release without an operator.
//!
//! Invariant: only a start leaves a replica waiting to rejoin, so the checks end for good once
//! every replica has rejoined.

use std::collections::BTreeSet;
use std::time::Duration;

use zinc_flux_replication::{GroupId, RejoinStatus, Replication};

/// A replica must wait at two consecutive checks.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_RELEASE_COUNT: usize = 32;
const SLICE_GROUP_COUNT: usize = 512;
const SLICE_INTERVAL: Duration = Duration::from_millis(20);

pub(in crate::control) struct ReleaseScheduler {
    next_check_time: Option<Duration>,
    /// The rest of the current pass.
    unchecked_groups: Vec<GroupId>,
    /// The groups that waited at the last check.
    waiting_groups: BTreeSet<GroupId>,
    due_groups: BTreeSet<GroupId>,
    running_groups: BTreeSet<GroupId>,
}

/// Whether the replica of `group` waits to rejoin, and only for nodes that are running.
fn waits_for_running_nodes(replication: &Replication, group: GroupId) -> bool {
    replication.get_group_status(group).is_some_and(|status| {
        matches!(&status.rejoin, RejoinStatus::Waiting { nodes } if !nodes.is_empty()
            && nodes.iter().all(|node| !status.unreachable_voters.contains(node)))
    })
}

impl ReleaseScheduler {
    pub fn new(now: Duration) -> Self {
        Self {
            next_check_time: Some(now + CHECK_INTERVAL),
            unchecked_groups: Vec::new(),
            waiting_groups: BTreeSet::new(),
            due_groups: BTreeSet::new(),
            running_groups: BTreeSet::new(),
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.next_check_time
    }

    /// Returns the next group to release. The directory is first, because the others need it.
    pub(super) fn poll_due_group(
        &mut self,
        now: Duration,
        replication: &Replication,
    ) -> Option<GroupId> {
        if self.next_check_time.take_if(|time| *time <= now).is_some() {
            self.check_groups(now, replication);
        }
        if self.running_groups.len() == MAX_CONCURRENT_RELEASE_COUNT {
            return None;
        }
        let group = self.due_groups.pop_last()?;
        self.running_groups.insert(group);
        Some(group)
    }

    /// Checks the next slice of groups. A group is due if two successive passes find it waiting.
    fn check_groups(&mut self, now: Duration, replication: &Replication) {
        if self.unchecked_groups.is_empty() {
            if replication.is_rejoined() {
                return;
            }
            self.unchecked_groups.extend(replication.iter_groups());
            self.due_groups.clear();
        }
        let start = (self.unchecked_groups.len()).saturating_sub(SLICE_GROUP_COUNT);
        for group in self.unchecked_groups.drain(start..) {
            if !waits_for_running_nodes(replication, group) {
                self.waiting_groups.remove(&group);
            } else if !self.waiting_groups.insert(group) && !self.running_groups.contains(&group) {
                self.due_groups.insert(group);
            }
        }
        let delay = match self.unchecked_groups.is_empty() {
            true => CHECK_INTERVAL,
            false => SLICE_INTERVAL,
        };
        self.next_check_time = Some(now + delay);
    }

    pub(super) fn finish_release(&mut self, group: GroupId) {
        self.running_groups.remove(&group);
    }
}
