//! Starts and stops a node.
//!
//! Invariant: the configuration, certificates and ports are checked before the data directory is
//! opened, so a start that fails on one of them changes nothing.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::ops::Deref;
use std::panic::resume_unwind;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use zinc_flux_cluster::{NodeCore, NodeRole, RecoveryError};
use zinc_flux_storage::{FileSystem, OpenError, Recovered, StorageConfig, Wal, WalWriter};

use crate::any_core::Core;
use crate::certificates::Credentials;
use crate::config_monitor::{ConfigFiles, ConfigMonitor};
use crate::driver::{Driver, IoRole};
use crate::environment::{SharedPacketFilter, generate_seed};
use crate::http::HttpServer;
use crate::job_queues::{JobQueues, JobWorker};
use crate::listener::{DescriptorBudget, bind_listener};
use crate::network::Network;
use crate::poller::Poller;
use crate::transport::Transport;
use crate::transport::sessions::SessionTable;
use crate::{CertificateError, ConfigError, Environment, NodeConfig, NodeFailure, NodeHandle};

const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

/// Why a node or a remote host did not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum StartError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("cannot listen on {key} {address}: {cause}")]
    Listen {
        key: &'static str,
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("cannot open data_dir {data_dir}: {cause}")]
    Storage { data_dir: PathBuf, cause: OpenError },
    #[error("cannot record data_dir {data_dir} in the salvaged world's directory: {cause}")]
    Successor { data_dir: PathBuf, cause: io::Error },
    #[error("cannot recover data_dir {data_dir}: {cause}")]
    Recovery {
        data_dir: PathBuf,
        cause: RecoveryError,
    },
    #[error(
        "peer.seeds is empty, but data_dir {data_dir} belongs to a world of {node_count} nodes"
    )]
    MissingSeeds {
        data_dir: PathBuf,
        node_count: usize,
    },
    #[error("cannot connect to a storage node: {cause}")]
    Connect { cause: String },
    #[error("cannot create the node's threads and descriptors: {0}")]
    Io(#[from] io::Error),
}

/// A running node. It dereferences to its [`NodeHandle`], which has the host API.
///
/// Dropping it stops the node as a crash would; [`Node::shut_down`] first hands its regions over.
pub struct Node {
    handle: NodeHandle,
    threads: Vec<JoinHandle<()>>,
    /// Those whose threads have not started.
    job_workers: Vec<JobWorker>,
    http_server: Option<HttpServer>,
    config_monitor: Option<ConfigMonitor>,
}

impl Node {
    /// Recovers the data directory and starts the node's threads.
    pub fn start(config: NodeConfig) -> Result<Self, StartError> {
        config.validate()?;
        let config = config.resolve_successor();
        let environment = Environment::new(&config.data_dir);
        Self::start_with_environment(config, environment)
    }

    /// Starts a node with an injected clock, file system or packet filter.
    pub fn start_with_environment(
        config: NodeConfig,
        environment: Environment,
    ) -> Result<Self, StartError> {
        config.validate()?;
        let config = config.resolve_successor();
        let descriptor_budget = DescriptorBudget::acquire()?;
        let Environment {
            clock,
            file_system,
            packet_filter,
        } = environment;
        let NodeConfig {
            world_id, node_id, ..
        } = config;
        let config_files = ConfigFiles::read(&config);
        let credentials = Credentials::load_for_node(&config)?;
        let poller = Poller::new()?;
        let packet_filter = packet_filter.map(SharedPacketFilter::new);
        let clone_filter = || packet_filter.as_ref().map(SharedPacketFilter::clone_boxed);
        let (mut transport, mut sessions) = (None, None);
        if let Some((peer, credentials)) = config.peer.as_ref().zip(credentials.clone()) {
            let listener = listen_on_address("peer.listen_address", peer.listen_address)?;
            let registry = poller.get_registry();
            transport = Some(Transport::new(
                world_id,
                node_id,
                credentials,
                listener,
                descriptor_budget.handshake_count,
                registry,
                clone_filter(),
            )?);
        }
        if let Some(transport) = &mut transport {
            transport.ancestor_ids.clone_from(&config.ancestor_ids);
            if config.role == NodeRole::Storage {
                transport.host_connections = Some(Vec::new());
                let (registry, max_count) =
                    (poller.get_registry(), descriptor_budget.handshake_count);
                sessions = Some(SessionTable::new(
                    registry,
                    None,
                    max_count,
                    clone_filter(),
                )?);
            }
        }
        let http_address = config.http.as_ref().map(|http| http.listen_address);
        let http_listener = http_address
            .map(|address| listen_on_address("http.listen_address", address))
            .transpose()?;

        let (wal, writer, recovered) = thread::scope(|scope| {
            // The allocator keeps pages for each live thread. Those of a replay would be spread
            // over its whole peak, and each would pin a huge page (journal/long-runs.md).
            let replay_thread = thread::Builder::new()
                .name("flux-replay".to_owned())
                .spawn_scoped(scope, || open_storage(&config, file_system.clone()))?;
            replay_thread
                .join()
                .unwrap_or_else(|panic| resume_unwind(panic))
        })?;
        let mut core_config = config.to_core_config(generate_seed());
        let trade_connection_count = &mut core_config.tuning.max_trade_connection_count;
        *trade_connection_count =
            (descriptor_budget.trade_connection_count).min(*trade_connection_count);
        if core_config.is_successor {
            let permit = config.acquire_creation_permit(&*file_system);
            core_config.may_create_world = permit.map_err(|cause| StartError::Successor {
                data_dir: config.data_dir.clone(),
                cause,
            })?;
        }
        let core =
            NodeCore::new(core_config, wal, recovered, clock.get_time()).map_err(|cause| {
                StartError::Recovery {
                    data_dir: config.data_dir.clone(),
                    cause,
                }
            })?;
        check_seeds(&config, &core)?;
        let network = Network::new(clock, poller, transport, sessions);
        let core = Core::Node(core.into());
        let mut node = Self::new(config, core, network, Some(writer), credentials);
        node.config_monitor = ConfigMonitor::start(node.get_handle(), config_files)?;
        node.spawn_threads(&[IoRole::Primary, IoRole::Standby])?;
        if let Some(listener) = http_listener {
            node.http_server = Some(HttpServer::start(
                node.get_handle(),
                listener,
                descriptor_budget.http_connection_count,
            )?);
        }
        Ok(node)
    }

    /// Returns a node that runs once `spawn_threads` is called.
    pub(crate) fn new(
        config: NodeConfig,
        core: Core,
        network: Network,
        writer: Option<WalWriter>,
        credentials: Option<Credentials>,
    ) -> Self {
        let (job_queues, job_workers) = JobQueues::new();
        let driver = Driver::new(core, network, writer, job_queues);
        Self {
            handle: NodeHandle::new(config, driver, credentials),
            threads: Vec::new(),
            job_workers,
            http_server: None,
            config_monitor: None,
        }
    }

    pub(crate) fn spawn_threads(&mut self, io_roles: &[IoRole]) -> io::Result<()> {
        for (index, &role) in io_roles.iter().enumerate() {
            let handle = self.get_handle();
            let builder = thread::Builder::new().name(format!("flux-io-{index}"));
            self.threads
                .push(builder.spawn(move || handle.get_driver().run_io_thread(role))?);
        }
        for worker in std::mem::take(&mut self.job_workers) {
            let handle = self.get_handle();
            let builder = thread::Builder::new().name(worker.thread_name.to_owned());
            self.threads
                .push(builder.spawn(move || handle.get_driver().run_job_thread(&worker))?);
        }
        Ok(())
    }

    /// Returns a handle for use on other threads.
    pub fn get_handle(&self) -> NodeHandle {
        self.handle.clone()
    }

    /// Checkpoints the node's regions, hands them to other nodes, and stops.
    ///
    /// It returns an error if the node had already stopped by itself.
    pub fn shut_down(self) -> Result<(), NodeFailure> {
        self.request_shutdown();
        if !self.wait_until_stopped(SHUTDOWN_TIMEOUT) {
            tracing::warn!("stopping without a complete hand-over after {SHUTDOWN_TIMEOUT:?}");
        }
        self.get_failure().map_or(Ok(()), Err)
    }
}

impl Deref for Node {
    type Target = NodeHandle;

    fn deref(&self) -> &NodeHandle {
        &self.handle
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let driver = self.handle.get_driver();
        driver.stop_node(&mut driver.lock_state(), Ok(()));
        for thread in self.threads.drain(..) {
            // The thread catches its own panics and records them as the node's failure.
            let _ = thread.join();
        }
    }
}

pub(crate) fn listen_on_address(
    key: &'static str,
    address: SocketAddr,
) -> Result<TcpListener, StartError> {
    bind_listener(address).map_err(|cause| StartError::Listen {
        key,
        address,
        cause,
    })
}

fn is_one_node_world(config: &NodeConfig) -> bool {
    config
        .peer
        .as_ref()
        .is_none_or(|peer| peer.seeds.is_empty())
}

/// Without seeds, a member of a replicated world would commit to its own disk alone.
pub(crate) fn check_seeds(config: &NodeConfig, core: &NodeCore) -> Result<(), StartError> {
    let node_count = core.get_cluster_view().iter_members().count();
    if is_one_node_world(config) && node_count > 1 {
        return Err(StartError::MissingSeeds {
            data_dir: config.data_dir.clone(),
            node_count,
        });
    }
    Ok(())
}

fn open_storage(
    config: &NodeConfig,
    file_system: Arc<dyn FileSystem>,
) -> Result<(Wal, WalWriter, Recovered), StartError> {
    let mut storage_config = StorageConfig::new(config.world_id.0, config.node_id.0);
    storage_config.refuse_corruption = is_one_node_world(config);
    storage_config.wal_max_bytes = config.wal_max_bytes.unwrap_or(storage_config.wal_max_bytes);
    let (wal, writer, recovered) =
        zinc_flux_storage::open(file_system, storage_config).map_err(|cause| {
            StartError::Storage {
                data_dir: config.data_dir.clone(),
                cause,
            }
        })?;
    if let Some(corruption) = &recovered.corruption {
        tracing::warn!(%corruption, "the log was corrupt; the node catches up from its peers");
    }
    Ok((wal, writer, recovered))
}
