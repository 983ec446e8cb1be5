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
}
