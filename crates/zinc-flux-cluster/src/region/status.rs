//! What the control plane sees of this node's regions.

use std::time::Duration;

use zinc_flux_ledger::{LinkStatus, Location, Refusal, RegionId, RegionState};

use zinc_flux_replication::NodeId;

use super::RegionHost;
use super::leadership::Leadership;
use crate::context::Context;
use crate::local_regions::LocalRegions;
use crate::message::{DegradedLink, RegionStatus};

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
            cell_count: state.get_cell_count(),
            command_count: state.get_command_count(),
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

impl LocalRegions for RegionHost {
    fn start_world(&mut self) {
        self.set_world_running(true);
    }

    fn transfer_region(&mut self, context: &mut Context, region: RegionId, successor: NodeId) {
        self.begin_handover(context, region, Some(successor));
    }

    fn count_replicas(&self) -> usize {
        self.replicas.by_region.len()
    }

    fn get_status(&self, region: RegionId) -> Option<RegionStatus> {
        let replica = self.replicas.by_region.get(&region)?;
        Some(RegionStatus::new(
            &replica.state,
            replica.leadership.as_deref(),
        ))
    }

    fn get_epoch(&self, region: RegionId) -> u64 {
        self.get_state(region).map_or(0, RegionState::get_epoch)
    }

    fn get_tick_latency(&self, now: Duration) -> Option<Duration> {
        self.tick_latency.get_tail(now)
    }
}
