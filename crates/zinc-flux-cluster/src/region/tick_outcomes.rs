//! Tells the host what became of each of its ticks, also after the leadership has ended.
//!
//! Invariant: each proposed tick gets exactly one outcome, in order.

use std::collections::VecDeque;
use std::time::Duration;

use zinc_flux_replication::LogId;

use crate::context::Context;
use crate::event::{CommitId, CommitOutcome, HostEventKind};

/// When a tick began.
#[derive(Clone, Copy, Default)]
pub(crate) struct TickStart {
    pub time: Duration,
    /// How long after its due time that was, if the region is fast.
    pub lateness: Option<Duration>,
}

#[derive(Default)]
pub(super) struct TickOutcomes {
    /// Oldest first.
    unresolved_commits: VecDeque<CommitId>,
    /// The start of the tick since which `unresolved_commits` has not been empty.
    first_start: TickStart,
}

impl TickOutcomes {
    pub fn push_commit(&mut self, commit_id: CommitId, start: TickStart) {
        if self.unresolved_commits.is_empty() {
            self.first_start = start;
        }
        self.unresolved_commits.push_back(commit_id);
    }

    /// Returns since when a tick has continuously been without an outcome, if one is.
    pub fn get_unresolved_start(&self) -> Option<TickStart> {
        (!self.unresolved_commits.is_empty()).then_some(self.first_start)
    }

    /// Reports the outcome of the ticks up to the committed record `id`.
    pub fn resolve_up_to(&mut self, context: &mut Context, id: LogId) {
        while let Some(commit_id) = (self.unresolved_commits)
            .pop_front_if(|commit| (commit.term, commit.index) <= (id.term, id.index))
        {
            let outcome = if commit_id.term == id.term {
                CommitOutcome::Committed
            } else {
                CommitOutcome::Discarded
            };
            emit_outcome(context, commit_id, outcome);
        }
    }

    pub fn resolve_all(&mut self, context: &mut Context, outcome: CommitOutcome) {
        for commit_id in self.unresolved_commits.drain(..) {
            emit_outcome(context, commit_id, outcome);
        }
    }
}

fn emit_outcome(context: &mut Context, commit_id: CommitId, outcome: CommitOutcome) {
    let event = HostEventKind::CommitResolved { commit_id, outcome };
    context.emit_event(commit_id.region, event);
}
