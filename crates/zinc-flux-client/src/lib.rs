//! An asynchronous HTTP client for Zinc Flux. It needs a Tokio runtime.
//!
//! The client creates idempotency keys, routes to region leaders, streams concurrent commands and
//! retries with the same key, so that a command takes effect at most once.
//! Start with [`Client::new`] and [`Client::execute_operations`].

mod admin;
mod commands;
mod completion;
mod config;
mod connection;
mod dispatcher;
mod error;
mod idle_timeout;
mod pending;
mod pipeline;
mod pool;
mod reads;
mod region;
mod routes;
mod serial_map;
mod status;
mod submissions;
mod topology;
mod transport;
mod window;

use std::sync::Arc;

pub use commands::generate_command_key;
pub use config::ClientConfig;
pub use error::ClientError;
pub use pipeline::Pipeline;
pub use reads::ChangeStream;
pub use status::NodeReachability;
pub use zinc_flux_api as api;

/// A client of one cluster. Clones share connections and routes.
#[derive(Clone)]
pub struct Client {
    transport: Arc<transport::Transport>,
    command_queue: Arc<commands::CommandQueue>,
}

impl Client {
    /// Validates `config`. It connects at the first request.
    pub fn new(config: ClientConfig) -> Result<Self, ClientError> {
        Ok(Self {
            command_queue: Arc::new(commands::CommandQueue::new(&config)),
            transport: Arc::new(transport::Transport::new(config)?),
        })
    }
}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/clients.md")]
mod manual {}
