//! Logs the differences that only the sums over all regions show.
//!
//! Invariant: no cell or account changes. Each source or sink has its counterpart in a cumulative total.

use super::{AdjustmentCause, Reconciler, subtract_totals};
use crate::audit::add_totals;
use crate::sign::{Sign, adjust_total, get_or_extend};
use crate::{QuantityId, RegionId, RegionState};

type Surpluses = Vec<(usize, i128)>;

fn collect_surpluses(totals: &[u128], expected_totals: &[u128]) -> Surpluses {
    let surpluses = subtract_totals(totals, expected_totals);
    surpluses.filter(|&(_, surplus)| surplus != 0).collect()
}

impl Reconciler {
    /// `initial_totals` are those with which the world started. The outboxes must hold no applied delivery.
    pub(super) fn balance_world(&mut self, initial_totals: Option<&[u128]>) {
        let mut regions = self.damaged_regions.iter().chain(self.states.keys());
        let region = regions.find(|region| self.states.contains_key(region));
        let region = *region.expect("the world has a region");
        self.balance_deliveries(region);
        self.balance_former_borders(region);
        if let Some(initial_totals) = initial_totals {
            self.balance_initial_totals(region, initial_totals);
        }
    }

    fn sum_totals(&self, get_totals: impl Fn(&RegionState) -> &[u128]) -> Vec<u128> {
        let mut totals = Vec::new();
        (self.states.values()).for_each(|state| add_totals(&mut totals, get_totals(state)));
        totals
    }

    fn balance_deliveries(&mut self, region: RegionId) {
        let (mut sent_totals, mut existing_totals) = (Vec::new(), Vec::new());
        for cut in self
            .states
            .values()
            .map(|state| state.deliveries.build_cut())
        {
            add_totals(&mut sent_totals, &cut.sent_totals);
            add_totals(&mut existing_totals, &cut.received_totals);
            add_totals(&mut existing_totals, &cut.pending_totals);
        }
        let surpluses = collect_surpluses(&existing_totals, &sent_totals);
        let deliveries = &mut self.get_state_mut(region).deliveries;
        for &(quantity, surplus) in &surpluses {
            let sign = if surplus > 0 {
                Sign::Credit
            } else {
                Sign::Debit
            };
            deliveries.count_discrepancy(QuantityId(quantity as u16), sign, surplus.unsigned_abs());
        }
        self.log_surpluses(region, AdjustmentCause::Deliveries, surpluses);
    }

    fn balance_former_borders(&mut self, region: RegionId) {
        let surpluses = collect_surpluses(
            &self.sum_totals(|state| &state.topology.retired_totals.applied),
            &self.sum_totals(|state| &state.topology.retired_totals.sent),
        );
        let retired = &mut self.get_state_mut(region).topology.retired_totals;
        for &(quantity, surplus) in &surpluses {
            let totals = if surplus > 0 {
                &mut retired.sent
            } else {
                &mut retired.applied
            };
            adjust_total(
                get_or_extend(totals, quantity),
                Sign::Credit,
                surplus.unsigned_abs(),
            );
        }
        self.log_surpluses(region, AdjustmentCause::FormerBorders, surpluses);
    }

    /// Adds missing initial units to `region`. Excess ones are taken from the regions that have some.
    fn balance_initial_totals(&mut self, region: RegionId, expected_totals: &[u128]) {
        let totals = self.sum_totals(|state| &state.initial_totals);
        // The directory knows every quantity with an initial total, so each region has those.
        let expected_totals = &expected_totals[..expected_totals.len().min(totals.len())];
        let (mut excesses, shortfalls): (Surpluses, Surpluses) =
            (collect_surpluses(&totals, expected_totals).into_iter())
                .partition(|&(_, surplus)| surplus > 0);
        for &(quantity, surplus) in &shortfalls {
            let total = &mut self.get_state_mut(region).initial_totals[quantity];
            adjust_total(total, Sign::Credit, surplus.unsigned_abs());
        }
        self.log_surpluses(region, AdjustmentCause::InitialTotals, shortfalls);
        for region in Vec::from_iter(self.states.keys().copied()) {
            let totals = &mut self.get_state_mut(region).initial_totals;
            let shares = excesses.iter_mut().filter_map(|(quantity, excess)| {
                let share = totals[*quantity].min(excess.unsigned_abs());
                totals[*quantity] -= share;
                *excess -= share.cast_signed();
                (share > 0).then_some((*quantity, share.cast_signed()))
            });
            let shares = shares.collect();
            self.log_surpluses(region, AdjustmentCause::InitialTotals, shares);
        }
    }

    fn log_surpluses(&mut self, region: RegionId, cause: AdjustmentCause, surpluses: Surpluses) {
        if !surpluses.is_empty() {
            self.log_adjustment(region, cause, surpluses);
        }
    }
}
