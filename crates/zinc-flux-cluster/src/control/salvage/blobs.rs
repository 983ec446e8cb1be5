//! The blobs that a salvage is reading from this node.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use zinc_flux_blob::Blob;
use zinc_flux_replication::GroupId;

/// The blobs are released once a salvage has read nothing for this long.
const IDLE_TIMEOUT: Duration = Duration::from_mins(10);

/// The blobs of each group's last `ReadLog`, which responses use without the node's lock.
#[derive(Clone, Default)]
pub(super) struct BlobTable(Arc<Mutex<BTreeMap<GroupId, Vec<Blob>>>>);

impl BlobTable {
    pub fn lock_table(&self) -> MutexGuard<'_, BTreeMap<GroupId, Vec<Blob>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Default)]
pub(crate) struct RetainedBlobs {
    /// With the time of its last use.
    table: Option<(BlobTable, Duration)>,
}

impl RetainedBlobs {
    pub(super) fn renew_table(&mut self, now: Duration) -> BlobTable {
        let (table, use_time) = self.table.get_or_insert_default();
        *use_time = now;
        table.clone()
    }

    pub fn release_idle_table(&mut self, now: Duration) {
        (self.table).take_if(|(_, use_time)| now > *use_time + IDLE_TIMEOUT);
    }
}
