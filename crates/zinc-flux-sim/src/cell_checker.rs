//! Checks what physics and readers see of fields whose logged cells may be overdrawn.
//!
//! Invariants checked: no cell is negative, and a read has the totals of the tick that it names, and a
//! subscription has its cells.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard};

use rustc_hash::FxBuildHasher;
use zinc_flux_cluster::CellRange;
use zinc_flux_ledger::{Direction, LinkId, OpenTick, QuantityId, RegionId, RegionState};
use zinc_flux_workload::rewind::{RewindChecker, TickState};

/// Compares cell reads with the live cells. Its world must hold fewer than 2^63 units per region.
#[derive(Clone, Debug, Default)]
pub struct CellChecker(Arc<Mutex<Observations>>);

#[derive(Debug, Default)]
struct Observations {
    /// The region, tick, quantity and total at the end of each tick that any leader has run.
    live_totals: BTreeSet<(RegionId, u64, QuantityId, u64)>,
    /// The same with a hash of the non-zero cells.
    live_hashes: BTreeSet<(RegionId, u64, QuantityId, u64)>,
    counts: CellCheckCounts,
    rewinds: Option<RewindChecker>,
}

/// How often each checked case has occurred.
#[derive(Clone, Copy, Debug, Default)]
pub struct CellCheckCounts {
    /// Reads whose totals were compared.
    pub read_count: u64,
    /// Updates of subscriptions whose cells were compared with those of their tick.
    pub update_count: u64,
    /// Changes of the writer that subscriptions have continued across.
    pub writer_change_count: u64,
    /// Takeovers of a state with an overdrawn cell or deferred units.
    pub repair_count: u64,
    /// Sends that exceeded the logged units of their link's cells.
    pub overdraft_count: u64,
    /// Takeovers of a state with rewindable sources or sinks that have no cell.
    pub pool_count: u64,
    /// Checked takeovers that lost interior flow.
    pub rewind_count: u64,
    /// Those of them whose cells a cover has changed.
    pub cover_count: u64,
}

fn sum_cells(values: impl IntoIterator<Item = u64>) -> Result<u64, String> {
    let check_value = |value: u64| match value.cast_signed() {
        0.. => Ok(value),
        value => Err(format!("a cell has the negative value {value}")),
    };
    values.into_iter().map(check_value).sum()
}

/// Returns, for each link, the escrow of quantity 0 above which `tick` has sent more than the link's
/// logged cells hold. It is empty unless the committed `state` is that of the previous tick.
pub(crate) fn list_overdraft_thresholds(state: &RegionState, tick: &OpenTick) -> Vec<u128> {
    let quantity = QuantityId(0);
    let is_current = state.get_tick() + 1 == tick.get_tick()
        && state
            .list_neighbors()
            .map(Some)
            .eq(tick.list_links().map(|link| tick.get_link_peer(link)));
    let Some(cells) = state.get_cells(quantity).filter(|_| is_current) else {
        return Vec::new();
    };
    let compute_threshold = |link| {
        let logged_totals = state
            .get_link_counters(link, Direction::Inbound)
            .sum_totals();
        let applied_total: u128 = (tick.get_applied_counters(link, quantity).iter())
            .map(|&total| u128::from(total))
            .sum();
        let credit = applied_total.saturating_sub(logged_totals.first().copied().unwrap_or(0));
        let border_values =
            (tick.get_border_cells(link).iter()).map(|&cell| u128::from(cells[cell as usize]));
        border_values.sum::<u128>() + credit + u128::from(tick.get_escrow(link, quantity))
    };
    tick.list_links().map(compute_threshold).collect()
}

impl CellChecker {
    /// Returns a checker that also checks what each takeover rewinds. Its world must have no commands,
    /// parcels or changes to the topology.
    pub fn with_rewind_check() -> Self {
        let checker = Self::default();
        checker.lock_observations().rewinds = Some(RewindChecker::default());
        checker
    }

    /// Returns how often each checked case has occurred.
    pub fn get_counts(&self) -> CellCheckCounts {
        self.lock_observations().counts
    }

    fn lock_observations(&self) -> MutexGuard<'_, Observations> {
        self.0.lock().expect("no check panics")
    }

    /// Checks the cells of `tick` before its physics.
    pub(crate) fn check_start(&self, tick: &OpenTick, term: u64) -> Result<(), String> {
        let Observations {
            rewinds, counts, ..
        } = &mut *self.lock_observations();
        if let Some(rewinds) = rewinds {
            let rewind = rewinds.check_start(TickState::new(tick, term))?;
            counts.rewind_count += u64::from(rewind.has_lost_flow);
            counts.cover_count += u64::from(rewind.has_cover);
        }
        Ok(())
    }

    /// Checks and records the cells of `tick`, whose physics has run.
    pub(crate) fn check_tick(&self, tick: &OpenTick, term: u64) -> Result<(), String> {
        if let Some(rewinds) = &mut self.lock_observations().rewinds {
            rewinds.record_end(TickState::new(tick, term));
        }
        for quantity in (0..tick.get_quantities().len() as u16).map(QuantityId) {
            let cells = tick.list_nonzero_cells(quantity);
            let key = (
                tick.get_region_id(),
                tick.get_tick(),
                quantity,
                FxBuildHasher.hash_one(&cells),
            );
            self.lock_observations().live_hashes.insert(key);
            let total = sum_cells(cells.into_iter().map(|(_, value)| value))?;
            let key = (tick.get_region_id(), tick.get_tick(), quantity, total);
            self.lock_observations().live_totals.insert(key);
        }
        Ok(())
    }

    /// Counts the links on which the physics of `tick` has exceeded its [`list_overdraft_thresholds`].
    pub(crate) fn count_overdrafts(&self, tick: &OpenTick, thresholds: &[u128]) {
        let is_overdrawn = |&(link, &threshold): &(LinkId, &u128)| {
            u128::from(tick.get_escrow(link, QuantityId(0))) > threshold
        };
        let link_count = tick
            .list_links()
            .zip(thresholds)
            .filter(is_overdrawn)
            .count();
        self.lock_observations().counts.overdraft_count += link_count as u64;
    }

    /// Counts a takeover of the committed `state`, if that has a pool or needs a repair.
    pub(crate) fn count_takeover(&self, state: &RegionState) {
        let is_current = |state: &RegionState| {
            (0..)
                .map_while(|id| state.get_column(QuantityId(id)))
                .all(|column| column.is_current())
        };
        if !is_current(state) {
            let (mut state, counts) = (state.clone(), &mut self.lock_observations().counts);
            state.cancel_rewindable_pools();
            match is_current(&state) {
                true => counts.pool_count += 1,
                false => counts.repair_count += 1,
            }
        }
    }

    pub(crate) fn count_writer_change(&self) {
        self.lock_observations().counts.writer_change_count += 1;
    }

    /// Checks that `values` are those with which some writer ended `tick`.
    pub(crate) fn check_live_cells(
        &self,
        (region, tick, quantity): (RegionId, u64, QuantityId),
        values: &[u64],
    ) -> Result<(), String> {
        let cells = Vec::from_iter(
            (0_u32..)
                .zip(values.iter().copied())
                .filter(|cell| cell.1 > 0),
        );
        let (mut observations, hash) = (self.lock_observations(), FxBuildHasher.hash_one(&cells));
        observations.counts.update_count += 1;
        match observations
            .live_hashes
            .contains(&(region, tick, quantity, hash))
        {
            true => Ok(()),
            false => Err(format!(
                "no tick {tick} had these cells of quantity {quantity}"
            )),
        }
    }

    /// Commands and the cancellation of a pool change totals between ticks, so only a run without them
    /// `compares_totals`.
    pub(crate) fn check_read(
        &self,
        region: RegionId,
        range: CellRange,
        compares_totals: bool,
    ) -> Result<(), String> {
        let (observations, tick) = (&mut *self.lock_observations(), range.tick);
        let compares_totals = compares_totals && tick > 0;
        for (quantity, values) in range.columns {
            let total = sum_cells(values)?;
            // A quantity that was added after the tick is empty.
            if compares_totals
                && total > 0
                && !(observations.live_totals).contains(&(region, tick, quantity, total))
            {
                return Err(format!(
                    "no tick {tick} had {total} units of quantity {quantity}"
                ));
            }
        }
        observations.counts.read_count += u64::from(compares_totals);
        Ok(())
    }
}
