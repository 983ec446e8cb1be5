//! What one region contributes to a cut.
//!
//! Every vector of totals is indexed by quantity ID, and a missing element is zero.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{QuantityId, RegionId};

/// A region's committed totals at a cut marker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutReport {
    /// The reporting region.
    pub region: RegionId,
    /// The epoch of the marker, which is at least the epoch of the cut.
    pub epoch: u64,
    /// The tick number at the marker.
    pub tick: u64,
    /// The sums of the cell columns, recomputed at the marker.
    pub cell_totals: Vec<u128>,
    /// The sums of the resident accounts, recomputed at the marker. Parcels are excluded.
    pub account_totals: Vec<u128>,
    /// The units in the offers of resident accounts, and in held messages.
    pub held_totals: Vec<u128>,
    /// The deliveries to and from all other regions.
    pub deliveries: DeliveryCut,
    /// The sums of cells and accounts when the world was created.
    pub initial_totals: Vec<u128>,
    /// Cumulative sources and sinks.
    pub reason_totals: Vec<ReasonTotal>,
    /// The sending end of each link.
    pub outbound: Vec<OutboundCut>,
    /// The receiving end of each link.
    pub inbound: Vec<InboundCut>,
    /// What changes of the topology have done to the region.
    pub topology: TopologyCut,
}

/// The effect of topology changes on one region's part of a cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopologyCut {
    /// The number of links that the region has gained or lost.
    pub link_version: u64,
    /// The neighbors behind closed borders. Only such a border may lack its other end.
    pub closed_peers: Vec<RegionId>,
    /// The counters of the region's former links, and of those of the regions that it inherited.
    pub retired_totals: RetiredTotals,
    /// Whether the region is being removed. It does not count if its heir has inherited it.
    pub is_sealed: bool,
    /// The latest region whose contents and totals this one includes.
    pub last_inherited_region: Option<RegionId>,
}

/// The final counters of links that no longer exist.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredTotals {
    /// Cumulative units sent.
    pub sent: Vec<u128>,
    /// Cumulative units applied.
    pub applied: Vec<u128>,
}

/// A region's deliveries at a cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeliveryCut {
    /// Cumulative units sent.
    pub sent_totals: Vec<u128>,
    /// Cumulative units received.
    pub received_totals: Vec<u128>,
    /// The share of `sent_totals` that no receiver has acknowledged.
    pub pending_totals: Vec<u128>,
    /// The earliest epoch in which an unacknowledged delivery was created.
    pub min_pending_epoch: Option<u64>,
    /// The regions to which those deliveries are addressed.
    pub pending_receivers: Vec<RegionId>,
}

/// The cumulative sources and sinks of one quantity with one reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReasonTotal {
    /// The quantity that was created or destroyed.
    pub quantity: QuantityId,
    /// The reason code.
    pub reason: String,
    /// The units created.
    pub source_total: u128,
    /// The units destroyed.
    pub sink_total: u128,
}

/// The sending end of a link at a cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboundCut {
    /// The receiver.
    pub to: RegionId,
    /// The sequence number of the latest committed send.
    pub sequence: u64,
    /// Cumulative units sent, parcels included.
    pub totals: Vec<u128>,
    /// The share of `totals` that parcels carried.
    pub parcel_totals: Vec<u128>,
    /// The lane escrow bounds in force at the latest accepted send of each quantity.
    pub bounds: Vec<u64>,
    /// Whether this end halted the link.
    pub is_halted: bool,
}

/// The receiving end of a link at a cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InboundCut {
    /// The sender.
    pub from: RegionId,
    /// The sequence number of the latest applied send.
    pub sequence: u64,
    /// Cumulative units applied, parcels included.
    pub totals: Vec<u128>,
    /// The share of `totals` that parcels carried.
    pub parcel_totals: Vec<u128>,
    /// Whether this end halted the link.
    pub is_halted: bool,
}

/// A region's raw balances at a cut, for an export.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CutContents {
    /// One cell column per quantity.
    pub cells: Vec<Vec<u64>>,
    /// The balances of each resident account, by account key.
    pub accounts: BTreeMap<String, Vec<(QuantityId, u64)>>,
}

impl CutReport {
    /// Returns the source totals and the sink totals of the first `quantity_count` quantities.
    pub(super) fn sum_reason_totals(&self, quantity_count: usize) -> (Vec<u128>, Vec<u128>) {
        let (mut sources, mut sinks) = (vec![0; quantity_count], vec![0; quantity_count]);
        for total in &self.reason_totals {
            let index = usize::from(total.quantity.0);
            if index < quantity_count {
                add_total(&mut sources[index], total.source_total);
                add_total(&mut sinks[index], total.sink_total);
            }
        }
        (sources, sinks)
    }

    /// Returns the units sent and applied over all present and former links.
    pub(crate) fn sum_link_totals(&self) -> RetiredTotals {
        let mut totals = self.topology.retired_totals.clone();
        self.outbound
            .iter()
            .for_each(|link| add_totals(&mut totals.sent, &link.totals));
        self.inbound
            .iter()
            .for_each(|link| add_totals(&mut totals.applied, &link.totals));
        totals
    }

    /// Returns the number of quantities that the report mentions.
    pub fn count_quantities(&self) -> usize {
        let region_lengths = [
            &self.cell_totals,
            &self.account_totals,
            &self.held_totals,
            &self.deliveries.sent_totals,
            &self.deliveries.received_totals,
            &self.initial_totals,
        ]
        .map(Vec::len);
        let reason_lengths = self
            .reason_totals
            .iter()
            .map(|total| usize::from(total.quantity.0) + 1);
        (region_lengths.into_iter().chain(reason_lengths))
            .chain(self.outbound.iter().map(|link| link.totals.len()))
            .chain(self.inbound.iter().map(|link| link.totals.len()))
            .fold(0, usize::max)
    }
}

/// Returns `totals[index]`, or zero for an absent quantity.
pub(super) fn get_total<T: Copy + Into<u128>>(totals: &[T], index: usize) -> u128 {
    totals.get(index).map_or(0, |&total| total.into())
}

/// Adds modulo 2^128, which keeps every balance equation exact and cannot panic on a corrupt report.
pub(super) fn add_total(total: &mut u128, amount: u128) {
    *total = total.wrapping_add(amount);
}

/// Adds `amounts` to `totals`, which grows as needed.
pub(crate) fn add_totals(totals: &mut Vec<u128>, amounts: &[u128]) {
    totals.resize(totals.len().max(amounts.len()), 0);
    for (total, &amount) in totals.iter_mut().zip(amounts) {
        add_total(total, amount);
    }
}
