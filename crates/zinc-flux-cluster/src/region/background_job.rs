//! The work that a node leaves to a thread without its lock.

use super::snapshot_jobs::SnapshotJob;
use super::state_jobs::StateJob;

/// Work on a large snapshot or region. Call [`run`](Self::run), then `NodeCore::finish_background_job`.
pub struct BackgroundJob(pub(super) JobKind);

pub(super) enum JobKind {
    Snapshot(SnapshotJob),
    State(StateJob),
}

impl BackgroundJob {
    /// Does the job's work. It needs no lock.
    pub fn run(&mut self) {
        match &mut self.0 {
            JobKind::Snapshot(job) => job.encode(),
            JobKind::State(job) => job.run(),
        }
    }
}
