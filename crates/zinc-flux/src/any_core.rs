//! The sans-IO core that a driver runs: that of a node, or that of a remote host.
//!
//! Invariant: a core hears of a connection only between its opening and its closing, so no packet of a
//! closed session reaches the next one with the same peer.

use std::sync::Arc;
use std::time::Duration;

use mio::Token;
use rustc_hash::FxHashMap;
use zinc_flux_cluster::control::ClusterView;
use zinc_flux_cluster::{
    BackgroundJob, CommitId, CoreMetrics, FatalError, HostCore, HostEvent, NodeCore, Now,
    RegionCheckout, RegionTick, Request, RequestId, RequestResult, SealedRegionTick, SessionId,
    SessionOutput, SharedCredits, TickError,
};
use zinc_flux_ledger::RegionId;
use zinc_flux_replication::NodeId;

use crate::transport::sessions::{SessionCommand, SessionEvent, build_session_token};

pub(crate) enum Core {
    Node(Box<NodeCore>),
    Host(Box<HostCore>),
}

/// Defines the methods that both cores have, with the receiver `&self` or `&mut self`.
macro_rules! forward_methods {
    ($receiver:ty; $(fn $name:ident($($argument:ident: $type:ty),*) $(-> $output:ty)?;)*) => {$(
        pub fn $name(self: $receiver, $($argument: $type),*) $(-> $output)? {
            match self {
                Self::Node(core) => core.$name($($argument),*),
                Self::Host(core) => core.$name($($argument),*),
            }
        }
    )*};
}

impl Core {
    forward_methods! {
        &Self;
        fn get_next_timeout() -> Option<Duration>;
        fn get_cluster_view() -> &Arc<ClusterView>;
        fn get_credits() -> &SharedCredits;
        fn get_metrics() -> CoreMetrics;
        fn get_fatal_error() -> Option<&FatalError>;
        fn has_command_backlog() -> bool;
        fn is_shutdown_complete() -> bool;
    }

    forward_methods! {
        &mut Self;
        fn process(now: Now);
        fn poll_event() -> Option<HostEvent>;
        fn check_out_region(now: Now, region: RegionId) -> Result<RegionCheckout, TickError>;
        fn abort_tick(now: Now, tick: RegionTick, has_panicked: bool);
        fn set_region_ready(now: Now, region: RegionId, is_ready: bool);
        fn resign_region(now: Now, region: RegionId);
        fn submit_request(now: Now, request: Request) -> RequestId;
        fn poll_response() -> Option<(RequestId, RequestResult)>;
        fn poll_background_job() -> Option<BackgroundJob>;
        fn finish_background_job(now: Now, job: BackgroundJob);
        fn begin_shutdown(now: Now);
    }

    /// Accepts `tick`. A node proposes it at the next `flush_ticks`.
    pub fn stage_tick(&mut self, now: Now, tick: SealedRegionTick) -> Result<CommitId, TickError> {
        match self {
            Self::Node(core) => core.stage_tick(now, tick),
            Self::Host(core) => core.commit_tick(now, tick),
        }
    }

    pub fn flush_ticks(&mut self) {
        if let Self::Node(core) = self {
            core.flush_ticks();
        }
    }

    pub fn reuse_packet_buffer(&mut self, buffer: Vec<u8>) {
        if let Self::Node(core) = self {
            core.reuse_packet_buffer(buffer);
        }
    }

    /// Returns `None` on a remote host.
    pub fn as_node(&self) -> Option<&NodeCore> {
        match self {
            Self::Node(core) => Some(core),
            Self::Host(_) => None,
        }
    }

    /// For the HTTP server, which only a node has.
    pub fn expect_node(&self) -> &NodeCore {
        self.as_node().expect("a remote host serves no HTTP")
    }

    /// Returns `None` on a remote host.
    pub fn as_node_mut(&mut self) -> Option<&mut NodeCore> {
        match self {
            Self::Node(core) => Some(core),
            Self::Host(_) => None,
        }
    }
}

/// The open connections of a core's sessions. A node identifies a session by its [`SessionId`], and a host
/// by the [`NodeId`] of the storage node.
#[derive(Default)]
pub(crate) struct SessionRoutes {
    keys: FxHashMap<Token, u32>,
    tokens: FxHashMap<u32, Token>,
    dial_count: usize,
}

impl SessionRoutes {
    fn insert_route(&mut self, key: u32, token: Token) {
        self.keys.insert(token, key);
        self.tokens.insert(key, token);
    }

    fn remove_route(&mut self, key: u32) -> Option<Token> {
        let token = self.tokens.remove(&key)?;
        self.keys.remove(&token);
        Some(token)
    }

    pub fn deliver_event(&mut self, core: &mut Core, now: Now, token: Token, event: SessionEvent) {
        if let (SessionEvent::Accepted, Core::Node(core)) = (&event, &mut *core) {
            return self.insert_route(core.open_host_session(now).0, token);
        }
        let Some(&key) = self.keys.get(&token) else {
            return;
        };
        let mut result = Ok(());
        match (event, core) {
            (SessionEvent::Accepted, _) => unreachable!("a host has no listener"),
            (SessionEvent::Packet(packet), Core::Node(core)) => {
                result = core.handle_host_packet(now, SessionId(key), packet)
            }
            (SessionEvent::Packet(packet), Core::Host(core)) => {
                result = core.handle_packet(now, NodeId(key), packet)
            }
            (SessionEvent::Activity, Core::Node(core)) => {
                core.handle_host_activity(now, SessionId(key))
            }
            (SessionEvent::Activity, Core::Host(core)) => {
                core.handle_peer_activity(now, NodeId(key))
            }
            (SessionEvent::Closed, core) => {
                self.remove_route(key);
                match core {
                    Core::Node(core) => core.close_host_session(now, SessionId(key)),
                    Core::Host(core) => core.handle_peer_disconnected(now, NodeId(key)),
                }
            }
        }
        if let Err(error) = result {
            tracing::warn!(%error, "a malformed packet ends a host session");
        }
    }

    /// Appends what `core` asks of its sessions to `commands`.
    pub fn collect_commands(
        &mut self,
        core: &mut Core,
        commands: &mut Vec<(Token, SessionCommand)>,
    ) {
        match core {
            Core::Node(core) => {
                while let Some((SessionId(key), output)) = core.poll_host_output() {
                    commands.extend(match output {
                        SessionOutput::Packet(packet) => (self.tokens.get(&key))
                            .map(|&token| (token, SessionCommand::Send(packet))),
                        SessionOutput::Close => {
                            (self.remove_route(key)).map(|token| (token, SessionCommand::Close))
                        }
                    });
                }
            }
            Core::Host(core) => {
                while let Some(NodeId(key)) = core.poll_closed_session() {
                    commands.extend(
                        self.remove_route(key)
                            .map(|token| (token, SessionCommand::Close)),
                    );
                }
                while let Some((node, packet)) = core.poll_transmit() {
                    if !self.tokens.contains_key(&node.0) {
                        self.dial_count += 1;
                        let token = build_session_token(self.dial_count);
                        let address = core.get_peer_address(node).unwrap_or_default();
                        self.insert_route(node.0, token);
                        commands.push((token, SessionCommand::Dial(node, address.to_owned())));
                    }
                    commands.push((self.tokens[&node.0], SessionCommand::Send(packet)));
                }
            }
        }
    }
}
