//! A leader that is busy with commands leaves its committed records to a job, and meanwhile executes
//! the next commands on its speculative state. See `journal/command-path.md`.
//!
//! Invariant: the frames and the responses of such a record leave only after the state has applied it.
//! A read waits for the records that had committed when it arrived, and for no later one. The replica
//! advances between two jobs, so neither frames nor reads starve. A record that changes the links is applied alone.

use super::{OrderedInput, Replica, SharedResources};
use crate::context::Context;
use crate::error::FatalError;
use crate::message::get_group_id;
use crate::region::backlog::LARGE_RECORD_BYTES;
use crate::region::commit_queue::CommitQueue;
use zinc_flux_replication::GroupEvent;

impl Replica {
    fn get_commit_queue(&self) -> Option<&CommitQueue> {
        Some(&self.leadership.as_ref()?.server.commit_queue)
    }

    /// Returns the log index of the latest record that is left to commit jobs, if there is one.
    fn find_delegated_index(&self) -> Option<u64> {
        let indexes = self.get_commit_queue()?.get_unapplied_indexes()?;
        (!self.is_blocked).then_some(*indexes.end())
    }

    /// Returns whether commit jobs apply the backlog. The replica must then advance after each.
    pub fn has_delegated_commits(&self) -> bool {
        self.find_delegated_index().is_some()
    }

    /// Returns whether a commit job would apply the record that this leader expects to commit next.
    pub(super) fn delegates_next_commit(
        &self,
        context: &Context,
        shared: &SharedResources,
    ) -> bool {
        let Some(leadership) = &self.leadership else {
            return false;
        };
        let (byte_count, cost) = leadership.server.commit_queue.measure_next_record();
        (cost >= context.config.min_commit_job_cost || self.has_delegated_commits())
            && byte_count < LARGE_RECORD_BYTES
            && !leadership.server.commit_queue.is_link_change_next()
            && leadership.leases.is_none()
            && self.job.is_none()
            && !self.is_discarded
            && !shared.backlogs.is_full()
    }

    /// Returns what the next commit that this leader expects costs under the node's lock.
    pub fn get_next_apply_cost(&self, context: &Context, shared: &SharedResources) -> usize {
        (self.get_commit_queue())
            .filter(|_| !self.delegates_next_commit(context, shared))
            .map_or(0, |queue| queue.measure_next_record().1)
    }

    /// Applies and releases the records of commit jobs, if the next commit changes the links.
    pub(super) fn prepare_link_change(
        &mut self,
        context: &mut Context,
        shared: &mut SharedResources,
    ) -> Result<(), FatalError> {
        if self.has_delegated_commits()
            && self
                .get_commit_queue()
                .is_some_and(CommitQueue::is_link_change_next)
        {
            self.apply_backlog(context, shared)?;
        }
        Ok(())
    }

    /// Applies and releases the records of a commit job that has exceeded `commit_job_timeout`.
    pub(super) fn recall_late_commit_job(
        &mut self,
        context: &mut Context,
        shared: &mut SharedResources,
    ) -> Result<(), FatalError> {
        let deadline = (self.commit_job_deadline).take_if(|time| *time <= context.now.monotonic);
        if deadline.is_some() && self.has_delegated_commits() && self.state.has_loan() {
            self.apply_backlog(context, shared)?;
        }
        Ok(())
    }

    /// Asks for the next commit job, unless one runs or none is needed.
    pub(super) fn request_commit_job(&mut self, context: &Context, shared: &mut SharedResources) {
        if !self.has_delegated_commits() {
            self.commit_job_deadline = None;
        } else if !self.state.has_loan() && !std::mem::replace(&mut self.awaits_apply_job, true) {
            self.commit_job_deadline =
                Some(context.now.monotonic + context.config.commit_job_timeout);
            shared.commit_job_regions.push(self.state.get_id());
        }
    }

    /// Returns whether a read must wait for a commit job, or behind the reads that have.
    pub fn has_waiting_reads(&self) -> bool {
        self.has_delegated_commits() || !self.waiting_reads.is_empty()
    }

    /// Holds `input` until the state includes every record that has committed so far.
    pub fn push_waiting_read(&mut self, input: OrderedInput) {
        let index = self.find_delegated_index().unwrap_or(0);
        self.waiting_reads.push_back((index, input));
    }

    /// Handles the waiting reads whose records the state includes.
    pub(super) fn resume_reads(&mut self, context: &mut Context) {
        if self.waiting_reads.is_empty() || self.state.is_lent_for_commits() {
            return;
        }
        let applied_index = self.state.get_applied_index();
        while let Some((_, input)) =
            (self.waiting_reads).pop_front_if(|(index, _)| *index <= applied_index)
        {
            match (input, &mut self.leadership) {
                (OrderedInput::Request(reply_to, request), _) => {
                    self.handle_request(context, reply_to, request)
                }
                (OrderedInput::Event(GroupEvent::ReadReady { token, .. }), Some(leadership)) => {
                    leadership.finish_reads(context, &self.state, token)
                }
                (OrderedInput::Event(_), _) => {}
            }
        }
    }

    /// Makes the origins of the waiting reads retry, because the term has ended.
    pub(super) fn redirect_waiting_reads(&mut self, context: &mut Context) {
        for (_, input) in self.waiting_reads.drain(..) {
            if let OrderedInput::Request(reply_to, _) = input {
                context.redirect_origin(reply_to, get_group_id(self.state.get_id()));
            }
        }
    }
}
