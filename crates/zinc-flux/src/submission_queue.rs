//! Requests that a thread leaves to the next holder of the node's lock, instead of waiting for it.
//!
//! Invariant: every accepted submission is taken once, by the running node or when the queue is closed.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use zinc_flux_cluster::{NodeCore, Request};

use crate::driver::ResponseCallback;

/// Queued commands have not spent their credit yet, so a node that takes none must stop the submitter.
const MAX_SUBMISSION_COUNT: usize = 4;

/// Builds requests, under the node's lock.
pub(crate) type Submission = Box<dyn FnOnce(&NodeCore) -> Vec<(Request, ResponseCallback)> + Send>;

#[derive(Default)]
pub(crate) struct SubmissionQueue(Mutex<QueueState>);

#[derive(Default)]
struct QueueState {
    submissions: VecDeque<Submission>,
    is_closed: bool,
}

impl SubmissionQueue {
    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns `submission` if the queue is full or closed.
    pub fn push_submission(&self, submission: Submission) -> Result<(), Submission> {
        let mut state = self.lock_state();
        if state.is_closed || state.submissions.len() >= MAX_SUBMISSION_COUNT {
            return Err(submission);
        }
        state.submissions.push_back(submission);
        Ok(())
    }

    /// Removes the oldest submission, and also returns whether more remain.
    pub fn pop_submission(&self) -> Option<(Submission, bool)> {
        let submissions = &mut self.lock_state().submissions;
        Some((submissions.pop_front()?, !submissions.is_empty()))
    }

    /// Refuses all further submissions, and returns those that were not taken.
    pub fn close_queue(&self) -> VecDeque<Submission> {
        let mut state = self.lock_state();
        state.is_closed = true;
        std::mem::take(&mut state.submissions)
    }
}
