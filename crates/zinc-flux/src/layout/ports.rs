//! Selects loopback ports for local clusters.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::ops::Range;

use socket2::{Domain, Socket, Type};

use super::LayoutError;
use crate::environment::generate_seed;

/// Below the ephemeral range, so that no outbound connection takes a stopped node's port.
pub(super) const LOOPBACK_PORTS: Range<u16> = 16_384..32_768;

pub(super) fn find_free_ports(port_count: usize) -> Result<Vec<u16>, LayoutError> {
    let mut candidates: Vec<u16> = LOOPBACK_PORTS.collect();
    fastrand::Rng::with_seed(generate_seed()).shuffle(&mut candidates);
    let is_free = |port: &u16| reserve_loopback_port(*port).is_ok();
    let ports: Vec<u16> = candidates
        .into_iter()
        .filter(is_free)
        .take(port_count)
        .collect();
    if ports.len() < port_count {
        return Err(LayoutError::NoFreePorts(port_count));
    }
    Ok(ports)
}

/// Leaves the free `port` in TCP's TIME_WAIT state. For about a minute a node can bind it, because
/// it sets `SO_REUSEADDR`, while a concurrent layout cannot select it.
fn reserve_loopback_port(port: u16) -> io::Result<()> {
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let listener = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    listener.bind(&address.into())?;
    listener.set_reuse_address(true)?;
    listener.listen(1)?;
    let _client = TcpStream::connect(address)?;
    listener.accept().map(drop)
}
