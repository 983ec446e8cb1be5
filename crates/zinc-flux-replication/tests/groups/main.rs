//! Raft groups on a simulated network and simulated disks.

mod cluster;
mod node;
mod random_schedules;
mod scenarios;
