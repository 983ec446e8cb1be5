//! Keeps the replicas of a removed region while the readers of its feed may need them.
//!
//! Invariant: commands on disk outlast the removal by their retention time. A new leader starts it again.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_ledger::limits::FEED_READER_RETENTION_MS;
use zinc_flux_ledger::{RegionId, RegionPhase};

use crate::control::observations::{LIVENESS_TIMEOUT, Observations};
use crate::message::{Removals, get_group_id};

/// By removed region with replicas, when this leader first saw it, and its deadline once that is known.
#[derive(Default)]
pub(in crate::control::directory) struct RemovedFeeds(
    BTreeMap<RegionId, (Duration, Option<Duration>)>,
);

impl RemovedFeeds {
    /// Returns the removed regions whose replicas no reader needs.
    pub fn list_unused_regions(
        &mut self,
        now: Duration,
        removals: &Removals,
        observations: &Observations,
    ) -> Vec<RegionId> {
        self.0
            .retain(|region, _| removals.retained_regions.contains(region));
        let is_unused = |&region: &RegionId| {
            let (start_time, deadline) = self.0.entry(region).or_insert((now, None));
            // An earlier report may precede the region's last commands.
            if let Some(status) = observations.get_region_status(get_group_id(region))
                && status.phase == RegionPhase::Sealed
            {
                let retention = Duration::from_millis(FEED_READER_RETENTION_MS);
                *deadline = Some(*start_time + retention * u32::from(status.has_feed_overflow));
            }
            now >= deadline.unwrap_or(*start_time + LIVENESS_TIMEOUT)
        };
        (removals.retained_regions.iter().copied().filter(is_unused)).collect()
    }
}
