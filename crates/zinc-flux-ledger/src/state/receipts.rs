//! What a region has applied of each history of its senders.
//!
//! A history is the series of deliveries that one leader creates. A lossy recovery can keep the
//! deliveries of one leader and discard others with the same sequence numbers, but no history forks.
//! A generation is the series of histories between two lossy recoveries or restores. Only the
//! histories of one generation are ordered, because a recovery can discard any other.
//!
//! Invariant: an applied delivery stays covered. A receipt is dropped only if `expired_epoch`, or
//! the first receipt of its truncated generation, covers it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::deliveries::{DeliveryId, StreamId};

/// The generation in the upper 64 bits, and the order within that generation in the lower ones.
pub(crate) type HistoryId = u128;

/// The history of the deliveries that were created before histories had IDs.
pub(crate) const UNNAMED_HISTORY_ID: HistoryId = 0;
/// Bounds the receipts of one generation of a stream, also while no audit completes.
const MAX_HISTORY_COUNT: usize = 32;
/// No outbox holds a delivery of a settled epoch, but the survivor of a lossy recovery may.
const MAX_SETTLED_RECEIPT_COUNT: usize = 1024;

/// The regions of a world share this many settled receipts, so that these do not grow with their pairs.
const WORLD_SETTLED_RECEIPT_COUNT: usize = 1 << 20;
const MIN_SETTLED_RECEIPT_COUNT: usize = 32;

/// Returns how many settled receipts a region keeps. Records of format 3 state no `region_count`.
pub(super) fn compute_settled_limit(region_count: Option<u32>) -> usize {
    (WORLD_SETTLED_RECEIPT_COUNT / region_count.unwrap_or(1).max(1) as usize)
        .clamp(MIN_SETTLED_RECEIPT_COUNT, MAX_SETTLED_RECEIPT_COUNT)
}

/// The identity of a delivery among all histories of its sender.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeliveryPosition {
    /// Increases from each leader to its successor.
    pub history_id: HistoryId,
    pub id: DeliveryId,
}

impl DeliveryPosition {
    fn get_generation(self) -> u64 {
        (self.history_id >> u64::BITS) as u64
    }
}

/// The receipts of one generation of a stream.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct StreamReceipts {
    /// By ascending history ID, the latest applied sequence number and the greatest applied epoch.
    receipts: SmallVec<[DeliveryPosition; 1]>,
    /// Whether the first receipt also covers every earlier history.
    is_truncated: bool,
}

impl StreamReceipts {
    fn find_index(&self, history_id: HistoryId) -> Result<usize, usize> {
        (self.receipts).binary_search_by_key(&history_id, |receipt| receipt.history_id)
    }

    fn covers_position(&self, position: DeliveryPosition) -> bool {
        match self.find_index(position.history_id) {
            Ok(index) => position.id.sequence <= self.receipts[index].id.sequence,
            Err(index) => index == 0 && self.is_truncated,
        }
    }

    fn record_position(&mut self, position: DeliveryPosition) {
        match self.find_index(position.history_id) {
            Ok(index) => self.receipts[index].id.advance_to(position.id),
            Err(index) => self.receipts.insert(index, position),
        }
        if self.receipts.len() > MAX_HISTORY_COUNT {
            let evicted_epoch = self.receipts.remove(0).id.epoch;
            let first_id = &mut self.receipts[0].id;
            first_id.epoch = first_id.epoch.max(evicted_epoch);
            self.is_truncated = true;
        }
    }

    fn drop_receipts_below(&mut self, epoch: u64) {
        self.is_truncated &= (self.receipts.first()).is_some_and(|first| first.id.epoch >= epoch);
        self.receipts.retain(|receipt| receipt.id.epoch >= epoch);
    }
}

/// A region's receipts for the deliveries whose histories have IDs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistoryReceipts {
    /// By stream and generation.
    streams: BTreeMap<(StreamId, u64), StreamReceipts>,
    /// The receipts below this settled epoch have been dropped, so such deliveries count as applied.
    expired_epoch: u64,
}

impl HistoryReceipts {
    pub(super) fn is_default(&self) -> bool {
        self.streams.is_empty() && self.expired_epoch == 0
    }

    /// Iterates over the stream and the epoch of each receipt.
    pub(super) fn list_epochs(&self) -> impl Iterator<Item = (StreamId, u64)> {
        self.streams.iter().flat_map(|(&(stream, _), receipts)| {
            (receipts.receipts.iter()).map(move |receipt| (stream, receipt.id.epoch))
        })
    }

    pub(super) fn has_applied(&self, stream: StreamId, position: DeliveryPosition) -> bool {
        position.id.epoch < self.expired_epoch
            || (self.streams.get(&(stream, position.get_generation())))
                .is_some_and(|receipts| receipts.covers_position(position))
    }

    /// Returns the argument with which [`restore_stream`](Self::restore_stream) reverts the write.
    pub(super) fn record_position(
        &mut self,
        stream: StreamId,
        position: DeliveryPosition,
    ) -> Option<StreamReceipts> {
        let key = (stream, position.get_generation());
        let previous = self.streams.get(&key).cloned();
        (self.streams.entry(key).or_default()).record_position(position);
        previous
    }

    pub(super) fn restore_stream(
        &mut self,
        stream: StreamId,
        position: DeliveryPosition,
        previous: Option<StreamReceipts>,
    ) {
        let key = (stream, position.get_generation());
        match previous {
            Some(receipts) => self.streams.insert(key, receipts),
            None => self.streams.remove(&key),
        };
    }

    /// Drops the oldest epochs until at most `max_count` receipts are below `settled_epoch`.
    pub(super) fn drop_settled_receipts(&mut self, settled_epoch: u64, max_count: usize) {
        let epochs = self.list_epochs().map(|(_, epoch)| epoch);
        let mut epochs = Vec::from_iter(epochs.filter(|&epoch| epoch < settled_epoch));
        let Some(index) = epochs.len().checked_sub(max_count.saturating_add(1)) else {
            return;
        };
        let expired_epoch = *epochs.select_nth_unstable(index).1 + 1;
        self.expired_epoch = self.expired_epoch.max(expired_epoch);
        self.streams.retain(|_, receipts| {
            receipts.drop_receipts_below(expired_epoch);
            !receipts.receipts.is_empty()
        });
    }

    /// Takes over the receipts of a removed region.
    pub(super) fn inherit_receipts(&mut self, other: Self) {
        self.streams.extend(other.streams);
        self.expired_epoch = self.expired_epoch.max(other.expired_epoch);
    }

    /// Prepares for a restored world, whose epochs start at 0.
    pub(super) fn reset_epochs(&mut self) {
        self.expired_epoch = 0;
        let receipts = (self.streams.values_mut()).flat_map(|receipts| &mut receipts.receipts);
        receipts.for_each(|receipt| receipt.id.epoch = 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RegionId;
    use crate::state::deliveries::Deliveries;

    fn build_stream(from_region: usize) -> StreamId {
        StreamId {
            from_region: RegionId(from_region as u32),
            to_region: RegionId(0),
        }
    }

    #[test]
    fn settlement_drops_the_oldest_receipts_and_covers_their_deliveries() {
        let stream_count = MAX_SETTLED_RECEIPT_COUNT + 10;
        let build_position = |index: usize| DeliveryPosition {
            history_id: 1,
            id: DeliveryId {
                sequence: 1,
                epoch: index as u64,
            },
        };
        let mut deliveries = Deliveries::default();
        for index in 0..stream_count {
            _ = deliveries.write_receipt(
                build_stream(index),
                build_position(index),
                Default::default(),
            );
        }
        assert!(deliveries.needs_settlement(stream_count as u64));
        deliveries.settle_epoch(stream_count as u64, None);
        assert!((deliveries.list_receipt_streams()).eq((10..stream_count).map(build_stream)));
        for index in 0..stream_count {
            assert!(deliveries.has_applied(build_stream(index), build_position(index)));
        }
        assert!(!deliveries.has_applied(build_stream(0), build_position(10)));
    }

    #[test]
    fn regions_of_a_large_world_keep_fewer_settled_receipts() {
        for (region_count, expected_count) in [(1, 1024), (1024, 1024), (30_000, 34), (1 << 30, 32)]
        {
            let mut deliveries = Deliveries::default();
            for index in 0..2000 {
                let (sequence, epoch) = (1, index as u64);
                let position = DeliveryPosition {
                    history_id: 1,
                    id: DeliveryId { sequence, epoch },
                };
                deliveries.write_receipt(build_stream(index), position, Default::default());
            }
            deliveries.settle_epoch(2000, Some(region_count));
            assert_eq!(deliveries.list_receipt_streams().count(), expected_count);
        }
    }

    /// Each sender has up to 300 leaders. Audits complete only in the second half.
    #[test]
    fn bounded_receipts_cover_exactly_the_applied_deliveries() {
        const STREAM_COUNT: usize = 50;
        let mut rng = fastrand::Rng::with_seed(1);
        let mut receipts = HistoryReceipts::default();
        let mut positions = [DeliveryPosition::default(); STREAM_COUNT];
        let mut applied_positions = Vec::new();
        for step in 0..20_000 {
            let (index, epoch) = (rng.usize(..STREAM_COUNT), step / 100);
            let (stream, position) = (build_stream(index), &mut positions[index]);
            position.history_id += HistoryId::from(position.history_id == 0 || rng.bool());
            position.id = DeliveryId {
                sequence: position.id.sequence + 1,
                epoch,
            };
            assert!(!receipts.has_applied(stream, *position), "step {step}");
            receipts.record_position(stream, *position);
            applied_positions.push((stream, *position));
            if step % 500 != 499 {
                continue;
            }
            assert!(receipts.list_epochs().count() <= STREAM_COUNT * MAX_HISTORY_COUNT);
            if step > 10_000 {
                receipts.drop_settled_receipts(epoch, MAX_SETTLED_RECEIPT_COUNT);
                let settled_receipts = receipts.list_epochs().filter(|&(_, other)| other < epoch);
                assert!(settled_receipts.count() <= MAX_SETTLED_RECEIPT_COUNT);
            }
            for &(stream, position) in &applied_positions {
                assert!(receipts.has_applied(stream, position), "{position:?}");
            }
        }
        assert!(receipts.expired_epoch > 0);
    }
}
