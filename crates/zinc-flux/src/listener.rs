//! Listening sockets, and the share of the process's file descriptors that their clients may hold.
//!
//! Invariant: parties without a certificate hold at most five eighths of the descriptors, so that
//! the log, the peers and the host can open theirs.

use std::io;
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::process;

use socket2::{Domain, SockRef, Socket, Type};

/// Every node may connect to a new directory leader at once.
const LISTEN_BACKLOG: i32 = 4096;
/// The directory's leader has one connection per node, besides its HTTP clients.
const OPEN_FILE_LIMIT: u64 = 65_536;
const MAX_HANDSHAKE_COUNT: u64 = 2048;

/// How many connections each listener may hold under the process's limit on open files.
#[derive(Clone, Copy)]
pub(crate) struct DescriptorBudget {
    pub http_connection_count: u32,
    /// Accepted peer connections that have not presented a node's certificate.
    pub handshake_count: usize,
    /// Peer connections that only spare transfers the relays.
    pub trade_connection_count: u32,
}

impl DescriptorBudget {
    /// Raises the limit on open files as far as permitted, and divides it.
    pub fn acquire() -> io::Result<Self> {
        if let Err(error) = rlimit::increase_nofile_limit(OPEN_FILE_LIMIT) {
            tracing::warn!(%error, "cannot raise the open file limit to {OPEN_FILE_LIMIT}");
        }
        let (limit, _) = rlimit::Resource::NOFILE.get()?;
        Ok(Self {
            http_connection_count: u32::try_from(limit / 2).unwrap_or(u32::MAX),
            handshake_count: (limit / 8).min(MAX_HANDSHAKE_COUNT) as usize,
            trade_connection_count: u32::try_from(limit / 8).unwrap_or(u32::MAX),
        })
    }
}

/// Frees the port of `socket` when it is dropped. Closing the descriptor would not, while a child
/// process has a copy of it.
pub(crate) struct Listener<S: AsFd> {
    pub socket: S,
    /// A forked process must not stop the listener of its parent.
    process_id: u32,
}

impl<S: AsFd> Listener<S> {
    pub fn new(socket: S) -> Self {
        Self {
            socket,
            process_id: process::id(),
        }
    }
}

impl<S: AsFd> Drop for Listener<S> {
    fn drop(&mut self) {
        if self.process_id == process::id() {
            // Systems other than Linux may refuse it, and free the port with the last copy.
            let _ = SockRef::from(&self.socket).shutdown(Shutdown::Both);
        }
    }
}

/// Returns a non-blocking listener. The address `[::]` includes IPv4, and only IPv4 on a machine
/// without IPv6.
pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let is_dual_stack = address.is_ipv6() && address.ip().is_unspecified();
    let socket = match Socket::new(Domain::for_address(address), Type::STREAM, None) {
        Err(_) if is_dual_stack => {
            return bind_listener((Ipv4Addr::UNSPECIFIED, address.port()).into());
        }
        result => result?,
    };
    if is_dual_stack {
        socket.set_only_v6(false)?;
    }
    // On Windows the option would let two processes share the port.
    socket.set_reuse_address(cfg!(unix))?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv6Addr, TcpStream};

    use super::*;
    use crate::ClusterLayout;

    #[test]
    #[cfg(target_os = "linux")]
    fn frees_the_port_although_a_child_process_has_its_descriptor() {
        // No other test uses this IP address, so none can take the port between the two binds.
        let socket = bind_listener((Ipv4Addr::new(127, 5, 7, 0), 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        // Like a fork, this shares the open file description.
        let _inherited_socket = socket.try_clone().unwrap();
        let listener = Listener::new(socket);
        assert!(bind_listener(address).is_err());
        drop(listener);
        bind_listener(address).unwrap();
    }

    #[test]
    fn node_with_a_host_name_accepts_every_address_family_of_its_machine() {
        let directory = tempfile::tempdir().unwrap();
        let mut layout = ClusterLayout::for_loopback(3).unwrap();
        layout.nodes[0].host = "localhost".into();
        let configs = layout.write(directory.path(), |_| ()).unwrap();
        let address = configs[0].peer.as_ref().unwrap().listen_address;
        let _listener = bind_listener(address).unwrap();
        TcpStream::connect((Ipv4Addr::LOCALHOST, address.port())).unwrap();
        let has_ipv6 = TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).is_ok();
        let result = TcpStream::connect((Ipv6Addr::LOCALHOST, address.port()));
        assert_eq!(result.is_ok(), has_ipv6);
    }
}
