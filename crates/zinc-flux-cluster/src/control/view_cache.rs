//! A node's durable copy of the directory's view.
//!
//! A restarted node has peer addresses, routes and tokens without the directory. Invariant: a view
//! is complete or empty. A corrupt log can lose any subset of the pages, and later updates would not
//! replace them, so each update also stores a manifest that is checked on start.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::{DemotionDelays, GroupId, GroupSet, NodeId, encode_value};

use super::placement::REPLICA_COUNT;
use crate::context::Context;
use crate::message::view_pages::{
    MANIFEST_VALUE_KEY, PAGE_VALUE_KEYS, PageKey, ViewPage, ViewUpdate,
};
use crate::message::{ClusterView, MemberState, get_group_id};

pub(super) struct ViewCache {
    pub view: Arc<ClusterView>,
    /// The groups that the view places on this node.
    pub assigned_groups: GroupSet,
    /// In ascending order.
    pub removed_nodes: Vec<NodeId>,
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
        let mut cache = Self {
            view: Arc::new(view),
            assigned_groups: GroupSet::default(),
            removed_nodes: Vec::new(),
        };
        context.routes.set_seed_nodes(&get_seed_nodes(context));
        cache.publish_members(context);
        cache.publish_placement(context, None);
        cache
    }

    /// Applies `update` if it continues and advances the view. Returns whether it did.
    pub fn apply_update(&mut self, context: &mut Context, update: &ViewUpdate) -> bool {
        if !update.continues_version(self.view.version) {
            return false;
        }
        let view = Arc::make_mut(&mut self.view);
        let (has_removals, region_count) = (update.has_page(PageKey::Removals), view.regions.len());
        let previous_keys = view.page_versions.keys().copied();
        let previous_keys = Vec::from_iter(previous_keys.take_while(|_| has_removals));
        let has_moves = update.has_page(PageKey::Moves);
        let previous_moves = has_moves.then(|| std::mem::take(&mut view.move_sources));
        let get_nodes = |region| Some((region, view.regions.get(&region)?.nodes.clone()));
        let previous_nodes = Vec::from_iter(update.iter_regions().filter_map(get_nodes));
        if let Err(error) = update
            .pages
            .iter()
            .try_for_each(|page| view.apply_page(page))
        {
            tracing::warn!(%error, "discarding the directory view after a malformed update");
            *view = ClusterView::default();
            return false;
        }
        for (region, nodes) in previous_nodes {
            if let Some(placement) = view.regions.get(&region) {
                (context.routes.former_nodes).record_move(region, &nodes, &placement.nodes);
            }
        }
        for key in previous_keys
            .into_iter()
            .filter(|key| !view.page_versions.contains_key(key))
        {
            (context.replication).set_node_value(key.to_node_value_key(), Bytes::new());
        }
        for page in &update.pages {
            // The log retains each value, and with it any spare capacity.
            let value = Bytes::copy_from_slice(&encode_value(page));
            (context.replication).set_node_value(page.key.to_node_value_key(), value);
        }
        context
            .replication
            .set_node_value(MANIFEST_VALUE_KEY, view.encode_manifest());
        let mut groups = GroupSet::from_iter(update.iter_regions().map(get_group_id));
        groups.insert(GroupId::DIRECTORY);
        groups.extend(view.iter_shards().map(|(shard, _)| shard.get_group()));
        if let Some(moves) = previous_moves {
            groups.extend(moves.keys().chain(view.move_sources.keys()).copied());
        }
        let has_same_regions = !has_removals && view.regions.len() == region_count;
        if update.has_member_page() || update.has_page(PageKey::World) {
            self.publish_members(context);
        }
        self.publish_placement(context, has_same_regions.then_some(groups));
        true
    }

    fn collect_assigned_groups(&self, node: NodeId) -> GroupSet {
        let groups = (self.view.iter_groups()).filter(|(_, nodes)| nodes.contains(&node));
        groups.map(|(group, _)| group).collect()
    }

    /// Updates what follows from the members.
    fn publish_members(&mut self, context: &mut Context) {
        let members = self.view.members.iter();
        let removed_members = members.filter(|(_, member)| member.state == MemberState::Removed);
        self.removed_nodes = removed_members.map(|(&node, _)| node).collect();
        (context.replication).set_demotion_delays(choose_demotion_delays(&self.view));
        // Before the world exists, most members have no view and could not forward anything.
        let members = self
            .view
            .members
            .keys()
            .filter(|_| self.view.world.is_some());
        context
            .relay
            .set_members(members.copied().collect(), self.removed_nodes.clone());
    }

    /// Updates what follows from the placement. Unless `moved_groups` is `None`, the regions are the same,
    /// and the other groups have their previous placement.
    fn publish_placement(&mut self, context: &mut Context, moved_groups: Option<GroupSet>) {
        let (node, has_other_regions) = (context.config.node_id, moved_groups.is_none());
        let moved_groups = moved_groups.unwrap_or_else(|| {
            self.assigned_groups = GroupSet::default();
            self.view.iter_groups().map(|(group, _)| group).collect()
        });
        for group in moved_groups.iter() {
            let nodes = self.view.find_group_nodes(group);
            (self.assigned_groups)
                .set_included(group, nodes.is_some_and(|nodes| nodes.contains(&node)));
        }
        debug_assert_eq!(self.assigned_groups, self.collect_assigned_groups(node));
        (context.routes).set_view(Arc::clone(&self.view), &moved_groups, has_other_regions);
        if !has_other_regions {
            return;
        }
        let removals = self.view.removals.clone();
        context.replication.set_deleted_groups(move |group, term| {
            let region = RegionId(group.0);
            removals.is_deleted(region)
                || removals
                    .first_terms
                    .get(&region)
                    .is_some_and(|&first_term| term < first_term)
        });
    }
}

fn choose_demotion_delays(view: &ClusterView) -> DemotionDelays {
    let members = (view.members.values()).filter(|member| member.state == MemberState::Active);
    let machines = BTreeSet::from_iter(members.map(|member| &member.descriptor.machine));
    if machines.len() > REPLICA_COUNT {
        DemotionDelays::WITH_SPARE
    } else {
        DemotionDelays::WITHOUT_SPARE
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
