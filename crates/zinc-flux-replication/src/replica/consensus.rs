//! The Raft state of one replica and the members that it refers to, on which all other parts act.
//!
//! Invariant: `raft` sees no message that would make it panic, and its configuration equals
//! `membership`.

use bytes::Bytes;
use raft::eraftpb::{Entry, HardState, Message, MessageType};
use raft::{Progress, Raft, RaftState, StateRole};

use crate::context::Context;
use crate::disk::Vote;
use crate::log::MemoryLog;
use crate::membership::{Member, Membership, collect_nodes};
use crate::message::{
    GroupMessage, ReplicaMessage, ReplicaReport, build_entry, decode_membership, encode_value,
    is_membership_entry,
};
use crate::{GroupEvent, GroupId, LogId, MessageError, NodeId, ReplicaId, Route};

const MAX_APPEND_BYTES: u64 = 1 << 20;
const MAX_IN_FLIGHT_APPEND_COUNT: usize = 128;
const MAX_UNLISTED_SENDER_COUNT: usize = 8;

pub(super) struct Consensus {
    pub group: GroupId,
    pub raft: Raft<MemoryLog>,
    /// The last applied configuration. It has no voters until the first snapshot arrives.
    pub membership: Membership,
    /// Recent senders that `membership` does not list, so that replies can reach them.
    unlisted_senders: Vec<Member>,
}

fn is_internal_entry(entry: &Entry) -> bool {
    is_membership_entry(entry) || entry.data.is_empty()
}

/// Delivers `entry` unless it is internal.
pub(super) fn deliver_entry(context: &mut Context, group: GroupId, entry: &Entry) {
    if !is_internal_entry(entry) {
        let id = LogId {
            term: entry.term,
            index: entry.index,
        };
        let data = entry.data.clone();
        (context.events).push_back(GroupEvent::Committed { group, id, data });
    }
}

/// Returns the entry that a vote request or a `MsgTimeoutNow` names.
pub(super) fn get_log_id(message: &Message) -> LogId {
    LogId {
        term: message.log_term,
        index: message.index,
    }
}

fn decode_membership_entry(entry: &Entry) -> Membership {
    decode_membership(&entry.data).expect("entries are validated on receipt")
}

impl Consensus {
    /// Builds a follower that has applied `log` up to `applied_index`.
    pub fn new(
        group: GroupId,
        vote: Vote,
        mut log: MemoryLog,
        membership: Membership,
        applied_index: u64,
    ) -> Self {
        let hard_state = HardState {
            term: vote.term,
            vote: vote.candidate,
            commit: applied_index,
            ..HardState::default()
        };
        log.initial_state = RaftState::new(hard_state, membership.to_conf_state());
        let config = raft::Config {
            id: vote.replica.0,
            applied: applied_index,
            max_size_per_msg: MAX_APPEND_BYTES,
            max_inflight_msgs: MAX_IN_FLIGHT_APPEND_COUNT,
            // Without ticks, this only makes a replica ignore vote requests while it has a leader.
            check_quorum: true,
            pre_vote: true,
            // Followers learn the commit index from the next append.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raft = Raft::new(&config, log, &logger);
        Self {
            group,
            raft: raft.expect("the configuration and the membership are valid"),
            membership,
            unlisted_senders: Vec::new(),
        }
    }

    pub fn get_id(&self) -> ReplicaId {
        ReplicaId(self.raft.id)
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

    pub fn find_member(&self, replica: u64) -> Option<Member> {
        let mut members = self.membership.iter_members().chain(&self.unlisted_senders);
        members.find(|member| member.replica.0 == replica).copied()
    }

    pub fn find_leader(&self) -> Option<Member> {
        self.find_member(self.raft.leader_id)
    }

    /// Whether this node's disk is slow and that of another voter is measurably faster.
    pub fn has_faster_voter(&self, context: &Context) -> bool {
        (self.membership.voters.iter()).any(|voter| context.has_faster_disk(voter.node))
    }

    pub fn record_sender(&mut self, sender: Member) {
        if self.find_member(sender.replica.0).is_none() {
            if self.unlisted_senders.len() == MAX_UNLISTED_SENDER_COUNT {
                self.unlisted_senders
                    .retain(|member| member.replica.0 == self.raft.leader_id);
            }
            self.unlisted_senders.push(sender);
        }
    }

    pub fn iter_unlisted_senders(&self) -> impl Iterator<Item = &Member> {
        self.unlisted_senders.iter()
    }

    pub fn get_progress(&self, replica: ReplicaId) -> &Progress {
        (self.raft.prs().get(replica.0)).expect("raft tracks every member")
    }

    pub fn get_progress_mut(&mut self, replica: ReplicaId) -> &mut Progress {
        (self.raft.mut_prs().get_mut(replica.0)).expect("raft tracks every member")
    }

    pub fn get_route(&self) -> Route {
        Route {
            leader: self.find_leader().map(|leader| leader.node),
            term: self.raft.term,
            voters: collect_nodes(self.membership.iter_voters()),
            membership_id: self.membership.id,
        }
    }

    /// Returns the last configuration in the written log, committed or not.
    pub fn find_latest_membership(&self) -> Membership {
        let log = &self.raft.raft_log;
        let entry = (log.store.iter_after(log.applied)).rfind(|entry| is_membership_entry(entry));
        entry.map_or_else(|| self.membership.clone(), decode_membership_entry)
    }

    /// Iterates over the written entries that [`deliver_entry`] would deliver once they are committed.
    pub fn iter_undelivered_entries(&self) -> impl Iterator<Item = (u64, &Bytes)> {
        let log = &self.raft.raft_log;
        (log.store.iter_after(log.applied))
            .filter(|entry| !is_internal_entry(entry))
            .map(|entry| (entry.index, &entry.data))
    }

    /// Describes the written state. The caller holds it back until that state is synced.
    pub fn build_report(&self) -> ReplicaReport {
        ReplicaReport {
            replica: self.get_id(),
            term: self.raft.term,
            last_log_id: self.raft.store().get_last_id(),
            committed_membership: self.membership.clone(),
            latest_membership: self.find_latest_membership(),
        }
    }

    /// Rejects a message that claims an entry which this log cannot hold.
    pub fn check_log_bounds(&self, message: &Message) -> Result<(), MessageError> {
        let last_index = self.raft.raft_log.last_index();
        let is_invalid = match message.msg_type {
            MessageType::MsgAppend => message.log_term == 0,
            MessageType::MsgHeartbeat => {
                message.term >= self.raft.term && message.commit > last_index
            }
            MessageType::MsgAppendResponse => {
                self.raft.state == StateRole::Leader
                    && message.term == self.raft.term
                    && message.index > last_index
            }
            _ => false,
        };
        if is_invalid {
            Err(MessageError::InvalidLogPosition {
                message_type: message.msg_type,
                index: message.index,
                commit_index: message.commit,
                last_index,
            })
        } else {
            Ok(())
        }
    }

    pub fn step_raft(&mut self, message: Message) {
        (self.raft.step(message)).expect("only proposals fail, and they are not stepped");
    }

    /// Makes this replica a follower without a leader, in its current term.
    pub fn become_follower(&mut self) {
        let term = self.raft.term;
        self.raft.become_follower(term, raft::INVALID_ID);
    }

    /// Appends to the leader's log. The next `advance` writes and sends all new entries together.
    pub fn append_entry(&mut self, is_membership: bool, data: Bytes) -> LogId {
        let entry = build_entry(LogId::default(), is_membership, data);
        let is_appended = self.raft.append_entry(&mut [entry]);
        assert!(is_appended, "raft has no limit on uncommitted entries");
        LogId {
            term: self.raft.term,
            index: self.raft.raft_log.last_index(),
        }
    }

    pub fn propose_membership(&mut self, mut membership: Membership) {
        let (current, raft) = (&self.membership, &self.raft);
        assert!(
            raft.state == StateRole::Leader
                && raft.apply_to_current_term()
                && !raft.has_pending_conf(),
            "group {}: {membership:?} is proposed before a commit in term {} or beside a pending change",
            self.group,
            raft.term
        );
        // Only the entry that enters a joint configuration changes the voters.
        let kept_voters = match membership.is_joint() && !current.is_joint() {
            true => &membership.outgoing_voters,
            false => &membership.voters,
        };
        assert!(
            *kept_voters == current.voters,
            "group {}: {membership:?} skips a joint configuration after {current:?}",
            self.group
        );
        membership.id = LogId {
            term: self.raft.term,
            index: self.raft.raft_log.last_index() + 1,
        };
        self.raft.pending_conf_index = self.append_entry(true, encode_value(&membership)).index;
    }

    /// Delivers committed entries up to the next membership change, which it applies. Returns the
    /// replaced configuration, if any.
    ///
    /// Committed entries are durable on a quorum, so only a membership change waits for the local disk.
    pub fn apply_entries(&mut self, context: &mut Context) -> Option<Membership> {
        let log = &mut self.raft.raft_log;
        while log.applied < log.committed {
            let entry = log.store.iter_after(log.applied).next();
            let entry = entry.expect("committed entries are written");
            if is_membership_entry(entry) {
                let membership =
                    (entry.index <= log.persisted).then(|| decode_membership_entry(entry))?;
                log.applied += 1;
                return Some(self.replace_membership(membership));
            }
            deliver_entry(context, self.group, entry);
            log.applied += 1;
        }
        None
    }

    fn replace_membership(&mut self, membership: Membership) -> Membership {
        let change = self.membership.to_conf_change(&membership);
        let state = self.raft.apply_conf_change(&change);
        let state = state.expect("a committed membership follows from its predecessor");
        assert_eq!(
            state.voters.len(),
            membership.voters.len(),
            "raft disagrees with {membership:?}"
        );
        std::mem::replace(&mut self.membership, membership)
    }

    /// Queues a Raft heartbeat for one follower. Its reply resumes replication to it.
    pub fn send_heartbeat(&mut self, replica: ReplicaId) {
        let message_count = self.raft.msgs.len();
        self.raft.ping();
        let heartbeat =
            (self.raft.msgs.drain(message_count..)).find(|message| message.to == replica.0);
        self.raft.msgs.extend(heartbeat);
    }

    /// Drops the queued Raft messages for `node`.
    pub fn discard_messages(&mut self, node: NodeId) {
        let mut messages = std::mem::take(&mut self.raft.msgs);
        messages.retain(|message| {
            (self.find_member(message.to)).is_some_and(|receiver| receiver.node != node)
        });
        self.raft.msgs = messages;
    }

    /// Sends `message` to `receiver` once `batch` is synced.
    pub fn send_message(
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
}
