//! What operators and the directory see of a region's borders.

use serde::{Deserialize, Serialize};

use super::LinkExchange;
use super::session::LinkConditions;
use crate::{HaltCause, LinkId, QuantityId, Refusal, RegionId, RegionLeader, RegionState};

/// The state of one border, for operators. Vectors are indexed by quantity ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkStatus {
    /// The region on the other side.
    pub peer: RegionId,
    /// The sequence number of the latest committed send.
    pub sent_sequence: u64,
    /// The sequence number that the peer has acknowledged.
    pub acknowledged_sequence: u64,
    /// The peer's sequence number that this leader holds.
    pub received_sequence: u64,
    /// The peer's sequence number whose credit has committed.
    pub applied_sequence: u64,
    /// Committed, unacknowledged units on the outbound lanes.
    pub escrow: Vec<u64>,
    /// The bounds on `escrow`.
    pub bounds: Vec<u64>,
    /// The number of unacknowledged outbound parcels.
    pub parcel_count: usize,
    /// Whether a bound refused outflow in the latest tick.
    pub is_throttled: bool,
    /// The quantities whose bound did so.
    pub throttled_quantities: Vec<QuantityId>,
    /// Why the sending end is halted.
    pub outbound_halt: Option<HaltCause>,
    /// Why the receiving end is halted.
    pub inbound_halt: Option<HaltCause>,
    /// Why the inbound backlog stays in escrow. It names the cell or account that would overflow.
    pub credit_refusal: Option<Refusal>,
}

impl LinkExchange {
    /// Describes `link`.
    ///
    /// # Panics
    ///
    /// Panics if the region has no such link.
    pub fn get_link_status(&self, state: &RegionState, link: LinkId) -> LinkStatus {
        let (session, link) = (
            &self.inbox.links[usize::from(link.0)],
            &state.links[usize::from(link.0)],
        );
        let (sent, acknowledged_sequence) =
            (&link.outbound.counters, session.acknowledgement.sequence);
        let no_conditions = LinkConditions::default();
        let conditions = session.conditions.as_deref().unwrap_or(&no_conditions);
        let mut escrow = vec![0; link.bounds.len()];
        for (quantity, units) in session.list_escrow(link) {
            escrow[quantity] = units;
        }
        LinkStatus {
            peer: link.peer,
            sent_sequence: sent.sequence.max(session.committed.sent_sequence),
            acknowledged_sequence,
            received_sequence: session.received.sequence,
            applied_sequence: (link.inbound.counters.sequence)
                .max(session.committed.applied_sequence),
            escrow,
            bounds: link.bounds.clone(),
            parcel_count: link
                .parcels
                .iter()
                .filter(|parcel| parcel.sequence > acknowledged_sequence)
                .count(),
            is_throttled: !conditions.throttled_quantities.is_empty(),
            throttled_quantities: conditions.throttled_quantities.clone(),
            outbound_halt: link.outbound.halt_cause,
            inbound_halt: link.inbound.halt_cause,
            credit_refusal: conditions.credit_refusal.as_deref().cloned(),
        }
    }

    /// Describes the links that are throttled, halted or have a refused credit.
    pub fn list_degraded_links(&self, state: &RegionState) -> impl Iterator<Item = LinkStatus> {
        let links = (0..)
            .map(LinkId)
            .zip(self.inbox.links.iter().zip(&state.links));
        links
            .filter(|(_, (session, link))| {
                session.conditions.is_some()
                    || link.outbound.halt_cause.is_some()
                    || link.inbound.halt_cause.is_some()
            })
            .map(|(link, _)| self.get_link_status(state, link))
    }

    /// Returns the highest ratio of escrow to its bound, over all outbound links and quantities.
    /// If `state` lacks deferred ticks, the escrow is that of `leader`, where one is given.
    pub fn compute_escrow_fraction(
        &self,
        state: &RegionState,
        leader: Option<&RegionLeader>,
    ) -> f32 {
        let leader = leader.filter(|_| self.committed_tick > state.tick);
        let links = &leader.map_or(state, |leader| &leader.logged).links;
        let mut fraction = 0.0;
        for (session, link) in self
            .inbox
            .links
            .iter()
            .zip(links)
            .filter(|(session, link)| session.belongs_to(link))
        {
            for (quantity, units) in session.list_escrow(link) {
                fraction = f32::max(fraction, units as f32 / link.bounds[quantity].max(1) as f32);
            }
        }
        fraction
    }
}
