//! Encodes and decodes the snapshots of shards without the node's lock.

use std::sync::Arc;

use zinc_flux_blob::Snapshot;
use zinc_flux_replication::SnapshotRequest;

use super::state::ShardState;
use crate::message::ShardId;

/// About the bytes that an entry adds to a snapshot.
pub(super) const ENTRY_BYTES: usize = 16;

pub(crate) struct ShardJob {
    pub(super) shard: ShardId,
    pub(super) work: ShardWork,
}

/// The input of a job, and then its result too.
pub(super) enum ShardWork {
    Encode(SnapshotRequest, ShardState, Option<Snapshot>),
    Decode(Load, Snapshot, Option<Result<ShardState, String>>),
}

/// The log index of a snapshot that is being decoded. The allocation identifies that load.
pub(super) type Load = Arc<u64>;

impl ShardJob {
    /// Does the job's work, unless it is done. It needs no lock.
    pub(crate) fn run(&mut self) {
        match &mut self.work {
            ShardWork::Encode(_, state, result) => {
                result.get_or_insert_with(|| std::mem::take(state).encode_snapshot());
            }
            ShardWork::Decode(_, snapshot, result) => {
                result.get_or_insert_with(|| ShardState::decode_snapshot(std::mem::take(snapshot)));
            }
        }
    }
}

/// Decodes a snapshot before its replica receives it. The result holds that of a [`ShardWork::Decode`].
pub(crate) fn decode_shard(snapshot: &Snapshot) -> zinc_flux_replication::DecodedState {
    Box::new(ShardState::decode_snapshot(snapshot.clone()))
}
