//! What the control plane sees of a region.

use std::time::Duration;

use zinc_flux_ledger::{LinkExchange, LinkStatus, Location, Refusal, RegionLeader, RegionState};

use super::delivery_sender::DeliverySender;
use super::writer_context::WriterStatus;
use crate::message::{DegradedLink, RegionStatus};

/// The most receivers that a status names.
const MAX_SAMPLE_COUNT: usize = 8;

impl RegionStatus {
    pub(crate) fn from_follower(state: &RegionState) -> Self {
        Self {
            is_leader: false,
            tick: state.get_tick(),
            tick_rate: state.get_tick_rate(),
            wake_state: state.get_wake_state().map(Box::new),
            tick_cost: Duration::ZERO,
            quantity_count: state.get_quantities().len() as u16,
            checkpoint_mode_revision: state.get_checkpoint_mode_revision(),
            frequent_checkpoints: Vec::new(),
            cell_count: state.get_cell_count(),
            command_count: state.get_command_count(),
            account_count: state.get_accounts().len() as u32,
            history: state.measure_history_backlog(),
            has_feed_overflow: state.has_feed_overflow(),
            escrow_fraction: 0.0,
            is_paused: false,
            phase: state.get_phase(),
            inherited_regions: state.list_inherited_regions(),
            step_version: state.get_step_version(),
            step_index: state.get_step_index(),
            has_discarded_history: state.has_discarded_history(),
            degraded_links: Vec::new(),
            undeliverable_accounts: Vec::new(),
            blocked_receivers: Vec::new(),
            command_overload: None,
            host: state.get_lease().map(|lease| crate::HostId(lease.holder.0)),
            host_crash_count: 0,
            has_host_offer: false,
        }
    }

    pub(super) fn from_leader(
        state: &RegionState,
        leader: Option<&RegionLeader>,
        exchange: &LinkExchange,
        delivery_sender: &DeliverySender,
        writer: WriterStatus,
    ) -> Self {
        let degraded_links = exchange.list_degraded_links(state);
        Self {
            is_leader: true,
            tick: exchange.get_committed_tick(state),
            tick_cost: writer.tick_cost,
            frequent_checkpoints: writer.frequent_checkpoints,
            escrow_fraction: exchange.compute_escrow_fraction(state, leader),
            is_paused: writer.is_paused,
            degraded_links: degraded_links.map(DegradedLink::from_status).collect(),
            undeliverable_accounts: writer.undeliverable_accounts,
            blocked_receivers: (delivery_sender
                .list_blocked_receivers()
                .take(MAX_SAMPLE_COUNT))
            .collect(),
            command_overload: writer.command_overload,
            ..Self::from_follower(state)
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
