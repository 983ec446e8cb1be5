//! The leader's side of log replication: appends, follower progress and retransmission.
//!
//! Invariant: what an older incarnation of a follower acknowledged never counts towards a commit
//! once a newer one is accepted, because its disk may have been rolled back.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};
use zinc_flux_storage::GroupSnapshot;

use super::upload::Upload;
use crate::context::Context;
use crate::lazy::CommitCheck;
use crate::membership::{FULL_VOTER_COUNT, Member, Membership};
use crate::message::{ChunkId, Readiness, ReplicaMessage, build_snapshot};
use crate::peers::PeerChange;
use crate::replica::consensus::Consensus;
use crate::{LogId, NodeId, ReplicaId};

/// The time after which an unacknowledged snapshot is sent again to a follower that responds.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(1);
/// During a handover, more unacknowledged data than this is left to the regular retransmission.
const MAX_RESEND_BYTES: usize = 256 << 10;
/// A lazy follower gets its deferred entries early once they have about this size.
const MAX_DEFERRED_BYTES: u64 = 128 << 10;
/// A follower whose node is silent for longer catches up from a snapshot.
const MAX_RETENTION_SILENCE: Duration = Duration::from_secs(5);
/// Nodes with large regions, and so with a group allowance, also take longer to restart.
const RETENTION_ALLOWANCE_MULTIPLE: u32 = 4;

/// What a leader knows of a follower, besides `raft`'s progress.
#[derive(Debug)]
struct Follower {
    member: Member,
    readiness: Readiness,
    /// The last entry that the lazy scheduler holds back from it.
    deferred_index: Option<u64>,
    /// When its snapshot counts as lost, if it answers heartbeats without acknowledging it.
    snapshot_deadline: Duration,
    /// Present while it may download the blobs of its snapshot.
    upload: Option<Box<Upload>>,
    /// Whether it has asked for a snapshot, although it may have the log.
    needs_repair: bool,
    /// The matched index at the last retransmission check, if a reply was outstanding then.
    stalled_index: Option<u64>,
    /// The first of the consecutive retransmission checks at which it was probing.
    probing_start_time: Option<Duration>,
}

impl Follower {
    fn new(member: Member) -> Self {
        Self {
            member,
            readiness: Readiness::Lagging,
            deferred_index: None,
            snapshot_deadline: Duration::ZERO,
            upload: None,
            needs_repair: false,
            stalled_index: None,
            probing_start_time: None,
        }
    }

    fn renew_snapshot_deadline(&mut self, context: &Context) {
        let response_time = (context.peers).get_response_time(context.now, self.member.node);
        self.snapshot_deadline = context.now + SNAPSHOT_TIMEOUT + 2 * response_time;
    }

    fn accepts_entries(&self, context: &Context) -> bool {
        self.readiness >= Readiness::Lagging && context.peers.is_reachable(self.member.node)
    }

    fn has_pending_entries(&self, consensus: &Consensus) -> bool {
        let progress = consensus.get_progress(self.member.replica);
        let is_probe_due = progress.state == ProgressState::Probe && progress.matched == 0;
        !progress.is_paused()
            && (is_probe_due || progress.next_idx <= consensus.raft.raft_log.last_index())
    }

    fn send_pending_entries(&self, consensus: &mut Consensus) {
        let progress = consensus.get_progress(self.member.replica);
        assert!(
            progress.matched < progress.next_idx
                && progress.matched <= consensus.raft.raft_log.last_index(),
            "group {}: {progress:?} of {:?} is outside the log",
            consensus.group,
            self.member
        );
        while self.has_pending_entries(consensus) {
            let message_count = consensus.raft.msgs.len();
            consensus.raft.send_append(self.member.replica.0);
            if consensus.raft.msgs.len() == message_count {
                // The follower waits for a snapshot.
                break;
            }
            // `raft` awaits the reply to a probe only if the probe carries entries.
            let progress = consensus.get_progress_mut(self.member.replica);
            if progress.state == ProgressState::Probe {
                progress.pause();
            }
        }
    }

    /// Makes the unacknowledged entries pending again if they are small. That saves the round trip in
    /// which the follower would report a gap.
    fn rewind_small_suffix(&self, consensus: &mut Consensus) {
        let progress = consensus.get_progress(self.member.replica);
        if progress.state == ProgressState::Replicate
            && is_small_suffix(consensus, progress.matched)
        {
            let progress = consensus.get_progress_mut(self.member.replica);
            progress.next_idx = progress.matched + 1;
            progress.ins.reset();
        }
    }

    /// Sends what the follower has not acknowledged. Until it reports a gap, entries that were
    /// already sent are represented by an empty append, so a slow follower gets no second copy.
    fn resend_entries(&self, consensus: &mut Consensus) {
        let replica = self.member.replica;
        let (log, progress) = (&consensus.raft.raft_log, consensus.get_progress(replica));
        if progress.matched == log.last_index() {
            return;
        }
        match progress.state {
            ProgressState::Replicate if !self.has_pending_entries(consensus) => {
                consensus.raft.send_append(replica.0)
            }
            ProgressState::Probe if progress.paused => {
                let is_small = is_small_suffix(consensus, progress.next_idx - 1);
                let is_queued = consensus.raft.msgs.iter().any(|message| {
                    message.to == replica.0 && message.msg_type == MessageType::MsgAppend
                });
                if is_small && !is_queued {
                    consensus.get_progress_mut(replica).resume();
                }
            }
            _ => {}
        }
        self.send_pending_entries(consensus);
    }

    fn awaits_reply(&self, consensus: &Consensus) -> bool {
        let progress = consensus.get_progress(self.member.replica);
        progress.state != ProgressState::Replicate
            || self.upload.is_some()
            || progress.matched + 1 < progress.next_idx
            || progress.committed_index < consensus.membership.id.index
            || self.readiness < Readiness::Following
            || consensus.raft.pending_read_count() > 0
    }
}

/// Every member but the leader.
#[derive(Debug, Default)]
pub(in crate::replica) struct Followers {
    followers: Vec<Follower>,
}

impl Followers {
    pub fn update_members(&mut self, consensus: &Consensus) {
        let membership = &consensus.membership;
        (self.followers).retain(|follower| membership.contains(follower.member.replica));
        for &member in membership.iter_members() {
            if member.replica != consensus.get_id() && self.find_follower(&member).is_none() {
                self.followers.push(Follower::new(member));
            }
        }
    }

    fn find_follower(&self, member: &Member) -> Option<&Follower> {
        (self.followers.iter()).find(|follower| follower.member == *member)
    }

    fn find_follower_mut(&mut self, replica: ReplicaId) -> Option<&mut Follower> {
        (self.followers.iter_mut()).find(|follower| follower.member.replica == replica)
    }

    pub fn set_readiness(&mut self, replica: ReplicaId, readiness: Readiness) {
        if let Some(follower) = self.find_follower_mut(replica) {
            follower.readiness = readiness;
        }
    }

    pub fn get_readiness(&self, member: &Member) -> Readiness {
        (self.find_follower(member)).map_or(Readiness::Missing, |follower| follower.readiness)
    }

    /// Whether `member` is a follower that last reported less than `readiness`.
    pub fn is_below(&self, member: &Member, readiness: Readiness) -> bool {
        (self.find_follower(member)).is_some_and(|follower| follower.readiness < readiness)
    }

    /// Returns since when the rejoin of `member` has waited for a peer, if it does.
    pub fn get_probing_start_time(&self, member: &Member) -> Option<Duration> {
        self.find_follower(member)?.probing_start_time
    }

    pub fn has_missing_replica(&self) -> bool {
        (self.followers.iter()).any(|follower| follower.readiness == Readiness::Missing)
    }

    /// Whether `member` is the leader, or a reachable follower that processes appends.
    pub fn is_available(&self, context: &Context, member: &Member) -> bool {
        (self.find_follower(member)).is_none_or(|follower| follower.accepts_entries(context))
    }

    /// Whether `member` is a reachable follower with a matching log and at least `readiness`.
    pub fn is_replicating(
        &self,
        context: &Context,
        consensus: &Consensus,
        member: &Member,
        readiness: Readiness,
    ) -> bool {
        (self.find_follower(member)).is_some_and(|follower| follower.readiness >= readiness)
            && context.peers.is_reachable(member.node)
            && consensus.get_progress(member.replica).state == ProgressState::Replicate
    }

    /// Returns the voter on `node`, or on any other node, that has `readiness` and the longest log.
    pub fn find_successor(
        &self,
        context: &Context,
        consensus: &Consensus,
        node: Option<NodeId>,
        readiness: Readiness,
    ) -> Option<Member> {
        (consensus.membership.voters.iter().copied())
            .filter(|voter| node.is_none_or(|node| node == voter.node))
            .filter(|voter| self.is_replicating(context, consensus, voter, readiness))
            .max_by_key(|voter| (consensus.get_progress(voter.replica).matched, voter.replica))
    }

    /// Returns the ready voter with the longest log among those that have missed an append.
    pub fn find_probed_successor(
        &self,
        context: &Context,
        consensus: &Consensus,
    ) -> Option<Member> {
        let followers = self.followers.iter().filter(|follower| {
            follower.readiness == Readiness::ReadyToLead
                && follower.accepts_entries(context)
                && consensus.membership.voters.contains(&follower.member)
                && consensus.get_progress(follower.member.replica).state == ProgressState::Probe
        });
        (followers.map(|follower| follower.member))
            .max_by_key(|voter| consensus.get_progress(voter.replica).matched)
    }

    /// Whether a follower has synced more entries than the leader.
    pub fn is_any_ahead(&self, consensus: &Consensus) -> bool {
        let persisted_index = consensus.raft.raft_log.persisted;
        (self.followers.iter()).any(|follower| {
            consensus.get_progress(follower.member.replica).matched > persisted_index
        })
    }

    /// Returns the index up to which no follower needs entries.
    pub fn get_unneeded_index(&self, context: &Context, consensus: &Consensus) -> u64 {
        let allowance = context.peers.get_max_group_allowance();
        let max_silence = MAX_RETENTION_SILENCE.max(allowance * RETENTION_ALLOWANCE_MULTIPLE);
        (self.followers.iter().map(|follower| follower.member))
            .filter(|member| context.peers.get_silence(context.now, member.node) < max_silence)
            .map(|member| consensus.get_progress(member.replica))
            .map(|progress| progress.matched.max(progress.pending_snapshot))
            .min()
            .unwrap_or(consensus.raft.raft_log.applied)
    }

    /// Sends new entries. If `permits_lazy_follower`, one of two followers may receive them later.
    pub fn send_appends(
        &mut self,
        context: &mut Context,
        consensus: &mut Consensus,
        permits_lazy_follower: bool,
    ) {
        for index in 0..self.followers.len() {
            let follower = &self.followers[index];
            if follower.has_pending_entries(consensus)
                && follower.accepts_entries(context)
                && !(permits_lazy_follower && self.defer_append(context, consensus, index))
            {
                self.followers[index].send_pending_entries(consensus);
            }
        }
    }

    /// Queues the follower at `index` for a later flush if the other follower suffices for a
    /// commit, and returns whether it did.
    fn defer_append(&mut self, context: &mut Context, consensus: &Consensus, index: usize) -> bool {
        if context.config.lazy_follower_delay.is_zero()
            || self.followers.len() != FULL_VOTER_COUNT - 1
        {
            return false;
        }
        let eager_follower = self.followers[1 - index].member;
        let lazy_node = self.followers[index].member.node;
        // All groups of a leader choose the next node ID, so each node of a replica set is eager once.
        let get_distance = |node: NodeId| node.0.wrapping_sub(context.config.node_id.0);
        if get_distance(lazy_node) <= get_distance(eager_follower.node)
            || !self.is_replicating(context, consensus, &eager_follower, Readiness::Following)
        {
            return false;
        }
        let (group, last_index) = (consensus.group, consensus.raft.raft_log.last_index());
        // The nodes handle a flush in one step each, so it must stay small.
        let sent_index = consensus
            .get_progress(self.followers[index].member.replica)
            .next_idx
            - 1;
        if is_large_flush(consensus, sent_index) {
            return false;
        }
        let previous_index = self.followers[index].deferred_index.replace(last_index);
        if previous_index.is_none() {
            context.lazy_scheduler.defer_group(lazy_node, group);
        }
        if previous_index != Some(last_index) {
            let check = CommitCheck {
                group,
                index: last_index,
                eager_follower: eager_follower.replica,
                lazy_node,
            };
            context.lazy_scheduler.add_commit_check(context.now, check);
        }
        true
    }

    pub fn flush_deferred_entries(
        &mut self,
        context: &Context,
        consensus: &mut Consensus,
        node: NodeId,
    ) {
        for follower in &mut self.followers {
            if follower.member.node == node
                && follower.deferred_index.take().is_some()
                && follower.accepts_entries(context)
            {
                follower.send_pending_entries(consensus);
            }
        }
    }

    pub fn start_hedging(&self, context: &mut Context) {
        for follower in &self.followers {
            (context.lazy_scheduler).start_hedging(context.now, follower.member.node);
        }
    }

    /// Sends each follower what it has not acknowledged, without waiting for a retransmission.
    pub fn resend_entries(&self, context: &Context, consensus: &mut Consensus) {
        for follower in &self.followers {
            if follower.accepts_entries(context) {
                follower.rewind_small_suffix(consensus);
                follower.resend_entries(consensus);
            }
        }
    }

    /// Makes the next snapshot go to `replica` too, unless it is still downloading one.
    pub fn request_repair(&mut self, context: &Context, consensus: &Consensus, replica: ReplicaId) {
        if let Some(follower) = self.find_follower_mut(replica)
            && (follower.upload.is_none() || context.now >= follower.snapshot_deadline)
        {
            follower.needs_repair = true;
            consensus.raft.store().needs_snapshot.set(true);
        }
    }

    /// Sends the manifest of `snapshot` to each follower that needs it and is in its `membership`.
    pub fn send_snapshot(
        &mut self,
        context: &Context,
        consensus: &mut Consensus,
        membership: &Membership,
        snapshot: &GroupSnapshot,
    ) {
        let (term, index, state) = (snapshot.term, snapshot.index, &snapshot.state);
        let mut outgoing = None;
        for follower in &mut self.followers {
            let replica = follower.member.replica;
            let lacks_log = consensus.get_progress(replica).next_idx
                <= consensus.raft.store().get_base_index()
                && follower.has_pending_entries(consensus);
            if !((std::mem::take(&mut follower.needs_repair) | lacks_log)
                && follower.accepts_entries(context)
                && membership.contains(replica))
            {
                continue;
            }
            let (manifest, blobs) = outgoing.get_or_insert_with(|| {
                let data = state.to_manifest().encode().into();
                (
                    build_snapshot(LogId { term, index }, membership, data),
                    Arc::from(&state.blobs[..]),
                )
            });
            follower.renew_snapshot_deadline(context);
            follower.upload = (!state.blobs.is_empty())
                .then(|| Box::new(Upload::new(index, !lacks_log, Arc::clone(blobs))));
            let message_count = consensus.raft.msgs.len();
            if lacks_log {
                consensus.raft.mut_store().outgoing_snapshot = Some(manifest.clone());
                consensus.raft.send_append(replica.0);
                consensus.raft.mut_store().outgoing_snapshot = None;
            } else {
                // `raft` does not learn of it, so the follower keeps receiving entries.
                let message = Message {
                    msg_type: MessageType::MsgSnapshot,
                    to: replica.0,
                    term: consensus.raft.term,
                    snapshot: Some(manifest.clone()).into(),
                    ..Message::default()
                };
                consensus.raft.msgs.push(message);
            }
            for message in &mut consensus.raft.msgs[message_count..] {
                message.context = snapshot.header.clone();
            }
        }
    }

    /// Sends or starts to read `chunks`, unless they are for an abandoned upload.
    pub fn handle_blob_request(
        &mut self,
        context: &mut Context,
        consensus: &Consensus,
        replica: ReplicaId,
        snapshot_index: u64,
        chunks: Vec<ChunkId>,
    ) {
        if let Some(follower) = self.find_follower_mut(replica)
            && let Some(upload) = &mut follower.upload
            && upload.snapshot_index == snapshot_index
        {
            let receiver = follower.member;
            if let Some(chunks) = upload.request_chunks(context, consensus.group, receiver, chunks)
            {
                send_blob_chunks(context, consensus, receiver, chunks);
                follower.renew_snapshot_deadline(context);
            } else {
                follower.upload = None;
            }
        }
    }

    /// Sends the result of a read that [`handle_blob_request`](Self::handle_blob_request) started.
    pub fn send_chunks(
        &mut self,
        context: &mut Context,
        consensus: &Consensus,
        receiver: Member,
        chunks: Vec<(ChunkId, Bytes)>,
    ) {
        let follower = self.find_follower_mut(receiver.replica);
        if let Some(upload) = follower.and_then(|follower| follower.upload.as_mut()) {
            send_blob_chunks(context, consensus, receiver, upload.finish_read(chunks));
        }
    }

    pub fn has_snapshot_in_flight(&self, context: &Context, consensus: &Consensus) -> bool {
        self.followers.iter().any(|follower| {
            (consensus.get_progress(follower.member.replica).state == ProgressState::Snapshot
                || follower.upload.is_some())
                && context.now < follower.snapshot_deadline
                && follower.accepts_entries(context)
        })
    }

    /// Processes a member's response, in the leader's term, to an append or a heartbeat.
    pub fn handle_response(
        &mut self,
        context: &Context,
        consensus: &mut Consensus,
        response: Message,
    ) {
        let (replica, index) = (ReplicaId(response.from), response.index);
        let Some(follower) = self.find_follower_mut(replica) else {
            return;
        };
        let is_acknowledgement =
            response.msg_type == MessageType::MsgAppendResponse && !response.reject;
        consensus.raft.mut_store().withholds_entries =
            follower.deferred_index.is_some() && is_acknowledgement;
        consensus.step_raft(response);
        consensus.raft.mut_store().withholds_entries = false;

        let last_index = consensus.raft.raft_log.last_index();
        let progress = consensus.get_progress_mut(replica);
        // A reordered rejection can move `next_idx` to or below `matched` (raft-rs pull request 557).
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
        // `raft` sends no probe to a follower that has every entry, so none would be acknowledged.
        let is_match_known = progress.matched == last_index
            || (is_acknowledgement && index == progress.matched && index > 0);
        if progress.state == ProgressState::Probe && is_match_known {
            progress.become_replicate();
        } else if progress.state == ProgressState::Snapshot
            && context.now >= follower.snapshot_deadline
        {
            progress.snapshot_failure();
            progress.become_probe();
        }
        let is_installing = progress.state == ProgressState::Snapshot;
        (follower.upload).take_if(|upload| !upload.is_repair && !is_installing);
    }

    pub fn handle_peer_change(
        &mut self,
        consensus: &mut Consensus,
        node: NodeId,
        change: PeerChange,
    ) {
        let next_index = consensus.raft.raft_log.last_index() + 1;
        for follower in (self.followers.iter_mut()).filter(|follower| follower.member.node == node)
        {
            let progress = consensus.get_progress_mut(follower.member.replica);
            (follower.upload).take_if(|_| change == PeerChange::Unreachable);
            match change {
                PeerChange::Restarted => {
                    *follower = Follower::new(follower.member);
                    (progress.matched, progress.committed_index) = (0, 0);
                    progress.become_probe();
                    progress.next_idx = next_index;
                }
                PeerChange::Unreachable if progress.state == ProgressState::Replicate => {
                    progress.become_probe()
                }
                PeerChange::Unreachable => {}
                PeerChange::Reachable => consensus.send_heartbeat(follower.member.replica),
            }
        }
    }

    /// Whether a follower that is not on `ignored_node` owes a reply.
    pub fn awaits_reply(&self, consensus: &Consensus, ignored_node: Option<NodeId>) -> bool {
        self.followers.iter().any(|follower| {
            Some(follower.member.node) != ignored_node && follower.awaits_reply(consensus)
        })
    }

    /// Forgets what earlier retransmission checks have found.
    pub fn reset_retransmissions(&mut self) {
        for follower in &mut self.followers {
            (follower.stalled_index, follower.probing_start_time) = (None, None);
        }
    }

    /// Sends a heartbeat to each follower that has made no progress since the last call.
    pub fn retransmit(&mut self, context: &Context, consensus: &mut Consensus) {
        for follower in &mut self.followers {
            let Member { replica, node } = follower.member;
            (follower.upload).take_if(|_| context.now >= follower.snapshot_deadline);
            let stalled_index =
                (follower.awaits_reply(consensus)).then(|| consensus.get_progress(replica).matched);
            let is_stalled = stalled_index.is_some() && stalled_index == follower.stalled_index;
            if (is_stalled || consensus.raft.pending_read_count() > 0)
                && context.peers.is_reachable(node)
            {
                consensus.send_heartbeat(replica);
            }
            follower.stalled_index = stalled_index;
            follower.probing_start_time = (follower.readiness == Readiness::Probing)
                .then(|| follower.probing_start_time.unwrap_or(context.now));
        }
    }
}

fn send_blob_chunks(
    context: &mut Context,
    consensus: &Consensus,
    receiver: Member,
    chunks: Vec<(ChunkId, Bytes)>,
) {
    for (chunk, data) in chunks {
        let message = ReplicaMessage::BlobChunk { chunk, data };
        consensus.send_message(context, 0, receiver, message);
    }
}

/// Whether the log retains the entries after `index`, and they are cheap to send again.
fn is_small_suffix(consensus: &Consensus, index: u64) -> bool {
    let log = consensus.raft.store();
    index >= log.get_base_index()
        && log
            .iter_after(index)
            .map(|entry| entry.data.len())
            .sum::<usize>()
            <= MAX_RESEND_BYTES
}

/// Returns whether the entries after `index` exceed `MAX_DEFERRED_BYTES`, judged by the smaller of the
/// last two. A single large entry, such as a field checkpoint, may wait.
fn is_large_flush(consensus: &Consensus, index: u64) -> bool {
    let (log, last_index) = (consensus.raft.store(), consensus.raft.raft_log.last_index());
    let entry_count = last_index.saturating_sub(index);
    if entry_count < 2 || last_index < log.get_base_index() + 2 {
        return false;
    }
    let sizes = log
        .iter_after(last_index - 2)
        .map(|entry| entry.data.len() as u64);
    sizes.min().unwrap_or(0) * entry_count > MAX_DEFERRED_BYTES
}
