//! Hashes that prove that a remote host's record logs only input that storage has forwarded.
//!
//! Storage computes a tag for each credit, parcel, acknowledgement, delivery and receipt. The host
//! adds up the tags of the inputs that it logs, and the validator computes that sum from the record.
//!
//! Invariant: a tag states a fact about a neighbor's committed state, and depends on no lease or
//! term. A new storage leader can therefore check records whose input it has never seen.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::codec::{mix_bits, write_value};
use crate::exchange::compute_checksum;
use crate::state::{Link, Parcel};
use crate::{Direction, HaltCause, RegionId, RegionState, StreamId};

/// The combined tags of the input that one record logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputTags(u64);

impl InputTags {
    /// Also covers the marker and the tick number of `state`, which has applied the record.
    pub(crate) fn new(tag_sum: u64, state: &RegionState) -> Self {
        let position = [state.id.0.into(), state.marker.epoch, state.tick];
        Self(tag_sum.wrapping_add(hash_integers(TagKind::Position, position)))
    }
}

/// Separates the tags of different inputs that consist of equal integers.
#[derive(Clone, Copy)]
pub(crate) enum TagKind {
    Position,
    Credit,
    Parcel,
    Acknowledgement,
    DeliveryPosition,
    DeliveryPayload,
    Receipt,
    Halt,
}

#[inline]
pub(crate) fn hash_integers(kind: TagKind, integers: impl IntoIterator<Item = u64>) -> u64 {
    (integers.into_iter()).fold(mix_bits(kind as u64), |hash, value| mix_bits(hash ^ value))
}

pub(crate) fn hash_value(kind: TagKind, value: &impl Serialize) -> u64 {
    let mut bytes = Vec::with_capacity(256);
    write_value(value, &mut bytes);
    xxh3_64_with_seed(&bytes, kind as u64)
}

/// `checksum` is that of the counters of the link from `peer`, at `sequence`.
pub(crate) fn compute_credit_tag(peer: RegionId, sequence: u64, checksum: u64) -> u64 {
    hash_integers(TagKind::Credit, [peer.0.into(), sequence, checksum])
}

pub(crate) fn compute_parcel_tag(parcel: &Parcel) -> u64 {
    hash_value(TagKind::Parcel, parcel)
}

/// Returns the part of an acknowledgement's checksum that the applied `total` of `quantity` contributes.
pub(crate) fn weigh_total(quantity: usize, total: u64) -> u64 {
    total.wrapping_mul(mix_bits(quantity as u64) | 1)
}

/// `checksum` is the wrapping sum of [`weigh_total`] over the totals that `peer` has applied.
pub(crate) fn compute_acknowledgement_tag(peer: RegionId, sequence: u64, checksum: u64) -> u64 {
    hash_integers(
        TagKind::Acknowledgement,
        [peer.0.into(), sequence, checksum],
    )
}

pub(crate) fn compute_receipt_tag(stream: StreamId, sequence: u64, receiver: RegionId) -> u64 {
    let regions = [stream.from_region, stream.to_region, receiver].map(|region| region.0.into());
    hash_integers(TagKind::Receipt, regions.into_iter().chain([sequence]))
}

/// A host computes this tag itself. It proves that the counters which the input contradicts are the
/// logged ones, so that a host whose own copy is corrupt cannot halt `link`.
pub(crate) fn compute_halt_tag(link: &Link, direction: Direction, cause: HaltCause) -> u64 {
    let counters = &link.get_end(direction).counters;
    let rows = counters.lanes.get_rows().iter();
    let totals = rows.map(|row| weigh_total(row.quantity, row.total as u64));
    let integers = [
        link.peer.0.into(),
        direction as u64,
        cause as u64,
        counters.sequence,
        compute_checksum(&counters.lanes, link.get_pair_count()),
        totals.fold(0, u64::wrapping_add),
    ];
    hash_integers(TagKind::Halt, integers)
}
