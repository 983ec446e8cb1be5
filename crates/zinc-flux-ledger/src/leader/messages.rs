//! The work between ticks that moves deliveries and messages, and expires offers.
//!
//! Invariant: the marker of a batch or of a receipt is logged before either is used, so a cut that
//! includes an arrival includes its send, and one that includes a release includes the arrival.

use std::sync::Arc;
use std::time::Duration;

use super::RegionLeader;
use crate::limits::{ARRIVAL_LIMIT_MULTIPLE, MAX_DELIVERY_COUNT, MAX_HELD_MESSAGE_BYTES};
use crate::record::{Event, write_effects};
use crate::state::{Delivery, Execution, Payload};
use crate::world::RegionSet;
use crate::{
    AccountId, DeliveryBatch, DeliveryReceipt, MessageScan, NoticeKind, Refusal, RegionId, StreamId,
};

/// Further held messages and expired offers wait for the next record.
const FULL_RECORD_BYTES: usize = 4 << 20;
/// A delivery examines this many held messages of its account. The others wait for a retry.
const MAX_ARRIVAL_MESSAGE_COUNT: usize = 64;

impl RegionLeader {
    /// Sets the regions of the world, to which commands may carry accounts.
    pub fn set_world_regions(&mut self, regions: &Arc<RegionSet>) {
        if !Arc::ptr_eq(&self.registry_facts.regions, regions) {
            self.registry_facts.regions = regions.clone();
        }
    }

    /// Refuses carries to the full `region` with `refusal`, for `duration`.
    pub fn refuse_carries(&mut self, region: RegionId, refusal: Refusal, duration: Duration) {
        let (unix_time_ms, regions) = (
            self.get_unix_time_ms(),
            &mut self.registry_facts.full_regions,
        );
        regions.retain(|_, (_, end_time_ms)| unix_time_ms < *end_time_ms);
        regions.insert(
            region,
            (refusal, unix_time_ms + duration.as_millis() as u64),
        );
    }

    /// Logs the effects of `execute`, or none of them. Returns whether it succeeded.
    pub(super) fn append_effects(
        &mut self,
        execute: impl FnOnce(&mut Execution) -> Result<(), Refusal>,
    ) -> bool {
        let savepoint = self.create_savepoint();
        self.command_buffers.clear();
        let unix_time_ms = self.get_unix_time_ms();
        if execute(&mut self.begin_execution(unix_time_ms)).is_err() {
            self.roll_back_to(savepoint);
            return false;
        }
        if !self.command_buffers.effects.is_empty() {
            write_effects(&self.command_buffers.effects, &mut self.record);
            self.record.forbid_deferral();
        }
        true
    }

    fn get_unix_time_ms(&self) -> u64 {
        self.clock.map_or(0, |clock| clock.unix_time_ms)
    }

    /// Applies the new deliveries of `batch`, up to the first command's group that does not fit. The
    /// receipt may leave the region only after the open record and all earlier ones have committed.
    pub fn receive_deliveries(&mut self, batch: &DeliveryBatch) -> DeliveryReceipt {
        self.append_marker(batch.marker);
        let stream = batch.stream;
        // The answer names only this batch's numbers, because other histories may have used greater ones.
        let is_in_order = (self.logged.deliveries).has_applied(stream, batch.previous_position);
        let mut sequence = if is_in_order {
            batch.previous_position.id.sequence
        } else {
            0
        };
        let mut deliveries = &batch.deliveries[..if is_in_order {
            batch.deliveries.len()
        } else {
            0
        }];
        while let Some(mut group) = deliveries.chunk_by(|_, next| next.is_continuation).next() {
            if !(self.logged.deliveries).has_applied(stream, batch.get_last_position(group)) {
                let start = batch.deliveries.len() - deliveries.len();
                let tag = match self.receive_payments(batch, deliveries) {
                    0 if self.receive_group(batch, group) => {
                        batch.sum_tags(start..start + group.len())
                    }
                    0 => break,
                    count => {
                        group = &deliveries[..count];
                        batch.combine_run_tags(start..start + count)
                    }
                };
                self.record.add_input_tag(tag);
            }
            sequence = batch.get_last_position(group).id.sequence;
            deliveries = &deliveries[group.len()..];
        }
        DeliveryReceipt {
            marker: self.logged.marker,
            region: self.logged.id,
            sequence,
            tag: 0,
        }
    }

    /// Returns how many further deliveries to `to_region` the outbox takes.
    pub fn count_free_deliveries(&self, to_region: RegionId) -> usize {
        let from_region = self.logged.id;
        let stream = StreamId {
            from_region,
            to_region,
        };
        MAX_DELIVERY_COUNT.saturating_sub(self.logged.deliveries.count_pending(stream))
    }

    /// Applies the leading `deliveries` that form a run of payments, and returns their number.
    fn receive_payments(&mut self, batch: &DeliveryBatch, deliveries: &[Delivery]) -> usize {
        self.command_buffers.clear();
        let (unix_time_ms, effects) = (self.get_unix_time_ms(), &mut self.command_buffers.effects);
        let payment_count =
            (self.logged).execute_payments(batch, deliveries, unix_time_ms, effects);
        if payment_count > 0 {
            write_effects(effects, &mut self.record);
            self.record.forbid_deferral();
        }
        payment_count
    }

    fn receive_group(&mut self, batch: &DeliveryBatch, group: &[Delivery]) -> bool {
        let list_accounts = || {
            group.iter().map(|delivery| match &delivery.payload {
                Payload::Account(account, _) => (*account, false),
                Payload::Message(message) => (message.to_account, true),
            })
        };
        let first_new_number = self.logged.held_messages.last_number + 1;
        let is_full = self.logged.held_messages.get_byte_count()
            >= ARRIVAL_LIMIT_MULTIPLE * MAX_HELD_MESSAGE_BYTES;
        if (is_full
            && list_accounts()
                .any(|(account, is_message)| is_message && !self.holds_account(account)))
            || !self.append_effects(|execution| execution.receive_deliveries(batch, group))
        {
            return false;
        }
        for (account, is_message) in list_accounts() {
            let mut scan = MessageScan {
                cursor: is_message
                    .then_some((first_new_number, self.logged.held_messages.last_number)),
                remaining_count: MAX_ARRIVAL_MESSAGE_COUNT,
            };
            self.deliver_held_messages(account, false, &mut scan);
            if self.find_last_held_message(account).is_some() {
                self.unrouted_accounts.push(account);
            }
        }
        true
    }

    /// Drops the deliveries of `stream` that `receipt` covers.
    pub fn release_deliveries(&mut self, stream: StreamId, receipt: DeliveryReceipt) {
        self.append_marker(receipt.marker);
        self.record.add_input_tag(receipt.tag);
        self.append_event(&Event::ReleaseDeliveries(
            stream,
            receipt.sequence,
            receipt.region,
        ));
    }

    /// Lets the receipts below `epoch` be dropped. An audit must have shown that no region holds or will
    /// create a delivery of an earlier epoch.
    pub fn settle_epoch(&mut self, epoch: u64) {
        if self.logged.deliveries.needs_settlement(epoch) {
            let region_count = self.registry_facts.regions.count_regions();
            self.append_event(&Event::SettleEpochAmong(epoch, region_count));
        }
    }

    /// Removes the accounts for which messages have been held since the previous call.
    pub fn take_unrouted_accounts(&mut self) -> Vec<AccountId> {
        if std::mem::take(&mut self.logged.held_messages.has_unrouted_refunds) {
            let keys = self.logged.held_messages.get_messages().keys();
            self.unrouted_accounts
                .extend(keys.map(|&(account, _)| account));
        }
        std::mem::take(&mut self.unrouted_accounts)
    }

    /// Removes the region in which the unrouted `account` is likely to be, if one is known.
    pub fn take_region_hint(&mut self, account: AccountId) -> Option<RegionId> {
        self.logged.held_messages.region_hints.remove(&account)
    }

    /// Returns the number of the latest held message to `account`, if there is one.
    pub fn find_last_held_message(&self, account: AccountId) -> Option<u64> {
        Some(
            self.logged
                .held_messages
                .list_keys(account, 0)
                .next_back()?
                .1,
        )
    }

    fn process_held_messages(
        &mut self,
        account: AccountId,
        scan: &mut MessageScan,
        process: impl Fn(&mut Execution, (AccountId, u64)) -> Result<(), Refusal>,
    ) {
        let find_next_key = |leader: &Self, number| {
            leader
                .logged
                .held_messages
                .list_keys(account, number)
                .next()
        };
        let (mut next_number, last_number) =
            (scan.cursor.take()).unwrap_or((0, self.logged.held_messages.last_number));
        while let Some(key @ (_, number)) = find_next_key(self, next_number)
            && number <= last_number
        {
            if scan.remaining_count == 0 {
                scan.cursor = Some((number, last_number));
                return;
            }
            (next_number, scan.remaining_count) = (number + 1, scan.remaining_count - 1);
            if self.get_open_record_bytes() >= FULL_RECORD_BYTES
                || !self.append_effects(|execution| process(execution, key))
            {
                break;
            }
        }
    }

    /// Gives `account`, if the region holds it, the held messages that it can take.
    pub fn deliver_held_messages(
        &mut self,
        account: AccountId,
        repeats_cancellations: bool,
        scan: &mut MessageScan,
    ) {
        if self.holds_account(account) {
            self.process_held_messages(account, scan, |execution, key| {
                execution.deliver_held_message(key, repeats_cancellations)
            });
        }
    }

    /// Sends the held messages of `account` to `to_region`, as far as the outbox takes them.
    pub fn forward_held_messages(
        &mut self,
        account: AccountId,
        to_region: RegionId,
        scan: &mut MessageScan,
    ) {
        self.process_held_messages(account, scan, |execution, key| {
            execution.forward_held_message(key, to_region)
        });
    }

    /// Returns the held messages up to `last_number` to their senders. The registry must have called
    /// `account` absent after that message was held.
    pub fn return_held_messages(
        &mut self,
        account: AccountId,
        last_number: u64,
        scan: &mut MessageScan,
    ) {
        self.process_held_messages(account, scan, |execution, key @ (_, number)| {
            if number > last_number {
                return Ok(());
            }
            execution.return_held_message(key)
        });
    }

    /// Refunds the expired offers. Returns the milliseconds until the next one expires.
    pub fn expire_offers(&mut self) -> Option<u64> {
        loop {
            let &(expiry_unix_ms, key) = self.logged.accounts.get_offer_expiries().first()?;
            let earliest_time_ms = self.clock.map_or(0, |clock| clock.earliest_time_ms);
            let remaining_ms = expiry_unix_ms.saturating_sub(earliest_time_ms);
            if remaining_ms > 0
                || self.get_open_record_bytes() >= FULL_RECORD_BYTES
                || self.await_refund_state(key)
                || !self.append_effects(|execution| {
                    execution.withdraw_offer(key, NoticeKind::OfferExpired)
                })
            {
                return Some(remaining_ms.max(1));
            }
        }
    }
}
