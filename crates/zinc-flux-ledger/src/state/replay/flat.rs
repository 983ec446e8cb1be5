//! The writes of flat commands, on a leader and on its replicas.
//!
//! Invariant: a run leaves the state that its commands would leave in entries of their own.

use smallvec::SmallVec;

use crate::FlatOperation;
use crate::codec::check_field;
use crate::command_batch::{FlatCommand, Item, ItemReader};
use crate::fields::FieldStore;
use crate::record::FlatRunHeader;
use crate::sign::Sign;
use crate::state::effect::{BalanceWrite, Imbalance};
use crate::state::keys::KeyRun;
use crate::state::{AppliedRecord, RecordError, RegionState, Undo};

/// The accounts of about this many operations are loaded together, so that their cache misses overlap.
const GROUP_LENGTH: usize = 64;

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
        let mut operations = SmallVec::<[_; 2 * GROUP_LENGTH]>::new();
        let mut keys = KeyRun::default();
        for item in &mut reader {
            let Item::Flat(command) = item else {
                return Ok(check_field(false, "general item at index", command_count)?);
            };
            if !keys.is_continued_by(command.key) {
                self.keys.insert_run(&mut keys, header.tick);
            }
            keys.push_command(command);
            let mut command_operations = command.list_operations();
            for operation in &mut command_operations {
                operations.push(operation);
            }
            command_operations.check_end()?;
            if operations.len() >= GROUP_LENGTH {
                self.apply_flat_operations(&operations)?;
                operations.clear();
            }
            command_count += 1;
        }
        reader.check_end()?;
        self.keys.insert_run(&mut keys, header.tick);
        self.apply_flat_operations(&operations)?;
        self.feed.push_flat_run(header, items);
        self.command_count = (header.previous_sequence).wrapping_add(command_count as u64);
        summary.command_count += command_count;
        Ok(())
    }

    fn apply_flat_operations(&mut self, operations: &[FlatOperation]) -> Result<(), RecordError> {
        let table = self.accounts.get_table();
        let accounts = (operations
            .iter()
            .flat_map(|operation| operation.list_accounts()))
        .flatten();
        (accounts.clone()).for_each(|account| table.prefetch_slot(account));
        accounts.for_each(|account| _ = table.prefetch_account(account));
        for [debit, credit] in operations.iter().copied().filter_map(list_writes) {
            self.write_balance(debit, None, &mut Imbalance::default())?;
            self.write_balance(credit, None, &mut Imbalance::default())?;
        }
        Ok(())
    }
}
