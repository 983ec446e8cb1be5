//! `configure` and `node add`: commands that write node configurations and `cluster.json`.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use zinc_flux::{
    BootstrapToken, CLUSTER_FILE_NAME, ClusterLayout, LayoutError, NodeCertificate, NodeConfig,
    NodeId, NodeLayout, NodeRole, add_node_with_credentials, get_node_config_path,
    hash_bootstrap_token, load_node_configs, write_host_config,
};
use zinc_flux_api::ClusterFile;

use crate::arguments::{
    AddNodeArguments, ConfigureArguments, DEFAULT_HTTP_PORT, DEFAULT_PEER_PORT, PortArguments,
};
use crate::cluster_file::build_cluster_file;
use crate::connection::create_client;
use crate::output::{print_line, print_table};

const TOKEN_CHECK_TIMEOUT: Duration = Duration::from_secs(20);
/// The only path that `deploy/systemd/zinc-flux@.service` lets a node write.
const SYSTEMD_STATE_DIRECTORY: &str = "/var/lib/zinc-flux";

pub fn configure_cluster(arguments: &ConfigureArguments) -> Result<()> {
    let mut nodes: Vec<NodeLayout> = Vec::new();
    for host_and_rack in &arguments.hosts {
        nodes.push(build_node_layout(
            host_and_rack,
            &arguments.ports,
            nodes.iter().map(|node| &node.machine),
        )?);
    }
    let host_count = nodes
        .iter()
        .map(|node| &node.host)
        .collect::<BTreeSet<_>>()
        .len();
    ensure!(
        nodes.len() == 1 || host_count >= 3,
        "the nodes are on {host_count} distinct hosts, but a region's replicas need 3"
    );
    ensure!(
        arguments.data_dir.is_absolute(),
        "--data-dir {} is not an absolute path",
        arguments.data_dir.display()
    );
    let directory = std::path::absolute(&arguments.output_dir)?;
    let layout = ClusterLayout::new(nodes)?;
    let configs = layout.write_configs(&directory, |config| {
        config.data_dir = arguments.data_dir.join(format!("node-{}", config.node_id));
        config.role = arguments.role.into();
        // The files of a removed or stolen machine must not hold a working token.
        if let Some(http) = &mut config.http {
            http.bootstrap_token = Some(hash_bootstrap_token(&layout.token));
        }
    })?;
    build_cluster_file(&directory, &layout.token, &configs)?
        .save(directory.join(CLUSTER_FILE_NAME))?;
    print_next_steps(&directory, &configs)?;
    if configs[0].role == NodeRole::Storage {
        let path = write_host_config(&directory, &configs, None)?;
        print_line(format!(
            "Give each remote host {} and the ca.pem beside it. After `zinc-flux init`, set its ZINC_FLUX_HOST_TOKEN \
             to the output of `zinc-flux token create hosts --scope host`.",
            path.display()
        ))?;
    }
    if !arguments.data_dir.starts_with(SYSTEMD_STATE_DIRECTORY) {
        print_line(format!(
            "The systemd unit can write only to {SYSTEMD_STATE_DIRECTORY}. On each host, create {0:?} for the user zinc-flux, \
             and add this with `systemctl edit zinc-flux@`:\n  [Unit]\n  RequiresMountsFor={0:?}\n  [Service]\n  ReadWritePaths={0:?}",
            arguments.data_dir
        ))?;
    }
    Ok(())
}

/// Waits for any other `node add` in `directory`, which `up` may have locked itself. Returns `None`
/// if it has no configurations, in which case no node can be added.
fn lock_node_configs(directory: &Path) -> Result<Option<File>> {
    let config_path = get_node_config_path(directory, NodeId(0));
    let Some(path) = config_path.ancestors().nth(2).filter(|path| path.is_dir()) else {
        return Ok(None);
    };
    let lock = File::open(path).and_then(|file| file.lock().map(|()| Some(file)));
    lock.with_context(|| format!("cannot lock {}", path.display()))
}

pub async fn add_node(arguments: &AddNodeArguments) -> Result<()> {
    let directory = std::path::absolute(&arguments.cluster)?.with_file_name("");
    let _lock = lock_node_configs(&directory)?;
    let mut cluster_file = ClusterFile::load(&arguments.cluster)?;
    let node = match &arguments.host {
        Some(host_and_rack) => {
            let configs = load_node_configs(&directory)?;
            // The nodes of `up` have no machine, and random ports.
            let template = configs.iter().find(|config| config.machine.is_some());
            let ports = PortArguments {
                peer_port: arguments
                    .ports
                    .peer_port
                    .or_else(|| Some(template?.peer.as_ref()?.listen_address.port())),
                http_port: arguments
                    .ports
                    .http_port
                    .or_else(|| Some(template?.http.as_ref()?.listen_address.port())),
            };
            build_node_layout(
                host_and_rack,
                &ports,
                configs.iter().map(|config| &config.machine),
            )?
        }
        None => {
            ensure!(
                cluster_file.ca_certificate.is_none(),
                "HOST is required, because the cluster is not on loopback addresses"
            );
            NodeLayout::find_loopback_layouts(1)?.remove(0)
        }
    };
    let read_pem = |path: &Path| {
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let certificate = match (&arguments.certificate, &arguments.private_key) {
        (Some(certificate_path), Some(key_path)) => Some(NodeCertificate {
            certificate_pem: read_pem(certificate_path)?,
            private_key_pem: read_pem(key_path)?,
        }),
        _ => None,
    };
    let write_files =
        |token| add_node_with_credentials(&directory, &node, certificate.clone(), token);
    let result = match write_files(BootstrapToken::FromFirstNode) {
        Err(error @ LayoutError::TokenMismatch(_)) => write_files(
            confirm_bootstrap_token(&cluster_file)
                .await
                .context(error)?,
        ),
        result => result,
    };
    let configs = [result.map_err(|error| match error {
        LayoutError::CertificateRequired { .. } => {
            anyhow!("{error}; pass it with --certificate and --private-key")
        }
        error => error.into(),
    })?];
    let addition = build_cluster_file(&directory, &cluster_file.token, &configs)?;
    cluster_file.nodes.extend(addition.nodes);
    cluster_file.save(&arguments.cluster)?;
    print_next_steps(&directory, &configs)
}

/// Asks the cluster, because a token of the directory must not gain scopes or become irrevocable.
async fn confirm_bootstrap_token(cluster_file: &ClusterFile) -> Result<BootstrapToken<'_>> {
    let client = create_client(cluster_file, TOKEN_CHECK_TIMEOUT)?;
    if client.has_bootstrap_token().await? {
        return Ok(BootstrapToken::Secret(&cluster_file.token));
    }
    print_line(
        "The cluster file's token is not the bootstrap token, so the new node has no http.bootstrap_token.",
    )?;
    Ok(BootstrapToken::Omitted)
}

/// Parses `HOST[@RACK]`, and assigns the ports that follow those of the host's earlier nodes.
pub(super) fn build_node_layout<'a>(
    host_and_rack: &str,
    ports: &PortArguments,
    earlier_machines: impl Iterator<Item = &'a Option<String>>,
) -> Result<NodeLayout> {
    let (host, rack) = host_and_rack
        .split_once('@')
        .map_or((host_and_rack, None), |(host, rack)| (host, Some(rack)));
    let host = host.to_ascii_lowercase();
    let is_dns_name = !host.is_empty()
        && host
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    ensure!(
        is_dns_name || host.parse::<std::net::IpAddr>().is_ok(),
        "host {host:?} is not a DNS name or an IP address; --peer-port and --http-port set the ports"
    );
    let node_index = earlier_machines
        .flatten()
        .filter(|&machine| *machine == host)
        .count();
    let offset_port = |option: &str, base_port: u16| {
        let port = usize::from(base_port) + 2 * node_index;
        u16::try_from(port)
            .ok()
            .filter(|&port| port > 0)
            .with_context(|| format!("{option} {base_port} gives {host} the invalid port {port}"))
    };
    Ok(NodeLayout {
        peer_port: offset_port("--peer-port", ports.peer_port.unwrap_or(DEFAULT_PEER_PORT))?,
        http_port: offset_port("--http-port", ports.http_port.unwrap_or(DEFAULT_HTTP_PORT))?,
        machine: Some(host.clone()),
        rack: rack.map(str::to_owned),
        host,
    })
}

fn print_next_steps(directory: &Path, configs: &[NodeConfig]) -> Result<()> {
    let rows = configs.iter().map(|config| {
        let config_path = get_node_config_path(directory, config.node_id);
        [
            config.node_id.to_string(),
            config.machine.as_deref().unwrap_or("localhost").to_owned(),
            config_path.display().to_string(),
        ]
    });
    print_table(&["NODE", "HOST", "CONFIG"], rows)?;
    print_line(
        "Copy each CONFIG's directory to its host, and run `zinc-flux node run --config CONFIG` there.",
    )
}
