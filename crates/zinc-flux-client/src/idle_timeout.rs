//! Timeouts that restart whenever a part of a body is transferred.
//!
//! Invariant: a body of any size passes over a slow connection, and a stalled one fails.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http_body::{Body, Frame, SizeHint};
use reqwest::{RequestBuilder, Response};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::error::BoxedError;

const UPLOAD_CHUNK_BYTES: usize = 64 << 10;
/// The part of an upload that the buffers of sockets and tunnels can hold, which hides its progress.
const MAX_BUFFERED_BYTES: usize = 16 << 20;
/// By default, a node refuses a slower body.
const MIN_UPLOAD_BYTES_PER_S: u64 = 2 << 10;

/// A request body that reports each chunk which the connection accepts.
struct UploadBody {
    remaining_bytes: Bytes,
    progress: Arc<Notify>,
}

impl Body for UploadBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        self.progress.notify_one();
        let length = self.remaining_bytes.len().min(UPLOAD_CHUNK_BYTES);
        Poll::Ready((length > 0).then(|| Ok(Frame::data(self.remaining_bytes.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.remaining_bytes.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.remaining_bytes.len() as u64)
    }
}

/// Sends `request` with `body`, and waits for the response headers. While `body` may still be in
/// buffers, `idle_timeout` restarts if `probe_node` returns true, because the node detects a stall.
pub(crate) async fn send_with_idle_timeout<Probe: Future<Output = bool>>(
    request: RequestBuilder,
    body: Bytes,
    idle_timeout: Duration,
    probe_node: impl Fn() -> Probe,
) -> Result<Response, BoxedError> {
    let buffered_bytes = body.len().min(MAX_BUFFERED_BYTES) as u64;
    let max_drain_time = Duration::from_secs(buffered_bytes / MIN_UPLOAD_BYTES_PER_S);
    let progress = Arc::new(Notify::new());
    let body = reqwest::Body::wrap(UploadBody {
        remaining_bytes: body,
        progress: progress.clone(),
    });
    let wait_for_stall = async {
        let mut idle_time = Duration::ZERO;
        loop {
            let Err(error) = timeout(idle_timeout, progress.notified()).await else {
                idle_time = Duration::ZERO;
                continue;
            };
            idle_time += idle_timeout;
            if idle_time >= max_drain_time || !probe_node().await {
                return error;
            }
        }
    };
    tokio::select! {
        biased;
        response = request.body(body).send() => Ok(response?),
        error = wait_for_stall => Err(error.into()),
    }
}

/// Returns the whole body of `response`.
pub(crate) async fn read_with_idle_timeout(
    mut response: Response,
    idle_timeout: Duration,
) -> Result<Bytes, BoxedError> {
    let mut body = BytesMut::new();
    while let Some(chunk) = timeout(idle_timeout, response.chunk()).await?? {
        body.extend_from_slice(&chunk);
    }
    Ok(body.freeze())
}

#[cfg(test)]
mod tests {
    use reqwest::Method;
    use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpSocket, TcpStream};
    use tokio::time::sleep;

    use super::*;
    use crate::transport::{ApiRequest, Transport};
    use crate::{ClientConfig, ClientError};

    const IDLE_TIMEOUT: Duration = Duration::from_secs(8);
    const STEP_COUNT: usize = 200;
    /// All steps together take longer than [`IDLE_TIMEOUT`].
    const STEP_DURATION: Duration = Duration::from_millis(50);
    const UPLOAD_STEP_BYTES: usize = 512 << 10;

    /// Sends `body_bytes` once, to a server that calls `serve_request` after the headers.
    async fn send_request(
        body_bytes: usize,
        serve_request: impl AsyncFnOnce(&mut BufReader<TcpStream>) -> std::io::Result<()>,
    ) -> Result<Bytes, ClientError> {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(256 << 10).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("http://{}", socket.local_addr().unwrap());
        let listener = socket.listen(1).unwrap();
        let server = async {
            let mut stream = BufReader::new(listener.accept().await.unwrap().0);
            while stream.read_line(&mut String::new()).await.unwrap() > "\r\n".len() {}
            serve_request(&mut stream).await.unwrap();
            std::future::pending().await
        };
        let transport = Transport::new(ClientConfig::new([url], "token")).unwrap();
        let request = ApiRequest::new(Method::PUT, "/")
            .with_timeout(IDLE_TIMEOUT)
            .with_body("application/octet-stream", vec![0; body_bytes]);
        tokio::select! {
            result = transport.fetch_bytes_once(&request) => result,
            result = server => result,
        }
    }

    fn format_head(body_bytes: usize) -> String {
        format!("HTTP/1.1 200 OK\r\nContent-Length: {body_bytes}\r\n\r\n")
    }

    #[tokio::test]
    async fn slow_upload_outlasts_the_timeout() {
        let result = send_request(STEP_COUNT * UPLOAD_STEP_BYTES, async |stream| {
            for _ in 0..STEP_COUNT {
                sleep(STEP_DURATION).await;
                stream.read_exact(&mut vec![0; UPLOAD_STEP_BYTES]).await?;
            }
            stream.write_all(format_head(0).as_bytes()).await
        });
        assert_eq!(result.await, Ok(Bytes::new()));
    }

    /// The server reads the whole body at once, as the near end of a tunnel does.
    #[tokio::test]
    async fn buffered_upload_outlasts_the_timeout_while_the_node_answers_probes() {
        let send_upload = async |body_bytes, is_node_alive| {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            tokio::spawn(async move {
                let mut stream = listener.accept().await?.0;
                let mut sink = tokio::io::sink();
                let read_input = tokio::io::copy(&mut stream, &mut sink);
                _ = timeout(Duration::from_secs(3), read_input).await;
                stream.write_all(format_head(0).as_bytes()).await
            });
            let client = reqwest::Client::builder().no_proxy().build().unwrap();
            let (body, idle_timeout) = (vec![0; body_bytes].into(), Duration::from_millis(200));
            let probe_node = || std::future::ready(is_node_alive);
            let result = send_with_idle_timeout(client.put(url), body, idle_timeout, probe_node);
            result.await.is_ok()
        };
        let results = tokio::join!(
            send_upload(1 << 20, true),
            send_upload(1 << 20, false),
            send_upload(2 << 10, true),
        );
        assert_eq!(results, (true, false, false));
    }

    #[tokio::test]
    async fn slow_download_outlasts_the_timeout() {
        let result = send_request(0, async |stream| {
            stream.write_all(format_head(STEP_COUNT).as_bytes()).await?;
            for _ in 0..STEP_COUNT {
                sleep(STEP_DURATION).await;
                stream.write_u8(1).await?;
            }
            Ok(())
        });
        assert_eq!(result.await, Ok(vec![1; STEP_COUNT].into()));
    }

    #[tokio::test]
    async fn stalled_transfers_time_out() {
        let (upload, download) = tokio::join!(
            send_request(STEP_COUNT * UPLOAD_STEP_BYTES, async |_| Ok(())),
            send_request(0, async |stream| {
                stream.write_all(format_head(1).as_bytes()).await
            }),
        );
        for result in [upload, download] {
            assert!(
                matches!(result, Err(ClientError::Transport { .. })),
                "{result:?}"
            );
        }
    }
}
