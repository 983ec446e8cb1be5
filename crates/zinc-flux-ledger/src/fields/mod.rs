//! The cells of a region: one field per quantity.
//!
//! Invariant: totals are logged with every record, and positions once per interval. Sends, credits,
//! commands and exact sources are logged with their cells. Interior moves and deferred sources
//! reach the log as the differences of the next *checkpoint*. The leader writes one whenever a record
//! would otherwise leave a logged cell *overdrawn*, or deferred units without a cell. Format 2 permits
//! both, so a new leader *repairs* such a state. In covered mode, a *cover* clears most overdrafts
//! instead. Rewindable sources and sinks wait in a *pool* for the next checkpoint.
//!
//! | Type | Held by | Job |
//! |---|---|---|
//! | [`FieldStore`] | The leader | Live values, their undo, and checkpoints |
//! | [`LoggedFields`] | Every replica | The latest checkpoint and the writes logged since |

mod border;
mod column;
mod cover;
mod encoding;
mod flux;
mod interleaved;
mod kernels;
mod live;
mod logged;
mod meter;
mod parallel;
mod pending;
mod pool;
mod repair;
mod shares;
mod store;
mod undo;
mod view;

pub use cover::CoverError;
pub(crate) use encoding::CellVector;
pub use flux::Flux;
pub(crate) use kernels::Change;
pub(crate) use live::LiveField;
pub(crate) use logged::LoggedFields;
pub use meter::{CheckpointCause, FrequentCheckpoint};
pub use pool::FAILOVER_REWIND_REASON;
pub(crate) use shares::ProportionalShares;
pub(crate) use store::FieldStore;
pub(crate) use undo::Logging;
pub use view::LoggedColumn;
