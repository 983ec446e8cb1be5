//! One line of an audit export: raw state, so that a checker trusts none of the runtime's sums.
//!
//! Amounts are decimal strings, because totals exceed 2^53.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer};

use super::{CutContents, CutReport};
use crate::{DecodeError, RegionState};

/// Decimal amounts by quantity name. A missing quantity is zero.
type NamedAmounts = BTreeMap<String, String>;

/// One region's state at a cut, in the JSON Lines export format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportLine<Cell = String> {
    /// The region ID.
    pub region: u32,
    /// The epoch of the cut.
    pub epoch: u64,
    /// The region's tick number at the cut.
    pub tick: u64,
    /// The cell columns, by quantity name.
    pub cells: BTreeMap<String, Vec<Cell>>,
    /// The balances of each resident account, by account key.
    pub accounts: BTreeMap<String, NamedAmounts>,
    /// The units in the offers of resident accounts, and in messages that await their account.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub held: NamedAmounts,
    /// The units that crossed no link, if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deliveries: Option<DeliveryExport>,
    /// The region's totals when the world was created.
    pub initial: NamedAmounts,
    /// Cumulative units created.
    pub sources: NamedAmounts,
    /// Cumulative units destroyed.
    pub sinks: NamedAmounts,
    /// The sending end of each link.
    pub outbound: Vec<OutboundExport>,
    /// The receiving end of each link.
    pub inbound: Vec<InboundExport>,
    /// The neighbors behind closed borders. While such a border is added or retired, it may lack its
    /// other end, and then holds no escrow.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub closed_borders: Vec<u32>,
    /// Cumulative units sent on links that no longer exist.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub retired_sent: NamedAmounts,
    /// Cumulative units applied from links that no longer exist.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub retired_applied: NamedAmounts,
}

/// A region's deliveries to and from all others, in an [`ExportLine`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeliveryExport {
    /// Cumulative units sent.
    pub sent: NamedAmounts,
    /// Cumulative units received.
    pub received: NamedAmounts,
    /// The share of `sent` that no receiver has acknowledged.
    pub pending: NamedAmounts,
}

/// The sending end of a link in an [`ExportLine`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboundExport {
    /// The receiver's region ID.
    pub to: u32,
    /// The sequence number of the latest committed send.
    pub sequence: u64,
    /// Cumulative units sent, parcels included.
    pub totals: NamedAmounts,
    /// The share of `totals` that parcels carried.
    pub parcel_totals: NamedAmounts,
    /// The lane escrow bounds in force at the latest accepted send.
    pub bounds: NamedAmounts,
}

/// The receiving end of a link in an [`ExportLine`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InboundExport {
    /// The sender's region ID.
    pub from: u32,
    /// The sequence number of the latest applied send.
    pub sequence: u64,
    /// Cumulative units applied, parcels included.
    pub totals: NamedAmounts,
    /// The share of `totals` that parcels carried.
    pub parcel_totals: NamedAmounts,
}

/// A cell value that is formatted only while it is serialized.
struct DecimalCell(u64);

impl Serialize for DecimalCell {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(itoa::Buffer::new().format(self.0))
    }
}

/// Like [`ExportLine::from_snapshot`], for serialization only. It allocates no string per cell.
pub fn build_export_line(epoch: u64, snapshot: &[u8]) -> Result<impl Serialize, DecodeError> {
    Ok(build_state_export_line(
        epoch,
        RegionState::decode_cut_snapshot(snapshot)?,
    ))
}

/// Like [`build_export_line`], for the decoded snapshot of a cut.
pub fn build_state_export_line(epoch: u64, state: RegionState) -> impl Serialize {
    ExportLine::convert_state(epoch, state, |&value| DecimalCell(value))
}

impl ExportLine {
    /// Builds the line of one region from its encoded state in the cut at `epoch`.
    pub fn from_snapshot(epoch: u64, snapshot: &[u8]) -> Result<Self, DecodeError> {
        let state = RegionState::decode_cut_snapshot(snapshot)?;
        Ok(Self::convert_state(epoch, state, u64::to_string))
    }

    /// Builds the line of one region in the cut at `epoch`. `quantity_names` is indexed by
    /// quantity ID.
    ///
    /// # Panics
    ///
    /// Panics if an account holds a quantity that has no element in `quantity_names`.
    pub fn new(
        epoch: u64,
        report: &CutReport,
        contents: &CutContents,
        quantity_names: &[String],
    ) -> Self {
        Self::convert_cut(epoch, report, contents, quantity_names, u64::to_string)
    }
}

impl<Cell> ExportLine<Cell> {
    fn convert_state(epoch: u64, state: RegionState, convert_cell: impl Fn(&u64) -> Cell) -> Self {
        let names: Vec<_> = state
            .get_quantities()
            .iter()
            .map(|quantity| quantity.name.clone())
            .collect();
        let (report, contents) = (state.build_cut_report(), state.get_cut_contents());
        drop(state);
        Self::convert_cut(epoch, &report, &contents, &names, convert_cell)
    }

    fn convert_cut(
        epoch: u64,
        report: &CutReport,
        contents: &CutContents,
        quantity_names: &[String],
        convert_cell: impl Fn(&u64) -> Cell,
    ) -> Self {
        let (sources, sinks) = report.sum_reason_totals(quantity_names.len());
        let columns = contents
            .cells
            .iter()
            .map(|column| column.iter().map(&convert_cell).collect());
        let accounts = contents.accounts.iter().map(|(key, balances)| {
            let named_balances = balances.iter().map(|(quantity, amount)| {
                (
                    quantity_names[usize::from(quantity.0)].clone(),
                    amount.to_string(),
                )
            });
            (key.clone(), named_balances.collect())
        });
        let outbound = report.outbound.iter().map(|link| OutboundExport {
            to: link.to.0,
            sequence: link.sequence,
            totals: name_amounts(quantity_names, &link.totals),
            parcel_totals: name_amounts(quantity_names, &link.parcel_totals),
            bounds: name_amounts(quantity_names, &link.bounds),
        });
        let inbound = report.inbound.iter().map(|link| InboundExport {
            from: link.from.0,
            sequence: link.sequence,
            totals: name_amounts(quantity_names, &link.totals),
            parcel_totals: name_amounts(quantity_names, &link.parcel_totals),
        });
        let deliveries = DeliveryExport {
            sent: name_amounts(quantity_names, &report.deliveries.sent_totals),
            received: name_amounts(quantity_names, &report.deliveries.received_totals),
            pending: name_amounts(quantity_names, &report.deliveries.pending_totals),
        };
        Self {
            region: report.region.0,
            epoch,
            tick: report.tick,
            cells: quantity_names.iter().cloned().zip(columns).collect(),
            accounts: accounts.collect(),
            held: name_amounts(quantity_names, &report.held_totals),
            deliveries: (deliveries != DeliveryExport::default()).then_some(deliveries),
            initial: name_amounts(quantity_names, &report.initial_totals),
            sources: name_amounts(quantity_names, &sources),
            sinks: name_amounts(quantity_names, &sinks),
            outbound: outbound.collect(),
            inbound: inbound.collect(),
            closed_borders: report
                .topology
                .closed_peers
                .iter()
                .map(|peer| peer.0)
                .collect(),
            retired_sent: name_amounts(quantity_names, &report.topology.retired_totals.sent),
            retired_applied: name_amounts(quantity_names, &report.topology.retired_totals.applied),
        }
    }
}

fn name_amounts(quantity_names: &[String], amounts: &[impl ToString]) -> NamedAmounts {
    quantity_names
        .iter()
        .cloned()
        .zip(amounts.iter().map(ToString::to_string))
        .collect()
}
