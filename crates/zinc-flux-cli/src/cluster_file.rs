//! The restart commands and process IDs in `cluster.json`.
//!
//! Invariant: `up`, the nodes and the hosts change the file only under [`lock_cluster_file`],
//! so concurrent changes lose no process ID.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use zinc_flux::{
    CLUSTER_FILE_NAME, NodeConfig, NodeId, get_host_config_path, get_node_config_path,
};
use zinc_flux_api::{ClusterFile, ClusterHost};

/// Marks a directory that `up` created.
pub const MANIFEST_FILE_NAME: &str = "up.json";
/// The name of the cluster file until every region ticks, so that a blocked world can be repaired.
pub const STARTING_FILE_NAME: &str = "starting.json";

/// Describes `configs`, which were loaded from the absolute path `directory`.
pub fn build_cluster_file(
    directory: &Path,
    token: &str,
    configs: &[NodeConfig],
) -> Result<ClusterFile> {
    let program = convert_path(&std::env::current_exe()?)?;
    let mut file = zinc_flux::build_cluster_file(token, configs)?;
    for node in &mut file.nodes {
        let config_path = convert_path(&get_node_config_path(directory, NodeId(node.id)))?;
        let command = [&program, "node", "run", "--config", &config_path];
        node.command = command.map(str::to_owned).into();
    }
    Ok(file)
}

/// Describes the remote host number `index` of the cluster at the absolute path `directory`.
pub fn build_cluster_host(directory: &Path, index: u32) -> Result<ClusterHost> {
    let program = convert_path(&std::env::current_exe()?)?;
    let config_path = convert_path(&get_host_config_path(directory))?;
    let name = format!("host-{index}");
    let command = [
        &program,
        "host",
        "run",
        "--config",
        &config_path,
        "--name",
        &name,
    ];
    Ok(ClusterHost {
        command: command.map(str::to_owned).into(),
        name,
        pid: None,
    })
}

fn convert_path(path: &Path) -> Result<String> {
    let text = path.to_str().map(str::to_owned);
    text.with_context(|| format!("the path {path:?} is not UTF-8"))
}

/// Locks `directory/config`, because `up` holds the lock of `directory` while it runs.
pub fn lock_cluster_file(directory: &Path) -> Result<File> {
    let lock = File::open(directory.join("config"))?;
    lock.lock()?;
    Ok(lock)
}

/// Sets the `pid` of `node_id` to this process, if `config_path` is in a cluster that `up` created.
pub fn record_node_process_id(config_path: &Path, node_id: NodeId) -> Result<()> {
    let get_config_path = |directory: &Path| get_node_config_path(directory, node_id);
    record_process_id(config_path, get_config_path, |file| {
        Some(&mut file.nodes.iter_mut().find(|node| node.id == node_id.0)?.pid)
    })
}

/// Like [`record_node_process_id`], for the remote host called `name`.
pub fn record_host_process_id(config_path: &Path, name: &str) -> Result<()> {
    record_process_id(config_path, get_host_config_path, |file| {
        Some(&mut file.hosts.iter_mut().find(|host| host.name == name)?.pid)
    })
}

fn record_process_id(
    config_path: &Path,
    get_config_path: impl Fn(&Path) -> PathBuf,
    find_field: impl Fn(&mut ClusterFile) -> Option<&mut Option<u32>>,
) -> Result<()> {
    let config_path = config_path.canonicalize()?;
    let directory = config_path.ancestors().find(|directory| {
        get_config_path(directory) == config_path && directory.join(MANIFEST_FILE_NAME).exists()
    });
    let Some(directory) = directory else {
        return Ok(());
    };
    let _lock = lock_cluster_file(directory)?;
    let process_id = Some(std::process::id());
    let paths = [CLUSTER_FILE_NAME, STARTING_FILE_NAME].map(|name| directory.join(name));
    for path in paths.iter().filter(|path| path.exists()) {
        let mut file = ClusterFile::load(path)?;
        if let Some(field) = find_field(&mut file).filter(|field| **field != process_id) {
            *field = process_id;
            file.save(path)?;
        }
    }
    Ok(())
}
