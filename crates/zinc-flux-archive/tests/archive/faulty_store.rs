//! A store whose requests are slow, fail, and take effect after their caller is gone.

use std::fmt;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result,
};

#[derive(Clone, Debug)]
pub struct FaultyStore {
    pub contents: Arc<InMemory>,
    pub ignores_conditions: bool,
    rng: Arc<Mutex<fastrand::Rng>>,
    failure_percent: u32,
}

impl FaultyStore {
    pub fn new(seed: u64, failure_percent: u32) -> Self {
        Self {
            contents: Arc::default(),
            ignores_conditions: false,
            rng: Arc::new(fastrand::Rng::with_seed(seed).into()),
            failure_percent,
        }
    }

    async fn run_request<T: Send + 'static, Request: Future<Output = Result<T>> + Send>(
        &self,
        send: impl FnOnce(Arc<InMemory>) -> Request + Send + 'static,
    ) -> Result<T> {
        let mut rng = self.rng.lock().unwrap().fork();
        let (contents, failure_percent) = (self.contents.clone(), self.failure_percent);
        let mut run_delay = async move || {
            let max_delay_ms = if rng.u32(..100) == 0 { 20_000 } else { 10 };
            tokio::time::sleep(Duration::from_millis(rng.u64(..max_delay_ms))).await;
            let (store, source) = ("faulty", "injected failure".into());
            (rng.u32(..100) >= failure_percent)
                .then_some(())
                .ok_or(Error::Generic { store, source })
        };
        let request = async move {
            run_delay().await?;
            let result = send(contents).await;
            run_delay().await.and(result)
        };
        tokio::spawn(request).await.unwrap()
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the faulty store")
    }
}

#[async_trait::async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        mut options: PutOptions,
    ) -> Result<PutResult> {
        if self.ignores_conditions {
            options.mode = PutMode::Overwrite;
        }
        let path = path.clone();
        self.run_request(|store| async move { store.put_opts(&path, payload, options).await })
            .await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.contents.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let path = path.clone();
        self.run_request(|store| async move { store.get_opts(&path, options).await })
            .await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        let delete_object = move |path: Path| {
            let this = this.clone();
            async move {
                this.run_request(|store| async move { store.delete(&path).await.map(|()| path) })
                    .await
            }
        };
        paths.and_then(delete_object).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, prefix) = (self.clone(), prefix.cloned());
        let list_objects = |store: Arc<InMemory>| async move { Ok(store.list(prefix.as_ref())) };
        stream::once(async move { this.run_request(list_objects).await })
            .try_flatten()
            .boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.contents.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        let (from, to) = (from.clone(), to.clone());
        self.run_request(|store| async move { store.copy_opts(&from, &to, options).await })
            .await
    }
}
