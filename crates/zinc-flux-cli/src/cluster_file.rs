//! The restart commands, process IDs and recovery terms in `cluster.json`.
//!
//! Invariant: `up`, `region recover` and the nodes change the file only under [`lock_cluster_file`],
//! so concurrent changes lose no process ID or term.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Once;

use anyhow::{Context, Result};
use tokio::task::spawn_blocking;
use zinc_flux::{CLUSTER_FILE_NAME, NodeConfig, NodeId, get_node_config_path};
use zinc_flux_api::ClusterFile;

use crate::atomic_file::AtomicFile;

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
    let convert_path = |path: &Path| {
        let text = path.to_str().map(str::to_owned);
        text.with_context(|| format!("the path {path:?} is not UTF-8"))
    };
    let program = convert_path(&std::env::current_exe()?)?;
    let mut file = zinc_flux::build_cluster_file(token, configs)?;
    for node in &mut file.nodes {
        let config_path = convert_path(&get_node_config_path(directory, NodeId(node.id)))?;
        let command = [&program, "node", "run", "--config", &config_path];
        node.command = command.map(str::to_owned).into();
    }
    Ok(file)
}

/// Locks `directory/config`, because `up` holds the lock of `directory` while it runs.
pub fn lock_cluster_file(directory: &Path) -> Result<File> {
    let lock = File::open(directory.join("config"))?;
    lock.lock()?;
    Ok(lock)
}

/// Returns the recovery terms that a previous `up` left in `directory`, if its file is readable.
pub fn load_recovery_terms(directory: &Path) -> BTreeMap<String, u64> {
    let files = [STARTING_FILE_NAME, CLUSTER_FILE_NAME]
        .into_iter()
        .filter_map(|name| ClusterFile::load(directory.join(name)).ok());
    files.flat_map(|file| file.recovery_terms).collect()
}

/// The `recovery_terms` of one world in one cluster file. A group has its name in `region recover`.
pub struct RecoveryTerms {
    path: PathBuf,
    world_id: String,
    known_terms: BTreeMap<String, u64>,
    warning: Once,
}

impl RecoveryTerms {
    pub fn new(path: &Path, file: ClusterFile, world_id: &str) -> Self {
        Self {
            path: path.to_owned(),
            world_id: world_id.to_owned(),
            known_terms: file.recovery_terms,
            warning: Once::new(),
        }
    }

    /// A restored world may use the file of its predecessor, and starts again at term 1.
    fn format_key(&self, group_name: &str) -> String {
        format!("{}/{group_name}", self.world_id)
    }

    /// Returns the term that the file had for `group_name` when it was loaded.
    pub fn get_known_term(&self, group_name: &str) -> Option<u64> {
        self.known_terms.get(&self.format_key(group_name)).copied()
    }

    /// Writes `term` to the file. The first failure prints a warning, because the recovery has happened.
    pub async fn record_term(&self, group_name: &str, term: u64) {
        let (path, key) = (self.path.clone(), self.format_key(group_name));
        let result = spawn_blocking(move || write_recovery_term(&path, key, term)).await;
        if let Err(error) = result.unwrap_or_else(|error| Err(error.into())) {
            self.warning.call_once(|| {
                eprintln!(
                    "warning: cannot add recovery_terms to {}, so a later recovery may not detect this one: {error:#}",
                    self.path.display()
                )
            });
        }
    }
}

/// Locks the file at `path`, which the previous holder of the lock may have replaced.
fn lock_replaceable_file(path: &Path) -> Result<File> {
    loop {
        let lock = File::open(path)?;
        lock.lock()?;
        if lock.metadata()?.ino() == path.metadata()?.ino() {
            return Ok(lock);
        }
    }
}

fn write_recovery_term(path: &Path, key: String, term: u64) -> Result<()> {
    let path = path.canonicalize()?;
    let directory = path.parent().context("the path has no directory")?;
    // A copy of the file may have no readable `config` beside it.
    let _lock = lock_cluster_file(directory).or_else(|_| lock_replaceable_file(&path))?;
    let mut contents = ClusterFile::load(&path)?;
    contents.recovery_terms.insert(key, term);
    let mut file = AtomicFile::create(&path)?;
    file.copy_permissions(&path.metadata()?)?;
    file.write_json(&contents)?;
    file.commit_file()
}

/// Sets the `pid` of `node_id` to this process, if `config_path` is in a cluster that `up` created.
pub fn record_process_id(config_path: &Path, node_id: NodeId) -> Result<()> {
    let config_path = config_path.canonicalize()?;
    let directory = config_path.ancestors().nth(3).filter(|directory| {
        directory.join(MANIFEST_FILE_NAME).exists()
            && get_node_config_path(directory, node_id) == config_path
    });
    let Some(directory) = directory else {
        return Ok(());
    };
    let _lock = lock_cluster_file(directory)?;
    let process_id = Some(std::process::id());
    let paths = [CLUSTER_FILE_NAME, STARTING_FILE_NAME].map(|name| directory.join(name));
    for path in paths.iter().filter(|path| path.exists()) {
        let mut file = ClusterFile::load(path)?;
        let node = file.nodes.iter_mut().find(|node| node.id == node_id.0);
        if let Some(node) = node.filter(|node| node.pid != process_id) {
            node.pid = process_id;
            file.save(path)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

    use futures_util::future::join_all;
    use tempfile::TempDir;

    use super::*;

    fn create_cluster_file() -> (TempDir, PathBuf) {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join(CLUSTER_FILE_NAME);
        fs::write(&path, r#"{"token": "secret", "nodes": []}"#).unwrap();
        (directory, path)
    }

    fn load_terms(path: &Path, world_id: &str) -> RecoveryTerms {
        RecoveryTerms::new(path, ClusterFile::load(path).unwrap(), world_id)
    }

    #[tokio::test]
    async fn a_term_is_known_only_in_its_world() {
        let (_directory, path) = create_cluster_file();
        load_terms(&path, "old").record_term("4", 2049).await;
        assert_eq!(load_terms(&path, "new").get_known_term("4"), None);
        load_terms(&path, "new").record_term("4", 1025).await;
        assert_eq!(load_terms(&path, "old").get_known_term("4"), Some(2049));
        assert_eq!(load_terms(&path, "new").get_known_term("4"), Some(1025));
    }

    #[tokio::test]
    async fn concurrent_writes_in_a_locked_directory_keep_every_term_and_the_mode() {
        let (directory, path) = create_cluster_file();
        fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        // As under a running `up`.
        let lock = File::open(directory.path()).unwrap();
        lock.lock().unwrap();
        let terms = load_terms(&path, "world");
        let record_term = async |term: u64| terms.record_term(&term.to_string(), term).await;
        join_all((1..=8).map(record_term)).await;
        let terms = load_terms(&path, "world");
        for term in 1..=8 {
            assert_eq!(terms.get_known_term(&term.to_string()), Some(term));
        }
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o640);
    }
}
