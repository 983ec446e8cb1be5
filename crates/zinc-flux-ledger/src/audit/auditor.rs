//! The checks of one cut.
//!
//! Invariant: the verdict does not depend on the order of the reports. A report is checked when it
//! is added, and only the link ends whose other end has not reported are retained.

use std::collections::{BTreeMap, BTreeSet};

use super::report::{add_total, get_total};
use super::{
    AuditResult, AuditVerdict, CutReport, InboundCut, MAX_LISTED_VIOLATION_COUNT, OutboundCut,
    QuantityBalance, ReasonTotal, Violation,
};
use crate::{QuantityId, RegionId};

/// Checks the cut at `epoch`.
///
/// `reports` has one element per region of the world, and `None` at the ID of a region that did not
/// report. `previous_reports`, indexed likewise, holds any reports of earlier cuts;
/// cumulative counters must not have decreased since.
pub fn audit_cut(
    epoch: u64,
    reports: &[Option<CutReport>],
    previous_reports: &[Option<CutReport>],
) -> AuditResult {
    let regions = (0..)
        .zip(reports)
        .map(|(id, report)| report.as_ref().map_or(RegionId(id), |report| report.region));
    let mut auditor = CutAuditor::for_regions(epoch, regions);
    for (index, report) in reports.iter().enumerate() {
        if let Some(report) = report {
            auditor.add_report(
                report.clone(),
                previous_reports.get(index).and_then(Option::as_ref),
            );
        }
    }
    auditor.finish()
}

/// Checks a cut one report at a time.
pub struct CutAuditor {
    epoch: u64,
    has_reported: BTreeMap<RegionId, bool>,
    /// These count only if no other report includes their region.
    sealed_reports: Vec<CutReport>,
    inherited_regions: BTreeSet<RegionId>,
    /// An heir's report can name one of these, if a world of format 2 has used its ID twice.
    unsealed_regions: BTreeSet<RegionId>,
    /// By region, the only one that can have inherited it.
    expected_heirs: BTreeMap<RegionId, RegionId>,
    /// The regions whose ID in an heir's report proves nothing.
    ambiguous_regions: BTreeSet<RegionId>,
    /// Each closed end, as its region and the neighbor.
    closed_ends: BTreeSet<(RegionId, RegionId)>,
    /// The link ends that wait for their other end, by sender and receiver.
    unpaired_outbound: BTreeMap<(RegionId, RegionId), OutboundCut>,
    unpaired_inbound: BTreeMap<(RegionId, RegionId), InboundCut>,
    quantities: Vec<QuantityBalance>,
    reason_totals: BTreeMap<(QuantityId, String), ReasonTotal>,
    violations: Vec<Violation>,
    violation_count: u64,
    /// By quantity, the units of deliveries that were sent and not received, and those unacknowledged.
    delivery_totals: Vec<(u128, u128)>,
    settled_epoch: u64,
    /// By region and neighbor, the ID of the border, unless it dates from the world's creation.
    border_ids: BTreeMap<(RegionId, RegionId), u64>,
    expected_initial_totals: Option<Vec<u128>>,
    previous_result: Option<AuditResult>,
}

impl CutAuditor {
    /// Begins the audit of the cut at `epoch` in a world of `region_count` regions.
    pub fn new(epoch: u64, region_count: usize) -> Self {
        Self::for_regions(epoch, (0..region_count as u32).map(RegionId))
    }

    /// Begins the audit of the cut at `epoch`, which consists of `regions`.
    pub fn for_regions(epoch: u64, regions: impl Iterator<Item = RegionId>) -> Self {
        Self {
            epoch,
            has_reported: regions.map(|region| (region, false)).collect(),
            sealed_reports: Vec::new(),
            inherited_regions: BTreeSet::new(),
            unsealed_regions: BTreeSet::new(),
            expected_heirs: BTreeMap::new(),
            ambiguous_regions: BTreeSet::new(),
            closed_ends: BTreeSet::new(),
            unpaired_outbound: BTreeMap::new(),
            unpaired_inbound: BTreeMap::new(),
            quantities: Vec::new(),
            reason_totals: BTreeMap::new(),
            violations: Vec::new(),
            violation_count: 0,
            delivery_totals: Vec::new(),
            settled_epoch: epoch,
            border_ids: BTreeMap::new(),
            expected_initial_totals: None,
            previous_result: None,
        }
    }

    /// Requires the world to have `initial_totals`, and at least the sources and sinks of the complete
    /// audit `previous_result`. No check of one region detects the loss of a whole region.
    pub fn set_baseline(
        &mut self,
        initial_totals: Option<Vec<u128>>,
        previous_result: Option<AuditResult>,
    ) {
        (self.expected_initial_totals, self.previous_result) = (initial_totals, previous_result);
    }

    /// Requires and counts a report from each of `regions`, which no heir can have inherited before the
    /// cut, even if one names its ID. Call it before the first report.
    pub fn require_regions(&mut self, regions: impl Iterator<Item = RegionId>) {
        self.unsealed_regions.extend(regions);
    }

    /// Ignores the ID of `region` in every report except that of `heir`. Call it before the first report.
    pub fn expect_heir(&mut self, region: RegionId, heir: RegionId) {
        self.expected_heirs.insert(region, heir);
    }

    /// Counts `region` as missing if an heir names its ID and it does not report that it is unsealed.
    /// That heir may hold either it or an earlier region with the same ID.
    pub fn mark_ambiguous(&mut self, region: RegionId) {
        self.ambiguous_regions.insert(region);
    }

    /// Sets the ID of the border between `region` and each neighbor. Call it before that region's report.
    pub fn set_border_ids(&mut self, region: RegionId, border_ids: &[(RegionId, u64)]) {
        let added_borders = border_ids.iter().filter(|&&(_, id)| id != 0);
        (self.border_ids).extend(added_borders.map(|&(peer, id)| ((region, peer), id)));
    }

    /// Checks the report of one region; call it at most once per region. Cumulative counters must
    /// not have decreased since `previous`, the region's report in an earlier cut.
    pub fn add_report(&mut self, report: CutReport, previous: Option<&CutReport>) {
        let region = report.region;
        if let Some(has_reported) = self.has_reported.get_mut(&region) {
            *has_reported = true;
        }

        self.settled_epoch =
            (self.settled_epoch).min(report.deliveries.min_pending_epoch.unwrap_or(u64::MAX));
        if let Some(previous) = previous
            && let Some(counter) = find_regressed_counter(previous, &report)
        {
            self.record_violation(Violation::CounterRegression {
                region,
                counter,
                previous_epoch: previous.epoch,
            });
        }
        let inherited_region = (report.topology.last_inherited_region)
            .filter(|id| (self.expected_heirs.get(id)).is_none_or(|&heir| heir == region));
        self.inherited_regions.extend(inherited_region);
        if report.topology.is_sealed {
            self.sealed_reports.push(report);
        } else {
            self.unsealed_regions.insert(region);
            self.count_report(report);
        }
    }

    /// Iterates over the regions of the cut, without those that an heir's report includes.
    pub fn list_regions(&self) -> impl Iterator<Item = RegionId> {
        (self.has_reported.keys().copied()).filter(|region| {
            !self.inherited_regions.contains(region)
                || self.unsealed_regions.contains(region)
                || self.ambiguous_regions.contains(region)
        })
    }

    fn count_report(&mut self, report: CutReport) {
        let region = report.region;
        let quantity_count = self.quantities.len().max(report.count_quantities());
        self.quantities
            .resize(quantity_count, QuantityBalance::default());
        self.delivery_totals.resize(quantity_count, (0, 0));
        self.check_region(&report);
        self.closed_ends.extend(
            report
                .topology
                .closed_peers
                .iter()
                .map(|&peer| (region, peer)),
        );
        self.pair_links(region, report.outbound, report.inbound);
        for total in report.reason_totals {
            self.reason_totals
                .entry((total.quantity, total.reason.clone()))
                .and_modify(|sum| {
                    add_total(&mut sum.source_total, total.source_total);
                    add_total(&mut sum.sink_total, total.sink_total);
                })
                .or_insert(total);
        }
    }

    /// Once every region has reported, returns the epoch below which all deliveries are complete.
    pub fn find_settled_epoch(&self) -> Option<u64> {
        self.has_reported
            .values()
            .all(|&has_reported| has_reported)
            .then_some(self.settled_epoch)
    }

    /// Runs the checks that need every report. Regions that were not added count as missing.
    pub fn finish(mut self) -> AuditResult {
        self.inherited_regions = &self.inherited_regions - &self.unsealed_regions;
        self.has_reported.retain(|region, has_reported| {
            let is_inherited = self.inherited_regions.contains(region);
            *has_reported &= !is_inherited;
            !is_inherited || self.ambiguous_regions.contains(region)
        });
        for report in std::mem::take(&mut self.sealed_reports) {
            if !self.inherited_regions.contains(&report.region) {
                self.count_report(report);
            }
        }
        self.check_unpaired_links();
        let missing_regions: Vec<_> = self
            .list_regions()
            .filter(|&region| self.is_missing(region))
            .collect();
        if missing_regions.is_empty() {
            self.check_deliveries();
            self.check_world_totals();
            self.check_initial_totals();
            self.check_previous_result();
        }
        let verdict = match (self.violation_count, missing_regions.len()) {
            (0, 0) => AuditVerdict::Balanced,
            (0, _) => AuditVerdict::Incomplete,
            _ => AuditVerdict::Violation,
        };
        AuditResult {
            epoch: self.epoch,
            verdict,
            region_count: self.has_reported.len() as u32,
            missing_regions,
            quantities: self.quantities,
            reason_totals: self.reason_totals.into_values().collect(),
            violations: self.violations,
            violation_count: self.violation_count,
        }
    }

    fn is_missing(&self, region: RegionId) -> bool {
        self.has_reported.get(&region) == Some(&false)
    }

    fn record_violation(&mut self, violation: Violation) {
        self.violation_count += 1;
        if self.violations.len() < MAX_LISTED_VIOLATION_COUNT {
            self.violations.push(violation);
        }
    }

    /// Checks `cells + accounts + held + sinks + sent = initial + sources + applied`.
    fn check_region(&mut self, report: &CutReport) {
        let (sources, sinks) = report.sum_reason_totals(self.quantities.len());
        let link_totals = report.sum_link_totals();
        for index in 0..self.quantities.len() {
            let initial = get_total(&report.initial_totals, index);
            let cells = get_total(&report.cell_totals, index);
            let accounts = get_total(&report.account_totals, index);
            let world = &mut self.quantities[index];
            add_total(&mut world.initial_total, initial);
            add_total(&mut world.source_total, sources[index]);
            add_total(&mut world.sink_total, sinks[index]);
            add_total(&mut world.cell_total, cells);
            add_total(&mut world.account_total, accounts);
            let held = get_total(&report.held_totals, index);
            add_total(&mut world.escrow_total, held);
            let deliveries = &report.deliveries;
            let [dispatched, received, pending] = [
                &deliveries.sent_totals,
                &deliveries.received_totals,
                &deliveries.pending_totals,
            ]
            .map(|totals| get_total(totals, index));
            let (transit_total, pending_total) = &mut self.delivery_totals[index];
            add_total(transit_total, dispatched.wrapping_sub(received));
            add_total(pending_total, pending);

            let sent = std::iter::once(get_total(&link_totals.sent, index));
            let applied = std::iter::once(get_total(&link_totals.applied, index));
            let drift = subtract_sums(
                sent.chain([cells, accounts, held, dispatched, sinks[index]]),
                applied.chain([initial, received, sources[index]]),
            );
            if drift != 0 {
                let (region, quantity) = (report.region, QuantityId(index as u16));
                self.record_violation(Violation::RegionDrift {
                    region,
                    quantity,
                    drift,
                });
            }
        }
    }

    fn pair_links(
        &mut self,
        region: RegionId,
        outbound: Vec<OutboundCut>,
        inbound: Vec<InboundCut>,
    ) {
        for outbound in outbound {
            let (from, to) = (region, outbound.to);
            if let Some(inbound) = self.unpaired_inbound.remove(&(from, to)) {
                self.check_link(&outbound, &inbound);
            } else if self
                .unpaired_outbound
                .insert((from, to), outbound)
                .is_some()
            {
                self.record_violation(Violation::UnpairedLink { from, to });
            }
        }
        for inbound in inbound {
            let (from, to) = (inbound.from, region);
            if let Some(outbound) = self.unpaired_outbound.remove(&(from, to)) {
                self.check_link(&outbound, &inbound);
            } else if self.unpaired_inbound.insert((from, to), inbound).is_some() {
                self.record_violation(Violation::UnpairedLink { from, to });
            }
        }
    }

    fn check_unpaired_links(&mut self) {
        let outbound = std::mem::take(&mut self.unpaired_outbound).into_iter();
        let inbound = std::mem::take(&mut self.unpaired_inbound).into_iter();
        let ends = (outbound.map(|(link, end)| (link, end.is_halted)))
            .chain(inbound.map(|(link, end)| (link, end.is_halted)));
        for ((from, to), is_halted) in ends {
            if is_halted {
                self.record_violation(Violation::HaltedLink { from, to });
            }
            // A border is closed while it is added or retired. The world's totals show any escrow on it.
            let is_closed = [(from, to), (to, from)]
                .iter()
                .any(|end| self.closed_ends.contains(end));
            if !self.is_missing(from) && !self.is_missing(to) && !is_closed {
                self.record_violation(Violation::UnpairedLink { from, to });
            }
        }
    }

    fn check_link(&mut self, outbound: &OutboundCut, inbound: &InboundCut) {
        let (from, to) = (inbound.from, outbound.to);
        // A lossy recovery has discarded the replacement of the border, so each end lacks its counterpart.
        if self.border_ids.get(&(from, to)) != self.border_ids.get(&(to, from)) {
            return self.record_violation(Violation::UnpairedLink { from, to });
        }
        if outbound.is_halted || inbound.is_halted {
            self.record_violation(Violation::HaltedLink { from, to });
        }
        let (sent_sequence, applied_sequence) = (outbound.sequence, inbound.sequence);
        if applied_sequence > sent_sequence {
            self.record_violation(Violation::SequenceAhead {
                from,
                to,
                sent_sequence,
                applied_sequence,
            });
        }
        for index in 0..self.quantities.len() {
            let quantity = QuantityId(index as u16);
            let sent_parcels = get_total(&outbound.parcel_totals, index);
            let applied_parcels = get_total(&inbound.parcel_totals, index);
            let sent_lanes = get_total(&outbound.totals, index).wrapping_sub(sent_parcels);
            let applied_lanes = get_total(&inbound.totals, index).wrapping_sub(applied_parcels);
            // Lanes and parcels are checked separately, so that neither can mask the other.
            for (sent_total, applied_total) in
                [(sent_lanes, applied_lanes), (sent_parcels, applied_parcels)]
            {
                match sent_total.checked_sub(applied_total) {
                    Some(escrow) => add_total(&mut self.quantities[index].escrow_total, escrow),
                    None => self.record_violation(Violation::NegativeEscrow {
                        from,
                        to,
                        quantity,
                        sent_total,
                        applied_total,
                    }),
                }
            }
            let (escrow, bound) = (
                sent_lanes.saturating_sub(applied_lanes),
                get_total(&outbound.bounds, index),
            );
            if escrow > bound {
                self.record_violation(Violation::EscrowAboveBound {
                    from,
                    to,
                    quantity,
                    escrow,
                    bound,
                });
            }
        }
    }

    /// Checks that the units in transit are between zero and the unacknowledged ones.
    fn check_deliveries(&mut self) {
        for (index, (transit_total, pending_total)) in std::mem::take(&mut self.delivery_totals)
            .into_iter()
            .enumerate()
        {
            let escrow = (transit_total.cast_signed().max(0).cast_unsigned()).min(pending_total);
            add_total(&mut self.quantities[index].escrow_total, escrow);
            if escrow != transit_total {
                let surplus = subtract_sums([escrow], [transit_total]);
                self.record_violation(Violation::DeliveryMismatch {
                    quantity: QuantityId(index as u16),
                    surplus,
                });
            }
        }
    }

    fn check_initial_totals(&mut self) {
        let Some(expected_totals) = self.expected_initial_totals.take() else {
            return;
        };
        for index in 0..expected_totals.len().max(self.quantities.len()) {
            let expected_total = get_total(&expected_totals, index);
            let actual_total = self
                .quantities
                .get(index)
                .map_or(0, |world| world.initial_total);
            if actual_total != expected_total {
                self.record_violation(Violation::InitialTotalMismatch {
                    quantity: QuantityId(index as u16),
                    expected_total,
                    actual_total,
                });
            }
        }
    }

    fn check_previous_result(&mut self) {
        let Some(previous) = self.previous_result.take() else {
            return;
        };
        for (index, old) in previous.quantities.iter().enumerate() {
            let new = self.quantities.get(index).cloned().unwrap_or_default();
            if new.source_total < old.source_total || new.sink_total < old.sink_total {
                self.record_violation(Violation::WorldRegression {
                    quantity: QuantityId(index as u16),
                    previous_epoch: previous.epoch,
                });
            }
        }
    }

    fn check_world_totals(&mut self) {
        for index in 0..self.quantities.len() {
            let world = &mut self.quantities[index];
            let drift = subtract_sums(
                [
                    world.cell_total,
                    world.account_total,
                    world.escrow_total,
                    world.sink_total,
                ],
                [world.initial_total, world.source_total],
            );
            world.drift = Some(drift);
            if drift != 0 {
                self.record_violation(Violation::WorldDrift {
                    quantity: QuantityId(index as u16),
                    drift,
                });
            }
        }
    }
}

fn subtract_sums(
    added_totals: impl IntoIterator<Item = u128>,
    subtracted_totals: impl IntoIterator<Item = u128>,
) -> i128 {
    let sum = added_totals.into_iter().fold(0, u128::wrapping_add);
    subtracted_totals
        .into_iter()
        .fold(sum, u128::wrapping_sub)
        .cast_signed()
}

fn find_outbound(report: &CutReport, to: RegionId) -> Option<&OutboundCut> {
    report.outbound.iter().find(|link| link.to == to)
}

fn find_inbound(report: &CutReport, from: RegionId) -> Option<&InboundCut> {
    report.inbound.iter().find(|link| link.from == from)
}

fn has_decreased(previous_totals: &[u128], totals: &[u128]) -> bool {
    previous_totals
        .iter()
        .enumerate()
        .any(|(index, &previous)| get_total(totals, index) < previous)
}

/// Returns the name of a cumulative counter that is lower in `report` than in `previous`.
fn find_regressed_counter(previous: &CutReport, report: &CutReport) -> Option<String> {
    let quantity_count = previous.count_quantities();
    let (previous_sources, previous_sinks) = previous.sum_reason_totals(quantity_count);
    let (sources, sinks) = report.sum_reason_totals(quantity_count);
    let region_checks = [
        ("the tick number", report.tick < previous.tick),
        (
            "an initial total",
            has_decreased(&previous.initial_totals, &report.initial_totals),
        ),
        (
            "an initial total",
            has_decreased(&report.initial_totals, &previous.initial_totals)
                && report.topology.last_inherited_region == previous.topology.last_inherited_region,
        ),
        ("a source total", has_decreased(&previous_sources, &sources)),
        ("a sink total", has_decreased(&previous_sinks, &sinks)),
    ];
    if let Some((counter, _)) = region_checks
        .iter()
        .find(|(_, has_regressed)| *has_regressed)
    {
        return Some((*counter).to_owned());
    }
    if report.topology.link_version != previous.topology.link_version {
        let (old, new) = (previous.sum_link_totals(), report.sum_link_totals());
        let has_regressed = report.topology.link_version < previous.topology.link_version
            || has_decreased(&old.sent, &new.sent)
            || has_decreased(&old.applied, &new.applied);
        return has_regressed.then(|| "a total of the present and retired links".to_owned());
    }
    let regressed_outbound = previous.outbound.iter().find(|old| {
        find_outbound(report, old.to).is_none_or(|new| {
            new.sequence < old.sequence || has_decreased(&old.totals, &new.totals)
        })
    });
    let regressed_inbound = previous.inbound.iter().find(|old| {
        find_inbound(report, old.from).is_none_or(|new| {
            new.sequence < old.sequence || has_decreased(&old.totals, &new.totals)
        })
    });
    regressed_outbound
        .map(|link| format!("a counter of the link to region {}", link.to))
        .or_else(|| {
            regressed_inbound.map(|link| format!("a counter of the link from region {}", link.from))
        })
}
