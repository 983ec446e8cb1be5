//! One region on a remote host: its assignment, the state that it follows, and its lease.
//!
//! Invariant: the application gets `ReplicaAssigned` before any other event of the region, and `ReplicaRemoved`
//! after the outcome of its last tick.

use std::collections::VecDeque;
use std::time::Duration;

use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;

use super::context::HostContext;
use super::follower::{FollowJob, Follower};
use super::lease::HeldLease;
use super::state_reads::RegionSource;
use crate::message::host::{
    FollowMessage, HolderMessage, HostMessage, LeaderMessage, LeaderSettings, OfferRank,
    RegionOffer,
};
use crate::region::build_ledger_config;

/// A host starts at most one region that is suspected of crashing hosts per this interval, so that a crash
/// is attributed to one of them.
const SUSPECT_INTERVAL: Duration = Duration::from_secs(2);
/// A host that has resigned a region prefers another host for this long.
const RESIGNATION_DURATION: Duration = Duration::from_secs(5);

/// The state of the host that applies to all its regions.
#[derive(Default)]
pub(super) struct HostCondition {
    /// Whether the host keeps its regions only until another takes them.
    pub is_draining: bool,
    /// Whether it gives up its regions even without a successor.
    pub is_stopping: bool,
    /// Whether a tick has exceeded its timeout and has not returned.
    pub has_hung_tick: bool,
    pub next_suspect_time: Duration,
    /// The jobs that the driver has not taken, at most one per follower.
    pub jobs: VecDeque<FollowJob>,
}

/// A grant whose writer a job creates.
struct PendingGrant {
    epoch: u64,
    node: NodeId,
    settings: LeaderSettings,
    receive_time: Duration,
    /// The later messages of the lease. The storage leader limits the unanswered ones.
    messages: Vec<(NodeId, LeaderMessage)>,
}

pub(super) struct HostedRegion {
    region: RegionId,
    /// `Primary` or `Standby`, while the directory assigns the region to this host.
    pub assigned_rank: Option<OfferRank>,
    pub is_ready: bool,
    resignation_end_time: Duration,
    follower: Option<Follower>,
    grant: Option<Box<PendingGrant>>,
    pub lease: Option<Box<HeldLease>>,
    /// What the open sessions have been sent.
    pub offer: Option<RegionOffer>,
}

impl HostedRegion {
    pub fn new(region: RegionId, is_ready: bool) -> Self {
        Self {
            region,
            assigned_rank: None,
            is_ready,
            resignation_end_time: Duration::ZERO,
            follower: None,
            grant: None,
            lease: None,
            offer: None,
        }
    }

    pub fn resign_lease(&mut self, now: Duration) {
        if self.lease.is_some() {
            self.resignation_end_time = now + RESIGNATION_DURATION;
        }
    }

    pub fn handle_follow_message(
        &mut self,
        context: &mut HostContext,
        (node, follow_id): (NodeId, u64),
        message: FollowMessage,
    ) {
        let followed_term = self.follower.as_ref().map_or(0, |follower| follower.term);
        let is_current =
            |follower: &&mut Follower| (follower.node, follower.follow_id) == (node, follow_id);
        match (message, self.follower.as_mut().filter(is_current)) {
            (
                FollowMessage::Begin {
                    term,
                    byte_count,
                    is_suspect,
                },
                _,
            ) if followed_term <= term => {
                self.drop_follower(context);
                let source = RegionSource::new(self.region, context.state_reader.clone());
                self.follower = Some(Follower::new(
                    source,
                    (node, follow_id),
                    term,
                    byte_count,
                    is_suspect,
                ));
            }
            (FollowMessage::SnapshotPart(part), Some(follower)) => {
                if let Some(byte_count) = follower.add_snapshot_part(&part) {
                    let message = HostMessage::SnapshotReceived {
                        region: self.region,
                        follow_id,
                        byte_count,
                    };
                    context.sessions.send_message(node, &message);
                }
            }
            (FollowMessage::Records(records), Some(follower)) => follower.add_records(records),
            (FollowMessage::End, Some(_)) if self.grant.is_none() => self.drop_follower(context),
            _ => {}
        }
    }

    /// Frees the followed state, and declines a grant that waits for it.
    fn drop_follower(&mut self, context: &mut HostContext) {
        if let Some(follower) = self.follower.take() {
            context.account_jobs.drop_value(follower);
        }
        if let Some(grant) = self.grant.take() {
            decline_lease(context, grant.node, self.region, grant.epoch);
            for (node, message) in grant.messages {
                self.handle_lease_message(context, node, grant.epoch, message);
            }
        }
    }

    pub fn handle_lease_message(
        &mut self,
        context: &mut HostContext,
        node: NodeId,
        epoch: u64,
        message: LeaderMessage,
    ) {
        if let Some(grant) = self.grant.as_mut().filter(|grant| grant.epoch == epoch) {
            return grant.messages.push((node, message));
        }
        let held_epoch = self.get_held_epoch();
        let lease = self.lease.as_mut().filter(|_| held_epoch == Some(epoch));
        match (message, lease) {
            (LeaderMessage::Revoked { last_sequence }, Some(_)) => {
                self.end_lease(context, last_sequence)
            }
            (message, Some(lease)) => lease.handle_message(context, node, message),
            (LeaderMessage::Grant(settings), None)
                if held_epoch < Some(epoch)
                    && self.grant.is_none()
                    && (self.follower.as_ref())
                        .is_some_and(|follower| follower.node == node && follower.is_prepared) =>
            {
                self.end_lease(context, None);
                self.grant = Some(Box::new(PendingGrant {
                    epoch,
                    node,
                    settings,
                    receive_time: context.now.monotonic,
                    messages: Vec::new(),
                }));
            }
            (LeaderMessage::Grant(_) | LeaderMessage::Resume { .. }, None) => {
                decline_lease(context, node, self.region, epoch)
            }
            _ => {}
        }
    }

    pub fn end_lease(&mut self, context: &mut HostContext, last_sequence: Option<u64>) {
        if let Some(lease) = self.lease.take() {
            lease.end_lease(context, last_sequence);
        }
    }

    /// Drops everything, because the region has been removed from the world.
    pub fn abandon_region(&mut self, context: &mut HostContext) {
        self.assigned_rank = None;
        self.drop_follower(context);
        self.end_lease(context, None);
    }

    pub fn handle_session_end(&mut self, context: &mut HostContext, node: NodeId) {
        if (self.follower.as_ref()).is_some_and(|follower| follower.node == node) {
            self.drop_follower(context);
        }
        if let Some(lease) = self
            .lease
            .as_mut()
            .filter(|lease| lease.channel.node == node)
        {
            lease.channel.disconnect_leader(context.now.monotonic);
        }
    }

    pub fn finish_job(&mut self, context: &mut HostContext, job: FollowJob) {
        if let Some(Err(error)) = self
            .follower
            .as_mut()
            .map(|follower| follower.finish_job(job))
        {
            tracing::error!(region = self.region.0, error, "cannot follow a region");
            self.drop_follower(context);
        }
    }

    fn get_held_epoch(&self) -> Option<u64> {
        let epoch = self.lease.as_ref().map(|lease| lease.channel.epoch);
        epoch.or(self.grant.as_ref().map(|grant| grant.epoch))
    }

    /// Returns whether the host has nothing left to do with the region.
    pub fn is_unused(&self) -> bool {
        self.assigned_rank.is_none() && self.get_held_epoch().is_none()
    }

    /// Does everything that is due, and returns the time at which more will be.
    pub fn advance(
        &mut self,
        context: &mut HostContext,
        condition: &mut HostCondition,
    ) -> Option<Duration> {
        let now = context.now.monotonic;
        let prepare_time = self.advance_follower(context, condition);
        let can_tick = self.is_ready && !condition.is_stopping && !condition.has_hung_tick;
        let lease_timeout = self.lease.as_mut().and_then(|lease| {
            if condition.is_stopping {
                lease.recall_lease();
            }
            lease.advance(context)
        });
        let held_epoch = self.get_held_epoch();
        let is_resigning = now < self.resignation_end_time;
        let rank = match self.assigned_rank {
            _ if !can_tick || (condition.is_draining && held_epoch.is_none()) => {
                OfferRank::NotReady
            }
            Some(rank) if !condition.is_draining && !is_resigning => rank,
            _ => OfferRank::Fallback,
        };
        let offer = (!self.is_unused()).then_some(RegionOffer { rank, held_epoch });
        if std::mem::replace(&mut self.offer, offer) != offer {
            (context.sessions).broadcast_message(&HostMessage::Offer(self.region, offer));
        }
        let resignation_end_time = is_resigning.then_some(self.resignation_end_time);
        [prepare_time, lease_timeout, resignation_end_time]
            .into_iter()
            .flatten()
            .min()
    }

    /// Brings the followed state up to date, and begins a granted lease. Returns when a postponed `Prepared` is due.
    fn advance_follower(
        &mut self,
        context: &mut HostContext,
        condition: &mut HostCondition,
    ) -> Option<Duration> {
        let now = context.now.monotonic;
        let grant =
            (self.grant.as_ref()).map(|grant| (grant.epoch, build_ledger_config(&context.config)));
        match self
            .follower
            .as_mut()?
            .poll_job(&context.config, self.region, grant)
        {
            Some(job) if job.is_large(&context.config) => condition.jobs.push_back(job),
            Some(job) => self.finish_job(context, job),
            None => {}
        }
        let follower = self.follower.as_mut()?;
        if let Some(state) = follower.take_initial_state() {
            if follower.is_suspect {
                condition.next_suspect_time = now + SUSPECT_INTERVAL;
            }
            let grant = self
                .grant
                .take()
                .expect("a follower is dropped with its grant");
            let time_range_ms = grant.settings.time_range_ms.clone();
            let mut lease =
                HeldLease::new(context, grant.epoch, (grant.node, grant.settings), *state);
            lease
                .channel
                .set_time_range(grant.receive_time, time_range_ms);
            (self.follower, self.lease) = (None, Some(lease.into()));
            for (node, message) in grant.messages {
                self.handle_lease_message(context, node, grant.epoch, message);
            }
        } else if follower.is_decoded() && !follower.is_prepared {
            if follower.is_suspect {
                if now < condition.next_suspect_time {
                    return Some(condition.next_suspect_time);
                }
                condition.next_suspect_time = now + SUSPECT_INTERVAL;
            }
            follower.is_prepared = true;
            let (region, follow_id) = (self.region, follower.follow_id);
            (context.sessions)
                .send_message(follower.node, &HostMessage::Prepared { region, follow_id });
        }
        None
    }
}

/// Tells the storage leader on `node` that this host does not hold the lease of `epoch`, and never will.
pub(super) fn decline_lease(context: &mut HostContext, node: NodeId, region: RegionId, epoch: u64) {
    let message = HostMessage::Lease {
        region,
        epoch,
        message: HolderMessage::Release,
    };
    context.sessions.send_message(node, &message);
}
