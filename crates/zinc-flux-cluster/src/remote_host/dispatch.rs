//! Passes the messages of storage nodes to the parts of a remote host.

use std::collections::BTreeMap;

use zinc_flux_replication::NodeId;

use super::HostCore;
use super::region::decline_lease;
use crate::error::{FatalError, PacketError};
use crate::message::MemberState;
use crate::message::host::{HostAssignment, HostMessage, LeaderMessage, StorageMessage};
use crate::message::{ControlResponse, Response};

impl HostCore {
    pub(super) fn handle_message(
        &mut self,
        node: NodeId,
        message: StorageMessage,
    ) -> Result<(), PacketError> {
        let context = &mut self.context;
        match message {
            StorageMessage::Welcome {
                world_id,
                caller,
                seed_peers,
                clock_rate,
                ..
            } => {
                (context.hello.world_id, self.caller) = (Some(world_id), Some(caller));
                context.config.clock_rate = clock_rate;
                if context.view.world.is_none() {
                    for (node, address) in seed_peers {
                        self.add_storage_node(node, &address);
                    }
                }
                self.open_session(node);
            }
            StorageMessage::Refused {
                cause,
                is_permanent,
            } => {
                tracing::warn!(node = node.0, cause, "a storage node has refused this host");
                self.close_session(node);
                // One node's view may be outdated, or its configuration wrong.
                if is_permanent && !self.is_connected() {
                    (self.fatal_error).get_or_insert(FatalError::HostRefused { node, cause });
                }
            }
            StorageMessage::View(update) => {
                if context.update_view(&update)? {
                    self.follow_view();
                }
            }
            StorageMessage::Assign(assignment) => self.apply_assignment(assignment),
            StorageMessage::Follow {
                region,
                follow_id,
                message,
            } => {
                if let Some(hosted) = self.regions.mark_dirty(region) {
                    hosted.handle_follow_message(context, (node, follow_id), message);
                }
            }
            StorageMessage::Lease {
                region,
                epoch,
                message,
            } => match (self.regions.mark_dirty(region), message) {
                (Some(hosted), message) => {
                    hosted.handle_lease_message(context, node, epoch, message)
                }
                (None, LeaderMessage::Grant(_) | LeaderMessage::Resume { .. }) => {
                    decline_lease(context, node, region, epoch)
                }
                (None, _) => {}
            },
            StorageMessage::Response(id, result) => match context.writer_requests.remove(&id) {
                Some((region, _)) => {
                    let hosted = self.regions.mark_dirty(region);
                    if let Some(lease) = hosted.and_then(|hosted| hosted.lease.as_mut()) {
                        lease.handle_response(id, result);
                    }
                }
                None => {
                    let mut result = result;
                    if let Ok(Response::Control(ControlResponse::View(view))) = &mut result {
                        *view = context.view.clone();
                    }
                    (self.requests).handle_response(context.now.monotonic, id, result)
                }
            },
            StorageMessage::Ping => context.sessions.send_message(node, &HostMessage::Pong),
        }
        Ok(())
    }

    fn open_session(&mut self, node: NodeId) {
        let sessions = &mut self.context.sessions;
        sessions.accept_session(self.context.now.monotonic, node);
        if self.condition.is_draining || self.condition.has_hung_tick {
            sessions.send_message(node, &HostMessage::Draining(true));
        }
        for (region, hosted) in self.regions.iter() {
            if hosted.offer.is_some() {
                sessions.send_message(node, &HostMessage::Offer(region, hosted.offer));
            }
        }
        self.requests.reroute_requests(&mut self.context);
    }

    /// Ends the session with `node`. Returns whether there was one.
    pub(super) fn end_session(&mut self, node: NodeId) -> bool {
        let context = &mut self.context;
        if !context.sessions.end_session(context.now.monotonic, node) {
            return false;
        }
        (self.regions).update_all(|_, hosted| hosted.handle_session_end(context, node));
        self.requests.reroute_requests(context);
        true
    }

    /// Ends the session with `node`, and makes the driver close its connection.
    pub(super) fn close_session(&mut self, node: NodeId) {
        if self.end_session(node) {
            self.context.sessions.close_connection(node);
        }
    }

    /// The configured address of a node takes precedence over the one that its peers use.
    fn add_storage_node(&mut self, node: NodeId, address: &str) {
        if !self.context.config.seed_peers.contains_key(&node) {
            self.context.sessions.set_address(node, address);
        }
    }

    /// Follows the members and the removed regions of a new view.
    fn follow_view(&mut self) {
        let view = self.context.view.clone();
        for (&node, member) in &view.members {
            if member.state == MemberState::Removed {
                self.close_session(node);
                self.context.sessions.remove_node(node);
            } else {
                self.add_storage_node(node, &member.descriptor.peer_address);
            }
        }
        let regions = self.regions.iter().map(|(region, _)| region);
        let removed_regions =
            Vec::from_iter(regions.filter(|&region| view.removals.is_deleted(region)));
        for region in removed_regions {
            if let Some(hosted) = self.regions.mark_dirty(region) {
                hosted.end_lease(&mut self.context, None);
            }
        }
    }

    fn apply_assignment(&mut self, assignment: HostAssignment) {
        if assignment.term < self.assignment_term {
            return;
        }
        self.assignment_term = assignment.term;
        let ranks = BTreeMap::from_iter(assignment.regions);
        for &region in ranks.keys() {
            self.regions.add_region(&mut self.context, region);
        }
        (self.regions)
            .update_all(|region, hosted| hosted.assigned_rank = ranks.get(&region).copied());
    }
}
