//! Reads of a removed region's feed, at its own replicas or at its heir.
//!
//! Invariant: a reader is told of the removal only once it has every retained command.

use zinc_flux_ledger::{FeedPage, RegionId, RegionState};

use crate::context::Context;
use crate::message::{
    ChangeCursor, ChangeSet, MAX_FEED_PAGE_ENTRY_COUNT, RegionRequest, RegionResponse, RequestError,
};
use crate::region::segment_jobs::respond_with_feed;
use crate::request::ReplyTo;

/// Answers `request` for the removed `region`.
pub(super) fn answer_frozen_feed_read(
    context: &mut Context,
    state: &RegionState,
    reply_to: ReplyTo,
    region: RegionId,
    request: &RegionRequest,
) {
    let (after_sequence, max_count, cursor) = match *request {
        RegionRequest::ReadFeed {
            after_sequence,
            max_count,
        } => (
            after_sequence,
            max_count.min(MAX_FEED_PAGE_ENTRY_COUNT) as usize,
            None,
        ),
        RegionRequest::ReadChanges {
            cursor: Some(cursor),
            ..
        } => (cursor.feed_sequence, usize::MAX, Some(cursor)),
        _ => (u64::MAX, 0, None),
    };
    let Some((selection, tick)) = state.select_frozen_feed(region, after_sequence, max_count)
    else {
        let heir = match region == state.get_id() {
            true => (context.routes.get_view().removals.find_heir(region)).or(state.get_heir()),
            false => Some(state.get_id()),
        };
        return context.respond(reply_to, Err(RequestError::RegionRemoved { region, heir }));
    };
    let build_response = move |page| match cursor {
        Some(cursor) => RegionResponse::Changes(build_changes(cursor, tick, page).into()),
        None => RegionResponse::Feed(page),
    };
    respond_with_feed(
        context,
        (state.get_id(), reply_to),
        selection,
        build_response,
    );
}

fn build_changes(mut cursor: ChangeCursor, tick: u64, commands: FeedPage) -> ChangeSet {
    cursor.feed_sequence =
        (commands.entries.last()).map_or(cursor.feed_sequence, |entry| entry.sequence);
    ChangeSet {
        cursor,
        tick,
        is_snapshot: false,
        cells: Vec::new(),
        commands,
        arrived_accounts: Vec::new(),
    }
}
