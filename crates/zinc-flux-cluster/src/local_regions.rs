//! What the control plane needs from a node's regions, so that neither imports the other.

use std::time::Duration;

use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{GroupSet, NodeId};

use crate::context::Context;
use crate::delay_meter::NodeDelays;
use crate::message::RegionStatus;

/// The region replicas of this node.
pub(crate) trait LocalRegions {
    /// Lets the regions tick, because the world's creation is complete.
    fn start_world(&mut self);
    /// Hands `region` over to `successor`, if this node leads it.
    fn transfer_region(&mut self, context: &mut Context, region: RegionId, successor: NodeId);
    fn count_replicas(&self) -> usize;
    /// Removes the regions whose status may have changed since the last call.
    fn take_changed_regions(&mut self) -> GroupSet;
    fn get_status(&self, region: RegionId) -> Option<RegionStatus>;
    /// Returns the latest audit epoch that this node's replica of `region` has applied, or 0.
    fn get_epoch(&self, region: RegionId) -> u64;
    /// Returns how late the node's ticks, timers and syncs are.
    fn get_delays(&self, now: Duration) -> NodeDelays;
}
