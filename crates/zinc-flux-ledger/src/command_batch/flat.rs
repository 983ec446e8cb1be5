//! The encoding of flat commands, which batches and records share.
//!
//! An item is a `u16` header, a key unless it follows the previous one, and the operations.
//!
//! Invariant: the operations have exactly the postcard encoding of their `Vec<Operation>`, so a
//! command has the same fingerprint and the same feed entry in either form.

use crate::codec::{DecodeError, check_field};
use crate::limits::MAX_NAME_BYTES;
use crate::sign::Sign;
use crate::{AccountId, Command, CommandKey, Location, Operation, QuantityId};

/// The indexes of the variants of [`Operation`] and [`Location`].
const MOVE_TAG: u8 = 0;
const SOURCE_TAG: u8 = 1;
const SINK_TAG: u8 = 2;
const REQUIRE_ACCOUNT_TAG: u8 = 4;
const CELL_TAG: u8 = 0;
const ACCOUNT_TAG: u8 = 1;
/// The other bits of a header hold the size of the operations, which is 0 for a general command.
const KEY_FLAG: u16 = 1 << 15;

/// An [`Operation`] that owns no memory, and whose effects equal itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "`Operation` documents the variants")]
pub enum FlatOperation<'a> {
    Move {
        from: Location,
        to: Location,
        quantity: QuantityId,
        amount: u64,
    },
    Source {
        to: Location,
        quantity: QuantityId,
        amount: u64,
        reason: &'a str,
    },
    Sink {
        from: Location,
        quantity: QuantityId,
        amount: u64,
        reason: &'a str,
    },
    RequireAccount {
        account: AccountId,
    },
}

/// The writes of a move, a source or a sink.
#[derive(Clone, Copy)]
pub(crate) struct FlatWrites<'a> {
    pub from: Option<Location>,
    pub to: Option<Location>,
    pub quantity: QuantityId,
    pub amount: u64,
    /// The reason of a source (`Sign::Credit`) or of a sink.
    pub reason: Option<(&'a str, Sign)>,
}

impl FlatWrites<'_> {
    /// Calls `visit` with the debited location and then with the credited one.
    #[inline(always)]
    pub fn visit_writes(self, mut visit: impl FnMut(Location, Sign)) {
        if let Some(location) = self.from {
            visit(location, Sign::Debit);
        }
        if let Some(location) = self.to {
            visit(location, Sign::Credit);
        }
    }
}

impl From<FlatOperation<'_>> for Operation {
    fn from(operation: FlatOperation) -> Self {
        match operation {
            FlatOperation::Move {
                from,
                to,
                quantity,
                amount,
            } => Self::Move {
                from,
                to,
                quantity,
                amount,
            },
            FlatOperation::Source {
                to,
                quantity,
                amount,
                reason,
            } => Self::Source {
                to,
                quantity,
                amount,
                reason: reason.to_owned(),
            },
            FlatOperation::Sink {
                from,
                quantity,
                amount,
                reason,
            } => Self::Sink {
                from,
                quantity,
                amount,
                reason: reason.to_owned(),
            },
            FlatOperation::RequireAccount { account } => Self::RequireAccount { account },
        }
    }
}

impl<'a> FlatOperation<'a> {
    /// Returns `operation`, if it is flat.
    pub fn from_operation(operation: &'a Operation) -> Option<Self> {
        Some(match *operation {
            Operation::Move {
                from,
                to,
                quantity,
                amount,
            } => Self::Move {
                from,
                to,
                quantity,
                amount,
            },
            Operation::Source {
                to,
                quantity,
                amount,
                ref reason,
            } => Self::Source {
                to,
                quantity,
                amount,
                reason,
            },
            Operation::Sink {
                from,
                quantity,
                amount,
                ref reason,
            } => Self::Sink {
                from,
                quantity,
                amount,
                reason,
            },
            Operation::RequireAccount { account } => Self::RequireAccount { account },
            _ => return None,
        })
    }

    /// Returns whether the operation is a source or a sink.
    #[inline]
    pub fn changes_totals(&self) -> bool {
        matches!(self, Self::Source { .. } | Self::Sink { .. })
    }

    /// Returns whether the operation passes [`Command::validate`].
    #[inline]
    pub(super) fn is_valid(&self) -> bool {
        match self {
            Self::Source { reason, .. } | Self::Sink { reason, .. } => is_valid_reason(reason),
            _ => true,
        }
    }

    /// Returns the writes of the operation, or else the account that it requires.
    #[inline(always)]
    pub(crate) fn get_writes(self) -> Result<FlatWrites<'a>, AccountId> {
        let (from, to, quantity, amount, reason) = match self {
            Self::Move {
                from,
                to,
                quantity,
                amount,
            } => (Some(from), Some(to), quantity, amount, None),
            Self::Source {
                to,
                quantity,
                amount,
                reason,
            } => (
                None,
                Some(to),
                quantity,
                amount,
                Some((reason, Sign::Credit)),
            ),
            Self::Sink {
                from,
                quantity,
                amount,
                reason,
            } => (
                Some(from),
                None,
                quantity,
                amount,
                Some((reason, Sign::Debit)),
            ),
            Self::RequireAccount { account } => return Err(account),
        };
        Ok(FlatWrites {
            from,
            to,
            quantity,
            amount,
            reason,
        })
    }

    /// Calls `visit_account` or `visit_cell` for each location.
    #[inline(always)]
    pub(crate) fn visit_locations(
        self,
        mut visit_account: impl FnMut(AccountId),
        mut visit_cell: impl FnMut(QuantityId, u32),
    ) {
        match self.get_writes() {
            Ok(writes) => writes.visit_writes(
                #[inline(always)]
                |location, _| match location {
                    Location::Account(account) => visit_account(account),
                    Location::Cell(cell) => visit_cell(writes.quantity, cell),
                },
            ),
            Err(account) => visit_account(account),
        }
    }

    #[inline]
    fn write(self, output: &mut Vec<u8>) {
        output.push(match self {
            Self::Move { .. } => MOVE_TAG,
            Self::Source { .. } => SOURCE_TAG,
            Self::Sink { .. } => SINK_TAG,
            Self::RequireAccount { .. } => REQUIRE_ACCOUNT_TAG,
        });
        let writes = match self.get_writes() {
            Ok(writes) => writes,
            Err(account) => return write_varint(account.0, output),
        };
        writes.visit_writes(|location, _| write_location(location, output));
        write_varint(writes.quantity.0.into(), output);
        write_varint(writes.amount, output);
        if let Some((reason, _)) = writes.reason {
            write_varint(reason.len() as u64, output);
            output.extend_from_slice(reason.as_bytes());
        }
    }

    #[inline(always)]
    fn read(input: &mut &'a [u8]) -> Option<Self> {
        Some(match *input.split_off_first()? {
            MOVE_TAG => Self::Move {
                from: read_location(input)?,
                to: read_location(input)?,
                quantity: read_quantity(input)?,
                amount: read_varint(input)?,
            },
            SOURCE_TAG => Self::Source {
                to: read_location(input)?,
                quantity: read_quantity(input)?,
                amount: read_varint(input)?,
                reason: read_reason(input)?,
            },
            SINK_TAG => Self::Sink {
                from: read_location(input)?,
                quantity: read_quantity(input)?,
                amount: read_varint(input)?,
                reason: read_reason(input)?,
            },
            REQUIRE_ACCOUNT_TAG => Self::RequireAccount {
                account: AccountId(read_varint(input)?),
            },
            _ => return None,
        })
    }
}

#[inline(always)]
fn is_valid_reason(reason: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&reason.len())
}

#[inline(always)]
fn read_reason<'a>(input: &mut &'a [u8]) -> Option<&'a str> {
    let length = read_varint(input)?.try_into().ok()?;
    str::from_utf8(input.split_off(..length)?)
        .ok()
        .filter(|reason| is_valid_reason(reason))
}

#[inline(always)]
fn read_quantity(input: &mut &[u8]) -> Option<QuantityId> {
    read_varint(input)?.try_into().ok().map(QuantityId)
}

/// Returns the number of bytes that [`write_varint`] appends.
#[inline]
pub(crate) fn measure_varint(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

/// Appends the postcard encoding of `value`.
#[inline(always)]
pub(crate) fn write_varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

#[inline(always)]
fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[inline(always)]
fn write_location(location: Location, output: &mut Vec<u8>) {
    let (tag, value) = match location {
        Location::Cell(cell) => (CELL_TAG, cell.into()),
        Location::Account(account) => (ACCOUNT_TAG, account.0),
    };
    output.push(tag);
    write_varint(value, output);
}

#[inline(always)]
fn read_location(input: &mut &[u8]) -> Option<Location> {
    match (*input.split_off_first()?, read_varint(input)?) {
        (CELL_TAG, cell) => cell.try_into().ok().map(Location::Cell),
        (ACCOUNT_TAG, account) => Some(Location::Account(AccountId(account))),
        _ => None,
    }
}

#[derive(Clone, Copy)]
pub(crate) struct FlatCommand<'a> {
    pub key: CommandKey,
    /// The count of the operations in one byte, and their encodings. It is not empty.
    pub operations: &'a [u8],
}

impl<'a> FlatCommand<'a> {
    #[inline]
    pub fn list_operations(self) -> OperationReader<'a> {
        OperationReader {
            remaining_count: self.operations[0],
            bytes: &self.operations[1..],
        }
    }

    pub fn to_command(self, caller: &str) -> Command {
        Command {
            key: self.key,
            caller: caller.to_owned(),
            operations: self.list_operations().map(Into::into).collect(),
        }
    }
}

/// It ends at a malformed operation.
pub(crate) struct OperationReader<'a> {
    remaining_count: u8,
    bytes: &'a [u8],
}

impl OperationReader<'_> {
    /// Checks that all operations were read, and nothing follows them.
    #[inline]
    pub fn check_end(&self) -> Result<(), DecodeError> {
        let is_valid = self.remaining_count == 0 && self.bytes.is_empty();
        check_field(is_valid, "unread operation size", self.bytes.len())
    }
}

impl<'a> Iterator for OperationReader<'a> {
    type Item = FlatOperation<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let remaining_count = self.remaining_count.checked_sub(1)?;
        let operation = FlatOperation::read(&mut self.bytes)?;
        self.remaining_count = remaining_count;
        Some(operation)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Item<'a> {
    Flat(FlatCommand<'a>),
    /// Stands for the next general command of a batch.
    General,
}

/// Starts an item. `previous_key` is that of the latest flat item, if the reader knows it.
#[inline(always)]
fn write_header(
    previous_key: Option<CommandKey>,
    key: CommandKey,
    byte_count: usize,
    output: &mut Vec<u8>,
) {
    if previous_key.is_some_and(|previous_key| previous_key.0.wrapping_add(1) == key.0) {
        output.extend((byte_count as u16).to_le_bytes());
    } else {
        output.extend((byte_count as u16 | KEY_FLAG).to_le_bytes());
        output.extend(key.0.to_le_bytes());
    }
}

/// Appends `item`. `previous_key` is that of the latest flat item, if the reader knows it.
#[inline]
pub(crate) fn write_item(previous_key: Option<CommandKey>, item: Item, output: &mut Vec<u8>) {
    match item {
        Item::Flat(FlatCommand { key, operations }) => {
            write_header(previous_key, key, operations.len(), output);
            output.extend_from_slice(operations);
        }
        Item::General => output.extend(0_u16.to_le_bytes()),
    }
}

/// Appends the item of a command with at most `MAX_OPERATION_COUNT` operations.
#[inline]
pub(super) fn write_operations(
    previous_key: CommandKey,
    key: CommandKey,
    operations: &[FlatOperation],
    output: &mut Vec<u8>,
) {
    let header_offset = output.len();
    write_header(Some(previous_key), key, 0, output);
    let start_offset = output.len();
    output.push(operations.len() as u8);
    (operations.iter()).for_each(|operation| operation.write(output));
    let [low_byte, high_byte] = ((output.len() - start_offset) as u16).to_le_bytes();
    output[header_offset] = low_byte;
    output[header_offset + 1] |= high_byte;
}

/// It ends at a truncated item.
#[derive(Clone)]
pub(crate) struct ItemReader<'a> {
    bytes: &'a [u8],
    key: CommandKey,
}

impl<'a> ItemReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        let key = CommandKey::default();
        Self { bytes, key }
    }

    /// Returns the items that have not been read.
    pub fn get_remainder(&self) -> &'a [u8] {
        self.bytes
    }

    /// Checks that all items were read.
    pub fn check_end(&self) -> Result<(), DecodeError> {
        check_field(self.bytes.is_empty(), "unread item size", self.bytes.len())
    }
}

impl<'a> Iterator for ItemReader<'a> {
    type Item = Item<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Item<'a>> {
        let (header, mut rest) = self.bytes.split_first_chunk()?;
        let header = u16::from_le_bytes(*header);
        if header == 0 {
            self.bytes = rest;
            return Some(Item::General);
        }
        let mut key = CommandKey(self.key.0.wrapping_add(1));
        if header & KEY_FLAG != 0 {
            let key_bytes;
            (key_bytes, rest) = rest.split_first_chunk()?;
            key = CommandKey(u128::from_le_bytes(*key_bytes));
        }
        let operations = rest.split_off(..usize::from(header & !KEY_FLAG))?;
        operations.first()?;
        (self.bytes, self.key) = (rest, key);
        Some(Item::Flat(FlatCommand { key, operations }))
    }
}
