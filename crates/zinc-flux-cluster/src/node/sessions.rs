//! What a driver calls for the connections of remote hosts.
//!
//! Invariant: a session's messages are handled only while the node accepts its token.

use bytes::Bytes;

use super::NodeCore;
use crate::config::{NodeRole, Now};
use crate::error::PacketError;
use crate::host_gateway::{Greeting, check_request};
use crate::host_sessions::{SessionId, SessionOutput};
use crate::message::host::{HostMessage, StorageMessage, decode_session_packet};
use crate::message::{Request, RequestId};

impl NodeCore {
    /// Starts the session of a host's new connection. Its first packet must hold the host's token.
    pub fn open_host_session(&mut self, now: Now) -> SessionId {
        self.context.set_time(now);
        let sessions = &mut self.context.host_sessions;
        let id = sessions.open_session(self.context.now.monotonic);
        if self.context.config.role != NodeRole::Storage {
            let cause =
                "this node runs physics itself; remote hosts need nodes with role = \"storage\"";
            sessions.refuse_session(id, cause, true);
        }
        id
    }

    /// Takes the next packet of `session`. Unlike those of peers, these packets must arrive in order and
    /// exactly once. After an error the node closes the session.
    pub fn handle_host_packet(
        &mut self,
        now: Now,
        session: SessionId,
        packet: Bytes,
    ) -> Result<(), PacketError> {
        self.handle_host_activity(now, session);
        self.context.slices.charge_input(packet.len());
        let result = self.handle_host_messages(session, &packet);
        result.inspect_err(|error| {
            (self.context.host_sessions).refuse_session(session, error.to_string(), false)
        })
    }

    fn handle_host_messages(
        &mut self,
        session: SessionId,
        packet: &[u8],
    ) -> Result<(), PacketError> {
        // The driver learns of a session's end only from its next output.
        if !self.context.host_sessions.is_open(session) {
            return Ok(());
        }
        if self.context.host_sessions.get_session(session).is_none() {
            let access_status = self.get_access_status(self.context.now.monotonic);
            if let Some(Greeting::Hello(hello)) = decode_session_packet(packet)?.pop() {
                (self.host_gateway).handle_hello(&mut self.context, session, access_status, *hello);
            }
            return Ok(());
        }
        for message in decode_session_packet(packet)? {
            if self.context.host_sessions.is_open(session) && self.fatal_error.is_none() {
                self.handle_host_message(session, message);
            }
        }
        Ok(())
    }

    /// Records that part of a large packet of `session` has arrived, which shows that its host is alive.
    pub fn handle_host_activity(&mut self, now: Now, session: SessionId) {
        self.context.set_time(now);
        if let Some(session) = self.context.host_sessions.get_session_mut(session) {
            session.record_activity(self.context.now.monotonic);
        }
    }

    /// Records that the connection of `session` has closed. The session may have ended already.
    pub fn close_host_session(&mut self, now: Now, session: SessionId) {
        self.context.set_time(now);
        self.context.host_sessions.remove_session(session);
    }

    /// Removes the next output for a host. Drain it after every [`process`](Self::process).
    pub fn poll_host_output(&mut self) -> Option<(SessionId, SessionOutput)> {
        self.context.host_sessions.poll_output()
    }

    fn handle_host_message(&mut self, session: SessionId, message: HostMessage) {
        let context = &mut self.context;
        match message {
            HostMessage::Hello(_) => {
                (context.host_sessions).refuse_session(session, "`Hello` was repeated", false)
            }
            HostMessage::Offer(region, offer) => {
                context.host_sessions.set_offer(session, region, offer)
            }
            HostMessage::Request(id, request) => self.submit_host_request(session, id, request),
            HostMessage::WriterRequest {
                id,
                request,
                timeout,
                ..
            } => (self.host_gateway).send_writer_request(context, (session, id), request, timeout),
            HostMessage::Pong => {}
            HostMessage::Draining(is_draining) => {
                context.host_sessions.set_draining(session, is_draining)
            }
            HostMessage::SnapshotReceived {
                region,
                follow_id,
                byte_count,
            } => (self.regions).handle_follower_progress(
                context,
                (region, follow_id),
                Some(byte_count),
            ),
            HostMessage::Prepared { region, follow_id } => {
                (self.regions).handle_follower_progress(context, (region, follow_id), None)
            }
            HostMessage::Lease {
                region,
                epoch,
                message,
            } => (self.regions).handle_holder_message(context, session, (region, epoch), message),
        }
    }

    fn submit_host_request(&mut self, session: SessionId, host_id: RequestId, request: Request) {
        let now = self.context.now;
        let access_status = self.get_access_status(now.monotonic);
        match check_request(&self.context, session, access_status, &request) {
            Ok(()) => {
                let id = self.submit_request(now, request);
                self.host_gateway.add_request((session, host_id), id);
            }
            Err(error) => (self.context.host_sessions)
                .send_message(session, &StorageMessage::Response(host_id, Err(error))),
        }
    }
}
