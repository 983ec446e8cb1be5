//! Exactly-once delivery between any two regions, without a link.
//!
//! Invariant: a delivery stays in its sender's outbox until the receiver has committed it. The
//! receiver applies each sender's deliveries in order and remembers only the latest of each history.
//! It may drop that receipt once an audit has shown that no outbox holds a delivery of its epoch, and
//! from then on ignores such deliveries. See `journal/deliveries.md`.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Undo;
use super::message::{Message, MessageKind};
use super::receipts::{
    DeliveryPosition, HistoryId, HistoryReceipts, UNNAMED_HISTORY_ID, compute_settled_limit,
};
use super::sizes::measure_parcel;
use crate::audit::{DeliveryCut, add_totals};
use crate::codec::{DecodeError, check_field};
use crate::limits::{MAX_DELIVERY_COUNT, MAX_PARCEL_BYTES};
use crate::sign::{Sign, add_to_totals, adjust_total, get_or_extend};
use crate::{Account, AccountId, QuantityId, RegionId};

/// A batch ends with the first command after this size.
const FULL_BATCH_BYTES: usize = 1 << 20;
/// Or once it has this weight, because the receiver applies it in one step.
const FULL_BATCH_WEIGHT: usize = 512;
const MAX_DELIVERY_WEIGHT: usize = 4;

type Units = SmallVec<[(QuantityId, u64); 4]>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Payload {
    Account(AccountId, Account),
    Message(Message),
}

impl Payload {
    pub fn measure_bytes(&self) -> usize {
        match self {
            Self::Account(_, account) => measure_parcel(account),
            Self::Message(message) => message.measure_bytes(),
        }
    }

    pub fn list_units(&self) -> Units {
        match self {
            Self::Account(_, account) => account.list_units().collect(),
            Self::Message(message) => message.assets.list_units().collect(),
        }
    }

    /// Returns the message, if it is a transfer without entries.
    pub fn as_payment(&self) -> Option<&Message> {
        match self {
            Self::Message(
                message @ Message {
                    kind: MessageKind::Transfer,
                    assets,
                    ..
                },
            ) => assets.entries.is_empty().then_some(message),
            _ => None,
        }
    }

    /// Returns the receiver's work, in payments.
    pub fn estimate_weight(&self) -> usize {
        self.as_payment().map_or(MAX_DELIVERY_WEIGHT, |_| 1)
    }
}

/// The deliveries from one region to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId {
    /// The sender.
    pub from_region: RegionId,
    /// The receiver.
    pub to_region: RegionId,
}

/// The identity of a delivery within its history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeliveryId {
    /// Increases with each delivery to any region.
    pub sequence: u64,
    /// The sender's audit epoch when it created the delivery.
    pub epoch: u64,
}

impl DeliveryId {
    /// Makes this receipt cover `id`. The epoch decreases after that of a recovered sender, which never settles.
    pub fn advance_to(&mut self, id: Self) {
        (self.sequence, self.epoch) = (id.sequence, self.epoch.max(id.epoch));
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Delivery {
    pub id: DeliveryId,
    /// Snapshots, effects and batches store it separately.
    #[serde(skip)]
    pub history_id: HistoryId,
    /// Whether one command sent it and its predecessor, so that they arrive in one record.
    pub is_continuation: bool,
    pub payload: Payload,
}

impl Delivery {
    pub fn get_position(&self) -> DeliveryPosition {
        DeliveryPosition {
            history_id: self.history_id,
            id: self.id,
        }
    }
}

/// The parts of [`Deliveries`] that its own encoding lacks.
#[derive(Serialize, Deserialize)]
pub(super) struct DeliveryHistories {
    history_id: HistoryId,
    /// One for each delivery of the outbox, in its order.
    pending_history_ids: Vec<HistoryId>,
    receipts: HistoryReceipts,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct DeliveryQueue {
    deliveries: VecDeque<Delivery>,
    #[serde(skip)]
    byte_count: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Deliveries {
    /// No queue is empty.
    outbox: BTreeMap<StreamId, DeliveryQueue>,
    /// The latest applied sequence number and the greatest applied epoch of the unnamed history.
    receipts: BTreeMap<StreamId, DeliveryId>,
    /// Every delivery of an earlier epoch, from any region, has been applied.
    settled_epoch: u64,
    /// After a lossy recovery, the region's epoch may be one that others consider settled.
    is_epoch_stale: bool,
    sent_totals: Vec<u128>,
    received_totals: Vec<u128>,
    /// The region's epoch at its latest reconciliation of format 2 or 3. It is only stored.
    reconciled_epoch: u64,
    /// The history of the latest delivery that the region has created.
    #[serde(skip)]
    history_id: HistoryId,
    #[serde(skip)]
    history_receipts: HistoryReceipts,
    /// The sum over `outbox`.
    #[serde(skip)]
    outbox_bytes: usize,
}

impl Deliveries {
    pub fn get_history_id(&self) -> HistoryId {
        self.history_id
    }

    /// Assigns later deliveries to the history `id`.
    pub(super) fn begin_history(&mut self, id: HistoryId) -> Undo {
        let previous_id = std::mem::replace(&mut self.history_id, id);
        Undo::from_closure(move |state| state.deliveries.history_id = previous_id)
    }

    pub fn get_history_receipts(&self) -> &HistoryReceipts {
        &self.history_receipts
    }

    /// Takes over the receipts of a removed region's named histories.
    pub fn inherit_history_receipts(&mut self, receipts: HistoryReceipts) {
        self.history_receipts.inherit_receipts(receipts);
    }

    /// Makes new deliveries never expire, until the next settlement.
    pub fn invalidate_epoch(&mut self) {
        self.is_epoch_stale = true;
    }

    pub fn record_reconciliation(&mut self, epoch: u64) {
        self.reconciled_epoch = epoch;
    }

    /// Returns `None` if the region has neither sent nor received a delivery of a named history.
    pub(super) fn extract_histories(&self) -> Option<DeliveryHistories> {
        (self.history_id != UNNAMED_HISTORY_ID || !self.history_receipts.is_default()).then(|| {
            DeliveryHistories {
                history_id: self.history_id,
                pending_history_ids: (self.list_pending().map(|delivery| delivery.history_id))
                    .collect(),
                receipts: self.history_receipts.clone(),
            }
        })
    }

    pub(super) fn restore_histories(
        &mut self,
        histories: DeliveryHistories,
    ) -> Result<(), DecodeError> {
        let id_count = histories.pending_history_ids.len();
        let is_complete = id_count == self.list_pending().count();
        check_field(is_complete, "pending history ID count", id_count)?;
        for (delivery, id) in self.list_pending_mut().zip(histories.pending_history_ids) {
            delivery.history_id = id;
        }
        (self.history_id, self.history_receipts) = (histories.history_id, histories.receipts);
        Ok(())
    }

    pub fn list_streams(&self) -> impl Iterator<Item = StreamId> {
        self.outbox.keys().copied()
    }

    /// Iterates over the streams, each with the sequence number of its last delivery.
    pub fn list_stream_ends(&self) -> impl Iterator<Item = (StreamId, u64)> {
        (self.outbox.iter())
            .filter_map(|(&stream, queue)| Some((stream, queue.deliveries.back()?.id.sequence)))
    }

    /// Iterates over the unacknowledged deliveries of `stream`, oldest first.
    pub fn list_queue(&self, stream: StreamId) -> impl DoubleEndedIterator<Item = &Delivery> {
        (self.outbox.get(&stream).into_iter()).flat_map(|queue| &queue.deliveries)
    }

    pub fn list_pending(&self) -> impl Iterator<Item = &Delivery> {
        self.outbox.values().flat_map(|queue| &queue.deliveries)
    }

    fn list_pending_mut(&mut self) -> impl Iterator<Item = &mut Delivery> {
        (self.outbox.values_mut()).flat_map(|queue| &mut queue.deliveries)
    }

    /// The caller must not change an account's units, and must recount the bytes if it changes its size.
    pub fn list_pending_accounts_mut(&mut self) -> impl Iterator<Item = (AccountId, &mut Account)> {
        self.list_pending_mut()
            .filter_map(|delivery| match &mut delivery.payload {
                Payload::Account(id, account) => Some((*id, account)),
                Payload::Message(_) => None,
            })
    }

    /// Iterates over the stream and the epoch of each receipt.
    fn list_receipt_epochs(&self) -> impl Iterator<Item = (StreamId, u64)> {
        (self.receipts.iter())
            .map(|(&stream, receipt)| (stream, receipt.epoch))
            .chain(self.history_receipts.list_epochs())
    }

    fn list_unsettled_receipts(&self) -> impl Iterator<Item = (StreamId, u64)> {
        (self.list_receipt_epochs()).filter(|&(_, epoch)| epoch >= self.settled_epoch)
    }

    /// Iterates over the stream of each receipt.
    pub fn list_receipt_streams(&self) -> impl Iterator<Item = StreamId> {
        self.list_receipt_epochs().map(|(stream, _)| stream)
    }

    /// Takes over the totals and the unnamed history's receipts of a removed region, whose outbox is empty.
    pub fn inherit_receipts(&mut self, other: Self) {
        self.receipts.extend(other.receipts);
        self.settled_epoch = self.settled_epoch.max(other.settled_epoch);
        add_totals(&mut self.sent_totals, &other.sent_totals);
        add_totals(&mut self.received_totals, &other.received_totals);
    }

    pub fn count_receipts(&self) -> usize {
        BTreeSet::from_iter(self.list_unsettled_receipts().map(|(stream, _)| stream)).len()
    }

    pub fn measure_outbox(&self) -> usize {
        self.outbox_bytes
    }

    /// Returns the number of unacknowledged deliveries of `stream`.
    pub fn count_pending(&self, stream: StreamId) -> usize {
        self.outbox
            .get(&stream)
            .map_or(0, |queue| queue.deliveries.len())
    }

    pub fn recount_bytes(&mut self) {
        self.outbox.retain(|_, queue| {
            queue.byte_count = (queue
                .deliveries
                .iter()
                .map(|delivery| delivery.payload.measure_bytes()))
            .sum();
            !queue.deliveries.is_empty()
        });
        self.outbox_bytes = self.outbox.values().map(|queue| queue.byte_count).sum();
    }

    pub fn has_capacity(&self, stream: StreamId, byte_count: usize) -> bool {
        self.outbox.get(&stream).is_none_or(|queue| {
            queue.deliveries.len() < MAX_DELIVERY_COUNT
                && queue.byte_count + byte_count <= MAX_PARCEL_BYTES
        })
    }

    /// Returns the epoch of a new delivery in a region whose latest marker has `marker_epoch`.
    pub fn get_current_epoch(&self, marker_epoch: u64) -> u64 {
        if self.is_epoch_stale {
            u64::MAX
        } else {
            marker_epoch.max(self.settled_epoch)
        }
    }

    pub fn push_delivery(&mut self, stream: StreamId, delivery: Delivery) {
        add_to_totals(
            &mut self.sent_totals,
            Sign::Credit,
            delivery.payload.list_units(),
        );
        // Most queues of a large world hold one delivery.
        let queue = self.outbox.entry(stream).or_insert_with(|| DeliveryQueue {
            deliveries: VecDeque::with_capacity(1),
            byte_count: 0,
        });
        let byte_count = delivery.payload.measure_bytes();
        queue.byte_count += byte_count;
        self.outbox_bytes += byte_count;
        queue.deliveries.push_back(delivery);
    }

    /// Reverts the latest [`push_delivery`](Self::push_delivery).
    pub fn pop_delivery(&mut self, stream: StreamId) {
        let mut delivery = None;
        self.shorten_queue(stream, |deliveries| {
            delivery = deliveries.pop_back();
            (delivery.as_ref()).map_or(0, |delivery| delivery.payload.measure_bytes())
        });
        let delivery = delivery.expect("an uncommitted delivery is never released");
        add_to_totals(
            &mut self.sent_totals,
            Sign::Debit,
            delivery.payload.list_units(),
        );
        trim_totals(&mut self.sent_totals);
    }

    /// Drops the deliveries up to `sequence`, which the receiver has applied.
    pub fn release_deliveries(&mut self, stream: StreamId, sequence: u64) {
        self.shorten_queue(stream, |deliveries| {
            let mut byte_count = 0;
            while let Some(delivery) =
                deliveries.pop_front_if(|first| first.id.sequence <= sequence)
            {
                byte_count += delivery.payload.measure_bytes();
            }
            byte_count
        });
    }

    /// Drops the deliveries of `stream` that have one of `sequences`. They still count as sent.
    pub fn remove_deliveries(&mut self, stream: StreamId, sequences: &BTreeSet<u64>) {
        if let Some(queue) = self.outbox.get_mut(&stream) {
            (queue.deliveries).retain(|delivery| !sequences.contains(&delivery.id.sequence));
            self.recount_bytes();
        }
    }

    /// Calls `remove_deliveries` on the queue of `stream`, if there is one. It returns the removed bytes.
    fn shorten_queue(
        &mut self,
        stream: StreamId,
        remove_deliveries: impl FnOnce(&mut VecDeque<Delivery>) -> usize,
    ) {
        let Entry::Occupied(mut entry) = self.outbox.entry(stream) else {
            return;
        };
        let queue = entry.get_mut();
        let byte_count = remove_deliveries(&mut queue.deliveries);
        queue.byte_count -= byte_count;
        self.outbox_bytes -= byte_count;
        if queue.deliveries.is_empty() {
            entry.remove();
        }
    }

    /// Returns the next deliveries of one history of `stream` above `after_sequence`, after the
    /// position of the unacknowledged one that precedes them, or the default position.
    pub fn select_batch(
        &self,
        stream: StreamId,
        after_sequence: u64,
    ) -> Option<(DeliveryPosition, Vec<Delivery>)> {
        let queue = &self.outbox.get(&stream)?.deliveries;
        let start = queue.partition_point(|delivery| delivery.id.sequence <= after_sequence);
        let previous_position = start
            .checked_sub(1)
            .map_or(DeliveryPosition::default(), |index| {
                queue[index].get_position()
            });
        let history_id = queue.get(start)?.history_id;
        let (mut byte_count, mut weight) = (0, 0);
        let deliveries = queue.range(start..).take_while(|delivery| {
            let is_full = byte_count >= FULL_BATCH_BYTES || weight >= FULL_BATCH_WEIGHT;
            let is_included = !is_full || delivery.is_continuation;
            weight += delivery.payload.estimate_weight();
            byte_count += delivery.payload.measure_bytes();
            is_included && delivery.history_id == history_id
        });
        let end = start + deliveries.count();
        Some((
            previous_position,
            queue.range(start..end).cloned().collect(),
        ))
    }

    pub fn has_applied(&self, stream: StreamId, position: DeliveryPosition) -> bool {
        if position.history_id != UNNAMED_HISTORY_ID {
            return self.history_receipts.has_applied(stream, position);
        }
        // The receipt may come from commits that the sender's lossy recovery discarded, so it covers
        // no delivery of a later epoch.
        let (id, receipt) = (position.id, self.receipts.get(&stream).copied());
        let receipt = receipt.unwrap_or_default();
        id.epoch < self.settled_epoch
            || (id.sequence <= receipt.sequence && id.epoch <= receipt.epoch)
    }

    /// Records that the delivery at `position` has been applied, and counts its `units` as received.
    pub fn write_receipt(
        &mut self,
        stream: StreamId,
        position: DeliveryPosition,
        units: Units,
    ) -> Undo {
        self.count_received_units(Sign::Credit, &units);
        if position.history_id != UNNAMED_HISTORY_ID {
            let previous = self.history_receipts.record_position(stream, position);
            return Undo::from_closure(move |state| {
                (state.deliveries.history_receipts).restore_stream(stream, position, previous);
                state.deliveries.count_received_units(Sign::Debit, &units);
            });
        }
        let previous = self.receipts.get(&stream).copied();
        (self.receipts.entry(stream).or_default()).advance_to(position.id);
        Undo::from_closure(move |state| {
            match previous {
                Some(receipt) => state.deliveries.receipts.insert(stream, receipt),
                None => state.deliveries.receipts.remove(&stream),
            };
            state.deliveries.count_received_units(Sign::Debit, &units);
        })
    }

    pub(super) fn count_received_units(&mut self, sign: Sign, units: &[(QuantityId, u64)]) {
        add_to_totals(&mut self.received_totals, sign, units.iter().copied());
        trim_totals(&mut self.received_totals);
    }

    /// Returns whether [`settle_epoch`](Self::settle_epoch) is worth a log entry.
    pub fn needs_settlement(&self, epoch: u64) -> bool {
        epoch > self.settled_epoch
            && (self.is_epoch_stale
                || self.receipts.values().any(|receipt| receipt.epoch < epoch)
                || (self.list_unsettled_receipts()).any(|(_, receipt_epoch)| receipt_epoch < epoch))
    }

    pub fn settle_epoch(&mut self, epoch: u64, region_count: Option<u32>) {
        (self.settled_epoch, self.is_epoch_stale) = (epoch, false);
        self.receipts.retain(|_, receipt| receipt.epoch >= epoch);
        self.history_receipts
            .drop_settled_receipts(epoch, compute_settled_limit(region_count));
    }

    /// Prepares for a restored world, whose epochs start at 0.
    pub fn reset_epochs(&mut self) {
        // The pattern is exhaustive, so that each new field needs a decision.
        let Self {
            outbox,
            receipts,
            settled_epoch,
            is_epoch_stale,
            reconciled_epoch,
            history_receipts,
            history_id: _,
            outbox_bytes: _,
            sent_totals: _,
            received_totals: _,
        } = self;
        (*settled_epoch, *is_epoch_stale, *reconciled_epoch) = (0, false, 0);
        history_receipts.reset_epochs();
        let deliveries = outbox.values_mut().flat_map(|queue| &mut queue.deliveries);
        for id in deliveries
            .map(|delivery| &mut delivery.id)
            .chain(receipts.values_mut())
        {
            id.epoch = 0;
        }
    }

    /// Counts `total` units that no delivery held as sent (`Sign::Credit`) or received.
    pub fn count_discrepancy(&mut self, quantity: QuantityId, sign: Sign, total: u128) {
        let totals = match sign {
            Sign::Credit => &mut self.sent_totals,
            Sign::Debit => &mut self.received_totals,
        };
        adjust_total(
            get_or_extend(totals, quantity.0.into()),
            Sign::Credit,
            total,
        );
    }

    pub fn build_cut(&self) -> DeliveryCut {
        let mut pending_totals = Vec::new();
        let pending_units = self
            .list_pending()
            .flat_map(|delivery| delivery.payload.list_units());
        add_to_totals(&mut pending_totals, Sign::Credit, pending_units);
        DeliveryCut {
            sent_totals: self.sent_totals.clone(),
            received_totals: self.received_totals.clone(),
            pending_totals,
            pending_receivers: self.list_streams().map(|stream| stream.to_region).collect(),
            min_pending_epoch: self.list_pending().map(|delivery| delivery.id.epoch).min(),
        }
    }
}

/// Removes trailing zeros, so that a reverted addition restores the exact state.
fn trim_totals(totals: &mut Vec<u128>) {
    while totals.pop_if(|total| *total == 0).is_some() {}
}
