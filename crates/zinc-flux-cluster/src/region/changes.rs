//! The stream of a region's committed changes.
//!
//! Invariant: nothing is queued per reader. The leader compares the committed cells with a copy
//! when a reader asks, so a slow reader gets coalesced changes and never delays a tick.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use zinc_flux_ledger::limits::MAX_FEED_BYTES;
use zinc_flux_ledger::{AccountId, FeedPage, QuantityId, RegionState};

use super::cell_reads::select_quantities;
use super::retention::retain_feed;
use super::segment_jobs::respond_with_feed;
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
/// Change sets with more cell values are built in order of request, at [`LARGE_SET_VALUES_PER_S`].
/// Smaller ones do not wait for them.
const MAX_SMALL_SET_VALUE_COUNT: usize = 4096;
/// This bounds the share of the node's time and connections that the readers of one region take.
const LARGE_SET_VALUES_PER_S: u32 = 1 << 22;
/// The first copy of a large region takes several scans, of this many values or one quantity each.
const MAX_NEW_VALUE_COUNT: usize = 1 << 18;
/// A reader whose large set has not been built by then gets `Overloaded`, before its request times out.
const MAX_DEFERRAL: Duration = Duration::from_secs(4);
/// A reader with more unread commands does not wait for the rate, because the feed could evict them.
const MAX_DEFERRED_FEED_BYTES: usize = MAX_FEED_BYTES / 8;
/// A scan builds no further large set for such readers once their sets hold this many values.
const MAX_URGENT_VALUE_COUNT: usize = 1 << 20;

struct Reader {
    reply_to: ReplyTo,
    cursor: Option<ChangeCursor>,
    /// `None` selects the quantities that exist at the scan, which may be more than at the request.
    quantities: Option<Vec<QuantityId>>,
    request_time: Duration,
    /// Whether its set is large, and waits for `large_set_time`.
    is_deferred: bool,
}

/// A cell's value at the latest scan, and the log index at which a scan first saw that value.
#[derive(Clone, Copy)]
struct TrackedCell {
    value: u64,
    log_index: u64,
}

struct TrackedColumn {
    cells: Vec<TrackedCell>,
    /// The quantity's checkpoint count at the latest scan.
    checkpoint_count: Option<u64>,
    /// The highest `log_index` of `cells`.
    log_index: u64,
}

/// Serves the change readers of one leadership. It exists only while there are any.
pub(super) struct ChangeTracker {
    id: u64,
    readers: Vec<Reader>,
    columns: BTreeMap<QuantityId, TrackedColumn>,
    arrivals: VecDeque<(u64, AccountId)>,
    /// The log index of the newest arrival that is no longer retained.
    evicted_index: u64,
    next_scan_time: Duration,
    /// When the large sets built so far would be complete at exactly the permitted rate.
    large_set_time: Duration,
    /// A reader whose cursor is before this command does not wait for `large_set_time`.
    urgent_sequence: Option<u64>,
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
            large_set_time: context.now.monotonic,
            urgent_sequence: None,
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
            is_deferred: false,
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
        let urgent_sequence = state.find_feed_sequence_at_offset(MAX_DEFERRED_FEED_BYTES);
        if now >= self.next_scan_time {
            self.urgent_sequence = urgent_sequence;
            self.run_scan(context, state, latest);
        }
        self.urgent_sequence = urgent_sequence;
        let due_time = (self.readers.iter())
            .map(|reader| self.get_due_time(reader, latest))
            .min();
        self.next_timeout = due_time.map_or(self.next_scan_time + IDLE_TIMEOUT, |time| {
            time.max(self.next_scan_time)
        });
        now < self.next_timeout
    }

    fn get_due_time(&self, reader: &Reader, latest: ChangeCursor) -> Duration {
        if reader.is_deferred && !self.is_reader_urgent(reader) {
            (self.get_next_large_set_time()).min(reader.request_time + MAX_DEFERRAL)
        } else if reader.cursor == Some(latest) {
            reader.request_time + READER_TIMEOUT
        } else {
            reader.request_time
        }
    }

    fn is_reader_urgent(&self, reader: &Reader) -> bool {
        (reader.cursor).is_some_and(|cursor| Some(cursor.feed_sequence) < self.urgent_sequence)
    }

    /// One scan may use the rate of a whole scan interval.
    fn get_next_large_set_time(&self) -> Duration {
        self.large_set_time.saturating_sub(SCAN_INTERVAL)
    }

    fn run_scan(&mut self, context: &mut Context, state: &RegionState, latest: ChangeCursor) {
        let now = context.now.monotonic;
        let (mut command_count, mut scanned_quantities) = (0, BTreeSet::new());
        let mut urgent_value_count = 0;
        while command_count < MAX_SCAN_COMMAND_COUNT
            && let Some(index) =
                (self.readers.iter()).position(|reader| self.get_due_time(reader, latest) <= now)
        {
            self.next_scan_time = now + SCAN_INTERVAL;
            let mut reader = self.readers.remove(index);
            let is_urgent = self.is_reader_urgent(&reader);
            let permits_large_set = is_urgent || self.get_next_large_set_time() <= now;
            let selection = if reader.is_deferred && !permits_large_set {
                Err(RequestError::Overloaded)
            } else {
                select_quantities(state, reader.quantities.clone(), state.get_cell_count())
            };
            let quantities = match selection {
                Ok(quantities) => quantities,
                Err(error) => {
                    context.respond(reader.reply_to, Err(error));
                    continue;
                }
            };
            if !self.prepare_columns(state, &quantities) {
                return self.readers.insert(index, reader);
            }
            let unscanned = (quantities.iter().copied())
                .filter(|&quantity| scanned_quantities.insert(quantity));
            self.scan_columns(state, unscanned.collect());
            if !permits_large_set && self.is_set_large(reader.cursor, &quantities) {
                reader.is_deferred = true;
                self.readers.insert(index, reader);
                continue;
            }
            let changes = self.build_change_set(state, reader.cursor, &quantities, latest);
            let value_count: usize = changes.cells.iter().map(|(_, cells)| cells.len()).sum();
            let is_large = value_count > MAX_SMALL_SET_VALUE_COUNT;
            if is_large && is_urgent {
                urgent_value_count += value_count;
                (self.urgent_sequence).take_if(|_| urgent_value_count >= MAX_URGENT_VALUE_COUNT);
            } else if is_large {
                let duration = Duration::from_secs(value_count as u64) / LARGE_SET_VALUES_PER_S;
                self.large_set_time = self.large_set_time.max(now) + duration;
            }
            let after_sequence = reader.cursor.unwrap_or(latest).feed_sequence;
            command_count += send_changes(context, state, reader.reply_to, changes, after_sequence);
        }
    }

    pub fn get_next_timeout(&self) -> Duration {
        self.next_timeout
    }

    pub fn into_origins(self) -> impl Iterator<Item = ReplyTo> {
        self.readers.into_iter().map(|reader| reader.reply_to)
    }

    /// Returns whether one scan may copy the `quantities` that have no copy yet. If not, it copies some.
    fn prepare_columns(&mut self, state: &RegionState, quantities: &[QuantityId]) -> bool {
        let max_count = MAX_NEW_VALUE_COUNT / state.get_cell_count().max(1) as usize;
        let missing = (quantities.iter().copied()).filter(|id| !self.columns.contains_key(id));
        let is_ready = missing.clone().count() <= max_count;
        if !is_ready {
            self.scan_columns(state, missing.take(max_count.max(1)).collect());
        }
        is_ready
    }

    fn scan_columns(&mut self, state: &RegionState, quantities: BTreeSet<QuantityId>) {
        let log_index = state.get_applied_index();
        for quantity in quantities {
            let column = state
                .get_column(quantity)
                .expect("readers select existing quantities");
            let tracked = self
                .columns
                .entry(quantity)
                .or_insert_with(|| TrackedColumn {
                    cells: vec![
                        TrackedCell {
                            value: 0,
                            log_index
                        };
                        state.get_cell_count() as usize
                    ],
                    checkpoint_count: None,
                    log_index,
                });
            let count = Some(column.get_checkpoint_count());
            // An overdrawn column shows its checkpoint, which may be older than the previous scan.
            if std::mem::replace(&mut tracked.checkpoint_count, count) == count
                && !column.includes_logged_writes()
            {
                continue;
            }
            for (cell, value) in tracked.cells.iter_mut().zip(column.to_vec()) {
                if cell.value != value {
                    *cell = TrackedCell { value, log_index };
                    tracked.log_index = log_index;
                }
            }
        }
    }

    /// Returns the log index whose cells the reader has, or `None` if it needs a snapshot.
    fn get_base_index(&self, cursor: Option<ChangeCursor>) -> Option<u64> {
        cursor
            .filter(|cursor| cursor.tracker_id == self.id && cursor.log_index >= self.evicted_index)
            .map(|cursor| cursor.log_index)
    }

    fn iter_changed_cells(
        &self,
        quantity: QuantityId,
        base_index: Option<u64>,
    ) -> impl Iterator<Item = (u32, u64)> {
        let column = &self.columns[&quantity];
        let has_changed = Some(column.log_index) > base_index;
        (0..)
            .zip(if has_changed { &column.cells[..] } else { &[] })
            .filter(move |(_, cell)| Some(cell.log_index) > base_index)
            .map(|(index, cell)| (index, cell.value))
    }

    fn is_set_large(&self, cursor: Option<ChangeCursor>, quantities: &[QuantityId]) -> bool {
        let base_index = self.get_base_index(cursor);
        let mut cells =
            (quantities.iter()).flat_map(|&quantity| self.iter_changed_cells(quantity, base_index));
        cells.nth(MAX_SMALL_SET_VALUE_COUNT).is_some()
    }

    /// Returns the set without its commands.
    fn build_change_set(
        &self,
        state: &RegionState,
        cursor: Option<ChangeCursor>,
        quantities: &[QuantityId],
        latest: ChangeCursor,
    ) -> ChangeSet {
        let base_index = self.get_base_index(cursor);
        let list_changed_cells = |quantity| {
            let capacity = base_index.map_or(state.get_cell_count() as usize, |_| 0);
            let mut cells = Vec::with_capacity(capacity);
            cells.extend(self.iter_changed_cells(quantity, base_index));
            cells
        };
        let cells = (quantities.iter())
            .map(|&quantity| (quantity, list_changed_cells(quantity)))
            .filter(|(_, cells)| !cells.is_empty());
        let arrivals = self
            .arrivals
            .iter()
            .filter(|&&(index, _)| base_index.is_some_and(|base| index > base));
        ChangeSet {
            cursor: latest,
            tick: state.get_tick(),
            is_snapshot: base_index.is_none(),
            cells: cells.collect(),
            commands: FeedPage::default(),
            arrived_accounts: arrivals.map(|&(_, account)| account).collect(),
        }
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
