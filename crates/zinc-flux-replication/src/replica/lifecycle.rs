//! Creation, recovery from disk and removal of a replica.
//!
//! Invariant: only this node mints its replica IDs, and a replica that was read from disk rejoins.

use bytes::Bytes;
use raft::eraftpb::HardState;
use raft::{Raft, RaftState};
use zinc_flux_storage::{GroupSnapshot, LogEntry};

use super::apply::deliver_entry;
use super::{Rejoin, Replica};
use crate::context::Context;
use crate::disk::{GroupMetadata, Vote};
use crate::log::MemoryLog;
use crate::membership::{Member, Membership};
use crate::message::{build_entry, decode_membership, encode_value, is_membership_entry};
use crate::{GroupEvent, GroupId, LogId, MessageError, NodeId};

/// The position of a group's initial snapshot.
const INITIAL_LOG_ID: LogId = LogId { term: 1, index: 1 };
/// A forced configuration skips this many terms, so that it outranks whatever a lost replica holds.
const FORCED_TERM_INCREMENT: u64 = 1 << 20;
const MAX_APPEND_BYTES: u64 = 1 << 20;
const MAX_IN_FLIGHT_APPEND_COUNT: usize = 128;

/// Builds a follower that has applied `log` up to `applied_index`.
fn build_raft(
    vote: Vote,
    mut log: MemoryLog,
    membership: &Membership,
    applied_index: u64,
) -> Raft<MemoryLog> {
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
    Raft::new(&config, log, &logger).expect("the configuration and the membership are valid")
}

fn mint_vote(context: &mut Context, term: u64) -> Vote {
    Vote {
        replica: context.mint_replica_id(),
        term,
        candidate: raft::INVALID_ID,
    }
}

impl Replica {
    fn new(
        context: &Context,
        group: GroupId,
        raft: Raft<MemoryLog>,
        membership: Membership,
    ) -> Self {
        Self {
            group,
            written_commit_index: raft.raft_log.committed,
            raft,
            membership,
            unlisted_senders: Vec::new(),
            rejoin: Rejoin::default(),
            election_timer: Default::default(),
            leadership: None,
            handover: None,
            snapshot: Default::default(),
            is_host_ready: context.config.is_host_initially_ready || group == GroupId::DIRECTORY,
            reported_readiness: None,
            reported_route: Default::default(),
            written_vote: None,
            last_write_batch: 0,
            unsynced_writes: Default::default(),
            leader_barrier_batch: 0,
            unneeded_index: 0,
            received_entries: Default::default(),
            has_received_message: true,
            is_dirty: false,
            is_retransmit_queued: false,
        }
    }

    /// Creates the only voter of a new group, whose state is `data`.
    pub fn create_first(
        context: &mut Context,
        group: GroupId,
        data: Bytes,
        nodes: &[NodeId],
    ) -> Self {
        let vote = mint_vote(context, INITIAL_LOG_ID.term);
        let voter = Member {
            replica: vote.replica,
            node: context.config.node_id,
        };
        let membership = Membership::with_single_voter(INITIAL_LOG_ID, voter, nodes);
        let raft = build_raft(
            vote,
            MemoryLog::new(INITIAL_LOG_ID),
            &membership,
            INITIAL_LOG_ID.index,
        );
        let mut replica = Self::new(context, group, raft, membership);
        replica.install_snapshot(context, INITIAL_LOG_ID, data);
        replica.write_changes(context);
        replica
    }

    /// Creates a replica without state, which a leader may add to the configuration `base_id`.
    pub fn create_empty(context: &mut Context, group: GroupId, base_id: LogId) -> Self {
        let membership = Membership {
            id: base_id,
            ..Membership::default()
        };
        let raft = build_raft(mint_vote(context, 0), MemoryLog::default(), &membership, 0);
        Self::new(context, group, raft, membership)
    }

    /// Restores a replica from disk, delivers its committed state and starts its rejoin.
    pub fn recover(
        context: &mut Context,
        group: GroupId,
        vote: Vote,
        snapshot: GroupSnapshot,
        entries: Vec<LogEntry>,
        commit_index: u64,
    ) -> Result<Self, MessageError> {
        let mut membership = decode_membership(&snapshot.header)?;
        let mut log = MemoryLog::new(LogId {
            term: snapshot.term,
            index: snapshot.index,
        });
        let snapshot_bytes = snapshot.data.len();
        context.events.push_back(GroupEvent::StateLoaded {
            group,
            index: snapshot.index,
            data: snapshot.data,
        });
        let mut applied_index = snapshot.index;
        for stored in entries {
            let entry = build_entry(
                LogId {
                    term: stored.term,
                    index: stored.index,
                },
                stored.kind != 0,
                stored.data,
            );
            let change = is_membership_entry(&entry)
                .then(|| decode_membership(&entry.data))
                .transpose()?;
            if entry.index <= commit_index {
                applied_index = entry.index;
                membership = change.unwrap_or(membership);
                deliver_entry(context, group, &entry);
            }
            log.append(entry);
        }
        let term = vote.term.max(log.get_last_id().term);
        let raft = build_raft(Vote { term, ..vote }, log, &membership, applied_index);
        let mut replica = Self::new(context, group, raft, membership);
        replica.written_vote = Some(vote);
        replica.snapshot.size_bytes = snapshot_bytes;
        replica.rejoin = Rejoin::start();
        Ok(replica)
    }

    /// Commits the whole local log and continues as the only voter, under a new replica ID. The
    /// old ID leaves no tombstone, so the lost replicas cannot rejoin each other if they return.
    pub fn force_single_voter(&mut self, context: &mut Context, nodes: &[NodeId]) {
        self.step_down(context);
        self.write_changes(context);
        let mut log = std::mem::take(self.raft.mut_store());
        for entry in log.iter_after(self.raft.raft_log.applied) {
            deliver_entry(context, self.group, entry);
        }
        let vote = mint_vote(context, self.raft.term + FORCED_TERM_INCREMENT);
        let id = LogId {
            term: vote.term,
            index: log.get_last_id().index + 1,
        };
        let voter = Member {
            replica: vote.replica,
            node: context.config.node_id,
        };
        self.membership = Membership::with_single_voter(id, voter, nodes);
        let entry = build_entry(id, true, encode_value(&self.membership));
        context.disk.write_entry(self.group, &entry);
        log.append(entry);
        self.raft = build_raft(vote, log, &self.membership, id.index);
        self.rejoin = Rejoin::default();
        self.election_timer = Default::default();
        self.handover = None;
        self.write_changes(context);
    }

    /// Deletes the replica's data, because the committed `membership` excludes it.
    pub fn remove(mut self, context: &mut Context, membership: &Membership) {
        self.step_down(context);
        self.write_changes(context);
        let mut tombstone = self.build_report();
        // The committed entry stands for the log up to it, which this replica may not have received.
        tombstone.last_log_id = tombstone.last_log_id.max(membership.id);
        tombstone.committed_membership = membership.clone();
        tombstone.latest_membership = membership.clone();
        context.tombstones.insert(self.group, tombstone.clone());
        context.disk.write_metadata(
            self.group,
            &GroupMetadata {
                vote: None,
                tombstone: Some(tombstone),
            },
        );
        context.disk.wal.clear_log(self.group.0);
        context.has_route_changes = true;
        context
            .events
            .push_back(GroupEvent::ReplicaRemoved { group: self.group });
    }
}
