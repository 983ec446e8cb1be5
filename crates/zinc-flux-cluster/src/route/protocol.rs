//! Queries, publishes and receives routes.

use zinc_flux_replication::{GroupId, NodeId};

use super::{
    MAX_QUERY_INTERVAL, MAX_SUBSCRIBER_COUNT, MIN_QUERY_INTERVAL, NodeList, RouteMessage,
    RouteUpdate,
};
use crate::backoff::compute_backoff;
use crate::context::{Channel, Context};

impl Context {
    /// Processes one message of [`Channel::Route`].
    pub(crate) fn handle_route_message(
        &mut self,
        from: NodeId,
        payload: &[u8],
    ) -> Result<(), postcard::Error> {
        match postcard::from_bytes(payload)? {
            RouteMessage::Query(group) => {
                self.replication.probe_leader(group);
                self.send_route(from, group);
            }
            RouteMessage::Update(update) => self.routes.apply_update(from, &update),
        }
        Ok(())
    }

    /// Asks the replicas of `group` for its leader, because the current target does not respond.
    /// Calls within the query interval do nothing.
    pub(crate) fn query_route(&mut self, group: GroupId) {
        self.query_replicas(group, &self.routes.list_candidates(group), true);
    }

    /// Like [`query_route`](Self::query_route), for `peers`. If it `checks_paths`, a repeated query
    /// searches for detours to them.
    pub(crate) fn query_replicas(&mut self, group: GroupId, peers: &[NodeId], checks_paths: bool) {
        let (now, node) = (self.now.monotonic, self.config.node_id);
        let route = self.routes.get_route_mut(group);
        if now < route.next_query_time {
            return;
        }
        if route.query_count == 0 {
            route.first_query_time = now;
        }
        route.query_count += 1;
        route.next_query_time =
            now + compute_backoff(MIN_QUERY_INTERVAL, MAX_QUERY_INTERVAL, route.query_count);
        // A recovered group may continue from a lower term, so the replies alone decide.
        route.term = 0;
        let is_repeated = route.query_count > 1;
        self.replication.probe_leader(group);
        let local_update = self.get_local_route(group);
        self.routes.apply_update(node, &local_update);
        if local_update.leader == Some(node) {
            return;
        }
        for &peer in peers.iter().filter(|&&peer| peer != node) {
            if is_repeated && checks_paths {
                self.check_path(peer, Channel::Route);
            }
            self.send_message(peer, Channel::Route, &RouteMessage::Query(group));
        }
    }

    /// Tells `peer` what this node knows of `group`, now and after the next change of leader.
    pub(crate) fn send_route(&mut self, peer: NodeId, group: GroupId) {
        let update = self.get_local_route(group);
        if peer == self.config.node_id {
            self.routes.apply_update(peer, &update);
            return;
        }
        if !update.replica_nodes.is_empty() {
            let subscribers = self.routes.subscribers.entry(group).or_default();
            if subscribers.len() < MAX_SUBSCRIBER_COUNT && !subscribers.contains(&peer) {
                subscribers.push(peer);
            }
        }
        self.send_message(peer, Channel::Route, &RouteMessage::Update(update));
    }

    /// Publishes the local replica's new view of `group`.
    pub(crate) fn publish_route(&mut self, group: GroupId) {
        let update = self.get_local_route(group);
        self.routes.apply_update(self.config.node_id, &update);
        if update.leader.is_none() && !update.replica_nodes.is_empty() {
            return;
        }
        let message = RouteMessage::Update(update);
        for peer in self.routes.subscribers.remove(&group).unwrap_or_default() {
            self.send_message(peer, Channel::Route, &message);
        }
    }

    fn get_local_route(&self, group: GroupId) -> RouteUpdate {
        match self.replication.get_route(group) {
            Some(route) => RouteUpdate {
                group,
                term: route.term,
                leader: route.leader,
                replica_nodes: NodeList::from_slice(&route.voters),
            },
            None => RouteUpdate {
                group,
                term: 0,
                leader: None,
                replica_nodes: NodeList::new(),
            },
        }
    }
}
