//! Chooses the host that is to take a region's lease next, from the offers of the hosts, and prepares it.

use std::time::Duration;

use zinc_flux_ledger::{HostId, RegionId, RegionState};

use super::follower::Follower;
use super::replica_parts::ReplicaParts;
use crate::context::Context;
use crate::host_sessions::SessionId;
use crate::message::host::OfferRank;

/// The first offer for a region without a host waits this long for that of its primary.
const PRIMARY_TIMEOUT: Duration = Duration::from_millis(200);
/// A host that has failed with a region gets no new grant of it for this long.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The standby of a region with a snapshot of this size follows its log.
const MIN_FOLLOWED_BYTES: usize = 1 << 20;
const SIZE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct SuccessorSelector {
    pub follower: Option<Follower>,
    /// Whether the region is large enough for a standby to follow it, and when that is measured again.
    is_large: bool,
    size_check_time: Duration,
    /// A host other than the primary is not chosen before this time.
    standby_time: Duration,
    /// When the move to a better host may begin, while the holder still ticks.
    move_time: Option<Duration>,
    /// Whether no host offered or held the region at the last call.
    lacks_offers: bool,
    /// The host that has failed last, and when it may be chosen again.
    failed_host: Option<(HostId, Duration)>,
    /// When [`advance`](Self::advance) needs another call.
    pub next_timeout: Option<Duration>,
}

impl SuccessorSelector {
    pub fn record_failure(&mut self, now: Duration, host: HostId) {
        self.failed_host = Some((host, now + RETRY_DELAY));
    }

    /// Returns the host that is prepared, and better than the `holder`. There is none unless the region `may_tick`.
    pub fn advance(
        &mut self,
        context: &mut Context,
        term: u64,
        parts: &mut ReplicaParts,
        holder: Option<(HostId, OfferRank)>,
        may_tick: bool,
    ) -> Option<HostId> {
        let (now, region) = (context.now.monotonic, parts.state.get_id());
        self.failed_host.take_if(|entry| entry.1 <= now);
        let candidate = (self.select_candidate(context, region, holder.map(|entry| entry.0)))
            .filter(|_| may_tick);
        let is_successor =
            candidate.is_some_and(|(_, rank)| holder.is_none_or(|held| rank < held.1));
        let is_planned = is_successor && holder.is_some_and(|held| held.1 != OfferRank::NotReady);
        self.move_time = is_planned
            .then(|| (self.move_time).unwrap_or_else(|| context.move_pacer.reserve_time(now)));
        let is_successor = is_successor && self.move_time.is_none_or(|time| time <= now);
        let candidate = candidate.filter(|_| is_successor || self.is_large(now, parts.state));
        let follower_timeout = self.advance_follower(
            context,
            term,
            parts,
            candidate.map(|entry| entry.0),
            is_successor,
        );
        let timeouts = [
            follower_timeout,
            self.failed_host.map(|entry| entry.1),
            self.move_time.filter(|&time| time > now),
            Some(self.standby_time).filter(|&time| time > now),
        ];
        self.next_timeout = timeouts.into_iter().flatten().min();
        let follower = self.follower.as_ref()?;
        (is_successor && follower.is_prepared()).then_some(follower.host)
    }

    /// Returns the best host besides the `holder`.
    fn select_candidate(
        &mut self,
        context: &Context,
        region: RegionId,
        holder: Option<HostId>,
    ) -> Option<((SessionId, HostId), OfferRank)> {
        let (now, sessions) = (context.now.monotonic, &context.host_sessions);
        let excluded_hosts = [holder, self.failed_host.map(|entry| entry.0)];
        let offers = sessions.iter_offers(region).filter_map(|(session, offer)| {
            let host = sessions.get_session(session)?.descriptor.id;
            let is_eligible =
                offer.rank != OfferRank::NotReady && !excluded_hosts.contains(&Some(host));
            is_eligible.then_some(((session, host), offer.rank))
        });
        // Without a holder, a host that is already being prepared ends the pause soonest.
        let best = offers.min_by_key(|&((session, _), rank)| {
            let is_other =
                (self.follower.as_ref()).is_none_or(|follower| follower.session != session);
            (is_other && holder.is_none(), rank, is_other)
        });
        if std::mem::replace(&mut self.lacks_offers, best.is_none() && holder.is_none())
            && best.is_some()
        {
            self.standby_time = now + PRIMARY_TIMEOUT;
        }
        best.filter(|&(_, rank)| rank == OfferRank::Primary || now >= self.standby_time)
    }

    fn is_large(&mut self, now: Duration, state: &RegionState) -> bool {
        if !self.is_large && now >= self.size_check_time {
            self.is_large = state.capture_snapshot().estimate_bytes() >= MIN_FOLLOWED_BYTES;
            self.size_check_time = now + SIZE_CHECK_INTERVAL;
        }
        self.is_large
    }

    /// Makes `candidate` the follower, and returns when that needs another call.
    fn advance_follower(
        &mut self,
        context: &mut Context,
        term: u64,
        parts: &mut ReplicaParts,
        candidate: Option<(SessionId, HostId)>,
        is_successor: bool,
    ) -> Option<Duration> {
        let is_suspect = is_successor && parts.failures.is_suspect();
        if self.follower.as_ref().is_some_and(|follower| {
            candidate != Some((follower.session, follower.host))
                || follower.is_suspect != is_suspect
        }) {
            self.stop_following(context);
        }
        let candidate = candidate?;
        let follower = self.follower.get_or_insert_with(|| {
            let committed = (&**parts.state, parts.backlog);
            Follower::new(
                context,
                parts.snapshot_jobs,
                committed,
                candidate,
                term,
                is_suspect,
            )
        });
        follower
            .advance(context, is_successor)
            .unwrap_or_else(|cause| {
                let (region, host) = (parts.state.get_id(), candidate.1);
                tracing::warn!(region = region.0, %host, cause, "cannot prepare a host");
                self.record_failure(context.now.monotonic, host);
                self.stop_following(context);
                // Another host may be chosen at once.
                Some(context.now.monotonic)
            })
    }

    pub fn stop_following(&mut self, context: &mut Context) {
        if let Some(follower) = self.follower.take() {
            follower.stop_following(context);
        }
    }
}
