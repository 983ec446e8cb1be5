//! The directory or bucket prefix that holds an archive.
//!
//! Invariant: a write that has returned is durable, and no reader sees a part of an object.

use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use url::Url;

use crate::progress_timeout::ProgressConnector;

/// How long one request is repeated before its caller sees the error.
const REQUEST_RETRY_TIMEOUT: Duration = Duration::from_secs(15);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const CONCURRENT_DELETION_COUNT: usize = 8;

/// A failure of the store. It has no `source`, because the message includes every cause.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct StoreError(object_store::Error);

/// The root of an archive. Clones share their connections.
#[derive(Clone)]
pub struct Location {
    pub(crate) store: Arc<dyn ObjectStore>,
    url: String,
    directory: Option<PathBuf>,
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.url)
    }
}

impl Location {
    /// Parses `file:///DIRECTORY` or `s3://BUCKET/PREFIX`. The `AWS_*` environment variables configure the latter.
    pub fn open(text: &str) -> Result<Self> {
        let expectation = "expected file:///ABSOLUTE/DIRECTORY or s3://BUCKET/PREFIX";
        let url = Url::parse(text).map_err(|_| anyhow!("{expectation}"))?;
        ensure!(
            url.query().is_none() && url.fragment().is_none() && !url.authority().contains('@'),
            "{expectation}, without a query, a fragment or credentials"
        );
        let (store, directory): (Arc<dyn ObjectStore>, _) = match url.scheme() {
            "file" => {
                let directory = url.to_file_path().map_err(|()| anyhow!("{expectation}"))?;
                let store = LocalFileSystem::new()
                    .with_fsync(true)
                    .with_automatic_cleanup(true);
                (Arc::new(store), Some(directory))
            }
            "s3" => {
                // An error means that the process has a provider already.
                #[allow(deprecated, reason = "ring builds with only a C compiler")]
                let provider = rustls::crypto::ring::default_provider();
                _ = provider.install_default();
                let store = AmazonS3Builder::from_env()
                    .with_bucket_name(url.host_str().context(expectation)?)
                    .with_http_connector(ProgressConnector {
                        idle_timeout: IDLE_TIMEOUT,
                    })
                    .with_retry(RetryConfig {
                        retry_timeout: REQUEST_RETRY_TIMEOUT,
                        ..RetryConfig::default()
                    });
                (Arc::new(store.build()?), None)
            }
            _ => bail!("{expectation}"),
        };
        Ok(Self {
            store: Arc::new(PrefixStore::new(store, Path::from_url_path(url.path())?)),
            url: text.to_owned(),
            directory,
        })
    }

    /// Returns the root of `store`.
    pub fn from_store(store: Arc<dyn ObjectStore>) -> Self {
        Self {
            url: store.to_string(),
            store,
            directory: None,
        }
    }

    pub(crate) async fn read_object(&self, path: &str) -> Result<Bytes> {
        let object = self.store.get(&path.into()).await.map_err(StoreError)?;
        Ok(object.bytes().await.map_err(StoreError)?)
    }

    pub(crate) async fn read_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let bytes = self
            .store
            .get_range(&path.into(), range.clone())
            .await
            .map_err(StoreError)?;
        ensure!(
            bytes.len() as u64 == range.end - range.start,
            "{path} ends within range {range:?}"
        );
        Ok(bytes)
    }

    pub(crate) async fn write_object(&self, path: &str, contents: Bytes) -> Result<()> {
        self.store
            .put(&path.into(), contents.into())
            .await
            .map_err(StoreError)?;
        Ok(())
    }

    /// Writes an object unless `path` exists, and returns whether it did.
    pub(crate) async fn create_object(&self, path: &str, contents: Bytes) -> Result<bool> {
        let (path, options) = (path.into(), PutMode::Create.into());
        match self.store.put_opts(&path, contents.into(), options).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            result => Ok(result.map(|_| true).map_err(StoreError)?),
        }
    }

    pub(crate) async fn get_size(&self, path: &str) -> Result<u64> {
        Ok(self
            .store
            .head(&path.into())
            .await
            .map_err(StoreError)?
            .size)
    }

    pub(crate) async fn copy_object(&self, source_path: &str, path: &str) -> Result<()> {
        Ok((self.store.copy(&source_path.into(), &path.into()).await).map_err(StoreError)?)
    }

    pub(crate) async fn list_objects(&self, directory: &str) -> Result<Vec<ObjectMeta>> {
        Ok((self.store.list(Some(&directory.into())).try_collect())
            .await
            .map_err(StoreError)?)
    }

    /// Deletes those of `paths` that exist.
    pub(crate) async fn delete_objects(&self, paths: Vec<String>) -> Result<()> {
        let delete_object = async |path: String| match self.store.delete(&path.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            result => result,
        };
        let deletions = stream::iter(paths).map(delete_object);
        Ok((deletions.buffer_unordered(CONCURRENT_DELETION_COUNT))
            .try_collect()
            .await
            .map_err(StoreError)?)
    }

    /// Deletes the objects in `directory` that `is_garbage` selects by their path and their writer's term.
    pub(crate) async fn delete_garbage(
        &self,
        directory: &str,
        is_garbage: impl Fn(&str, u64) -> bool,
    ) -> Result<()> {
        let is_selected = |name: &str| {
            let term = name.split_once('-').and_then(|(term, _)| term.parse().ok());
            term.is_some_and(|term| is_garbage(&format!("{directory}/{name}"), term))
        };
        // A killed process leaves `NAME#N` in a local directory, and the store does not list such files.
        let local_directory = self.directory.as_ref().map(|root| root.join(directory));
        let local_files = local_directory.and_then(|directory| directory.read_dir().ok());
        for file in local_files.into_iter().flatten().flatten() {
            let name = file.file_name().to_string_lossy().into_owned();
            if name.contains('#') && is_selected(&name) {
                _ = std::fs::remove_file(file.path());
            }
        }
        let paths = (self.list_objects(directory).await?.into_iter())
            .filter(|object| object.location.filename().is_some_and(&is_selected))
            .map(|object| object.location.to_string());
        let paths = paths.collect();
        self.delete_objects(paths).await
    }
}

/// Returns whether `error` reports a missing object.
pub(crate) fn is_not_found(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(StoreError(object_store::Error::NotFound { .. }))
    )
}

/// Returns whether `error` reports a missing object or invalid contents, and not a failed or refused request.
pub(crate) fn is_damage(error: &anyhow::Error) -> bool {
    is_not_found(error) || !error.is::<StoreError>()
}

/// Returns whether `error` is a failure of the store other than a missing object or a refused credential.
pub fn is_store_unavailable(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(StoreError(object_store::Error::Generic { .. }))
    )
}
