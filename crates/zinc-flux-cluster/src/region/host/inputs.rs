//! Passes commits, other events and requests to a replica, in the order of its log.
//!
//! Invariant: an input that reads the state is handled after every earlier commit is applied. While a
//! job applies them, it waits with the inputs behind it. The end of a term never waits, so a deposed
//! leader proposes nothing.

use std::ops::Range;

use bytes::Bytes;
use zinc_flux_blob::BlobId;
use zinc_flux_ledger::{RegionId, RegionState};
use zinc_flux_replication::{GroupEvent, LogId};

use super::RegionHost;
use crate::context::Context;
use crate::error::FatalError;
use crate::event::HostEventKind;
use crate::message::{AnyRegionRequest, RegionPeerRequest, RequestError, get_group_id};
use crate::region::account_cache::{TableKind, is_large_table};
use crate::region::apply_jobs::ApplyJob;
use crate::region::background_job::{JobClass, JobKind, RegionJob};
use crate::region::failure::FailureHistory;
use crate::region::replica::{OrderedInput, Replica};
use crate::region::snapshot_jobs::SnapshotUse;
use crate::request::ReplyTo;

/// Beyond this many waiting inputs, a request is refused with `Overloaded`.
const MAX_WAITING_INPUT_COUNT: usize = 4096;

impl RegionHost {
    /// Handles a commit, or postpones it if it has writes and the budget is spent.
    fn receive_commit(
        &mut self,
        context: &mut Context,
        region: RegionId,
        record: (LogId, Bytes),
    ) -> Result<(), FatalError> {
        if let Some(replica) = self.replicas.get_mut(region)
            && (!replica.postponed_commits.is_empty()
                || (context.slices.get_budget() == 0
                    && replica.get_next_apply_cost(context, &self.shared) > 0))
        {
            replica.postponed_commits.push_back(record);
            context.slices.postpone_apply(region);
            return Ok(());
        }
        self.handle_commit(context, region, record)
    }

    fn pop_postponed_commit(&mut self, region: RegionId) -> Option<(LogId, Bytes)> {
        let replica = self.replicas.get_mut(region)?;
        (replica.postponed_commits).pop_front_if(|_| !replica.is_blocked)
    }

    /// Gives the next waiting region its turn in the current slice. Returns whether there was one.
    pub fn begin_next_turn(&mut self, context: &mut Context) -> Result<bool, FatalError> {
        let Some(region) = context.slices.poll_applying_region() else {
            let region = context.slices.poll_executing_region();
            return Ok(region
                .inspect(|&region| _ = self.replicas.mark_dirty(region))
                .is_some());
        };
        while context.slices.get_budget() > 0
            && let Some(record) = self.pop_postponed_commit(region)
        {
            self.handle_commit(context, region, record)?;
        }
        if let Some(replica) = self.replicas.get_mut(region)
            && !replica.is_blocked
            && (!replica.postponed_commits.is_empty()
                || replica.apply_backlog_slice(context, &mut self.shared)?)
        {
            context.slices.postpone_apply(region);
        }
        Ok(true)
    }

    fn handle_commit(
        &mut self,
        context: &mut Context,
        region: RegionId,
        record: (LogId, Bytes),
    ) -> Result<(), FatalError> {
        let now = context.now.monotonic;
        let Some(replica) = self.replicas.get_mut(region) else {
            return Ok(());
        };
        if let Some(start) = replica.tick_outcomes.get_unresolved_start() {
            self.commit_latency.record_sample(now - start.time);
            if let Some(lateness) = start.lateness {
                (self.delay_meters).record_tick(now, now - start.time + lateness);
            }
        }
        let is_busy = self.frame_clock.is_busy(now);
        replica.handle_commit(context, &mut self.shared, record, is_busy)?;
        if replica.elected_term.is_some() {
            self.replicas.mark_dirty(region);
        }
        Ok(())
    }

    pub fn handle_event(
        &mut self,
        context: &mut Context,
        region: RegionId,
        event: GroupEvent,
    ) -> Result<(), FatalError> {
        match event {
            GroupEvent::LeadershipLost { .. } | GroupEvent::RouteChanged { .. } => {
                self.apply_backlog(context, region)?;
            }
            GroupEvent::StateLoaded { .. } | GroupEvent::ReplicaRemoved { .. } => {
                if let Some(replica) = self.replicas.get_mut(region) {
                    replica.abandon_jobs(context, &mut self.shared)?;
                }
                self.resume_inputs(context, region)?;
                self.apply_backlog(context, region)?;
            }
            GroupEvent::ReadReady { .. } if self.prepare_read(context, region)? => {
                if let Some(replica) = self.replicas.mark_dirty(region) {
                    replica.push_waiting_read(OrderedInput::Event(event));
                }
                return Ok(());
            }
            _ => {
                if !matches!(
                    event,
                    GroupEvent::Committed { .. } | GroupEvent::ReadReady { .. }
                ) {
                    self.apply_backlog(context, region)?;
                }
                if let Some(replica) = self.find_blocked_replica(region) {
                    replica.waiting_inputs.push_back(OrderedInput::Event(event));
                    return Ok(());
                }
            }
        }
        if let GroupEvent::Committed { id, data, .. } = event {
            return self.receive_commit(context, region, (id, data));
        }
        match (event, self.replicas.mark_dirty(region)) {
            (
                GroupEvent::StateLoaded {
                    index,
                    data,
                    decoded,
                    ..
                },
                _,
            ) => {
                let result = match decoded {
                    Some(state) => *state.downcast().expect("a region's state was decoded"),
                    None => RegionState::decode_snapshot(&data),
                };
                let state = result.map_err(|source| FatalError::InvalidSnapshot {
                    region,
                    index,
                    source,
                })?;
                self.load_state(context, region, state);
            }
            (GroupEvent::LeadershipAcquired { term, .. }, Some(replica)) => {
                replica.elected_term = Some(term);
                (self.recovery_reporter).observe_leadership(&replica.state, term);
            }
            (GroupEvent::LeadershipLost { .. }, Some(replica)) => replica.end_leadership(context),
            (GroupEvent::ReadReady { token, .. }, Some(replica)) => {
                if let Some(leadership) = &mut replica.leadership {
                    leadership.finish_reads(context, &replica.state, token);
                }
            }
            (GroupEvent::SnapshotRequested { request }, Some(replica)) => {
                // Every replica of a growing region takes snapshots to compact its log.
                (self.large_regions).update_timeouts(context, region, Some(&replica.state));
                let (jobs, snapshot) = (
                    &mut self.shared.snapshot_jobs,
                    replica.state.capture_snapshot(),
                );
                jobs.start_job(context, snapshot, SnapshotUse::Replication(request));
            }
            (GroupEvent::ReplicaRemoved { .. }, Some(replica)) => {
                replica.discard_history(context);
                if is_large_table(replica.state.get_accounts()) {
                    (context.account_jobs).drop_value(replica.state.get_accounts().clone());
                }
                context.account_cache.forget_region(region);
                self.shared.cut_retention.detach_snapshots(&replica.state);
                self.replicas.remove(region);
                if context.routes.get_view().removals.is_deleted(region) {
                    FailureHistory::delete_history(context, region);
                }
                (self.large_regions).update_timeouts(context, region, None);
                context.emit_event(region, HostEventKind::ReplicaRemoved);
            }
            _ => {}
        }
        Ok(())
    }

    fn load_state(&mut self, context: &mut Context, region: RegionId, mut state: RegionState) {
        (state.get_account_pager()).set_packing_threshold(context.config.min_packed_account_bytes);
        let (cache, key) = (&mut context.account_cache, (region, TableKind::Committed));
        cache.forget_region(region);
        cache.record_table(&context.config, key, state.get_accounts());
        (self.large_regions).update_timeouts(context, region, Some(&state));
        if let Some(replica) = self.replicas.mark_dirty(region) {
            replica.discard_history(context);
            replica.replace_state(context, &mut self.shared, state);
            return;
        }
        let failures = self.recovered_failures.remove(&region).unwrap_or_default();
        (self.replicas).insert(region, Replica::new(context, state, failures));
        context.emit_event(region, HostEventKind::ReplicaAssigned);
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        region: RegionId,
        request: AnyRegionRequest,
    ) -> Result<(), FatalError> {
        // Commands and deliveries run on the speculative state. An audit reaches all regions at once,
        // and its cut is read only after the marker is applied.
        use RegionPeerRequest::{Deliver, TakeCut};
        let is_delegating = (self.replicas.get(region)).is_some_and(Replica::has_waiting_reads);
        match &request {
            AnyRegionRequest::Peer(TakeCut(..)) => {}
            AnyRegionRequest::Peer(Deliver(_)) if is_delegating => {}
            // A snapshot's reader has its epoch from the cut's report, which followed the marker's apply.
            _ if is_delegating && request.get_snapshot_range().is_some() => {}
            _ if !request.get_commands().is_empty() => {
                if let Some(replica) = self.replicas.get_mut(region).filter(|_| !is_delegating) {
                    replica.apply_backlog_part(context, &mut self.shared, usize::MAX)?;
                }
            }
            _ => {
                // Postponed commits may go to a job only now. A waiting read would miss `start_cut_read`.
                let awaits_commit_job =
                    self.prepare_read(context, region)? && request.get_snapshot_range().is_none();
                if let Some(replica) = self.replicas.mark_dirty(region)
                    && (awaits_commit_job || replica.is_blocked)
                {
                    let input = OrderedInput::Request(reply_to, request);
                    if replica.waiting_inputs.len() + replica.waiting_reads.len()
                        >= MAX_WAITING_INPUT_COUNT
                    {
                        context.respond(reply_to, Err(RequestError::Overloaded));
                    } else if awaits_commit_job {
                        replica.push_waiting_read(input);
                    } else {
                        replica.waiting_inputs.push_back(input);
                    }
                    return Ok(());
                }
            }
        }
        if let Some((epoch, range)) = request.get_snapshot_range() {
            let digest = request.get_snapshot_digest();
            if self.start_cut_read(context, reply_to, (region, epoch), range, digest) {
                return Ok(());
            }
            context.send_former_nodes(reply_to, region);
        }
        match self.replicas.mark_dirty(region) {
            Some(replica) => replica.handle_request(context, reply_to, request),
            None => context.redirect_origin(reply_to, get_group_id(region)),
        }
        Ok(())
    }

    /// Returns whether this node retains the snapshot. A cut is committed, so any such node may answer.
    fn start_cut_read(
        &mut self,
        context: &mut Context,
        reply_to: ReplyTo,
        (region, epoch): (RegionId, u64),
        range: Range<usize>,
        digest: Option<BlobId>,
    ) -> bool {
        let mut state = (self.replicas.get_mut(region)).map(|replica| &mut *replica.state);
        let retention = &mut self.shared.cut_retention;
        let Some(snapshot) = retention.find_snapshot(region, state.as_deref(), epoch) else {
            return false;
        };
        if range.end < usize::MAX {
            // A download in parts may outlast the retention.
            retention.renew_epoch(context.now.monotonic, epoch);
        }
        if let Some(state) = &mut state {
            state.record_cut_read(epoch);
        }
        let read = SnapshotUse::Read(reply_to, range, digest);
        (self.shared.snapshot_jobs).start_cut_job(context, snapshot, read, (region, epoch));
        true
    }

    fn handle_postponed_commits(
        &mut self,
        context: &mut Context,
        region: RegionId,
    ) -> Result<(), FatalError> {
        while let Some(record) = self.pop_postponed_commit(region) {
            self.handle_commit(context, region, record)?;
        }
        Ok(())
    }

    /// Like [`apply_backlog`](Self::apply_backlog), but leaves to commit jobs what they have. Returns
    /// whether a read must join those that wait for them.
    fn prepare_read(
        &mut self,
        context: &mut Context,
        region: RegionId,
    ) -> Result<bool, FatalError> {
        self.handle_postponed_commits(context, region)?;
        let Some(replica) = self.replicas.get_mut(region) else {
            return Ok(false);
        };
        if !replica.has_delegated_commits() {
            replica.apply_backlog(context, &mut self.shared)?;
        }
        Ok(!replica.is_blocked && replica.has_waiting_reads())
    }

    /// Applies every record of `region` that has committed, or blocks its replica.
    fn apply_backlog(&mut self, context: &mut Context, region: RegionId) -> Result<(), FatalError> {
        self.handle_postponed_commits(context, region)?;
        match self.replicas.get_mut(region) {
            Some(replica) => replica.apply_backlog(context, &mut self.shared),
            None => Ok(()),
        }
    }

    fn find_blocked_replica(&mut self, region: RegionId) -> Option<&mut Replica> {
        (self.replicas.get_mut(region)).filter(|replica| replica.is_blocked)
    }

    /// Handles the waiting inputs of `region` again, so that they wait anew if one blocks it.
    fn resume_inputs(&mut self, context: &mut Context, region: RegionId) -> Result<(), FatalError> {
        let Some(replica) = self.replicas.mark_dirty(region) else {
            return Ok(());
        };
        if !replica.postponed_commits.is_empty() {
            context.slices.postpone_apply(region);
        }
        for input in std::mem::take(&mut replica.waiting_inputs) {
            match input {
                OrderedInput::Event(event) => self.handle_event(context, region, event)?,
                OrderedInput::Request(reply_to, request) => {
                    self.handle_request(context, reply_to, region, request)?
                }
            }
        }
        Ok(())
    }

    pub fn finish_job(&mut self, context: &mut Context, job: RegionJob) -> Result<(), FatalError> {
        match job.0 {
            JobKind::Account(job) => self.finish_account_job(context, job),
            JobKind::Apply(job) => {
                job.run();
                for loan in &job.loans {
                    if let Some(replica) = self.replicas.get_mut(loan.get_region())
                        && replica.state.is_current_loan(loan)
                    {
                        let has_delegated_commits = replica.has_delegated_commits();
                        replica.end_loan(context, &mut self.shared)?;
                        if has_delegated_commits {
                            self.replicas.mark_dirty(loan.get_region());
                        }
                    }
                }
            }
            JobKind::Snapshot(job) => job.finish(context),
            JobKind::Validation(mut job) => {
                job.run();
                self.replicas.mark_dirty(job.region);
            }
            JobKind::State(job) => {
                let region = job.region;
                if let Some(replica) = self.replicas.get_mut(region) {
                    replica.finish_job(context, self.condition, &mut self.shared, job)?;
                    self.resume_inputs(context, region)?;
                }
            }
        }
        Ok(())
    }

    pub fn poll_background_job(&mut self, context: &mut Context) -> Option<RegionJob> {
        if let Some(job) = self.poll_apply_job(JobClass::Commit) {
            return Some(RegionJob(JobKind::Apply(job)));
        }
        let state_job = (self
            .shared
            .validation_jobs
            .pop_front()
            .map(JobKind::Validation))
        .or_else(|| self.shared.state_jobs.poll_job().map(JobKind::State));
        let poll_snapshot_job = || self.shared.snapshot_jobs.poll_job().map(JobKind::Snapshot);
        let job = (state_job.or_else(poll_snapshot_job))
            .or_else(|| self.poll_account_job(context).map(JobKind::Account));
        (job.or_else(|| self.poll_apply_job(JobClass::Apply).map(JobKind::Apply))).map(RegionJob)
    }

    fn poll_apply_job(&mut self, class: JobClass) -> Option<ApplyJob> {
        let regions = match class {
            JobClass::Commit => &mut self.shared.commit_job_regions,
            _ => &mut self.shared.apply_job_regions,
        };
        let mut loans = Vec::new();
        for region in std::mem::take(regions) {
            if let Some(replica) = self.replicas.get_mut(region)
                && let Some(loan) = replica.begin_loan(&mut self.shared, class)
            {
                // Leaders go first, because their next frame recalls the state.
                let index = if replica.leadership.is_some() {
                    0
                } else {
                    loans.len()
                };
                loans.insert(index, loan);
            }
        }
        (!loans.is_empty()).then_some(ApplyJob { class, loans })
    }
}
