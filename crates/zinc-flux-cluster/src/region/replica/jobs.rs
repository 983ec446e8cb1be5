//! Starts and finishes the [state jobs](crate::region::state_jobs) and the
//! [apply jobs](crate::region::apply_jobs) of one replica.
//!
//! Invariant: a replica has at most one job of either kind, and applies no record itself while that runs.
//! A blocked replica has a state job, and takes no commit, so it waits for at most two.

use std::sync::Arc;

use zinc_flux_ledger::{AppliedRecord, RegionState};
use zinc_flux_replication::GroupEvent;

use super::{NodeCondition, OrderedInput, Replica, SharedResources, handle_applied};
use crate::context::Context;
use crate::error::FatalError;
use crate::message::get_group_id;
use crate::region::apply_jobs::Loan;
use crate::region::background_job::JobClass;
use crate::region::lease::EventHistory;
use crate::region::state_jobs::{StateJob, StateOutput, StateTask, is_job_worthwhile};
use crate::region::writer::build_ledger_config;

/// A backlog needs a job from one byte per this many of `min_state_job_value_count` values.
const VALUES_PER_BACKLOG_BYTE: usize = 2;
/// Freeing an account takes about as long as copying this many values.
const VALUES_PER_ACCOUNT: usize = 64;

pub(super) struct RunningJob {
    id: u64,
    is_takeover: bool,
    /// The epoch up to which the replica has released its cut snapshots since the job's clone.
    released_epoch: u64,
}

impl Replica {
    fn start_job(&mut self, shared: &mut SharedResources, task: StateTask) {
        self.job = Some(Box::new(RunningJob {
            is_takeover: matches!(task, StateTask::CreateLeader(_)),
            id: shared.state_jobs.start_job(self.state.clone(), task),
            released_epoch: 0,
        }));
    }

    /// Returns whether a job applies the backlog, and starts one if the backlog needs it.
    pub(super) fn delegate_backlog(
        &mut self,
        context: &Context,
        shared: &mut SharedResources,
    ) -> bool {
        if self.backlog.get_records().is_empty() {
            return false;
        }
        let permits_job = !self.is_discarded && shared.backlogs.permits_jobs();
        (self.job).take_if(|job| job.is_takeover || !(permits_job || self.is_blocked));
        let min_bytes = context.config.min_state_job_value_count / VALUES_PER_BACKLOG_BYTE;
        if self.job.is_none()
            && permits_job
            && self.backlog.count_bytes() >= min_bytes
            && is_job_worthwhile(&context.config, &self.state)
        {
            self.configure_state();
            self.start_job(
                shared,
                StateTask::Apply(self.backlog.get_records().to_vec()),
            );
        }
        if self.job.is_some() {
            (self.backlog).cancel_apply(&mut shared.backlogs, self.state.get_id());
        }
        self.job.is_some()
    }

    /// Returns whether the leadership waits for a job, and starts one if the takeover needs it.
    pub(super) fn delegate_takeover(
        &mut self,
        context: &Context,
        shared: &mut SharedResources,
    ) -> bool {
        if self.job.is_none() && is_job_worthwhile(&context.config, &self.state) {
            self.start_job(
                shared,
                StateTask::CreateLeader(build_ledger_config(&context.config)),
            );
        }
        self.job.is_some()
    }

    /// Drops the job and the waiting events that belong to a term which has ended.
    pub(super) fn forget_term(&mut self) {
        self.job.take_if(|job| job.is_takeover);
        self.waiting_inputs.retain(|input| {
            use GroupEvent::{LeadershipAcquired, ReadReady};
            !matches!(
                input,
                OrderedInput::Event(LeadershipAcquired { .. } | ReadReady { .. })
            )
        });
    }

    /// Applies every record under the lock from now on, until the state is replaced.
    pub fn abandon_jobs(
        &mut self,
        context: &mut Context,
        shared: &mut SharedResources,
    ) -> Result<(), FatalError> {
        (self.job, self.is_discarded) = (None, true);
        self.apply_backlog(context, shared)
    }

    /// Replaces the state, after [`abandon_jobs`](Self::abandon_jobs).
    pub fn replace_state(
        &mut self,
        context: &Context,
        shared: &mut SharedResources,
        state: RegionState,
    ) {
        self.event_history = EventHistory::new(&state);
        shared.cut_retention.detach_snapshots(&self.state);
        let previous_state = std::mem::replace(&mut *self.state, state);
        self.is_discarded = false;
        if previous_state.get_accounts().len()
            >= context.config.min_state_job_value_count / VALUES_PER_ACCOUNT
        {
            (shared.state_jobs).start_job(previous_state, StateTask::Drop);
        }
    }

    pub fn release_cut_snapshots(&mut self, last_epoch: u64) {
        self.state.release_cut_snapshots(last_epoch);
        if let Some(job) = &mut self.job {
            job.released_epoch = job.released_epoch.max(last_epoch);
        }
    }

    /// Uses the result of `job`, unless the replica no longer waits for it.
    pub fn finish_job(
        &mut self,
        context: &mut Context,
        condition: NodeCondition,
        shared: &mut SharedResources,
        job: StateJob,
    ) -> Result<(), FatalError> {
        let Some(running_job) = self.job.take_if(|running_job| running_job.id == job.id) else {
            return Ok(());
        };
        let region = job.region;
        match job.into_output()? {
            StateOutput::Applied(state, summaries) => {
                let previous_state = std::mem::replace(&mut *self.state, *state);
                (shared.state_jobs).start_job(previous_state, StateTask::Drop);
                self.state.release_cut_snapshots(running_job.released_epoch);
                self.handle_job_summaries(context, shared, &summaries);
                self.send_released_responses(context);
            }
            StateOutput::Leader(leader) => {
                if let Some(term) = self.elected_term
                    && context.is_replicated(get_group_id(region))
                {
                    self.begin_leadership(context, condition, Some(leader), term);
                }
            }
            StateOutput::Dropped => {}
        }
        if self.is_blocked {
            return self.apply_backlog(context, shared);
        }
        if !self.backlog.get_records().is_empty() && !self.delegate_backlog(context, shared) {
            (self.backlog).schedule_apply(context, &mut shared.backlogs, region, false);
        }
        Ok(())
    }

    /// Removes the records that a job has applied from the backlog, and acts on their contents.
    fn handle_job_summaries(
        &mut self,
        context: &mut Context,
        shared: &mut SharedResources,
        summaries: &[AppliedRecord],
    ) {
        (self.backlog).remove_records(&mut shared.backlogs, summaries.len());
        for applied in summaries {
            let cuts = (
                &mut shared.cut_retention,
                &mut shared.snapshot_jobs,
                self.is_primary_copy,
            );
            let readers = (self.leadership.as_deref_mut(), &mut self.event_history);
            handle_applied(context, cuts, readers, &mut self.state, applied);
        }
    }

    /// Returns whether an apply job has the backlog or will get it, and asks for one if it is needed.
    pub(super) fn request_apply_job(
        &mut self,
        context: &Context,
        shared: &mut SharedResources,
    ) -> bool {
        if self.state.has_loan() {
            return true;
        }
        let min_job_bytes = context.config.min_apply_job_bytes;
        if !self.awaits_apply_job
            && self
                .backlog
                .needs_apply_job(&shared.backlogs, min_job_bytes)
        {
            self.awaits_apply_job = true;
            shared.apply_job_regions.push(self.state.get_id());
        }
        self.awaits_apply_job
    }

    /// Lends the state to the apply job that was requested, unless the backlog has been applied since,
    /// or a state job has it.
    pub fn begin_loan(
        &mut self,
        shared: &mut SharedResources,
        class: JobClass,
    ) -> Option<Arc<Loan>> {
        let was_requested = std::mem::take(&mut self.awaits_apply_job);
        if !was_requested || self.job.is_some() || self.backlog.get_records().is_empty() {
            return None;
        }
        self.configure_state();
        (self.backlog).cancel_apply(&mut shared.backlogs, self.state.get_id());
        Some(
            self.state
                .begin_loan(self.backlog.get_records().to_vec(), class),
        )
    }

    /// Takes the state back from its apply job, if it has one, and schedules the remaining records.
    pub fn end_loan(
        &mut self,
        context: &mut Context,
        shared: &mut SharedResources,
    ) -> Result<(), FatalError> {
        let Some(summaries) = self.state.end_loan().transpose()? else {
            return Ok(());
        };
        self.handle_job_summaries(context, shared, &summaries);
        let region = self.state.get_id();
        self.send_released_responses(context);
        if self.backlog.get_records().is_empty() || self.has_delegated_commits() {
            (self.backlog).cancel_apply(&mut shared.backlogs, region);
        } else {
            // A leader may have responses that wait for these records.
            let is_urgent = self.leadership.is_some();
            (self.backlog).schedule_apply(context, &mut shared.backlogs, region, is_urgent);
        }
        Ok(())
    }
}
