//! Whether this node has lost a disk that may have held the only trace of a recovery.
//!
//! Invariant: a node that started without a view counts as emptied, also after restarts, until the
//! directory confirms that it is a new member or that every group has had a leader since.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::context::Context;
use crate::message::ClusterView;
use crate::message::view_pages::MANIFEST_VALUE_KEY;

/// The key of the node value that is not empty while the node counts as emptied, and has a view.
const EMPTY_DISK_VALUE_KEY: u32 = MANIFEST_VALUE_KEY + 1;

pub(super) struct EmptyDiskMarker {
    pub is_set: bool,
    is_stored: bool,
}

impl EmptyDiskMarker {
    pub fn new(view: &ClusterView, node_values: &BTreeMap<u32, Bytes>) -> Self {
        let value = node_values.get(&EMPTY_DISK_VALUE_KEY);
        let is_stored = value.is_some_and(|value| !value.is_empty());
        Self {
            is_set: is_stored || view.world.is_none(),
            is_stored,
        }
    }

    /// Stores `is_set`. Call it before a view is stored, which would hide the empty start.
    pub fn write_changes(&mut self, context: &mut Context) {
        if std::mem::replace(&mut self.is_stored, self.is_set) != self.is_set {
            let value = Bytes::from_static(if self.is_set { &[1] } else { &[] });
            (context.replication).set_node_value(EMPTY_DISK_VALUE_KEY, value);
        }
    }
}
