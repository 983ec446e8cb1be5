//! Divides a node's work on commands into slices, so that no call into the node takes long.
//!
//! Each call has a budget. A region that finds it spent waits for a turn in a later slice, behind the
//! regions that already wait. A region without a backlog thus precedes those with one.
//!
//! Invariant: while a region waits, the node has a timer, and ticks postpone that by at most
//! `MAX_SLICE_INTERVAL`.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashSet;
use zinc_flux_ledger::RegionId;

use super::AdmissionConfig;

/// No slice begins for this long after a tick has, so that short ticks never wait for one.
const OPEN_TICK_PAUSE: Duration = Duration::from_millis(1);
/// No slice begins for this long after a tick has ended, because the next one may follow.
const CLOSED_TICK_PAUSE: Duration = Duration::from_micros(100);
const MAX_SLICE_INTERVAL: Duration = Duration::from_millis(2);
/// Committed records precede new commands, but leave them this fraction of a slice, inverted.
const EXECUTION_SHARE_DIVISOR: isize = 4;

/// A turn to apply records costs this even if it applies none, so that every slice ends.
const TURN_COST: isize = 256;

/// One call does at most this many steps of each [`RequestStep`].
const MAX_STEP_COUNT: usize = 128;

/// Work per request that comes in bursts: one command can start a search for each of its accounts.
#[derive(Clone, Copy)]
pub(crate) enum RequestStep {
    SendSearch,
    DispatchRequest,
    DispatchResponse,
    UpdateRegistry,
    ScanRegistry,
}

/// Regions in the order of their turns, each at most once.
#[derive(Default)]
struct TurnQueue {
    /// Each region with the time since which it waits.
    order: VecDeque<(RegionId, Duration)>,
    regions: FxHashSet<RegionId>,
}

impl TurnQueue {
    fn push_region(&mut self, now: Duration, region: RegionId) {
        if self.regions.insert(region) {
            self.order.push_back((region, now));
        }
    }

    fn pop_region(&mut self) -> Option<RegionId> {
        let (region, _) = self.order.pop_front()?;
        self.regions.remove(&region);
        Some(region)
    }
}

pub(crate) struct SliceScheduler {
    slice_cost: isize,
    min_interval: Duration,
    /// It is negative after a step that was larger than the rest.
    budget: isize,
    /// The work on inputs since the previous call, which shares its hold of the node's lock with the next.
    input_cost: usize,
    /// Whether the current call serves the waiting regions, and whether one has executed in it.
    is_slice_open: bool,
    has_executed: bool,
    call_time: Duration,
    /// The start of the latest call that dispatched every request.
    dispatch_time: Duration,
    slice_time: Duration,
    pause_end_time: Duration,
    /// By [`RequestStep`], the steps of the current call.
    step_counts: [usize; 5],
    applying_regions: TurnQueue,
    executing_regions: TurnQueue,
}

impl SliceScheduler {
    pub fn new(config: &AdmissionConfig) -> Self {
        Self {
            slice_cost: config.slice_cost as isize,
            min_interval: config.min_slice_interval,
            budget: 0,
            input_cost: 0,
            is_slice_open: false,
            has_executed: false,
            call_time: Duration::ZERO,
            dispatch_time: Duration::ZERO,
            slice_time: Duration::ZERO,
            pause_end_time: Duration::ZERO,
            step_counts: [0; 5],
            applying_regions: TurnQueue::default(),
            executing_regions: TurnQueue::default(),
        }
    }

    /// Renews the budget for a call of `process`, which is a slice if one is due.
    pub fn begin_call(&mut self, now: Duration) {
        let budget = self.slice_cost - std::mem::take(&mut self.input_cost) as isize;
        self.budget = budget.max(self.slice_cost / EXECUTION_SHARE_DIVISOR);
        self.has_executed = false;
        self.is_slice_open = self.get_next_timeout().is_some_and(|time| time <= now);
        if self.is_slice_open || !self.has_backlog() {
            self.slice_time = now;
        }
        if self.has_steps(RequestStep::DispatchRequest) {
            self.dispatch_time = now;
        }
        (self.call_time, self.step_counts) = (now, [0; 5]);
    }

    /// Returns for how long requests have waited for their dispatch, or a region for its turn to execute.
    pub fn get_backlog_age(&self) -> Duration {
        let turn_time = self.executing_regions.order.front().map(|&(_, time)| time);
        self.call_time - turn_time.unwrap_or(self.call_time).min(self.dispatch_time)
    }

    /// Renews the budget for the commands that join a tick.
    pub fn begin_tick(&mut self, now: Duration) {
        (self.budget, self.pause_end_time) = (self.slice_cost, now + OPEN_TICK_PAUSE);
    }

    pub fn end_tick(&mut self, now: Duration) {
        self.pause_end_time = now + CLOSED_TICK_PAUSE;
    }

    pub fn has_backlog(&self) -> bool {
        self.step_counts.contains(&MAX_STEP_COUNT)
            || !self.applying_regions.order.is_empty()
            || !self.executing_regions.order.is_empty()
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let pause_end_time = self
            .pause_end_time
            .min(self.slice_time + MAX_SLICE_INTERVAL);
        (self.has_backlog()).then(|| pause_end_time.max(self.slice_time + self.min_interval))
    }

    pub fn get_budget(&self) -> usize {
        self.budget.max(0) as usize
    }

    pub fn charge_cost(&mut self, cost: usize) {
        self.budget -= cost as isize;
    }

    pub fn charge_input(&mut self, cost: usize) {
        self.input_cost += cost;
    }

    /// Returns the next step's input from `poll_input`, unless the call has done its share of such steps.
    pub fn poll_step<T>(
        &mut self,
        step: RequestStep,
        poll_input: impl FnOnce() -> Option<T>,
    ) -> Option<T> {
        let count = &mut self.step_counts[step as usize];
        (*count < MAX_STEP_COUNT)
            .then(poll_input)?
            .inspect(|_| *count += 1)
    }

    /// Returns whether the call may do another `step`.
    pub fn has_steps(&self, step: RequestStep) -> bool {
        self.step_counts[step as usize] < MAX_STEP_COUNT
    }

    /// Counts a large step as `step_count` further ones.
    pub fn charge_steps(&mut self, step: RequestStep, step_count: usize) {
        let count = &mut self.step_counts[step as usize];
        *count = (*count + step_count).min(MAX_STEP_COUNT);
    }

    /// Returns whether `region` may execute another request now.
    pub fn may_execute(&self, region: RegionId) -> bool {
        self.budget > 0 && !self.executing_regions.regions.contains(&region)
    }

    /// Gives `region` a later turn to execute its queued requests.
    pub fn postpone_execution(&mut self, region: RegionId) {
        self.executing_regions.push_region(self.call_time, region);
    }

    /// Gives `region` a later turn to apply its committed records.
    pub fn postpone_apply(&mut self, region: RegionId) {
        self.applying_regions.push_region(self.call_time, region);
    }

    /// Removes the next region that may apply records in this slice.
    pub fn poll_applying_region(&mut self) -> Option<RegionId> {
        let has_budget = self.is_slice_open && self.budget > TURN_COST;
        (has_budget.then(|| self.applying_regions.pop_region())?)
            .inspect(|_| self.budget -= TURN_COST)
    }

    /// Removes the next region that may execute requests in this slice.
    pub fn poll_executing_region(&mut self) -> Option<RegionId> {
        if !self.is_slice_open || self.executing_regions.order.is_empty() {
            return None;
        }
        if !std::mem::replace(&mut self.has_executed, true) {
            self.budget = self.budget.max(self.slice_cost / EXECUTION_SHARE_DIVISOR);
        }
        (self.budget > 0).then(|| self.executing_regions.pop_region())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::from_secs(1);

    fn create_backlog(region_count: u32) -> SliceScheduler {
        let mut slices = SliceScheduler::new(&AdmissionConfig::default());
        slices.begin_call(START);
        (0..region_count).for_each(|region| slices.postpone_execution(RegionId(region)));
        slices
    }

    #[test]
    fn slice_ends_although_a_region_makes_no_progress() {
        let mut slices = create_backlog(0);
        slices.postpone_apply(RegionId(0));
        slices.begin_call(slices.get_next_timeout().unwrap());
        let turns = std::iter::from_fn(|| {
            (slices.poll_applying_region()).inspect(|&region| slices.postpone_apply(region))
        });
        assert!((1..1000).contains(&turns.take(1000).count()));
        assert!(slices.get_next_timeout().is_some());
    }

    #[test]
    fn waiting_regions_take_turns_and_others_precede_them() {
        let mut slices = create_backlog(3);
        let turns = [(); 5].map(|()| {
            slices.begin_call(slices.get_next_timeout().unwrap());
            assert!(slices.may_execute(RegionId(3)) && !slices.may_execute(RegionId(0)));
            let region = slices.poll_executing_region().unwrap();
            slices.charge_cost(slices.get_budget());
            slices.postpone_execution(region);
            assert_eq!(slices.poll_executing_region(), None);
            region.0
        });
        assert_eq!(turns, [0, 1, 2, 0, 1]);
    }

    #[test]
    fn continuous_ticks_postpone_slices_without_starving_them() {
        let mut slices = create_backlog(100);
        let slice_times_ms = (1..=12).filter_map(|step| {
            let now = START + step * OPEN_TICK_PAUSE / 2;
            slices.begin_tick(now);
            slices.begin_call(now);
            (slices.poll_executing_region()).map(|_| (now - START).as_millis())
        });
        assert_eq!(Vec::from_iter(slice_times_ms), [2, 4, 6]);
    }
}
