//! The replicas of a node, with their timers and the list of those that have work.
//!
//! Invariant: work per wake-up is proportional to the regions that received input or whose timer
//! is due. Only a change of the whole node, such as a shutdown, visits every region, in slices.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::GroupSet;

use super::replica::Replica;
use crate::message::get_group_id;

/// Region timers wake the node only at multiples of this, so that many share one wake-up.
const TIMER_RESOLUTION_US: u64 = 8000;

struct Entry {
    replica: Box<Replica>,
    is_dirty: bool,
    /// Whether the region is among `changed_regions`.
    is_changed: bool,
    timer: Option<Duration>,
}

impl Entry {
    fn mark_changed(&mut self, region: RegionId, changed_regions: &mut Vec<RegionId>) {
        if !std::mem::replace(&mut self.is_changed, true) {
            changed_regions.push(region);
        }
    }
}

#[derive(Default)]
pub(super) struct ReplicaSet {
    entries: FxHashMap<RegionId, Entry>,
    dirty_regions: Vec<RegionId>,
    /// Those that were borrowed for modification since `take_changed_regions`.
    changed_regions: Vec<RegionId>,
    timers: BTreeSet<(Duration, RegionId)>,
}

impl ReplicaSet {
    pub fn insert(&mut self, region: RegionId, replica: Replica) {
        let entry = Entry {
            replica: Box::new(replica),
            is_dirty: false,
            is_changed: false,
            timer: None,
        };
        self.entries.insert(region, entry);
        self.mark_dirty(region);
    }

    pub fn remove(&mut self, region: RegionId) {
        self.entries.remove(&region);
    }

    pub fn get(&self, region: RegionId) -> Option<&Replica> {
        Some(&self.entries.get(&region)?.replica)
    }

    pub fn get_mut(&mut self, region: RegionId) -> Option<&mut Replica> {
        let entry = self.entries.get_mut(&region)?;
        entry.mark_changed(region, &mut self.changed_regions);
        Some(&mut entry.replica)
    }

    /// Removes the regions that may have been modified since the last call.
    pub fn take_changed_regions(&mut self) -> GroupSet {
        for region in &self.changed_regions {
            if let Some(entry) = self.entries.get_mut(region) {
                entry.is_changed = false;
            }
        }
        self.changed_regions.sort_unstable();
        self.changed_regions.drain(..).map(get_group_id).collect()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Replica> {
        self.entries.values().map(|entry| &*entry.replica)
    }

    /// Returns the regions in ascending order.
    pub fn list_regions(&self) -> Vec<RegionId> {
        let mut regions: Vec<_> = self.entries.keys().copied().collect();
        regions.sort_unstable();
        regions
    }

    /// Returns the replica of `region` for modification, and queues it for `advance_dirty`.
    pub fn mark_dirty(&mut self, region: RegionId) -> Option<&mut Replica> {
        let entry = self.entries.get_mut(&region)?;
        if !std::mem::replace(&mut entry.is_dirty, true) {
            self.dirty_regions.push(region);
        }
        entry.mark_changed(region, &mut self.changed_regions);
        Some(&mut entry.replica)
    }

    pub fn mark_all_dirty(&mut self) {
        for region in self.list_regions() {
            self.mark_dirty(region);
        }
    }

    /// Calls `advance`, which returns the next timeout, for each dirty replica. Returns whether
    /// there was any.
    pub fn advance_dirty<E>(
        &mut self,
        mut advance: impl FnMut(&mut Replica) -> Result<Option<Duration>, E>,
    ) -> Result<bool, E> {
        let has_work = !self.dirty_regions.is_empty();
        for region in self.dirty_regions.drain(..) {
            let Some(entry) = self.entries.get_mut(&region) else {
                continue;
            };
            entry.is_dirty = false;
            entry.mark_changed(region, &mut self.changed_regions);
            let timeout = advance(&mut entry.replica)?;
            // An early timer is harmless, and costs nothing if a commit precedes it.
            let can_keep_timer = entry.timer.is_some_and(|timer| {
                entry.replica.expects_commit_before(timer)
                    && timeout.is_none_or(|time| timer <= time)
            });
            if !can_keep_timer && timeout != entry.timer {
                if let Some(time) = std::mem::replace(&mut entry.timer, timeout) {
                    self.timers.remove(&(time, region));
                }
                self.timers.extend(timeout.map(|time| (time, region)));
            }
        }
        Ok(has_work)
    }

    pub fn expire_timers(&mut self, now: Duration) {
        while let Some(&(time, region)) = self.timers.first()
            && time <= now
        {
            self.timers.pop_first();
            if let Some(entry) = self.entries.get_mut(&region) {
                entry.timer.take_if(|timer| *timer == time);
                self.mark_dirty(region);
            }
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let (time, _) = self.timers.first()?;
        let time_us = time.as_nanos().div_ceil(1000) as u64;
        Some(Duration::from_micros(
            time_us.next_multiple_of(TIMER_RESOLUTION_US),
        ))
    }
}
