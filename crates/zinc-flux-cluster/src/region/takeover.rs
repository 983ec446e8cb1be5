//! Keeps the work on large regions from being mistaken for a failure.
//!
//! A new leader copies its region under the node's lock, unless that has enough cells for a job. If one
//! call copied every region of a failed node, peers would suspect this node too and take its regions
//! over in turn. See `journal/wide-inputs.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::{RegionId, RegionState};

use crate::context::Context;
use crate::message::get_group_id;

/// One call of `process` starts no further leadership or overdue backlog after this many cell values.
pub(super) const MAX_VALUE_COUNT: usize = 1 << 20;
/// The delay after which a deferred leadership is tried again.
const RETRY_DELAY: Duration = Duration::from_millis(1);
/// The time allowed for copying or encoding `MAX_VALUE_COUNT` values on a loaded host.
const COPY_DURATION: Duration = Duration::from_millis(240);
/// The stall allowance grows in this many steps per `COPY_DURATION`. Peers tolerate less than one anyway.
const COPY_STEP_COUNT: usize = 3;

/// Sharing the pages of this many decoded accounts takes about as long as copying a cell value.
const ACCOUNT_COUNT_PER_VALUE: usize = 8;

/// Returns the cost of copying or encoding `state`, in cell values.
pub(super) fn count_values(state: &RegionState) -> usize {
    state.count_stored_values() + count_account_values(state)
}

/// Returns the accounts' part of [`count_values`].
pub(super) fn count_account_values(state: &RegionState) -> usize {
    state.get_accounts().count_slots() / ACCOUNT_COUNT_PER_VALUE + state.count_departed_accounts()
}

/// Returns whether a snapshot of `state` is costly.
pub(super) fn is_large_region(state: &RegionState) -> bool {
    const VALUES_PER_ACCOUNT: usize = 8;
    count_values(state) + VALUES_PER_ACCOUNT * state.get_accounts().len() > MAX_VALUE_COUNT
}

/// Returns the time allowed for copying or encoding `value_count` cell values.
fn compute_allowance(value_count: usize) -> Duration {
    let step_count = value_count * COPY_STEP_COUNT / MAX_VALUE_COUNT;
    COPY_DURATION * step_count as u32 / COPY_STEP_COUNT as u32
}

/// The regions that keep this node from answering its peers while it copies or encodes one of them.
#[derive(Default)]
pub(super) struct LargeRegions {
    durations: BTreeMap<RegionId, Duration>,
}

impl LargeRegions {
    /// Sets the timeouts that follow from the size of `region`, or from its removal.
    pub fn update_timeouts(
        &mut self,
        context: &mut Context,
        region: RegionId,
        state: Option<&RegionState>,
    ) {
        let group_allowance = compute_allowance(state.map_or(0, count_values));
        (context.replication).set_group_allowance(get_group_id(region), group_allowance);
        let account_value_count = state.map_or(0, count_account_values);
        (context.replication).set_stall_allowance(self.update_region(region, account_value_count));
    }

    /// Returns the node's stall allowance. Only accounts count, because jobs do the work on cells.
    fn update_region(&mut self, region: RegionId, account_value_count: usize) -> Duration {
        match compute_allowance(account_value_count) {
            Duration::ZERO => self.durations.remove(&region),
            duration => self.durations.insert(region, duration),
        };
        self.durations.values().copied().max().unwrap_or_default()
    }
}

#[derive(Default)]
pub(super) struct TakeoverBudget {
    reset_time: Duration,
    value_count: usize,
}

impl TakeoverBudget {
    /// Charges the copy of `state`, or returns the time at which to try again.
    pub fn charge_region(&mut self, now: Duration, state: &RegionState) -> Result<(), Duration> {
        if now >= self.reset_time {
            (self.reset_time, self.value_count) = (now + RETRY_DELAY, 0);
        }
        if self.value_count >= MAX_VALUE_COUNT {
            return Err(self.reset_time);
        }
        self.value_count += count_values(state);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use zinc_flux_ledger::{
        AccountId, QuantityDefinition, RegionContents, RegionDefinition, TickRate,
    };

    use super::*;

    fn create_region(cell_count: usize) -> RegionState {
        let definition = RegionDefinition {
            id: RegionId(0),
            cell_count: cell_count as u32,
            tick_rate: TickRate::from_hz(1.0).unwrap(),
            quantities: vec![QuantityDefinition::new("ore")],
            links: Vec::new(),
            host_parameters: Default::default(),
        };
        let contents = RegionContents {
            columns: vec![vec![1; cell_count]],
            ..Default::default()
        };
        RegionState::new(&definition, contents).unwrap()
    }

    #[test]
    fn stall_allowance_follows_the_current_region_with_most_accounts() {
        let mut regions = LargeRegions::default();
        let updates = [(0, 0), (1, 2), (2, 1), (1, 0), (2, 0)];
        let allowances = updates.map(|(region, factor)| {
            regions.update_region(RegionId(region), factor * MAX_VALUE_COUNT)
        });
        assert_eq!(
            allowances,
            [0, 2, 2, 1, 0].map(|factor| COPY_DURATION * factor)
        );
    }

    #[test]
    fn neither_cells_nor_a_town_of_accounts_lengthen_the_stall_allowance() {
        let accounts = (0..1 << 17).map(|id| (AccountId(id), Default::default()));
        let contents = RegionContents {
            columns: vec![vec![1; MAX_VALUE_COUNT]],
            accounts: accounts.collect(),
            ..Default::default()
        };
        let definition = create_region(MAX_VALUE_COUNT).get_definition();
        let state = RegionState::new(&definition, contents).unwrap();
        assert_eq!(
            compute_allowance(count_account_values(&state)),
            Duration::ZERO
        );
    }

    #[test]
    fn region_beyond_the_budget_starts_after_the_retry_delay() {
        let state = create_region(MAX_VALUE_COUNT / 2);
        let mut budget = TakeoverBudget::default();
        let times = [Duration::ZERO, Duration::ZERO, Duration::ZERO, RETRY_DELAY];
        assert_eq!(
            times.map(|now| budget.charge_region(now, &state)),
            [Ok(()), Ok(()), Err(RETRY_DELAY), Ok(())]
        );
    }
}
