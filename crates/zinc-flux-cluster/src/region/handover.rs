//! Planned changes of a region's leader: moves, resignations and shutdown.
//!
//! Invariant: the host stops ticking and deferred flow is logged before leadership moves, so a
//! planned handover rewinds nothing.

use std::time::Duration;

use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;

use super::RegionHost;
use super::leadership::Leadership;
use crate::context::Context;
use crate::message::get_group_id;

/// A leader whose successor has not taken over after this time resumes its ticks.
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(150);
/// A handover is abandoned if the leader's last records have not committed after this time.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// The stage of a handover. A `successor` of `None` stands for any ready replica.
#[derive(Clone, Copy)]
pub(super) enum Handover {
    /// The leader waits for its open tick to end.
    Requested { successor: Option<NodeId> },
    /// The successor is asked to campaign, and the leader's last record has not committed.
    Draining { deadline: Duration },
    /// The leader waits for the successor's term.
    Transferring { deadline: Duration },
}

impl Handover {
    pub fn get_deadline(self) -> Option<Duration> {
        match self {
            Self::Requested { .. } => None,
            Self::Draining { deadline } | Self::Transferring { deadline } => Some(deadline),
        }
    }
}

impl Leadership {
    pub fn request_handover(&mut self, successor: Option<NodeId>) {
        self.handover
            .get_or_insert(Handover::Requested { successor });
    }

    fn log_deferred_flow(&mut self, context: &mut Context) {
        if let Some(leader) = &mut self.leader {
            leader.checkpoint_fields();
            self.flush_open_record(context);
        }
    }

    pub fn advance_handover(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        if let Some(Handover::Requested { successor }) = self.handover
            && self.leader.is_some()
        {
            self.log_deferred_flow(context);
            let result =
                (context.replication).hand_over_leadership(get_group_id(self.region), successor);
            self.handover = result.is_ok().then_some(Handover::Draining {
                deadline: now + DRAIN_TIMEOUT,
            });
        }
        if matches!(self.handover, Some(Handover::Draining { .. }))
            && self.proposed_records.is_empty()
        {
            self.handover = Some(Handover::Transferring {
                deadline: now + TRANSFER_TIMEOUT,
            });
        }
        self.handover.take_if(|handover| {
            handover
                .get_deadline()
                .is_some_and(|deadline| deadline <= now)
        });
    }
}

impl RegionHost {
    /// Hands `region` over to `successor`, or to any ready replica. It does nothing unless this
    /// node leads the region and such a replica exists.
    pub(crate) fn begin_handover(
        &mut self,
        context: &mut Context,
        region: RegionId,
        successor: Option<NodeId>,
    ) {
        let status = context.replication.get_group_status(get_group_id(region));
        let has_successor = (status.iter().flat_map(|status| &status.ready_voters)).any(|&node| {
            node != context.config.node_id && successor.is_none_or(|successor| successor == node)
        });
        if has_successor {
            self.request_handover(region, successor);
        }
    }

    pub(crate) fn set_region_ready(&mut self, region: RegionId, is_ready: bool) {
        if let Some(replica) = self.replicas.mark_dirty(region)
            && std::mem::replace(&mut replica.is_host_ready, is_ready)
            && !is_ready
        {
            self.request_handover(region, None);
        }
    }

    pub(crate) fn begin_shutdown(&mut self) {
        self.condition.is_shutting_down = true;
        for region in self.get_region_ids() {
            self.request_handover(region, None);
        }
    }

    /// Whether every handover has ended and every proposed record has committed.
    pub(crate) fn is_drained(&self) -> bool {
        (self.replicas.by_region.values())
            .filter_map(|replica| replica.leadership.as_ref())
            .all(|leadership| {
                leadership.handover.is_none() && leadership.proposed_records.is_empty()
            })
    }

    fn request_handover(&mut self, region: RegionId, successor: Option<NodeId>) {
        let replica = self.replicas.mark_dirty(region);
        if let Some(leadership) = replica.and_then(|replica| replica.leadership.as_mut()) {
            leadership.request_handover(successor);
        }
    }
}
