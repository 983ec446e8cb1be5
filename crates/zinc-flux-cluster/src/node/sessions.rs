//! What a driver calls for the connections of remote hosts.
//!
//! Invariant: a session's messages are handled only while the node accepts its token.

use bytes::Bytes;

use super::NodeCore;
use crate::config::{NodeRole, Now};
use crate::error::PacketError;
use crate::host_sessions::{HostSession, SessionId, SessionOutput, hash_secret};
use crate::message::host::{Hello, HostMessage, StorageMessage, decode_session_packet};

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
        let messages = decode_session_packet(&packet).inspect_err(|error| {
            (self.context.host_sessions).refuse_session(session, error.to_string(), false)
        })?;
        for message in messages {
            match message {
                HostMessage::Hello(hello) => self.handle_hello(session, *hello),
                HostMessage::Offer(region, offer) => {
                    self.context.host_sessions.set_offer(session, region, offer)
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Records that part of a large packet of `session` has arrived, which shows that its host is alive.
    pub fn handle_host_activity(&mut self, now: Now, session: SessionId) {
        self.context.set_time(now);
        if let Some(session) = self.context.host_sessions.get_session_mut(session) {
            session.receive_time = self.context.now.monotonic;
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

    fn handle_hello(&mut self, id: SessionId, hello: Hello) {
        let context = &mut self.context;
        let token_hash = hash_secret(&hello.token);
        if context.config.bootstrap_token_hash != Some(token_hash) {
            return (context.host_sessions).refuse_session(id, "the token is unknown", true);
        }
        let session = HostSession::new(
            hello.descriptor,
            token_hash,
            hello.max_format_version,
            hello.view_version,
            context.now.monotonic,
        );
        context.host_sessions.accept_session(id, session);
        let welcome = StorageMessage::Welcome {
            world_id: context.config.world_id,
            node: context.config.node_id,
            caller: "bootstrap".to_owned(),
            seed_peers: context.config.seed_peers.clone().into_iter().collect(),
            clock_rate: context.config.clock_rate,
        };
        context.host_sessions.send_message(id, &welcome);
    }
}
