//! Scripted scenarios for a few nodes in virtual time.

mod cluster;
mod commands;
mod failover;
mod physics_failures;
mod reads;
mod reconciliation;
mod test_node;
mod world;
