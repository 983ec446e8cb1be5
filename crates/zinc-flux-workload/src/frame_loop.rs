//! The frame loop of one node.
//!
//! Invariant: each scheduled tick is returned at most once, and a tick whose successor is already
//! due is skipped, so a late node never bursts to catch up.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::Duration;

use zinc_flux_ledger::RegionId;

use crate::plan::{NodeTiming, Plan};

/// A tick that the host must run now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DueTick {
    /// The region to tick.
    pub region: RegionId,
    /// The index of the frame that the tick belongs to.
    pub frame: u64,
    /// The run time at which that frame starts on this node.
    pub scheduled_time: Duration,
    /// The run time at which the tick was polled.
    pub begin_time: Duration,
}

/// Schedules the ticks of the regions that one node leads.
pub struct FrameLoop {
    plan: Arc<Plan>,
    timing: NodeTiming,
    /// The next due frame of each region.
    queue: BinaryHeap<Reverse<(u64, RegionId)>>,
}

impl FrameLoop {
    /// Creates the loop of `node`, without regions.
    pub fn new(plan: Arc<Plan>, node: u32) -> Self {
        Self {
            timing: plan.get_node_timing(node),
            plan,
            queue: BinaryHeap::new(),
        }
    }

    /// Schedules the ticks of `region` from run time `now`.
    pub fn add_region(&mut self, now: Duration, region: RegionId) {
        self.remove_region(region);
        let frame = self
            .plan
            .schedule
            .find_due_frame(region, self.timing.find_next_frame(now));
        self.queue.push(Reverse((frame, region)));
    }

    /// Postpones all later ticks by `shift_s`, as the node suggests.
    pub fn shift_frames(&mut self, shift_s: f64) {
        self.timing.shift_frames(shift_s);
    }

    /// Stops scheduling `region`.
    pub fn remove_region(&mut self, region: RegionId) {
        self.queue
            .retain(|&Reverse((_, queued_region))| queued_region != region);
    }

    /// Returns the run time of the next tick.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.queue
            .peek()
            .map(|&Reverse((frame, _))| self.timing.get_frame_time(frame))
    }

    /// Returns the number of regions that have a tick due at run time `now`.
    pub fn count_due_ticks(&self, now: Duration) -> usize {
        let is_due = |&&Reverse((frame, _)): &&_| self.timing.get_frame_time(frame) <= now;
        self.queue.iter().filter(is_due).count()
    }

    /// Returns the next tick that is due at run time `now`.
    pub fn poll_tick(&mut self, now: Duration) -> Option<DueTick> {
        loop {
            let scheduled_time = self.get_next_timeout().filter(|time| *time <= now)?;
            let mut first = self.queue.peek_mut()?;
            let Reverse((frame, region)) = *first;
            let next_frame = self.plan.schedule.find_due_frame(region, frame + 1);
            *first = Reverse((next_frame, region));
            if self.timing.get_frame_time(next_frame) > now {
                return Some(DueTick {
                    region,
                    frame,
                    scheduled_time,
                    begin_time: now,
                });
            }
        }
    }
}
