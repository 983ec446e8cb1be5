//! The client's settings.

use std::time::Duration;

use zinc_flux_api::ClusterFile;

/// The settings of a [`Client`](crate::Client).
#[derive(Clone)]
pub struct ClientConfig {
    /// The URLs of one or more nodes. `http://` is accepted for loopback addresses only.
    pub urls: Vec<String>,
    /// The bearer token.
    pub token: String,
    /// The PEM certificates of the authority that signed the nodes' certificates, for HTTPS.
    pub ca_certificate: Option<String>,
    /// The world to reach, or a successor of it. By default it is that of the first node that answers.
    pub world_id: Option<String>,
    /// Whether requests go directly to the URLs that region leaders advertise, which saves one hop.
    /// The default is true; behind a tunnel or a load balancer, false uses only `urls`.
    pub routes_to_leaders: bool,
    /// The time after which a request is no longer retried. The default is 30 s.
    pub retry_timeout: Duration,
    /// The longest silence of a region before its commands are also sent to another node. The usual
    /// one is three times its reply time, and at least 100 ms. The default is 2 s.
    pub command_attempt_timeout: Duration,
    /// The shortest time between two writes to one node. The default is zero. While a node
    /// answers slowly, the client itself waits up to 10 ms.
    pub batch_interval: Duration,
    /// Further commands fail with [`ClientError::QueueFull`](crate::ClientError::QueueFull) until
    /// earlier ones are answered, except in regions that have less than a 64th of this number.
    /// The default is 65,536.
    pub max_pending_command_count: u32,
}

impl ClientConfig {
    /// Returns the default settings for the nodes at `urls`.
    pub fn new(
        urls: impl IntoIterator<Item = impl Into<String>>,
        token: impl Into<String>,
    ) -> Self {
        Self {
            urls: urls.into_iter().map(Into::into).collect(),
            token: token.into(),
            ca_certificate: None,
            world_id: None,
            routes_to_leaders: true,
            retry_timeout: Duration::from_secs(30),
            command_attempt_timeout: Duration::from_secs(2),
            batch_interval: Duration::ZERO,
            max_pending_command_count: 65_536,
        }
    }
}

impl From<&ClusterFile> for ClientConfig {
    fn from(file: &ClusterFile) -> Self {
        Self {
            ca_certificate: file.ca_certificate.clone(),
            world_id: file.world_id.clone(),
            ..Self::new(file.nodes.iter().map(|node| &node.http_url), &file.token)
        }
    }
}
