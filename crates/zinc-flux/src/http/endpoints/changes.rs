//! The command feed and the stream of committed changes.
//!
//! Invariant: a stream asks the leader for the next change set only when its connection can take
//! it, so a slow reader gets coalesced changes and nothing is queued for it. A line's cells include
//! exactly the commands up to its `last_sequence`.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, Query};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;
use zinc_flux_api::{
    AccountKey, ChangeQuery, ChangeSet, FeedEntry, FeedPage, FeedQuery, SkippedRange,
};
use zinc_flux_cluster::{
    self as cluster, CellBlocks, CellMirror, ChangeCursor, MAX_FEED_PAGE_ENTRY_COUNT,
    RegionRequest, RegionResponse,
};
use zinc_flux_ledger::{self as ledger, CommandOutcome, QuantityId};

use super::commands::describe_refusal;
use super::{ApiError, ApiResult, JsonResult, Registry, Session, expect_response};
use crate::http::mirrors::{CellSource, Member, MirrorKey};
use crate::http::operations::encode_operation;

/// The leader answers readers at this interval too.
const SCAN_PERIOD: Duration = Duration::from_millis(30);
const NO_CELLS: &[u8] = b"{}";

/// Reads a page of the region's committed commands.
#[utoipa::path(get, path = "/v1/regions/{region}/feed", params(FeedQuery),
    responses((status = OK, body = FeedPage)))]
pub async fn read_feed(
    Extension(mut session): Extension<Session>,
    Path(region): Path<u32>,
    Query(query): Query<FeedQuery>,
) -> JsonResult<FeedPage> {
    let request = RegionRequest::ReadFeed {
        after_sequence: query.after.unwrap_or(0),
        max_count: query.limit.unwrap_or(MAX_FEED_PAGE_ENTRY_COUNT),
    };
    expect_response!(RegionResponse::Feed(page) = session.call_region_bulk(region, request).await?);
    encode_page(&mut session, &page).await.map(Json)
}

/// Streams the region's committed changes as JSON Lines, at least one line per second.
///
/// After an error the connection is closed; resume with the last `cursor`.
#[utoipa::path(get, path = "/v1/regions/{region}/changes", params(ChangeQuery),
    responses((status = OK, body = ChangeSet, content_type = "application/x-ndjson")))]
pub async fn stream_changes(
    Extension(mut session): Extension<Session>,
    Path(region): Path<u32>,
    Query(query): Query<ChangeQuery>,
) -> ApiResult<Response> {
    let permit = session.server.streams.reserve_amount(1)?;
    let cursor = query.cursor.as_deref().map(parse_cursor).transpose()?;
    let mut quantities = session
        .translate_quantities(|registry| registry.parse_selection(query.quantities.as_deref()))
        .await?;
    if let Some(quantities) = &mut quantities {
        quantities.sort_unstable();
        quantities.dedup();
    }
    let has_cells = quantities.as_ref().is_none_or(|list| !list.is_empty());
    let key = MirrorKey {
        region,
        source: CellSource::Committed(quantities),
        period: SCAN_PERIOD,
    };
    let member = has_cells.then(|| session.server.mirrors.join_mirror(key, Vec::new()));
    let mut reader = ChangeReader {
        member: member.transpose()?,
        cursor: cursor.map(|cursor| cursor.0),
        cell_position: cursor.and_then(|cursor| cursor.1),
        region,
        session,
        _permit: permit,
    };
    let first_line = reader.read_line().await?;
    let later_lines = stream::try_unfold(reader, |mut reader| async move {
        let line = reader
            .read_line()
            .await
            .map_err(|error| io::Error::other(error.0))?;
        io::Result::Ok(Some((line, reader)))
    });
    let lines = stream::iter([Ok(first_line)]).chain(later_lines);
    let parts = lines
        .map_ok(|line| stream::iter(line.map(Ok)))
        .try_flatten();
    Ok(build_stream_response("application/x-ndjson", parts))
}

pub(super) fn build_stream_response(
    content_type: &'static str,
    parts: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
) -> Response {
    // Otherwise nginx holds the parts until they fill its buffer.
    let headers = [("content-type", content_type), ("x-accel-buffering", "no")];
    (headers, Body::from_stream(parts)).into_response()
}

/// The ID of a mirror, and the version of it that a reader has.
type CellPosition = (u64, u64);

struct ChangeReader {
    session: Session,
    region: u32,
    /// It is absent if the reader follows no cells.
    member: Option<Member>,
    cursor: Option<ChangeCursor>,
    cell_position: Option<CellPosition>,
    _permit: OwnedSemaphorePermit,
}

impl ChangeReader {
    /// Returns the text before the cells, the cells, which readers may share, and the rest.
    async fn read_line(&mut self) -> ApiResult<[Bytes; 3]> {
        self.session.renew_read_access()?;
        let mut changes = self.read_commands().await?;
        let cells = match self.wait_for_cells(changes.cursor.log_index).await? {
            Some((id, mirror)) => {
                self.align_commands(&mut changes, mirror.get_scan()).await?;
                self.encode_cells(id, mirror, &mut changes.is_snapshot)
                    .await?
            }
            None => Bytes::from_static(NO_CELLS),
        };
        self.cursor = Some(changes.cursor);
        let arrived_accounts = changes.arrived_accounts.iter();
        let changes = ChangeSet {
            cursor: format_cursor(changes.cursor, self.cell_position),
            tick: changes.tick,
            is_snapshot: changes.is_snapshot,
            cells: BTreeMap::new(),
            commands: encode_page(&mut self.session, &changes.commands).await?,
            arrived_accounts: arrived_accounts
                .map(|account| AccountKey(account.0))
                .collect(),
        };
        let mut line = serde_json::to_vec(&changes).map_err(ApiError::from_internal)?;
        line.push(b'\n');
        let offset = memchr::memmem::find(&line, NO_CELLS).expect("the first object is `cells`");
        let line = self
            .session
            .get_response_share()
            .track_buffer(line.into())?;
        Ok([
            line.slice(..offset),
            cells,
            line.slice(offset + NO_CELLS.len()..),
        ])
    }

    async fn read_commands(&self) -> ApiResult<Box<cluster::ChangeSet>> {
        let request = RegionRequest::ReadChanges {
            cursor: self.cursor,
            quantities: Some(Vec::new()),
        };
        let response = self.session.call_region(self.region, request).await?;
        expect_response!(RegionResponse::Changes(changes) = response);
        Ok(changes)
    }

    /// Returns the mirror's ID, and its cells at `log_index` or later.
    async fn wait_for_cells(
        &mut self,
        log_index: u64,
    ) -> ApiResult<Option<(u64, Arc<CellMirror>)>> {
        let (Some(member), start_time) = (&mut self.member, Instant::now()) else {
            return Ok(None);
        };
        let sample = member.wait_for_sample(|sample| {
            sample.start_time > start_time
                || (sample.result.as_ref())
                    .is_ok_and(|mirror| mirror.get_scan().origin >= log_index)
        });
        match sample.await.result.clone() {
            // Its heir sends the remaining commands.
            Err(error) if error.0.code == "region_removed" => Ok(None),
            result => Ok(Some((member.get_mirror_id(), result?))),
        }
    }

    /// Makes `changes` end with the last command that the later `scan` includes, unless its page is full.
    async fn align_commands(
        &self,
        changes: &mut cluster::ChangeSet,
        scan: &CellBlocks,
    ) -> ApiResult<()> {
        let end = scan.feed_sequence;
        let has_every_command = changes.cursor.feed_sequence == changes.commands.last_sequence;
        if self.cursor.is_none() {
            changes.cursor.feed_sequence = end;
        } else if has_every_command && changes.cursor.feed_sequence < end {
            // The arrivals and the log index stay those of the first read. The next line thus has the
            // later arrivals once, and does not wait while the region is ahead of `scan`.
            let later_changes = self.read_commands().await?;
            changes.cursor.feed_sequence = later_changes.cursor.feed_sequence;
            changes.commands = later_changes.commands;
        }
        (changes.commands.entries).retain(|entry| entry.sequence <= end);
        changes.cursor.feed_sequence = changes.cursor.feed_sequence.min(end);
        (changes.commands.last_sequence, changes.tick) = (end, scan.tick);
        Ok(())
    }

    /// Returns the changed cells. It returns all if `is_snapshot` is set, and sets it if it must.
    async fn encode_cells(
        &mut self,
        id: u64,
        mirror: Arc<CellMirror>,
        is_snapshot: &mut bool,
    ) -> ApiResult<Bytes> {
        let version = mirror.get_version();
        let base_version = (self.cell_position.replace((id, version)))
            .filter(|&position| position.0 == id && position.1 <= version && !*is_snapshot)
            .map(|(_, version)| version);
        *is_snapshot = base_version.is_none();
        if let Some(range) = mirror.get_scan().ranges.last() {
            (self
                .session
                .translate_quantities(|registry| registry.get_name(range.quantity)))
            .await?;
        }
        let texts = &self.session.server.changed_cells;
        texts
            .encode_cells(&self.session, (id, mirror), base_version)
            .await
    }
}

fn format_cursor(cursor: ChangeCursor, cell_position: Option<CellPosition>) -> String {
    let suffix = cell_position.map_or_else(String::new, |(id, version)| format!("-{id}-{version}"));
    format!(
        "{}-{}-{}{suffix}",
        cursor.tracker_id, cursor.log_index, cursor.feed_sequence
    )
}

fn parse_cursor(text: &str) -> ApiResult<(ChangeCursor, Option<CellPosition>)> {
    let numbers = text
        .split('-')
        .map(str::parse)
        .collect::<Result<Vec<_>, _>>();
    match numbers.as_deref() {
        Ok(&[tracker_id, log_index, feed_sequence, ref rest @ ..])
            if matches!(rest.len(), 0 | 2) =>
        {
            let cursor = ChangeCursor {
                tracker_id,
                log_index,
                feed_sequence,
            };
            Ok((
                cursor,
                rest.first_chunk().map(|&[id, version]| (id, version)),
            ))
        }
        _ => Err(ApiError::from_invalid(format!(
            "cursor {text:?} is not from a change set"
        ))),
    }
}

async fn encode_page(session: &mut Session, page: &ledger::FeedPage) -> ApiResult<FeedPage> {
    let registry = session.get_registry();
    let entries = match encode_entries(registry, |quantity| registry.get_name(quantity), page) {
        Ok(entries) => entries,
        // A current registry lacks only the IDs that no quantity has, as in a host's refused command.
        Err(_) => {
            session.refresh_view().await?;
            let registry = session.get_registry();
            encode_entries(registry, |quantity| Ok(registry.get_label(quantity)), page)?
        }
    };
    Ok(FeedPage {
        entries,
        first_retained_sequence: page.first_retained_sequence,
        last_sequence: page.last_sequence,
        skipped_ranges: (page.skipped_ranges.iter())
            .map(|range| SkippedRange {
                first_sequence: range.first_sequence,
                last_sequence: range.last_sequence,
            })
            .collect(),
    })
}

fn encode_entries(
    registry: Registry<'_>,
    get_name: impl Fn(QuantityId) -> ApiResult<String>,
    page: &ledger::FeedPage,
) -> ApiResult<Vec<FeedEntry>> {
    (page.entries.iter())
        .map(|entry| encode_entry(registry, &get_name, entry.clone()))
        .collect()
}

fn encode_entry(
    registry: Registry<'_>,
    get_name: &impl Fn(QuantityId) -> ApiResult<String>,
    entry: ledger::FeedEntry,
) -> ApiResult<FeedEntry> {
    let memo = entry.command.get_memo().map(str::to_owned);
    let operation_count = entry.command.operations.len() - usize::from(memo.is_some());
    let operations = entry.command.operations.into_iter().take(operation_count);
    Ok(FeedEntry {
        sequence: entry.sequence,
        unix_time_ms: entry.unix_time_ms,
        tick: entry.tick,
        key: entry.command.key,
        caller: entry.command.caller,
        operations: operations
            .map(|operation| encode_operation(get_name, operation))
            .collect::<ApiResult<_>>()?,
        memo,
        refusal: match entry.outcome {
            CommandOutcome::Applied { .. } => None,
            CommandOutcome::Refused { refusal, .. } => Some(describe_refusal(registry, &refusal)),
        },
    })
}
