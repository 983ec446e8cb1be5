//! The host's own data in a region or an account.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// One versioned value of application state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateEntry {
    /// At least 1, and increased by every write.
    pub version: u64,
    /// The host's bytes.
    pub value: Bytes,
}

/// The host's keyed bytes, committed atomically with the integers.
pub type ApplicationState = BTreeMap<String, StateEntry>;
