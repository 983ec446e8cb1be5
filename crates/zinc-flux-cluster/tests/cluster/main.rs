//! Scenarios on whole nodes, in virtual time with simulated disks.

mod access;
mod accounts;
mod administration;
mod audit;
mod cells;
mod commands;
mod creation;
mod failover;
mod handover;
mod harness;
mod healing;
mod history;
mod operator;
mod physics_failures;
mod player;
mod reads;
mod reconciliation;
mod recovery;
mod registry;
mod relays;
mod restarts;
mod slow_nodes;
mod status;
mod timers;
mod topology;
mod trades;
