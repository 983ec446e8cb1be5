//! When each carried account reached its destination.
//!
//! Invariant: an arrival belongs to a carry only if it precedes the account's next departure from
//! the destination. A record that a failover commits causes no arrival event; the new leader has
//! committed it when it acquires the region.

use std::collections::{BTreeMap, BTreeSet};

use zinc_flux_ledger::{AccountId, RegionId};

use crate::check::timeline::Timelines;
use crate::history::{CommandObservation, RegionEvent};

/// An acknowledged carry.
pub(super) struct Carry<'a> {
    pub command: &'a CommandObservation,
    pub destination: RegionId,
    pub reply_us: u64,
}

#[derive(Default)]
pub(super) struct ArrivalIndex {
    arrivals: BTreeSet<(RegionId, AccountId, u64)>,
    acquisitions: BTreeSet<(RegionId, u64)>,
    /// The reply time of each carry, by source, account and scheduled time.
    departures: BTreeMap<(RegionId, AccountId, u64), u64>,
}

impl ArrivalIndex {
    pub fn new(timelines: &Timelines<'_>, carries: &[Carry<'_>]) -> Self {
        let mut index = Self::default();
        for region in timelines.plan.list_regions() {
            for observation in &timelines.history.get_region(region).events {
                let time_us = observation.time_us;
                if let RegionEvent::AccountArrived { account } = observation.event {
                    index.arrivals.insert((region, account, time_us));
                } else if let RegionEvent::Acquired { .. } = observation.event {
                    index.acquisitions.insert((region, time_us));
                }
            }
        }
        index.departures.extend(carries.iter().map(|carry| {
            let command = carry.command;
            let key = (command.region, command.account, command.scheduled_us);
            (key, carry.reply_us)
        }));
        index
    }

    /// Returns `None` if the history lacks the arrival, as after the loss of a host.
    pub fn find_arrival_us(&self, carry: &Carry<'_>) -> Option<u64> {
        let (region, account) = (carry.destination, carry.command.account);
        let start_us = carry.command.scheduled_us;
        let select_until = |end_us| (region, account, start_us)..=(region, account, end_us);
        let departure = self.departures.range(select_until(u64::MAX)).next();
        let end_us = departure.map_or(u64::MAX, |(_, &reply_us)| reply_us.max(start_us));
        if let Some(&(_, _, time_us)) = self.arrivals.range(select_until(end_us)).next() {
            return Some(time_us);
        }
        let mut acquisitions = self
            .acquisitions
            .range((region, start_us)..=(region, end_us));
        acquisitions.next().map(|&(_, time_us)| time_us)
    }
}
