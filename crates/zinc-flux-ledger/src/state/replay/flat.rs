//! The writes of flat commands, on a leader and on its replicas.
//!
//! Invariant: a run leaves the state that its commands would leave in entries of their own.

use smallvec::SmallVec;

use crate::codec::check_field;
use crate::command_batch::{FlatCommand, Item, ItemReader};
use crate::fields::FieldStore;
use crate::record::FlatRunHeader;
use crate::sign::Sign;
use crate::state::effect::{BalanceWrite, Imbalance};
use crate::state::keys::KeyRun;
use crate::state::{AppliedRecord, RecordError, RegionState, Undo};
use crate::{AccountId, FlatOperation};

/// About this many accounts are loaded together, so that their cache misses overlap.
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

    pub(super) fn apply_flat_run(
        &mut self,
        header: FlatRunHeader,
        items: &[u8],
        summary: &mut AppliedRecord,
    ) -> Result<(), RecordError> {
        let (mut reader, mut command_count) = (ItemReader::new(items), 0);
        let (mut accounts, mut group) = (
            SmallVec::<[_; 2 * GROUP_LENGTH]>::new(),
            (reader.clone(), 0),
        );
        let mut keys = KeyRun::default();
        while let Some(item) = reader.next() {
            let Item::Flat(command) = item else {
                return Ok(check_field(false, "general item at index", command_count)?);
            };
            if !keys.is_continued_by(command.key) {
                self.keys.insert_run(&mut keys, header.tick);
            }
            keys.push_command(command);
            let mut operations = command.list_operations();
            for operation in &mut operations {
                for account in operation.list_accounts().into_iter().flatten() {
                    accounts.push(account);
                }
            }
            operations.check_end()?;
            group.1 += 1;
            if accounts.len() >= GROUP_LENGTH {
                let (items, item_count) = std::mem::replace(&mut group, (reader.clone(), 0));
                self.write_flat_balances(items.take(item_count), &accounts)?;
                accounts.clear();
            }
            command_count += 1;
        }
        reader.check_end()?;
        self.keys.insert_run(&mut keys, header.tick);
        self.write_flat_balances(group.0, &accounts)?;
        self.feed.push_flat_run(header, items);
        self.command_count = (header.previous_sequence).wrapping_add(command_count as u64);
        summary.command_count += command_count;
        Ok(())
    }

    /// Applies the moves of `items`, which name `accounts`.
    fn write_flat_balances<'a>(
        &mut self,
        items: impl Iterator<Item = Item<'a>>,
        accounts: &[AccountId],
    ) -> Result<(), RecordError> {
        let table = self.accounts.get_table();
        table.prefetch_slots(accounts.iter().copied());
        (accounts.iter()).for_each(|&account| _ = table.prefetch_account(account));
        for item in items {
            let Item::Flat(command) = item else { continue };
            for [debit, credit] in command.list_operations().filter_map(list_writes) {
                self.write_balance(debit, None, &mut Imbalance::default())?;
                self.write_balance(credit, None, &mut Imbalance::default())?;
            }
        }
        Ok(())
    }
}
