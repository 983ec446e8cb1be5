//! Writes and reads the segments in which regions retain their history and their feed, without the node's lock.
//!
//! Invariant: a write only frees memory. The log and the snapshots make a segment durable.

use std::collections::VecDeque;
use std::time::Duration;

use zinc_flux_blob::Blob;
use zinc_flux_ledger::{DecodeError, FeedPage, FeedSelection, RegionId};
use zinc_flux_storage::BlobStore;

use super::background_job::JobClass;
use crate::context::Context;
use crate::message::{RegionResponse, Response, get_group_id};
use crate::request::ReplyTo;

/// The delay before the next write, after one that has failed.
const RETRY_DELAY: Duration = Duration::from_secs(1);

type ReadResult = Result<RegionResponse, DecodeError>;

pub(super) struct SegmentRead {
    region: RegionId,
    reply_to: ReplyTo,
    build_response: Option<Box<dyn FnOnce() -> ReadResult + Send>>,
    result: Option<ReadResult>,
}

pub(super) enum SegmentJob {
    Read(Box<SegmentRead>),
    /// After the job, it holds the segments that could not be written.
    Write(Vec<Blob>, Option<BlobStore>),
}

impl SegmentJob {
    pub fn get_class(&self) -> JobClass {
        match self {
            Self::Read(_) => JobClass::Load,
            Self::Write(..) => JobClass::Bulk,
        }
    }

    /// Does the work, unless it is done.
    pub fn run(&mut self) {
        match self {
            Self::Read(read) => {
                if let Some(build_response) = read.build_response.take() {
                    read.result = Some(build_response());
                }
            }
            Self::Write(segments, store) => {
                let Some(store) = store.take() else { return };
                // Usually the archive has acknowledged most of them meanwhile.
                segments.retain(Blob::is_shared);
                match store.write_blobs(segments) {
                    Ok(_) => segments.clear(),
                    Err(error) => {
                        tracing::warn!(%error, "segments were not written, and stay in memory")
                    }
                }
            }
        }
    }

    pub fn finish(self, context: &mut Context) {
        match self {
            Self::Read(read) => match read.result.expect("the job has run") {
                Ok(response) => context.respond(read.reply_to, Ok(Response::Region(response))),
                Err(error) => {
                    context.redirect_origin(read.reply_to, get_group_id(read.region));
                    report_damaged_segment(context, read.region, &error);
                }
            },
            Self::Write(unwritten_segments, _) => {
                let jobs = &mut context.segment_jobs;
                let delay = RETRY_DELAY * u32::from(!unwritten_segments.is_empty());
                jobs.next_write_time = context.now.monotonic + delay;
                jobs.add_segments(&unwritten_segments);
            }
        }
    }
}

/// Makes this node's replica of `region` hand over its leadership, and fetch its state again.
pub(crate) fn report_damaged_segment(context: &mut Context, region: RegionId, error: &DecodeError) {
    tracing::error!(region = region.0, %error, "a retained segment is unreadable");
    context.replication.report_damage(get_group_id(region));
}

/// The work that the driver has not taken. Requests are limited, and so are their reads.
#[derive(Default)]
pub(crate) struct SegmentJobs {
    reads: VecDeque<Box<SegmentRead>>,
    resident_segments: Vec<Blob>,
    resident_bytes: usize,
    /// It is `Duration::MAX` while a write runs.
    next_write_time: Duration,
}

impl SegmentJobs {
    /// Takes the `segments` that a replica has completed.
    pub(super) fn add_segments(&mut self, segments: &[Blob]) {
        self.resident_bytes += segments.iter().map(Blob::len).sum::<usize>();
        self.resident_segments.extend_from_slice(segments);
    }

    /// Answers a request to `region` with the result of `build_response`, which may wait for the disk.
    pub(super) fn start_read(
        &mut self,
        (region, reply_to): (RegionId, ReplyTo),
        build_response: impl FnOnce() -> ReadResult + Send + 'static,
    ) {
        self.reads.push_back(Box::new(SegmentRead {
            region,
            reply_to,
            build_response: Some(Box::new(build_response)),
            result: None,
        }));
    }
}

/// Answers a request to a region with the page of `selection`, which a job reads if it is on disk.
/// Returns the number of entries that it has sent at once.
pub(super) fn respond_with_feed(
    context: &mut Context,
    origin @ (_, reply_to): (RegionId, ReplyTo),
    selection: FeedSelection,
    build_response: impl FnOnce(FeedPage) -> RegionResponse + Send + 'static,
) -> usize {
    match selection.try_into_page() {
        Ok(page) => {
            let entry_count = page.entries.len();
            context.respond(reply_to, Ok(Response::Region(build_response(page))));
            entry_count
        }
        Err(selection) => {
            (context.segment_jobs).start_read(origin, || selection.read_page().map(build_response));
            0
        }
    }
}

pub(super) fn poll_segment_job(context: &mut Context) -> Option<SegmentJob> {
    let jobs = &mut context.segment_jobs;
    if let Some(read) = jobs.reads.pop_front() {
        return Some(SegmentJob::Read(read));
    }
    if jobs.resident_bytes <= context.config.max_resident_segment_bytes
        || context.now.monotonic < jobs.next_write_time
    {
        return None;
    }
    (jobs.resident_bytes, jobs.next_write_time) = (0, Duration::MAX);
    let store = context.replication.get_blob_store().clone();
    Some(SegmentJob::Write(
        std::mem::take(&mut jobs.resident_segments),
        Some(store),
    ))
}
