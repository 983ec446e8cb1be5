//! Runs a host's sessions against a storage node's over loopback sockets, in virtual time.

use std::net::TcpListener;
use std::time::Instant;

use zinc_flux_ledger::WorldId;

use super::queue::MAX_QUEUED_BYTES;
use super::*;
use crate::certificates::{Credentials, load_host_tls_config};
use crate::poller::Poller;
use crate::transport::Transport;
use crate::{ClusterLayout, NodeRole};

const TIMEOUT: Duration = Duration::from_secs(60);
const MAX_UNANSWERED_COUNT: usize = 4;

struct Network {
    now: Duration,
    address: String,
    transport: Transport,
    storage: SessionTable,
    host: SessionTable,
    /// Those of the storage node and of the host.
    pollers: [Poller; 2],
    dial_count: usize,
}

impl Network {
    fn new(role: NodeRole, host_filter: Option<Box<dyn PacketFilter>>) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let layout = ClusterLayout::for_loopback(1).unwrap();
        let configs = layout.write(directory.path(), |config| config.role = role);
        let config = configs.unwrap().remove(0);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let pollers = [(); 2].map(|()| Poller::new().unwrap());
        let [registry, host_registry] = pollers.each_ref().map(Poller::get_registry);
        let credentials = Credentials::load_for_node(&config).unwrap().unwrap();
        let mut transport = Transport::new(
            WorldId(1),
            NodeId(0),
            credentials,
            listener,
            32,
            registry,
            None,
        )
        .unwrap();
        transport.host_connections = (role == NodeRole::Storage).then(Vec::new);
        let dialer = Dialer::new(load_host_tls_config(&config.tls.unwrap().ca_file).unwrap());
        Self {
            now: Duration::ZERO,
            address,
            transport,
            storage: SessionTable::new(registry, None, MAX_UNANSWERED_COUNT, None).unwrap(),
            host: SessionTable::new(host_registry, Some(dialer), 0, host_filter).unwrap(),
            pollers,
            dial_count: 0,
        }
    }

    /// Serves every socket once.
    fn run_step(&mut self) {
        for (poller, table) in self.pollers.iter().zip([&mut self.storage, &mut self.host]) {
            let mut events = Vec::new();
            poller.set_timer(Duration::from_micros(200)).unwrap();
            poller.wait(&mut events).unwrap();
            for event in events {
                match is_session_token(event.token) {
                    true => table.handle_socket_event(self.now, event),
                    false => self.transport.handle_socket_event(self.now, event),
                }
            }
            table.flush(self.now);
            table
                .events
                .retain(|(_, event)| *event != SessionEvent::Activity);
        }
        self.transport.flush(self.now, |_| None::<String>);
        for connection in (self.transport.host_connections.iter_mut()).flat_map(std::mem::take) {
            self.storage.accept_session(self.now, connection);
        }
    }

    #[track_caller]
    fn run_until(&mut self, is_satisfied: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !is_satisfied(self) {
            assert!(Instant::now() < deadline, "timeout {TIMEOUT:?} expired");
            self.run_step();
        }
    }

    fn dial_node(&mut self, node: u32, first_packet: Vec<u8>) -> Token {
        self.dial_count += 1;
        let token = build_session_token(self.dial_count);
        let dial = SessionCommand::Dial(NodeId(node), self.address.clone());
        for command in [dial, SessionCommand::Send(first_packet)] {
            self.host.apply_command(self.now, token, command);
        }
        token
    }

    /// Returns the storage node's token and the host's, once the first packet has arrived.
    fn open_session(&mut self) -> (Token, Token) {
        let host_token = self.dial_node(0, vec![0]);
        self.run_until(|network| has_first_packet(&network.storage));
        (
            std::mem::take(&mut self.storage.events).pop().unwrap().0,
            host_token,
        )
    }

    fn establish_session(&mut self) -> (Token, Token) {
        let tokens = self.open_session();
        (self.storage).apply_command(self.now, tokens.0, SessionCommand::Send(vec![0]));
        self.run_until(|network| has_first_packet(&network.host));
        self.host.events.clear();
        tokens
    }

    fn get_dial_failure(&mut self, node: u32) -> DialFailure {
        self.run_until(|network| !network.host.events.is_empty());
        assert_eq!(take_events(&mut self.host), [SessionEvent::Closed]);
        self.host.dialer.as_ref().unwrap().failures[&NodeId(node)].clone()
    }
}

fn has_first_packet(table: &SessionTable) -> bool {
    (table.events.iter()).any(|(_, event)| *event == build_event(&[0]))
}

fn take_events(table: &mut SessionTable) -> Vec<SessionEvent> {
    table.events.drain(..).map(|(_, event)| event).collect()
}

fn build_event(packet: &[u8]) -> SessionEvent {
    SessionEvent::Packet(packet.to_vec().into())
}

#[test]
fn later_packets_wait_for_the_answer_and_keep_their_order() {
    let mut network = Network::new(NodeRole::Storage, None);
    let (storage_token, host_token) = network.open_session();
    let packets = [vec![1; 5 << 20], vec![2], vec![3; 70_000]];
    for packet in packets.clone() {
        (network.host).apply_command(network.now, host_token, SessionCommand::Send(packet));
    }
    (0..20).for_each(|_| network.run_step());
    assert_eq!(network.storage.events, []);
    (network.storage).apply_command(network.now, storage_token, SessionCommand::Send(vec![9]));
    network.run_until(|network| network.storage.events.len() == 3);
    assert!(take_events(&mut network.storage) == packets.map(|packet| build_event(&packet)));
}

#[test]
fn close_delivers_earlier_packets_and_is_reported_to_the_other_side_only() {
    let mut network = Network::new(NodeRole::Storage, None);
    let (storage_token, host_token) = network.establish_session();
    let packet = vec![7; 5 << 20];
    (network.host).apply_command(network.now, host_token, SessionCommand::Send(vec![1]));
    for command in [SessionCommand::Send(packet.clone()), SessionCommand::Close] {
        (network.storage).apply_command(network.now, storage_token, command);
    }
    network.run_until(|network| network.storage.sessions.is_empty());
    assert!(take_events(&mut network.host) == [build_event(&packet), SessionEvent::Closed]);
    assert_eq!(network.storage.events, []);
}

#[test]
fn full_queue_closes_the_session_instead_of_dropping_a_packet() {
    let mut network = Network::new(NodeRole::Storage, None);
    let (storage_token, _) = network.establish_session();
    for packet in [Vec::with_capacity(MAX_QUEUED_BYTES), vec![1], vec![2]] {
        (network.storage).apply_command(network.now, storage_token, SessionCommand::Send(packet));
    }
    network.run_until(|network| !network.host.events.is_empty());
    assert_eq!(take_events(&mut network.host), [SessionEvent::Closed]);
    assert_eq!(take_events(&mut network.storage), [SessionEvent::Closed]);
}

#[test]
fn unanswered_sessions_are_bounded_in_size_count_and_time() {
    let mut network = Network::new(NodeRole::Storage, None);
    network.dial_node(0, vec![0; (64 << 10) + 1]);
    network.get_dial_failure(0);
    let is_packet = |event: &SessionEvent| matches!(event, SessionEvent::Packet(_));
    assert!(!take_events(&mut network.storage).iter().any(is_packet));

    network.establish_session();
    for _ in 0..MAX_UNANSWERED_COUNT + 2 {
        network.open_session();
    }
    assert_eq!(network.storage.sessions.len(), 1 + MAX_UNANSWERED_COUNT);
    network.now += Duration::from_secs(5);
    network.run_step();
    assert_eq!(network.storage.sessions.len(), 1);
}

#[test]
fn host_refuses_the_certificate_of_another_node() {
    let mut network = Network::new(NodeRole::Storage, None);
    network.dial_node(1, vec![0]);
    let failure = network.get_dial_failure(1);
    assert!(
        failure.is_refusal && failure.description.contains("node-1"),
        "{failure:?}"
    );
    assert_eq!(network.storage.events, []);
}

#[test]
fn embedded_node_refuses_hosts() {
    let mut network = Network::new(NodeRole::Embedded, None);
    network.dial_node(0, vec![0]);
    let failure = network.get_dial_failure(0);
    assert!(
        failure.is_refusal && failure.description.contains("role ="),
        "{failure:?}"
    );
}

#[test]
fn storage_node_refuses_a_peer_without_a_certificate() {
    let mut network = Network::new(NodeRole::Storage, None);
    let directory = tempfile::tempdir().unwrap();
    let configs = ClusterLayout::for_loopback(3)
        .unwrap()
        .write(directory.path(), |_| ());
    let mut credentials = Credentials::load_for_node(&configs.unwrap()[1])
        .unwrap()
        .unwrap();
    credentials.peer_client = network.host.dialer.as_ref().unwrap().tls_config.clone();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let poller = Poller::new().unwrap();
    let registry = poller.get_registry();
    let mut peer = Transport::new(
        WorldId(1),
        NodeId(1),
        credentials,
        listener,
        1,
        registry,
        None,
    )
    .unwrap();
    peer.send_packet(network.now, NodeId(0), vec![1]);
    let deadline = Instant::now() + TIMEOUT;
    while network.transport.get_metrics().refused_connection_count == 0 {
        assert!(Instant::now() < deadline, "the peer was not refused");
        peer.flush(network.now, |_| Some(network.address.as_str()));
        network.run_step();
        let mut events = Vec::new();
        poller.set_timer(Duration::from_micros(200)).unwrap();
        poller.wait(&mut events).unwrap();
        for event in events {
            peer.handle_socket_event(network.now, event);
        }
    }
    assert_eq!(network.transport.poll_event(), None);
}

#[test]
fn filter_delays_packets_but_neither_loses_nor_reorders_them() {
    struct LossyFilter(fastrand::Rng);

    impl PacketFilter for LossyFilter {
        fn filter_packet(&mut self, _: NodeId, packet: &mut Vec<u8>, delays: &mut Vec<Duration>) {
            match packet[0] {
                0 => delays.push(Duration::ZERO),
                _ => delays
                    .extend((0..self.0.u8(..3)).map(|_| Duration::from_millis(self.0.u64(1..9)))),
            }
        }
    }

    let filter = LossyFilter(fastrand::Rng::with_seed(1));
    let mut network = Network::new(NodeRole::Storage, Some(Box::new(filter)));
    let (_, host_token) = network.establish_session();
    for byte in 1..=50 {
        (network.host).apply_command(network.now, host_token, SessionCommand::Send(vec![byte]));
    }
    network.run_step();
    assert!(!network.host.sessions[&host_token].queue.is_empty());
    while let Some(time) = network.host.get_next_timeout() {
        network.now = time;
        network.run_step();
    }
    network.run_until(|network| network.storage.events.len() == 50);
    let expected = Vec::from_iter((1..=50).map(|byte| build_event(&[byte])));
    assert_eq!(take_events(&mut network.storage), expected);
}

#[test]
fn closed_session_with_a_silent_peer_raises_no_further_events() {
    let mut network = Network::new(NodeRole::Storage, None);
    let (token, _) = network.establish_session();
    let (table, poller) = (&mut network.storage, &network.pollers[0]);
    table.apply_command(network.now, token, SessionCommand::Close);
    let mut event_count = 0;
    for _ in 0..20 {
        table.flush(network.now);
        let mut events = Vec::new();
        poller.set_timer(Duration::from_micros(200)).unwrap();
        poller.wait(&mut events).unwrap();
        for event in events.into_iter().filter(|event| event.token == token) {
            table.handle_socket_event(network.now, event);
            event_count += 1;
        }
    }
    assert!(event_count < 5, "event_count is {event_count}");
}
