//! The set of a node's replicas, and the calls that drive it.
//!
//! Invariant: work per call is proportional to the groups that received input. No periodic check
//! visits an idle group, and what concerns every group is spread over [`sweeps`].

mod dispatch;
mod format;
mod operations;
mod periodic;
mod replica_set;
mod role_digests;
mod schedule;
mod slice_window;
mod store_jobs;
mod sweeps;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use zinc_flux_blob::BlobError;
use zinc_flux_storage::{Recovered, RecoveredGroup, Wal, WriteBatch};

pub use self::operations::GroupError;
use self::periodic::PeriodicChecks;
use self::replica_set::ReplicaSet;
use self::store_jobs::StoreMaintenance;
use self::sweeps::Sweeps;
use crate::context::Context;
use crate::disk::{Disk, GroupMetadata, Vote};
use crate::frame_phase::FramePhase;
use crate::peers::Peers;
use crate::replica::{InitialState, Replica};
use crate::{
    GroupEvent, GroupId, LoadedSnapshot, MessageError, NodeId, Outbox, ReplicationConfig,
    ReplicationCounters,
};

/// The key of the node value that holds the peers' incarnations. Callers use other keys.
const INCARNATION_HISTORY_KEY: u32 = u32::MAX;
/// A larger batch is written at once, because it would lengthen the sync that it joined.
const MAX_WAITING_BATCH_BYTES: usize = 256 << 10;

/// Stored replication state that passed its checksum but cannot be decoded.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    /// The state of one group.
    #[error("the stored state of group {0} cannot be decoded: {1}")]
    Group(GroupId, MessageError),
    /// A blob of one group, which no other replica can replace.
    #[error("the stored state of group {0} is unreadable: {1}")]
    Blob(GroupId, BlobError),
    /// The incarnations of the peers.
    #[error("the stored peer incarnations cannot be decoded: {0}")]
    Incarnations(#[from] postcard::Error),
}

/// Selects groups by their ID and the term of their configuration.
type GroupFilter = Box<dyn Fn(GroupId, u64) -> bool + Send + Sync>;

/// All Raft groups of one node.
pub struct Replication {
    context: Context,
    groups: ReplicaSet,
    /// Leaders with entries that wait for `flush_staged_entries`.
    staged_groups: Vec<GroupId>,
    /// Leaders whose staged entries the next `process` writes and sends.
    flushed_groups: Vec<GroupId>,
    frame_phase: FramePhase,
    /// The leader whose entries since the last `process` may wait for the next frame's sync.
    lazy_sender: Option<NodeId>,
    are_checkpoints_paused: bool,
    /// Leaders that wait for a reply.
    retransmit_groups: Vec<GroupId>,
    /// Leaders that have left the snapshot queue and are not finished.
    snapshot_senders: Vec<GroupId>,
    periodic_checks: PeriodicChecks,
    store_maintenance: StoreMaintenance,
    sweeps: Sweeps,
    is_superseded: bool,
    is_frozen: bool,
    is_deleted: GroupFilter,
}

impl Replication {
    /// Restores the replicas in `recovered`. Their state is delivered as events.
    pub fn new(
        config: ReplicationConfig,
        wal: Wal,
        recovered: Recovered,
        now: Duration,
    ) -> Result<Self, RecoveryError> {
        let history = recovered.node_values.get(&INCARNATION_HISTORY_KEY);
        let history = history.map(|data| postcard::from_bytes(data)).transpose()?;
        let mut random = fastrand::Rng::with_seed(config.seed);
        let versions = crate::FormatVersions {
            active: wal.get_format_version(),
            supported: wal.get_max_format_version(),
        };
        let mut context = Context {
            now,
            peers: Peers::new(config.node_id, history.unwrap_or_default(), random.fork()),
            random,
            disk: Disk::new(wal),
            has_truncated_log: recovered.corruption.is_some(),
            config,
            slow_sync_start: None,
            stalled_check_count: 0,
            has_route_changes: true,
            lazy_scheduler: Default::default(),
            tombstones: Default::default(),
            timers: Default::default(),
            snapshot_queue: Default::default(),
            damaged_groups: Default::default(),
            store_tasks: Default::default(),
            events: Default::default(),
            counters: Default::default(),
        };
        context.peers.outbox.versions = versions;
        let mut replication = Self {
            frame_phase: FramePhase::new(context.config.sync_merge_delay),
            context,
            groups: ReplicaSet::default(),
            staged_groups: Vec::new(),
            flushed_groups: Vec::new(),
            lazy_sender: None,
            are_checkpoints_paused: false,
            retransmit_groups: Vec::new(),
            snapshot_senders: Vec::new(),
            store_maintenance: StoreMaintenance::new(now),
            periodic_checks: PeriodicChecks::default(),
            sweeps: Sweeps::default(),
            is_superseded: false,
            is_frozen: false,
            is_deleted: Box::new(|_, _| false),
        };
        replication.restore_groups(recovered.groups)?;
        Ok(replication)
    }

    fn restore_groups(
        &mut self,
        groups: BTreeMap<u32, RecoveredGroup>,
    ) -> Result<(), RecoveryError> {
        let snapshots = groups.iter().map(|(&key, stored)| {
            let state = stored
                .snapshot
                .as_ref()
                .map(|snapshot| snapshot.state.clone());
            (GroupId(key), state.unwrap_or_default())
        });
        let (store, config) = (self.get_blob_store().clone(), &self.context.config);
        let results = LoadedSnapshot::load_all(&store, config.decode_state, snapshots.collect());
        for ((key, mut stored), result) in groups.into_iter().zip(results) {
            let group = GroupId(key);
            let loaded = match result {
                Ok(loaded) => loaded,
                Err(error) => {
                    let mut blobs = (stored.snapshot.take().into_iter())
                        .flat_map(|snapshot| snapshot.state.blobs);
                    if self.context.config.is_one_node_world
                        || !blobs.any(|blob| store.is_damaged(&blob))
                    {
                        return Err(RecoveryError::Blob(group, error));
                    }
                    tracing::warn!(group = key, %error, "the replica is replaced, because its state is damaged");
                    self.context.disk.wal.clear_log(key);
                    Bytes::new().into()
                }
            };
            (self.restore_group(group, stored, loaded))
                .map_err(|error| RecoveryError::Group(group, error))?;
        }
        Ok(())
    }

    fn restore_group(
        &mut self,
        group: GroupId,
        stored: RecoveredGroup,
        loaded: LoadedSnapshot,
    ) -> Result<(), MessageError> {
        let metadata = stored
            .metadata
            .map(|data| postcard::from_bytes(&data))
            .transpose()?;
        let GroupMetadata { vote, tombstone } = metadata.unwrap_or_default();
        // A recovery of format 3 kept the log of a replica that it replaced, which may be the last copy.
        // Under an ID that no configuration lists, a salvage can read it, and it never votes.
        let vote = vote.or_else(|| {
            let membership = &tombstone.as_ref()?.committed_membership;
            (membership.has_unplanned_growth() && stored.snapshot.is_some())
                .then(|| Vote::new(self.context.allocate_replica_id(), 0))
        });
        self.context
            .tombstones
            .extend(tombstone.map(|tombstone| (group, tombstone)));
        match (vote, stored.snapshot) {
            (Some(vote), Some(snapshot)) => {
                let state = InitialState::recover(
                    &mut self.context,
                    group,
                    vote,
                    (snapshot, loaded),
                    stored.entries,
                    stored.commit_index,
                )?;
                self.groups
                    .insert(group, Replica::new(&self.context, state));
            }
            // A log that was truncated at a corruption may lack either part; the replica is then missing.
            (None, Some(_)) => self.context.disk.wal.clear_log(group.0),
            (_, None) => {}
        }
        Ok(())
    }

    /// Records that bytes arrived from `peer`. Call it for every packet on any channel, because
    /// other traffic replaces heartbeats.
    pub fn handle_peer_activity(&mut self, now: Duration, peer: NodeId) {
        self.set_time(now);
        self.context.peers.record_activity(self.context.now, peer);
    }

    /// Like [`handle_peer_activity`](Self::handle_peer_activity), for a part of a packet.
    pub fn handle_partial_packet(&mut self, now: Duration, peer: NodeId) {
        self.set_time(now);
        self.context
            .peers
            .record_partial_packet(self.context.now, peer);
    }

    /// Records that the connection to `peer` was closed or refused. Its groups start elections.
    pub fn handle_peer_disconnected(&mut self, now: Duration, peer: NodeId) {
        self.set_time(now);
        self.context.peers.mark_disconnected(self.context.now, peer);
    }

    /// Records that `batch` is durable, and releases what waited for it.
    pub fn handle_batch_synced(&mut self, now: Duration, batch: WriteBatch) {
        self.set_time(now);
        let waiters = self.context.disk.finish_batch(self.context.now, batch);
        self.groups
            .prefetch_replicas(waiters.groups.iter().copied());
        for group in waiters.groups {
            self.groups.mark_dirty(group);
        }
        for (node, message) in &waiters.messages {
            self.context.peers.push_message(*node, message);
        }
    }

    /// Stops or resumes every replica. A frozen one leads no group, takes no message and changes no log.
    pub fn set_frozen(&mut self, is_frozen: bool) {
        self.is_frozen = is_frozen;
        if is_frozen {
            let mut groups = Vec::from_iter(self.iter_groups());
            groups.sort_unstable();
            groups.into_iter().for_each(|group| self.step_down(group));
        }
    }

    fn is_stopped(&self) -> bool {
        self.is_superseded || self.is_frozen
    }

    /// Threads read the clock before they take the node's lock, so `now` may step back slightly.
    fn set_time(&mut self, now: Duration) {
        self.context.now = self.context.now.max(now);
    }

    /// Lists the groups that have queued `Committed` events, once per consecutive run.
    pub fn list_committed_groups(&self) -> impl Iterator<Item = GroupId> {
        let mut previous_group = None;
        self.context
            .events
            .iter()
            .filter_map(move |event| match *event {
                GroupEvent::Committed { group, .. }
                    if previous_group.replace(group) != Some(group) =>
                {
                    Some(group)
                }
                _ => None,
            })
    }

    /// Removes the next event.
    pub fn poll_event(&mut self) -> Option<GroupEvent> {
        self.context.events.pop_front()
    }

    /// Removes the next packet to send.
    pub fn poll_transmit(&mut self) -> Option<(NodeId, Vec<u8>)> {
        self.context.peers.outbox.pop()
    }

    /// Returns the outbox, so that other channels share this node's packets.
    pub fn get_outbox_mut(&mut self) -> &mut Outbox {
        &mut self.context.peers.outbox
    }

    /// Removes the seconds by which the host should postpone its frames, so that they coincide with
    /// those of the node's replica set. A negative result advances them.
    pub fn take_frame_shift_s(&mut self) -> f64 {
        self.frame_phase.take_shift_s()
    }

    /// Removes the next batch to write, unless nothing is pending, a batch is in flight, or the
    /// batch waits to share a frame's sync.
    pub fn take_write_batch(&mut self, now: Duration) -> Option<WriteBatch> {
        if self.get_write_deadline(now.max(self.context.now)).is_some() {
            return None;
        }
        (self.context.disk).take_batch(now, self.are_checkpoints_paused)
    }

    /// Returns until when the open batch waits: for the other half of a frame, or for the next frame
    /// if it holds only lazy entries and timely checkpoints.
    fn get_write_deadline(&self, now: Duration) -> Option<Duration> {
        let disk = &self.context.disk;
        let can_wait = !disk.has_urgent_write() && !disk.wal.is_compaction_overdue();
        let frame_deadline = self
            .frame_phase
            .get_frame_deadline(now)
            .filter(|_| can_wait);
        (self.frame_phase.get_merge_deadline(now).max(frame_deadline)).filter(|_| {
            disk.wal.has_pending_writes()
                && disk.wal.get_open_batch_bytes() < MAX_WAITING_BATCH_BYTES
        })
    }

    /// Returns the highest term of a configuration of `group` on this node, also that of a tombstone
    /// or of a replica without state. A [new group](Self::supersede_group) must start above it.
    pub fn get_membership_term(&self, group: GroupId) -> Option<u64> {
        let (replica, tombstone) = (
            self.groups.replicas.get(&group),
            self.context.tombstones.get(&group),
        );
        (replica.map(|replica| replica.get_membership().id.term))
            .max(tombstone.map(|tombstone| tombstone.committed_membership.id.term))
    }

    /// Stores a value of this node in the next batch. `key` must be below `u32::MAX`.
    pub fn set_node_value(&mut self, key: u32, value: Bytes) {
        assert_ne!(key, INCARNATION_HISTORY_KEY, "key is reserved");
        self.context.disk.write_node_value(key, value);
    }

    fn write_incarnation_history(&mut self) {
        let history = crate::encode_value(&self.context.peers.history);
        (self.context.disk).write_node_value(INCARNATION_HISTORY_KEY, history);
    }

    /// Makes the disk sync even if nothing else is written. Returns the number of that batch.
    pub fn request_sync(&mut self) -> u64 {
        self.write_incarnation_history();
        self.context.disk.get_last_written_batch()
    }

    /// Whether `batch`, from [`request_sync`](Self::request_sync), is durable.
    pub fn is_batch_synced(&self, batch: u64) -> bool {
        self.context.disk.is_synced(batch)
    }

    /// Whether every entry, vote and node value written so far is durable.
    pub fn is_synced(&self) -> bool {
        self.context
            .disk
            .is_synced(self.context.disk.get_last_written_batch())
    }

    /// Whether this node's syncs take over a second while those of a peer are fast.
    pub fn is_disk_stalled(&self) -> bool {
        (self.context.peers.iter_monitored_nodes()).any(|node| self.context.has_faster_disk(node))
    }

    /// Whether a sync has been in flight for 10 s, or longer if its batch is large.
    pub fn is_disk_hung(&self) -> bool {
        self.context.disk.is_hung(self.context.now)
    }

    /// Returns the time that this node's last sync took.
    pub fn get_sync_duration(&self) -> Duration {
        self.context.disk.sync_meter.get_last_duration()
    }

    /// Returns the duration of this node's sync in flight or of a recent one, whichever is longer.
    pub fn get_sync_latency(&self) -> Duration {
        self.context.disk.sync_meter.get_latency(self.context.now)
    }

    /// Returns the write-ahead log, for its statistics.
    pub fn get_wal(&self) -> &Wal {
        &self.context.disk.wal
    }

    /// Returns the totals since the start.
    pub fn get_counters(&self) -> ReplicationCounters {
        self.context.counters
    }
}
