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

/// A sweep advances this many regions per interval. Each may begin a leadership.
const SWEEP_SLICE_LENGTH: usize = 128;
const SWEEP_INTERVAL: Duration = Duration::from_millis(2);

struct Entry {
    replica: Box<Replica>,
    is_dirty: bool,
    /// Whether the region is among `changed_regions`.
    is_changed: bool,
    /// Whether the replica had a leadership after it last advanced.
    is_leader: bool,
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
    leader_count: usize,
    /// The regions that have not been queued since `mark_all_dirty`, in descending order.
    swept_regions: Vec<RegionId>,
    next_sweep_time: Duration,
}

impl ReplicaSet {
    pub fn insert(&mut self, region: RegionId, replica: Replica) {
        let entry = Entry {
            replica: Box::new(replica),
            is_dirty: false,
            is_changed: false,
            is_leader: false,
            timer: None,
        };
        self.entries.insert(region, entry);
        self.mark_dirty(region);
    }

    pub fn remove(&mut self, region: RegionId) {
        let entry = self.entries.remove(&region);
        self.leader_count -= usize::from(entry.is_some_and(|entry| entry.is_leader));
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

    /// Iterates over the leaders as of their last advance, without reading the other replicas.
    pub fn iter_leaders(&self) -> impl Iterator<Item = &Replica> {
        let entries = self.entries.values().filter(|entry| entry.is_leader);
        entries.map(|entry| &*entry.replica)
    }

    /// Returns the regions of [`iter_leaders`](Self::iter_leaders), without reading any replica.
    pub fn list_leaders(&self) -> Vec<RegionId> {
        let entries = self.entries.iter().filter(|(_, entry)| entry.is_leader);
        entries.map(|(&region, _)| region).collect()
    }

    /// Returns the number of leaders as of their last advance.
    pub fn count_leaders(&self) -> usize {
        self.leader_count
    }

    /// Returns the regions in ascending order.
    pub fn list_regions(&self) -> Vec<RegionId> {
        let mut regions = self.list_unordered_regions();
        regions.sort_unstable();
        regions
    }

    pub fn list_unordered_regions(&self) -> Vec<RegionId> {
        self.entries.keys().copied().collect()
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

    /// Queues one slice of the regions at once, and the others in later calls of `expire_timers`.
    pub fn mark_all_dirty(&mut self) {
        self.swept_regions = self.list_regions();
        self.swept_regions.reverse();
        self.advance_sweep();
    }

    fn advance_sweep(&mut self) {
        let remaining_count = self.swept_regions.len().saturating_sub(SWEEP_SLICE_LENGTH);
        for region in self
            .swept_regions
            .split_off(remaining_count)
            .into_iter()
            .rev()
        {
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
            self.leader_count -= usize::from(entry.is_leader);
            entry.is_leader = entry.replica.leadership.is_some();
            self.leader_count += usize::from(entry.is_leader);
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
        if !self.swept_regions.is_empty() && now >= self.next_sweep_time {
            self.next_sweep_time = now + SWEEP_INTERVAL;
            self.advance_sweep();
        }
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
        let timer = self.timers.first().map(|(time, _)| {
            let time_us = time.as_nanos().div_ceil(1000) as u64;
            Duration::from_micros(time_us.next_multiple_of(TIMER_RESOLUTION_US))
        });
        let sweep_time = (!self.swept_regions.is_empty()).then_some(self.next_sweep_time);
        timer.into_iter().chain(sweep_time).min()
    }
}
