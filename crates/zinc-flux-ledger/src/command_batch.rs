//! The commands of one request, in the form in which they travel from a socket to a record.
//!
//! Invariant: a batch yields exactly the commands that were pushed, in order. A flat command is never
//! an object of its own, so the batch's allocations do not grow with their number.

mod flat;

use std::borrow::Cow;

pub use flat::FlatOperation;
pub(crate) use flat::{
    FlatCommand, FlatWrites, Item, ItemReader, measure_varint, write_item, write_varint,
};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{DecodeError, check_field};
use crate::limits::{MAX_NAME_BYTES, MAX_OPERATION_COUNT};
use crate::{AccountId, AccountTable, Command, CommandKey, Location, Operation, QuantityId};

/// Commands for one region. Those of the batch's caller that have only [`FlatOperation`]s
/// are *flat*: the batch holds their encoding. It holds all others as *general* commands.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CommandBatch {
    caller: String,
    /// One [`Item`] per command.
    items: Vec<u8>,
    general_commands: Vec<Command>,
    command_count: usize,
    /// The key of the last flat command.
    last_key: CommandKey,
    /// The accounts that flat commands name, each with the index of its command.
    flat_accounts: Vec<(usize, AccountId)>,
    /// The cells that flat commands name, and possibly others.
    flat_cells: Vec<(QuantityId, u32)>,
    flat_operation_count: usize,
    /// It exceeds the ID of every quantity that a flat command names.
    flat_quantity_count: usize,
    skips_lookups: bool,
}

impl Command {
    /// Returns the accounts of its last operation, if that is of a frequent kind. An earlier one is
    /// usually a `RequireAccount` of the same account.
    fn find_main_accounts(&self) -> [Option<AccountId>; 2] {
        let is_main = |operation: &&Operation| !matches!(operation, Operation::Memo(_));
        match self.operations.iter().rfind(is_main) {
            Some(
                &Operation::Transfer {
                    account,
                    to_account: other,
                    ..
                }
                | &Operation::Offer {
                    account,
                    to_account: other,
                    ..
                }
                | &Operation::AcceptOffer {
                    account,
                    from_account: other,
                    ..
                },
            ) => [Some(account), Some(other)],
            Some(&Operation::Carry { account, .. }) => [Some(account), None],
            Some(&Operation::Get { account, .. } | &Operation::Put { account, .. }) => {
                [account, None]
            }
            Some(&Operation::Move { from, to, .. }) => [from, to].map(|location| match location {
                Location::Account(account) => Some(account),
                Location::Cell(_) => None,
            }),
            _ => [None; 2],
        }
    }
}

/// One command of a [`CommandBatch`].
#[derive(Clone, Copy)]
pub(crate) enum BatchedCommand<'a> {
    Flat(FlatCommand<'a>),
    General(&'a Command),
}

impl<'a> BatchedCommand<'a> {
    pub fn get_key(self) -> CommandKey {
        match self {
            Self::Flat(command) => command.key,
            Self::General(command) => command.key,
        }
    }

    /// `caller` is that of the batch.
    pub fn to_command(self, caller: &str) -> Cow<'a, Command> {
        match self {
            Self::Flat(command) => Cow::Owned(command.to_command(caller)),
            Self::General(command) => Cow::Borrowed(command),
        }
    }
}

impl CommandBatch {
    /// Creates an empty batch, whose flat commands belong to `caller`.
    pub const fn new(caller: String) -> Self {
        Self {
            caller,
            items: Vec::new(),
            general_commands: Vec::new(),
            command_count: 0,
            last_key: CommandKey(0),
            flat_accounts: Vec::new(),
            flat_cells: Vec::new(),
            flat_operation_count: 0,
            flat_quantity_count: 0,
            skips_lookups: false,
        }
    }

    /// Creates an empty batch of the same caller, with the capacity for contents like those of this one.
    pub fn create_similar(&self) -> Self {
        Self {
            items: Vec::with_capacity(self.items.capacity()),
            flat_accounts: Vec::with_capacity(self.flat_accounts.capacity()),
            flat_cells: Vec::with_capacity(self.flat_cells.capacity()),
            ..Self::new(self.caller.clone())
        }
    }

    /// Returns the caller against whom the batch counts.
    pub fn get_caller(&self) -> &str {
        &self.caller
    }

    /// Declares that the commands have no order, and that none waits for the account registry. One that
    /// would wait fails with [`AccountUnresolved`](crate::CommandError::AccountUnresolved) instead.
    pub fn skip_lookups(&mut self) {
        self.skips_lookups = true;
    }

    /// Returns whether [`skip_lookups`](Self::skip_lookups) was called.
    pub fn skips_lookups(&self) -> bool {
        self.skips_lookups
    }

    /// Returns the number of commands.
    pub fn len(&self) -> usize {
        self.command_count
    }

    /// Returns whether there is no command.
    pub fn is_empty(&self) -> bool {
        self.command_count == 0
    }

    /// Returns the number of flat commands, and that of their operations.
    pub fn count_flat_commands(&self) -> (usize, usize) {
        let command_count = self.command_count - self.general_commands.len();
        (command_count, self.flat_operation_count)
    }

    /// Returns the commands that are not flat.
    pub fn get_general_commands(&self) -> &[Command] {
        &self.general_commands
    }

    /// Appends a command of the batch's caller.
    #[inline]
    pub fn push_operations(&mut self, key: CommandKey, operations: &[FlatOperation]) {
        if !self.accepts_flat_command(operations.len())
            || !operations.iter().all(FlatOperation::is_valid)
        {
            return self.push_general_command(Command {
                key,
                caller: self.caller.clone(),
                operations: operations.iter().copied().map(Into::into).collect(),
            });
        }
        flat::write_operations(self.last_key, key, operations, &mut self.items);
        self.count_flat_command(key, operations.iter().copied());
    }

    /// Appends `command`, which may be invalid or have another caller.
    pub fn push_command(&mut self, command: Command) {
        let operations = command.operations.iter().map(FlatOperation::from_operation);
        if let Some(operations) = operations.collect::<Option<smallvec::SmallVec<[_; 4]>>>()
            && command.caller == self.caller
        {
            return self.push_operations(command.key, &operations);
        }
        self.push_general_command(command);
    }

    fn accepts_flat_command(&self, operation_count: usize) -> bool {
        (1..=MAX_OPERATION_COUNT).contains(&operation_count) && self.caller.len() <= MAX_NAME_BYTES
    }

    fn push_general_command(&mut self, command: Command) {
        write_item(None, Item::General, &mut self.items);
        self.general_commands.push(command);
        self.command_count += 1;
    }

    #[inline]
    fn count_flat_command<'a>(
        &mut self,
        key: CommandKey,
        operations: impl Iterator<Item = FlatOperation<'a>>,
    ) {
        for operation in operations {
            operation.visit_locations(
                |account| {
                    if self.flat_accounts.last() != Some(&(self.command_count, account)) {
                        self.flat_accounts.push((self.command_count, account));
                    }
                },
                |quantity, cell| self.flat_cells.push((quantity, cell)),
            );
            if let Ok(FlatWrites { quantity, .. }) = operation.get_writes() {
                self.flat_quantity_count =
                    (self.flat_quantity_count).max(usize::from(quantity.0) + 1);
            }
            self.flat_operation_count += 1;
        }
        self.last_key = key;
        self.command_count += 1;
    }

    /// Iterates over the commands. It allocates each flat one.
    pub fn list_commands(&self) -> impl Iterator<Item = Cow<'_, Command>> {
        (self.list_items()).map(|command| command.to_command(&self.caller))
    }

    #[inline]
    pub(crate) fn list_items(&self) -> impl Iterator<Item = BatchedCommand<'_>> + Clone {
        let mut general_commands = self.general_commands.iter();
        ItemReader::new(&self.items).map(move |item| match item {
            Item::Flat(command) => BatchedCommand::Flat(command),
            Item::General => {
                BatchedCommand::General(general_commands.next().expect("each has an item"))
            }
        })
    }

    /// Iterates over the accounts that the flat commands name.
    #[inline]
    pub(crate) fn list_flat_accounts(&self) -> impl Iterator<Item = AccountId> + Clone {
        self.flat_accounts.iter().map(|&(_, account)| account)
    }

    /// Starts loading the accounts of most commands from `table`.
    pub(crate) fn prefetch_accounts(&self, table: &AccountTable) {
        table.prefetch_slots(self.list_flat_accounts());
        self.prefetch_general_accounts(table);
    }

    /// Starts loading the general commands, which another thread has built, and then their accounts.
    pub(crate) fn prefetch_general_accounts(&self, table: &AccountTable) {
        for command in &self.general_commands {
            zinc_flux_prefetch::prefetch_slice(&command.operations);
        }
        let accounts = self
            .general_commands
            .iter()
            .flat_map(Command::find_main_accounts);
        table.prefetch_slots(Vec::from_iter(accounts.flatten()).iter().copied());
    }

    /// Iterates over the index and the contents of each general command, and of each flat one that lacks
    /// an account. `presence` has an element for each of [`list_flat_accounts`](Self::list_flat_accounts).
    pub(crate) fn select_commands<'a>(
        &'a self,
        presence: &[bool],
    ) -> impl Iterator<Item = (usize, Cow<'a, Command>)> + use<'a> {
        let accounts = (self.flat_accounts.iter().zip(presence))
            .filter_map(|(account, is_present)| (!is_present).then_some(account));
        let mut indexes = Vec::from_iter(accounts.map(|&(index, _)| index));
        indexes.dedup();
        let selected_count = indexes.len() + self.general_commands.len();
        let mut indexes = indexes.into_iter().peekable();
        (self.list_items().enumerate())
            .filter(move |(index, command)| {
                indexes.next_if_eq(index).is_some() || matches!(command, BatchedCommand::General(_))
            })
            .take(selected_count)
            .map(|(index, command)| (index, command.to_command(&self.caller)))
    }

    pub(crate) fn get_flat_cells(&self) -> &[(QuantityId, u32)] {
        &self.flat_cells
    }

    pub(crate) fn get_flat_quantity_count(&self) -> usize {
        self.flat_quantity_count
    }

    /// Moves the commands at the ascending `indexes` to a new batch, which does not skip lookups. It
    /// copies the other commands without decoding them.
    pub fn split_off_commands(&mut self, indexes: &[usize]) -> Self {
        let mut selected_batch = Self::new(self.caller.clone());
        let items = std::mem::take(&mut self.items);
        self.items.reserve(items.len());
        let (mut reader, mut selected_indexes) =
            (ItemReader::new(&items), indexes.iter().peekable());
        // The items from `copy_offset` on are yet to be copied. A flat one after a gap needs its key.
        let (mut copy_offset, mut has_gap) = (0, false);
        let mut general_commands = std::mem::take(&mut self.general_commands).into_iter();
        self.general_commands.reserve(general_commands.len());
        self.last_key = CommandKey(0);
        for index in 0..self.command_count {
            let start_offset = items.len() - reader.get_remainder().len();
            let item = reader.next().expect("each command has an item");
            let is_selected = selected_indexes.next_if_eq(&&index).is_some();
            if is_selected || (has_gap && matches!(item, Item::Flat(_))) {
                self.items
                    .extend_from_slice(&items[copy_offset..start_offset]);
                copy_offset = items.len() - reader.get_remainder().len();
            }
            match (item, is_selected) {
                (Item::Flat(command), true) => {
                    has_gap = true;
                    write_item(
                        Some(selected_batch.last_key),
                        item,
                        &mut selected_batch.items,
                    );
                    selected_batch.count_flat_command(command.key, command.list_operations());
                }
                (Item::Flat(command), false) => {
                    if std::mem::take(&mut has_gap) {
                        write_item(Some(self.last_key), item, &mut self.items);
                    }
                    self.last_key = command.key;
                }
                (Item::General, _) => {
                    let command = general_commands.next().expect("each has an item");
                    match is_selected {
                        true => selected_batch.push_general_command(command),
                        false => self.general_commands.push(command),
                    }
                }
            }
        }
        self.items.extend_from_slice(&items[copy_offset..]);
        self.command_count -= selected_batch.command_count;
        self.flat_operation_count -= selected_batch.flat_operation_count;
        let mut earlier_count = 0;
        self.flat_accounts.retain_mut(|(index, _)| {
            while indexes
                .get(earlier_count)
                .is_some_and(|other| other < index)
            {
                earlier_count += 1;
            }
            let is_retained = indexes.get(earlier_count) != Some(index);
            *index -= earlier_count;
            is_retained
        });
        selected_batch
    }

    fn decode_parts(
        (caller, items, general_commands, skips_lookups): (&str, &[u8], Vec<Command>, bool),
    ) -> Result<Self, DecodeError> {
        let mut batch = Self {
            items: items.to_vec(),
            general_commands,
            skips_lookups,
            ..Self::new(caller.to_owned())
        };
        let (mut reader, mut general_count) = (ItemReader::new(items), 0);
        for item in &mut reader {
            let Item::Flat(command) = item else {
                general_count += 1;
                batch.command_count += 1;
                continue;
            };
            let (mut operations, previous_count) =
                (command.list_operations(), batch.flat_operation_count);
            batch.count_flat_command(command.key, &mut operations);
            operations.check_end()?;
            let count = batch.flat_operation_count - previous_count;
            check_field(batch.accepts_flat_command(count), "operation count", count)?;
        }
        reader.check_end()?;
        let is_valid = general_count == batch.general_commands.len();
        check_field(is_valid, "general command count", general_count)?;
        Ok(batch)
    }
}

/// The batch counts against the caller of the first command.
impl FromIterator<Command> for CommandBatch {
    fn from_iter<Commands: IntoIterator<Item = Command>>(commands: Commands) -> Self {
        let mut commands = commands.into_iter().peekable();
        let caller = commands.peek().map(|command| command.caller.clone());
        let mut batch = Self::new(caller.unwrap_or_default());
        commands.for_each(|command| batch.push_command(command));
        batch
    }
}

struct RawBytes<'a>(&'a [u8]);

impl Serialize for RawBytes<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl Serialize for CommandBatch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (
            &self.caller,
            RawBytes(&self.items),
            &self.general_commands,
            self.skips_lookups,
        )
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for CommandBatch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode_parts(Deserialize::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}
