//! The checker: computes the correctness fields from a stream of observations.
//!
//! Invariant: expected values come from the workload and from what hosts and clients sent. No audit
//! arithmetic of the runtime is used, and missing evidence is a finding, never a pass. At each
//! barrier the checker drops what it has verified, so it holds only what is in flight.

mod accounts;
mod commands;
mod correctness;
mod cuts;
mod in_flight;
mod probes;
pub(crate) mod timeline;
mod transfers;

use std::collections::BTreeSet;
use std::sync::Arc;

use zinc_flux_ledger::RegionId;
use zinc_flux_ledger::audit::AuditVerdict;

use crate::history::{CommandObservation, CutObservation, Observation, ReplyObservation};
use crate::link_table::LinkTable;
use crate::plan::Plan;
use commands::CommandChecker;
pub use correctness::Correctness;
use in_flight::UnitsInFlight;
use timeline::{Tick, Timeline};
use transfers::LinkChecker;

/// The number of barriers that precede an observation.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Generation(u64);

impl Generation {
    /// Follows the last observation of the run.
    pub const END: Self = Self(u64::MAX);

    /// Returns whether everything that happened before an observation of generation `earlier` was
    /// recorded before this generation began.
    pub fn has_causes_of(self, earlier: Self) -> bool {
        self.0 >= earlier.0 + 2
    }
}

/// Receives what the checker has established.
pub(crate) trait Listener {
    /// Called for each tick once it is settled.
    fn handle_tick(&mut self, _tick: &Tick<'_>) {}
    /// Called for each command with its first reply other than `NotAdmitted`, or at the end of the
    /// run with none.
    fn handle_command(&mut self, _command: &CommandObservation, _reply: Option<&ReplyObservation>) {
    }
}

impl Listener for () {}

/// Checks every transfer, command, probe and exported cut of a run.
pub struct Checker {
    plan: Arc<Plan>,
    generation: Generation,
    /// Indexed by region, like `cuts` and `net_source_units`.
    timelines: Vec<Timeline>,
    cuts: Vec<Vec<CutObservation>>,
    /// The wrapping sum over the effective ticks.
    net_source_units: Vec<u64>,
    links: LinkTable<LinkChecker>,
    commands: CommandChecker,
    /// Pairs of host index and host count.
    truncated_hosts: BTreeSet<(u32, u32)>,
    errors: Vec<String>,
    result: Correctness,
}

impl Checker {
    /// Creates the checker for a run of `plan`.
    pub fn new(plan: Arc<Plan>) -> Self {
        let region_count = plan.world.regions.len();
        Self {
            generation: Generation::default(),
            timelines: plan.list_regions().map(Timeline::new).collect(),
            cuts: vec![Vec::new(); region_count],
            net_source_units: vec![0; region_count],
            links: LinkTable::new(&plan, LinkChecker::new),
            commands: CommandChecker::default(),
            truncated_hosts: BTreeSet::new(),
            errors: Vec::new(),
            result: Correctness::default(),
            plan,
        }
    }

    /// Adds the next observation.
    pub fn record(&mut self, observation: Observation) {
        self.record_with_listener(observation, &mut ());
    }

    /// Returns the recorded failures of the run.
    pub fn get_errors(&self) -> &[String] {
        &self.errors
    }

    /// Checks what remains, and the cuts.
    pub fn finish(self) -> Correctness {
        self.finish_with_listener(&mut ())
    }

    pub(crate) fn has_truncated_host(&self) -> bool {
        !self.truncated_hosts.is_empty()
    }

    pub(crate) fn get_first_unsettled_us(&self, region: RegionId) -> Option<u64> {
        self.timelines[region.0 as usize].get_first_unsettled_us()
    }

    pub(crate) fn count_records(&self) -> usize {
        let tick_counts = self.timelines.iter().map(Timeline::count_unsettled_ticks);
        let link_counts = self.links.iter().map(LinkChecker::count_records);
        tick_counts.chain(link_counts).sum::<usize>() + self.commands.count_records()
    }

    pub(crate) fn record_with_listener(
        &mut self,
        observation: Observation,
        listener: &mut impl Listener,
    ) {
        let (generation, result) = (self.generation, &mut self.result);
        match observation {
            Observation::Tick(tick) => {
                self.timelines[tick.region.0 as usize].record_tick(*tick, generation)
            }
            Observation::Region(event) => {
                self.timelines[event.region.0 as usize].record_event(&event, generation, result)
            }
            Observation::Command(command) => self.commands.record_command(command),
            Observation::Shed(command) => self.commands.record_shed_command(&command, listener),
            Observation::Reply(reply) => self
                .commands
                .record_reply(&reply, generation, result, listener),
            Observation::Cut(cut) => self.cuts[cut.region.0 as usize].push(*cut),
            Observation::Probe(probe) => probes::check_probe(&probe, result),
            Observation::Audit(audit) if audit.verdict == AuditVerdict::Violation => {
                result.audit_violation_count += 1;
                result.add_finding(format_args!(
                    "the audit at {} us reported a violation",
                    audit.start_us
                ));
            }
            Observation::Truncated {
                host_index,
                host_count,
            } => _ = self.truncated_hosts.insert((host_index, host_count)),
            Observation::Error(message) => self.errors.push(message),
            Observation::Barrier { .. } => {
                self.generation.0 += 1;
                self.settle_ticks(listener);
                for link in self.links.iter_mut() {
                    link.check_receipts(self.generation, &mut self.result);
                    link.release_sends();
                }
                self.commands
                    .release_commands(self.generation, &mut self.result);
            }
            _ => {}
        }
    }

    fn settle_ticks(&mut self, listener: &mut impl Listener) {
        for (timeline, source_units) in self.timelines.iter_mut().zip(&mut self.net_source_units) {
            timeline.settle_ticks(self.generation, &mut self.result, |tick, result| {
                let region = tick.observation.region;
                for (index, end) in tick.observation.links.iter().enumerate() {
                    (self.links.get_outbound_mut(region, index)).add_send(tick, end, result);
                    (self.links.get_inbound_mut(region, index)).add_receipt(tick, end);
                }
                if tick.is_effective {
                    *source_units = source_units.wrapping_add(tick.observation.net_source_units);
                }
                listener.handle_tick(tick);
            });
        }
    }

    fn check_gaps(&mut self) {
        for (region, timeline) in self.plan.list_regions().zip(&mut self.timelines) {
            let tick_numbers = self.cuts[region.0 as usize]
                .iter()
                .map(|cut| cut.tick_number);
            timeline.check_last_tick(tick_numbers.max().unwrap_or(0));
            let gaps = &timeline.gaps;
            if !gaps.is_empty() && self.truncated_hosts.is_empty() {
                self.result.missing_observation_count += gaps.len() as u64;
                (self.result).add_finding(format_args!(
                    "region {region}: no host recorded ticks {gaps:?}"
                ));
            }
        }
    }

    pub(crate) fn finish_with_listener(mut self, listener: &mut impl Listener) -> Correctness {
        self.generation = Generation::END;
        self.settle_ticks(listener);
        self.check_gaps();
        let mut result = self.result;
        for checker in self.links.iter_mut() {
            let [sender, receiver] =
                [checker.link.sender, checker.link.receiver].map(|id| id.0 as usize);
            checker.last_segment = self.timelines[sender].gaps.len();
            checker.check_receipts(self.generation, &mut result);
            checker.check_cuts(&self.cuts[sender], &self.cuts[receiver], &mut result);
        }
        let accounts = self.commands.finish(&mut result, listener);
        let Some(final_cut) = cuts::check_cuts(&self.plan, &self.cuts, &mut result) else {
            return result;
        };
        if (self.plan.workload.quantities.iter()).any(|group| group.source_fraction > 0.0) {
            let mut groups = self.plan.workload.quantities.iter();
            let is_rewindable = groups.any(|group| group.has_rewindable_sources);
            for (index, cut) in final_cut.values().enumerate() {
                // A new leader cancels an amount of rewindable sources that no host observes.
                let timeline = &self.timelines[index];
                if timeline.gaps.is_empty() && !(is_rewindable && timeline.has_changed_leader) {
                    cuts::check_sources(cut, self.net_source_units[index], &mut result);
                }
            }
        }
        // Any account can be the partner of a lost command.
        let mix = self
            .plan
            .workload
            .players
            .as_ref()
            .map(|players| players.command_mix);
        let has_partners = mix.is_some_and(|mix| mix.transfer + mix.trade > 0.0);
        let has_players = |&(index, count): &(u32, u32)| {
            let mut regions = self.plan.list_regions();
            regions.any(|region| self.plan.get_player_host_index(region, count) == index)
        };
        let player_hosts = Vec::from_iter(self.truncated_hosts.iter().copied().filter(has_players));
        let is_truncated = |first_region: Option<RegionId>| {
            player_hosts.iter().any(|&(index, count)| {
                has_partners
                    || first_region.is_none_or(|region| {
                        self.plan.get_player_host_index(region, count) == index
                    })
            })
        };
        let in_flight = UnitsInFlight::from_cut(&final_cut, self.plan.world.quantities.len());
        accounts.check_final_cut(&self.plan, &final_cut, in_flight, is_truncated, &mut result);
        result
    }
}
