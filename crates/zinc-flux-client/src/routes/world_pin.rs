//! The world to which a client is bound.
//!
//! Invariant: it changes only to the world of a node that has accepted the previous one, so only to a
//! successor. A restarted node of a salvaged world then executes none of the client's requests.

use reqwest::header::{HeaderMap, HeaderValue};
use tokio::sync::watch;
use zinc_flux_api::WORLD_HEADER;
use zinc_flux_ledger::WorldId;

use crate::ClientError;

pub(crate) struct WorldPin(watch::Sender<Option<HeaderValue>>);

impl WorldPin {
    pub fn new(world_id: Option<&str>) -> Result<Self, ClientError> {
        let world_id = (world_id.map(str::parse::<WorldId>).transpose())
            .map_err(|error| ClientError::Invalid(format!("world_id: {error}")))?;
        let value = world_id.map(|id| id.to_string().try_into().expect("a UUID is a header value"));
        Ok(Self(watch::Sender::new(value)))
    }

    /// Returns the value of the next request's header.
    pub fn get_value(&self) -> Option<HeaderValue> {
        self.0.borrow().clone()
    }

    /// Takes the world of a response, unless the pin has changed since its request sent `sent_value`.
    pub fn record_response(&self, sent_value: &Option<HeaderValue>, headers: &HeaderMap) {
        let world_id = headers.get(WORLD_HEADER);
        if world_id.is_some() && world_id != sent_value.as_ref() {
            self.0.send_if_modified(|value| {
                let is_unchanged = value == sent_value;
                if is_unchanged {
                    *value = world_id.cloned();
                }
                is_unchanged
            });
        }
    }

    /// Returns once the client is bound to a world other than that of the response with `headers`.
    /// A stream that this response has opened must then close.
    pub fn wait_for_change(&self, headers: &HeaderMap) -> impl Future<Output = ()> + use<> {
        let mut receiver = self.0.subscribe();
        let world_id = (headers.get(WORLD_HEADER).cloned()).or_else(|| self.get_value());
        async move {
            // The sender lives as long as the client.
            _ = receiver.wait_for(|value| *value != world_id).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn build_headers(world_id: &'static str) -> HeaderMap {
        HeaderMap::from_iter([(
            WORLD_HEADER.parse().unwrap(),
            HeaderValue::from_static(world_id),
        )])
    }

    #[tokio::test]
    async fn successor_ends_the_old_streams_and_a_late_response_changes_nothing() {
        let (pin, [old, successor]) = (
            WorldPin::new(None).unwrap(),
            ["old", "new"].map(build_headers),
        );
        pin.record_response(&None, &old);
        let mut old_stream = std::pin::pin!(pin.wait_for_change(&old));
        assert!(
            tokio::time::timeout(Duration::ZERO, &mut old_stream)
                .await
                .is_err()
        );

        pin.record_response(&pin.get_value(), &successor);
        old_stream.await;
        pin.record_response(&None, &old);
        pin.record_response(&pin.get_value(), &HeaderMap::new());
        assert_eq!(pin.get_value().unwrap(), "new");
    }
}
