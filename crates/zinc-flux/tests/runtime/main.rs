//! Tests nodes in one process, with real sockets, TLS and disks.

mod certificates;
mod configuration;
mod creation;
mod failures;
mod host_accounts;
mod host_loop;
mod http;
mod remote_hosts;
mod scheduler;
mod stalled_disk;
mod support;
