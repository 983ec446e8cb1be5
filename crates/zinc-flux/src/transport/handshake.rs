//! Authenticates a connection and selects one connection per peer.
//!
//! Invariant: both nodes select the same connection, also when they connect simultaneously. The
//! node with the higher ID sends its hello first. The other answers with an increasing generation,
//! and both use the connection with the highest one. A dialer with the lower ID first identifies
//! itself with a hello of generation 0, so that the acceptor knows which side it is.

use std::ops::RangeInclusive;
use std::time::Duration;

use mio::Token;
use zinc_flux_replication::{LogId, NodeId};

use super::Transport;
use super::connection::Phase;
use super::error::ConnectionError;
use super::message::{Control, Hello, Message};
use super::sessions::HostConnection;
use crate::certificates::verify_node_name;

impl Transport {
    /// Closes the connections of `nodes` and refuses their future ones.
    pub fn set_removed_nodes(
        &mut self,
        now: Duration,
        nodes: &[NodeId],
        get_access_version: impl FnOnce() -> LogId,
    ) {
        if self.removed_nodes == nodes {
            return;
        }
        (self.removed_nodes, self.access_version) = (nodes.to_vec(), get_access_version());
        let connections = self.connections.iter().filter_map(|(&token, connection)| {
            Some((
                token,
                connection
                    .peer_id
                    .filter(|peer_id| nodes.contains(peer_id))?,
            ))
        });
        for (token, peer_id) in connections.collect::<Vec<_>>() {
            self.close_connection(now, token, &ConnectionError::RemovedNode(peer_id));
        }
    }

    /// Sends a hello that identifies this node without selecting the connection.
    pub(super) fn send_introduction(&mut self, token: Token) {
        self.send_control(
            token,
            &Control::Hello(Hello {
                generation: 0,
                ..self.hello.clone()
            }),
        );
    }

    pub(super) fn handle_hello(
        &mut self,
        now: Duration,
        token: Token,
        hello: &Hello,
    ) -> Result<(), ConnectionError> {
        self.verify_hello(token, hello)?;
        self.unauthenticated_tokens.remove(&token);
        let awaits_selection = hello.node_id < self.hello.node_id && hello.generation == 0;
        let connection = self.get_connection(token);
        let was_identified = connection.peer_id.replace(hello.node_id).is_some();
        (connection.boot_id, connection.generation) = (hello.boot_id, hello.generation);
        if awaits_selection {
            if was_identified {
                return Err(ConnectionError::UnexpectedMessage);
            }
            self.send_introduction(token);
        } else if let Some(active_token) = self.find_conflicting_connection(token) {
            self.send_control(active_token, &Control::Ping);
            self.set_phase(now, token, Phase::Contending);
        } else {
            self.activate_connection(now, token, hello.node_id);
        }
        Ok(())
    }

    /// Passes the connection `token`, on which a host has opened a session, to `host_connections`.
    pub(super) fn release_host_connection(
        &mut self,
        token: Token,
        versions: &RangeInclusive<u32>,
        messages: Vec<Message>,
    ) -> Result<(), ConnectionError> {
        let is_unauthenticated = self.unauthenticated_tokens.contains(&token);
        if !is_unauthenticated || self.host_connections.is_none() {
            return Err(ConnectionError::UnexpectedMessage);
        }
        self.verify_versions(versions)?;
        let socket = &mut self
            .connections
            .get_mut(&token)
            .expect("it is open")
            .stream
            .socket;
        self.registry.deregister(socket)?;
        self.unauthenticated_tokens.remove(&token);
        let connection = self.connections.remove(&token).expect("it is open");
        self.host_connections
            .get_or_insert_default()
            .push(HostConnection {
                token,
                connection,
                messages,
            });
        Ok(())
    }

    fn verify_versions(&self, versions: &RangeInclusive<u32>) -> Result<(), ConnectionError> {
        let supported = &self.hello.versions;
        if versions.start() > supported.end() || versions.end() < supported.start() {
            let (actual, supported) = (versions.clone(), supported.clone());
            return Err(ConnectionError::IncompatibleVersions { actual, supported });
        }
        Ok(())
    }

    fn verify_hello(&self, token: Token, hello: &Hello) -> Result<(), ConnectionError> {
        let connection = &self.connections[&token];
        let local = &self.hello;
        self.verify_versions(&hello.versions)?;
        verify_node_name(connection.stream.get_peer_certificate()?, hello.node_id)?;
        if self.ancestor_ids.contains(&hello.world_id) {
            return Err(ConnectionError::SalvagedWorld(hello.world_id));
        }
        if hello.world_id != local.world_id {
            return Err(ConnectionError::ForeignWorld {
                actual: hello.world_id,
                expected: local.world_id,
            });
        }
        if self.removed_nodes.contains(&hello.node_id) {
            return Err(ConnectionError::RemovedNode(hello.node_id));
        }
        if hello.node_id == local.node_id
            || connection
                .peer_id
                .is_some_and(|peer_id| peer_id != hello.node_id)
        {
            return Err(ConnectionError::UnexpectedNode(hello.node_id));
        }
        Ok(())
    }

    /// Returns the active connection of another process with the same node ID as `token`'s peer.
    fn find_conflicting_connection(&self, token: Token) -> Option<Token> {
        let connection = &self.connections[&token];
        let active_token = self.peers.get(&connection.peer_id?)?.active_token?;
        (self.connections[&active_token].boot_id != connection.boot_id).then_some(active_token)
    }

    /// Refuses the process of `token` if the earlier process answered its ping, or else replaces it.
    pub(super) fn resolve_contention(&mut self, now: Duration, token: Token) {
        let connection = &self.connections[&token];
        let peer_id = connection
            .peer_id
            .expect("a contending connection has a peer");
        if let Some(active_token) = self.find_conflicting_connection(token) {
            if self.connections[&active_token].last_read_time > connection.phase_start_time {
                return self.close_connection(
                    now,
                    token,
                    &ConnectionError::DuplicateIdentity(peer_id),
                );
            }
            self.close_connection(now, active_token, &ConnectionError::Timeout);
        }
        self.activate_connection(now, token, peer_id);
    }

    fn activate_connection(&mut self, now: Duration, token: Token, peer_id: NodeId) {
        if self.hello.node_id < peer_id {
            self.hello.generation += 1;
            self.get_connection(token).generation = self.hello.generation;
            self.send_control(token, &Control::Hello(self.hello.clone()));
        }
        self.cancel_extended_dial(peer_id);
        let peer = self.peers.entry(peer_id).or_default();
        peer.dial_token.take_if(|dial_token| *dial_token == token);
        if std::mem::take(&mut peer.has_logged_failure) {
            tracing::info!(peer = peer_id.0, "connected to a peer again");
        }
        (peer.failed_dial_count, peer.next_dial_time) = (0, now);
        let generation = self.connections[&token].generation;
        if peer
            .active_token
            .is_some_and(|active_token| self.connections[&active_token].generation > generation)
        {
            return self.retire_connection(now, token);
        }
        if let Some(previous_token) = peer.active_token.replace(token) {
            self.retire_connection(now, previous_token);
        }
        self.set_phase(now, token, Phase::Active);
        self.dirty_peers.push(peer_id);
        tracing::debug!(peer = peer_id.0, "established a peer connection");
    }
}
