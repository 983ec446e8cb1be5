//! Raft groups on a simulated network and simulated disks.

mod cluster;
mod demotion;
mod node;
mod operator;
mod outages;
mod random_schedules;
mod scenarios;
