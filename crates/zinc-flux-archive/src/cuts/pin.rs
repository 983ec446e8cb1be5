//! Keeps retention from deleting a cut while a restore reads it.
//!
//! Invariant: a reader writes its pin before it reads the manifest, and the writer commits an expiry
//! before it lists the pins. One of them therefore sees the other.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;

use crate::{Location, get_unix_time_ms};

const PIN_DIRECTORY: &str = "pins";
const RENEWAL_INTERVAL: Duration = Duration::from_mins(1);
/// A pin that was not renewed for this long belongs to a reader that has crashed.
const PIN_TIMEOUT: Duration = Duration::from_mins(15);

/// Runs `read`, during which no cut is deleted that a manifest which it loads lists as restorable.
/// Without the right to write a pin, it logs a warning and gives no such guarantee.
pub async fn run_pinned<T>(location: &Location, read: impl Future<Output = T>) -> T {
    let path = format!("{PIN_DIRECTORY}/{:016x}", fastrand::u64(..));
    let write_pin = async || location.write_object(&path, Bytes::new()).await;
    if let Err(error) = write_pin().await {
        tracing::warn!("cannot pin the cut, so retention may delete it meanwhile: {error:#}");
        return read.await;
    }
    let renew_pin = async {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            _ = write_pin().await;
        }
    };
    let result = tokio::select! {
        result = read => result,
        result = renew_pin => result,
    };
    _ = location.delete_objects(vec![path]).await;
    result
}

/// Deletes the pins that have timed out, and returns whether any other exists.
pub(super) async fn has_pin(location: &Location) -> Result<bool> {
    let min_time_ms = get_unix_time_ms().saturating_sub(PIN_TIMEOUT.as_millis() as u64);
    let (old_pins, live_pins): (Vec<_>, Vec<_>) = (location.list_objects(PIN_DIRECTORY).await?)
        .into_iter()
        .partition(|pin| pin.last_modified.timestamp_millis() < min_time_ms as i64);
    let old_paths = old_pins.iter().map(|pin| pin.location.to_string());
    location.delete_objects(old_paths.collect()).await?;
    Ok(!live_pins.is_empty())
}
