//! Starts a remote host: a process that runs regions without a disk, a vote or a certificate.
//!
//! Invariant: `connect` returns a host only after a storage node has accepted its token.

use std::ops::Deref;
use std::sync::Arc;
use std::time::{Duration, Instant};

use zinc_flux_cluster::HostCore;

use crate::any_core::Core;
use crate::certificates::load_host_tls_config;
use crate::driver::{DriverState, IoRole};
use crate::environment::generate_seed;
use crate::network::Network;
use crate::poller::Poller;
use crate::transport::sessions::{Dialer, SessionStateReader, SessionTable};
use crate::{Environment, HostConfig, Node, NodeConfig, NodeFailure, NodeHandle, StartError};

const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A game server that runs regions whose replicas are on storage nodes. Like a [`Node`], it
/// dereferences to a [`NodeHandle`], which has the host API.
///
/// Dropping it stops the host as a crash would; [`RemoteHost::shut_down`] first hands its regions over.
pub struct RemoteHost(Node);

impl RemoteHost {
    /// Starts the host's threads, and blocks until a storage node accepts it.
    ///
    /// It fails if the storage nodes refuse the host, or after `connect_timeout_ms`. A host that has
    /// connected once reconnects by itself, without a time limit.
    pub fn connect(config: HostConfig) -> Result<Self, StartError> {
        Self::connect_with_environment(config, Environment::new("".as_ref()))
    }

    /// Connects a host with an injected clock or packet filter. It does not use the file system.
    ///
    /// The filter cannot reorder a session's packets: one that it drops is sent again 20 ms later.
    /// While it calls a storage node silent, the host reads nothing from that node.
    pub fn connect_with_environment(
        config: HostConfig,
        environment: Environment,
    ) -> Result<Self, StartError> {
        config.validate()?;
        let tls_config = load_host_tls_config(&config.ca_file)?;
        let dialer = Dialer::new(tls_config.clone());
        let poller = Poller::new()?;
        let sessions = SessionTable::new(
            poller.get_registry(),
            Some(dialer),
            0,
            environment.packet_filter,
        )?;
        let node_config = config.to_node_config();
        let mut core_config = node_config.to_core_config(generate_seed());
        let seeds = config.storage_nodes.iter();
        core_config.seed_peers = seeds
            .map(|seed| (seed.node_id, seed.address.clone()))
            .collect();
        let core_config = zinc_flux_cluster::HostConfig {
            core: core_config,
            token: config.token.clone(),
            name: config.name.clone(),
            build_label: config.build_label.clone(),
            zone: config.zone.clone(),
            core_count: config.core_count,
            state_reader: Arc::new(SessionStateReader::new(tls_config)),
        };
        let core = HostCore::new(core_config, environment.clock.get_time());
        let network = Network::new(environment.clock, poller, None, Some(sessions));
        let mut node = Node::new(node_config, Core::Host(core.into()), network, None, None);
        node.spawn_threads(&[IoRole::Primary])?;
        wait_for_welcome(&node, &config)?;
        if let Core::Host(core) = &node.get_driver().lock_state().core {
            node.set_connected_config(NodeConfig {
                world_id: core.get_world_id().unwrap_or_default(),
                clock_rate: core.get_clock_rate(),
                ..node.get_config().clone()
            });
        }
        Ok(Self(node))
    }

    /// Returns a handle for use on other threads.
    pub fn get_handle(&self) -> NodeHandle {
        self.0.get_handle()
    }

    /// Checkpoints the host's regions, hands them to other hosts, and stops.
    ///
    /// It returns an error if the host had already stopped by itself.
    pub fn shut_down(self) -> Result<(), NodeFailure> {
        self.0.shut_down()
    }
}

impl Deref for RemoteHost {
    type Target = NodeHandle;

    fn deref(&self) -> &NodeHandle {
        &self.0
    }
}

/// Lets a program that supports both modes hold either in one variable.
impl From<RemoteHost> for Node {
    fn from(host: RemoteHost) -> Self {
        host.0
    }
}

fn wait_for_welcome(host: &NodeHandle, config: &HostConfig) -> Result<(), StartError> {
    let deadline = Instant::now() + Duration::from_millis(config.connect_timeout_ms);
    let driver = host.get_driver();
    let is_connected =
        |state: &DriverState| matches!(&state.core, Core::Host(core) if core.is_connected());
    while !is_connected(&driver.wait_until(driver.lock_state(), POLL_INTERVAL, is_connected)) {
        if let Some(failure) = host.get_failure() {
            let cause = failure.to_string();
            return Err(StartError::Connect { cause });
        }
        let failures = driver.network.list_dial_failures();
        let refusal_count = failures.iter().filter(|failure| failure.is_refusal).count();
        let is_refused = refusal_count == config.storage_nodes.len();
        if is_refused || Instant::now() >= deadline {
            let mut causes =
                Vec::from_iter(failures.into_iter().map(|failure| failure.description));
            if !is_refused {
                let timeout_ms = config.connect_timeout_ms;
                causes.insert(0, format!("connect_timeout_ms {timeout_ms} has expired"));
            }
            let cause = causes.join("; ");
            return Err(StartError::Connect { cause });
        }
    }
    Ok(())
}
