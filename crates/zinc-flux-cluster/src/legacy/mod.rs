//! What the lossy recoveries of formats 1 to 3 have left on disk.
//!
//! Invariant: nothing begins such a recovery any more. A finished one leaves only a gap in its group's
//! terms. An unfinished one either needs a rebuild of the account registry, or blocks what it has made
//! unsafe until a salvage. The directory's `topology::legacy` replays the entries that recorded one.

mod lost_seals;
mod recovery_reports;

use zinc_flux_ledger::RegionState;

pub(crate) use lost_seals::SealRecords;
pub(crate) use recovery_reports::RecoveryReporter;

/// The terms that each lossy recovery has skipped.
const TERM_COUNT_PER_RECOVERY: u64 = 1 << 20;

/// Returns how often a group was restarted before `term`, possibly without some committed entries.
pub(crate) fn count_lossy_recoveries(term: u64) -> u64 {
    term / TERM_COUNT_PER_RECOVERY
}

/// Returns whether the region with `state` and `term` has had a lossy recovery that it has not finished.
pub(crate) fn has_unfinished_recovery(state: &RegionState, term: u64) -> bool {
    count_lossy_recoveries(term) > state.get_reported_recovery_count()
}
