//! The physics of the regions that are added beside the workload's.
//!
//! Invariant checked: the host has a region's occupied rate before it learns of an arrival there.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_cluster::{HostEvent, HostEventKind, Now, RegionTick};
use zinc_flux_ledger::{QuantityId, RegionId, TickRate, WakeRates};

use super::{Core, Environment, NodeContext};
use crate::FaultPath;

/// Above the IDs of every workload.
pub(crate) const FIRST_ADDED_REGION: RegionId = RegionId(1_000_000);

/// Returns the wake rates with which `region` is added. Three of four regions have them.
pub(crate) fn find_wake_rates(region: RegionId) -> Option<WakeRates> {
    let build_rate = |tick_hz| TickRate::from_hz(tick_hz).expect("the rate is valid");
    (!region.0.is_multiple_of(4)).then(|| WakeRates {
        occupied: build_rate(40.0),
        neighboring: Some(build_rate(10.0)),
        idle_timeout_s: None,
    })
}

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

    pub fn handle_event(
        &mut self,
        context: &mut NodeContext,
        run_time: Duration,
        event: HostEvent,
    ) {
        let region = event.region;
        match event.kind {
            HostEventKind::RegionAcquired { tick_rate, .. } => {
                self.tick_times
                    .insert(region, (run_time, tick_rate.get_period()));
            }
            HostEventKind::TickRateChanged { tick_rate } => {
                context.coverage.mark_path(FaultPath::WakeLevelChanged);
                self.tick_times
                    .insert(region, (run_time, tick_rate.get_period()));
            }
            HostEventKind::RegionReleased => drop(self.tick_times.remove(&region)),
            HostEventKind::AccountArrived { .. } => {
                if let Some(((_, period), rates)) =
                    self.tick_times.get(&region).zip(find_wake_rates(region))
                    && *period != rates.occupied.get_period()
                {
                    context.record_error(format_args!("{event:?} at the tick period {period:?}"));
                }
            }
            _ => {}
        }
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
