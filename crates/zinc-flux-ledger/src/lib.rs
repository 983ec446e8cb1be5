//! The conserved state of a Zinc Flux world: regions, links, commit records and audits.
//!
//! Invariant: there is no balance setter. Every write is a move, a send, or a source or sink with
//! a reason, so faulty physics cannot break conservation. The crate performs no I/O and reads no
//! clock, so it runs unchanged in a node and in the simulator.

pub mod audit;
mod command;
mod definition;
mod ids;
pub mod limits;
pub mod world;

pub use command::*;
pub use definition::*;
pub use ids::*;
