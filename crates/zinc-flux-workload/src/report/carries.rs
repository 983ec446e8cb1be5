//! When each carried account reached its destination.
//!
//! Invariant: an arrival belongs to a carry only if it precedes the account's next departure from
//! the destination. A record that a failover commits causes no arrival event; the new leader has
//! committed it when it acquires the region.

use std::collections::{BTreeMap, BTreeSet};

use zinc_flux_ledger::{AccountId, RegionId};

use crate::history::{FIRST_PROBE_ACCOUNT, RegionEvent, RegionObservation};

/// An acknowledged carry.
pub(super) struct Carry {
    pub account: AccountId,
    pub source: RegionId,
    pub destination: RegionId,
    pub scheduled_us: u64,
    pub reply_us: u64,
    pub is_teleport: bool,
}

/// The carries and arrivals that have not been matched.
#[derive(Default)]
pub(super) struct CarryMatcher {
    pub carries: Vec<Carry>,
    arrivals: BTreeSet<(RegionId, AccountId, u64)>,
    acquisitions: BTreeSet<(RegionId, u64)>,
}

impl CarryMatcher {
    pub fn count_records(&self) -> usize {
        self.carries.len() + self.arrivals.len()
    }

    pub fn record_event(&mut self, observation: &RegionObservation) {
        let (region, time_us) = (observation.region, observation.time_us);
        match observation.event {
            RegionEvent::AccountArrived { account } if account < FIRST_PROBE_ACCOUNT => {
                self.arrivals.insert((region, account, time_us));
            }
            RegionEvent::Acquired { .. } => _ = self.acquisitions.insert((region, time_us)),
            _ => {}
        }
    }

    /// Calls `handle_latency(carry, latency_us)` for the carries whose arrival precedes
    /// `horizon_us`. A carry whose arrival is not in the history, as after the loss of a host, has
    /// no latency.
    pub fn match_arrivals(&mut self, horizon_us: u64, mut handle_latency: impl FnMut(&Carry, u64)) {
        let departures: BTreeMap<_, _> = (self.carries.iter())
            .map(|carry| {
                (
                    (carry.source, carry.account, carry.scheduled_us),
                    carry.reply_us,
                )
            })
            .collect();
        self.carries.retain(|carry| {
            if carry.reply_us >= horizon_us {
                return true;
            }
            let (region, account, start_us) =
                (carry.destination, carry.account, carry.scheduled_us);
            let select_until = |end_us| (region, account, start_us)..=(region, account, end_us);
            let departure = departures.range(select_until(u64::MAX)).next();
            let end_us = departure.map_or(u64::MAX, |(_, &reply_us)| reply_us.max(start_us));
            let arrival_us = match self.arrivals.range(select_until(end_us)).next() {
                Some(&arrival) if arrival.2 < horizon_us => {
                    self.arrivals.remove(&arrival);
                    Some(arrival.2)
                }
                None if end_us <= horizon_us => (self.acquisitions)
                    .range((region, start_us)..=(region, end_us))
                    .next()
                    .map(|&(_, time_us)| time_us),
                _ => return true,
            };
            if let Some(arrival_us) = arrival_us {
                handle_latency(carry, arrival_us - start_us);
            }
            false
        });
    }
}
