//! A node's durable copy of the directory's view.
//!
//! A restarted node has peer addresses, routes and tokens without the directory. Invariant: a view
//! is complete or empty. A corrupt log can lose any subset of the pages, and later updates would not
//! replace them, so each update also stores a manifest that is checked on start.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use zinc_flux_replication::{GroupId, NodeId};

use super::ClusterView;
use super::view::{MANIFEST_VALUE_KEY, PAGE_VALUE_KEYS, ViewPage, ViewUpdate, encode_value};
use crate::context::Context;

#[derive(Default)]
pub(super) struct ViewCache {
    pub view: Arc<ClusterView>,
    /// The groups that the view places on this node.
    pub assigned_groups: Vec<GroupId>,
}

impl ViewCache {
    pub fn new(context: &mut Context, node_values: &BTreeMap<u32, Bytes>) -> Self {
        let mut view = ClusterView::default();
        let mut values = node_values.range(PAGE_VALUE_KEYS);
        let result = values
            .try_for_each(|(_, value)| view.apply_page(&postcard::from_bytes::<ViewPage>(value)?));
        let is_complete = view == ClusterView::default()
            || node_values.get(&MANIFEST_VALUE_KEY) == Some(&view.encode_manifest());
        if result.is_err() || !is_complete {
            tracing::warn!("discarding the stored directory view, which is incomplete");
            view = ClusterView::default();
        }
        let mut cache = Self::default();
        cache.install_view(context, view);
        cache
    }

    /// Applies `update` if it continues and advances the view. Returns whether it did.
    pub fn apply_update(&mut self, context: &mut Context, update: &ViewUpdate) -> bool {
        let version = self.view.version;
        if update.base_version > version || update.pages.iter().all(|page| page.version <= version)
        {
            return false;
        }
        let mut view = ClusterView::clone(&self.view);
        if let Err(error) = update
            .pages
            .iter()
            .try_for_each(|page| view.apply_page(page))
        {
            tracing::warn!(%error, "ignoring a malformed directory view update");
            return false;
        }
        for page in &update.pages {
            context
                .replication
                .set_node_value(page.key.to_node_value_key(), encode_value(page));
        }
        context
            .replication
            .set_node_value(MANIFEST_VALUE_KEY, view.encode_manifest());
        self.install_view(context, view);
        true
    }

    fn install_view(&mut self, context: &mut Context, view: ClusterView) {
        self.assigned_groups.clear();
        for (group, nodes) in view.iter_groups() {
            if self.view.find_group_nodes(group) != Some(nodes) {
                context.routes.set_replica_nodes(group, nodes);
            }
            if nodes.contains(&context.config.node_id) {
                self.assigned_groups.push(group);
            }
        }
        if view.world.is_some() {
            context.routes.set_region_count(view.regions.len() as u32);
        } else {
            context
                .routes
                .set_replica_nodes(GroupId::DIRECTORY, &get_seed_nodes(context));
        }
        self.view = Arc::new(view);
    }
}

/// Returns the seed nodes in ascending order. A node without seed peers is its own seed.
pub(super) fn get_seed_nodes(context: &Context) -> Vec<NodeId> {
    let config = &context.config;
    if config.seed_peers.is_empty() {
        vec![config.node_id]
    } else {
        config.seed_peers.keys().copied().collect()
    }
}
