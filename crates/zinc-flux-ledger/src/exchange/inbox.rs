//! The part of the link state that a [`RegionLeader`](crate::RegionLeader) reads.
//!
//! Invariant: the leader cannot tell whether frames have filled it, or a storage node's
//! [`LinkInput`](super::LinkInput).

use zinc_flux_prefetch::prefetch_struct;

use super::{LimitedLinks, LinkSession};
use crate::{CutMarker, QuantityDefinition, RegionId, RegionState};

/// What the neighbors have sent and the leader has not collected.
pub struct LinkInbox {
    /// A remote host uses only the sessions' input.
    pub(crate) links: Vec<LinkSession>,
    /// The marker with the highest epoch among the received frames.
    pub(crate) marker: CutMarker,
    /// The longest quantity registry that a neighbor has sent, with its bounds, if it exceeded ours.
    pub(crate) peer_registry: Vec<(QuantityDefinition, u64)>,
    /// The memory of the latest committed output, until the leader collects it.
    pub(crate) spare_output: Vec<u8>,
    /// Whether there may be urgent input. While it is false, the leader is not examined.
    pub(crate) may_have_urgent_input: bool,
    /// Whether the latest frame of any neighbor says that it is occupied.
    pub(crate) has_occupied_neighbor: bool,
}

impl LinkInbox {
    /// Starts after the input that the committed `state` has logged.
    pub fn new(state: &RegionState) -> Self {
        Self {
            links: state.links.iter().map(LinkSession::new).collect(),
            marker: state.marker,
            peer_registry: Vec::new(),
            spare_output: Vec::new(),
            may_have_urgent_input: false,
            has_occupied_neighbor: false,
        }
    }

    /// Returns the marker that the leader logs before it uses the received frames.
    pub fn get_received_marker(&self) -> CutMarker {
        self.marker
    }

    /// Iterates over the neighbors, each with the sequence number up to which its transfers are held.
    pub fn list_held_sequences(&self) -> impl Iterator<Item = (RegionId, u64)> {
        (self.links.iter()).map(|session| (session.peer, session.received.sequence))
    }

    /// Prefetches what a tick reads into the CPU cache. It has no observable effect.
    pub fn prefetch_tick_input(&self) {
        for session in &self.links {
            prefetch_struct(&session.acknowledgement);
            prefetch_struct(&session.received);
        }
    }

    /// Replaces what the links' status reports about the leader.
    pub(crate) fn set_link_conditions(&mut self, limited_links: LimitedLinks) {
        let mut limited_links = limited_links.into_iter().peekable();
        for (index, session) in self.links.iter_mut().enumerate() {
            let link = limited_links.next_if(|&(link, _)| link == index);
            session.conditions = link.map(|(_, conditions)| Box::new(conditions));
        }
    }
}
