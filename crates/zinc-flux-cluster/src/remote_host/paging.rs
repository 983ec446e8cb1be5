//! Keeps the decoded accounts of a remote host within its budget. The host packs them itself, without states.
//!
//! Invariant: a leader evicts an account only after the record of its latest write has committed, so
//! that storage has the state that the host drops.

use std::sync::Arc;

use zinc_flux_ledger::{AccountTable, EvictedAccounts, PackedAccounts, RegionId, RegionState};

use super::HostCore;
use super::state_reads::RegionSource;
use crate::config::CoreConfig;
use crate::region::{BackgroundJob, RegionWriter};

/// A followed state is packed once it has grown by its pages' size, and by this multiple of the least size
/// that is packed.
const MIN_FOLLOWER_GROWTH_FACTOR: usize = 4;

/// The paging of one lease's accounts. Dropping it stops the retries of their reads.
pub(super) struct LeasePager {
    pub source: Arc<RegionSource>,
    /// The last record that the running or finished job reflects.
    packed_sequence: Option<u64>,
    /// That job's result, and whether its sweep evicts accounts.
    packed_accounts: Option<(Arc<PackedAccounts>, bool)>,
}

impl LeasePager {
    pub fn new(source: Arc<RegionSource>) -> Self {
        Self {
            source,
            packed_sequence: None,
            packed_accounts: None,
        }
    }

    /// Returns the accounts of `writer`, whose last record is `sequence`, unless a tick is open or the previous
    /// result still waits.
    pub fn begin_packing(
        &mut self,
        writer: &mut RegionWriter,
        sequence: u64,
    ) -> Option<AccountTable> {
        let leader = (writer.leader.as_mut()).filter(|_| self.packed_sequence.is_none())?;
        self.packed_sequence = Some(sequence);
        Some(leader.get_account_pager().begin_packing())
    }

    /// Gives a finished job's result to `writer`, once the records that it reflects have committed.
    pub fn release_result(&mut self, writer: &mut RegionWriter, committed_sequence: u64) {
        if self
            .packed_sequence
            .is_some_and(|sequence| sequence <= committed_sequence)
            && let Some((accounts, evicts_accounts)) = self.packed_accounts.take()
        {
            self.packed_sequence = None;
            (writer.writes.state_gate).set_packed_accounts(accounts, evicts_accounts);
        }
    }
}

impl Drop for LeasePager {
    fn drop(&mut self) {
        self.source.end_retries();
    }
}

/// Returns whether [`evict_followed_accounts`] is worth its time.
pub(super) fn needs_eviction(config: &CoreConfig, state: &RegionState) -> bool {
    let memory = state.get_accounts().measure_memory();
    let min_bytes = (config.min_packed_account_bytes).saturating_mul(MIN_FOLLOWER_GROWTH_FACTOR);
    memory.added_bytes > min_bytes.max(memory.packed_bytes)
}

/// Evicts the accounts of a followed `state` that no record has used since the previous call.
pub(super) fn evict_followed_accounts(state: &mut RegionState) {
    let (mut pager, mut evicted) = (state.get_account_pager(), EvictedAccounts::default());
    let accounts = pager.begin_packing().pack(false);
    let accounts = Arc::new(accounts.expect("packing without states reads nothing"));
    pager.adopt_packed(&accounts, true, &mut evicted);
    while pager.get_table().is_sweeping() {
        pager.sweep_slots(usize::MAX, &mut evicted);
    }
}

impl HostCore {
    /// Returns the job that packs the regions that have grown most, if one is due.
    pub(super) fn poll_packing_job(&mut self) -> Option<BackgroundJob> {
        let (cache, now) = (&mut self.context.account_cache, self.context.now.monotonic);
        let regions = cache.begin_job(&self.context.config, now);
        if regions.is_empty() {
            return None;
        }
        let tables = regions.into_iter().filter_map(|region| {
            let lease = (self.regions.get_mut(region)).and_then(|hosted| hosted.lease.as_mut());
            Some((region, lease?.begin_packing()?))
        });
        Some(BackgroundJob::for_host_packing(tables.collect()))
    }

    pub(super) fn finish_packing(&mut self, results: Vec<(RegionId, Arc<PackedAccounts>)>) {
        let cache = &mut self.context.account_cache;
        let evicts_accounts = cache.needs_eviction(&self.context.config);
        cache.end_job(self.context.now.monotonic, false);
        for (region, accounts) in results {
            // Only one job runs at a time, so a later lease of the region has begun none.
            if let Some(lease) =
                (self.regions.mark_dirty(region)).and_then(|hosted| hosted.lease.as_mut())
                && lease.pager.packed_sequence.is_some()
            {
                lease.pager.packed_accounts = Some((accounts, evicts_accounts));
            }
        }
    }
}
