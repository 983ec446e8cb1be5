//! The server's threads, listener and connections.
//!
//! Invariant: a listener on an address other than loopback speaks only TLS.

use std::io;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use axum::Router;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;

use super::connections::{Connection, ConnectionTable, StreamKind};
use super::read_stream::serve_read_stream;
use super::router::build_router;
use super::session::{ServerState, Session};
use super::stream::{ClientSocket, CommandStreams, StreamEncoding};
use crate::NodeHandle;
use crate::listener::Listener;

/// The size of a connection's read and write buffers, and the limit on a request's headers.
const MAX_CONNECTION_BUFFER_BYTES: usize = 64 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Further threads would wait for the node's lock.
const MAX_THREAD_COUNT: usize = 4;
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

/// A running server. Dropping it closes the listener and every connection.
pub(crate) struct HttpServer {
    runtime: Option<Runtime>,
    streams: Arc<CommandStreams>,
    stream_thread: Option<JoinHandle<()>>,
}

impl HttpServer {
    /// Serves the API of `node`, which must have an `[http]` table, on the non-blocking `listener`.
    /// Its connections hold at most `descriptor_count` descriptors.
    pub fn start(
        node: NodeHandle,
        listener: std::net::TcpListener,
        descriptor_count: u32,
    ) -> io::Result<Self> {
        let mut config = node
            .get_config()
            .http
            .clone()
            .expect("a listener implies an [http] table");
        let max_connection_count = &mut config.limits.max_connection_count;
        if descriptor_count < max_connection_count.get() {
            tracing::warn!(
                "the open file limit lowers max_connection_count from {max_connection_count} to {descriptor_count}"
            );
            *max_connection_count = NonZeroU32::new(descriptor_count).unwrap_or(NonZeroU32::MIN);
        }
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(core_count.min(MAX_THREAD_COUNT))
            .thread_name("flux-http")
            .enable_all()
            .build()?;
        let listener = {
            let _context = runtime.enter();
            Listener::new(TcpListener::from_std(listener)?)
        };
        let server = Arc::new(ServerState::new(node, &config));
        let streams = Arc::new(CommandStreams::new(
            server.clone(),
            runtime.handle().clone(),
        )?);
        let source = Arc::downgrade(&streams);
        (server.node.get_driver().request_source).get_or_init(|| source);
        let acceptor = Acceptor {
            router: build_router(&server),
            server,
            streams: streams.clone(),
            uses_tls: config.url.starts_with("https:") || !config.listen_address.ip().is_loopback(),
        };
        runtime.spawn(acceptor.accept_connections(listener));
        let reader = streams.clone();
        let builder = thread::Builder::new().name("flux-stream".into());
        Ok(Self {
            stream_thread: Some(builder.spawn(move || reader.run_reader())?),
            runtime: Some(runtime),
            streams,
        })
    }
}

impl Drop for HttpServer {
    fn drop(&mut self) {
        // A runtime cannot be dropped inside the host's own runtime.
        thread::scope(|scope| {
            drop(thread::Builder::new().spawn_scoped(scope, || self.runtime = None))
        });
        // It remains if the process gets no thread.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
        if let Some(thread) = self.stream_thread.take() {
            self.streams.stop_reading(thread.thread());
            if thread.join().is_err() {
                tracing::error!("the thread of the command streams panicked");
            }
        }
    }
}

#[derive(Clone)]
struct Acceptor {
    server: Arc<ServerState>,
    streams: Arc<CommandStreams>,
    router: Router,
    uses_tls: bool,
}

impl Acceptor {
    async fn accept_connections(self, listener: Listener<TcpListener>) {
        let connections = ConnectionTable::new(self.server.limits.max_connection_count);
        loop {
            let (stream, address) = match listener.socket.accept().await {
                Ok(connection) => connection,
                Err(error) => {
                    // The host may hold more than its share of the descriptors.
                    if !connections.evict_connection().await {
                        tracing::warn!(%error, "cannot accept an HTTP connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                    continue;
                }
            };
            if connections.is_full() {
                self.server.metrics.refused_connections.inc();
                connections.evict_connection().await;
            }
            let acceptor = self.clone();
            connections.spawn_connection(|connection| async move {
                if let Err(error) = acceptor.serve_connection(stream, connection).await {
                    tracing::debug!(%error, %address, "an HTTP connection failed");
                }
            });
        }
    }

    async fn serve_connection(&self, mut tcp: TcpStream, connection: Connection) -> io::Result<()> {
        let io_timeout = self.server.limits.get_io_timeout();
        tcp.set_nodelay(true)?;
        // A vanished client accepts writes until its send buffer is full, which takes a change
        // stream longer than the system's 15 minutes of retransmissions.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&tcp).set_tcp_user_timeout(Some(io_timeout))?;
        let mut stream = TimeoutWriter::new(&mut tcp);
        stream.set_timeout(Some(io_timeout));
        let stream = Box::pin(stream);
        let (upgrade, tls) = if self.uses_tls {
            let config = self.server.node.get_https_config();
            let config = config.ok_or_else(|| io::Error::other("HTTPS requires a [tls] table"))?;
            let mut stream =
                timeout(io_timeout, TlsAcceptor::from(config).accept(stream)).await??;
            let upgrade = self.serve_requests(&mut stream, connection).await?;
            (upgrade, Some(stream.into_inner().1))
        } else {
            (self.serve_requests(stream, connection).await?, None)
        };
        if let Some((session, encoding, mut input)) = upgrade {
            let socket = ClientSocket::new(tcp, tls, &mut input)?;
            self.streams
                .serve_stream(session, encoding, socket, input)
                .await;
        }
        Ok(())
    }

    /// If the last request has upgraded the connection to a command stream, returns its caller, its encoding and
    /// the input that followed it.
    async fn serve_requests(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        connection: Connection,
    ) -> io::Result<Option<(Session, StreamEncoding, Vec<u8>)>> {
        let router = TowerToHyperService::new(self.router.clone());
        let service = service_fn(|mut request: hyper::Request<Incoming>| {
            request.extensions_mut().insert(connection.clone());
            router.call(request)
        });
        let mut http = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(self.server.limits.get_io_timeout())
            .max_buf_size(MAX_CONNECTION_BUFFER_BYTES)
            // One read can exceed `max_buf_size`.
            .max_header_size(MAX_CONNECTION_BUFFER_BYTES)
            // Otherwise hyper may copy a body, which would release its quota before it is sent.
            .writev(true)
            .serve_connection(TokioIo::new(&mut stream), service);
        (&mut http).await.map_err(io::Error::other)?;
        let input = http.into_parts().read_buf;
        match connection.get_upgrade() {
            Some((session, StreamKind::Commands(encoding))) => {
                return Ok(Some((session, encoding, input.into())));
            }
            Some((session, StreamKind::Reads)) => {
                Box::pin(serve_read_stream(&mut stream, session, &input)).await?;
            }
            None => {}
        }
        // Closing with unread input resets the connection, and the client would lose a refusal.
        timeout(
            LINGER_TIMEOUT,
            tokio::io::copy(&mut stream, &mut tokio::io::sink()),
        )
        .await??;
        Ok(None)
    }
}
