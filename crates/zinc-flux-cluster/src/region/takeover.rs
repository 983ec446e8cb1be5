//! Paces the start of leaderships.
//!
//! A new leader copies its region's cells under the node's lock. If one call copied every region of
//! a failed node, peers would suspect this node too and take its regions over in turn. See
//! `journal/wide-inputs.md`.

use std::time::Duration;

use zinc_flux_ledger::RegionState;

/// One call of `process` starts no further leadership after this many cell values.
const MAX_VALUE_COUNT: usize = 1 << 20;
/// The delay after which a deferred leadership is tried again.
const RETRY_DELAY: Duration = Duration::from_millis(1);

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
        self.value_count += state.get_cell_count() as usize * state.get_quantities().len();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use zinc_flux_ledger::{QuantityDefinition, RegionDefinition, RegionId, TickRate};

    use super::*;

    #[test]
    fn region_beyond_the_budget_starts_after_the_retry_delay() {
        let definition = RegionDefinition {
            id: RegionId(0),
            cell_count: MAX_VALUE_COUNT as u32 / 2,
            tick_rate: TickRate::from_hz(1.0).unwrap(),
            quantities: vec![QuantityDefinition::new("ore")],
            links: Vec::new(),
            host_parameters: Default::default(),
        };
        let state = RegionState::new(&definition, Default::default()).unwrap();
        let mut budget = TakeoverBudget::default();
        let times = [Duration::ZERO, Duration::ZERO, Duration::ZERO, RETRY_DELAY];
        assert_eq!(
            times.map(|now| budget.charge_region(now, &state)),
            [Ok(()), Ok(()), Err(RETRY_DELAY), Ok(())]
        );
    }
}
