//! Loads renewed certificates, and reports files with which the node could not start again.
//!
//! It has its own thread, so that a slow file system delays neither ticks nor requests.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{fs, io};

use zinc_flux_cluster::control::ConfigStatus;
use zinc_flux_storage::{RealFileSystem, StorageConfig, verify_identity};

use crate::certificates::Credentials;
use crate::node::{check_seeds, listen_on_address};
use crate::{ConfigError, NodeConfig, NodeHandle, StartError};

const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Calls [`check_config_files`] when a file changes, until it is dropped.
pub(crate) struct ConfigMonitor {
    stop_sender: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

/// The contents of a node's configuration file and PEM files; `None` for an unreadable one.
#[derive(PartialEq)]
pub(crate) struct ConfigFiles(Vec<Option<Vec<u8>>>);

impl ConfigFiles {
    pub fn read(config: &NodeConfig) -> Self {
        let tls_paths = (config.tls.iter())
            .flat_map(|tls| [&tls.ca_file, &tls.certificate_file, &tls.private_key_file]);
        Self(
            tls_paths
                .chain(&config.file_path)
                .map(|path| fs::read(path).ok())
                .collect(),
        )
    }
}

impl ConfigMonitor {
    /// `files` must have been read before the node's credentials. Returns `None` if it is empty.
    pub fn start(node: NodeHandle, mut files: ConfigFiles) -> io::Result<Option<Self>> {
        if files.0.is_empty() {
            return Ok(None);
        }
        publish_status(&node, None);
        let (stop_sender, stop_receiver) = mpsc::channel();
        let poll_files = move || {
            while stop_receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let previous_files =
                    std::mem::replace(&mut files, ConfigFiles::read(node.get_config()));
                // An unchanged certificate becomes usable when its validity period begins.
                let has_failed =
                    node.inspect_core(|core| core.get_config_status().start_error.is_some());
                if has_failed || files != previous_files {
                    check_config_files(&node);
                }
            }
        };
        let thread = thread::Builder::new()
            .name("flux-config".to_owned())
            .spawn(poll_files)?;
        Ok(Some(Self {
            stop_sender,
            thread: Some(thread),
        }))
    }
}

impl Drop for ConfigMonitor {
    fn drop(&mut self) {
        // Both fail only if the thread has panicked, which it has already reported.
        let _ = self.stop_sender.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Reloads the certificates, and updates the status that the node reports. It reads files.
pub(crate) fn check_config_files(node: &NodeHandle) {
    let check_files = || -> Result<(), StartError> {
        let reload_result = node.reload_certificates();
        let next_config = node.get_config().file_path.as_ref().map(NodeConfig::load);
        let Some(next_config) = next_config.transpose()?.map(NodeConfig::resolve_successor) else {
            return Ok(reload_result?);
        };
        if Credentials::load_for_node(&next_config)?.is_none() {
            reload_result?;
        }
        node.inspect_core(|core| check_seeds(&next_config, core))?;
        check_data_directory(node.get_config(), &next_config)?;
        check_listen_addresses(node.get_config(), &next_config)
    };
    // The further lines of a syntax error quote the file, which may hold a token.
    let start_error =
        (check_files().err()).and_then(|error| error.to_string().lines().next().map(str::to_owned));
    publish_status(node, start_error);
}

/// Checks that a changed `data_dir` is writable, and belongs to no other world or node.
fn check_data_directory(config: &NodeConfig, next_config: &NodeConfig) -> Result<(), StartError> {
    let NodeConfig {
        world_id,
        node_id,
        data_dir,
        ..
    } = next_config;
    if (world_id, node_id, data_dir) == (&config.world_id, &config.node_id, &config.data_dir) {
        return Ok(());
    }
    let existing_path = data_dir.ancestors().find(|path| path.exists());
    tempfile::tempfile_in(existing_path.unwrap_or(data_dir)).map_err(|cause| {
        ConfigError::InvalidValue {
            key: "data_dir",
            value: format!("{} ({cause})", data_dir.display()),
            expected: "a writable directory",
        }
    })?;
    let storage_config = StorageConfig::new(world_id.0, node_id.0);
    match verify_identity(&RealFileSystem::new(data_dir), &storage_config) {
        Ok(_) => Ok(()),
        Err(cause) => Err(StartError::Storage {
            data_dir: data_dir.clone(),
            cause,
        }),
    }
}

/// Binds each changed address. If this node holds its port, only the IP address is checked.
fn check_listen_addresses(config: &NodeConfig, next_config: &NodeConfig) -> Result<(), StartError> {
    let list_addresses = |config: &NodeConfig| {
        let peer = config
            .peer
            .as_ref()
            .map(|peer| ("peer.listen_address", peer.listen_address));
        let http = config
            .http
            .as_ref()
            .map(|http| ("http.listen_address", http.listen_address));
        peer.into_iter().chain(http)
    };
    for (key, mut address) in list_addresses(next_config) {
        match list_addresses(config).find(|(_, bound)| bound.port() == address.port()) {
            Some((_, bound)) if bound == address => continue,
            Some(_) => address.set_port(0),
            None => {}
        }
        listen_on_address(key, address)?;
    }
    Ok(())
}

fn publish_status(node: &NodeHandle, start_error: Option<String>) {
    let status = ConfigStatus {
        start_error,
        certificate_validity_unix_s: node
            .get_credentials()
            .map_or_else(Vec::new, |credentials| credentials.validity_unix_s),
    };
    if node.inspect_core(|core| *core.get_config_status() == status) {
        return;
    }
    if let Some(error) = &status.start_error {
        tracing::warn!(error, "the node could not start again with its files");
    }
    if let Some(core) = node.get_driver().lock_state().core.as_node_mut() {
        core.set_config_status(status);
    }
}
