//! The stream of a region's committed changes.
//!
//! Invariant: nothing is queued per reader. The leader compares the committed cells with a copy
//! when a reader asks, so a slow reader gets coalesced changes and never delays a tick.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use zinc_flux_ledger::{AccountId, QuantityId, RegionState};

use super::cell_reads::select_quantities;
use crate::context::Context;
use crate::message::{ChangeCursor, ChangeSet, RegionResponse, RequestError, Response};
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

struct Reader {
    reply_to: ReplyTo,
    cursor: Option<ChangeCursor>,
    /// `None` selects the quantities that exist at the scan, which may be more than at the request.
    quantities: Option<Vec<QuantityId>>,
    deadline: Duration,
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
            next_timeout: context.now.monotonic,
        }
    }

    pub fn has_issued(&self, cursor: ChangeCursor) -> bool {
        cursor.tracker_id == self.id
    }

    pub fn add_reader(
        &mut self,
        context: &Context,
        state: &RegionState,
        reply_to: ReplyTo,
        cursor: Option<ChangeCursor>,
        quantities: Option<Vec<QuantityId>>,
    ) -> Result<(), RequestError> {
        select_quantities(state, quantities.clone(), state.get_cell_count())?;
        if self.readers.len() >= MAX_READER_COUNT {
            return Err(RequestError::Overloaded);
        }
        let deadline = context.now.monotonic + READER_TIMEOUT;
        self.readers.push(Reader {
            reply_to,
            cursor,
            quantities,
            deadline,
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
        let get_due_time = |reader: &Reader| {
            if reader.cursor == Some(latest) {
                reader.deadline
            } else {
                now
            }
        };
        if now >= self.next_scan_time {
            let (mut command_count, mut scanned_quantities) = (0, BTreeSet::new());
            while command_count < MAX_SCAN_COMMAND_COUNT
                && let Some(index) = self
                    .readers
                    .iter()
                    .position(|reader| get_due_time(reader) <= now)
            {
                self.next_scan_time = now + SCAN_INTERVAL;
                let reader = self.readers.remove(index);
                let quantities =
                    select_quantities(state, reader.quantities, state.get_cell_count());
                let result = quantities.map(|quantities| {
                    let unscanned = quantities
                        .iter()
                        .copied()
                        .filter(|&quantity| scanned_quantities.insert(quantity));
                    self.scan_columns(state, unscanned.collect());
                    let changes = self.build_change_set(state, reader.cursor, &quantities, latest);
                    command_count += changes.commands.entries.len();
                    Response::Region(RegionResponse::Changes(Box::new(changes)))
                });
                context.respond(reader.reply_to, result);
            }
        }
        let due_time = self.readers.iter().map(get_due_time).min();
        self.next_timeout = due_time.map_or(self.next_scan_time + IDLE_TIMEOUT, |time| {
            time.max(self.next_scan_time)
        });
        now < self.next_timeout
    }

    pub fn get_next_timeout(&self) -> Duration {
        self.next_timeout
    }

    pub fn into_origins(self) -> impl Iterator<Item = ReplyTo> {
        self.readers.into_iter().map(|reader| reader.reply_to)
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
                });
            let count = Some(column.get_checkpoint_count());
            // An overdrawn column shows its checkpoint, which may be older than the previous scan.
            if std::mem::replace(&mut tracked.checkpoint_count, count) == count
                && !column.is_current()
            {
                continue;
            }
            for (cell, value) in tracked.cells.iter_mut().zip(column.to_vec()) {
                if cell.value != value {
                    *cell = TrackedCell { value, log_index };
                }
            }
        }
    }

    fn build_change_set(
        &self,
        state: &RegionState,
        cursor: Option<ChangeCursor>,
        quantities: &[QuantityId],
        latest: ChangeCursor,
    ) -> ChangeSet {
        let base_index = cursor
            .filter(|cursor| cursor.tracker_id == self.id && cursor.log_index >= self.evicted_index)
            .map(|cursor| cursor.log_index);
        let list_changed_cells = |quantity| -> Vec<(u32, u64)> {
            let cells = (0..).zip(&self.columns[&quantity].cells);
            cells
                .filter(|(_, cell)| Some(cell.log_index) > base_index)
                .map(|(index, cell)| (index, cell.value))
                .collect()
        };
        let cells = (quantities.iter())
            .map(|&quantity| (quantity, list_changed_cells(quantity)))
            .filter(|(_, cells)| !cells.is_empty());
        let arrivals = self
            .arrivals
            .iter()
            .filter(|&&(index, _)| base_index.is_some_and(|base| index > base));
        let after_sequence = cursor.unwrap_or(latest).feed_sequence;
        // Only its size limits the page, or a busy region would evict commands between two scans.
        let commands = state.read_feed(after_sequence, usize::MAX);
        let feed_sequence = commands
            .entries
            .last()
            .map_or(latest.feed_sequence, |entry| entry.sequence);
        ChangeSet {
            cursor: ChangeCursor {
                feed_sequence,
                ..latest
            },
            tick: state.get_tick(),
            is_snapshot: base_index.is_none(),
            cells: cells.collect(),
            commands,
            arrived_accounts: arrivals.map(|&(_, account)| account).collect(),
        }
    }
}
