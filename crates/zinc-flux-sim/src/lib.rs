//! Runs the production state machines on simulated clocks, disks and networks.
//!
//! Invariant: a run is a function of its [`Scenario`]. It reads no clock and no operating system
//! randomness, and its result does not depend on the number of threads.
//!
//! [`simulate_workload`] runs a workload file; [`Scenario::generate`] draws a small world and a
//! fault schedule from a seed. Clients, operators and faults are asynchronous tasks in virtual time.

mod cell_checker;
mod cluster;
mod coverage;
pub mod fuzz;
mod node;
mod options;
mod scenario;
mod simulation;
mod tasks;
mod zone_checker;
mod zone_loss;

pub use cell_checker::{CellCheckCounts, CellChecker};
pub use coverage::{Coverage, FaultPath};
pub use node::RecordDamage;
pub use options::SimulationOptions;
pub use scenario::{Outcome, Scenario, simulate_workload};
pub use tasks::{Action, Flood, SpreadFlood};
pub use zone_loss::{ZoneLoss, ZoneLossMeasurement, ZoneLossSchedule};
