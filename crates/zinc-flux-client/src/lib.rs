//! An asynchronous HTTP client for Zinc Flux. It needs a Tokio runtime.
//!
//! The client creates idempotency keys, routes to region leaders, batches concurrent commands and
//! retries with the same key, so that a command takes effect at most once.
//!
//! ```no_run
//! use zinc_flux_client::api::{ClusterFile, Location, Operation};
//! use zinc_flux_client::{Client, ClientConfig};
//!
//! # async fn mine_ore() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(ClientConfig::from(&ClusterFile::load("cluster.json")?))?;
//! let mine = Operation::Move {
//!     from: Location::Cell(1),
//!     to: Location::Account(42.into()),
//!     quantity: "ore".into(),
//!     amount: 5.into(),
//! };
//! client.execute_operations(7, vec![mine]).await?;
//! println!("{}", client.get_account(7, 42).await?.get_balance("ore"));
//! # Ok(())
//! # }
//! ```

mod admin;
mod commands;
mod config;
mod error;
mod reads;
mod routes;
mod transport;

use std::sync::Arc;

pub use commands::generate_command_key;
pub use config::ClientConfig;
pub use error::ClientError;
pub use reads::ChangeStream;
pub use zinc_flux_api as api;

/// A client of one cluster. Clones share connections, routes and batches.
#[derive(Clone)]
pub struct Client {
    transport: Arc<transport::Transport>,
    command_queues: Arc<commands::CommandQueues>,
}

impl Client {
    /// Validates `config`. It connects at the first request.
    pub fn new(config: ClientConfig) -> Result<Self, ClientError> {
        Ok(Self {
            command_queues: Arc::new(commands::CommandQueues::new(&config)),
            transport: Arc::new(transport::Transport::new(config)?),
        })
    }
}
