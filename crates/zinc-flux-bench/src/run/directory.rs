//! The run directory: configurations, certificates, data and logs of this host's nodes.
//!
//! Invariant: the directory is named after the run's random world ID, so removing it deletes only
//! files of this run, and a host that restarts during the run finds its data again.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use zinc_flux::{
    CertificateAuthority, ClusterLayout, HostConfig, NodeConfig, NodeId, NodeLayout, NodeRole,
    Tuning, WorldId, get_node_config_path, load_node_configs,
};
use zinc_flux_workload::Plan;
use zinc_flux_workload::file::PlayerSettings;

use crate::arguments::RunArguments;
use crate::node::ProcessConfig;
use crate::node::restore_point::remove_directory;

const HOST_CONNECT_TIMEOUT_MS: u64 = 86_400_000;

/// The values that all hosts of a run must share. They protect nothing but this run's world.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ClusterIdentity {
    world_id: WorldId,
    token: String,
    authority_certificate_pem: String,
    authority_private_key_pem: String,
}

impl ClusterIdentity {
    pub fn from_layout(layout: &ClusterLayout) -> Self {
        Self {
            world_id: layout.world_id,
            token: layout.token.clone(),
            authority_certificate_pem: layout.authority.certificate_pem.clone(),
            authority_private_key_pem: layout.authority.private_key_pem.clone(),
        }
    }

    pub fn apply_to_layout(self, layout: &mut ClusterLayout) {
        layout.world_id = self.world_id;
        layout.token = self.token;
        layout.authority = CertificateAuthority {
            certificate_pem: self.authority_certificate_pem,
            private_key_pem: self.authority_private_key_pem,
        };
    }
}

/// Assigns addresses and failure domains to all nodes of the run.
pub fn build_layout(plan: &Plan, arguments: &RunArguments) -> anyhow::Result<ClusterLayout> {
    let deployment = &plan.workload.deployment;
    let node_count = deployment.get_member_count();
    let mut layout = if arguments.hosts.is_empty() {
        ClusterLayout::for_loopback(node_count as usize)?
    } else {
        let base_port = arguments.base_port;
        let nodes = (0..node_count).map(|node| {
            let http_port = u16::try_from(u32::from(base_port) + 2 + 2 * node).ok()?;
            let host = arguments.hosts[plan.get_host_index(
                deployment.get_process_index(NodeId(node)),
                arguments.get_host_count(),
            ) as usize]
                .clone();
            Some(NodeLayout {
                host,
                peer_port: http_port - 1,
                http_port,
                machine: None,
                rack: None,
            })
        });
        let nodes: Option<Vec<_>> = nodes.collect();
        ClusterLayout::new(nodes.with_context(|| {
            format!("--base-port {base_port} leaves too few ports for {node_count} nodes")
        })?)?
    };
    for (index, node) in deployment.list_members().zip(&mut layout.nodes) {
        node.machine = Some(format!("machine-{}", deployment.get_machine_index(index)));
        node.rack = find_rack_name(plan, index);
    }
    Ok(layout)
}

fn find_rack_name(plan: &Plan, node: u32) -> Option<String> {
    Some(format!(
        "rack-{}",
        plan.workload.deployment.get_rack_index(node)?
    ))
}

/// Returns what the process with the index `node` runs, and its data directory, which also names its log.
pub fn build_process_config(
    plan: &Plan,
    directory: &Path,
    configs: &[NodeConfig],
    node: u32,
) -> anyhow::Result<(ProcessConfig, PathBuf)> {
    let deployment = &plan.workload.deployment;
    if let Some(node_id) = deployment.find_node_id(node) {
        let config = ProcessConfig::Node(get_node_config_path(directory, node_id));
        return Ok((config, configs[node_id.0 as usize].data_dir.clone()));
    }
    let name = format!("host-{node}");
    let machine_name = || format!("machine-{}", deployment.get_machine_index(node));
    let config = HostConfig {
        name: name.clone(),
        zone: Some(find_rack_name(plan, node).unwrap_or_else(machine_name)),
        // A fault may keep every storage node down while the host starts.
        connect_timeout_ms: HOST_CONNECT_TIMEOUT_MS,
        link_events: true,
        tuning: configs[0].tuning,
        ..HostConfig::from_node_configs(configs, get_bootstrap_token(configs))?
    };
    Ok((
        ProcessConfig::RemoteHost(config.into()),
        directory.join(name),
    ))
}

pub fn get_bootstrap_token(configs: &[NodeConfig]) -> String {
    let mut tokens = configs
        .iter()
        .filter_map(|config| config.http.as_ref()?.bootstrap_token.clone());
    tokens.next().unwrap_or_default()
}

/// Returns the address on which the hosts listen: that of the nodes, or IPv4 for host names.
pub fn get_listen_ip(configs: &[NodeConfig]) -> anyhow::Result<IpAddr> {
    let peer = configs[0].peer.as_ref();
    let peer = peer.context("node 0 has no peer address")?;
    let has_host_name = (peer.advertised_address.as_ref())
        .is_some_and(|address| address.parse::<std::net::SocketAddr>().is_err());
    Ok(if has_host_name {
        std::net::Ipv4Addr::UNSPECIFIED.into()
    } else {
        peer.listen_address.ip()
    })
}

/// Removes the directory when dropped, unless `--keep-data` is set.
pub struct RunDirectory {
    pub path: PathBuf,
    is_kept: bool,
}

impl RunDirectory {
    pub fn new(arguments: &RunArguments, world_id: WorldId) -> Self {
        Self {
            path: arguments.data_dir.join(format!("zinc-flux-run-{world_id}")),
            is_kept: arguments.keep_data,
        }
    }

    /// Writes the configurations of all nodes, unless an earlier process of this run has.
    pub fn prepare_configs(
        &self,
        plan: &Plan,
        layout: &ClusterLayout,
        tuning: Tuning,
    ) -> anyhow::Result<Vec<NodeConfig>> {
        let existing_configs = load_node_configs(&self.path)?;
        if !existing_configs.is_empty() {
            return Ok(existing_configs);
        }
        Ok(layout.write(&self.path, |config| {
            config.tuning = tuning;
            config.link_events = true;
            if plan.workload.deployment.storage_node_count.is_some() {
                config.role = NodeRole::Storage;
            }
            if let Some(http) = &mut config.http
                && (plan.workload.players.as_ref()).is_some_and(PlayerSettings::uses_tls)
            {
                http.url = http.url.replace("http://", "https://");
            }
        })?)
    }
}

impl Drop for RunDirectory {
    fn drop(&mut self) {
        if self.is_kept {
            eprintln!("kept {}", self.path.display());
        } else if let Err(error) = remove_directory(&self.path) {
            eprintln!("cannot remove {}: {error}", self.path.display());
        }
    }
}
