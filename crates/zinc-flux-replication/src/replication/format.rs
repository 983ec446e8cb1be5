//! The node's active format.
//!
//! Invariant: the data directory and every packet state a format before they hold anything of it.

use super::Replication;
use crate::FormatVersions;

impl Replication {
    /// Returns the versions that this node's packets state.
    #[inline]
    pub fn get_format_versions(&self) -> FormatVersions {
        self.context.peers.outbox.versions
    }

    /// Returns the format that the data directory states.
    pub fn get_durable_format_version(&self) -> u8 {
        self.context.disk.wal.get_durable_format_version()
    }

    /// Activates the format `version`, which the node must support, unless a later one is active.
    pub fn raise_format_version(&mut self, version: u8) {
        let wal = &mut self.context.disk.wal;
        if version > wal.get_format_version() {
            wal.raise_format_version(version);
            self.context.peers.outbox.versions.active = version;
            self.request_sync();
        }
    }
}
