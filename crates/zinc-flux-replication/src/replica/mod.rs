//! One replica of one group.
//!
//! Inputs only change `raft`'s state. [`Replica::advance`] then derives every write, message and
//! event from it, in the order that Raft requires. `Raft::tick` is never called: elections follow
//! the liveness of the leader's node, so an idle group has no timer.

mod append;
mod apply;
mod election;
mod handover;
mod inbound;
mod lazy;
mod leadership;
mod lifecycle;
mod persist;
mod reconfigure;
mod rejoin;
mod snapshot;

use raft::eraftpb::MessageType;
use raft::{Raft, StateRole};
use smallvec::SmallVec;
use zinc_flux_prefetch::RecordArena;

use self::election::ElectionTimer;
use self::handover::Handover;
pub(crate) use self::lazy::LazyScheduler;
use self::leadership::Leadership;
use self::persist::LogWrite;
use self::rejoin::Rejoin;
use self::snapshot::SnapshotState;
use crate::context::Context;
use crate::disk::Vote;
use crate::log::MemoryLog;
use crate::membership::{Member, Membership, collect_nodes};
use crate::message::{GroupMessage, Readiness, ReplicaMessage};
use crate::{GroupEvent, GroupId, GroupStatus, LogId, NodeId, ReplicaId, Route};

pub(crate) struct Replica {
    group: GroupId,
    raft: Raft<MemoryLog>,
    /// The last applied configuration. It has no voters until the first snapshot arrives.
    membership: Membership,
    /// Recent senders that `membership` does not list, so that replies can reach them.
    unlisted_senders: Vec<Member>,
    rejoin: Rejoin,
    election_timer: ElectionTimer,
    leadership: Option<Leadership>,
    handover: Option<Box<Handover>>,
    snapshot: SnapshotState,
    is_host_ready: bool,
    /// The readiness in the most recent message to the leader.
    reported_readiness: Option<Readiness>,
    /// The leader and membership ID of the most recent `RouteChanged` event.
    reported_route: (u64, LogId),
    written_vote: Option<Vote>,
    written_commit_index: u64,
    /// The batch of the last write. A follower's or candidate's messages wait for it.
    last_write_batch: u64,
    /// The writes whose sync `raft` has not learned of, at most one per batch and oldest first.
    unsynced_writes: SmallVec<[LogWrite; 2]>,
    /// The batch that a leader's messages wait for.
    leader_barrier_batch: u64,
    /// The index up to which no follower needs entries, according to the leader.
    unneeded_index: u64,
    received_entries: RecordArena,
    /// Whether a message arrived since the last idle check.
    has_received_message: bool,
    /// Whether the replica is queued for `advance`.
    pub is_dirty: bool,
    /// Whether the replica is queued for `retransmit`.
    pub is_retransmit_queued: bool,
}

impl Replica {
    pub fn get_id(&self) -> ReplicaId {
        ReplicaId(self.raft.id)
    }

    pub fn get_membership(&self) -> &Membership {
        &self.membership
    }

    /// Whether the replica holds state. Until then it exists only in memory.
    pub fn is_initialized(&self) -> bool {
        !self.membership.voters.is_empty()
    }

    pub fn get_last_log_id(&self) -> LogId {
        LogId {
            term: self.raft.raft_log.last_term(),
            index: self.raft.raft_log.last_index(),
        }
    }

    fn find_member(&self, replica: u64) -> Option<Member> {
        let mut members = self.membership.iter_members().chain(&self.unlisted_senders);
        members.find(|member| member.replica.0 == replica).copied()
    }

    pub fn get_leader_node(&self) -> Option<NodeId> {
        self.find_member(self.raft.leader_id)
            .map(|leader| leader.node)
    }

    /// Iterates over the nodes whose liveness matters to this replica, with repetitions.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.membership
            .iter_members()
            .map(|member| member.node)
            .chain(self.get_leader_node())
    }

    pub fn set_host_ready(&mut self, is_ready: bool) {
        self.is_host_ready = is_ready;
    }

    fn get_readiness(&self, context: &Context) -> Readiness {
        if self.rejoin.is_probing() {
            Readiness::Probing
        } else if !self.rejoin.is_finished() || context.is_disk_stalled {
            Readiness::Lagging
        } else if self.is_host_ready {
            Readiness::ReadyToLead
        } else {
            Readiness::Following
        }
    }

    pub fn get_route(&self) -> Route {
        Route {
            leader: self.get_leader_node(),
            term: self.raft.term,
            voters: collect_nodes(self.membership.iter_voters()),
            membership_id: self.membership.id,
        }
    }

    fn list_voter_replicas(&self) -> Vec<(NodeId, ReplicaId)> {
        let latest = self.build_report().latest_membership;
        let added_voters = latest
            .voters
            .iter()
            .filter(|&voter| self.membership.iter_voters().all(|other| other != voter));
        self.membership
            .iter_voters()
            .chain(added_voters)
            .map(|voter| (voter.node, voter.replica))
            .collect()
    }

    pub fn get_status(&self, context: &Context) -> GroupStatus {
        let collect_voters = |readiness| {
            let voters = self.membership.voters.iter();
            collect_nodes(voters.filter(|voter| self.is_member_at_least(context, voter, readiness)))
        };
        GroupStatus {
            route: self.get_route(),
            learners: collect_nodes(&self.membership.learners),
            replica: self.get_id(),
            voter_sets: [&self.membership.voters, &self.membership.outgoing_voters]
                .into_iter()
                .filter(|voters| !voters.is_empty())
                .map(collect_nodes)
                .collect(),
            voter_replicas: self.list_voter_replicas(),
            is_reconfiguring: self.is_reconfiguring(),
            healthy_voters: collect_voters(Readiness::Following),
            ready_voters: collect_voters(Readiness::ReadyToLead),
            rejoin: self.get_rejoin_status(context),
            last_log_id: self.get_last_log_id(),
            applied_index: self.raft.raft_log.applied,
        }
    }

    /// Performs everything that the inputs since the last call have made due.
    pub fn advance(&mut self, context: &mut Context) {
        self.observe_syncs(context);
        self.update_leadership(context);
        self.write_changes(context);
        self.apply_committed_entries(context);
        self.advance_rejoin(context);
        if self.handover.is_some() {
            self.advance_handover(context);
        }
        if self.leadership.is_some() {
            self.reconfigure(context);
            self.write_changes(context);
            self.send_appends(context);
            self.advance_reads(context);
            self.resign_if_required(context);
        }
        if self.leadership.is_none() {
            self.advance_election(context);
            self.update_leadership(context);
            self.write_changes(context);
        }
        self.send_raft_messages(context);
        self.report_changes(context);
        self.compact_log(context);
        self.queue_snapshot(context);
        self.await_required_syncs(context);
    }

    /// Sends `raft`'s messages. A leader's leave in parallel with its own sync; all others
    /// promise durable state and wait for it.
    fn send_raft_messages(&mut self, context: &mut Context) {
        let is_leader = self.raft.state == StateRole::Leader;
        let batch = if is_leader {
            self.leader_barrier_batch
        } else {
            self.last_write_batch
        };
        let readiness = self.get_readiness(context);
        let mut messages = std::mem::take(&mut self.raft.msgs);
        for mut message in messages.drain(..) {
            let Some(receiver) = self.find_member(message.to) else {
                continue;
            };
            if message.msg_type == MessageType::MsgAppend {
                // `raft` leaves this field of an append unused.
                message.commit_term = self.raft.store().get_base_index();
            }
            if message.to == self.raft.leader_id {
                self.reported_readiness = Some(readiness);
            }
            self.send_to_replica(
                context,
                batch,
                receiver,
                ReplicaMessage::Raft {
                    readiness,
                    message: message.into(),
                },
            );
        }
        self.raft.msgs = messages;
    }

    fn send_to_replica(
        &self,
        context: &mut Context,
        batch: u64,
        receiver: Member,
        message: ReplicaMessage,
    ) {
        let message = GroupMessage::Replica {
            from: self.get_id(),
            to: receiver.replica,
            message,
        };
        context.send_after_sync(batch, receiver.node, self.group, message);
    }

    fn send_follower_status(&self, context: &mut Context, receiver: Member) {
        let has_leader = self.raft.leader_id != raft::INVALID_ID;
        let status = ReplicaMessage::FollowerStatus {
            readiness: self.get_readiness(context),
            has_leader,
        };
        // The status follows earlier replies, whose readiness it replaces, unless the disk stalls.
        let batch = if context.is_disk_stalled {
            0
        } else {
            self.last_write_batch
        };
        self.send_to_replica(context, batch, receiver, status);
    }

    fn report_changes(&mut self, context: &mut Context) {
        let route = (self.raft.leader_id, self.membership.id);
        if route != self.reported_route && self.is_initialized() {
            self.reported_route = route;
            context.has_route_changes = true;
            context
                .events
                .push_back(GroupEvent::RouteChanged { group: self.group });
        }
        let readiness = Some(self.get_readiness(context));
        if self.leadership.is_none()
            && self.reported_readiness != readiness
            && let Some(leader) = self.find_member(self.raft.leader_id)
        {
            self.reported_readiness = readiness;
            self.send_follower_status(context, leader);
        }
    }

    /// Returns whether no message arrived since the last call. An idle follower then asks its
    /// leader to confirm both their roles, because the last message about them may have been lost.
    pub fn check_idle(&mut self, context: &mut Context) -> bool {
        let is_idle = !std::mem::take(&mut self.has_received_message);
        if is_idle && let Some(leader) = self.find_member(self.raft.leader_id) {
            self.send_follower_status(context, leader);
        }
        is_idle
    }
}
