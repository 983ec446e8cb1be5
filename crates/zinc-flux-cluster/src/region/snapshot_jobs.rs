//! Hands the encoding of snapshots to the driver, which does it without the node's lock.
//!
//! Invariant: a job holds the state as of its creation, so it may finish at any later time.

use std::collections::VecDeque;
use std::ops::Range;

use zinc_flux_ledger::{LazySnapshot, RegionState};
use zinc_flux_replication::SnapshotRequest;

use crate::context::Context;
use crate::message::{RegionResponse, RequestError, Response};
use crate::request::ReplyTo;

pub(super) enum SnapshotUse {
    /// Log compaction, or a follower that is far behind.
    Replication(SnapshotRequest),
    /// A cut, which would otherwise make the next checkpoint copy every column.
    Retention,
    /// A read of these bytes of a cut.
    Read(ReplyTo, Range<usize>),
}

pub(super) struct SnapshotJob {
    snapshot: LazySnapshot,
    snapshot_use: SnapshotUse,
}

impl SnapshotJob {
    /// Does the job's work. It needs no lock.
    pub fn encode(&self) {
        self.snapshot.encode();
    }

    pub fn finish(self, context: &mut Context) {
        let bytes = self.snapshot.encode();
        match self.snapshot_use {
            SnapshotUse::Replication(request) => {
                context.replication.provide_snapshot(request, bytes.clone())
            }
            SnapshotUse::Retention => {}
            SnapshotUse::Read(reply_to, range) => {
                let part = bytes.slice(range.start.min(bytes.len())..range.end.min(bytes.len()));
                context.respond(
                    reply_to,
                    Ok(Response::Region(RegionResponse::Snapshot(part))),
                );
            }
        }
    }
}

/// The jobs that the driver has not taken. Each replica has at most one for replication and one per
/// retained cut, and reads are limited like all requests.
#[derive(Default)]
pub(super) struct SnapshotJobs {
    queue: VecDeque<SnapshotJob>,
}

impl SnapshotJobs {
    pub fn start_job(
        &mut self,
        context: &mut Context,
        snapshot: LazySnapshot,
        snapshot_use: SnapshotUse,
    ) {
        let is_small = snapshot.estimate_bytes() < context.config.min_snapshot_job_bytes;
        let job = SnapshotJob {
            snapshot,
            snapshot_use,
        };
        if is_small {
            job.finish(context);
        } else {
            self.queue.push_back(job);
        }
    }

    /// Starts a job for the snapshot that `state` retains for `epoch`. Without one, a read fails.
    pub fn start_cut_job(
        &mut self,
        context: &mut Context,
        state: &RegionState,
        epoch: u64,
        snapshot_use: SnapshotUse,
    ) {
        let (region, cut) = (state.get_id(), state.get_cut(epoch).ok());
        if let Some(snapshot) = cut.and_then(|cut| cut.snapshot.clone()) {
            self.start_job(context, snapshot, snapshot_use);
        } else if let SnapshotUse::Read(reply_to, _) = snapshot_use {
            context.respond(reply_to, Err(RequestError::CutEvicted { region, epoch }));
        }
    }

    pub fn poll_job(&mut self) -> Option<SnapshotJob> {
        self.queue.pop_front()
    }
}
