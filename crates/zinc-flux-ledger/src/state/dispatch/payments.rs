//! Credits consecutive payments of a batch, which are transfers without entries, with one effect.
//!
//! Invariant: a run leaves the same balances, notices and receipt as the effects of its single
//! deliveries. Its messages are never held.

use serde::{Deserialize, Serialize};

use super::tags::{compute_payment_tag, compute_position_tag};
use crate::codec::write_value;
use crate::limits::MAX_BALANCE_COUNT;
use crate::sign::Sign;
use crate::state::accounts::check_limit;
use crate::state::deliveries::{Delivery, StreamId};
use crate::state::effect::Effect;
use crate::state::receipts::{DeliveryPosition, UNNAMED_HISTORY_ID};
use crate::state::{DeliveryBatch, RegionState};
use crate::{AccountId, Balances, Location, NoticeKind, Refusal};

/// The accounts of this many payments are loaded together, so that their cache misses overlap.
const PREFETCH_COUNT: usize = 16;

#[derive(Serialize, Deserialize)]
struct Payment {
    from_account: AccountId,
    to_account: AccountId,
    amounts: Balances,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PaymentRun {
    stream: StreamId,
    /// The sequence number of the last payment, and the greatest epoch of any.
    position: DeliveryPosition,
    unix_time_ms: u64,
    payments: Vec<Payment>,
}

impl PaymentRun {
    pub(crate) fn is_applied_by(&self, state: &RegionState) -> bool {
        state.deliveries.has_applied(self.stream, self.position)
    }

    /// Returns the [input tag](crate::input_tags) of the run.
    pub(crate) fn compute_tag(&self) -> u64 {
        let tags = self.payments.iter().map(|payment| {
            compute_payment_tag([payment.from_account, payment.to_account], &payment.amounts)
        });
        tags.fold(
            compute_position_tag(self.stream, self.position),
            u64::wrapping_add,
        )
    }

    /// Iterates over the elements of `AppliedRecord::notices`, given the feed's last sequence number.
    pub(in crate::state) fn list_notices(
        &self,
        last_sequence: u64,
    ) -> impl Iterator<Item = (AccountId, NoticeKind, u64)> {
        (self.payments.iter().zip(1..)).map(move |(payment, number)| {
            (
                payment.to_account,
                NoticeKind::TransferArrived,
                last_sequence.wrapping_add(number),
            )
        })
    }
}

impl RegionState {
    /// On a leader, credits the leading `deliveries` of `batch` that are payments, fit their
    /// accounts, and are each a whole command's group. Appends their effect, which nothing reverts, to
    /// `effects`, and returns their number.
    pub(crate) fn execute_payments(
        &mut self,
        batch: &DeliveryBatch,
        deliveries: &[Delivery],
        unix_time_ms: u64,
        effects: &mut Vec<u8>,
    ) -> usize {
        // Only in the unnamed history can an applied delivery follow a new one.
        if batch.history_id == UNNAMED_HISTORY_ID {
            return 0;
        }
        let mut run = PaymentRun {
            stream: batch.stream,
            position: DeliveryPosition {
                history_id: batch.history_id,
                ..DeliveryPosition::default()
            },
            unix_time_ms,
            payments: Vec::new(),
        };
        for (index, delivery) in deliveries.iter().enumerate() {
            let Some(message) = delivery.payload.as_payment() else {
                break;
            };
            let later_delivery = deliveries.get(index + PREFETCH_COUNT);
            if let Some(later) = later_delivery.and_then(|later| later.payload.as_payment()) {
                self.accounts.get_table().prefetch_account(later.to_account);
            }
            let payment = Payment {
                from_account: message.from_account,
                to_account: message.to_account,
                amounts: message.assets.amounts.clone(),
            };
            if deliveries
                .get(index + 1)
                .is_some_and(|next| next.is_continuation)
                || self.check_quantities(message.assets.list_units()).is_err()
                || self
                    .check_units_credit(payment.to_account, &payment.amounts)
                    .is_err()
            {
                break;
            }
            self.credit_payment(&payment)
                .expect("the credit was checked");
            run.position.id.advance_to(delivery.id);
            run.payments.push(payment);
        }
        let payment_count = run.payments.len();
        if payment_count > 0 {
            (self.deliveries).write_receipt(run.stream, run.position, Default::default());
            write_value(&Effect::ReceivePayments(run), effects);
        }
        payment_count
    }

    /// On a replica, repeats [`execute_payments`](Self::execute_payments), and adds the notices to the feed.
    pub(in crate::state) fn apply_payments(&mut self, run: &PaymentRun) -> Result<(), Refusal> {
        let mut buffer = Vec::new();
        for payments in run.payments.chunks(PREFETCH_COUNT) {
            for payment in payments {
                self.accounts
                    .get_table()
                    .prefetch_account(payment.to_account);
            }
            for payment in payments {
                let accounts = (payment.to_account, payment.from_account);
                self.record_payment(accounts, &payment.amounts);
                self.credit_payment(payment)?;
                let header = (self.command_count, run.unix_time_ms, self.tick);
                (self.feed).push_payment_notice(header, accounts, &payment.amounts, &mut buffer);
            }
        }
        (self.deliveries).write_receipt(run.stream, run.position, Default::default());
        Ok(())
    }

    /// Checks that `account` can take `amounts`.
    pub(in crate::state) fn check_units_credit(
        &self,
        account: AccountId,
        amounts: &Balances,
    ) -> Result<(), Refusal> {
        let contents = self.accounts.require_account(account)?;
        let mut balance_count = self.accounts.get_balance_count();
        for (&quantity, &amount) in amounts {
            let balance = contents.get_balance(quantity);
            Sign::Credit.apply_checked(Location::Account(account), quantity, balance, amount)?;
            if balance == 0 {
                balance_count += 1;
                check_limit(
                    "the region's balance count",
                    balance_count,
                    MAX_BALANCE_COUNT,
                )?;
            }
        }
        Ok(())
    }

    #[inline]
    fn credit_payment(&mut self, payment: &Payment) -> Result<(), Refusal> {
        for (&quantity, &amount) in &payment.amounts {
            self.check_quantity(quantity)?;
            (self.accounts).write_balance(payment.to_account, quantity, Sign::Credit, amount)?;
            (self.deliveries).count_received_units(Sign::Credit, &[(quantity, amount)]);
        }
        self.command_count = self.command_count.wrapping_add(1);
        Ok(())
    }
}
