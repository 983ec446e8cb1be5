//! A replicated runtime that keeps a sharded game world exactly conserved.
//!
//! The host owns physics and may own the tick loop. The runtime owns every conserved integer: each
//! write is a move, a send, or a source or sink with a reason.
//!
//! 1. [`Node::start`] runs a node from a [`NodeConfig`]. [`ClusterLayout`] writes the
//!    configurations and certificates of a whole cluster. A game server without a disk calls
//!    [`RemoteHost::connect`] instead.
//! 2. [`NodeHandle::create_world`] creates the world, once.
//! 3. [`run_scheduler`] calls a [`Kernel`] for each tick. A host with its own loop calls
//!    [`NodeHandle::poll_events`] and [`NodeHandle::begin_batch`] instead.

mod any_core;
mod certificates;
mod config;
mod config_monitor;
mod creation;
mod driver;
mod environment;
mod event_queue;
mod exports;
mod handle;
mod host_config;
mod http;
mod job_queues;
mod layout;
mod listener;
mod network;
mod node;
mod node_lock;
mod poller;
mod quantizer;
mod remote_host;
mod scheduler;
mod submission_queue;
mod successor;
mod tick;
mod token_hash;
mod topology;
mod transport;

pub use certificates::{
    CertificateAuthority, CertificateError, NodeCertificate, get_certificate_name,
};
pub use config::{ConfigError, HttpConfig, NodeConfig, PeerConfig, SeedPeer, TlsConfig};
pub use creation::CreateWorldError;
pub use driver::{IoMetrics, NodeFailure};
pub use environment::{Clock, Environment, PacketFilter, SystemClock};
pub use exports::*;
pub use handle::NodeHandle;
pub use host_config::HostConfig;
pub use http::HttpLimits;
pub use layout::{
    BootstrapToken, CLUSTER_FILE_NAME, ClusterLayout, LayoutError, NodeLayout, NodeParameters,
    add_node_config, add_node_with_certificate, add_node_with_credentials, build_cluster_file,
    generate_world_id, get_host_config_path, get_node_config_path, load_node_configs,
    write_credentials, write_host_config, write_node_config,
};
pub use node::{Node, StartError};
pub use quantizer::{QuantizeError, Quantizer};
pub use remote_host::RemoteHost;
pub use scheduler::{Kernel, KernelError, SchedulerOptions, TickContext, run_scheduler};
pub use successor::SuccessorConfig;
pub use tick::{Batch, Tick};
pub use token_hash::hash_bootstrap_token;

/// Has no effect: the runtime uses no prefault thread.
#[doc(hidden)]
pub fn spawn_heap_prefault_thread() -> std::io::Result<()> {
    Ok(())
}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/host-integration.md")]
mod manual {}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/remote-hosts.md")]
mod remote_host_manual {}
