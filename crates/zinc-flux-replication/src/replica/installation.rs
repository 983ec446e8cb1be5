//! Installs a leader's snapshots: those that a follower needs to catch up, and those that repair it.
//!
//! Invariant: `raft` accepts a snapshot only once its blobs are durable here. A repair replaces the state
//! and keeps the log, so it takes back no acknowledgement.

use std::time::Duration;

use raft::eraftpb::Message;
use zinc_flux_blob::{Blob, Manifest};

use super::Replica;
use super::consensus::deliver_entry;
use super::download::Download;
use super::writer::deliver_state;
use crate::context::Context;
use crate::message::{ChunkId, ReplicaMessage, decode_membership};
use crate::{LoadedSnapshot, MessageError};

const REPAIR_REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// Exists while the state refers to a blob that this node cannot read.
#[derive(Default)]
pub(super) struct Repair {
    next_request_time: Duration,
    /// The leader's state, and its log index.
    snapshot: Option<(u64, LoadedSnapshot)>,
}

impl Replica {
    /// Makes the replica leave leadership to the others, and reload its state from their leader.
    pub fn start_repair(&mut self, context: &mut Context) {
        if !self.is_initialized() {
            return;
        }
        (context.damaged_groups.entry(self.consensus.group)).or_insert(context.now);
        if self.repair.is_none() && !context.config.is_one_node_world {
            let group = self.consensus.group.0;
            tracing::warn!(
                group,
                "a blob is damaged; the replica reloads its state from a peer"
            );
            self.repair = Some(Box::default());
        }
    }

    pub fn is_repairing(&self) -> bool {
        self.repair.is_some()
    }

    /// Ends the repair, because a snapshot of the replica's own state has no damaged blob.
    pub fn cancel_repair(&mut self, context: &mut Context) {
        if self.repair.take().is_some() {
            self.download = None;
            context.counters.repaired_replica_count += 1;
        }
    }

    /// Processes a `MsgSnapshot`, or starts to download its blobs.
    pub(super) fn receive_snapshot(
        &mut self,
        context: &mut Context,
        message: Message,
    ) -> Result<(), MessageError> {
        let membership = decode_membership(&message.context)?;
        let manifest = Manifest::decode(&mut message.get_snapshot().data.clone())
            .map_err(|_| MessageError::InvalidField("snapshot manifest"))?;
        let (metadata, raft) = (message.get_snapshot().get_metadata(), &self.consensus.raft);
        let (index, log) = (metadata.index, &raft.raft_log);
        let replaces_log = index >= log.committed && !log.match_term(index, metadata.term);
        let is_repetition =
            (self.download.as_ref()).is_some_and(|other| other.is_for_message(&message));
        let snapshot = if message.term < raft.term || !(replaces_log || self.repair.is_some()) {
            self.download.take_if(|_| is_repetition);
            None
        } else if manifest.references.is_empty() {
            Some(manifest.data.into())
        } else if is_repetition {
            match (self.download).take_if(|download| download.get_loaded_message().is_some()) {
                Some(download) => download.into_loaded_snapshot(),
                None => return Ok(()),
            }
        } else {
            if let Some(sender) = self.consensus.find_member(message.from) {
                // The previous download holds its blobs until the new one has found them.
                self.download = Some(Box::new(Download::start(
                    context, sender, message, manifest,
                )));
            }
            return Ok(());
        };
        self.consensus.step_raft(message);
        if self.consensus.raft.snap().is_some() {
            self.consensus.membership = membership;
            self.update_leadership(context);
            let snapshot = snapshot.expect("raft accepts only a snapshot that replaces the log");
            (self.writer).write_received_snapshot(context, &mut self.consensus, snapshot);
            (self.download, self.repair) = (None, None);
        } else if let Some((repair, snapshot)) = self.repair.as_mut().zip(snapshot) {
            repair.snapshot = Some((index, snapshot));
        }
        Ok(())
    }

    pub(super) fn receive_chunk(&mut self, context: &mut Context, chunk: ChunkId, data: &[u8]) {
        if let Some(download) = &mut self.download {
            download.receive_chunk(context, chunk, data);
        }
    }

    pub fn finish_blob_write(&mut self, context: &Context, id: u64, blobs: Option<Vec<Blob>>) {
        if let Some(download) = &mut self.download {
            download.finish_write(context.now, id, blobs);
        }
    }

    pub fn finish_snapshot_load(
        &mut self,
        context: &Context,
        id: u64,
        snapshot: Option<LoadedSnapshot>,
    ) {
        if let Some(download) = &mut self.download {
            download.finish_load(context.now, id, snapshot);
        }
    }

    pub(super) fn advance_download(&mut self, context: &mut Context) {
        let consensus = &self.consensus;
        (self.download).take_if(|download| !download.advance(context, consensus));
        let message = (self.download.as_ref()).and_then(|download| download.get_loaded_message());
        if let Some(message) = message.cloned()
            && !self.rejoin.is_probing()
            && self.handover.is_none()
            && let Err(error) = self.receive_raft_message(context, context.now, message)
        {
            let group = self.consensus.group.0;
            tracing::warn!(group, %error, "a downloaded snapshot was rejected");
            self.download = None;
        }
    }

    pub(super) fn advance_repair(&mut self, context: &mut Context) {
        let Some(repair) = &mut self.repair else {
            return;
        };
        let (group, log) = (self.consensus.group, &self.consensus.raft.raft_log);
        if let Some((index, snapshot)) = repair.snapshot.take_if(|(index, _)| *index <= log.applied)
            && index >= log.store.get_base_index()
            && self.leadership.is_none()
        {
            deliver_state(context, group, index, snapshot);
            for entry in log
                .store
                .iter_after(index)
                .take((log.applied - index) as usize)
            {
                deliver_entry(context, group, entry);
            }
            self.repair = None;
            context.counters.repaired_replica_count += 1;
            return self.snapshotter.start_checkpoint(context, &self.consensus);
        }
        if context.now >= repair.next_request_time {
            repair.next_request_time = context.set_timer(group, REPAIR_REQUEST_INTERVAL);
            if self.leadership.is_none()
                && !(self.download.as_ref()).is_some_and(|download| download.is_progressing())
                && let Some(leader) = self.consensus.find_leader()
            {
                (self.consensus).send_message(context, 0, leader, ReplicaMessage::RepairRequest);
            }
        }
    }
}
