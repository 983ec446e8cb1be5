//! Lends the regions of a remote host to its application, one tick at a time.
//!
//! Invariant: a tick is appended only in the lease in which it began.

use zinc_flux_ledger::RegionId;

use super::HostCore;
use super::context::HostContext;
use super::lease::HeldLease;
use crate::config::Now;
use crate::event::CommitId;
use crate::message::host::HostMessage;
use crate::region::{Checkout, RegionCheckout, RegionTick, SealedRegionTick, TickError};

impl HostCore {
    /// Credits the inbound transfers of `region` and lends its state to the application for one tick.
    pub fn begin_tick(&mut self, now: Now, region: RegionId) -> Result<RegionTick, TickError> {
        Ok(self.check_out_region(now, region)?.begin_tick())
    }

    /// The part of [`begin_tick`](Self::begin_tick) that needs the host.
    pub fn check_out_region(
        &mut self,
        now: Now,
        region: RegionId,
    ) -> Result<RegionCheckout, TickError> {
        self.context.set_time(now);
        let lease = (self.regions.get_mut(region)).and_then(|hosted| hosted.lease.as_mut());
        let lease = lease.ok_or(TickError::NotLeader { region })?;
        let (leader, start) = lease.check_out_leader(&mut self.context)?;
        Ok((self.checkouts).begin_checkout(leader, lease.channel.epoch, start))
    }

    /// Queues the record of `tick` for its storage leader, without waiting for its commit. After an error
    /// the tick is discarded.
    pub fn commit_tick(&mut self, now: Now, tick: SealedRegionTick) -> Result<CommitId, TickError> {
        let SealedRegionTick {
            checkout,
            cost,
            tick,
        } = tick;
        let region = checkout.region;
        let error = TickError::NotLeader { region };
        let (lease, context) = self.end_checkout(now, checkout).ok_or(error)?;
        let result = match tick {
            Some(tick) => lease.stage_tick(context, tick, cost),
            None => {
                lease.report_tick_failure(context, checkout.tick, false);
                lease.release_lease(context);
                None
            }
        };
        let stall_deadline = lease.get_stall_deadline();
        self.regions.schedule_timer(region, stall_deadline);
        if result.is_none_or(|(_, requires_advance)| requires_advance) {
            self.regions.mark_dirty(region);
        }
        Ok(result.ok_or(error)?.0)
    }

    /// Rolls `tick` back. Repeated calls with `has_panicked` make the storage leader pause the region.
    pub fn abort_tick(&mut self, now: Now, tick: RegionTick, has_panicked: bool) {
        let RegionTick { checkout, tick } = tick;
        let Some((lease, context)) = self.end_checkout(now, checkout) else {
            return;
        };
        if has_panicked || tick.is_poisoned() {
            lease.report_tick_failure(context, checkout.tick, false);
        }
        match tick.is_poisoned() {
            true => lease.release_lease(context),
            false => lease.return_leader(tick.roll_back()),
        }
        self.regions.mark_dirty(checkout.region);
    }

    fn end_checkout(
        &mut self,
        now: Now,
        checkout: Checkout,
    ) -> Option<(&mut HeldLease, &mut HostContext)> {
        self.context.set_time(now);
        (self.checkouts).end_checkout(self.context.now.monotonic, checkout);
        self.find_lease(checkout)
    }

    /// Returns the lease that issued `checkout`, if it has not been released.
    fn find_lease(&mut self, checkout: Checkout) -> Option<(&mut HeldLease, &mut HostContext)> {
        let lease = self.regions.get_mut(checkout.region)?.lease.as_mut()?;
        (lease.channel.epoch == checkout.term && lease.has_writer())
            .then_some((lease, &mut self.context))
    }

    /// A hung tick usually blocks the loop that ticks the host's other regions too, so the host offers
    /// none of them until it returns. A tick that is as slow as its predecessor may still commit.
    pub(super) fn detect_hung_ticks(&mut self) {
        let (now, timeout) = (
            self.context.now.monotonic,
            self.context.config.open_tick_timeout,
        );
        while self.checkouts.poll_overdue_tick(now, timeout).is_some() {}
        let mut has_hung_tick = false;
        for checkout in self.checkouts.list_hung_ticks() {
            if self.checkouts.is_expected_to_return(now, checkout) {
                continue;
            }
            has_hung_tick = true;
            if let Some((lease, context)) = self.find_lease(checkout) {
                lease.report_tick_failure(context, checkout.tick, true);
                lease.release_lease(context);
            }
        }
        if std::mem::replace(&mut self.condition.has_hung_tick, has_hung_tick) != has_hung_tick {
            let is_draining = has_hung_tick || self.condition.is_draining;
            (self.context.sessions).broadcast_message(&HostMessage::Draining(is_draining));
            self.regions.update_all(|_, _| {});
        }
    }
}
