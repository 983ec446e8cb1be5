//! The HTTP API. Each endpoint translates JSON to one [`Request`](crate::Request), which the node
//! forwards to whichever node serves it.
//!
//! Invariant: clients never block a tick or grow memory without bound. The server has its own
//! threads, encodes and decodes outside the node's lock, and refuses work beyond [`HttpLimits`].

mod accounts;
mod admission;
mod buffer_quota;
mod changed_cells;
mod connections;
mod dashboard;
mod endpoints;
mod limits;
mod mirrors;
mod operations;
mod problem;
mod read_stream;
mod registry;
mod request_metrics;
mod router;
mod server;
mod session;
mod stream;
mod token_refresh;
mod world_header;

pub use limits::HttpLimits;
pub(crate) use server::HttpServer;
