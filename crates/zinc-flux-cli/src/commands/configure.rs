//! `configure` and `node add`: commands that write node configurations and `cluster.json`.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use zinc_flux::{
    ClusterLayout, NodeConfig, NodeLayout, add_node_config, get_node_config_path,
    hash_bootstrap_token, load_node_configs,
};
use zinc_flux_api::{ClusterFile, ClusterNode};

use crate::arguments::{AddNodeArguments, ConfigureArguments, PortArguments};
use crate::output::{print_line, print_table};

pub const CLUSTER_FILE_NAME: &str = "cluster.json";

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
    let configs = layout.write(&directory, |config| {
        config.data_dir = arguments.data_dir.join(format!("node-{}", config.node_id));
        // The files of a removed or stolen machine must not hold a working token.
        if let Some(http) = &mut config.http {
            http.bootstrap_token = Some(hash_bootstrap_token(&layout.token));
        }
    })?;
    let cluster_file = ClusterFile {
        token: layout.token,
        ..build_cluster_file(&directory, &configs)?
    };
    cluster_file.save(directory.join(CLUSTER_FILE_NAME))?;
    print_next_steps(&directory, &configs)
}

pub fn add_node(arguments: &AddNodeArguments) -> Result<()> {
    let mut cluster_file = ClusterFile::load(&arguments.cluster)?;
    let directory = std::path::absolute(&arguments.cluster)?.with_file_name("");
    let node = match &arguments.host {
        Some(host_and_rack) => {
            let configs = load_node_configs(&directory)?;
            build_node_layout(
                host_and_rack,
                &arguments.ports,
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
    let configs = [add_node_config(&directory, &node)?];
    cluster_file
        .nodes
        .extend(build_cluster_file(&directory, &configs)?.nodes);
    cluster_file.save(&arguments.cluster)?;
    print_next_steps(&directory, &configs)
}

/// Parses `HOST[@RACK]`, and assigns the ports that follow those of the host's earlier nodes.
fn build_node_layout<'a>(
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
        peer_port: offset_port("--peer-port", ports.peer_port)?,
        http_port: offset_port("--http-port", ports.http_port)?,
        machine: Some(host.clone()),
        rack: rack.map(str::to_owned),
        host,
    })
}

/// Describes `configs`, which were loaded from the absolute path `directory`.
pub fn build_cluster_file(directory: &Path, configs: &[NodeConfig]) -> Result<ClusterFile> {
    let convert_path = |path: &Path| {
        path.to_str()
            .map(str::to_owned)
            .with_context(|| format!("the path {path:?} is not UTF-8"))
    };
    let program = convert_path(&std::env::current_exe()?)?;
    let mut file = ClusterFile {
        token: String::new(),
        ca_certificate: None,
        nodes: Vec::new(),
    };
    for config in configs {
        let config_path = convert_path(&get_node_config_path(directory, config.node_id))?;
        let http = config
            .http
            .as_ref()
            .with_context(|| format!("{config_path} has no [http] table"))?;
        file.token = http
            .bootstrap_token
            .clone()
            .with_context(|| format!("{config_path} has no http.bootstrap_token"))?;
        if let Some(tls) = config
            .tls
            .as_ref()
            .filter(|_| http.url.starts_with("https:"))
        {
            file.ca_certificate = Some(std::fs::read_to_string(&tls.ca_file)?);
        }
        file.nodes.push(ClusterNode {
            id: config.node_id.0,
            pid: None,
            data_dir: config.data_dir.clone(),
            http_url: http.url.clone(),
            command: [&program, "node", "run", "--config", &config_path]
                .map(str::to_owned)
                .into(),
        });
    }
    Ok(file)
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
