//! When each transfer between accounts reached its recipient.
//!
//! Invariant: an arrival belongs to the recipient's earliest unmatched transfer that precedes it.

use std::collections::BTreeMap;

use zinc_flux_ledger::AccountId;

/// A transfer without an arrival event for this long, as after a failover, has no latency.
const MAX_LATENCY_US: u64 = 10_000_000;

/// The times of the unmatched transfers and arrivals of one recipient.
#[derive(Default)]
struct Recipient {
    scheduled_times_us: Vec<u64>,
    arrival_times_us: Vec<u64>,
}

#[derive(Default)]
pub(super) struct PaymentMatcher(BTreeMap<AccountId, Recipient>);

impl PaymentMatcher {
    pub fn add_transfer(&mut self, account: AccountId, scheduled_us: u64) {
        (self.0.entry(account).or_default().scheduled_times_us).push(scheduled_us);
    }

    pub fn add_arrival(&mut self, account: AccountId, time_us: u64) {
        (self.0.entry(account).or_default().arrival_times_us).push(time_us);
    }

    /// Calls `handle_latency(scheduled_us, latency_us)` for the arrivals before `horizon_us`.
    pub fn match_arrivals(&mut self, horizon_us: u64, mut handle_latency: impl FnMut(u64, u64)) {
        let is_recent = |time_us: u64| time_us.saturating_add(MAX_LATENCY_US) > horizon_us;
        self.0.retain(|_, recipient| {
            let arrivals = &mut recipient.arrival_times_us;
            arrivals.sort_unstable();
            recipient.scheduled_times_us.sort_unstable();
            recipient.scheduled_times_us.retain(|&start_us| {
                let index = arrivals
                    .iter()
                    .position(|time_us| (start_us..horizon_us).contains(time_us));
                if let Some(index) = index {
                    handle_latency(start_us, arrivals.remove(index) - start_us);
                }
                index.is_none() && is_recent(start_us)
            });
            arrivals.retain(|&time_us| is_recent(time_us));
            !arrivals.is_empty() || !recipient.scheduled_times_us.is_empty()
        });
    }
}
