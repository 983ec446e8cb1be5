//! The schema of the history, and its rows in memory.
//!
//! Invariant: the order of [`Integer`], [`Binary`] and [`COLUMNS`] is private. Files name their columns.

use anyhow::{Context, Result};
use serde::{Serialize, Serializer};
use zinc_flux_api::{AccountKey, Amount, Drift, OfferKey};
use zinc_flux_ledger::{CommandKey, Counterparty, HistoryEntry};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Integer {
    Account,
    Time,
    Balance,
    CounterpartyAccount,
    CounterpartyCell,
    CounterpartyRegion,
    Offer,
    World,
    Region,
    Sequence,
    Version,
    Tick,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Binary {
    Cause,
    Quantity,
    Amount,
    Reason,
    Memo,
    Caller,
    CommandKey,
    EntryKey,
}

pub(super) const INTEGER_COUNT: usize = 12;
pub(super) const BINARY_COUNT: usize = 8;
/// The size of a `DECIMAL(20, 0)`.
const AMOUNT_BYTES: usize = 9;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Field {
    Integer(Integer),
    /// An empty value is null.
    Binary(Binary),
}

/// Each column's declaration in the Parquet schema, and its field in a row.
#[rustfmt::skip]
pub(super) const COLUMNS: [(&str, Field); INTEGER_COUNT + BINARY_COUNT] = [
    ("required int64 account (INTEGER(64,false))", Field::Integer(Integer::Account)),
    ("required int64 time (TIMESTAMP(MILLIS,true))", Field::Integer(Integer::Time)),
    ("required binary cause (STRING)", Field::Binary(Binary::Cause)),
    ("optional binary quantity (STRING)", Field::Binary(Binary::Quantity)),
    ("required fixed_len_byte_array(9) amount (DECIMAL(20,0))", Field::Binary(Binary::Amount)),
    ("optional int64 balance (INTEGER(64,false))", Field::Integer(Integer::Balance)),
    ("optional int64 counterparty_account (INTEGER(64,false))", Field::Integer(Integer::CounterpartyAccount)),
    ("optional int64 counterparty_cell", Field::Integer(Integer::CounterpartyCell)),
    ("optional int64 counterparty_region", Field::Integer(Integer::CounterpartyRegion)),
    ("optional binary reason (STRING)", Field::Binary(Binary::Reason)),
    ("optional binary memo (STRING)", Field::Binary(Binary::Memo)),
    ("optional binary caller (STRING)", Field::Binary(Binary::Caller)),
    ("optional fixed_len_byte_array(16) command_key (UUID)", Field::Binary(Binary::CommandKey)),
    ("optional int64 offer (INTEGER(64,false))", Field::Integer(Integer::Offer)),
    ("optional binary entry_key (STRING)", Field::Binary(Binary::EntryKey)),
    ("required int64 world", Field::Integer(Integer::World)),
    ("required int64 region", Field::Integer(Integer::Region)),
    ("required int64 sequence (INTEGER(64,false))", Field::Integer(Integer::Sequence)),
    ("required int64 version (INTEGER(64,false))", Field::Integer(Integer::Version)),
    ("required int64 tick (INTEGER(64,false))", Field::Integer(Integer::Tick)),
];

/// The order of the rows of a file: account, world, version, sequence and region.
pub(super) type SortKey = [u64; 5];

#[derive(Clone, Copy, Default)]
pub(super) struct Row {
    integers: [u64; INTEGER_COUNT],
    /// The bits of the integers that are not null.
    presence_mask: u16,
    /// Binary value `i` is `offsets[i]..offsets[i + 1]` of the block's bytes.
    offsets: [u32; BINARY_COUNT + 1],
}

impl Row {
    pub fn get_integer(&self, field: Integer) -> Option<u64> {
        (self.presence_mask >> field as u16 & 1 == 1).then_some(self.integers[field as usize])
    }

    pub fn set_integer(&mut self, field: Integer, value: Option<u64>) {
        self.integers[field as usize] = value.unwrap_or(0);
        self.presence_mask |= u16::from(value.is_some()) << field as u16;
    }

    pub fn get_range(&self, field: Binary) -> std::ops::Range<usize> {
        self.offsets[field as usize] as usize..self.offsets[field as usize + 1] as usize
    }

    pub fn get_account(&self) -> u64 {
        self.integers[Integer::Account as usize]
    }

    pub fn get_unix_time_ms(&self) -> u64 {
        self.integers[Integer::Time as usize]
    }

    pub fn get_sort_key(&self) -> SortKey {
        use Integer::{Account, Region, Sequence, Version, World};
        [Account, World, Version, Sequence, Region].map(|field| self.integers[field as usize])
    }
}

/// Rows and their binary values.
#[derive(Default)]
pub(super) struct Block {
    pub rows: Vec<Row>,
    pub bytes: Vec<u8>,
}

impl Block {
    pub fn count_bytes(&self) -> usize {
        self.rows.len() * size_of::<Row>() + self.bytes.len()
    }

    /// Returns the contents, and keeps as much capacity for the next ones.
    pub fn take_rows(&mut self) -> Self {
        let empty = Self {
            rows: Vec::with_capacity(self.rows.len()),
            bytes: Vec::with_capacity(self.bytes.len() + self.bytes.len() / 8),
        };
        std::mem::replace(self, empty)
    }

    /// Appends `row` with `values`, which are in the order of [`Binary`].
    pub fn push_row(&mut self, mut row: Row, values: [&[u8]; BINARY_COUNT]) {
        row.offsets[0] = self.bytes.len() as u32;
        for (offset, value) in row.offsets[1..].iter_mut().zip(values) {
            self.bytes.extend_from_slice(value);
            *offset = u32::try_from(self.bytes.len()).expect("a block is smaller than 4 GiB");
        }
        self.rows.push(row);
    }

    pub fn copy_row(&mut self, source: &Block, index: usize) {
        let mut row = source.rows[index];
        let [start, .., end] = row.offsets;
        let new_start = self.bytes.len() as u32;
        (self.bytes).extend_from_slice(&source.bytes[start as usize..end as usize]);
        row.offsets = row.offsets.map(|offset| offset - start + new_start);
        self.rows.push(row);
    }

    pub fn push_entry(&mut self, world: usize, region: u32, entry: &HistoryEntry, quantity: &str) {
        let mut row = Row::default();
        for (field, value) in [
            (Integer::Account, Some(entry.account.0)),
            (
                Integer::Time,
                Some(entry.unix_time_ms.min(crate::MAX_UNIX_TIME_MS)),
            ),
            (Integer::Balance, entry.quantity.map(|_| entry.balance)),
            (Integer::Offer, entry.offer.map(|offer| offer.0)),
            (Integer::World, Some(world as u64)),
            (Integer::Region, Some(region.into())),
            (Integer::Sequence, Some(entry.sequence)),
            (Integer::Version, Some(entry.version)),
            (Integer::Tick, Some(entry.tick)),
        ] {
            row.set_integer(field, value);
        }
        match entry.counterparty {
            Counterparty::None => {}
            Counterparty::Account(id) => row.set_integer(Integer::CounterpartyAccount, Some(id.0)),
            Counterparty::Cell(cell) => {
                row.set_integer(Integer::CounterpartyCell, Some(cell.into()))
            }
            Counterparty::Region(id) => {
                row.set_integer(Integer::CounterpartyRegion, Some(id.0.into()))
            }
        }
        let key = entry.key.map(|key| key.0.to_be_bytes());
        let values = [
            entry.cause.get_name().as_bytes(),
            quantity.as_bytes(),
            &entry.amount.to_be_bytes()[16 - AMOUNT_BYTES..],
            entry.reason.as_bytes(),
            entry.memo.as_bytes(),
            entry.caller.as_bytes(),
            key.as_ref().map_or(&[][..], |key| key),
            entry.entry_key.as_bytes(),
        ];
        self.push_row(row, values);
    }

    pub fn decode_entry(&self, row: &Row) -> Result<Entry> {
        let get_bytes = |field| &self.bytes[row.get_range(field)];
        let get_text = |field| {
            let text = str::from_utf8(get_bytes(field))?;
            anyhow::Ok((!text.is_empty()).then(|| text.to_owned()))
        };
        let [account, world, version, sequence, region] = row.get_sort_key();
        let (&sign_byte, low_bytes) =
            (get_bytes(Binary::Amount).split_first()).context("amount is null")?;
        let amount = i128::from(sign_byte as i8) << 64
            | i128::from(u64::from_be_bytes(low_bytes.try_into()?));
        let key = get_bytes(Binary::CommandKey).try_into().ok();
        Ok(Entry {
            account: AccountKey(account),
            unix_time_ms: row.get_unix_time_ms(),
            cause: get_text(Binary::Cause)?.unwrap_or_default(),
            quantity: get_text(Binary::Quantity)?,
            amount: Drift(amount),
            balance: row.get_integer(Integer::Balance).map(Amount),
            counterparty_account: row
                .get_integer(Integer::CounterpartyAccount)
                .map(AccountKey),
            counterparty_cell: row.get_integer(Integer::CounterpartyCell),
            counterparty_region: row.get_integer(Integer::CounterpartyRegion),
            reason: get_text(Binary::Reason)?,
            memo: get_text(Binary::Memo)?,
            caller: get_text(Binary::Caller)?,
            command_key: key.map(|bytes| CommandKey(u128::from_be_bytes(bytes))),
            offer: row.get_integer(Integer::Offer).map(OfferKey),
            entry_key: get_text(Binary::EntryKey)?,
            world: world.try_into()?,
            region: region.try_into()?,
            sequence,
            version,
            tick: row.get_integer(Integer::Tick).unwrap_or(0),
            is_discarded: false,
        })
    }
}

/// One change of an account.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
#[allow(missing_docs, reason = "docs/archive.md describes the columns")]
pub struct Entry {
    pub account: AccountKey,
    #[serde(rename = "time", serialize_with = "serialize_time")]
    pub unix_time_ms: u64,
    pub cause: String,
    pub quantity: Option<String>,
    pub amount: Drift,
    pub balance: Option<Amount>,
    pub counterparty_account: Option<AccountKey>,
    pub counterparty_cell: Option<u64>,
    pub counterparty_region: Option<u64>,
    pub reason: Option<String>,
    pub memo: Option<String>,
    pub caller: Option<String>,
    pub command_key: Option<CommandKey>,
    pub offer: Option<OfferKey>,
    pub entry_key: Option<String>,
    pub world: usize,
    pub region: u32,
    pub sequence: u64,
    pub version: u64,
    pub tick: u64,
    /// Whether a restore has undone it.
    pub is_discarded: bool,
}

fn serialize_time<S: Serializer>(unix_time_ms: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&crate::format_time(*unix_time_ms))
}
