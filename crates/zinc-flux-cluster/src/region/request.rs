//! Requests that a region's leader serves.
//!
//! Invariant: a response reflects only committed records.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zinc_flux_ledger::audit::CutReport;
use zinc_flux_ledger::{
    AccountId, AccountLookup, Command, CommandError, CommandReply, FeedPage, Operation,
    QuantityDefinition, QuantityId, RegionId, StateEntry, TickRate,
};

use super::{
    ChangeCursor, ChangeSet, ReconcileReply, ReconcileStep, ReconciliationReport, RegionStatus,
};

/// The most commands in one [`RegionRequest::ExecuteCommands`].
pub const MAX_BATCH_COMMAND_COUNT: usize = 1024;
/// The most cell values that one read may cover.
pub const MAX_READ_VALUE_COUNT: usize = 1 << 20;
/// Bytes in every part of a snapshot except the last, which is shorter.
pub const MAX_SNAPSHOT_PART_BYTES: usize = 512 << 10;
/// The most entries in one page of the command feed.
pub const MAX_FEED_PAGE_ENTRY_COUNT: u32 = 1024;

/// A request to one region. Each variant names its [`RegionResponse`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RegionRequest {
    /// Executes each command in order, each atomically. Returns `Commands` after the commit.
    ExecuteCommands(Vec<Command>),
    /// Returns `Account`. The read is linearizable.
    ReadAccount(AccountId),
    /// Returns `Cells`. The read is linearizable and sees logged values.
    ReadCells {
        /// The columns to read; `None` reads all.
        quantities: Option<Vec<QuantityId>>,
        /// The index of the first cell.
        first_cell: u32,
        /// The number of cells; `None` reads to the last cell.
        cell_count: Option<u32>,
    },
    /// Returns `Sample`: evenly spaced committed cells, for a map. The read may lag.
    SampleCells {
        /// The columns to read; `None` reads all.
        quantities: Option<Vec<QuantityId>>,
        /// The cells per row; `None` arranges the cells in a square.
        row_length: Option<u32>,
        /// The most samples per row and per column.
        resolution: u16,
    },
    /// Returns `State`: the region's own application state under this key. The read is linearizable.
    ReadState(String),
    /// Returns `Feed`.
    ReadFeed {
        /// The sequence number of the last entry that the reader has, or 0.
        after_sequence: u64,
        /// The most entries to return, limited to [`MAX_FEED_PAGE_ENTRY_COUNT`].
        max_count: u32,
    },
    /// Returns `Changes` once a record commits after `cursor`, or an empty set after a second.
    ReadChanges {
        /// The cursor of the previous response; `None` starts with the value of every cell.
        cursor: Option<ChangeCursor>,
        /// The columns to follow; `None` follows all.
        quantities: Option<Vec<QuantityId>>,
    },
    /// Returns `Status`.
    GetStatus,
    /// Changes the tick rate. Returns `Committed`.
    SetTickRate(TickRate),
    /// Lets a region tick again after repeated physics failures paused it. Returns `Committed`.
    ResumeTicks,
    /// Takes the world's whole registry, each quantity with its default escrow bound, and appends
    /// the quantities that the region lacks. Returns `Committed`.
    AddQuantities(Vec<(QuantityDefinition, u64)>),
    /// Resumes the halted links of the border with `peer`. Returns `Reconciliation`.
    ReconcileLink {
        /// The region on the other side of the border.
        peer: RegionId,
        /// Whether to return the report without changing anything.
        is_dry_run: bool,
    },
    /// One step of `ReconcileLink` on the border with the given region. Returns `ReconcileReply`.
    #[doc(hidden)]
    Reconcile(RegionId, ReconcileStep),
    /// Appends a cut marker unless the region has reached `epoch`. Returns `Cut`.
    TakeCut {
        /// The epoch of the cut.
        epoch: u64,
        /// Whether the region retains its full state for `ReadCutSnapshot`.
        retains_state: bool,
    },
    /// Returns `Snapshot`: the region's encoded state at a cut that retains it.
    ReadCutSnapshot {
        /// The epoch of the cut.
        epoch: u64,
    },
    /// Returns `Snapshot`: up to [`MAX_SNAPSHOT_PART_BYTES`] of the result of `ReadCutSnapshot`.
    /// Unlike a whole snapshot, a part does not delay the packets behind it.
    ReadCutSnapshotPart {
        /// The epoch of the cut.
        epoch: u64,
        /// The index of the first byte.
        offset: usize,
    },
    /// Like `Reconcile` with a step that writes, but fails unless the link has the given generation.
    #[doc(hidden)]
    ReconcileInGeneration(RegionId, ReconcileStep, u32),
}

fn estimate_size(command: &Command) -> usize {
    let value_sizes = command.operations.iter().map(|operation| match operation {
        Operation::Put { value, .. } => value.len(),
        _ => 0,
    });
    size_of::<Command>() + size_of_val(command.operations.as_slice()) + value_sizes.sum::<usize>()
}

impl RegionRequest {
    /// Returns roughly the memory that the request's commands occupy; 0 if it has none.
    pub(crate) fn estimate_command_bytes(&self) -> usize {
        match self {
            Self::ExecuteCommands(commands) => commands.iter().map(estimate_size).sum(),
            _ => 0,
        }
    }

    /// Returns how long the origin waits for the response.
    pub fn get_timeout(&self) -> Duration {
        match self {
            Self::ReadCutSnapshot { .. }
            | Self::ReadCutSnapshotPart { .. }
            | Self::ReconcileLink { .. } => Duration::from_secs(30),
            _ => Duration::from_secs(5),
        }
    }
}

/// The result of a [`RegionRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RegionResponse {
    /// One result per command, in order.
    Commands(Vec<Result<CommandReply, CommandError>>),
    /// What the region knows about the account.
    Account(AccountLookup),
    /// A range of cells.
    Cells(CellRange),
    /// Evenly spaced cells.
    Sample(CellSample),
    /// The entry, if it exists.
    State(Option<StateEntry>),
    /// A page of committed commands.
    Feed(FeedPage),
    /// What changed after a cursor.
    Changes(Box<ChangeSet>),
    /// The leader's view of the region.
    Status(RegionStatus),
    /// The change is committed.
    Committed,
    /// What a reconciliation changed or would change.
    Reconciliation(ReconciliationReport),
    /// The result of one step of a reconciliation.
    #[doc(hidden)]
    ReconcileReply(Box<ReconcileReply>),
    /// The region's totals at a cut.
    Cut(Box<CutReport>),
    /// The output of `RegionState::encode_snapshot` at a cut.
    Snapshot(Bytes),
}

/// The committed values of consecutive cells.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellRange {
    /// The number of the latest committed tick.
    pub tick: u64,
    /// The index of the first cell.
    pub first_cell: u32,
    /// The values of each requested quantity.
    pub columns: Vec<(QuantityId, Vec<u64>)>,
}

/// The committed values of evenly spaced cells.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellSample {
    /// The samples per row.
    pub width: u32,
    /// The samples of each requested quantity, in row-major order.
    pub columns: Vec<(QuantityId, Vec<u64>)>,
}
