//! What a host calls: ticks, requests, events and shutdown.

use std::borrow::Cow;
use std::time::Duration;

use zinc_flux_ledger::{CommandBatch, RegionId, RegionState};
use zinc_flux_replication::{GroupId, NodeId};

use super::NodeCore;
use crate::config::Now;
use crate::event::{CommitId, HostEvent};
use crate::local_regions::LocalRegions;
use crate::message::RegionStatus;
use crate::region::{RegionCheckout, RegionTick, SealedRegionTick, TickError};

/// A shutdown ends this long after its start and its last tick, even if a record cannot commit.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

impl NodeCore {
    /// Removes the next event. The queue is unbounded, so drain it after every `process`.
    pub fn poll_event(&mut self) -> Option<HostEvent> {
        self.context.events.pop_front()
    }

    /// Credits the inbound transfers of `region` and lends its state to the host for one tick.
    pub fn begin_tick(&mut self, now: Now, region: RegionId) -> Result<RegionTick, TickError> {
        Ok(self.check_out_region(now, region)?.begin_tick())
    }

    /// The part of [`begin_tick`](Self::begin_tick) that needs the node.
    pub fn check_out_region(
        &mut self,
        now: Now,
        region: RegionId,
    ) -> Result<RegionCheckout, TickError> {
        self.context.set_time(now);
        self.regions.check_out_region(&mut self.context, region)
    }

    /// Proposes `tick` without waiting for its commit. After an error the tick is discarded.
    pub fn commit_tick(&mut self, now: Now, tick: SealedRegionTick) -> Result<CommitId, TickError> {
        let result = self.stage_tick(now, tick);
        self.flush_ticks();
        result
    }

    /// Like [`commit_tick`](Self::commit_tick), but replication waits for
    /// [`flush_ticks`](Self::flush_ticks), or at most for one heartbeat interval. Input that arrives
    /// in the middle of a host's frame then does not split the frame into several syncs.
    pub fn stage_tick(&mut self, now: Now, tick: SealedRegionTick) -> Result<CommitId, TickError> {
        self.context.set_time(now);
        self.extend_shutdown();
        self.regions.stage_tick(&mut self.context, tick)
    }

    /// Makes the next `process` replicate every staged tick.
    pub fn flush_ticks(&mut self) {
        self.context.replication.flush_staged_entries();
    }

    /// Rolls `tick` back. Repeated calls with `has_panicked` pause the region.
    pub fn abort_tick(&mut self, now: Now, tick: RegionTick, has_panicked: bool) {
        self.context.set_time(now);
        self.extend_shutdown();
        self.regions
            .abort_tick(&mut self.context, tick, has_panicked);
    }

    /// Restarts the timeout of a shutdown, because a region's handover begins when its tick returns.
    fn extend_shutdown(&mut self) {
        if let Some(deadline) = &mut self.shutdown_deadline {
            *deadline = self.context.now.monotonic + SHUTDOWN_TIMEOUT;
        }
    }

    /// Sets whether the host can tick `region`. It has no effect unless this node holds a replica.
    pub fn set_region_ready(&mut self, now: Now, region: RegionId, is_ready: bool) {
        self.context.set_time(now);
        self.regions.set_region_ready(region, is_ready);
    }

    /// Hands `region` over to another ready replica, if this node leads it and there is one.
    pub fn resign_region(&mut self, now: Now, region: RegionId) {
        self.context.set_time(now);
        self.regions.begin_handover(&mut self.context, region, None);
    }

    /// Returns whether commands to fast regions currently wait for their ticks. A driver then loses
    /// nothing by submitting them just before a tick.
    pub fn is_batching_commands(&self) -> bool {
        (self.context.command_traffic).is_busy(self.context.now.monotonic)
    }

    /// Returns the indexes of the `commands` that may have to wait for the registry or an offer. In a
    /// request of their own they delay no other command.
    pub fn list_slow_commands(&self, region: RegionId, commands: &CommandBatch) -> Vec<usize> {
        self.regions.list_slow_commands(region, commands)
    }

    /// Returns the regions that have a replica on this node, in ascending order.
    pub fn get_region_ids(&self) -> Vec<RegionId> {
        self.regions.get_region_ids()
    }

    /// Returns the committed state of this node's replica of `region`. A follower's may lag. It is a
    /// copy if the replica has committed records that it has not applied yet.
    pub fn get_region_state(&self, region: RegionId) -> Option<Cow<'_, RegionState>> {
        self.regions.get_current_state(region)
    }

    /// Returns the status of this node's replica of `region`.
    pub fn get_region_status(&self, region: RegionId) -> Option<RegionStatus> {
        self.regions.get_status(region)
    }

    /// Returns the node that most likely leads `group`.
    pub fn get_leader_hint(&self, group: GroupId) -> Option<NodeId> {
        self.context.routes.get_target(group)
    }

    /// Releases every region, logs its deferred flow and hands its leadership over.
    pub fn begin_shutdown(&mut self, now: Now) {
        self.context.set_time(now);
        if self.shutdown_deadline.is_none() {
            self.shutdown_deadline = Some(self.context.now.monotonic + SHUTDOWN_TIMEOUT);
            self.regions.begin_shutdown();
            self.shards.begin_shutdown(&mut self.context);
            self.control.begin_shutdown(&mut self.context);
        }
    }

    /// Whether the driver may end the node after [`begin_shutdown`](Self::begin_shutdown).
    pub fn is_shutdown_complete(&self) -> bool {
        self.shutdown_deadline.is_some_and(|deadline| {
            (self.context.now.monotonic >= deadline && !self.regions.has_open_tick())
                || self.fatal_error.is_some()
                || (self.context.replication.is_synced()
                    && self.regions.is_drained()
                    && !self.context.replication.has_handover())
        })
    }
}
