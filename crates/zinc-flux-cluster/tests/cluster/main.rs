//! Scenarios on whole nodes, in virtual time with simulated disks.

mod administration;
mod audit;
mod creation;
mod harness;
mod healing;
mod operator;
mod recovery;
