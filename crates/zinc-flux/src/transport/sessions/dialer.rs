//! Opens a remote host's connections to storage nodes, and remembers why they failed.
//!
//! Invariant: the host's token is sent only to a server with the certificate of the dialed node.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use mio::net::TcpStream;
use rustls::{AlertDescription, ClientConfig, ClientConnection};
use zinc_flux_replication::{MAX_PACKET_BYTES, NodeId};

use crate::certificates::get_server_name;
use crate::transport::connection::Connection;
use crate::transport::error::ConnectionError;
use crate::transport::message::{Control, WIRE_VERSIONS};
use crate::transport::resolver::Resolver;
use crate::transport::stream::MessageStream;

/// Why the latest connection to a storage node was not established.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct DialFailure {
    pub description: String,
    /// Whether a misconfiguration explains it, rather than a crash or a partition.
    pub is_refusal: bool,
}

pub(crate) struct Dialer {
    /// The settings of future connections.
    pub tls_config: Arc<ClientConfig>,
    pub failures: BTreeMap<NodeId, DialFailure>,
    resolvers: BTreeMap<NodeId, Resolver>,
}

impl Dialer {
    pub fn new(tls_config: Arc<ClientConfig>) -> Self {
        Self {
            tls_config,
            failures: BTreeMap::new(),
            resolvers: BTreeMap::new(),
        }
    }

    /// Begins to connect to `node`, or returns `None` while `address` is being resolved.
    pub(super) fn connect_socket(
        &mut self,
        now: Duration,
        node: NodeId,
        address: &str,
    ) -> io::Result<Option<Box<Connection>>> {
        let resolver = self.resolvers.entry(node).or_default();
        let Some(address) = resolver.poll_address(now, address)? else {
            return Ok(None);
        };
        let tls = ClientConnection::new(self.tls_config.clone(), get_server_name(node));
        let tls = tls.map_err(io::Error::other)?;
        let mut stream = MessageStream::new(TcpStream::connect(address)?, tls.into());
        stream.set_max_packet_bytes(MAX_PACKET_BYTES);
        stream.push_control(&Control::OpenSession(WIRE_VERSIONS));
        let connection = Connection::new(now, stream, address, Some(node));
        Ok(Some(Box::new(connection)))
    }

    pub(super) fn record_success(&mut self, node: NodeId) {
        if self.failures.remove(&node).is_some() {
            tracing::info!(node = node.0, "connected to a storage node");
        }
    }

    /// Logs the first failure after a success, and each change to or from a refusal.
    pub(super) fn record_failure(&mut self, node: NodeId, address: &str, error: &ConnectionError) {
        self.resolvers.entry(node).or_default().skip_address();
        let cause = match error {
            ConnectionError::Tls(rustls::Error::AlertReceived(
                AlertDescription::CertificateRequired,
            )) => "it accepts no hosts, because it lacks role = \"storage\"".to_owned(),
            error => error.to_string(),
        };
        let failure = DialFailure {
            description: format!("node {node} at {address}: {cause}"),
            is_refusal: !error.is_network_failure(),
        };
        let previous_failure = self.failures.get(&node);
        if previous_failure.is_none_or(|previous| previous.is_refusal != failure.is_refusal) {
            tracing::warn!(
                node = node.0,
                address,
                cause,
                "cannot connect to a storage node"
            );
        }
        self.failures.insert(node, failure);
    }
}
