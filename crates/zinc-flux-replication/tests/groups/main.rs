//! Raft groups on a simulated network and simulated disks.

mod cluster;
mod demotion;
mod known_limits;
mod node;
mod old_disks;
mod operator;
mod outages;
mod random_schedules;
mod scenarios;
mod snapshots;
