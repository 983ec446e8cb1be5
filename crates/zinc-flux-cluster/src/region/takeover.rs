//! Keeps the work on large regions from being mistaken for a failure.
//!
//! A new leader copies its region's cells under the node's lock. If one call copied every region of
//! a failed node, peers would suspect this node too and take its regions over in turn. See
//! `journal/wide-inputs.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::{RegionId, RegionState};

/// One call of `process` starts no further leadership or overdue backlog after this many cell values.
pub(super) const MAX_VALUE_COUNT: usize = 1 << 20;
/// The delay after which a deferred leadership is tried again.
const RETRY_DELAY: Duration = Duration::from_millis(1);
/// The time allowed for copying or encoding `MAX_VALUE_COUNT` values on a loaded host.
const COPY_DURATION: Duration = Duration::from_millis(240);
/// The stall allowance grows in this many steps per `COPY_DURATION`. Peers tolerate less than one anyway.
const COPY_STEP_COUNT: usize = 3;

/// Copying an account takes about as long as copying this many cell values.
const VALUE_COUNT_PER_ACCOUNT: usize = 8;

/// Returns the cost of copying or encoding `state`, in cell values.
pub(super) fn count_values(state: &RegionState) -> usize {
    state.count_stored_values()
        + state.get_accounts().len() * VALUE_COUNT_PER_ACCOUNT
        + state.count_departed_accounts()
}

/// Returns whether copying or encoding `state` delays the node's other work noticeably.
pub(super) fn is_large_region(state: &RegionState) -> bool {
    count_values(state) > MAX_VALUE_COUNT
}

/// The regions that keep this node from answering its peers while it copies or encodes one of them.
#[derive(Default)]
pub(super) struct LargeRegions {
    durations: BTreeMap<RegionId, Duration>,
}

impl LargeRegions {
    /// Records the size of `region`, or its removal, and returns the node's stall allowance.
    pub fn update_region(&mut self, region: RegionId, state: Option<&RegionState>) -> Duration {
        let step_count = state.map_or(0, count_values) * COPY_STEP_COUNT / MAX_VALUE_COUNT;
        if step_count == 0 {
            self.durations.remove(&region);
        } else {
            let duration = COPY_DURATION * step_count as u32 / COPY_STEP_COUNT as u32;
            self.durations.insert(region, duration);
        }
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
    fn stall_allowance_follows_the_largest_current_region() {
        let mut regions = LargeRegions::default();
        let updates = [
            (0, Some(1)),
            (1, Some(16)),
            (2, Some(8)),
            (1, None),
            (2, Some(1)),
        ];
        let allowances = updates.map(|(region, quarter_count)| {
            let state = quarter_count.map(|count| create_region(count * MAX_VALUE_COUNT / 4));
            regions.update_region(RegionId(region), state.as_ref())
        });
        assert_eq!(
            allowances,
            [0, 4, 4, 2, 0].map(|factor| COPY_DURATION * factor)
        );
    }

    #[test]
    fn accounts_count_towards_the_stall_allowance() {
        let accounts =
            (0..MAX_VALUE_COUNT as u64 / 4).map(|id| (AccountId(id), Default::default()));
        let contents = RegionContents {
            columns: vec![vec![1]],
            accounts: accounts.collect(),
            ..Default::default()
        };
        let state = RegionState::new(&create_region(1).get_definition(), contents).unwrap();
        assert_eq!(
            LargeRegions::default().update_region(RegionId(0), Some(&state)),
            COPY_DURATION * 2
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
