//! Planned changes of a region's leader: moves, resignations and shutdown.
//!
//! Invariant: the host stops ticking and deferred flow is logged before leadership moves, so a
//! planned handover rewinds nothing.

use std::time::Duration;

use zinc_flux_replication::{GroupId, NodeId};

use crate::context::Context;

/// A leader whose successor has not taken over after this time resumes its ticks.
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(150);
/// A handover is abandoned if the leader's last records have not committed after this time.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// The stage of a handover. A `successor` of `None` stands for any ready replica.
#[derive(Clone, Copy, Default)]
pub(super) enum Handover {
    #[default]
    Inactive,
    /// The leader waits for its open tick to end.
    Requested { successor: Option<NodeId> },
    /// The successor is asked to campaign, and the leader's last record has not committed.
    Draining { deadline: Duration },
    /// The leader waits for the successor's term.
    Transferring { deadline: Duration },
}

impl Handover {
    pub fn is_active(self) -> bool {
        !matches!(self, Self::Inactive)
    }

    pub fn request(&mut self, successor: Option<NodeId>) {
        if !self.is_active() {
            *self = Self::Requested { successor };
        }
    }

    /// Asks `successor` to campaign after the last record that the leader of `group` has proposed.
    pub fn begin_drain(context: &mut Context, group: GroupId, successor: Option<NodeId>) -> Self {
        let deadline =
            context.now.monotonic + DRAIN_TIMEOUT + context.replication.get_handover_allowance();
        match context.replication.hand_over_leadership(group, successor) {
            Ok(_) => Self::Draining { deadline },
            Err(_) => Self::Inactive,
        }
    }

    /// `is_drained` tells whether every proposed record has committed.
    pub fn advance(&mut self, context: &Context, is_drained: bool) {
        let now = context.now.monotonic;
        if is_drained && matches!(self, Self::Draining { .. }) {
            let deadline = now + TRANSFER_TIMEOUT + context.replication.get_handover_allowance();
            *self = Self::Transferring { deadline };
        }
        if self.get_deadline().is_some_and(|deadline| deadline <= now) {
            *self = Self::Inactive;
        }
    }

    pub fn get_deadline(self) -> Option<Duration> {
        match self {
            Self::Inactive | Self::Requested { .. } => None,
            Self::Draining { deadline } | Self::Transferring { deadline } => Some(deadline),
        }
    }
}
