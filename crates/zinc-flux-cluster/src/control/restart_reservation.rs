//! Keeps two restart checks from approving partners.
//!
//! Invariant: a check stores its reservation on the node and on all its live partners, and passes only
//! if none of them holds one for a partner's present process. The checks of two partners meet on a node
//! that orders them, so the later one fails. This needs neither the directory nor synchronized clocks.

use std::collections::BTreeMap;
use std::time::Duration;

use zinc_flux_replication::NodeId;

use super::Control;
use super::operation::{BroadcastPurpose, BroadcastResult};
use super::protocol::{Outcome, format_nodes};
use crate::context::Context;
use crate::message::peer::{PeerRequest, PeerResponse, Reservation};
use crate::message::{ControlResponse, Destination, RestartCheck};
use crate::request::ReplyTo;

/// The time within which an approved restart must begin.
const RESERVATION_DURATION: Duration = Duration::from_secs(60);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
/// Per reserved node. A loop of checks that pass leaves one each.
const MAX_RESERVATION_COUNT: usize = 16;

/// What the caller of a restart check intends.
#[derive(Clone, Copy)]
pub(super) struct RestartIntent {
    pub reply_to: ReplyTo,
    pub node: NodeId,
    pub is_dry_run: bool,
    pub permits_pause: bool,
    /// When the check began.
    pub start_time: Duration,
}

/// A check that has found no blocker so far.
pub(super) struct PendingCheck {
    pub intent: RestartIntent,
    pub check: RestartCheck,
    /// The boot IDs of the node and its partners, as far as they have reported.
    pub boot_ids: BTreeMap<NodeId, u64>,
}

/// The reservations that one process holds.
pub(super) struct ReservationTable {
    start_time: Duration,
    /// Each with the time of its arrival, oldest first.
    entries: Vec<(Reservation, Duration)>,
}

impl ReservationTable {
    pub fn new(now: Duration) -> Self {
        Self {
            start_time: now,
            entries: Vec::new(),
        }
    }

    pub fn exchange_reservations(&mut self, now: Duration, new: Option<Reservation>) -> Outcome {
        (self.entries).retain(|&(_, time)| now < time + RESERVATION_DURATION);
        if let Some(new) = new {
            self.cancel_reservation(new.id);
            let indexes =
                (0..self.entries.len()).filter(|&index| self.entries[index].0.node == new.node);
            let indexes = Vec::from_iter(indexes);
            if indexes.len() == MAX_RESERVATION_COUNT {
                self.entries.remove(indexes[0]);
            }
            self.entries.push((new, now));
        }
        let entries = self.entries.iter();
        let response = PeerResponse::Reservations {
            uptime: now - self.start_time,
            reservations: entries.map(|&(entry, time)| (entry, now - time)).collect(),
        };
        Ok(Some(response.into()))
    }

    pub fn is_reserved(&self, now: Duration, node: NodeId) -> bool {
        (self.entries.iter())
            .any(|&(entry, time)| entry.node == node && now < time + RESERVATION_DURATION)
    }

    pub fn cancel_reservation(&mut self, id: u64) {
        self.entries.retain(|(entry, _)| entry.id != id);
    }
}

impl Control {
    pub(super) fn begin_reservation(
        &mut self,
        context: &mut Context,
        pending: PendingCheck,
    ) -> Outcome {
        let intent = pending.intent;
        let is_approved = intent.permits_pause || pending.check.pauses.is_empty();
        let reservation = (is_approved && !intent.is_dry_run).then(|| Reservation {
            id: context.random.u64(..),
            node: intent.node,
            boot_id: pending.boot_ids.get(&intent.node).copied(),
        });
        self.operations.start_broadcast(
            context,
            &Vec::from_iter(pending.boot_ids.keys().copied()),
            &PeerRequest::ExchangeReservations(reservation),
            EXCHANGE_TIMEOUT,
            BroadcastPurpose::ReserveRestart(pending, reservation),
        );
        Ok(None)
    }
}

pub(super) fn finish_reservation(
    context: &mut Context,
    mut pending: PendingCheck,
    reservation: Option<Reservation>,
    broadcast: &BroadcastResult,
) -> Outcome {
    let conflicts = find_conflicts(&pending, broadcast);
    let blockers = &mut pending.check.blockers;
    blockers.extend(conflicts.into_iter().map(|(node, age)| {
        format!(
            "a check has approved the restart of node {node}, a partner; restart that first, or wait {} s",
            RESERVATION_DURATION.saturating_sub(age).as_secs() + 1
        )
    }));
    // A second attempt of the caller may have passed, and nobody would restart the node again.
    let RestartIntent {
        node, start_time, ..
    } = pending.intent;
    if let Some(&PeerResponse::Reservations { uptime, .. }) = broadcast.responses.get(&node)
        && start_time + uptime < context.now.monotonic
    {
        blockers.push(format!("node {node} has restarted during the check"));
    }
    if !broadcast.silent_nodes.is_empty() {
        blockers.push(format!(
            "nodes {} did not list their reservations within {EXCHANGE_TIMEOUT:?}",
            format_nodes(&broadcast.silent_nodes)
        ));
    }
    if let Some(reservation) = reservation.filter(|_| !blockers.is_empty()) {
        for &node in pending.boot_ids.keys() {
            let request = PeerRequest::CancelReservation(reservation.id);
            context.send_control_request(Destination::Node(node), request, EXCHANGE_TIMEOUT);
        }
    }
    Ok(Some(ControlResponse::RestartCheck(pending.check)))
}

/// Returns the partners whose present process is reserved, each with the age of its latest reservation.
fn find_conflicts(
    pending: &PendingCheck,
    broadcast: &BroadcastResult,
) -> BTreeMap<NodeId, Duration> {
    let mut conflicts = BTreeMap::new();
    for response in broadcast.responses.values() {
        let PeerResponse::Reservations { reservations, .. } = response else {
            continue;
        };
        for &(Reservation { node, boot_id, .. }, age) in reservations {
            let is_present_process = match (boot_id, broadcast.responses.get(&node)) {
                (Some(boot_id), _) => pending.boot_ids.get(&node) == Some(&boot_id),
                // The node was silent for its own check. Only a younger process proves a restart.
                (None, Some(&PeerResponse::Reservations { uptime, .. })) => uptime >= age,
                (None, _) => false,
            };
            if is_present_process && node != pending.intent.node {
                let min_age = conflicts.entry(node).or_insert(age);
                *min_age = age.min(*min_age);
            }
        }
    }
    conflicts
}
