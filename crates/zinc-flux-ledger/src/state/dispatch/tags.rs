//! The [input tags](crate::input_tags) of deliveries and receipts.
//!
//! Invariant: a delivery's tag is the sum of a tag of its position and one of its payload. A run of
//! payments logs only one position, so its tag follows from theirs without hashing a payload.

use std::ops::Range;

use super::{DeliveryBatch, DeliveryReceipt};
use crate::input_tags::{TagKind, compute_receipt_tag, hash_integers, hash_value};
use crate::state::deliveries::{Delivery, StreamId};
use crate::state::receipts::{DeliveryPosition, HistoryId};
use crate::{AccountId, Balances};

pub(super) fn compute_position_tag(stream: StreamId, position: DeliveryPosition) -> u64 {
    let DeliveryPosition { history_id, id } = position;
    let regions = u64::from(stream.from_region.0) << 32 | u64::from(stream.to_region.0);
    let history = [(history_id >> 64) as u64, history_id as u64];
    let integers = [regions, history[0], history[1], id.sequence, id.epoch];
    hash_integers(TagKind::DeliveryPosition, integers)
}

pub(super) fn compute_payment_tag(accounts: [AccountId; 2], amounts: &Balances) -> u64 {
    let units = (amounts.into_iter()).flat_map(|(quantity, &amount)| [quantity.0.into(), amount]);
    let accounts = accounts.into_iter().map(|account| account.0);
    hash_integers(TagKind::DeliveryPayload, accounts.chain(units))
}

impl Delivery {
    /// `history_id` and `state_version` are those of its batch.
    pub(crate) fn compute_tag(
        &self,
        stream: StreamId,
        history_id: HistoryId,
        state_version: u64,
    ) -> u64 {
        let payload_tag = match self.payload.as_payment() {
            Some(payment) => compute_payment_tag(
                [payment.from_account, payment.to_account],
                &payment.assets.amounts,
            ),
            None => hash_value(TagKind::DeliveryPayload, &(state_version, &self.payload)),
        };
        let id = self.id;
        payload_tag.wrapping_add(compute_position_tag(
            stream,
            DeliveryPosition { history_id, id },
        ))
    }
}

impl DeliveryBatch {
    /// Prepares the batch for a remote host. Its accounts' states must be [loaded](Self::load_states).
    pub fn attach_tags(&mut self) {
        let compute_tag = |delivery: &Delivery| {
            delivery.compute_tag(self.stream, self.history_id, self.state_version)
        };
        self.tags = self.deliveries.iter().map(compute_tag).collect();
    }

    /// Returns the tag of the deliveries in `range`, if each is logged as an effect of its own.
    pub(crate) fn sum_tags(&self, range: Range<usize>) -> u64 {
        let tags = self.tags.get(range).unwrap_or_default();
        tags.iter().copied().fold(0, u64::wrapping_add)
    }

    /// Returns the tag of the deliveries in `range`, if they are logged as one run of payments.
    pub(crate) fn combine_run_tags(&self, range: Range<usize>) -> u64 {
        if self.tags.is_empty() {
            return 0;
        }
        let (mut tag, mut run_position) = (
            self.sum_tags(range.clone()),
            self.get_last_position(&self.deliveries[..=range.start]),
        );
        for index in range {
            let position = self.get_last_position(&self.deliveries[..=index]);
            tag = tag.wrapping_sub(compute_position_tag(self.stream, position));
            run_position.id.advance_to(position.id);
        }
        tag.wrapping_add(compute_position_tag(self.stream, run_position))
    }
}

impl DeliveryReceipt {
    /// Prepares the receipt for the deliveries of `stream` for a remote host.
    pub fn attach_tag(&mut self, stream: StreamId) {
        self.tag = compute_receipt_tag(stream, self.sequence, self.region);
    }
}
