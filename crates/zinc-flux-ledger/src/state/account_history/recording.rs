//! Turns the writes of a committed record into history entries.
//!
//! Invariant: each function runs before the write that it records, and first records the account's
//! opening balances if they are missing. An entry's version therefore precedes that of a departure.

use serde::{Deserialize, Serialize};

use super::Opening;
use crate::account_history::encoding::{BalanceChange, Change, Item, Origin};
use crate::block::{Block, BlockHeader};
use crate::codec::{DecodeError, Reader, write_integer, write_value};
use crate::command_batch::{Item as BatchItem, ItemReader};
use crate::record::FlatRunHeader;
use crate::sign::Sign;
use crate::state::effect::{BalanceWrite, Effect};
use crate::state::{AppliedRecord, Payload, RegionState};
use crate::{
    Account, AccountId, Balances, CommandKey, Counterparty, HistoryCause, Location, NoticeKind,
    OfferId, QuantityId, RegionId,
};

/// One [`HistoryAction::Record`](super::HistoryAction::Record) records about this many opening balances.
const OPENING_STEP_ENTRY_COUNT: u64 = 8192;
/// The capacity that a region's buffers retain between records.
const IDLE_BUFFER_BYTES: usize = 1 << 10;

/// Why the next effect changes an account. Only the leader of a recording region logs it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ChangeCause {
    pub cause: HistoryCause,
    pub counterparty: Counterparty,
    pub offer: Option<OfferId>,
    pub reason: String,
}

impl ChangeCause {
    pub fn for_trade(cause: HistoryCause, counterparty: AccountId, offer: Option<OfferId>) -> Self {
        Self {
            cause,
            counterparty: Counterparty::Account(counterparty),
            offer,
            reason: String::new(),
        }
    }

    fn build_change(&self, account: AccountId) -> Change<'_> {
        Change {
            account,
            cause: self.cause,
            counterparty: self.counterparty,
            offer: self.offer,
            reason: &self.reason,
            ..Change::default()
        }
    }
}

impl From<NoticeKind> for HistoryCause {
    fn from(kind: NoticeKind) -> Self {
        match kind {
            NoticeKind::AccountArrived => Self::CarryArrived,
            NoticeKind::TransferArrived => Self::TransferArrived,
            NoticeKind::TransferReturned => Self::TransferReturned,
            NoticeKind::OfferArrived => Self::OfferArrived,
            NoticeKind::OfferAccepted => Self::OfferAccepted,
            NoticeKind::OfferCancelled => Self::OfferCancelled,
            NoticeKind::OfferExpired => Self::OfferExpired,
            NoticeKind::OfferReturned => Self::OfferReturned,
            NoticeKind::OfferLost => Self::OfferLost,
        }
    }
}

/// The entries of the record that is being applied. It is empty between records.
#[derive(Clone, Debug, Default)]
pub(super) struct OpenBlock {
    items: Vec<u8>,
    entry_count: u64,
    /// The version and the tick of the latest `Item::Clock`.
    clock: (u64, u64),
    /// The `Origin` and `Memo` items that precede the next entry.
    pending_items: Vec<u8>,
    /// Whether the items, pending ones included, have set an origin or a memo.
    has_origin: bool,
    cause: Option<ChangeCause>,
}

impl RegionState {
    /// Returns whether this copy of the state derives history entries.
    #[inline]
    pub(in crate::state) fn has_recorder(&self) -> bool {
        self.account_history.recorder.is_some()
    }

    fn get_open_block(&mut self) -> Option<&mut OpenBlock> {
        Some(&mut self.account_history.recorder.as_mut()?.block)
    }

    /// Appends `item`, which holds `entry_count` entries.
    fn push_entries(&mut self, item: &Item, entry_count: u64) {
        let clock @ (version, tick) = (self.accounts.state_version, self.tick);
        let Some(block) = self.get_open_block() else {
            return;
        };
        if std::mem::replace(&mut block.clock, clock) != clock {
            write_value(&Item::Clock { version, tick }, &mut block.items);
        }
        block.items.append(&mut block.pending_items);
        write_value(item, &mut block.items);
        block.entry_count += entry_count;
        let history = &mut self.account_history;
        history.last_sequence = history.last_sequence.wrapping_add(entry_count);
    }

    /// Records `change` once for each of `balances`, or without a balance if there is none.
    fn push_changes(&mut self, change: Change, balances: impl Iterator<Item = BalanceChange>) {
        let mut balances = balances.map(Some);
        for balance in [balances.next().flatten()].into_iter().chain(balances) {
            self.push_entries(&Item::Change(Change { balance, ..change }), 1);
        }
    }

    #[inline]
    fn set_origin(&mut self, origin: Option<Origin>) {
        if let Some(block) = self.get_open_block()
            && (std::mem::replace(&mut block.has_origin, origin.is_some()) || origin.is_some())
        {
            block.pending_items.clear();
            write_value(&Item::Origin(origin), &mut block.pending_items);
        }
    }

    /// Attributes the next changes to the command with the encoded `feed_entry`.
    pub(in crate::state) fn begin_recorded_command(
        &mut self,
        feed_entry: &[u8],
    ) -> Result<(), DecodeError> {
        let (_sequence, unix_time_ms, _tick, key, caller): (u64, u64, u64, CommandKey, &str) =
            Reader::new(feed_entry).read_value()?;
        self.set_origin(Some(Origin {
            unix_time_ms,
            key,
            caller,
        }));
        Ok(())
    }

    /// Attributes the next changes to no command.
    #[inline]
    pub(in crate::state) fn end_recorded_command(&mut self) {
        self.set_origin(None);
    }

    pub(in crate::state) fn set_history_time(&mut self, unix_time_ms: u64) {
        if let Some(recorder) = &mut self.account_history.recorder {
            recorder.unix_time_ms = unix_time_ms;
        }
    }

    /// Moves the entries of the applied record into the region's log.
    pub(in crate::state) fn end_history_block(&mut self, summary: &mut AppliedRecord) {
        let history = &mut self.account_history;
        let (Some(recorder), Some(limits)) = (&mut history.recorder, history.limits) else {
            return;
        };
        let block = &mut recorder.block;
        if block.entry_count > 0 {
            let header = BlockHeader {
                first_sequence: (history.last_sequence.wrapping_sub(block.entry_count))
                    .wrapping_add(1),
                last_sequence: history.last_sequence,
                unix_time_ms: recorder.unix_time_ms,
            };
            let contents = &block.items;
            let segment = (recorder.own.log).push_block(Block { header, contents }, limits);
            summary.new_segments.extend(segment);
        }
        for buffer in [&mut block.items, &mut block.pending_items] {
            buffer.clear();
            buffer.shrink_to(IDLE_BUFFER_BYTES);
        }
        (
            block.entry_count,
            block.clock,
            block.has_origin,
            block.cause,
        ) = Default::default();
    }

    fn get_opening(&mut self) -> Option<&mut Opening> {
        self.account_history.recorder.as_mut()?.opening.as_mut()
    }

    #[inline]
    fn record_missing_opening(&mut self, account: AccountId) {
        if self.get_opening().is_some_and(|opening| {
            account >= opening.next_account && opening.early_accounts.insert(account)
        }) {
            self.record_opening(account);
        }
    }

    fn record_opening(&mut self, account: AccountId) {
        let change = Change {
            account,
            cause: HistoryCause::Opening,
            ..Change::default()
        };
        self.record_all_balances(change, Sign::Credit);
    }

    /// Records that the account of `change` gains, or loses, everything that it holds.
    fn record_all_balances(&mut self, change: Change, sign: Sign) {
        let Some(account) = self.accounts.get_table().peek(change.account) else {
            return;
        };
        let balances = account.balances.clone();
        let writes = balances.iter().map(|(&quantity, &amount)| BalanceChange {
            quantity,
            sign,
            amount,
            balance: if sign == Sign::Credit { amount } else { 0 },
        });
        self.push_changes(change, writes);
    }

    pub(super) fn record_next_openings(&mut self) {
        let end_sequence = (self.get_history_sequence()).saturating_add(OPENING_STEP_ENTRY_COUNT);
        let Some(mut opening) = self.get_opening().map(std::mem::take) else {
            return;
        };
        let ids = self.accounts.get_table().list_ids(opening.next_account..);
        let ids = Vec::from_iter(ids.copied().take(OPENING_STEP_ENTRY_COUNT as usize + 1));
        let next_account = (0..).zip(ids).find_map(|(index, account)| {
            if index == OPENING_STEP_ENTRY_COUNT || self.get_history_sequence() >= end_sequence {
                return Some(account);
            }
            if !opening.early_accounts.contains(&account) {
                self.record_opening(account);
            }
            None
        });
        if let Some(recorder) = &mut self.account_history.recorder {
            recorder.opening = next_account.map(|next_account| Opening {
                next_account,
                early_accounts: opening.early_accounts.split_off(&next_account),
            });
        }
    }

    /// Returns the result of a write. It is meaningless if the state then refuses the write.
    fn predict_write(
        &self,
        account: AccountId,
        (quantity, amount): (QuantityId, u64),
        sign: Sign,
    ) -> BalanceChange {
        let contents = self.accounts.get_table().peek(account);
        let balance = contents.map_or(0, |contents| contents.get_balance(quantity));
        BalanceChange {
            quantity,
            sign,
            amount,
            balance: sign.apply(balance, amount).0,
        }
    }

    /// Records that the account of `change` is credited `amounts`.
    fn record_credits(&mut self, change: Change, amounts: &Balances) {
        if !self.has_recorder() {
            return;
        }
        self.record_missing_opening(change.account);
        let writes = amounts.iter().map(|(&quantity, &amount)| {
            self.predict_write(change.account, (quantity, amount), Sign::Credit)
        });
        let writes = smallvec::SmallVec::<[_; 4]>::from_iter(writes);
        self.push_changes(change, writes.into_iter());
    }

    #[inline]
    pub(in crate::state) fn record_payment(
        &mut self,
        (account, sender): (AccountId, AccountId),
        amounts: &Balances,
    ) {
        let change = Change {
            account,
            cause: HistoryCause::TransferArrived,
            counterparty: Counterparty::Account(sender),
            ..Change::default()
        };
        self.record_credits(change, amounts);
    }

    /// Records the arrival of `contents` from `from_region`, whose state version was `state_version`.
    pub(in crate::state) fn record_carried_account(
        &mut self,
        (account, contents): (AccountId, &Account),
        (from_region, state_version): (RegionId, u64),
    ) {
        let change = Change {
            account,
            cause: HistoryCause::CarryArrived,
            counterparty: Counterparty::Region(from_region),
            ..Change::default()
        };
        self.record_at_version(state_version, |state| {
            state.record_credits(change, &contents.balances)
        });
    }

    pub(in crate::state) fn record_import(
        &mut self,
        (account, contents): (AccountId, &Account),
        (reason, min_version): (&str, u64),
    ) {
        let change = Change {
            account,
            cause: HistoryCause::Imported,
            reason,
            ..Change::default()
        };
        self.record_at_version(min_version, |state| {
            state.record_credits(change, &contents.balances)
        });
    }

    /// Calls `record` with the state version that a write will raise to `min_version`.
    fn record_at_version(&mut self, min_version: u64, record: impl FnOnce(&mut Self)) {
        let version = self.accounts.state_version;
        self.accounts.state_version = version.max(min_version);
        record(self);
        self.accounts.state_version = version;
    }

    pub(super) fn record_departure(&mut self, account: AccountId, counterparty: Counterparty) {
        let change = Change {
            account,
            cause: HistoryCause::CarrySent,
            counterparty,
            ..Change::default()
        };
        self.record_missing_opening(account);
        self.record_all_balances(change, Sign::Debit);
    }

    fn record_change(&mut self, change: Change) {
        self.record_missing_opening(change.account);
        self.push_entries(&Item::Change(change), 1);
    }

    fn take_cause(&mut self) -> Option<ChangeCause> {
        self.get_open_block()?.cause.take()
    }

    /// Records `effect`, apart from the payments, which record themselves.
    pub(in crate::state) fn record_effect(&mut self, effect: &mut Effect) {
        let build_change = |account, cause| Change {
            account,
            cause,
            ..Change::default()
        };
        match effect {
            Effect::Cause(cause) => {
                let block = self
                    .get_open_block()
                    .expect("the caller has found a recorder");
                block.cause = Some(std::mem::take(cause));
            }
            Effect::Memo(memo) => {
                let block = self
                    .get_open_block()
                    .expect("the caller has found a recorder");
                write_value(&Item::Memo(memo), &mut block.pending_items);
                block.has_origin = true;
            }
            &mut Effect::Balance(BalanceWrite {
                location: Location::Account(account),
                quantity,
                sign,
                amount,
            }) => {
                let cause = self.take_cause().unwrap_or_default();
                self.record_change(Change {
                    balance: Some(self.predict_write(account, (quantity, amount), sign)),
                    ..cause.build_change(account)
                });
            }
            // Without a cause, it is a plain deletion of state.
            Effect::SetAccountEntry { account, key, .. } => {
                if let Some(cause) = self.take_cause() {
                    self.record_change(Change {
                        entry_key: key,
                        ..cause.build_change(*account)
                    });
                }
            }
            &mut Effect::CreateAccount {
                account,
                min_version,
            } => self.record_at_version(min_version, |state| {
                state.record_change(build_change(account, HistoryCause::Created))
            }),
            &mut Effect::CloseAccount(account) => {
                self.record_change(build_change(account, HistoryCause::Closed))
            }
            &mut (Effect::SendParcel { account, to_region }
            | Effect::SendAccount {
                account, to_region, ..
            }) => self.record_departure(account, Counterparty::Region(to_region)),
            Effect::ReceiveHistoryDelivery {
                stream,
                state_version,
                delivery,
                ..
            } => {
                if let Payload::Account(account, contents) = &delivery.payload {
                    let sender = (stream.from_region, *state_version);
                    self.record_carried_account((*account, contents), sender);
                }
            }
            // Any assets of a notice have entries of their own.
            Effect::Notice(_, notice)
                if notice.kind != NoticeKind::AccountArrived
                    && notice.amounts.is_empty()
                    && notice.entries.is_empty() =>
            {
                self.record_change(Change {
                    counterparty: (notice.counterparty)
                        .map_or(Counterparty::None, Counterparty::Account),
                    offer: notice.offer,
                    ..build_change(notice.account, notice.kind.into())
                })
            }
            _ => {}
        }
    }

    /// Prepares for the flat commands among `items`. Returns a buffer for their balances, if the
    /// region records them.
    pub(in crate::state) fn begin_recorded_run(&mut self, items: &[u8]) -> Option<FlatBalances> {
        if self.get_opening().is_some() {
            for item in ItemReader::new(items) {
                let BatchItem::Flat(command) = item else {
                    continue;
                };
                for operation in command.list_operations() {
                    operation.visit_locations(|id| self.record_missing_opening(id), |_, _| ());
                }
            }
        }
        self.has_recorder().then(|| FlatBalances {
            bytes: Vec::with_capacity(items.len() / 2),
            count: 0,
        })
    }

    /// Records the flat commands among `items`, after their writes.
    pub(in crate::state) fn record_flat_run(
        &mut self,
        (header, items): (FlatRunHeader, &[u8]),
        balances: FlatBalances,
    ) {
        if balances.count == 0 {
            return;
        }
        self.set_origin(Some(Origin {
            unix_time_ms: header.unix_time_ms,
            key: CommandKey::default(),
            caller: header.caller,
        }));
        let item = Item::FlatRun {
            items,
            balances: &balances.bytes,
        };
        self.push_entries(&item, balances.count);
        self.end_recorded_command();
    }
}

/// The resulting balance of each write of an account in a flat run, in order.
pub(in crate::state) struct FlatBalances {
    bytes: Vec<u8>,
    count: u64,
}

impl FlatBalances {
    #[inline]
    pub fn push_balance(&mut self, balance: u64) {
        write_integer(balance, &mut self.bytes);
        self.count += 1;
    }
}
