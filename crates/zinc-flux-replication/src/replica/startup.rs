//! The states in which a replica starts: first of its group, empty, restored or read.
//!
//! Invariant: only this node mints its replica IDs, and a replica whose ID is not new rejoins.

use zinc_flux_storage::{GroupSnapshot, LogEntry};

use super::consensus::{Consensus, deliver_entry};
use super::rejoin::Rejoin;
use super::writer::{LogWriter, deliver_state, install_snapshot};
use crate::context::Context;
use crate::disk::Vote;
use crate::log::MemoryLog;
use crate::membership::{Member, Membership};
use crate::message::{build_entry, decode_membership, is_membership_entry};
use crate::{GroupId, LoadedSnapshot, LogId, MessageError, NodeId, ReplicaId};

/// The position of a group's initial snapshot.
const INITIAL_LOG_ID: LogId = LogId { term: 1, index: 1 };

/// The parts of a replica that depend on how it starts.
pub(crate) struct InitialState {
    pub(super) consensus: Consensus,
    pub(super) writer: LogWriter,
    pub(super) rejoin: Rejoin,
}

fn build_empty_consensus(group: GroupId, replica: ReplicaId, base_id: LogId) -> Consensus {
    let membership = Membership {
        id: base_id,
        ..Membership::default()
    };
    let vote = Vote::new(replica, 0);
    Consensus::new(group, vote, MemoryLog::default(), membership, 0)
}

impl InitialState {
    /// Writes the state of a replica whose ID is new, and which therefore needs no rejoin.
    fn write_new(context: &mut Context, mut consensus: Consensus) -> Self {
        let mut writer = LogWriter::default();
        writer.write_changes(context, &mut consensus);
        Self {
            consensus,
            writer,
            rejoin: Rejoin::default(),
        }
    }

    /// Creates the only voter of a new group, whose state is `snapshot`.
    pub fn create_first(
        context: &mut Context,
        group: GroupId,
        min_term: u64,
        snapshot: LoadedSnapshot,
        nodes: &[NodeId],
    ) -> Self {
        let id = LogId {
            term: min_term.max(INITIAL_LOG_ID.term),
            ..INITIAL_LOG_ID
        };
        let replica = context.allocate_replica_id();
        let node = context.config.node_id;
        let membership = Membership::with_single_voter(id, Member { replica, node }, nodes);
        let vote = Vote::new(replica, id.term);
        let log = MemoryLog::new(id, &snapshot.stored);
        let mut consensus = Consensus::new(group, vote, log, membership, id.index);
        install_snapshot(context, &mut consensus, id, snapshot);
        Self::write_new(context, consensus)
    }

    /// Creates a replica without state, which a leader may add to the configuration `base_id`.
    pub fn create_empty(context: &mut Context, group: GroupId, base_id: LogId) -> Self {
        let replica = context.allocate_replica_id();
        Self::write_new(context, build_empty_consensus(group, replica, base_id))
    }

    /// Creates `replica`, a voter of `membership` that this node has lost, without state.
    pub fn restore_lost(group: GroupId, replica: ReplicaId, membership: &Membership) -> Self {
        Self {
            consensus: build_empty_consensus(group, replica, membership.id),
            writer: LogWriter::default(),
            rejoin: Rejoin::start_restoration(replica, membership),
        }
    }

    /// Restores a replica from disk, delivers its committed state and starts its rejoin.
    pub fn recover(
        context: &mut Context,
        group: GroupId,
        vote: Vote,
        (snapshot, loaded): (GroupSnapshot, LoadedSnapshot),
        entries: Vec<LogEntry>,
        commit_index: u64,
    ) -> Result<Self, MessageError> {
        let mut membership = decode_membership(&snapshot.header)?;
        let GroupSnapshot { term, index, .. } = snapshot;
        let mut log = MemoryLog::new(LogId { term, index }, &loaded.stored);
        deliver_state(context, group, index, loaded);
        let mut applied_index = index;
        for stored in entries {
            let id = LogId {
                term: stored.term,
                index: stored.index,
            };
            let entry = build_entry(id, stored.kind != 0, stored.data);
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
        Ok(Self {
            consensus: Consensus::new(group, Vote { term, ..vote }, log, membership, applied_index),
            writer: LogWriter::new(Some(vote), applied_index),
            rejoin: Rejoin::start(),
        })
    }
}
