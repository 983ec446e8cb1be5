//! The encoding of history entries: a [`Block`] per record, which holds a series of items.
//!
//! Invariant: a block decodes without its predecessors, so a reader can start at any of them.

use serde::{Deserialize, Serialize};

use super::{Counterparty, HistoryCause, HistoryChunk, HistoryEntry};
use crate::block::{Block, BlockReader};
use crate::codec::{DecodeError, Reader, check_field};
use crate::command_batch::{Item as BatchItem, ItemReader};
use crate::sign::Sign;
use crate::{AccountId, CommandKey, Location, OfferId, QuantityId};

/// The command that made a change.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Origin<'a> {
    pub unix_time_ms: u64,
    pub key: CommandKey,
    pub caller: &'a str,
}

/// A write of one balance.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BalanceChange {
    pub quantity: QuantityId,
    pub sign: Sign,
    pub amount: u64,
    pub balance: u64,
}

/// The fields of a [`HistoryEntry`] that it shares with no other.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Change<'a> {
    pub account: AccountId,
    pub cause: HistoryCause,
    pub balance: Option<BalanceChange>,
    pub counterparty: Counterparty,
    pub offer: Option<OfferId>,
    pub reason: &'a str,
    pub entry_key: &'a str,
}

/// `Clock`, `Origin` and `Memo` apply to the later entries of their block.
#[derive(Serialize, Deserialize)]
pub(crate) enum Item<'a> {
    Clock {
        version: u64,
        tick: u64,
    },
    /// Also clears the memo.
    Origin(Option<Origin<'a>>),
    Memo(&'a str),
    Change(Change<'a>),
    /// The items of flat commands, as in their record, and the resulting balance of each write of an
    /// account. Copying them costs a replica less than encoding a change per write.
    FlatRun {
        #[serde(serialize_with = "crate::codec::serialize_bytes")]
        items: &'a [u8],
        #[serde(serialize_with = "crate::codec::serialize_bytes")]
        balances: &'a [u8],
    },
}

fn apply_sign(sign: Sign, amount: u64) -> i128 {
    match sign {
        Sign::Credit => amount.into(),
        Sign::Debit => -i128::from(amount),
    }
}

pub(super) fn decode_chunk<'a>(
    chunk: &'a HistoryChunk,
    mut visit: impl FnMut(&HistoryEntry<'a>),
) -> Result<(), DecodeError> {
    let mut sequence = chunk.first_sequence.wrapping_sub(1);
    for block in BlockReader::new(&chunk.bytes) {
        let block = block?;
        decode_block(&block, |entry| {
            sequence = sequence.wrapping_add(1);
            entry.sequence = sequence;
            visit(entry);
        })?;
        let is_consecutive = sequence == block.header.last_sequence;
        check_field(is_consecutive, "last sequence", sequence as usize)?;
    }
    let is_complete = sequence == chunk.get_last_sequence();
    check_field(is_complete, "entry_count", chunk.entry_count as usize)
}

fn decode_block<'a>(
    block: &Block<'a>,
    mut visit: impl FnMut(&mut HistoryEntry<'a>),
) -> Result<(), DecodeError> {
    let record_time_ms = block.header.unix_time_ms;
    let mut reader = Reader::new(block.contents);
    let mut shared = HistoryEntry {
        unix_time_ms: record_time_ms,
        ..HistoryEntry::default()
    };
    while !reader.is_empty() {
        match reader.read_value()? {
            Item::Clock { version, tick } => (shared.version, shared.tick) = (version, tick),
            Item::Origin(origin) => {
                shared.unix_time_ms = origin.map_or(record_time_ms, |origin| origin.unix_time_ms);
                shared.key = origin.map(|origin| origin.key);
                shared.caller = origin.map_or("", |origin| origin.caller);
                shared.memo = "";
            }
            Item::Memo(memo) => shared.memo = memo,
            Item::Change(change) => visit(&mut build_entry(change, shared)),
            Item::FlatRun { items, balances } => {
                decode_flat_run(items, Reader::new(balances), shared, &mut visit)?
            }
        }
    }
    Ok(())
}

fn build_entry<'a>(change: Change<'a>, mut shared: HistoryEntry<'a>) -> HistoryEntry<'a> {
    // The command is only the occasion of an opening balance.
    if change.cause == HistoryCause::Opening {
        (shared.key, shared.caller, shared.memo) = (None, "", "");
    }
    HistoryEntry {
        account: change.account,
        cause: change.cause,
        quantity: change.balance.map(|write| write.quantity),
        amount: (change.balance).map_or(0, |write| apply_sign(write.sign, write.amount)),
        balance: change.balance.map_or(0, |write| write.balance),
        counterparty: change.counterparty,
        offer: change.offer,
        reason: change.reason,
        entry_key: change.entry_key,
        ..shared
    }
}

fn decode_flat_run<'a>(
    items: &'a [u8],
    mut balances: Reader,
    mut entry: HistoryEntry<'a>,
    visit: &mut impl FnMut(&mut HistoryEntry<'a>),
) -> Result<(), DecodeError> {
    let mut reader = ItemReader::new(items);
    for item in &mut reader {
        let BatchItem::Flat(command) = item else {
            return check_field(false, "general item count", 1);
        };
        entry.key = Some(command.key);
        let mut operations = command.list_operations();
        for operation in &mut operations {
            let Ok(writes) = operation.get_writes() else {
                continue;
            };
            entry.quantity = Some(writes.quantity);
            (entry.cause, entry.reason) = match writes.reason {
                None => (HistoryCause::Move, ""),
                Some((reason, Sign::Credit)) => (HistoryCause::Source, reason),
                Some((reason, Sign::Debit)) => (HistoryCause::Sink, reason),
            };
            let (from, to) = (writes.from, writes.to);
            for (location, other, sign) in [(from, to, Sign::Debit), (to, from, Sign::Credit)] {
                if let Some(Location::Account(account)) = location {
                    entry.account = account;
                    entry.counterparty = other.map(Into::into).unwrap_or_default();
                    entry.amount = apply_sign(sign, writes.amount);
                    entry.balance = balances.read_integer()?;
                    visit(&mut entry);
                }
            }
        }
        operations.check_end()?;
    }
    reader.check_end()?;
    balances.check_end()
}
