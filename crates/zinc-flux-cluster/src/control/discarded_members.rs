//! The members of this node's earlier views whose registration a lossy recovery of the directory has discarded.
//!
//! Invariant: the node reports such a member, also after restarts, until the directory lists it again.
//! It may hold a region whose addition was discarded too.

use std::collections::BTreeMap;

use bytes::Bytes;
use zinc_flux_replication::{NodeId, encode_value};

use crate::context::Context;
use crate::message::view_pages::{MANIFEST_VALUE_KEY, PageKey, ViewUpdate};
use crate::message::{ClusterView, NodeDescriptor};

/// The key of the node value that holds the members.
const MEMBERS_VALUE_KEY: u32 = MANIFEST_VALUE_KEY + 17;

pub(super) struct DiscardedMembers {
    pub descriptors: BTreeMap<NodeId, NodeDescriptor>,
}

impl DiscardedMembers {
    pub fn new(node_values: &BTreeMap<u32, Bytes>) -> Self {
        let value = node_values.get(&MEMBERS_VALUE_KEY);
        let descriptors = value.and_then(|value| postcard::from_bytes(value).ok());
        Self {
            descriptors: descriptors.unwrap_or_default(),
        }
    }

    /// Compares `update` with `view`, which has applied it, but keeps the members that it omits. Call
    /// it before the pages are stored, which would overwrite those.
    pub fn handle_update(
        &mut self,
        context: &mut Context,
        view: &ClusterView,
        update: &ViewUpdate,
    ) {
        let is_complete = !view.has_ancestor(update.base_version);
        if !is_complete && self.descriptors.is_empty() {
            return;
        }
        let mut updated_view = ClusterView::default();
        for page in (update.pages.iter()).filter(|page| matches!(page.key, PageKey::Members(_))) {
            (updated_view.apply_page(page)).expect("`view` has applied the page");
        }
        let mut descriptors = self.descriptors.clone();
        if is_complete {
            let members = view.iter_members();
            descriptors.extend(members.map(|(node, member)| (node, member.descriptor.clone())));
        }
        descriptors.retain(|node, _| !updated_view.members.contains_key(node));
        if descriptors != self.descriptors {
            // The log retains each value, and with it any spare capacity.
            let value = Bytes::copy_from_slice(&encode_value(&descriptors));
            (context.replication).set_node_value(MEMBERS_VALUE_KEY, value);
            self.descriptors = descriptors;
        }
    }
}
