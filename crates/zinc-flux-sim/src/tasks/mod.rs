//! The clients, operators and fault injectors around a simulated cluster.

mod account_client;
mod accounts;
mod actions;
mod archiver;
mod audits;
mod cells;
mod creation;
mod faults;
mod keys;
mod liveness;
mod overload;
mod players;
mod profiles;
mod register;
mod salvage;
mod topology;
mod trades;
mod upgrade;

pub use actions::Action;
pub(crate) use archiver::Archiver;
pub(crate) use audits::{run_periodic_audits, take_final_cut};
pub(crate) use cells::read_cells;
pub(crate) use creation::{build_initial_state, create_world};
pub(crate) use faults::inject_faults;
pub(crate) use liveness::check_liveness;
pub use overload::Flood;
pub(crate) use overload::run_flood;
pub(crate) use players::run_players;
pub(crate) use profiles::run_profiles;
pub(crate) use register::check_register;
pub(crate) use salvage::run_salvage;
pub(crate) use topology::run_topology_changes;
pub(crate) use trades::run_trades;
pub(crate) use upgrade::{complete_upgrade, run_upgrade, upgrade_all_nodes};
