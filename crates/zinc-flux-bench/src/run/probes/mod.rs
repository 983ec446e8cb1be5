//! Clients whose every answer is known in advance, beside the workload's players.
//!
//! Players see a fault only if a command is in flight when it strikes, and they never read. Probes
//! keep one retry, one read and one lookup due at all times, so that each failover tests them.
//!
//! Invariant: probes only record. They change no cell, and their accounts hold no units.

mod account;
mod counter;
mod final_faults;
mod prober;

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use tokio::time::timeout;
use zinc_flux::RegionId;
use zinc_flux_client::ClientConfig;
use zinc_flux_workload::{Observation, Plan};

use super::progress::RunState;
use crate::clock::RunClock;
use account::AccountProbe;
use counter::CounterProbe;
pub use final_faults::run_final_probes;
use prober::Prober;

const STEP_INTERVAL: Duration = Duration::from_millis(100);
const MAX_COUNTER_COUNT: usize = 8;

/// Probes until the end of the load: accounts if there are players or faults, and counters if there
/// are faults.
pub async fn run_probes(state: &RunState, config: ClientConfig, clock: RunClock) {
    let plan = &state.plan;
    if plan.workload.faults.is_empty() && plan.workload.players.is_none() {
        return;
    }
    let probes = async {
        let prober = Prober::new(state, config)?;
        let regions = list_exposed_regions(plan);
        let run_counter = async |&region| {
            CounterProbe::new(&prober, region, "counter")
                .run_steps()
                .await
        };
        let region = regions
            .first()
            .copied()
            .unwrap_or_else(|| find_fastest_region(plan));
        let mut accounts = AccountProbe::new(&prober, region);
        try_join(
            accounts.run_steps(),
            try_join_all(regions.iter().map(run_counter)),
        )
        .await
    };
    if let Ok(Err(error)) = timeout(clock.get_delay(plan.get_load_end()), probes).await {
        state.record_observations([Observation::Error(format!("probe: {error:#}"))]);
    }
}

/// Lists regions that the faults are likely to hit: their target regions, and one region of a
/// target node each.
fn list_exposed_regions(plan: &Plan) -> Vec<RegionId> {
    let mut known_regions = BTreeSet::new();
    let regions = plan.workload.faults.iter().filter_map(|fault| {
        plan.get_target_region(fault).or_else(|| {
            let nodes = plan.list_target_nodes(fault, None);
            (plan.list_regions()).find(|&region| nodes.contains(&plan.get_initial_leader(region)))
        })
    });
    (regions
        .filter(|&region| known_regions.insert(region))
        .take(MAX_COUNTER_COUNT))
    .collect()
}

/// A probe adds the fewest wake-ups where ticks are frequent.
fn find_fastest_region(plan: &Plan) -> RegionId {
    let get_period =
        |region: &RegionId| plan.world.regions[region.0 as usize].tick_rate.get_period();
    plan.list_regions()
        .min_by_key(get_period)
        .unwrap_or_default()
}
