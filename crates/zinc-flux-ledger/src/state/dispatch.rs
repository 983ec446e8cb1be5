//! The effects that send and receive deliveries, and the batches in which those travel.
//!
//! Invariant: a batch is built only from committed state, and carries its sender's marker, like a frame.

mod payments;
mod tags;

pub(super) use self::payments::PaymentRun;
use serde::{Deserialize, Serialize};
use zinc_flux_blob::BlobError;

use super::deliveries::{Delivery, DeliveryId, Payload, StreamId};
use super::departures::to_pointer_version;
use super::message::Message;
use super::receipts::{DeliveryPosition, HistoryId, HistoryReceipts};
use super::{RegionState, Undo};
use crate::{AccountId, AccountPointer, CutMarker, Refusal, RegionId};

/// Consecutive deliveries of one history from one region to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeliveryBatch {
    /// The sender's latest marker.
    pub marker: CutMarker,
    pub(crate) stream: StreamId,
    /// The receiver must have applied this delivery.
    pub(crate) previous_position: DeliveryPosition,
    pub(crate) history_id: HistoryId,
    /// The sender's state version, to which an account's arrival raises the receiver's.
    pub(crate) state_version: u64,
    pub(crate) deliveries: Vec<Delivery>,
    /// The input tag of each delivery on the way to a remote host, and otherwise empty.
    tags: Vec<u64>,
}

impl DeliveryBatch {
    /// Returns the position of the last of `deliveries`, or `previous_position` if there is none.
    pub(crate) fn get_last_position(&self, deliveries: &[Delivery]) -> DeliveryPosition {
        (deliveries.last()).map_or(self.previous_position, |delivery| DeliveryPosition {
            history_id: self.history_id,
            id: delivery.id,
        })
    }

    /// Returns a batch without deliveries, which only asks whether this one has been applied.
    pub fn build_probe(&self) -> Self {
        Self {
            previous_position: self.get_last_position(&self.deliveries),
            deliveries: Vec::new(),
            tags: Vec::new(),
            ..*self
        }
    }

    /// Reads the states of its accounts that are on disk. The batch can be serialized only after that.
    pub fn load_states(&self) -> Result<(), BlobError> {
        for delivery in &self.deliveries {
            if let Payload::Account(_, account) = &delivery.payload {
                account.state.load()?;
            }
        }
        Ok(())
    }

    /// Returns the sequence number of the last delivery.
    pub fn get_last_sequence(&self) -> u64 {
        (self.deliveries.last()).map_or(0, |delivery| delivery.id.sequence)
    }

    /// Returns the number of deliveries, if all are transfers without entries.
    pub fn count_payments(&self) -> Option<usize> {
        (self.deliveries.iter())
            .all(|delivery| delivery.payload.as_payment().is_some())
            .then_some(self.deliveries.len())
    }

    /// Returns the receiver's work, in units of one transfer without entries.
    pub fn estimate_weight(&self) -> usize {
        (self
            .deliveries
            .iter()
            .map(|delivery| delivery.payload.estimate_weight()))
        .sum()
    }

    /// Returns the bytes that the deliveries count against the sender's limits.
    pub fn measure_bytes(&self) -> usize {
        (self
            .deliveries
            .iter()
            .map(|delivery| delivery.payload.measure_bytes()))
        .sum()
    }
}

/// The answer to a [`DeliveryBatch`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DeliveryReceipt {
    /// The receiver's latest marker.
    pub marker: CutMarker,
    /// The receiver has applied the sender's deliveries up to this sequence number, which does not
    /// exceed those of the batch.
    pub sequence: u64,
    /// The receiver, which is the heir if the stream's own has been removed.
    pub region: RegionId,
    /// Its input tag on the way to a remote host, and otherwise 0.
    pub(crate) tag: u64,
}

impl RegionState {
    /// Iterates over the streams that have unacknowledged deliveries.
    pub fn list_delivery_streams(&self) -> impl Iterator<Item = StreamId> {
        self.deliveries.list_streams()
    }

    /// Iterates over those streams in ascending order, each with the sequence number of its last delivery.
    pub fn list_delivery_stream_ends(&self) -> impl Iterator<Item = (StreamId, u64)> {
        self.deliveries.list_stream_ends()
    }

    /// Returns whether `stream` has unacknowledged deliveries.
    pub fn has_deliveries(&self, stream: StreamId) -> bool {
        self.deliveries.count_pending(stream) > 0
    }

    /// Returns what an heir needs to recognize the deliveries that this region has applied.
    pub fn get_history_receipts(&self) -> &HistoryReceipts {
        self.deliveries.get_history_receipts()
    }

    /// Returns the number of senders with a receipt that no audit has settled.
    pub fn count_delivery_receipts(&self) -> usize {
        self.deliveries.count_receipts()
    }

    /// Returns the next deliveries of `stream` above `after_sequence`, if there are any.
    pub fn build_delivery_batch(
        &self,
        stream: StreamId,
        after_sequence: u64,
    ) -> Option<DeliveryBatch> {
        if self.awaits_renumbering() {
            return None;
        }
        let (previous_position, deliveries) =
            self.deliveries.select_batch(stream, after_sequence)?;
        Some(DeliveryBatch {
            marker: self.marker,
            stream,
            previous_position,
            history_id: deliveries.first()?.history_id,
            state_version: self.accounts.state_version,
            deliveries,
            tags: Vec::new(),
        })
    }

    /// Returns the answer to `batch` that this state supports. A storage node sends it instead of
    /// a remote host's, because the sender drops the deliveries that a receipt covers.
    pub fn build_delivery_receipt(&self, batch: &DeliveryBatch) -> DeliveryReceipt {
        let positions = (0..=batch.deliveries.len())
            .map(|count| batch.get_last_position(&batch.deliveries[..count]));
        let applied_positions =
            positions.take_while(|&position| self.deliveries.has_applied(batch.stream, position));
        DeliveryReceipt {
            marker: self.marker,
            sequence: (applied_positions.last()).map_or(0, |position| position.id.sequence),
            region: self.id,
            tag: 0,
        }
    }

    pub(crate) fn get_stream_to(&self, to_region: RegionId) -> StreamId {
        StreamId {
            from_region: self.id,
            to_region,
        }
    }

    pub(super) fn check_delivery_capacity(
        &self,
        to_region: RegionId,
        byte_count: usize,
    ) -> Result<(), Refusal> {
        if self
            .deliveries
            .has_capacity(self.get_stream_to(to_region), byte_count)
            && self.has_outbound_capacity()
        {
            return Ok(());
        }
        Err(Refusal::ParcelEscrowFull { to_region })
    }

    /// The sequence number is the new state version, which a lossy recovery skips.
    pub(super) fn send_payload(
        &mut self,
        to_region: RegionId,
        payload: Payload,
        is_continuation: bool,
    ) -> Result<Undo, Refusal> {
        self.check_delivery_capacity(to_region, payload.measure_bytes())?;
        let state_version = self.accounts.state_version;
        self.accounts.state_version = state_version.saturating_add(1);
        let id = DeliveryId {
            sequence: self.accounts.state_version,
            epoch: self.deliveries.get_current_epoch(self.marker.epoch),
        };
        let stream = self.get_stream_to(to_region);
        self.deliveries.push_delivery(
            stream,
            Delivery {
                id,
                history_id: self.deliveries.get_history_id(),
                is_continuation,
                payload,
            },
        );
        Ok(Undo::Delivery {
            to_region,
            state_version,
        })
    }

    pub(super) fn send_account(
        &mut self,
        account: AccountId,
        to_region: RegionId,
        is_continuation: bool,
    ) -> Result<Undo, Refusal> {
        let payload = Payload::Account(account, self.accounts.require_account(account)?.clone());
        let send_undo = self.send_payload(to_region, payload, is_continuation)?;
        let pointer = AccountPointer {
            region: to_region,
            version: self.accounts.get_pointer_version(),
        };
        Ok(Undo::Pair(Box::new([
            send_undo,
            self.accounts.move_account(account, None, Some(pointer)),
        ])))
    }

    /// Drops the deliveries up to `sequence`. Their accounts' forwarding records then lead to `receiver`.
    pub(super) fn release_deliveries(
        &mut self,
        stream: StreamId,
        sequence: u64,
        receiver: RegionId,
    ) {
        let queue = (receiver != stream.to_region).then(|| self.deliveries.list_queue(stream));
        for delivery in
            (queue.into_iter().flatten()).take_while(|delivery| delivery.id.sequence <= sequence)
        {
            if let Payload::Account(account, _) = delivery.payload
                && let Some(pointer) = self.accounts.departures.get_mut(&account)
                && pointer.version == to_pointer_version(delivery.id.sequence)
            {
                pointer.region = receiver;
            }
        }
        self.deliveries.release_deliveries(stream, sequence);
    }

    pub(super) fn hold_message(&mut self, message: Message) -> Undo {
        let key = self.held_messages.push(message);
        Undo::from_closure(move |state| state.held_messages.revert_push(key))
    }

    /// Credits the account of `delivery`, whose sender has `state_version`, or holds its message.
    pub(super) fn receive_delivery(
        &mut self,
        stream: StreamId,
        delivery: Delivery,
        state_version: u64,
    ) -> Result<Undo, Refusal> {
        let (position, units) = (delivery.get_position(), delivery.payload.list_units());
        self.check_quantities(units.iter().copied())?;
        let credit_undo = match delivery.payload {
            Payload::Account(id, account) => {
                let undo = self.credit_account(id, &account, state_version)?;
                self.record_arrival(id);
                undo
            }
            Payload::Message(message) => self.hold_message(message),
        };
        let receipt_undo = self.deliveries.write_receipt(stream, position, units);
        Ok(Undo::Pair(Box::new([credit_undo, receipt_undo])))
    }
}
