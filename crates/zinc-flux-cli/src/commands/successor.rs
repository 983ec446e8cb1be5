//! `node prepare-restore`: writes the `successor` setting of a salvage to the node configurations.
//!
//! Invariant: a file changes in that line only.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use zinc_flux::{NodeConfig, get_node_config_path, load_node_configs};
use zinc_flux_api::ClusterFile;

use crate::atomic_file::AtomicFile;
use crate::backup_file::Succession;
use crate::cluster_file::lock_cluster_file;
use crate::output::print_line;
use crate::world_source::WorldSource;

pub fn prepare_restore(backup_path: &Path, cluster_path: &Path) -> Result<()> {
    let source = WorldSource::load_backup(backup_path)?;
    let succession = (source.get_succession())
        .with_context(|| format!("{} is not the output of a salvage", backup_path.display()))?;
    let directory = std::path::absolute(cluster_path)?.with_file_name("");
    check_succession(&load_node_configs(&directory)?, succession)
        .with_context(|| format!("cannot use {}", directory.join("config").display()))?;
    let _lock = lock_cluster_file(&directory)?;
    let mut cluster_file = ClusterFile::load(cluster_path)?;
    let node_count = write_successor(&directory, succession)?.len();
    cluster_file.world_id = Some(succession.get_successor_id());
    cluster_file.save(cluster_path)?;
    print_line(format!(
        "Set `successor` in {node_count} files under {}. Restart each node with its node.toml, then run `zinc-flux restore {}`.",
        directory.join("config").display(),
        backup_path.display()
    ))
}

/// Fails unless each of `configs` belongs to the salvaged world, one of its ancestors or its successor.
pub fn check_succession(configs: &[NodeConfig], succession: &Succession) -> Result<()> {
    ensure!(!configs.is_empty(), "it has no node configuration");
    for config in configs {
        let world_id = config.clone().resolve_successor().world_id.to_string();
        ensure!(
            config.world_id == succession.first_world_id
                && succession.iter_world_ids().any(|id| id == world_id),
            "node {} belongs to world {world_id}, which the backup was not salvaged from; if that world was never created, delete its `successor` line",
            config.node_id
        );
    }
    Ok(())
}

/// Sets `successor` in each configuration of `directory`, and returns the results.
pub fn write_successor(directory: &Path, succession: &Succession) -> Result<Vec<NodeConfig>> {
    let setting = succession.successor.format_setting();
    for config in load_node_configs(directory)? {
        let path = get_node_config_path(directory, config.node_id);
        let text = replace_setting(&std::fs::read_to_string(&path)?, &setting)
            .with_context(|| format!("cannot change {}", path.display()))?;
        let mut file = AtomicFile::create(&path)?;
        file.copy_permissions(&path.metadata()?)?;
        file.write_bytes(text.as_bytes())?;
        file.commit_file()?;
    }
    Ok(load_node_configs(directory)?)
}

fn replace_setting(text: &str, setting: &str) -> Result<String> {
    let mut document: toml_edit::DocumentMut = text.parse()?;
    document.remove("successor");
    Ok(format!("{setting}\n{document}"))
}
