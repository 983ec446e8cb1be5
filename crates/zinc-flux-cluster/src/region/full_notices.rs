//! Makes other regions refuse carries into a full one.
//!
//! Invariant: a carry that has left always arrives, so a lost or late notice strands nothing. It only lets
//! the region grow by what its senders had in transit.

use std::collections::BTreeSet;
use std::time::Duration;

use zinc_flux_ledger::{RegionId, RegionState};

use crate::context::Context;
use crate::message::{AnyRequest, Destination, RegionPeerRequest, get_group_id};
use crate::request::Requester;

/// How long a notice holds. A region repeats it while it is full.
pub(super) const NOTICE_DURATION: Duration = Duration::from_secs(5);
const REPEAT_INTERVAL: Duration = Duration::from_secs(2);

/// The notices of a leader whose region is full.
#[derive(Default)]
pub(super) struct FullNotices {
    /// The neighbors, and the regions from which accounts have arrived since the region became full.
    senders: BTreeSet<RegionId>,
    repeat_time: Option<Duration>,
}

impl FullNotices {
    /// Notifies `sender`, from which an account has arrived, if `state` is full.
    pub fn handle_arrival(&mut self, context: &mut Context, state: &RegionState, sender: RegionId) {
        if is_full(context, state) && self.senders.insert(sender) {
            send_notices(context, state, [sender].into_iter());
        }
    }

    pub fn advance(&mut self, context: &mut Context, state: &RegionState) {
        let now = context.now.monotonic;
        if !is_full(context, state) {
            *self = Self::default();
        } else if self.repeat_time.is_none_or(|time| time <= now) {
            self.senders.extend(state.list_neighbors());
            send_notices(context, state, self.senders.iter().copied());
            self.repeat_time = Some(now + REPEAT_INTERVAL);
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.repeat_time
    }
}

fn is_full(context: &Context, state: &RegionState) -> bool {
    (state.find_carry_refusal(context.config.max_carry_state_bytes)).is_some()
}

fn send_notices(
    context: &mut Context,
    state: &RegionState,
    senders: impl Iterator<Item = RegionId>,
) {
    let Some(refusal) = state.find_carry_refusal(context.config.max_carry_state_bytes) else {
        return;
    };
    for sender in senders {
        let request = RegionPeerRequest::RefuseCarries(state.get_id(), refusal.clone());
        context.send_request_as(
            Requester::RegionLeader(state.get_id()),
            Destination::Leader(get_group_id(sender)),
            AnyRequest::Region(sender, request.into()),
            REPEAT_INTERVAL,
        );
    }
}
