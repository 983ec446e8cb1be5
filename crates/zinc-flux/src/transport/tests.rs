//! Runs transports against each other over loopback sockets, in virtual time.

use std::net::{SocketAddr, TcpListener};
use std::time::Instant;

use socket2::SockRef;

use super::connection::{EXTENDED_CONNECT_TIMEOUT, IDLE_TIMEOUT};
use super::lifecycle::MAX_IDLE_CONNECTION_COUNT;
use super::peer::MAX_QUEUED_BYTES;
use super::*;
use crate::poller::Poller;
use crate::{ClusterLayout, NodeConfig};

const TIMEOUT: Duration = Duration::from_secs(60);
const MAX_UNAUTHENTICATED_COUNT: usize = 32;

struct Endpoint {
    transport: Transport,
    poller: Poller,
    events: Vec<TransportEvent>,
    /// Events for tokens up to this one are discarded, as if their packets were lost.
    last_silent_token: Token,
}

struct Network {
    now: Duration,
    configs: Vec<NodeConfig>,
    addresses: FxHashMap<NodeId, String>,
    endpoints: Vec<Endpoint>,
    _directory: tempfile::TempDir,
}

impl Network {
    /// Starts nodes 0 and 1.
    fn new() -> Self {
        Self::with_node_count(2)
    }

    /// Configures one further node without starting it.
    fn with_node_count(node_count: u32) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let configs = ClusterLayout::for_loopback(node_count as usize + 1)
            .unwrap()
            .write(directory.path(), |_| ())
            .unwrap();
        let mut network = Self {
            now: Duration::ZERO,
            configs,
            addresses: FxHashMap::default(),
            endpoints: Vec::new(),
            _directory: directory,
        };
        for index in 0..node_count {
            network.add_endpoint(index, network.load_credentials(index));
        }
        network
    }

    fn load_credentials(&self, index: u32) -> Credentials {
        let config = &self.configs[index as usize];
        Credentials::load_for_node(config).unwrap().unwrap()
    }

    fn add_endpoint(&mut self, node_index: u32, credentials: Credentials) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let node_id = NodeId(node_index);
        self.addresses
            .entry(node_id)
            .or_insert(listener.local_addr().unwrap().to_string());
        let poller = Poller::new().unwrap();
        let transport = Transport::new(
            WorldId(1),
            node_id,
            credentials,
            listener,
            MAX_UNAUTHENTICATED_COUNT,
            poller.get_registry(),
            None,
        )
        .unwrap();
        self.endpoints.push(Endpoint {
            transport,
            poller,
            events: Vec::new(),
            last_silent_token: LISTENER_TOKEN,
        });
    }

    fn send_packet(&mut self, endpoint_index: usize, peer_index: u32, packet: &[u8]) {
        self.endpoints[endpoint_index].transport.send_packet(
            self.now,
            NodeId(peer_index),
            packet.to_vec(),
        );
    }

    /// Serves every socket once. Time advances too little for any timeout.
    fn run_step(&mut self) {
        self.now += Duration::from_nanos(1);
        for Endpoint {
            transport,
            poller,
            events,
            last_silent_token,
        } in &mut self.endpoints
        {
            let mut socket_events = Vec::new();
            poller.set_timer(Duration::from_micros(200)).unwrap();
            poller.wait(&mut socket_events).unwrap();
            socket_events
                .retain(|event| event.token == LISTENER_TOKEN || event.token > *last_silent_token);
            for event in socket_events {
                transport.handle_socket_event(self.now, event);
            }
            transport.flush(self.now, |node_id| {
                self.addresses.get(&node_id).map(String::as_str)
            });
            events.extend(std::iter::from_fn(|| transport.poll_event()));
        }
    }

    #[track_caller]
    fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let start_time = Instant::now();
        while !condition(self) {
            assert!(
                start_time.elapsed() < TIMEOUT,
                "the condition is false after {TIMEOUT:?}"
            );
            self.run_step();
        }
    }

    fn has_packet(&self, endpoint_index: usize, sender_index: u32, packet: &[u8]) -> bool {
        self.endpoints[endpoint_index].events.iter().any(
            |event| matches!(event, TransportEvent::Packet(sender, bytes) if sender.0 == sender_index && bytes == packet),
        )
    }

    #[track_caller]
    fn deliver_packet(&mut self, sender_index: u32, receiver_index: u32, packet: &[u8]) {
        self.send_packet(sender_index as usize, receiver_index, packet);
        self.wait_until(|network| {
            network.has_packet(receiver_index as usize, sender_index, packet)
        });
    }

    fn get_metrics(&self, endpoint_index: usize) -> IoMetrics {
        self.endpoints[endpoint_index].transport.get_metrics()
    }

    fn count_connections(&self, phase: Phase) -> usize {
        let connections = self
            .endpoints
            .iter()
            .flat_map(|endpoint| endpoint.transport.connections.values());
        connections
            .filter(|connection| connection.phase == phase)
            .count()
    }

    fn has_disconnect(&self) -> bool {
        let mut events = self.endpoints.iter().flat_map(|endpoint| &endpoint.events);
        events.any(|event| matches!(event, TransportEvent::Disconnected(_)))
    }

    /// Checks that node 0 refuses the last endpoint and receives none of its packets.
    #[track_caller]
    fn check_refusal(&mut self) {
        self.send_packet(self.endpoints.len() - 1, 0, b"refused");
        self.wait_until(|network| network.get_metrics(0).refused_connection_count == 1);
        assert_eq!(self.endpoints[0].events, []);
    }
}

#[test]
fn delivers_packet_larger_than_every_buffer() {
    let mut network = Network::new();
    let mut packet = vec![0; MAX_QUEUED_BYTES + 1];
    fastrand::Rng::with_seed(1).fill(&mut packet);
    network.deliver_packet(0, 1, &packet);
    assert!(
        network.endpoints[1]
            .events
            .contains(&TransportEvent::Activity(NodeId(0)))
    );
    network.deliver_packet(1, 0, b"reply");
    assert_eq!(network.get_metrics(0).connection_count, 1);
}

#[test]
fn simultaneous_connections_merge_without_loss() {
    let mut network = Network::new();
    network.send_packet(0, 1, b"first");
    network.deliver_packet(1, 0, b"second");
    network.wait_until(|network| {
        network.has_packet(1, 0, b"first") && network.count_connections(Phase::Retired) == 2
    });
    network.now += Duration::from_secs(10);
    network.wait_until(|network| network.count_connections(Phase::Retired) == 0);
    network.deliver_packet(1, 0, b"third");
    assert_eq!(
        (
            network.count_connections(Phase::Active),
            network.has_disconnect()
        ),
        (2, false)
    );
}

#[test]
fn idle_connection_closes_unreported_and_reopens() {
    let mut network = Network::new();
    network.deliver_packet(1, 0, b"first");
    network.now += IDLE_TIMEOUT;
    network.wait_until(|network| {
        network.now += Duration::from_secs(1);
        network.get_metrics(0).connection_count + network.get_metrics(1).connection_count == 0
    });
    network.deliver_packet(1, 0, b"second");
    assert!(!network.has_disconnect());
}

#[test]
fn surplus_connections_close_soon_and_least_recently_used_first() {
    let peer_count = MAX_IDLE_CONNECTION_COUNT as u32 + 1;
    let mut network = Network::with_node_count(peer_count + 1);
    for peer in (1..=peer_count).chain([1]) {
        network.endpoints[0].events.clear();
        network.deliver_packet(peer, 0, b"report");
    }
    network.now += IDLE_TIMEOUT / 10;
    network.wait_until(|network| network.count_connections(Phase::Retired) == 2);
    network.now += IDLE_TIMEOUT / 10;
    network.wait_until(|network| network.get_metrics(2).connection_count == 0);
    assert_eq!(
        network.get_metrics(0).connection_count,
        MAX_IDLE_CONNECTION_COUNT as u64
    );
    assert!(!network.has_disconnect());
}

#[test]
fn reports_stopped_peer() {
    let mut network = Network::new();
    network.deliver_packet(0, 1, b"first");
    network.endpoints.pop();
    network.wait_until(|network| network.has_disconnect());
    assert_eq!(
        network.endpoints[0].events,
        [TransportEvent::Disconnected(NodeId(1))]
    );
}

#[test]
fn replaces_silent_connection() {
    let mut network = Network::new();
    network.deliver_packet(0, 1, b"first");
    network.endpoints[1].last_silent_token = network.endpoints[1].transport.last_token;
    for _ in 0..9 {
        network.now += Duration::from_millis(100);
        network.send_packet(0, 1, b"lost");
        network.run_step();
    }
    network.now += Duration::from_millis(200);
    network.deliver_packet(0, 1, b"second");
    assert!(!network.has_packet(1, 0, b"lost"));
}

/// Removes node 1 from the network and fills its accept queue, so that the kernel drops further SYNs.
fn block_listener(network: &mut Network) -> (Endpoint, std::net::TcpStream) {
    let endpoint = network.endpoints.pop().unwrap();
    let listener = SockRef::from(&endpoint.transport.listener.socket);
    listener.listen(0).unwrap();
    let socket = std::net::TcpStream::connect(&network.addresses[&NodeId(1)]).unwrap();
    (endpoint, socket)
}

fn unblock_listener(network: &mut Network, endpoint: Endpoint) {
    let listener = SockRef::from(&endpoint.transport.listener.socket);
    listener.listen(8).unwrap();
    network.endpoints.push(endpoint);
}

/// Sends a packet from node 0 to node 1 every 100 ms for `duration`.
fn send_periodic_packets(network: &mut Network, duration: Duration) {
    let end_time = network.now + duration;
    while network.now < end_time {
        network.send_packet(0, 1, b"lost");
        network.run_step();
        network.now += Duration::from_millis(100);
    }
}

#[test]
fn connects_when_tcp_takes_longer_than_the_connect_timeout() {
    let mut network = Network::new();
    let (endpoint, _socket) = block_listener(&mut network);
    network.send_packet(0, 1, b"lost");
    network.run_step();
    network.now += Duration::from_secs(2);
    network.run_step();
    // No packet starts another attempt, so only TCP's retransmission of the first SYN can connect.
    unblock_listener(&mut network, endpoint);
    network.wait_until(|network| network.count_connections(Phase::Active) == 2);
    network.deliver_packet(0, 1, b"first");
    assert!(!network.has_disconnect());
}

#[test]
fn extended_attempt_delays_no_other_and_ends_with_the_outage() {
    let mut network = Network::new();
    let (endpoint, _socket) = block_listener(&mut network);
    send_periodic_packets(&mut network, 3 * EXTENDED_CONNECT_TIMEOUT);
    let attempt_count = network.endpoints[0].transport.last_token.0;
    assert!(attempt_count >= 18, "{attempt_count} attempts in 9 s");
    assert!(network.get_metrics(0).connection_count <= 2);

    unblock_listener(&mut network, endpoint);
    send_periodic_packets(&mut network, Duration::from_millis(600));
    network.deliver_packet(0, 1, b"first");
    assert_eq!(network.count_connections(Phase::Connecting), 0);
    assert!(!network.has_disconnect());
}

#[test]
fn resolves_host_name() {
    let mut network = Network::new();
    let address: SocketAddr = network.addresses[&NodeId(1)].parse().unwrap();
    // The system resolver accepts this short form of 127.0.0.1, and `SocketAddr` does not.
    network
        .addresses
        .insert(NodeId(1), format!("127.1:{}", address.port()));
    network.send_packet(0, 1, b"first");
    network.wait_until(|network| {
        network.now += Duration::from_millis(5);
        network.get_metrics(0).connection_count == 1
    });
    network.wait_until(|network| network.has_packet(1, 0, b"first"));
}

#[test]
fn drops_packets_beyond_queue_limit() {
    let mut network = Network::new();
    for _ in 0..6 {
        network.send_packet(0, 1, &vec![0; MAX_QUEUED_BYTES / 4]);
    }
    network.wait_until(|network| network.get_metrics(1).received_packet_count == 4);
    assert_eq!(network.get_metrics(0).dropped_packet_count, 2);
}

#[test]
fn refuses_other_world() {
    let mut network = Network::new();
    network.endpoints[1].transport.hello.world_id = WorldId(2);
    network.check_refusal();
    network.wait_until(|network| network.get_metrics(1).refused_connection_count == 1);
}

#[test]
fn requires_overlapping_wire_versions() {
    let mut network = Network::new();
    network.endpoints[1].transport.hello.versions = 1..=1;
    network.check_refusal();
    let mut network = Network::new();
    network.endpoints[1].transport.hello.versions = 1..=*WIRE_VERSIONS.start();
    network.deliver_packet(1, 0, b"accepted");
}

/// Release 0.3.0 has other messages and cannot apply every record.
#[test]
fn refuses_wire_version_4() {
    let mut network = Network::new();
    network.endpoints[1].transport.hello.versions = 3..=4;
    network.check_refusal();
}

#[test]
fn refuses_certificate_of_other_node() {
    let mut network = Network::new();
    network.add_endpoint(2, network.load_credentials(1));
    network.check_refusal();
}

#[test]
fn refuses_wildcard_certificate() {
    let mut network = Network::new();
    let authority = crate::CertificateAuthority::generate().unwrap();
    for (index, host) in [(0, "localhost"), (1, "*.zinc-flux.internal")] {
        let certificate = authority.issue_certificate(NodeId(index), host).unwrap();
        let tls = network.configs[index as usize].tls.as_ref().unwrap();
        std::fs::write(&tls.ca_file, &authority.certificate_pem).unwrap();
        std::fs::write(&tls.certificate_file, certificate.certificate_pem).unwrap();
        std::fs::write(&tls.private_key_file, certificate.private_key_pem).unwrap();
    }
    let tls = network.configs[1].tls.as_ref().unwrap();
    assert!(Credentials::load(tls, NodeId(2), Default::default()).is_err());
    network.endpoints[0].transport.credentials = network.load_credentials(0);
    network.add_endpoint(2, network.load_credentials(1));
    network.check_refusal();

    network.now += Duration::from_secs(3);
    network.send_packet(0, 2, b"withheld");
    network.wait_until(|network| network.get_metrics(0).refused_connection_count == 2);
    assert!(!network.has_packet(2, 0, b"withheld"));
}

#[test]
fn idle_connections_are_bounded_and_do_not_keep_a_peer_out() {
    let mut network = Network::new();
    let connect = |_| std::net::TcpStream::connect(&network.addresses[&NodeId(0)]).unwrap();
    let _sockets = Vec::from_iter((0..3 * MAX_UNAUTHENTICATED_COUNT).map(connect));
    network.deliver_packet(1, 0, b"first");
    assert_eq!(
        network.get_metrics(0).connection_count,
        MAX_UNAUTHENTICATED_COUNT as u64
    );
}

#[test]
fn refuses_client_certificate_of_other_authority() {
    let (mut network, other_network) = (Network::new(), Network::new());
    // The client trusts both authorities, so only the server's verification can fail.
    let ca_files =
        [&network, &other_network].map(|network| &network.configs[2].tls.as_ref().unwrap().ca_file);
    std::fs::write(
        ca_files[1],
        ca_files.map(|path| std::fs::read(path).unwrap()).concat(),
    )
    .unwrap();
    network.add_endpoint(2, other_network.load_credentials(2));
    network.check_refusal();
}

/// Connects a second process with the ID of `node_index` to the other node.
fn start_duplicate_process(node_index: u32, is_original_silent: bool) -> Network {
    let mut network = Network::new();
    network.deliver_packet(node_index, 1 - node_index, b"original");
    if is_original_silent {
        network.endpoints[node_index as usize].last_silent_token = Token(usize::MAX);
    }
    network.add_endpoint(node_index, network.load_credentials(node_index));
    network.send_packet(2, 1 - node_index, b"duplicate");
    network.wait_until(|network| network.count_connections(Phase::Contending) == 1);
    network
}

#[test]
fn refuses_second_process_while_first_responds() {
    for (node_index, peer_index) in [(0, 1), (1, 0)] {
        let mut network = start_duplicate_process(node_index, false);
        let byte_count = network.get_metrics(peer_index).received_byte_count;
        network.deliver_packet(node_index, peer_index as u32, b"alive");
        assert!(network.get_metrics(peer_index).received_byte_count > byte_count);
        network.now += Duration::from_secs(1);
        network.wait_until(|network| network.get_metrics(peer_index).refused_connection_count == 1);
        assert!(!network.has_packet(peer_index, node_index, b"duplicate"));
    }
}

#[test]
fn accepts_second_process_when_first_is_silent() {
    for (node_index, peer_index) in [(0, 1), (1, 0)] {
        let mut network = start_duplicate_process(node_index, true);
        network.now += Duration::from_millis(500);
        network.wait_until(|network| network.has_disconnect());
        network.send_packet(2, peer_index, b"restarted");
        network.wait_until(|network| {
            network.has_packet(peer_index as usize, node_index, b"restarted")
        });
    }
}

#[test]
fn polls_connection_only_while_it_carries_many_frames() {
    let mut network = Network::new();
    let interval = Duration::from_millis(5);
    let (replication_channel, frame_channel) = (0, 1);
    for (channel, packet_count, interval, is_polled) in [
        (frame_channel, 50, interval, true),
        (replication_channel, 50, interval, false),
        (frame_channel, 50, interval, true),
        (frame_channel, 10, interval, false),
        (frame_channel, 50, interval, true),
        (frame_channel, 50, Duration::ZERO, false),
    ] {
        network.endpoints[1]
            .transport
            .set_frame_poll_interval(interval);
        for index in 0..packet_count {
            let mut outbox = zinc_flux_replication::Outbox::default();
            outbox.push(NodeId(1), channel, |buffer| buffer.push(index));
            network.send_packet(0, 1, &outbox.pop().unwrap().1);
        }
        network.wait_until(|network| {
            let transport = &mut network.endpoints[1].transport;
            network.now = transport
                .polled_sockets
                .get_next_timeout()
                .unwrap_or(network.now);
            transport.poll_connections(network.now).unwrap();
            network.endpoints[1].events.len() == usize::from(packet_count)
        });
        network.now += polling::CLASSIFICATION_INTERVAL;
        let Endpoint {
            transport, events, ..
        } = &mut network.endpoints[1];
        events.clear();
        transport.poll_connections(network.now).unwrap();
        assert_eq!(
            transport
                .connections
                .values()
                .all(|connection| connection.is_polled),
            is_polled
        );
        assert!(!is_polled || transport.get_next_timeout() <= network.now + interval);
    }
}

#[test]
fn removed_node_loses_its_connection_and_cannot_reconnect() {
    let mut network = Network::new();
    network.deliver_packet(1, 0, b"first");
    let version = LogId { term: 2, index: 9 };
    network.endpoints[0]
        .transport
        .set_removed_nodes(network.now, &[NodeId(1)], || version);
    network.wait_until(|network| network.count_connections(Phase::Active) == 0);
    network
        .endpoints
        .iter_mut()
        .for_each(|endpoint| endpoint.events.clear());

    network.now += Duration::from_secs(3);
    network.send_packet(0, 1, b"withheld");
    network.send_packet(1, 0, b"refused");
    network.wait_until(|network| !network.endpoints[1].events.is_empty());
    assert_eq!(network.endpoints[0].events, []);
    assert_eq!(
        network.endpoints[1].events,
        [TransportEvent::Removal(version)]
    );
}

#[test]
fn redials_are_limited_unless_a_group_waits_for_them() {
    let count_dials = |channel| {
        let mut network = Network::new();
        // It completes no handshake.
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        (network.addresses).extend((2..52).map(|peer| (NodeId(peer), address.clone())));
        let packet = [channel, 0, 0, 0, 0];
        for delay_ms in [0, 0, 6000, 100] {
            network.now += Duration::from_millis(delay_ms);
            (2..52).for_each(|peer| network.send_packet(0, peer, &packet));
            network.run_step();
            network.wait_until(|network| network.count_connections(Phase::Connecting) == 0);
        }
        network.get_metrics(0).connection_count
    };
    assert_eq!(count_dials(zinc_flux_cluster::FRAME_CHANNEL), 50);
    assert_eq!(count_dials(zinc_flux_cluster::FRAME_CHANNEL + 1), 21);
}
