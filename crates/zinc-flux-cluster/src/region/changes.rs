//! The stream of a region's committed changes.
//!
//! Invariant: nothing is queued per reader, so a slow one gets coalesced changes and never delays a tick.
//! HTTP streams ask for no cells here, and take them from their own node's mirror.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zinc_flux_ledger::{AccountId, FeedPage, QuantityId, RegionState};

use super::cell_reads::select_quantities;
use super::retention::retain_feed;
use super::segment_jobs::respond_with_feed;
use crate::cell_mirror::CellMirror;
use crate::cell_mirror::scans::scan_committed_cells;
use crate::context::Context;
use crate::message::{ChangeCursor, ChangeSet, RegionResponse, RequestError};
use crate::request::ReplyTo;

/// The shortest time between two comparisons of one region's cells.
const SCAN_INTERVAL: Duration = Duration::from_millis(30);
/// A reader gets an empty set after waiting this long.
const READER_TIMEOUT: Duration = Duration::from_secs(1);
/// A tracker without readers frees its copies after this time.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Further readers of one region are refused with `Overloaded`.
const MAX_READER_COUNT: usize = 64;
/// A reader that falls behind by more arrivals than this restarts from a snapshot.
const MAX_ARRIVAL_COUNT: usize = 4096;
/// A scan serves no further reader once its change sets hold this many commands, which bounds how
/// long it occupies the node. The remaining readers come first in the next scan.
const MAX_SCAN_COMMAND_COUNT: usize = 65_536;
/// Readers of cells wait their turn at this rate. The largest sets of all readers take less than their timeout.
const CELL_VALUES_PER_S: u32 = 1 << 24;

struct Reader {
    reply_to: ReplyTo,
    cursor: Option<ChangeCursor>,
    /// `None` selects the quantities that exist at the scan, which may be more than at the request.
    quantities: Option<Vec<QuantityId>>,
    request_time: Duration,
}

/// Serves the change readers of one leadership. It exists only while there are any.
pub(super) struct ChangeTracker {
    id: u64,
    readers: Vec<Reader>,
    /// Their versions are log indexes.
    columns: BTreeMap<QuantityId, CellMirror>,
    arrivals: VecDeque<(u64, AccountId)>,
    /// The log index of the newest arrival that is no longer retained.
    evicted_index: u64,
    next_scan_time: Duration,
    /// When the cells sent so far would be complete at exactly the permitted rate.
    paced_time: Duration,
    next_timeout: Duration,
}

impl ChangeTracker {
    pub fn new(context: &mut Context) -> Self {
        Self {
            id: context.random.u64(..),
            readers: Vec::new(),
            columns: BTreeMap::new(),
            arrivals: VecDeque::new(),
            evicted_index: 0,
            next_scan_time: context.now.monotonic,
            paced_time: context.now.monotonic,
            next_timeout: context.now.monotonic,
        }
    }

    pub fn has_issued(&self, cursor: ChangeCursor) -> bool {
        cursor.tracker_id == self.id
    }

    pub fn add_reader(
        &mut self,
        context: &mut Context,
        state: &RegionState,
        reply_to: ReplyTo,
        cursor: Option<ChangeCursor>,
        quantities: Option<Vec<QuantityId>>,
    ) -> Result<(), RequestError> {
        select_quantities(state, quantities.clone(), state.get_cell_count())?;
        if self.readers.len() >= MAX_READER_COUNT {
            return Err(RequestError::Overloaded);
        }
        retain_feed(context, state);
        self.readers.push(Reader {
            reply_to,
            cursor,
            quantities,
            request_time: context.now.monotonic,
        });
        Ok(())
    }

    pub fn record_arrival(&mut self, log_index: u64, account: AccountId) {
        if self.arrivals.len() == MAX_ARRIVAL_COUNT
            && let Some((evicted_index, _)) = self.arrivals.pop_front()
        {
            self.evicted_index = evicted_index;
        }
        self.arrivals.push_back((log_index, account));
    }

    /// Answers each reader that is behind or has timed out. Returns false once the tracker is idle.
    pub fn serve_readers(&mut self, context: &mut Context, state: &RegionState) -> bool {
        let now = context.now.monotonic;
        let latest = ChangeCursor {
            tracker_id: self.id,
            log_index: state.get_applied_index(),
            feed_sequence: state.get_command_count(),
        };
        if now >= self.next_scan_time {
            self.run_scan(context, state, latest);
        }
        let due_time = (self.readers.iter())
            .map(|reader| self.get_due_time(reader, latest))
            .min();
        self.next_timeout = due_time.map_or(self.next_scan_time + IDLE_TIMEOUT, |time| {
            time.max(self.next_scan_time)
        });
        now < self.next_timeout
    }

    fn get_due_time(&self, reader: &Reader, latest: ChangeCursor) -> Duration {
        if reader.cursor == Some(latest) {
            reader.request_time + READER_TIMEOUT
        } else if reader.quantities.as_ref().is_some_and(Vec::is_empty) {
            reader.request_time
        } else {
            (reader.request_time).max(self.paced_time.saturating_sub(SCAN_INTERVAL))
        }
    }

    fn run_scan(&mut self, context: &mut Context, state: &RegionState, latest: ChangeCursor) {
        let (now, mut command_count) = (context.now.monotonic, 0);
        while command_count < MAX_SCAN_COMMAND_COUNT
            && let Some(index) =
                (self.readers.iter()).position(|reader| self.get_due_time(reader, latest) <= now)
        {
            self.next_scan_time = now + SCAN_INTERVAL;
            let reader = self.readers.remove(index);
            match self.build_change_set(state, &reader, latest) {
                Ok(changes) => {
                    let value_count = changes
                        .cells
                        .iter()
                        .map(|(_, cells)| cells.len() as u64)
                        .sum();
                    self.paced_time = self.paced_time.max(now)
                        + Duration::from_secs(value_count) / CELL_VALUES_PER_S;
                    let after_sequence = reader.cursor.unwrap_or(latest).feed_sequence;
                    command_count +=
                        send_changes(context, state, reader.reply_to, changes, after_sequence);
                }
                Err(error) => context.respond(reader.reply_to, Err(error)),
            }
        }
    }

    pub fn get_next_timeout(&self) -> Duration {
        self.next_timeout
    }

    pub fn into_origins(self) -> impl Iterator<Item = ReplyTo> {
        self.readers.into_iter().map(|reader| reader.reply_to)
    }

    fn update_column(
        &mut self,
        state: &RegionState,
        quantity: QuantityId,
    ) -> Result<&CellMirror, RequestError> {
        let (mirror, log_index) = (
            self.columns.entry(quantity).or_default(),
            state.get_applied_index(),
        );
        if mirror.get_scan().origin != log_index {
            let hashes = mirror.list_hashes(&mirror.get_scan().ranges);
            let scan = scan_committed_cells(state, &[quantity], &hashes);
            *mirror = (mirror.apply_scan(scan, log_index)).map_err(RequestError::from_invalid)?;
        }
        Ok(mirror)
    }

    fn build_change_set(
        &mut self,
        state: &RegionState,
        reader: &Reader,
        latest: ChangeCursor,
    ) -> Result<ChangeSet, RequestError> {
        // Without this, the reader needs a snapshot.
        let base_index = (reader.cursor)
            .filter(|cursor| cursor.tracker_id == self.id && cursor.log_index >= self.evicted_index)
            .map(|cursor| cursor.log_index);
        let mut cells = Vec::new();
        for quantity in select_quantities(state, reader.quantities.clone(), state.get_cell_count())?
        {
            cells.extend(
                self.update_column(state, quantity)?
                    .list_changed_cells(base_index),
            );
        }
        let arrivals = (self.arrivals.iter())
            .filter(|&&(index, _)| base_index.is_some_and(|base| index > base));
        Ok(ChangeSet {
            cursor: latest,
            tick: state.get_tick(),
            is_snapshot: base_index.is_none(),
            cells,
            commands: FeedPage::default(),
            arrived_accounts: arrivals.map(|&(_, account)| account).collect(),
        })
    }
}

/// Sends `changes` with the commands after `after_sequence`. Returns how many of them it has decoded.
fn send_changes(
    context: &mut Context,
    state: &RegionState,
    reply_to: ReplyTo,
    mut changes: ChangeSet,
    after_sequence: u64,
) -> usize {
    let build_response = move |commands: FeedPage| {
        if let Some(entry) = commands.entries.last() {
            changes.cursor.feed_sequence = entry.sequence;
        }
        changes.commands = commands;
        RegionResponse::Changes(changes.into())
    };
    // Only its size limits the page, or a reader could not keep up with a busy region.
    let selection = state.select_feed(after_sequence, usize::MAX);
    respond_with_feed(
        context,
        (state.get_id(), reply_to),
        selection,
        build_response,
    )
}
