//! Why a lease ends, and what that says about the region's physics.

use std::time::Duration;

use zinc_flux_ledger::{HostId, RegionState};

use crate::context::Context;
use crate::region::failure::{FailureHistory, TickFailure};

#[derive(Debug, thiserror::Error)]
pub(super) enum EndCause {
    #[error("the host has sent its last record")]
    Released { was_recalled: bool },
    #[error("the host has disconnected, or has stopped answering")]
    Lost,
    #[error("a tick has exceeded open_tick_timeout")]
    Hung,
    /// The host has sent something that a correct one never sends.
    #[error("a record was refused: {0}")]
    Refused(String),
    /// This leader lacks what it needs to continue the lease. The host is not at fault.
    #[error("the lease cannot continue: {0}")]
    Unresumable(String),
}

/// Logs and counts the end of the lease of `host`, whose last tick is `tick`. Returns the end of the pause
/// that this causes.
pub(super) fn record_lease_end(
    context: &mut Context,
    failures: &mut FailureHistory,
    state: &RegionState,
    (host, tick): (HostId, u64),
    cause: &EndCause,
) -> Option<Duration> {
    let region = state.get_id();
    if !matches!(cause, EndCause::Released { .. }) {
        tracing::warn!(region = region.0, %host, %cause, "revoking a lease");
        context.metrics.revoked_lease_count += 1;
    }
    match cause {
        EndCause::Lost => failures.record_host_loss(context, region, tick),
        EndCause::Hung => failures.record_failure(context, region, tick + 1, TickFailure::Hang),
        EndCause::Refused(_) => {
            context.metrics.refused_record_count += 1;
            failures.record_failure(context, region, tick + 1, TickFailure::Panic)
        }
        EndCause::Released { .. } | EndCause::Unresumable(_) => {
            failures.retract_attempt(context, state);
            None
        }
    }
}
