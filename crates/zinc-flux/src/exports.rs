//! The part of the internal crates that belongs to the public API.
//!
//! Invariant: it has what the manual shows, and the types that a host meets in those signatures. The
//! internal crates may change in any release, so nothing else of them is named here.

pub use zinc_flux_cluster::control::{
    ChangeProgress, NewBorder, NewRegion, TopologyChange, WorldPlan,
};
pub use zinc_flux_cluster::{
    CommitId, CommitOutcome, HostEvent, HostEventKind, NodeRole, Now, RegionRequest,
    RegionResponse, Request, RequestError, RequestResult, Response, TickError, Tuning,
};
pub use zinc_flux_ledger::world::CellDestination;
// IDs and definitions.
pub use zinc_flux_ledger::{
    AccountId, CheckpointMode, CommandKey, InvalidTickRate, LinkDefinition, LinkId, OfferId,
    ParseIdError, QuantityDefinition, QuantityId, RegionContents, RegionDefinition, RegionId,
    TickRate, WakeLevel, WakeRates, WakeState, WorldId,
};
// Ticks and the state of a region.
pub use zinc_flux_ledger::{
    Account, AccountState, AccountTable, ApplicationState, Balances, BorderState, CheckpointCause,
    DecodeError, FAILOVER_REWIND_REASON, FORMAT_VERSION, Flux, FrequentCheckpoint, HaltCause,
    LoggedColumn, OpenTick, RecordError, RegionState, SendSummary, StateEntry, WriteError, limits,
};
// Commands and the feed.
pub use zinc_flux_ledger::{
    AccountLookup, ClaimStatus, Command, CommandBatch, CommandError, CommandOutcome, CommandReply,
    FeedEntry, FeedPage, FlatOperation, Location, NOTICE_CALLER, Operation, OperationOutput,
    Refusal, SkippedRange,
};
// Trades.
pub use zinc_flux_ledger::{
    AcceptedTerms, AssetSelection, Assets, MadeOffer, Notice, NoticeKind, Offer, OfferTerms, Offers,
};
pub use zinc_flux_replication::NodeId;

/// The definition of a world: its quantities, regions and borders.
pub mod world {
    pub use zinc_flux_ledger::world::{
        BorderDefinition, BorderIndex, BorderShape, CellLayout, DEFAULT_ESCROW_BOUND, GridLayout,
        MAX_REGION_COUNT, MAX_REGION_ID, RegionParameters, RegionSet, RegionShape, Topology,
        TopologyError, WorldDefinition, WorldError, WorldTopology, validate_cell_pairs,
        validate_quantity,
    };
}

/// The regions' reports of a cut, their check, and its export.
pub mod audit {
    pub use zinc_flux_ledger::audit::{
        AuditResult, AuditVerdict, CutReport, DeliveryCut, DeliveryExport, ExportLine, InboundCut,
        InboundExport, MAX_LISTED_VIOLATION_COUNT, OVERFLOW_REASON, OutboundCut, OutboundExport,
        QuantityBalance, ReasonTotal, RetiredTotals, TopologyCut, Violation, audit_cut,
        build_state_export_line,
    };
}

/// The contents of requests and responses.
pub mod cluster {
    pub use zinc_flux_cluster::{
        AccountLocation, AccountSummary, CellRange, CellSample, ChangeCursor, ChangeSet,
        CommandOverload, CommitId, CommitOutcome, CoreMetrics, DegradedLink, DuplicateAccount,
        DurationHistogram, FatalError, GroupId, HostEvent, HostEventKind, LogId,
        MAX_BATCH_COMMAND_COUNT, MAX_BATCH_READ_COUNT, MAX_FEED_PAGE_ENTRY_COUNT,
        MAX_PENDING_REQUEST_COUNT, MAX_READ_VALUE_COUNT, MAX_SNAPSHOT_PART_BYTES, NodeId, Now,
        Read, ReadResult, RecoveryError, RegionRequest, RegionResponse, RegionStatus, Request,
        RequestError, RequestResult, Response, ShardId, ShardStatus, TickError, Tuning,
    };

    /// Requests that concern the whole cluster, such as audits, and their responses.
    pub mod control {
        pub use zinc_flux_cluster::control::{
            AuditRecord, CertificateExpiry, ChangeProgress, ClusterStatus, ClusterView,
            ControlError, ControlRequest, ControlResponse, CreationProgress, GroupOverview,
            GroupState, MAX_TOPOLOGY_CHANGE_BYTES, Member, MemberState, NewBorder, NewRegion,
            NodeDescriptor, NodeOverview, NodeVersion, RecoveryReport, RegionOverview,
            RegionPlacement, Remedy, ReplicaNodes, RestartCheck, ShardOverview, ShardPlacement,
            TokenRecord, TopologyChange, UpgradeStatus, WorldPlan, WorldSummary, plan_restart,
        };
    }
}

/// The file systems of an [`Environment`](crate::Environment), and the errors of a data directory.
pub mod storage {
    pub use zinc_flux_storage::{
        Corruption, DiskImage, FileSystem, IoError, OpenError, ReadableFile, RealFileSystem,
        SECTOR_BYTES, SimulatedFileSystem, WritableFile, WriteError,
    };
}
