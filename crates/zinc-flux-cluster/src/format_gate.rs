//! Keeps messages and records of a later format from the nodes that cannot read them.
//!
//! Invariant: a node takes the messages of a packet only after it has activated the sender's format.
//! An activation thus travels ahead of everything that uses it, with or without the directory.

use zinc_flux_ledger::RegionState;
use zinc_flux_replication::{FormatVersions, NodeId};

use crate::context::Context;
use crate::error::FatalError;
use crate::message::NodeVersion;

const _: () = assert!(
    zinc_flux_storage::FORMAT_VERSION == zinc_flux_ledger::FORMAT_VERSION
        && zinc_flux_storage::MAX_FORMAT_VERSION == RegionState::MAX_FORMAT_VERSION,
    "the storage and the ledger crate must state the same format versions"
);

impl Context {
    /// Returns the latest format of which this node may send messages and propose entries.
    #[inline]
    pub(crate) fn get_format_version(&self) -> u8 {
        self.replication.get_format_versions().active
    }

    pub(crate) fn get_node_version(&self) -> NodeVersion {
        NodeVersion {
            release: env!("CARGO_PKG_VERSION").to_owned(),
            format_version: self.replication.get_durable_format_version(),
            max_format_version: self.replication.get_format_versions().supported,
        }
    }

    /// Activates `version` on this node, unless it has a later one. The directory must have committed it.
    #[inline]
    pub(crate) fn activate_format(&mut self, version: u8) -> Result<(), FatalError> {
        let FormatVersions { active, supported } = self.replication.get_format_versions();
        if version > supported {
            return Err(FatalError::UnsupportedFormat {
                active_version: version,
                supported_version: supported,
            });
        }
        if version > active {
            tracing::info!(version, "activating a later format");
            self.replication.raise_format_version(version);
        }
        Ok(())
    }

    /// Returns whether the node may take the messages of a packet in which `peer` states `versions`.
    /// A peer of an outdated release is sent this node's versions, which stop it.
    #[inline]
    pub(crate) fn admit_packet(
        &mut self,
        peer: NodeId,
        versions: FormatVersions,
    ) -> Result<bool, FatalError> {
        self.activate_format(versions.active)?;
        let is_supported = versions.supported >= self.get_format_version();
        if !is_supported {
            self.replication.get_outbox_mut().push_versions(peer);
        }
        Ok(is_supported)
    }
}
