//! Tests of the `zinc-flux` binary as real processes, through its command line and HTTP API only.

mod archive;
mod commands;
mod connection_limits;
mod containers;
mod deployment;
mod export;
mod format_fixtures;
mod harness;
mod healing;
mod input_errors;
mod interruptions;
mod large_state;
mod lifecycle;
mod operations;
mod outdated_status;
mod partitions;
mod players;
mod recovery;
mod remote_hosts;
mod salvage;
mod topology;
mod upgrade;
mod waking;
