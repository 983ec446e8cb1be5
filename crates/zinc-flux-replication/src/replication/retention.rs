//! The operations on [retained logs](crate::retained_log).

use bytes::Bytes;

use super::Replication;
use super::operations::check_nodes;
use crate::disk::Vote;
use crate::membership::Membership;
use crate::message::GroupMessage;
use crate::replica::{InitialState, Replica};
use crate::{GroupError, GroupId, LogId, NodeId, RetainedLogStatus};

impl Replication {
    /// Describes the log that this node has kept since a recovery replaced its replica of `group`.
    pub fn get_retained_log(&self, group: GroupId) -> Option<RetainedLogStatus> {
        let log = self.context.retained_logs.get(&group)?;
        let replacement = &self.context.tombstones.get(&group)?.committed_membership;
        Some(RetainedLogStatus {
            last_log_id: log.get_last_id(),
            replacement_id: replacement.id,
            replacement_node: replacement.voters.first()?.node,
        })
    }

    /// Returns the snapshot of the retained log of `group`, and the index and data of each committed
    /// entry after it.
    pub fn get_retained_commits(
        &self,
        group: GroupId,
    ) -> Option<(&Bytes, impl Iterator<Item = (u64, &Bytes)>)> {
        let log = self.context.retained_logs.get(&group)?;
        let entries = (log.entries.iter()).filter(|entry| {
            entry.index <= log.commit_index && entry.kind == 0 && !entry.data.is_empty()
        });
        Some((
            &log.snapshot.data,
            entries.map(|entry| (entry.index, &entry.data)),
        ))
    }

    /// For each retained log, asks the nodes that `list_nodes` returns whether the group has grown.
    /// Call it periodically, because no leader informs a node outside its group.
    pub fn query_retained_groups<Nodes: IntoIterator<Item = NodeId>>(
        &mut self,
        list_nodes: impl Fn(GroupId) -> Nodes,
    ) {
        for group in Vec::from_iter(self.context.retained_logs.keys().copied()) {
            let Some(status) = self.get_retained_log(group) else {
                continue;
            };
            for node in list_nodes(group) {
                let known_id = status.replacement_id;
                (self.context).send(node, group, GroupMessage::MembershipQuery { known_id });
            }
        }
    }

    /// Deletes the retained log of `group` if the committed `membership` proves a second copy: a
    /// learner has synced its snapshot before it becomes a voter.
    pub(super) fn release_retained_log(&mut self, group: GroupId, membership: &Membership) {
        if membership.is_valid()
            && !membership.has_single_voter()
            && (self.get_retained_log(group)).is_some_and(|log| membership.id > log.replacement_id)
        {
            self.context.retained_logs.remove(&group);
            self.context.disk.wal.clear_log(group.0);
        }
    }

    /// Like [`force_group`](Self::force_group), from the retained log. The restart outranks the
    /// recovery that replaced that log, and every configuration up to `min_term`.
    pub fn force_retained_log(
        &mut self,
        group: GroupId,
        min_term: u64,
        nodes: &[NodeId],
        first_entry: Option<Bytes>,
    ) -> Result<(), GroupError> {
        check_nodes(nodes)?;
        let context = &mut self.context;
        let (Some(log), Some(tombstone)) = (
            context.retained_logs.get(&group),
            context.tombstones.get(&group),
        ) else {
            return Err(GroupError::NoReplica { group });
        };
        if log.awaits_snapshot {
            return Err(GroupError::SnapshotPending { group });
        }
        let vote = Vote {
            replica: tombstone.replica,
            term: (min_term.max(tombstone.term)).max(tombstone.committed_membership.id.term),
            candidate: raft::INVALID_ID,
        };
        let log = (context.retained_logs.remove(&group)).expect("the log was just found");
        let (snapshot, entries) = (log.snapshot, log.entries);
        let state =
            InitialState::recover(context, group, vote, snapshot, entries, log.commit_index);
        let mut replica = Replica::new(context, state.expect("a retained log is validated"));
        replica.force_single_voter(context, LogId::FORCED_TERM_INCREMENT, nodes, first_entry);
        // It replaces any replica that still awaits its snapshot.
        self.groups.insert(group, replica);
        Ok(())
    }
}
