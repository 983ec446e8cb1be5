//! Replaces the object store's fixed timeout per request, which a large object exceeds on a slow path.
//!
//! Invariant: a download fails only if it stalls. The library does not report the progress of an
//! upload, so that has a timeout in proportion to its size.

use std::time::Duration;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

const MIN_UPLOAD_BYTES_PER_S: f64 = 16_384.0;

#[derive(Debug)]
pub(crate) struct ProgressConnector {
    pub idle_timeout: Duration,
}

impl HttpConnector for ProgressConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (connector, idle_timeout) = (ReqwestConnector::default(), self.idle_timeout);
        let options = options.clone().with_timeout_disabled();
        Ok(HttpClient::new(ProgressService {
            upload_client: connector.connect(&options)?,
            download_client: connector.connect(&options.with_read_timeout(idle_timeout))?,
            idle_timeout,
        }))
    }
}

#[derive(Debug)]
struct ProgressService {
    /// It has no read timeout, because that would include the upload.
    upload_client: HttpClient,
    download_client: HttpClient,
    idle_timeout: Duration,
}

#[async_trait]
impl HttpService for ProgressService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.body().is_empty() {
            return self.download_client.execute(request).await;
        }
        let upload_time_s = request.body().content_length() as f64 / MIN_UPLOAD_BYTES_PER_S;
        let upload = async {
            let (head, body) = self.upload_client.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        let timeout = self.idle_timeout + Duration::from_secs_f64(upload_time_s);
        (tokio::time::timeout(timeout, upload).await)
            .map_err(|error| HttpError::new(HttpErrorKind::Timeout, error))?
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::thread;

    use super::*;

    const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
    /// All steps together take twice [`IDLE_TIMEOUT`].
    const STEP_COUNT: usize = 80;
    const STEP_DURATION: Duration = Duration::from_millis(50);
    const STEP_BYTES: usize = 8192;

    /// Returns the length of the response from a server that calls `serve_request` after the headers.
    async fn send_request(
        body_bytes: usize,
        serve_request: fn(&mut BufReader<TcpStream>) -> std::io::Result<()>,
    ) -> Result<usize, HttpErrorKind> {
        #[allow(deprecated, reason = "ring builds with only a C compiler")]
        drop(rustls::crypto::ring::default_provider().install_default());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut request = HttpRequest::new(vec![0; body_bytes].into());
        let url = format!("http://{}/", listener.local_addr().unwrap());
        *request.uri_mut() = url.parse().unwrap();
        thread::spawn(move || {
            let mut stream = BufReader::new(listener.accept()?.0);
            while stream.read_line(&mut String::new())? > "\r\n".len() {}
            serve_request(&mut stream)?;
            stream.read_to_end(&mut Vec::new())
        });
        let connector = ProgressConnector {
            idle_timeout: IDLE_TIMEOUT,
        };
        let client = (connector.connect(&ClientOptions::new().with_allow_http(true))).unwrap();
        let response = async { client.execute(request).await?.into_body().bytes().await };
        (response.await.map(|body| body.len())).map_err(|error| error.kind())
    }

    fn write_head(stream: &mut BufReader<TcpStream>, body_bytes: usize) -> std::io::Result<()> {
        let head = format!("HTTP/1.1 200 OK\r\nContent-Length: {body_bytes}\r\n\r\n");
        stream.get_mut().write_all(head.as_bytes())
    }

    #[tokio::test]
    async fn slow_transfers_outlast_the_idle_timeout() {
        let upload = send_request(STEP_COUNT * STEP_BYTES, |stream| {
            for _ in 0..STEP_COUNT {
                thread::sleep(STEP_DURATION);
                stream.read_exact(&mut [0; STEP_BYTES])?;
            }
            write_head(stream, 0)
        });
        let download = send_request(0, |stream| {
            write_head(stream, STEP_COUNT)?;
            (0..STEP_COUNT).try_for_each(|_| {
                thread::sleep(STEP_DURATION);
                stream.get_mut().write_all(&[1])
            })
        });
        assert_eq!(tokio::join!(upload, download), (Ok(0), Ok(STEP_COUNT)));
    }

    #[tokio::test]
    async fn stalled_transfers_time_out() {
        let upload = send_request(1, |_| Ok(()));
        let download = send_request(0, |stream| write_head(stream, 1));
        let timeout = Err(HttpErrorKind::Timeout);
        assert_eq!(tokio::join!(upload, download), (timeout, timeout));
    }
}
