//! The writes of flat commands, on a leader and on its replicas.
//!
//! Invariant: a run leaves the state that its commands would leave in entries of their own.

use smallvec::SmallVec;

use crate::codec::check_field;
use crate::command_batch::{FlatCommand, FlatWrites, Item, ItemReader};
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

#[inline(always)]
fn create_write(writes: FlatWrites, location: Location, sign: Sign) -> BalanceWrite {
    BalanceWrite {
        location,
        quantity: writes.quantity,
        sign,
        amount: writes.amount,
    }
}

impl RegionState {
    /// Executes `command` on a leader. Returns `false`, with no effect, if an operation is refused, or
    /// would create an account or a reason.
    #[inline]
    pub(crate) fn execute_flat_command(
        &mut self,
        command: FlatCommand,
        fields: &mut FieldStore,
    ) -> bool {
        // No flat command creates or removes an account, so a write of one also proves that it exists.
        let (mut required_account, mut write_count, mut has_reason) = (None, 0, false);
        let mut is_applied = true;
        for operation in command.list_operations() {
            match operation.get_writes() {
                Ok(writes) => {
                    if let Some((reason, _)) = writes.reason {
                        has_reason = true;
                        is_applied = self.reasons.contains_reason(reason);
                    }
                    writes.visit_writes(
                        #[inline(always)]
                        |location, sign| {
                            required_account
                                .take_if(|account| location == Location::Account(*account));
                            is_applied = is_applied
                                && self.execute_write(create_write(writes, location, sign), fields);
                            write_count += usize::from(is_applied);
                        },
                    );
                }
                Err(account) => {
                    let previous_account = required_account.replace(account);
                    is_applied = previous_account.is_none_or(|id| self.accounts.holds_account(id));
                }
            }
            if !is_applied {
                break;
            }
        }
        if !is_applied || required_account.is_some_and(|id| !self.accounts.holds_account(id)) {
            self.revert_flat_writes(command, write_count, fields);
            return false;
        }
        if has_reason {
            (command
                .list_operations()
                .flat_map(FlatOperation::get_writes))
            .for_each(|writes| self.add_reason_total(writes));
        }
        true
    }

    /// Returns whether `write` was applied.
    #[inline(always)]
    fn execute_write(&mut self, write: BalanceWrite, fields: &mut FieldStore) -> bool {
        let result = self.write_balance(write, Some(fields), &mut Imbalance::default());
        // The undo of a balance owns no memory, and its destructor is not inlined.
        result.map(std::mem::forget).is_ok()
    }

    /// Reverts the first `write_count` writes of `command`.
    #[cold]
    fn revert_flat_writes(
        &mut self,
        command: FlatCommand,
        write_count: usize,
        fields: &mut FieldStore,
    ) {
        let mut inverse_writes = Vec::new();
        for writes in command
            .list_operations()
            .flat_map(FlatOperation::get_writes)
        {
            writes.visit_writes(|location, sign| {
                inverse_writes.push(create_write(writes, location, sign.invert()))
            });
        }
        for &write in inverse_writes[..write_count].iter().rev() {
            let BalanceWrite {
                quantity,
                sign,
                amount,
                ..
            } = write;
            match write.location {
                Location::Cell(cell) => fields.write_cell(quantity.0.into(), cell, sign, amount),
                Location::Account(id) => {
                    let account = self
                        .accounts
                        .get_account(id)
                        .expect("the account was written");
                    let (balance, _) = sign.apply(account.get_balance(quantity), amount);
                    self.accounts.restore_balance(id, quantity, balance);
                }
            }
        }
    }

    #[inline]
    fn add_reason_total(&mut self, writes: FlatWrites) {
        if let Some((reason, sign)) = writes.reason {
            (self.reasons).add_total(reason, writes.quantity, sign, writes.amount.into());
        }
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
        let mut has_reason = false;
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
                if let Ok(operation_writes) = operation.get_writes() {
                    writes.push_writes(operation_writes, &self.fields);
                    has_reason |= operation_writes.reason.is_some();
                    self.add_reason_total(operation_writes);
                }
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
        self.feed.push_flat_run(header, items, has_reason);
        self.command_count = (header.previous_sequence).wrapping_add(command_count as u64);
        summary.command_count += command_count;
        Ok(())
    }

    /// Applies and removes `writes`. Those of cells are unchecked, so they commute with all others.
    fn apply_write_group(&mut self, writes: &mut WriteGroup) -> Result<(), RecordError> {
        let accounts = writes.account_writes.iter().map(|write| write.location);
        self.accounts.get_table().prefetch_slots(accounts.clone());
        for write in &writes.cell_writes {
            let write = write.convert(Location::Cell);
            std::mem::forget(self.write_balance(write, None, &mut Imbalance::default())?);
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
            if let (Some(balances), &Undo::Balance { balance, .. }) = (&mut writes.balances, &undo)
            {
                balances.push_balance(write.sign.apply(balance, write.amount).0);
            }
            std::mem::forget(undo);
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
    /// Adds `writes`, and starts loading their cells from `fields`.
    #[inline(always)]
    fn push_writes(&mut self, writes: FlatWrites, fields: &LoggedFields) {
        writes.visit_writes(
            #[inline(always)]
            |location, sign| {
                let write = create_write(writes, location, sign);
                match location {
                    Location::Account(account) => {
                        self.account_writes.push(Write::new(account, write))
                    }
                    Location::Cell(cell) => {
                        fields.prefetch_cell(write.quantity, cell);
                        self.cell_writes.push(Write::new(cell, write));
                    }
                }
            },
        );
    }
}
