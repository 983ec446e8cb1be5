//! Covers: sparse moves that clear overdrawn logged cells in place of a checkpoint.
//!
//! A cell's *surplus* is its logged value, minus its checkpoint value and the commands' deposits since.
//! Invariants, of which replicas verify the first three:
//!
//! 1. A cover raises only overdrawn cells, and each at least to zero.
//! 2. It takes from a cell at most its surplus, so a cell without logged credits gives nothing.
//! 3. It takes the remainder from the rewindable sources of the [`Pool`].
//! 4. It moves each cell towards its live value, and never beyond that.

use super::Flux;
use super::border::{BorderCells, list_net_flows};
use super::column::Column;
use super::encoding::CellVector;
use super::logged::LoggedField;
use super::pending::Overdraft;
use super::pool::Pool;
use crate::state::Link;
use crate::{QuantityId, RecordError};

/// The most units that one cover moves.
pub(super) const MAX_COVER_UNITS: u64 = 1 << 59;

/// Why a replica refuses a cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum CoverError {
    #[error("its checkpoint_mode is exact")]
    ExactMode,
    #[error("it adds {amount} units to cell {cell}, whose logged value is {value}")]
    InvalidRecipient { cell: u32, amount: u64, value: i128 },
    #[error("it takes {amount} units from cell {cell}, whose surplus is {surplus}")]
    InvalidDonor {
        cell: u32,
        amount: u64,
        surplus: i128,
    },
    #[error("its moves sum to {sum} units, and the rewindable sources are {source_units}")]
    InvalidSum { sum: i128, source_units: u128 },
}

/// The moves of one cover, in ascending order of cell.
pub(super) struct Cover {
    pub moves: Vec<(u32, u64)>,
    pub moved_units: u64,
    /// The part of `moved_units` that the pool gives.
    pub pool_units: u64,
}

/// The leader's lower bound of each cell's surplus.
pub(super) struct Surpluses {
    /// The covers, exact sources and sinks, and commands' withdrawals since the checkpoint.
    pub writes: Column,
    /// The `applied - sent` of each cell pair at the checkpoint. Missing elements are zero.
    settled_flows: Vec<u64>,
}

impl Surpluses {
    /// Starts at a checkpoint of `quantity`.
    pub fn new(cell_count: usize, links: &[Link], quantity: usize) -> Self {
        Self {
            writes: Column::new(cell_count),
            settled_flows: list_net_flows(links, quantity),
        }
    }

    /// Returns the net flow since the checkpoint into each of the `border` cells.
    pub fn sum_flows(&self, border: &BorderCells, links: &[Link], quantity: usize) -> Vec<u64> {
        border.sum_flows(links, quantity, &self.settled_flows)
    }

    /// Returns a cover of `overdrafts`, or `None` if the donors and `source_units` do not suffice.
    /// `flows` is the result of [`sum_flows`](Self::sum_flows). `get_excess(cell, border_index)` returns
    /// the units by which a cell's logged value exceeds its live value.
    pub fn plan_cover(
        &self,
        overdrafts: &[Overdraft],
        (border, flows): (&BorderCells, &[u64]),
        get_excess: impl Fn(u32, Option<usize>) -> u64,
        source_units: u64,
    ) -> Option<Cover> {
        let (mut required_units, mut optional_units) = (0u64, 0u64);
        for overdraft in overdrafts {
            required_units = required_units.saturating_add(overdraft.missing_units);
            optional_units = optional_units.saturating_add(overdraft.live_value);
        }
        // Raising a cell to its live value postpones its next overdraft.
        let max_units = MAX_COVER_UNITS.min(required_units.saturating_add(optional_units));
        let (mut moves, mut collected_units) = (Vec::new(), 0);
        let mut debit_donor = |cell: u32, border_index: Option<usize>, surplus: u64| {
            if let Ok(surplus @ 1..) = u64::try_from(surplus.cast_signed()) {
                let amount = get_excess(cell, border_index)
                    .min(surplus)
                    .min(max_units - collected_units);
                if amount > 0 {
                    collected_units += amount;
                    moves.push((cell, amount.wrapping_neg()));
                }
            }
            collected_units == max_units
        };
        let mut border_cells = border.get_cells().iter().zip(flows).enumerate();
        let is_complete = border_cells.any(|(index, (&cell, &flow))| {
            flow.cast_signed() > 0
                && debit_donor(
                    cell,
                    Some(index),
                    flow.wrapping_add(self.writes.get_value(cell)),
                )
        });
        if !is_complete {
            for (cell, units) in self.writes.list_values() {
                let border_index = border.find_index(cell);
                let flow = border_index.map_or(0, |index| flows[index]);
                if flow.cast_signed() <= 0
                    && debit_donor(cell, border_index, flow.wrapping_add(units))
                {
                    break;
                }
            }
        }
        let pool_units = source_units.min(max_units - collected_units);
        let moved_units = collected_units + pool_units;
        let mut spare_units = moved_units.checked_sub(required_units)?;
        for overdraft in overdrafts {
            let extra_units = spare_units.min(overdraft.live_value);
            spare_units -= extra_units;
            moves.push((overdraft.cell, overdraft.missing_units + extra_units));
        }
        moves.sort_by_key(|&(cell, _)| cell);
        Some(Cover {
            moves,
            moved_units,
            pool_units,
        })
    }
}

impl Cover {
    pub fn list_additions(&self) -> impl Iterator<Item = Flux> {
        (self.moves.iter()).map(|&(cell, amount)| Flux::from_addition(cell, amount))
    }
}

/// Verifies the `moves` of a cover, and adds them to the logged cells of `field`.
pub(super) fn apply_cover(
    field: &mut LoggedField,
    moves: CellVector,
    border: &BorderCells,
    links: &[Link],
) -> Result<(), RecordError> {
    let flows = border.sum_flows(links, field.quantity, &field.settled_flows);
    let (mut sum, mut result) = (0, Ok(()));
    moves.for_each_value(|cell, amount| {
        let flow = border.find_index(cell).map_or(0, |index| flows[index]);
        let change = flow.wrapping_add(field.exact_writes.add_amount(cell, amount));
        let (change, units) = (i128::from(change.cast_signed()), amount.cast_signed());
        sum += i128::from(units);
        if units > 0 {
            let value = i128::from(field.values.get_value(cell)) + change;
            if !(-i128::from(units)..0).contains(&value) {
                result = Err(CoverError::InvalidRecipient {
                    cell,
                    amount,
                    value,
                });
            }
        } else {
            let (amount, deposit) = (units.unsigned_abs(), field.deposits.get_value(cell));
            let surplus = change - i128::from(deposit);
            if surplus < amount.into() {
                result = Err(CoverError::InvalidDonor {
                    cell,
                    amount,
                    surplus,
                });
            }
        }
    });
    let result = result.and_then(|()| debit_pool(&mut field.pool, sum));
    result.map_err(|error| RecordError::InvalidCover {
        quantity: QuantityId(field.quantity as u16),
        error,
    })
}

fn debit_pool(pool: &mut Pool, sum: i128) -> Result<(), CoverError> {
    let source_units = pool.source_units;
    let remaining_units = (u128::try_from(sum).ok()).and_then(|sum| source_units.checked_sub(sum));
    pool.source_units = remaining_units.ok_or(CoverError::InvalidSum { sum, source_units })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::encoding::encode_sparse_cells;
    use super::*;
    use crate::record::write_cover_header;
    use crate::sign::Sign;
    use crate::{
        CheckpointMode, FORMAT_VERSION, QuantityDefinition, RegionContents, RegionDefinition,
        RegionId, RegionState, TickRate,
    };

    /// Applies a cover to cells that had 10 units each at the checkpoint. Since then, cell 0 was
    /// debited by 15 and cell 1 credited by 8, cell 2 got a deposit of 8, and the pool 2 units.
    fn apply_moves(checkpoint_mode: CheckpointMode, moves: &[(u32, i64)]) -> Option<CoverError> {
        let definition = RegionDefinition {
            id: RegionId(0),
            cell_count: 4,
            tick_rate: TickRate::from_hz(1.0).unwrap(),
            quantities: vec![QuantityDefinition {
                checkpoint_mode,
                ..QuantityDefinition::new("ore")
            }],
            links: Vec::new(),
            host_parameters: Default::default(),
        };
        let contents = RegionContents {
            columns: vec![vec![10; 4]],
            ..RegionContents::default()
        };
        let mut state = RegionState::new(&definition, contents).unwrap();
        let fields = &mut state.fields;
        fields.write_cell((0, checkpoint_mode), 0, Sign::Debit, 15);
        // Exact mode tracks no deposit, so this credit counts like a source.
        fields.write_cell((0, CheckpointMode::Exact), 1, Sign::Credit, 8);
        fields.write_cell((0, checkpoint_mode), 2, Sign::Credit, 8);
        fields.add_to_pool(0, Sign::Credit, 2);
        let mut state = RegionState::decode_snapshot(&state.encode_snapshot()).unwrap();
        let mut record = vec![FORMAT_VERSION];
        write_cover_header(0, &mut record);
        let moves = moves.iter().map(|&(cell, units)| (cell, units as u64));
        encode_sparse_cells(&Vec::from_iter(moves), &mut record);
        match state.apply_record(1, &record).err()? {
            RecordError::InvalidCover { error, .. } => Some(error),
            error => panic!("{error}"),
        }
    }

    #[test]
    fn replica_refuses_each_kind_of_invalid_cover() {
        let refuse_donor = |cell, amount, surplus| CoverError::InvalidDonor {
            cell,
            amount,
            surplus,
        };
        let refuse_recipient = |cell, amount, value| CoverError::InvalidRecipient {
            cell,
            amount,
            value,
        };
        let refuse_sum = |sum| CoverError::InvalidSum {
            sum,
            source_units: 2,
        };
        let cases: [(&[_], _); 9] = [
            (&[(0, 5), (1, -5)], None),
            (&[(0, 10), (1, -8)], None),
            (&[(0, 9), (1, -9)], Some(refuse_donor(1, 9, 8))),
            (&[(0, 5), (2, -5)], Some(refuse_donor(2, 5, 0))),
            (&[(0, 5), (3, -5)], Some(refuse_donor(3, 5, 0))),
            (&[(0, 4), (1, -4)], Some(refuse_recipient(0, 4, -5))),
            (&[(1, -5), (3, 5)], Some(refuse_recipient(3, 5, 10))),
            (&[(0, 11), (1, -8)], Some(refuse_sum(3))),
            (&[(0, 5), (1, -6)], Some(refuse_sum(-1))),
        ];
        for (moves, expected_error) in cases {
            assert_eq!(apply_moves(CheckpointMode::Covered, moves), expected_error);
        }
        let error = apply_moves(CheckpointMode::Exact, cases[0].0);
        assert_eq!(error, Some(CoverError::ExactMode));
    }
}
