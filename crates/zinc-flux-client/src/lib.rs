//! An asynchronous HTTP client for Zinc Flux. It needs a Tokio runtime.
//!
//! The client creates idempotency keys, routes to region leaders, streams concurrent commands and
//! retries with the same key, so that a command takes effect at most once.
//! Start with [`Client::new`] and [`Client::execute_operations`].

mod account_history;
mod account_reads;
mod admin;
mod commands;
mod completion;
mod config;
mod connection;
mod dispatcher;
mod error;
mod idle_timeout;
mod pacing;
mod pending;
mod pipeline;
mod pool;
mod reads;
mod region;
mod resolver;
mod routes;
mod serial_map;
mod status;
mod submissions;
mod submitter;
mod subscription;
mod thread_shards;
mod topology;
mod transport;
mod window;

use std::sync::Arc;

pub use admin::snapshots::choose_transfer_count;
pub use commands::generate_command_key;
pub use config::ClientConfig;
use connection::StreamKind;
pub use error::ClientError;
pub use pipeline::Pipeline;
pub use reads::ChangeStream;
pub use status::NodeReachability;
use submitter::Submitter;
pub use subscription::Subscription;
pub use zinc_flux_api as api;

/// A client of one cluster. Clones share connections and routes.
#[derive(Clone)]
pub struct Client {
    transport: Arc<transport::Transport>,
    keys: Arc<commands::KeySequences>,
    commands: Arc<Submitter>,
    reads: Arc<Submitter>,
}

impl Client {
    /// Validates `config`. It connects at the first request.
    pub fn new(config: ClientConfig) -> Result<Self, ClientError> {
        let transport = Arc::new(transport::Transport::new(config)?);
        Ok(Self {
            keys: Arc::default(),
            commands: Arc::new(Submitter::new(StreamKind::Commands, transport.clone())),
            reads: Arc::new(Submitter::new(StreamKind::Reads, transport.clone())),
            transport,
        })
    }
}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/clients.md")]
mod manual {}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/subscriptions.md")]
mod subscription_manual {}
