//! Requests that a region's leader serves.
//!
//! Invariant: a response reflects only committed records.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zinc_flux_blob::BlobId;
use zinc_flux_ledger::audit::CutReport;
use zinc_flux_ledger::world::RegionSet;
use zinc_flux_ledger::{
    AccountId, AccountLookup, AccountTrace, ClaimStatus, Command, CommandBatch, CommandError,
    CommandKey, CommandReply, CutMarker, DeliveryBatch, DeliveryReceipt, FeedPage, FrozenFeeds,
    FrozenHistory, HistoryAction, HistoryReceipts, KnownAccount, MergePayload, Occupancy,
    QuantityDefinition, QuantityId, Refusal, RegionId, RegionPhase, StateEntry, TickRate,
    TopologyStep,
};

use super::cell_blocks::{BLOCK_COST, BlockRange, CellBlocks, MAX_LIVE_BLOCK_COUNT, count_blocks};
use super::read_batch::{Read, ReadResult};
use super::region_status::RegionStatus;
use super::registry::{ListRequest, TraceRequest};
use crate::admission::{PAYMENT_COST, REQUEST_COST, estimate_batch_cost};

/// The most commands in one [`RegionRequest::ExecuteCommands`].
pub const MAX_BATCH_COMMAND_COUNT: usize = 1024;
/// The most cell values that one read may cover.
pub const MAX_READ_VALUE_COUNT: usize = 1 << 20;
/// Bytes in every part of a snapshot except the last, which is shorter.
pub const MAX_SNAPSHOT_PART_BYTES: usize = 512 << 10;
/// The most entries in one page of the command feed.
pub const MAX_FEED_PAGE_ENTRY_COUNT: u32 = 1024;

/// A request to one region. Each variant names its [`RegionResponse`].
///
/// Only the directory registers quantities and allocates epochs, so a host can ask for neither:
///
/// ```compile_fail,E0599
/// zinc_flux_cluster::RegionRequest::UpdateRegistry(Vec::new(), 0);
/// ```
///
/// ```compile_fail,E0599
/// zinc_flux_cluster::RegionRequest::TakeCut { epoch: u64::MAX, retains_state: false };
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RegionRequest {
    /// Executes each command in order, each atomically. Returns `Commands` after the commit.
    ExecuteCommands(Vec<Command>),
    /// Reserves up to [`MAX_BATCH_COMMAND_COUNT`] account IDs for the region's leader, so that
    /// commands inside its ticks can create them. Returns `Claims`.
    ClaimAccounts(Vec<AccountId>),
    /// Returns `Account`. The read is linearizable. If the region lacks the account, the response
    /// names the region that holds it, or the last one that it is known to have been sent to.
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
    /// Sets the tick rate, which any wake rates still raise. Returns `Committed`.
    SetTickRate(TickRate),
    /// Lets a region tick again after repeated physics failures paused it. Returns `Committed`.
    ResumeTicks,
    /// Returns `Cut`: the region's totals at the cut of an audit.
    ReadCut {
        /// The epoch of the cut.
        epoch: u64,
    },
    /// Returns `Snapshot`: the region's encoded state at a cut that retains it.
    ReadCutSnapshot {
        /// The epoch of the cut.
        epoch: u64,
    },
    /// Returns `SnapshotPart`: up to [`MAX_SNAPSHOT_PART_BYTES`] of the result of `ReadCutSnapshot`.
    /// Unlike a whole snapshot, a part does not delay the packets behind it.
    ReadCutSnapshotPart {
        /// The epoch of the cut.
        epoch: u64,
        /// The index of the first byte.
        offset: usize,
        /// The digest of an earlier part. Replicas encode a cut differently, so only one with it answers.
        digest: Option<BlobId>,
    },
    /// Executes `SetTickRate`, `SetWakeRates` or `ResumeTicks` at most once per key, which a retry repeats.
    /// The key is retained like that of a command.
    Keyed(CommandKey, Box<RegionRequest>),
    /// Returns `Reads`, for the first reads: at least one, and fewer than all if they are many or
    /// their results are large. They are linearizable, and see the same state.
    ReadBatch(Vec<Read>),
    /// Like `ExecuteCommands`, which the node converts to this form under its lock.
    ExecuteBatch(Arc<CommandBatch>),
    /// Changes what the region records and retains for the archive. Returns `Committed`.
    UpdateHistory(Vec<HistoryAction>),
    /// Returns `CellBlocks` with the writer's values, once the records before them have committed.
    #[doc(hidden)]
    ScanLiveCells {
        ranges: Vec<BlockRange>,
        /// The hash of each block that the reader has.
        hashes: Bytes,
    },
    /// Returns `CellBlocks` with the committed values of whole columns. The read is linearizable.
    #[doc(hidden)]
    ScanCommittedCells {
        /// `None` selects all.
        quantities: Option<Vec<QuantityId>>,
        hashes: Bytes,
    },
    /// Makes the tick rate follow the region's occupancy. Returns `Committed`.
    SetWakeRates {
        /// The rate while none of `rates` applies.
        empty_rate: TickRate,
        /// The rates above it. `None` removes them.
        rates: Option<zinc_flux_ledger::WakeRates>,
    },
}

/// A request that only the control plane or a coordinator may send to a region.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RegionPeerRequest {
    /// The form of [`RegionRequest::ExecuteCommands`] that a pending request shares with its handler.
    ExecuteCommands(Arc<CommandBatch>),
    TraceAccount(TraceRequest),
    /// Traces that revoke no grant and read no contents. Returns `Traces`.
    TraceAccounts(Vec<TraceRequest>),
    ListAccounts(ListRequest),
    /// Drops the forwarding records of these accounts and versions. Returns `Committed`.
    DropDepartures(Vec<(AccountId, u64)>),
    /// Logs that the registry knows of this many lossy recoveries of earlier releases. Returns `Committed`.
    ConfirmRecovery(u64),
    /// Takes the world's whole registry, each quantity with its default escrow bound, and appends
    /// the quantities that the region lacks. It adopts their checkpoint modes if the given revision
    /// is new. Returns `Committed`.
    UpdateRegistry(Vec<(QuantityDefinition, u64)>, u64),
    /// Appends the marker unless the region has reached its epoch. Returns `Cut`. All deliveries
    /// below the given epoch are complete.
    TakeCut(CutMarker, u64),
    /// Returns `Receipt`.
    Deliver(DeliveryBatch),
    /// Returns `Cut` for the current state. These form a cut only before the world runs.
    ReadInitialCut,
    /// Returns `LinkSequences`, or `SkippedAccounts` if there are any.
    ExecuteStep(Box<TopologyStep>),
    /// Returns `MergePayload`, if the region is sealed.
    ReadMergePayload,
    /// Returns `Occupancy`. The read is linearizable.
    ReadOccupancy,
    /// Returns `Commands`, from the keys of this removed region.
    ReplayCommands(RegionId, Arc<CommandBatch>),
    /// Answers the `ReadFeed` or `ReadChanges` that was sent to this removed region, from its feed.
    ReadFrozenFeed(RegionId, Box<RegionRequest>),
    /// Makes the leader refuse carries to this full region for a few seconds. Returns `Committed`.
    RefuseCarries(RegionId, Refusal),
    /// Logs that the feed has a reader. Returns `Committed`.
    RetainFeed,
    /// Logs a lower limit of the retained commands, in bytes. Returns `Committed`.
    LimitRetention(u32),
}

/// Anything that a region's leader serves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AnyRegionRequest {
    Public(RegionRequest),
    Peer(RegionPeerRequest),
}

impl From<RegionRequest> for AnyRegionRequest {
    fn from(request: RegionRequest) -> Self {
        match request {
            RegionRequest::ExecuteCommands(commands) => {
                let batch = CommandBatch::from_iter(commands);
                Self::Peer(RegionPeerRequest::ExecuteCommands(batch.into()))
            }
            RegionRequest::ExecuteBatch(batch) => {
                Self::Peer(RegionPeerRequest::ExecuteCommands(batch))
            }
            _ => Self::Public(request),
        }
    }
}

impl From<RegionPeerRequest> for AnyRegionRequest {
    fn from(request: RegionPeerRequest) -> Self {
        Self::Peer(request)
    }
}

impl AnyRegionRequest {
    /// Returns the epoch and the bytes of the cut's snapshot that the request reads.
    pub(crate) fn get_snapshot_range(&self) -> Option<(u64, Range<usize>)> {
        match *self {
            Self::Public(RegionRequest::ReadCutSnapshot { epoch }) => Some((epoch, 0..usize::MAX)),
            Self::Public(RegionRequest::ReadCutSnapshotPart { epoch, offset, .. }) => Some((
                epoch,
                offset..offset.saturating_add(MAX_SNAPSHOT_PART_BYTES),
            )),
            _ => None,
        }
    }

    /// Returns the digest that the snapshot must have for this read.
    pub(crate) fn get_snapshot_digest(&self) -> Option<BlobId> {
        match *self {
            Self::Public(RegionRequest::ReadCutSnapshotPart { digest, .. }) => digest,
            _ => None,
        }
    }

    /// Returns the epoch of the cut that the request takes or reads.
    pub(crate) fn get_cut_epoch(&self) -> Option<u64> {
        match *self {
            Self::Peer(RegionPeerRequest::TakeCut(CutMarker { epoch, .. }, _))
            | Self::Public(
                RegionRequest::ReadCut { epoch }
                | RegionRequest::ReadCutSnapshot { epoch }
                | RegionRequest::ReadCutSnapshotPart { epoch, .. },
            ) => Some(epoch),
            _ => None,
        }
    }

    /// Returns whether a region in `phase` serves the request. Otherwise its origin retries until the
    /// region is active or removed.
    pub(crate) fn is_served_in(&self, phase: RegionPhase) -> bool {
        match self {
            Self::Peer(RegionPeerRequest::ExecuteStep(_)) => true,
            Self::Peer(RegionPeerRequest::ReadMergePayload) => {
                matches!(phase, RegionPhase::Stopped | RegionPhase::Sealed)
            }
            _ if matches!(phase, RegionPhase::Staged { .. }) => false,
            Self::Peer(
                RegionPeerRequest::ListAccounts(_)
                | RegionPeerRequest::ReadOccupancy
                | RegionPeerRequest::ReadFrozenFeed(..),
            )
            | Self::Public(RegionRequest::UpdateHistory(_)) => true,
            Self::Peer(
                RegionPeerRequest::Deliver(_)
                | RegionPeerRequest::TraceAccount(_)
                | RegionPeerRequest::TraceAccounts(_)
                | RegionPeerRequest::DropDepartures(_)
                | RegionPeerRequest::UpdateRegistry(..),
            ) => phase != RegionPhase::Sealed,
            _ => phase == RegionPhase::Active || self.get_cut_epoch().is_some(),
        }
    }

    pub(crate) fn get_commands(&self) -> &CommandBatch {
        static EMPTY_BATCH: CommandBatch = CommandBatch::new(String::new());
        match self {
            Self::Peer(
                RegionPeerRequest::ExecuteCommands(commands)
                | RegionPeerRequest::ReplayCommands(_, commands),
            ) => commands,
            _ => &EMPTY_BATCH,
        }
    }

    /// Returns the [cost](estimate_batch_cost) of the request with its commands or deliveries.
    pub(crate) fn estimate_cost(&self) -> usize {
        if let Self::Peer(RegionPeerRequest::Deliver(batch)) = self {
            return REQUEST_COST + batch.estimate_weight() * PAYMENT_COST;
        }
        if let Self::Public(RegionRequest::ScanLiveCells { ranges, .. }) = self {
            return REQUEST_COST + count_blocks(ranges).min(MAX_LIVE_BLOCK_COUNT) * BLOCK_COST;
        }
        REQUEST_COST + estimate_batch_cost(self.get_commands())
    }
}

impl RegionRequest {
    /// Returns a quantity that the request reads, and whose ID is not below `quantity_count`.
    pub(crate) fn find_unknown_quantity(&self, quantity_count: usize) -> Option<QuantityId> {
        let (Self::ReadCells { quantities, .. }
        | Self::SampleCells { quantities, .. }
        | Self::ScanCommittedCells { quantities, .. }
        | Self::ReadChanges { quantities, .. }) = self
        else {
            return None;
        };
        (quantities.iter().flatten().copied()).find(|id| usize::from(id.0) >= quantity_count)
    }

    /// Returns how long the origin waits for the response.
    pub fn get_timeout(&self) -> Duration {
        match self {
            Self::ReadCutSnapshot { .. } | Self::ReadCutSnapshotPart { .. } => {
                Duration::from_secs(30)
            }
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
    /// One status per claimed ID, in order.
    Claims(Vec<ClaimStatus>),
    /// One step of a search for an account.
    #[doc(hidden)]
    Trace(AccountTrace),
    /// One step of each of several searches. `None` means that the region holds the account.
    #[doc(hidden)]
    Traces(Vec<Option<Box<AccountTrace>>>),
    /// A page of accounts for the registry.
    #[doc(hidden)]
    KnownAccounts(Vec<KnownAccount>, CutMarker),
    /// The answer to a batch of deliveries.
    #[doc(hidden)]
    Receipt(DeliveryReceipt),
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
    /// The region's totals at a cut, and the ID of its border with each neighbor then.
    Cut(Box<CutReport>, Vec<(RegionId, u64)>),
    /// The output of `RegionState::encode_snapshot` at a cut.
    Snapshot(Bytes),
    /// Each neighbor with the ID of their border, and the sequence numbers sent to it and applied from it.
    #[doc(hidden)]
    LinkSequences(Vec<(RegionId, u64, u64, u64)>),
    /// The imported accounts whose ID was in use.
    #[doc(hidden)]
    SkippedAccounts(Vec<AccountId>),
    /// What a sealed region gives to its heir, the regions that it has inherited, their feeds, receipts and history.
    #[doc(hidden)]
    MergePayload(
        Box<MergePayload>,
        RegionSet,
        FrozenFeeds,
        HistoryReceipts,
        FrozenHistory,
    ),
    /// The sizes of the region's contents.
    #[doc(hidden)]
    Occupancy(Occupancy),
    /// The heir has not inherited the region, and ignores `Inherit` up to this step index.
    #[doc(hidden)]
    InheritanceExcluded(u32),
    /// One result for each of the first reads of a batch, in order.
    Reads(Vec<ReadResult>),
    /// The blocks of cells that a mirror lacks.
    #[doc(hidden)]
    CellBlocks(Box<CellBlocks>),
    /// A part of one replica's `Snapshot`, and the digest of the whole.
    SnapshotPart(Bytes, BlobId),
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

/// A reader's position in a region's changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeCursor {
    /// Identifies the tracker that issued the cursor. Any other answers with every cell.
    pub tracker_id: u64,
    /// The log index that the reader's cells reflect.
    pub log_index: u64,
    /// The sequence number of the last command that the reader has.
    pub feed_sequence: u64,
}

/// The committed changes between two cursors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSet {
    /// The cursor for the next read.
    pub cursor: ChangeCursor,
    /// The number of the latest committed tick.
    pub tick: u64,
    /// Whether `cells` lists every cell, as after the first read or a failover.
    pub is_snapshot: bool,
    /// For each quantity with changes, the index and current value of each changed cell.
    pub cells: Vec<(QuantityId, Vec<(u32, u64)>)>,
    /// The commands committed after the cursor.
    pub commands: FeedPage,
    /// The accounts that parcels delivered. It is empty when `is_snapshot` is true.
    pub arrived_accounts: Vec<AccountId>,
}
