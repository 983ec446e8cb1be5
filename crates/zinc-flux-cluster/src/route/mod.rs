//! Which node leads each group.
//!
//! Invariant: a route is only a hint. A stale route costs a redirect, never a wrong answer.
//! Routes come from a group's own replicas, so they stay current without the directory.

mod former_nodes;
mod protocol;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zinc_flux_ledger::RegionId;
use zinc_flux_ledger::world::{MAX_REGION_ID, RegionSet};
use zinc_flux_prefetch::prefetch_struct;
use zinc_flux_replication::{GroupId, GroupSet, NodeId};

use self::former_nodes::FormerNodes;
use crate::message::ClusterView;

const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_QUERY_INTERVAL: Duration = Duration::from_millis(400);
/// Further nodes are not notified of a new leader; they find it with their next query.
const MAX_SUBSCRIBER_COUNT: usize = 64;

/// A change of target retransmits the group's requests and frames, and each of those can cause
/// another change while two replicas disagree. Changes beyond this rate wait for the next interval.
const MAX_REDIRECT_COUNT: u32 = 4;
const REDIRECT_INTERVAL: Duration = Duration::from_millis(100);

type NodeList = SmallVec<[NodeId; 4]>;

/// A message on the route channel.
#[derive(Serialize, Deserialize)]
enum RouteMessage {
    /// Asks for an update now, and for another when the group's leader next changes.
    Query(GroupId),
    Update(RouteUpdate),
}

/// One node's view of a group. `replica_nodes` is empty if that node has no replica.
#[derive(Serialize, Deserialize)]
struct RouteUpdate {
    group: GroupId,
    term: u64,
    leader: Option<NodeId>,
    replica_nodes: NodeList,
}

#[derive(Default)]
struct Route {
    leader: Option<NodeId>,
    /// The term in which `leader` was reported. Reports from lower terms are ignored.
    term: u64,
    /// The replicas according to the directory.
    placed_nodes: NodeList,
    /// The replicas according to the group itself.
    reported_nodes: NodeList,
    /// Queries since a replica last named a leader.
    query_count: u32,
    /// When the first of those queries was sent.
    first_query_time: Duration,
    next_query_time: Duration,
    /// The redirects in the interval that ends at `redirect_reset_time`.
    redirect_count: u32,
    redirect_reset_time: Duration,
}

impl Route {
    /// Counts a redirect, unless the limit is reached.
    fn admit_redirect(&mut self, now: Duration) -> bool {
        if now >= self.redirect_reset_time {
            (self.redirect_count, self.redirect_reset_time) = (0, now + REDIRECT_INTERVAL);
        }
        let is_admitted = self.redirect_count < MAX_REDIRECT_COUNT;
        self.redirect_count += u32::from(is_admitted);
        is_admitted
    }

    fn get_candidates(&self) -> NodeList {
        let mut candidates = self.reported_nodes.clone();
        let placed_nodes = self.placed_nodes.iter().copied();
        candidates.extend(placed_nodes.filter(|node| !self.reported_nodes.contains(node)));
        candidates
    }

    fn get_target(&self) -> Option<NodeId> {
        self.leader.or_else(|| {
            self.placed_nodes
                .first()
                .or(self.reported_nodes.first())
                .copied()
        })
    }
}

/// This node's routes, and the peers that wait for news of its own groups.
#[derive(Default)]
pub(crate) struct RouteTable {
    routes: FxHashMap<GroupId, Route>,
    subscribers: FxHashMap<GroupId, NodeList>,
    changed_groups: BTreeSet<GroupId>,
    view: Arc<ClusterView>,
    /// The regions of `view` that have not been removed.
    pub(crate) regions: Arc<RegionSet>,
    pub(crate) former_nodes: FormerNodes,
}

impl RouteTable {
    /// Replaces the directory's placement. Only that of `moved_groups` may differ, and with
    /// `has_other_regions` the set of regions.
    pub(crate) fn set_view(
        &mut self,
        view: Arc<ClusterView>,
        moved_groups: &GroupSet,
        has_other_regions: bool,
    ) {
        for group in moved_groups.iter() {
            if let Some(route) = self.routes.get_mut(&group)
                && view.iter_candidate_nodes(group).next().is_some()
            {
                let previous_target = route.get_target();
                route.placed_nodes = view.iter_candidate_nodes(group).collect();
                if route.get_target() != previous_target {
                    self.changed_groups.insert(group);
                }
            }
        }
        if has_other_regions {
            let is_retained = |group: &GroupId| !view.removals.is_deleted(RegionId(group.0));
            self.routes.retain(|group, _| is_retained(group));
            self.subscribers.retain(|group, _| is_retained(group));
            (self.former_nodes).retain_regions(|region| !view.removals.is_deleted(region));
            self.regions = Arc::new(view.iter_regions().map(|(id, _)| id).collect());
        }
        self.view = view;
    }

    /// Sets the nodes that are asked for the directory until a view names its replicas.
    pub(crate) fn set_seed_nodes(&mut self, nodes: &[NodeId]) {
        self.get_route_mut(GroupId::DIRECTORY).placed_nodes = NodeList::from_slice(nodes);
    }

    pub(crate) fn get_view(&self) -> &ClusterView {
        &self.view
    }

    /// Whether `region` is known not to exist.
    pub(crate) fn is_unknown_region(&self, region: RegionId) -> bool {
        !self.view.is_listed(region) && (self.view.world.is_some() || region.0 > MAX_REGION_ID)
    }

    /// Returns the node that most likely leads `group`.
    pub(crate) fn get_target(&self, group: GroupId) -> Option<NodeId> {
        match self.routes.get(&group) {
            Some(route) => route.get_target(),
            None => self.view.iter_candidate_nodes(group).next(),
        }
    }

    /// Returns the nodes that may have a replica of `group`.
    pub(crate) fn list_candidates(&self, group: GroupId) -> NodeList {
        match self.routes.get(&group) {
            Some(route) => route.get_candidates(),
            None => self.view.iter_candidate_nodes(group).collect(),
        }
    }

    /// Returns a term in which the target of `group` led it, or 0 if none is known.
    pub(crate) fn get_leader_term(&self, group: GroupId) -> u64 {
        let route = (self.routes.get(&group)).filter(|route| route.leader.is_some());
        route.map_or(0, |route| route.term)
    }

    /// Returns since when queries for `group` have found no leader that answers, if they have not.
    pub(crate) fn get_outage_start(&self, group: GroupId) -> Option<Duration> {
        let route = self.routes.get(&group)?;
        (route.query_count > 0).then_some(route.first_query_time)
    }

    pub(crate) fn prefetch_route(&self, group: GroupId) {
        self.routes.get(&group).map(prefetch_struct);
    }

    /// Creates the route on first use, so that the table does not grow with the world.
    fn get_route_mut(&mut self, group: GroupId) -> &mut Route {
        self.routes.entry(group).or_insert_with(|| Route {
            placed_nodes: self.view.iter_candidate_nodes(group).collect(),
            ..Route::default()
        })
    }

    /// Returns the groups whose target changed and whose traffic may be redirected at `now`.
    pub(crate) fn take_changed_groups(&mut self, now: Duration) -> BTreeSet<GroupId> {
        let groups = std::mem::take(&mut self.changed_groups).into_iter();
        let (due_groups, deferred_groups) =
            groups.partition(|&group| self.get_route_mut(group).admit_redirect(now));
        self.changed_groups = deferred_groups;
        due_groups
    }

    /// Records that `leader` led `group` in `term`.
    pub(crate) fn observe_leader(&mut self, group: GroupId, term: u64, leader: NodeId) {
        let route = self.get_route_mut(group);
        if term < route.term {
            return;
        }
        route.term = term;
        let previous_target = route.get_target();
        route.leader = Some(leader);
        if previous_target != Some(leader) {
            route.query_count = 0;
            self.changed_groups.insert(group);
        }
    }

    fn apply_update(&mut self, from: NodeId, update: &RouteUpdate) {
        let route = self.get_route_mut(update.group);
        if update.leader == Some(from) {
            route.query_count = 0;
        } else if route.leader == Some(from) {
            route.leader = None;
            route.term = route.term.min(update.term);
        }
        if update.term >= route.term && !update.replica_nodes.is_empty() {
            route.reported_nodes.clone_from(&update.replica_nodes);
        }
        if let Some(leader) = update.leader {
            self.observe_leader(update.group, update.term, leader);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn defers_redirects_of_an_alternating_route() {
        let mut routes = RouteTable::default();
        let mut redirect_count = 0;
        for index in 0..100 {
            routes.observe_leader(GroupId(7), 1, NodeId(index % 2));
            redirect_count += routes.take_changed_groups(Duration::ZERO).len();
        }
        assert_eq!(redirect_count, MAX_REDIRECT_COUNT as usize);
        assert_eq!(
            routes.take_changed_groups(REDIRECT_INTERVAL),
            [GroupId(7)].into()
        );
        assert!(routes.take_changed_groups(REDIRECT_INTERVAL).is_empty());
    }
}
