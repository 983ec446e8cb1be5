//! Saves a world that has lost a quorum, as a backup for a new world ID.
//!
//! Invariant: a salvage changes no log, term or membership. It stops the nodes, reads them, and leaves
//! every decision to [`reconcile_logs`](zinc_flux_ledger::salvage::reconcile_logs).
//!
//! | Part | Job |
//! |---|---|
//! | [`Salvage`] | The procedure, over any [`SalvageNetwork`] |
//! | [`NodeCore::handle_salvage_request`](crate::NodeCore::handle_salvage_request) | A node's side |
//! | [`Freeze`] | The durable record that stops a node |

mod blobs;
mod coordinator;
mod freeze;
mod message;
mod node;
mod plan;
mod world;

pub use crate::message::{Freeze, InheritedAccess};
pub use coordinator::{Salvage, SalvageError, SalvageNetwork};
pub(super) use freeze::FreezeState;
pub(super) use message::DirectorySummary;
pub use message::{SalvageRequest, SalvageResponse};
pub use plan::{GroupRisk, RiskCause};
pub use world::{SalvageReport, SalvagedWorld, Succession};
