//! The format versions that every packet states.

use serde::{Deserialize, Serialize};
use zinc_flux_storage::FORMAT_VERSION;

/// The formats of a node's messages, records and files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormatVersions {
    /// The latest format that the node knows to be activated. It writes no later one.
    pub active: u8,
    /// The latest format that the node's release supports.
    pub supported: u8,
}

impl Default for FormatVersions {
    fn default() -> Self {
        Self {
            active: FORMAT_VERSION,
            supported: FORMAT_VERSION,
        }
    }
}
