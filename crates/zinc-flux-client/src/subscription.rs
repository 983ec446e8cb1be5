//! Subscriptions to live cell values.
//!
//! Invariant: a task applies every update as it arrives, so a slow caller gets the latest values and
//! no backlog.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use reqwest::Method;
use tokio::sync::watch;
use tokio::task::AbortHandle;
use zinc_flux_api::binary::{self, LiveRegion, SubscriptionDecoder};
use zinc_flux_api::{SUBSCRIPTION_PATH, SubscriptionRequest};

use crate::reads::read_chunk;
use crate::transport::{ApiRequest, Backoff, Transport};
use crate::{Client, ClientError};

/// A node sends an update at least twice per second.
const IDLE_TIMEOUT: Duration = Duration::from_millis(1500);
/// It sends the first one within about a second.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);

type Update = Result<Vec<Arc<LiveRegion>>, ClientError>;

/// The live values of cell ranges. It reconnects by itself, and ends when it is dropped.
pub struct Subscription {
    updates: watch::Receiver<Update>,
    task: AbortHandle,
}

impl Client {
    /// Subscribes to live cell values. It must be called within a Tokio runtime.
    pub fn subscribe_cells(
        &self,
        request: &SubscriptionRequest,
    ) -> Result<Subscription, ClientError> {
        let (sender, updates) = watch::channel(Ok(Vec::new()));
        let reader = UpdateReader {
            decoder: SubscriptionDecoder::new(request).map_err(ClientError::Invalid)?,
            transport: self.transport.clone(),
            request: (ApiRequest::new(Method::POST, SUBSCRIPTION_PATH).with_json(request))
                .with_timeout(RESPONSE_TIMEOUT)
                .without_effect(),
            backoff: None,
            sender,
        };
        let task = tokio::spawn(reader.read_connections()).abort_handle();
        Ok(Subscription { updates, task })
    }
}

impl Subscription {
    /// Waits until a region has changed since the previous call, and returns the latest values of every
    /// region, in the order of the request. It can be cancelled. An error is final.
    pub async fn receive_update(&mut self) -> Update {
        let is_open = self.updates.changed().await.is_ok();
        match self.updates.borrow_and_update().clone() {
            Ok(_) if !is_open => Err(ClientError::Invalid(
                "the runtime of the subscription has ended".to_owned(),
            )),
            update => update,
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct UpdateReader {
    transport: Arc<Transport>,
    request: ApiRequest,
    decoder: SubscriptionDecoder,
    /// It exists from a failure until the next update.
    backoff: Option<Backoff>,
    sender: watch::Sender<Update>,
}

impl UpdateReader {
    async fn read_connections(mut self) {
        loop {
            let Err(error) = self.read_connection().await;
            let retry_timeout = self.transport.config.retry_timeout;
            let backoff = self
                .backoff
                .get_or_insert_with(|| Backoff::new(retry_timeout));
            if let Err(error) = backoff.wait_for_retry(error).await {
                return drop(self.sender.send_replace(Err(error)));
            }
        }
    }

    async fn read_connection(&mut self) -> Result<Infallible, ClientError> {
        let (url, mut response) = self.transport.open_response(&self.request).await?;
        let mut world_change =
            std::pin::pin!(self.transport.world_pin.wait_for_change(response.headers()));
        let mut buffer = BytesMut::new();
        loop {
            let chunk = tokio::select! {
                () = &mut world_change => Err("the node belongs to a world other than the client's".into()),
                chunk = read_chunk(&mut response, IDLE_TIMEOUT) => chunk,
            };
            buffer.extend_from_slice(
                &chunk.map_err(|error| self.transport.record_failure(&url, None, &*error))?,
            );
            while let Some(body) = binary::find_body(&buffer) {
                let update = (self.decoder.apply_message(body))
                    .map_err(|error| ClientError::MalformedResponse(error.to_string()))?;
                if let Some(regions) = update {
                    self.backoff = None;
                    drop(self.sender.send_replace(Ok(regions)));
                }
                buffer.advance(binary::LENGTH_BYTES + body.len());
            }
        }
    }
}
