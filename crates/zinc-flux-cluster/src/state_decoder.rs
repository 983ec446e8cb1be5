//! Decodes the large snapshots of each kind of group, before their replicas receive them.

use zinc_flux_blob::Snapshot;
use zinc_flux_ledger::{DecodeError, RegionState};
use zinc_flux_replication::{DecodedState, GroupId};

use crate::message::ShardId;

/// What [`decode_state`] returns for a region.
pub(crate) type DecodedRegion = Result<RegionState, DecodeError>;

/// The [`StateDecoder`](zinc_flux_replication::StateDecoder) of a node. It runs without the lock.
pub(crate) fn decode_state(group: GroupId, snapshot: &Snapshot) -> Option<DecodedState> {
    if group == GroupId::DIRECTORY {
        return None;
    } else if ShardId::from_group(group).is_some() {
        return Some(crate::registry::decode_shard(snapshot));
    }
    let result: DecodedRegion = RegionState::decode_with_blobs(snapshot);
    Some(Box::new(result))
}
