//! Checks conservation and escrow in exported cuts.
//!
//! Invariant checked: each region holds its generated initial cells plus what it applied and
//! created, minus what it sent and destroyed, and every link's escrow is between zero and its
//! bound. Together these imply that the world total is exact.

use std::collections::BTreeMap;

use zinc_flux_ledger::RegionId;

use super::Correctness;
use crate::history::CutObservation;
use crate::plan::Plan;

/// The regions of one cut.
pub(super) type Cut<'a> = BTreeMap<RegionId, &'a CutObservation>;

/// Checks every cut, and returns the final one if it is complete. `observations` is indexed by region.
pub(super) fn check_cuts<'a>(
    plan: &Plan,
    observations: &'a [Vec<CutObservation>],
    result: &mut Correctness,
) -> Option<Cut<'a>> {
    let mut cuts = BTreeMap::<u64, (Cut<'a>, u64)>::new();
    for region in plan.list_regions() {
        let columns = plan.build_initial_columns(region);
        let sum_column = |column: &Vec<u64>| column.iter().copied().map(i128::from).sum();
        let initial_totals: Vec<i128> = columns.iter().map(sum_column).collect();
        for observation in &observations[region.0 as usize] {
            let (cut, error_units) = cuts.entry(observation.epoch).or_default();
            cut.insert(region, observation);
            check_offline_accounts(plan, observation, result);
            *error_units =
                error_units.saturating_add(check_region(observation, &initial_totals, result));
        }
    }
    let mut final_cut = Cut::new();
    for (cut, error_units) in cuts.into_values() {
        result.conservation_error_units = result.conservation_error_units.max(error_units);
        let mut escrow_units = check_escrow(&cut, result);
        if cut.len() == plan.world.regions.len() {
            for quantity in 0..plan.world.quantities.len() {
                add_magnitude(&mut escrow_units, check_deliveries(&cut, quantity, result));
            }
        }
        if cut.len() >= final_cut.len() && cut.values().all(|region| region.is_final) {
            result.escrow_units_after_drain = escrow_units;
            final_cut = cut;
        }
    }
    if result.escrow_units_after_drain > 0 {
        describe_undrained_regions(&final_cut, result);
    }
    let missing_count = plan.world.regions.len() - final_cut.len();
    if missing_count > 0 {
        result.missing_observation_count += missing_count as u64;
        result.add_finding(format_args!(
            "{missing_count} regions are absent from the final cut"
        ));
    }
    (missing_count == 0).then_some(final_cut)
}

/// Checks that the final `cut` of a region has logged the sources and sinks that its ticks applied.
pub(super) fn check_sources(cut: &CutObservation, expected_units: u64, result: &mut Correctness) {
    let units = cut.net_sources.iter().sum::<i128>() as u64;
    let excess = units.wrapping_sub(expected_units).cast_signed();
    if excess != 0 {
        add_magnitude(&mut result.conservation_error_units, excess.into());
        result.add_finding(format_args!(
            "region {}: the logged sources differ from those of its ticks ({excess:+} units)",
            cut.region
        ));
    }
}

fn check_offline_accounts(plan: &Plan, cut: &CutObservation, result: &mut Correctness) {
    let (region, count) = (cut.region, cut.offline_account_count);
    let expected_count = plan.list_offline_accounts(region).count() as u64;
    if count != expected_count {
        result.lost_acknowledged_command_count += count.abs_diff(expected_count);
        result.add_finding(format_args!(
            "cut {}, region {region}: {count} offline accounts instead of {expected_count}",
            cut.epoch
        ));
    }
}

fn add_magnitude(sum: &mut u64, units: i128) {
    *sum = sum.saturating_add(units.unsigned_abs().try_into().unwrap_or(u64::MAX));
}

/// Returns the number of units that the region's flows do not explain.
fn check_region(cut: &CutObservation, initial_totals: &[i128], result: &mut Correctness) -> u64 {
    let CutObservation {
        region,
        epoch,
        negative_cell_count,
        ..
    } = *cut;
    if negative_cell_count > 0 {
        result.negative_cell_count += negative_cell_count;
        result.add_finding(format_args!(
            "cut {epoch}, region {region}: {negative_cell_count} negative values"
        ));
    }
    let mut error_units = 0;
    for (quantity, initial_total) in initial_totals.iter().enumerate() {
        let account_total: i128 = cut
            .accounts
            .iter()
            .map(|(_, balances)| balances[quantity])
            .sum();
        let sent_total: i128 = cut
            .outbound
            .values()
            .map(|link| link.totals[quantity])
            .sum();
        let applied_total: i128 = cut.inbound.values().map(|link| link.totals[quantity]).sum();
        let expected_total = initial_total + cut.net_sources[quantity] + applied_total - sent_total;
        let drift = cut.cell_totals[quantity]
            + account_total
            + cut.held_totals[quantity]
            + cut.net_deliveries[quantity]
            - expected_total;
        if drift != 0 {
            add_magnitude(&mut error_units, drift);
            result.add_finding(format_args!(
                "cut {epoch}, region {region}, quantity {quantity}: drift of {drift} units"
            ));
        }
    }
    error_units
}

/// Returns the units of `quantity` that are held or in transit in the complete `cut`.
fn check_deliveries(cut: &Cut<'_>, quantity: usize, result: &mut Correctness) -> i128 {
    let (mut held, mut in_transit, mut pending) = (0, 0, 0);
    for region in cut.values() {
        held += region.held_totals[quantity];
        in_transit += region.net_deliveries[quantity];
        pending += region.pending_deliveries[quantity];
    }
    if !(0..=pending).contains(&in_transit) {
        result.duplicate_transfer_count += u64::from(in_transit < 0);
        result.lost_transfer_count += u64::from(in_transit >= 0);
        result.add_finding(format_args!("quantity {quantity}: deliveries have {in_transit} units in transit and {pending} pending"));
    }
    held + in_transit.min(pending).max(0)
}

fn describe_undrained_regions(cut: &Cut<'_>, result: &mut Correctness) {
    for (region, observation) in cut {
        let (held, pending) = (&observation.held_totals, &observation.pending_deliveries);
        if held.iter().chain(pending).any(|&units| units != 0) {
            result.add_finding(format_args!(
                "region {region} has {held:?} units in offers and held messages, and {pending:?} in unacknowledged deliveries"
            ));
        }
    }
}

/// Returns the number of units in escrow.
fn check_escrow(cut: &Cut<'_>, result: &mut Correctness) -> u64 {
    let mut escrow_units = 0;
    for (sender, observation) in cut {
        for (receiver, sent) in &observation.outbound {
            let Some(applied) = cut
                .get(receiver)
                .and_then(|region| region.inbound.get(sender))
            else {
                continue;
            };
            for (quantity, &bound) in sent.bounds.iter().enumerate() {
                let escrow = sent.totals[quantity] - applied.totals[quantity];
                let lane_escrow = sent.lane_totals[quantity] - applied.lane_totals[quantity];
                add_magnitude(&mut escrow_units, escrow);
                if lane_escrow < 0 || escrow < lane_escrow {
                    result.applied_before_durable_count += 1;
                } else if lane_escrow > bound {
                    result.exceeded_bound_count += 1;
                } else {
                    continue;
                }
                result.add_finding(format_args!(
                    "cut {}, link {sender}->{receiver}, quantity {quantity}: escrow {escrow}, \
                     lane escrow {lane_escrow}, bound {bound}",
                    observation.epoch
                ));
            }
        }
    }
    escrow_units
}
