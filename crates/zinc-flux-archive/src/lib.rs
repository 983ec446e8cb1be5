//! An archive of a world: incremental cuts and the history of its accounts, in a directory or a bucket.
//!
//! Invariant: objects are immutable, and one belongs to the archive once a [`Manifest`] refers to it.
//! Only the [`Writer`] with the latest term can commit a manifest. See `docs/archive.md`.

pub mod cuts;
pub mod history;
mod lineage;
mod location;
mod manifest;
mod progress_timeout;
mod writer;

pub use lineage::LineageError;
pub use location::{Location, is_store_unavailable};
pub use manifest::{CutRecord, Gap, Manifest, Parent, Run, WorldRecord, WriterRecord};
pub use writer::{Superseded, Writer, retry_until_done};

use std::time::{Duration, SystemTime};

/// Returns the wall clock.
pub fn get_unix_time_ms() -> u64 {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    unix_time.as_millis() as u64
}

/// The end of the year 9999, after which RFC 3339 has no notation.
const MAX_UNIX_TIME_MS: u64 = 253_402_300_799_999;

/// Returns `unix_time_ms` in RFC 3339 and UTC.
pub fn format_time(unix_time_ms: u64) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_time_ms.min(MAX_UNIX_TIME_MS));
    humantime::format_rfc3339_millis(time).to_string()
}
