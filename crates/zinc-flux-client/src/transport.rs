//! Sends requests and retries them on other nodes.
//!
//! Invariant: every request is idempotent or has an idempotency key, so any may be sent again.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE, HeaderMap, HeaderValue, UPGRADE};
use reqwest::{Certificate, Method, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;
use zinc_flux_api::{CommandKey, LEADER_HEADER, WORLD_HEADER};

use crate::error::BoxedError;
use crate::idle_timeout::{read_with_idle_timeout, send_with_idle_timeout};
use crate::resolver::Resolver;
use crate::routes::{NodeUrl, Routes, WorldPin};

use crate::{ClientConfig, ClientError};

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Shorter than the server's idle timeout, so that the client closes idle connections first.
pub(crate) const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// Longer than the server's timeout for an ordinary request.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(7);
/// Longer than the server's timeout for audits, repairs and snapshots.
pub(crate) const LONG_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);
/// While such a request is pending, its node is probed at this interval and with this timeout.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// A larger upload can saturate the network, so that a probe of a healthy node times out.
const MAX_MONITORED_BODY_BYTES: usize = 16 << 10;
pub(crate) const INITIAL_BACKOFF: Duration = Duration::from_millis(10);
pub(crate) const MAX_BACKOFF: Duration = Duration::from_millis(500);

pub(crate) struct ApiRequest {
    method: Method,
    path: String,
    body: Option<(&'static str, Bytes)>,
    /// The region whose leader is the best node to ask.
    region: Option<u32>,
    /// The longest time in which no part of the request or the response is transferred.
    attempt_timeout: Duration,
    upgrade_protocol: Option<&'static str>,
    /// `None` if the request has no effect, and the nil UUID if it has an effect but no key.
    key: Option<CommandKey>,
    /// Whether a 409 shows that no earlier attempt has executed.
    is_conflict_final: bool,
}

impl ApiRequest {
    pub fn new(method: Method, path: impl Into<String>) -> Self {
        Self {
            key: (method != Method::GET).then(CommandKey::default),
            method,
            path: path.into(),
            body: None,
            region: None,
            attempt_timeout: ATTEMPT_TIMEOUT,
            upgrade_protocol: None,
            is_conflict_final: true,
        }
    }

    pub fn for_region(method: Method, region: u32, subpath: &str) -> Self {
        Self::new(method, format!("/v1/regions/{region}/{subpath}")).with_region(region)
    }

    pub fn with_region(self, region: u32) -> Self {
        Self {
            region: Some(region),
            ..self
        }
    }

    pub fn with_timeout(self, attempt_timeout: Duration) -> Self {
        Self {
            attempt_timeout,
            ..self
        }
    }

    /// Declares that the request changes nothing, although its method is not GET.
    pub fn without_effect(self) -> Self {
        Self { key: None, ..self }
    }

    /// Limits a repair to `revision`. Its 409 is not stored, and may result from an earlier attempt.
    pub fn with_revision(self, revision: &str) -> Self {
        Self {
            is_conflict_final: false,
            ..self.with_query([("revision", revision)])
        }
    }

    pub fn with_upgrade(self, protocol: &'static str) -> Self {
        Self {
            upgrade_protocol: Some(protocol),
            ..self
        }
    }

    pub fn with_query(self, query: impl Serialize) -> Self {
        let query =
            serde_urlencoded::to_string(query).expect("query types have only scalar fields");
        let separator = if self.path.contains('?') { '&' } else { '?' };
        Self {
            path: format!("{}{separator}{query}", self.path),
            ..self
        }
    }

    /// Adds a new idempotency key, so that at most one attempt takes effect.
    pub fn with_new_key(self) -> Self {
        let key = crate::generate_command_key();
        Self {
            key: Some(key),
            ..self.with_query([("key", key.to_string())])
        }
    }

    pub fn with_body(self, content_type: &'static str, body: impl Into<Bytes>) -> Self {
        Self {
            body: Some((content_type, body.into())),
            ..self
        }
    }

    pub fn with_json(self, body: &impl Serialize) -> Self {
        self.with_body("application/json", encode_json(body))
    }

    /// Returns the error for the case that an attempt may have executed.
    fn create_unknown_outcome(&self, cause: ClientError) -> ClientError {
        match self.key {
            Some(key) => ClientError::OutcomeUnknown {
                key,
                cause: cause.into(),
            },
            None => cause,
        }
    }
}

pub(crate) struct Transport {
    pub config: ClientConfig,
    pub routes: Mutex<Routes>,
    pub world_pin: WorldPin,
    http_client: reqwest::Client,
    resolver: Arc<Resolver>,
}

impl Transport {
    pub fn new(config: ClientConfig) -> Result<Self, ClientError> {
        let routes = Mutex::new(Routes::new(&config.urls)?);
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", config.token))
            .map_err(|_| ClientError::Invalid("token contains a control character".into()))?;
        authorization.set_sensitive(true);
        let resolver = Arc::<Resolver>::default();
        let builder = reqwest::Client::builder()
            .dns_resolver(resolver.clone())
            .default_headers(HeaderMap::from_iter([(AUTHORIZATION, authorization)]))
            // Another crate of the program may enable features that add public authorities.
            .use_rustls_tls()
            .tls_built_in_root_certs(false)
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_idle_timeout(POOL_IDLE_TIMEOUT);
        let http_client = (parse_certificates(&config)?.into_iter())
            .fold(builder, reqwest::ClientBuilder::add_root_certificate)
            .build()
            .map_err(convert_certificate_error)?;
        Ok(Self {
            world_pin: WorldPin::new(config.world_id.as_deref())?,
            config,
            routes,
            http_client,
            resolver,
        })
    }

    /// Sends `request` once and returns a successful response, whose body is still unread.
    pub async fn open_response(
        &self,
        request: &ApiRequest,
    ) -> Result<(NodeUrl, Response), ClientError> {
        self.begin_attempt(request, &mut false).await
    }

    /// Like [`open_response`](Self::open_response). Sets `may_be_sent` unless the request failed
    /// before any of it was sent.
    async fn begin_attempt(
        &self,
        request: &ApiRequest,
        may_be_sent: &mut bool,
    ) -> Result<(NodeUrl, Response), ClientError> {
        let url = self.routes.lock().select_node(request.region);
        let region = request.region;
        let response = self
            .send_request(&url, request, may_be_sent)
            .await
            .map_err(|error| self.record_failure(&url, region, &*error))?;
        let leader_url = response
            .headers()
            .get(LEADER_HEADER)
            .and_then(|value| value.to_str().ok());
        if let Some((region, leader_url)) = region.zip(leader_url)
            && self.config.routes_to_leaders
        {
            self.routes.lock().set_leader(region, leader_url);
        }
        let status = response.status();
        if status.is_success() {
            return Ok((url, response));
        }
        if status.is_server_error() {
            self.routes.lock().record_failure(&url, region);
        }
        Err(self.read_error(&url, response).await)
    }

    /// Returns the error that an unsuccessful `response` states.
    pub async fn read_error(&self, url: &NodeUrl, response: Response) -> ClientError {
        let status = response.status();
        match self
            .read_body(url, response, ATTEMPT_TIMEOUT)
            .await
            .map(|body| decode_json(&body))
        {
            Err(error) => error,
            Ok(Ok(problem)) => ClientError::Problem(problem),
            Ok(Err(_)) if status.is_server_error() => ClientError::Transport {
                url: url.to_string(),
                cause: format!("HTTP {status}"),
            },
            Ok(Err(_)) => ClientError::MalformedResponse(format!(
                "HTTP {status} from {url} has no problem document"
            )),
        }
    }

    /// Sends `request` once, to the node at `url`, and returns the body of a successful response.
    pub async fn fetch_bytes_from(
        &self,
        url: &NodeUrl,
        request: &ApiRequest,
    ) -> Result<Bytes, ClientError> {
        let response = (self.send_unmonitored(url, request).await)
            .map_err(|error| create_transport_error(url, &*error))?;
        if !response.status().is_success() {
            return Err(self.read_error(url, response).await);
        }
        self.read_body(url, response, request.attempt_timeout).await
    }

    pub async fn refresh_routes(&self) -> Result<(), ClientError> {
        if self.config.routes_to_leaders {
            let request = ApiRequest::new(Method::GET, "/v1/routes").with_timeout(CONNECT_TIMEOUT);
            let table = decode_json(&self.fetch_bytes_once(&request).await?)?;
            self.routes.lock().apply_table(&table);
        }
        Ok(())
    }

    async fn send_request(
        &self,
        url: &str,
        request: &ApiRequest,
        may_be_sent: &mut bool,
    ) -> Result<Response, BoxedError> {
        // A paused node accepts connections. Detect it before and during a long wait.
        let is_long = request.attempt_timeout >= LONG_ATTEMPT_TIMEOUT;
        if is_long {
            self.probe_node(url, CONNECT_TIMEOUT).await?;
        }
        *may_be_sent = true;
        let body_bytes = request.body.as_ref().map_or(0, |(_, body)| body.len());
        let is_monitored = is_long && body_bytes <= MAX_MONITORED_BODY_BYTES;
        let result = tokio::select! {
            biased;
            result = self.send_unmonitored(url, request) => result,
            error = self.wait_until_silent(url), if is_monitored => return Err(error.into()),
        };
        result.inspect_err(|error| {
            *may_be_sent = !error.downcast_ref().is_some_and(reqwest::Error::is_connect);
        })
    }

    pub async fn probe_node(&self, url: &str, timeout: Duration) -> reqwest::Result<Response> {
        self.resolver.wait_for_first_lookup(url).await;
        let request = self.http_client.head(format!("{url}/healthz"));
        request.timeout(timeout).send().await
    }

    /// Only a timeout counts: a node that refuses further connections may still answer the request.
    async fn wait_until_silent(&self, url: &str) -> reqwest::Error {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            match self.probe_node(url, PROBE_TIMEOUT).await {
                Err(error) if error.is_timeout() => return error,
                _ => {}
            }
        }
    }

    pub async fn send_unmonitored(
        &self,
        url: &str,
        request: &ApiRequest,
    ) -> Result<Response, BoxedError> {
        self.resolver.wait_for_first_lookup(url).await;
        let mut builder = self
            .http_client
            .request(request.method.clone(), format!("{url}{}", request.path));
        if let Some(protocol) = request.upgrade_protocol {
            builder = builder
                .header(CONNECTION, "upgrade")
                .header(UPGRADE, protocol);
        }
        let mut body = Bytes::new();
        if let Some((content_type, bytes)) = &request.body {
            builder = builder.header(CONTENT_TYPE, *content_type);
            body = bytes.clone();
        }
        let world_id = self.world_pin.get_value();
        if let Some(world_id) = &world_id {
            builder = builder.header(WORLD_HEADER, world_id);
        }
        let timeout = request.attempt_timeout;
        let probe_node = || async move {
            (self.probe_node(url, timeout).await).is_ok_and(|probe| probe.status().is_success())
        };
        let response = send_with_idle_timeout(builder, body, timeout, probe_node).await?;
        (self.world_pin).record_response(&world_id, response.headers());
        Ok(response)
    }

    async fn read_body(
        &self,
        url: &NodeUrl,
        response: Response,
        idle_timeout: Duration,
    ) -> Result<Bytes, ClientError> {
        (read_with_idle_timeout(response, idle_timeout).await)
            .map_err(|error| self.record_failure(url, None, &*error))
    }

    /// Sends `request`, with retries, and returns the response body.
    pub async fn fetch_bytes(&self, request: ApiRequest) -> Result<Bytes, ClientError> {
        self.fetch_with_retries(&request).await
    }

    async fn fetch_with_retries(&self, request: &ApiRequest) -> Result<Bytes, ClientError> {
        let mut backoff = Backoff::new(self.config.retry_timeout);
        let mut may_have_executed = false;
        loop {
            let mut may_be_sent = false;
            let error = match self.fetch_attempt(request, &mut may_be_sent).await {
                Err(error) => error,
                body => return body,
            };
            let status = error.get_status();
            let code = error.as_problem().map(|problem| problem.code.as_str());
            may_have_executed |= may_be_sent
                && status.is_none_or(|status| status == 410 || status >= 500)
                && code != Some("region_removed");
            // Only these refusals are stored under the key, and so cover the earlier attempts.
            let is_final = matches!(status, Some(400 | 404 | 409 | 422))
                && (request.is_conflict_final || status != Some(409))
                && code != Some("key_in_future");
            match backoff.wait_for_retry(error).await {
                Err(error) if may_have_executed && !is_final => {
                    return Err(request.create_unknown_outcome(error));
                }
                result => result?,
            }
        }
    }

    pub async fn fetch_bytes_once(&self, request: &ApiRequest) -> Result<Bytes, ClientError> {
        self.fetch_attempt(request, &mut false).await
    }

    async fn fetch_attempt(
        &self,
        request: &ApiRequest,
        may_be_sent: &mut bool,
    ) -> Result<Bytes, ClientError> {
        let (url, response) = self.begin_attempt(request, may_be_sent).await?;
        self.read_body(&url, response, request.attempt_timeout)
            .await
    }

    pub async fn fetch_json<T: DeserializeOwned>(
        &self,
        request: ApiRequest,
    ) -> Result<T, ClientError> {
        decode_json(&self.fetch_with_retries(&request).await?)
            .map_err(|error| request.create_unknown_outcome(error))
    }

    pub fn record_failure(
        &self,
        url: &NodeUrl,
        region: Option<u32>,
        error: &dyn Error,
    ) -> ClientError {
        self.routes.lock().record_failure(url, region);
        create_transport_error(url, error)
    }
}

pub(crate) fn create_transport_error(url: &str, error: &dyn Error) -> ClientError {
    ClientError::Transport {
        url: url.to_owned(),
        cause: describe_root_cause(error),
    }
}

/// Exponential backoff with jitter, until a deadline.
pub(crate) struct Backoff {
    start_time: Instant,
    retry_timeout: Duration,
    delay: Duration,
}

impl Backoff {
    pub fn new(retry_timeout: Duration) -> Self {
        Self {
            start_time: Instant::now(),
            retry_timeout,
            delay: INITIAL_BACKOFF,
        }
    }

    /// Returns the time after which no attempt starts.
    pub fn get_deadline(&self) -> Instant {
        const MAX_TIMEOUT: Duration = Duration::from_hours(24 * 365);
        self.start_time + self.retry_timeout.min(MAX_TIMEOUT)
    }

    /// Waits until the next attempt is due, or returns `error` if there is to be none.
    pub async fn wait_for_retry(&mut self, error: ClientError) -> Result<(), ClientError> {
        if !error.is_retryable() {
            return Err(error);
        }
        let min_delay_ms = (error.as_problem()).and_then(|problem| problem.retry_after_ms);
        let retry_time = Instant::now()
            + Duration::from_millis(min_delay_ms.unwrap_or(0).into())
            + self.delay.mul_f64(0.5 + fastrand::f64());
        tokio::time::sleep_until(retry_time.min(self.get_deadline())).await;
        if Instant::now() >= self.get_deadline() {
            return Err(error);
        }
        self.delay = MAX_BACKOFF.min(self.delay * 2);
        Ok(())
    }
}

fn parse_certificates(config: &ClientConfig) -> Result<Vec<Certificate>, ClientError> {
    let pem = config.ca_certificate.as_deref().unwrap_or_default();
    let certificates =
        Certificate::from_pem_bundle(pem.as_bytes()).map_err(convert_certificate_error)?;
    match config.urls.iter().find(|url| url.starts_with("https:")) {
        Some(url) if certificates.is_empty() => Err(ClientError::Invalid(format!(
            "url {url:?} requires a PEM certificate in ca_certificate"
        ))),
        _ => Ok(certificates),
    }
}

fn convert_certificate_error(error: reqwest::Error) -> ClientError {
    ClientError::Invalid(format!(
        "cannot use ca_certificate: {}",
        describe_root_cause(&error)
    ))
}

fn describe_root_cause(error: &dyn Error) -> String {
    error
        .source()
        .map_or_else(|| error.to_string(), describe_root_cause)
}

pub(crate) fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("API types serialize to JSON")
}

pub(crate) fn decode_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(body).map_err(|error| ClientError::MalformedResponse(error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_backoff_that_ends_after_the_deadline_permits_no_attempt() {
        let mut backoff = Backoff::new(MAX_BACKOFF / 4);
        backoff.delay = MAX_BACKOFF;
        let error = create_transport_error("url", &std::io::Error::other("refused"));
        assert_eq!(backoff.wait_for_retry(error.clone()).await, Err(error));
    }
}
