//! The regions of a remote host, with their timers and the list of those that have work.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zinc_flux_ledger::RegionId;

use super::context::HostContext;
use super::region::{HostCondition, HostedRegion};
use crate::event::HostEventKind;

struct Entry {
    region: HostedRegion,
    is_dirty: bool,
    timer: Option<Duration>,
}

#[derive(Default)]
pub(super) struct HostedRegions {
    entries: BTreeMap<RegionId, Entry>,
    dirty_regions: Vec<RegionId>,
    timers: BTreeSet<(Duration, RegionId)>,
}

impl HostedRegions {
    /// Like [`mark_dirty`](Self::mark_dirty), and announces `region` to the application if it is new.
    pub fn add_region(&mut self, context: &mut HostContext, region: RegionId) -> &mut HostedRegion {
        self.entries.entry(region).or_insert_with(|| {
            context.emit_event(region, HostEventKind::ReplicaAssigned);
            Entry {
                region: HostedRegion::new(region, !context.config.requires_region_ready),
                is_dirty: false,
                timer: None,
            }
        });
        self.mark_dirty(region).expect("the region was inserted")
    }

    pub fn get(&self, region: RegionId) -> Option<&HostedRegion> {
        Some(&self.entries.get(&region)?.region)
    }

    pub fn get_mut(&mut self, region: RegionId) -> Option<&mut HostedRegion> {
        Some(&mut self.entries.get_mut(&region)?.region)
    }

    /// Returns `region` for modification, and queues it for [`advance_dirty`](Self::advance_dirty).
    pub fn mark_dirty(&mut self, region: RegionId) -> Option<&mut HostedRegion> {
        let entry = self.entries.get_mut(&region)?;
        if !std::mem::replace(&mut entry.is_dirty, true) {
            self.dirty_regions.push(region);
        }
        Some(&mut entry.region)
    }

    /// Calls `update` for every region, and queues each.
    pub fn update_all(&mut self, mut update: impl FnMut(RegionId, &mut HostedRegion)) {
        for (&region, entry) in &mut self.entries {
            update(region, &mut entry.region);
            if !std::mem::replace(&mut entry.is_dirty, true) {
                self.dirty_regions.push(region);
            }
        }
    }

    /// Iterates in ascending order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (RegionId, &HostedRegion)> {
        (self.entries.iter()).map(|(&region, entry)| (region, &entry.region))
    }

    /// Advances each region that has had input or whose timer is due, and removes those that are unused.
    pub fn advance_dirty(&mut self, context: &mut HostContext, condition: &mut HostCondition) {
        while let Some(&(time, region)) = self.timers.first()
            && time <= context.now.monotonic
        {
            self.timers.pop_first();
            if let Some(entry) = self.entries.get_mut(&region) {
                entry.timer.take_if(|timer| *timer == time);
                self.mark_dirty(region);
            }
        }
        for region in std::mem::take(&mut self.dirty_regions) {
            let entry = (self.entries.get_mut(&region)).expect("only this loop removes a region");
            entry.is_dirty = false;
            let timeout = entry.region.advance(context, condition);
            if entry.region.is_unused() {
                entry.region.abandon_region(context);
                self.entries.remove(&region);
                context.emit_event(region, HostEventKind::ReplicaRemoved);
            }
            self.schedule_timer(region, timeout);
        }
    }

    /// Makes `region` advance at `time` or earlier. An early timer is harmless, so ticks rarely move it.
    pub fn schedule_timer(&mut self, region: RegionId, time: Option<Duration>) {
        if let Some((entry, time)) = self.entries.get_mut(&region).zip(time)
            && entry.timer.is_none_or(|timer| time < timer)
        {
            if let Some(timer) = entry.timer.replace(time) {
                self.timers.remove(&(timer, region));
            }
            self.timers.insert((time, region));
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.timers.first().map(|&(time, _)| time)
    }
}
