//! What callers can ask of one group. Each change takes effect in the next `process`.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;

use super::Replication;
use crate::context::Context;
use crate::membership::collect_nodes;
use crate::replica::{InitialState, Replica};
use crate::{
    DemotionDelays, GroupId, GroupSet, GroupStatus, LoadedSnapshot, LogId, MAX_PAYLOAD_BYTES,
    NodeId, Route,
};

/// A refused operation on a group. It changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum GroupError {
    #[error("this node holds no replica of group {group}")]
    NoReplica { group: GroupId },
    #[error("this node holds or has held a replica of group {group}")]
    AlreadyExists { group: GroupId },
    #[error("this node does not lead group {group}")]
    NotLeader { group: GroupId },
    #[error("group {group} has no reachable, caught-up successor whose host is ready")]
    NoSuccessor { group: GroupId },
    #[error("size_bytes {size_bytes} is outside 1..={MAX_PAYLOAD_BYTES}")]
    InvalidSize { size_bytes: usize },
    #[error("nodes {nodes:?} must be distinct and at least one")]
    InvalidNodes { nodes: Vec<NodeId> },
    #[error("the lost voters of group {group} are a quorum, so only they may hold some commits")]
    LostQuorum { group: GroupId },
}

fn check_size(data: &[u8]) -> Result<(), GroupError> {
    let is_valid = (1..=MAX_PAYLOAD_BYTES).contains(&data.len());
    is_valid.then_some(()).ok_or(GroupError::InvalidSize {
        size_bytes: data.len(),
    })
}

fn check_nodes(nodes: &[NodeId]) -> Result<(), GroupError> {
    let has_duplicate = (1..nodes.len()).any(|index| nodes[..index].contains(&nodes[index]));
    if nodes.is_empty() || has_duplicate {
        Err(GroupError::InvalidNodes {
            nodes: nodes.to_vec(),
        })
    } else {
        Ok(())
    }
}

impl Replication {
    pub(super) fn modify_replica(
        &mut self,
        group: GroupId,
    ) -> Result<(&mut Replica, &mut Context), GroupError> {
        let replica = self
            .groups
            .mark_dirty(group)
            .filter(|replica| replica.is_initialized());
        Ok((
            replica.ok_or(GroupError::NoReplica { group })?,
            &mut self.context,
        ))
    }

    /// Creates `group` with the state `snapshot` and this node as its only voter. It then grows to
    /// one voter on each of `nodes`. Call it once per group and world. If the node restarts before the
    /// group has a second voter, the replica [awaits another creation](GroupStatus::awaits_creation).
    pub fn create_group(
        &mut self,
        group: GroupId,
        snapshot: Bytes,
        nodes: &[NodeId],
    ) -> Result<(), GroupError> {
        self.supersede_group(group, 0, snapshot, nodes)
    }

    /// Deletes the replica and the tombstone of each group that `is_deleted` selects, by its ID and the
    /// term of its configuration on this node. What it deletes must never be needed again. Until the
    /// next call, no peer can create such a replica here.
    pub fn set_deleted_groups(
        &mut self,
        is_deleted: impl Fn(GroupId, u64) -> bool + Send + Sync + 'static,
    ) {
        self.delete_groups(&is_deleted);
        self.is_deleted = Box::new(is_deleted);
    }

    fn delete_groups(&mut self, is_deleted: impl Fn(GroupId, u64) -> bool) {
        let context = &self.context;
        let tombstone_terms = context
            .tombstones
            .iter()
            .map(|(&group, report)| (group, report.committed_membership.id.term));
        let terms = (self
            .groups
            .replicas
            .iter()
            .map(|(&group, replica)| (group, replica.get_membership().id.term)))
        .chain(tombstone_terms.filter(|(group, _)| !self.groups.replicas.contains_key(group)));
        for (group, _) in
            BTreeSet::from_iter(terms.filter(|&(group, term)| is_deleted(group, term)))
        {
            self.delete_group(group);
        }
    }

    fn delete_group(&mut self, group: GroupId) {
        if let Some(replica) = self.groups.remove(group) {
            let membership = replica.get_membership().clone();
            replica.remove(&mut self.context, &membership);
        }
        self.context.tombstones.remove(&group);
        self.context.disk.wal.remove_group(group.0);
    }

    /// Like [`create_group`](Self::create_group), starting at `term`. The new group replaces the
    /// replicas of any earlier one whose configurations are all from lower terms.
    pub fn supersede_group(
        &mut self,
        group: GroupId,
        term: u64,
        snapshot: impl Into<LoadedSnapshot>,
        nodes: &[NodeId],
    ) -> Result<(), GroupError> {
        let snapshot = snapshot.into();
        if snapshot.stored.blobs.is_empty() {
            check_size(&snapshot.stored.data)?;
        }
        check_nodes(nodes)?;
        let replica = self.groups.replicas.get(&group);
        let old_term = (replica.map(|replica| replica.get_membership().id.term))
            .or_else(|| self.get_membership_term(group));
        if old_term.is_some_and(|old_term| old_term < term) {
            self.delete_group(group);
        }
        if self.groups.replicas.contains_key(&group) || self.context.tombstones.contains_key(&group)
        {
            return Err(GroupError::AlreadyExists { group });
        }
        let state = InitialState::create_first(&mut self.context, group, term, snapshot, nodes);
        self.groups
            .insert(group, Replica::new(&self.context, state));
        Ok(())
    }

    /// Appends `data` to the log of a group that this node leads. After `NotLeader`, a
    /// `LeadershipLost` event has been or will be delivered.
    pub fn propose(&mut self, group: GroupId, data: Bytes) -> Result<LogId, GroupError> {
        check_size(&data)?;
        self.modify_replica(group)?.0.propose(data)
    }

    /// Like [`propose`](Self::propose), but the entry causes no write and no packet by itself until
    /// [`flush_staged_entries`](Self::flush_staged_entries) or for at most 100 ms.
    pub fn stage_entry(&mut self, group: GroupId, data: Bytes) -> Result<LogId, GroupError> {
        check_size(&data)?;
        let replica = self.groups.replicas.get_mut(&group);
        let id = replica
            .ok_or(GroupError::NoReplica { group })?
            .propose(data)?;
        self.staged_groups.push(group);
        Ok(id)
    }

    /// Makes the next `process` write and send every staged entry.
    pub fn flush_staged_entries(&mut self) {
        // The replicas are left to `process`, which may run on another core.
        self.flushed_groups.append(&mut self.staged_groups);
    }

    /// Confirms leadership with a quorum, then delivers `ReadReady` with `token`. A loss of
    /// leadership drops the request.
    pub fn request_read_index(&mut self, group: GroupId, token: u64) -> Result<(), GroupError> {
        self.modify_replica(group)?.0.request_read_index(token)
    }

    /// Makes the leader move the voters to `nodes`. If it removes itself, it prefers the first
    /// node as its successor. A new leader needs the call again.
    pub fn set_target_nodes(&mut self, group: GroupId, nodes: &[NodeId]) -> Result<(), GroupError> {
        check_nodes(nodes)?;
        self.modify_replica(group)?.0.set_target_nodes(nodes)
    }

    /// Makes both followers of `group` eager for a while, so that a transfer which starts after the
    /// next commit does not wait for another sync of its successor. Returns the last log index.
    pub fn prepare_transfer(&mut self, group: GroupId) -> Option<u64> {
        let (replica, context) = self.modify_replica(group).ok()?;
        Some(replica.prepare_transfer(context))
    }

    /// Returns the index up to which the log of `group` is committed and durable on `node`, if this
    /// node leads the group and `node` can succeed it.
    pub fn get_successor_index(&self, group: GroupId, node: NodeId) -> Option<u64> {
        (self.groups.get_initialized(group)?).get_successor_index(&self.context, node)
    }

    /// Starts to transfer leadership to `node`, or to any ready voter, and returns the successor.
    /// The election overlaps the commit of the last entries, so a later proposal may be discarded.
    /// If the successor does not campaign within 100 ms of that commit, this node campaigns for the
    /// next term.
    pub fn hand_over_leadership(
        &mut self,
        group: GroupId,
        node: Option<NodeId>,
    ) -> Result<NodeId, GroupError> {
        let (replica, context) = self.modify_replica(group)?;
        replica.hand_over_leadership(context, node)
    }

    /// Like [`Self::hand_over_leadership`], for a caller that would keep proposing, which makes the
    /// successor lose its election. Emits `LeadershipLost` at once.
    pub fn resign_leadership(&mut self, group: GroupId, node: NodeId) -> Result<(), GroupError> {
        let (replica, context) = self.modify_replica(group)?;
        replica.resign_leadership(context, node)
    }

    /// Returns what the network's round trips add to the timeout of each stage of a handover.
    pub fn get_handover_allowance(&self) -> Duration {
        self.context.peers.get_handover_allowance(self.context.now)
    }

    /// Whether a replica takes part in a handover, which stopping this node could delay.
    pub fn has_handover(&self) -> bool {
        (self.groups.replicas.values()).any(|replica| replica.has_handover())
    }

    /// Returns when this node learned that `node` had restarted or was reachable again, if ever.
    pub fn get_peer_return_time(&self, node: NodeId) -> Option<Duration> {
        self.context.peers.get_return_time(node)
    }

    /// Whether `node` holds a replica of one of this node's groups.
    pub fn shares_group_with(&self, node: NodeId) -> bool {
        self.context
            .peers
            .iter_monitored_nodes()
            .any(|other| other == node)
    }

    /// Returns for how long `node`, which shares a group with this node, has been silent at `now`.
    pub fn get_peer_silence(&self, now: Duration, node: NodeId) -> Duration {
        self.context.peers.get_silence(now, node)
    }

    /// Whether `node`, which shares a group with this one, has been unreachable or its disk has hung
    /// for long enough that its voters are demoted.
    pub fn has_peer_failed(&self, node: NodeId) -> bool {
        self.context
            .peers
            .iter_monitored_nodes()
            .any(|other| other == node)
            && (self.context.has_peer_failed(node) || self.context.has_hung_disk(node))
    }

    /// Replaces [`ReplicationConfig::demotion_delays`](crate::ReplicationConfig::demotion_delays).
    pub fn set_demotion_delays(&mut self, delays: DemotionDelays) {
        self.context.config.demotion_delays = Some(delays);
    }

    /// Ends this node's leadership of `group` at once, if it has it. It may be elected again.
    pub fn step_down(&mut self, group: GroupId) {
        if let Ok((replica, context)) = self.modify_replica(group) {
            replica.step_down(context);
        }
    }

    /// Sets whether this node's host can lead `group`. Elections prefer ready replicas, and a
    /// leader that is not ready transfers leadership as soon as another voter is.
    pub fn set_host_ready(&mut self, group: GroupId, is_ready: bool) {
        if let Some(replica) = self.groups.mark_dirty(group) {
            replica.set_host_ready(is_ready);
        }
    }

    /// Lets this node's replica rejoin without reading the state of `lost_nodes`. Call it on every
    /// survivor, after asking each node that may hold a voter: `newest_node` has the longest log, and
    /// the rejoin reads it instead. A commit is then lost only if a second disk is faulty.
    ///
    /// A lost voter without which there is no quorum is restored as soon as its node runs.
    pub fn release_group(
        &mut self,
        group: GroupId,
        lost_nodes: &[NodeId],
        newest_node: NodeId,
    ) -> Result<(), GroupError> {
        (self.modify_replica(group)?.0).exclude_lost_nodes(lost_nodes, newest_node)
    }

    /// Whether proposals to `group` succeed on this node.
    pub fn is_leader(&self, group: GroupId) -> bool {
        self.groups
            .get_initialized(group)
            .is_some_and(Replica::is_serving)
    }

    /// Returns the leader that this node's replica of `group` knows, without allocating.
    pub fn get_leader(&self, group: GroupId) -> Option<NodeId> {
        self.groups.get_initialized(group)?.get_leader_node()
    }

    /// Returns where `group` is, according to this node's replica or its tombstone.
    pub fn get_route(&self, group: GroupId) -> Option<Route> {
        self.groups
            .get_initialized(group)
            .map(Replica::get_route)
            .or_else(|| {
                let membership = &self.context.tombstones.get(&group)?.committed_membership;
                let voters = collect_nodes(membership.iter_voters());
                Some(Route {
                    leader: None,
                    term: membership.id.term,
                    voters,
                    membership_id: membership.id,
                })
            })
    }

    /// Returns the state of this node's replica of `group`.
    pub fn get_group_status(&self, group: GroupId) -> Option<GroupStatus> {
        Some(
            self.groups
                .get_initialized(group)?
                .get_status(&self.context),
        )
    }

    /// Iterates over the index and data of each entry that this node's replica of `group` holds, and
    /// does not know to be committed.
    pub fn iter_undelivered_entries(&self, group: GroupId) -> impl Iterator<Item = (u64, &Bytes)> {
        (self.groups.get_initialized(group).into_iter()).flat_map(Replica::iter_undelivered_entries)
    }

    /// Iterates over the groups of which this node holds a replica, in no particular order.
    pub fn iter_groups(&self) -> impl Iterator<Item = GroupId> {
        self.groups
            .replicas
            .iter()
            .filter(|(_, replica)| replica.is_initialized())
            .map(|(&group, _)| group)
    }

    /// Removes the groups whose [`GroupStatus`] may have changed since the last call, apart from its
    /// log indexes. A healthy group that only ticks or executes commands is not among them.
    pub fn take_changed_groups(&mut self) -> GroupSet {
        let mut groups = std::mem::take(&mut self.groups.changed_groups);
        if self.is_stopped() {
            groups.extend(self.groups.dirty_groups.iter().copied());
        }
        groups
    }

    /// Records that the caller keeps a copy of the status of `group`. If that shows an input which
    /// `process` has yet to handle, the group counts as changed afterwards, even if it is as before.
    pub fn track_status(&mut self, group: GroupId) {
        if let Some(replica) = self.groups.replicas.get_mut(&group) {
            replica.index.roles.is_steady &=
                replica.describe_roles(&self.context) == replica.index.roles;
        }
    }

    /// Whether the status of some groups may have changed without being in
    /// [`take_changed_groups`](Self::take_changed_groups) yet.
    pub fn has_unlisted_changes(&self) -> bool {
        self.sweeps.has_unapplied_changes()
            || self.has_pending_work()
            || self.context.slow_sync_start.is_some()
            || self.is_stopped()
    }

    /// Iterates over the nodes that hold a replica of one of this node's groups.
    pub fn iter_partners(&self) -> impl Iterator<Item = NodeId> {
        self.context.peers.iter_monitored_nodes()
    }

    /// Whether this node has a session with `node`, and does not suspect it.
    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.context.peers.is_reachable(node)
    }

    /// Whether every replica of this node has finished its rejoin.
    pub fn is_rejoined(&self) -> bool {
        self.groups
            .replicas
            .values()
            .all(|replica| replica.is_rejoined())
    }
}
