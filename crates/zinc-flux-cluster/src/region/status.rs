//! What operators and the directory see of one region.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zinc_flux_ledger::{
    LinkStatus, Location, QuantityId, Refusal, RegionId, RegionState, TickRate,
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
        Self {
            is_leader: leadership.is_some(),
            tick: leadership.map_or(state.get_tick(), |leadership| {
                leadership.exchange.get_committed_tick(state)
            }),
            tick_rate: state.get_tick_rate(),
            tick_cost: leadership.map_or(Duration::ZERO, |leadership| leadership.tick_cost),
            quantity_count: state.get_quantities().len() as u16,
            account_count: state.get_accounts().len() as u32,
            escrow_fraction: leadership.map_or(0.0, |leadership| {
                (leadership.exchange).compute_escrow_fraction(state, leadership.leader.as_deref())
            }),
            is_paused: leadership.is_some_and(|leadership| leadership.pause_deadline.is_some()),
            degraded_links: leadership.map_or_else(Vec::new, |leadership| {
                let links = leadership.exchange.list_degraded_links(state);
                links.map(DegradedLink::from_status).collect()
            }),
        }
    }
}

impl DegradedLink {
    fn from_status(link: LinkStatus) -> Self {
        let overflowing_cell = match link.credit_refusal {
            Some(Refusal::BalanceOverflow {
                location: Location::Cell(cell),
                quantity,
                ..
            }) => Some((cell, quantity)),
            _ => None,
        };
        Self {
            peer: link.peer,
            throttled_quantities: link.throttled_quantities,
            is_halted: link.outbound_halt.is_some() || link.inbound_halt.is_some(),
            overflowing_cell,
            credit_refusal: link.credit_refusal,
        }
    }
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
