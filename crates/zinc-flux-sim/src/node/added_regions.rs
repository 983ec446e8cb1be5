//! The physics of the regions that are added beside the workload's.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_cluster::{HostEvent, HostEventKind, Now, RegionTick};
use zinc_flux_ledger::{QuantityId, RegionId};

use super::{Core, Environment, NodeContext};

/// Above the IDs of every workload.
pub(crate) const FIRST_ADDED_REGION: RegionId = RegionId(1_000_000);

#[derive(Default)]
pub(super) struct AddedRegions {
    /// The run time of each acquired region's next tick, and its period.
    tick_times: BTreeMap<RegionId, (Duration, Duration)>,
    /// Each with the run time at which it ends.
    open_ticks: Vec<(Duration, RegionTick)>,
}

impl AddedRegions {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        (self.open_ticks.iter().map(|(time, _)| time))
            .chain(self.tick_times.values().map(|(time, _)| time))
            .copied()
            .min()
    }

    pub fn handle_event(&mut self, run_time: Duration, event: HostEvent) {
        match event.kind {
            HostEventKind::RegionAcquired { tick_rate, .. } => self
                .tick_times
                .insert(event.region, (run_time, tick_rate.get_period())),
            HostEventKind::RegionReleased => self.tick_times.remove(&event.region),
            _ => None,
        };
    }

    /// Sends random amounts over every link, until the load ends.
    pub fn run_ticks(
        &mut self,
        environment: &Environment,
        context: &mut NodeContext,
        core: &mut dyn Core,
        now: Now,
    ) {
        let (run_time, rng) = (environment.to_run_time(context.time), &mut context.rng);
        let max_amount = 100 * u64::from(run_time < environment.plan.get_load_end());
        for (&region, (tick_time, period)) in self
            .tick_times
            .iter_mut()
            .filter(|(_, (time, _))| *time <= run_time)
        {
            *tick_time = run_time + *period;
            let Ok(mut tick) = core.begin_tick(now, region) else {
                continue;
            };
            for link in tick.list_links() {
                let amounts = Vec::from_iter(
                    tick.get_border_cells(link)
                        .iter()
                        .map(|_| rng.u64(..=max_amount)),
                );
                tick.send(link, QuantityId(0), &amounts, &mut amounts.clone())
                    .expect("the send is valid");
            }
            tick.publish_halo(QuantityId(0))
                .expect("a workload has a quantity");
            self.open_ticks.push((
                run_time + environment.options.max_tick_duration.mul_f64(rng.f64()),
                tick,
            ));
        }
        for (_, tick) in self
            .open_ticks
            .extract_if(.., |(time, _)| *time <= run_time)
        {
            if rng.f64() < environment.options.tick_rollback_probability {
                core.abort_tick(now, tick, false);
            } else {
                // A leader that was deposed during the tick refuses it.
                let _ = core.commit_tick(now, tick.seal(Duration::from_micros(1)));
            }
        }
    }
}
