//! Subscriptions to live cell values.
//!
//! Invariant: a subscriber builds its next update only when its connection can take it, from the latest
//! samples. A slow reader thus gets coalesced changes, and nothing is queued for it.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::response::Response;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::{self, FuturesUnordered};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, timeout_at};
use zinc_flux_api::binary::{PING, encode_region_problem, encode_region_values};
use zinc_flux_api::{RegionSelection, SubscriptionRequest};
use zinc_flux_ledger::QuantityId;

use super::changes::build_stream_response;
use super::{ApiError, ApiResult, JsonBody, Session};
use crate::http::admission::MIN_TRACKED_RESPONSE_BYTES;
use crate::http::mirrors::{CellSource, Member, MirrorKey, Sample};

/// An empty update is sent after this time without another.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// A region counts as unavailable once its sample is this late.
const MAX_LATENESS: Duration = Duration::from_secs(1);
/// The first sample of a period waits for those of the other regions, for this long at most.
const MAX_GATHERING_DELAY: Duration = Duration::from_millis(10);
/// A node spreads a period's updates over this time per subscriber, and at most half of the period.
/// All at once they would occupy every core, and delay ticks.
const UPDATE_SPACING: Duration = Duration::from_micros(25);
/// A shorter sleep would take this long too.
const MIN_UPDATE_DELAY: Duration = Duration::from_millis(1);
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Streams the live values of cell ranges, in the binary encoding of `docs/subscriptions.md`.
///
/// The first update has every value, and later ones the changes. After an error the connection is
/// closed; subscribe again on any node.
#[utoipa::path(post, path = "/v1/subscriptions", request_body = SubscriptionRequest,
    responses((status = OK, body = Vec<u8>, content_type = "application/octet-stream")))]
pub async fn subscribe_cells(
    Extension(mut session): Extension<Session>,
    JsonBody(request): JsonBody<SubscriptionRequest>,
) -> ApiResult<Response> {
    request.check_limits().map_err(ApiError::from_invalid)?;
    let permit = session.server.subscriptions.reserve_amount(1)?;
    let quantities: Vec<_> = session
        .translate_quantities(|registry| {
            (request.quantities.iter().map(|name| registry.get_id(name))).collect()
        })
        .await?;
    let period = Duration::from_secs_f64(request.rate_hz.recip());
    let regions = (request.regions.iter())
        .map(|selection| RegionReader::new(&session, selection, &quantities, period));
    let mut subscriber = Subscriber {
        regions: regions.collect::<ApiResult<_>>()?,
        session,
        quantities,
        period,
        token_check_time: Instant::now(),
        phase: fastrand::f64(),
        previous_length: 0,
        _permit: permit,
    };
    subscriber.session.server.metrics.subscriptions.inc();
    let first_update = subscriber.read_first_update().await?;
    let later_updates = stream::try_unfold(subscriber, |mut subscriber| async move {
        let update = subscriber.read_update().await;
        let update = update.map_err(|error| io::Error::other(error.0))?;
        Ok(Some((update, subscriber)))
    });
    let updates = stream::iter([Ok(first_update)]).chain(later_updates);
    Ok(build_stream_response("application/octet-stream", updates))
}

/// What a subscriber has been sent of one region.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Progress {
    /// The mirror's version, the tick and the writer of the latest values.
    values: Option<(u64, u64, u32)>,
    /// The status of the latest message, if that was a problem.
    problem_status: Option<u16>,
}

struct RegionReader {
    region: u32,
    ranges: Vec<Range<usize>>,
    /// It is dropped after a final problem.
    member: Option<Member>,
    /// The next sample is the first that starts at or after this time.
    next_sample_time: Instant,
    sample: Option<Arc<Sample>>,
    /// How long the subscriber has waited for that sample.
    wait_duration: Duration,
    /// Since when its changes have waited for a buffer.
    deferral_time: Option<Instant>,
    progress: Progress,
}

impl RegionReader {
    fn new(
        session: &Session,
        selection: &RegionSelection,
        quantities: &[QuantityId],
        period: Duration,
    ) -> ApiResult<Self> {
        let indexes =
            BTreeSet::from_iter(selection.ranges.iter().flat_map(|span| span.get_blocks()));
        let blocks = (quantities.iter())
            .flat_map(|&quantity| indexes.iter().map(move |&index| (quantity, index)));
        let key = MirrorKey {
            region: selection.region,
            source: CellSource::Live,
            period,
        };
        Ok(Self {
            region: selection.region,
            ranges: selection
                .ranges
                .iter()
                .map(|span| span.get_cells())
                .collect(),
            member: Some(session.server.mirrors.join_mirror(key, blocks.collect())?),
            // An earlier scan may lack the blocks, or precede what another node has sent.
            next_sample_time: Instant::now() + Duration::from_nanos(1),
            sample: None,
            wait_duration: Duration::ZERO,
            deferral_time: None,
            progress: Progress::default(),
        })
    }

    async fn receive_sample(&mut self) {
        let time = self.next_sample_time;
        if let Some(member) = &mut self.member {
            self.sample = Some(
                member
                    .wait_for_sample(|sample| sample.start_time >= time)
                    .await,
            );
        }
    }

    /// Returns why the region has no new values, unless it has them or they are not due.
    fn find_problem(&self, max_wait: Duration) -> Option<ApiError> {
        let (region, end) = (
            self.region,
            self.ranges.iter().map(|cells| cells.end).max()?,
        );
        match self.sample.as_ref().map(|sample| &sample.result) {
            Some(Ok(mirror)) => {
                let cell_count = mirror.get_scan().cell_count;
                (end > cell_count as usize).then(|| {
                    ApiError::from_invalid(format!(
                        "first_cell plus cell_count is {end}, and exceeds the {cell_count} cells of region {region}"
                    ))
                })
            }
            Some(Err(error)) => Some(error.clone()),
            None => (self.member.is_some() && self.wait_duration >= max_wait)
                .then(|| ApiError::from_unavailable(format!("region {region} does not answer"))),
        }
    }

    /// Appends the message of the region with `index`, if it has one, and returns the progress after it.
    fn write_message(
        &self,
        index: usize,
        quantities: &[QuantityId],
        max_wait: Duration,
        output: &mut Vec<u8>,
    ) -> Progress {
        let mut progress = self.progress;
        if let Some(ApiError(problem)) = self.find_problem(max_wait) {
            progress.problem_status = Some(problem.status);
            if progress != self.progress {
                encode_region_problem(index, &problem, output);
            }
        } else if let Some(Ok(mirror)) = self.sample.as_ref().map(|sample| &sample.result) {
            let (tick, writer_id) = (mirror.get_scan().tick, mirror.get_scan().origin as u32);
            progress = Progress {
                values: Some((mirror.get_version(), tick, writer_id)),
                problem_status: None,
            };
            if progress != self.progress {
                let base_version = self.progress.values.map(|(version, ..)| version);
                encode_region_values(index, (tick, writer_id), output, |output| {
                    mirror.write_runs(quantities, &self.ranges, base_version, output);
                });
            }
        }
        progress
    }

    fn record_progress(&mut self, progress: Progress) {
        (self.progress, self.deferral_time) = (progress, None);
        if let Some(sample) = self.sample.take() {
            (self.next_sample_time, self.wait_duration) = (sample.period_end, Duration::ZERO);
        }
        if progress.problem_status.is_some_and(|status| status < 500) {
            self.member = None;
        }
    }
}

struct Subscriber {
    session: Session,
    quantities: Vec<QuantityId>,
    period: Duration,
    regions: Vec<RegionReader>,
    token_check_time: Instant,
    /// Its position among the updates of a period, from 0 to 1.
    phase: f64,
    previous_length: usize,
    _permit: OwnedSemaphorePermit,
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        self.session.server.metrics.subscriptions.dec();
    }
}

impl Subscriber {
    /// Waits for one sample until `deadline`, and then for the others for `gathering_delay`.
    async fn receive_samples(&mut self, mut deadline: Instant, gathering_delay: Duration) {
        let start_time = Instant::now();
        let readers = (self.regions.iter_mut()).filter(|reader| reader.member.is_some());
        let mut samples = FuturesUnordered::from_iter(readers.map(RegionReader::receive_sample));
        if samples.is_empty() {
            return tokio::time::sleep_until(deadline).await;
        }
        while let Ok(Some(())) = timeout_at(deadline, samples.next()).await {
            deadline = deadline.min(Instant::now() + gathering_delay);
        }
        drop(samples);
        let duration = start_time.elapsed();
        (self.regions.iter_mut()).for_each(|reader| reader.wait_duration += duration);
    }

    /// It has a message for every region. A mistake in the request fails the whole subscription.
    async fn read_first_update(&mut self) -> ApiResult<Bytes> {
        (self.receive_samples(Instant::now() + MAX_LATENESS, MAX_LATENESS)).await;
        let mut problems =
            (self.regions.iter()).filter_map(|reader| reader.find_problem(Duration::ZERO));
        match problems.find(|error| error.0.status < 500 && error.0.code != "region_removed") {
            Some(error) => Err(error),
            None => self.build_update(Duration::ZERO),
        }
    }

    async fn read_update(&mut self) -> ApiResult<Bytes> {
        let heartbeat_time = Instant::now() + HEARTBEAT_INTERVAL;
        loop {
            (self.receive_samples(heartbeat_time, MAX_GATHERING_DELAY.min(self.period / 2))).await;
            let subscriber_count = self.session.server.metrics.subscriptions.get() as u32;
            let delay = (UPDATE_SPACING * subscriber_count)
                .min(self.period / 2)
                .mul_f64(self.phase);
            if delay >= MIN_UPDATE_DELAY {
                sleep(delay).await;
            }
            self.check_access()?;
            let update = match self.build_update(self.period + MAX_LATENESS) {
                Ok(update) => update,
                Err(error) => {
                    sleep(self.period.min(HEARTBEAT_INTERVAL)).await;
                    self.defer_changes(&error)
                }
            };
            if update.len() > PING.len() || Instant::now() >= heartbeat_time {
                return Ok(update);
            }
        }
    }

    /// The token's unsent responses fill its buffers, so the changes wait for a later update. Returns
    /// an update that reports `error` for each region whose values have waited for `MAX_LATENESS`.
    fn defer_changes(&mut self, error: &ApiError) -> Bytes {
        let mut output = Vec::new();
        for (index, reader) in self.regions.iter_mut().enumerate() {
            let is_late = reader.sample.take().is_some()
                && reader
                    .deferral_time
                    .get_or_insert_with(Instant::now)
                    .elapsed()
                    >= MAX_LATENESS;
            if is_late && reader.progress.problem_status.is_none() {
                reader.progress.problem_status = Some(error.0.status);
                encode_region_problem(index, &error.0, &mut output);
            }
        }
        output.extend(PING);
        output.into()
    }

    /// Ends the subscription after a revocation, and if another node may reach a region that this one cannot.
    fn check_access(&mut self) -> ApiResult<()> {
        let now = Instant::now();
        if now < self.token_check_time {
            return Ok(());
        }
        self.token_check_time = now + TOKEN_CHECK_INTERVAL;
        self.session.renew_read_access()?;
        let is_unavailable = |reader: &RegionReader| reader.progress.problem_status >= Some(500);
        if self.regions.iter().any(is_unavailable) && self.session.server.may_be_partitioned() {
            return Err(ApiError::from_unavailable("the node may be partitioned"));
        }
        Ok(())
    }

    /// An error leaves the progress unchanged.
    fn build_update(&mut self, max_wait: Duration) -> ApiResult<Bytes> {
        let mut output = Vec::with_capacity(self.previous_length + self.previous_length / 8);
        let progress = Vec::from_iter(self.regions.iter().enumerate().map(|(index, reader)| {
            reader.write_message(index, &self.quantities, max_wait, &mut output)
        }));
        output.extend(PING);
        self.previous_length = output.len();
        if output.len() < output.capacity() / 2 {
            output.shrink_to_fit();
        }
        let mut update = Bytes::from(output);
        if update.len() as u64 >= MIN_TRACKED_RESPONSE_BYTES {
            update = self.session.get_response_share().track_buffer(update)?;
        }
        for (reader, progress) in self.regions.iter_mut().zip(progress) {
            reader.record_progress(progress);
        }
        Ok(update)
    }
}
