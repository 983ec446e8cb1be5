//! The replies of one stream, which any thread appends and writes.
//!
//! Invariant: a stream is not read while its window is full, so a client that does not read is slowed
//! down by TCP and costs no further memory. The credits of a caller end before they fill a window.

use std::net::Shutdown;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use axum::http::StatusCode;
use tokio::sync::oneshot;
use zinc_flux_api::limits::MAX_BATCH_GET_COUNT;
use zinc_flux_api::{CommandResult, StreamReply};

use super::{ClientSocket, StreamEncoding};
use crate::http::buffer_quota::{BufferReservation, TokenShare};
use crate::http::problem::ApiResult;

const MAX_UNANSWERED: Window = Window {
    command_count: 1 << 18,
    get_count: MAX_BATCH_GET_COUNT,
};
/// A larger buffer counts against its token's share of the node's memory, and is freed once it is empty.
pub(super) const MAX_UNTRACKED_BYTES: usize = 64 << 10;

/// The size of some unanswered commands.
#[derive(Clone, Copy, Default)]
pub(super) struct Window {
    pub command_count: usize,
    pub get_count: usize,
}

impl Window {
    pub fn add_window(&mut self, other: Self) {
        self.command_count += other.command_count;
        self.get_count += other.get_count;
    }

    pub fn subtract_window(&mut self, other: Self) {
        self.command_count -= other.command_count;
        self.get_count -= other.get_count;
    }

    pub fn is_full(&self) -> bool {
        self.command_count >= MAX_UNANSWERED.command_count
            || self.get_count >= MAX_UNANSWERED.get_count
    }
}

pub(super) struct Output {
    pub socket: ClientSocket,
    pub encoding: StreamEncoding,
    pub unanswered: Window,
    /// When the stream last received input or wrote a reply.
    pub activity_time: Instant,
    /// Whether the reader has left input unread because of [`is_blocked`](Self::is_blocked).
    pub is_reader_waiting: bool,
    /// Whether the stream is in the list of those to flush.
    pub is_queued: bool,
    /// Whether a command has got 503 since the reader's latest check for isolation.
    pub has_unavailable_result: bool,
    bytes: Vec<u8>,
    share: TokenShare,
    reservation: Option<BufferReservation>,
    /// `None` once the stream is closed, which frees its place among the node's connections.
    open_marker: Option<oneshot::Sender<()>>,
}

#[derive(Clone)]
pub(super) struct SharedOutput(Arc<Mutex<Output>>);

impl SharedOutput {
    pub fn new(
        socket: ClientSocket,
        encoding: StreamEncoding,
        share: TokenShare,
        open_marker: oneshot::Sender<()>,
    ) -> Self {
        Self(Arc::new(Mutex::new(Output {
            socket,
            encoding,
            unanswered: Window::default(),
            activity_time: Instant::now(),
            is_reader_waiting: false,
            is_queued: false,
            has_unavailable_result: false,
            bytes: Vec::new(),
            share,
            reservation: None,
            open_marker: Some(open_marker),
        })))
    }

    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn lock(&self) -> MutexGuard<'_, Output> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Output {
    pub fn is_open(&self) -> bool {
        self.open_marker.is_some()
    }

    pub fn is_blocked(&self) -> bool {
        self.unanswered.is_full() || self.bytes.len() > MAX_UNTRACKED_BYTES
    }

    pub fn is_idle(&self) -> bool {
        self.unanswered.command_count == 0
            && self.bytes.is_empty()
            && !self.socket.has_buffered_output()
    }

    pub fn close_stream(&mut self) {
        (self.open_marker, self.reservation, self.bytes) = Default::default();
        // It fails only if the client has closed the connection too.
        let _ = self.socket.tcp.shutdown(Shutdown::Both);
    }

    pub fn push_reply(&mut self, reply: &StreamReply) {
        if self.is_open() {
            self.encoding.write_reply(reply, &mut self.bytes);
        }
    }

    /// Appends the common `result` of the commands with `indexes`.
    pub fn push_result(&mut self, indexes: Vec<u64>, result: ApiResult<CommandResult>) {
        let mut reply = StreamReply {
            indexes,
            ..StreamReply::default()
        };
        match result {
            Ok(result) => reply.applied = Some(result),
            Err(error) => {
                self.has_unavailable_result |= error.0.status == StatusCode::SERVICE_UNAVAILABLE;
                reply.problem = Some(error.0);
            }
        }
        self.push_reply(&reply);
    }

    /// Writes what the socket accepts. It closes the stream if the rest exceeds its token's share.
    pub fn flush_bytes(&mut self) {
        let previous_length = self.bytes.len();
        if !self.is_open() || self.socket.write_output(&mut self.bytes).is_err() {
            return self.close_stream();
        }
        if self.bytes.len() < previous_length {
            self.activity_time = Instant::now();
        }
        self.reservation = None;
        if self.bytes.len() <= MAX_UNTRACKED_BYTES {
            self.bytes.shrink_to(MAX_UNTRACKED_BYTES);
        } else if let Ok(reservation) = self.share.reserve_bytes(self.bytes.len()) {
            self.reservation = Some(reservation);
        } else {
            self.close_stream();
        }
    }
}

#[cfg(test)]
mod tests {
    use rustls::server::ResolvesServerCertUsingSni;
    use rustls::{ServerConfig, ServerConnection};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::http::buffer_quota::BufferQuota;

    #[tokio::test]
    #[allow(deprecated, reason = "the node uses the same provider")]
    async fn stream_is_not_idle_while_tls_buffers_output() {
        let config =
            ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_no_client_auth()
                .with_cert_resolver(Arc::new(ResolvesServerCertUsingSni::new()));
        let mut tls = ServerConnection::new(config.into()).unwrap();
        // It is the only record that can precede a handshake.
        tls.send_close_notify();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let tcp = TcpStream::connect(listener.local_addr().unwrap()).await;
        let socket = ClientSocket::new(tcp.unwrap(), Some(tls), &mut Vec::new()).unwrap();
        let share = BufferQuota::new(std::num::NonZeroU32::MAX).get_share([0; 32], 1);
        let output = SharedOutput::new(socket, StreamEncoding::Binary, share, oneshot::channel().0);
        assert!(!output.lock().is_idle());
        output.lock().socket.write_output(&mut Vec::new()).unwrap();
        assert!(output.lock().is_idle());
    }
}
