//! The work that a node leaves to a thread without its lock.

use super::apply_jobs::ApplyJob;
use super::snapshot_jobs::SnapshotJob;
use super::state_jobs::StateJob;
use crate::registry::ShardJob;

/// Work on a large snapshot or region, or on the backlogs of a busy node.
///
/// Call [`run`](Self::run), then `NodeCore::finish_background_job`.
pub struct BackgroundJob(pub(crate) JobOwner);

pub(crate) enum JobOwner {
    Region(RegionJob),
    Shard(Box<ShardJob>),
}

pub(crate) struct RegionJob(pub(super) JobKind);

pub(super) enum JobKind {
    Apply(ApplyJob),
    Snapshot(SnapshotJob),
    State(StateJob),
}

impl BackgroundJob {
    /// Returns whether the job applies backlogs. Such jobs are short and frequent, and the node
    /// does their work under its lock if they wait behind the others.
    pub fn is_apply_job(&self) -> bool {
        matches!(self.0, JobOwner::Region(RegionJob(JobKind::Apply(_))))
    }

    /// Does the job's work. It needs no lock.
    pub fn run(&mut self) {
        let kind = match &mut self.0 {
            JobOwner::Region(job) => &mut job.0,
            JobOwner::Shard(job) => return job.run(),
        };
        match kind {
            JobKind::Apply(job) => job.run(),
            JobKind::Snapshot(job) => job.encode(),
            JobKind::State(job) => job.run(),
        }
    }
}
