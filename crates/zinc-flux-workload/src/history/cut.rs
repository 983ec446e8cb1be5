//! Summaries of exported cuts.
//!
//! Invariant: every sum is recomputed here from the raw cells of the export.

use std::collections::BTreeMap;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::audit::ExportLine;
use zinc_flux_ledger::{AccountId, RegionId};

use crate::plan::Plan;

/// A number in an export that is not a decimal integer of the expected range.
#[derive(Debug, thiserror::Error)]
#[error("the export contains {0:?} where an integer is expected")]
pub struct ExportError(String);

/// One region of an exported cut. Vectors of amounts are indexed by quantity.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CutObservation {
    /// The region.
    pub region: RegionId,
    /// The epoch of the cut.
    pub epoch: u64,
    /// Whether the cut was requested after the drain and after the last recorded reply.
    pub is_final: bool,
    /// The region's tick number.
    pub tick_number: u64,
    /// The sums of the cells.
    pub cell_totals: Vec<i128>,
    /// Cells and balances that are negative or, as after a wrapped debit, exceed the world total.
    pub negative_cell_count: u64,
    /// The resident accounts and their balances, without the region's offline ones that have none.
    pub accounts: Vec<(AccountId, Vec<i128>)>,
    /// How many of its offline accounts the region holds.
    pub offline_account_count: u64,
    /// Sources minus sinks.
    pub net_sources: Vec<i128>,
    /// The units in offers and held messages.
    pub held_totals: Vec<i128>,
    /// The units that deliveries have taken away, minus those that they have brought.
    pub net_deliveries: Vec<i128>,
    /// The units in unacknowledged deliveries.
    pub pending_deliveries: Vec<i128>,
    /// The sending ends, by receiver.
    pub outbound: BTreeMap<RegionId, CutLink>,
    /// The receiving ends, by sender.
    pub inbound: BTreeMap<RegionId, CutLink>,
}

/// One end of a link at a cut.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CutLink {
    /// The sequence number that the totals reflect.
    pub sequence: u64,
    /// Cumulative units by quantity, parcels included.
    pub totals: Vec<i128>,
    /// The same without parcels.
    pub lane_totals: Vec<i128>,
    /// The escrow bounds by quantity; empty at the receiving end.
    pub bounds: Vec<i128>,
}

fn parse_integer<T: FromStr>(text: &str) -> Result<T, ExportError> {
    text.parse().map_err(|_| ExportError(text.to_owned()))
}

fn subtract_amounts(minuend: &[i128], subtrahend: &[i128]) -> Vec<i128> {
    minuend
        .iter()
        .zip(subtrahend)
        .map(|(first, second)| first - second)
        .collect()
}

/// An unsigned value above the largest possible world total can only be a wrapped debit. Sources
/// raise that total, but no run creates 2^63 units.
fn is_negative(plan: &Plan, quantity_index: usize, value: i128) -> bool {
    let group = plan.get_quantity_group(quantity_index);
    let max_source_total = i128::from(group.source_fraction > 0.0) << 63;
    let cell_count =
        plan.world.regions.len() as i128 * i128::from(plan.workload.world.cells_per_region);
    !(0..=cell_count * i128::from(group.initial_cell_range[1]) + max_source_total).contains(&value)
}

impl CutObservation {
    /// Returns whether every vector of amounts has `quantity_count` elements, as the checker requires.
    pub fn has_quantity_count(&self, quantity_count: usize) -> bool {
        let links = self.outbound.values().chain(self.inbound.values());
        (links.flat_map(|link| [&link.totals, &link.lane_totals]))
            .chain(self.outbound.values().map(|link| &link.bounds))
            .chain(self.accounts.iter().map(|(_, balances)| balances))
            .chain([
                &self.cell_totals,
                &self.net_sources,
                &self.held_totals,
                &self.net_deliveries,
                &self.pending_deliveries,
            ])
            .all(|amounts| amounts.len() == quantity_count)
    }

    /// Summarizes `line` for the quantities of `plan`.
    pub fn from_export(
        plan: &Plan,
        line: &ExportLine,
        is_final: bool,
    ) -> Result<Self, ExportError> {
        let names = || plan.world.quantities.iter().map(|quantity| &quantity.name);
        let parse_amounts = |amounts: &BTreeMap<String, String>| -> Result<Vec<i128>, ExportError> {
            names()
                .map(|name| amounts.get(name).map_or(Ok(0), |text| parse_integer(text)))
                .collect()
        };
        let parse_link = |sequence, totals, parcel_totals, bounds| {
            let totals = parse_amounts(totals)?;
            let lane_totals = subtract_amounts(&totals, &parse_amounts(parcel_totals)?);
            Ok::<_, ExportError>(CutLink {
                sequence,
                totals,
                lane_totals,
                bounds,
            })
        };
        let deliveries = line.deliveries.clone().unwrap_or_default();
        let mut cut = Self {
            held_totals: parse_amounts(&line.held)?,
            net_deliveries: subtract_amounts(
                &parse_amounts(&deliveries.sent)?,
                &parse_amounts(&deliveries.received)?,
            ),
            pending_deliveries: parse_amounts(&deliveries.pending)?,
            region: RegionId(line.region),
            epoch: line.epoch,
            is_final,
            tick_number: line.tick,
            net_sources: subtract_amounts(
                &parse_amounts(&line.sources)?,
                &parse_amounts(&line.sinks)?,
            ),
            ..Self::default()
        };
        for (index, name) in names().enumerate() {
            let mut total = 0;
            for text in line.cells.get(name).into_iter().flatten() {
                let value = parse_integer(text)?;
                cut.negative_cell_count += u64::from(is_negative(plan, index, value));
                total += value;
            }
            cut.cell_totals.push(total);
        }
        for (key, balances) in &line.accounts {
            let account = parse_integer(key)?;
            if plan.find_offline_region(account) == Some(cut.region) {
                cut.offline_account_count += 1;
                if balances.is_empty() {
                    continue;
                }
            }
            let balances = parse_amounts(balances)?;
            cut.negative_cell_count += balances
                .iter()
                .enumerate()
                .filter(|&(index, &value)| is_negative(plan, index, value))
                .count() as u64;
            cut.accounts.push((account, balances));
        }
        for link in &line.outbound {
            let end = parse_link(
                link.sequence,
                &link.totals,
                &link.parcel_totals,
                parse_amounts(&link.bounds)?,
            )?;
            cut.outbound.insert(RegionId(link.to), end);
        }
        for link in &line.inbound {
            let end = parse_link(link.sequence, &link.totals, &link.parcel_totals, Vec::new())?;
            cut.inbound.insert(RegionId(link.from), end);
        }
        Ok(cut)
    }
}
