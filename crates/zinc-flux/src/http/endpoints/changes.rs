//! The command feed and the stream of committed changes.
//!
//! Invariant: a stream asks the leader for the next change set only when its connection can take
//! it, so a slow reader gets coalesced changes and nothing is queued for it.

use std::io;

use axum::body::Body;
use axum::extract::{Path, Query};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;
use zinc_flux_api::{
    AccountKey, Amount, ChangeQuery, ChangeSet, FeedEntry, FeedPage, FeedQuery, Scope, SkippedRange,
};
use zinc_flux_cluster::{
    self as cluster, ChangeCursor, MAX_FEED_PAGE_ENTRY_COUNT, RegionRequest, RegionResponse,
};
use zinc_flux_ledger::{self as ledger, CommandOutcome, QuantityId};

use super::commands::describe_refusal;
use super::{ApiError, ApiResult, JsonResult, Registry, Session, expect_response};
use crate::http::operations::encode_operation;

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
) -> ApiResult<impl IntoResponse> {
    let mut reader = ChangeReader {
        _permit: session.server.streams.reserve_amount(1)?,
        cursor: query.cursor.as_deref().map(parse_cursor).transpose()?,
        quantities: session
            .translate_quantities(|registry| registry.parse_selection(query.quantities.as_deref()))
            .await?,
        region,
        session,
    };
    let first_line = reader.read_line().await?;
    let later_lines = stream::try_unfold(reader, |mut reader| async move {
        let line = reader
            .read_line()
            .await
            .map_err(|error| io::Error::other(error.0))?;
        io::Result::Ok(Some((line, reader)))
    });
    let body = Body::from_stream(stream::iter([Ok(first_line)]).chain(later_lines));
    let headers = [
        ("content-type", "application/x-ndjson"),
        // Otherwise nginx holds the lines until they fill its buffer.
        ("x-accel-buffering", "no"),
    ];
    Ok((headers, body))
}

struct ChangeReader {
    session: Session,
    region: u32,
    quantities: Option<Vec<QuantityId>>,
    cursor: Option<ChangeCursor>,
    _permit: OwnedSemaphorePermit,
}

impl ChangeReader {
    async fn read_line(&mut self) -> ApiResult<Bytes> {
        // Revoking the token ends its streams.
        self.session.renew_authentication()?;
        self.session.require_scope(Scope::Read)?;
        self.session.require_confirmed_token()?;
        let request = RegionRequest::ReadChanges {
            cursor: self.cursor,
            quantities: self.quantities.clone(),
        };
        let response = self.session.call_region(self.region, request).await?;
        expect_response!(RegionResponse::Changes(changes) = response);
        self.cursor = Some(changes.cursor);
        let commands = encode_page(&mut self.session, &changes.commands).await?;
        let changes = self
            .session
            .translate_quantities(|registry| encode_changes(registry, &changes, commands.clone()))
            .await?;
        let mut line = serde_json::to_vec(&changes).map_err(ApiError::from_internal)?;
        line.push(b'\n');
        self.session.get_response_share().track_buffer(line.into())
    }
}

fn parse_cursor(text: &str) -> ApiResult<ChangeCursor> {
    match text.split('-').map(str::parse).collect::<Vec<_>>()[..] {
        [Ok(tracker_id), Ok(log_index), Ok(feed_sequence)] => Ok(ChangeCursor {
            tracker_id,
            log_index,
            feed_sequence,
        }),
        _ => Err(ApiError::from_invalid(format!(
            "cursor {text:?} is not from a change set"
        ))),
    }
}

fn encode_changes(
    registry: Registry<'_>,
    changes: &cluster::ChangeSet,
    commands: FeedPage,
) -> ApiResult<ChangeSet> {
    let ChangeCursor {
        tracker_id,
        log_index,
        feed_sequence,
    } = changes.cursor;
    let columns = changes.cells.iter().map(|(quantity, cells)| {
        (
            *quantity,
            cells
                .iter()
                .map(|&(cell, value)| (cell, Amount(value)))
                .collect(),
        )
    });
    Ok(ChangeSet {
        cursor: format!("{tracker_id}-{log_index}-{feed_sequence}"),
        tick: changes.tick,
        is_snapshot: changes.is_snapshot,
        cells: registry.key_by_name(columns)?,
        commands,
        arrived_accounts: changes
            .arrived_accounts
            .iter()
            .map(|account| AccountKey(account.0))
            .collect(),
    })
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
