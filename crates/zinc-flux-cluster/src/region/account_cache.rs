//! Keeps the decoded accounts of a node's regions within its budget.
//!
//! Once they have grown by a quarter of the budget, a job packs the regions that grew most, and their
//! tables then sweep. Invariant: nothing is evicted while the node uses less than half of the budget,
//! and no account that was used since its region's previous sweep.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::{AccountMemory, AccountPager, AccountTable, EvictedAccounts, RegionId};

use super::writer_context::WriterResources;
use crate::config::CoreConfig;

/// A node's sweeps visit this many accounts per [`SWEEP_INTERVAL`], which takes under a millisecond.
const SWEEP_SLOT_COUNT: usize = 2048;
const SWEEP_INTERVAL: Duration = Duration::from_millis(2);
/// The regions of one job, whose tables are cloned in one hold of the lock.
const MAX_PACKED_REGION_COUNT: usize = 64;
/// The delay before the next job, after one that has failed.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A region is packed to free memory from this fraction of the size at which its snapshots pack it.
const MIN_PACKED_FRACTION: usize = 16;
/// A state with more decoded accounts is freed without the lock.
const MAX_NEGLIGIBLE_SLOT_COUNT: usize = 1024;

/// One of the two tables of a replica.
#[derive(Clone, Copy)]
pub(super) enum TableKind {
    Committed,
    Speculative,
}

#[derive(Default)]
struct RegionUsage {
    /// By [`TableKind`].
    tables: [AccountMemory; 2],
    /// Whether the running job packs the replica's current state.
    is_packing: bool,
}

impl RegionUsage {
    fn sum_added_bytes(&self) -> usize {
        self.tables.iter().map(|table| table.added_bytes).sum()
    }
}

/// The memory of the regions that are large enough to be packed.
#[derive(Default)]
pub(crate) struct AccountCache {
    regions: FxHashMap<RegionId, RegionUsage>,
    total: AccountMemory,
    has_job: bool,
    next_job_time: Duration,
    sweep_budget: usize,
    sweep_refill_time: Duration,
    /// The accounts that have lost their decoded form.
    pub evicted_account_count: u64,
}

/// Returns whether freeing `table` takes long enough for a job.
pub(super) fn is_large_table(table: &AccountTable) -> bool {
    table.has_packed_pages() || table.count_slots() > MAX_NEGLIGIBLE_SLOT_COUNT
}

fn get_budget(config: &CoreConfig) -> usize {
    usize::try_from(config.tuning.account_cache_bytes).unwrap_or(usize::MAX)
}

impl AccountCache {
    /// Returns the memory of the decoded accounts, and that of the packed ones.
    pub fn measure_memory(&self) -> (usize, usize) {
        let total = self.total;
        (total.retained_bytes + total.added_bytes, total.packed_bytes)
    }

    /// Records the memory of one table of `region`.
    pub(super) fn record_table(
        &mut self,
        config: &CoreConfig,
        (region, kind): (RegionId, TableKind),
        table: &AccountTable,
    ) {
        let mut memory = table.measure_memory();
        let min_bytes = config.min_packed_account_bytes / MIN_PACKED_FRACTION;
        if let TableKind::Speculative = kind {
            memory.packed_bytes = 0;
        }
        if table.has_packed_pages() || memory.added_bytes >= min_bytes.max(1) {
            self.set_memory(region, kind, memory);
        }
    }

    pub(super) fn forget_leader(&mut self, region: RegionId) {
        if self.regions.contains_key(&region) {
            self.set_memory(region, TableKind::Speculative, AccountMemory::default());
        }
    }

    /// Forgets the state of `region`, and voids a job's result for it.
    pub fn forget_region(&mut self, region: RegionId) {
        self.forget_leader(region);
        self.set_memory(region, TableKind::Committed, AccountMemory::default());
        self.regions.remove(&region);
    }

    fn set_memory(&mut self, region: RegionId, kind: TableKind, memory: AccountMemory) {
        let usage = self.regions.entry(region).or_default();
        let previous = std::mem::replace(&mut usage.tables[kind as usize], memory);
        let total = &mut self.total;
        total.retained_bytes =
            total.retained_bytes + memory.retained_bytes - previous.retained_bytes;
        total.added_bytes = total.added_bytes + memory.added_bytes - previous.added_bytes;
        total.packed_bytes = total.packed_bytes + memory.packed_bytes - previous.packed_bytes;
    }

    /// Returns the regions that the next job packs, which hold half of the growth. It is empty unless one is due.
    pub fn begin_job(&mut self, config: &CoreConfig, now: Duration) -> Vec<RegionId> {
        if self.total.added_bytes <= get_budget(config) / 4
            || self.has_job
            || now < self.next_job_time
        {
            return Vec::new();
        }
        let sizes =
            (self.regions.iter()).map(|(&id, usage)| (Reverse(usage.sum_added_bytes()), id));
        let mut sizes = Vec::from_iter(sizes);
        sizes.sort_unstable();
        let (mut regions, mut byte_count) = (Vec::new(), 0);
        for (Reverse(added_bytes), region) in sizes.into_iter().take(MAX_PACKED_REGION_COUNT) {
            if 2 * byte_count >= self.total.added_bytes {
                break;
            }
            byte_count += added_bytes;
            regions.push(region);
            self.regions.entry(region).or_default().is_packing = true;
        }
        self.has_job = true;
        regions
    }

    /// Returns whether the result of the job is valid for `region`.
    pub(super) fn accept_result(&mut self, region: RegionId) -> bool {
        (self.regions.get_mut(&region)).is_some_and(|usage| std::mem::take(&mut usage.is_packing))
    }

    /// Lets the next job start once the sweeps of this one have begun, or later if it `has_failed`.
    pub fn end_job(&mut self, now: Duration, has_failed: bool) {
        self.has_job = false;
        self.next_job_time = now
            + if has_failed {
                RETRY_DELAY
            } else {
                10 * SWEEP_INTERVAL
            };
    }

    /// Returns whether a sweep that begins now evicts idle accounts.
    pub fn needs_eviction(&self, config: &CoreConfig) -> bool {
        self.measure_memory().0 > get_budget(config) / 2
    }
}

/// Continues the sweep of a table within the node's budget, and records its memory. Returns when the
/// sweep needs another call. A job frees what it adds to `evicted`.
pub(super) fn advance_table(
    resources: WriterResources,
    key: (RegionId, TableKind),
    mut pager: AccountPager,
    mut evicted: EvictedAccounts,
) -> Option<Duration> {
    let (cache, now) = (resources.account_cache, resources.now);
    if pager.get_table().is_sweeping() {
        if now >= cache.sweep_refill_time {
            (cache.sweep_budget, cache.sweep_refill_time) =
                (SWEEP_SLOT_COUNT, now + SWEEP_INTERVAL);
        }
        if cache.sweep_budget > 0 {
            let visited_count = pager.sweep_slots(cache.sweep_budget, &mut evicted);
            cache.sweep_budget = cache.sweep_budget.saturating_sub(visited_count);
            cache.evicted_account_count += evicted.count_accounts() as u64;
        }
    }
    cache.record_table(resources.config, key, pager.get_table());
    if !evicted.is_empty() {
        resources.account_jobs.drop_value(evicted);
    }
    (pager.get_table().is_sweeping()).then_some(cache.sweep_refill_time)
}
