//! A connection's socket, whose state the endpoints can read while the server owns it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Only the connection's task takes the lock. A second descriptor would halve the connection limit.
pub(super) struct SharedSocket(Arc<Mutex<TcpStream>>);

/// Tells whether the client has closed a [`SharedSocket`], which it does not keep open.
#[derive(Clone)]
pub(super) struct SocketMonitor(Weak<Mutex<TcpStream>>);

impl SharedSocket {
    pub fn new(stream: TcpStream) -> Self {
        Self(Arc::new(Mutex::new(stream)))
    }

    pub fn create_monitor(&self) -> SocketMonitor {
        SocketMonitor(Arc::downgrade(&self.0))
    }

    pub fn into_stream(self) -> TcpStream {
        let stream = Arc::into_inner(self.0).expect("no endpoint of the connection is running");
        stream.into_inner().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_stream(&self) -> MutexGuard<'_, TcpStream> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl SocketMonitor {
    /// Asks the kernel. The runtime knows only the result of its last poll, and hyper does not read
    /// while it holds unparsed input.
    pub fn is_closed(&self) -> io::Result<bool> {
        match self.0.upgrade() {
            Some(stream) => has_peer_closed(&SharedSocket(stream).lock_stream()),
            None => Ok(true),
        }
    }

    /// Returns whether the client's kernel has acknowledged all that was written to the socket.
    pub fn is_output_acknowledged(&self) -> io::Result<bool> {
        match self.0.upgrade() {
            Some(stream) => has_empty_send_queue(&SharedSocket(stream).lock_stream()),
            None => Ok(false),
        }
    }
}

#[cfg(target_os = "linux")]
fn has_empty_send_queue(stream: &TcpStream) -> io::Result<bool> {
    use rustix::ioctl::{Getter, Opcode, ioctl};
    // SAFETY: on a socket, `TIOCOUTQ` is `SIOCOUTQ`, which only writes one `int`.
    let byte_count = unsafe {
        ioctl(
            stream,
            Getter::<{ libc::TIOCOUTQ as Opcode }, libc::c_int>::new(),
        )
    }?;
    Ok(byte_count == 0)
}

/// Other systems have no `SIOCOUTQ`, so a partition can hide a closure there.
#[cfg(not(target_os = "linux"))]
fn has_empty_send_queue(_: &TcpStream) -> io::Result<bool> {
    Ok(true)
}

#[cfg(target_os = "linux")]
fn has_peer_closed(stream: &TcpStream) -> io::Result<bool> {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    let mut descriptors = [PollFd::new(stream, PollFlags::RDHUP)];
    Ok(poll(&mut descriptors, Some(&Timespec::default()))? > 0)
}

/// Without `POLLRDHUP`, unread input such as a TLS alert hides the end, so it counts as one.
#[cfg(not(target_os = "linux"))]
fn has_peer_closed(stream: &TcpStream) -> io::Result<bool> {
    let result = socket2::SockRef::from(stream).peek(&mut [std::mem::MaybeUninit::uninit()]);
    Ok(!result.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock))
}

impl AsyncRead for SharedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.lock_stream()).poll_read(context, buffer)
    }
}

impl AsyncWrite for SharedSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.lock_stream()).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.lock_stream()).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.lock_stream().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.lock_stream()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.lock_stream()).poll_shutdown(context)
    }
}
