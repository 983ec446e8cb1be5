//! Workloads for Zinc Flux: the file format, load generators, fault schedule, history, checker and
//! report.
//!
//! Invariant: nothing here performs I/O or reads a clock, so the benchmark and the simulator drive
//! the same code. A *run time* is the true time since the start of warm-up.
//!
//! A driver builds a [`Plan`] from a [`Workload`], runs a [`FrameLoop`] and a [`TickGenerator`] on
//! each node, sends the requests of [`Players`], performs the actions of a [`FaultSchedule`],
//! and passes every [`Observation`] to a [`ReportBuilder`], or only to a [`Checker`].

pub mod check;
mod conditions;
mod cpu_steal;
mod fault_schedule;
pub mod file;
pub mod flows;
mod frame_loop;
mod generator;
pub mod history;
mod key_map;
mod link_table;
mod offline_accounts;
mod plan;
mod player_operations;
mod players;
mod pools;
mod random;
pub mod report;
pub mod rewind;
mod tick_schedule;

pub use check::{Checker, Correctness};
pub use conditions::{Conditions, Delivery, DiskCondition};
pub use cpu_steal::StealPauses;
pub use fault_schedule::{DiskDamage, FaultAction, FaultSchedule, StopMode};
pub use file::{Workload, WorkloadError};
pub use frame_loop::{DueTick, FrameLoop};
pub use generator::{GeneratorTimer, TickGenerator};
pub use history::Observation;
pub use plan::{NodeTiming, Plan};
pub use players::{PlayerCommand, PlayerOptions, PlayerRequest, Players};
pub use report::{Report, ReportBuilder};
