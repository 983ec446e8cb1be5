//! Routes inbound messages to replicas, and creates and removes replicas on a peer's word.
//!
//! Invariant: a replica is deleted only on a committed configuration that is newer than its own
//! and excludes it. Replica IDs are never added twice, so that exclusion is final.
//!
//! A [stranded](crate::GroupStatus::is_stranded) voter has acknowledged nothing, whatever its term. It therefore announces no
//! configuration, and any leader that has continued without its node replaces it.

use std::time::Duration;

use super::Replication;
use crate::membership::{Member, Membership, collect_nodes};
use crate::message::{GroupMessage, NodeMessage, ReplicaMessage, peek_group};
use crate::peers::PeerChange;
use crate::replica::{InitialState, Replica};
use crate::{
    GroupEvent, GroupId, LogId, MessageError, NodeId, REPLICATION_CHANNEL, ReplicaId, split_packet,
};

impl Replication {
    /// Prefetches the replicas that the messages of `packet` address. It has no observable effect.
    pub fn prefetch_receivers(&self, packet: &[u8]) {
        let messages = split_packet(packet)
            .flatten()
            .filter(|&(channel, _)| channel == REPLICATION_CHANNEL);
        self.groups
            .prefetch_replicas(messages.filter_map(|(_, payload)| peek_group(payload)));
    }

    /// Processes one payload of [`REPLICATION_CHANNEL`](crate::REPLICATION_CHANNEL) from `peer`.
    pub fn handle_message(
        &mut self,
        now: Duration,
        peer: NodeId,
        payload: &[u8],
    ) -> Result<(), MessageError> {
        let message = postcard::from_bytes(payload)?;
        if self.is_stopped() {
            return Ok(());
        }
        self.handle_peer_activity(now, peer);
        let (peers, sync_meter) = (&mut self.context.peers, &self.context.disk.sync_meter);
        match message {
            NodeMessage::Group {
                session,
                group,
                message,
            } => {
                if peers.check_session(now, peer, session) {
                    self.apply_peer_changes();
                    return self.handle_group_message(peer, group, message);
                }
                self.context.counters.fenced_message_count += 1;
            }
            NodeMessage::Hello(hello) => peers.handle_hello(now, peer, &hello),
            NodeMessage::Heartbeat { session, heartbeat } => {
                peers.handle_heartbeat(now, peer, session, heartbeat, sync_meter)
            }
            NodeMessage::Suspicion { node, timeout_ms } => {
                let timeout = Duration::from_millis(timeout_ms.into());
                peers.expedite_probe(now, node, Some(timeout), sync_meter)
            }
            NodeMessage::Superseded { incarnation } if incarnation == peers.incarnation => {
                self.stop_superseded(peer)
            }
            NodeMessage::Superseded { .. } => {}
            NodeMessage::LazyEntries => self.lazy_sender = Some(peer),
            NodeMessage::RoleDigest(digest) => {
                let buckets = (self.groups.get_role_digests()).find_mismatches(peer, &digest);
                if buckets != 0 {
                    peers.push_message(peer, &NodeMessage::RoleMismatch(buckets));
                }
            }
            NodeMessage::RoleMismatch(buckets) => self.begin_role_sweep(peer, buckets),
            NodeMessage::SliceEnd(number) => {
                peers.push_message(peer, &NodeMessage::SliceAcknowledgement(number))
            }
            NodeMessage::SliceAcknowledgement(number) => {
                self.sweeps.window.record_acknowledgement(peer, number)
            }
            NodeMessage::FrameEnd => {
                let transit_time = peers.get_round_trip(peer) / 2;
                let is_reference = peer < self.context.config.node_id;
                (self.frame_phase).record_leader_frame(
                    self.context.now,
                    transit_time,
                    is_reference,
                );
                if self.frame_phase.poll_probe() {
                    peers.send_probe(now, peer, sync_meter);
                }
            }
        }
        self.apply_peer_changes();
        Ok(())
    }

    fn stop_superseded(&mut self, reporter: NodeId) {
        self.is_superseded = true;
        for replica in self.groups.replicas.values_mut() {
            replica.step_down(&mut self.context);
        }
        self.context
            .events
            .push_back(GroupEvent::IdentitySuperseded { reporter });
    }

    pub(super) fn apply_peer_changes(&mut self) {
        while let Some((node, change)) = self.context.peers.changes.pop_front() {
            tracing::debug!(
                node = self.context.config.node_id.0,
                peer = node.0,
                ?change,
                "peer state changed"
            );
            if change == PeerChange::Unreachable {
                self.periodic_checks.expedite(self.context.now);
            }
            if change == PeerChange::Restarted {
                self.write_incarnation_history();
            }
            self.begin_peer_sweep(node, change);
        }
    }

    pub(super) fn apply_group_timeouts(&mut self) {
        while let Some((group, node)) = self.context.peers.poll_expired_group(self.context.now) {
            if let Some(replica) = self.groups.mark_dirty(group) {
                replica.handle_peer_change(node, PeerChange::Unreachable);
            }
        }
    }

    fn handle_group_message(
        &mut self,
        node: NodeId,
        group: GroupId,
        message: GroupMessage<&[u8]>,
    ) -> Result<(), MessageError> {
        match (message, self.groups.mark_dirty(group)) {
            (GroupMessage::Replica { from, to, message }, Some(replica))
                if replica.get_id() == to =>
            {
                let is_member = replica.get_membership().contains(from);
                replica.handle_message(
                    &mut self.context,
                    Member {
                        replica: from,
                        node,
                    },
                    message,
                )?;
                if !is_member {
                    self.send_committed_membership(node, group, LogId::default());
                }
            }
            (GroupMessage::Replica { to, message, .. }, _) => {
                self.reject_message(node, group, to, &message)
            }
            (GroupMessage::Probe { round }, replica) => {
                let report = replica.and_then(|replica| replica.answer_probe(&mut self.context));
                let reports = report
                    .into_iter()
                    .chain(self.context.tombstones.get(&group).cloned())
                    .collect();
                let batch = self.context.disk.get_last_written_batch();
                self.context.send_after_sync(
                    batch,
                    node,
                    group,
                    GroupMessage::ProbeReply { round, reports },
                );
                self.send_committed_membership(node, group, LogId::default());
            }
            (
                GroupMessage::CreateReplica { membership }
                | GroupMessage::RestoreReplica { membership, .. },
                _,
            ) if (self.is_deleted)(group, membership.id.term) => {}
            (GroupMessage::CreateReplica { membership }, _) => {
                self.create_replica(node, group, &membership)
            }
            (
                GroupMessage::RestoreReplica {
                    membership,
                    replica,
                },
                _,
            ) => {
                // An old disk may hold a removed replica instead of none.
                self.learn_membership(node, group, &membership);
                self.restore_replica(group, replica, &membership);
            }
            (GroupMessage::MembershipQuery { known_id }, _) => {
                self.send_committed_membership(node, group, known_id)
            }
            (GroupMessage::CommittedMembership(membership), _) => {
                self.learn_membership(node, group, &membership)
            }
            (GroupMessage::ProbeReply { round, reports }, Some(replica)) => {
                replica.handle_probe_reply(node, round, reports)
            }
            (
                GroupMessage::ReplicaCreated {
                    membership_id,
                    replica: id,
                },
                Some(replica),
            ) => {
                replica.handle_replica_created(
                    &self.context,
                    Member { replica: id, node },
                    membership_id,
                );
            }
            (GroupMessage::UnknownReplica { replica: id }, Some(replica)) => {
                replica.handle_unknown_replica(&mut self.context, Member { replica: id, node })
            }
            (_, None) => {}
        }
        Ok(())
    }

    fn reject_message(
        &mut self,
        node: NodeId,
        group: GroupId,
        replica: ReplicaId,
        message: &ReplicaMessage<&[u8]>,
    ) {
        if !matches!(message, ReplicaMessage::NotLeader) {
            self.context
                .send(node, group, GroupMessage::UnknownReplica { replica });
            self.send_committed_membership(node, group, LogId::default());
        }
    }

    fn find_committed_membership(&self, group: GroupId) -> Option<&Membership> {
        let removed = self
            .context
            .tombstones
            .get(&group)
            .map(|tombstone| &tombstone.committed_membership);
        self.groups
            .get_initialized(group)
            .filter(|replica| !replica.is_stranded(&self.context))
            .filter(|replica| !replica.awaits_creation(&self.context))
            .map(Replica::get_membership)
            .or(removed)
    }

    fn send_committed_membership(&mut self, node: NodeId, group: GroupId, known_id: LogId) {
        let Some(membership) = self
            .find_committed_membership(group)
            .filter(|membership| membership.id > known_id)
        else {
            return;
        };
        let message = GroupMessage::CommittedMembership(membership.clone());
        if membership.has_single_voter() {
            // A creation is committed only by its sync. If a crash undid it, the
            // replicas that it had deleted would announce it to the last one.
            let batch = self.context.disk.get_last_written_batch();
            self.context.send_after_sync(batch, node, group, message);
        } else {
            self.context.send(node, group, message);
        }
    }

    fn learn_membership(&mut self, sender: NodeId, group: GroupId, membership: &Membership) {
        let Some(replica) = self.groups.mark_dirty(group) else {
            return;
        };
        if !replica.is_initialized()
            || !membership.is_valid()
            // The only voter of a recovery of format 3 is no second copy, and may be lost.
            || membership.has_unplanned_growth()
            || membership.id <= replica.get_membership().id
        {
            return;
        }
        if membership.contains(replica.get_id()) {
            replica.handle_committed_membership(membership);
            let nodes = collect_nodes(membership.iter_voters());
            // A sender that has left the group does not know whether this replica was removed later.
            if !nodes.contains(&sender) {
                for node in nodes {
                    self.context.send(
                        node,
                        group,
                        GroupMessage::MembershipQuery {
                            known_id: membership.id,
                        },
                    );
                }
            }
        } else if let Some(replica) = self.groups.remove(group) {
            replica.remove(&mut self.context, membership);
        }
    }

    /// Starts the rejoin of the lost voter `id`, unless this node knows a later state of the group.
    fn restore_replica(&mut self, group: GroupId, id: ReplicaId, membership: &Membership) {
        let context = &mut self.context;
        let voter = Member {
            replica: id,
            node: context.config.node_id,
        };
        let is_removed = (context.tombstones.get(&group))
            .is_some_and(|tombstone| tombstone.committed_membership.id > membership.id);
        let is_vacant = self.groups.replicas.get(&group).is_none_or(|replica| {
            !replica.is_initialized()
                && replica.get_id() != id
                && replica.get_membership().id <= membership.id
        });
        if membership.is_valid()
            && membership.iter_voters().any(|other| *other == voter)
            && is_vacant
            && !is_removed
        {
            context.counters.restoration_count += 1;
            let state = InitialState::restore_lost(group, id, membership);
            self.groups.insert(group, Replica::new(context, state));
        }
    }

    /// Mints a replica for the leader on `node`. A repeated request gets the same ID; a request
    /// for a newer `membership` gets a new one.
    fn create_replica(&mut self, node: NodeId, group: GroupId, membership: &Membership) {
        self.learn_membership(node, group, membership);
        let context = &mut self.context;
        // A deposed leader from before the recovery would still list this node.
        if membership.is_valid()
            && (membership.iter_members()).all(|member| member.node != context.config.node_id)
            && (self.groups.replicas.get(&group)).is_some_and(|old| old.is_stranded(context))
            && let Some(replica) = self.groups.remove(group)
        {
            replica.remove(context, membership);
        }
        let replica = match self.groups.replicas.get(&group) {
            Some(replica)
                if replica.is_initialized() || replica.get_membership().id > membership.id =>
            {
                return self.send_committed_membership(node, group, membership.id);
            }
            Some(replica) if replica.get_membership().id == membership.id => replica.get_id(),
            _ => {
                let state = InitialState::create_empty(&mut self.context, group, membership.id);
                let replica = Replica::new(&self.context, state);
                let id = replica.get_id();
                self.groups.insert(group, replica);
                id
            }
        };
        self.context.send(
            node,
            group,
            GroupMessage::ReplicaCreated {
                membership_id: membership.id,
                replica,
            },
        );
    }
}
