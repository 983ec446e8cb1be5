//! Writes the configuration file that a cluster's remote hosts share.

use std::io::Write;
use std::path::{Path, PathBuf};

use toml::Table;

use super::files::annotate_error;
use super::{CA_FILE, CONFIG_DIRECTORY, HOST_CONFIG_FILE, LayoutError};
use crate::config::read_config_file;
use crate::{HostConfig, NodeConfig};

/// Returns the path of the file that [`write_host_config`] writes.
pub fn get_host_config_path(directory: &Path) -> PathBuf {
    directory.join(CONFIG_DIRECTORY).join(HOST_CONFIG_FILE)
}

/// Sets the storage nodes and, if given, the `token` in the hosts' configuration file of the
/// cluster in `directory`, and returns its path. Other keys of an existing file are kept.
pub fn write_host_config(
    directory: &Path,
    nodes: &[NodeConfig],
    token: Option<&str>,
) -> Result<PathBuf, LayoutError> {
    let path = get_host_config_path(directory);
    let previous_table: Table = match path.exists() {
        true => read_config_file(&path)?.0,
        false => Table::new(),
    };
    let config = HostConfig::from_node_configs(nodes, "")?;
    let mut table = previous_table.clone();
    table.entry("ca_file").or_insert(CA_FILE.into());
    let storage_nodes = toml::Value::try_from(config.storage_nodes)?;
    table.insert("storage_nodes".into(), storage_nodes);
    table.extend(token.map(|token| ("token".to_owned(), token.into())));
    if table != previous_table {
        let text = toml::to_string(&table)?;
        let write_file = || {
            let mut file = tempfile::NamedTempFile::new_in(directory.join(CONFIG_DIRECTORY))?;
            file.write_all(text.as_bytes())?;
            file.as_file().sync_all()?;
            Ok(file.persist(&path).map(drop)?)
        };
        annotate_error(&path, write_file())?;
    }
    Ok(path)
}
