//! Delivery of committed entries, and release of the memory that they occupy.

use std::time::Duration;

use raft::eraftpb::Entry;

use super::Replica;
use crate::context::Context;
use crate::membership::Membership;
use crate::message::{GroupMessage, decode_membership, is_membership_entry};
use crate::{GroupEvent, GroupId, LogId};

/// A follower whose node is silent for longer catches up from a snapshot.
const MAX_RETENTION_SILENCE: Duration = Duration::from_secs(5);
/// Large regions extend the peer timeout, and their nodes also take longer to restart.
const RETENTION_TIMEOUT_MULTIPLE: u32 = 4;
/// Entries for lagging followers are limited to the larger of these two sizes.
const MIN_RETENTION_BYTES: usize = 512 << 10;
const RETENTION_SNAPSHOT_MULTIPLE: usize = 6;

/// Delivers `entry` unless it is internal.
pub(super) fn deliver_entry(context: &mut Context, group: GroupId, entry: &Entry) {
    if !is_membership_entry(entry) && !entry.data.is_empty() {
        let id = LogId {
            term: entry.term,
            index: entry.index,
        };
        context.events.push_back(GroupEvent::Committed {
            group,
            id,
            data: entry.data.clone(),
        });
    }
}

impl Replica {
    /// Delivers committed entries. They are durable on a quorum, so they do not wait for the local
    /// disk; only a membership change does.
    pub(super) fn apply_committed_entries(&mut self, context: &mut Context) {
        while self.raft.raft_log.applied < self.raft.raft_log.committed {
            let log = &self.raft.raft_log;
            let entry = log
                .store
                .iter_after(log.applied)
                .next()
                .expect("committed entries are written");
            if is_membership_entry(entry) {
                if entry.index > log.persisted {
                    break;
                }
                let membership =
                    decode_membership(&entry.data).expect("entries are validated on receipt");
                self.apply_membership(context, membership);
            } else {
                deliver_entry(context, self.group, entry);
            }
            self.raft.raft_log.applied += 1;
        }
        self.start_serving(context);
    }

    fn apply_membership(&mut self, context: &mut Context, membership: Membership) {
        let change = self.membership.to_conf_change(&membership);
        let state = self
            .raft
            .apply_conf_change(&change)
            .expect("a committed membership follows from its predecessor");
        assert_eq!(
            state.voters.len(),
            membership.voters.len(),
            "raft disagrees with {membership:?}"
        );
        let previous = std::mem::replace(&mut self.membership, membership);
        context.counters.membership_change_count += 1;
        // Rewriting the vote makes the commit index durable, so that no later rejoin waits for a
        // replica that this change removes.
        self.written_vote = None;
        if let Some(leadership) = &mut self.leadership {
            leadership.update_followers(&self.membership, self.raft.id);
            for member in previous
                .iter_members()
                .filter(|member| !self.membership.contains(member.replica))
            {
                context.send(
                    member.node,
                    self.group,
                    GroupMessage::CommittedMembership(self.membership.clone()),
                );
            }
        }
    }

    pub(super) fn compact_log(&mut self, context: &Context) {
        if let Some(leadership) = &self.leadership {
            let followers = leadership.followers.iter().map(|follower| follower.member);
            let max_silence =
                MAX_RETENTION_SILENCE.max(context.config.peer_timeout * RETENTION_TIMEOUT_MULTIPLE);
            self.unneeded_index = followers
                .filter(|member| context.peers.get_silence(context.now, member.node) < max_silence)
                .map(|member| self.get_progress(member.replica))
                .map(|progress| progress.matched.max(progress.pending_snapshot))
                .min()
                .unwrap_or(self.raft.raft_log.applied);
        }
        let max_bytes =
            MIN_RETENTION_BYTES.max(RETENTION_SNAPSHOT_MULTIPLE * self.snapshot.size_bytes);
        let log = &mut self.raft.r.raft_log;
        let max_index = log
            .applied
            .min(log.persisted)
            .min(self.snapshot.requested_index.unwrap_or(u64::MAX));
        log.store.compact(self.unneeded_index, max_bytes, max_index);
    }
}
