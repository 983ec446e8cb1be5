//! The conserved state of a Zinc Flux world: regions, links, commit records and audits.
//!
//! Invariant: there is no balance setter. Every write is a move, a send, or a source or sink with
//! a reason, so faulty physics cannot break conservation. The crate performs no I/O and reads no
//! clock, so it runs unchanged in a node and in the simulator.
//!
//! | Type | Held by | Job |
//! |---|---|---|
//! | [`RegionState`] | Every replica | Committed state; changed only by applying records |
//! | [`RegionLeader`] | The leader | Speculative state; produces records |
//! | [`OpenTick`] | The host | One tick's reads and writes; owns the leader meanwhile |
//! | [`LinkExchange`] | The leader | Frames to and from the neighbors |
//! | [`LinkInbox`] | The exchange, or a remote host | What the frames have delivered to the leader |
//! | [`RecordValidator`] | A storage leader | Checks a remote host's records before they are proposed |

mod account_history;
pub mod audit;
mod balances;
mod block;
pub mod cell_runs;
mod codec;
mod command;
mod command_batch;
mod config;
mod definition;
mod error;
mod exchange;
mod fields;
mod halo;
mod ids;
mod input_tags;
mod key_sequence;
mod leader;
pub mod limits;
mod quantity;
mod record;
pub mod salvage;
mod sign;
mod state;
mod state_entry;
mod tick;
mod trade;
mod validation;
mod waking;
pub mod world;

pub use account_history::{
    Counterparty, HistoryBatch, HistoryCause, HistoryChunk, HistoryEntry, HistoryRequest,
    HistoryVerifier, HistoryViolation,
};
pub use balances::Balances;
pub use codec::{DecodeError, FORMAT_VERSION, mix_bits};
pub use command::*;
pub use command_batch::{CommandBatch, FlatOperation};
pub use config::LedgerConfig;
pub use definition::*;
pub use error::WriteError;
pub use exchange::{
    DeferrableRecord, FrameError, FrameReceipt, InputError, LinkExchange, LinkInbox, LinkInput,
    LinkStatus, OutgoingFrame, TickOutput, TickReport,
};
pub use fields::{
    CheckpointCause, CoverError, FAILOVER_REWIND_REASON, Flux, FrequentCheckpoint, LoggedColumn,
};
pub use ids::*;
pub use input_tags::InputTags;
pub use key_sequence::KeySequence;
pub use leader::{
    MissingAccount, RegionLeader, SearchPurpose, StepAction, StepError, TopologyStep,
};
pub use quantity::{CheckpointMode, QuantityDefinition};
pub use state::{
    AccountDamage, AccountImport, AccountMemory, AccountPager, AccountPointer, AccountPresence,
    AccountState, AccountTable, AccountTrace, AppliedRecord, Arrival, BorderState, Cut, CutError,
    CutMarker, DamagedState, DeliveryBatch, DeliveryReceipt, Direction, EvictedAccounts,
    FeedSelection, FrozenFeeds, FrozenHistory, HaltCause, HistoryAction, HistoryBacklog,
    HistoryContext, HistoryReceipts, HistorySelection, KnownAccount, LazyReport, LazySnapshot,
    Lease, LinkCounters, MergePayload, Message, MessageKind, MessageScan, MigrationError,
    Occupancy, PackedAccounts, ParcelId, ReconcileError, RecordError, RegionOutline, RegionPhase,
    RegionState, Removal, RetentionLimits, SettledCut, StateSource, StepPosition, StreamId,
};
pub use state_entry::{ApplicationState, StateEntry};
pub use tick::{OpenTick, SealedTick, SendSummary};
pub use trade::*;
pub use validation::{ForwardedValues, RecordValidator, ValidatedRecord, ValidationError};
pub use waking::{WakeLevel, WakeRates, WakeState};
