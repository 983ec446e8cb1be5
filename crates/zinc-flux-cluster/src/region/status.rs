//! What operators and the directory see of one region.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{
    LinkId, LinkStatus, Location, QuantityId, Refusal, RegionId, RegionState, TickRate,
};

use super::RegionHost;
use super::leadership::Leadership;

/// One replica's view of its region. It may lag, and it is small while the region is healthy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RegionStatus {
    /// Whether the reporting replica acts as the leader.
    pub is_leader: bool,
    /// The number of the latest committed tick.
    pub tick: u64,
    /// The committed tick rate.
    pub tick_rate: TickRate,
    /// The smoothed duration of one tick on the leader.
    pub tick_cost: Duration,
    /// The number of quantities in the region's registry.
    pub quantity_count: u16,
    /// The number of resident accounts.
    pub account_count: u32,
    /// The highest ratio of escrow to its bound, over all outbound links and quantities.
    pub escrow_fraction: f32,
    /// Whether repeated physics failures have paused the region's ticks.
    pub is_paused: bool,
    /// The borders that are throttled, halted or blocked.
    pub degraded_links: Vec<DegradedLink>,
}

/// A border whose transfers are limited or stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DegradedLink {
    /// The region on the other side.
    pub peer: RegionId,
    /// The quantities whose escrow bound refused outflow in the latest tick.
    pub throttled_quantities: Vec<QuantityId>,
    /// Whether the border is halted until an operator reconciles it.
    pub is_halted: bool,
    /// The cell and quantity that the inbound frame would overflow.
    pub overflowing_cell: Option<(u32, QuantityId)>,
    /// Why the inbound backlog stays in escrow, whether a cell or an account would overflow.
    pub credit_refusal: Option<Refusal>,
}

impl RegionStatus {
    pub(super) fn new(state: &RegionState, leadership: Option<&Leadership>) -> Self {
        let link_ids = (0..state.list_neighbors().len() as u16).map(LinkId);
        let links: Vec<LinkStatus> = link_ids
            .filter_map(|link| Some(leadership?.get_link_status(state, link)))
            .collect();
        Self {
            is_leader: leadership.is_some(),
            tick: leadership.map_or(state.get_tick(), |leadership| {
                leadership.exchange.get_committed_tick(state)
            }),
            tick_rate: state.get_tick_rate(),
            tick_cost: leadership.map_or(Duration::ZERO, |leadership| leadership.tick_cost),
            quantity_count: state.get_quantities().len() as u16,
            account_count: state.get_accounts().len() as u32,
            escrow_fraction: links
                .iter()
                .flat_map(list_escrow_fractions)
                .fold(0.0, f32::max),
            is_paused: leadership.is_some_and(|leadership| leadership.pause_deadline.is_some()),
            degraded_links: links
                .into_iter()
                .filter_map(DegradedLink::from_status)
                .collect(),
        }
    }
}

impl Leadership {
    fn get_link_status(&self, state: &RegionState, link: LinkId) -> LinkStatus {
        let mut status = self.exchange.get_link_status(state, link);
        if let Some(leader) = &self.leader
            && self.exchange.get_committed_tick(state) > state.get_tick()
        {
            status.escrow = self.exchange.compute_latest_escrow(leader, link);
        }
        status
    }
}

impl DegradedLink {
    fn from_status(link: LinkStatus) -> Option<Self> {
        let is_halted = link.outbound_halt.is_some() || link.inbound_halt.is_some();
        if !is_halted && !link.is_throttled && link.credit_refusal.is_none() {
            return None;
        }
        let overflowing_cell = match link.credit_refusal {
            Some(Refusal::BalanceOverflow {
                location: Location::Cell(cell),
                quantity,
                ..
            }) => Some((cell, quantity)),
            _ => None,
        };
        Some(Self {
            peer: link.peer,
            throttled_quantities: link.throttled_quantities,
            is_halted,
            overflowing_cell,
            credit_refusal: link.credit_refusal,
        })
    }
}

fn list_escrow_fractions(link: &LinkStatus) -> impl Iterator<Item = f32> {
    link.escrow
        .iter()
        .zip(&link.bounds)
        .map(|(&escrow, &bound)| escrow as f32 / bound.max(1) as f32)
}

impl RegionHost {
    pub(crate) fn get_status(&self, region: RegionId) -> Option<RegionStatus> {
        let replica = self.replicas.by_region.get(&region)?;
        Some(RegionStatus::new(
            &replica.state,
            replica.leadership.as_deref(),
        ))
    }
}
