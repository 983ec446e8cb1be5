//! What one committed record changed, for readers of a region's change stream.
//!
//! Invariant: changes carry new values and not differences, so a reader that starts from any later
//! read converges. They are computed on demand and cost nothing without a reader.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Arrival, RegionState};
use crate::codec::{DecodeError, PackedVector, Reader, check_field};
use crate::record::{Entry, Event};
use crate::{Account, AccountId, CommandOutcome, FeedEntry, Location, Operation, QuantityId};

/// The values that one record wrote.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordChanges {
    /// The new logged value of each written cell, in cell order.
    pub cells: BTreeMap<QuantityId, Vec<(u32, u64)>>,
    /// The new contents of each written account, or `None` if it left the region.
    pub accounts: BTreeMap<AccountId, Option<Account>>,
    /// The accounts that arrived.
    pub arrivals: Vec<Arrival>,
    /// The commands, refused ones included.
    pub commands: Vec<FeedEntry>,
}

impl RecordChanges {
    fn add_cells(
        &mut self,
        quantity: usize,
        values: PackedVector,
        select_cell: impl Fn(usize) -> u32,
    ) {
        let cells = self.cells.entry(QuantityId(quantity as u16)).or_default();
        values.for_each(|index, _| cells.push((select_cell(index), 0)));
    }

    fn add_location(&mut self, location: Location, quantity: QuantityId) {
        match location {
            Location::Cell(cell) => self.cells.entry(quantity).or_default().push((cell, 0)),
            Location::Account(account) => drop(self.accounts.insert(account, None)),
        }
    }

    fn add_command(&mut self, entry: FeedEntry) {
        let is_applied = matches!(entry.outcome, CommandOutcome::Applied { .. });
        for operation in entry.command.operations.iter().filter(|_| is_applied) {
            match *operation {
                Operation::Move {
                    from, to, quantity, ..
                } => {
                    self.add_location(from, quantity);
                    self.add_location(to, quantity);
                }
                Operation::Source {
                    to: location,
                    quantity,
                    ..
                }
                | Operation::Sink {
                    from: location,
                    quantity,
                    ..
                } => self.add_location(location, quantity),
                Operation::Carry { account, .. }
                | Operation::Put {
                    account: Some(account),
                    ..
                }
                | Operation::Delete {
                    account: Some(account),
                    ..
                } => {
                    self.accounts.insert(account, None);
                }
                _ => {}
            }
        }
        self.commands.push(entry);
    }

    fn read_values(&mut self, state: &RegionState) {
        self.cells.retain(|&quantity, cells| {
            let column = state.get_cells(quantity).unwrap_or_default();
            cells.sort();
            cells.dedup();
            for (cell, value) in cells.iter_mut() {
                *value = column.get(*cell as usize).copied().unwrap_or(0);
            }
            !cells.is_empty()
        });
        for (account_id, account) in &mut self.accounts {
            *account = state.accounts.get(account_id).cloned();
        }
    }
}

impl RegionState {
    /// Lists the changes of `record`, which must be the record that was applied last.
    pub fn describe_record(&self, record: &[u8]) -> Result<RecordChanges, DecodeError> {
        let mut changes = RecordChanges::default();
        let mut reader = Reader::open_versioned(record)?;
        while !reader.is_empty() {
            match Entry::read(&mut reader, self)? {
                Entry::Lanes(write) => {
                    let cells = &self.links[write.link].local_cells;
                    changes.add_cells(write.quantity, write.amounts, |pair| cells[pair]);
                }
                Entry::Reason(write) => {
                    let select_cell = |index| (write.first_cell + index) as u32;
                    changes.add_cells(write.quantity, write.amounts, select_cell);
                }
                Entry::Checkpoint {
                    quantity,
                    differences,
                } => {
                    changes.add_cells(quantity, differences, |cell| cell as u32);
                }
                Entry::Command { feed_entry, .. } => changes.add_command(*feed_entry),
                Entry::Event(event) => {
                    if let Event::Arrival { link, parcel } = *event {
                        let (link, account) = (usize::from(link.0), parcel.account_id);
                        check_field(link < self.links.len(), "link", link)?;
                        changes.arrivals.push(Arrival {
                            account,
                            from_region: self.links[link].peer,
                        });
                        changes.accounts.insert(account, None);
                    }
                }
                Entry::Advance { .. } | Entry::Acknowledge { .. } | Entry::Tick => {}
            }
        }
        changes.read_values(self);
        Ok(changes)
    }
}
