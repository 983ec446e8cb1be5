//! The work that a node leaves to a thread without its lock.

use std::sync::Arc;

use zinc_flux_blob::BlobError;
use zinc_flux_ledger::{AccountTable, PackedAccounts, RegionId};

use super::account_jobs::{AccountJob, AccountJobs};
use super::apply_jobs::ApplyJob;
use super::lease::ValidationJob;
use super::snapshot_jobs::SnapshotJob;
use super::state_jobs::StateJob;
use crate::control::ControlJob;
use crate::registry::ShardJob;

/// Work on a large snapshot or region, or on the backlogs of a busy node.
///
/// Call [`run`](Self::run), then `NodeCore::finish_background_job`.
pub struct BackgroundJob(pub(crate) JobOwner);

pub(crate) enum JobOwner {
    Region(RegionJob),
    Shard(Box<ShardJob>),
    Control(ControlJob),
    Store(Box<zinc_flux_replication::StoreJob>),
    Upload(Box<crate::control::UploadJob>),
    Follow(Box<crate::remote_host::FollowJob>),
}

pub(crate) struct RegionJob(pub(super) JobKind);

pub(super) enum JobKind {
    Account(AccountJob),
    Apply(ApplyJob),
    Snapshot(SnapshotJob),
    State(StateJob),
    Validation(ValidationJob),
}

impl AccountJobs {
    /// Removes the next job of a remote host that loads or frees accounts.
    pub(crate) fn poll_background_job(&mut self) -> Option<BackgroundJob> {
        let job = RegionJob(JobKind::Account(self.poll_job()?));
        Some(BackgroundJob(JobOwner::Region(job)))
    }
}

/// What a remote host's job has done with the accounts of each region.
pub(crate) enum HostJobResult {
    Loaded(Vec<(RegionId, Result<(), BlobError>)>),
    Packed(Vec<(RegionId, Arc<PackedAccounts>)>),
}

impl RegionJob {
    /// Completes a job of a remote host.
    pub(crate) fn finish_host_job(self) -> HostJobResult {
        let JobKind::Account(mut job) = self.0 else {
            unreachable!("only a node starts other jobs");
        };
        job.run();
        match job {
            AccountJob::Load(loads) => HostJobResult::Loaded(Vec::from_iter(
                loads.into_iter().map(|load| (load.region, load.result)),
            )),
            AccountJob::Pack(regions, _) => HostJobResult::Packed(Vec::from_iter(
                (regions.into_iter())
                    .filter_map(|packed| Some((packed.region, packed.result?.ok()?))),
            )),
            _ => HostJobResult::Loaded(Vec::new()),
        }
    }
}

/// A driver runs each class on threads of its own, so that no job waits for one of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobClass {
    /// Applies backlogs. Such jobs are short and frequent, and the node does their work under its lock
    /// if they are late.
    Apply,
    /// Applies the records of leaders that are busy with commands. Replies and frames wait for it.
    Commit,
    /// Computes what a large region waits for.
    State,
    /// Encodes a snapshot, or reads or writes many blobs. Neither a tick nor a command waits for it.
    Bulk,
    /// Reads the few blobs that a command waits for.
    Load,
}

impl BackgroundJob {
    /// Returns the job that packs the `tables` of a remote host.
    pub(crate) fn for_host_packing(tables: Vec<(RegionId, AccountTable)>) -> Self {
        let job = AccountJob::for_packing(tables, None);
        Self(JobOwner::Region(RegionJob(JobKind::Account(job))))
    }

    /// Returns the threads on which the job belongs.
    pub fn get_class(&self) -> JobClass {
        match &self.0 {
            JobOwner::Region(RegionJob(JobKind::Account(job))) => job.get_class(),
            JobOwner::Region(RegionJob(JobKind::Apply(job))) => job.class,
            JobOwner::Region(RegionJob(JobKind::Snapshot(job))) if job.is_for_host() => {
                JobClass::State
            }
            JobOwner::Region(RegionJob(JobKind::Snapshot(_)))
            | JobOwner::Store(_)
            | JobOwner::Upload(_) => JobClass::Bulk,
            JobOwner::Region(_)
            | JobOwner::Shard(_)
            | JobOwner::Control(_)
            | JobOwner::Follow(_) => JobClass::State,
        }
    }

    /// Does the job's work. It needs no lock.
    pub fn run(&mut self) {
        let kind = match &mut self.0 {
            JobOwner::Region(job) => &mut job.0,
            JobOwner::Shard(job) => return job.run(),
            JobOwner::Control(job) => return job.run(),
            JobOwner::Store(job) => return job.run(),
            JobOwner::Upload(job) => return job.run(),
            JobOwner::Follow(job) => return job.run(),
        };
        match kind {
            JobKind::Account(job) => job.run(),
            JobKind::Apply(job) => job.run(),
            JobKind::Snapshot(job) => job.encode(),
            JobKind::State(job) => job.run(),
            JobKind::Validation(job) => job.run(),
        }
    }
}
