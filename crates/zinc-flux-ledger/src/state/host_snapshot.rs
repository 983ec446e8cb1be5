//! The snapshot from which a remote host starts. It omits the feed, the history and the states of packed accounts.
//!
//! Invariant: a host writes only loaded states, and evicts one only after its latest write has committed.
//! An unloaded state therefore equals the committed one, so the host reads it by the account's ID, from
//! whichever node leads the region. See `journal/host-accounts.md`.

use std::sync::Arc;

use bytes::Bytes;
use zinc_flux_blob::Snapshot;

use super::{AccountState, LazySnapshot, RegionState};
use crate::AccountId;
use crate::codec::DecodeError;

/// Reads the committed states of one region's accounts for a remote host.
pub trait StateSource: Send + Sync {
    /// Blocks until it has the state of each of `accounts`. That of an absent account is empty.
    fn read_states(&self, accounts: &[AccountId]) -> Result<Vec<AccountState>, String>;
}

/// Makes a table pack its accounts without their states. Nothing reads the result's states.
struct OmittedStates;

impl StateSource for OmittedStates {
    fn read_states(&self, _: &[AccountId]) -> Result<Vec<AccountState>, String> {
        Err("the snapshot of a host omits it".to_owned())
    }
}

impl RegionState {
    /// Like [`capture_snapshot`](Self::capture_snapshot), for
    /// [`decode_host_snapshot`](Self::decode_host_snapshot). Its size is independent of the accounts' states.
    pub fn capture_host_snapshot(&self) -> LazySnapshot {
        let mut state = self.clone();
        state.feed = Default::default();
        state.detach_history();
        (state.accounts.get_table_mut()).set_state_source(Arc::new(OmittedStates));
        state.capture_snapshot()
    }

    /// Decodes the [packed](Snapshot::pack) form of a host's snapshot. The accounts read from `source` the
    /// states that it omits, and those that they evict later.
    pub fn decode_host_snapshot(
        packed: Bytes,
        source: Arc<dyn StateSource>,
    ) -> Result<Self, DecodeError> {
        let snapshot = Snapshot::unpack(packed)?;
        Self::decode_data(&snapshot.data, &snapshot.blobs, Some(source))
    }
}
