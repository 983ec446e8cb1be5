//! The single writer of an archive.
//!
//! Invariant: a commit creates the next manifest with a conditional write, so after another writer's
//! claim no commit succeeds. Each other object has its writer's term in its name. A writer deletes an
//! unlisted object only if no writer with a later term can have written it.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tokio::sync::{Mutex, watch};

use crate::manifest::{get_manifest_path, list_manifest_numbers};
use crate::{Location, Manifest, WriterRecord, get_unix_time_ms};

/// A listing is not atomic, so it must find a manifest although several commits overlap it.
const RETAINED_MANIFEST_COUNT: u64 = 16;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Another archiver has claimed the archive. The commit may be in its manifest, or lost.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("another archiver has claimed the archive")]
pub struct Superseded;

/// The right to commit to an archive, until another writer claims it.
pub struct Writer {
    location: Location,
    term: u64,
    manifest: watch::Sender<Manifest>,
    /// Set while a commit is in progress, and after one was superseded or cancelled.
    is_unusable: Mutex<bool>,
}

impl Writer {
    /// Commits `manifest`, which is the current one with any changes, under a new term.
    pub async fn claim(
        location: Location,
        mut manifest: Manifest,
        heartbeat_interval: Duration,
    ) -> Result<Self> {
        manifest.number += 1;
        manifest.writer = WriterRecord {
            term: manifest.writer.term + 1,
            nonce: fastrand::u32(..),
            heartbeat_interval_ms: heartbeat_interval.as_millis() as u64,
            unix_time_ms: get_unix_time_ms(),
        };
        let (path, contents) = (get_manifest_path(manifest.number), manifest.encode());
        let contents = Bytes::from(contents);
        store_manifest(&location, manifest.number, &contents).await??;
        ensure!(
            !location.create_object(&path, contents).await?,
            "{location} ignores conditional writes (If-None-Match), without which two archivers would corrupt it"
        );
        Ok(Self {
            location,
            term: manifest.writer.term,
            manifest: watch::Sender::new(manifest),
            is_unusable: Mutex::new(false),
        })
    }

    /// Returns the archive's root.
    pub fn get_location(&self) -> &Location {
        &self.location
    }

    pub(crate) fn get_term(&self) -> u64 {
        self.term
    }

    /// Returns the last committed manifest. Do not hold it across an `await`.
    pub fn get_manifest(&self) -> watch::Ref<'_, Manifest> {
        self.manifest.borrow()
    }

    /// Returns a receiver of later commits.
    pub fn watch_manifest(&self) -> watch::Receiver<Manifest> {
        self.manifest.subscribe()
    }

    /// Returns an unused path in `directory`.
    pub(crate) fn create_path(&self, directory: &str, extension: &str) -> String {
        let nonce = fastrand::u64(..);
        format!("{directory}/{}-{nonce:016x}.{extension}", self.term)
    }

    /// Applies `change` to the manifest, durably. It waits for as long as the store fails.
    pub async fn commit(&self, change: impl FnOnce(&mut Manifest)) -> Result<(), Superseded> {
        let mut is_unusable = self.is_unusable.lock().await;
        if std::mem::replace(&mut *is_unusable, true) {
            return Err(Superseded);
        }
        let mut manifest = self.get_manifest().clone();
        change(&mut manifest);
        manifest.number += 1;
        manifest.writer.unix_time_ms = get_unix_time_ms();
        let (number, contents) = (manifest.number, Bytes::from(manifest.encode()));
        let store = || store_manifest(&self.location, number, &contents);
        retry_until_done("commit the manifest", store).await?;
        self.manifest.send_replace(manifest);
        *is_unusable = false;
        Ok(())
    }
}

/// Creates manifest `number`. It may be repeated after the outer error.
async fn store_manifest(
    location: &Location,
    number: u64,
    contents: &Bytes,
) -> Result<Result<(), Superseded>> {
    let path = get_manifest_path(number);
    let is_created = location.create_object(&path, contents.clone()).await?;
    // The creation also succeeds for a writer that is so late that its number has been deleted.
    let numbers = list_manifest_numbers(location).await?;
    if numbers.last() > Some(&number)
        || (!is_created && location.read_object(&path).await? != contents)
    {
        return Ok(Err(Superseded));
    }
    let old_numbers = numbers.range(..number.saturating_sub(RETAINED_MANIFEST_COUNT));
    let old_paths = old_numbers.copied().map(get_manifest_path).collect();
    if let Err(error) = location.delete_objects(old_paths).await {
        tracing::warn!("cannot delete old manifests: {error:#}");
    }
    Ok(Ok(()))
}

/// Repeats `run_attempt` until it succeeds, and logs each failure to perform `action`.
pub async fn retry_until_done<T, Attempt: Future<Output = Result<T>>>(
    action: &str,
    mut run_attempt: impl FnMut() -> Attempt,
) -> T {
    let mut delay = MIN_RETRY_DELAY;
    loop {
        match run_attempt().await {
            Ok(value) => return value,
            Err(error) => tracing::warn!("cannot {action}: {error:#}"),
        }
        tokio::time::sleep(delay).await;
        delay = (delay * 2).min(MAX_RETRY_DELAY);
    }
}
