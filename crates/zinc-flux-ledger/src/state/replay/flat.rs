//! The writes of flat commands, on a leader and on its replicas.
//!
//! Invariant: a run leaves the state that its commands would leave in entries of their own.

use smallvec::SmallVec;

use crate::codec::check_field;
use crate::command_batch::{FlatCommand, Item, ItemReader};
use crate::fields::{FieldStore, LoggedFields};
use crate::record::FlatRunHeader;
use crate::sign::Sign;
use crate::state::account_history::FlatBalances;
use crate::state::effect::{BalanceWrite, Imbalance};
use crate::state::keys::KeyRun;
use crate::state::{AppliedRecord, RecordError, RegionState, Undo};
use crate::{AccountId, FlatOperation, Location, QuantityId};

/// The locations of about this many writes are loaded together, so that their cache misses overlap.
const GROUP_LENGTH: usize = 128;

/// Returns the debit and the credit of `operation`, if it is a move.
#[inline(always)]
fn list_writes(operation: FlatOperation) -> Option<[BalanceWrite; 2]> {
    let FlatOperation::Move {
        from,
        to,
        quantity,
        amount,
    } = operation
    else {
        return None;
    };
    let create_write = |location, sign| BalanceWrite {
        location,
        quantity,
        sign,
        amount,
    };
    Some([
        create_write(from, Sign::Debit),
        create_write(to, Sign::Credit),
    ])
}

impl RegionState {
    /// Executes `command` on a leader. Returns `false`, with no effect, if an operation is refused or
    /// would create an account. `undo_log` only provides memory.
    #[inline]
    pub(crate) fn execute_flat_command(
        &mut self,
        command: FlatCommand,
        fields: &mut FieldStore,
        undo_log: &mut Vec<Undo>,
    ) -> bool {
        let undo_length = undo_log.len();
        let is_applied = command.list_operations().all(|operation| {
            if let FlatOperation::RequireAccount { account } = operation {
                return self.accounts.holds_account(account);
            }
            let mut apply_write = |write| {
                let result = self.write_balance(write, Some(fields), &mut Imbalance::default());
                result.map(|undo| undo_log.push(undo)).is_ok()
            };
            list_writes(operation)
                .is_some_and(|[debit, credit]| apply_write(debit) && apply_write(credit))
        });
        if is_applied {
            undo_log.truncate(undo_length);
        } else {
            (undo_log.drain(undo_length..).rev()).for_each(|undo| self.revert_write(undo, fields));
        }
        is_applied
    }

    /// Applies the run with `header` and `items` on a replica.
    pub(super) fn apply_flat_run(
        &mut self,
        header: FlatRunHeader,
        items: &[u8],
        summary: &mut AppliedRecord,
    ) -> Result<(), RecordError> {
        let (mut reader, mut command_count) = (ItemReader::new(items), 0);
        let (mut keys, mut writes) = (KeyRun::default(), WriteGroup::default());
        writes.balances = self.begin_recorded_run(items);
        for item in &mut reader {
            let Item::Flat(command) = item else {
                return Ok(check_field(false, "general item at index", command_count)?);
            };
            if !keys.is_continued_by(command.key) {
                self.keys.insert_run(&mut keys, header.tick);
            }
            keys.push_command(command);
            let mut operations = command.list_operations();
            for operation in &mut operations {
                writes.push_operation(operation, &self.fields);
            }
            operations.check_end()?;
            if writes.account_writes.len() + writes.cell_writes.len() >= GROUP_LENGTH {
                self.apply_write_group(&mut writes)?;
            }
            command_count += 1;
        }
        reader.check_end()?;
        self.keys.insert_run(&mut keys, header.tick);
        self.apply_write_group(&mut writes)?;
        if let Some(balances) = writes.balances {
            self.record_flat_run((header, items), balances);
        }
        self.feed.push_flat_run(header, items);
        self.command_count = (header.previous_sequence).wrapping_add(command_count as u64);
        summary.command_count += command_count;
        Ok(())
    }

    /// Applies and removes `writes`. Those of cells are unchecked, so they commute with all others.
    fn apply_write_group(&mut self, writes: &mut WriteGroup) -> Result<(), RecordError> {
        let accounts = writes.account_writes.iter().map(|write| write.location);
        self.accounts.get_table().prefetch_slots(accounts.clone());
        for write in &writes.cell_writes {
            self.write_balance(
                write.convert(Location::Cell),
                None,
                &mut Imbalance::default(),
            )?;
        }
        accounts.for_each(|account| _ = self.accounts.get_table().prefetch_account(account));
        for write in &writes.account_writes {
            self.check_quantity(write.quantity)?;
            let undo = (self.accounts).write_balance(
                write.location,
                write.quantity,
                write.sign,
                write.amount,
            )?;
            if let (Some(balances), Undo::Balance { balance, .. }) = (&mut writes.balances, undo) {
                balances.push_balance(write.sign.apply(balance, write.amount).0);
            }
        }
        writes.cell_writes.clear();
        writes.account_writes.clear();
        Ok(())
    }
}

#[derive(Clone, Copy)]
struct Write<Target> {
    location: Target,
    quantity: QuantityId,
    sign: Sign,
    amount: u64,
}

impl<Target> Write<Target> {
    #[inline(always)]
    fn new(location: Target, write: BalanceWrite) -> Self {
        Self {
            location,
            quantity: write.quantity,
            sign: write.sign,
            amount: write.amount,
        }
    }

    #[inline(always)]
    fn convert(self, create_location: impl Fn(Target) -> Location) -> BalanceWrite {
        BalanceWrite {
            location: create_location(self.location),
            quantity: self.quantity,
            sign: self.sign,
            amount: self.amount,
        }
    }
}

/// The writes that a replica has decoded and not applied, by kind and in order.
#[derive(Default)]
struct WriteGroup {
    account_writes: SmallVec<[Write<AccountId>; GROUP_LENGTH]>,
    cell_writes: SmallVec<[Write<u32>; GROUP_LENGTH]>,
    /// The results of all applied writes of accounts, if the region records them.
    balances: Option<FlatBalances>,
}

impl WriteGroup {
    /// Adds the writes of `operation`, and starts loading its cells from `fields`.
    #[inline(always)]
    fn push_operation(&mut self, operation: FlatOperation, fields: &LoggedFields) {
        let Some(writes) = list_writes(operation) else {
            return;
        };
        for write in writes {
            match write.location {
                Location::Account(account) => self.account_writes.push(Write::new(account, write)),
                Location::Cell(cell) => {
                    fields.prefetch_cell(write.quantity, cell);
                    self.cell_writes.push(Write::new(cell, write));
                }
            }
        }
    }
}
