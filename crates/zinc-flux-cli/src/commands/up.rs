//! `up`: a cluster of local node and host processes.
//!
//! Invariant: a directory's world is created at most once. `up.json` records that outside the
//! nodes' data directories, so emptied disks never get a fresh world under the old identity.

use std::convert::Infallible;
use std::fs::{self, File, TryLockError};
use std::io::{IsTerminal, stdout};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tokio::net::TcpSocket;
use tokio::signal::unix::{SignalKind, signal};
use zinc_flux::{
    CLUSTER_FILE_NAME, ClusterLayout, NodeConfig, NodeId, NodeRole, WorldId, get_host_config_path,
    load_node_configs, write_host_config,
};
use zinc_flux_api::{ClusterFile, ClusterNode, ClusterStatus};
use zinc_flux_client::Client;

use super::init::create_world;
use super::successor::{check_succession, write_successor};
use crate::arguments::UpArguments;
use crate::atomic_file::write_json_file;
use crate::cluster_file::{
    MANIFEST_FILE_NAME, STARTING_FILE_NAME, build_cluster_file, build_cluster_host,
    lock_cluster_file,
};
use crate::connection::{POLL_INTERVAL, create_client};
use crate::output::{escape_control_characters, format_list, print_line, start_progress_bar};
use crate::supervisor::{ProcessKind, Supervisor};
use crate::world_source::WorldSource;

const DEFAULT_NODE_COUNT: u32 = 5;
/// Leaves most of the usual limit of 1,024 file descriptors to processes and connections.
const MAX_RESERVED_PORT_COUNT: usize = 256;
const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
const DELAY_NOTICE_INTERVAL: Duration = Duration::from_secs(15);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(3);

/// How a data directory was created.
#[derive(Serialize, Deserialize)]
struct Manifest {
    node_count: u32,
    /// The latest `--hosts`, or `None` if the nodes run the physics.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    host_count: Option<u32>,
    /// The checksum of the world's input, or `None` with `--no-init`.
    input_checksum: Option<u64>,
    is_creation_pending: bool,
}

/// A locked data directory.
struct LocalCluster {
    directory: PathBuf,
    manifest: Manifest,
    configs: Vec<NodeConfig>,
    _lock: File,
    _reserved_ports: Vec<TcpSocket>,
}

pub async fn run_cluster(arguments: &UpArguments) -> Result<()> {
    if let Some(clock_rate) = arguments.clock_rate {
        NodeConfig {
            clock_rate,
            ..NodeConfig::new(WorldId::default(), NodeId(0), "")
        }
        .validate()?;
    }
    let source = match &arguments.restore {
        Some(path) => WorldSource::load_backup(path)?,
        None => WorldSource::load(&arguments.source)?,
    };
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    let mut cluster = LocalCluster::open(arguments, &source)
        .with_context(|| format!("cannot use --data-dir {}", arguments.data_dir.display()))?;
    let mut supervisor = Supervisor::default();
    let result = tokio::select! {
        // A terminal's SIGINT also reaches the nodes; their exits are then not failures.
        biased;
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        Err(error) = cluster.supervise_nodes(&mut supervisor, source, arguments.clock_rate) => Err(error),
    };
    supervisor.stop_processes().await;
    result
}

impl LocalCluster {
    fn open(arguments: &UpArguments, source: &WorldSource) -> Result<Self> {
        let input_checksum = source.checksum;
        fs::create_dir_all(&arguments.data_dir)?;
        let directory = arguments.data_dir.canonicalize()?;
        let lock = File::open(&directory)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("it is locked by another `zinc-flux up`"),
            result => result?,
        }
        let manifest_path = directory.join(MANIFEST_FILE_NAME);
        if !manifest_path.exists() {
            ensure!(
                is_directory_empty(&directory),
                "it is not empty, and `zinc-flux up` did not create it"
            );
            let manifest = Manifest {
                node_count: arguments.nodes.unwrap_or(DEFAULT_NODE_COUNT),
                host_count: arguments.hosts,
                input_checksum: (!arguments.no_init).then_some(input_checksum),
                is_creation_pending: !arguments.no_init,
            };
            write_json_file(&manifest_path, &manifest)?;
        }
        let mut manifest: Manifest =
            serde_json::from_slice(&fs::read(&manifest_path)?).context(MANIFEST_FILE_NAME)?;
        let mut configs = load_node_configs(&directory)?;
        if let Some(succession) = source.get_succession()
            && manifest.input_checksum != Some(input_checksum)
            && check_succession(&configs, succession).is_ok()
        {
            configs = write_successor(&directory, succession)?;
            (manifest.input_checksum, manifest.is_creation_pending) = (Some(input_checksum), true);
            write_json_file(&manifest_path, &manifest)?;
        }
        manifest.check_arguments(arguments, input_checksum)?;
        if arguments.hosts.is_some() && arguments.hosts != manifest.host_count {
            manifest.host_count = arguments.hosts;
            write_json_file(&manifest_path, &manifest)?;
        }
        if manifest.input_checksum.is_some() && !manifest.is_creation_pending {
            ensure!(!configs.is_empty(), "its node configurations are missing");
            ensure!(
                !(configs.iter().cloned())
                    .all(|config| is_directory_empty(&config.resolve_successor().data_dir)),
                "the data directory of every node is empty; use --restore with a new --data-dir"
            );
        } else if configs.is_empty() {
            configs = build_layout(manifest.node_count, arguments.http_port)?.write_configs(
                &directory,
                |config| {
                    if manifest.host_count.is_some() {
                        config.role = NodeRole::Storage;
                    }
                },
            )?;
        }
        if let Some((port, http)) = arguments.http_port.zip(configs[0].http.as_ref()) {
            let configured_port = http.listen_address.port();
            ensure!(
                port == configured_port,
                "--http-port is {port}, but its cluster was created with {configured_port}"
            );
        }
        let reserved_ports = reserve_ports(&configs)?;
        Ok(Self {
            directory,
            manifest,
            configs,
            _lock: lock,
            _reserved_ports: reserved_ports,
        })
    }

    async fn supervise_nodes(
        &mut self,
        supervisor: &mut Supervisor,
        source: WorldSource,
        clock_rate: Option<f64>,
    ) -> Result<Infallible> {
        let token = (self.configs.iter())
            .find_map(|config| config.http.as_ref()?.bootstrap_token.as_ref())
            .context("no node configuration has an http.bootstrap_token")?;
        let mut cluster_file = build_cluster_file(&self.directory, token, &self.configs)?;
        let lock = lock_cluster_file(&self.directory)?;
        let [cluster_path, starting_path] =
            [CLUSTER_FILE_NAME, STARTING_FILE_NAME].map(|name| self.directory.join(name));
        if cluster_path.exists() {
            fs::remove_file(&cluster_path)?;
        }
        let mut spawn_process = |kind, index, command: &[String]| {
            supervisor.spawn_process(kind, index, command, &self.directory.join("logs"))
        };
        let node_kind = match self.manifest.host_count {
            Some(_) => ProcessKind::StorageNode,
            None => ProcessKind::EmbeddedNode,
        };
        for node in &mut cluster_file.nodes {
            (node.command).extend(clock_rate.map(|rate| format!("--clock-rate={rate}")));
            node.pid = spawn_process(node_kind, node.id, &node.command)?;
        }
        if let Some(host_count) = self.manifest.host_count {
            write_host_config(&self.directory, &self.configs, Some(token))?;
            for index in 0..host_count {
                let mut host = build_cluster_host(&self.directory, index)?;
                host.pid = spawn_process(ProcessKind::Host, index, &host.command)?;
                cluster_file.hosts.push(host);
            }
        }
        cluster_file.save(&starting_path)?;
        drop(lock);
        let status = tokio::select! {
            status = self.start_world(&cluster_file, source) => status?,
            description = supervisor.wait_for_exit() => bail!(description),
        };
        lock_cluster_file(&self.directory)
            .map(|_lock| fs::rename(&starting_path, &cluster_path))??;
        let host_path = (self.manifest.host_count).map(|_| get_host_config_path(&self.directory));
        print_summary(&status, &cluster_file, &cluster_path, host_path.as_deref())?;
        loop {
            print_line(supervisor.wait_for_exit().await)?;
        }
    }

    async fn start_world(
        &mut self,
        cluster_file: &ClusterFile,
        source: WorldSource,
    ) -> Result<ClusterStatus> {
        let client = create_client(cluster_file, STARTUP_TIMEOUT)?;
        if self.manifest.is_creation_pending {
            create_world(&client, source, self.manifest.node_count, STARTUP_TIMEOUT).await?;
            self.manifest.is_creation_pending = false;
            write_json_file(&self.directory.join(MANIFEST_FILE_NAME), &self.manifest)?;
        }
        self.wait_until_ticking(&client).await
    }

    async fn wait_until_ticking(&self, client: &Client) -> Result<ClusterStatus> {
        let spinner = start_progress_bar("Starting", None);
        let mut notice_time = Instant::now();
        loop {
            let request_time = Instant::now();
            let status = client.get_status().await?;
            let Some(blocker) = self.find_blocker(&status) else {
                return Ok(status);
            };
            if notice_time.elapsed() >= DELAY_NOTICE_INTERVAL {
                notice_time = Instant::now();
                let path = self.directory.join(STARTING_FILE_NAME);
                spinner.suspend(|| {
                    eprintln!(
                        "Waiting for {blocker}; see `zinc-flux status --cluster {}`.",
                        path.display()
                    )
                });
            }
            // The status of a large world takes the time of the nodes that are starting.
            let delay = (request_time.elapsed() * 2).clamp(POLL_INTERVAL, MAX_POLL_INTERVAL);
            tokio::time::sleep(delay).await;
        }
    }

    fn find_blocker(&self, status: &ClusterStatus) -> Option<String> {
        if !status.world.as_ref().is_some_and(|world| world.is_running) {
            return self.manifest.input_checksum.map(|_| "the world".to_owned());
        }
        let has_physics = self.manifest.host_count != Some(0);
        let idle_regions = status
            .regions
            .iter()
            .filter(|region| region.group.leader.is_none() || (has_physics && region.tick == 0));
        let idle_regions: Vec<_> = idle_regions.map(|region| region.id).collect();
        let unready_nodes: Vec<_> = status
            .nodes
            .iter()
            .filter(|node| !node.is_ready)
            .map(|node| node.id)
            .collect();
        if !idle_regions.is_empty() {
            Some(format!("regions {}", format_list(idle_regions)))
        } else if !unready_nodes.is_empty() {
            Some(format!("nodes {}", format_list(unready_nodes)))
        } else {
            status
                .directory
                .leader
                .is_none()
                .then(|| "the directory".to_owned())
        }
    }
}

impl Manifest {
    /// Refuses options that resuming the cluster would otherwise ignore.
    fn check_arguments(&self, arguments: &UpArguments, input_checksum: u64) -> Result<()> {
        if let Some(node_count) = arguments.nodes {
            ensure!(
                node_count == self.node_count,
                "--nodes is {node_count}, but its cluster was created with {}",
                self.node_count
            );
        }
        ensure!(
            arguments.hosts.is_none() || self.host_count.is_some(),
            "--hosts is set, but its cluster was created without remote hosts"
        );
        let input_paths = [
            &arguments.source.world,
            &arguments.source.import,
            &arguments.restore,
        ];
        if self.is_creation_pending || input_paths.iter().any(|path| path.is_some()) {
            ensure!(
                self.input_checksum == Some(input_checksum),
                "its world is from another input; pass that input, or a new --data-dir"
            );
        }
        ensure!(
            !arguments.no_init || self.input_checksum.is_none(),
            "--no-init is set, but it already has a world"
        );
        Ok(())
    }
}

/// Fails before any configuration is written, so that `up` can be repeated with another port.
fn build_layout(node_count: u32, first_http_port: Option<u16>) -> Result<ClusterLayout> {
    let mut http_ports = Vec::new();
    if let Some(first_port) = first_http_port {
        http_ports.extend((first_port..=u16::MAX).take(node_count as usize));
        ensure!(
            http_ports.len() == node_count as usize,
            "--http-port {first_port} leaves fewer than {node_count} ports"
        );
    }
    // While these are bound, none is selected as a peer port.
    let sockets = http_ports.iter().map(|&port| {
        bind_socket((Ipv4Addr::LOCALHOST, port).into())
            .with_context(|| format!("--http-port needs port {port}"))
    });
    let _sockets = sockets.collect::<Result<Vec<_>>>()?;
    let mut layout = ClusterLayout::for_loopback(node_count as usize)?;
    for (node, port) in layout.nodes.iter_mut().zip(http_ports) {
        node.http_port = port;
    }
    Ok(layout)
}

fn is_directory_empty(path: &Path) -> bool {
    fs::read_dir(path)
        .into_iter()
        .flatten()
        .flatten()
        .all(|entry| entry.file_name() == "lost+found")
}

/// Fails before any node starts, so that a port conflict leaves `cluster.json` unchanged.
///
/// Returns bound sockets that do not listen. Linux lets a node bind the same port, because both
/// set `SO_REUSEADDR`, while no other cluster selects it, however long that node is stopped.
fn reserve_ports(configs: &[NodeConfig]) -> Result<Vec<TcpSocket>> {
    let mut sockets = Vec::new();
    for config in configs {
        let peer_address = config.peer.iter().map(|peer| peer.listen_address);
        for address in peer_address.chain(config.http.iter().map(|http| http.listen_address)) {
            let socket = bind_socket(address)
                .with_context(|| format!("node {} cannot listen on {address}", config.node_id))?;
            if cfg!(target_os = "linux") && sockets.len() < MAX_RESERVED_PORT_COUNT {
                sockets.push(socket);
            }
        }
    }
    Ok(sockets)
}

fn bind_socket(address: SocketAddr) -> std::io::Result<TcpSocket> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()?
    } else {
        TcpSocket::new_v6()?
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

fn print_summary(
    status: &ClusterStatus,
    cluster_file: &ClusterFile,
    cluster_path: &Path,
    host_config_path: Option<&Path>,
) -> Result<()> {
    let is_member = |node: &&ClusterNode| {
        status.world.is_none() || status.nodes.iter().any(|member| member.id == node.id)
    };
    let mut members = cluster_file.nodes.iter().filter(is_member);
    let node_count = members.clone().count();
    print_line(match &status.world {
        Some(world) => format!(
            "World:         \"{}\", {} regions",
            escape_control_characters(&world.name),
            world.region_count
        ),
        None => {
            "World:         none; `zinc-flux init` or `zinc-flux restore` creates it".to_owned()
        }
    })?;
    print_line(format!(
        "Nodes:         {node_count}\nCluster file:  {}",
        cluster_path.display()
    ))?;
    if let Some(path) = host_config_path {
        let host_count = cluster_file.hosts.len();
        print_line(format!(
            "Remote hosts:  {host_count}, with the settings in {}",
            path.display()
        ))?;
    }
    // A fragment is not sent to the server. The token is kept out of redirected logs.
    let fragment = if stdout().is_terminal() {
        format!("#token={}", cluster_file.token)
    } else {
        String::new()
    };
    print_line(format!(
        "Dashboard:     {}/{fragment}",
        members.next().unwrap_or(&cluster_file.nodes[0]).http_url
    ))?;
    print_line(
        "Run `zinc-flux audit` or `zinc-flux status` in another terminal. Ctrl-C stops the nodes.",
    )
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn reserved_port_admits_a_listener_but_is_not_free() {
        let reservation = bind_socket("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = reservation.local_addr().unwrap();
        assert!(TcpSocket::new_v4().unwrap().bind(address).is_err());
        let _listener = std::net::TcpListener::bind(address).unwrap();
        assert!(bind_socket(address).is_err());
    }
}
