//! Hands the encoding of snapshots to the driver, which does it without the node's lock.
//!
//! Invariant: a job holds the state as of its creation, so it may finish at any later time.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use zinc_flux_blob::{BlobError, BlobId};
use zinc_flux_ledger::{LazySnapshot, RegionId};
use zinc_flux_replication::SnapshotRequest;

use crate::context::Context;
use crate::message::{RegionResponse, RequestError, Response};
use crate::request::ReplyTo;

pub(super) enum SnapshotUse {
    /// Log compaction, or a follower that is far behind.
    Replication(SnapshotRequest),
    /// The cut of a large region, which would otherwise make the next checkpoint copy every column.
    Retention,
    /// A read of these bytes of a cut, which may require a digest.
    Read(ReplyTo, Range<usize>, Option<BlobId>),
    /// A remote host that is to take the lease of the region.
    Host(RegionId, PackedSnapshot),
}

/// A snapshot with its blobs, once its job has run. It is `None` if a blob cannot be read.
pub(super) type PackedSnapshot = Arc<OnceLock<Option<Bytes>>>;

pub(super) struct SnapshotJob {
    snapshot: LazySnapshot,
    snapshot_use: SnapshotUse,
    /// The region and the epoch of a cut.
    origin: (RegionId, u64),
    /// The result of [`read_part`].
    part: Option<Result<Option<Box<RegionResponse>>, BlobError>>,
}

/// Returns `None` if `snapshot` has another digest than `expected_digest`.
fn read_part(
    snapshot: &LazySnapshot,
    range: Range<usize>,
    expected_digest: Option<BlobId>,
) -> Result<Option<Box<RegionResponse>>, BlobError> {
    let read_bytes = || (snapshot.encode_with_blobs()?).read_packed_range(range.clone());
    if range == (0..usize::MAX) {
        return Ok(Some(RegionResponse::Snapshot(read_bytes()?).into()));
    }
    let digest = snapshot.compute_digest()?;
    if expected_digest.is_some_and(|expected| expected != digest) {
        return Ok(None);
    }
    Ok(Some(
        RegionResponse::SnapshotPart(read_bytes()?, digest).into(),
    ))
}

impl SnapshotJob {
    /// Returns whether the region may be waiting for this snapshot to reach its next host.
    pub fn is_for_host(&self) -> bool {
        matches!(self.snapshot_use, SnapshotUse::Host(..))
    }

    /// Does the job's work, unless it is done. It needs no lock.
    pub fn encode(&mut self) {
        let result = self.snapshot.encode_with_blobs();
        if let (SnapshotUse::Read(_, range, digest), None) = (&self.snapshot_use, &self.part) {
            self.part = Some(read_part(&self.snapshot, range.clone(), *digest));
        } else if let SnapshotUse::Host(_, packed) = &self.snapshot_use {
            packed.get_or_init(|| result.and_then(|snapshot| snapshot.pack()).ok());
        }
    }

    pub fn finish(mut self, context: &mut Context) {
        self.encode();
        match (self.snapshot_use, self.part) {
            (SnapshotUse::Replication(request), _) => match self.snapshot.encode_with_blobs() {
                Ok(snapshot) => (context.replication).provide_snapshot(request, snapshot.clone()),
                Err(error) => {
                    tracing::error!(group = request.group.0, %error, "cannot encode a snapshot");
                    context.replication.report_damage(request.group);
                    context.replication.abandon_snapshot(request);
                }
            },
            (SnapshotUse::Read(reply_to, ..), Some(Ok(Some(response)))) => {
                context.respond(reply_to, Ok(Response::Region(*response)));
            }
            (SnapshotUse::Read(reply_to, ..), Some(Ok(None))) => {
                let (region, epoch) = self.origin;
                context.send_former_nodes(reply_to, region);
                context.respond(reply_to, Err(RequestError::CutEvicted { region, epoch }));
            }
            (SnapshotUse::Read(reply_to, ..), Some(Err(error))) => {
                let (region, epoch) = self.origin;
                tracing::error!(region = region.0, epoch, %error, "cannot read the snapshot of a cut");
                context
                    .replication
                    .report_damage(crate::message::get_group_id(region));
                let error = super::account_jobs::find_damage_error(context, region, &error)
                    .unwrap_or(RequestError::CutEvicted { region, epoch });
                context.respond(reply_to, Err(error));
            }
            (SnapshotUse::Host(region, packed), _) => {
                if packed.get() == Some(&None) {
                    (context.replication).report_damage(crate::message::get_group_id(region));
                }
                context.host_sessions.mark_region_changed(region);
            }
            _ => {}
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
        self.start_cut_job(context, snapshot, snapshot_use, Default::default());
    }

    /// Like [`start_job`](Self::start_job), for the cut whose region and epoch are `origin`.
    pub fn start_cut_job(
        &mut self,
        context: &mut Context,
        snapshot: LazySnapshot,
        snapshot_use: SnapshotUse,
        origin: (RegionId, u64),
    ) {
        let is_small = snapshot.estimate_bytes() < context.config.min_snapshot_job_bytes;
        let job = SnapshotJob {
            snapshot,
            snapshot_use,
            origin,
            part: None,
        };
        if is_small {
            job.finish(context);
        } else {
            self.queue.push_back(job);
        }
    }

    pub fn poll_job(&mut self) -> Option<SnapshotJob> {
        self.queue.pop_front()
    }
}
