//! Writes the files of a further node of an existing cluster.
//!
//! Invariant: the files appear, and their node ID is used up, only if peers would accept the node.

use std::fs;
use std::path::Path;

use zinc_flux_api::ClusterFile;
use zinc_flux_replication::NodeId;

use super::files::{annotate_error, create_directory_atomically, read_text_file, sync_path};
use super::{
    CA_FILE, CA_KEY_FILE, CLUSTER_FILE_NAME, CONFIG_DIRECTORY, CONFIG_FILE, LAST_NODE_ID_FILE,
    LayoutError, NodeLayout, build_cluster_file, format_node_directory, get_node_config_path,
    load_node_configs, write_node_files,
};
use crate::certificates::Credentials;
use crate::token_hash::{hash_bootstrap_token, hash_secret, parse_token_setting};
use crate::{CertificateAuthority, CertificateError, NodeCertificate, NodeConfig, SeedPeer};

/// Adds `node` to the cluster in `directory`, with an unused ID, the first node's settings and a
/// certificate from the authority in `directory/config`. It extends `cluster.json`, if that exists.
pub fn add_node_config(directory: &Path, node: &NodeLayout) -> Result<NodeConfig, LayoutError> {
    add_node_with_credentials(directory, node, None, BootstrapToken::FromFirstNode)
}

/// Like [`add_node_config`], with a `certificate` from the operator's own authority.
pub fn add_node_with_certificate(
    directory: &Path,
    node: &NodeLayout,
    certificate: NodeCertificate,
) -> Result<NodeConfig, LayoutError> {
    add_node_with_credentials(
        directory,
        node,
        Some(certificate),
        BootstrapToken::FromFirstNode,
    )
}

/// The `http.bootstrap_token` of an added node.
#[derive(Clone, Copy)]
pub enum BootstrapToken<'a> {
    /// That of the first node's local file. It must accept the token in `cluster.json`, because
    /// the file may be an outdated copy.
    FromFirstNode,
    /// The hash of this token.
    Secret(&'a str),
    /// None, so the node accepts only the directory's tokens.
    Omitted,
}

/// Like [`add_node_config`], with the given `bootstrap_token` and, if any, `certificate`.
pub fn add_node_with_credentials(
    directory: &Path,
    node: &NodeLayout,
    certificate: Option<NodeCertificate>,
    bootstrap_token: BootstrapToken<'_>,
) -> Result<NodeConfig, LayoutError> {
    let configs = load_node_configs(directory)?;
    let [first_config, .., last_config] = &configs[..] else {
        return Err(LayoutError::NotExtensible {
            directory: directory.to_owned(),
            node_count: configs.len(),
        });
    };
    let config_directory = directory.join(CONFIG_DIRECTORY);
    let cluster_path = directory.join(CLUSTER_FILE_NAME);
    let cluster_file = cluster_path
        .exists()
        .then(|| ClusterFile::load(&cluster_path));
    let cluster_file = cluster_file.transpose()?;
    let trusted_pem = find_trusted_pem(&config_directory, cluster_file.as_ref(), &configs)?;
    let id_path = config_directory.join(LAST_NODE_ID_FILE);
    let node_id = find_unused_id(&id_path, last_config.node_id);
    let certificate = match certificate {
        Some(certificate) => certificate,
        None => issue_certificate(&config_directory, node_id, &node.host, &trusted_pem)?,
    };

    let node_directory = format_node_directory(node_id);
    let mut config = node.build_config(node_id, first_config);
    if let Some(http) = &mut config.http {
        http.bootstrap_token =
            select_token_setting(bootstrap_token, first_config, cluster_file.as_ref())?;
    }
    if let Some((peer, cluster_file)) = config.peer.as_mut().zip(cluster_file.as_ref()) {
        let successor_seeds = config
            .successor
            .as_mut()
            .map(|successor| &mut successor.seeds);
        replace_removed_seeds(
            successor_seeds.unwrap_or(&mut peer.seeds),
            cluster_file,
            &configs,
        );
    }
    let local_directory = annotate_error(directory, directory.canonicalize())?;
    if first_config.data_dir.parent() != Some(&local_directory) {
        config.data_dir = first_config.data_dir.with_file_name(&node_directory);
    }
    create_directory_atomically(&config_directory, &node_directory, |path| {
        let paths = write_node_files(path, &config, &trusted_pem, &certificate)?;
        verify_certificate(&NodeConfig::load(path.join(CONFIG_FILE))?)?;
        annotate_error(&id_path, fs::write(&id_path, node_id.to_string()))?;
        sync_path(&id_path)?;
        Ok(paths)
    })?;
    let config = NodeConfig::load(get_node_config_path(directory, node_id))?;
    if let Some(mut cluster_file) = cluster_file {
        let addition = build_cluster_file(&cluster_file.token, std::slice::from_ref(&config))?;
        cluster_file.nodes.extend(addition.nodes);
        cluster_file.save(cluster_path)?;
    }
    Ok(config)
}

fn issue_certificate(
    config_directory: &Path,
    node_id: NodeId,
    host: &str,
    trusted_pem: &str,
) -> Result<NodeCertificate, LayoutError> {
    let [certificate_pem, private_key_pem] =
        [CA_FILE, CA_KEY_FILE].map(|name| read_text_file(&config_directory.join(name)));
    if !certificate_pem
        .as_ref()
        .is_ok_and(|pem| trusted_pem.contains(pem.trim()))
    {
        let host = host.to_owned();
        return Err(LayoutError::CertificateRequired { node_id, host });
    }
    let authority = CertificateAuthority {
        certificate_pem: certificate_pem?,
        private_key_pem: private_key_pem?,
    };
    Ok(authority.issue_certificate(node_id, host)?)
}

fn select_token_setting(
    bootstrap_token: BootstrapToken<'_>,
    first_config: &NodeConfig,
    cluster_file: Option<&ClusterFile>,
) -> Result<Option<String>, LayoutError> {
    match bootstrap_token {
        BootstrapToken::Secret(token) => Ok(Some(hash_bootstrap_token(token))),
        BootstrapToken::Omitted => Ok(None),
        BootstrapToken::FromFirstNode => {
            let setting = first_config
                .http
                .clone()
                .and_then(|http| http.bootstrap_token);
            if let Some((setting, file)) = setting.as_ref().zip(cluster_file)
                && parse_token_setting(setting) != Some(hash_secret(&file.token))
            {
                return Err(LayoutError::TokenMismatch(first_config.node_id));
            }
            Ok(setting)
        }
    }
}

/// Replaces the `seeds` that the operator has deleted from `cluster_file` with nodes that it lists.
fn replace_removed_seeds(
    seeds: &mut Vec<SeedPeer>,
    cluster_file: &ClusterFile,
    configs: &[NodeConfig],
) {
    // A node without the HTTP API is never listed.
    let is_member = |seed: &SeedPeer| {
        cluster_file
            .nodes
            .iter()
            .any(|node| node.id == seed.node_id.0)
            || configs
                .iter()
                .any(|config| config.node_id == seed.node_id && config.http.is_none())
    };
    let other_nodes = (configs.iter())
        .filter(|config| seeds.iter().all(|seed| seed.node_id != config.node_id))
        .filter_map(|config| {
            Some(SeedPeer {
                node_id: config.node_id,
                address: config.peer.as_ref()?.get_advertised_address(),
            })
        });
    let members = seeds.iter().cloned().chain(other_nodes).filter(is_member);
    let members: Vec<_> = members.take(seeds.len()).collect();
    // An empty list would declare a one-node world.
    if !members.is_empty() {
        *seeds = members;
    }
}

/// Returns the authorities that the nodes trust. An operator may have replaced the generated one in
/// `cluster.json`, in the local copies of the nodes' files, or in both.
fn find_trusted_pem(
    config_directory: &Path,
    cluster_file: Option<&ClusterFile>,
    configs: &[NodeConfig],
) -> Result<String, LayoutError> {
    let generated_pem = read_text_file(&config_directory.join(CA_FILE));
    let client_pem = cluster_file.and_then(|file| file.ca_certificate.clone());
    let node_pems = (configs.iter().rev())
        .filter_map(|config| read_text_file(&config.tls.as_ref()?.ca_file).ok());
    let replacement = (client_pem.into_iter().chain(node_pems))
        .find(|pem| generated_pem.as_ref().ok() != Some(pem));
    Ok(replacement.map_or(generated_pem, Ok)?)
}

/// Returns an ID above `last_configured_id` and above that of every node whose files were deleted,
/// because peers refuse the ID of a removed node.
fn find_unused_id(id_path: &Path, last_configured_id: NodeId) -> NodeId {
    let text = fs::read_to_string(id_path).unwrap_or_default();
    let last_issued_id = text.trim().parse().unwrap_or(0);
    NodeId(last_configured_id.0.max(last_issued_id).saturating_add(1))
}

pub(super) fn verify_certificate(config: &NodeConfig) -> Result<(), LayoutError> {
    let node_id = config.node_id;
    match Credentials::load_for_node(config) {
        // The error's path is in a temporary directory.
        Err(CertificateError::InvalidFile { key, cause, .. }) => {
            Err(LayoutError::UnusableCertificate {
                node_id,
                key,
                cause,
            })
        }
        Err(error) => Err(error.into()),
        _ => Ok(()),
    }
}
