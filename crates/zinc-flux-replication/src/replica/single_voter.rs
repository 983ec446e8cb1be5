//! The state of a group's only member, from which a creation or a recovery starts.

use bytes::Bytes;

use super::consensus::{Consensus, deliver_entry};
use crate::context::Context;
use crate::disk::Vote;
use crate::membership::{Member, Membership};
use crate::message::{build_entry, encode_value};
use crate::{LogId, NodeId, ReplicaId};

pub(super) fn build_initial_vote(replica: ReplicaId, term: u64) -> Vote {
    Vote {
        replica,
        term,
        candidate: raft::INVALID_ID,
    }
}

/// Returns the vote of `replica`, and the configuration `id` in which it is the only voter.
pub(super) fn create_single_voter(
    context: &Context,
    replica: ReplicaId,
    id: LogId,
    nodes: &[NodeId],
) -> (Vote, Membership) {
    let vote = build_initial_vote(replica, id.term);
    let voter = Member {
        replica,
        node: context.config.node_id,
    };
    (vote, Membership::with_single_voter(id, voter, nodes))
}

/// Takes and commits the written log of `previous`, with `replica` as the only member. Its first
/// leader commits `first_entry`, which is written together with the configuration.
pub(super) fn restart_as_single_voter(
    context: &mut Context,
    previous: &mut Consensus,
    replica: ReplicaId,
    term_increment: u64,
    nodes: &[NodeId],
    first_entry: Option<Bytes>,
) -> Consensus {
    let (group, raft) = (previous.group, &mut previous.raft);
    let mut log = std::mem::take(raft.mut_store());
    for entry in log.iter_after(raft.raft_log.applied) {
        deliver_entry(context, group, entry);
    }
    let id = LogId {
        term: raft.term + term_increment,
        index: log.get_last_id().index + 1,
    };
    let (vote, membership) = create_single_voter(context, replica, id, nodes);
    let next_id = LogId {
        index: id.index + 1,
        ..id
    };
    let configuration = build_entry(id, true, encode_value(&membership));
    let first_entry = first_entry.map(|data| build_entry(next_id, false, data));
    for entry in [configuration].into_iter().chain(first_entry) {
        context.disk.write_entry(group, &entry);
        log.append(entry);
    }
    Consensus::new(group, vote, log, membership, id.index)
}
