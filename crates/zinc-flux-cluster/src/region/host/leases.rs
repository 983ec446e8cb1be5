//! Passes the messages of remote hosts to the leaders of their regions.

use zinc_flux_ledger::RegionId;

use super::RegionHost;
use crate::context::Context;
use crate::host_sessions::SessionId;
use crate::message::host::HolderMessage;
use crate::region::lease::LeaseManager;

impl RegionHost {
    fn mark_leases_dirty(&mut self, region: RegionId) -> Option<&mut LeaseManager> {
        self.mark_leader_dirty(region)?.leases.as_deref_mut()
    }

    /// A node that does not lead `region` drops `message`, because the leader will ask for it again.
    pub fn handle_holder_message(
        &mut self,
        context: &mut Context,
        session: SessionId,
        (region, epoch): (RegionId, u64),
        message: HolderMessage,
    ) {
        let is_record = matches!(message, HolderMessage::Append(_));
        if let Some(leases) = self.mark_leases_dirty(region)
            && !leases.push_message(session, epoch, message)
        {
            context.metrics.stale_record_count += u64::from(is_record);
        }
    }

    /// Takes `SnapshotReceived` with its `byte_count`, or `Prepared` without one.
    pub fn handle_follower_progress(
        &mut self,
        context: &Context,
        (region, follow_id): (RegionId, u64),
        byte_count: Option<u64>,
    ) {
        if let Some(leases) = self.mark_leases_dirty(region) {
            leases.handle_follower_progress(context.now.monotonic, follow_id, byte_count);
        }
    }

    /// Makes the leaders advance whose regions have other offers.
    pub fn dispatch_offer_changes(&mut self, context: &mut Context) {
        for region in context.host_sessions.take_changed_regions() {
            self.replicas.mark_dirty(region);
        }
    }
}
