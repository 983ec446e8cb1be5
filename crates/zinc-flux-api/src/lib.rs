//! The JSON types and binary messages of the Zinc Flux HTTP API, shared by the server and its clients.
//!
//! Invariant: every amount and total is a decimal string, because totals exceed 2^53. Request
//! types refuse unknown fields, so that a misspelled precondition is never ignored.

mod admin;
mod archive_status;
mod audit;
pub mod binary;
mod cell_map;
mod cluster_file;
mod command;
mod decimal;
mod diagnosis;
pub mod limits;
mod problem;
mod read;
mod registry;
mod status;
mod stream;
mod subscription;
mod topology;
mod trade;
mod upgrade;
mod waking;

pub use admin::*;
pub use archive_status::*;
pub use audit::*;
pub use cell_map::*;
pub use cluster_file::*;
pub use command::*;
pub use decimal::*;
pub use diagnosis::*;
pub use problem::*;
pub use read::*;
pub use registry::*;
pub use status::*;
pub use stream::*;
pub use subscription::*;
pub use topology::*;
pub use trade::*;
pub use upgrade::*;
pub use waking::*;
pub use zinc_flux_ledger::CommandKey;
