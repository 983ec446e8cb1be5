//! Messages between the processes of a run, over TLS, with an optional one-way delay.

use std::collections::{HashMap, VecDeque};
use std::io::{ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};

const LISTENER_TOKEN: Token = Token(usize::MAX);
const WAKE_TOKEN: Token = Token(usize::MAX - 1);
const HEADER_BYTES: usize = 41;

pub const HELLO: u8 = 0;
pub const RAFT: u8 = 1;
pub const APPEND: u8 = 2;
pub const COMMITTED: u8 = 3;
/// A frame that waits at the sender's storage leader for the commit of `sequence`.
pub const HELD_FRAME: u8 = 4;
/// A frame on its way to the receiver's storage leader.
pub const RELAYED_FRAME: u8 = 5;
pub const FRAME: u8 = 6;

#[derive(Clone, Default)]
pub struct Message {
    pub kind: u8,
    pub sender: u32,
    pub region: u32,
    pub peer_region: u32,
    pub sequence: u64,
    /// When the frame's tick was due, or 0 if its latency is not sampled.
    pub tick_time_us: u64,
    pub payload: Bytes,
}

/// Returns the monotonic time, which all processes of a machine share.
pub fn get_time() -> Duration {
    (rustix::time::clock_gettime(rustix::time::ClockId::Monotonic).try_into()).unwrap()
}

struct Connection {
    socket: TcpStream,
    tls: rustls::Connection,
    input: BytesMut,
    output: Vec<u8>,
}

pub struct Network {
    index: u32,
    base_port: u16,
    delay: Duration,
    poll: Poll,
    events: Events,
    timer: OwnedFd,
    timer_deadline: Duration,
    pub waker: Arc<Waker>,
    listener: TcpListener,
    server_config: Arc<rustls::ServerConfig>,
    client_config: Arc<rustls::ClientConfig>,
    connections: Vec<Connection>,
    peers: HashMap<u32, usize>,
    dirty_connections: Vec<usize>,
    local_messages: VecDeque<Message>,
    received_messages: VecDeque<(Duration, Message)>,
    read_buffer: Vec<u8>,
    pub sent_byte_count: u64,
    pub write_count: u64,
}

fn get_address(base_port: u16, index: u32) -> SocketAddr {
    ([127, 0, 0, 1], base_port + index as u16).into()
}

impl Network {
    pub fn new(
        index: u32,
        base_port: u16,
        delay: Duration,
        directory: &Path,
    ) -> anyhow::Result<Self> {
        let certificate = CertificateDer::from(std::fs::read(directory.join("certificate"))?);
        let key = PrivatePkcs8KeyDer::from(std::fs::read(directory.join("key"))?);
        let mut roots = rustls::RootCertStore::empty();
        roots.add(certificate.clone())?;
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let server_config = rustls::ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(vec![certificate], key.into())?;
        let client_config = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let poll = Poll::new()?;
        let mut listener = TcpListener::bind(get_address(base_port, index))?;
        (poll.registry()).register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::empty())?;
        let mut source = mio::unix::SourceFd(&timer.as_raw_fd());
        (poll.registry()).register(&mut source, WAKE_TOKEN, Interest::READABLE)?;
        Ok(Self {
            index,
            base_port,
            delay,
            waker: Arc::new(Waker::new(poll.registry(), WAKE_TOKEN)?),
            poll,
            events: Events::with_capacity(256),
            timer,
            timer_deadline: Duration::ZERO,
            listener,
            server_config: server_config.into(),
            client_config: client_config.into(),
            connections: Vec::new(),
            peers: HashMap::new(),
            dirty_connections: Vec::new(),
            local_messages: VecDeque::new(),
            received_messages: VecDeque::new(),
            read_buffer: vec![0; 256 << 10],
            sent_byte_count: 0,
            write_count: 0,
        })
    }

    fn add_connection(&mut self, mut socket: TcpStream, mut tls: rustls::Connection) -> usize {
        let (token, interest) = (
            self.connections.len(),
            Interest::READABLE | Interest::WRITABLE,
        );
        socket.set_nodelay(true).unwrap();
        tls.set_buffer_limit(None);
        (self
            .poll
            .registry()
            .register(&mut socket, Token(token), interest))
        .unwrap();
        self.connections.push(Connection {
            socket,
            tls,
            input: BytesMut::new(),
            output: Vec::new(),
        });
        token
    }

    pub fn connect_peer(&mut self, peer: u32) {
        if peer != self.index && !self.peers.contains_key(&peer) {
            let socket = TcpStream::connect(get_address(self.base_port, peer)).unwrap();
            let name = "localhost".try_into().unwrap();
            let tls = rustls::ClientConnection::new(self.client_config.clone(), name).unwrap();
            let token = self.add_connection(socket, tls.into());
            self.peers.insert(peer, token);
            self.send_message(peer, Message::default());
        }
    }

    pub fn send_message(&mut self, peer: u32, mut message: Message) {
        message.sender = self.index;
        if peer == self.index {
            return self.local_messages.push_back(message);
        }
        self.connect_peer(peer);
        let token = self.peers[&peer];
        let output = &mut self.connections[token].output;
        if output.is_empty() {
            self.dirty_connections.push(token);
        }
        output.put_u32_le(message.payload.len() as u32);
        output.put_u8(message.kind);
        for field in [message.sender, message.region, message.peer_region] {
            output.put_u32_le(field);
        }
        let due_time = match self.delay {
            Duration::ZERO => Duration::ZERO,
            delay => get_time() + delay,
        };
        for field in [
            message.sequence,
            message.tick_time_us,
            due_time.as_micros() as u64,
        ] {
            output.put_u64_le(field);
        }
        output.put_slice(&message.payload);
    }

    pub fn poll_message(&mut self, now: Duration) -> Option<Message> {
        self.local_messages.pop_front().or_else(|| {
            Some(
                self.received_messages
                    .pop_front_if(|(time, _)| *time <= now)?
                    .1,
            )
        })
    }

    pub fn has_local_messages(&self) -> bool {
        !self.local_messages.is_empty()
    }

    pub fn write_sockets(&mut self) {
        for token in self.dirty_connections.drain(..) {
            let connection = &mut self.connections[token];
            connection
                .tls
                .writer()
                .write_all(&connection.output)
                .unwrap();
            connection.output.clear();
            while connection.tls.wants_write()
                && let Ok(byte_count) = connection.tls.write_tls(&mut connection.socket)
            {
                self.sent_byte_count += byte_count as u64;
                self.write_count += 1;
            }
        }
    }

    /// Sleeps until `deadline` or an input, and reads the sockets.
    pub fn wait_for_input(&mut self, deadline: Duration) -> anyhow::Result<()> {
        let message_time = self.received_messages.front().map(|(time, _)| *time);
        let deadline = deadline.min(message_time.unwrap_or(Duration::MAX));
        let is_due = deadline <= get_time();
        if !is_due && std::mem::replace(&mut self.timer_deadline, deadline) != deadline {
            let setting = Itimerspec {
                it_interval: Default::default(),
                it_value: deadline.try_into()?,
            };
            rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting)?;
        }
        match self
            .poll
            .poll(&mut self.events, is_due.then_some(Duration::ZERO))
        {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        for token in Vec::from_iter(self.events.iter().map(|event| event.token())) {
            match token {
                WAKE_TOKEN => {}
                LISTENER_TOKEN => {
                    while let Ok((socket, _)) = self.listener.accept() {
                        let tls = rustls::ServerConnection::new(self.server_config.clone())?;
                        self.add_connection(socket, tls.into());
                    }
                }
                Token(token) => self.read_connection(token)?,
            }
        }
        Ok(())
    }

    fn read_connection(&mut self, token: usize) -> anyhow::Result<()> {
        let connection = &mut self.connections[token];
        while let Ok(byte_count @ 1..) = connection.socket.read(&mut self.read_buffer) {
            let mut ciphertext = &self.read_buffer[..byte_count];
            while !ciphertext.is_empty() {
                connection.tls.read_tls(&mut ciphertext)?;
                let length = connection
                    .tls
                    .process_new_packets()?
                    .plaintext_bytes_to_read();
                let start = connection.input.len();
                connection.input.resize(start + length, 0);
                (connection.tls.reader()).read_exact(&mut connection.input[start..])?;
            }
            if byte_count < self.read_buffer.len() {
                break;
            }
        }
        if connection.tls.wants_write() {
            self.dirty_connections.push(token);
        }
        let input = &mut connection.input;
        while input.len() >= HEADER_BYTES
            && input.len() >= HEADER_BYTES + (&input[..]).get_u32_le() as usize
        {
            let length = input.get_u32_le() as usize;
            let mut message = Message {
                kind: input.get_u8(),
                sender: input.get_u32_le(),
                region: input.get_u32_le(),
                peer_region: input.get_u32_le(),
                sequence: input.get_u64_le(),
                tick_time_us: input.get_u64_le(),
                payload: Bytes::new(),
            };
            let due_time = Duration::from_micros(input.get_u64_le());
            message.payload = Bytes::copy_from_slice(&input[..length]);
            input.advance(length);
            if message.kind == HELLO {
                self.peers.entry(message.sender).or_insert(token);
            } else {
                let index = (self.received_messages).partition_point(|(time, _)| *time <= due_time);
                self.received_messages.insert(index, (due_time, message));
            }
        }
        Ok(())
    }
}
