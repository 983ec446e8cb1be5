//! Confirms that a caller's socket is still open, although a partition may have hidden its closure.
//!
//! A probe sends the next byte of the response early. The caller's kernel acknowledges that byte if the
//! socket is open, and otherwise resets the connection.
//!
//! Invariant: a probe is written only between two responses, and the caller reads the same bytes as
//! without it. An interim response would allow more probes, but nginx and Node.js fail on an unrequested one.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep};

use super::socket::SocketMonitor;

/// The bytes of successive probes. Every response starts with them.
const RESPONSE_PREFIX: &[u8] = b"HTTP/1.";
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
struct ProbeState {
    /// Whether the next flush writes a probe.
    is_requested: bool,
    written_count: u64,
    /// The number of probes that the stream has passed to the socket.
    flushed_count: u64,
    /// The bytes of `RESPONSE_PREFIX` that were written ahead of the next response.
    offset: usize,
}

fn lock_state(state: &Mutex<ProbeState>) -> MutexGuard<'_, ProbeState> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The stream beneath hyper, which flushes it after each poll of an endpoint, once its own buffer is empty.
pub(super) struct ProbedStream<S> {
    stream: S,
    state: Arc<Mutex<ProbeState>>,
}

/// Probes one connection.
#[derive(Clone)]
pub(super) struct CallerProbe {
    socket: SocketMonitor,
    state: Arc<Mutex<ProbeState>>,
}

impl CallerProbe {
    /// Returns `stream`, which writes to `socket`, and its probe.
    pub fn attach_to_stream<S>(stream: S, socket: SocketMonitor) -> (ProbedStream<S>, Self) {
        let probe = Self {
            socket,
            state: Arc::default(),
        };
        let state = probe.state.clone();
        (ProbedStream { stream, state }, probe)
    }

    /// Succeeds only if the caller's socket was open at some time during this call.
    pub async fn confirm_open_socket(&self) -> io::Result<()> {
        let deadline = Instant::now() + ACKNOWLEDGEMENT_TIMEOUT;
        let previous_count = lock_state(&self.state).written_count;
        loop {
            let is_acknowledged =
                self.request_probe(previous_count)? && self.socket.is_output_acknowledged()?;
            if self.socket.is_closed()? {
                return Err(io::Error::other("the connection was closed"));
            }
            if is_acknowledged {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(io::Error::other(format!(
                    "the caller acknowledged no output within {ACKNOWLEDGEMENT_TIMEOUT:?}"
                )));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether the socket has more than `previous_count` probes, and otherwise requests one.
    fn request_probe(&self, previous_count: u64) -> io::Result<bool> {
        let mut state = lock_state(&self.state);
        if state.written_count == previous_count {
            if state.offset == RESPONSE_PREFIX.len() {
                return Err(io::Error::other(format!(
                    "concurrent changes preceded each of its {} attempts",
                    state.offset
                )));
            }
            state.is_requested = true;
        }
        Ok(state.flushed_count > previous_count)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ProbedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ProbedStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { stream, state } = self.get_mut();
        let mut state = lock_state(state);
        state.is_requested = false;
        if state.offset == 0 {
            return Pin::new(stream).poll_write_vectored(context, buffers);
        }
        // The probes have written the start of this response.
        let skipped_count = (state.offset).min(buffers.iter().map(|buffer| buffer.len()).sum());
        state.offset -= skipped_count;
        Poll::Ready(Ok(skipped_count))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { stream, state } = self.get_mut();
        let mut state = lock_state(state);
        if state.is_requested {
            let byte = &RESPONSE_PREFIX[state.offset..=state.offset];
            if ready!(Pin::new(&mut *stream).poll_write(context, byte))? == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            state.offset += 1;
            state.is_requested = false;
            state.written_count += 1;
        }
        ready!(Pin::new(stream).poll_flush(context))?;
        state.flushed_count = state.written_count;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::http::socket::SharedSocket;

    #[tokio::test]
    async fn probes_change_no_byte_of_the_responses() {
        const RESPONSE: &[u8] = b"HTTP/1.1 204 No Content\r\n\r\n";
        for probe_count in 0..=RESPONSE_PREFIX.len() {
            // The small buffer forces partial writes.
            let (stream, mut caller) = tokio::io::duplex(3);
            let state = Arc::default();
            let mut stream = ProbedStream { stream, state };
            let write_responses = async move {
                for _ in 0..probe_count {
                    lock_state(&stream.state).is_requested = true;
                    stream.flush().await.unwrap();
                }
                // The response cancels this request.
                lock_state(&stream.state).is_requested = true;
                for _ in 0..2 {
                    stream.write_all(RESPONSE).await.unwrap();
                    stream.flush().await.unwrap();
                }
            };
            let mut output = Vec::new();
            let ((), result) = tokio::join!(write_responses, caller.read_to_end(&mut output));
            result.unwrap();
            assert_eq!(output, RESPONSE.repeat(2), "{probe_count} probes");
        }
    }

    /// An open bug: a request without a key needs a probe for each conflict with a concurrent change.
    #[tokio::test]
    #[should_panic(expected = "concurrent changes preceded each of its 7 attempts")]
    async fn a_request_can_make_eight_attempts() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _caller = (TcpStream::connect(listener.local_addr().unwrap()).await).unwrap();
        let socket = SharedSocket::new(listener.accept().await.unwrap().0);
        let monitor = socket.create_monitor();
        let (mut stream, probe) = CallerProbe::attach_to_stream(socket, monitor);
        for previous_count in 0..8 {
            probe.request_probe(previous_count).unwrap();
            stream.flush().await.unwrap();
        }
    }
}
