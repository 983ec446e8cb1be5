//! Routes observations, settled ticks and answered commands to the meters of a report.

use std::sync::Arc;

use zinc_flux_ledger::RegionId;
use zinc_flux_ledger::audit::AuditVerdict;

use super::breakdown_meter::BreakdownMeter;
use super::carries::{Carry, CarryMatcher};
use super::commands::CommandSeries;
use super::delivery::{
    Backlog, DeliveryListener, LinkDelivery, ReceiverTick, report_skipped_ticks,
};
use super::faults::FaultMeters;
use super::fields::{Report, SecondReport};
use super::latency::{LatencyHistogram, to_milliseconds};
use super::pauses::PauseFinder;
use super::payments::PaymentMatcher;
use super::performance::ArrivalKind;
use super::performance::PerformanceMeter;
use super::quiet_groups::QuietGroupMeters;
use super::resources::ResourceMeter;
use super::samples::LatestSamples;
use super::series::Series;
use crate::check::Listener;
use crate::check::timeline::Tick;
use crate::history::{
    CommandObservation, Observation, PlayerAction, RegionEvent, RegionObservation,
    ReplyObservation, ReplyOutcome, ResourceSample, to_microseconds,
};
use crate::link_table::{Link, LinkTable};
use crate::plan::Plan;

/// Everything that a border latency enters.
struct LatencyMeters {
    /// The whole load, and then the fault-free window if there is one.
    windows: Vec<PerformanceMeter>,
    faults: FaultMeters,
    /// Indexed by region.
    pause_finders: Vec<PauseFinder>,
    series: Series<LatencyHistogram>,
    breakdown: Option<BreakdownMeter>,
}

impl DeliveryListener for LatencyMeters {
    fn handle_latency(&mut self, link: Link, scheduled_us: u64, latency_us: u64) {
        for window in &mut self.windows {
            window.add_border_latency(link.sender, scheduled_us, latency_us);
        }
        let regions = [link.sender, link.receiver].map(|id| &self.pause_finders[id.0 as usize]);
        self.faults.add_latency(regions, scheduled_us, latency_us);
        if let Some(histogram) = self.series.find_mut(scheduled_us) {
            histogram.record_sample(latency_us);
        }
        if let Some(breakdown) = &mut self.breakdown {
            breakdown.add_border_latency(link.sender, scheduled_us, latency_us);
        }
    }

    fn handle_backlog(&mut self, tick: &ReceiverTick, backlog: &Backlog<'_>) {
        let oldest_us = backlog.get_oldest_scheduled_us().unwrap_or(u64::MAX);
        for window in &mut self.windows {
            window.add_staleness(tick.scheduled_us, tick.begin_us.saturating_sub(oldest_us));
        }
        self.faults.add_backlog(tick, backlog);
    }
}

pub(super) struct Meters {
    plan: Arc<Plan>,
    latencies: LatencyMeters,
    links: LinkTable<LinkDelivery>,
    /// The frame after each region's last effective tick.
    next_frames: Vec<u64>,
    commands: CommandSeries,
    quiet_groups: QuietGroupMeters,
    carries: CarryMatcher,
    payments: PaymentMatcher,
    node_samples: LatestSamples,
    client_samples: LatestSamples,
    resources: ResourceMeter,
    leader_change_pauses: LatencyHistogram,
    leader_change_count: u64,
    leader_change_counts: Series<u64>,
    audit_durations: LatencyHistogram,
    incomplete_audit_count: u64,
    accepted_units: u128,
    refused_units: u128,
    startup_us: Option<u64>,
    /// The time of the latest event so far, and at least the end of the load.
    run_end_us: u64,
}

impl Meters {
    pub fn new(plan: Arc<Plan>) -> Self {
        let workload = &plan.workload;
        let windows = [[0.0, workload.run.duration_s]].into_iter();
        let windows = windows.chain(workload.expected.fault_free_window_s);
        let regions = plan.list_regions();
        let crowded_region = plan.find_crowded_region();
        Self {
            latencies: LatencyMeters {
                windows: windows
                    .map(|window_s| PerformanceMeter::new(&plan, window_s))
                    .collect(),
                faults: FaultMeters::default(),
                pause_finders: regions
                    .map(|region| PauseFinder::new(&plan, region))
                    .collect(),
                series: Series::new(&plan, LatencyHistogram::create_coarse()),
                breakdown: None,
            },
            links: LinkTable::new(&plan, LinkDelivery::new),
            next_frames: vec![0; plan.world.regions.len()],
            commands: CommandSeries::new(&plan, crowded_region),
            quiet_groups: QuietGroupMeters::new(&plan, crowded_region),
            carries: CarryMatcher::default(),
            payments: PaymentMatcher::default(),
            node_samples: LatestSamples::default(),
            client_samples: LatestSamples::default(),
            resources: ResourceMeter::new(
                workload.deployment.get_process_count(),
                Series::new(&plan, SecondReport::default()),
            ),
            leader_change_pauses: LatencyHistogram::default(),
            leader_change_count: 0,
            leader_change_counts: Series::new(&plan, 0),
            audit_durations: LatencyHistogram::default(),
            incomplete_audit_count: 0,
            accepted_units: 0,
            refused_units: 0,
            startup_us: None,
            run_end_us: to_microseconds(plan.get_load_end()),
            plan,
        }
    }

    pub fn enable_breakdown(&mut self) {
        self.latencies.breakdown = Some(BreakdownMeter::new(&self.plan));
    }

    pub fn count_records(&self) -> usize {
        let region_counts = (self.latencies.pause_finders.iter()).map(PauseFinder::count_records);
        let link_counts = self.links.iter().map(LinkDelivery::count_records);
        region_counts.chain(link_counts).sum::<usize>() + self.carries.count_records()
    }

    pub fn record_observation(&mut self, observation: &Observation) {
        let LatencyMeters {
            windows,
            faults,
            breakdown,
            ..
        } = &mut self.latencies;
        match *observation {
            Observation::Region(ref observation) => self.record_event(observation),
            Observation::Fault(ref fault) => faults.record_fault(fault, false),
            Observation::Outage(ref fault) => faults.record_fault(fault, true),
            Observation::ReplicasRestored {
                fault_index,
                time_us,
            } => faults.record_restoration(fault_index, time_us),
            Observation::Hardware(latencies) => {
                if let Some(breakdown) = breakdown {
                    breakdown.hardware = Some(latencies);
                }
            }
            Observation::Sample(ref sample) => {
                self.resources.add_sample(sample);
                if let Some(interval) = self.node_samples.replace_sample(**sample) {
                    if let Some(breakdown) = breakdown {
                        breakdown.add_node_interval(&interval);
                    }
                    self.resources.add_interval(&interval);
                    (windows.iter_mut()).for_each(|window| window.add_node_interval(&interval));
                }
            }
            Observation::ClientSample {
                host_index: node,
                time_us,
                cpu_us,
                max_delay_us,
            } => {
                (windows.iter_mut())
                    .for_each(|window| window.add_generator_delay(time_us, max_delay_us));
                let sample = ResourceSample {
                    node,
                    time_us,
                    cpu_us,
                    ..ResourceSample::default()
                };
                if let Some(interval) = self.client_samples.replace_sample(sample) {
                    (windows.iter_mut()).for_each(|window| window.add_client_interval(&interval));
                }
            }
            Observation::Audit(audit) if audit.verdict == AuditVerdict::Incomplete => {
                self.incomplete_audit_count += 1
            }
            Observation::Audit(audit) => {
                (self.audit_durations).record_sample(audit.end_us.saturating_sub(audit.start_us))
            }
            Observation::Started { duration_us } => self.startup_us = Some(duration_us),
            _ => {}
        }
    }

    fn record_event(&mut self, observation: &RegionObservation) {
        let (receiver, time_us) = (observation.region, observation.time_us);
        self.run_end_us = self.run_end_us.max(time_us);
        self.latencies.pause_finders[receiver.0 as usize].record_event(observation);
        self.carries.record_event(observation);
        self.quiet_groups.record_event(observation);
        if let RegionEvent::Acquired { term, .. } = observation.event {
            if let Some(breakdown) = &mut self.latencies.breakdown {
                breakdown.add_leader(receiver, term, observation.node);
            }
            // The first leaders precede the run, and have time zero.
            let load_end_us = to_microseconds(self.plan.get_load_end());
            self.leader_change_count += u64::from((1..=load_end_us).contains(&time_us));
            if let Some(count) = self.leader_change_counts.find_mut(time_us) {
                *count += u64::from(time_us > 0);
            }
        }
        if let RegionEvent::TransferArrived { account } = observation.event {
            self.payments.add_arrival(account, time_us);
        }
        if let RegionEvent::Held { sender, sequence } = observation.event
            && let Some(delivery) = self.links.find_mut(Link { sender, receiver })
        {
            delivery.add_arrival(time_us, sequence);
        }
    }

    /// Measures what precedes both `horizon_us` and each region's first unsettled tick.
    pub fn measure_until(
        &mut self,
        horizon_us: u64,
        get_first_unsettled_us: impl Fn(RegionId) -> Option<u64>,
    ) {
        let horizons_us: Vec<u64> = (self.plan.list_regions())
            .map(|region| {
                get_first_unsettled_us(region)
                    .unwrap_or(u64::MAX)
                    .min(horizon_us)
            })
            .collect();
        let run_end_us = (horizon_us == u64::MAX).then_some(self.run_end_us);
        self.measure_pauses(&horizons_us, run_end_us);
        for delivery in self.links.iter_mut() {
            let horizon_us = horizons_us[delivery.link.sender.0 as usize];
            delivery.measure_until(&self.plan, horizon_us, run_end_us, &mut self.latencies);
        }
        (self.carries).match_arrivals(horizon_us, |carry, latency_us| {
            let kind = if carry.is_teleport {
                ArrivalKind::Teleport
            } else {
                ArrivalKind::Carry
            };
            for window in &mut self.latencies.windows {
                window.add_arrival_latency(kind, carry.scheduled_us, latency_us);
            }
        });
        (self.payments).match_arrivals(horizon_us, |scheduled_us, latency_us| {
            for window in &mut self.latencies.windows {
                window.add_arrival_latency(ArrivalKind::Payment, scheduled_us, latency_us);
            }
        });
    }

    fn measure_pauses(&mut self, horizons_us: &[u64], run_end_us: Option<u64>) {
        let (plan, faults) = (&self.plan, &mut self.latencies.faults);
        let load_end_us = to_microseconds(plan.get_load_end());
        for (finder, &horizon_us) in self.latencies.pause_finders.iter_mut().zip(horizons_us) {
            for pause in finder.take_pauses(plan, faults.list_faults(), horizon_us, run_end_us) {
                faults.add_pause(&pause);
                let duration_us = pause.end_us - pause.start_us;
                // Hosts stop at different times after the drain, which causes failovers.
                if pause.replaced_leader.is_some() && pause.start_us <= load_end_us {
                    self.leader_change_pauses.record_sample(duration_us);
                }
                if let Some(second) = self.resources.series.find_mut(pause.start_us) {
                    second.max_region_pause_ms =
                        second.max_region_pause_ms.max(to_milliseconds(duration_us));
                }
            }
        }
    }

    /// Counts the ticks of the load that follow a region's last effective one as late by the rest
    /// of the run.
    fn measure_missing_ticks(&mut self) {
        let load_end = self.plan.get_load_end();
        let times_us = [to_microseconds(load_end), self.run_end_us];
        for &LinkDelivery { link, .. } in self.links.iter() {
            let frames =
                self.next_frames[link.sender.0 as usize]..self.plan.schedule.to_frame(load_end);
            report_skipped_ticks(&self.plan, link, frames, times_us, &mut self.latencies);
        }
    }

    pub fn fill_report(mut self, report: &mut Report) {
        self.measure_until(u64::MAX, |_| None);
        self.measure_missing_ticks();
        self.resources.fill_report(report);
        self.commands.fill_report(report);
        report.quiet_groups = self.quiet_groups.build_reports();
        report.leader_change_count = self.leader_change_count;
        for (second, count) in (report.time_series.iter_mut()).zip(self.leader_change_counts.values)
        {
            second.leader_change_count = count;
        }
        for (second, histogram) in report
            .time_series
            .iter_mut()
            .zip(self.latencies.series.values)
        {
            let latency = histogram.calculate_percentiles();
            (second.border_p99_ms, second.border_max_ms) = (latency.p99, latency.max);
        }
        let mut windows =
            (self.latencies.windows.into_iter()).map(|meter| meter.build_report(&self.plan));
        report.whole_run = windows.next().expect("the first window is the whole load");
        report.performance = windows.next().unwrap_or_else(|| report.whole_run.clone());
        report.faults = self.latencies.faults.build_reports(&self.plan);
        report.breakdown = self.latencies.breakdown.map(BreakdownMeter::build_report);
        report.startup_ms = self.startup_us.map(to_milliseconds);
        report.leader_change_pause_ms = self.leader_change_pauses.calculate_percentiles();
        report.audit_duration_ms = self.audit_durations.calculate_percentiles();
        report.audit_count = report.audit_duration_ms.sample_count;
        report.incomplete_audit_count = self.incomplete_audit_count;
        report.throttled_link_count =
            self.links.iter().filter(|link| link.is_throttled).count() as u64;
        report.refused_outflow_fraction =
            self.refused_units as f64 / (self.accepted_units + self.refused_units).max(1) as f64;
    }
}

impl Listener for Meters {
    fn handle_tick(&mut self, tick: &Tick<'_>) {
        if !tick.is_effective {
            return;
        }
        let (observation, region) = (tick.observation, tick.observation.region);
        self.latencies.pause_finders[region.0 as usize].add_tick(tick);
        if let Some(breakdown) = &mut self.latencies.breakdown {
            breakdown.add_tick(tick);
        }
        // Two leaders with different phases may both run one frame.
        let first_frame = self.next_frames[region.0 as usize];
        self.next_frames[region.0 as usize] = first_frame.max(observation.frame + 1);
        let period = (self.plan.schedule.get_tick_rate(region, observation.frame)).get_period();
        let is_on_time = observation.frame >= first_frame
            && observation.begin_us <= observation.scheduled_us + to_microseconds(period);
        for window in &mut self.latencies.windows {
            window.add_tick(observation, is_on_time);
        }
        for (index, end) in observation.links.iter().enumerate() {
            self.accepted_units += u128::from(end.sent.units);
            self.refused_units += u128::from(end.refused_units);
            (self.links.get_inbound_mut(region, index)).add_receiver_tick(observation, end);
            let delivery = self.links.get_outbound_mut(region, index);
            delivery.is_throttled |= end.refused_units > 0;
            if end.transfer_count > 0 {
                delivery.add_send(observation, first_frame, end);
            } else {
                let (frames, link) = (first_frame..observation.frame, delivery.link);
                let times_us = [observation.scheduled_us, observation.begin_us];
                report_skipped_ticks(&self.plan, link, frames, times_us, &mut self.latencies);
            }
        }
    }

    fn handle_command(&mut self, command: &CommandObservation, reply: Option<&ReplyObservation>) {
        let (outcome, end_us) = reply.map_or((ReplyOutcome::Unknown, self.run_end_us), |reply| {
            (reply.outcome, reply.time_us)
        });
        for window in &mut self.latencies.windows {
            window.add_command(command.scheduled_us, end_us, outcome);
        }
        self.commands.add_command(command, end_us, outcome);
        self.quiet_groups.add_command(command, end_us, outcome);
        if let Some(breakdown) = &mut self.latencies.breakdown {
            breakdown.add_command(command, end_us, outcome);
        }
        if outcome != ReplyOutcome::Shed {
            (self.latencies.faults).add_command(command.scheduled_us, end_us);
        }
        if let (PlayerAction::Transfer { partner, .. }, ReplyOutcome::Applied) =
            (command.action, outcome)
        {
            self.payments.add_transfer(partner, command.scheduled_us);
        }
        if let (
            PlayerAction::Carry { destination } | PlayerAction::Teleport { destination },
            ReplyOutcome::Applied,
        ) = (command.action, outcome)
        {
            self.carries.carries.push(Carry {
                account: command.account,
                source: command.region,
                destination,
                scheduled_us: command.scheduled_us,
                reply_us: end_us,
                is_teleport: matches!(command.action, PlayerAction::Teleport { .. }),
            });
        }
    }
}
