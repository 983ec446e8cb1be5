//! Lets the tick threads of a busy node run while another thread holds the node's lock.
//!
//! Whichever thread holds the lock checks out the next regions that the host has announced, and stages
//! the ticks that have finished. See `journal/node-lock.md`.
//!
//! Invariant: a running node takes back each region that is older than `MAX_CHECKOUT_AGE`, so a hung tick or a wrong announcement
//! blocks no other region. Sealed ticks are staged before any later input of the host.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use zinc_flux_cluster::{NodeCore, Now, RegionCheckout, SealedRegionTick};
use zinc_flux_ledger::RegionId;

/// Fewer due ticks wait too briefly to gain from early checkouts.
const MIN_ANNOUNCED_REGION_COUNT: usize = 64;
/// The work that is checked out early. It delays the commands of those regions by about as much.
const MAX_CHECKOUT_WORK: Duration = Duration::from_millis(6);
const MAX_CHECKOUT_COUNT: usize = 128;
const MAX_CHECKOUT_AGE: Duration = Duration::from_millis(20);
/// Each tick contributes this fraction, inverted, to the smoothed tick cost.
const COST_SMOOTHING_DIVISOR: u32 = 16;

#[derive(Default)]
pub(crate) struct TickQueue(Mutex<Contents>);

/// What the queue held for a region.
pub(crate) enum QueuedRegion {
    Absent,
    Announced,
    /// With whether [`TickQueue::check_out_regions`] has work.
    CheckedOut(RegionCheckout, bool),
}

#[derive(Default)]
struct Contents {
    /// The regions that the host will tick next, and that are not checked out.
    announced_regions: VecDeque<RegionId>,
    /// Oldest first.
    checkouts: VecDeque<RegionCheckout>,
    sealed_ticks: Vec<SealedRegionTick>,
    tick_cost: Duration,
}

impl Contents {
    /// Returns how many regions to check out, which is none until half of the previous ones have begun.
    fn count_missing_checkouts(&self) -> usize {
        if self.announced_regions.is_empty() || self.tick_cost.is_zero() {
            return 0;
        }
        let max_count = MAX_CHECKOUT_WORK.div_duration_f32(self.tick_cost) as usize;
        let max_count = max_count.min(MAX_CHECKOUT_COUNT);
        match self.checkouts.len() < max_count / 2 {
            true => (max_count - self.checkouts.len()).min(self.announced_regions.len()),
            false => 0,
        }
    }

    fn record_cost(&mut self, cost: Duration) {
        self.tick_cost = match self.tick_cost {
            Duration::ZERO => cost,
            mean => (mean * (COST_SMOOTHING_DIVISOR - 1) + cost) / COST_SMOOTHING_DIVISOR,
        };
    }
}

impl TickQueue {
    fn lock_contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Replaces the previous announcement.
    pub fn announce_regions(&self, regions: &[RegionId]) {
        let contents = &mut *self.lock_contents();
        // The rest of a large frame counts as large.
        let is_continued =
            !(contents.announced_regions.is_empty() && contents.checkouts.is_empty());
        contents.announced_regions.clear();
        if regions.len() >= MIN_ANNOUNCED_REGION_COUNT || is_continued {
            contents.announced_regions.extend(regions);
        }
    }

    /// Removes `region` from the queue.
    pub fn take_region(&self, region: RegionId) -> QueuedRegion {
        let contents = &mut *self.lock_contents();
        let checkouts = &mut contents.checkouts;
        let index = (checkouts.iter()).position(|other| other.get_region() == region);
        if let Some(checkout) = index.and_then(|index| checkouts.remove(index)) {
            let needs_checkouts = contents.count_missing_checkouts() > 0;
            return QueuedRegion::CheckedOut(checkout, needs_checkouts);
        }
        let regions = &mut contents.announced_regions;
        let index = regions.iter().position(|&other| other == region);
        (index.and_then(|index| regions.remove(index)))
            .map_or(QueuedRegion::Absent, |_| QueuedRegion::Announced)
    }

    pub fn record_cost(&self, cost: Duration) {
        self.lock_contents().record_cost(cost);
    }

    pub fn push_sealed_tick(&self, tick: SealedRegionTick, cost: Duration) {
        let mut contents = self.lock_contents();
        contents.sealed_ticks.push(tick);
        contents.record_cost(cost);
    }

    /// Stages the sealed ticks, and returns the regions that the host has not begun in time.
    pub fn return_regions(&self, core: &mut NodeCore, now: Now) {
        let mut contents = self.lock_contents();
        let sealed_ticks = std::mem::take(&mut contents.sealed_ticks);
        let is_expired = |checkout: &mut RegionCheckout| get_deadline(checkout) <= now.monotonic;
        let expired_checkouts = Vec::from_iter(std::iter::from_fn(|| {
            contents.checkouts.pop_front_if(is_expired)
        }));
        drop(contents);
        for tick in sealed_ticks {
            // The host has the commit's ID, and learns of a failure from its outcome.
            let _ = core.stage_tick(now, tick);
        }
        for checkout in expired_checkouts {
            core.abort_tick(now, checkout.begin_tick(), false);
        }
    }

    /// Checks out the next announced regions. One that fails gets its error from `begin_tick`.
    pub fn check_out_regions(&self, core: &mut NodeCore, now: Now) {
        let mut contents = self.lock_contents();
        let region_count = contents.count_missing_checkouts();
        let regions = Vec::from_iter(contents.announced_regions.drain(..region_count));
        drop(contents);
        for region in regions {
            if let Ok(checkout) = core.check_out_region_early(now, region) {
                self.lock_contents().checkouts.push_back(checkout);
            }
        }
    }

    /// Returns when [`return_regions`](Self::return_regions) must run at the latest.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.lock_contents().checkouts.front().map(get_deadline)
    }
}

fn get_deadline(checkout: &RegionCheckout) -> Duration {
    checkout.get_time() + MAX_CHECKOUT_AGE
}
